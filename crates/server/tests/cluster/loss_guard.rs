//! How a snapshot's guard compares the ages of its request and of the volume's last loss of writes.

use std::time::Duration;

use async_trait::async_trait;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use snapdisk_api::{
    CatalogError, CreateSnapshotRequest, ErrorCode, MAX_REQUEST_DELAY, RequestContext, RequestId,
};
use snapdisk_catalog::{CreationConfig, Creator, Precondition, UserEdit, WriteLossSource};
use snapdisk_format::ExportToken;
use snapdisk_format::envelope::Record;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::manifest::write_loss::{Committer, WriteLoss, WriteLossId};
use snapdisk_records::{Versioned, read_manifest};
use snapdisk_runtime::Instant;
use snapdisk_server::Server;

use crate::harness::*;

/// An owner that has just committed the manifest, so that its loss has the recorded age.
struct ManifestLossSource;

#[async_trait]
impl WriteLossSource for ManifestLossSource {
    async fn query_last_loss(
        &self,
        manifest: &Versioned<Manifest>,
    ) -> Result<WriteLoss, CatalogError> {
        Ok(manifest.last_write_loss)
    }

    async fn measure_clock_stops(&self, _: Instant) -> Result<Duration, CatalogError> {
        Ok(Duration::ZERO)
    }
}

/// Returns a manifest with a loss of age zero.
async fn create_manifest_with_loss(cluster: &Cluster) -> Versioned<Manifest> {
    let id = cluster.create_volume("v0").await.id;
    let mut manifest = read_manifest(&cluster.store, id).await.unwrap();
    let previous = manifest.value.clone();
    manifest.value.token = ExportToken(!previous.token.0);
    manifest.value.record_write_loss(&previous, Committer::Owner { saves_all_writes: false });
    manifest
}

fn create_creator(cluster: &Cluster) -> Creator {
    Creator::new(cluster.runtime.clone(), cluster.store.clone(), CreationConfig::default())
}

/// Reports whether the guard of an attempt accepts `manifest`.
async fn is_attempt_accepted(
    creator: &Creator,
    manifest: &Versioned<Manifest>,
    request_id: u64,
    age_ms: u64,
) -> bool {
    let age = Duration::from_millis(age_ms);
    let context = RequestContext { age, ..RequestId(request_id).into() };
    let guard = creator.create_loss_guard(&context).unwrap();
    match guard.with_loss_source(ManifestLossSource).check_manifest(manifest).await {
        Err(CatalogError::FailedPrecondition(_)) => false,
        result => result.map(|_| true).unwrap(),
    }
}

/// An owner can acknowledge a write until just before its takeover.
#[test]
fn only_the_age_of_a_loss_bounds_the_age_of_a_request() {
    run_cluster(1, async |cluster| {
        let mut manifest = create_manifest_with_loss(cluster).await;
        let creator = create_creator(cluster);
        assert!(!is_attempt_accepted(&creator, &manifest, 1, 200).await);
        assert!(!is_attempt_accepted(&creator, &manifest, 2, 500).await);
        manifest.value.last_write_loss.add_age(Duration::from_millis(250));
        assert!(is_attempt_accepted(&creator, &manifest, 3, 200).await);
        assert!(!is_attempt_accepted(&creator, &manifest, 4, 500).await);
        manifest.value.last_write_loss.add_age(Duration::from_millis(350));
        assert!(is_attempt_accepted(&creator, &manifest, 5, 500).await);
    });
}

/// A forced attach or detach does not wait for a lease.
#[test]
fn no_lease_proves_that_a_request_follows_the_end_of_an_attachment() {
    run_cluster(1, async |cluster| {
        let mut manifest = create_manifest_with_loss(cluster).await;
        manifest.value.last_write_loss.has_ended_attachment = true;
        assert!(!is_attempt_accepted(&create_creator(cluster), &manifest, 1, 10).await);
    });
}

#[test]
fn retry_accepts_the_loss_that_its_first_attempt_has_accepted() {
    run_cluster(1, async |cluster| {
        let mut manifest = create_manifest_with_loss(cluster).await;
        manifest.value.last_write_loss.add_age(Duration::from_secs(1));
        let creator = create_creator(cluster);
        assert!(is_attempt_accepted(&creator, &manifest, 1, 0).await);
        // The two ages now differ by less than the margin for clock drift.
        cluster.sleep(30.0).await;
        manifest.value.last_write_loss.add_age(Duration::from_secs(30));
        assert!(is_attempt_accepted(&creator, &manifest, 1, 30_000).await);
        assert!(!is_attempt_accepted(&creator, &manifest, 2, 30_000).await);
    });
}

#[test]
fn precondition_has_the_encoding_of_format_version_3() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum EncodedEdit {
        CreateSnapshot { name: String, last_loss: Option<u64>, expected_token: Option<u64> },
    }
    #[derive(Serialize, Deserialize)]
    struct Message<T>(T);
    impl<T: Serialize + DeserializeOwned> Record for Message<T> {
        const MAGIC: [u8; 4] = *b"TEST";
    }
    let new_token = ExportToken(u64::MAX);
    for (precondition, last_loss, expected_token) in [
        (Precondition::None, None, None),
        (Precondition::Token(new_token), None, Some(u64::MAX)),
        (Precondition::LastLoss(WriteLossId::None), Some(0), None),
        (Precondition::LastLoss(WriteLossId::Recorded { new_token }), Some(u64::MAX), None),
    ] {
        let edit = Message(UserEdit::CreateSnapshot {
            name: "a".into(),
            precondition,
            is_temporary: false,
        });
        let encoded =
            Message(EncodedEdit::CreateSnapshot { name: "a".into(), last_loss, expected_token });
        assert_eq!(Message::<EncodedEdit>::decode("", &edit.encode("")).unwrap().0, encoded.0);
        assert_eq!(Message::<UserEdit>::decode("", &encoded.encode("")).unwrap().0, edit.0);
    }
}

#[test]
fn snapshot_succeeds_after_a_failover_that_follows_the_move_of_a_bare_name() {
    run_cluster(3, async |cluster| {
        cluster.create_volume("v0").await;
        cluster.move_volume("v0", 0, 0).await;
        let client = cluster.connect(2, "v0").await;
        client.write(0, create_block(1)).await.unwrap();
        cluster.move_volume("v0", 0, 1).await;
        assert_eq!(client.read(0, BLOCK_BYTES).await.unwrap(), create_block(1));
        cluster.sleep(5.0).await;
        cluster.kill_node(1);
        cluster.sleep(5.0).await;
        let context = RequestContext { age: MAX_REQUEST_DELAY, ..RequestId(1).into() };
        let request = CreateSnapshotRequest { name: "saved".into() };
        let call =
            async |server: Server| server.volumes.create_snapshot(context, "v0", request).await;
        let result = cluster.nodes[0].call(call).await.map(drop).map_err(|error| error.code);
        let is_refused = result == Err(ErrorCode::FailedPrecondition);
        assert!(!is_refused, "the snapshot was refused without a write-back connection");
        result.unwrap();
    });
}
