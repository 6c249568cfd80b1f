//! A rolling upgrade from an earlier format version.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep, timeout};

use super::Cluster;
use super::node::NodeFault;
use crate::record::Report;

const STEP_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Cluster<'_> {
    /// Upgrades one server at a time, with faults before each step. The steps divide the time
    /// until `end` equally, and the last part is left to the caller.
    pub async fn upgrade_servers(&mut self, report: &Report, end: Instant) -> Result<()> {
        let names: Vec<_> = self.nodes.iter().map(|node| node.service.name.clone()).collect();
        // Only servers of the old release have run so far.
        let frames = self.store.list_frame_versions().await?;
        let layout = frames.iter().find(|(key, _)| key == "store/layout");
        let old_version = layout.context("the bucket has no store/layout")?.1;
        report.add(&format!("upgrade.from_format_{old_version}"), 1);
        let start = Instant::now();
        let step_duration = (end - start) / (names.len() as u32 + 1);
        for (step, name) in (1..).zip(names) {
            self.inject_faults(report, start + step_duration * step).await?;
            let frames = self.store.list_frame_versions().await?;
            ensure!(!frames.is_empty(), "the bucket has no frame");
            for (key, version) in frames {
                ensure!(
                    (1..=old_version).contains(&version),
                    "{key} has format version {version} before the upgrade of {name}"
                );
            }
            tracing::info!(server = name, "upgrading");
            self.launcher.upgrade_process(&name);
            let node = self.nodes.iter_mut().find(|node| node.service.name == name);
            let node = node.expect("faults only reorder the nodes");
            node.inject_fault(NodeFault::Terminate, Duration::ZERO, &self.fault_times).await?;
            report.add("upgrade.servers", 1);
        }
        let activation = timeout(STEP_TIMEOUT, self.wait_for_activation(old_version)).await;
        activation.with_context(|| format!("no new format is active after {STEP_TIMEOUT:?}"))??;
        let refusal = timeout(STEP_TIMEOUT, self.verify_old_server_refused()).await;
        refusal.with_context(|| format!("an old server was not refused within {STEP_TIMEOUT:?}"))?
    }

    async fn wait_for_activation(&self, old_version: u16) -> Result<()> {
        let is_new_log_state =
            |(key, version): &(String, u16)| key.ends_with("/state") && *version > old_version;
        while !self.store.list_frame_versions().await?.iter().any(is_new_log_state) {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn verify_old_server_refused(&self) -> Result<()> {
        let arguments = [
            "server",
            "--store=s3://fault-test",
            &format!("--store-endpoint=http://{}", self.store.port.address),
            "--nbd-listen=127.0.0.1:0",
            "--api-listen=127.0.0.1:0",
            "--disk-cache=0",
        ];
        let status = self.launcher.spawn_process("old-server", &arguments)?.wait().await?;
        ensure!(!status.success(), "an old server reported success after the upgrade");
        let path = self.launcher.output_directory.join("old-server.log");
        while !std::fs::read_to_string(&path).is_ok_and(|log| log.contains("upgrade snapdisk")) {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}
