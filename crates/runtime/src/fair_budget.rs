//! A limit on the bytes in flight, which several tenants share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::channel::oneshot;
use parking_lot::{Mutex, MutexGuard};

/// The reserve is this fraction of the capacity, and is additional to it.
const RESERVE_DIVISOR: u64 = 8;
/// A tenant can use the reserve while it holds at most this fraction of the capacity.
const SMALL_SHARE_DIVISOR: u64 = 64;
/// Under memory pressure, a budget grants only this fraction of its capacity.
pub const MEMORY_PRESSURE_DIVISOR: u64 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TenantId(pub u64);

/// Grants released bytes to the waiting tenant that holds the fewest, and within a tenant in the
/// order of the requests.
///
/// A permit can be held for any time, as by a request that waits for its client. So two parts are
/// unavailable to a tenant that holds much: the headroom, which is for tenants that hold nothing,
/// and the reserve, which small requests get regardless of the queue.
#[derive(Clone)]
pub struct FairBudget(Arc<Mutex<State>>);

/// Dropping it releases its bytes.
pub struct FairPermit {
    budget: FairBudget,
    tenant: TenantId,
    length: u64,
    /// Present if the request was queued.
    sequence: Option<u64>,
}

/// Until it is dropped, its budget can grant further bytes in place of those of an unused permit.
pub struct BudgetExtension {
    budget: FairBudget,
    length: u64,
}

#[derive(Default)]
struct State {
    capacity_bytes: u64,
    headroom_bytes: u64,
    has_memory_pressure: bool,
    /// Includes `used_reserve_bytes`.
    used_bytes: u64,
    used_reserve_bytes: u64,
    /// The sum of all [`BudgetExtension`]s.
    extension_bytes: u64,
    last_sequence: u64,
    /// Only those that hold bytes or wait.
    tenants: BTreeMap<TenantId, Tenant>,
    /// The tenants that wait.
    queue: BTreeSet<(Priority, TenantId)>,
    /// Those whose first waiter may use the reserve, by its length and sequence number.
    reserve_queue: BTreeSet<((u64, u64), TenantId)>,
}

/// A tenant's held bytes, and the sequence number of its first waiter. The lowest is served first.
type Priority = (u64, u64);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pool {
    Capacity,
    Reserve,
}

#[derive(Default)]
struct Tenant {
    /// Includes `held_reserve_bytes`.
    held_bytes: u64,
    held_reserve_bytes: u64,
    /// The length of each request, by sequence number.
    waiters: BTreeMap<u64, (u64, oneshot::Sender<()>)>,
}

impl Tenant {
    fn get_priority(&self) -> Option<Priority> {
        self.waiters.first_key_value().map(|(&sequence, _)| (self.held_bytes, sequence))
    }

    fn get_reserve_priority(&self, small_share_bytes: u64) -> Option<(u64, u64)> {
        let (&sequence, &(length, _)) = self.waiters.first_key_value()?;
        (self.held_bytes == 0 || self.held_bytes + length <= small_share_bytes)
            .then_some((length, sequence))
    }

    fn add_bytes(&mut self, pool: Pool, length: u64) {
        self.held_bytes += length;
        if pool == Pool::Reserve {
            self.held_reserve_bytes += length;
        }
    }

    /// Bytes of the capacity are returned first, so that a tenant which keeps using the reserve
    /// cannot starve the first request of the queue.
    fn release_bytes(&mut self, length: u64) {
        self.held_bytes -= length;
        self.held_reserve_bytes = self.held_reserve_bytes.min(self.held_bytes);
    }
}

impl FairBudget {
    /// One tenant can use the whole capacity, so this is for permits that end within a bounded time.
    pub fn new(capacity_bytes: usize) -> Self {
        Self::with_headroom(capacity_bytes, 0)
    }

    /// Only a tenant that holds nothing can use the last `headroom_bytes` of the capacity. They are
    /// limited to half of it.
    pub fn with_headroom(capacity_bytes: usize, headroom_bytes: u32) -> Self {
        let capacity_bytes = capacity_bytes.max(1) as u64;
        let headroom_bytes = (capacity_bytes / 2).min(headroom_bytes.into());
        Self(Arc::new(Mutex::new(State { capacity_bytes, headroom_bytes, ..State::default() })))
    }

