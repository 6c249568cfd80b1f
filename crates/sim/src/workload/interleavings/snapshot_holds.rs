//! A round that deletes and collects a snapshot under its gateway.

use snapdisk_attach::StartMode;
use snapdisk_emulator::FaultConfig;
use snapdisk_store::Operation;

use super::{DELIVERY_DELAY, OLD_VALUE, Round, SNAPSHOT_NAME, verify_value};
use crate::cluster::Cluster;

impl Round<'_> {
    /// The store may refuse the hold until after the collection. The attach may then fail, but if it
    /// succeeds, the gateway must read the snapshot, also on a new link.
    pub(super) async fn collect_during_snapshot_attach(&self) -> Option<()> {
        self.create_overwritten_snapshot().await?;
        let (host, target) =
            (format!("gateway-{}", self.name), format!("{}@{SNAPSHOT_NAME}", self.name));
        let error_probability = self.workload.random.pick_item(&[0.0, 1.0]);
        let faults =
            FaultConfig { error_probability, ..self.select_requests(Operation::Put, "/holds/") };
        let collect = self.run_with_store_faults(faults, async {
            let runtime = &self.cluster.runtime;
            runtime.sleep(runtime.random_duration(DELIVERY_DELAY * 50)).await;
            self.delete_snapshot().await?;
            self.collect_volume().await
        });
        let (gateway, _) =
            futures::join!(self.start_gateway_on_host(host, &target, StartMode::Volatile), collect);
        let gateway = gateway?;
        let snapshots = self.cluster.store.find_manifest(&self.name)?.snapshots;
        assert!(
            snapshots.iter().any(|snapshot| snapshot.name == SNAPSHOT_NAME),
            "a collection has dropped {target} under its gateway"
        );
        self.restart_owner().await?;
        let Cluster { network, nodes, runtime, .. } = self.cluster;
        nodes.iter().for_each(|node| network.reset_connections(&gateway.host, &node.name));
        runtime.sleep(DELIVERY_DELAY * 50).await;
        let result =
            async { verify_value(&gateway.connect_client().await?, OLD_VALUE).await }.await;
        assert_eq!(gateway.gateway.detach().await, Ok(()), "the gateway of {target} failed");
        result
    }
}
