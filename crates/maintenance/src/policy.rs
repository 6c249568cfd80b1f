//! The choice of the segments that compaction rewrites. See `journal/compaction-policy.md`.

use std::collections::BTreeMap;

use snapdisk_format::SegmentId;
use snapdisk_format::envelope::HEADER_LENGTH;

use crate::usage::{Sharing, Usage};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CompactionPolicy {
    /// A segment is sparse if no root uses this share of its blocks and pages.
    pub sparse_threshold: f64,
    /// Rewriting a segment that snapshots reference also rewrites the pages of their maps. So it
    /// waits until the dead bytes of such segments are this share of the volume's live bytes.
    pub history_threshold: f64,
}

impl Default for CompactionPolicy {
    fn default() -> Self {
        Self { sparse_threshold: 0.75, history_threshold: 0.15 }
    }
}

/// Segments to rewrite, with their live bytes.
#[derive(Debug, Default)]
pub(crate) struct CompactionPlan {
    /// Only the head references these.
    pub unshared: BTreeMap<SegmentId, u64>,
    /// Snapshots reference these, but none that a fork may use.
    pub shared: BTreeMap<SegmentId, u64>,
}

impl CompactionPolicy {
    pub(crate) fn plan_compaction(
        &self,
        usage: &Usage,
        segment_sizes: &BTreeMap<SegmentId, u64>,
        last_candidate: Option<SegmentId>,
        min_reclaimed_bytes: u64,
    ) -> CompactionPlan {
        let select_segments = |sharing: Sharing, min_dead_bytes: u64| {
            let mut segments = BTreeMap::new();
            let mut dead_bytes = 0;
            for (segment, used) in usage.iter().filter(|(_, used)| used.sharing == sharing) {
                // A copy has a header too, so compaction does not free it.
                let size_bytes = segment_sizes.get(segment).copied().unwrap_or_default();
                let size_bytes = size_bytes.saturating_sub(HEADER_LENGTH as u64);
                let is_sparse =
                    (used.live_bytes as f64) < size_bytes as f64 * self.sparse_threshold;
                if is_sparse && Some(*segment) <= last_candidate {
                    segments.insert(*segment, used.live_bytes);
                    dead_bytes += size_bytes.saturating_sub(used.live_bytes);
                }
            }
            if dead_bytes < min_dead_bytes { BTreeMap::new() } else { segments }
        };
        let own_usage = usage.iter().filter(|(segment, _)| segment_sizes.contains_key(segment));
        let live_bytes: u64 = own_usage.map(|(_, used)| used.live_bytes).sum();
        let min_history_bytes = (live_bytes as f64 * self.history_threshold) as u64;
        CompactionPlan {
            unshared: select_segments(Sharing::None, min_reclaimed_bytes),
            shared: select_segments(Sharing::Snapshots, min_history_bytes.max(min_reclaimed_bytes)),
        }
    }
}

#[cfg(test)]
mod tests {
    use snapdisk_format::{SegmentPosition, VolumeId};

    use super::*;
    use crate::usage::SegmentUsage;

    #[test]
    fn header_of_a_small_segment_is_not_garbage() {
        let segment = SegmentId { volume: VolumeId(1), position: SegmentPosition::default() };
        let segment_sizes = [(segment, HEADER_LENGTH as u64 + 40)].into();
        for (live_bytes, is_planned) in [(40, false), (30, false), (29, true)] {
            let usage = [(segment, SegmentUsage { live_bytes, sharing: Sharing::None })].into();
            let plan = CompactionPolicy::default().plan_compaction(
                &usage,
                &segment_sizes,
                Some(segment),
                0,
            );
            assert_eq!(plan.unshared.contains_key(&segment), is_planned, "{live_bytes} live bytes");
        }
    }
}
