//! Manifest changes that no request may overlap: a release, and the start or end of an attachment.
//!
//! A pause cannot end while its CAS is unresolved, since another server may already own the volume. So it
//! starts only after the store has accepted a write of the manifest, and has a timeout until its CAS is sent.

use std::convert::Infallible;
use std::future::ready;
use std::pin::pin;
use std::time::Duration;

use snapdisk_blockmap::map::Relocation;
use snapdisk_format::BlockIndex;
use snapdisk_format::manifest::Manifest;

use super::checkpoint::keep_manifest;
use super::state::{MAX_PAUSED_BLOCK_COUNT, State};
use super::{Volume, VolumeError};

/// The same as [`MAX_PAUSED_BLOCK_COUNT`] with each block of a TRIM counted, since a checkpoint reads the map pages of its range.
const MAX_PAUSED_RANGE_BLOCK_COUNT: u64 = 64 << 10;
const MAX_PREPARATORY_CHECKPOINTS: usize = 2;
/// The time from the start of a pause to its CAS. It doubles with each attempt, so that the change also
/// completes on a slow store. No attempt starts before the store has completed the previous one's checkpoint.
const INITIAL_PAUSE_TIMEOUT: Duration = Duration::from_secs(1);

impl Volume {
    /// Returns once requests have to wait for the end of a pause.
    pub async fn wait_until_paused(&self) {
        self.0.state.read_when(|state| state.check_serving().is_none().then_some(())).await;
    }

    /// Writes the manifest if a pause would delay more sessions than `own_session_count`, which are those
    /// of the caller. Returns whether it did. In an outage, the caller then waits while the volume serves.
    pub(super) async fn probe_manifest(
        &self,
        check: impl Fn(&State) -> Result<(), VolumeError>,
        own_session_count: usize,
    ) -> Result<bool, VolumeError> {
        let has_clients = |state: &State| {
            state.get_session_count() > own_session_count && state.check_serving().is_some()
        };
        // Without its log, the volume already stalls.
        let is_stalled = self.is_stalled_by_log();
        if is_stalled || !self.0.state.read(has_clients) {
            return Ok(false);
        }
        self.0.state.read(check)?;
        self.rewrite_manifest().await.map(|()| true)
    }

    /// Stores `edit` with a checkpoint that no write can follow until the outcome is known.
    pub(super) async fn checkpoint_exclusively<T, E>(
        &self,
        check: impl Fn(&State) -> Result<(), VolumeError>,
        edit: impl Fn(&mut Manifest) -> Result<T, E>,
    ) -> Result<Result<T, E>, VolumeError> {
        let prepare = || self.write_preparatory_checkpoints(&check);
        let update = || self.write_checkpoint(Relocation::default(), &edit);
        self.retry_paused_update(&check, prepare, update).await
    }

    /// Like [`Self::checkpoint_exclusively`], for a volume whose damage prevents a checkpoint.
    pub(super) async fn spill_exclusively(
        &self,
        check: impl Fn(&State) -> Result<(), VolumeError>,
        edit: impl Fn(&mut Manifest) -> Result<(), Infallible>,
    ) -> Result<(), VolumeError> {
        self.retry_paused_update(check, || ready(Ok(())), || self.write_spill(&edit)).await
    }

    /// Runs `prepare` and then, in a pause, `update`, until that sends its CAS within the timeout. An `update`
    /// whose pause is revoked continues, and [`Self::swap_manifest`] stores it without its edit.
    async fn retry_paused_update<T, P, U>(
        &self,
        check: impl Fn(&State) -> Result<(), VolumeError>,
        prepare: impl Fn() -> P,
        update: impl Fn() -> U,
    ) -> Result<T, VolumeError>
    where
        P: Future<Output = Result<(), VolumeError>>,
        U: Future<Output = Result<T, VolumeError>>,
    {
        let (runtime, mut timeout) = (&self.0.context.runtime, INITIAL_PAUSE_TIMEOUT);
        loop {
            prepare().await?;
            let attempt = async {
                let mut update = pin!(update());
                if let Ok(result) = runtime.timeout(timeout, &mut update).await {
                    return result.map(Some);
                }
                let is_revoked = self.0.state.update(State::revoke_pause);
                if is_revoked {
                    runtime.mark_coverage("pause_interrupted");
                }
                update.await.map(|output| (!is_revoked).then_some(output))
            };
            if let Some(output) = self.run_paused(&check, attempt).await? {
                return Ok(output);
            }
            timeout = timeout.saturating_mul(2);
        }
    }

    /// Reduces the writes that a checkpoint has to upload during a pause.
    async fn write_preparatory_checkpoints(
        &self,
        check: impl Fn(&State) -> Result<(), VolumeError>,
    ) -> Result<(), VolumeError> {
        let has_large_range = |state: &State| {
            let all_blocks = BlockIndex(0)..BlockIndex::MAX;
            state.get_overlay().limit_range(all_blocks.clone(), MAX_PAUSED_RANGE_BLOCK_COUNT)
                != all_blocks
        };
        for _ in 0..MAX_PREPARATORY_CHECKPOINTS {
            let dirty_block_count = self.get_status().dirty_block_count;
            if dirty_block_count <= MAX_PAUSED_BLOCK_COUNT && !self.0.state.read(has_large_range) {
                break;
            }
            self.0.state.read(&check)?;
            let Ok(()) = self.write_checkpoint(Relocation::default(), keep_manifest).await?;
        }
        Ok(())
    }

    /// Runs `update` in a pause without a timeout, so its first request should be the CAS.
    pub(super) async fn run_paused<T>(
        &self,
        check: impl Fn(&State) -> Result<(), VolumeError>,
        update: impl Future<Output = Result<T, VolumeError>>,
    ) -> Result<T, VolumeError> {
        let (runtime, state) = (&self.0.context.runtime, &self.0.state);
        // The store would throttle the CAS during the pause.
        if let Some(time) = state.read(State::find_throttling_end) {
            runtime.sleep_until(time).await;
        }
        // A pause without the lease would only delay requests that could be applied meanwhile.
        // So would one whose checkpoint waits for evicted batches.
        self.wait_unless_log_is_unavailable(self.0.log.wait_for_outage_recovery()).await?;
        state.update(|state| {
            state.check_not_ended()?;
            check(state).map(|()| state.pause_requests())
        })?;
        let result = update.await;
        // After `Fenced` the CAS may have been applied, so nothing more may be served.
        if !matches!(result, Err(VolumeError::Fenced)) {
            state.update(State::resume_requests);
        }
        result
    }
}
