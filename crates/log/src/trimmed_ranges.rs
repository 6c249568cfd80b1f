//! Trims the entries after those of a volume that cannot checkpoint, and so holds the trim point.

use std::ops::Range;
use std::sync::Arc;

use snapdisk_format::log::LogState;
use snapdisk_format::{EntryNumber, VolumeId};

use crate::handle::Log;
use crate::interface::RecordSource;

/// A trim point counts as held after this many cleanup intervals, longer than any healthy volume waits.
const HOLD_CLEANUP_COUNT: u32 = 12;
/// The minimum length of a new range. It doubles with every fourth range, which bounds their count.
const MIN_RANGE_LENGTH: u64 = 4;

/// Updates the ranges of `next`, whose `stored_end` was read before `sources` was listed.
/// `is_idle` means that no source needs a stored entry.
pub(crate) fn update_trimmed_ranges(
    log: &Log,
    sources: &[(VolumeId, Arc<dyn RecordSource>)],
    is_idle: bool,
    next: &mut LogState,
) {
    next.trimmed_ranges.retain(|range| range.end > next.trim_point);
    if !is_trim_point_held(log, next, is_idle) {
        return;
    }
    // As for the trim point, the last entry must remain, and must prove that these were stored.
    let Some(end) = log.recent_entries.lock().find_proven_end() else { return };
    let start = next.trimmed_ranges.last().map_or(next.trim_point, |range| range.end);
    let needed_ranges = sources.iter().filter_map(|(_, source)| source.find_needed_range(start));
    let find_held_range =
        || Some(log.trim_holds.find_needed_entries(&mut Default::default())?..EntryNumber::MAX);
    let needed_ranges = needed_ranges.chain(std::iter::once_with(find_held_range).flatten());
    let range_count = next.trimmed_ranges.len();
    add_unneeded_ranges(&mut next.trimmed_ranges, start..end.min(next.stored_end), needed_ranges);
    if next.trimmed_ranges.len() > range_count {
        log.runtime.mark_coverage("log_range_trimmed");
    }
}

fn is_trim_point_held(log: &Log, state: &LogState, is_idle: bool) -> bool {
    let (mut held, now) = (log.held_trim_point.lock(), log.runtime.now());
    held.take_if(|(number, _)| *number != state.trim_point || is_idle);
    let (_, since) = *held.get_or_insert((state.trim_point, now));
    now - since >= log.config.cleanup_interval * HOLD_CLEANUP_COUNT
}

/// Appends the parts of `candidates` that are outside of all `needed_ranges`.
fn add_unneeded_ranges(
    ranges: &mut Vec<Range<EntryNumber>>,
    candidates: Range<EntryNumber>,
    needed_ranges: impl Iterator<Item = Range<EntryNumber>>,
) {
    let mut needed_ranges = Vec::from_iter(needed_ranges.chain([candidates.end..EntryNumber::MAX]));
    needed_ranges.sort_unstable_by_key(|range| range.start);
    let mut start = candidates.start;
    for needed in needed_ranges {
        let min_length = MIN_RANGE_LENGTH << (ranges.len() / 4);
        match ranges.last_mut() {
            Some(last) if last.end == start => last.end = start.max(needed.start),
            _ if needed.start.0.saturating_sub(start.0) >= min_length => {
                ranges.push(start..needed.start);
            }
            _ => {}
        }
        start = start.max(needed.end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_exclude_needed_entries_and_short_gaps() {
        let convert = |(start, end)| EntryNumber(start)..EntryNumber(end);
        let mut ranges = vec![convert((2, 10))];
        let needed_ranges = [(40, 50), (11, 20), (12, 13), (22, 30), (70, 90)].map(convert);
        add_unneeded_ranges(&mut ranges, convert((10, 60)), needed_ranges.into_iter());
        assert_eq!(ranges, [(2, 11), (30, 40), (50, 60)].map(convert));
    }
}
