//! Simulated servers that run only their replica clients.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use snapdisk_clock::ClockMonitor;
use snapdisk_emulator::MemoryStore;
use snapdisk_format::envelope::Record;
use snapdisk_format::log::{LogPhase, LogState};
use snapdisk_format::manifest::Incarnation;
use snapdisk_format::replication::Replication;
use snapdisk_format::{EntryNumber, LogId, RecordNumber, ReplicaId, keys};
use snapdisk_nbd::option::ReplyType;
use snapdisk_nbd::{HandshakeEvent, ServerHandshake};
use snapdisk_protocol::{Service, encode_message};
use snapdisk_replica::{
    ReplicaClient, ReplicaCondition, ReplicaEnvironment, ReplicaError, ReplicaStream, StreamEvent,
};
use snapdisk_runtime::{Connection, Runtime, Watch};
use snapdisk_sim_runtime::{
    DiskFaults, NetworkConfig, Process, SimulatedDurableFile, SimulatedNetwork, Simulation,
};
use snapdisk_store::{Store, StoreConfig};

pub const LOG: LogId = LogId(1);
pub const SET_VERSION: u64 = 5;
pub const CAPACITY_BYTES: u64 = 2 << 20;
pub const FSYNC_LATENCY: Duration = Duration::from_millis(2);
pub const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Fixture {
    pub simulation: Simulation,
    pub runtime: Runtime,
    pub network: SimulatedNetwork,
    store: Store,
}

pub struct Server {
    pub incarnation: Incarnation,
    pub client: ReplicaClient,
    pub file: Arc<SimulatedDurableFile>,
    pub process: Process,
}

pub struct Stream {
    pub stream: ReplicaStream,
    pub id: ReplicaId,
    pub member: Incarnation,
    pub events: Arc<Watch<Vec<StreamEvent>>>,
    runtime: Runtime,
}

pub fn run_test(seed: u64, test: impl AsyncFnOnce(&Fixture, Server, Server)) {
    Simulation::run(seed, async |simulation| {
        let runtime = simulation.get_runtime();
        let network = SimulatedNetwork::new(&simulation, NetworkConfig::default());
        let store =
            Store::new(runtime.clone(), Arc::new(MemoryStore::new()), StoreConfig::default());
        let fixture = Fixture { simulation, runtime, network, store };
        let owner = fixture.start_server("owner", "owner", fixture.create_file()).await;
        let peer = fixture.start_server("peer", "peer", fixture.create_file()).await;
        test(&fixture, owner, peer).await;
    });
}

pub fn create_disk_faults() -> DiskFaults {
    DiskFaults { max_latency: FSYNC_LATENCY, ..DiskFaults::default() }
}

/// Lengths range from zero to more than an extent, and average about 40 KB.
pub fn create_record(number: u64) -> Bytes {
    let length = [13_000, 0, 4048, 1, 300_000, 4096, 700, 9000][number as usize % 8];
    let mut record = format!("record {number} ").repeat(length / 8 + 1).into_bytes();
    record.truncate(length);
    record.into()
}

impl Fixture {
    pub fn create_file(&self) -> Arc<SimulatedDurableFile> {
        let file = SimulatedDurableFile::new(&self.simulation, CAPACITY_BYTES);
        file.set_faults(create_disk_faults());
        file
    }

    pub async fn start_server(
        &self,
        name: &str,
        address: &str,
        file: Arc<SimulatedDurableFile>,
    ) -> Server {
        let process = self.simulation.start_process(name, 0);
        let (runtime, log) = (process.get_runtime(), LogId(self.runtime.random_u64()));
        self.write_log_state(log, LogPhase::Open, 0).await;
        let client = ReplicaClient::start(ReplicaEnvironment {
            runtime: runtime.clone(),
            store: self.store.clone(),
            clock_monitor: ClockMonitor::new(runtime.clone(), 1),
            network: self.network.get_host_network(address),
            name: name.to_owned(),
            address: address.to_owned(),
            file: Some(file.clone()),
        });
        let (listener, serving_client) = (self.network.listen(address, address), client.clone());
        runtime.clone().spawn_detached(async move {
            while let Ok(connection) = listener.accept().await {
                runtime.spawn(serve_connection(serving_client.clone(), log, connection)).forget();
            }
        });
        let incarnation = Incarnation { log, name: name.to_owned(), address: address.to_owned() };
        Server { incarnation, client, file, process }
    }

