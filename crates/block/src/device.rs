//! The interface of a block device.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::OwnedSemaphorePermit;

use crate::memory_pool::{MemoryAccount, MemoryCharge};
use crate::request::{Query, WriteKind};
use crate::result::Completion;
use crate::write_buffer::WriteBuffer;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeviceInfo {
    pub size_bytes: u64,
    pub is_read_only: bool,
}

pub struct Write {
    pub offset: u64,
    pub kind: WriteKind,
    pub payload: Bytes,
    /// The write completes only when it is durable.
    pub is_fua: bool,
    /// From [`WriteBuffer::acquire_permit`].
    pub permit: OwnedSemaphorePermit,
    /// From [`WriteBuffer::account`].
    pub charge: Option<MemoryCharge>,
}

#[must_use]
pub enum WriteSubmission<C> {
    /// The device will call the completion.
    Accepted { last_write_number: u64 },
    /// Returns the arguments, for another attempt.
    PreconditionFailed(Write, C),
}

/// A device that takes requests without blocking, and passes each result to a completion `C`, so
/// that a request needs no task and no boxed future.
///
/// The caller validates each request against [`BlockDevice::get_info`]. Writes are numbered from 1,
/// and take effect in the order of their submission.
#[async_trait]
pub trait BlockDevice<C: Completion>: Send + Sync {
    fn get_info(&self) -> DeviceInfo;

    fn get_write_buffer(&self) -> &WriteBuffer;

    /// Returns the account for the replies to reads, if the device shares a memory limit.
    fn get_read_account(&self) -> Option<&Arc<MemoryAccount>>;

    /// Starts to make all writes durable, which frees their memory.
    fn request_write_back(&self);

    /// Returns 0 before the first write.
    fn get_last_write_number(&self) -> u64;

    /// Submits `write` if `precondition` holds for the last write number. No other write is
    /// submitted between the two steps, so `precondition` must not call the device.
    fn submit_write(
        &self,
        write: Write,
        completion: C,
        precondition: &dyn Fn(u64) -> bool,
    ) -> WriteSubmission<C>;

    /// Completes when every write that was submitted before it is durable.
    fn submit_flush(&self, completion: C);

    /// The result reflects every write that has completed.
    fn submit_query(&self, query: Query, completion: C);

    /// Returns the device's size once it differs from `known_size_bytes`.
    async fn wait_for_resize(&self, known_size_bytes: u64) -> u64;
}
