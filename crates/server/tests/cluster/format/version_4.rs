//! Writes and verifies the backups, tenants, gateway records and maintenance records that a fixture
//! has from format version 4.

use std::cell::RefCell;
use std::time::Duration;

use snapdisk_api::{
    BackupSchedule, CreateTenantRequest, DurabilityClass, ForkVolumeRequest, PageRequest,
    RestoreBackupRequest, UpdateVolumeRequest, VolumeFilter, parse_labels,
};
use snapdisk_attach::GatewayConfig;
use snapdisk_format::envelope::Record;
use snapdisk_format::keys;
use snapdisk_format::log::LogState;
use snapdisk_server::{Server, ServerConfig};

use super::bucket::{BACKUP_LOCATION_PREFIX, Bucket};
use super::content::*;
use super::writer::{
    call_server, connect_write_back, create_gateway_config, create_snapshot, create_volume,
    serve_gateway, shrink_structures, write_patches,
};
use super::{expect_content, run_gc, run_on_bucket};
use crate::backups::fixture::get_location;
use crate::gateway::forks::start_workspace;
use crate::harness::{Cluster, get_write_back_name, run_seed};
use crate::settings::set_default_durability;

/// Runs alone before the other servers, with short intervals of maintenance.
pub const MAINTENANCE_SERVER: usize = 6;
/// The cluster that writes the first backup must have other identifiers than the fixture's.
const BACKUP_SOURCE_SEED: u64 = 1000;
const BACKUP_INTERVAL_SECONDS: u64 = 30 * 86_400;
const TENANT: &str = "acme";
const MAX_TENANT_VOLUME_COUNT: u64 = 5;

pub fn shorten_maintenance_intervals(config: &mut ServerConfig) {
    config.cluster.idle_release_timeout = Duration::from_secs(2);
    let maintenance = &mut config.maintenance;
    maintenance.compaction.min_reclaimed_bytes = 0;
    maintenance.idle_requests_per_second = 10_000.0;
    maintenance.scan_interval = Duration::from_secs(3);
    maintenance.min_collection_interval = Duration::from_secs(1);
    maintenance.max_visit_interval = Duration::from_secs(5);
}

/// Returns a backup location with one backup of another cluster, which has the volume `restored`.
pub fn write_foreign_backup() -> Bucket {
    let bucket = RefCell::new(None);
    run_seed(BACKUP_SOURCE_SEED, 1, 0, shrink_structures, async |cluster| {
        create_volume(cluster, RESTORED_VOLUME).await;
        let client = connect_write_back(cluster, 0, RESTORED_VOLUME).await;
        write_patches(&client, FIRST).await;
        create_snapshot(cluster, RESTORED_VOLUME, "first").await;
        write_patches(&client, SECOND).await;
        cluster.back_up_all().await;
        bucket.replace(Some(Bucket::download(cluster).await));
    });
    let mut bucket = bucket.into_inner().unwrap();
    bucket.objects.retain(|key, _| key.starts_with(BACKUP_LOCATION_PREFIX));
    bucket
}

/// Adds the second backup, which has the volumes `restored` and `compacted`.
pub async fn write_restore_and_backup_schedule(cluster: &Cluster) {
    let report = cluster.request_restore(RestoreBackupRequest::default()).await.unwrap();
    assert!(report.needs_export_reset && report.problems.is_empty(), "{report:?}");
    let schedule = Some(create_backup_schedule());
    call_server(cluster, async |server, id| {
        server.backups.context.set_schedule(id, schedule).await
    })
    .await;
    let get_schedule = async |server: Server| server.backups.context.get_schedule().await.unwrap();
    let has_backup =
        async || cluster.nodes[0].call(get_schedule).await.last_backup_at_unix_seconds.is_some();
    cluster.wait_until(has_backup).await;
}

fn create_backup_schedule() -> BackupSchedule {
    BackupSchedule { location: get_location(), interval_seconds: BACKUP_INTERVAL_SECONDS, keep: 7 }
}

