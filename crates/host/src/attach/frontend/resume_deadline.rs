//! The time until which a writable device may be resumed, because none of its requests has failed.
//!
//! Requests fail in two ways. The gateway fails them from the start of a detach or a failure, and
//! ends the deadline first. The driver fails them once its socket has been closed for the stall
//! timeout, so the gateway renews the deadline only while that socket is open.
//!
//! The deadline is a time of the monotonic clock, stored as an empty file's modification time.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use snapdisk_attach::NbdGateway;
use snapdisk_attach::kernel::{SocketProbe, get_max_reconnect_delay, get_socket_check_interval};
use snapdisk_runtime::Task;
use snapdisk_runtime::system::create_runtime;

use crate::state::StateDirectory;

/// A deadline that has always passed.
const NOT_RESUMABLE: SystemTime = SystemTime::UNIX_EPOCH;

pub struct ResumeDeadline {
    /// It stays open, so that an update needs neither free space nor a free descriptor. `None` once
    /// it records [`NOT_RESUMABLE`] because the gateway fails requests.
    file: Arc<Mutex<Option<File>>>,
    max_delay: Duration,
}

impl ResumeDeadline {
    /// A missing file counts as passed, since it proves nothing about the device's requests.
    pub fn has_passed(directory: &StateDirectory) -> bool {
        let deadline = fs::metadata(get_file_path(directory)).and_then(|it| it.modified());
        !deadline.is_ok_and(|deadline| deadline > get_monotonic_time())
    }

    /// Opens or creates the file, and makes `gateway` end the deadline before it fails any request.
    pub fn open(directory: &StateDirectory, gateway: &NbdGateway) -> io::Result<Self> {
        let file = Arc::new(Mutex::new(Some(open_file(directory)?)));
        let callback_file = file.clone();
        gateway.set_failure_callback(move || {
            if let Some(file) = callback_file.lock().take()
                && let Err(error) = file.set_modified(NOT_RESUMABLE)
            {
                tracing::error!(%error, "cannot record that the device must not be resumed");
            }
        });
        Ok(Self { file, max_delay: get_max_reconnect_delay(gateway.get_config().stall_timeout) })
    }

    /// Lets another process resume the device if this one dies during the connect that follows.
    pub fn renew_before_connect(&self) {
        self.renew_if(|| true);
    }

    /// Renews the deadline at once, and then until the task is dropped.
    pub fn start_renewal(self, socket: SocketProbe) -> Task<()> {
        self.renew_if(|| socket.is_open());
        create_runtime().spawn(async move {
            loop {
                tokio::time::sleep(get_socket_check_interval(self.max_delay)).await;
                self.renew_if(|| socket.is_open());
            }
        })
    }

    /// Reads the clock before it calls `is_socket_open`, so that a pause cannot extend the deadline.
    fn renew_if(&self, is_socket_open: impl FnOnce() -> bool) {
        let deadline = get_monotonic_time() + self.max_delay;
        if let Some(file) = self.file.lock().as_ref().filter(|_| is_socket_open()) {
            // A failure leaves an earlier deadline, which is safe.
            let _ = file.set_modified(deadline);
        }
    }
}

fn get_file_path(directory: &StateDirectory) -> PathBuf {
    directory.get_path().join("deadline")
}

fn open_file(directory: &StateDirectory) -> io::Result<File> {
    let path = get_file_path(directory);
    match File::open(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            // A new file has the time of the wall clock, which is far ahead of the monotonic clock.
            let temporary_path = path.with_extension("new");
            let file = File::create(&temporary_path)?;
            file.set_modified(NOT_RESUMABLE)?;
            fs::rename(temporary_path, path).map(|()| file)
        }
        result => result,
    }
}

fn get_monotonic_time() -> SystemTime {
    SystemTime::UNIX_EPOCH + clock_gettime(ClockId::Monotonic).try_into().unwrap_or(Duration::ZERO)
}
