//! The object store: its trait, the S3 client, and the retry, hedging and ambiguity rules.

mod hedging;
mod object_store;
mod reliable;

pub use self::object_store::{
    ETag, ListPage, ListedObject, Object, ObjectStore, Operation, PutCondition, RequestError,
};
pub use reliable::{PutOutcome, Store, StoreConfig, StoreError};
