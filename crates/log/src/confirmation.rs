//! The proof that no takeover has begun, which the lease does not give if the log can be closed early.

use std::time::Duration;

use snapdisk_format::EntryNumber;
use snapdisk_format::log::{LogPhase, SEAL_LENGTH};
use snapdisk_records::ObjectError;

use crate::handle::Log;
use crate::lease::Fenced;
use crate::recovery::list_entries;
use crate::state::read_log_state;

const RETRY_DELAY: Duration = Duration::from_millis(500);

impl Log {
    /// Success proves that the incarnation's log was not closed before this call.
    pub async fn confirm_no_takeover(&self) -> Result<(), Fenced> {
        let check = async {
            while let Err(error) = self.fence_if_taken_over().await {
                tracing::warn!(%error, "cannot read the state of this server's log");
                self.runtime.sleep(RETRY_DELAY).await;
            }
        };
        tokio::select! {
            biased;
            () = self.get_lease().wait_until_fenced() => {}
            () = check => {}
        }
        if self.get_lease().is_fenced() { Err(Fenced) } else { Ok(()) }
    }

    pub(crate) async fn fence_if_taken_over(&self) -> Result<(), ObjectError> {
        let is_taken_over = match read_log_state(&self.store, self.incarnation).await {
            // No log is closed before it has a seal.
            Err(error) if error.is_damage() => {
                let sizes = list_entries(&self.store, self.incarnation, EntryNumber(0)).await?;
                sizes.values().any(|&size_bytes| size_bytes == SEAL_LENGTH)
            }
            result => result?.phase != LogPhase::Open,
        };
        if is_taken_over {
            tracing::warn!(log = %self.incarnation, "another server is taking this server over");
            self.runtime.mark_coverage("fenced_by_confirmation");
            self.get_lease().fence();
        }
        Ok(())
    }
}
