//! Which uploads are staged, and how an object names its staged upload.

use object_store::Attribute;

use crate::PutCondition;
use crate::request_class::RequestClass;
use crate::startup::probe::PROBES_PREFIX;

/// An extension of a request, which adds the identifier of its staged upload as user metadata.
#[derive(Clone)]
pub(super) struct StagedUploadId(pub String);

/// Selects the conditional PUTs that are staged. Nothing references an unconfirmed segment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StagingPolicy {
    Never,
    /// ETags are MD5 digests, so a seal recognizes and replaces an unconfirmed log entry.
    Records,
    RecordsAndEntries,
}

impl StagingPolicy {
    pub fn includes_upload(self, key: &str, bytes: &[u8], condition: &PutCondition) -> bool {
        self != Self::Never
            && *condition != PutCondition::Always
            && !bytes.is_empty()
            && !key.starts_with(PROBES_PREFIX)
            && match RequestClass::classify_put(key) {
                RequestClass::SegmentWrite => false,
                RequestClass::LogEntryWrite => self == Self::RecordsAndEntries,
                _ => true,
            }
    }
}

pub(super) fn get_staging_attribute() -> Attribute {
    Attribute::Metadata("snapdisk-staged-upload".into())
}
