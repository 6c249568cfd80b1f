//! Small JSON files that other processes read at any time.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> Option<T> {
    serde_json::from_slice(&fs::read(path).ok()?).ok()
}

/// Replaces `path` atomically. Only one process may write it at a time.
pub fn replace_json_file(path: &Path, value: &impl Serialize) -> io::Result<File> {
    let temporary_path = path.with_extension("new");
    let mut file = File::create(&temporary_path)?;
    file.write_all(&serde_json::to_vec(value)?)?;
    fs::rename(temporary_path, path)?;
    Ok(file)
}

/// Needs no free space within the file's last block. A concurrent reader may see partial content.
pub fn overwrite_json_file(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    let mut content = serde_json::to_vec(value)?;
    // With a separate truncation, a kill could leave the end of the earlier value.
    content.resize(content.len().max(file.metadata()?.len() as usize), b' ');
    file.write_all(&content)
}

pub fn write_durably(directory: &Path, path: &Path, record: &impl Serialize) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    replace_json_file(path, record)?.sync_all()?;
    File::open(directory)?.sync_all()
}
