//! The evidence of damage on a store whose ETags are not digests.

use snapdisk_format::DecodeError;
use snapdisk_store::DamageEvidence::{Proven, Unproven};

use super::*;

#[tokio::test]
async fn damage_is_unproven_until_copy_object_works() {
    let mock = MockStore { has_unique_etags: true, ..Default::default() };
    let (store, mock) = open_store(mock).await;
    store.create_immutable(KEY, CONTENT).await.unwrap();
    for (copy_status, expected) in
        [(Some(501), Unproven), (None, Unproven), (Some(403), Unproven), (Some(200), Proven)]
    {
        mock.lock().copy_status = copy_status;
        let read = store.get_decoded(KEY, |_| Err::<(), _>(DecodeError::ChecksumMismatch));
        assert_eq!(read.await.unwrap().unwrap().damage, Some(expected), "{copy_status:?}");
    }
}
