//! Encryption at rest: missing keys, rotation, backups and purges.

use std::time::Duration;

use snapdisk_api::*;
use snapdisk_attach::{GatewayConfig, NbdGateway};
use snapdisk_format::encryption::MasterKeys;
use snapdisk_nbd::Client;
use snapdisk_server::{Server, ServerConfig, find_missing_master_key};
use snapdisk_store::StoreBackend;

use crate::backups::fixture::Content;
use crate::damaged_manifests::Damage;
use crate::gateway::forks::start_workspace;
use crate::harness::*;

const OLD_KEY: [u8; 32] = [1; 32];
const NEW_KEY: [u8; 32] = [2; 32];

pub fn use_old_key(config: &mut ServerConfig) {
    config.object_cache.master_keys = MasterKeys::new(&[OLD_KEY]);
}

fn use_new_key(config: &mut ServerConfig) {
    config.object_cache.master_keys = MasterKeys::new(&[NEW_KEY]);
}

fn use_both_keys(config: &mut ServerConfig) {
    config.object_cache.master_keys = MasterKeys::new(&[NEW_KEY, OLD_KEY]);
}

fn use_no_key(_: &mut ServerConfig) {}

impl Cluster {
    pub async fn add_tenant(&self, name: &str) -> TenantInfo {
        let id = self.create_request_id();
        let request = CreateTenantRequest { name: name.into(), ..Default::default() };
        let call = async move |it: Server| it.tenants.create_tenant(id, request).await;
        self.nodes[0].call(call).await.unwrap()
    }

    pub async fn add_empty_tenant_volume(&self, tenant: &str, name: &str, size_bytes: u64) {
        let (id, name, tenant) = (self.create_request_id(), name.into(), Some(tenant.into()));
        let request = CreateVolumeRequest { name, size_bytes, tenant, ..Default::default() };
        let call = async move |it: Server| it.volumes.create_volume(id, request).await;
        self.nodes[0].call(call).await.unwrap();
    }

    async fn add_tenant_volume(&self, tenant: &str, name: &str) -> Content {
        self.add_empty_tenant_volume(tenant, name, VOLUME_BYTES).await;
        let mut content = Content::new();
        self.write_generation(name, &mut content, 0..40, 1).await;
        content
    }

    /// Kills all servers, so that their logs hold the last writes.
    async fn restart_servers(&mut self, configure: fn(&mut ServerConfig)) {
        (0..self.nodes.len()).for_each(|index| self.kill_node(index));
        self.configure = configure;
        for index in 0..self.nodes.len() {
            self.nodes[index] = self.start_node(index).await;
        }
        self.sleep(5.0).await;
    }

    async fn expect_export_refusal(&self, name: &str, expected_text: &str) {
        let export_name = get_write_back_name(&self.read_manifest(name).await);
        let error = self.open_export(0, &export_name).await.err().expect("the export has opened");
        assert!(error.to_string().contains(expected_text), "{error}");
    }

    async fn rewrap_keys(&self) -> Result<RewrapKeysReport, ApiError> {
        self.nodes[0].call(async |it| it.rewrap_keys().await).await
    }

    async fn purge_tenant(&self, name: &'static str) -> PurgeTenantReport {
        let id = self.create_request_id();
        self.nodes[0].call(async move |it| it.purge_tenant(id, name, &|_| ()).await).await.unwrap()
    }

    async fn list_key_objects(&self, volume: &str) -> [String; 2] {
        self.read_manifest(volume).await.get_key_name().unwrap().list_object_keys()
    }
}

