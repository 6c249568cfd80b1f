//! Tenants: quotas, filtered lists and usage.

mod name_reuse;

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{OptionFuture, join_all};
use snapdisk_api::*;
use snapdisk_catalog::tenants::{QuotaLedger, QuotaRequest};
use snapdisk_catalog::{Edit, UserEdit};
use snapdisk_format::VolumeId;
use snapdisk_format::catalog::IndexEntry;
use snapdisk_format::manifest::Manifest;
use snapdisk_server::Server;
use snapdisk_store::{Operation, PutCondition, StoreBackend};

use crate::damaged_manifests::Damage;
use crate::harness::*;

const MIB: u64 = 1 << 20;

/// A request to change one volume, with a fixed identifier.
#[derive(Clone, Debug)]
enum Change {
    Create(u64),
    Fork(&'static str),
    Resize(u64),
    Snapshot(&'static str),
    Restore(&'static str),
    SetLabels(&'static str),
    Delete,
}

impl Change {
    async fn execute(self, server: Server, id: RequestId, name: String) -> Result<(), ApiError> {
        let (volumes, tenant) = (&server.volumes, Some("acme".to_owned()));
        let labels = parse_labels(["state=new"]).unwrap();
        match self {
            Self::Create(size_bytes) => {
                let request =
                    CreateVolumeRequest { name, size_bytes, tenant, labels, ..Default::default() };
                let is_temporary = parse_import_name(&request.name).is_some();
                volumes.create_volume_with(id, request, is_temporary).await.map(drop)
            }
            Self::Fork(source) => {
                let (source, snapshot) = split_snapshot_name(source);
                let snapshot = snapshot.map(str::to_owned);
                let request =
                    ForkVolumeRequest { name, snapshot, tenant, labels, ..Default::default() };
                volumes.fork_volume(id, source, request).await.map(drop)
            }
            Self::Resize(size_bytes) => {
                volumes.resize_volume(id, &name, ResizeVolumeRequest { size_bytes }).await.map(drop)
            }
            Self::Snapshot(snapshot) => {
                let request = CreateSnapshotRequest { name: snapshot.into() };
                volumes.create_snapshot(id, &name, request).await.map(drop)
            }
            Self::Restore(snapshot) => {
                let request = RestoreVolumeRequest { snapshot: snapshot.into(), force: true };
                volumes.restore_volume(id, &name, request).await.map(drop)
            }
            Self::SetLabels(labels) => {
                let labels = parse_labels([labels]).unwrap();
                let request = UpdateVolumeRequest { labels, ..Default::default() };
                volumes.update_volume(id, &name, request).await.map(drop)
            }
            Self::Delete => {
                let request = DeleteVolumeRequest { with_snapshots: true, force: true };
                volumes.delete_volume(id, &name, request).await
            }
        }
    }
}

impl Cluster {
    fn draw_request_id(&self) -> RequestId {
        RequestId(self.runtime.random_u64())
    }

    async fn create_tenant(&self, max_volumes: u64, max_size_bytes: u64) {
        let (max_volumes, max_size_bytes) = (Some(max_volumes), Some(max_size_bytes));
        let request = CreateTenantRequest { name: "acme".into(), max_volumes, max_size_bytes };
        let id = self.draw_request_id();
        self.nodes[0]
            .call(async move |it| it.tenants.create_tenant(id, request).await)
            .await
            .unwrap();
    }

    async fn show_tenant(&self) -> TenantInfo {
        self.nodes[0].call(async |it| it.tenants.get_tenant("acme").await).await.unwrap()
    }

    async fn send_change(&self, index: usize, name: &str, change: Change) -> Result<(), ApiError> {
        let id = self.draw_request_id();
        self.nodes[index].call(|server| change.execute(server, id, name.to_owned())).await
    }

    async fn expect_change(&self, name: &str, change: Change) {
        self.send_change(0, name, change).await.unwrap();
    }

    async fn expect_quota_refusal(&self, name: &str, change: Change) {
        let error = self.send_change(0, name, change).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::LimitExceeded, "{error}");
        assert!(error.message.contains("quota of tenant acme"), "{error}");
    }

    async fn list_filtered_names(
        &self,
        tenant: Option<&str>,
        label: Option<&str>,
        prefix: &str,
    ) -> Vec<String> {
        let (tenant, labels) = (tenant.map(str::to_owned), parse_labels(label).unwrap());
        let filter = VolumeFilter { tenant, labels, name_prefix: prefix.to_owned() };
        let list = async move |server: Server| {
            server.lister.list_selected_volumes(&PageRequest::default(), &filter, |_| true).await
        };
        self.nodes[0].call(list).await.unwrap().items.into_iter().map(|it| it.name).collect()
    }

    async fn collect_all_garbage(&self) {
        let request = GcRequest { volume: None, dry_run: false };
        self.nodes[0].call(async |it| it.jobs.run_gc(request, &|_| ()).await).await.unwrap();
    }
}

#[test]
fn concurrent_creations_fill_the_quota_exactly() {
    run_cluster(3, async |cluster| {
        cluster.create_tenant(10, 0).await;
        let cluster = &*cluster;
        // Each name has two competitors, whose loser must not use a slot.
        let create = async |number: usize| {
            cluster.send_change(number % 3, &format!("v{}", number / 2), Change::Create(MIB)).await
        };
        let results = join_all((0..60).map(create)).await;
        assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 10, "{results:?}");
        let names = cluster.list_filtered_names(Some("acme"), None, "").await;
        assert_eq!((names.len(), cluster.show_tenant().await.volume_count), (10, 10));
        assert_eq!(cluster.objects.list_objects("tenant-index/").len(), 10);
        cluster.expect_quota_refusal("next", Change::Create(MIB)).await;
        cluster.send_change(1, &names[0], Change::Delete).await.unwrap();
        cluster.expect_change("next", Change::Create(MIB)).await;
    });
}

#[test]
fn size_quota_refuses_each_kind_of_growth_and_no_write() {
    run_cluster(2, async |cluster| {
        cluster.create_tenant(0, 4 * MIB).await;
        for change in [
            Change::Create(MIB),
            Change::Snapshot("small"),
            Change::Resize(3 * MIB),
            Change::Snapshot("large"),
            Change::Restore("small"),
        ] {
            cluster.expect_change("a", change).await;
        }
        cluster.expect_change("b", Change::Create(2 * MIB)).await;
        cluster.expect_quota_refusal("a", Change::Restore("large")).await;
        cluster.expect_quota_refusal("a", Change::Resize(2 * MIB + 512)).await;
        cluster.expect_quota_refusal("c", Change::Fork("b")).await;
        cluster.expect_quota_refusal("c", Change::Fork("a@large")).await;
        // An import of the last byte needs its temporary volume and the fork of that.
        const STAGING: &str = "c.snapdisk-incomplete-import";
        cluster.expect_quota_refusal(STAGING, Change::Create(2 * MIB)).await;
        cluster.expect_change(STAGING, Change::Create(MIB)).await;
        cluster.expect_change("c", Change::Fork(STAGING)).await;
        assert_eq!(cluster.show_tenant().await.provisioned_bytes, 4 * MIB);

        let request = UpdateTenantRequest { max_size_bytes: Some(MIB), ..Default::default() };
        let update =
            async |it: Server| it.tenants.update_tenant(RequestId(1), "acme", request).await;
        cluster.nodes[1].call(update).await.unwrap();
        cluster.connect(0, "b").await.write(0, create_block(1)).await.unwrap();
        cluster.expect_change("a", Change::Restore("small")).await;
        let delete = async || {
            let id = cluster.draw_request_id();
            cluster.nodes[1].call(async move |it| it.tenants.delete_tenant(id, "acme").await).await
        };
        for name in ["a", "b", "c", STAGING] {
            assert_eq!(delete().await.unwrap_err().code, ErrorCode::FailedPrecondition);
            cluster.expect_change(name, Change::Delete).await;
        }
        delete().await.unwrap();
        let error = cluster.send_change(0, "d", Change::Create(MIB)).await.unwrap_err();
        assert_eq!(error.message, "tenant acme does not exist");
    });
}

/// The server crashes in each round trip of the request in turn, and no client repeats it.
fn check_crash_at_each_step(name: &'static str, change: &Change) {
    for delay_ms in (25..1000).step_by(50) {
        run_seed(
            delay_ms,
            2,
            0,
            |_| {},
            async |cluster| {
                cluster.create_tenant(2, 4 * MIB).await;
                cluster.expect_change("a", Change::Create(MIB)).await;
                let request = change.clone().execute(
                    cluster.nodes[1].server.clone(),
                    RequestId(1),
                    name.into(),
                );
                cluster.nodes[1]
                    .process
                    .get_runtime()
                    .spawn_detached(async { drop(request.await) });
                cluster.runtime.sleep(Duration::from_millis(delay_ms)).await;
                cluster.kill_node(1);
                cluster.sleep(1.0).await;

                let mut volumes = Vec::new();
                for name in ["a", "b"] {
                    volumes.extend(snapdisk_catalog::find_volume(&cluster.store, name).await.ok());
                }
                for value in [None, Some("new"), Some("old")] {
                    let selected = volumes
                        .iter()
                        .filter(|it| value.is_none_or(|value| it.labels["state"].value == value));
                    let expected: Vec<_> = selected.map(|it| it.name.clone()).collect();
                    let label = value.map(|value| format!("state={value}"));
                    let tenant = label.is_none().then_some("acme");
                    assert_eq!(
                        cluster.list_filtered_names(tenant, label.as_deref(), "").await,
                        expected
                    );
                }
                let used_bytes: u64 = volumes.iter().map(|volume| volume.size_bytes).sum();
                assert_eq!(cluster.show_tenant().await.provisioned_bytes, used_bytes);
                if volumes.len() < 2 {
                    cluster
                        .expect_quota_refusal("c", Change::Create(4 * MIB - used_bytes + 512))
                        .await;
                    cluster.expect_change("c", Change::Create(4 * MIB - used_bytes)).await;
                }
                cluster.expect_quota_refusal("d", Change::Create(512)).await;

                for name in cluster.list_filtered_names(None, None, "").await {
                    cluster.expect_change(&name, Change::Delete).await;
                }
                cluster.collect_all_garbage().await;
                let objects = cluster.objects.list_objects("").into_iter();
                let keys: Vec<_> = objects.map(|object| object.key).collect();
                let is_garbage =
                    |key: &&String| key.contains("labels/") || key.contains("tenant-index/");
                assert_eq!(keys.iter().find(is_garbage), None, "after a crash at {delay_ms} ms");
            },
        );
    }
}

#[test]
fn crash_of_a_creation_leaves_exact_quota_and_lists() {
    check_crash_at_each_step("b", &Change::Create(MIB));
}

#[test]
fn crash_of_a_fork_leaves_exact_quota_and_lists() {
    check_crash_at_each_step("b", &Change::Fork("a"));
}

#[test]
fn crash_of_a_resize_leaves_exact_quota_and_lists() {
    check_crash_at_each_step("a", &Change::Resize(3 * MIB));
}

#[test]
fn crash_of_a_deletion_leaves_exact_quota_and_lists() {
    check_crash_at_each_step("a", &Change::Delete);
}

#[test]
fn crash_of_a_label_change_leaves_exact_quota_and_lists() {
    check_crash_at_each_step("a", &Change::SetLabels("state=old"));
}

#[test]
fn late_attempts_of_a_tenants_requests_change_nothing() {
    run_cluster(1, async |cluster| {
        let create = async |id| {
            let request = CreateTenantRequest { name: "acme".into(), ..Default::default() };
            let call =
                async move |it: Server| it.tenants.create_tenant(RequestId(id), request).await;
            cluster.nodes[0].call(call).await.map(drop).map_err(|error| error.code)
        };
        let delete = async |id| {
            let call =
                async move |it: Server| it.tenants.delete_tenant(RequestId(id), "acme").await;
            cluster.nodes[0].call(call).await.map_err(|error| error.code)
        };
        assert_eq!([create(1).await, create(1).await], [Ok(()), Ok(())]);
        assert_eq!(create(2).await, Err(ErrorCode::AlreadyExists));
        cluster.expect_change("a", Change::Create(MIB)).await;
        assert_eq!(delete(3).await, Err(ErrorCode::FailedPrecondition));
        cluster.expect_change("a", Change::Delete).await;
        assert_eq!(delete(3).await, Err(ErrorCode::FailedPrecondition));
        assert_eq!(delete(4).await, Ok(()));
        assert_eq!(create(2).await, Err(ErrorCode::FailedPrecondition));
        assert_eq!([create(5).await, delete(4).await], [Ok(()), Ok(())]);
        assert_eq!(cluster.show_tenant().await.volume_count, 0);
    });
}

/// Two requests each add the last permitted label, and change other settings.
#[test]
fn refused_update_of_labels_changes_no_setting() {
    for is_owned in [false, true] {
        run_cluster(2, async |cluster| {
            cluster.create_volume("a").await;
            let _client = OptionFuture::from(is_owned.then(|| cluster.connect(0, "a"))).await;
            let update_volume = |index: usize, request| {
                let id = cluster.draw_request_id();
                let call = async move |it: Server| it.volumes.update_volume(id, "a", request).await;
                cluster.nodes[index].call(call)
            };
            let labels = (1..MAX_LABEL_COUNT).map(|it| (format!("k{it}"), "v".into())).collect();
            update_volume(0, UpdateVolumeRequest { labels, ..Default::default() }).await.unwrap();
            let requests = [
                UpdateVolumeRequest {
                    labels: parse_labels(["first=v"]).unwrap(),
                    durability: Some(DurabilityClass::Replicated),
                    ..Default::default()
                },
                UpdateVolumeRequest {
                    labels: parse_labels(["second=v"]).unwrap(),
                    max_iops: Some(100),
                    ..Default::default()
                },
            ];
            let results = join_all((0..).zip(requests).map(|it| update_volume(it.0, it.1))).await;
            let errors = Vec::from_iter(results.iter().filter_map(|it| it.as_ref().err()));
            assert!(
                matches!(errors[..], [it] if it.code == ErrorCode::LimitExceeded),
                "{errors:?}"
            );
            let call = async |it: Server| it.volumes.get_volume("a").await;
            let volume = cluster.nodes[0].call(call).await.unwrap();
            let are_applied = [results[0].is_ok(), results[1].is_ok()];
            let is_replicated = volume.durability == DurabilityClass::Replicated;
            assert_eq!([is_replicated, volume.max_iops.is_some()], are_applied);
            assert_eq!(["first", "second"].map(|key| volume.labels.contains_key(key)), are_applied);
        });
    }
}

/// Stores the reservation of a deletion for each of `volumes`, as an attempt does that then fails.
async fn abandon_deletions(cluster: &Cluster, volumes: &[Manifest]) {
    let ledger = QuotaLedger::new(cluster.runtime.clone(), cluster.store.clone());
    let reserve = async |(index, manifest)| {
        let deletion = UserEdit::Delete { with_snapshots: true, force: true };
        let request = QuotaRequest::for_edit(manifest, &Edit::User(RequestId(index), deletion));
        ledger.decide_request(request.unwrap().unwrap()).await.unwrap();
    };
    join_all((1..).zip(volumes).map(reserve)).await;
}

#[test]
fn abandoned_requests_to_a_volume_do_not_block_later_ones() {
    run_cluster(2, async |cluster| {
        cluster.create_tenant(0, 0).await;
        cluster.expect_change("a", Change::Create(MIB)).await;
        abandon_deletions(cluster, &vec![cluster.read_manifest("a").await; 1000]).await;
        cluster.expect_change("a", Change::Resize(2 * MIB)).await;
        // The oldest request has been cancelled, and cannot take effect without its reservation.
        let repeat = |server| Change::Delete.execute(server, RequestId(1), "a".into());
        let error = cluster.nodes[0].call(repeat).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::FailedPrecondition);
        cluster.expect_change("a", Change::Delete).await;
        assert_eq!(cluster.show_tenant().await.volume_count, 0);
    });
}

#[test]
fn abandoned_requests_to_other_volumes_do_not_block_a_creation() {
    let stop_listings = |config: &mut snapdisk_server::ServerConfig| {
        config.maintenance.scan_interval = Duration::from_secs(3600);
    };
    run_seed(0, 1, 0, stop_listings, async |cluster| {
        cluster.create_tenant(0, 0).await;
        let create_volume = async |index| {
            let manifest = cluster.create_volume(&format!("v{index}")).await;
            Manifest { tenant: Some("acme".into()), ..manifest }
        };
        let volumes = futures::stream::iter(0..10_000).map(create_volume).buffered(100);
        abandon_deletions(cluster, &volumes.collect::<Vec<_>>().await).await;
        cluster.expect_change("a", Change::Create(MIB)).await;
    });
}

#[test]
fn repeated_creation_gets_its_quota_refusal_while_the_cause_persists() {
    for change in [Change::Create(2 * MIB), Change::Fork("a"), Change::Fork("a@s")] {
        run_cluster(1, async |cluster| {
            cluster.create_tenant(0, 5 * MIB).await;
            cluster.expect_change("a", Change::Create(2 * MIB)).await;
            cluster.expect_change("a", Change::Snapshot("s")).await;
            cluster.expect_change("b", change.clone()).await;
            let send_request = async || {
                let request = |server| change.clone().execute(server, RequestId(1), "c".into());
                cluster.nodes[0].call(request).await.unwrap_err()
            };
            let error = send_request().await;
            assert_eq!(error.code, ErrorCode::LimitExceeded);
            assert_eq!(send_request().await, error);
            cluster.expect_change("b", Change::Delete).await;
            assert_eq!(send_request().await.code, ErrorCode::FailedPrecondition);
        });
    }
}

#[test]
fn restore_adds_no_revocation_of_an_existing_tenant() {
    run_cluster(1, async |cluster| {
        let names = ["acme", "other"].map(|tenant| format_tenant_revocation(tenant, 1));
        let request =
            UpdateSettingsRequest { revoke_credentials: names.to_vec(), ..Default::default() };
        let update = async |it: Server| it.update_settings(RequestId(1), request).await;
        cluster.nodes[0].call(update).await.unwrap();
        cluster.create_volume("a").await;
        cluster.back_up_all().await;
        cluster.replace_cluster().await;
        cluster.create_tenant(0, 0).await;
        cluster.request_restore(Default::default()).await.unwrap();
        let settings = cluster.nodes[0].call(async |it| it.get_settings().await).await.unwrap();
        assert_eq!(settings.revoked_credentials, names[1..]);
    });
}

#[test]
fn restore_adds_the_revocation_of_an_existing_tenant_whose_volumes_it_has() {
    run_cluster(1, async |cluster| {
        let names = vec![format_tenant_revocation("acme", 1)];
        let request =
            UpdateSettingsRequest { revoke_credentials: names.clone(), ..Default::default() };
        let update = async |it: Server| it.update_settings(RequestId(1), request).await;
        cluster.nodes[0].call(update).await.unwrap();
        cluster.create_tenant(0, 0).await;
        cluster.expect_change("a", Change::Create(MIB)).await;
        cluster.back_up_all().await;
        cluster.replace_cluster().await;
        cluster.create_tenant(0, 0).await;
        cluster.request_restore(Default::default()).await.unwrap();
        let settings = cluster.nodes[0].call(async |it| it.get_settings().await).await.unwrap();
        assert_eq!(settings.revoked_credentials, names);
    });
}

/// Backs up `a` of the tenant, `b` without one and a revocation that ends after `delay_seconds`.
/// Then replaces the cluster by one that has the tenant. Returns the revocation.
async fn back_up_reused_tenant(cluster: &mut Cluster, delay_seconds: u64) -> String {
    let time = cluster.runtime.get_unix_time() + Duration::from_secs(delay_seconds);
    let name = format_tenant_revocation("acme", time.as_millis() as u64);
    revoke_credential(cluster, &name).await;
    cluster.create_tenant(0, 0).await;
    cluster.expect_change("a", Change::Create(MIB)).await;
    cluster.create_volume("b").await;
    cluster.back_up_all().await;
    cluster.replace_cluster().await;
    cluster.create_tenant(0, 0).await;
    name
}

async fn revoke_credential(cluster: &Cluster, name: &str) {
    let request =
        UpdateSettingsRequest { revoke_credentials: vec![name.to_owned()], ..Default::default() };
    let id = RequestId(cluster.runtime.random_u64());
    let update = async move |it: Server| it.update_settings(id, request).await;
    cluster.nodes[0].call(update).await.unwrap();
}

async fn list_revoked_names(cluster: &Cluster) -> Vec<String> {
    cluster.nodes[0].call(async |it| it.get_settings().await).await.unwrap().revoked_credentials
}

#[test]
fn restore_without_a_volume_of_an_existing_tenant_does_not_revoke_it() {
    for is_name_taken in [false, true] {
        run_cluster(1, async |cluster| {
            back_up_reused_tenant(cluster, 0).await;
            let mut request = RestoreBackupRequest::default();
            match is_name_taken {
                true => drop(cluster.create_volume("a").await),
                false => request.volumes = vec!["b".into()],
            }
            assert_eq!(cluster.request_restore(request).await.unwrap().restored_volume_count, 1);
            assert_eq!(list_revoked_names(cluster).await, [""; 0]);
        });
    }
}

#[test]
fn restore_into_a_tenant_that_precedes_its_revocation_is_refused() {
    run_cluster(1, async |cluster| {
        let name = back_up_reused_tenant(cluster, 3600).await;
        let error = cluster.request_restore(Default::default()).await.unwrap_err();
        assert!(error.code == ErrorCode::FailedPrecondition && error.message.contains(&name));
        assert_eq!(list_revoked_names(cluster).await, [""; 0]);
        assert_eq!(cluster.show_tenant().await.volume_count, 0);

        revoke_credential(cluster, &name).await;
        let report = cluster.request_restore(Default::default()).await.unwrap();
        assert_eq!(report.restored_volume_count, 2);
    });
}

/// Deletes the tenant with its `volumes`. A cluster with credentials adds the revocation by itself,
/// unless a server of format version 4 deletes the tenant.
async fn remove_tenant(cluster: &Cluster, volumes: &[&str], has_revocation: bool) {
    cluster.sleep(2.0).await;
    for name in volumes {
        cluster.expect_change(name, Change::Delete).await;
    }
    let id = RequestId(cluster.runtime.random_u64());
    let delete = async move |it: Server| it.tenants.delete_tenant(id, "acme").await;
    cluster.nodes[0].call(delete).await.unwrap();
    if has_revocation {
        let time = cluster.runtime.get_unix_time().as_millis() as u64;
        let request = UpdateSettingsRequest {
            revoke_credentials: vec![format_tenant_revocation("acme", time)],
            reinstate_credentials: list_revoked_names(cluster).await,
            ..Default::default()
        };
        let update = async move |it: Server| it.update_settings(id, request).await;
        cluster.nodes[0].call(update).await.unwrap();
    }
}

/// Requires that the restore of `backup` is refused and changes no volume count.
async fn expect_tenant_refusal(cluster: &Cluster, backup: u64) {
    let volume_count = cluster.show_tenant().await.volume_count;
    let request = RestoreBackupRequest { backup: Some(backup), ..Default::default() };
    let error = cluster.request_restore(request).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::FailedPrecondition);
    assert!(error.message.contains("--merge-tenant acme"), "{error}");
    assert_eq!(cluster.show_tenant().await.volume_count, volume_count);
}

