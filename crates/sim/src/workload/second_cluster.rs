//! A second cluster on a copy of the bucket, in the same network as the original.
//!
//! The copy is taken while the original runs, so it names that cluster's running incarnations. The
//! history checker does not know the second cluster's writes, and so detects any that the original's
//! clients read.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use snapdisk_api::{UpdateSettingsRequest, VolumeInfo};
use snapdisk_attach::{GatewayConfig, GatewayError, NbdGateway};
use snapdisk_emulator::{FaultConfig, FaultyStore};
use snapdisk_server::{Environment, Server};
use snapdisk_sim_runtime::Process;
use snapdisk_store::StoreBackend;
use snapdisk_volume::EngineConfig;

use super::{RETRY_DELAY, Workload};

const HOST_PREFIX: &str = "copy-";
const SERVER_HOSTS: [&str; 2] = ["copy-server-0", "copy-server-1"];
const CLIENT_HOST: &str = "copy-client";
/// The share of the seeds with faults.
const SECOND_CLUSTER_PROBABILITY: f64 = 0.3;
/// Long enough for a takeover, a write and an attachment.
const RUN_DURATION: Duration = Duration::from_secs(8);
const REDIRECT_DURATION: Duration = Duration::from_secs(2);

struct CopyServer {
    /// Also its address.
    host: &'static str,
    process: Process,
    server: Server,
}

impl Workload {
    /// Starts the cluster at a random time within `fault_duration`, uses it, and stops it.
    pub async fn run_second_cluster(&self, fault_duration: Duration) {
        if !self.may_inject_faults() || !self.random.draw_bool(SECOND_CLUSTER_PROBABILITY) {
            return;
        }
        self.runtime.sleep(self.runtime.random_duration(fault_duration / 2)).await;
        tracing::info!("a second cluster starts on a copy of the bucket");
        self.runtime.mark_coverage("fault_second_cluster");
        let objects = Arc::new(self.cluster.store.create_backup().await.objects);
        let faults = FaultConfig::with_latency(self.cluster.config.store.latency);
        let backend = Arc::new(FaultyStore::new(self.runtime.clone(), objects, faults));
        let start_process = |host| (host, self.cluster.simulation.start_process(host, 0));
        let (server_processes, client) =
            (SERVER_HOSTS.map(start_process), start_process(CLIENT_HOST));
        let starts = server_processes
            .iter()
            .map(|(host, process)| self.start_copy_server(host, process.clone(), backend.clone()));
        if let Some(servers) = join_all(starts).await.into_iter().collect::<Option<Vec<_>>>() {
            self.use_second_cluster(&servers, &client.1).await;
        }
        for (host, process) in server_processes.into_iter().chain([client]) {
            process.crash();
            self.cluster.network.close_sockets(host);
        }
    }

    /// Returns `None` if damage in the copy prevents the start.
    async fn start_copy_server(
        &self,
        host: &'static str,
        process: Process,
        backend: Arc<dyn StoreBackend>,
    ) -> Option<CopyServer> {
        let mut config = self.cluster.config.server.clone();
        (config.name, config.nbd_address) = (host.to_owned(), host.to_owned());
        let environment = Environment {
            backup_connector: None,
            runtime: process.get_runtime(),
            backend,
            network: self.cluster.network.get_host_network(host),
            listener: self.cluster.network.listen(host, host),
            authenticator: None,
            replica_file: None,
            disk: None,
        };
        let server = process.run_task(Server::start(config, environment)).await?.ok()?;
        // No attachment may expire, so that only the original cluster could end one.
        let request = UpdateSettingsRequest {
            attachment_timeout_seconds: Some(EngineConfig::default().attachment_timeout.as_secs()),
            ..UpdateSettingsRequest::default()
        };
        let (id, caller) = (self.allocate_request_id(), server.clone());
        process.run_task(async move { caller.update_settings(id, request).await }).await?.ok()?;
        Some(CopyServer { host, process, server })
    }

