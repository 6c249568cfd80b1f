//! The origins of all indexed volumes, as one process has read them.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;

use snapdisk_format::VolumeId;
use snapdisk_format::catalog::Pin;
use snapdisk_records::ObjectError;

/// A volume never gains a pin after its creation, so a process reads each manifest only once.
#[derive(Default)]
pub(crate) struct ForkIndex {
    pub started_scan_count: AtomicU64,
    pub latest_scan: tokio::sync::Mutex<ForkScan>,
}

#[derive(Default)]
pub(crate) struct ForkScan {
    /// The value of `started_scan_count` after the start of the last complete scan.
    pub number: u64,
    /// The pin that each indexed volume needed when its manifest was read.
    pub pins: BTreeMap<VolumeId, Option<Pin>>,
    /// The last scan could not determine the origin of a volume, so `pins` is incomplete.
    pub error: Option<ObjectError>,
}