#[test]
fn restore_into_a_tenant_that_has_reused_the_name_is_refused() {
    for (is_name_reused, has_revocation) in [(false, true), (true, true), (true, false)] {
        run_cluster(1, async |cluster| {
            cluster.create_tenant(0, 0).await;
            for name in ["a", "b"] {
                cluster.expect_change(name, Change::Create(MIB)).await;
            }
            let backup = cluster.back_up_all().await.id;
            remove_tenant(cluster, &["a", "b"], has_revocation).await;
            if is_name_reused {
                cluster.create_tenant(0, 0).await;
                expect_tenant_refusal(cluster, backup).await;
            }
            // The second restore finds the tenant that the first has created.
            for name in ["a", "b"] {
                let request = RestoreBackupRequest {
                    volumes: vec![name.into()],
                    merged_tenants: Vec::from_iter(is_name_reused.then(|| "acme".into())),
                    ..Default::default()
                };
                let report = cluster.request_restore(request).await.unwrap();
                assert_eq!(report.restored_volume_count, 1);
            }
        });
    }
}

#[test]
fn restores_of_two_customers_with_one_tenant_name_are_not_merged() {
    for (is_other_cluster, first_index) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        run_cluster(1, async |cluster| {
            let mut backups = Vec::new();
            for name in ["a", "b"] {
                cluster.create_tenant(0, 0).await;
                cluster.expect_change(name, Change::Create(MIB)).await;
                backups.push(cluster.back_up_all().await.id);
                remove_tenant(cluster, &[name], true).await;
            }
            if is_other_cluster {
                // Its revocation has replaced the one between both customers.
                cluster.create_volume("c").await;
                cluster.back_up_all().await;
                cluster.replace_cluster().await;
            }
            let backup = Some(backups[first_index]);
            let request = RestoreBackupRequest { backup, ..Default::default() };
            assert_eq!(cluster.request_restore(request).await.unwrap().restored_volume_count, 1);
            expect_tenant_refusal(cluster, backups[1 - first_index]).await;
        });
    }
}

