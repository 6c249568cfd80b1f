//! The values that the catalog and maintenance share with their callers. This crate performs no I/O.
//!
//! Servers send these types to each other, so they use no serde attribute that needs a
//! self-describing encoding.

mod error;
mod labels;
mod names;
mod paging;
mod reports;
mod request;
mod temporary;

pub use error::*;
pub use labels::*;
pub use names::*;
pub use paging::*;
pub use reports::*;
pub use request::*;
pub use temporary::*;
