//! One memory limit for the requests of several devices.
//!
//! A stalled device never returns its memory, so admission must leave memory for the others:
//!
//! - An account may grow while it holds at most twice the free memory above the reserve. Busy
//!   accounts therefore converge to equal sizes.
//! - The reserve, a quarter of the limit, admits only accounts below an equal share of it.
//! - Half of the reserve also admits one larger request of each empty account. A further quarter
//!   admits only one of medium size, so that a few stalled accounts with large ones cannot stop it.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use tokio::sync::{Mutex, MutexGuard, Notify};

/// A copy of a smaller write counts as the fixed memory of its device.
const MAX_UNCHARGED_COPY_BYTES: u64 = 256 << 10;

/// With the default limit, a medium request has up to 4 MiB, which covers those of a kernel device.
const MEDIUM_REQUESTS_PER_LIMIT: u64 = 256;

#[derive(Debug)]
pub struct MemoryPool {
    limit_bytes: u64,
    used_bytes: AtomicU64,
    account_count: AtomicU64,
}

impl MemoryPool {
    pub fn new(limit_bytes: u64) -> Arc<Self> {
        Arc::new(Self { limit_bytes, used_bytes: 0.into(), account_count: 0.into() })
    }

    pub fn get_limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }

    pub fn create_account(self: &Arc<Self>) -> Arc<MemoryAccount> {
        self.account_count.fetch_add(1, Ordering::Relaxed);
        Arc::new(MemoryAccount {
            pool: self.clone(),
            used_bytes: 0.into(),
            released: Notify::new(),
            wait_queue: Mutex::new(()),
            copy_charge: Default::default(),
        })
    }

    /// Returns the size up to which an account may grow, if `free_bytes` remain after its request.
    fn compute_allowance(&self, free_bytes: u64) -> u64 {
        let reserve_bytes = self.limit_bytes / 4;
        let share_bytes = reserve_bytes / self.account_count.load(Ordering::Relaxed);
        share_bytes.max(free_bytes.saturating_sub(reserve_bytes).saturating_mul(2))
    }
}

/// The memory that one device holds for one kind of request.
pub struct MemoryAccount {
    pool: Arc<MemoryPool>,
    used_bytes: AtomicU64,
    released: Notify,
    wait_queue: Mutex<()>,
    /// The latest charge for the copy of a write.
    copy_charge: parking_lot::Mutex<Weak<MemoryCharge>>,
}

