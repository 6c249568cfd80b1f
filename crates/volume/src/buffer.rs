//! The write buffer: a fixed budget of bytes, with a fair share for each volume.
//!
//! Any volume may fill the first three quarters. The last quarter admits only volumes that are
//! below an equal share, so a bulk writer never makes a light writer wait. A volume can keep its
//! bytes for long, as with a slow payload, so it must also leave a part of that quarter free.
//!
//! That rule applies within each durability class, to the capacity that the other class leaves. Each
//! leaves at least a quarter, so neither waits for the other's backlog.
//!
//! A request above three quarters of a small buffer counts as three quarters once it is admitted, so
//! that its stall blocks no other volume.
//!
//! Enough stalled volumes fill any such part. So each class also has a small *reserve*, which admits
//! the volumes that use little regardless of the queue.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::Durability;
use snapdisk_runtime::{MEMORY_PRESSURE_DIVISOR, Watch};
use tokio::sync::{Notify, oneshot};

/// A new waiter wakes the write-back tasks of only this fraction of the volumes.
const SIGNAL_COUNT: usize = 512;
/// A volume that uses the last quarter leaves this fraction of its own usage free.
const HEADROOM_DIVISOR: u64 = 4;
/// A volume that uses at most this fraction of the capacity need not leave headroom.
const SMALL_SHARE_DIVISOR: u64 = 64;
/// The reserve of each class is this fraction of the buffer, and one volume can use half of it.
const RESERVE_DIVISOR: u64 = 64;

#[derive(Clone)]
pub(crate) struct WriteBuffer(Arc<Shared>);

struct Shared {
    classes: Mutex<Classes>,
    /// By class. Changed only while `classes` is locked.
    blockers: [Watch<Blockers>; 2],
    /// By volume identifier. Notified when a volume may have become a blocker.
    signals: [Notify; SIGNAL_COUNT],
}

struct Classes {
    /// Without memory pressure.
    max_capacity: u64,
    capacity: u64,
    /// Until then, the `store` class can use the whole buffer.
    is_replicated_class_enabled: bool,
    store: Reservations,
    replicated: Reservations,
}

/// The volumes whose buffered bytes keep a request waiting.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Blockers {
    #[default]
    None,
    /// They are above their share.
    WaitingVolumes,
    /// A request within its volume's share does not fit.
    AllVolumes,
}

/// Reserved bytes of the write buffer, which are returned on drop.
pub struct BufferPermit {
    buffer: WriteBuffer,
    class: Durability,
    volume: VolumeId,
    byte_count: u64,
}

/// The reservations of one class.
#[derive(Default)]
struct Reservations {
    capacity: u64,
    /// Three quarters of the largest capacity that the class can have.
    max_share: u64,
    used_bytes: u64,
    /// The volume that uses more than `max_share`, if any.
    oversized_volume: Option<VolumeId>,
    /// Has no entry for a volume without a permit.
    used_bytes_by_volume: BTreeMap<VolumeId, u64>,
    /// In order of arrival, and never empty. Each connection has at most one.
    waiters: BTreeMap<VolumeId, VecDeque<Waiter>>,
    /// The priority of each volume that has waiters, so that no operation visits all of them.
    queue: BTreeSet<(Priority, VolumeId)>,
    last_sequence: u64,
    reserve: Reserve,
}

/// Additional to the capacity of its class, whose used bytes include these.
#[derive(Default)]
struct Reserve {
    capacity: u64,
    used_bytes: u64,
    used_bytes_by_volume: BTreeMap<VolumeId, u64>,
    /// The volumes whose first waiter may use the reserve.
    queue: BTreeSet<(Priority, VolumeId)>,
}

impl Reserve {
    /// Bytes of the class's capacity are returned first, so that a volume which keeps using the
    /// reserve cannot starve the first waiter.
    fn limit_usage(&mut self, volume: VolumeId, byte_count: u64) {
        if let Some(usage) = self.used_bytes_by_volume.get_mut(&volume) {
            self.used_bytes -= usage.saturating_sub(byte_count);
            *usage = byte_count.min(*usage);
            if byte_count == 0 {
                self.used_bytes_by_volume.remove(&volume);
            }
        }
    }
}

/// The share that a volume's first waiter needs, and its sequence number. The lowest goes first.
type Priority = (u64, u64);

struct Waiter {
    sequence: u64,
    byte_count: u64,
    sender: oneshot::Sender<BufferPermit>,
}