#[test]
fn restored_clusters_keep_the_time_of_a_tenants_deletion() {
    run_cluster(1, async |cluster| {
        cluster.create_tenant(0, 0).await;
        let delete = async |it: Server| it.tenants.delete_tenant(RequestId(1), "acme").await;
        cluster.nodes[0].call(delete).await.unwrap();
        cluster.create_volume("a").await;
        for _ in 0..2 {
            let backup = Some(cluster.back_up_all().await.id);
            cluster.replace_cluster().await;
            let request = RestoreBackupRequest { backup, ..Default::default() };
            cluster.request_restore(request).await.unwrap();
            let deletions = snapdisk_catalog::tenants::list_deletion_markers(&cluster.store, None);
            assert_eq!(Vec::from_iter(deletions.await.unwrap().into_keys()), ["acme"]);
        }
    });
}

#[test]
fn label_that_is_set_again_has_one_entry() {
    run_cluster(1, async |cluster| {
        cluster.create_tenant(0, 0).await;
        cluster.expect_change("a", Change::Create(MIB)).await;
        for labels in ["state=old", "state=new,team=x", "state=new", "team="] {
            cluster.expect_change("a", Change::SetLabels(labels)).await;
        }
        assert_eq!(cluster.objects.list_objects("labels/").len(), 1);
        assert_eq!(cluster.list_filtered_names(Some("acme"), Some("state=new"), "a").await, ["a"]);
        assert!(cluster.list_filtered_names(Some("acme"), Some("state=new"), "b").await.is_empty());
    });
}

