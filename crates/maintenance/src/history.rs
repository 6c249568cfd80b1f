//! Compaction beneath snapshots: new roots with the same content, which avoid chosen segments.
//!
//! The roots are rebuilt oldest first, each as the previous new root plus the difference between
//! the two old ones. So a moved block is copied once, and the new roots share blocks and pages as
//! the old ones did. One commit replaces them all, and lists each snapshot's old root as retired:
//! forks that have pinned it keep it, and readers that miss it find the new root in the manifest.

use std::collections::{BTreeMap, BTreeSet};

use snapdisk_blockmap::map::{Change, Difference, ItemKind, Relocation, diff_window, write_root};
use snapdisk_catalog::BACKGROUND_LIMIT_FACTOR;
use snapdisk_format::manifest::{Manifest, Snapshot, SnapshotKind};
use snapdisk_format::root::Root;
use snapdisk_format::{BlockIndex, Location, ObjectId, SegmentId};
use snapdisk_records::ObjectError;
use snapdisk_volume::volume::{SegmentAllocator, UpdateKind, Volume, VolumeError};

use crate::Maintainer;

/// Each further attempt requires a checkpoint during the last one, which is short.
const MAX_COMMIT_ATTEMPT_COUNT: u32 = 10;

struct Rewriter<'a> {
    maintainer: &'a Maintainer,
    volume: &'a Volume,
    segments: &'a BTreeSet<SegmentId>,
    allocator: SegmentAllocator,
    /// The last root that was rebuilt, and its replacement.
    last: Option<(Root, Root)>,
    copied_bytes: u64,
}

/// The lowest changes of one pass over two maps.
struct ChangeWindow {
    /// The new location of each block, or `None` for zeros.
    blocks: BTreeMap<BlockIndex, Option<Location>>,
    pages: Relocation,
    /// Blocks from here on are left to the next pass.
    end_block: BlockIndex,
}

enum CommitFailure {
    HeadChanged(Root),
    /// A snapshot was dropped or rebuilt meanwhile.
    Obsolete,
}

impl Maintainer {
    /// Rebuilds `snapshots`, oldest first, and the head if `is_head_included`. Returns the bytes
    /// that were copied, which are zero if a concurrent change made the result obsolete.
    pub(crate) async fn rewrite_history(
        &self,
        volume: &Volume,
        segments: &BTreeSet<SegmentId>,
        snapshots: &[Snapshot],
        is_head_included: bool,
    ) -> Result<u64, VolumeError> {
        // The commit at most doubles the list, until a collection drops the old roots.
        let max_count = volume.get_max_snapshot_count() * BACKGROUND_LIMIT_FACTOR;
        if volume.get_manifest().snapshots.len() >= max_count {
            self.runtime.mark_coverage("history_rewrite_deferred");
            return Ok(0);
        }
        let allocator = volume.create_allocator();
        let mut rewriter =
            Rewriter { maintainer: self, volume, segments, allocator, last: None, copied_bytes: 0 };
        let mut replacements = Vec::new();
        for snapshot in snapshots {
            replacements.push((snapshot.clone(), rewriter.rebuild_root(&snapshot.root).await?));
        }
        let mut head = is_head_included.then(|| volume.get_manifest().root.clone());
        for _ in 0..MAX_COMMIT_ATTEMPT_COUNT {
            let head_replacement = match head {
                Some(old) => Some((old.clone(), rewriter.rebuild_root(&old).await?)),
                None => None,
            };
            let (replacements, first_position) =
                (replacements.clone(), rewriter.allocator.get_first_position());
            let edit = move |manifest: &mut Manifest| {
                // A commit outlives a cancelled call, and with it the allocator.
                if manifest.watermark > first_position {
                    return Err(CommitFailure::Obsolete);
                }
                replace_roots(manifest, replacements, head_replacement)
            };
            match volume.update_manifest(UpdateKind::Metadata, edit).await? {
                Ok(()) => {
                    self.runtime.mark_coverage("history_rewritten");
                    return Ok(rewriter.copied_bytes);
                }
                Err(CommitFailure::HeadChanged(root)) => {
                    self.runtime.mark_coverage("history_rewrite_head_changed");
                    head = Some(root);
                }
                Err(CommitFailure::Obsolete) => break,
            }
        }
        self.runtime.mark_coverage("history_rewrite_abandoned");
        Ok(0)
    }
}

