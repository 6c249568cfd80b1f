//! Connects the parts of a member, and runs its life cycle.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use snapdisk_api::{ApiError, validate_name};
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_catalog::schedule::validate_schedule;
use snapdisk_format::{LogId, VolumeId};
use snapdisk_log::fence::store_owner_process;
use snapdisk_records::ObjectError;
use snapdisk_replica::{ReplicaClient, ReplicaEnvironment};
use snapdisk_runtime::{Runtime, Task};
use snapdisk_store::Store;
use snapdisk_volume::{Engine, EngineConfig};

use crate::administration::Administration;
use crate::bucket_copy::BucketCopy;
use crate::config::NodeConfig;
use crate::error::{JoinError, OwnerError};
use crate::failure_detection::FailureDetector;
use crate::failure_detection::eviction::Evictor;
use crate::membership::identity::Identity;
use crate::membership::log_placement::LogSlot;
use crate::membership::member_names::{require_unused_name, revoke_earlier_logs};
use crate::membership::{Membership, add_member};
use crate::monitor::MemberMonitor;
use crate::node::{Node, NodeEnvironment};
use crate::peer_sets::{Fencer, PeerSelector, PeerStreams};
use crate::peers::Peers;
use crate::placement::Placer;
use crate::placement::balancing::Balancer;
use crate::placement::drain::Drainer;
use crate::placement::load_sampling::LoadSampler;
use crate::placement::log_relocation::LogRelocator;
use crate::placement::moves::Mover;
use crate::placement::recovery::Recovery;
use crate::placement::store_path::PathMonitor;
use crate::replication::replica_sets::ReplicaSets;
use crate::request::{RequestHandlers, ServerRequest, VolumeRequest};
use crate::routing::VolumeRouter;
use crate::segment_homes::MemberHomes;
use crate::settings::format_conversion::convert_old_format;
use crate::settings::record::ClusterRecordCache;
use crate::settings::upgrade::FormatUpgrader;
use crate::settings::{SettingsManager, open_cluster_record};
use crate::unknown_owner::UnknownOwnerFence;

/// The volumes of an older incarnation are treated like those of another server.
const MAX_EARLIER_LOG_COUNT: usize = 64;

/// A handle to this server's view of the cluster.
#[derive(Clone)]
pub struct Cluster(Arc<ClusterParts>);

pub struct ClusterParts {
    pub node: Arc<Node>,
    pub membership: Arc<Membership>,
    pub identity: Arc<Identity>,
    pub peers: Arc<Peers>,
    pub failure_detector: Arc<FailureDetector>,
    pub evictor: Arc<Evictor>,
    pub placer: Arc<Placer>,
    pub mover: Arc<Mover>,
    pub router: Arc<VolumeRouter>,
    pub settings: Arc<SettingsManager>,
    pub administration: Arc<Administration>,
    pub bucket_copy: Arc<BucketCopy>,
    pub peer_streams: Arc<PeerStreams>,
    fencer: Arc<Fencer>,
    monitor: Arc<MemberMonitor>,
    path_monitor: Arc<PathMonitor>,
    balancer: Arc<Balancer>,
    relocator: Arc<LogRelocator>,
    drainer: Arc<Drainer>,
    replica_sets: Arc<ReplicaSets>,
    upgrader: Arc<FormatUpgrader>,
}

impl Deref for Cluster {
    type Target = ClusterParts;

    fn deref(&self) -> &ClusterParts {
        &self.0
    }
}

impl ClusterParts {
    pub fn create_unknown_owner_fence(&self) -> UnknownOwnerFence {
        UnknownOwnerFence {
            node: self.node.clone(),
            membership: self.membership.clone(),
            peers: self.peers.clone(),
            failure_detector: self.failure_detector.clone(),
            fencer: self.fencer.clone(),
        }
    }