#[test]
fn wrong_or_missing_master_key_refuses_clients_and_loses_nothing() {
    run_configured_cluster(1, use_old_key, async |cluster| {
        assert!(cluster.add_tenant("acme").await.is_encrypted);
        let mut content = cluster.add_tenant_volume("acme", "disk").await;
        cluster.add_snapshot("disk", "first").await;
        cluster.write_generation("disk", &mut content, 20..60, 2).await;
        for configure in [use_new_key, use_no_key] {
            cluster.restart_servers(configure).await;
            cluster.expect_export_refusal("disk", "needs the master key").await;
            let error = cluster.open_export(0, "disk@first").await.err().unwrap();
            assert!(error.to_string().contains("needs the master key"), "{error}");
            let id = cluster.create_request_id();
            let recover =
                async move |it: Server| it.volumes.recover_damaged_volume(id, "disk").await;
            let error = cluster.nodes[0].call(recover).await.unwrap_err();
            assert!(error.message.contains("needs no recovery"), "{error}");
            cluster.collect_and_check().await;
        }
        // A server without the master key must not create a plaintext volume for the tenant.
        cluster.add_empty_tenant_volume("acme", "second", VOLUME_BYTES).await;
        assert!(cluster.read_manifest("second").await.key_id.is_some());
        for (keys, is_missing) in [(&[NEW_KEY][..], true), (&[], true), (&[OLD_KEY], false)] {
            let error = find_missing_master_key(&cluster.store, &MasterKeys::new(keys)).await;
            assert_eq!(error.unwrap().is_some(), is_missing);
        }
        cluster.restart_servers(use_old_key).await;
        assert!(cluster.has_content("disk", &content).await);
    });
}

#[test]
fn attachment_does_not_expire_while_its_owner_lacks_the_master_key() {
    let configure = |config: &mut ServerConfig| {
        use_old_key(config);
        config.engine.attachment_timeout = Duration::from_secs(20);
    };
    run_configured_cluster(1, configure, async |cluster| {
        cluster.add_tenant("acme").await;
        cluster.add_empty_tenant_volume("acme", "disk", VOLUME_BYTES).await;
        let network = cluster.network.get_host_network("gateway");
        let config = GatewayConfig::new("disk", vec![cluster.nodes[0].name.clone()], "gateway");
        let gateway = NbdGateway::attach(cluster.runtime.clone(), network.clone(), config).await;
        let (gateway, listener) = (gateway.unwrap(), cluster.network.listen("gateway", "socket"));
        let _task = cluster.runtime.spawn(async move { gateway.serve(&*listener).await });
        let connection = network.connect("socket").await.unwrap();
        let client = Client::connect(&cluster.runtime, connection, "disk").await.unwrap();
        client.write(0, create_block(1)).await.unwrap();
        cluster.restart_servers(use_no_key).await;
        cluster.sleep(100.0).await;
        assert!(cluster.read_manifest("disk").await.attachment.is_some(), "it has expired");
        cluster.restart_servers(use_old_key).await;
        assert_eq!(client.read(0, BLOCK_BYTES).await.unwrap(), create_block(1));
    });
}

#[test]
fn volume_does_not_move_to_a_server_without_its_master_key() {
    run_configured_cluster(2, use_old_key, async |cluster| {
        cluster.add_tenant("acme").await;
        cluster.add_empty_tenant_volume("acme", "disk", VOLUME_BYTES).await;
        let client = cluster.connect(0, "disk").await;
        cluster.configure = use_no_key;
        let keyless = cluster.start_node(2).await;
        let request = MoveVolumeRequest { to: Some(keyless.name.clone()) };
        cluster.nodes.push(keyless);
        cluster.sleep(5.0).await;
        let id = cluster.create_request_id();
        let call = async move |it: Server| it.volumes.move_volume(id, "disk", request).await;
        let error = cluster.nodes[0].call(call).await.unwrap_err();
        assert!(error.message.contains("needs the master key"), "{error}");
        client.write(0, create_block(1)).await.unwrap();
    });
}

#[test]
fn server_that_is_paused_across_a_purge_stops_serving_its_snapshots() {
    run_configured_cluster(3, use_old_key, async |cluster| {
        cluster.add_tenant("acme").await;
        cluster.add_tenant_volume("acme", "disk").await;
        cluster.add_snapshot("disk", "first").await;
        let reader = cluster.connect(2, "disk@first").await;
        reader.read(0, BLOCK_BYTES).await.unwrap();
        cluster.nodes[2].process.pause();
        cluster.sleep(30.0).await;
        assert!(cluster.purge_tenant("acme").await.is_unreadable);
        cluster.nodes[2].process.resume();
        cluster.sleep(5.0).await;
        assert!(reader.read(0, BLOCK_BYTES).await.is_err(), "the purged snapshot is readable");
    });
}

