//! The files of the on-disk store. Every function blocks.
//!
//! A redb database holds all keys and the content of small objects. A large object's content is a
//! file of its own, which is synced before a transaction references it, and removed after one has
//! dropped the reference. A crash can therefore leave only unreferenced files.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::{RwLock, RwLockWriteGuard};
use redb::{Database, ReadableDatabase, ReadableTable, ReadableTableMetadata, TableDefinition};
use snapdisk_store::{ListPage, ListedObject, Object, PutCondition, RequestError};

use crate::semantics::{
    ContentHash, MAX_KEYS_PER_PAGE, ObjectMetadata, check_condition, clamp_range, collect_page,
    get_listing_bounds,
};
use crate::service::backend::{Usage, get_unix_seconds};

const MAX_INLINE_BYTES: u64 = 15 << 10;
const DATABASE_CACHE_BYTES: usize = 256 << 20;

/// The content's hash, size and identifier.
type Metadata = (u128, u64, u64);
const OBJECTS: TableDefinition<&str, Metadata> = TableDefinition::new("objects");
/// Every referenced content by identifier. The value is empty if the content is a file.
const CONTENTS: TableDefinition<u64, &[u8]> = TableDefinition::new("contents");
/// In Unix seconds, by content identifier. Earlier releases recorded none.
const MODIFICATION_TIMES: TableDefinition<u64, u64> = TableDefinition::new("modification_times");
const STORED_BYTES: TableDefinition<(), u64> = TableDefinition::new("stored_bytes");

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct DiskError(Box<redb::Error>);

macro_rules! convert_errors {
    ($($source:ty),*) => {$(
        impl From<$source> for DiskError {
            fn from(cause: $source) -> Self {
                Self(Box::new(cause.into()))
            }
        }
    )*};
}
convert_errors!(io::Error, redb::CommitError, redb::DatabaseError, redb::StorageError);
convert_errors!(redb::TableError, redb::TransactionError);

/// Content that no key references yet.
pub(super) struct StagedContent {
    metadata: Metadata,
    inline_bytes: Bytes,
}

impl StagedContent {
    pub(super) fn get_hash(&self) -> ContentHash {
        ContentHash(self.metadata.0)
    }
}

pub(super) enum Mutation {
    Put { key: String, content: StagedContent, condition: PutCondition },
    Delete { keys: Vec<String> },
}

/// The result of each mutation, and the files that are no longer referenced.
type CommitOutcome = (Vec<Result<(), RequestError>>, Vec<PathBuf>);

pub(super) struct Storage {
    /// `None` after an error, until the next operation opens it again.
    database: RwLock<Option<Database>>,
    database_path: PathBuf,
    content_directory: PathBuf,
    next_content_id: AtomicU64,
}

fn open_database(path: &Path) -> Result<Database, DiskError> {
    Ok(Database::builder().set_cache_size(DATABASE_CACHE_BYTES).create(path)?)
}

impl Storage {
    /// Fails if another process has the directory open.
    pub(super) fn open(directory: &Path) -> Result<Self, DiskError> {
        let content_directory = directory.join("contents");
        fs::create_dir_all(&content_directory)?;
        let database_path = directory.join("index.redb");
        let database = RwLock::new(Some(open_database(&database_path)?));
        for ancestor in directory.canonicalize()?.ancestors().take(2) {
            File::open(ancestor)?.sync_all()?;
        }
        let storage =
            Self { database, database_path, content_directory, next_content_id: AtomicU64::new(0) };
        // This creates the tables.
        storage.commit_mutations(&[])?;

        let contents = storage.use_database(|it| Ok(it.begin_read()?.open_table(CONTENTS)?))?;
        for entry in fs::read_dir(&storage.content_directory)? {
            let entry = entry?;
            if let Some(id) = entry.file_name().to_str().and_then(|name| name.parse::<u64>().ok())
                && contents.get(id)?.is_none()
            {
                fs::remove_file(entry.path())?;
            }
        }
        let next_content_id = contents.last()?.map_or(0, |(id, _)| id.value() + 1);
        storage.next_content_id.store(next_content_id, Ordering::Relaxed);
        Ok(storage)
    }

    /// After an I/O error, as on a full disk, redb fails every transaction until it is reopened.
    fn use_database<T>(
        &self,
        operation: impl FnOnce(&Database) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        let mut shared = self.database.read();
        let result = loop {
            if let Some(database) = &*shared {
                break operation(database);
            }
            drop(shared);
            let mut exclusive = self.database.write();
            if exclusive.is_none() {
                *exclusive = Some(open_database(&self.database_path)?);
            }
            shared = RwLockWriteGuard::downgrade(exclusive);
        };
        drop(shared);
        result.inspect_err(|_| *self.database.write() = None)
    }

    /// Returns `None` for content that is in the database.
    fn get_content_path(&self, (_, size_bytes, id): Metadata) -> Option<PathBuf> {
        (size_bytes > MAX_INLINE_BYTES).then(|| self.content_directory.join(id.to_string()))
    }

