//! Plain NBD clients, which reconnect by themselves with the same export name, as QEMU does.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use snapdisk_api::ResetExportRequest;
use snapdisk_nbd::Client;
use snapdisk_workload::{CacheMode, CheckedClient, Session};
use tokio::time::{Instant, sleep, timeout};

use super::family::{Family, Volume};
use super::refusals::is_refusal;
use super::requests::{ClientKind, HANDSHAKE_TIMEOUT, Outcome, await_reply, open_export};
use super::{Endpoints, RETRY_DELAY};
use crate::random::pick_item;

/// A client abandons its connection after one of these. The first is shorter than many faults.
const REPLY_TIMEOUTS: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(30)];
const VERIFICATION_READ_BYTES: u64 = 4 << 20;

impl Family<'_> {
    pub async fn run_plain_clients(&self, volume: &Volume, end: Instant) -> Result<()> {
        use ClientKind::{Reader, Token, WriteThrough};
        let kinds = [Token, pick_item(&[Token, WriteThrough]), WriteThrough, Reader];
        // Write-through writes save all earlier writes, and would hide the loss of a token's.
        let kinds = if rand::random() { &kinds[..] } else { &[Token, Reader] };
        try_join_all(kinds.iter().map(|&kind| self.run_plain_client(volume, kind, end))).await?;
        Ok(())
    }

    pub async fn run_plain_client(
        &self,
        volume: &Volume,
        kind: ClientKind,
        end: Instant,
    ) -> Result<()> {
        let report = self.load.report;
        let Endpoints { fault_times, is_planned, .. } = &self.load.endpoints;
        let mut client_id = self.load.allocate_number();
        let mut export_name = self.get_export_name(volume, kind).await?;
        while Instant::now() < end {
            let (address, start) = (self.pick_plain_address(), Instant::now());
            match timeout(HANDSHAKE_TIMEOUT, self.open_plain_export(&address, &export_name)).await {
                Ok(Ok(client)) => {
                    let mode = match kind {
                        ClientKind::Token => CacheMode::WriteBack(export_name.clone()),
                        _ => CacheMode::WriteThrough,
                    };
                    let session = self.checker.open_session(volume.key, client_id, mode);
                    tracing::debug!(export_name, address, client_id, ?session, "connected");
                    let client = CheckedClient::new(client, self.checker.clone(), session);
                    let outcome = self
                        .send_requests(client, kind, pick_item(&REPLY_TIMEOUTS), end)
                        .await
                        .with_context(|| format!("on {export_name} through {address}"))?;
                    tracing::debug!(export_name, client_id, ?outcome, "connection ended");
                    report.add(&format!("connections.{kind:?}.{outcome:?}"), 1);
                    // Only readers run beside gateways.
                    let overlaps_attachment_change =
                        kind == ClientKind::Reader && volume.has_attachment_changed_since(start);
                    if *is_planned
                        && outcome == Outcome::Disconnected
                        && !overlaps_attachment_change
                    {
                        ensure!(
                            fault_times
                                .as_ref()
                                .is_some_and(|times| times.was_stopped_since(&address, start)),
                            "the running server at {address} closed a connection to {export_name}"
                        );
                    }
                }
                Ok(Err(error)) if is_refusal(&error) => {
                    tracing::debug!(export_name, address, %error, "export refused");
                    report.add(&format!("connections.{kind:?}.Refused"), 1);
                    export_name = self.refresh_export_name(volume, kind, &export_name).await?;
                }
                _ => {}
            }
            sleep(RETRY_DELAY).await;
            // Only a gateway is protected from an abandoned write that the network itself delays.
            if fault_times.as_ref().is_none_or(|times| times.was_cut_since(start)) {
                client_id = self.load.allocate_number();
            }
        }
        Ok(())
    }

    /// Opens an export for a client without a cache. If a name without a token is refused because
    /// an earlier connection ended without DISC, this resets the name as an operator would.
    pub async fn open_plain_export(&self, address: &str, export_name: &str) -> Result<Client> {
        match open_export(address, export_name).await {
            Err(error) if is_refusal(&error) && error.to_string().contains("reset-export") => {}
            result => return result,
        }
        let (volume, snapshot) = snapdisk_api::split_snapshot_name(export_name);
        let request = ResetExportRequest { snapshot: snapshot.map(str::to_owned) };
        self.load
            .call_api("reset_export", async |api| api.reset_export(volume, &request).await)
            .await?;
        open_export(address, export_name).await
    }

    async fn refresh_export_name(
        &self,
        volume: &Volume,
        kind: ClientKind,
        previous: &str,
    ) -> Result<String> {
        let current = self.get_export_name(volume, kind).await?;
        ensure!(
            current == previous || !self.load.endpoints.is_planned,
            "the export name changed from {previous} to {current} without a failover"
        );
        Ok(current)
    }

    async fn get_export_name(&self, volume: &Volume, kind: ClientKind) -> Result<String> {
        Ok(match kind {
            ClientKind::Token => self.get_volume_info(volume).await?.export_name,
            _ => volume.name.clone(),
        })
    }

    /// Reads and checks every byte, reconnecting as often as necessary.
    pub async fn read_whole_export(
        &self,
        export_name: &str,
        size_bytes: u64,
        session: Session,
    ) -> Result<()> {
        let read = async {
            let mut offset = 0;
            loop {
                let address = self.pick_plain_address();
                let open =
                    timeout(HANDSHAKE_TIMEOUT, self.open_plain_export(&address, export_name));
                if let Ok(Ok(client)) = open.await {
                    let actual = client.get_export().size_bytes;
                    ensure!(actual == size_bytes, "the size is {actual}; expected {size_bytes}");
                    let client = CheckedClient::new(client, self.checker.clone(), session);
                    while offset < size_bytes {
                        let length = VERIFICATION_READ_BYTES.min(size_bytes - offset);
                        let reply = client.read(offset, length as u32);
                        if await_reply(reply, REPLY_TIMEOUTS[1]).await? != Outcome::Completed {
                            break;
                        }
                        offset += length;
                    }
                    if offset >= size_bytes {
                        self.load.report.add("verified_bytes", size_bytes);
                        return Ok(());
                    }
                }
                sleep(RETRY_DELAY).await;
            }
        };
        let result = self.load.require_progress("verification", read).await;
        result.with_context(|| format!("in the verification of {export_name}"))
    }
}
