//! A process that cannot create threads. The test has its own binary, since the limit is permanent.
#![allow(unsafe_code, clippy::unwrap_used, clippy::disallowed_methods)]

use std::time::Duration;

use rustix::process::{Resource, Rlimit, getuid, setrlimit};
use snapdisk_runtime::Disk;
use snapdisk_runtime::system::{FileDisk, create_runtime, reserve_threads};

const UNPRIVILEGED_USER_ID: u32 = 65_534;
/// More than the time after which tokio ends an idle blocking thread.
const IDLE_DURATION: Duration = Duration::from_secs(11);

#[tokio::test]
async fn disk_writes_succeed_at_the_thread_limit() {
    let [first, second, third] = [(); 3].map(|()| {
        let disk = FileDisk::from(tempfile::tempfile().unwrap());
        async move { disk.write_at(0, "data".into()).await.unwrap() }
    });
    reserve_threads().await;
    tokio::time::sleep(IDLE_DURATION).await;
    // The limit does not apply to root.
    if getuid().is_root() {
        // SAFETY: the call takes no pointer.
        unsafe { libc::setuid(UNPRIVILEGED_USER_ID) };
    }
    setrlimit(Resource::Nproc, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
    assert!(std::thread::Builder::new().spawn(|| ()).is_err());

    let runtime = create_runtime();
    first.await;
    runtime.spawn_background(second).await;
    runtime.spawn_auxiliary(third).await;
}