    pub(super) fn stage_content(&self, bytes: Bytes) -> Result<StagedContent, DiskError> {
        let id = self.next_content_id.fetch_add(1, Ordering::Relaxed);
        let metadata = (ContentHash::compute(&bytes).0, bytes.len() as u64, id);
        let Some(path) = self.get_content_path(metadata) else {
            return Ok(StagedContent { metadata, inline_bytes: bytes });
        };
        let mut file = File::create_new(&path)?;
        if let Err(error) = file.write_all(&bytes).and_then(|()| file.sync_data()) {
            // Without this, retries would keep a full disk full.
            fs::remove_file(path)?;
            return Err(error.into());
        }
        Ok(StagedContent { metadata, inline_bytes: Bytes::new() })
    }

    /// Applies the mutations in order, in one durable transaction.
    pub(super) fn commit_mutations(
        &self,
        mutations: &[Mutation],
    ) -> Result<CommitOutcome, DiskError> {
        self.use_database(|database| {
            let transaction = database.begin_write()?;
            let mut objects = transaction.open_table(OBJECTS)?;
            let mut contents = transaction.open_table(CONTENTS)?;
            let mut times = transaction.open_table(MODIFICATION_TIMES)?;
            let mut totals = transaction.open_table(STORED_BYTES)?;
            let mut stored_bytes = totals.get(())?.map_or(0, |total| total.value());
            let (mut results, mut dropped, mut has_new_file) = (Vec::new(), Vec::new(), false);
            for mutation in mutations {
                results.push(match mutation {
                    Mutation::Put { key, content, condition } => {
                        let current = objects.get(&**key)?.map(|metadata| metadata.value());
                        let result =
                            check_condition(current.map(|(hash, ..)| ContentHash(hash)), condition);
                        let (_, size_bytes, id) = content.metadata;
                        contents.insert(id, &*content.inline_bytes)?;
                        times.insert(id, get_unix_seconds())?;
                        stored_bytes += size_bytes;
                        if result.is_ok() {
                            objects.insert(&**key, content.metadata)?;
                            has_new_file |= size_bytes > MAX_INLINE_BYTES;
                            dropped.extend(current);
                        } else {
                            dropped.push(content.metadata);
                        }
                        result
                    }
                    Mutation::Delete { keys } => {
                        for key in keys {
                            dropped
                                .extend(objects.remove(&**key)?.map(|metadata| metadata.value()));
                        }
                        Ok(())
                    }
                });
            }
            for (_, size_bytes, id) in &dropped {
                contents.remove(id)?;
                times.remove(id)?;
                stored_bytes -= size_bytes;
            }
            totals.insert((), stored_bytes)?;
            drop((objects, contents, times, totals));
            if has_new_file {
                File::open(&self.content_directory)?.sync_all()?;
            }
            transaction.commit()?;
            let garbage =
                dropped.into_iter().filter_map(|metadata| self.get_content_path(metadata));
            Ok((results, garbage.collect()))
        })
    }

    /// Returns the bytes of `range`, and the metadata of the whole object.
    pub(super) fn read_range(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Result<(Object, ObjectMetadata), RequestError>, DiskError> {
        self.use_database(|database| {
            let mut missing_id = None;
            loop {
                let transaction = database.begin_read()?;
                let objects = transaction.open_table(OBJECTS)?;
                let Some(metadata) = objects.get(key)? else {
                    return Ok(Err(RequestError::NotFound));
                };
                let metadata @ (hash, size_bytes, id) = metadata.value();
                let range = match clamp_range(range.clone(), size_bytes) {
                    Ok(range) => range,
                    Err(error) => return Ok(Err(error)),
                };
                let mut bytes = vec![0; range.len()];
                match self.get_content_path(metadata).map(File::open) {
                    Some(Ok(file)) => file.read_exact_at(&mut bytes, range.start as u64)?,
                    // The object may have been replaced since the transaction began.
                    Some(Err(_)) if missing_id.replace(id) != Some(id) => continue,
                    Some(Err(error)) => return Err(error.into()),
                    None => {
                        let contents = transaction.open_table(CONTENTS)?;
                        let content = contents.get(id)?;
                        let part = content.as_ref().and_then(|content| content.value().get(range));
                        bytes.copy_from_slice(
                            part.ok_or(io::Error::from(io::ErrorKind::InvalidData))?,
                        );
                    }
                }
                let object = Object { bytes: bytes.into(), etag: ContentHash(hash).to_etag() };
                let times = transaction.open_table(MODIFICATION_TIMES)?;
                let modified_at_unix_seconds = times.get(id)?.map_or(0, |time| time.value());
                return Ok(Ok((object, ObjectMetadata { size_bytes, modified_at_unix_seconds })));
            }
        })
    }

    pub(super) fn list_page(
        &self,
        prefix: &str,
        start_after: Option<&str>,
    ) -> Result<ListPage, DiskError> {
        self.use_database(|database| {
            let table = database.begin_read()?.open_table(OBJECTS)?;
            let objects = table.range(get_listing_bounds(prefix, start_after))?.map(|entry| {
                let (key, metadata) = entry?;
                Ok(ListedObject { key: key.value().to_owned(), size_bytes: metadata.value().1 })
            });
            collect_page(objects, prefix, MAX_KEYS_PER_PAGE)
        })
    }

    pub(super) fn get_usage(&self) -> Result<Usage, DiskError> {
        self.use_database(|database| {
            let transaction = database.begin_read()?;
            let totals = transaction.open_table(STORED_BYTES)?;
            Ok(Usage {
                object_count: transaction.open_table(OBJECTS)?.len()?,
                stored_bytes: totals.get(())?.map_or(0, |total| total.value()),
            })
        })
    }
}
