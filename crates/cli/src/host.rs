//! What gateways tell the other processes of their host, and its later boots.

mod identity;
mod json_file;
mod namespace;
mod probe_lock;
mod record;
mod socket_file;
mod status;

pub use json_file::read_json_file;
pub use namespace::is_in_host_pid_namespace;
pub use probe_lock::run_with_probe_lock;
pub use record::{RecordDirectory, write_durably};
pub use socket_file::{remove_stale_socket, resolve_socket_path};
pub use status::{GatewayStatus, get_status_directory, is_status_in_use, lock_if_unused};
