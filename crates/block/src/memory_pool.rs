//! One memory limit for the requests of several devices.
//!
//! A stalled device never returns its memory, so admission must leave memory for the others:
//!
//! - An account may grow while it holds at most twice the free memory above the reserve. Busy
//!   accounts therefore converge to equal sizes.
//! - The reserve, a quarter of the limit, admits only accounts below an equal share of it.
//! - Half of the reserve also admits one larger request of each empty account.
//! - Once stalled accounts hold that too, an empty account gets one request of up to
//!   [`MAX_OVERDRAFT_BYTES`] outside the limit. It does not reduce the shares of the others.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::{Mutex, MutexGuard, Notify};

/// Exceeds the largest request that Linux sends by default.
const MAX_OVERDRAFT_BYTES: u64 = 2 << 20;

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
        let pool = &self.pool;
        let size_bytes = request_bytes.min(pool.limit_bytes / 8);
        let account_bytes = self.used_bytes.load(Ordering::Relaxed);
        let mut allowance_bytes = 0;
        let admit = |used_bytes: u64| {
            let free_bytes = pool.limit_bytes.checked_sub(used_bytes + size_bytes)?;
            allowance_bytes = pool.compute_allowance(free_bytes);
            let is_admitted = account_bytes + size_bytes <= allowance_bytes
                || (account_bytes == 0 && free_bytes >= pool.limit_bytes / 8);
            is_admitted.then_some(used_bytes + size_bytes)
        };
        if pool.used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, admit).is_ok() {
            return Some(self.create_charge(size_bytes, size_bytes, allowance_bytes));
        }
        (account_bytes == 0 && request_bytes <= MAX_OVERDRAFT_BYTES)
            .then(|| self.create_charge(size_bytes, 0, allowance_bytes))
    }

    /// For memory that is in use already, such as the writes of an earlier process.
    pub fn force_charge(self: &Arc<Self>, size_bytes: u64) -> MemoryCharge {
        self.pool.used_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        self.create_charge(size_bytes, size_bytes, 0)
    }

    fn create_charge(
        self: &Arc<Self>,
        size_bytes: u64,
        pool_bytes: u64,
        allowance_bytes: u64,
    ) -> MemoryCharge {
        self.used_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        MemoryCharge { account: self.clone(), size_bytes, pool_bytes, allowance_bytes }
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
    /// The part of `size_bytes` that counts against the limit.
    pool_bytes: u64,
    /// The size up to which the account could grow when this charge was admitted.
    pub allowance_bytes: u64,
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.account.used_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
        self.account.pool.used_bytes.fetch_sub(self.pool_bytes, Ordering::Relaxed);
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
    fn empty_account_admits_a_large_request_beside_any_number_of_stalled_accounts() {
        let pool = MemoryPool::new(LIMIT_BYTES);
        let accounts = create_accounts(&pool, 2000);
        let mut charges = Vec::new();
        for account in &accounts {
            charges.push(account.try_charge(1280 << 10).expect("an empty account must not wait"));
            charges.extend(std::iter::from_fn(|| account.try_charge(1280 << 10)));
        }
        assert!(pool.get_used_bytes() <= LIMIT_BYTES);
        assert!(pool.create_account().try_charge(MAX_OVERDRAFT_BYTES + 1).is_none());
        drop(charges);
        assert_eq!(pool.get_used_bytes(), 0);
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
