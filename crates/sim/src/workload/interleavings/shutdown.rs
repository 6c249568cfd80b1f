//! Rounds that stop or drain a server.

use snapdisk_emulator::FaultConfig;
use snapdisk_format::keys::get_object_key;
use snapdisk_store::Operation;

use super::{MAX_FAULT_DURATION, NEW_VALUE, Round, create_block, verify_value};
use crate::cluster::{CLIENT_HOST, CrashKind};

impl Round<'_> {
    /// The volume's segment PUTs fail for longer than `shutdown_timeout`.
    pub(super) async fn shut_down_without_uploads(&self) -> Option<()> {
        let owner = self.cluster.find_owner(&self.name)?;
        let selection = self.select_requests(Operation::Put, &(self.find_prefix()? + "segments/"));
        self.shut_down_owner(async {
            owner.store.set_config(FaultConfig { error_probability: 1.0, ..selection });
            let timeout = self.cluster.config.server.cluster.shutdown_timeout;
            self.cluster.runtime.sleep(timeout + MAX_FAULT_DURATION).await;
            owner.store.set_config(self.healed_config.clone());
        })
        .await
    }

    /// A lost page prevents the checkpoint of the volume's release.
    pub(super) async fn shut_down_without_page(&self) -> Option<()> {
        let Self { cluster, name, .. } = self;
        self.write_checkpoint().await?;
        let key = get_object_key(cluster.store.find_manifest(name)?.root.page?.object);
        cluster.damage.damage_object(&key, None).await;
        self.restart_owner().await?;
        let _client = self.connect_without_token(name).await;
        let result = self.shut_down_owner(async {}).await;
        cluster.damage.repair_object(&key).await;
        result
    }

    /// A shutdown that succeeds during `fault` must keep the token and an unflushed write.
    async fn shut_down_owner(&self, fault: impl Future<Output = ()>) -> Option<()> {
        let Self { cluster, name, workload, .. } = self;
        let client = workload.connect_with_token(CLIENT_HOST, self.node, name).await?;
        client.write(0, create_block(NEW_VALUE)).await.ok()?;
        let (owner, token) = (cluster.find_owner(name)?, cluster.store.find_manifest(name)?.token);
        let shutdown = owner.call_server(async |server| server.shut_down().await);
        let ((), result) = futures::join!(fault, shutdown);
        cluster.crash_server(&owner, CrashKind::Kill);
        cluster.start_server(&owner).await?;
        result?.ok()?;
        let client = self.connect_without_token(name).await;
        let is_kept = cluster.store.find_manifest(name)?.token == token;
        assert!(is_kept, "the shutdown of {} has changed the token of {name}", owner.name);
        verify_value(&client?, NEW_VALUE).await
    }

    /// A duplicate of a drain arrives after the drained server's restart.
    pub(super) async fn repeat_drain_after_restart(&self) -> Option<()> {
        let cluster = self.cluster;
        let target = cluster.nodes.iter().find(|node| node.name != self.node.name)?;
        let id = Some(self.workload.allocate_request_id());
        let drain_target = || {
            let name = target.name.clone();
            self.call_server(async move |server, _, _| server.drain_server_once(id, &name).await)
        };
        let report = drain_target().await;
        cluster.crash_server(target, CrashKind::Kill);
        cluster.start_server(target).await?;
        report?;
        cluster.runtime.sleep(MAX_FAULT_DURATION / 5).await;
        assert!(drain_target().await.is_none(), "a duplicate has drained {} again", target.name);
        Some(())
    }
}
