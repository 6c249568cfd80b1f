//! Block requests and their results, independent of the protocol that carries them, and the
//! [`BlockDevice`] interface between a protocol's server and the storage below it.

mod device;
mod memory_pool;
mod request;
mod result;
mod write_buffer;

pub use device::{BlockDevice, DeviceInfo, Write, WriteSubmission};
pub use memory_pool::{MemoryAccount, MemoryCharge, MemoryPool};
pub use request::{MAX_DATA_RANGES_QUERY_BYTES, Operation, Query, QueryKind, WriteKind};
pub use result::{BlockError, BlockResult, Completion, Output};
pub use write_buffer::WriteBuffer;