impl WriteBuffer {
    /// The reserves are a part of `total_bytes`.
    pub(crate) fn with_reserves(total_bytes: u64) -> Self {
        let reserve_bytes = total_bytes / RESERVE_DIVISOR;
        let buffer = Self::new(total_bytes - 2 * reserve_bytes);
        for class in [Durability::Store, Durability::Replicated] {
            buffer.0.classes.lock().get_reservations(class).reserve.capacity = reserve_bytes;
        }
        buffer
    }

    pub(crate) fn new(capacity: u64) -> Self {
        let (store, replicated) = Default::default();
        let classes = Classes {
            max_capacity: capacity,
            capacity,
            is_replicated_class_enabled: false,
            store,
            replicated,
        };
        let signals = std::array::from_fn(|_| Notify::new());
        Self(Arc::new(Shared {
            classes: Mutex::new(classes),
            blockers: Default::default(),
            signals,
        }))
    }

    pub(crate) fn enable_replicated_class(&self) {
        self.0.classes.lock().is_replicated_class_enabled = true;
    }

    pub(crate) fn set_memory_pressure(&self, has_memory_pressure: bool) {
        let mut classes = self.0.classes.lock();
        let divisor = if has_memory_pressure { MEMORY_PRESSURE_DIVISOR } else { 1 };
        classes.capacity = classes.max_capacity / divisor;
        self.admit_waiters(classes);
    }

    /// Reports whether a request waits for bytes that `volume` holds.
    pub(crate) fn is_blocked_by(&self, class: Durability, volume: VolumeId) -> bool {
        let blockers = *self.0.blockers[class as usize].lock();
        match blockers {
            Blockers::None => false,
            Blockers::WaitingVolumes => {
                self.0.classes.lock().get_reservations(class).waiters.contains_key(&volume)
            }
            Blockers::AllVolumes => true,
        }
    }

    /// Reports whether a request waits although its volume is within its share.
    pub(crate) fn is_exhausted(&self, class: Durability) -> bool {
        *self.0.blockers[class as usize].lock() == Blockers::AllVolumes
    }

    pub(crate) async fn wait_until_blocked_by(&self, class: Durability, volume: VolumeId) {
        loop {
            let notified = self.get_signal(volume).notified();
            if self.is_blocked_by(class, volume) {
                return;
            }
            notified.await;
        }
    }

    fn get_signal(&self, volume: VolumeId) -> &Notify {
        &self.0.signals[volume.0 as usize % SIGNAL_COUNT]
    }

    /// Returns once a request of `class` waits if `is_blocked`, and otherwise once none does.
    pub(crate) async fn wait_for_blocked_status(&self, class: Durability, is_blocked: bool) {
        self.0.blockers[class as usize]
            .wait_until(|blockers| (*blockers != Blockers::None) == is_blocked)
            .await;
    }

    pub(crate) fn get_used_bytes(&self) -> u64 {
        let classes = self.0.classes.lock();
        classes.store.used_bytes + classes.replicated.used_bytes
    }

    /// Returns a permit, or else the receiver on which the permit will arrive.
    pub(crate) fn reserve(
        &self,
        class: Durability,
        volume: VolumeId,
        byte_count: u64,
    ) -> Result<BufferPermit, oneshot::Receiver<BufferPermit>> {
        let mut classes = self.0.classes.lock();
        let reservations = classes.get_reservations(class);
        if reservations.waiters.is_empty()
            && reservations.is_within_share(volume, byte_count)
            && reservations.has_capacity(byte_count)
        {
            return Ok(self.create_permit(reservations, class, volume, byte_count));
        }
        let (sender, mut receiver) = oneshot::channel();
        reservations.add_waiter(volume, byte_count, sender);
        self.admit_waiters(classes);
        self.get_signal(volume).notify_waiters();
        receiver.try_recv().map_err(|_| receiver)
    }

    fn create_permit(
        &self,
        reservations: &mut Reservations,
        class: Durability,
        volume: VolumeId,
        byte_count: u64,
    ) -> BufferPermit {
        reservations.set_usage(volume, reservations.get_usage(volume) + byte_count);
        BufferPermit { buffer: self.clone(), class, volume, byte_count }
    }

    fn admit_waiters(&self, mut classes: MutexGuard<'_, Classes>) {
        let mut grants = Vec::new();
        for class in [Durability::Store, Durability::Replicated] {
            let reservations = classes.get_reservations(class);
            while let Some((volume, waiter)) =
                reservations.take_admissible_waiter().or_else(|| reservations.take_reserve_waiter())
            {
                let Waiter { byte_count, sender, .. } = waiter;
                grants.push((sender, self.create_permit(reservations, class, volume, byte_count)));
            }
            let blockers = reservations.find_blockers();
            if *self.0.blockers[class as usize].lock() != blockers {
                self.0.blockers[class as usize].update(|current| *current = blockers);
                if blockers == Blockers::AllVolumes {
                    self.0.signals.iter().for_each(Notify::notify_waiters);
                }
            }
        }
        // A permit whose receiver is gone is dropped here, which takes the lock.
        drop(classes);
        for (sender, permit) in grants {
            drop(sender.send(permit));
        }
    }
}