    fn new(
        node: Arc<Node>,
        record: &Arc<ClusterRecordCache>,
        handlers: &Arc<RequestHandlers>,
        identity_timeout: Duration,
        bucket_copy: Arc<BucketCopy>,
    ) -> Self {
        let membership = Membership::new(&node);
        let weak_membership = Arc::downgrade(&membership);
        node.replicas.set_address_resolver(Box::new(move |name| {
            let members = weak_membership.upgrade().map(|membership| membership.get_members());
            let members = members.unwrap_or_default();
            let named_members = members.iter().filter(|member| member.name == name);
            named_members.map(|member| member.address.clone()).collect()
        }));
        let copied_logs = bucket_copy.get_copied_logs();
        let identity = Identity::new(&node, &membership, identity_timeout, copied_logs);
        let peers = Peers::new(&node, &identity, handlers);
        MemberHomes::install_homes(&node, &membership, &peers);
        let failure_detector = FailureDetector::new(&node, &membership, &identity, &peers);
        let fencer = Fencer::new(&node, &membership, &identity, &peers);
        let sampler = LoadSampler::new(&node, &membership, &peers);
        let placer = Placer::new(&node, &membership, &peers, &failure_detector, &sampler, &fencer);
        let mover = Mover::new(&node, &membership, &peers, &failure_detector, &sampler);
        let router =
            VolumeRouter::new(&node, &membership, &peers, &failure_detector, &placer, &mover);
        let evictor = Evictor::new(&node, &membership, &peers);
        let recovery =
            Recovery::new(&node, &membership, &peers, &failure_detector, &sampler, &fencer);
        let replica_sets = ReplicaSets::new(&node, &membership, &peers);
        let drainer = Drainer::new(&node, &membership, &sampler, &mover, &replica_sets);
        let relocator = LogRelocator::new(&node, &mover);
        let settings = SettingsManager::new(&node, record);
        let upgrader = FormatUpgrader::new(&node, &membership, &peers, record, &settings);
        let peer_streams = PeerStreams::new(&node, &identity);
        handlers.register_handler(&node);
        handlers.register_handler(&peers);
        handlers.register_handler(&peer_streams);
        handlers.register_handler(&placer);
        handlers.register_handler(&mover);
        handlers.register_handler(&drainer);
        Self {
            administration: Administration::new(
                &node,
                &membership,
                &peers,
                &failure_detector,
                &router,
                &upgrader,
                &fencer,
            ),
            monitor: MemberMonitor::new(&node, &membership, &failure_detector, &evictor, &recovery),
            path_monitor: PathMonitor::new(&node, &peers, &sampler),
            balancer: Balancer::new(&node, &sampler, &mover, &relocator),
            relocator,
            bucket_copy,
            node,
            membership,
            identity,
            peers,
            failure_detector,
            evictor,
            placer,
            mover,
            router,
            settings,
            peer_streams,
            fencer,
            drainer,
            replica_sets,
            upgrader,
        }
    }
}

impl Cluster {
    /// Starts an incarnation and adds it to the member list. It registers the handlers of this
    /// crate's requests in `handlers`, which the caller must keep.
    pub async fn join(
        config: NodeConfig,
        environment: NodeEnvironment,
        handlers: &Arc<RequestHandlers>,
    ) -> Result<Self, JoinError> {
        validate_name("server", &config.name)?;
        validate_schedule(config.settings.schedule)?;
        let (runtime, store) = (&environment.runtime.clone(), &environment.store.clone());
        let (retry_interval, identity_timeout) =
            (config.cluster.monitor_interval, config.identity_timeout);
        let check_name = || require_unused_name(runtime, store, &config);
        let earlier_members = retry_rejected_step(runtime, retry_interval, check_name).await?;
        let open_record = || open_cluster_record(runtime, store, &config.settings);
        let record = retry_rejected_step(runtime, retry_interval, open_record).await?;
        let has_credentials = environment.authenticator.is_some();
        let open_copy =
            || Box::pin(BucketCopy::open(runtime, store, &config.cluster, has_credentials));
        let bucket_copy = retry_rejected_step(runtime, retry_interval, open_copy).await?;
        let convert = || Box::pin(convert_old_format(runtime, store, &record, &config.cluster));
        retry_rejected_step(runtime, retry_interval, convert).await?;
        let earlier_logs = revoke_earlier_logs(runtime, store, &earlier_members).await;
        let (cache_config, disk) = (config.object_cache.clone(), environment.disk.clone());
        let object_cache =
            ObjectCache::open(runtime.clone(), store.clone(), cache_config, disk).await;
        let NodeConfig { name, nbd_address, engine, .. } = &config;
        let replicas = ReplicaClient::start(ReplicaEnvironment {
            runtime: runtime.clone(),
            store: store.clone(),
            clock_monitor: environment.clock_monitor.clone(),
            network: environment.network.clone(),
            name: name.clone(),
            address: nbd_address.clone(),
            file: environment.replica_file.clone(),
        });
        let start_engine = || async {
            let slot = LogSlot::reserve(runtime, store, name).await.map_err(ObjectError::from)?;
            Ok(start_incarnation(runtime, store, &object_cache, engine, name, nbd_address, slot)
                .await?)
        };
        let engine = retry_rejected_step(runtime, retry_interval, start_engine).await?;
        engine.set_earlier_logs(earlier_logs);
        let node = Node::new(config, environment, object_cache, replicas, engine);
        let cluster = Self(Arc::new(ClusterParts::new(
            node,
            &record,
            handlers,
            identity_timeout,
            bucket_copy,
        )));
        cluster.settings.apply_settings();
        let list_members = || async { Ok(cluster.membership.refresh_members().await?) };
        retry_rejected_step(runtime, retry_interval, list_members).await?;
        Ok(cluster)
    }

