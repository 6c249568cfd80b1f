//! Tasks, timers and the virtual clock.
//!
//! No future or waker is polled, woken or dropped under the state's lock, because each of those
//! can call back into the scheduler.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash};
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use slab::Slab;

use crate::Random;

/// More polls than this without an idle moment mean that tasks wake each other forever.
const MAX_POLLS_WITHOUT_IDLING: u64 = 20_000_000;

pub(crate) type ProcessIndex = usize;
/// The deadline in nanoseconds, and a unique number.
type TimerKey = (u64, u64);

pub(crate) struct Scheduler {
    pub(crate) random: Random,
    now_nanoseconds: AtomicU64,
    pub(crate) state: Mutex<State>,
}

#[derive(Default)]
pub(crate) struct State {
    tasks: Slab<TaskEntry>,
    ready: Vec<TaskId>,
    timers: BTreeMap<TimerKey, Waker>,
    last_serial_number: u64,
    busy_poll_count: u64,
    pub(crate) poll_count: u64,
    pub(crate) poll_duration: Duration,
    pub(crate) processes: Vec<ProcessState>,
    pub(crate) current_process: ProcessIndex,
    pub(crate) event_counts: BTreeMap<&'static str, u64>,
    /// The process and the time of each occurrence, oldest first, for the events that have an entry.
    pub(crate) event_times: BTreeMap<&'static str, Vec<(ProcessIndex, Duration)>>,
    pub(crate) trace: DefaultHasher,
}

#[derive(Default)]
pub(crate) struct ProcessState {
    pub(crate) name: String,
    pub(crate) is_crashed: bool,
    /// The number of polls that the process may still make. `Some(0)` is a pause.
    pub(crate) poll_budget: Option<u64>,
    /// Tasks that became ready during a pause.
    parked: Vec<TaskId>,
}

/// The serial number distinguishes the tasks that have used one slab index.
#[derive(Clone, Copy)]
struct TaskId {
    index: usize,
    serial_number: u64,
}

struct TaskEntry {
    serial_number: u64,
    process: ProcessIndex,
    is_ready: bool,
    /// `None` while the task is being polled.
    body: Option<TaskBody>,
}

struct TaskBody {
    future: BoxFuture<'static, ()>,
    waker: Waker,
}

struct TaskWaker {
    scheduler: Weak<Scheduler>,
    task: TaskId,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let Some(scheduler) = self.scheduler.upgrade() else { return };
        let mut state = scheduler.state.lock();
        if let Some(entry) = state.get_task(self.task)
            && !std::mem::replace(&mut entry.is_ready, true)
        {
            state.ready.push(self.task);
        }
    }
}

impl State {
    fn allocate_serial_number(&mut self) -> u64 {
        self.last_serial_number += 1;
        self.last_serial_number
    }

    fn get_task(&mut self, task: TaskId) -> Option<&mut TaskEntry> {
        self.tasks.get_mut(task.index).filter(|entry| entry.serial_number == task.serial_number)
    }

    /// Picks a ready task of a running process.
    fn take_ready_task(&mut self, random: &Random) -> Option<(TaskId, TaskBody)> {
        loop {
            let task = match self.ready.len() {
                0 | 1 => self.ready.pop()?,
                length => self.ready.swap_remove(random.draw_index(length)),
            };
            let Some(process) = self.get_task(task).map(|entry| entry.process) else { continue };
            match &mut self.processes[process].poll_budget {
                Some(0) => {
                    self.processes[process].parked.push(task);
                    continue;
                }
                Some(poll_count) => *poll_count -= 1,
                None => {}
            }
            self.current_process = process;
            let entry = &mut self.tasks[task.index];
            entry.is_ready = false;
            return entry.body.take().map(|body| (task, body));
        }
    }

    pub(crate) fn resume_process(&mut self, process: ProcessIndex) {
        self.processes[process].poll_budget = None;
        self.ready.append(&mut self.processes[process].parked);
    }
}

impl Scheduler {
    pub(crate) fn new(random: Random) -> Self {
        Self { random, now_nanoseconds: AtomicU64::new(0), state: Mutex::default() }
    }

    pub(crate) fn get_time(&self) -> Duration {
        Duration::from_nanos(self.now_nanoseconds.load(Ordering::Relaxed))
    }

