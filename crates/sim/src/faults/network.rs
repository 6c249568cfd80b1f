//! Partitions and connection resets.

use snapdisk_emulator::FaultConfig;

use super::FaultInjector;
use crate::cluster::CLIENT_HOST;

impl FaultInjector {
    /// Often spares the plain clients, whose abandoned writes are then checked strictly.
    fn pick_partitioned_hosts(&self) -> Vec<String> {
        let mut hosts = self.cluster.list_hosts();
        hosts.retain(|host| host != CLIENT_HOST || self.random.draw_bool(0.5));
        hosts
    }

    pub(super) async fn block_random_routes(&self) {
        let hosts = &self.pick_partitioned_hosts();
        let routes = hosts.iter().flat_map(|source| hosts.iter().map(move |peer| (source, peer)));
        let probability = self.random.pick_item(&[0.1, 0.3, 0.6]);
        let routes = routes.filter(|_| self.random.draw_bool(probability)).collect();
        self.block_routes("fault_partition", routes).await;
    }

    pub(super) async fn isolate_server(&self) {
        let node = self.cluster.pick_node();
        let directions = self.random.pick_item(&[&[true][..], &[false], &[true, false]]);
        let mut routes = Vec::new();
        let hosts = self.pick_partitioned_hosts();
        for peer in &hosts {
            let get_route = |&is_outgoing: &bool| {
                if is_outgoing { (&node.name, peer) } else { (peer, &node.name) }
            };
            routes.extend(directions.iter().map(get_route));
        }
        self.block_routes("fault_isolation", routes).await;
    }

    pub(super) async fn split_cluster(&self) {
        let node = self.cluster.pick_node();
        let peers = self.cluster.nodes.iter();
        let routes = peers.flat_map(|peer| [(&node.name, &peer.name), (&peer.name, &node.name)]);
        node.store
            .set_config(FaultConfig { hang_probability: 1.0, ..self.cluster.config.store.clone() });
        self.block_routes("fault_split_brain", routes.collect()).await;
        node.store.set_config(self.cluster.config.store.clone());
    }

    pub(super) async fn block_routes(
        &self,
        event: &'static str,
        mut routes: Vec<(&String, &String)>,
    ) {
        routes.retain(|(source, destination)| source != destination);
        self.record_fault(event, &routes);
        let has_client = routes.iter().any(|(source, _)| *source == CLIENT_HOST);
        let _partition = has_client.then(|| self.cluster.client_partitions.begin_disruption());
        let set_blocked = |is_blocked| {
            for (source, destination) in &routes {
                self.cluster.network.set_route_blocked(source, destination, is_blocked);
            }
        };
        set_blocked(true);
        self.hold_fault().await;
        tracing::info!(?routes, "the partition ends");
        set_blocked(false);
    }

    /// A server without the store does not learn that its log is closed.
    pub(super) async fn refuse_connections(&self) {
        let (cluster, node) = (&self.cluster, self.cluster.pick_node());
        let mut hosts = cluster.list_hosts();
        hosts.retain(|host| host != CLIENT_HOST && self.random.draw_bool(0.9));
        self.record_fault("fault_firewall", (&node.name, &hosts));
        hosts.iter().for_each(|host| cluster.refuse_connections(host, &node));
        if self.random.draw_bool(0.5) {
            node.store
                .set_config(FaultConfig { hang_probability: 1.0, ..cluster.config.store.clone() });
        }
        self.hold_fault().await;
        hosts.iter().for_each(|host| cluster.allow_connections(host, &node));
        node.store.set_config(cluster.config.store.clone());
    }

    pub(super) fn reset_connections(&self) {
        let node = self.cluster.pick_node();
        let mut peers = self.cluster.list_hosts();
        peers.retain(|_| self.random.draw_bool(0.5));
        self.record_fault("fault_connection_reset", (&node.name, &peers));
        peers.iter().for_each(|peer| self.cluster.network.reset_connections(&node.name, peer));
    }
}