pub async fn write_compacted_volume(cluster: &Cluster) {
    create_volume(cluster, COMPACTED_VOLUME).await;
    for patches in [FIRST, SPARSE] {
        let client = connect_write_back(cluster, 0, COMPACTED_VOLUME).await;
        write_patches(&client, patches).await;
        client.disconnect().await;
        cluster.wait_until(async || cluster.get_owner_name(COMPACTED_VOLUME).await.is_none()).await;
    }
    run_gc(cluster).await.unwrap();
    let has_record =
        async || cluster.read_manifest(COMPACTED_VOLUME).await.last_collection.is_some();
    cluster.wait_until(has_record).await;
}

/// The volume has one label from its creation, and one that has replaced an earlier value.
pub async fn write_tenant_volume(cluster: &Cluster) {
    let request = CreateTenantRequest {
        name: TENANT.into(),
        max_volumes: Some(MAX_TENANT_VOLUME_COUNT),
        max_size_bytes: Some(1 << 30),
    };
    call_server(cluster, async |server, id| server.tenants.create_tenant(id, request).await).await;
    let request = ForkVolumeRequest {
        name: TENANT_VOLUME.into(),
        snapshot: Some("first".into()),
        tenant: Some(TENANT.into()),
        labels: parse_labels(["project=web", "state=new"]).unwrap(),
        ..Default::default()
    };
    call_server(cluster, async |server, id| server.volumes.fork_volume(id, "base", request).await)
        .await;
    let labels = parse_labels(["state=used"]).unwrap();
    let request = UpdateVolumeRequest { labels, ..Default::default() };
    call_server(cluster, async |server, id| {
        server.volumes.update_volume(id, TENANT_VOLUME, request).await
    })
    .await;
    let client = connect_write_back(cluster, 0, TENANT_VOLUME).await;
    write_patches(&client, THIRD).await;
    client.disconnect().await;
    create_snapshot(cluster, TENANT_VOLUME, "written").await;
}

/// One gateway creates the volume, and a second takes the attachment over and then detaches.
pub async fn write_workspace(cluster: &Cluster) {
    let source = start_workspace(cluster, "source", WORKSPACE_VOLUME, Some("base@first")).await;
    let source = source.unwrap();
    write_patches(&source.client, SECOND).await;
    let config = GatewayConfig {
        is_incoming: true,
        ..create_gateway_config(cluster, WORKSPACE_VOLUME, "incoming")
    };
    let (incoming, client, _task) = serve_gateway(cluster, "incoming", config).await;
    write_patches(&client, THIRD).await;
    client.disconnect().await;
    incoming.detach().await.unwrap();
}

pub async fn write_default_durability(cluster: &Cluster) {
    let id = cluster.runtime.random_u64();
    set_default_durability(&cluster.nodes[0], id, DurabilityClass::Replicated).await.unwrap();
}

pub fn verify_bucket(bucket: &Bucket) {
    verify_stored_fields(bucket);
    run_on_bucket(bucket, async |cluster| {
        let get_settings = async |server: Server| server.get_settings().await.unwrap();
        let settings = cluster.nodes[0].call(get_settings).await;
        assert_eq!(settings.default_durability, DurabilityClass::Replicated);
        verify_tenant(cluster).await;
        verify_restored_volume(cluster).await;
        verify_backups(cluster).await;
    });
    run_on_bucket(bucket, async |cluster| {
        let start = async |host| {
            start_workspace(cluster, host, WORKSPACE_VOLUME, Some("base@first")).await.map(drop)
        };
        assert!(start("other").await.is_err(), "only the creating command attaches the fork again");
        start("source").await.unwrap();
    });
}