    async fn use_second_cluster(&self, servers: &[CopyServer], gateway_process: &Process) {
        let volumes = self.state.lock().volumes.clone();
        let uses = volumes.iter().map(|volume| {
            let server = &servers[self.random.draw_index(servers.len())];
            self.runtime.timeout(RUN_DURATION, async {
                self.overwrite_copied_volume(server, &volume.name).await;
                self.attach_copied_volume(server, &volume.name, gateway_process).await
            })
        });
        let gateways: Vec<_> = join_all(uses).await.into_iter().flatten().flatten().collect();
        self.set_addresses_exchanged(true);
        self.runtime.sleep(REDIRECT_DURATION).await;
        self.set_addresses_exchanged(false);
        for gateway in gateways {
            let detach = gateway_process.run_task(async move { gateway.detach().await });
            let result = self.runtime.timeout(REDIRECT_DURATION, detach).await.ok().flatten();
            assert!(
                result != Some(Err(GatewayError::AttachmentEnded)),
                "the original cluster has ended an attachment of the second cluster"
            );
            if result == Some(Ok(())) {
                self.runtime.mark_coverage("second_cluster_gateway_detached");
            }
        }
    }

    /// Makes the addresses of each cluster lead to servers of the other, as after their reuse. That
    /// applies to the original's servers and to the second cluster's gateways.
    fn set_addresses_exchanged(&self, is_exchanged: bool) {
        let network = &self.cluster.network;
        for copy_host in SERVER_HOSTS {
            let target = is_exchanged.then(|| self.cluster.pick_node().address.clone());
            network.set_redirect(CLIENT_HOST, copy_host, target);
            network.reset_connections(CLIENT_HOST, copy_host);
        }
        for node in &self.cluster.nodes {
            for peer in self.cluster.nodes.iter().filter(|peer| peer.name != node.name) {
                let target = is_exchanged.then(|| self.random.pick_item(&SERVER_HOSTS).to_owned());
                network.set_redirect(&node.name, &peer.address, target);
                network.reset_connections(&node.name, &peer.name);
            }
        }
    }

    /// Returns without a write if the volume is attached, or is not in the copy.
    async fn overwrite_copied_volume(&self, server: &CopyServer, name: &str) {
        while let Some(info) = server.get_volume(name).await.filter(|it| it.attachment.is_none()) {
            let data = Bytes::from(vec![0xc5; info.size_bytes as usize]);
            if let Ok(client) = self.open_export(CLIENT_HOST, server.host, &info.export_name).await
                && client.write(0, data.clone()).await.is_ok()
                && client.flush().await.is_ok()
                && let Ok(actual) = client.read(0, data.len() as u32).await
            {
                assert!(actual == data, "the second cluster has lost a write to {name}");
                return self.runtime.mark_coverage("second_cluster_volume_written");
            }
            self.runtime.sleep(RETRY_DELAY).await;
        }
    }

    /// Dropping the future cancels the attach. Until its first result a gateway identifies its
    /// cluster only by address, so after `set_addresses_exchanged` it would attach to the original.
    async fn attach_copied_volume(
        &self,
        server: &CopyServer,
        name: &str,
        process: &Process,
    ) -> Option<NbdGateway> {
        let config = GatewayConfig {
            servers: vec![server.host.to_owned()],
            is_forced: true,
            ..self.create_gateway_config(name, CLIENT_HOST)
        };
        let network = self.cluster.network.get_host_network(CLIENT_HOST);
        let (attach, result) =
            NbdGateway::attach(process.get_runtime(), network, config).remote_handle();
        process.run_task(attach).await?;
        result.await.ok()
    }
}

impl CopyServer {
    async fn get_volume(&self, name: &str) -> Option<VolumeInfo> {
        let (server, name) = (self.server.clone(), name.to_owned());
        let info = self
            .process
            .run_task(async move { server.volumes.get_volume(&name).await })
            .await?
            .ok()?;
        assert!(info.uri.contains(HOST_PREFIX), "the second cluster reports the URI {}", info.uri);
        Some(info)
    }
}
