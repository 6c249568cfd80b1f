//! Conversions between NBD and the protocol-neutral types of `snapdisk-block`.

use snapdisk_block::{
    BlockError, BlockResult, DeviceInfo, Operation, Output, Query, QueryKind, WriteKind,
};

use crate::{Command, ErrorCode, ExportInfo, Request, Response, build_extents};

impl Request {
    /// Returns `None` for DISC and for an unknown command.
    pub fn to_operation(&self) -> Option<Operation> {
        let &Self { command, offset, length, .. } = self;
        let create_write = |kind| Operation::Write { offset, kind, is_fua: self.is_fua() };
        let create_query = |kind| Operation::Query(Query { kind, offset, length });
        Some(match command {
            Command::Write => create_write(WriteKind::Data),
            Command::Trim | Command::WriteZeroes => create_write(WriteKind::Zeros { length }),
            Command::Flush => Operation::Flush,
            Command::Read => create_query(QueryKind::Read),
            Command::Cache => create_query(QueryKind::Prefetch),
            Command::BlockStatus => create_query(QueryKind::DataRanges),
            Command::Disconnect | Command::Unknown(_) => return None,
        })
    }

    /// Converts the result of this request's operation to its reply.
    pub fn convert_result(&self, result: BlockResult) -> Result<Response, ErrorCode> {
        match result {
            Ok(Output::Done) => Ok(Response::Done),
            Ok(Output::Data(data)) => Ok(Response::Data(data)),
            // A BLOCK_STATUS reply may cover less than its request.
            Ok(Output::DataRanges { length, ranges }) => {
                Ok(Response::Extents(build_extents(&Self { length, ..*self }, &ranges)))
            }
            Err(BlockError::Io) => Err(ErrorCode::Io),
            Err(BlockError::ReadOnly) => Err(ErrorCode::NotPermitted),
            Err(BlockError::OutOfRange) => Err(self.get_out_of_range_error()),
        }
    }
}

impl From<DeviceInfo> for ExportInfo {
    fn from(info: DeviceInfo) -> Self {
        Self::new(info.size_bytes, info.is_read_only)
    }
}