#[test]
fn forks_of_one_tenant_share_the_commits_of_its_record() {
    run_seed(
        0,
        8,
        0,
        |_| {},
        async |cluster| {
            cluster.create_tenant(1000, 0).await;
            cluster.create_volume("template").await;
            cluster.expect_change("template", Change::Snapshot("base")).await;
            // Each server must know all members to choose the same coordinator.
            cluster.sleep(30.0).await;
            let cluster = &*cluster;
            let fork = async |number: usize| {
                cluster.runtime.sleep(Duration::from_millis(5) * number as u32).await;
                let start = cluster.runtime.now();
                cluster
                    .send_change(number % 8, &format!("v{number}"), Change::Fork("template@base"))
                    .await
                    .unwrap();
                cluster.runtime.now() - start
            };
            let mut latencies = join_all((0..1000).map(fork)).await;
            latencies.sort();
            let state = snapdisk_catalog::tenants::read_tenant_state(
                &cluster.runtime,
                &cluster.store,
                "acme",
            );
            let commit_count = state.await.unwrap().record.version;
            println!("{commit_count} commits; p50 {:?}, max {:?}", latencies[500], latencies[999]);
            assert!(commit_count <= 60 && latencies[999] < Duration::from_secs(1));
            cluster.expect_quota_refusal("next", Change::Fork("template@base")).await;

            // The index of all volumes is not read, whatever its size.
            for number in 0..20_000 {
                let key = IndexEntry { name: format!("other-{number}"), volume: VolumeId(number) }
                    .get_key();
                cluster.objects.put(&key, Bytes::new(), PutCondition::Always).await.unwrap();
            }
            for (tenant, label, prefix, expected_count) in [
                (Some("acme"), None, "", 1000),
                (None, Some("state=new"), "", 1000),
                (None, None, "v9", 111),
            ] {
                let start = cluster.runtime.now();
                let names = cluster.list_filtered_names(tenant, label, prefix).await;
                let duration = cluster.runtime.now() - start;
                println!("{} volumes in {duration:?}", names.len());
                assert!(names.len() == expected_count && duration <= Duration::from_millis(500));
            }
        },
    );
}

