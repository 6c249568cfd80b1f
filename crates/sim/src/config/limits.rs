//! Lowers a run's limits until its small volumes and short histories reach them.

use snapdisk_server::ServerConfig;
use snapdisk_sim_runtime::Random;
use snapdisk_workload::BLOCK_BYTES;

/// The bytes that the write buffer reserves for a write of one block.
const BUFFERED_BLOCK_BYTES: u64 = BLOCK_BYTES + 128;
/// The probability for each limit, in the half of the seeds that lowers any.
const SMALL_LIMIT_PROBABILITY: f64 = 0.4;

pub(super) fn draw_small_limits(random: &Random, config: &mut ServerConfig) {
    if random.draw_bool(0.5) {
        return;
    }
    let is_small = || random.draw_bool(SMALL_LIMIT_PROBABILITY);
    let engine = &mut config.engine;
    for limit in [
        &mut engine.max_inline_batch_bytes,
        &mut engine.bulk_batch_bytes,
        &mut engine.log_entry_bytes,
        &mut engine.checkpoint_logged_bytes,
    ] {
        if is_small() {
            // A few writes are one byte above the limit, exactly at it, or one byte below it.
            let write_count = random.draw_number(1..=6);
            *limit = write_count * BUFFERED_BLOCK_BYTES - 1 + random.draw_number(0..=2);
        }
    }
    if is_small() {
        engine.dirty_block_budget = random.pick_item(&[64, 256]);
    }
    if is_small() {
        engine.max_snapshot_count = random.pick_item(&[4, 6]);
    }
    if is_small() {
        // In production this keeps a task within the size limit of a call.
        config.maintenance.compaction.max_task_segment_count = random.pick_item(&[1, 3]);
    }
}