    pub fn crash_server(&self, server: &Server) {
        server.process.crash();
        self.network.close_sockets(&server.incarnation.address);
    }

    pub async fn restart_after_power_loss(&self, server: &Server) -> Server {
        self.crash_server(server);
        server.file.lose_power();
        let Incarnation { name, address, .. } = &server.incarnation;
        self.start_server(name, address, server.file.clone()).await
    }

    pub async fn delete_log_state(&self, log: LogId) {
        self.store.delete(&[keys::get_log_state_key(log)]).await.unwrap();
    }

    pub async fn write_log_state(&self, log: LogId, phase: LogPhase, set_version: u64) {
        let mut replication = Replication::new(log);
        replication.set.version = set_version;
        let state = LogState {
            version: 0,
            commit_id: 0,
            phase,
            trim_point: EntryNumber(0),
            trimmed_ranges: Vec::new(),
            retained_entries: Vec::new(),
            stored_end: EntryNumber(0),
            acknowledged_end: None,
            uses_secondary_shard: false,
            index_interval: 1,
            remaining_lease_milliseconds: 0,
            lease_milliseconds: 1,
            volumes: Vec::new(),
            is_rebuilt: false,
            is_overloaded: false,
            summaries: Vec::new(),
            replica_set_copy: None,
            peer_set: None,
            fence_status: Default::default(),
            replication: Some(replication),
        };
        let key = keys::get_log_state_key(log);
        self.store.put_hint(&key, state.encode(&key)).await.unwrap();
    }
}

async fn serve_connection(client: ReplicaClient, log: LogId, connection: Connection) -> Option<()> {
    let mut handshake = ServerHandshake::start(connection).await.ok()?;
    loop {
        let HandshakeEvent::Other { code, data } = handshake.read_event().await.ok()?? else {
            return None;
        };
        if Service::from_option_code(code) == Some(Service::Replica) {
            client
                .serve_call(handshake, Service::Replica.decode_request(code, &data).unwrap())
                .await;
            return Some(());
        }
        handshake.send_reply(ReplyType::ACK, &encode_message(&log)).await.ok()?;
    }
}

impl Server {
    pub async fn create_replica(&self, member: &Server) -> Result<Stream, ReplicaError> {
        let (events, member) = (Arc::<Watch<Vec<_>>>::default(), member.incarnation.clone());
        let observed_events = events.clone();
        let observer = Arc::new(move |event| observed_events.update(|events| events.push(event)));
        let caller = self.incarnation.log;
        let stream =
            self.client.create_replica(caller, &member, LOG, SET_VERSION, observer).await?;
        Ok(Stream {
            id: stream.get_id(),
            stream,
            member,
            events,
            runtime: self.process.get_runtime(),
        })
    }

    /// Also checks the content of every record.
    pub async fn seal_replica(
        &self,
        stream: &Stream,
    ) -> Result<Option<(ReplicaCondition, Range<u64>)>, ReplicaError> {
        let seal = self.client.seal_replica(self.incarnation.log, &stream.member, stream.id);
        let Some(mut replica) = seal.await? else { return Ok(None) };
        let numbers = replica.first.0..replica.end.0;
        for number in numbers.clone() {
            assert!(replica.read_next_record().await? == Some(create_record(number)), "{number}");
        }
        assert_eq!(replica.read_next_record().await?, None);
        Ok(Some((replica.condition, numbers)))
    }
}

impl Stream {
    pub fn append_records(&self, numbers: Range<u64>) {
        numbers.for_each(|number| self.stream.append(RecordNumber(number), create_record(number)));
    }

    pub async fn commit_records(&self, numbers: Range<u64>) {
        self.append_records(numbers.clone());
        self.wait_for_event(StreamEvent::Durable(RecordNumber(numbers.end))).await;
    }

    pub async fn wait_for_event(&self, event: StreamEvent) {
        let wait = self.events.wait_until(|events| events.contains(&event));
        assert!(self.runtime.timeout(TIMEOUT, wait).await.is_ok(), "no event {event:?}");
    }
}
