//! The segment table of a root. Garbage collection deletes what no table lists, so it is exact.

use std::collections::{BTreeMap, BTreeSet};

use itertools::{EitherOrBoth, Itertools};
use snapdisk_format::page::{TablePage, get_segment};
use snapdisk_format::root::{Root, RootPage, SegmentTable, TablePageReference};
use snapdisk_format::{DecodeError, Location, ObjectId, SegmentId, keys};
use snapdisk_records::ObjectError;

use super::PAGE_BATCH_COUNT;
use super::segment_writer::SegmentWriter;
use crate::object_cache::{ObjectCache, WorkMeter};

/// A table whose pages are emptier than this on average is repacked.
const MIN_FILL_DIVISOR: usize = 4;
const TABLE_PAGE_WORK_UNITS: usize = 8;

/// Returns exactly the segments that `root` references, each with the stored bytes of the
/// referenced blocks and pages. A root with few segments costs one small GET.
pub async fn read_segment_table(
    object_cache: &ObjectCache,
    root: &Root,
) -> Result<BTreeMap<SegmentId, u64>, ObjectError> {
    let Some(root_location) = root.page else { return Ok(BTreeMap::new()) };
    check_root_location(root_location)?;
    // Garbage collection reads the tables of all snapshots, which clients never need.
    let object_cache = &object_cache.disable_cache_fill();
    let mut table = BTreeMap::new();
    let mut own_pages = Vec::new();
    match &object_cache.load_page::<RootPage>(root_location).await?.table {
        SegmentTable::Inline(page) => table.extend(page.0.iter().copied()),
        SegmentTable::Paged(pages) => {
            own_pages.extend(pages.iter().map(|page| page.get_location()))
        }
    }
    let mut meter = WorkMeter::new(object_cache.get_runtime());
    for batch in own_pages.chunks(PAGE_BATCH_COUNT) {
        for page in object_cache.load_pages::<TablePage>(batch).await? {
            table.extend(page.0.iter().copied());
            meter.add_work(TABLE_PAGE_WORK_UNITS).await;
        }
    }
    own_pages.push(root_location);
    for location in own_pages {
        *table.entry(get_segment(location)).or_default() += u64::from(location.length);
    }
    Ok(table)
}

fn check_root_location(location: Location) -> Result<(), ObjectError> {
    match location.object {
        ObjectId::Segment(_) => Ok(()),
        object => Err(describe_damage(object, "a root page is in a log entry".into())),
    }
}

fn describe_damage(object: ObjectId, description: String) -> ObjectError {
    let cause = DecodeError::Malformed(description);
    ObjectError::Corrupt { key: keys::get_object_key(object), cause }
}

/// The change in live bytes of each segment between two roots.
#[derive(Default)]
pub(super) struct TableDelta(BTreeMap<SegmentId, i64>);

impl TableDelta {
    pub(super) fn add_reference(&mut self, location: Location) {
        *self.0.entry(get_segment(location)).or_default() += i64::from(location.length);
    }

    pub(super) fn remove_reference(&mut self, location: Location) {
        *self.0.entry(get_segment(location)).or_default() -= i64::from(location.length);
    }
}

