//! JSON files in the cache directory. Like the cache, each may be lost or damaged at any time.

use std::path::Path;
use std::{fs, io};

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(super) async fn read_state_file<T: DeserializeOwned>(
    directory: &Path,
    name: &str,
) -> Option<T> {
    let path = directory.join(name);
    match tokio::fs::read(&path).await.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            tracing::warn!(%error, "ignoring {}", path.display());
            None
        }
        result => result.ok(),
    }
}

pub(super) async fn write_state_file(
    directory: &Path,
    name: &str,
    value: &impl Serialize,
) -> Result<()> {
    let (directory, path) = (directory.to_owned(), directory.join(name));
    let bytes = serde_json::to_vec(value)?;
    let write = move || {
        fs::create_dir_all(&directory)?;
        let file = tempfile::NamedTempFile::new_in(&directory)?;
        fs::write(&file, bytes)?;
        file.persist(path)?.sync_all()
    };
    Ok(tokio::task::spawn_blocking(write).await??)
}
