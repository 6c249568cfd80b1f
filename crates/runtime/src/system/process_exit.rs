//! Proofs that another process has exited. A process that does not answer may only be paused.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::process::{Pid, geteuid, test_kill_process};

use super::disk::open_exclusive_file;

/// Limits the file to 512 KiB.
const MAX_RECORDED_PROCESS_COUNT: usize = 1 << 16;
/// Limits the [host table](open_host_table) to 512 KiB. An overwritten slot only removes a proof.
const HOST_TABLE_SLOT_COUNT: u64 = 1 << 16;
/// The high bits of the identifier of each process that has a slot. Earlier releases have random bits and no slot.
const SLOT_TAG: u64 = 0x5d05 << 48;
const SLOT_TAG_MASK: u64 = 0xffff << 48;

static PROCESS_ID: LazyLock<u64> =
    LazyLock::new(|| SLOT_TAG | rand::random::<u64>() & !SLOT_TAG_MASK);
/// Names this boot of the kernel and this PID namespace.
static PID_SCOPE: LazyLock<Option<String>> = LazyLock::new(|| {
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(format!("{}/{}", boot_id.trim(), fs::read_link("/proc/self/ns/pid").ok()?.display()))
});
static DESCRIPTION: LazyLock<String> = LazyLock::new(|| {
    // Without the slot, only the lock of a directory can prove the exit of this process.
    add_to_host_table(*PROCESS_ID).ok();
    for (path, file) in LOCKED_FILES.lock().iter() {
        if let Err(error) = append_process_id(file, *PROCESS_ID) {
            tracing::warn!(?path, %error, "cannot record this process in its directory");
        }
    }
    let pid_scope = PID_SCOPE.as_deref().unwrap_or_default();
    format!("{} {} {pid_scope}", *PROCESS_ID, std::process::id())
});
/// They stay open, since the next holder of a lock concludes that this process has exited.
static LOCKED_FILES: Mutex<Vec<(PathBuf, File)>> = Mutex::new(Vec::new());
/// The earlier holders of the locks that this process holds.
static EXITED_PROCESS_IDS: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());

/// Locks the file at `path` until this process exits. The file lists this process from its first
/// [description](describe_process) on, so no number of failed starts displaces a member of a peer set.
/// Fails with [`io::ErrorKind::WouldBlock`] if another process holds the lock.
pub fn record_process_start(path: &Path) -> io::Result<()> {
    let file = open_exclusive_file(path)?;
    EXITED_PROCESS_IDS.lock().extend(read_process_ids(&file)?.into_iter().map(u64::from_le_bytes));
    LOCKED_FILES.lock().push((path.to_owned(), file));
    Ok(())
}

fn read_process_ids(mut file: &File) -> io::Result<Vec<[u8; size_of::<u64>()]>> {
    let mut bytes = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut bytes)?;
    Ok(bytes.as_chunks().0.to_vec())
}

fn append_process_id(file: &File, process_id: u64) -> io::Result<()> {
    let mut ids = read_process_ids(file)?;
    ids.push(process_id.to_le_bytes());
    file.write_all_at(
        ids[ids.len().saturating_sub(MAX_RECORDED_PROCESS_COUNT)..].as_flattened(),
        0,
    )?;
    file.sync_all()
}

/// Opens the table of the processes that have run on this kernel, and returns the offset of the slot of
/// `process_id`. The clones of a booted virtual machine share [`PID_SCOPE`], but not the later slots.
fn open_host_table(process_id: u64) -> io::Result<(File, u64)> {
    let path = format!("/dev/shm/snapdisk-processes-{}", geteuid().as_raw());
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?;
    Ok((file.into(), process_id % HOST_TABLE_SLOT_COUNT * size_of::<u64>() as u64))
}

fn add_to_host_table(process_id: u64) -> io::Result<()> {
    let (file, offset) = open_host_table(process_id)?;
    file.write_all_at(&process_id.to_le_bytes(), offset)
}

fn is_in_host_table(process_id: u64) -> bool {
    let mut slot = [0; size_of::<u64>()];
    let read = |(file, offset): (File, u64)| file.read_exact_at(&mut slot, offset);
    open_host_table(process_id).and_then(read).is_ok() && slot == process_id.to_le_bytes()
}

pub(super) fn describe_process() -> String {
    DESCRIPTION.clone()
}

pub(super) fn has_process_exited(description: &str, has_same_host: bool) -> bool {
    let [process_id, pid, pid_scope] = Vec::from_iter(description.split(' '))[..] else {
        return false;
    };
    let Ok(process_id) = process_id.parse() else { return false };
    let is_absent = |pid| test_kill_process(pid) == Err(Errno::SRCH);
    EXITED_PROCESS_IDS.lock().contains(&process_id)
        || has_same_host
            && PID_SCOPE.as_deref() == Some(pid_scope)
            && pid
                .parse()
                .ok()
                .filter(|&pid| pid > 0)
                .and_then(Pid::from_raw)
                .is_some_and(is_absent)
            && (process_id & SLOT_TAG_MASK != SLOT_TAG || is_in_host_table(process_id))
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn absent_pid_proves_an_exit_only_on_its_host_boot_and_namespace() {
        let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let description =
            format!("{} {} {}", SLOT_TAG | 1, child.id(), PID_SCOPE.as_ref().unwrap());
        add_to_host_table(SLOT_TAG | 1).unwrap();
        assert!(!has_process_exited(&description, true));
        child.wait().unwrap();
        assert!(has_process_exited(&description, true));
        assert!(!has_process_exited(&description, false));
        assert!(!has_process_exited(&format!("1 {} other-boot", child.id()), true));
        assert!(!has_process_exited(&describe_process(), true));
        assert!(!has_process_exited("", true));
    }

    #[test]
    fn absent_pid_proves_no_exit_of_a_process_in_another_clone_of_this_boot() {
        let mut child = Command::new("true").spawn().unwrap();
        child.wait().unwrap();
        let describe = |id: u64| format!("{id} {} {}", child.id(), PID_SCOPE.as_ref().unwrap());
        assert!(!has_process_exited(&describe(SLOT_TAG | 2), true));
        assert!(
            has_process_exited(&describe(2), true),
            "a process of an earlier release has no slot"
        );
    }

    #[test]
    fn lock_proves_the_exit_of_its_earlier_holders() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("process-ids");
        let earlier_holder = open_exclusive_file(&path).unwrap();
        append_process_id(&earlier_holder, 7).unwrap();
        assert_eq!(record_process_start(&path).unwrap_err().kind(), io::ErrorKind::WouldBlock);
        assert!(!has_process_exited("7 1 other-boot", false));
        earlier_holder.unlock().unwrap();
        record_process_start(&path).unwrap();
        assert!(has_process_exited("7 1 other-boot", false));
        assert!(!has_process_exited("8 1 other-boot", false));
    }

    #[test]
    fn failed_starts_displace_no_earlier_holder() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("process-ids");
        // Otherwise another test could describe this process in between.
        describe_process();
        fs::write(&path, 9_u64.to_le_bytes()).unwrap();
        record_process_start(&path).unwrap();
        assert_eq!(fs::read(&path).unwrap(), 9_u64.to_le_bytes());
    }
}
