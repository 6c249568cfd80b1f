//! Rounds in which a firewall refuses connections to a running owner, so that it loses its log while it
//! holds its lease. Then a client or an administrator gives it a chance to reply.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use snapdisk_api::{
    ApiError, CreateSnapshotRequest, CreateVolumeRequest, DeleteVolumeRequest, DetachVolumeRequest,
    GcRequest, MoveVolumeRequest,
};
use snapdisk_attach::NbdGateway;
use snapdisk_format::keys;
use snapdisk_format::manifest::Manifest;
use snapdisk_nbd::HandshakeError;
use snapdisk_server::Server;
use snapdisk_store::Operation;
use snapdisk_workload::{BLOCK_BYTES, CacheMode, CheckedClient, VolumeKey};

use super::Workload;
use crate::cluster::{CLIENT_HOST, CrashKind, Node};
use crate::store::RequestFilter;

const VOLUME_BYTES: u32 = 8 * BLOCK_BYTES as u32;
const SNAPSHOT_NAME: &str = "temporary";
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Monitors connect to every member, and owners form their replica sets, within this time.
const SETTLING_DURATION: Duration = Duration::from_secs(3);

/// The step that follows the takeover.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    /// A plain connection stays open on the old owner throughout.
    KeepReader,
    /// Like `KeepReader`, for one that opens during a CAS of the manifest.
    RaceReader,
    OpenReader,
    OpenNewToken,
    ReturnGateway,
    /// Deletes, through the old owner, a snapshot that only the new one knows.
    DeleteSnapshot,
    /// The old owner's CAS that deletes the volume reaches the store after the takeover.
    DelayRelease,
    DamageManifest,
    /// Collects the segments that the old owner reads for the gateway.
    Collect,
    ForceDetach,
    MoveAndForceDetach,
}

impl Action {
    const ALL: [Self; 11] = [
        Self::KeepReader,
        Self::RaceReader,
        Self::OpenReader,
        Self::OpenNewToken,
        Self::ReturnGateway,
        Self::DeleteSnapshot,
        Self::DelayRelease,
        Self::DamageManifest,
        Self::Collect,
        Self::ForceDetach,
        Self::MoveAndForceDetach,
    ];
}

struct Round<'a> {
    workload: &'a Workload,
    name: String,
    key: VolumeKey,
    gateway_host: String,
    client: CheckedClient,
    old_owner: Arc<Node>,
}

impl Workload {
    pub fn draw_early_takeover_round_count(&self) -> usize {
        let has_voters = self.cluster.nodes.len() >= 3;
        if has_voters && !self.config.is_fault_free { self.random.pick_item(&[0, 3]) } else { 0 }
    }

    /// Needs a cluster without volumes, and leaves one.
    pub async fn run_early_takeover_round(&self) {
        let (id, name) = (self.allocate_request_id(), format!("early-{}", self.allocate_number()));
        let request = CreateVolumeRequest {
            name: name.clone(),
            size_bytes: VOLUME_BYTES.into(),
            durability: Some(self.draw_durability()),
            tenant: self.find_encrypted_tenant(),
            ..Default::default()
        };
        let creation = self.cluster.call_api(|server| {
            let request = request.clone();
            async move { server.volumes.create_volume(id, request).await }
        });
        creation.await.result.unwrap_or_else(|error| panic!("create {name}: {error:?}"));

        let host = format!("gateway-{}", self.allocate_number());
        let process = self.cluster.start_process(&host);
        let network = self.cluster.network.get_host_network(&host);
        let config = self.create_gateway_config(&name, &host);
        let attach = process.run_task(NbdGateway::attach(process.get_runtime(), network, config));
        let gateway = attach.await.and_then(Result::ok).expect("an attach without faults succeeds");
        self.serve_gateway(&host, &process, &gateway);
        let key = self.checker.create_volume();
        let mode = CacheMode::WriteBack(host.clone());
        let session = self.checker.open_session(key, self.allocate_number(), mode);
        let client = self.open_export(&host, &host, &gateway.get_export_name()).await;
        let client = client.expect("the gateway accepts its export name");
        let client = CheckedClient::new(client, self.checker.clone(), session);
        self.runtime
            .sleep(SETTLING_DURATION + self.runtime.random_duration(SETTLING_DURATION))
            .await;

        let old_owner = self.cluster.find_owner(&name).expect("an attached volume has an owner");
        let gateway_host = host.clone();
        let round = Round { workload: self, name, key, gateway_host, client, old_owner };
        let action = self.random.pick_item(&Action::ALL);
        tracing::info!(round.name, round.old_owner.name, ?action, "a firewall refuses an owner");
        round.run_action(action).await;
        round.allow_connections();
        if round.find_manifest().is_some_and(|manifest| manifest.attachment.is_some()) {
            round.write_and_read(VOLUME_BYTES / 2).await;
            let detach = process.run_task(async move { gateway.detach().await }).await;
            assert!(matches!(detach, Some(Ok(()))), "{host} cannot detach: {detach:?}");
        }
        self.cluster.crash_process(&host, &process, CrashKind::Kill);
        self.check_history();
        // The old owner finds its log closed, and rejoins.
        self.runtime.sleep(SETTLING_DURATION).await;
        self.delete_and_collect_volumes().await;
        self.wait_until_servers_are_empty().await;
    }
}

