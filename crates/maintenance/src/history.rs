//! Compaction beneath snapshots: new roots with the same content, which avoid chosen segments.
//!
//! The roots are rebuilt oldest first, each as the previous new root plus the difference between
//! the two old ones. So a moved block is copied once, and the new roots share blocks and pages as
//! the old ones did. One commit replaces them all, and lists each snapshot's old root as retired:
//! forks that have pinned it keep it, and readers that miss it find the new root in the manifest.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use snapdisk_blockmap::map::{
    Change, Difference, ItemKind, Relocation, copy_blocks, diff_window, write_root,
};
use snapdisk_blockmap::object_cache::ObjectCache;
use snapdisk_catalog::BACKGROUND_LIMIT_FACTOR;
use snapdisk_format::manifest::{Manifest, Snapshot, SnapshotKind};
use snapdisk_format::root::Root;
use snapdisk_format::{BlockIndex, Location, ObjectId, SegmentId, SegmentPosition};
use snapdisk_records::ObjectError;
use snapdisk_volume::volume::{SegmentAllocator, UpdateKind, Volume, VolumeError};
use tokio::sync::oneshot;

use crate::{MAX_CONCURRENT_COPIES, Maintainer};

/// Each further attempt requires a checkpoint during the last one, which is short.
const MAX_COMMIT_ATTEMPT_COUNT: u32 = 10;
/// Further attempts rebuild the head's last changes while they hold back the volume's checkpoints.
const UNLOCKED_ATTEMPT_COUNT: u32 = 3;
const MAX_LOCK_DURATION: Duration = Duration::from_secs(1);

struct Rewriter<'a> {
    maintainer: &'a Maintainer,
    volume: &'a Volume,
    segments: &'a BTreeSet<SegmentId>,
    object_cache: ObjectCache,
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

/// The changes that one window makes to the new root.
#[derive(Default)]
struct RootEdit {
    /// One for each block, in ascending order.
    changes: Vec<Change>,
    pages: Relocation,
    /// It completes the root.
    is_last: bool,
}

struct RootCommit {
    snapshots: Vec<(Snapshot, Root)>,
    /// The old and the new root.
    head: Option<(Root, Root)>,
    first_position: SegmentPosition,
}

impl RootCommit {
    fn apply(self, manifest: &mut Manifest) -> Result<(), CommitFailure> {
        // A commit outlives a cancelled call, and with it the allocator.
        if manifest.watermark > self.first_position {
            return Err(CommitFailure::Obsolete);
        }
        replace_roots(manifest, self.snapshots, self.head)
    }
}

enum CommitFailure {
    HeadChanged(Root),
    /// A snapshot was dropped or rebuilt meanwhile.
    Obsolete,
}

