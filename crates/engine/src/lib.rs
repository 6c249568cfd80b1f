//! Re-exports of the storage crates.

pub use snapdisk_blockmap::{map, object_cache, reader};
pub use snapdisk_log as log;
pub use snapdisk_maintenance as maintenance;
pub use snapdisk_records as records;
pub use snapdisk_volume::*;

pub mod catalog {
    pub use snapdisk_catalog::*;
    pub use snapdisk_volume::edit_owned_volume;
}

pub mod error {
    pub use snapdisk_records::ObjectError;
}