    /// A `length` above the capacity takes the whole capacity. Cancel-safe.
    pub async fn reserve(&self, tenant: TenantId, length: u32) -> FairPermit {
        let (permit, granted) = {
            let mut state = self.0.lock();
            let length = state.capacity_bytes.min(length.into());
            if state.try_grant(tenant, length) {
                return FairPermit { budget: self.clone(), tenant, length, sequence: None };
            }
            state.last_sequence += 1;
            let (sequence, (sender, granted)) = (state.last_sequence, oneshot::channel());
            state.update_tenant(tenant, |tenant| tenant.waiters.insert(sequence, (length, sender)));
            (FairPermit { budget: self.clone(), tenant, length, sequence: Some(sequence) }, granted)
        };
        granted.await.expect("only a grant or the permit removes a waiter");
        permit
    }

    pub fn try_reserve(&self, tenant: TenantId, length: u32) -> Option<FairPermit> {
        let length = length.into();
        let is_granted = self.0.lock().try_grant(tenant, length);
        is_granted.then(|| FairPermit { budget: self.clone(), tenant, length, sequence: None })
    }

    /// For a caller that has freed `length` bytes of a permit, but cannot drop it.
    pub fn extend_capacity(&self, length: u32) -> BudgetExtension {
        let mut state = self.0.lock();
        let length = state.capacity_bytes.min(length.into());
        state.extension_bytes += length;
        grant_waiters(state);
        BudgetExtension { budget: self.clone(), length }
    }

    /// Returns whether a request waits, or the capacity is in use.
    pub fn is_exhausted(&self) -> bool {
        let state = self.0.lock();
        !state.queue.is_empty() || state.used_bytes >= state.capacity_bytes + state.extension_bytes
    }

    /// Returns whether `tenant` holds bytes while another one waits.
    pub fn is_blocked_by(&self, tenant: TenantId) -> bool {
        let state = self.0.lock();
        state.get_held_bytes(tenant) > 0 && state.queue.iter().any(|&(_, id)| id != tenant)
    }

    pub fn get_held_bytes(&self, tenant: TenantId) -> u64 {
        self.0.lock().get_held_bytes(tenant)
    }

    /// Includes the reserve.
    pub fn get_used_bytes(&self) -> u64 {
        self.0.lock().used_bytes
    }

    /// Excludes the reserve, and does not depend on memory pressure.
    pub fn get_capacity_bytes(&self) -> u64 {
        self.0.lock().capacity_bytes
    }

    pub fn has_memory_pressure(&self) -> bool {
        self.0.lock().has_memory_pressure
    }

    /// Under pressure, the capacity and the headroom are divided by [`MEMORY_PRESSURE_DIVISOR`]. An
    /// unused budget still grants any request, so no request waits for the end of the pressure.
    pub fn set_memory_pressure(&self, has_memory_pressure: bool) {
        let mut state = self.0.lock();
        state.has_memory_pressure = has_memory_pressure;
        grant_waiters(state);
    }
}

impl State {
    fn get_held_bytes(&self, id: TenantId) -> u64 {
        self.tenants.get(&id).map_or(0, |tenant| tenant.held_bytes)
    }

    fn has_space(&self, pool: Pool, held_bytes: u64, length: u64) -> bool {
        if pool == Pool::Capacity {
            let headroom_bytes = if held_bytes == 0 { 0 } else { self.headroom_bytes };
            let used_bytes =
                (self.used_bytes - self.used_reserve_bytes).saturating_sub(self.extension_bytes);
            if self.has_memory_pressure && used_bytes > 0 {
                let free_bytes = (self.capacity_bytes - headroom_bytes) / MEMORY_PRESSURE_DIVISOR;
                return used_bytes + length <= free_bytes;
            }
            return used_bytes + length + headroom_bytes <= self.capacity_bytes;
        }
        let free_bytes = self.capacity_bytes / RESERVE_DIVISOR - self.used_reserve_bytes;
        match held_bytes + length <= self.capacity_bytes / SMALL_SHARE_DIVISOR {
            true => length <= free_bytes,
            false => held_bytes == 0 && length <= free_bytes / 2,
        }
    }