impl MemoryAccount {
    /// Call it before [`Self::try_charge`], so that small requests do not starve a large one.
    pub async fn lock_wait_queue(&self) -> MutexGuard<'_, ()> {
        self.wait_queue.lock().await
    }

    pub fn has_waiter(&self) -> bool {
        self.wait_queue.try_lock().is_err()
    }

    /// A request above an eighth of the limit is charged only that much, so that it can be admitted.
    pub fn try_charge(self: &Arc<Self>, request_bytes: u64) -> Option<MemoryCharge> {
        let size_bytes = self.limit_request(request_bytes);
        Some(self.create_charge(size_bytes, self.try_reserve(size_bytes)?))
    }

    /// Like [`Self::try_charge`], for a write of which the device makes a copy in order to send it. It
    /// sends one at a time, so the account's large writes share the charge for that copy.
    pub fn try_charge_write(self: &Arc<Self>, request_bytes: u64) -> Option<MemoryCharge> {
        let size_bytes = self.limit_request(request_bytes);
        if size_bytes <= MAX_UNCHARGED_COPY_BYTES {
            return self.try_charge(size_bytes);
        }
        let mut latest = self.copy_charge.lock();
        let existing = latest.upgrade().filter(|copy| copy.size_bytes >= size_bytes);
        let reserve = |copy_bytes| Some((copy_bytes, self.try_reserve(size_bytes + copy_bytes)?));
        let (copy_bytes, allowance_bytes) = match existing {
            Some(_) => reserve(0)?,
            // Half of the reserve must admit any one write. After this one, it admits no second.
            None => reserve(size_bytes).or_else(|| {
                let is_empty = self.used_bytes.load(Ordering::Relaxed) == 0;
                is_empty.then(|| reserve(self.limit_request(2 * size_bytes) - size_bytes))?
            })?,
        };
        let copy = existing.unwrap_or_else(|| Arc::new(self.create_charge(copy_bytes, 0)));
        *latest = Arc::downgrade(&copy);
        let mut charge = self.create_charge(size_bytes, allowance_bytes);
        charge._copy = Some(copy);
        Some(charge)
    }

    fn limit_request(&self, request_bytes: u64) -> u64 {
        request_bytes.min(self.pool.limit_bytes / 8)
    }

    /// Adds `size_bytes` to the pool, if it admits them, and returns the account's allowance.
    fn try_reserve(&self, size_bytes: u64) -> Option<u64> {
        let pool = &self.pool;
        let account_bytes = self.used_bytes.load(Ordering::Relaxed);
        let mut allowance_bytes = 0;
        let is_medium = size_bytes <= pool.limit_bytes / MEDIUM_REQUESTS_PER_LIMIT;
        let min_free_bytes = pool.limit_bytes / if is_medium { 16 } else { 8 };
        let admit = |used_bytes: u64| {
            let free_bytes = pool.limit_bytes.checked_sub(used_bytes + size_bytes)?;
            allowance_bytes = pool.compute_allowance(free_bytes);
            let is_admitted = account_bytes + size_bytes <= allowance_bytes
                || (account_bytes == 0 && free_bytes >= min_free_bytes);
            is_admitted.then_some(used_bytes + size_bytes)
        };
        pool.used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, admit).ok()?;
        Some(allowance_bytes)
    }

    /// For memory that is in use already, such as the writes of an earlier process.
    pub fn force_charge(self: &Arc<Self>, size_bytes: u64) -> MemoryCharge {
        self.pool.used_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        self.create_charge(size_bytes, 0)
    }

    fn create_charge(self: &Arc<Self>, size_bytes: u64, allowance_bytes: u64) -> MemoryCharge {
        self.used_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        MemoryCharge { account: self.clone(), size_bytes, allowance_bytes, _copy: None }
    }

    /// Returns after a release of this account. A waiter must also retry periodically: a release of
    /// another account wakes nobody, since each commit would otherwise wake all stalled devices.
    pub async fn wait_for_release(&self) {
        self.released.notified().await;
    }
}

