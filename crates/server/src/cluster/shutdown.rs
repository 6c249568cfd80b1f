//! Empties a server, for a drain or before it exits.

use futures::{StreamExt, stream};
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_engine::volume::{ReleaseKind, Volume, VolumeError};
use snapdisk_format::manifest::Incarnation;

use super::moves::release_volume;
use super::placement::Targets;
use crate::Server;
use crate::error::OwnerError;
use crate::server::Phase;

const MAX_CONCURRENT_MOVES: usize = 16;

/// Each round samples new targets for the volumes that the previous one could not move.
const MAX_ROUND_COUNT: usize = 5;

impl Server {
    /// Hands all volumes over, closes the connections and leaves the cluster. No acknowledged
    /// write is lost, and export tokens stay valid, unless it fails: then the server's volumes are
    /// recovered as after a crash.
    pub async fn shut_down(&self) -> Result<(), ApiError> {
        self.advance_phase(Phase::Stopping);
        let initial_engine = self.get_latest_engine();
        let config = &self.config.cluster;
        let release = async {
            // An acquisition that is under way adds its volume later. The others do not wait for it.
            let (result, ()) =
                futures::join!(self.release_all_volumes(), initial_engine.stop_acquisitions());
            if initial_engine.list_volumes().is_empty() {
                return result;
            }
            self.release_all_volumes().await
        };
        let release = self.runtime.timeout(config.shutdown_timeout, release).await;
        let was_fenced = initial_engine.is_fenced();
        // A forwarder can follow a move only after it has an answer to each of its requests.
        let _ = self.runtime.timeout(config.handover_timeout, self.wait_for_forwarders()).await;
        self.advance_phase(Phase::Stopped);
        self.cancel_tasks();
        let engine = self.get_latest_engine();
        let departure = async {
            engine.shut_down().await?;
            self.reclaim_member(engine.get_incarnation()).await
        };
        let result = self.runtime.timeout(config.handover_timeout, departure).await;
        if !matches!(result, Ok(Ok(_))) {
            tracing::warn!(?result, "leaving the log for another server to reclaim");
        }
        if was_fenced {
            let message = format!(
                "server {} lost its lease before it had moved its volumes",
                self.config.name
            );
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        release.map_err(|timeout| OwnerError::Retry(format!("releasing the volumes {timeout}")))?
    }

    /// Returns the number of moved volumes.
    pub(super) async fn move_all_volumes(&self) -> Result<u64, ApiError> {
        let mut moved_count = 0;
        let mut last_error = self.create_no_target_error();
        for _ in 0..MAX_ROUND_COUNT {
            let volumes = self.get_latest_engine().list_volumes();
            if volumes.is_empty() {
                break;
            }
            let mut targets = self.sample_move_targets(Targets::BATCH_SAMPLE_COUNT).await;
            let assignments: Vec<(Volume, Incarnation)> = volumes
                .into_iter()
                .filter_map(|volume| Some((volume, targets.assign_volume()?)))
                .collect();
            let mut results = stream::iter(assignments)
                .map(|(volume, target)| async move {
                    self.transfer_volume(&volume, &target, None).await
                })
                .buffer_unordered(MAX_CONCURRENT_MOVES);
            while let Some(result) = results.next().await {
                match result {
                    Ok(_) => moved_count += 1,
                    Err(error) => last_error = error.into(),
                }
            }
        }
        // Another task may have released a volume, and not yet passed it on.
        self.cluster.moving_volumes.wait_until(|volumes| volumes.is_empty()).await;
        if self.get_latest_engine().list_volumes().is_empty() {
            Ok(moved_count)
        } else {
            Err(last_error)
        }
    }

    /// A volume that no server takes becomes ownerless.
    async fn release_all_volumes(&self) -> Result<(), ApiError> {
        self.refresh_members().await?;
        let Err(error) = self.move_all_volumes().await else { return Ok(()) };
        tracing::info!(%error, "releasing the remaining volumes");
        let results: Vec<_> = stream::iter(self.get_latest_engine().list_volumes())
            .map(|volume| async move { release_volume(&volume, ReleaseKind::Always).await })
            .buffer_unordered(MAX_CONCURRENT_MOVES)
            .collect()
            .await;
        let mut errors = results.into_iter().filter_map(Result::err);
        match errors.find(|error| !matches!(error, VolumeError::Released)) {
            Some(error) => Err(OwnerError::from(error).into()),
            None => Ok(()),
        }
    }
}
