//! The server that acquires a new fork in the commit that creates it.

use async_trait::async_trait;
use snapdisk_format::VolumeId;
use snapdisk_format::manifest::{CommandDigest, Manifest};
use snapdisk_format::root::Root;
use snapdisk_records::Versioned;

#[async_trait]
pub trait FirstOwner: Send + Sync {
    fn get_command_digest(&self) -> CommandDigest;

    /// Starts to fetch the blocks that clients of `source` usually read from `root`.
    fn start_prefetch(&self, source: VolumeId, root: &Root);

    /// Replaces `draft` with `ready`, an owner and an attachment. Returns the stored manifest, or `None`
    /// if the commit has failed or its outcome is unknown.
    async fn commit_volume(&self, draft: &Versioned<Manifest>, ready: Manifest)
    -> Option<Manifest>;
}
