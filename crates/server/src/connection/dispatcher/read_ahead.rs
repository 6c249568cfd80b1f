//! Reads a client's requests while a move keeps the dispatcher from submitting them.
//!
//! A request in an unread socket can have been sent at any time since the last read. After a slow move,
//! each write could thus be an abandoned one, and also the replacement of any other. One that is read
//! at once has a narrow interval instead.

use std::future::pending;
use std::pin::{Pin, pin};

use futures::future::maybe_done;
use snapdisk_format::VolumeId;
use snapdisk_nbd::Command;
use snapdisk_runtime::Instant;

use super::{Dispatcher, Role, Stop};
use crate::connection::error::ConnectionError;
use crate::connection::in_flight::BackendEnd;
use crate::export::Reservation;

/// The limit on the payloads in a connection's queue, beyond which it reads no write ahead.
const MAX_QUEUED_PAYLOAD_BYTES: usize = 8 << 20;

impl Dispatcher<'_> {
    /// Runs `work`, and queues the client's requests from the completion of `start` until that of `work`.
    /// `resend_time` is that of the request that `work` handles, unless the socket still has it.
    pub(super) async fn read_ahead_during<T>(
        &mut self,
        mut work: Pin<&mut impl Future<Output = T>>,
        start: impl Future<Output = ()>,
        resend_time: Option<Instant>,
    ) -> Result<T, ConnectionError> {
        let Role::VolumeClient { binding, is_read_only: false, .. } = &self.role else {
            return Ok(work.await);
        };
        let volume = binding.volume;
        tokio::select! {
            biased;
            output = &mut work => return Ok(output),
            () = start => {}
        }
        if resend_time.is_some() {
            self.set_queued_resend_time(resend_time);
        }
        Box::pin(self.read_ahead(volume, work)).await
    }

    /// Makes the volume's other connections wait for the first request of the queue.
    pub(super) fn publish_queued_resend_time(&mut self) {
        self.set_queued_resend_time(self.queue.values().next().map(|pending| pending.resend_time));
    }

    fn set_queued_resend_time(&mut self, time: Option<Instant>) {
        if std::mem::replace(&mut self.queued_resend_time, time) != time {
            self.origin.monitor.set_queued_resend_time(time);
        }
    }

    async fn read_ahead<T>(
        &mut self,
        volume: VolumeId,
        work: impl Future<Output = T>,
    ) -> Result<T, ConnectionError> {
        let mut work = pin!(maybe_done(work));
        let mut queued_bytes: usize = self.queue.values().map(|it| it.payload.len()).sum();
        loop {
            let free_bytes = MAX_QUEUED_PAYLOAD_BYTES.saturating_sub(queued_bytes);
            let reservation = tokio::select! {
                biased;
                () = &mut work => break,
                result = self.admit_ahead(volume, free_bytes) => result?,
            };
            // The read of a payload is not cancel-safe.
            let continue_work = async {
                (&mut work).await;
                pending().await
            };
            let mut request = tokio::select! {
                biased;
                result = self.finish_incoming() => result?,
                result = continue_work => result,
            };
            if let Some(Reservation::UntilReply(permit)) = reservation {
                request.slot.set_guard(permit);
            }
            self.context.runtime.mark_coverage("request_read_ahead_in_move");
            request.is_delayed_by_move = true;
            queued_bytes += request.payload.len();
            self.set_queued_resend_time(self.queued_resend_time.or(Some(request.resend_time)));
            self.queue.insert(request.number, request);
        }
        self.origin.monitor.stop_waiting();
        Ok(work.take_output().expect("the loop ends only once the work has completed"))
    }

    /// Waits for the next valid request, and reserves its payload as a forwarder does. Never returns if
    /// that exceeds `free_bytes`, or at the end of the requests, which the next read finds again. Cancel-safe.
    async fn admit_ahead(
        &mut self,
        volume: VolumeId,
        free_bytes: usize,
    ) -> Result<Option<Reservation>, ConnectionError> {
        let read_valid_request = async {
            loop {
                let request = self.read_incoming().await?;
                if self.validate_incoming(&request).await? {
                    return Ok(request);
                }
            }
        };
        match read_valid_request.await {
            Ok(request) if request.command != Command::Write => Ok(None),
            Ok(request) if request.length as usize <= free_bytes => {
                let (budgets, budget) = (&self.context.budgets, &self.origin.budget);
                Ok(Some(budgets.reserve_forwarding_memory(budget, volume, &request).await))
            }
            Err(Stop::Backend(BackendEnd::Failed(error))) => Err(error),
            _ => pending().await,
        }
    }
}
