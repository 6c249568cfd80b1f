//! This server's share of the volumes, ordered by the time of each one's next visit.
//!
//! A timer can last for a day, so it records its [`TimerInputs`], and expires once they are outdated.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use snapdisk_catalog::ScheduleRevision;
use snapdisk_format::VolumeId;
use snapdisk_format::catalog::IndexEntry;
use snapdisk_records::KnownVersion;
use snapdisk_runtime::{Instant, Runtime, Watch};

use super::timing::ScheduleTiming;

/// Each cause has its own order and its own rate limit, so a backlog of one does not delay the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum VisitCause {
    /// A listing has found the volume, or one of its timers has expired.
    Timer,
    /// A server has reported a change of the volume.
    Change,
}

/// What a visit has computed a timer from.
#[derive(Clone, Copy)]
pub(super) struct TimerInputs {
    /// It was listed before the read of the manifest.
    pub revision: ScheduleRevision,
    pub timing: ScheduleTiming,
}

pub(super) struct Visit {
    pub entry: IndexEntry,
    pub revision: ScheduleRevision,
    /// A listing of the index has contained the volume since its previous visit.
    pub is_listed: bool,
    pub known_version: Option<KnownVersion>,
}

#[derive(Default)]
struct TrackedVolume {
    name: String,
    /// By [`VisitCause`]. A volume without a timer is visited after the next listing.
    visit_times: [Option<Instant>; 2],
    /// Those of the last visit that has set a timer.
    timer_inputs: Option<TimerInputs>,
    /// From the last listing.
    revision: ScheduleRevision,
    is_listed: bool,
    known_version: Option<KnownVersion>,
}

#[derive(Default)]
struct QueueState {
    volumes: BTreeMap<VolumeId, TrackedVolume>,
    /// By [`VisitCause`].
    orders: [BTreeSet<(Instant, VolumeId)>; 2],
}

impl QueueState {
    /// Keeps an earlier time. Ignores a volume that is not tracked.
    fn schedule_visit(&mut self, id: VolumeId, cause: VisitCause, time: Instant) {
        let Some(volume) = self.volumes.get_mut(&id) else { return };
        let (current, order) =
            (&mut volume.visit_times[cause as usize], &mut self.orders[cause as usize]);
        if current.is_none_or(|current| time < current) {
            if let Some(replaced) = current.replace(time) {
                order.remove(&(replaced, id));
            }
            order.insert((time, id));
        }
    }

    fn cancel_visits(&mut self, id: VolumeId) -> Option<&mut TrackedVolume> {
        let volume = self.volumes.get_mut(&id)?;
        for (time, order) in volume.visit_times.iter_mut().zip(&mut self.orders) {
            if let Some(time) = time.take() {
                order.remove(&(time, id));
            }
        }
        Some(volume)
    }

    fn remove_volume(&mut self, id: VolumeId) {
        self.cancel_visits(id);
        self.volumes.remove(&id);
    }

    fn track_volume(&mut self, IndexEntry { name, volume: id }: IndexEntry) -> &mut TrackedVolume {
        self.volumes.entry(id).or_insert_with(|| TrackedVolume { name, ..TrackedVolume::default() })
    }

    fn get_first_time(&self, cause: VisitCause) -> Option<Instant> {
        self.orders[cause as usize].first().map(|&(time, _)| time)
    }

    fn take_due_visit(&mut self, cause: VisitCause, now: Instant) -> Option<Visit> {
        let &(_, id) = self.orders[cause as usize].first().filter(|&&(time, _)| time <= now)?;
        let volume = self.cancel_visits(id)?;
        Some(Visit {
            entry: IndexEntry { name: volume.name.clone(), volume: id },
            revision: volume.revision,
            is_listed: std::mem::take(&mut volume.is_listed),
            known_version: volume.known_version.take(),
        })
    }
}

pub(super) struct VisitQueue {
    runtime: Runtime,
    state: Watch<QueueState>,
}

impl VisitQueue {
    pub fn new(runtime: Runtime) -> Self {
        Self { runtime, state: Watch::default() }
    }

    /// Adds an entry of a listing. Its visit is due at once unless it has a timer for `revision`.
    pub fn add_listed_volume(&self, entry: IndexEntry, revision: ScheduleRevision) {
        let (id, now) = (entry.volume, self.runtime.now());
        self.state.update(|state| {
            let volume = state.track_volume(entry);
            (volume.is_listed, volume.revision) = (true, revision);
            if volume.visit_times[VisitCause::Timer as usize].is_none()
                || volume.timer_inputs.is_some_and(|inputs| inputs.revision != revision)
            {
                state.schedule_visit(id, VisitCause::Timer, now);
            }
        });
    }