fn verify_stored_fields(bucket: &Bucket) {
    for key_part in [
        "cluster/backup-schedule",
        "cluster/restores/",
        "tenants/",
        "tenant-index/",
        "labels/",
        "/labels/",
        "/children/",
        "/peer-set",
        "backups/catalog",
        "backups/indexes/",
        "backups/records/",
        "backups/packs/",
    ] {
        assert!(bucket.objects.keys().any(|key| key.contains(key_part)), "no key has {key_part}");
    }
    assert!(bucket.find_manifest("base").has_child_entries);
    let compacted = bucket.find_manifest(COMPACTED_VOLUME);
    assert!(compacted.last_collection.is_some() && compacted.compaction_bound.is_some());
    let workspace = bucket.find_manifest(WORKSPACE_VOLUME);
    assert!(workspace.creating_command.is_some());
    for position in [workspace.clean_ends.last_detach, workspace.clean_ends.last_handover] {
        assert!(position.unwrap().write_hash.is_some());
    }
    assert!(bucket.find_manifest(RESTORED_VOLUME).restored_from.unwrap().client_marker.is_some());

    let key = keys::get_log_state_key(bucket.find_manifest("fork").confirming_log.unwrap());
    let state = LogState::decode(&key, &bucket.objects[&key]).unwrap();
    assert!(!state.peer_set.unwrap().peers.is_empty());
}

async fn verify_tenant(cluster: &Cluster) {
    let get_tenant = async |server: Server| server.tenants.get_tenant(TENANT).await.unwrap();
    let tenant = cluster.nodes[0].call(get_tenant).await;
    assert_eq!((tenant.max_volumes, tenant.volume_count), (Some(MAX_TENANT_VOLUME_COUNT), 1));
    assert_eq!(tenant.provisioned_bytes, u64::from(VOLUME_SIZE_BYTES));
    assert_eq!(tenant.io.unwrap().written_bytes, u64::from(THIRD[0].length));

    for (tenant, label, expected) in [
        (Some(TENANT), None, &[TENANT_VOLUME][..]),
        (None, Some("project=web"), &[TENANT_VOLUME]),
        (None, Some("state=used"), &[TENANT_VOLUME]),
        (None, Some("state=new"), &[]),
    ] {
        let (tenant, labels) = (tenant.map(str::to_owned), parse_labels(label).unwrap());
        let filter = VolumeFilter { tenant, labels, ..Default::default() };
        let list = async move |server: Server| {
            server.lister.list_selected_volumes(&PageRequest::default(), &filter, |_| true).await
        };
        let volumes = cluster.nodes[0].call(list).await.unwrap().items;
        assert_eq!(Vec::from_iter(volumes.iter().map(|it| &it.name)), expected, "{label:?}");
    }
}

async fn verify_restored_volume(cluster: &Cluster) {
    let expected = apply_patches(&[FIRST, SECOND]);
    let token_name = get_write_back_name(&cluster.read_manifest(RESTORED_VOLUME).await);
    expect_content(cluster, &token_name, &expected).await;
    assert!(cluster.open_export(0, RESTORED_VOLUME).await.is_err(), "the marker was ignored");
    let reset = async |server: Server| server.volumes.reset_exports_after_restore().await;
    cluster.nodes[0].call(reset).await.unwrap();
    expect_content(cluster, RESTORED_VOLUME, &expected).await;
}

async fn verify_backups(cluster: &Cluster) {
    let get_schedule = async |server: Server| server.backups.context.get_schedule().await.unwrap();
    let schedule = cluster.nodes[0].call(get_schedule).await;
    assert_eq!(schedule.schedule, Some(create_backup_schedule()));
    assert!(schedule.last_backup_at_unix_seconds.is_some());

    for backup in [1, 2] {
        assert_eq!(cluster.verify_backup(backup).await.problems, []);
        let name = format!("from-backup-{backup}");
        cluster.restore_as(backup, RESTORED_VOLUME, &name).await;
        expect_content(cluster, &name, &apply_patches(&[FIRST, SECOND])).await;
        expect_content(cluster, &format!("{name}@first"), &apply_patches(&[FIRST])).await;
    }
}