#[test]
fn lost_record_and_discarded_volume_are_repaired_by_a_count() {
    run_cluster(1, async |cluster| {
        cluster.create_tenant(2, 0).await;
        for name in ["a", "b"] {
            cluster.expect_change(name, Change::Create(MIB)).await;
        }
        cluster.sleep(5.0).await;
        cluster.damage_object("tenants/acme".to_owned(), Damage::Missing).await;
        cluster.create_tenant(2, 0).await;
        cluster.expect_quota_refusal("c", Change::Create(MIB)).await;

        let key = snapdisk_format::keys::get_manifest_key(cluster.read_manifest("b").await.id);
        cluster.damage_object(key, Damage::Missing).await;
        cluster.expect_change("b", Change::Delete).await;
        let request = UpdateTenantRequest { recount: true, ..Default::default() };
        let update =
            async |it: Server| it.tenants.update_tenant(RequestId(1), "acme", request).await;
        assert_eq!(cluster.nodes[0].call(update).await.unwrap().volume_count, 1);
        cluster.expect_change("c", Change::Create(MIB)).await;
    });
}

/// An open bug: only the manifest names the volume's tenant and size.
#[test]
#[should_panic(expected = "the deleted volume still counts")]
fn deletion_of_a_volume_with_a_lost_manifest_frees_its_quota() {
    run_cluster(1, async |cluster| {
        cluster.create_tenant(2, 0).await;
        // The second creation settles the reservation of the first.
        for name in ["a", "b"] {
            cluster.expect_change(name, Change::Create(MIB)).await;
            cluster.sleep(10.0).await;
        }
        let key = snapdisk_format::keys::get_manifest_key(cluster.read_manifest("a").await.id);
        cluster.damage_object(key, Damage::Missing).await;
        cluster.expect_change("a", Change::Delete).await;
        cluster.sleep(60.0).await;
        cluster.collect_all_garbage().await;
        assert!(cluster.show_tenant().await.volume_count == 1, "the deleted volume still counts");
    });
}

