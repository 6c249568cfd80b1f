//! The completion of this crate's block requests.

use snapdisk_block::{BlockResult, Completion};
use snapdisk_nbd::{ReplySlot, Request};

pub(crate) enum ClientReply {
    Connection {
        request: Request,
        slot: ReplySlot,
    },
    /// For a request from within this process. It may run while the device is locked.
    Callback(Box<dyn FnOnce(BlockResult) + Send>),
}

impl ClientReply {
    pub fn from_callback(callback: impl FnOnce(BlockResult) + Send + 'static) -> Self {
        Self::Callback(Box::new(callback))
    }
}

impl Completion for ClientReply {
    fn complete(self, result: BlockResult) {
        match self {
            Self::Connection { request, slot } => slot.send(request.convert_result(result)),
            Self::Callback(callback) => callback(result),
        }
    }
}
