//! Connections that must be refused: outdated export names, and writers beside an attachment.
//!
//! Each check retries until it gets a definite answer. A timeout or a failed connection is none.

use anyhow::{Context, Result, bail};
use snapdisk_nbd::option::ReplyType;
use snapdisk_nbd::{Client, ClientError, HandshakeError};
use snapdisk_workload::{BLOCK_BYTES, CacheMode, CheckedClient, OperationError, Session};
use tokio::time::{sleep, timeout};

use super::RETRY_DELAY;
use super::family::{Family, Volume};
use super::requests::{HANDSHAKE_TIMEOUT, open_export};
use crate::random::pick_item;

pub fn is_refusal(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(HandshakeError::Refused { .. }))
}

/// A server that is stopping or at its connection limit refuses with other reply types.
fn is_unknown_export(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(HandshakeError::Refused { reply_type: ReplyType::ERR_UNKNOWN, .. })
    )
}

impl Family<'_> {
    pub fn pick_plain_address(&self) -> String {
        pick_item(&self.load.endpoints.plain_addresses)
    }

    /// `cause` names the event that has made `export_name` invalid.
    pub async fn verify_export_refused(
        &self,
        address: &str,
        export_name: &str,
        cause: &str,
    ) -> Result<()> {
        let attempts = async {
            loop {
                match timeout(HANDSHAKE_TIMEOUT, open_export(address, export_name)).await {
                    Ok(Ok(_)) => bail!("the export name was accepted"),
                    Ok(Err(error)) if is_unknown_export(&error) => return Ok(()),
                    _ => sleep(RETRY_DELAY).await,
                }
            }
        };
        let result = self.load.require_progress("export_refusal", attempts).await;
        result.with_context(|| format!("opening {export_name:?} at {address} after {cause}"))?;
        self.load.report.add(&format!("refused_exports.{cause}"), 1);
        Ok(())
    }

    /// A gateway must hold the volume's attachment until this returns.
    pub async fn verify_plain_write_refused(&self, volume: &Volume) -> Result<()> {
        let attempt = async || {
            let client_id = self.load.allocate_number();
            let session = self.checker.open_session(volume.key, client_id, CacheMode::WriteThrough);
            let client =
                self.open_plain_export(&self.pick_plain_address(), &volume.name).await.ok()?;
            Some(self.send_failing_write("a plain client", client, session).await)
        };
        let attempts = async {
            loop {
                match timeout(HANDSHAKE_TIMEOUT, attempt()).await.ok().flatten().transpose()? {
                    Some(ClientError::Server(_)) => return Ok(()),
                    _ => sleep(RETRY_DELAY).await,
                }
            }
        };
        self.load.require_progress("write_refusal", attempts).await?;
        self.load.report.add("refused_writes.plain_client", 1);
        Ok(())
    }

    /// The gateway of `client` has lost its attachment, so it answers with an error or exits.
    pub async fn verify_gateway_write_refused(
        &self,
        client: Client,
        session: Session,
    ) -> Result<()> {
        let write = self.send_failing_write("a replaced gateway", client, session);
        self.load.require_progress("write_refusal", write).await?;
        self.load.report.add("refused_writes.replaced_gateway", 1);
        Ok(())
    }

    async fn send_failing_write(
        &self,
        writer_name: &str,
        client: Client,
        session: Session,
    ) -> Result<ClientError> {
        let client = CheckedClient::new(client, self.checker.clone(), session);
        match client.write(0, BLOCK_BYTES as u32, false).await {
            Ok(()) => bail!("a write of {writer_name} succeeded beside a gateway"),
            Err(OperationError::Violation(violation)) => Err(violation.into()),
            Err(OperationError::Client(error)) => {
                client.get_client().disconnect().await;
                Ok(error)
            }
        }
    }
}
