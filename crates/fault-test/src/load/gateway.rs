//! `snapdisk attach` processes. Their clients must see no error and no disconnect.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rustix::process::Signal;
use snapdisk_nbd::NbdUri;
use snapdisk_workload::CacheMode;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;
use tokio::time::{Instant, sleep};

use super::family::{Family, Volume};
use super::requests::{ClientKind, Outcome, open_export};
use super::{PROGRESS_TIMEOUT, RETRY_DELAY};
use crate::process::send_signal;
use crate::random::{draw_duration, pick_item};

const KILL_PROBABILITY: f64 = 0.2;
const PAUSE_PROBABILITY: f64 = 0.3;
const MAX_PAUSE: Duration = Duration::from_secs(5);
const CONNECTION_COUNT: usize = 2;

impl Family<'_> {
    pub async fn run_gateways(&self, volume: &Volume, end: Instant) -> Result<()> {
        let draw_fault_delay = || draw_duration(end.saturating_duration_since(Instant::now()));
        let gateways = async {
            if rand::random_bool(KILL_PROBABILITY) {
                let (mut child, uri) = self.attach_gateway(volume).await?;
                tokio::select! {
                    result = self.run_gateway_clients(volume, &uri, end) => result?,
                    () = sleep(draw_fault_delay()) => {}
                }
                tracing::debug!(volume.name, "killing the gateway");
                self.load.report.add("fault.gateway.Kill", 1);
                child.kill().await?;
            }
            let (mut child, uri) = self.attach_gateway(volume).await?;
            let pause = async {
                if rand::random_bool(PAUSE_PROBABILITY) {
                    sleep(draw_fault_delay()).await;
                    tracing::debug!(volume.name, "pausing the gateway");
                    self.load.report.add("fault.gateway.Pause", 1);
                    send_signal(&child, Signal::STOP)?;
                    sleep(draw_duration(MAX_PAUSE)).await;
                    send_signal(&child, Signal::CONT)?;
                }
                Ok(())
            };
            tokio::try_join!(self.run_gateway_clients(volume, &uri, end), pause)?;
            send_signal(&child, Signal::TERM)?;
            let exit = async { Ok(child.wait().await?) };
            let status = self.load.require_progress("detach", exit).await?;
            ensure!(status.success(), "gateway {} failed to detach ({status})", self.worker_index);
            Ok(())
        };
        tokio::try_join!(gateways, self.run_plain_client(volume, ClientKind::Reader, end)).map(drop)
    }

    /// Retries, since an attach is refused until the close of every plain writer has arrived.
    async fn attach_gateway(&self, volume: &Volume) -> Result<(Child, NbdUri)> {
        let launcher = self.load.launcher;
        let name = format!("gateway-{}", self.worker_index);
        let socket = launcher.output_directory.join(format!("{name}.sock")).display().to_string();
        let servers = self.load.endpoints.gateway_addresses.join(",");
        let options = [
            ["--socket", &socket],
            ["--server", &servers],
            ["--write-buffer", pick_item(&["256KiB", "16MiB"])],
        ];
        let arguments = [&["attach", &volume.name, "--force"], options.as_flattened()].concat();
        let retry = async {
            loop {
                let mut child = launcher.spawn_process(&name, &arguments)?;
                let output = child.stdout.as_mut().expect("stdout is piped");
                if let Some(line) = BufReader::new(output).lines().next_line().await? {
                    return Ok((child, line.parse()?));
                }
                child.wait().await?;
                self.load.report.add("failed_attaches", 1);
                sleep(RETRY_DELAY).await;
            }
        };
        self.load.require_progress("attach", retry).await
    }

    async fn run_gateway_clients(&self, volume: &Volume, uri: &NbdUri, end: Instant) -> Result<()> {
        let client_id = self.load.allocate_number();
        let mode = CacheMode::WriteBack(format!("attachment-{client_id}"));
        let session = self.checker.open_session(volume.key, client_id, mode);
        tracing::debug!(volume.name, client_id, ?session, "attached");
        let run_client = async |_| {
            let client = open_export(&uri.address, &uri.export_name).await?;
            let outcome = self
                .send_requests(client, session, ClientKind::Gateway, PROGRESS_TIMEOUT, end)
                .await?;
            ensure!(outcome == Outcome::Completed, "a connection ended as {outcome:?}");
            Ok(())
        };
        let result = try_join_all((0..CONNECTION_COUNT).map(run_client)).await;
        result.map(drop).with_context(|| format!("through gateway {}", self.worker_index))
    }
}
