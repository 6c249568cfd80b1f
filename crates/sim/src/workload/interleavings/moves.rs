//! A round that moves a volume while the store refuses some of its objects.

use std::time::Duration;

use snapdisk_api::MoveVolumeRequest;
use snapdisk_emulator::FaultConfig;
use snapdisk_store::Operation;

use super::{DELIVERY_DELAY, NEW_VALUE, OLD_VALUE, Round, create_block, verify_value};

/// Exceeds the first timeout of a pause.
const PAUSE_DURATION: Duration = Duration::from_millis(1500);
const READ_TIMEOUT: Duration = Duration::from_secs(3);

impl Round<'_> {
    /// Unless the failures begin in the pause's CAS, the volume must keep serving. A write that it
    /// acknowledges meanwhile must survive the move.
    pub(super) async fn move_without_puts(&self) -> Option<()> {
        let Self { cluster, name, node, workload, .. } = self;
        let runtime = &cluster.runtime;
        let request = MoveVolumeRequest { to: Some(self.find_non_owner()?.name.clone()) };
        cluster.find_owner(name).filter(|owner| owner.name == node.name)?;
        verify_value(&self.client, OLD_VALUE).await?;
        let (prefix, epoch) = (self.find_prefix()?, cluster.store.find_manifest(name)?.epoch);
        let (suffix, is_in_cas) = workload.random.pick_item(&[
            ("segments/", false),
            ("manifest", false),
            ("manifest", true),
        ]);
        let selection = self.select_requests(Operation::Put, &(prefix.clone() + suffix));
        let write = async {
            if is_in_cas {
                let segment_prefix = prefix + "segments/";
                let upload = self.hold_request(Operation::Put, &segment_prefix);
                drop(runtime.timeout(READ_TIMEOUT, upload).await);
            }
            node.store.set_config(FaultConfig { is_unavailable: true, ..selection });
            runtime.sleep(PAUSE_DURATION + DELIVERY_DELAY).await;
            let is_moved = || cluster.store.find_manifest(name).is_none_or(|it| it.epoch != epoch);
            let read = runtime.timeout(READ_TIMEOUT, verify_value(&self.client, OLD_VALUE));
            let is_stalled = read.await.is_err() && !is_moved();
            assert!(is_in_cas || !is_stalled, "a move that waits for the store has paused {name}");
            let mut write = self.client.write(0, create_block(NEW_VALUE));
            let result = runtime.timeout(DELIVERY_DELAY * 5, &mut write).await;
            node.store.set_config(self.healed_config.clone());
            match result {
                Ok(result) => result.ok(),
                Err(_) => write.await.ok(),
            }
        };
        let transfer = self.call_server(async |server, id, name| {
            server.volumes.move_volume(id, &name, request).await
        });
        futures::join!(write, transfer).0?;
        verify_value(&self.client, NEW_VALUE).await
    }
}
