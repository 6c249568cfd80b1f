//! Creates and seals replicas on any member, this server included.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{join_all, select_ok};
use futures::{FutureExt, StreamExt, stream};
use serde::de::DeserializeOwned;
use snapdisk_clock::ClockMonitor;
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::{LogId, RecordNumber, ReplicaId, keys};
use snapdisk_nbd::{ClientHandshake, ServerHandshake};
use snapdisk_protocol::{
    Introduction, Service, call_service, decode_message, dial_member, dial_server,
    send_introduction,
};
use snapdisk_runtime::{Connection, DurableFile, Network, Runtime, Task};
use snapdisk_store::Store;

use crate::disk::ReplicaDisk;
use crate::interface::{ReplicaError, ReplicaStatistics, StreamObserver};
use crate::member::{
    Member, discard_if_log_is_unknown, discard_obsolete_replicas, stop_replicas_of_rebuilt_logs,
};
use crate::sealed::SealedReplica;
use crate::stream::ReplicaStream;
use crate::wire::{
    Message, MessageReader, MessageWriter, ReplicaCall, STREAM_IDLE_TIMEOUT, SealResult,
    SealSummary, split_connection,
};

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the addresses of the current members with a name.
type AddressResolver = Box<dyn Fn(&str) -> Vec<String> + Send + Sync>;

pub struct ReplicaEnvironment {
    pub runtime: Runtime,
    pub store: Store,
    pub clock_monitor: Arc<ClockMonitor>,
    pub network: Arc<dyn Network>,
    /// This server's name and advertised address.
    pub name: String,
    pub address: String,
    /// Without it, the server holds no replicas, but can seal those of others.
    pub file: Option<Arc<dyn DurableFile>>,
}

/// One for each process: its replicas outlive the fencing of the server's own logs.
#[derive(Clone)]
pub struct ReplicaClient(Arc<ClientState>);

struct ClientState {
    runtime: Runtime,
    store: Store,
    clock_monitor: Arc<ClockMonitor>,
    network: Arc<dyn Network>,
    member: Member,
    resolver: OnceLock<AddressResolver>,
    _tasks: Vec<Task<()>>,
}

impl ReplicaClient {
    /// The file is scanned in the background.
    pub fn start(environment: ReplicaEnvironment) -> Self {
        let ReplicaEnvironment { runtime, store, clock_monitor, network, name, address, file } =
            environment;
        let disk = file.map(|file| ReplicaDisk::new(runtime.clone(), file, store.get_bucket_id()));
        let mut tasks = Vec::new();
        if let Some(disk) = &disk {
            let discard = discard_obsolete_replicas(runtime.clone(), store.clone(), disk.clone());
            let stop = stop_replicas_of_rebuilt_logs(runtime.clone(), store.clone(), disk.clone());
            tasks.push(runtime.spawn(stop));
            tasks.extend([runtime.spawn(disk.clone().run_writer()), runtime.spawn(discard)]);
        }
        let (start_time, is_draining) = (runtime.now(), AtomicBool::new(false));
        let member =
            Member { runtime: runtime.clone(), name, address, disk, start_time, is_draining };
        let resolver = OnceLock::new();
        Self(Arc::new(ClientState {
            runtime,
            store,
            clock_monitor,
            network,
            member,
            resolver,
            _tasks: tasks,
        }))
    }

    /// Lets seals reach a member that has restarted at another address.
    pub fn set_address_resolver(&self, resolver: AddressResolver) {
        assert!(self.0.resolver.set(resolver).is_ok(), "the address resolver is already set");
    }

