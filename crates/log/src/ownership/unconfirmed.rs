//! A reply that cannot be sent before its proof of ownership.

use futures::future::{BoxFuture, OptionFuture};

use super::{Ownership, PendingProof};
use crate::lease::Fenced;

/// The volume of a reply, whose own release can replace the proof.
pub trait ReleaseProof: Sync {
    /// Returns once this server's CAS has ended the volume's epoch, so no takeover can have preceded that.
    fn wait_for_release(&self) -> BoxFuture<'_, ()>;
}

/// A value that this server has looked up, and that is stale if another server had acquired the
/// volume by then. Only [`Unconfirmed::confirm`] returns the value:
///
/// ```
/// # use snapdisk_log::{lease::Fenced, ownership::Unconfirmed};
/// async fn create_reply(data: Unconfirmed<'_, Vec<u8>>) -> Result<Vec<u8>, Fenced> {
///     Ok(data.confirm().await?)
/// }
/// ```
///
/// A reply that omits the proof does not compile:
///
/// ```compile_fail
/// # use snapdisk_log::{lease::Fenced, ownership::Unconfirmed};
/// async fn create_reply(data: Unconfirmed<'_, Vec<u8>>) -> Result<Vec<u8>, Fenced> {
///     Ok(data.into())
/// }
/// ```
///
/// ```compile_fail
/// # use snapdisk_log::{lease::Fenced, ownership::Unconfirmed};
/// async fn create_reply(data: Unconfirmed<'_, Vec<u8>>) -> Result<Vec<u8>, Fenced> {
///     Ok(data.value)
/// }
/// ```
///
/// ```compile_fail
/// # use snapdisk_log::{lease::Fenced, ownership::Unconfirmed};
/// async fn create_reply(data: Unconfirmed<'_, Vec<u8>>) -> Result<Vec<u8>, Fenced> {
///     Ok(data.to_vec())
/// }
/// ```
#[must_use = "the reply needs its proof of ownership"]
pub struct Unconfirmed<'a, T> {
    ownership: &'a Ownership,
    proof: PendingProof,
    release: Option<&'a dyn ReleaseProof>,
    value: T,
}

impl<'a, T> Unconfirmed<'a, T> {
    pub(super) fn new(ownership: &'a Ownership, proof: PendingProof, value: T) -> Self {
        Self { ownership, proof, release: None, value }
    }

    pub fn accept_release(self, release: &'a dyn ReleaseProof) -> Self {
        Self { release: Some(release), ..self }
    }

    /// Waits for the proof that [`Ownership::start_proof`] has started.
    pub async fn confirm(self) -> Result<T, Fenced> {
        let release = self.release.map(|it| async move { it.wait_for_release().await });
        tokio::select! {
            biased;
            result = self.ownership.wait_for_proof(self.proof) => result?,
            Some(()) = OptionFuture::from(release) => {}
        }
        Ok(self.value)
    }

    /// Replaces locations with their content while the proof is in flight. `fetch` must read only
    /// immutable data, since the proof does not cover a later lookup.
    pub async fn fetch_content<U, E, F: Future<Output = Result<U, E>>>(
        self,
        fetch: impl FnOnce(T) -> F,
    ) -> Result<Unconfirmed<'a, U>, E> {
        let Self { ownership, proof, release, value } = self;
        Ok(Unconfirmed { ownership, proof, release, value: fetch(value).await? })
    }
}