#[test]
fn first_attach_without_the_master_key_leaves_no_attachment() {
    run_configured_cluster(1, use_old_key, async |cluster| {
        cluster.add_tenant("acme").await;
        cluster.add_tenant_volume("acme", "disk").await;
        cluster.add_snapshot("disk", "first").await;
        cluster.add_empty_tenant_volume("acme", "unused", VOLUME_BYTES).await;
        let cases = [("unused", None), ("fork", Some("disk@first"))];
        cluster.restart_servers(use_no_key).await;
        for (name, source) in cases {
            let error = start_workspace(cluster, "host", name, source).await.err().unwrap();
            assert!(error.to_string().contains("needs the master key"), "{error}");
            assert_eq!(cluster.read_manifest(name).await.attachment, None);
        }
        cluster.restart_servers(use_old_key).await;
        for (name, _) in cases {
            start_workspace(cluster, "other-host", name, None).await.unwrap().detach().await;
        }
    });
}

#[test]
fn rotation_rewrites_no_data_and_retires_the_old_key() {
    run_configured_cluster(1, use_old_key, async |cluster| {
        cluster.add_tenant("acme").await;
        let content = cluster.add_tenant_volume("acme", "disk").await;
        cluster.add_snapshot("disk", "first").await;
        let root = cluster.read_manifest("disk").await.root;
        cluster.restart_servers(use_new_key).await;
        assert_eq!(cluster.rewrap_keys().await.unwrap().problems.len(), 1);
        cluster.restart_servers(use_both_keys).await;
        let report = cluster.rewrap_keys().await.unwrap();
        assert_eq!((report.key_count, report.problems), (1, vec![]));
        cluster.restart_servers(use_old_key).await;
        cluster.expect_export_refusal("disk", "needs the master key").await;
        cluster.restart_servers(use_new_key).await;
        assert!(cluster.has_content("disk", &content).await);
        assert_eq!(cluster.read_manifest("disk").await.root, root);
    });
}

#[test]
fn servers_with_different_master_keys_refuse_new_tenants_and_rewraps() {
    run_configured_cluster(1, use_both_keys, async |cluster| {
        let cases: [(fn(&mut ServerConfig), _, _); 3] =
            [(use_no_key, false, false), (use_old_key, true, false), (use_new_key, true, true)];
        for (configure, may_create, may_rewrap) in cases {
            cluster.configure = configure;
            let node = cluster.start_node(1).await;
            for node in [&cluster.nodes[0], &node] {
                let result = node.call(async |it| it.require_common_master_key().await).await;
                assert_eq!(result.is_ok(), may_create, "{result:?}");
            }
            assert_eq!(cluster.rewrap_keys().await.is_ok(), may_rewrap);
            node.call(async |it| it.shut_down().await).await.unwrap();
            node.process.crash();
            cluster.network.close_sockets(&node.name);
        }
    });
}

#[test]
fn one_damaged_key_record_is_repaired_and_a_backup_replaces_both() {
    run_configured_cluster(1, use_old_key, async |cluster| {
        cluster.add_tenant("acme").await;
        let content = cluster.add_tenant_volume("acme", "disk").await;
        let backup = cluster.back_up_all().await;
        let keys = cluster.list_key_objects("disk").await;
        let original = cluster.objects.get(&keys[0], None).await.unwrap().bytes;
        for damage in [Damage::Corrupt, Damage::Missing] {
            cluster.damage_object(keys[0].clone(), damage).await;
            cluster.restart_servers(use_old_key).await;
            assert!(cluster.has_content("disk", &content).await);
            assert_eq!(cluster.objects.get(&keys[0], None).await.unwrap().bytes, original);
        }
        for key in keys {
            cluster.damage_object(key, Damage::Corrupt).await;
        }
        cluster.restart_servers(use_old_key).await;
        cluster.expect_export_refusal("disk", "both records of encryption key").await;
        let check = async |it: Server| it.jobs.run_check(CheckRequest::default(), &|_| ()).await;
        let problems = cluster.nodes[0].call(check).await.unwrap().problems;
        assert!(problems.iter().any(|it| it.message.contains("both records")), "{problems:?}");
        let report = cluster.request_backup(CreateBackupRequest::default()).await;
        assert!(report.backup.is_none() && report.problems.len() == 1, "{report:?}");
        cluster.restore_as(backup.id, "disk", "copy").await;
        assert!(cluster.has_content("disk", &content).await);
    });
}

