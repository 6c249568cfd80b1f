//! How much of each segment a volume's roots reference.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_api::SpaceUsage;
use snapdisk_blockmap::map::read_segment_table;
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_format::catalog::Pin;
use snapdisk_format::keys::{get_object_key, get_segment_prefix};
use snapdisk_format::manifest::Manifest;
use snapdisk_format::root::Root;
use snapdisk_format::{Location, ObjectId, SegmentId};
use snapdisk_records::{ObjectError, read_manifest};
use snapdisk_store::Store;

use crate::Maintainer;

/// Low, because a job collects 64 volumes at once and shares the store's read slots with clients.
pub(crate) const MAX_CONCURRENT_TABLE_READS: usize = 4;
const MAX_CONCURRENT_LISTINGS: usize = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SegmentUsage {
    /// The most live bytes in any one root. Except in a restore, blocks only ever leave a segment,
    /// so this is about the size of the union over all roots.
    pub live_bytes: u64,
    pub sharing: Sharing,
}

/// What references a segment, besides the head.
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

impl Maintainer {
    /// Measures the volume as of `manifest` or, if that one's root has been collected, a later one.
    pub async fn measure_space(&self, manifest: &Manifest) -> Result<SpaceUsage, ObjectError> {
        let read_head_table = async {
            let mut root = manifest.root.clone();
            loop {
                let result = read_segment_table(&self.object_cache, &root).await;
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
        let prefix = get_segment_prefix(manifest.id);
        let list_first_page = async { Ok(self.store.list_page(&prefix, None).await?) };
        let (table, first_page) = futures::try_join!(read_head_table, list_first_page)?;
        let mut stored_bytes = first_page.objects.iter().map(|object| object.size_bytes).sum();
        if first_page.is_truncated {
            let start = first_page.objects.last().map_or(&prefix, |last| &last.key);
            // The referenced segments divide the other keys into ranges of about one page.
            let step = (first_page.objects.len() * 3 / 4).max(1);
            let own_segments = table.keys().filter(|segment| segment.volume == manifest.id);
            let keys = own_segments.step_by(step).map(|&id| get_object_key(ObjectId::Segment(id)));
            let starts: Vec<_> =
                [start.clone()].into_iter().chain(keys.filter(|key| key > start)).collect();
            let sum_range = |index: usize| {
                sum_object_sizes(&self.store, &prefix, starts[index].clone(), starts.get(index + 1))
            };
            let sums =
                stream::iter(0..starts.len()).map(sum_range).buffered(MAX_CONCURRENT_LISTINGS);
            stored_bytes += sums.try_collect::<Vec<_>>().await?.iter().sum::<u64>();
        }
        let inherited = table.iter().filter(|(segment, _)| segment.volume != manifest.id);
        Ok(SpaceUsage {
            referenced_bytes: table.values().sum(),
            inherited_bytes: inherited.map(|(_, live_bytes)| live_bytes).sum(),
            stored_bytes,
        })
    }
}

/// Returns the total size of the objects after the key `cursor`, up to and including `last_key`.
async fn sum_object_sizes(
    store: &Store,
    prefix: &str,
    mut cursor: String,
    last_key: Option<&String>,
) -> Result<u64, ObjectError> {
    let mut total_bytes = 0;
    loop {
        let page = store.list_page(prefix, Some(&cursor)).await?;
        for object in page.objects {
            if last_key.is_some_and(|last_key| object.key > *last_key) {
                return Ok(total_bytes);
            }
            (cursor, total_bytes) = (object.key, total_bytes + object.size_bytes);
        }
        if !page.is_truncated {
            return Ok(total_bytes);
        }
    }
}
