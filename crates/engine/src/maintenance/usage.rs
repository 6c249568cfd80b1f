//! How much of each segment a volume's roots reference.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_api::SpaceUsage;
use snapdisk_format::manifest::{Manifest, SnapshotKind};
use snapdisk_format::root::Root;
use snapdisk_format::{Location, SegmentId};

use super::Maintainer;
use super::inventory::Inventory;
use crate::error::ObjectError;
use crate::map::read_segment_table;
use crate::records::read_manifest;
use crate::storage::Storage;

const MAX_CONCURRENT_TABLE_READS: usize = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct SegmentUsage {
    /// The live bytes in the head.
    pub head_bytes: u64,
    /// The most live bytes in any one root. Blocks only ever leave a segment, so this is about the
    /// size of the union over all roots.
    pub max_bytes: u64,
    pub retention: Retention,
}

/// For how long snapshots keep a segment, whatever the head does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Retention {
    #[default]
    None,
    /// Only scheduled snapshots reference it.
    UntilExpiry,
    /// A manual snapshot or the source of a fork references it.
    Indefinite,
}

/// Exactly the segments that the roots of one manifest reference, inherited ones included.
pub(super) type Usage = BTreeMap<SegmentId, SegmentUsage>;

/// The use of one root by the head and by snapshots.
struct RootUse {
    root: Root,
    is_head: bool,
    retention: Retention,
}

/// Fails if any table cannot be read completely.
pub(super) async fn read_usage(
    storage: &Storage,
    manifest: &Manifest,
) -> Result<Usage, ObjectError> {
    stream::iter(group_roots(manifest).into_values())
        .map(|root_use| async move {
            read_segment_table(storage, &root_use.root).await.map(|table| (root_use, table))
        })
        .buffered(MAX_CONCURRENT_TABLE_READS)
        .try_fold(Usage::new(), |mut usage, (root_use, table)| async move {
            for (segment, live_bytes) in table {
                let entry = usage.entry(segment).or_default();
                entry.max_bytes = entry.max_bytes.max(live_bytes);
                entry.retention = entry.retention.max(root_use.retention);
                if root_use.is_head {
                    entry.head_bytes = live_bytes;
                }
            }
            Ok(usage)
        })
        .await
}

/// Returns the number of tables that [`read_usage`] reads.
pub(super) fn count_distinct_roots(manifest: &Manifest) -> u64 {
    group_roots(manifest).len() as u64
}

/// The snapshots of an unchanged volume share one root. An empty root references nothing.
fn group_roots(manifest: &Manifest) -> BTreeMap<Location, RootUse> {
    let snapshots = manifest.snapshots.iter().map(|snapshot| {
        let expires = snapshot.kind == SnapshotKind::Scheduled && !snapshot.is_retired;
        (&snapshot.root, if expires { Retention::UntilExpiry } else { Retention::Indefinite })
    });
    let mut root_uses = BTreeMap::new();
    for (root, retention) in snapshots.chain([(&manifest.root, Retention::None)]) {
        let Some(page) = root.page else { continue };
        let is_head = root.page == manifest.root.page;
        let root_use =
            root_uses.entry(page).or_insert(RootUse { root: root.clone(), is_head, retention });
        root_use.retention = root_use.retention.max(retention);
    }
    root_uses
}

impl Maintainer {
    /// Measures the volume as of `manifest` or, if that one's root has been collected, a later one.
    pub async fn measure_space(&self, manifest: &Manifest) -> Result<SpaceUsage, ObjectError> {
        let read_head_table = async {
            let mut root = manifest.root.clone();
            loop {
                let result = read_segment_table(&self.storage, &root).await;
                if !matches!(result, Err(ObjectError::Missing { .. })) {
                    return result;
                }
                let current_root = read_manifest(&self.store, manifest.id).await?.value.root;
                if current_root == root {
                    return result;
                }
                root = current_root;
            }
        };
        let (table, inventory) =
            futures::try_join!(read_head_table, Inventory::list(&self.store, manifest.id))?;
        let inherited = table.iter().filter(|(segment, _)| segment.volume != manifest.id);
        Ok(SpaceUsage {
            referenced_bytes: table.values().sum(),
            inherited_bytes: inherited.map(|(_, live_bytes)| live_bytes).sum(),
            stored_bytes: inventory.segment_sizes.values().sum(),
        })
    }
}