impl Maintainer {
    /// Rebuilds `snapshots`, oldest first, and the head if `is_head_included`. Returns the bytes
    /// that were copied, or `None` if a concurrent change made the result obsolete.
    pub(crate) async fn rewrite_history(
        &self,
        volume: &Volume,
        segments: &BTreeSet<SegmentId>,
        snapshots: &[Snapshot],
        is_head_included: bool,
    ) -> Result<Option<u64>, VolumeError> {
        // The commit at most doubles the list, until a collection drops the old roots.
        let max_count = volume.get_max_snapshot_count() * BACKGROUND_LIMIT_FACTOR;
        if volume.get_manifest().snapshots.len() >= max_count {
            self.runtime.mark_coverage("history_rewrite_deferred");
            return Ok(Some(0));
        }
        let allocator = volume.create_allocator();
        let is_in_use = volume.get_status().session_count > 0;
        let object_cache = self.limited_cache.enlarge_batches().set_upload_caching(is_in_use);
        let mut rewriter = Rewriter {
            maintainer: self,
            volume,
            segments,
            object_cache,
            allocator,
            last: None,
            copied_bytes: 0,
        };
        let old_roots: Vec<_> = snapshots.iter().map(|snapshot| &snapshot.root).collect();
        let new_roots = rewriter.rebuild_roots(&old_roots).await?;
        let replacements: Vec<_> = snapshots.iter().cloned().zip(new_roots).collect();
        let mut head = is_head_included.then(|| volume.get_manifest().root.clone());
        for attempt_index in 0..MAX_COMMIT_ATTEMPT_COUNT {
            let result = if attempt_index < UNLOCKED_ATTEMPT_COUNT {
                let commit = rewriter.prepare_commit(&replacements, head).await?;
                volume.update_manifest(UpdateKind::Metadata, move |it| commit.apply(it)).await?
            } else {
                rewriter.commit_under_lock(&replacements).await?
            };
            match result {
                Ok(()) => {
                    self.runtime.mark_coverage("history_rewritten");
                    return Ok(Some(rewriter.copied_bytes));
                }
                Err(CommitFailure::HeadChanged(root)) => {
                    self.runtime.mark_coverage("history_rewrite_head_changed");
                    head = Some(root);
                }
                Err(CommitFailure::Obsolete) => break,
            }
        }
        self.runtime.mark_coverage("history_rewrite_abandoned");
        Ok(None)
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
    async fn prepare_commit(
        &mut self,
        snapshots: &[(Snapshot, Root)],
        head: Option<Root>,
    ) -> Result<RootCommit, ObjectError> {
        let new_head = self.rebuild_roots(head.as_ref().as_slice()).await?.pop();
        let first_position = self.allocator.get_first_position();
        Ok(RootCommit { snapshots: snapshots.to_vec(), head: head.zip(new_head), first_position })
    }

    /// The lock ends after [`MAX_LOCK_DURATION`], and the rebuilt head then serves the next attempt.
    async fn commit_under_lock(
        &mut self,
        snapshots: &[(Snapshot, Root)],
    ) -> Result<Result<(), CommitFailure>, VolumeError> {
        let (head_sender, head_receiver) = oneshot::channel();
        let (commit_sender, commit_receiver) = oneshot::channel::<RootCommit>();
        let (runtime, volume) = (self.maintainer.runtime.clone(), self.volume);
        let update = volume.update_locked_manifest(move |manifest| {
            drop(head_sender.send(manifest.root.clone()));
            async move {
                let commit = runtime.timeout(MAX_LOCK_DURATION, commit_receiver).await;
                move |manifest: &mut Manifest| match commit {
                    Ok(Ok(commit)) => commit.apply(manifest),
                    _ => Err(CommitFailure::HeadChanged(manifest.root.clone())),
                }
            }
        });
        let prepare = async move {
            if let Ok(head) = head_receiver.await {
                drop(commit_sender.send(self.prepare_commit(snapshots, Some(head)).await?));
            }
            Ok(())
        };
        let (result, ()) = futures::try_join!(update, prepare)?;
        Ok(result)
    }

    /// Returns the replacements of `roots`, which continue those of the previous call.
    ///
    /// Three consecutive windows are in progress: one is listed, the blocks of the one before it
    /// are copied, and the pages of the third are written.
    async fn rebuild_roots(&mut self, roots: &[&Root]) -> Result<Vec<Root>, ObjectError> {
        let Some(&first) = roots.first() else { return Ok(Vec::new()) };
        let last = self.last.take();
        let mut previous = last.as_ref().map(|(old, _)| old);
        let mut new = last.as_ref().map_or(first, |(_, new)| new).clone();
        let (mut unlisted, mut first_block) = (roots, BlockIndex(0));
        let (mut listed, mut copied): (Option<RootEdit>, Option<RootEdit>) = (None, None);
        let (mut listed_pages, mut replacements) = (BTreeSet::new(), Vec::new());
        while replacements.len() < roots.len() {
            let list = unlisted.first().map(|old| self.list_changes(previous, old, first_block));
            let copy = listed.take().map(|edit| self.copy_full_batches(edit));
            let is_root_complete = copied.as_ref().is_some_and(|edit| edit.is_last);
            let write = copied.take().map(|edit| self.apply_edit(&new, edit));
            let (window, written);
            (window, copied, written) =
                futures::try_join!(run_stage(list), run_stage(copy), run_stage(write))?;
            new = written.unwrap_or(new);
            replacements.extend(is_root_complete.then(|| new.clone()));
            let Some(ChangeWindow { blocks, pages, end_block }) = window else { continue };
            // A page can span several windows, so the last window relocates all of them.
            listed_pages.extend(pages.items);
            let mut edit = self.plan_edit(blocks);
            first_block = end_block;
            if end_block == BlockIndex::MAX {
                edit.pages.items.extend(take(&mut listed_pages));
                edit.is_last = true;
                (previous, first_block) = (unlisted.split_off_first().copied(), BlockIndex(0));
            }
            listed = Some(edit);
        }
        self.last = previous.map(|old| (old.clone(), new));
        Ok(replacements)
    }

    fn plan_edit(&mut self, blocks: BTreeMap<BlockIndex, Option<Location>>) -> RootEdit {
        let mut edit = RootEdit::default();
        edit.changes.reserve_exact(blocks.len());
        for (block, location) in blocks {
            edit.changes.push(match location {
                Some(location) if self.is_evacuated(location) => {
                    self.copied_bytes += u64::from(location.length);
                    Change::Copy { block, location }
                }
                Some(location) => Change::Reference { block, location },
                None => Change::Zero(block..block + 1),
            });
        }
        edit
    }

    /// Copies whole batches concurrently, and references the copies. The remaining blocks are
    /// stored with the pages, so a small edit is one segment.
    async fn copy_full_batches(&self, mut edit: RootEdit) -> Result<RootEdit, ObjectError> {
        // In address order, a batch would take a GET for each block of a scattered segment.
        let mut blocks: Vec<_> = edit.changes.iter().filter_map(Change::get_copied_block).collect();
        blocks.sort_unstable_by_key(|&(_, location)| location);
        let (mut batches, mut batch, mut batch_bytes) = (Vec::new(), Vec::new(), 0);
        for block in blocks {
            batch.push(block);
            batch_bytes += u64::from(block.1.length);
            if batch_bytes >= self.maintainer.config.batch_bytes {
                batches.push(self.copy_batch(take(&mut batch), take(&mut batch_bytes)));
            }
        }
        let mut results = stream::iter(batches).buffer_unordered(MAX_CONCURRENT_COPIES);
        while let Some(copies) = results.try_next().await? {
            for (block, location) in copies {
                let index = edit.changes.partition_point(|change| change.get_range().end <= block);
                edit.changes[index] = Change::Reference { block, location };
            }
        }
        Ok(edit)
    }

    async fn copy_batch(
        &self,
        blocks: Vec<(BlockIndex, Location)>,
        batch_bytes: u64,
    ) -> Result<Vec<(BlockIndex, Location)>, ObjectError> {
        self.maintainer.throttle_copy(self.volume, batch_bytes).await;
        let _permit = self.maintainer.copy_permits.acquire().await;
        copy_blocks(&self.object_cache, blocks, &|| self.allocator.allocate_segment()).await
    }

    async fn apply_edit(&self, base: &Root, edit: RootEdit) -> Result<Root, ObjectError> {
        let copies = edit.changes.iter().filter_map(Change::get_copied_block);
        let copy_bytes = copies.map(|(_, location)| u64::from(location.length)).sum();
        self.maintainer.throttle_copy(self.volume, copy_bytes).await;
        let allocate_segment = || self.allocator.allocate_segment();
        // The next edit reads these pages again. Without clients, caching them evicts nothing useful.
        let object_cache = match self.maintainer.copy_limiter.has_clients() {
            true => self.object_cache.clone(),
            false => self.object_cache.set_upload_caching(true),
        };
        write_root(&object_cache, base, edit.changes, &edit.pages, &allocate_segment).await
    }

    /// Lists how `old` differs from `previous` or, for the first root, what it has to evacuate.
    async fn list_changes(
        &self,
        previous: Option<&Root>,
        old: &Root,
        first_block: BlockIndex,
    ) -> Result<ChangeWindow, ObjectError> {
        let (config, object_cache) = (&self.maintainer.config, &self.object_cache);
        let mut window = ChangeWindow {
            blocks: BTreeMap::new(),
            pages: Relocation::default(),
            end_block: BlockIndex::MAX,
        };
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
        diff_window(object_cache, previous.unwrap_or(&Root::default()), old, first_block, visit)
            .await?;
        Ok(window)
    }

    fn is_evacuated(&self, location: Location) -> bool {
        matches!(location.object, ObjectId::Segment(segment) if self.segments.contains(&segment))
    }
}

async fn run_stage<T>(
    stage: Option<impl Future<Output = Result<T, ObjectError>>>,
) -> Result<Option<T>, ObjectError> {
    OptionFuture::from(stage).await.transpose()
}
