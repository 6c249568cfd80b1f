//! Restarts an agent after a panic, which would otherwise stall the mounts of all its attachments.
//!
//! The panic hook executes the same program again. For the attachments that is a crash and an
//! immediate restart, so no state of the failed program is trusted.

use std::collections::BTreeSet;
use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::{parent_process_death_signal, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};

use super::inheritance::{INHERITANCE_VARIABLE, PANIC_HISTORY_VARIABLE};
use crate::agent::Agent;

/// A program that has run this long forgets the panics before its start.
const HISTORY_DURATION: Duration = Duration::from_secs(60);
/// After this many panics in a row, the process aborts. It also bounds the history's size.
const MAX_PANIC_COUNT: usize = 100;
const MAX_MESSAGE_CHARACTER_COUNT: usize = 4096;

/// The value of [`PANIC_HISTORY_VARIABLE`].
#[derive(Default, Serialize, Deserialize)]
pub(super) struct PanicHistory {
    /// The attachment of each recent panic, if it had one.
    attachments: Vec<Option<String>>,
    last_message: String,
}

impl PanicHistory {
    /// Also logs the last panic. The hook does not, since its thread may hold the lock of the log.
    pub fn read_from_environment() -> Self {
        let text = env::var(PANIC_HISTORY_VARIABLE).unwrap_or_default();
        let history: Self = serde_json::from_str(&text).unwrap_or_default();
        if let Some(attachment) = history.attachments.last() {
            tracing::error!(attachment, "restarted after a panic: {}", history.last_message);
        }
        history
    }

    /// Returns the attachments that have panicked twice, since their resume may panic again.
    pub fn list_suspended_attachments(&self) -> BTreeSet<String> {
        let mut seen_names = BTreeSet::new();
        let names = self.attachments.iter().flatten();
        names.filter(|name| !seen_names.insert(*name)).cloned().collect()
    }

    pub fn restart_on_panic(self, agent: Arc<Agent>) {
        let (started_at, default_hook) = (Instant::now(), std::panic::take_hook());
        let death_signal = parent_process_death_signal().ok().flatten();
        std::panic::set_hook(Box::new(move |panic| {
            let is_recent = started_at.elapsed() < HISTORY_DURATION;
            let mut attachments = if is_recent { self.attachments.clone() } else { Vec::new() };
            attachments.push(agent.find_current_attachment());
            if attachments.len() <= MAX_PANIC_COUNT {
                let location = panic.location().map(ToString::to_string).unwrap_or_default();
                let message = format!("{location}: {}", panic.payload_as_str().unwrap_or_default());
                let last_message = message.chars().take(MAX_MESSAGE_CHARACTER_COUNT).collect();
                let history = serde_json::json!(Self { attachments, last_message });
                // This setting belongs to the main thread, which `exec` ends.
                set_parent_process_death_signal(death_signal).ok();
                let mut arguments = env::args_os();
                // It returns only after a failure, which the abort below handles.
                let _ = Command::new("/proc/self/exe")
                    .arg0(arguments.next().unwrap_or_default())
                    .args(arguments)
                    .env_remove(INHERITANCE_VARIABLE)
                    .env(PANIC_HISTORY_VARIABLE, history.to_string())
                    .exec();
            }
            default_hook(panic);
            std::process::abort();
        }));
    }
}
