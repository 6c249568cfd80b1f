//! Requires that the volumes of encrypted tenants store no plaintext.

use std::ops::Range;

use snapdisk_blockmap::map::find_blocks;
use snapdisk_format::BlockIndex;
use snapdisk_format::block::VerifiedBlock;
use snapdisk_format::envelope::Record;
use snapdisk_format::manifest::{Manifest, VolumeState};
use snapdisk_format::root::Root;
use snapdisk_format::tenant::{TenantRecord, get_tenant_key};
use snapdisk_store::StoreBackend;

use super::MonitoredStore;

const ALL_BLOCKS: Range<BlockIndex> = BlockIndex(0)..BlockIndex(1 << 32);

impl MonitoredStore {
    pub(super) async fn check_volume_key(&self, manifest: &Manifest) {
        let Some(tenant) =
            manifest.tenant.as_ref().filter(|_| manifest.state == VolumeState::Ready)
        else {
            return;
        };
        let key = get_tenant_key(tenant);
        let object = self.memory.get(&key, None).await.expect("the tenant exists");
        let record = TenantRecord::decode(&key, &object.bytes).expect("the record is intact");
        assert_eq!(manifest.key_id, record.key_id, "{} lacks its tenant's key", manifest.name);
    }

    /// A checkpoint copies logged blocks unchanged, so this also covers log entries and replicas. No
    /// encrypted volume of a simulation is a fork of an unencrypted one.
    pub(super) async fn check_encrypted_root(&self, manifest: &Manifest, root: &Root) {
        if manifest.key_id.is_none() {
            return;
        }
        let blocks = find_blocks(&self.object_cache, root, &[ALL_BLOCKS]).await;
        let blocks = blocks.expect("the root is readable");
        let bytes = self.object_cache.read_stored_blocks(&blocks).await;
        let mut bytes = &bytes.expect("the blocks are readable")[..];
        for (index, location) in blocks {
            let stored = bytes.split_off(..location.length as usize).expect("no block is omitted");
            let block =
                VerifiedBlock::verify(stored, index, location).expect("the block is intact");
            assert!(block.is_encrypted(), "block {index} of {} is plaintext", manifest.name);
            self.simulation.get_runtime().mark_coverage("encrypted_block_verified");
        }
    }
}
