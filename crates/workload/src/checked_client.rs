//! An NBD client that records every request and reply in a [`Checker`].

use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use snapdisk_nbd::{
    Client, ClientError, Command, CommandFlags, ErrorCode, Extent, ExtentFlags, Request, Response,
};
use tokio::sync::oneshot;

use crate::{
    BLOCK_BYTES, Checker, Session, TrackedConnection, Violation, WriteOutcome, WriteTicket,
};

static ZERO_BLOCK: [u8; BLOCK_BYTES as usize] = [0; BLOCK_BYTES as usize];

#[derive(Clone, Debug, thiserror::Error)]
pub enum OperationError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Violation(#[from] Violation),
}

/// The result of a request that has been sent. It is recorded and checked even if this is dropped.
pub struct PendingOperation(oneshot::Receiver<Result<(), OperationError>>);

impl Future for PendingOperation {
    type Output = Result<(), OperationError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let result = Pin::new(&mut self.0).poll(context);
        result.map(|result| result.expect("the NBD client calls every callback"))
    }
}

/// Requests are sent in call order, and may have any alignment.
pub struct CheckedClient {
    client: Client,
    checker: Checker,
    session: Session,
    tracker: Option<Arc<TrackedConnection>>,
}

impl CheckedClient {
    pub fn new(client: Client, checker: Checker, session: Session) -> Self {
        Self { client, checker, session, tracker: None }
    }

    /// Also records its writes in `tracker`.
    pub fn with_tracker(self, tracker: Arc<TrackedConnection>) -> Self {
        Self { tracker: Some(tracker), ..self }
    }

    /// Sends a write, and gives up on it at once without closing the connection.
    pub fn send_abandoned_write(&self, offset: u64, length: u32) -> Result<(), Violation> {
        let range = get_range(offset, length);
        let (ticket, payload) = self.checker.begin_write(self.session, range.clone(), false);
        if let Some(tracker) = &self.tracker {
            tracker.begin_write(range);
        }
        self.send(Request::new(Command::Write, offset, length), payload, |_, _| Ok(()));
        self.checker.finish_write(ticket, WriteOutcome::Unknown)
    }

    pub fn get_client(&self) -> &Client {
        &self.client
    }

    pub fn write(&self, offset: u64, length: u32, is_fua: bool) -> PendingOperation {
        let (ticket, payload) =
            self.checker.begin_write(self.session, get_range(offset, length), is_fua);
        self.send_write(Request::new(Command::Write, offset, length), is_fua, payload, ticket)
    }

    pub fn write_zeroes(&self, offset: u64, length: u32, is_fua: bool) -> PendingOperation {
        let ticket = self.checker.begin_zeroes(self.session, get_range(offset, length), is_fua);
        let request = Request::new(Command::WriteZeroes, offset, length);
        self.send_write(request, is_fua, Bytes::new(), ticket)
    }

    pub fn trim(&self, offset: u64, length: u32, is_fua: bool) -> PendingOperation {
        let ticket = self.checker.begin_zeroes(self.session, get_range(offset, length), is_fua);
        self.send_write(Request::new(Command::Trim, offset, length), is_fua, Bytes::new(), ticket)
    }

    pub fn flush(&self) -> PendingOperation {
        let ticket = self.checker.begin_flush(self.session);
        self.send(Request::FLUSH, Bytes::new(), move |checker, result| match result {
            Ok(_) => checker.finish_flush(ticket),
            Err(_) => Ok(()),
        })
    }

    pub fn read(&self, offset: u64, length: u32) -> PendingOperation {
        self.send_read(Request::new(Command::Read, offset, length))
    }

    /// Checks each extent that is reported as zeros like a read that returned zeros.
    pub fn get_block_status(&self, offset: u64, length: u32) -> PendingOperation {
        self.send_read(Request::new(Command::BlockStatus, offset, length))
    }

    /// Sends NBD_CMD_CACHE, which must not change what any read returns.
    pub fn prefetch(&self, offset: u64, length: u32) -> PendingOperation {
        self.send(Request::new(Command::Cache, offset, length), Bytes::new(), |_, _| Ok(()))
    }

    fn send_read(&self, request: Request) -> PendingOperation {
        let ticket = self.checker.begin_read(self.session);
        self.send(request, Bytes::new(), move |checker, result| match result {
            Ok(Response::Data(data)) => checker.finish_read(ticket, [(request.offset, &data[..])]),
            Ok(Response::Extents(extents)) => {
                checker.finish_read(ticket, list_zero_blocks(request.offset, extents))
            }
            Ok(Response::Done) | Err(_) => checker.finish_read(ticket, []),
        })
    }

    fn send_write(
        &self,
        mut request: Request,
        is_fua: bool,
        payload: Bytes,
        ticket: WriteTicket,
    ) -> PendingOperation {
        request.flags.set(CommandFlags::FUA, is_fua);
        let range = get_range(request.offset, request.length);
        let tracked = self.tracker.clone().map(|tracker| (tracker.begin_write(range), tracker));
        self.send(request, payload, move |checker, result| {
            if let Some((write_id, tracker)) = tracked {
                tracker.finish_write(write_id, result.is_ok());
            }
            let outcome = match result {
                Ok(_) => WriteOutcome::Acknowledged,
                Err(ClientError::Server(
                    ErrorCode::NotPermitted | ErrorCode::Invalid | ErrorCode::NoSpace,
                )) => WriteOutcome::Refused,
                Err(_) => WriteOutcome::Unknown,
            };
            checker.finish_write(ticket, outcome)
        })
    }

    fn send(
        &self,
        request: Request,
        payload: Bytes,
        check: impl FnOnce(&Checker, &Result<Response, ClientError>) -> Result<(), Violation>
        + Send
        + 'static,
    ) -> PendingOperation {
        let (sender, receiver) = oneshot::channel();
        let checker = self.checker.clone();
        self.client.send_with_callback(request, payload, move |result| {
            let _ = sender.send(match check(&checker, &result) {
                Ok(()) => result.map(drop).map_err(OperationError::Client),
                Err(violation) => Err(violation.into()),
            });
        });
        PendingOperation(receiver)
    }
}

fn get_range(offset: u64, length: u32) -> Range<u64> {
    offset..offset + u64::from(length)
}

fn list_zero_blocks(
    mut offset: u64,
    extents: &[Extent],
) -> impl Iterator<Item = (u64, &'static [u8])> {
    extents.iter().flat_map(move |extent| {
        let range = get_range(offset, extent.length);
        offset = range.end;
        let end = if extent.flags.contains(ExtentFlags::ZERO) { range.end } else { range.start };
        let starts = (range.start..end).step_by(ZERO_BLOCK.len());
        starts.map(move |start| (start, &ZERO_BLOCK[..BLOCK_BYTES.min(end - start) as usize]))
    })
}
