//! Follows the renewal of a certificate in its directory.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::CredentialError;
use crate::identity::{Identity, Role};

/// Limits the file reads that a burst of connections causes.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

type BuildFunction<T> = Box<dyn Fn(&Identity) -> Result<T, CredentialError> + Send + Sync>;

/// A value that is rebuilt when the identity in a directory has changed.
pub struct Renewable<T> {
    directory: PathBuf,
    role: Role,
    build: BuildFunction<T>,
    state: Mutex<State<T>>,
}

struct State<T> {
    identity: Identity,
    value: T,
    checked_at: Instant,
    logged_error: Option<String>,
}

impl<T: Clone> Renewable<T> {
    pub fn load(
        directory: &Path,
        role: Role,
        build: impl Fn(&Identity) -> Result<T, CredentialError> + Send + Sync + 'static,
    ) -> Result<Self, CredentialError> {
        let identity = Identity::load(directory, role)?;
        let value = build(&identity)?;
        let state = State { identity, value, checked_at: Instant::now(), logged_error: None };
        Ok(Self {
            directory: directory.to_owned(),
            role,
            build: Box::new(build),
            state: state.into(),
        })
    }

    /// Keeps the previous value while the files are unusable, as they are during a copy.
    pub fn get_current(&self) -> T {
        let mut state = self.state.lock();
        if state.checked_at.elapsed() >= CHECK_INTERVAL {
            let error = self.renew_value(&mut state).err().map(|error| error.to_string());
            if error.is_some() && error != state.logged_error {
                tracing::warn!(error, "keeping the previous certificate");
            }
            (state.checked_at, state.logged_error) = (Instant::now(), error);
        }
        state.value.clone()
    }

    fn renew_value(&self, state: &mut State<T>) -> Result<(), CredentialError> {
        let identity = Identity::load(&self.directory, self.role)?;
        if !identity.has_same_certificates(&state.identity) {
            identity.check_renewal_of(&state.identity)?;
            state.value = (self.build)(&identity)?;
            state.identity = identity;
            tracing::info!(directory = %self.directory.display(), "loaded a renewed certificate");
        }
        Ok(())
    }
}