impl Classes {
    /// Also sets their capacity to what the other class leaves now.
    fn get_reservations(&mut self, class: Durability) -> &mut Reservations {
        let reserve_bytes = self.capacity / 4;
        let (own, other, has_other_reserve) = match class {
            Durability::Store => {
                (&mut self.store, &self.replicated, self.is_replicated_class_enabled)
            }
            Durability::Replicated => (&mut self.replicated, &self.store, true),
        };
        let min_other_bytes = if has_other_reserve { reserve_bytes } else { 0 };
        let max_capacity = self.capacity - min_other_bytes;
        own.max_share = max_capacity - max_capacity / 4;
        own.capacity =
            self.capacity - other.used_bytes.clamp(min_other_bytes, self.capacity - reserve_bytes);
        own
    }
}

impl Reservations {
    fn get_usage(&self, volume: VolumeId) -> u64 {
        self.used_bytes_by_volume.get(&volume).copied().unwrap_or_default()
    }

    /// Returns the bytes that count against the capacity.
    fn get_counted_bytes(&self) -> u64 {
        let oversized_bytes = self.oversized_volume.map_or(0, |volume| self.get_usage(volume));
        (self.used_bytes - self.reserve.used_bytes)
            .saturating_sub(oversized_bytes.saturating_sub(self.max_share))
    }

    /// A class without bytes admits a request of any size, so that none waits forever.
    fn has_capacity(&self, byte_count: u64) -> bool {
        self.used_bytes == self.reserve.used_bytes
            || self.get_counted_bytes() + byte_count <= self.capacity
    }

    fn is_within_share(&self, volume: VolumeId, byte_count: u64) -> bool {
        let common_capacity = self.capacity - self.capacity / 4;
        if self.used_bytes + byte_count <= common_capacity {
            return true;
        }
        let usage = self.get_usage(volume);
        let share = usage + byte_count;
        usage == 0
            || (share <= common_capacity / self.used_bytes_by_volume.len() as u64
                && self.leaves_headroom(share, byte_count))
    }

    /// Reports whether enough stays free if a volume's usage grows by `byte_count` to `share`.
    fn leaves_headroom(&self, share: u64, byte_count: u64) -> bool {
        share <= self.capacity / SMALL_SHARE_DIVISOR
            || self.get_counted_bytes() + byte_count + share / HEADROOM_DIVISOR <= self.capacity
    }

    fn find_blockers(&self) -> Blockers {
        match self.get_first_waiter() {
            None => Blockers::None,
            Some((volume, waiter)) if self.is_within_share(volume, waiter.byte_count) => {
                Blockers::AllVolumes
            }
            Some(_) => Blockers::WaitingVolumes,
        }
    }

    fn get_first_waiter(&self) -> Option<(VolumeId, &Waiter)> {
        let &(_, volume) = self.queue.first()?;
        Some((volume, self.waiters[&volume].front()?))
    }

    /// The first waiter blocks the others until its request fits.
    fn take_admissible_waiter(&mut self) -> Option<(VolumeId, Waiter)> {
        loop {
            let (volume, &Waiter { byte_count, ref sender, .. }) = self.get_first_waiter()?;
            let is_cancelled = sender.is_closed();
            let is_admissible =
                self.is_within_share(volume, byte_count) && self.has_capacity(byte_count);
            if !is_cancelled && !is_admissible {
                return None;
            }
            let waiter = self.remove_first_waiter(volume)?;
            if !is_cancelled {
                return Some((volume, waiter));
            }
        }
    }

    /// Charges the reserve. The caller must create the waiter's permit.
    fn take_reserve_waiter(&mut self) -> Option<(VolumeId, Waiter)> {
        let &(_, volume) = self.reserve.queue.first()?;
        let byte_count = self.waiters[&volume].front()?.byte_count;
        if self.reserve.used_bytes + byte_count > self.reserve.capacity {
            return None;
        }
        self.reserve.used_bytes += byte_count;
        *self.reserve.used_bytes_by_volume.entry(volume).or_default() += byte_count;
        Some((volume, self.remove_first_waiter(volume)?))
    }