/// An open bug: no quota covers stored bytes.
#[test]
#[should_panic(expected = "the snapshots exceed twice the quota")]
fn snapshots_of_a_tenant_stay_within_its_quota() {
    let configure = crate::known_issues::shared_stalls::disable_compression;
    run_configured_cluster(1, configure, async |cluster| {
        cluster.create_tenant(1, MIB).await;
        cluster.expect_change("a", Change::Create(MIB)).await;
        let client = cluster.connect(0, "a").await;
        for snapshot in ["s1", "s2", "s3", "s4"] {
            client.write(0, Bytes::from(vec![1; MIB as usize])).await.unwrap();
            if let Err(error) = cluster.send_change(0, "a", Change::Snapshot(snapshot)).await {
                assert_eq!(error.code, ErrorCode::LimitExceeded, "{error}");
            }
        }
        let stored_bytes = cluster.show_tenant().await.stored_bytes.unwrap();
        assert!(stored_bytes <= 2 * MIB, "the snapshots exceed twice the quota: {stored_bytes}");
    });
}

/// An open bug: a tenant that has never existed has no record in which to store the refusal.
#[test]
#[should_panic(expected = "the refused request has taken effect")]
fn duplicate_of_a_request_that_was_refused_for_an_unknown_tenant_has_no_effect() {
    run_cluster(1, async |cluster| {
        let update = async |server: Server| {
            let request = UpdateTenantRequest { max_volumes: Some(7), ..Default::default() };
            server.tenants.update_tenant(RequestId(1), "acme", request).await
        };
        assert_eq!(cluster.nodes[0].call(update).await.unwrap_err().code, ErrorCode::NotFound);
        cluster.create_tenant(2, 0).await;
        cluster.nodes[0].call(update).await.ok();
        let quota = cluster.show_tenant().await.max_volumes;
        assert!(quota != Some(7), "the refused request has taken effect");
        assert_eq!(quota, Some(2));
    });
}

