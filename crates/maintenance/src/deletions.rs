//! The volumes that were deleted through this server, and await their first collection.

use std::collections::VecDeque;
use std::time::Duration;

use snapdisk_format::VolumeId;
use snapdisk_runtime::{Instant, Watch};

use crate::{Maintainer, Target};

/// Further deletions are left to the scan of the index.
const MAX_DELETION_COUNT: usize = 64 << 10;

/// In ascending order of the time of deletion.
pub(crate) type DeletionQueue = Watch<VecDeque<(Instant, Target)>>;

impl Maintainer {
    pub fn record_deletion(&self, volume: VolumeId, name: &str) {
        self.deletions.update(|queue| {
            if queue.len() < MAX_DELETION_COUNT {
                queue.push_back((self.runtime.now(), Target::new(volume, Some(name.to_owned()))));
            }
        });
    }

    /// Removes the oldest deletion, and returns it once it is `min_age` old.
    pub async fn take_deletion(&self, min_age: Duration) -> Target {
        let (deleted_at, target) = self.deletions.wait_for(VecDeque::pop_front).await;
        self.runtime.sleep_until(deleted_at + min_age).await;
        target
    }
}