    /// Starts the background tasks, which run until the result is dropped.
    pub fn spawn_tasks(&self) -> Vec<Task<()>> {
        let runtime = &self.node.runtime;
        let mut tasks = vec![
            runtime.spawn(self.clone().rejoin_when_fenced()),
            runtime.spawn(self.monitor.clone().monitor_members()),
            runtime.spawn(self.failure_detector.clone().confirm_successors()),
            runtime.spawn(self.upgrader.clone().follow_cluster_record()),
            runtime.spawn(self.upgrader.clone().finish_activation()),
            runtime.spawn(self.balancer.clone().release_idle_volumes()),
            runtime.spawn(self.balancer.clone().rebalance_volumes()),
            runtime.spawn(self.replica_sets.clone().monitor_peers()),
            runtime.spawn(PeerSelector::maintain_sets(
                self.node.clone(),
                self.membership.clone(),
                self.peers.clone(),
            )),
            runtime.spawn(self.path_monitor.clone().monitor_paths()),
            runtime.spawn(self.drainer.clone().move_remaining_volumes()),
        ];
        if self.node.store.get_shard_count() > 1 {
            tasks.push(
                runtime.spawn(self.path_monitor.clone().monitor_log_shard(self.mover.clone())),
            );
            tasks.push(runtime.spawn(self.relocator.clone().relocate_slow_logs()));
        }
        if self.node.store.has_modification_times() {
            let (node, membership) = (self.node.clone(), self.membership.clone());
            tasks.push(runtime.spawn(self.bucket_copy.clone().follow_marker(node, membership)));
        }
        tasks
    }

    /// Hands all volumes over and leaves the cluster. It calls `cancel_tasks`, which must drop the
    /// result of [`Self::spawn_tasks`], before it closes the log.
    pub async fn shut_down(&self, cancel_tasks: impl FnOnce()) -> Result<(), ApiError> {
        let Node { runtime, config, .. } = &*self.node;
        let refresh = Box::pin(self.bucket_copy.refresh_marker(&self.node));
        let _ = runtime.timeout(config.peer_timeout, refresh).await;
        let result = self.drainer.shut_down(cancel_tasks).await;
        self.bucket_copy.wait_until_marker_is_old().await;
        result
    }

    /// Returns when a later release has activated its format version.
    pub async fn wait_for_newer_format(&self) -> ObjectError {
        self.upgrader.wait_for_newer_format().await
    }

    /// Executes a request that a peer has sent.
    pub async fn answer_server_request<R: ServerRequest>(
        &self,
        request: R,
    ) -> Result<R::Response, ApiError> {
        request.execute(&self.peers.get_handler()?).await
    }

