//! What must be refused: outdated export names, and writers beside an attachment.
//!
//! Each check makes one attempt, and fails only if that succeeds.

use anyhow::{Result, bail, ensure};
use snapdisk_nbd::{Client, HandshakeError};
use snapdisk_workload::{BLOCK_BYTES, CheckedClient, OperationError, Session};
use tokio::time::timeout;

use super::family::Family;
use super::requests::{HANDSHAKE_TIMEOUT, open_export};
use crate::random::pick_item;

pub fn is_refusal(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(HandshakeError::Refused { .. }))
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
        match timeout(HANDSHAKE_TIMEOUT, open_export(address, export_name)).await {
            Ok(Ok(_)) => bail!("{address} accepted the export name {export_name:?} after {cause}"),
            Ok(Err(error)) if is_refusal(&error) => {
                self.load.report.add(&format!("refused_exports.{cause}"), 1);
            }
            _ => {}
        }
        Ok(())
    }

    /// Another gateway must hold the volume's attachment until this returns.
    pub async fn verify_write_refused(
        &self,
        writer_name: &str,
        open: impl Future<Output = Result<Client>>,
        session: Session,
    ) -> Result<()> {
        let write = async {
            let client = CheckedClient::new(open.await.ok()?, self.checker.clone(), session);
            Some(client.write(0, BLOCK_BYTES as u32, false).await)
        };
        let Ok(Some(result)) = timeout(HANDSHAKE_TIMEOUT, write).await else { return Ok(()) };
        ensure!(result.is_err(), "a write of {writer_name} succeeded beside a gateway");
        match result {
            Err(OperationError::Violation(violation)) => return Err(violation.into()),
            _ => self.load.report.add(&format!("refused_writes.{writer_name}"), 1),
        }
        Ok(())
    }
}
