//! The part of a write loss's age that the volume's owners must have measured.
//!
//! It uses no age that a server has recorded. An owner's time is the running time of its process.

use std::time::Duration;

use snapdisk_format::manifest::Manifest;

/// Lower bounds as of the store's application of one manifest.
#[derive(Clone, Copy, Default)]
pub struct LossAge {
    /// On the age in the manifest, which was built after the application of its predecessor. A
    /// later owner knows only that age.
    pub recorded_age: Duration,
    /// On the age that the manifest's owner has measured by `owner_time`.
    measured_age: Duration,
    owner_time: Option<Duration>,
}

impl LossAge {
    /// Returns the bounds for `new`, which replaces `old`, the manifest of `self`.
    pub fn compute_next(
        self,
        old: &Manifest,
        new: &Manifest,
        owner_time: Option<Duration>,
    ) -> Self {
        if new.last_write_loss.get_id() != old.last_write_loss.get_id() {
            Self { owner_time, ..Self::default() }
        } else if new.epoch != old.epoch {
            Self { measured_age: self.recorded_age, owner_time, ..self }
        } else {
            let measured_age = self.compute_measured_age(owner_time);
            Self { recorded_age: self.measured_age, measured_age, owner_time }
        }
    }

    pub fn compute_measured_age(self, owner_time: Option<Duration>) -> Duration {
        let period = self.owner_time.zip(owner_time);
        self.measured_age + period.map_or(Duration::ZERO, |(start, end)| end.saturating_sub(start))
    }
}
