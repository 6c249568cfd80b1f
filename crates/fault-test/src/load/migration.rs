//! A volume that two agents hand over to each other, while they are killed.
//!
//! All clients share one session, so the checker requires every write that either agent has
//! acknowledged.

use std::future::ready;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use snapdisk_api::{DetachVolumeRequest, ErrorCode};
use snapdisk_nbd::NbdUri;
use snapdisk_workload::{BLOCK_BYTES, CacheMode, CheckedClient, Session};
use tokio::time::{Instant, sleep};

use super::agent::Agent;
use super::family::{Family, Volume};
use super::requests::{ClientKind, Outcome, await_reply, open_export};
use super::{PROGRESS_TIMEOUT, RETRY_DELAY};
use crate::random::draw_duration;

const MAX_LOAD_DURATION: Duration = Duration::from_secs(2);
/// About the time that an attach or a handover takes.
const MAX_KILL_DELAY: Duration = Duration::from_millis(150);
const FORCED_END_PROBABILITY: f64 = 0.3;

impl Family<'_> {
    pub async fn run_migrations(&self, volume: &Volume, end: Instant) -> Result<()> {
        let start_agent =
            |index| Agent::start(self.load, format!("agent-{}-{index}", self.worker_index));
        let (mut source, mut destination) = (start_agent(0)?, start_agent(1)?);
        let attach = source.attach_volume(&volume.name, false);
        let mut uri = volume.change_attachment(self.kill_during(&source, attach)).await?;
        volume.state.lock().invalidate_gateway_name();
        let client_id = self.load.allocate_number();
        let mode = CacheMode::WriteBack(format!("attachment-{client_id}"));
        volume.state.lock().gateway_cache = Some(mode.clone());
        let session = self.checker.open_session(volume.key, client_id, mode);
        loop {
            let client = self.connect_to_agent(&uri, session).await?;
            let load_end = Instant::now() + draw_duration(MAX_LOAD_DURATION);
            let requests =
                self.send_requests(client, ClientKind::Gateway, PROGRESS_TIMEOUT, load_end);
            let outcome = requests.await?;
            ensure!(outcome == Outcome::Completed, "a connection to {uri} ended as {outcome:?}");
            let incoming_uri = destination.attach_volume(&volume.name, true).await?;
            self.write_without_flush(&uri, session).await?;
            let handover = self.write_without_flush(&incoming_uri, session);
            self.kill_during(&source, handover).await?;
            let answer = source.detach_volume(&volume.name).await?;
            answer.context("the source of a handover reported a failure")?;
            self.load.report.add("handovers", 1);
            (source, destination, uri) = (destination, source, incoming_uri);
            if Instant::now() >= end {
                break;
            }
        }
        volume.change_attachment(self.end_attachment(volume, &source, &uri, session)).await
    }

    async fn end_attachment(
        &self,
        volume: &Volume,
        agent: &Agent<'_>,
        uri: &NbdUri,
        session: Session,
    ) -> Result<()> {
        self.write_without_flush(uri, session).await?;
        if self.load.endpoints.is_planned || !rand::random_bool(FORCED_END_PROBABILITY) {
            let answer = self.kill_during(agent, agent.detach_volume(&volume.name)).await?;
            answer.context("a clean detach was reported as a failure")?;
            volume.state.lock().gateway_cache = None;
            // The answer promises what a flush does.
            return Ok(self.checker.finish_flush(self.checker.begin_flush(session))?);
        }
        volume.state.lock().gateway_cache = None;
        agent.restart(self.force_detach(volume)).await?;
        for _ in 0..2 {
            let answer = agent.detach_volume(&volume.name).await?;
            ensure!(
                answer.as_ref().is_err_and(|error| error.code == ErrorCode::FailedPrecondition),
                "the DELETE of an attachment that was ended by force returned {answer:?}"
            );
            agent.restart(ready(Ok(()))).await?;
        }
        self.load.report.add("refused_agent_detaches", 1);
        Ok(agent.detach_volume(&format!("{}?force=true", volume.name)).await??)
    }

    async fn force_detach(&self, volume: &Volume) -> Result<()> {
        let attachment = self.get_volume_info(volume).await?.attachment;
        let attachment_id = attachment.context("the volume has no attachment")?.id;
        let request = DetachVolumeRequest { attachment_id, force: true };
        let call = async |api: &snapdisk_api::client::Client| {
            api.detach_volume(&volume.name, &request).await
        };
        self.load.call_api("detach", call).await.map(drop)
    }

    /// In half of the calls, kills `agent` at about the time of `operation`, and starts it again.
    async fn kill_during<T>(
        &self,
        agent: &Agent<'_>,
        operation: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let kill = async {
            if self.load.endpoints.is_planned || rand::random() {
                return Ok(());
            }
            sleep(draw_duration(MAX_KILL_DELAY)).await;
            let wait = async {
                sleep(draw_duration(MAX_KILL_DELAY)).await;
                Ok(())
            };
            agent.restart(wait).await
        };
        Ok(tokio::try_join!(operation, kill)?.0)
    }

    async fn write_without_flush(&self, uri: &NbdUri, session: Session) -> Result<()> {
        let client = self.connect_to_agent(uri, session).await?;
        let offset = rand::random_range(0..16) * BLOCK_BYTES;
        let reply = client.write(offset, BLOCK_BYTES as u32, false);
        let outcome = await_reply(reply, PROGRESS_TIMEOUT).await?;
        ensure!(outcome == Outcome::Completed, "a write to {uri} ended as {outcome:?}");
        client.get_client().disconnect().await;
        Ok(())
    }

    /// Retries, since a restarted agent does not listen at once.
    async fn connect_to_agent(&self, uri: &NbdUri, session: Session) -> Result<CheckedClient> {
        let retry = async {
            loop {
                match open_export(&uri.address, &uri.export_name).await {
                    Ok(client) => return Ok(client),
                    Err(error) => tracing::debug!(%uri, %error, "cannot connect"),
                }
                sleep(RETRY_DELAY).await;
            }
        };
        let client = self.load.require_progress("agent.connect", retry).await?;
        Ok(CheckedClient::new(client, self.checker.clone(), session))
    }
}