    /// Grants a new request if it fits and would be the first of the queue, or fits the reserve.
    fn try_grant(&mut self, id: TenantId, length: u64) -> bool {
        let held_bytes = self.get_held_bytes(id);
        let is_first = self.queue.first().is_none_or(|&((lowest, _), _)| held_bytes < lowest);
        let pool = if is_first && self.has_space(Pool::Capacity, held_bytes, length) {
            Pool::Capacity
        } else if self.has_space(Pool::Reserve, held_bytes, length)
            && self.tenants.get(&id).is_none_or(|tenant| tenant.waiters.is_empty())
        {
            Pool::Reserve
        } else {
            return false;
        };
        self.update_tenant(id, |tenant| tenant.add_bytes(pool, length));
        true
    }

    /// Grants the first request of either queue if it fits, and returns the sender that wakes it.
    fn grant_first_waiter(&mut self) -> Option<oneshot::Sender<()>> {
        let queues = [(Pool::Capacity, &self.queue), (Pool::Reserve, &self.reserve_queue)];
        let (pool, id) = queues.into_iter().find_map(|(pool, queue)| {
            let &(_, id) = queue.first()?;
            let tenant = &self.tenants[&id];
            let (_, &(length, _)) = tenant.waiters.first_key_value()?;
            self.has_space(pool, tenant.held_bytes, length).then_some((pool, id))
        })?;
        self.update_tenant(id, |tenant| {
            let (_, (length, sender)) = tenant.waiters.pop_first()?;
            tenant.add_bytes(pool, length);
            Some(sender)
        })
    }

    /// Keeps the used bytes and the queues consistent with the result of `change`.
    fn update_tenant<T>(&mut self, id: TenantId, change: impl FnOnce(&mut Tenant) -> T) -> T {
        let small_share_bytes = self.capacity_bytes / SMALL_SHARE_DIVISOR;
        let tenant = self.tenants.entry(id).or_default();
        if let Some(priority) = tenant.get_priority() {
            self.queue.remove(&(priority, id));
        }
        if let Some(priority) = tenant.get_reserve_priority(small_share_bytes) {
            self.reserve_queue.remove(&(priority, id));
        }
        self.used_bytes -= tenant.held_bytes;
        self.used_reserve_bytes -= tenant.held_reserve_bytes;
        let result = change(tenant);
        self.used_bytes += tenant.held_bytes;
        self.used_reserve_bytes += tenant.held_reserve_bytes;
        if let Some(priority) = tenant.get_reserve_priority(small_share_bytes) {
            self.reserve_queue.insert((priority, id));
        }
        if let Some(priority) = tenant.get_priority() {
            self.queue.insert((priority, id));
        } else if tenant.held_bytes == 0 {
            self.tenants.remove(&id);
        }
        result
    }
}

impl Drop for BudgetExtension {
    fn drop(&mut self) {
        self.budget.0.lock().extension_bytes -= self.length;
    }
}

impl FairPermit {
    /// Returns whether another tenant waits for this permit's budget.
    pub fn is_blocking_others(&self) -> bool {
        self.budget.is_blocked_by(self.tenant)
    }
}

impl Drop for FairPermit {
    fn drop(&mut self) {
        let mut state = self.budget.0.lock();
        let _cancelled_waiter = state.update_tenant(self.tenant, |tenant| {
            let waiter = self.sequence.and_then(|sequence| tenant.waiters.remove(&sequence));
            if waiter.is_none() {
                tenant.release_bytes(self.length);
            }
            waiter
        });
        grant_waiters(state);
    }
}

