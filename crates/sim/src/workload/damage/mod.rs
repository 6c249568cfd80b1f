//! Rounds in which one object is corrupted or lost under load, usually together with a crash.
//!
//! No read may be wrong. A volume that does not depend on the object may get no I/O error, and needs
//! no command. The others must be reported by `check`, and yield to the documented commands.

mod client;
mod injection;
mod operator;
mod replicated_state;

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use snapdisk_api::CreateVolumeRequest;
use snapdisk_format::keys::{get_original_key, parse_object_key};
use snapdisk_format::manifest::Manifest;
use snapdisk_format::{LogId, VolumeId};
use snapdisk_workload::BLOCK_BYTES;

pub(super) use self::replicated_state::create_first_version;
use super::Workload;

const VOLUME_COUNT: usize = 3;
const BLOCK_COUNT: usize = 8;
const SNAPSHOT_NAME: &str = "intact";

/// Each block holds one number, repeated. A volume has one client at a time.
struct TestVolume {
    name: String,
    id: VolumeId,
    uses_gateway: bool,
    blocks: Mutex<[BlockModel; BLOCK_COUNT]>,
}

#[derive(Default)]
struct BlockModel {
    /// The values that a read may return.
    allowed_values: BTreeSet<u64>,
    /// The value in the snapshot, and then all later ones.
    history: Vec<u64>,
}

/// The volumes whose requests may fail because of a damaged object.
#[derive(Clone, Copy, Debug)]
enum Scope {
    None,
    Volume(VolumeId),
    Log(LogId),
}

#[derive(Clone, Debug)]
struct Damage {
    key: String,
    scope: Scope,
}

struct Round<'a> {
    workload: &'a Workload,
    damages: Mutex<Vec<Damage>>,
}

impl Workload {
    pub fn draw_damage_round_count(&self) -> usize {
        if self.config.is_fault_free { 0 } else { self.random.pick_item(&[0, 0, 1, 3]) }
    }

    /// Needs a cluster without volumes, and leaves one.
    pub async fn run_damage_round(&self) {
        let round = Round { workload: self, damages: Mutex::default() };
        let volumes = join_all((0..VOLUME_COUNT).map(|_| round.create_volume())).await;
        if self.random.draw_bool(0.3) && round.damage_replicated_state(&volumes[0]).await {
            return round.repair_and_delete_volumes(&volumes).await;
        }
        let nodes = &self.cluster.nodes;
        let healed_config = nodes[0].store.get_config();
        nodes.iter().for_each(|node| node.store.set_config(self.cluster.config.store.clone()));
        tokio::select! {
            biased;
            () = round.inject_damage(&volumes[0]) => {}
            _ = join_all(volumes.iter().map(|volume| round.run_client(volume))) => {}
        }
        nodes.iter().for_each(|node| node.store.set_config(healed_config.clone()));
        round.repair_and_delete_volumes(&volumes).await;
    }
}

impl Round<'_> {
    async fn repair_and_delete_volumes(&self, volumes: &[TestVolume]) {
        self.repair_cluster(volumes).await;
        join_all(volumes.iter().map(|volume| self.delete_volume(volume))).await;
        // The monitored store still has the lost objects, and no collector has listed them.
        for key in self.list_immutable_damaged_keys() {
            self.workload.cluster.damage.repair_object(&key).await;
        }
        self.workload.delete_and_collect_volumes().await;
        self.workload.wait_until_servers_are_empty().await;
    }

    async fn create_volume(&self) -> TestVolume {
        let Workload { cluster, random, .. } = self.workload;
        let name = format!("damage-{}", self.workload.allocate_number());
        let (id, size_bytes) =
            (self.workload.allocate_request_id(), BLOCK_COUNT as u64 * BLOCK_BYTES);
        let durability = Some(self.workload.draw_durability());
        let outcome = cluster.call_api(|server| {
            let request = CreateVolumeRequest {
                name: name.clone(),
                size_bytes,
                durability,
                tenant: self.workload.find_encrypted_tenant(),
                ..Default::default()
            };
            async move { server.volumes.create_volume(id, request).await }
        });
        let info = outcome.await.result.unwrap_or_else(|error| panic!("create {name}: {error:?}"));
        let volume = TestVolume {
            name,
            id: info.id.parse().expect("the API returns a valid identifier"),
            uses_gateway: random.draw_bool(0.5),
            blocks: Mutex::default(),
        };
        self.overwrite_volume(&volume).await;
        for block in volume.blocks.lock().iter_mut() {
            block.history = block.allowed_values.iter().copied().collect();
        }
        self.create_snapshot(&volume).await;
        volume
    }

    fn get_manifest(&self, volume: &TestVolume) -> Manifest {
        let manifest = self.workload.cluster.store.find_manifest(&volume.name);
        manifest.unwrap_or_else(|| panic!("volume {} has no manifest", volume.name))
    }

    fn list_immutable_damaged_keys(&self) -> Vec<String> {
        let keys = self.damages.lock().clone().into_iter().map(|damage| damage.key);
        keys.filter(|key| parse_object_key(get_original_key(key)).is_some()).collect()
    }

    /// Requires that `volume`, which has shown `symptom`, depends on a damaged object.
    fn assert_affected(&self, volume: &TestVolume, symptom: &str) {
        let damages = self.damages.lock();
        let is_affected = damages.iter().any(|damage| match damage.scope {
            Scope::None => false,
            Scope::Volume(id) => id == volume.id,
            Scope::Log(log) => self.workload.cluster.damage.has_owned(log, volume.id),
        });
        assert!(is_affected, "{} {symptom}, but does not depend on {damages:?}", volume.name);
    }

    async fn sleep_up_to(&self, seconds: u64) {
        let runtime = &self.workload.runtime;
        runtime.sleep(runtime.random_duration(Duration::from_secs(seconds))).await;
    }
}
