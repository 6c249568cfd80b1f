//! Records on a store that verifies no checksum.

use super::*;

const RECORD_KEY: &str = "volumes/0000000000000001/manifest";

fn is_staged_record(key: &str) -> bool {
    key.starts_with("store/uploads/") && key.ends_with(RECORD_KEY)
}

#[tokio::test]
async fn interrupted_writer_leaves_no_damaged_upload() {
    for (etag_salt, is_replacement) in [("", false), ("", true), ("salt", false), ("salt", true)] {
        let (store, mock) = open_store(MockStore { etag_salt, ..Default::default() }).await;
        if is_replacement {
            store.compare_and_swap(RECORD_KEY, None, "first".into()).await.unwrap();
        }
        let etag = store.get(RECORD_KEY).await.unwrap().map(|object| object.etag);
        interrupt_damaged_swap(&store, &mock, RECORD_KEY, etag.as_ref(), CONTENT).await;

        let object = store.get(RECORD_KEY).await.unwrap().unwrap();
        assert!(object.bytes == CONTENT, "a read returned a damaged upload");
        assert!(
            mock.lock().objects[RECORD_KEY] == CONTENT,
            "a damaged upload remains in the store"
        );
        let outcome = store.compare_and_swap(RECORD_KEY, Some(&object.etag), "next".into()).await;
        assert!(matches!(outcome, Ok(PutOutcome::Applied(_))), "{outcome:?}");
    }
}

#[tokio::test]
async fn damaged_staged_upload_is_never_restored() {
    let (store, mock) = open_store(MockStore::default()).await;
    interrupt_damaged_swap(&store, &mock, RECORD_KEY, None, CONTENT).await;
    let staged_key = mock.lock().uploaded_keys.iter().find(|key| is_staged_record(key)).cloned();
    let staged_key = staged_key.unwrap();
    mock.lock().objects.insert(staged_key.clone(), "decayed".into());
    let error = store.get(RECORD_KEY).await.unwrap_err();
    assert!(error.to_string().contains(&staged_key), "{error}");
    mock.lock().objects.remove(&staged_key);
    assert_eq!(store.get(RECORD_KEY).await.unwrap().unwrap().bytes, "damaged");
}

#[tokio::test]
async fn record_is_staged_only_without_any_checksum_and_only_during_its_upload() {
    for (is_checksum_enforced, is_content_md5_enforced, expected_count) in
        [(true, false, 0), (false, true, 0), (false, false, 2)]
    {
        let mock =
            MockStore { is_checksum_enforced, is_content_md5_enforced, ..Default::default() };
        let (store, mock) = open_store(mock).await;
        store.compare_and_swap(RECORD_KEY, None, CONTENT).await.unwrap();
        let outcome = store.compare_and_swap(RECORD_KEY, None, "other".into()).await.unwrap();
        assert!(matches!(outcome, PutOutcome::Superseded(_)), "{outcome:?}");
        let count = mock.lock().uploaded_keys.iter().filter(|key| is_staged_record(key)).count();
        assert_eq!(count, expected_count);
        wait_until(|| !mock.lock().objects.keys().any(|key| is_staged_record(key))).await;
    }
}
