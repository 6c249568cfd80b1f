//! Polls many sockets from one task, since a timer and a wake-up cost more than the poll itself.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use snapdisk_runtime::Runtime;

/// It bounds the time for which a group's task keeps its thread.
const MAX_GROUP_SIZE: usize = 64;

type Group<T> = Mutex<Vec<Weak<T>>>;

pub(super) struct PollGroups<T> {
    runtime: Runtime,
    interval: Duration,
    poll_member: fn(Arc<T>),
    /// A group's task ends once the group is empty, so an empty group takes no member.
    groups: Mutex<Vec<Arc<Group<T>>>>,
}

impl<T: Send + Sync + 'static> PollGroups<T> {
    pub fn new(runtime: Runtime, interval: Duration, poll_member: fn(Arc<T>)) -> Self {
        Self { runtime, interval, poll_member, groups: Mutex::default() }
    }

    /// Polls `member` in each interval, until it is dropped.
    pub fn add_member(&self, member: &Arc<T>) {
        let mut groups = self.groups.lock();
        let mut member = Some(Arc::downgrade(member));
        groups.retain(|group| {
            let mut members = group.lock();
            if (1..MAX_GROUP_SIZE).contains(&members.len()) {
                members.extend(member.take());
            }
            !members.is_empty()
        });
        let Some(member) = member else { return };
        let group = Arc::new(Mutex::new(vec![member]));
        groups.push(group.clone());
        let (runtime, interval, poll_member) =
            (self.runtime.clone(), self.interval, self.poll_member);
        self.runtime.spawn_detached(async move {
            while !group.lock().is_empty() {
                runtime.sleep(interval).await;
                group.lock().retain(|member| member.upgrade().map(poll_member).is_some());
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use snapdisk_sim_runtime::Simulation;

    use super::*;

    #[test]
    fn every_member_is_polled_once_in_each_interval() {
        Simulation::run(0, async |simulation| {
            let (runtime, interval) = (simulation.get_runtime(), Duration::from_secs(1));
            let groups = PollGroups::<Mutex<u32>>::new(runtime.clone(), interval, |count| {
                *count.lock() += 1
            });
            for _ in 0..2 {
                let counts: Vec<_> = (0..=MAX_GROUP_SIZE).map(|_| Arc::default()).collect();
                counts.iter().for_each(|count| groups.add_member(count));
                assert_eq!(groups.groups.lock().len(), 2);
                runtime.sleep(interval * 5 / 2).await;
                assert!(counts.into_iter().all(|count| *count.lock() == 2));
                runtime.sleep(interval).await;
            }
        });
    }
}
