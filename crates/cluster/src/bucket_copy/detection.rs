//! The evidence that a bucket is a copy, and the operator's decision where that is ambiguous.

use futures::future::try_join_all;
use snapdisk_format::LogId;
use snapdisk_format::cluster::{COPY_MARKER_PREFIX, CopyPosition, CopyRecord};
use snapdisk_format::log::LogPhase;
use snapdisk_log::takeover::read_log_state;
use snapdisk_records::ObjectError;
use snapdisk_runtime::Runtime;
use snapdisk_store::{ETag, Store};

use crate::config::ClusterConfig;
use crate::error::JoinError;
use crate::membership::member_names::is_lease_renewed;
use crate::membership::{MEMBER_PREFIX, parse_member_key};

pub(super) struct MarkerState {
    pub record: CopyRecord,
    pub etag: Option<ETag>,
    /// False if the stored record is missing or corrupt.
    pub is_record_intact: bool,
    /// The modification time of the record's marker, if that exists.
    pub marker_time: Option<i64>,
}

impl MarkerState {
    pub fn has_original_marker(&self) -> bool {
        self.is_record_intact
            && self.marker_time == Some(self.record.marker_modified_at_unix_seconds)
    }
}

pub(super) struct CopyEvidence {
    /// Describes the evidence if the original bucket can have it too.
    ambiguity: Option<&'static str>,
    /// Identifies the evidence, so that a confirmation does not apply to a later start.
    code: u64,
    /// A position that this server has seen, and that the bucket lacks.
    pub later_position: Option<CopyPosition>,
}

pub(super) async fn find_copy_evidence(
    store: &Store,
    config: &ClusterConfig,
    state: &MarkerState,
) -> Result<Option<CopyEvidence>, ObjectError> {
    let MarkerState { record, marker_time, is_record_intact, .. } = state;
    let CopyPosition { copy_id, sequence, store_id, .. } = record.position;
    let later_position =
        config.known_copy_positions.iter().copied().find(|known| match is_record_intact {
            true => known.copy_id == copy_id && known.sequence > sequence,
            false => known.store_id == store_id,
        });
    let time = marker_time.or(later_position.map(|known| known.sequence));
    let mut code = record.marker_id ^ time.unwrap_or(0) as u64;
    let ambiguity = if !is_record_intact {
        let markers = store.list_all(COPY_MARKER_PREFIX, None).await?;
        if markers.is_empty() && later_position.is_none() && state.etag.is_none() && copy_id == 0 {
            return Ok(None);
        }
        for marker in markers {
            code ^= u64::from_str_radix(&marker.key[COPY_MARKER_PREFIX.len()..], 16).unwrap_or(0);
        }
        Some("cluster/copy is missing or corrupt")
    } else if later_position.is_some() || record.has_original_tokens {
        None
    } else if sequence == 0 || state.has_original_marker() {
        return Ok(None);
    } else if marker_time.is_none() {
        Some("the marker that cluster/copy names is missing")
    } else {
        // Servers that shut down check the marker first, so only a crash can miss a rewrite.
        let has_crashed = has_member_with_open_log(store).await?;
        has_crashed
            .then_some("its modification times have changed, and its last servers have crashed")
    };
    Ok(Some(CopyEvidence { ambiguity, code, later_position }))
}

impl CopyEvidence {
    /// Fails with the choices if the decision needs a confirmation that `config` lacks.
    pub fn decide_if_copy(
        &self,
        config: &ClusterConfig,
        has_credentials: bool,
    ) -> Result<bool, JoinError> {
        let [confirmation, original_confirmation] =
            [self.code, !self.code].map(|it| format!("{it:016x}"));
        let passed = config.copy_confirmation.as_ref();
        match self.ambiguity {
            _ if passed == Some(&confirmation) => Ok(true),
            Some(_) if passed == Some(&original_confirmation) => Ok(false),
            Some(cause) => {
                Err(JoinError::PossibleCopy { cause, original_confirmation, confirmation })
            }
            // No server knows whether another ran longer, and so saw later revocations.
            None if has_credentials => Err(JoinError::UnknownRevocations { confirmation }),
            None => Ok(true),
        }
    }
}

async fn list_member_logs(store: &Store) -> Result<Vec<LogId>, ObjectError> {
    let objects = store.list_all(MEMBER_PREFIX, None).await?;
    Ok(objects.iter().filter_map(|object| Some(parse_member_key(&object.key)?.log)).collect())
}

pub(super) async fn has_running_member(
    runtime: &Runtime,
    store: &Store,
) -> Result<bool, ObjectError> {
    let logs = list_member_logs(store).await?;
    let renewals = logs.into_iter().map(|log| is_lease_renewed(runtime, store, log));
    Ok(try_join_all(renewals).await?.contains(&true))
}

async fn has_member_with_open_log(store: &Store) -> Result<bool, ObjectError> {
    let checks = list_member_logs(store).await?.into_iter().map(|log| async move {
        match read_log_state(store, log).await {
            Err(error) if error.is_damage() => Ok(false),
            result => result.map(|state| state.phase == LogPhase::Open),
        }
    });
    Ok(try_join_all(checks).await?.contains(&true))
}