#[test]
fn io_counts_survive_moves_crashes_and_deletion() {
    run_cluster(3, async |cluster| {
        cluster.create_tenant(0, 0).await;
        cluster.expect_change("a", Change::Create(MIB)).await;
        let client =
            cluster.connect(0, &get_write_back_name(&cluster.read_manifest("a").await)).await;
        let mut expected = CumulativeIo::default();
        for target in [1, 0, 2] {
            for index in 0..10 {
                client.write(index * 4096, create_block(index + 1)).await.unwrap();
                client.read(0, 8192).await.unwrap();
            }
            client.flush().await.unwrap();
            (expected.write_count, expected.read_count) =
                (expected.write_count + 10, expected.read_count + 10);
            (expected.written_bytes, expected.read_bytes) =
                (expected.write_count * 4096, expected.read_count * 8192);
            expected.flush_count += 1;
            assert_eq!(cluster.show_tenant().await.io, Some(expected));
            cluster.move_volume("a", 0, target).await;
        }
        // No checkpoint follows this read.
        cluster.sleep(60.0).await;
        client.read(0, 4096).await.unwrap();
        (expected.read_count, expected.read_bytes) =
            (expected.read_count + 1, expected.read_bytes + 4096);
        cluster.sleep(600.0).await;
        cluster.kill_node(2);
        cluster.sleep(10.0).await;
        assert_eq!(cluster.show_tenant().await.io, Some(expected));
        cluster.expect_change("a", Change::Delete).await;
        for _ in 0..2 {
            let tenant = cluster.show_tenant().await;
            assert_eq!((tenant.io, tenant.stored_bytes), (Some(expected), Some(0)));
            cluster.collect_all_garbage().await;
            cluster.sleep(5.0).await;
        }
    });
}

