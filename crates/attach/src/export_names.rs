//! The names under which the NBD clients of a socket may open the export.

use std::sync::atomic::{AtomicBool, Ordering};

use snapdisk_runtime::Watch;

pub(crate) struct ExportNames {
    /// The target with its token.
    full_name: String,
    target: String,
    /// The default names, which are the empty name and `target`, are accepted too.
    has_default_name: AtomicBool,
    /// The connections that have used a default name, and have not ended with DISC.
    pub default_name_client_count: Watch<u64>,
}

impl ExportNames {
    pub fn new(full_name: String, target: String, has_default_name: bool) -> Self {
        let has_default_name = AtomicBool::new(has_default_name);
        Self { full_name, target, has_default_name, default_name_client_count: Watch::default() }
    }

    pub fn get_full_name(&self) -> String {
        self.full_name.clone()
    }

    pub fn has_default_name(&self) -> bool {
        self.has_default_name.load(Ordering::Relaxed)
    }

    pub fn disable_default_name(&self) {
        self.has_default_name.store(false, Ordering::Relaxed);
    }

    pub fn is_accepted(&self, export_name: &str) -> bool {
        let is_default = export_name.is_empty() || export_name == self.target;
        export_name == self.full_name || is_default && self.has_default_name()
    }

    pub fn record_open(&self, export_name: &str) {
        *self.default_name_client_count.lock() += u64::from(export_name != self.full_name);
    }

    /// Records the DISC of a client that has opened `export_name`.
    pub fn record_disconnect(&self, export_name: &str) {
        if export_name != self.full_name {
            // A reload passes no count on unless the gateway has created its export record.
            self.default_name_client_count.update(|count| *count = count.saturating_sub(1));
        }
    }

    pub async fn wait_until_default_name_unused(&self) {
        self.default_name_client_count.wait_until(|&count| count == 0).await
    }

    pub fn describe_rejection(&self, export_name: &str) -> String {
        format!(
            "the export name is {:?}, not {export_name:?}; a client that has mounted another name must \
             remount instead of reconnecting, since the content is different or lacks unflushed writes",
            self.full_name
        )
    }
}
