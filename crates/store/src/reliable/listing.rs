//! Listings, and the checks that keep a falsely empty page from hiding objects.
//!
//! A store or a proxy can answer a LIST with a well-formed empty page although keys exist. So an empty
//! page counts only if a second LIST, with a shorter prefix, returns the key that follows the prefix.
//! That prefix covers one top-level directory and its end marker, so the correct response is never
//! empty, and reaches neither foreign keys nor the delete markers of another directory.

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::try_join_all;
use snapdisk_runtime::Instant;

use super::{MAX_BACKOFF, Request, Store, StoreError, describe_error};
use crate::backend::follow_continuation_tokens;
use crate::listing::{CompleteListing, EmptyPages, UnverifiedListing};
use crate::request_class::RequestClass;
use crate::sharded::{get_listed_shards, merge_pages};
use crate::{ListPage, ListRequest, ListedObject, PutCondition, RequestError};

/// Sorts after every other key of the format.
const END_MARKER_PREFIX: &str = "~end-";
/// Follows the name of a top-level directory. '0' is the character after '/'.
const DIRECTORY_END_MARKER_INFIX: &str = "0end-";

impl Store {
    /// Lists one page, which omits no object up to its last key, or none at all if it is the final page.
    pub async fn list_page(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, StoreError> {
        self.list_merged_page(prefix, start_after, EmptyPages::Verify).await
    }

    /// An empty result costs a second round trip.
    pub async fn list_all(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<CompleteListing, StoreError> {
        self.list_pages(prefix, start_after, None, EmptyPages::Verify).await.map(CompleteListing)
    }

    /// For a caller that an omitted object only delays. Stops after the page that reaches `last_key`.
    pub async fn list_unverified(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        last_key: Option<&str>,
    ) -> Result<UnverifiedListing, StoreError> {
        let objects = self.list_pages(prefix, start_after, last_key, EmptyPages::Trust).await?;
        Ok(UnverifiedListing(objects))
    }

    /// Like [`Store::list_all`], but also detects a page that is not empty and omits `known_key`, which
    /// is under `prefix`. The result contains that key unless a GET confirms that it does not exist.
    pub async fn list_with_known_key(
        &self,
        prefix: &str,
        known_key: &str,
    ) -> Result<CompleteListing, StoreError> {
        self.list_range_with_known_key(prefix, None, None, known_key).await
    }

    /// Like [`Store::list_with_known_key`], but stops after the page that reaches `last_key`.
    pub async fn list_range_with_known_key(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        last_key: Option<&str>,
        known_key: &str,
    ) -> Result<CompleteListing, StoreError> {
        assert!(known_key.starts_with(prefix) && start_after < Some(known_key));
        let mut failing_since = None;
        loop {
            let objects =
                self.list_pages(prefix, start_after, last_key, EmptyPages::Verify).await?;
            if has_reached(&objects, last_key)
                || objects.iter().any(|object| object.key == known_key)
                || self.get(known_key).await?.is_none()
            {
                return Ok(CompleteListing(objects));
            }
            self.wait_after_omission(prefix, known_key, &mut failing_since).await?;
        }
    }

    async fn list_pages(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        last_key: Option<&str>,
        empty_pages: EmptyPages,
    ) -> Result<Vec<ListedObject>, StoreError> {
        let mut objects: Vec<ListedObject> = Vec::new();
        loop {
            let cursor = objects.last().map(|last| &*last.key).or(start_after);
            let page = self.list_merged_page(prefix, cursor, empty_pages).await?;
            objects.extend(page.objects);
            if !page.is_truncated || has_reached(&objects, last_key) {
                return Ok(objects);
            }
        }
    }

    pub(crate) async fn list_merged_page(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        empty_pages: EmptyPages,
    ) -> Result<ListPage, StoreError> {
        let list_shard = |shard_index| async move {
            let request = ListRequest { shard_index, prefix, start_after, ..Default::default() };
            let mut failing_since = None;
            loop {
                let page = self.list_shard_page(request).await?;
                if !page.objects.is_empty() || empty_pages == EmptyPages::Trust {
                    return Ok(page);
                }
                let Some(omitted_key) = Box::pin(self.find_omitted_key(request)).await? else {
                    return Ok(page);
                };
                self.0.runtime.mark_coverage("store_empty_page_repeated");
                self.wait_after_omission(prefix, &omitted_key, &mut failing_since).await?;
            }
        };
        let shard_indexes = get_listed_shards(&*self.0.backend, prefix);
        try_join_all(shard_indexes.map(list_shard)).await.map(merge_pages)
    }

    async fn list_shard_page(&self, listing: ListRequest<'_>) -> Result<ListPage, StoreError> {
        // Each response has its own timeout and retries, since a page can take thousands of them.
        let send_request = |continuation_token: Option<String>| async move {
            let listing =
                ListRequest { continuation_token: continuation_token.as_deref(), ..listing };
            // The key selects the shard whose health the request affects.
            let key = Some(listing.prefix).filter(|it| it.contains('/')).or(listing.start_after);
            let request = Request::new(RequestClass::List, key.unwrap_or_default(), 0);
            self.send_with_retries(request, || self.0.backend.list_shard(listing)).await
        };
        let page = follow_continuation_tokens(send_request).await;
        page.map_err(describe_error("LIST", listing.prefix))
    }

    /// Returns `None` if the empty response to `request` is proven correct.
    async fn find_omitted_key(
        &self,
        request: ListRequest<'_>,
    ) -> Result<Option<String>, StoreError> {
        let start_after = request.start_after.unwrap_or_default().max(request.prefix);
        let successors =
            ListRequest { start_after: Some(start_after), max_key_count: Some(1), ..request };
        let find_successor = |prefix| {
            let page = self.list_shard_page(ListRequest { prefix, ..successors });
            page.map_ok(|page| page.objects.into_iter().next())
        };
        let directory = start_after.split_once('/').map(|(directory, _)| directory);
        let mut directory = directory.filter(|it| request.prefix.starts_with(&format!("{it}/")));
        let mut successor = find_successor(directory.unwrap_or_default()).await?;
        // A reader cannot create the directory's marker, but every release has created the shard's.
        if successor.is_none() && self.0.config.is_read_only && directory.take().is_some() {
            successor = find_successor("").await?;
        }
        match successor {
            Some(next) => Ok(Some(next.key).filter(|key| key.starts_with(request.prefix))),
            None => self.create_end_marker(directory, request.shard_index).await.map(Some),
        }
    }

    /// Returns the marker's key. A rejection fails the PUT like the listing that it belongs to.
    async fn create_end_marker(
        &self,
        directory: Option<&str>,
        shard_index: usize,
    ) -> Result<String, StoreError> {
        let prefix = directory
            .map_or(END_MARKER_PREFIX.to_owned(), |it| format!("{it}{DIRECTORY_END_MARKER_INFIX}"));
        let key = (0u64..)
            .map(|number| format!("{prefix}{number}"))
            .find(|key| self.get_shard_index(key) == shard_index)
            .expect("the hash of the keys reaches every shard");
        let request = Request::new(RequestClass::classify_put(&key), &key, 0);
        let send = || self.0.backend.put(&key, Bytes::new(), PutCondition::Always);
        let response = self.send_with_retries(Request { is_part_of_write: false, ..request }, send);
        response.await.map_err(describe_error("PUT", &key))?;
        Ok(key)
    }

    /// The first repetition is immediate, since `omitted_key` may have been created after the LIST.
    async fn wait_after_omission(
        &self,
        prefix: &str,
        omitted_key: &str,
        failing_since: &mut Option<Instant>,
    ) -> Result<(), StoreError> {
        let (runtime, now) = (&self.0.runtime, self.0.runtime.now());
        let Some(failing_since) = *failing_since else {
            *failing_since = Some(now);
            return Ok(());
        };
        runtime.mark_coverage("store_listing_omitted_key");
        if self.1.retry_limit.as_ref().is_some_and(|limit| limit.check_expiry(failing_since, now)) {
            let cause = format!("the listing omits {omitted_key}, which exists");
            return Err(describe_error("LIST", prefix)(RequestError::InvalidResponse(cause)));
        }
        if self.0.health.admit_warning(now) {
            tracing::warn!(prefix, omitted_key, "a LIST omits an existing key, and is repeated");
        }
        runtime.sleep(runtime.random_duration(MAX_BACKOFF)).await;
        Ok(())
    }
}

fn has_reached(objects: &[ListedObject], last_key: Option<&str>) -> bool {
    objects.last().zip(last_key).is_some_and(|(object, last_key)| *object.key >= *last_key)
}