    fn remove_first_waiter(&mut self, volume: VolumeId) -> Option<Waiter> {
        self.update_volume(volume, |this| {
            let waiters = this.waiters.get_mut(&volume)?;
            let waiter = waiters.pop_front();
            if waiters.is_empty() {
                this.waiters.remove(&volume);
            }
            waiter
        })
    }

    fn add_waiter(
        &mut self,
        volume: VolumeId,
        byte_count: u64,
        sender: oneshot::Sender<BufferPermit>,
    ) {
        self.last_sequence += 1;
        self.update_volume(volume, |this| {
            let waiters = this.waiters.entry(volume).or_default();
            if waiters.len() == waiters.capacity() {
                waiters.retain(|waiter| !waiter.sender.is_closed());
            }
            waiters.push_back(Waiter { sequence: this.last_sequence, byte_count, sender });
        });
    }

    fn set_usage(&mut self, volume: VolumeId, byte_count: u64) {
        let previous = self.update_volume(volume, |this| match byte_count {
            0 => this.used_bytes_by_volume.remove(&volume),
            _ => this.used_bytes_by_volume.insert(volume, byte_count),
        });
        self.reserve.limit_usage(volume, byte_count);
        self.used_bytes = self.used_bytes - previous.unwrap_or_default() + byte_count;
        if byte_count > self.max_share {
            self.oversized_volume = Some(volume);
        } else if self.oversized_volume == Some(volume) {
            self.oversized_volume = None;
        }
    }

    /// Keeps `queue` consistent with a `change` of the usage or the waiters of `volume`.
    fn update_volume<T>(&mut self, volume: VolumeId, change: impl FnOnce(&mut Self) -> T) -> T {
        if let Some(priority) = self.get_priority(volume) {
            self.queue.remove(&(priority, volume));
        }
        if let Some(priority) = self.get_reserve_priority(volume) {
            self.reserve.queue.remove(&(priority, volume));
        }
        let result = change(self);
        self.reserve.queue.extend(self.get_reserve_priority(volume).map(|it| (it, volume)));
        self.queue.extend(self.get_priority(volume).map(|priority| (priority, volume)));
        result
    }

    fn get_reserve_priority(&self, volume: VolumeId) -> Option<Priority> {
        let waiter = self.waiters.get(&volume)?.front()?;
        let share = self.get_usage(volume) + waiter.byte_count;
        (share <= self.reserve.capacity / 2).then_some((share, waiter.sequence))
    }

    /// A volume without bytes is within its share, whatever it requests.
    fn get_priority(&self, volume: VolumeId) -> Option<Priority> {
        let waiter = self.waiters.get(&volume)?.front()?;
        let usage = self.used_bytes_by_volume.get(&volume);
        Some((usage.map_or(0, |usage| usage + waiter.byte_count), waiter.sequence))
    }
}

impl BufferPermit {
    pub(crate) fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Takes over the bytes of another permit of the same volume, which may be from an epoch of the
    /// other class.
    pub(crate) fn merge(&mut self, mut other: BufferPermit) {
        assert_eq!(self.volume, other.volume);
        if other.class != self.class {
            let mut classes = self.buffer.0.classes.lock();
            let reservations = classes.get_reservations(self.class);
            let permit =
                self.buffer.create_permit(reservations, self.class, self.volume, other.byte_count);
            drop(classes);
            other = permit;
        }
        self.byte_count += std::mem::take(&mut other.byte_count);
    }
}

impl Drop for BufferPermit {
    fn drop(&mut self) {
        if self.byte_count == 0 {
            return;
        }
        let mut classes = self.buffer.0.classes.lock();
        let reservations = classes.get_reservations(self.class);
        reservations.set_usage(self.volume, reservations.get_usage(self.volume) - self.byte_count);
        self.buffer.admit_waiters(classes);
    }
}

#[cfg(test)]
mod tests {
    use snapdisk_format::manifest::Durability::{Replicated, Store};

    use super::*;

    const BULK: VolumeId = VolumeId(1);
    const LIGHT: VolumeId = VolumeId(2);

    #[test]
    fn bulk_writer_leaves_capacity_for_a_light_writer() {
        let buffer = WriteBuffer::new(100);
        let bulk_permit = buffer.reserve(Store, BULK, 75).ok().unwrap();
        let mut blocked = buffer.reserve(Store, BULK, 1).err().unwrap();
        let light_permits = [
            buffer.reserve(Store, LIGHT, 10).ok().unwrap(),
            buffer.reserve(Store, LIGHT, 10).ok().unwrap(),
        ];
        assert!(blocked.try_recv().is_err());
        drop((bulk_permit, light_permits));
        assert_eq!(blocked.try_recv().unwrap().get_byte_count(), 1);
        assert_eq!(buffer.get_used_bytes(), 0);
    }

