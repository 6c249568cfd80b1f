//! Determines when each request of a connection arrived in its socket.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdisk_nbd::Request;
use snapdisk_runtime::{Instant, ReadHalf, UnreadBytesProbe};
use tokio::io::{AsyncRead, ReadBuf};

/// Bounds on the time at which the first byte of a request arrived.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub earliest: Instant,
    pub latest: Instant,
}

/// Offsets count the bytes of the connection's input.
pub(super) struct ArrivalTracker {
    count_unread_bytes: UnreadBytesProbe,
    /// Locked during each read, so that a sample counts every byte once.
    read_offset: Arc<Mutex<u64>>,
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
pub(super) struct InheritedArrivals {
    sampled_offset: u64,
    sampled_at: Duration,
    samples: Vec<(u64, Range<Duration>)>,
}

impl InheritedArrivals {
    pub fn new(unread_since: Instant) -> Self {
        Self { sampled_offset: 0, sampled_at: unread_since.0, samples: Vec::new() }
    }
}

impl ArrivalTracker {
    pub fn new(count_unread_bytes: UnreadBytesProbe, inherited: InheritedArrivals) -> Self {
        let samples = inherited.samples.into_iter().map(|(offset, period)| {
            (offset, Arrival { earliest: Instant(period.start), latest: Instant(period.end) })
        });
        Self {
            count_unread_bytes,
            read_offset: Arc::default(),
            sampled_offset: inherited.sampled_offset,
            sampled_at: Instant(inherited.sampled_at),
            samples: samples.collect(),
            next_request_offset: 0,
            current: None,
        }
    }

    pub fn export_state(&self) -> InheritedArrivals {
        let start = self.next_request_offset;
        let samples =
            self.samples.iter().map(|(end, it)| (end - start, it.earliest.0..it.latest.0));
        InheritedArrivals {
            sampled_offset: self.sampled_offset.saturating_sub(start),
            sampled_at: self.sampled_at.0,
            samples: samples.collect(),
        }
    }

    /// Counts the input that has arrived after the current request.
    pub fn count_backlog_bytes(&self) -> u64 {
        self.count_arrived_bytes().saturating_sub(self.next_request_offset)
    }

    pub fn wrap_reader(&self, inner: ReadHalf) -> ReadHalf {
        Box::new(CountingReader { inner, offset: self.read_offset.clone() })
    }

    pub fn count_arrived_bytes(&self) -> u64 {
        let read_offset = self.read_offset.lock();
        *read_offset + (self.count_unread_bytes)()
    }

    /// `offset` is the result of [`Self::count_arrived_bytes`] at some time in `period`.
    pub fn add_sample(&mut self, offset: u64, period: Range<Instant>) {
        if offset > self.sampled_offset.max(self.next_request_offset) {
            let arrival = Arrival { earliest: self.sampled_at, latest: period.end };
            self.samples.push_back((offset, arrival));
        }
        (self.sampled_offset, self.sampled_at) = (offset, period.start);
    }

    pub fn skip_read_bytes(&mut self) {
        let offset = *self.read_offset.lock();
        self.set_next_request_offset(offset);
    }

    /// The header of `request` must have been read before `now`.
    pub fn begin_request(&mut self, request: &Request, now: Instant) -> Arrival {
        let latest = self.samples.front().map_or(now, |(_, arrival)| arrival.latest.min(now));
        let arrival = Arrival { earliest: self.get_earliest_unread_time(), latest };
        let length = Request::HEADER_BYTES as u64 + u64::from(request.get_payload_length());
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
    fn get_earliest_unread_time(&self) -> Instant {
        self.samples.front().map_or(self.sampled_at, |(_, arrival)| arrival.earliest)
    }

    fn set_next_request_offset(&mut self, offset: u64) {
        self.next_request_offset = offset;
        while self.samples.pop_front_if(|(end_offset, _)| *end_offset <= offset).is_some() {}
    }
}

struct CountingReader {
    inner: ReadHalf,
    offset: Arc<Mutex<u64>>,
}

impl AsyncRead for CountingReader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { inner, offset } = self.get_mut();
        let (mut offset, previous_length) = (offset.lock(), buffer.filled().len());
        let result = Pin::new(inner).poll_read(context, buffer);
        *offset += (buffer.filled().len() - previous_length) as u64;
        result
    }
}
