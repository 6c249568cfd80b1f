//! A bucket with an encrypted tenant, and its backup. It is a fixture of its own, since a master key
//! would encrypt the tenant of the main one.

use std::cell::RefCell;

use super::bucket::{Bucket, open_layout};
use super::content::{FIRST, SECOND, VOLUME_SIZE_BYTES, apply_patches};
use super::writer::{connect_write_back, create_snapshot, write_patches};
use super::{expect_content, run_check, run_on_configured_bucket};
use crate::encryption::use_old_key;
use crate::harness::run_seed;

const FIXTURE_VERSION: &str = "4-encrypted";

/// The last writes are only in the log.
fn write_bucket() -> Bucket {
    let bucket = RefCell::new(None);
    run_seed(1001, 0, 0, use_old_key, async |cluster| {
        open_layout(cluster).await.unwrap();
        cluster.nodes.push(cluster.start_node(0).await);
        cluster.add_tenant("acme").await;
        cluster.add_empty_tenant_volume("acme", "disk", VOLUME_SIZE_BYTES.into()).await;
        let client = connect_write_back(cluster, 0, "disk").await;
        write_patches(&client, FIRST).await;
        create_snapshot(cluster, "disk", "first").await;
        cluster.back_up_all().await;
        write_patches(&client, SECOND).await;
        client.disconnect().await;
        cluster.sleep(1.0).await;
        cluster.kill_node(0);
        bucket.replace(Some(Bucket::download(cluster).await));
    });
    bucket.into_inner().unwrap()
}

fn verify_bucket(bucket: &Bucket) {
    run_on_configured_bucket(bucket, use_old_key, async |cluster| {
        assert_eq!(run_check(cluster).await.problems, []);
        expect_content(cluster, "disk@first", &apply_patches(&[FIRST])).await;
        expect_content(cluster, "disk", &apply_patches(&[FIRST, SECOND])).await;
        cluster.restore_as(1, "disk", "copy").await;
        expect_content(cluster, "copy", &apply_patches(&[FIRST])).await;
    });
}

#[test]
fn encrypted_fixture_and_bucket_of_this_release_are_read() {
    verify_bucket(&write_bucket());
    verify_bucket(&Bucket::load_fixture(FIXTURE_VERSION));
}

#[test]
#[ignore = "adds the fixture to the source tree"]
fn save_encrypted_fixture() {
    write_bucket().save_fixture(FIXTURE_VERSION);
}
