//! S3's rules for conditions, ranges and listings, shared by the in-memory and on-disk stores.

use std::ops::{Bound, Range};

use snapdisk_store::{ETag, ListPage, ListedObject, PutCondition, RequestError};

pub(crate) const MAX_KEYS_PER_PAGE: usize = 1000;

/// A hash of an object's content, so that equal content repeats an ETag as it does in S3.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ContentHash(pub(crate) u128);

impl ContentHash {
    pub(crate) fn compute(bytes: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_128(bytes))
    }

    pub(crate) fn to_etag(self) -> ETag {
        ETag(format!("{:032x}", self.0))
    }
}

/// `current` is `None` if the key does not exist.
pub(crate) fn check_condition(
    current: Option<ContentHash>,
    condition: &PutCondition,
) -> Result<(), RequestError> {
    let is_met = match condition {
        PutCondition::Always => true,
        PutCondition::IfAbsent => current.is_none(),
        PutCondition::IfMatch(etag) => current.ok_or(RequestError::NotFound)?.to_etag() == *etag,
    };
    if is_met { Ok(()) } else { Err(RequestError::PreconditionFailed) }
}

/// Returns the part of `range` that exists.
pub(crate) fn clamp_range(
    range: Option<Range<u64>>,
    size_bytes: u64,
) -> Result<Range<usize>, RequestError> {
    match range {
        None => Ok(0..size_bytes as usize),
        Some(range) if range.start >= size_bytes || range.is_empty() => {
            Err(RequestError::RangeNotSatisfiable)
        }
        Some(range) => Ok(range.start as usize..range.end.min(size_bytes) as usize),
    }
}

/// Returns the keys from the first that a listing can include.
pub(crate) fn get_listing_bounds<'a>(
    prefix: &'a str,
    start_after: Option<&'a str>,
) -> (Bound<&'a str>, Bound<&'a str>) {
    let start = match start_after {
        Some(key) if key >= prefix => Bound::Excluded(key),
        _ => Bound::Included(prefix),
    };
    (start, Bound::Unbounded)
}

/// `objects` are those within [`get_listing_bounds`], in key order.
pub(crate) fn collect_page<E>(
    objects: impl Iterator<Item = Result<ListedObject, E>>,
    prefix: &str,
    page_size: usize,
) -> Result<ListPage, E> {
    let mut objects = objects
        .take_while(|result| result.as_ref().map_or(true, |object| object.key.starts_with(prefix)));
    Ok(ListPage {
        objects: objects.by_ref().take(page_size).collect::<Result<_, E>>()?,
        is_truncated: objects.next().transpose()?.is_some(),
    })
}

#[derive(Clone, Copy)]
pub(crate) struct ObjectMetadata {
    pub size_bytes: u64,
    pub modified_at_unix_seconds: u64,
}
