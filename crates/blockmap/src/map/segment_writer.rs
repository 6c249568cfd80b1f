//! Appends blocks and pages to new segments, and uploads those concurrently.

use std::sync::Arc;

use futures::future::try_join_all;
use snapdisk_format::block::{MAX_STORED_BLOCK_LENGTH, ObjectBuilder};
use snapdisk_format::page::Page;
use snapdisk_format::{Location, ObjectId, SegmentId};
use snapdisk_records::ObjectError;
use snapdisk_runtime::{FairPermit, Task};

use crate::object_cache::ObjectCache;

struct OpenSegment {
    id: SegmentId,
    builder: ObjectBuilder,
    reservation: FairPermit,
}

/// Allocates no segment until something is appended. Dropping it cancels its uploads.
pub(super) struct SegmentWriter<'a> {
    object_cache: &'a ObjectCache,
    allocate_segment: &'a (dyn Fn() -> SegmentId + Sync),
    /// An estimate of the bytes that are in no upload yet, which sizes the next segment's buffer.
    remaining_bytes: u64,
    open_segment: Option<OpenSegment>,
    uploads: Vec<Task<Result<(), ObjectError>>>,
}

impl<'a> SegmentWriter<'a> {
    pub(super) fn new(
        object_cache: &'a ObjectCache,
        allocate_segment: &'a (dyn Fn() -> SegmentId + Sync),
        estimated_bytes: u64,
    ) -> Self {
        let remaining_bytes = estimated_bytes;
        Self {
            object_cache,
            allocate_segment,
            remaining_bytes,
            open_segment: None,
            uploads: Vec::new(),
        }
    }

    /// Returns a segment that has space for one more block.
    pub(super) async fn get_block_builder(&mut self) -> &mut ObjectBuilder {
        self.get_builder(self.object_cache.get_config().segment_bytes).await
    }

    /// Appends a page, and caches it in its decoded form.
    pub(super) async fn append_page<P: Page + Send + Sync + 'static>(
        &mut self,
        page: P,
    ) -> Location {
        let location = page.append_to(self.get_builder(self.get_length_limit()).await);
        self.object_cache.cache_page(location, Arc::new(page));
        location
    }

    /// Returns once all uploads are confirmed.
    pub(super) async fn finish(mut self) -> Result<(), ObjectError> {
        self.start_upload();
        try_join_all(self.uploads).await.map(drop)
    }

    /// Pages may exceed the segment size, because a separate segment for them would cost a PUT.
    fn get_length_limit(&self) -> u64 {
        self.object_cache.get_config().segment_bytes * 5 / 4
    }

    async fn get_builder(&mut self, length_limit: u64) -> &mut ObjectBuilder {
        let is_full = |open: &OpenSegment| u64::from(open.builder.get_length()) >= length_limit;
        if self.open_segment.as_ref().is_some_and(is_full) {
            self.start_upload();
        }
        let open_segment = match self.open_segment.take() {
            Some(open_segment) => open_segment,
            None => self.create_segment().await,
        };
        &mut self.open_segment.insert(open_segment).builder
    }

    async fn create_segment(&self) -> OpenSegment {
        // Once the estimate is exhausted, it says nothing about the rest.
        let length = match self.remaining_bytes {
            0 => self.get_length_limit(),
            remaining_bytes => remaining_bytes.min(self.get_length_limit()),
        } + MAX_STORED_BLOCK_LENGTH as u64;
        let id = (self.allocate_segment)();
        let reservation = self.object_cache.reserve_segment(id.volume, length).await;
        let is_compressing = self.object_cache.get_config().is_compression_enabled;
        let builder = ObjectBuilder::new(ObjectId::Segment(id), length as usize, is_compressing);
        OpenSegment { id, builder, reservation }
    }

    fn start_upload(&mut self) {
        let Some(OpenSegment { id, builder, reservation }) = self.open_segment.take() else {
            return;
        };
        self.remaining_bytes = self.remaining_bytes.saturating_sub(builder.get_length().into());
        let object_cache = self.object_cache.clone();
        self.uploads.push(self.object_cache.get_runtime().spawn(async move {
            let _reservation = reservation;
            object_cache.pace_transfer(builder.get_length()).await;
            object_cache.upload_segment(id, builder.finish()).await
        }));
    }
}
