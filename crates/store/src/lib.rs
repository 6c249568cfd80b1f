//! The object store: its trait, the S3 client, and the retry, hedging and ambiguity rules.

mod object_store;

pub use self::object_store::{
    ETag, ListPage, ListedObject, Object, ObjectStore, PutCondition, RequestError,
};