impl Drop for MemoryAccount {
    fn drop(&mut self) {
        self.pool.account_count.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Returns its memory to the pool when it is dropped.
pub struct MemoryCharge {
    account: Arc<MemoryAccount>,
    size_bytes: u64,
    /// The size up to which the account could grow when this charge was admitted.
    pub allowance_bytes: u64,
    _copy: Option<Arc<MemoryCharge>>,
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.account.used_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
        self.account.pool.used_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
        self.account.released.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT_BYTES: u64 = 1 << 30;
    const REQUEST_BYTES: u64 = 64 << 10;

    fn create_accounts(pool: &Arc<MemoryPool>, count: usize) -> Vec<Arc<MemoryAccount>> {
        (0..count).map(|_| pool.create_account()).collect()
    }

    fn fill_account(account: &Arc<MemoryAccount>) -> Vec<MemoryCharge> {
        std::iter::from_fn(|| account.try_charge(REQUEST_BYTES)).collect()
    }

    #[test]
    fn accounts_that_stall_in_sequence_leave_each_later_one_its_share() {
        let pool = MemoryPool::new(LIMIT_BYTES);
        let charges: Vec<_> = create_accounts(&pool, 1024).iter().map(fill_account).collect();
        let smallest_count = charges.iter().map(Vec::len).min().unwrap() as u64;
        assert_eq!(smallest_count * REQUEST_BYTES, LIMIT_BYTES / 4 / 1024);
        assert_eq!(charges[0].len() as u64 * REQUEST_BYTES, LIMIT_BYTES / 2);
        assert!(pool.get_used_bytes() <= LIMIT_BYTES);
        drop(charges);
        assert_eq!(pool.get_used_bytes(), 0);
    }

    #[test]
    fn busy_accounts_converge_to_equal_sizes() {
        let pool = MemoryPool::new(LIMIT_BYTES);
        let accounts = create_accounts(&pool, 4);
        let mut charges: Vec<_> = accounts.iter().map(fill_account).collect();
        for _ in 0..100 {
            for (account, held) in accounts.iter().zip(&mut charges) {
                held.truncate(held.len() * 7 / 8);
                held.extend(fill_account(account));
            }
        }
        let counts = charges.iter().map(Vec::len);
        assert!(counts.clone().max().unwrap() * 10 < counts.min().unwrap() * 11);
    }

    #[test]
    fn large_writes_share_the_charge_for_one_copy() {
        let pool = MemoryPool::new(LIMIT_BYTES);
        let account = pool.create_account();
        let mut charges = Vec::new();
        for (size_kib, expected_kib) in [(64, 64), (4096, 8256), (4096, 12352), (1024, 13376)] {
            charges.push(account.try_charge_write(size_kib << 10).unwrap());
            assert_eq!(pool.get_used_bytes(), expected_kib << 10);
        }
        charges.truncate(1);
        assert_eq!(pool.get_used_bytes(), 64 << 10);
    }

    #[test]
    fn stalled_large_requests_leave_memory_for_another_large_request() {
        expect_admission_beside_stalled_accounts(22, 2 << 20);
    }

    /// An open bug: see `journal/stalled-attachments-stop-large-requests.md`.
    #[test]
    #[should_panic(expected = "stalled accounts have stopped a large request")]
    fn many_stalled_requests_leave_memory_for_a_medium_request() {
        expect_admission_beside_stalled_accounts(100, 2 << 20);
    }

    /// The same bug.
    #[test]
    #[should_panic(expected = "stalled accounts have stopped a large request")]
    fn stalled_large_requests_leave_memory_for_the_largest_request() {
        expect_admission_beside_stalled_accounts(22, 32 << 20);
    }

    fn expect_admission_beside_stalled_accounts(stalled_count: usize, size_bytes: u64) {
        let pool = MemoryPool::new(LIMIT_BYTES);
        let accounts = create_accounts(&pool, 1024);
        let mut charges = Vec::new();
        for request_bytes in [32 << 20, 1 << 20] {
            for account in &accounts[..stalled_count] {
                charges.extend(std::iter::from_fn(|| account.try_charge(request_bytes)));
            }
        }
        assert!(accounts[stalled_count].try_charge(4096).is_some());
        let charge = accounts[stalled_count].try_charge(size_bytes);
        assert!(charge.is_some(), "stalled accounts have stopped a large request");
    }

    #[test]
    fn free_reserve_admits_one_write_of_any_size() {
        let pool = MemoryPool::new(LIMIT_BYTES);
        let accounts = create_accounts(&pool, 3);
        let _stalled = accounts[0].force_charge(LIMIT_BYTES / 4 * 3);
        let charge = accounts[1].try_charge_write(LIMIT_BYTES);
        assert!(charge.is_some() && accounts[2].try_charge_write(LIMIT_BYTES).is_none());
    }

    #[test]
    fn empty_account_admits_one_request_above_its_share() {
        let pool = MemoryPool::new(LIMIT_BYTES);
        let accounts = create_accounts(&pool, 1024);
        let _stalled: Vec<_> = accounts[..100].iter().map(fill_account).collect();
        let charge = accounts[100].try_charge(32 << 20);
        assert!(charge.is_some() && accounts[100].try_charge(REQUEST_BYTES).is_none());
        assert!(MemoryPool::new(1 << 20).create_account().try_charge(32 << 20).is_some());
    }
}