impl Round<'_> {
    async fn run_action(&self, action: Action) {
        let Workload { cluster, runtime, .. } = self.workload;
        let old_owner = &*self.old_owner;
        self.write_and_read(VOLUME_BYTES).await;
        match action {
            Action::KeepReader => self.read_after_takeover(self.open_reader().await).await,
            Action::RaceReader => {
                drop(self.open_reader().await);
                self.workload.wait_for_close_delivery().await;
                let open_reader = async {
                    let request = self.hold_manifest_put().await;
                    let reader = runtime.timeout(SETTLING_DURATION / 16, self.open_reader()).await;
                    drop(request);
                    reader.ok().flatten()
                };
                let (reader, ()) = futures::join!(open_reader, self.create_snapshot(old_owner));
                self.read_after_takeover(reader).await;
            }
            Action::OpenReader => {
                self.take_over(true, async { drop(self.open_reader().await) }).await
            }
            Action::OpenNewToken => self.take_over(true, self.open_new_token()).await,
            Action::ReturnGateway => self.take_over(true, self.return_gateway()).await,
            Action::DeleteSnapshot => {
                let delete = async {
                    self.create_snapshot(&self.get_owner()).await;
                    self.delete_snapshot(old_owner).await;
                };
                self.take_over(true, delete).await;
            }
            Action::DelayRelease => {
                let id = self.workload.allocate_request_id();
                let delete = self.call_node(old_owner, move |server, name| async move {
                    let request = DeleteVolumeRequest { force: true, with_snapshots: true };
                    server.volumes.delete_volume(id, &name, request).await
                });
                let delay_release = async {
                    let request = self.hold_manifest_put().await;
                    let key = self.get_manifest_key();
                    let (hold_retries, retries) = futures::future::abortable(self.hold_puts(key));
                    let finish_release = async {
                        drop(request);
                        retries.abort();
                        runtime.sleep(SETTLING_DURATION / 8).await;
                    };
                    let take_over = async {
                        self.take_over(true, finish_release).await;
                        retries.abort();
                    };
                    let (Err(_), ()) = futures::join!(hold_retries, take_over);
                };
                futures::join!(delay_release, delete);
                assert_eq!(self.find_manifest(), None, "a successful deletion had no effect");
            }
            Action::DamageManifest => self.take_over(true, self.damage_manifest()).await,
            Action::Collect => {
                for length in [VOLUME_BYTES, VOLUME_BYTES - BLOCK_BYTES as u32] {
                    self.client.write(0, length, true).await.expect("a gateway's write succeeds");
                    self.create_snapshot(old_owner).await;
                    self.delete_snapshot(old_owner).await;
                }
                let collect = async {
                    let run_gc = |server: Server, name| async move {
                        let request = GcRequest { volume: Some(name), dry_run: false };
                        server.jobs.run_gc(request, &|_| ()).await
                    };
                    self.call_node(&self.get_owner(), run_gc).await;
                    self.client.read(0, VOLUME_BYTES).await.expect("a gateway's read succeeds");
                };
                self.take_over(false, collect).await;
            }
            Action::ForceDetach => self.take_over(false, self.force_detach()).await,
            Action::MoveAndForceDetach => {
                let move_and_detach = async {
                    let (owner, id) = (self.get_owner(), self.workload.allocate_request_id());
                    let mut names = cluster.nodes.iter().map(|node| node.name.clone());
                    let to = names.find(|name| ![&owner.name, &old_owner.name].contains(&name));
                    let name = self.name.clone();
                    // A drained target refuses the move.
                    let call = owner.call_server(async move |server| {
                        server.volumes.move_volume(id, &name, MoveVolumeRequest { to }).await
                    });
                    drop(call.await);
                    self.force_detach().await;
                };
                self.take_over(false, move_and_detach).await;
            }
        }
    }

    /// Runs `step` once another server owns the volume. No PUT to its logs tells the old owner of that.
    async fn take_over(&self, is_gateway_refused: bool, step: impl Future<Output = ()>) {
        let Workload { cluster, runtime, .. } = self.workload;
        let manifest = self.find_manifest().expect("the volume exists");
        let log = manifest.owner.expect("an attached volume has an owner").log;
        let run_step = async {
            for node in &cluster.nodes {
                cluster.refuse_connections(&node.name, &self.old_owner);
            }
            if is_gateway_refused {
                cluster.refuse_connections(&self.gateway_host, &self.old_owner);
            }
            while self.find_manifest().is_some_and(|current| current.epoch == manifest.epoch) {
                runtime.sleep(POLL_INTERVAL).await;
            }
            let Some(owner) = cluster.find_owner(&self.name) else { return };
            // If the other servers are drained, its next incarnation takes the volume.
            if owner.name == self.old_owner.name {
                self.allow_connections();
            }
            if is_gateway_refused {
                self.write_and_read(VOLUME_BYTES).await;
            }
            step.await;
        };
        tokio::select! {
            biased;
            never = self.hold_puts(keys::get_log_prefix(log)) => match never {},
            never = self.hold_puts(keys::get_log_prefix(log.get_replicated_log())) => match never {},
            () = run_step => {}
        }
        self.allow_connections();
    }

    async fn hold_puts(&self, prefix: String) -> Infallible {
        let mut held_requests = Vec::new();
        loop {
            held_requests.push(self.hold_put(prefix.clone()).await);
        }
    }

    async fn hold_manifest_put(&self) -> impl Sized {
        self.hold_put(self.get_manifest_key()).await
    }

    fn get_manifest_key(&self) -> String {
        keys::get_manifest_key(self.find_manifest().expect("the volume exists").id)
    }

    async fn hold_put(&self, key_prefix: String) -> impl Sized {
        let key_substring = key_prefix.into();
        let filter = RequestFilter { operation: Operation::Put, key_substring, skip_count: 0 };
        self.old_owner.triggers.hold_request(filter).await
    }

    fn allow_connections(&self) {
        let cluster = &self.workload.cluster;
        for host in cluster.list_hosts() {
            cluster.nodes.iter().for_each(|node| cluster.allow_connections(&host, node));
        }
    }

    async fn write_and_read(&self, length: u32) {
        self.client.write(0, length, true).await.expect("a gateway's write succeeds");
        self.client.read(0, VOLUME_BYTES).await.expect("a gateway's read succeeds");
    }

    /// Returns `None` if the connection ends, as a takeover permits.
    async fn open_reader(&self) -> Option<CheckedClient> {
        let Self { workload, old_owner, name, key, .. } = self;
        let client = workload.open_export(CLIENT_HOST, &old_owner.address, name).await.ok()?;
        let session = workload.checker.open_session(
            *key,
            workload.allocate_number(),
            CacheMode::WriteThrough,
        );
        let client = CheckedClient::new(client, workload.checker.clone(), session);
        client.read(0, VOLUME_BYTES).await.ok().map(|()| client)
    }

    async fn read_after_takeover(&self, reader: Option<CheckedClient>) {
        let read = async {
            if let Some(reader) = reader {
                drop(reader.read(0, VOLUME_BYTES).await);
            }
        };
        let read = self.workload.runtime.timeout(SETTLING_DURATION * 2, read);
        self.take_over(true, async { read.await.unwrap_or_default() }).await;
    }

    async fn open_new_token(&self) {
        let Self { workload, old_owner, name, .. } = self;
        let name = format!("{name}+{}", self.find_manifest().expect("the volume exists").token);
        let open = workload.open_export(CLIENT_HOST, &old_owner.address, &name);
        let result = workload.runtime.timeout(SETTLING_DURATION, open).await;
        if let Ok(Err(HandshakeError::Refused { message, .. })) = result {
            assert!(!message.contains("token"), "the current {name} is refused: {message}");
        }
    }

    /// Lets the gateway reach only the old owner for a while.
    async fn return_gateway(&self) {
        let Workload { cluster, runtime, .. } = self.workload;
        cluster.nodes.iter().for_each(|node| cluster.refuse_connections(&self.gateway_host, node));
        cluster.allow_connections(&self.gateway_host, &self.old_owner);
        runtime.sleep(SETTLING_DURATION / 8).await;
    }

    /// Damages the new owner's manifest just before a CAS of the old one.
    async fn damage_manifest(&self) {
        let Workload { cluster, runtime, .. } = self.workload;
        let key = self.get_manifest_key();
        let damage = async {
            let request = self.hold_manifest_put().await;
            cluster.damage.damage_object(&key, Some("damaged".into())).await;
            drop(request);
        };
        let steps = futures::future::join(damage, self.open_reader());
        drop(runtime.timeout(SETTLING_DURATION / 4, steps).await);
        cluster.damage.repair_object(&key).await;
    }

    async fn create_snapshot(&self, node: &Node) {
        let id = self.workload.allocate_request_id();
        let create = move |server: Server, name: String| async move {
            let request = CreateSnapshotRequest { name: SNAPSHOT_NAME.into() };
            server.volumes.create_snapshot(id, &name, request).await
        };
        self.call_node(node, create).await;
    }

    async fn delete_snapshot(&self, node: &Node) {
        let id = self.workload.allocate_request_id();
        let delete = move |server: Server, name: String| async move {
            server.volumes.delete_snapshot(id, &name, SNAPSHOT_NAME).await
        };
        self.call_node(node, delete).await;
    }

    async fn force_detach(&self) {
        let Some(attachment) = self.find_manifest().and_then(|it| it.attachment) else { return };
        let (id, attachment) =
            (self.workload.allocate_request_id(), attachment.position.attachment);
        let detach = move |server: Server, name: String| async move {
            let request =
                DetachVolumeRequest { attachment_id: attachment.to_string(), force: true };
            server.volumes.detach_volume(id, &name, request).await
        };
        self.call_node(&self.get_owner(), detach).await;
    }

    /// Repeats `call`, which gets the volume's name, until it succeeds. A refusal is a violation.
    async fn call_node<T: Send + 'static, F>(&self, node: &Node, call: impl Fn(Server, String) -> F)
    where
        F: Future<Output = Result<T, ApiError>> + Send + 'static,
    {
        loop {
            match node.call_server(|server| call(server, self.name.clone())).await {
                Some(Ok(_)) => return,
                Some(Err(error)) if !error.is_retryable() => {
                    panic!("{} refused a valid request: {error}", node.name)
                }
                _ => self.workload.runtime.sleep(POLL_INTERVAL).await,
            }
        }
    }

    fn find_manifest(&self) -> Option<Manifest> {
        self.workload.cluster.store.find_manifest(&self.name)
    }

    fn get_owner(&self) -> Arc<Node> {
        self.workload.cluster.find_owner(&self.name).expect("an attached volume has an owner")
    }
}
