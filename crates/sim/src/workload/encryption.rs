//! The life cycle of an encrypted tenant: lost key records, a rewrap, and a purge that races with
//! creations and with a delayed purge.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use snapdisk_api::{
    ApiError, CreateSnapshotRequest, CreateTenantRequest, CreateVolumeRequest, ErrorCode,
    ForkVolumeRequest,
};
use snapdisk_format::encryption::{KeyName, KeyRecord};
use snapdisk_format::envelope::Record;
use snapdisk_nbd::{Client, ClientHandshake, HandshakeError};
use snapdisk_store::{Operation, PutCondition, StoreBackend};
use snapdisk_workload::BLOCK_BYTES;
use tokio::sync::oneshot;

use super::{RETRY_DELAY, Workload};
use crate::cluster::CLIENT_HOST;
use crate::store::RequestFilter;

/// The tenant of the other rounds' volumes, if the servers have a master key.
const MAIN_TENANT: &str = "encrypted";
const PURGED_TENANT: &str = "purged";
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
const RACING_CREATION_COUNT: usize = 8;
const CONTENT: Bytes = Bytes::from_static(&[7; BLOCK_BYTES as usize]);

impl Workload {
    /// Returns the tenant for a new volume.
    pub fn find_encrypted_tenant(&self) -> Option<String> {
        let master_keys = &self.cluster.config.server.object_cache.master_keys;
        (!master_keys.is_empty()).then(|| MAIN_TENANT.to_owned())
    }

    pub(super) async fn create_encrypted_tenant(&self) {
        if self.find_encrypted_tenant().is_some() {
            self.create_named_tenant(MAIN_TENANT).await;
        }
    }

    pub async fn run_encryption_round(&self) {
        self.create_named_tenant(PURGED_TENANT).await;
        let key = self.create_readable_volume("purged-first").await;
        let snapshot_client = self.open_purged_snapshot("purged-first").await;
        self.require_fork_refusal("purged-first").await;
        let rewrap = self.cluster.call_api(|server| async move { server.rewrap_keys().await });
        assert!(rewrap.await.result.expect("a rewrap succeeds").problems.is_empty());

        let (resume_sender, delayed_purge) = self.start_delayed_purge().await;
        let id = self.allocate_request_id();
        let purge =
            self.cluster.call_api_with_timeouts(CALL_TIMEOUT..=CALL_TIMEOUT, |server| async move {
                server.purge_tenant(id, PURGED_TENANT, &|_| ()).await
            });
        let creations = (0..RACING_CREATION_COUNT).map(|index| async move {
            let max_delay = self.cluster.config.store.latency * 20;
            self.runtime.sleep(self.runtime.random_duration(max_delay)).await;
            drop(self.create_purged_volume(&format!("purged-{index}")).await);
        });
        let (outcome, _) = futures::join!(purge, join_all(creations));
        assert!(outcome.result.expect("a purge succeeds").is_unreadable);
        let volumes = self.cluster.store.list_tenant_volumes(PURGED_TENANT);
        assert!(volumes.is_empty(), "volume {} has survived its tenant's purge", volumes[0].name);
        for object_key in key.list_object_keys() {
            assert!(self.read_key_record(&object_key).await.is_destroyed(), "{object_key} remains");
        }
        let result = snapshot_client.read(0, BLOCK_BYTES as u32).await;
        assert!(result.is_err(), "a snapshot is readable after its tenant's purge");

        self.create_named_tenant(PURGED_TENANT).await;
        let key = self.create_readable_volume("purged-second").await;
        resume_sender.send(()).ok();
        delayed_purge.await;
        let record = self.read_key_record(&key.list_object_keys()[0]).await;
        assert!(!record.is_destroyed(), "a delayed purge has destroyed a later tenant's key");
        assert_eq!(self.cluster.store.list_tenant_volumes(PURGED_TENANT).len(), 1);
    }

    async fn create_named_tenant(&self, name: &'static str) {
        let id = self.allocate_request_id();
        let outcome = self.cluster.call_api(|server| async move {
            let request = CreateTenantRequest { name: name.to_owned(), ..Default::default() };
            server.tenants.create_tenant(id, request).await
        });
        assert!(outcome.await.result.expect("the tenant is new").is_encrypted);
    }