    #[test]
    fn reserve_is_bounded_and_does_not_starve_a_large_request() {
        let buffer = WriteBuffer::with_reserves(640);
        let permit = buffer.reserve(Store, BULK, 400).ok().unwrap();
        let mut large = buffer.reserve(Store, LIGHT, 620).err().unwrap();
        let small = (10..20).filter_map(|id| buffer.reserve(Store, VolumeId(id), 5).ok());
        let small_permits = Vec::from_iter(small);
        assert_eq!(small_permits.len(), 2);
        drop(permit);
        let _large_permit = large.try_recv().unwrap();
        assert!(buffer.get_used_bytes() <= 640);
    }

    #[test]
    fn request_above_the_capacity_waits_for_an_empty_buffer_and_leaves_a_quarter() {
        let buffer = WriteBuffer::new(100);
        let permit = buffer.reserve(Store, LIGHT, 1).ok().unwrap();
        let mut large = buffer.reserve(Store, BULK, 500).err().unwrap();
        let mut small = buffer.reserve(Store, LIGHT, 25).err().unwrap();
        drop(permit);
        let large_permit = large.try_recv().unwrap();
        let _small_permit = small.try_recv().unwrap();
        let mut later = buffer.reserve(Store, VolumeId(3), 1).err().unwrap();
        assert!(later.try_recv().is_err());
        drop(large_permit);
        assert!(later.try_recv().is_ok());
    }

    /// Compares processor times, so the host's speed and load cancel out.
    #[test]
    fn cost_of_an_admission_does_not_grow_with_the_waiter_count() {
        let measure_admissions = |waiter_count: u64| {
            let (buffer, runtime) =
                (WriteBuffer::new(1), snapdisk_runtime::system::create_runtime());
            let mut permit = buffer.reserve(Store, VolumeId(u64::MAX), 1).ok().unwrap();
            let add_waiter = |id| buffer.reserve(Store, VolumeId(id), 1).err().unwrap();
            let mut receivers: VecDeque<_> = (0..waiter_count).map(add_waiter).collect();
            let start = runtime.get_thread_cpu_time().unwrap();
            for id in waiter_count..waiter_count + 20_000 {
                drop(permit);
                permit = receivers.pop_front().unwrap().try_recv().unwrap();
                receivers.push_back(add_waiter(id));
            }
            runtime.get_thread_cpu_time().unwrap() - start
        };
        let [few, many] = [10, 4000].map(measure_admissions);
        assert!(many < few * 20, "{many:?} with 4,000 waiters, {few:?} with 10");
    }

    #[test]
    fn memory_pressure_reduces_the_capacity_until_it_ends() {
        let buffer = WriteBuffer::new(100);
        buffer.set_memory_pressure(true);
        let _permit = buffer.reserve(Store, BULK, 15).ok().unwrap();
        let mut blocked = buffer.reserve(Store, BULK, 15).err().unwrap();
        buffer.set_memory_pressure(false);
        assert!(blocked.try_recv().is_ok());
    }

    #[test]
    fn cancelled_waiter_reserves_nothing() {
        let buffer = WriteBuffer::new(100);
        let permit = buffer.reserve(Store, BULK, 100).ok().unwrap();
        drop(buffer.reserve(Store, LIGHT, 50));
        drop(permit);
        assert_eq!(buffer.get_used_bytes(), 0);
    }

    #[test]
    fn class_that_is_full_leaves_a_quarter_to_the_other() {
        for (full_class, other_class) in [(Store, Replicated), (Replicated, Store)] {
            let buffer = WriteBuffer::new(100);
            buffer.enable_replicated_class();
            let reserve = |id| buffer.reserve(full_class, VolumeId(id), 1).ok();
            let permits: Vec<_> = (10..200).map_while(reserve).collect();
            assert_eq!(permits.len(), 75);
            let mut blocked = buffer.reserve(full_class, BULK, 1).err().unwrap();
            assert!(buffer.reserve(other_class, LIGHT, 25).is_ok());
            assert!(!buffer.is_blocked_by(other_class, LIGHT) && blocked.try_recv().is_err());
        }
    }

    #[test]
    fn request_above_the_reserve_of_its_class_does_not_wait_for_the_other_class() {
        let buffer = WriteBuffer::new(100);
        let _permit = buffer.reserve(Replicated, BULK, 75).ok().unwrap();
        let _large_permit = buffer.reserve(Store, LIGHT, 30).ok().unwrap();
        assert!(buffer.reserve(Store, VolumeId(3), 1).is_err());
    }
}