/// Applies `delta` to `base`, and writes the pages that change or are in `relocated_pages`.
pub(super) async fn write_table(
    object_cache: &ObjectCache,
    writer: &mut SegmentWriter<'_>,
    base: &SegmentTable,
    delta: TableDelta,
    relocated_pages: &BTreeSet<Location>,
) -> Result<SegmentTable, ObjectError> {
    let capacity = object_cache.get_config().table_page_entry_count.max(1);
    let delta: Vec<_> = delta.0.into_iter().collect();
    let base_pages = match base {
        SegmentTable::Inline(page) => {
            return Ok(write_whole_table(writer, apply_delta(&page.0, &delta)?, capacity).await);
        }
        SegmentTable::Paged(pages) => pages,
    };
    let entry_count: usize = base_pages.iter().map(|page| page.entry_count as usize).sum();
    if entry_count * MIN_FILL_DIVISOR <= base_pages.len() * capacity || entry_count <= capacity {
        object_cache.get_runtime().mark_coverage("segment_table_repacked");
        let locations: Vec<_> = base_pages.iter().map(|page| page.get_location()).collect();
        let pages = object_cache.load_pages::<TablePage>(&locations).await?;
        let entries: Vec<_> = pages.iter().flat_map(|page| &page.0).copied().collect();
        return Ok(write_whole_table(writer, apply_delta(&entries, &delta)?, capacity).await);
    }

    // A page takes the segments below the next page's first one.
    let (mut references, mut changed_pages, mut rest) = (Vec::new(), Vec::new(), &delta[..]);
    for (index, page) in base_pages.iter().enumerate() {
        let count = base_pages.get(index + 1).map_or(rest.len(), |next| {
            rest.partition_point(|&(segment, _)| segment < next.first_segment)
        });
        if count > 0 || relocated_pages.contains(&page.get_location()) {
            changed_pages.push((page.get_location(), &rest[..count]));
        } else {
            references.push(*page);
        }
        rest = &rest[count..];
    }
    let mut meter = WorkMeter::new(object_cache.get_runtime());
    for batch in changed_pages.chunks(PAGE_BATCH_COUNT) {
        let locations: Vec<_> = batch.iter().map(|page| page.0).collect();
        let pages = object_cache.load_pages::<TablePage>(&locations).await?;
        for (page, (_, delta)) in pages.into_iter().zip(batch) {
            references.extend(write_pages(writer, &apply_delta(&page.0, delta)?, capacity).await);
            meter.add_work(TABLE_PAGE_WORK_UNITS).await;
        }
    }
    references.sort_unstable_by_key(|page| page.first_segment);
    Ok(SegmentTable::Paged(references))
}

async fn write_whole_table(
    writer: &mut SegmentWriter<'_>,
    entries: Vec<(SegmentId, u64)>,
    capacity: usize,
) -> SegmentTable {
    match entries.len() <= capacity {
        true => SegmentTable::Inline(TablePage(entries)),
        false => SegmentTable::Paged(write_pages(writer, &entries, capacity).await),
    }
}

/// Spreads `entries` evenly over the fewest pages.
async fn write_pages(
    writer: &mut SegmentWriter<'_>,
    entries: &[(SegmentId, u64)],
    capacity: usize,
) -> Vec<TablePageReference> {
    let page_count = entries.len().div_ceil(capacity).max(1);
    let mut references = Vec::new();
    for entries in entries.chunks(entries.len().div_ceil(page_count).max(1)) {
        let location = writer.append_page(TablePage(entries.to_vec())).await;
        references.push(TablePageReference {
            first_segment: entries[0].0,
            entry_count: entries.len() as u32,
            segment: get_segment(location),
            offset: location.offset,
            length: location.length,
        });
    }
    references
}

fn apply_delta(
    entries: &[(SegmentId, u64)],
    delta: &[(SegmentId, i64)],
) -> Result<Vec<(SegmentId, u64)>, ObjectError> {
    let mut result = Vec::with_capacity(entries.len());
    for pair in entries.iter().merge_join_by(delta, |entry, change| entry.0.cmp(&change.0)) {
        let (segment, live_bytes, change) = match pair {
            EitherOrBoth::Left(&(segment, live_bytes)) => (segment, live_bytes, 0),
            EitherOrBoth::Right(&(segment, change)) => (segment, 0, change),
            EitherOrBoth::Both(&(segment, live_bytes), &(_, change)) => {
                (segment, live_bytes, change)
            }
        };
        match live_bytes.checked_add_signed(change) {
            Some(0) => {}
            Some(live_bytes) => result.push((segment, live_bytes)),
            None => {
                let description = format!("its {live_bytes} live bytes cannot change by {change}");
                return Err(describe_damage(ObjectId::Segment(segment), description));
            }
        }
    }
    Ok(result)
}
