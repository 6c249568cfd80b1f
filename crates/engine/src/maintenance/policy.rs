//! The choice of the segments that compaction rewrites. See `journal/compaction-policy.md`.
//!
//! Compaction moves only the head's blocks. A segment that a snapshot references therefore stays
//! until that snapshot expires, and until then its moved blocks are stored twice.

use std::collections::BTreeMap;

use snapdisk_format::SegmentId;

use super::usage::{Retention, SegmentUsage, Usage};

/// A segment is rewritten when the head uses less than a threshold of its size.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CompactionPolicy {
    /// The threshold of a segment that no snapshot references.
    pub unshared_threshold: f64,
    /// The threshold of a segment that scheduled snapshots reference, in a volume without churn.
    pub shared_threshold: f64,
    /// `shared_threshold` is multiplied by the head's share of the volume's unique bytes, to this
    /// power. The faster a volume changes, the more of a copy would have died by itself.
    pub churn_exponent: f64,
}

impl Default for CompactionPolicy {
    fn default() -> Self {
        Self { unshared_threshold: 0.75, shared_threshold: 0.67, churn_exponent: 1.0 }
    }
}

/// Segments to rewrite.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct CompactionPlan {
    /// The live bytes of each segment in the head.
    pub segments: BTreeMap<SegmentId, u64>,
    /// The dead bytes that are freed, at once or when snapshots expire.
    pub reclaimed_bytes: u64,
}

impl CompactionPolicy {
    pub(super) fn plan_compaction(
        &self,
        usage: &Usage,
        segment_sizes: &BTreeMap<SegmentId, u64>,
    ) -> CompactionPlan {
        let head_bytes: u64 = usage.values().map(|segment| segment.head_bytes).sum();
        let unique_bytes: u64 = usage.values().map(|segment| segment.max_bytes).sum();
        let head_share = head_bytes as f64 / unique_bytes.max(1) as f64;
        let mut plan = CompactionPlan::default();
        for (segment, &size_bytes) in segment_sizes {
            let Some(&SegmentUsage { head_bytes, retention, .. }) = usage.get(segment) else {
                continue;
            };
            let threshold = match retention {
                Retention::None => self.unshared_threshold,
                Retention::UntilExpiry => {
                    self.shared_threshold * head_share.powf(self.churn_exponent)
                }
                Retention::Indefinite => 0.0,
            };
            if head_bytes > 0 && (head_bytes as f64) < size_bytes as f64 * threshold {
                plan.segments.insert(*segment, head_bytes);
                plan.reclaimed_bytes += size_bytes.saturating_sub(head_bytes);
            }
        }
        plan
    }
}
