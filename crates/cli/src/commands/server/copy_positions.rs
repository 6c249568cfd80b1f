//! A server's last position in each of its buckets, which shows a rollback of the store's disk.

use std::path::{Path, PathBuf};
use std::time::Duration;

use snapdisk_format::cluster::CopyPosition;
use snapdisk_server::Server;

use super::state_file::{read_state_file, write_state_file};

const FILE_NAME: &str = "buckets.json";
const MAX_POSITION_COUNT: usize = 16;
/// A hanging cache disk must delay neither serving nor the exit for longer.
const SAVE_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the most recently used copy first.
pub(super) async fn load_copy_positions(directory: &Path) -> Vec<CopyPosition> {
    read_state_file(directory, FILE_NAME).await.unwrap_or_default()
}

/// Saves each position after `saved`. In an upgrade, the first appears long after the start.
pub(super) async fn follow_copy_position(
    directory: Option<PathBuf>,
    server: Server,
    mut saved: Option<CopyPosition>,
) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let position = server.get_copy_position();
        if std::mem::replace(&mut saved, position) != position {
            save_copy_position(directory.as_deref(), &server).await;
        }
    }
}

pub(super) async fn save_copy_position(directory: Option<&Path>, server: &Server) {
    let Some((directory, position)) = directory.zip(server.get_copy_position()) else { return };
    let save = async {
        let mut positions = load_copy_positions(directory).await;
        positions.retain(|known| known.copy_id != position.copy_id);
        positions.insert(0, position);
        positions.truncate(MAX_POSITION_COUNT);
        write_state_file(directory, FILE_NAME, &positions).await
    };
    if let Err(error) = async { tokio::time::timeout(SAVE_TIMEOUT, save).await? }.await {
        tracing::warn!("cannot save {FILE_NAME} in {}: {error:#}", directory.display());
    }
}