fn grant_waiters(mut state: MutexGuard<'_, State>) {
    let senders: Vec<_> = std::iter::from_fn(|| state.grant_first_waiter()).collect();
    // A waker can own a task that holds a permit, so it must run without the lock.
    drop(state);
    for sender in senders {
        // If the waiter is being cancelled, its permit releases the bytes.
        sender.send(()).ok();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;

    use super::*;

    const FIRST: TenantId = TenantId(1);
    const SECOND: TenantId = TenantId(2);

    fn enqueue_request(
        budget: &FairBudget,
        tenant: TenantId,
        length: u32,
    ) -> BoxFuture<'_, FairPermit> {
        let mut request = budget.reserve(tenant, length).boxed();
        assert!((&mut request).now_or_never().is_none());
        request
    }

    #[test]
    fn released_bytes_go_to_the_tenant_that_holds_the_fewest() {
        let budget = FairBudget::new(64);
        let mut permits: Vec<_> = (0..4).map(|_| budget.try_reserve(FIRST, 16).unwrap()).collect();
        let mut earlier = enqueue_request(&budget, FIRST, 16);
        let later = enqueue_request(&budget, SECOND, 16);
        permits.pop();
        let permit = later.now_or_never().unwrap();
        assert!((&mut earlier).now_or_never().is_none());
        drop(permit);
        assert!(earlier.now_or_never().is_some());
    }

    #[test]
    fn reserve_is_bounded_for_each_tenant_and_in_total() {
        let budget = FairBudget::new(64);
        let _permit = budget.reserve(FIRST, 1000).now_or_never().unwrap();
        let _request = enqueue_request(&budget, FIRST, 1);
        let tenants = (2..100).flat_map(|id| [TenantId(id); 2]);
        let permits: Vec<_> = tenants.filter_map(|id| budget.try_reserve(id, 1)).collect();
        assert_eq!((permits.len(), budget.get_held_bytes(SECOND)), (8, 1));
    }

    #[test]
    fn later_small_requests_do_not_starve_a_large_one() {
        let budget = FairBudget::new(64);
        let permit = budget.try_reserve(FIRST, 8).unwrap();
        let request = enqueue_request(&budget, SECOND, 64);
        assert!([FIRST, TenantId(3)].iter().all(|&id| budget.try_reserve(id, 8).is_none()));
        drop(permit);
        assert!(request.now_or_never().is_some());
    }

    #[test]
    fn large_waiter_does_not_block_the_reserve() {
        let budget = FairBudget::new(64);
        let _permit = budget.try_reserve(FIRST, 64).unwrap();
        let _request = enqueue_request(&budget, SECOND, 32);
        let permit = budget.try_reserve(TenantId(3), 1).unwrap();
        let request = enqueue_request(&budget, TenantId(3), 1);
        drop(permit);
        assert!(request.now_or_never().is_some());
    }

    #[test]
    fn headroom_admits_one_request_of_each_further_tenant() {
        let budget = FairBudget::with_headroom(1024, 256);
        let fill = |id| std::iter::from_fn(|| budget.try_reserve(TenantId(id), 1)).collect();
        let permits: Vec<Vec<_>> = (0..250).map(fill).collect();
        assert_eq!(permits[0].len(), 768);
        assert!(permits.iter().all(|permits| !permits.is_empty()));
    }

    #[test]
    fn memory_pressure_limits_grants_but_admits_one_request_of_any_size() {
        let budget = FairBudget::new(64);
        budget.set_memory_pressure(true);
        drop(budget.try_reserve(FIRST, 64).unwrap());
        let _permits = [8, 8].map(|length| budget.try_reserve(FIRST, length).unwrap());
        let request = enqueue_request(&budget, FIRST, 8);
        budget.set_memory_pressure(false);
        assert!(request.now_or_never().is_some());
    }

    #[test]
    fn cancellation_before_and_after_the_grant_leaks_nothing() {
        let budget = FairBudget::new(64);
        let permit = budget.try_reserve(FIRST, 32).unwrap();
        let requests = [64, 32].map(|length| enqueue_request(&budget, SECOND, length));
        let [large_request, small_request] = requests;
        drop(large_request);
        assert_eq!(budget.get_held_bytes(SECOND), 32);
        drop((small_request, permit));
        let state = budget.0.lock();
        assert_eq!((state.used_bytes, state.tenants.len(), state.queue.len()), (0, 0, 0));
    }
}