/// A new root references new segments, the blocks of its old root, and pages of the oldest old
/// root. All of those old roots must therefore still be listed, or a collector may have acted.
fn replace_roots(
    manifest: &mut Manifest,
    snapshots: Vec<(Snapshot, Root)>,
    head: Option<(Root, Root)>,
) -> Result<(), CommitFailure> {
    for (old, root) in snapshots {
        let index = manifest.snapshots.binary_search_by_key(&old.id, |listed| listed.id);
        let listed = index.ok().map(|index| &mut manifest.snapshots[index]);
        let listed =
            listed.filter(|listed| listed.root_id == old.root_id).ok_or(CommitFailure::Obsolete)?;
        if listed.is_retired {
            continue;
        }
        manifest.last_snapshot_id.0 += 1;
        let id = manifest.last_snapshot_id;
        (listed.root, listed.root_id) = (root, id);
        let (kind, name) = (SnapshotKind::Hidden, String::new());
        manifest.snapshots.push(Snapshot {
            id,
            name,
            kind,
            is_retired: true,
            request_id: None,
            ..old
        });
    }
    if let Some((old, new)) = head {
        if manifest.root != old {
            return Err(CommitFailure::HeadChanged(manifest.root.clone()));
        }
        manifest.root = new;
    }
    Ok(())
}

impl Rewriter<'_> {
    async fn rebuild_root(&mut self, old: &Root) -> Result<Root, ObjectError> {
        let Maintainer { config, object_cache, .. } = self.maintainer;
        let is_in_use = self.volume.get_status().session_count > 0;
        let object_cache = &object_cache.enlarge_batches().set_upload_caching(is_in_use);
        let mut new = self.last.as_ref().map_or(old, |(_, new)| new).clone();
        let mut first_block = BlockIndex(0);
        let mut listed_pages = BTreeSet::new();
        while first_block < BlockIndex::MAX {
            let ChangeWindow { blocks, mut pages, end_block } =
                self.list_changes(old, first_block).await?;
            // A page can span several windows, so the last window relocates all of them.
            listed_pages.extend(pages.items.drain(..));
            if end_block == BlockIndex::MAX {
                pages.items.extend(&listed_pages);
            }
            let mut blocks = blocks.into_iter().peekable();
            while blocks.peek().is_some() || !pages.items.is_empty() {
                let (mut changes, mut batch_bytes) = (Vec::new(), 0);
                while let Some((block, location)) =
                    blocks.next_if(|_| batch_bytes < config.batch_bytes.max(1))
                {
                    changes.push(match location {
                        Some(location) if self.is_evacuated(location) => {
                            batch_bytes += u64::from(location.length);
                            Change::Copy { block, location }
                        }
                        Some(location) => Change::Reference { block, location },
                        None => Change::Zero(block..block + 1),
                    });
                }
                // Pages go last, since the blocks' batches replace most of them.
                let relocation = if blocks.peek().is_none() {
                    std::mem::take(&mut pages)
                } else {
                    Relocation::default()
                };
                self.maintainer.throttle_copy(self.volume, batch_bytes).await;
                new = write_root(object_cache, &new, changes, &relocation, &|| {
                    self.allocator.allocate_segment()
                })
                .await?;
                self.copied_bytes += batch_bytes;
            }
            first_block = end_block;
        }
        self.last = Some((old.clone(), new.clone()));
        Ok(new)
    }

    /// Lists how `old` differs from the previous root or, for the first, what it has to evacuate.
    async fn list_changes(
        &self,
        old: &Root,
        first_block: BlockIndex,
    ) -> Result<ChangeWindow, ObjectError> {
        let Maintainer { config, object_cache, .. } = self.maintainer;
        let mut window = ChangeWindow {
            blocks: BTreeMap::new(),
            pages: Relocation::default(),
            end_block: BlockIndex::MAX,
        };
        let previous = self.last.as_ref().map(|(previous, _)| previous);
        let visit = |difference| {
            let (Difference::Added(item) | Difference::Removed(item)) = difference;
            if previous.is_none() && !self.is_evacuated(item.location) {
                return window.end_block;
            }
            match item.kind {
                ItemKind::Block(block) if (first_block..window.end_block).contains(&block) => {
                    let location = window.blocks.entry(block).or_default();
                    if let Difference::Added(_) = difference {
                        *location = Some(item.location);
                    }
                    if window.blocks.len() > config.max_listed_block_count.max(1)
                        && let Some((last_block, _)) = window.blocks.pop_last()
                    {
                        window.end_block = last_block;
                    }
                }
                ItemKind::Block(_) => {}
                _ if previous.is_none() => window.pages.items.push(item),
                _ => {}
            }
            window.end_block
        };
        let object_cache = &object_cache.enlarge_batches();
        diff_window(object_cache, previous.unwrap_or(&Root::default()), old, first_block, visit)
            .await?;
        Ok(window)
    }

    fn is_evacuated(&self, location: Location) -> bool {
        matches!(location.object, ObjectId::Segment(segment) if self.segments.contains(&segment))
    }
}
