//! A Linux guest, for tests that need the kernel's NBD driver and filesystems.
//!
//! The guest's root is the host's filesystem, read-only, with `snapdisk`, `nbd-client`, xfsprogs,
//! `sqlite3` and the host's programs on its path. Its working directory, `/run`, is writable. In
//! the guest, 127.0.0.1 is the test's loopback address, and nothing else can be reached.

use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::thread::{CpuSet, UnshareFlags, sched_getaffinity, sched_getcpu, unshare_unsafe};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Mutex, Notify};
use tokio::time::sleep;

use super::{HANG_TIMEOUT, Process, get_repository, run_command, wait_until};

const HOST_ADDRESS: &str = "10.0.2.2";
const GUEST_ADDRESS: &str = "10.0.2.15";
const COMMAND_PORT: u16 = 1000;
const INIT_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/harness/guest/init.sh");

#[derive(Debug)]
pub struct ScriptOutput {
    pub exit_code: u8,
    /// Standard output and standard error.
    pub text: String,
}

pub struct Guest {
    /// The guest's listener has a backlog of one, so it is held until a connection is accepted.
    accept_lock: Mutex<()>,
    _kernel: Process,
    _directory: Option<TempDir>,
}

impl Guest {
    /// Moves the calling thread into a new network namespace, and boots a guest there. Call it
    /// before starting a cluster, and from a single-threaded test.
    pub async fn boot() -> Self {
        Self::boot_with_memory(1024).await
    }

    pub async fn boot_with_memory(memory_mib: u32) -> Self {
        // The guest's memory is a file in TMPDIR.
        let directory = TempDir::new_in("/dev/shm").unwrap();
        // The kernel consists of many processes. With a PID namespace, they all end with this one.
        let mut command = Command::new("unshare");
        command
            .args(["--pid", "--kill-child", "setsid", "--fork", "--wait"])
            .args(["taskset", "--cpu-list", &choose_host_cpu().to_string()])
            .arg(get_tools_directory().join("usr/bin/linux.uml"))
            .arg(format!("mem={memory_mib}M"))
            .args(["root=/dev/root", "rootfstype=hostfs", "ro", "quiet"])
            // Without `gro=1`, large writes fail with segmentation offload errors.
            .args(["con=null", "con0=null,fd:1", "vec0:transport=tap,ifname=tap0,gro=1"])
            .arg(format!("init={INIT_PATH}"))
            .arg(format!("uml_dir={}", directory.path().display()))
            .args(list_init_variables())
            .env("TMPDIR", directory.path());
        Self::start_kernel(command, Some(directory)).await
    }

    /// Like [`Guest::boot`], but emulated by QEMU, since User-mode Linux has only one CPU. This
    /// guest is much slower, and has no drivers for disk filesystems.
    pub async fn boot_with_cpus(cpu_count: u32) -> Self {
        Self::boot_qemu(cpu_count, "").await
    }

    /// Like [`Guest::boot_with_cpus`], with Linux 6.12 instead of 6.1.
    pub async fn boot_linux_6_12() -> Self {
        Self::boot_qemu(2, "-6.12").await
    }

    async fn boot_qemu(cpu_count: u32, file_name_suffix: &str) -> Self {
        let qemu = get_tools_directory().join("qemu");
        let [kernel, initramfs] =
            ["vmlinuz", "initramfs"].map(|it| format!("{it}{file_name_suffix}"));
        let path = qemu.join(&initramfs);
        assert!(path.exists(), "{} is missing; run scripts/install-guest-tools", path.display());
        let variables = list_init_variables().join(" ");
        let mut command = create_qemu_command();
        command
            // With several threads, a CPU can execute a breakpoint that the kernel has just patched out.
            .args(["-accel", "tcg,thread=single", "-m", "512", "-smp", &cpu_count.to_string()])
            .args(["-serial", "stdio"])
            .args(["-netdev", "tap,id=tap,ifname=tap0,script=no,downscript=no"])
            .args(["-device", "virtio-net-pci,netdev=tap,romfile=", "-virtfs"])
            .arg("local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap")
            .args(["-kernel", &kernel, "-initrd", &initramfs, "-append"])
            // An overloaded host can fail the timer check.
            .arg(format!("console=ttyS0 quiet panic=-1 no_timer_check {variables}"));
        Self::start_kernel(command, None).await
    }

    async fn start_kernel(command: Command, directory: Option<TempDir>) -> Self {
        create_network().await;
        let mut kernel = Process::spawn("guest kernel", command);
        wait_until("the guest accepts scripts", async || {
            assert!(kernel.is_running(), "the guest kernel exited while booting");
            TcpStream::connect((GUEST_ADDRESS, COMMAND_PORT)).await.is_ok()
        })
        .await;
        Self { accept_lock: Mutex::default(), _kernel: kernel, _directory: directory }
    }

    /// Runs `script` as root with `bash -euo pipefail`. Several scripts can run at once, and a
    /// script's background processes keep running after it.
    pub async fn try_run_script(&self, script: &str) -> ScriptOutput {
        self.execute_script(script, sleep(HANG_TIMEOUT)).await
    }

