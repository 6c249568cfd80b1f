//! How much of each segment a volume's roots reference.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_blockmap::map::read_segment_table;
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_format::catalog::Pin;
use snapdisk_format::manifest::Manifest;
use snapdisk_format::root::Root;
use snapdisk_format::{Location, SegmentId};
use snapdisk_records::ObjectError;

/// Low, because a job collects 64 volumes at once and shares the store's read slots with clients.
pub(crate) const MAX_CONCURRENT_TABLE_READS: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SegmentUsage {
    /// The most live bytes in any one root. Except in a restore, blocks only ever leave a segment,
    /// so this is about the size of the union over all roots.
    pub live_bytes: u64,
    pub sharing: Sharing,
}

/// The references to a segment, other than the head's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Sharing {
    #[default]
    None,
    Snapshots,
    /// A pinned or retired snapshot, which keeps the segment whatever compaction does.
    Forks,
}

/// Exactly the segments that the roots of one manifest reference, inherited ones included.
pub(crate) type Usage = BTreeMap<SegmentId, SegmentUsage>;

/// Roots by their pages: the snapshots of an unchanged volume share one, and an empty root has none.
type DistinctRoots = BTreeMap<Location, (Root, Sharing)>;

/// Remembers the snapshots' part of the usage, which a compaction of the head leaves unchanged.
#[derive(Default)]
pub(crate) struct UsageReader {
    snapshot_roots: DistinctRoots,
    snapshot_usage: Usage,
}

impl UsageReader {
    /// Fails if any table cannot be read completely. Also returns the number of tables it read.
    pub async fn read_usage(
        &mut self,
        object_cache: &ObjectCache,
        manifest: &Manifest,
        pins: &[Pin],
    ) -> Result<(Usage, u64), ObjectError> {
        let pinned: BTreeSet<_> = pins.iter().map(|pin| pin.snapshot).collect();
        let mut roots = DistinctRoots::new();
        for snapshot in &manifest.snapshots {
            let Some(page) = snapshot.root.page else { continue };
            let entry = roots.entry(page).or_insert((snapshot.root.clone(), Sharing::Snapshots));
            if snapshot.is_retired || pinned.contains(&snapshot.root_id) {
                entry.1 = Sharing::Forks;
            }
        }
        let head = manifest.root.page.filter(|page| !roots.contains_key(page));
        let head = head.map(|_| (manifest.root.clone(), Sharing::None));
        let mut table_count = u64::from(head.is_some());
        if roots != self.snapshot_roots {
            table_count += roots.len() as u64;
            self.snapshot_usage =
                add_roots(object_cache, Usage::new(), roots.values().cloned().collect()).await?;
            self.snapshot_roots = roots;
        }
        Ok((
            add_roots(object_cache, self.snapshot_usage.clone(), Vec::from_iter(head)).await?,
            table_count,
        ))
    }
}

async fn add_roots(
    object_cache: &ObjectCache,
    usage: Usage,
    roots: Vec<(Root, Sharing)>,
) -> Result<Usage, ObjectError> {
    stream::iter(roots)
        .map(|(root, sharing)| async move {
            read_segment_table(object_cache, &root).await.map(|table| (sharing, table))
        })
        .buffered(MAX_CONCURRENT_TABLE_READS)
        .try_fold(usage, |mut usage, (sharing, table)| async move {
            for (segment, live_bytes) in table {
                let entry = usage.entry(segment).or_default();
                entry.live_bytes = entry.live_bytes.max(live_bytes);
                entry.sharing = entry.sharing.max(sharing);
            }
            Ok(usage)
        })
        .await
}
