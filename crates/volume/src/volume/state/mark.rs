//! The transitions of the manifest's mark, which names the log whose peer set may confirm replies.

use snapdisk_format::LogId;
use snapdisk_format::manifest::Manifest;

use super::State;

#[derive(Debug, Default)]
pub(super) struct MarkState {
    /// A CAS that changes the mark or the attachment is unresolved.
    pub is_changing: bool,
    /// The earlier owner whose mark the manifest has is fenced, or its gateway has left it.
    is_inherited_mark_obsolete: bool,
}

impl State {
    pub fn has_own_mark(&self) -> bool {
        self.manifest.confirming_log.is_some() && self.manifest.get_inherited_mark().is_none()
    }

    /// Reports whether every later owner finds this owner's mark and the current attachment.
    pub fn is_mark_usable(&self) -> bool {
        self.has_own_mark() && !self.mark.is_changing
    }

    /// Returns the log of an earlier owner that may still confirm the gateway's reads.
    pub fn get_unfenced_log(&self) -> Option<LogId> {
        self.manifest.get_inherited_mark().filter(|_| !self.mark.is_inherited_mark_obsolete)
    }

    pub fn release_inherited_mark(&mut self) {
        self.mark.is_inherited_mark_obsolete = true;
    }

    /// Sets the mark of `next`, which the caller must then store and adopt. An unused volume keeps
    /// its mark until a checkpoint, so that an edit without an effect needs no CAS.
    pub fn record_mark(&mut self, next: &mut Manifest, may_mark: bool, is_checkpoint: bool) {
        if self.get_unfenced_log().is_none() {
            let is_needed = next.attachment.is_some()
                || self.has_plain_session()
                || self.has_own_mark() && !is_checkpoint;
            let owner_log = next.owner.as_ref().map(|owner| owner.log);
            next.confirming_log = owner_log.filter(|_| may_mark && is_needed);
        }
        let get_fields = |manifest: &Manifest| {
            (manifest.confirming_log, manifest.attachment.as_ref().map(|it| it.position.attachment))
        };
        self.mark.is_changing |= get_fields(next) != get_fields(&self.manifest);
    }
}
