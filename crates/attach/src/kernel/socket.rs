//! The gateway's end of a connection, which another process can take over between two requests.

use std::io::{self, Read};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use snapdisk_nbd::{Command, Request};
use snapdisk_runtime::Connection;
use snapdisk_runtime::system::create_unread_bytes_probe;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::time::{Sleep, sleep};

use super::socket_io::{SocketReader, SocketWriter};

/// Limits how long one request stops the others during a reload. It covers a failover.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(20);
const REPLY_POLL_INTERVAL: Duration = Duration::from_millis(1);
const HEADER_BYTES: usize = Request::HEADER_BYTES;
/// Exceeds the headers of the driver's 128 requests.
const PEEK_BYTES: usize = 8192;
/// Holds a large request or reply, so that its sender need not wait for each part to be read.
const SEND_BUFFER_BYTES: usize = 1 << 20;

pub(super) fn enlarge_send_buffer(socket: &UnixStream) -> io::Result<()> {
    Ok(rustix::net::sockopt::set_socket_send_buffer_size(socket, SEND_BUFFER_BYTES)?)
}

pub fn is_peer_closed(socket: &impl AsFd) -> bool {
    let mut descriptors = [PollFd::new(socket, PollFlags::RDHUP)];
    poll(&mut descriptors, Some(&Timespec::default())).is_ok_and(|count| count > 0)
}

/// Ends a connection's input between two requests, once they all have their replies. Until then, the
/// connection reads no further request, and the stop can be cancelled.
#[derive(Default)]
pub(super) struct InputControl {
    is_stopping: AtomicBool,
    has_stopped: AtomicBool,
    waker: AtomicWaker,
    /// Without it, the input ends at once.
    has_pending_reply: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
}

impl InputControl {
    pub fn set_stopping(&self, is_stopping: bool) {
        self.is_stopping.store(is_stopping, Ordering::SeqCst);
        self.waker.wake();
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::SeqCst)
    }

    /// Reports whether the input has ended because of a stop, and not because of its client.
    pub fn has_stopped(&self) -> bool {
        self.has_stopped.load(Ordering::SeqCst)
    }

    pub fn set_reply_probe(&self, has_pending_reply: impl Fn() -> bool + Send + Sync + 'static) {
        self.has_pending_reply.get_or_init(|| Box::new(has_pending_reply));
    }
}

/// Unlike other connections, this one never shuts its socket down. The input consists of requests once `is_negotiated` holds.
pub(super) fn create_connection(
    socket: &UnixStream,
    tracker: RequestTracker,
    is_negotiated: impl Fn() -> bool + Send + 'static,
) -> io::Result<(Connection, Arc<InputControl>)> {
    socket.set_nonblocking(true)?;
    enlarge_send_buffer(socket)?;
    let (control, probed_socket) = (Arc::<InputControl>::default(), Arc::new(socket.try_clone()?));
    let reader = RequestStream {
        socket: SocketReader::new(socket.try_clone()?)?,
        is_negotiated: Box::new(is_negotiated),
        control: control.clone(),
        probed_socket: probed_socket.clone(),
        reply_poll_timer: None,
        tracker,
    };
    let connection = Connection {
        reader: Box::new(reader),
        writer: Box::new(SocketWriter::new(probed_socket.clone())),
        peer_address: "kernel".to_owned(),
        count_unread_bytes: create_unread_bytes_probe(probed_socket.clone()),
        is_peer_closed: Arc::new(move || is_peer_closed(&probed_socket)),
        get_peer_idle_time: Arc::new(Default::default),
    };
    Ok((connection, control))
}

struct RequestStream {
    socket: SocketReader,
    is_negotiated: Box<dyn Fn() -> bool + Send>,
    control: Arc<InputControl>,
    probed_socket: Arc<UnixStream>,
    reply_poll_timer: Option<Pin<Box<Sleep>>>,
    tracker: RequestTracker,
}