    /// Creates a durable, empty replica of `log`. `caller` is the log of this server's incarnation.
    pub async fn create_replica(
        &self,
        caller: LogId,
        member: &Incarnation,
        log: LogId,
        set_version: u64,
        observer: StreamObserver,
    ) -> Result<ReplicaStream, ReplicaError> {
        let ClientState { runtime, clock_monitor, network, .. } = &*self.0;
        let create = async {
            if member.log == caller {
                return ReplicaStream::create_local(&self.0.member, log, set_version, observer)
                    .await;
            }
            let handshake = dial_member(&**network, caller, member).await?;
            let call = ReplicaCall::Create { log, set_version };
            let (id, connection) = send_call(handshake, &member.address, &call).await?;
            let (network, member) = (network.clone(), member.clone());
            let reconnect =
                move || resume_replica(network.clone(), caller, member.clone(), id).boxed();
            Ok(ReplicaStream::start_remote(
                runtime,
                clock_monitor.clone(),
                id,
                connection,
                Box::new(reconnect),
                observer,
            ))
        };
        runtime.timeout(RESPONSE_TIMEOUT, create).await?
    }

    /// Makes one attempt to seal the replica that `member` created, in whichever process has its
    /// disk now. Returns `None` if that server lacks the replica. An error is no response.
    pub async fn seal_replica(
        &self,
        caller: LogId,
        member: &Incarnation,
        id: ReplicaId,
    ) -> Result<Option<SealedReplica>, ReplicaError> {
        let mut addresses = BTreeSet::from([member.address.clone()]);
        if let Some(resolve_addresses) = self.0.resolver.get() {
            addresses.extend(resolve_addresses(&member.name));
        }
        let mut attempts = Vec::new();
        for address in &addresses {
            attempts.push(match *address == self.0.member.address {
                true => self.0.member.seal_replica(member, id).boxed(),
                false => self.seal_remote_replica(caller, address, member, id).boxed(),
            });
        }
        // A member reads the whole replica first, so each step has a timeout, but not their sum.
        Ok(select_ok(attempts).await?.0)
    }

    async fn seal_remote_replica(
        &self,
        caller: LogId,
        address: &str,
        member: &Incarnation,
        id: ReplicaId,
    ) -> Result<Option<SealedReplica>, ReplicaError> {
        let runtime = &self.0.runtime;
        let dial = self.dial_own_cluster(caller, address, member.log);
        let handshake = runtime.timeout(RESPONSE_TIMEOUT, dial).await??;
        let call = ReplicaCall::Seal { member: member.clone(), id };
        let ((), connection) =
            runtime.timeout(RESPONSE_TIMEOUT, send_call(handshake, address, &call)).await??;
        let mut halves = split_connection(connection);
        let result: SealResult = loop {
            match runtime.timeout(RESPONSE_TIMEOUT, halves.0.read_message()).await?? {
                Message::Heartbeat(_) => {}
                Message::SealResult(result) => break decode_message(&result)?,
                message => return Err(message.create_unexpected_error()),
            }
        };
        let summary = check_response(address, result)?;
        Ok(summary.map(|summary| receive_replica(runtime.clone(), summary, halves)))
    }

    /// Connects to any incarnation at `address` whose log is in this server's bucket. The recipient
    /// checks `caller` in the same way.
    async fn dial_own_cluster(
        &self,
        caller: LogId,
        address: &str,
        known_log: LogId,
    ) -> Result<ClientHandshake, ReplicaError> {
        let mut handshake = dial_server(&*self.0.network, address).await?;
        let introduction = Introduction { recipient: None, cluster_log: Some(caller) };
        let log = send_introduction(&mut handshake, introduction).await?;
        if log != known_log && self.0.store.get(&keys::get_log_state_key(log)).await?.is_none() {
            return Err(ReplicaError::OtherCluster { address: address.to_owned(), log });
        }
        Ok(handshake)
    }

    /// Serves the connection of a peer whose credentials and cluster have been checked.
    pub async fn serve_call(&self, handshake: ServerHandshake, call: ReplicaCall) {
        let peer = handshake.get_connection().peer_address.clone();
        match Box::pin(self.0.member.serve_call(handshake, call)).await {
            Ok(()) => {}
            Err(error @ (ReplicaError::Io(_) | ReplicaError::Transport(_))) => {
                tracing::debug!(peer, %error, "a replica connection ended");
            }
            Err(error) => tracing::info!(peer, %error, "closed a replica connection"),
        }
    }

