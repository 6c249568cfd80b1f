//! Bounds a connection's outstanding requests, and batches their replies.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use snapdisk_block::Operation;
use snapdisk_runtime::WriteHalf;
use tokio::io::AsyncWriteExt;
use tokio::sync::Semaphore;

use crate::io::{MAX_BATCH_MESSAGES, WriteBatch};
use crate::reply::encode_reply;
use crate::{Cookie, ErrorCode, Features, MAX_PAYLOAD_BYTES, Request, Response, TransportError};

/// The reply bytes that a connection may have outstanding: two READs of the maximum length.
const CAPACITY_BYTES: u32 = 2 * MAX_PAYLOAD_BYTES;

/// The least that a request is charged, which limits a connection to 1,024 outstanding requests.
const MIN_CHARGE_BYTES: u32 = CAPACITY_BYTES / 1024;

struct Reply {
    cookie: Cookie,
    request: Request,
    /// `None` if the slot was dropped without an answer.
    result: Option<Result<Response, ErrorCode>>,
    guard: Option<Box<dyn Send + Sync>>,
}

fn get_charge_bytes(request: &Request) -> u32 {
    let reply_length = match request.to_operation() {
        Some(Operation::Query(query)) => query.get_max_result_bytes(),
        _ => 0,
    };
    reply_length.clamp(MIN_CHARGE_BYTES, MAX_PAYLOAD_BYTES)
}

/// One small allocation. A channel spreads over many cache lines, which a mostly idle connection
/// would have to load for each reply.
struct Shared {
    capacity: Semaphore,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    replies: VecDeque<Reply>,
    sender_count: usize,
    started_reply_count: u64,
    writer: Option<Waker>,
    has_writer_ended: bool,
}

/// Keeps the writer running, and queues `reply` when it is dropped.
struct Sender {
    shared: Arc<Shared>,
    reply: Option<Reply>,
}

impl Sender {
    fn new(shared: &Arc<Shared>, reply: Option<Reply>) -> Self {
        shared.state.lock().sender_count += 1;
        Self { shared: shared.clone(), reply }
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        state.sender_count -= 1;
        if state.has_writer_ended {
            drop(state);
            return self.shared.release_replies(self.reply.take());
        }
        state.replies.extend(self.reply.take());
        let writer = state.writer.take();
        drop(state);
        writer.into_iter().for_each(Waker::wake);
    }
}

impl Shared {
    fn release_replies(&self, replies: impl IntoIterator<Item = Reply>) {
        let charges = replies.into_iter().map(|reply| get_charge_bytes(&reply.request) as usize);
        self.capacity.add_permits(charges.sum());
    }

    /// Moves a batch of replies to `output`. Returns `false` if no reply can follow.
    fn poll_replies(&self, context: &Context<'_>, output: &mut Vec<Reply>) -> Poll<bool> {
        let mut state = self.state.lock();
        let reply_count = state.replies.len().min(MAX_BATCH_MESSAGES);
        if reply_count == 0 && state.sender_count > 0 {
            state.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        output.extend(state.replies.drain(..reply_count));
        state.started_reply_count += reply_count as u64;
        Poll::Ready(reply_count > 0)
    }
}

/// Issues one [`ReplySlot`] per request. The slots bound the queue of the writer.
pub struct ReplyQueue(Sender);

impl ReplyQueue {
    pub(super) fn new(writer: WriteHalf, features: Features) -> (Self, ReplyWriter) {
        let capacity = Semaphore::new(CAPACITY_BYTES as usize);
        let shared = Arc::new(Shared { capacity, state: Mutex::default() });
        let queue = Self(Sender::new(&shared, None));
        (queue, ReplyWriter { writer, features, shared, replies: Vec::new() })
    }

    /// Returns a function that reports whether a reserved reply has yet to be written.
    pub fn create_pending_probe(&self) -> impl Fn() -> bool + Send + Sync + use<> {
        let shared = self.0.shared.clone();
        move || shared.capacity.available_permits() < CAPACITY_BYTES as usize
    }

    /// Returns a function that counts the replies that have been written, or are being written.
    pub fn create_reply_count_probe(&self) -> impl Fn() -> u64 + Send + Sync + use<> {
        let shared = self.0.shared.clone();
        move || shared.state.lock().started_reply_count
    }

    /// Waits until the connection can buffer the reply. Await it before executing the request,
    /// so that a client that does not read its replies stalls only itself. Cancel-safe.
    pub async fn reserve(&self, cookie: Cookie, request: Request) -> ReplySlot {
        let shared = &self.0.shared;
        let permit = shared.capacity.acquire_many(get_charge_bytes(&request)).await;
        permit.expect("the semaphore is never closed").forget();
        ReplySlot(Sender::new(shared, Some(Reply { cookie, request, result: None, guard: None })))
    }
}

/// The obligation to answer one request. Dropping it unanswered fails [`ReplyWriter::run`].
pub struct ReplySlot(Sender);

impl ReplySlot {
    /// Keeps `guard`, such as a share of a memory budget, until the reply has been written.
    pub fn set_guard(&mut self, guard: impl Send + Sync + 'static) {
        if let Some(reply) = &mut self.0.reply {
            reply.guard = Some(Box::new(guard));
        }
    }

    /// Queues the reply without blocking.
    pub fn send(mut self, result: Result<Response, ErrorCode>) {
        if let Some(reply) = &mut self.0.reply {
            reply.result = Some(result);
        }
    }
}

pub struct ReplyWriter {
    writer: WriteHalf,
    features: Features,
    shared: Arc<Shared>,
    /// The batch that is being written.
    replies: Vec<Reply>,
}

impl Drop for ReplyWriter {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        state.has_writer_ended = true;
        let (queued, _waker) = (std::mem::take(&mut state.replies), state.writer.take());
        drop(state);
        self.shared.release_replies(self.replies.drain(..).chain(queued));
    }
}

impl ReplyWriter {
    /// Writes replies, all that are ready in one vectored write.
    ///
    /// Succeeds once the [`ReplyQueue`] has been dropped and every slot's reply has been written.
    pub async fn run(mut self) -> Result<(), TransportError> {
        let mut batch = WriteBatch::default();
        while poll_fn(|context| self.shared.poll_replies(context, &mut self.replies)).await {
            for reply in &mut self.replies {
                let result = reply.result.take().ok_or(TransportError::Aborted)?;
                encode_reply(&mut batch, self.features, reply.cookie, &reply.request, result);
            }
            batch.write_to(&mut self.writer).await?;
            self.shared.release_replies(self.replies.drain(..));
        }
        // A client may close its end right after DISC, which makes the shutdown fail harmlessly.
        let _ = self.writer.shutdown().await;
        Ok(())
    }
}
