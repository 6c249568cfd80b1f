//! Listings, and the checks that keep an empty page from hiding objects.

use futures::future::try_join_all;

use super::{MAX_BACKOFF, Request, Store, StoreError, describe_error};
use crate::backend::follow_continuation_tokens;
use crate::request_class::RequestClass;
use crate::sharded::{get_listed_shards, merge_pages};
use crate::{ListPage, ListRequest, ListedObject, RequestError};

impl Store {
    /// Lists one page. No deletion may rest on the absence of a key from it: see
    /// [`Store::list_with_known_key`].
    pub async fn list_page(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, StoreError> {
        // Each response has its own timeout and retries, since a page can take thousands of them.
        let send_request = |shard_index, continuation_token: Option<String>| async move {
            let continuation_token = continuation_token.as_deref();
            let listing = ListRequest { shard_index, prefix, start_after, continuation_token };
            let request = Request::new(RequestClass::List, prefix, 0);
            self.send_with_retries(request, || self.0.backend.list_shard(listing)).await
        };
        let list_shard =
            |index| follow_continuation_tokens(move |token| send_request(index, token));
        let pages = try_join_all(get_listed_shards(prefix, self.0.shards.len()).map(list_shard));
        pages.await.map(merge_pages).map_err(describe_error("LIST", prefix))
    }

    /// Lists every object that exists throughout the call, and possibly others, in key order. It
    /// cannot verify an empty result.
    pub async fn list_all(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<Vec<ListedObject>, StoreError> {
        self.list_range(prefix, start_after, None).await
    }

    /// Like [`Store::list_all`], but stops after the page that reaches `last_key`.
    pub async fn list_range(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        last_key: Option<&str>,
    ) -> Result<Vec<ListedObject>, StoreError> {
        let mut objects: Vec<ListedObject> = Vec::new();
        let mut dropped_key_count = 0;
        loop {
            let cursor = objects.last().map(|last| &*last.key).or(start_after);
            let page = self.list_page(prefix, cursor).await?;
            // Starting one key earlier gives the page a key that it must contain.
            if page.objects.is_empty() && objects.pop().is_some() {
                self.0.runtime.mark_coverage("store_empty_page_repeated");
                // The step doubles, so that a concurrent deletion of n keys costs log2(n) requests.
                objects.truncate(objects.len().saturating_sub(dropped_key_count));
                dropped_key_count = 2 * dropped_key_count + 1;
                continue;
            }
            dropped_key_count = 0;
            objects.extend(page.objects);
            if !page.is_truncated || has_reached(&objects, last_key) {
                return Ok(objects);
            }
        }
    }

    /// Like [`Store::list_all`], for a caller that acts on the absence of keys. The result contains
    /// `known_key`, which is under `prefix`, unless a GET confirms that it does not exist.
    pub async fn list_with_known_key(
        &self,
        prefix: &str,
        known_key: &str,
    ) -> Result<Vec<ListedObject>, StoreError> {
        self.list_range_with_known_key(prefix, None, None, known_key).await
    }

    /// Like [`Store::list_with_known_key`], but a result that reaches `last_key` is also complete.
    pub async fn list_range_with_known_key(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        last_key: Option<&str>,
        known_key: &str,
    ) -> Result<Vec<ListedObject>, StoreError> {
        assert!(known_key.starts_with(prefix) && start_after < Some(known_key));
        let runtime = &self.0.runtime;
        let mut first_omitted_at = None;
        loop {
            let objects = self.list_range(prefix, start_after, last_key).await?;
            if has_reached(&objects, last_key)
                || objects.iter().any(|object| object.key == known_key)
                || self.get(known_key).await?.is_none()
            {
                return Ok(objects);
            }
            runtime.mark_coverage("store_listing_omitted_key");
            let failing_since = *first_omitted_at.get_or_insert(runtime.now());
            if self.2.as_ref().is_some_and(|limit| limit.check_expiry(failing_since, runtime.now()))
            {
                let cause = format!("the listing omits {known_key}, which exists");
                return Err(describe_error("LIST", prefix)(RequestError::InvalidResponse(cause)));
            }
            if self.0.health.admit_warning(runtime.now()) {
                tracing::warn!(prefix, known_key, "a LIST omits an existing key, and is repeated");
            }
            runtime.sleep(runtime.random_duration(MAX_BACKOFF)).await;
        }
    }
}

fn has_reached(objects: &[ListedObject], last_key: Option<&str>) -> bool {
    objects.last().zip(last_key).is_some_and(|(object, last_key)| *object.key >= *last_key)
}