impl RequestStream {
    /// Returns the number of bytes that may be read. Zero ends the input.
    fn poll_read_limit(&mut self, context: &mut Context<'_>) -> Poll<usize> {
        let control = &self.control;
        control.waker.register(context.waker());
        if control.has_stopped() {
            return Poll::Ready(0);
        } else if !control.is_stopping() {
            return Poll::Ready(usize::MAX);
        }
        let remaining_bytes = self.tracker.0.lock().count_remaining_bytes();
        // A write of a closed connection reads the remaining input before its reply, in search of DISC.
        if remaining_bytes == 0
            && control.has_pending_reply.get().is_some_and(|has_pending_reply| has_pending_reply())
            && !is_peer_closed(&self.probed_socket)
        {
            let timer = self.reply_poll_timer.insert(Box::pin(sleep(REPLY_POLL_INTERVAL)));
            if timer.as_mut().poll(context).is_ready() {
                context.waker().wake_by_ref();
            }
            return Poll::Pending;
        }
        control.has_stopped.store(remaining_bytes == 0, Ordering::SeqCst);
        Poll::Ready(remaining_bytes)
    }
}

/// Follows the boundaries of the requests in a connection's input.
#[derive(Clone, Default)]
pub(super) struct RequestTracker(Arc<Mutex<RequestPosition>>);

impl RequestTracker {
    /// Discards the unread input of the nonblocking `socket`, and reports whether any input was DISC.
    pub fn drain_until_disconnect(&self, mut socket: &UnixStream) -> bool {
        let (mut position, mut buffer) = (self.0.lock(), [0; 4096]);
        while !position.has_disconnect
            && let Ok(length @ 1..) = socket.read(&mut buffer)
        {
            position.track_requests(&buffer[..length]);
        }
        position.has_disconnect
    }

    /// Counts the requests that have arrived at `socket`, read or unread. Returns `None` if one of
    /// them is a modification, or if the unread ones are unknown.
    pub fn count_requests_if_read_only(&self, socket: &UnixStream) -> Option<u64> {
        // The lock excludes a concurrent read of `socket`.
        let (read_position, mut buffer) = (self.0.lock(), [0; PEEK_BYTES]);
        let length = match recv(socket, &mut buffer, RecvFlags::PEEK | RecvFlags::DONTWAIT) {
            Ok((length, _)) => length,
            Err(Errno::AGAIN) => 0,
            Err(_) => return None,
        };
        let mut position = read_position.clone();
        position.track_requests(&buffer[..length]);
        (length < PEEK_BYTES && !position.has_modification).then_some(position.request_count)
    }
}

#[derive(Clone, Default)]
struct RequestPosition {
    has_disconnect: bool,
    has_modification: bool,
    request_count: u64,
    /// The part of the current header that has been read.
    header: Vec<u8>,
    /// The unread part of the current payload.
    payload_bytes: usize,
}

impl RequestPosition {
    /// Returns the unread bytes of the current header, or else of the current payload.
    fn count_remaining_bytes(&self) -> usize {
        match self.header.len() {
            0 => self.payload_bytes,
            header_bytes => HEADER_BYTES - header_bytes,
        }
    }

    fn track_requests(&mut self, mut data: &[u8]) {
        loop {
            let payload_bytes = self.payload_bytes.min(data.len());
            self.payload_bytes -= payload_bytes;
            data = &data[payload_bytes..];
            let (header, rest) = data.split_at(data.len().min(HEADER_BYTES - self.header.len()));
            self.header.extend_from_slice(header);
            let Ok(header) = <&[u8; HEADER_BYTES]>::try_from(&self.header[..]) else { return };
            // The reader of the stream reports an invalid header.
            if let Ok((_, request)) = Request::decode(header) {
                self.has_disconnect |= request.command == Command::Disconnect;
                self.has_modification |= request.command.is_modification();
                self.request_count += 1;
                if request.command == Command::Write {
                    self.payload_bytes = request.get_payload_length() as usize;
                }
            }
            self.header.clear();
            data = rest;
        }
    }
}

impl AsyncRead for RequestStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let max_bytes = ready!(self.poll_read_limit(context));
        let Self { socket, is_negotiated, tracker, .. } = &mut *self;
        let mut position = tracker.0.lock();
        let start = buffer.filled().len();
        let mut limited = tokio::io::AsyncReadExt::take(socket, max_bytes as u64);
        ready!(Pin::new(&mut limited).poll_read(context, buffer))?;
        if is_negotiated() {
            position.track_requests(&buffer.filled()[start..]);
        }
        Poll::Ready(Ok(()))
    }
}
