//! Determines when each request of a connection arrived in its socket.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdisk_runtime::Instant;

/// Bounds on the time at which the first byte of a request arrived.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub earliest: Instant,
    pub latest: Instant,
}

/// Offsets count the bytes of the connection's input.
pub(super) struct ArrivalTracker {
    sampled_offset: u64,
    /// The bytes from `sampled_offset` on arrived after this time.
    sampled_at: Instant,
    /// The end offset and the arrival of the bytes that each sample added. Only those that end
    /// after `next_request_offset` are kept, so the socket's buffer bounds their number.
    samples: VecDeque<(u64, Arrival)>,
    next_request_offset: u64,
    /// Of the request that has been read, but not submitted.
    current: Option<Arrival>,
}

/// The samples of an [`ArrivalTracker`], with offsets that count from the next request.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SavedArrivals {
    sampled_offset: u64,
    sampled_at: Duration,
    samples: Vec<(u64, Range<Duration>)>,
}

impl SavedArrivals {
    pub fn new(unread_since: Instant) -> Self {
        Self { sampled_offset: 0, sampled_at: unread_since.0, samples: Vec::new() }
    }
}

impl ArrivalTracker {
    pub fn new(saved: SavedArrivals) -> Self {
        let samples = saved.samples.into_iter().map(|(offset, period)| {
            (offset, Arrival { earliest: Instant(period.start), latest: Instant(period.end) })
        });
        Self {
            sampled_offset: saved.sampled_offset,
            sampled_at: Instant(saved.sampled_at),
            samples: samples.collect(),
            next_request_offset: 0,
            current: None,
        }
    }

    pub fn export_state(&self) -> SavedArrivals {
        let start = self.next_request_offset;
        let samples =
            self.samples.iter().map(|(end, it)| (end - start, it.earliest.0..it.latest.0));
        SavedArrivals {
            sampled_offset: self.sampled_offset.saturating_sub(start),
            sampled_at: self.sampled_at.0,
            samples: samples.collect(),
        }
    }

    pub fn get_next_request_offset(&self) -> u64 {
        self.next_request_offset
    }

    /// Records that `offset` bytes had arrived at some time in `period`.
    pub fn add_sample(&mut self, offset: u64, period: Range<Instant>) {
        if offset > self.sampled_offset.max(self.next_request_offset) {
            let arrival = Arrival { earliest: self.sampled_at, latest: period.end };
            self.samples.push_back((offset, arrival));
        }
        (self.sampled_offset, self.sampled_at) = (offset, period.start);
    }

    /// The request has `length` bytes with its header, which must have been read before `now`.
    pub fn begin_request(&mut self, length: u64, now: Instant) -> Arrival {
        let latest = self.samples.front().map_or(now, |(_, arrival)| arrival.latest.min(now));
        let arrival = Arrival { earliest: self.get_earliest_unread_time(), latest };
        self.set_next_request_offset(self.next_request_offset + length);
        *self.current.insert(arrival)
    }

    pub fn end_request(&mut self) {
        self.current = None;
    }

    pub fn get_current_arrival(&self) -> Arrival {
        self.current.expect("a request has begun")
    }

    /// Of the first request that is known to have arrived, and has not been submitted.
    pub fn get_oldest_arrival(&self) -> Option<Arrival> {
        self.current.or(self.samples.front().map(|(_, arrival)| *arrival))
    }

    /// Returns a lower bound on the arrival of the requests that have not begun.
    pub fn get_earliest_unread_time(&self) -> Instant {
        self.samples.front().map_or(self.sampled_at, |(_, arrival)| arrival.earliest)
    }

    pub fn set_next_request_offset(&mut self, offset: u64) {
        self.next_request_offset = offset;
        while self.samples.pop_front_if(|(end_offset, _)| *end_offset <= offset).is_some() {}
    }
}
