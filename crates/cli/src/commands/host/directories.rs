//! The options for the directories in which gateways keep their state and records.

use std::path::PathBuf;

use snapdisk_host::{RecordDirectory, StateRoot};

#[derive(clap::Args)]
pub struct StateOptions {
    /// The gateways' state for a resume, preferably on a tmpfs [default: /run/snapdisk for root,
    /// /var/tmp/snapdisk-UID where a logout empties /dev/shm, else /dev/shm/snapdisk-UID]
    #[arg(long, global = true, env = "SNAPDISK_STATE_DIR", value_name = "DIR")]
    state_dir: Option<PathBuf>,
}

impl StateOptions {
    pub fn to_state_root(&self) -> StateRoot {
        StateRoot { state_dir: self.state_dir.clone() }
    }
}

#[derive(clap::Args)]
pub struct RecordOptions {
    /// Where this host records its attachments, to replace them after a reboot
    /// [default: /var/lib/snapdisk-attach for root, else ~/.local/state/snapdisk-attach]
    #[arg(long, env = "SNAPDISK_RECORD_DIR", value_name = "DIR", global = true)]
    record_dir: Option<PathBuf>,
}

impl RecordOptions {
    pub fn to_record_directory(&self) -> RecordDirectory {
        RecordDirectory { record_dir: self.record_dir.clone() }
    }
}
