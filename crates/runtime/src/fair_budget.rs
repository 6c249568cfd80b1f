//! A limit on the bytes in flight, which several tenants share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::channel::oneshot;
use parking_lot::Mutex;

/// The reserve is this fraction of the capacity, and is additional to it.
const RESERVE_DIVISOR: u64 = 8;
/// A tenant can use the reserve while it holds at most this fraction of the capacity.
const SMALL_SHARE_DIVISOR: u64 = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct TenantId(pub u64);

/// Grants released bytes to the waiting tenant that holds the fewest, and within a tenant in the
/// order of the requests. One tenant can use the whole capacity, so a tenant that holds little also
/// has a reserve, with which it need not wait for a release.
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

#[derive(Default)]
struct State {
    capacity_bytes: u64,
    used_bytes: u64,
    last_sequence: u64,
    /// Only those that hold bytes or wait.
    tenants: BTreeMap<TenantId, Tenant>,
    /// The tenants that wait.
    queue: BTreeSet<(Priority, TenantId)>,
}

/// A tenant's held bytes, and the sequence number of its first waiter. The lowest is served first.
type Priority = (u64, u64);

#[derive(Default)]
struct Tenant {
    held_bytes: u64,
    /// The length of each request, by sequence number.
    waiters: BTreeMap<u64, (u64, oneshot::Sender<()>)>,
}

impl Tenant {
    fn get_priority(&self) -> Option<Priority> {
        self.waiters.first_key_value().map(|(&sequence, _)| (self.held_bytes, sequence))
    }
}

impl FairBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        let capacity_bytes = capacity_bytes.max(1) as u64;
        Self(Arc::new(Mutex::new(State { capacity_bytes, ..State::default() })))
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

    /// Returns whether a request waits, or the capacity is in use.
    pub fn is_exhausted(&self) -> bool {
        let state = self.0.lock();
        !state.queue.is_empty() || state.used_bytes >= state.capacity_bytes
    }

    pub fn get_held_bytes(&self, tenant: TenantId) -> u64 {
        self.0.lock().get_held_bytes(tenant)
    }
}

impl State {
    fn get_held_bytes(&self, id: TenantId) -> u64 {
        self.tenants.get(&id).map_or(0, |tenant| tenant.held_bytes)
    }

    fn has_space(&self, held_bytes: u64, length: u64) -> bool {
        let is_small_share = held_bytes + length <= self.capacity_bytes / SMALL_SHARE_DIVISOR;
        let reserve_bytes = if is_small_share { self.capacity_bytes / RESERVE_DIVISOR } else { 0 };
        self.used_bytes + length <= self.capacity_bytes + reserve_bytes
    }

    /// Grants a new request if it fits, and would be the first of the queue.
    fn try_grant(&mut self, id: TenantId, length: u64) -> bool {
        let held_bytes = self.get_held_bytes(id);
        let is_first = self.queue.first().is_none_or(|&((lowest, _), _)| held_bytes < lowest);
        let is_granted = is_first && self.has_space(held_bytes, length);
        if is_granted {
            self.update_tenant(id, |tenant| tenant.held_bytes += length);
        }
        is_granted
    }

    /// Grants the first request of the queue if it fits, and returns the sender that wakes it.
    fn grant_first_waiter(&mut self) -> Option<oneshot::Sender<()>> {
        let &((held_bytes, sequence), id) = self.queue.first()?;
        if !self.has_space(held_bytes, self.tenants[&id].waiters[&sequence].0) {
            return None;
        }
        self.update_tenant(id, |tenant| {
            let (length, sender) = tenant.waiters.remove(&sequence)?;
            tenant.held_bytes += length;
            Some(sender)
        })
    }

    /// Keeps `used_bytes` and `queue` consistent with the result of `change`.
    fn update_tenant<T>(&mut self, id: TenantId, change: impl FnOnce(&mut Tenant) -> T) -> T {
        let tenant = self.tenants.entry(id).or_default();
        if let Some(priority) = tenant.get_priority() {
            self.queue.remove(&(priority, id));
        }
        self.used_bytes -= tenant.held_bytes;
        let result = change(tenant);
        self.used_bytes += tenant.held_bytes;
        if let Some(priority) = tenant.get_priority() {
            self.queue.insert((priority, id));
        } else if tenant.held_bytes == 0 {
            self.tenants.remove(&id);
        }
        result
    }
}

impl Drop for FairPermit {
    fn drop(&mut self) {
        let mut state = self.budget.0.lock();
        let _cancelled_waiter = state.update_tenant(self.tenant, |tenant| {
            let waiter = self.sequence.and_then(|sequence| tenant.waiters.remove(&sequence));
            if waiter.is_none() {
                tenant.held_bytes -= self.length;
            }
            waiter
        });
        let senders: Vec<_> = std::iter::from_fn(|| state.grant_first_waiter()).collect();
        // A waker can own a task that holds a permit, so it must run without the lock.
        drop(state);
        for sender in senders {
            // If the waiter is being cancelled, its permit releases the bytes.
            sender.send(()).ok();
        }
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