    async fn execute_script(&self, script: &str, expiry: impl Future<Output = ()>) -> ScriptOutput {
        let exchange = async {
            let guard = self.accept_lock.lock().await;
            let mut stream = TcpStream::connect((GUEST_ADDRESS, COMMAND_PORT)).await?;
            stream.read_u8().await?;
            drop(guard);
            stream.write_all(script.as_bytes()).await?;
            stream.shutdown().await?;
            let mut response = Vec::new();
            stream.read_to_end(&mut response).await?;
            std::io::Result::Ok(String::from_utf8_lossy(&response).into_owned())
        };
        let response = tokio::select! {
            response = exchange => response.unwrap(),
            () = expiry => panic!("the script did not end within {HANG_TIMEOUT:?}: {script}"),
        };
        let (exit_code, text) = response.split_once('\n').expect("the response has an exit code");
        ScriptOutput { exit_code: exit_code.parse().unwrap(), text: text.to_owned() }
    }

    /// Like [`Guest::try_run_script`], but requires exit code 0 and returns the output.
    pub async fn run_script(&self, script: &str) -> String {
        self.run_script_during(script, async {}).await
    }

    /// Like [`Guest::run_script`], concurrently with `activity`. The script's timeout starts when
    /// `activity` has ended, so it does not limit the total time of that future's steps.
    pub async fn run_script_during(
        &self,
        script: &str,
        activity: impl Future<Output = ()>,
    ) -> String {
        let activity_ended = Notify::new();
        let expiry = async {
            activity_ended.notified().await;
            sleep(HANG_TIMEOUT).await;
        };
        let run_script =
            async { self.expect_success(script, self.execute_script(script, expiry).await).await };
        let run_activity = async {
            activity.await;
            activity_ended.notify_one();
        };
        tokio::join!(run_script, run_activity).0
    }

    async fn expect_success(&self, script: &str, output: ScriptOutput) -> String {
        let ScriptOutput { exit_code, text } = output;
        if exit_code != 0 {
            let kernel_log = self.try_run_script("busybox dmesg | tail -n 30").await.text;
            panic!(
                "exit code {exit_code} from:\n{script}\n--- output ---\n{text}\n--- kernel log ---\n{kernel_log}"
            );
        }
        text
    }

    /// Connects `device` to an export at `address`, which is `HOST:PORT`, with `nbd-client`.
    pub async fn connect_device(&self, device: &str, address: &str, export_name: &str) {
        let (host, port) = address.rsplit_once(':').unwrap();
        self.run_script(&format!("nbd-client {host} {port} {device} -N '{export_name}' -b 4096"))
            .await;
    }
}

/// Returns a command for an x86-64 machine without optional devices.
pub fn create_qemu_command() -> Command {
    let qemu = get_tools_directory().join("qemu");
    let libraries = qemu.join("usr/lib/x86_64-linux-gnu");
    let mut command = Command::new(qemu.join("usr/bin/qemu-system-x86_64"));
    command
        .current_dir(&qemu)
        .env("QEMU_MODULE_DIR", libraries.join("qemu"))
        .env("LD_LIBRARY_PATH", libraries)
        .args(["-L", "usr/share/qemu", "-L", "usr/share/seabios"])
        .args(["-nodefaults", "-no-reboot", "-display", "none"]);
    command
}

/// Each system call and page fault in User-mode Linux switches between two host processes. Across CPUs,
/// every switch waits for another CPU to wake, which makes the guest several times slower.
fn choose_host_cpu() -> usize {
    // No two running tests have the same slot.
    let Ok(slot) = std::env::var("NEXTEST_TEST_GLOBAL_SLOT") else { return sched_getcpu() };
    let allowed = sched_getaffinity(None).unwrap();
    let cpus: Vec<_> = (0..CpuSet::MAX_CPU).filter(|cpu| allowed.is_set(*cpu)).collect();
    cpus[slot.parse::<usize>().unwrap() % cpus.len()]
}

/// The kernel passes these arguments to process 1 as its environment.
fn list_init_variables() -> [String; 6] {
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_snapdisk")).parent().unwrap();
    [
        format!("INIT={INIT_PATH}"),
        format!("TOOLS={}", get_tools_directory().display()),
        format!("SNAPDISK_DIRECTORY={}", binary_directory.display()),
        format!("HOST_ADDRESS={HOST_ADDRESS}"),
        format!("GUEST_ADDRESS={GUEST_ADDRESS}"),
        format!("COMMAND_PORT={COMMAND_PORT}"),
    ]
}

fn get_tools_directory() -> PathBuf {
    let default = get_repository().join("target/guest-tools");
    let directory = std::env::var_os("SNAPDISK_GUEST_TOOLS").map_or(default, PathBuf::from);
    directory.canonicalize().unwrap_or_else(|error| {
        panic!("cannot open {}: {error}; run scripts/install-guest-tools", directory.display())
    })
}

/// Gives this thread, and the processes that it starts, a network with only a loopback interface.
#[allow(unsafe_code)]
pub async fn enter_network_namespace() {
    // SAFETY: only unsharing the file descriptor table can break Rust's I/O safety.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }
        .expect("creating a network namespace needs root, or `unshare --map-root-user`");
    run_ip_command("link set lo up").await;
}

async fn run_ip_command(arguments: &str) {
    let mut command = Command::new("ip");
    command.args(arguments.split(' '));
    run_command(command).await.expect_success();
}

async fn create_network() {
    enter_network_namespace().await;
    for arguments in [
        "tuntap add tap0 mode tap",
        &format!("address add {HOST_ADDRESS}/24 dev tap0"),
        "link set tap0 up",
    ] {
        run_ip_command(arguments).await;
    }
    // This setting belongs to the network namespace of the thread that opens the file.
    std::fs::write("/proc/sys/net/ipv4/conf/tap0/route_localnet", "1").unwrap();
}
