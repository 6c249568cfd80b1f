//! A limit on uninterrupted computation.

use snapdisk_runtime::Runtime;

/// About 200 microseconds of work, at 3 microseconds to compress or copy a block.
const WORK_UNITS_PER_YIELD: usize = 64;

/// Makes a long computation yield regularly, so that it does not delay commits. It counts work
/// instead of time, which keeps the simulator deterministic.
pub(crate) struct WorkMeter<'a> {
    runtime: &'a Runtime,
    unit_count: usize,
}

impl<'a> WorkMeter<'a> {
    pub(crate) fn new(runtime: &'a Runtime) -> Self {
        Self { runtime, unit_count: 0 }
    }

    /// One unit is about the work of compressing one block.
    pub(crate) async fn add_work(&mut self, unit_count: usize) {
        self.unit_count += unit_count;
        if self.unit_count >= WORK_UNITS_PER_YIELD {
            self.unit_count = 0;
            self.runtime.yield_now().await;
        }
    }
}
