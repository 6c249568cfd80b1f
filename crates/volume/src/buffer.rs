//! The write buffer: a fixed budget of bytes, with a fair share for each volume.
//!
//! Any volume may fill the first three quarters. The last quarter admits only volumes that are
//! below an equal share, so a bulk writer never makes a light writer wait.
//!
//! That rule applies within each durability class, to the capacity that the other class leaves. Each
//! leaves at least a quarter, so neither waits for the other's backlog.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::Durability;
use snapdisk_runtime::Watch;
use tokio::sync::oneshot;

#[derive(Clone)]
pub(crate) struct WriteBuffer(Arc<Shared>);

struct Shared {
    classes: Mutex<Classes>,
    /// By class. Changed only while `classes` is locked.
    blockers: [Watch<Blockers>; 2],
}

struct Classes {
    capacity: u64,
    /// Until then, the `store` class can use the whole buffer.
    is_replicated_class_enabled: bool,
    store: Reservations,
    replicated: Reservations,
}

/// The volumes whose buffered bytes keep a request waiting.
#[derive(Default, PartialEq, Eq)]
struct Blockers {
    /// A request within its volume's share does not fit, so the bytes of every volume block it.
    is_buffer_full: bool,
    volumes_above_share: BTreeSet<VolumeId>,
}

impl Blockers {
    fn contains(&self, volume: VolumeId) -> bool {
        self.is_buffer_full || self.volumes_above_share.contains(&volume)
    }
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
    used_bytes: u64,
    /// Has no entry for a volume without a permit.
    used_bytes_by_volume: BTreeMap<VolumeId, u64>,
    /// In order of arrival. Each connection has at most one.
    waiters: Vec<Waiter>,
}

struct Waiter {
    volume: VolumeId,
    byte_count: u64,
    sender: oneshot::Sender<BufferPermit>,
}

impl WriteBuffer {
    pub(crate) fn new(capacity: u64) -> Self {
        let (store, replicated) = Default::default();
        let classes = Classes { capacity, is_replicated_class_enabled: false, store, replicated };
        Self(Arc::new(Shared { classes: Mutex::new(classes), blockers: Default::default() }))
    }

    pub(crate) fn enable_replicated_class(&self) {
        self.0.classes.lock().is_replicated_class_enabled = true;
    }

    /// Reports whether a request waits for bytes that `volume` holds.
    pub(crate) fn is_blocked_by(&self, class: Durability, volume: VolumeId) -> bool {
        self.0.blockers[class as usize].lock().contains(volume)
    }

    pub(crate) async fn wait_until_blocked_by(&self, class: Durability, volume: VolumeId) {
        self.0.blockers[class as usize].wait_until(|blockers| blockers.contains(volume)).await;
    }

    /// Returns once a request of `class` waits if `is_blocked`, and otherwise once none does.
    pub(crate) async fn wait_for_blocked_status(&self, class: Durability, is_blocked: bool) {
        self.0.blockers[class as usize]
            .wait_until(|blockers| (*blockers != Blockers::default()) == is_blocked)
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
        reservations.waiters.push(Waiter { volume, byte_count, sender });
        self.admit_waiters(classes);
        receiver.try_recv().map_err(|_| receiver)
    }

    fn create_permit(
        &self,
        reservations: &mut Reservations,
        class: Durability,
        volume: VolumeId,
        byte_count: u64,
    ) -> BufferPermit {
        reservations.used_bytes += byte_count;
        *reservations.used_bytes_by_volume.entry(volume).or_default() += byte_count;
        BufferPermit { buffer: self.clone(), class, volume, byte_count }
    }

    fn admit_waiters(&self, mut classes: MutexGuard<'_, Classes>) {
        let mut grants = Vec::new();
        for class in [Durability::Store, Durability::Replicated] {
            let reservations = classes.get_reservations(class);
            reservations.waiters.retain(|waiter| !waiter.sender.is_closed());
            while let Some(index) = reservations.find_admissible_waiter() {
                let Waiter { volume, byte_count, sender } = reservations.waiters.remove(index);
                grants.push((sender, self.create_permit(reservations, class, volume, byte_count)));
            }
            let blockers = reservations.find_blockers();
            if *self.0.blockers[class as usize].lock() != blockers {
                self.0.blockers[class as usize].update(|current| *current = blockers);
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
        own.capacity =
            self.capacity - other.used_bytes.clamp(min_other_bytes, self.capacity - reserve_bytes);
        own
    }
}

impl Reservations {
    fn get_usage(&self, volume: VolumeId) -> u64 {
        self.used_bytes_by_volume.get(&volume).copied().unwrap_or_default()
    }

    /// A class without bytes admits a request of any size, so that none waits forever.
    fn has_capacity(&self, byte_count: u64) -> bool {
        self.used_bytes == 0 || self.used_bytes + byte_count <= self.capacity
    }

    fn is_within_share(&self, volume: VolumeId, byte_count: u64) -> bool {
        let common_capacity = self.capacity - self.capacity / 4;
        if self.used_bytes + byte_count <= common_capacity {
            return true;
        }
        let usage = self.get_usage(volume);
        usage == 0 || usage + byte_count <= common_capacity / self.used_bytes_by_volume.len() as u64
    }

    fn find_blockers(&self) -> Blockers {
        let mut blockers = Blockers::default();
        for waiter in &self.waiters {
            if self.is_within_share(waiter.volume, waiter.byte_count) {
                blockers.is_buffer_full = true;
            } else {
                blockers.volumes_above_share.insert(waiter.volume);
            }
        }
        blockers
    }

    /// The volume that uses least goes first, and blocks the others until its request fits.
    fn find_admissible_waiter(&self) -> Option<usize> {
        let (index, waiter) = (self.waiters.iter().enumerate())
            .filter(|(_, waiter)| self.is_within_share(waiter.volume, waiter.byte_count))
            .min_by_key(|(_, waiter)| self.get_usage(waiter.volume))?;
        self.has_capacity(waiter.byte_count).then_some(index)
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
        reservations.used_bytes -= self.byte_count;
        match reservations.get_usage(self.volume) - self.byte_count {
            0 => reservations.used_bytes_by_volume.remove(&self.volume),
            usage => reservations.used_bytes_by_volume.insert(self.volume, usage),
        };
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
    fn request_above_the_capacity_is_admitted_alone() {
        let buffer = WriteBuffer::new(100);
        let permit = buffer.reserve(Store, LIGHT, 1).ok().unwrap();
        let mut large = buffer.reserve(Store, BULK, 500).err().unwrap();
        let mut later = buffer.reserve(Store, LIGHT, 1).err().unwrap();
        drop(permit);
        let large_permit = large.try_recv().unwrap();
        assert!(later.try_recv().is_err());
        drop(large_permit);
        assert!(later.try_recv().is_ok());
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