/// An open bug: only a manifest commit stores the counts.
#[test]
#[should_panic(expected = "the count of writes fell from 10 to 0")]
fn io_counts_do_not_fall_at_a_crash() {
    run_cluster(3, async |cluster| {
        cluster.create_tenant(0, 0).await;
        cluster.expect_change("a", Change::Create(MIB)).await;
        cluster.move_volume("a", 0, 1).await;
        let client = cluster.connect(1, "a").await;
        for index in 0..10 {
            client.write(index * 4096, create_block(1)).await.unwrap();
        }
        let count_writes = async || cluster.show_tenant().await.io.unwrap().write_count;
        let before = count_writes().await;
        cluster.kill_node(1);
        cluster.sleep(10.0).await;
        let after = count_writes().await;
        assert!(after >= before, "the count of writes fell from {before} to {after}");
    });
}

#[test]
fn stored_bytes_count_shared_data_once() {
    run_seed(
        0,
        2,
        0,
        |_| {},
        async |cluster| {
            cluster.create_tenant(0, 0).await;
            let write_data = async |name: &str| {
                let client = cluster
                    .connect(0, &get_write_back_name(&cluster.read_manifest(name).await))
                    .await;
                let data: Vec<u8> =
                    (0..MIB / 2).flat_map(|_| cluster.runtime.random_u64().to_le_bytes()).collect();
                client.write(0, data.into()).await.unwrap();
                cluster.expect_change(name, Change::Snapshot("base")).await;
            };
            cluster.create_volume("template").await;
            write_data("template").await;
            for (name, source) in [("a", "template@base"), ("b", "template@base"), ("c", "a@base")]
            {
                cluster.expect_change(name, Change::Fork(source)).await;
                if name != "c" {
                    write_data(name).await;
                }
            }
            for deleted_name in [None, Some("a"), Some("template")] {
                if let Some(name) = deleted_name {
                    cluster.expect_change(name, Change::Delete).await;
                }
                cluster.collect_all_garbage().await;
                cluster.sleep(10.0).await;
                let list = async |server: Server| {
                    server
                        .usage
                        .list_usage(&PageRequest::default(), &VolumeFilter::default(), |_| true)
                        .await
                };
                let volumes = cluster.nodes[1].call(list).await.unwrap().items;
                let total_bytes: u64 = volumes.iter().map(|it| it.stored_bytes).sum();
                let bucket_bytes = cluster.objects.get_stored_bytes();
                println!("{total_bytes} of {bucket_bytes} bytes");
                assert!(total_bytes.abs_diff(bucket_bytes) <= bucket_bytes / 100);
                let tenant_volumes = volumes.iter().filter(|it| it.tenant.is_some());
                let expected = tenant_volumes.map(|it| it.stored_bytes).sum();
                assert_eq!(cluster.show_tenant().await.stored_bytes, Some(expected));
            }
        },
    );
}

#[test]
fn busy_volume_of_a_tenant_sends_no_further_put() {
    run_seed(
        0,
        1,
        0,
        |_| {},
        async |cluster| {
            cluster.create_tenant(0, 0).await;
            cluster.expect_change("a", Change::Create(VOLUME_BYTES)).await;
            cluster.create_volume("b").await;
            let mut put_counts = Vec::new();
            for name in ["a", "b"] {
                let client = cluster
                    .connect(0, &get_write_back_name(&cluster.read_manifest(name).await))
                    .await;
                cluster.sleep(5.0).await;
                let count_puts =
                    || cluster.nodes[0].requests.get_counts(Operation::Put).request_count;
                let start_count = count_puts();
                for index in 0..350 {
                    client.write(0, create_block(index + 1)).await.unwrap();
                    client.flush().await.unwrap();
                    cluster.sleep(1.0).await;
                }
                put_counts.push(count_puts() - start_count);
                cluster.expect_change(name, Change::Delete).await;
            }
            println!("PUTs with and without a tenant: {put_counts:?}");
            assert!(put_counts[0] <= put_counts[1] * 101 / 100);
        },
    );
}

/// An open bug: it looks like a tenant that the operator has created for this restore.
#[test]
#[should_panic(expected = "an unrelated tenant has got the volume")]
fn restore_into_an_unrelated_tenant_of_another_cluster_is_refused() {
    run_cluster(1, async |cluster| {
        cluster.create_tenant(0, 0).await;
        cluster.expect_change("a", Change::Create(MIB)).await;
        cluster.back_up_all().await;
        cluster.replace_cluster().await;
        cluster.sleep(10.0).await;
        cluster.create_tenant(0, 0).await;
        let result = cluster.request_restore(Default::default()).await;
        let volume_count = cluster.show_tenant().await.volume_count;
        assert_eq!(volume_count, 0, "an unrelated tenant has got the volume");
        assert_eq!(result.unwrap_err().code, ErrorCode::FailedPrecondition);
    });
}
