//! Kills and reloads of a gateway. Its clients keep their session, so the checker requires every
//! write that an earlier process has acknowledged.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use snapdisk_workload::CheckedClient;
use tokio::time::{Instant, sleep};

use super::family::{Family, Volume};
use super::gateway::{CONNECTION_COUNT, Gateway, read_uri};
use super::requests::{ClientKind, Outcome, open_export};
use super::{PROGRESS_TIMEOUT, RETRY_DELAY};
use crate::random::{draw_duration, pick_item};

const RESTART_PROBABILITY: f64 = 0.5;
const MAX_PROCESS_LIFETIME: Duration = Duration::from_secs(2);
const MAX_DOWNTIMES: &[Duration] = &[Duration::ZERO, Duration::from_secs(2)];
/// About the time that a resume takes.
const MAX_RESUME_DURATION: Duration = Duration::from_millis(50);
/// A gateway refuses a reload once its server has not answered for this long.
const RELOAD_REFUSAL_DELAY: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Restart {
    Reload,
    Resume,
    /// The first process that resumes is killed too.
    InterruptedResume,
}

impl Family<'_> {
    /// Replaces the process of `gateway` under load, any number of times before `end`.
    pub(super) async fn run_gateway_restarts(
        &self,
        volume: &Volume,
        gateway: &mut Gateway,
        end: Instant,
    ) -> Result<()> {
        if self.load.launcher.has_old_gateways() || !rand::random_bool(RESTART_PROBABILITY) {
            return Ok(());
        }
        while Instant::now() + MAX_PROCESS_LIFETIME < end {
            let restart = match self.load.endpoints.is_planned {
                true => Restart::Reload,
                false => pick_item(&[Restart::Reload, Restart::Resume, Restart::InterruptedResume]),
            };
            let result = self.restart_under_load(volume, gateway, restart, end).await;
            result.with_context(|| format!("around a {restart:?} of {}", gateway.name))?;
        }
        Ok(())
    }

    async fn restart_under_load(
        &self,
        volume: &Volume,
        gateway: &mut Gateway,
        restart: Restart,
        end: Instant,
    ) -> Result<()> {
        let connect = |_| open_export(&gateway.uri.address, &gateway.uri.export_name);
        let clients = try_join_all((0..CONNECTION_COUNT).map(connect)).await?;
        let restart_time = Instant::now() + draw_duration(MAX_PROCESS_LIFETIME);
        let (session, end) = (gateway.session, end.min(restart_time + MAX_PROCESS_LIFETIME / 2));
        let run_client = async |client| {
            let client = CheckedClient::new(client, self.checker.clone(), session);
            let outcome = self.send_requests(client, ClientKind::Gateway, PROGRESS_TIMEOUT, end);
            match outcome.await? {
                // A reload keeps the connections.
                Outcome::Disconnected
                    if restart != Restart::Reload && Instant::now() >= restart_time => {}
                outcome => {
                    ensure!(outcome == Outcome::Completed, "a connection ended as {outcome:?}")
                }
            }
            Ok(())
        };
        let replace_process = async {
            tokio::time::sleep_until(restart_time).await;
            tracing::debug!(volume.name, ?restart, "gateway restart");
            self.load.report.add(&format!("fault.gateway.{restart:?}"), 1);
            let replacement = async {
                match restart {
                    Restart::Reload => self.reload_gateway(volume, gateway).await,
                    _ => self.resume_gateway(gateway, restart).await,
                }
            };
            self.load.require_progress("gateway_restart", replacement).await
        };
        tokio::try_join!(try_join_all(clients.into_iter().map(run_client)), replace_process)
            .map(drop)
    }

    async fn reload_gateway(&self, volume: &Volume, gateway: &Gateway) -> Result<()> {
        let mut reload =
            self.load.launcher.spawn_process(&gateway.name, &["reload", &volume.name])?;
        let start = Instant::now();
        let status = reload.wait().await?;
        ensure!(
            status.success() || start.elapsed() >= RELOAD_REFUSAL_DELAY,
            "the reload failed ({status})"
        );
        Ok(())
    }

    async fn resume_gateway(&self, gateway: &mut Gateway, restart: Restart) -> Result<()> {
        let arguments: Vec<_> = gateway.arguments.iter().map(String::as_str).collect();
        let spawn_process = || self.load.launcher.spawn_process(&gateway.name, &arguments);
        gateway.child.kill().await?;
        sleep(draw_duration(pick_item(MAX_DOWNTIMES))).await;
        if restart == Restart::InterruptedResume {
            let mut child = spawn_process()?;
            sleep(draw_duration(MAX_RESUME_DURATION)).await;
            child.kill().await?;
        }
        // A resume times out if faults of the servers follow each other.
        loop {
            gateway.child = spawn_process()?;
            if let Some(uri) = read_uri(&mut gateway.child).await? {
                ensure!(uri == gateway.uri, "the gateway serves {uri}; expected {}", gateway.uri);
                return Ok(());
            }
            self.load.report.add("failed_resumes", 1);
            sleep(RETRY_DELAY).await;
        }
    }
}