    /// Makes the visits due whose timers were computed from another timing than `current`.
    pub fn expire_outdated_timers(&self, current: ScheduleTiming) {
        self.state.update(|state| {
            let is_outdated = |&(_, volume): &(&VolumeId, &TrackedVolume)| {
                volume.visit_times[VisitCause::Timer as usize].is_some()
                    && volume.timer_inputs.is_some_and(|it| current.differs_from(&it.timing))
            };
            let ids: Vec<_> = state.volumes.iter().filter(is_outdated).map(|(&id, _)| id).collect();
            for id in ids {
                state.schedule_visit(id, VisitCause::Timer, current.instant);
            }
        });
    }

    pub fn add_changed_volume(&self, entry: IndexEntry, delay: Duration) {
        let (id, time) = (entry.volume, self.runtime.now() + delay);
        self.state.update(|state| {
            state.track_volume(entry);
            state.schedule_visit(id, VisitCause::Change, time);
        });
    }

    /// Removes the volumes whose identifier and name `is_kept` rejects, except those with a reported change.
    pub fn retain_volumes(&self, is_kept: impl Fn(VolumeId, &str) -> bool) {
        let mut state = self.state.lock();
        let is_removed = |&(&id, volume): &(&VolumeId, &TrackedVolume)| {
            !is_kept(id, &volume.name) && volume.visit_times[VisitCause::Change as usize].is_none()
        };
        let ids: Vec<_> = state.volumes.iter().filter(is_removed).map(|(&id, _)| id).collect();
        ids.into_iter().for_each(|id| state.remove_volume(id));
    }

    pub fn remove_volume(&self, id: VolumeId) {
        self.state.lock().remove_volume(id);
    }

    pub fn contains_volume(&self, id: VolumeId) -> bool {
        self.state.lock().volumes.contains_key(&id)
    }

    /// Makes the next visit of a tracked volume due after at most `delay`.
    pub fn schedule_visit(&self, id: VolumeId, delay: Duration) {
        let time = self.runtime.now() + delay;
        self.state.update(|state| state.schedule_visit(id, VisitCause::Timer, time));
    }

    /// Like [`Self::schedule_visit`], for a `delay` that is valid only while `inputs` are current.
    pub fn set_timer(&self, id: VolumeId, delay: Duration, inputs: TimerInputs) {
        let time = self.runtime.now() + delay;
        self.state.update(|state| {
            if let Some(volume) = state.volumes.get_mut(&id) {
                volume.timer_inputs = Some(inputs);
            }
            state.schedule_visit(id, VisitCause::Timer, time);
        });
    }

    /// Like [`Self::schedule_visit`], but leaves a volume without a timer to the next listing.
    pub fn shorten_timer(&self, id: VolumeId, delay: Duration) {
        let has_timer = |it: &TrackedVolume| it.visit_times[VisitCause::Timer as usize].is_some();
        if self.state.lock().volumes.get(&id).is_some_and(has_timer) {
            self.schedule_visit(id, delay);
        }
    }

    /// Makes the visits of up to `count` volumes after `cursor` due, cyclically. Returns the last one.
    pub fn schedule_next_visits(&self, cursor: VolumeId, count: usize) -> VolumeId {
        let now = self.runtime.now();
        self.state.update(|state| {
            let following = state.volumes.range(cursor..).filter(|&(&id, _)| id != cursor);
            let volumes = following.chain(state.volumes.range(..=cursor)).take(count);
            let ids: Vec<_> = volumes.map(|(&id, _)| id).collect();
            ids.iter().for_each(|&id| state.schedule_visit(id, VisitCause::Timer, now));
            ids.last().copied().unwrap_or(cursor)
        })
    }

    pub fn set_known_version(&self, id: VolumeId, known_version: Option<KnownVersion>) {
        if let Some(volume) = self.state.lock().volumes.get_mut(&id) {
            volume.known_version = known_version;
        }
    }

    /// Waits until a visit is due for `cause`, and cancels both timers of its volume.
    pub async fn take_visit(&self, cause: VisitCause) -> Visit {
        loop {
            let time = self.state.wait_for(|state| state.get_first_time(cause)).await;
            if let Some(visit) = self.state.lock().take_due_visit(cause, self.runtime.now()) {
                return visit;
            }
            tokio::select! {
                biased;
                () = self.state.wait_until(|state| state.get_first_time(cause) != Some(time)) => {}
                () = self.runtime.sleep_until(time) => {}
            }
        }
    }
}
