//! A pipelined client.

mod handshake;
mod outstanding;
mod reply_reader;

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use snapdisk_runtime::{BatchLimiter, Connection, Runtime, Task, WriteHalf};
use tokio::sync::{mpsc, oneshot};

pub use handshake::{ClientHandshake, ClientTransmission};

use crate::io::{MAX_BATCH_MESSAGES, WriteBatch};
use crate::{
    Command, Cookie, ErrorCode, ExportInfo, Features, HandshakeError, Request, Response,
    TransportError,
};
use outstanding::OutstandingRequests;
use reply_reader::ReplyReader;

#[derive(Clone, Debug, thiserror::Error)]
pub enum ClientError {
    #[error("the NBD server answered: {0}")]
    Server(ErrorCode),
    /// The request may or may not have been executed.
    #[error(transparent)]
    Disconnected(Arc<TransportError>),
}

/// One connection with any number of outstanding requests, which the caller must bound.
///
/// Dropping the client closes the connection at once and fails the outstanding requests.
pub struct Client {
    export: ExportInfo,
    features: Features,
    outstanding: Arc<OutstandingRequests>,
    sender: mpsc::UnboundedSender<(Cookie, Request, Bytes)>,
    _task: Task<()>,
}

impl Client {
    /// Opens `export_name` with simple replies, as the kernel client does.
    pub async fn connect(
        runtime: &Runtime,
        connection: Connection,
        export_name: &str,
    ) -> Result<Self, HandshakeError> {
        let handshake = ClientHandshake::start(connection).await?;
        Ok(Self::start(runtime, handshake.open_export(export_name).await?))
    }

    pub fn start(runtime: &Runtime, transmission: ClientTransmission) -> Self {
        Self::start_with_limiter(runtime, transmission, None)
    }

    /// With `batch_limiter`, the requests that follow from a batch of replies are sent before all
    /// replies have been read. That suits a caller on the same thread.
    pub fn start_with_limiter(
        runtime: &Runtime,
        transmission: ClientTransmission,
        batch_limiter: Option<BatchLimiter>,
    ) -> Self {
        let ClientTransmission { connection, export, features } = transmission;
        let outstanding = Arc::new(OutstandingRequests::default());
        let (sender, receiver) = mpsc::unbounded_channel();
        let reader = ReplyReader::new(connection.reader, outstanding.clone());
        let task_outstanding = outstanding.clone();
        let _task = runtime.spawn(async move {
            let error = tokio::select! {
                biased;
                error = reader.run(batch_limiter) => error,
                error = write_requests(connection.writer, receiver) => error,
            };
            task_outstanding.close(error);
        });
        Self { export, features, outstanding, sender, _task }
    }

    pub fn get_export(&self) -> &ExportInfo {
        &self.export
    }

    pub fn get_features(&self) -> Features {
        self.features
    }

    /// Queues a request. Requests are sent in call order, whether or not the result is awaited.
    ///
    /// `payload` is the data of a WRITE, and empty for any other command.
    pub fn send(&self, request: Request, payload: Bytes) -> PendingResponse {
        let (sender, receiver) = oneshot::channel();
        self.send_with_callback(request, payload, move |result| drop(sender.send(result)));
        PendingResponse(receiver)
    }

    /// Like [`Client::send`], but calls `on_reply` exactly once, in the order in which replies
    /// arrive. It must not block, and is called at once if the connection is already closed.
    pub fn send_with_callback(
        &self,
        request: Request,
        payload: Bytes,
        on_reply: impl FnOnce(Result<Response, ClientError>) + Send + 'static,
    ) {
        assert_eq!(payload.len(), request.get_payload_length() as usize, "payload of {request:?}");
        if let Some(cookie) = self.outstanding.insert(request, Box::new(on_reply)) {
            // If the task has ended, it fails every outstanding request.
            let _ = self.sender.send((cookie, request, payload));
        }
    }

    /// Sends the READ `request`, and calls `accept_data` before it allocates memory for a reply of
    /// one structured chunk. If that returns false, the data is discarded and the response is
    /// [`Response::Done`].
    pub fn send_filtered_read(
        &self,
        request: Request,
        accept_data: impl FnOnce() -> bool + Send + 'static,
    ) -> PendingResponse {
        let (sender, receiver) = oneshot::channel();
        let on_reply = Box::new(move |result| drop(sender.send(result)));
        if let Some(cookie) = self.outstanding.insert(request, on_reply) {
            self.outstanding.set_data_filter(cookie, Box::new(accept_data));
            // If the task has ended, it fails every outstanding request.
            let _ = self.sender.send((cookie, request, Bytes::new()));
        }
        PendingResponse(receiver)
    }

    pub async fn read(&self, offset: u64, length: u32) -> Result<Bytes, ClientError> {
        match self.send(Request::new(Command::Read, offset, length), Bytes::new()).await? {
            Response::Data(data) => Ok(data),
            response => unreachable!("the reply reader answered a READ with {response:?}"),
        }
    }

    pub fn write(&self, offset: u64, data: Bytes) -> PendingResponse {
        self.send(Request::new(Command::Write, offset, data.len() as u32), data)
    }

    pub fn flush(&self) -> PendingResponse {
        self.send(Request::FLUSH, Bytes::new())
    }

    /// Sends DISC, and waits until the server has answered the earlier requests and closed.
    pub async fn disconnect(&self) {
        // DISC has no reply, so it completes when the connection ends.
        let _ = self.send(Request::new(Command::Disconnect, 0, 0), Bytes::new()).await;
    }

    /// Returns the reason if the connection has ended.
    pub fn get_close_reason(&self) -> Option<ClientError> {
        self.outstanding.get_close_reason()
    }

    pub async fn wait_until_closed(&self) -> ClientError {
        self.outstanding.wait_until_closed().await
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.outstanding.close(TransportError::Aborted);
    }
}

/// The result of a queued request. Dropping it does not cancel the request.
pub struct PendingResponse(oneshot::Receiver<Result<Response, ClientError>>);

impl Future for PendingResponse {
    type Output = Result<Response, ClientError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map(|result| {
            result
                .unwrap_or_else(|_| Err(ClientError::Disconnected(TransportError::Aborted.into())))
        })
    }
}

async fn write_requests(
    mut writer: WriteHalf,
    mut receiver: mpsc::UnboundedReceiver<(Cookie, Request, Bytes)>,
) -> TransportError {
    let mut requests = Vec::new();
    let mut batch = WriteBatch::default();
    while receiver.recv_many(&mut requests, MAX_BATCH_MESSAGES).await > 0 {
        for (cookie, request, payload) in requests.drain(..) {
            batch.get_header_buffer().extend_from_slice(&request.encode(cookie));
            batch.push_payload(payload);
        }
        if let Err(error) = batch.write_to(&mut writer).await {
            return error.into();
        }
    }
    TransportError::Aborted
}