#[test]
fn rebuilt_tenant_record_keeps_the_encryption() {
    run_configured_cluster(1, use_old_key, async |cluster| {
        cluster.add_tenant("acme").await;
        cluster.add_tenant_volume("acme", "disk").await;
        cluster.damage_object("tenants/acme".to_owned(), Damage::Missing).await;
        cluster.restart_servers(use_no_key).await;
        assert!(cluster.add_tenant("acme").await.is_encrypted);
    });
}

#[test]
fn restore_into_a_new_cluster_needs_only_the_backup_and_the_master_key() {
    run_seed(0, 1, 0, use_old_key, async |cluster| {
        cluster.add_tenant("acme").await;
        cluster.add_tenant("empty").await;
        let mut content = cluster.add_tenant_volume("acme", "parent").await;
        cluster.add_fork("parent", None, "fork").await;
        cluster.remove_volume("parent").await;
        cluster.write_generation("fork", &mut content, 30..50, 2).await;
        let backup = cluster.back_up_all().await;
        cluster.configure = use_new_key;
        cluster.replace_cluster().await;
        assert_eq!(cluster.verify_backup(backup.id).await.problems, []);
        let error = cluster.request_restore(Default::default()).await.unwrap_err();
        assert!(error.message.contains("needs the master key"), "{error}");
        cluster.configure = use_both_keys;
        cluster.replace_cluster().await;
        assert_eq!(cluster.request_restore(Default::default()).await.unwrap().problems, []);
        assert!(cluster.has_content("fork", &content).await);
        let show = async |it: Server| it.tenants.get_tenant("empty").await;
        assert!(cluster.nodes[0].call(show).await.unwrap().is_encrypted);
        // The tenant now has a new key and the backup's, and a purge destroys both.
        assert!(cluster.purge_tenant("acme").await.is_unreadable);
        let report = cluster.request_restore(Default::default()).await.unwrap();
        let show = async |it: Server| it.tenants.get_tenant("acme").await;
        assert_eq!(cluster.nodes[0].call(show).await.unwrap_err().code, ErrorCode::NotFound);
        assert!(report.problems[0].message.contains("was destroyed"), "{report:?}");
    });
}

#[test]
fn purge_reports_unencrypted_data() {
    run_cluster(1, async |cluster| {
        assert!(!cluster.add_tenant("acme").await.is_encrypted);
        let content = cluster.add_tenant_volume("acme", "disk").await;
        let backup = cluster.back_up_all().await;
        let report = cluster.purge_tenant("acme").await;
        assert_eq!((report.deleted_volume_count, report.is_unreadable), (1, false));
        cluster.restart_servers(use_old_key).await;
        assert!(cluster.add_tenant("acme").await.is_encrypted);
        cluster.restore_as(backup.id, "disk", "copy").await;
        assert!(cluster.has_content("copy", &content).await);
        assert!(!cluster.purge_tenant("acme").await.is_unreadable);
    });
}

#[test]
fn purge_needs_no_master_key_and_finds_the_keys_of_a_deleted_tenant() {
    run_configured_cluster(1, use_old_key, async |cluster| {
        cluster.add_tenant("acme").await;
        cluster.add_tenant_volume("acme", "damaged").await;
        cluster.add_tenant_volume("acme", "disk").await;
        let id = cluster.read_manifest("damaged").await.id;
        cluster.add_tenant("deleted").await;
        let request_id = cluster.create_request_id();
        let delete = async move |it: Server| it.tenants.delete_tenant(request_id, "deleted").await;
        cluster.nodes[0].call(delete).await.unwrap();
        cluster.restart_servers(use_no_key).await;
        cluster.damage_object(snapdisk_format::keys::get_manifest_key(id), Damage::Corrupt).await;
        assert_eq!(cluster.purge_tenant("acme").await.deleted_volume_count, 2);
        assert!(cluster.purge_tenant("deleted").await.is_unreadable);
        let error = find_missing_master_key(&cluster.store, &MasterKeys::default()).await;
        assert_eq!(error.unwrap(), None);
    });
}
