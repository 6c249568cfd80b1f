//! Bounds the written blocks of all volumes that no checkpoint covers yet.
//!
//! Each volume has its own limit, but those of more than 64 volumes add up to more than the budget.

use std::sync::atomic::{AtomicU64, Ordering};

use snapdisk_runtime::Watch;

use crate::volume::VolumeRegistry;

/// How the total affects each volume with more than an equal share of the budget.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum DirtyLevel {
    #[default]
    Normal,
    /// From twice the budget on, it checkpoints at once.
    High,
    /// From three times the budget on, its writes also wait.
    Full,
}

pub(crate) struct DirtyBlockTotal {
    budget: u64,
    block_count: AtomicU64,
    level_change_count: Watch<u64>,
}

impl DirtyBlockTotal {
    pub fn new(budget: u64) -> Self {
        Self { budget, block_count: AtomicU64::new(0), level_change_count: Watch::default() }
    }

    /// Records that a volume's count has changed. Concurrent calls may apply in any order.
    pub fn replace_count(&self, old_count: u64, new_count: u64) {
        let change = new_count.wrapping_sub(old_count);
        let old_total = self.block_count.fetch_add(change, Ordering::Relaxed);
        if self.compute_level(old_total) != self.compute_level(old_total.wrapping_add(change)) {
            self.level_change_count.update(|count| *count += 1);
        }
    }

    pub fn get_level(&self) -> DirtyLevel {
        self.compute_level(self.block_count.load(Ordering::Relaxed))
    }

    /// Passes each new level to `volumes`.
    pub async fn publish_levels(&self, volumes: &VolumeRegistry) {
        let mut known_count = 0;
        loop {
            let find_change = |count: &mut u64| Some(*count).filter(|&it| it != known_count);
            known_count = self.level_change_count.wait_for(find_change).await;
            let volumes = volumes.list_volumes();
            for volume in &volumes {
                volume.refresh_dirty_level(volumes.len() as u64);
            }
        }
    }

    fn compute_level(&self, total: u64) -> DirtyLevel {
        match total.cast_signed() / self.budget.max(1).cast_signed() {
            ..2 => DirtyLevel::Normal,
            2 => DirtyLevel::High,
            3.. => DirtyLevel::Full,
        }
    }
}
