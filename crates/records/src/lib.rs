//! Typed metadata objects in the store: reads, compare-and-swap, and replacement after damage.

mod error;
pub mod events;
mod index;
mod records;
mod repair;
mod version;

pub use error::ObjectError;
pub use index::{list_complete_index, list_index};
pub use records::*;
pub use repair::{RecordDamage, find_record_damage, require_correct_reads};
pub use version::VersionedRecord;