    async fn create_purged_volume(&self, name: &str) -> Result<(), ApiError> {
        let (id, tenant) = (self.allocate_request_id(), Some(PURGED_TENANT.to_owned()));
        let (name, size_bytes) = (name.to_owned(), BLOCK_BYTES);
        let request = CreateVolumeRequest { name, size_bytes, tenant, ..Default::default() };
        let outcome = self.cluster.call_api_with_timeouts(CALL_TIMEOUT..=CALL_TIMEOUT, |server| {
            let request = request.clone();
            async move { server.volumes.create_volume(id, request).await }
        });
        outcome.await.result.map(drop)
    }

    /// The volume must refuse clients without its key's records, and serve them with either record.
    async fn create_readable_volume(&self, name: &str) -> KeyName {
        self.create_purged_volume(name).await.expect("the name is free");
        let manifest = self.cluster.store.find_manifest(name).expect("the volume exists");
        let key = manifest.get_key_name().expect("the volume is encrypted");
        let (objects, object_keys) =
            (self.cluster.store.get_memory_store(), key.list_object_keys());
        let kept_key = &object_keys[self.random.draw_index(2)];
        let kept = objects.get(kept_key, None).await.expect("the key has both records");
        objects.delete(&object_keys).await.expect("the memory store has no faults");
        let is_refused = self.open_purged_export(name).await.is_err();
        assert!(is_refused, "volume {name} has accepted a client without its key");
        objects.put(kept_key, kept.bytes, PutCondition::Always).await.expect("no faults");
        loop {
            if let Ok(client) = self.open_purged_export(name).await
                && client.write(0, CONTENT).await.is_ok()
            {
                return key;
            }
            self.runtime.sleep(RETRY_DELAY).await;
        }
    }

    async fn open_purged_export(&self, export_name: &str) -> Result<Client, HandshakeError> {
        let network = self.cluster.network.get_host_network(CLIENT_HOST);
        let connection = network.connect(&self.cluster.pick_node().address).await?;
        let mut handshake = ClientHandshake::start(connection).await?;
        handshake.negotiate_features(export_name).await?;
        Ok(Client::start(&self.runtime, handshake.open_export(export_name).await?))
    }

    async fn open_purged_snapshot(&self, volume: &'static str) -> Client {
        let id = self.allocate_request_id();
        let outcome = self.cluster.call_api(|server| async move {
            let request = CreateSnapshotRequest { name: "first".to_owned() };
            server.volumes.create_snapshot(id, volume, request).await
        });
        let export_name = outcome.await.result.expect("the volume exists").export_name;
        loop {
            if let Ok(client) = self.open_purged_export(&export_name).await
                && let Ok(data) = client.read(0, BLOCK_BYTES as u32).await
            {
                assert!(data == CONTENT, "the snapshot of {volume} has wrong content");
                return client;
            }
            self.runtime.sleep(RETRY_DELAY).await;
        }
    }

    async fn require_fork_refusal(&self, source: &'static str) {
        let id = self.allocate_request_id();
        let outcome = self.cluster.call_api(|server| async move {
            let (name, tenant) = ("purged-fork".to_owned(), Some(MAIN_TENANT.to_owned()));
            let request = ForkVolumeRequest { name, tenant, ..Default::default() };
            server.volumes.fork_volume(id, source, request).await
        });
        let code = outcome.await.result.err().map(|error| error.code);
        assert_eq!(code, Some(ErrorCode::FailedPrecondition), "another tenant has forked {source}");
    }

    /// Starts a purge, and suspends it at its listing of keys until the sender is used.
    async fn start_delayed_purge(&self) -> (oneshot::Sender<()>, impl Future<Output = Option<()>>) {
        let (node, id) = (self.cluster.pick_node(), self.allocate_request_id());
        let listing =
            node.triggers.hold_request(RequestFilter::new(Operation::List, "keys/purged"));
        let (resume_sender, resume_receiver) = oneshot::channel();
        let (suspension_sender, suspension_receiver) = oneshot::channel::<()>();
        let task = self.runtime.spawn(async move {
            let call = node.call_server(|server| async move {
                let mut purge = pin!(server.purge_tenant(id, PURGED_TENANT, &|_| ()));
                let held_request = tokio::select! {
                    biased;
                    held_request = listing => held_request,
                    _ = &mut purge => return,
                };
                drop(suspension_sender);
                resume_receiver.await.ok();
                drop(held_request);
                drop(purge.await);
            });
            call.await
        });
        suspension_receiver.await.ok();
        (resume_sender, task)
    }

    async fn read_key_record(&self, object_key: &str) -> KeyRecord {
        let object = self.cluster.store.get_memory_store().get(object_key, None).await;
        KeyRecord::decode(object_key, &object.expect("the record exists").bytes).expect("intact")
    }
}
