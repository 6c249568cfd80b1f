//! The version and the commit identifier of records that are replaced by compare-and-swap.

use snapdisk_format::cluster::ClusterRecord;
use snapdisk_format::log::LogState;
use snapdisk_format::tenant::TenantRecord;
use snapdisk_runtime::Runtime;

pub trait VersionedRecord {
    /// Makes an edited copy of the stored record its successor. The random commit identifier lets
    /// the writer recognize its own write after an ambiguous result.
    fn advance_version(&mut self, runtime: &Runtime);
}

macro_rules! implement_versioned_record {
    ($($record:ty),*) => {$(
        impl VersionedRecord for $record {
            fn advance_version(&mut self, runtime: &Runtime) {
                self.version += 1;
                self.commit_id = runtime.random_u64();
            }
        }
    )*};
}

implement_versioned_record!(ClusterRecord, LogState, TenantRecord);