    /// Executes a request that a peer has sent to the incarnation `log`, as the owner of volume `id`.
    pub async fn answer_volume_request<R: VolumeRequest>(
        &self,
        log: LogId,
        id: VolumeId,
        request: R,
    ) -> Result<R::Response, OwnerError> {
        let volume = self.router.get_addressed_volume(log, id).await?;
        self.router.execute_locally(&volume, request).await
    }

    /// A fenced engine ends its sessions, which closes their connections.
    async fn rejoin_when_fenced(self) {
        let Node { runtime, store, object_cache, engine_config, name, nbd_address, .. } =
            &*self.node;
        loop {
            let engine = self.node.get_latest_engine();
            self.identity.record_own_log(engine.get_incarnation().log);
            self.replica_sets.install_provider(&engine);
            self.fencer.install_fencer(&engine);
            engine.wait_until_fenced().await;
            let reserved_slot = self.relocator.take_reserved_slot();
            let is_relocation = reserved_slot.is_some();
            if !is_relocation {
                tracing::warn!(log = %engine.get_incarnation().log, "fenced; rejoining as a new incarnation");
            }
            let mut earlier_logs = engine.list_earlier_logs();
            earlier_logs.insert(0, engine.get_incarnation().log);
            earlier_logs.truncate(MAX_EARLIER_LOG_COUNT);
            // After an eviction, this saves the other servers the wait for the lease.
            let membership = self.membership.clone();
            runtime.spawn_detached(async move {
                if let Err(error) = engine.shut_down().await {
                    return tracing::warn!(%error, "leaving the log for another server to close");
                }
                // The other servers may be cut off from the whole replica set.
                let closer = &membership.replicated_logs;
                if let Err(error) = closer.close_member_log(engine.get_incarnation()).await {
                    tracing::warn!(%error, "leaving the replicated log for another server to close");
                }
            });
            let rejoin = async {
                let slot = match reserved_slot {
                    Some(slot) => slot,
                    None => LogSlot::reserve_on_working_shard(runtime, store, name).await?,
                };
                start_incarnation(
                    runtime,
                    store,
                    object_cache,
                    engine_config,
                    name,
                    nbd_address,
                    slot,
                )
                .await
            };
            match rejoin.await {
                Ok(next) => {
                    match is_relocation {
                        true => runtime.record_event(&crate::events::LOG_RELOCATED),
                        false => runtime.record_event(&crate::events::SERVER_REJOINED),
                    }
                    next.set_earlier_logs(earlier_logs);
                    self.node.replace_engine(next);
                    self.settings.apply_settings();
                }
                Err(error) => {
                    tracing::error!(%error, "cannot rejoin the cluster");
                    runtime.sleep(self.node.config.member_refresh_interval).await;
                }
            }
        }
    }
}

/// The store has passed its start-up test, so a rejection is an outage and not a wrong setting.
async fn retry_rejected_step<T, F: Future<Output = Result<T, JoinError>>>(
    runtime: &Runtime,
    retry_interval: Duration,
    run_step: impl Fn() -> F,
) -> Result<T, JoinError> {
    loop {
        match run_step().await {
            Err(error) if error.is_store_rejection() => tracing::warn!(%error, "retrying"),
            result => return result,
        }
        runtime.sleep(retry_interval).await;
    }
}

/// The incarnation is listed before it is used, so its monitors can find all that it writes.
async fn start_incarnation(
    runtime: &Runtime,
    store: &Store,
    object_cache: &ObjectCache,
    config: &EngineConfig,
    name: &str,
    address: &str,
    slot: LogSlot,
) -> Result<Engine, ObjectError> {
    let engine = Engine::start(
        runtime.clone(),
        store.clone(),
        object_cache.clone(),
        config.clone(),
        name.to_owned(),
        address.to_owned(),
        slot.shard_index,
    )
    .await?;
    let incarnation = engine.get_incarnation();
    let store_process = store_owner_process(runtime, store, incarnation.log);
    try_join(add_member(store, incarnation), store_process)
        .await
        .inspect_err(|_| engine.fence())?;
    slot.delete_reservation(runtime, store);
    Ok(engine)
}
