//! Bounds a connection's outstanding requests, and batches their replies.

use std::sync::Arc;

use snapdisk_runtime::WriteHalf;
use tokio::io::AsyncWriteExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::io::{MAX_BATCH_MESSAGES, WriteBatch};
use crate::reply::encode_reply;
use crate::{
    Command, Cookie, ErrorCode, Features, MAX_PAYLOAD_BYTES, Request, Response, TransportError,
};

/// The reply bytes that a connection may have outstanding: two READs of the maximum length.
const CAPACITY_BYTES: u32 = 2 * MAX_PAYLOAD_BYTES;

/// The least that a request is charged, which limits a connection to 1,024 outstanding requests.
const MIN_CHARGE_BYTES: u32 = CAPACITY_BYTES / 1024;

struct Reply {
    cookie: Cookie,
    request: Request,
    /// `None` if the slot was dropped without an answer.
    result: Option<Result<Response, ErrorCode>>,
    _permit: OwnedSemaphorePermit,
    guard: Option<Box<dyn Send + Sync>>,
}

/// Issues one [`ReplySlot`] per request. The slots bound the channel to the writer.
pub struct ReplyQueue {
    capacity: Arc<Semaphore>,
    sender: mpsc::UnboundedSender<Reply>,
}

impl ReplyQueue {
    pub(super) fn new(writer: WriteHalf, features: Features) -> (Self, ReplyWriter) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let capacity = Arc::new(Semaphore::new(CAPACITY_BYTES as usize));
        (Self { capacity, sender }, ReplyWriter { writer, features, receiver })
    }

    /// Waits until the connection can buffer the reply. Await it before executing the request,
    /// so that a client that does not read its replies stalls only itself. Cancel-safe.
    pub async fn reserve(&self, cookie: Cookie, request: Request) -> ReplySlot {
        let reply_length = if request.command == Command::Read { request.length } else { 0 };
        let charge = reply_length.clamp(MIN_CHARGE_BYTES, MAX_PAYLOAD_BYTES);
        let permit = self.capacity.clone().acquire_many_owned(charge).await;
        let _permit = permit.expect("the semaphore is never closed");
        let reply = Reply { cookie, request, result: None, _permit, guard: None };
        ReplySlot { reply: Some(reply), sender: self.sender.clone() }
    }
}

/// The obligation to answer one request. Dropping it unanswered fails [`ReplyWriter::run`].
pub struct ReplySlot {
    reply: Option<Reply>,
    sender: mpsc::UnboundedSender<Reply>,
}

impl ReplySlot {
    /// Keeps `guard`, such as a share of a memory budget, until the reply has been written.
    pub fn set_guard(&mut self, guard: impl Send + Sync + 'static) {
        if let Some(reply) = &mut self.reply {
            reply.guard = Some(Box::new(guard));
        }
    }

    /// Queues the reply without blocking.
    pub fn send(mut self, result: Result<Response, ErrorCode>) {
        if let Some(reply) = &mut self.reply {
            reply.result = Some(result);
        }
    }
}

impl Drop for ReplySlot {
    fn drop(&mut self) {
        if let Some(reply) = self.reply.take() {
            // Sending fails only after the writer has ended, which the connection's owner observes.
            let _ = self.sender.send(reply);
        }
    }
}

pub struct ReplyWriter {
    writer: WriteHalf,
    features: Features,
    receiver: mpsc::UnboundedReceiver<Reply>,
}

impl ReplyWriter {
    /// Writes replies, all that are ready in one vectored write.
    ///
    /// Succeeds once the [`ReplyQueue`] has been dropped and every slot's reply has been written.
    pub async fn run(mut self) -> Result<(), TransportError> {
        let mut replies = Vec::new();
        let mut batch = WriteBatch::default();
        while self.receiver.recv_many(&mut replies, MAX_BATCH_MESSAGES).await > 0 {
            for reply in &mut replies {
                let result = reply.result.take().ok_or(TransportError::Aborted)?;
                encode_reply(&mut batch, self.features, reply.cookie, &reply.request, result);
            }
            batch.write_to(&mut self.writer).await?;
            replies.clear();
        }
        // A client may close its end right after DISC, which makes the shutdown fail harmlessly.
        let _ = self.writer.shutdown().await;
        Ok(())
    }
}