    /// Existing replicas continue, and can still be sealed.
    pub fn refuse_new_replicas(&self) {
        self.0.member.is_draining.store(true, Ordering::Relaxed);
    }

    /// Discards the replicas of logs that the bucket lacks. Only for an operator's drain.
    pub async fn discard_replicas_of_unknown_logs(&self) {
        let ClientState { runtime, store, member, .. } = &*self.0;
        let Some(disk) = &member.disk else { return };
        let discard = |replica| discard_if_log_is_unknown(runtime, store, disk, replica);
        join_all(disk.list_replicas_without_stream().into_iter().map(discard)).await;
    }

    /// Counts the replicas that no drain discards, although the bucket lacks their logs.
    pub async fn count_replicas_of_other_buckets(&self) -> u64 {
        let ClientState { store, member, .. } = &*self.0;
        let Some(disk) = &member.disk else { return 0 };
        let mut replica_count = 0;
        for replica in disk.list_replicas_without_stream() {
            if replica.bucket_id != Some(store.get_bucket_id()) {
                let prefix = snapdisk_format::keys::get_log_prefix(replica.log);
                let objects = store.list_all(&prefix, None).await;
                replica_count += u64::from(objects.is_ok_and(|objects| objects.is_empty()));
            }
        }
        replica_count
    }

    /// Returns the logs with a replica on this server that still accepts records.
    pub fn list_active_logs(&self) -> BTreeSet<LogId> {
        self.0.member.disk.as_ref().map(|disk| disk.list_active_logs()).unwrap_or_default()
    }

    pub fn get_statistics(&self) -> ReplicaStatistics {
        let Member { disk, is_draining, .. } = &self.0.member;
        let mut statistics = disk.as_ref().map(|disk| disk.get_statistics()).unwrap_or_default();
        statistics.can_create &= !is_draining.load(Ordering::Relaxed);
        statistics
    }
}

async fn resume_replica(
    network: Arc<dyn Network>,
    caller: LogId,
    member: Incarnation,
    id: ReplicaId,
) -> Result<Connection, ReplicaError> {
    let handshake = dial_member(&*network, caller, &member).await?;
    Ok(send_call::<ReplicaId>(handshake, &member.address, &ReplicaCall::Resume { id }).await?.1)
}

async fn send_call<Response: DeserializeOwned>(
    mut handshake: ClientHandshake,
    address: &str,
    call: &ReplicaCall,
) -> Result<(Response, Connection), ReplicaError> {
    let result = call_service(&mut handshake, Service::Replica, call).await?;
    Ok((check_response(address, result)?, handshake.into_connection()))
}

fn check_response<T>(address: &str, result: Result<T, String>) -> Result<T, ReplicaError> {
    result.map_err(|message| ReplicaError::Refused { address: address.to_owned(), message })
}

fn receive_replica(
    runtime: Runtime,
    summary: SealSummary,
    halves: (MessageReader, MessageWriter),
) -> SealedReplica {
    let initial_state = (runtime, halves, summary.first);
    let records =
        stream::try_unfold(initial_state, move |(runtime, mut halves, expected)| async move {
            if expected >= summary.end {
                return Ok(None);
            }
            loop {
                match runtime.timeout(STREAM_IDLE_TIMEOUT, halves.0.read_message()).await?? {
                    Message::Heartbeat(_) => {}
                    Message::Record(number, record) if number == expected => {
                        return Ok(Some((record, (runtime, halves, RecordNumber(number.0 + 1)))));
                    }
                    message => return Err(message.create_unexpected_error()),
                }
            }
        });
    SealedReplica::new(summary, records.boxed())
}
