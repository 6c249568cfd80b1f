//! The entries that a takeover must include in a log, although their keys may have seals.
//!
//! A replaced writer can confirm an entry once a takeover has restored it over a seal. Another takeover
//! may have found only seals there, if the store has lost the entry's other object meanwhile. So a seal is
//! replaced only below the `acknowledged_end` of the log state, and no log is closed below that end. See
//! `models/entry-copies.pml`.

use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::{EntryNumber, Feature, LogId};
use snapdisk_records::{ObjectError, SwapOutcome, Versioned};
use snapdisk_runtime::Runtime;
use snapdisk_store::Store;
use tokio::sync::Mutex;

use crate::state::swap_state;

/// The state of a log during one attempt to seal it.
pub(crate) struct RecordedEnd<'a> {
    runtime: &'a Runtime,
    store: &'a Store,
    log: LogId,
    /// The phase from which the attempt would close the log.
    phase: LogPhase,
    state: Mutex<Versioned<LogState>>,
}

impl<'a> RecordedEnd<'a> {
    pub fn new(
        runtime: &'a Runtime,
        store: &'a Store,
        log: LogId,
        state: &Versioned<LogState>,
    ) -> Self {
        Self { runtime, store, log, phase: state.phase, state: Mutex::new(state.clone()) }
    }

    /// Reports whether the seals of entry `number` may be replaced. If the state lacks that entry, this
    /// adds all entries below `end`. After `false`, the state has another phase, so the attempt must end.
    pub async fn try_include_entry(
        &self,
        number: EntryNumber,
        end: EntryNumber,
    ) -> Result<bool, ObjectError> {
        if !self.store.is_feature_active(Feature::RecordedRestores) {
            return Ok(true);
        }
        let mut state = self.state.lock().await;
        while state.phase == self.phase && is_valid_end(&state, number) {
            let next = LogState { acknowledged_end: Some(end), ..state.value.clone() };
            let (SwapOutcome::Applied(current) | SwapOutcome::Superseded(current)) =
                swap_state(self.runtime, self.store, self.log, &state, next).await?;
            *state = current;
        }
        Ok(match state.phase {
            LogPhase::Closed { end } => number < end,
            phase => phase == self.phase,
        })
    }

    /// Returns the last state that the attempt has observed.
    pub fn into_state(self) -> Versioned<LogState> {
        self.state.into_inner()
    }
}

/// Reports whether a successor of `state` may close the log at the seal `end`.
pub(crate) fn is_valid_end(state: &LogState, end: EntryNumber) -> bool {
    state.acknowledged_end <= Some(end)
}