    pub(crate) fn spawn_task(
        self: &Arc<Self>,
        process: ProcessIndex,
        future: BoxFuture<'static, ()>,
    ) {
        let mut state = self.state.lock();
        if state.processes[process].is_crashed {
            drop(state);
            return drop(future);
        }
        let serial_number = state.allocate_serial_number();
        let task = TaskId { index: state.tasks.vacant_key(), serial_number };
        let waker = Arc::new(TaskWaker { scheduler: Arc::downgrade(self), task }).into();
        let body = Some(TaskBody { future, waker });
        state.tasks.insert(TaskEntry { serial_number, process, is_ready: true, body });
        state.ready.push(task);
    }

    /// Drops the tasks of `process`, and any that it spawns later.
    pub(crate) fn crash_process(&self, process: ProcessIndex) {
        let mut bodies = Vec::new();
        let mut state = self.state.lock();
        state.processes[process].is_crashed = true;
        state.tasks.retain(|_, entry| {
            bodies.extend(entry.body.take_if(|_| entry.process == process));
            entry.process != process
        });
        drop(state);
    }

    pub(crate) fn add_timer(&self, deadline: Duration, waker: Waker) -> TimerKey {
        let mut state = self.state.lock();
        let nanoseconds = u64::try_from(deadline.as_nanos()).unwrap_or(u64::MAX);
        let key = (nanoseconds, state.allocate_serial_number());
        state.timers.insert(key, waker);
        key
    }

    pub(crate) fn sleep(self: &Arc<Self>, duration: Duration) -> Sleep {
        let deadline = self.get_time().saturating_add(duration);
        Sleep { scheduler: self.clone(), deadline, timer: None }
    }

    pub(crate) fn clear_timers(&self) {
        let timers = std::mem::take(&mut self.state.lock().timers);
        drop(timers);
    }

    /// Fires one timer or polls one task. Returns `false` if nothing can ever run again.
    pub(crate) fn run_step(&self) -> bool {
        let now = self.now_nanoseconds.load(Ordering::Relaxed);
        let mut state = self.state.lock();
        let is_timer_due = state.timers.first_key_value().is_some_and(|(key, _)| key.0 <= now);
        if !is_timer_due && let Some((task, body)) = state.take_ready_task(&self.random) {
            (now, task.serial_number).hash(&mut state.trace);
            state.poll_count += 1;
            state.busy_poll_count += 1;
            assert!(
                state.busy_poll_count < MAX_POLLS_WITHOUT_IDLING,
                "livelock: process {} is still busy after {MAX_POLLS_WITHOUT_IDLING} polls",
                state.processes[state.current_process].name,
            );
            let end = now + state.poll_duration.as_nanos() as u64;
            drop(state);
            self.poll_task(task, body);
            self.now_nanoseconds.store(end, Ordering::Relaxed);
            return true;
        }
        let Some(((deadline, _), waker)) = state.timers.pop_first() else { return false };
        if deadline > now {
            state.busy_poll_count = 0;
            self.now_nanoseconds.store(deadline, Ordering::Relaxed);
        }
        drop(state);
        waker.wake();
        deadline != u64::MAX
    }

    fn poll_task(&self, task: TaskId, mut body: TaskBody) {
        let poll = body.future.as_mut().poll(&mut Context::from_waker(&body.waker));
        let mut state = self.state.lock();
        match state.get_task(task) {
            Some(entry) if poll.is_pending() => entry.body = Some(body),
            Some(_) => drop(state.tasks.remove(task.index)),
            // The task crashed its own process.
            None => {}
        }
    }
}

pub(crate) struct Sleep {
    scheduler: Arc<Scheduler>,
    deadline: Duration,
    timer: Option<(TimerKey, Waker)>,
}

impl Sleep {
    fn cancel_timer(&mut self) {
        if let Some((key, _)) = self.timer.take() {
            let waker = self.scheduler.state.lock().timers.remove(&key);
            drop(waker);
        }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        // Even a sleep of zero yields once, so that a loop of them cannot starve other tasks.
        if self.timer.is_some() && self.scheduler.get_time() >= self.deadline {
            return Poll::Ready(());
        }
        if !self.timer.as_ref().is_some_and(|(_, waker)| waker.will_wake(context.waker())) {
            self.cancel_timer();
            let key = self.scheduler.add_timer(self.deadline, context.waker().clone());
            self.timer = Some((key, context.waker().clone()));
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.cancel_timer();
    }
}
