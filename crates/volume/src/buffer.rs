//! The write buffer: a fixed budget of bytes, with a fair share for each volume.
//!
//! Any volume may fill the first three quarters. The last quarter admits only volumes that are
//! below an equal share, so a bulk writer never makes a light writer wait.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use snapdisk_format::VolumeId;
use snapdisk_runtime::Watch;
use tokio::sync::oneshot;

#[derive(Clone)]
pub(crate) struct WriteBuffer(Arc<Shared>);

struct Shared {
    reservations: Mutex<Reservations>,
    /// Changed only while `reservations` is locked.
    blockers: Watch<Blockers>,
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
    volume: VolumeId,
    byte_count: u64,
}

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
        let reservations = Reservations {
            capacity,
            used_bytes: 0,
            used_bytes_by_volume: BTreeMap::new(),
            waiters: Vec::new(),
        };
        Self(Arc::new(Shared {
            reservations: Mutex::new(reservations),
            blockers: Watch::default(),
        }))
    }

    /// Reports whether a request waits for bytes that `volume` holds.
    pub(crate) fn is_blocked_by(&self, volume: VolumeId) -> bool {
        self.0.blockers.lock().contains(volume)
    }

    pub(crate) async fn wait_until_blocked_by(&self, volume: VolumeId) {
        self.0.blockers.wait_until(|blockers| blockers.contains(volume)).await;
    }

    /// Returns once a request waits if `is_blocked`, and otherwise once none does.
    pub(crate) async fn wait_for_blocked_status(&self, is_blocked: bool) {
        self.0
            .blockers
            .wait_until(|blockers| (*blockers != Blockers::default()) == is_blocked)
            .await;
    }

    pub(crate) fn get_used_bytes(&self) -> u64 {
        self.0.reservations.lock().used_bytes
    }

    /// Returns a permit, or else the receiver on which the permit will arrive.
    pub(crate) fn reserve(
        &self,
        volume: VolumeId,
        byte_count: u64,
    ) -> Result<BufferPermit, oneshot::Receiver<BufferPermit>> {
        let mut reservations = self.0.reservations.lock();
        if reservations.waiters.is_empty()
            && reservations.is_within_share(volume, byte_count)
            && reservations.has_capacity(byte_count)
        {
            return Ok(self.create_permit(&mut reservations, volume, byte_count));
        }
        let (sender, mut receiver) = oneshot::channel();
        reservations.waiters.push(Waiter { volume, byte_count, sender });
        self.admit_waiters(reservations);
        receiver.try_recv().map_err(|_| receiver)
    }

    fn create_permit(
        &self,
        reservations: &mut Reservations,
        volume: VolumeId,
        byte_count: u64,
    ) -> BufferPermit {
        reservations.used_bytes += byte_count;
        *reservations.used_bytes_by_volume.entry(volume).or_default() += byte_count;
        BufferPermit { buffer: self.clone(), volume, byte_count }
    }

    fn admit_waiters(&self, mut reservations: MutexGuard<'_, Reservations>) {
        reservations.waiters.retain(|waiter| !waiter.sender.is_closed());
        let mut grants = Vec::new();
        while let Some(index) = reservations.find_admissible_waiter() {
            let Waiter { volume, byte_count, sender } = reservations.waiters.remove(index);
            grants.push((sender, self.create_permit(&mut reservations, volume, byte_count)));
        }
        let blockers = reservations.find_blockers();
        if *self.0.blockers.lock() != blockers {
            self.0.blockers.update(|current| *current = blockers);
        }
        // A permit whose receiver is gone is dropped here, which takes the lock.
        drop(reservations);
        for (sender, permit) in grants {
            drop(sender.send(permit));
        }
    }
}

impl Reservations {
    fn get_usage(&self, volume: VolumeId) -> u64 {
        self.used_bytes_by_volume.get(&volume).copied().unwrap_or_default()
    }

    /// An empty buffer admits a request of any size, so that none waits forever.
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

    /// Takes over the bytes of another permit of the same volume.
    pub(crate) fn merge(&mut self, mut other: BufferPermit) {
        assert_eq!(self.volume, other.volume);
        self.byte_count += std::mem::take(&mut other.byte_count);
    }
}

impl Drop for BufferPermit {
    fn drop(&mut self) {
        if self.byte_count == 0 {
            return;
        }
        let mut reservations = self.buffer.0.reservations.lock();
        reservations.used_bytes -= self.byte_count;
        match reservations.get_usage(self.volume) - self.byte_count {
            0 => reservations.used_bytes_by_volume.remove(&self.volume),
            usage => reservations.used_bytes_by_volume.insert(self.volume, usage),
        };
        self.buffer.admit_waiters(reservations);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BULK: VolumeId = VolumeId(1);
    const LIGHT: VolumeId = VolumeId(2);

    #[test]
    fn bulk_writer_leaves_capacity_for_a_light_writer() {
        let buffer = WriteBuffer::new(100);
        let bulk_permit = buffer.reserve(BULK, 75).ok().unwrap();
        let mut blocked = buffer.reserve(BULK, 1).err().unwrap();
        let light_permits =
            [buffer.reserve(LIGHT, 10).ok().unwrap(), buffer.reserve(LIGHT, 10).ok().unwrap()];
        assert!(blocked.try_recv().is_err());
        drop((bulk_permit, light_permits));
        assert_eq!(blocked.try_recv().unwrap().get_byte_count(), 1);
        assert_eq!(buffer.get_used_bytes(), 0);
    }

    #[test]
    fn request_above_the_capacity_is_admitted_alone() {
        let buffer = WriteBuffer::new(100);
        let permit = buffer.reserve(LIGHT, 1).ok().unwrap();
        let mut large = buffer.reserve(BULK, 500).err().unwrap();
        let mut later = buffer.reserve(LIGHT, 1).err().unwrap();
        drop(permit);
        let large_permit = large.try_recv().unwrap();
        assert!(later.try_recv().is_err());
        drop(large_permit);
        assert!(later.try_recv().is_ok());
    }

    #[test]
    fn cancelled_waiter_reserves_nothing() {
        let buffer = WriteBuffer::new(100);
        let permit = buffer.reserve(BULK, 100).ok().unwrap();
        drop(buffer.reserve(LIGHT, 50));
        drop(permit);
        assert_eq!(buffer.get_used_bytes(), 0);
    }
}
