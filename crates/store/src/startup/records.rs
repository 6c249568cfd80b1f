//! Reads the records that a server needs before it has joined its cluster.

use snapdisk_format::envelope::{Record, get_frame_version};

use super::StartupFailure;
use crate::{DamageEvidence, ETag, Object, RequestError, Store, StoreError};

/// Persistent invalid responses fail the start, since they usually mean a wrong configuration.
const MAX_READ_COUNT: usize = 8;

pub(super) struct StoredRecord<R> {
    /// `None` if the object is missing, or proven to be corrupt.
    pub value: Option<R>,
    pub object: Option<Object>,
}

impl<R> StoredRecord<R> {
    /// Returns the frame version of an intact record.
    pub fn get_version(&self) -> Option<u16> {
        self.value.as_ref().and(self.object.as_ref()).map(|it| get_frame_version(&it.bytes))
    }

    pub fn get_etag(&self) -> Option<&ETag> {
        self.object.as_ref().map(|object| &object.etag)
    }
}

pub(super) async fn read_record<R: Record>(
    store: &Store,
    key: &'static str,
) -> Result<StoredRecord<R>, StartupFailure> {
    let mut read_count = 0;
    let decoded = loop {
        read_count += 1;
        match store.get_decoded(key, |bytes| R::decode(key, bytes)).await {
            Err(StoreError { cause: RequestError::InvalidResponse(_), .. })
                if read_count < MAX_READ_COUNT => {}
            result => break result?,
        }
    };
    let Some(decoded) = decoded else { return Ok(StoredRecord { value: None, object: None }) };
    let value = match decoded.value {
        Ok(value) => Some(value),
        Err(_) if decoded.damage == Some(DamageEvidence::Proven) => None,
        Err(cause) => return Err(StartupFailure::Undecodable { key, cause }),
    };
    Ok(StoredRecord { value, object: Some(decoded.object) })
}
