//! Replaces a gateway's program, and passes its sockets to the new one.
#![allow(unsafe_code)]

use std::fs::File;
use std::io::BufReader;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::{env, io};

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{FdFlags, dup, fcntl_setfd};
use serde::{Deserialize, Serialize};
use snapdisk_attach::InheritedGuard;

use crate::error::{HostError, IoContext, Result};
use crate::process::ignore_incidental_signals;
use crate::state::STATE_VERSION;
use crate::supervisor::Inheritance;

const INHERITANCE_VARIABLE: &str = "SNAPDISK_INHERITED_STATE";
const DRY_RUN_VARIABLE: &str = "SNAPDISK_RELOAD_DRY_RUN";

/// The value of [`INHERITANCE_VARIABLE`], which Linux limits to 128 KiB.
#[derive(Serialize, Deserialize)]
struct EncodedInheritance {
    #[serde(flatten)]
    inheritance: Inheritance<RawFd>,
    /// Has the [`InheritedGuard`] of each client.
    guard_file: RawFd,
}

impl<Descriptor> Inheritance<Descriptor> {
    fn map_descriptors<T>(
        &self,
        convert: impl Fn(&Descriptor) -> io::Result<T>,
    ) -> io::Result<Inheritance<T>> {
        let clients = self.clients.iter().map(|(socket, it)| Ok((convert(socket)?, it.clone())));
        Ok(Inheritance {
            directory_name: self.directory_name.clone(),
            socket: convert(&self.socket)?,
            clients: clients.collect::<io::Result<_>>()?,
            default_name_client_count: self.default_name_client_count,
            reload_lock: self.reload_lock.as_ref().map(&convert).transpose()?,
        })
    }
}

/// Returns the argument of [`replace_program`], if that has started this program. Call it once.
pub fn take_inheritance() -> Result<Option<Inheritance>> {
    let Ok(text) = env::var(INHERITANCE_VARIABLE) else { return Ok(None) };
    decode_inheritance(&text)
        .map(Some)
        .with_context(|| format!("{INHERITANCE_VARIABLE} has the invalid value {text:?}"))
}

fn decode_inheritance(text: &str) -> io::Result<Inheritance> {
    let EncodedInheritance { inheritance, guard_file } = serde_json::from_str(text)?;
    let own_descriptor = |&descriptor: &RawFd| {
        // SAFETY: the replaced program has left it open, and nothing else in this one refers to it.
        let descriptor = unsafe { OwnedFd::from_raw_fd(descriptor) };
        fcntl_setfd(&descriptor, FdFlags::CLOEXEC)?;
        Ok(descriptor)
    };
    let mut inheritance = inheritance.map_descriptors(own_descriptor)?;
    let file = BufReader::new(File::from(own_descriptor(&guard_file)?));
    let guards: Vec<Option<InheritedGuard>> = serde_json::from_reader(file)?;
    for ((_, negotiation), guard) in inheritance.clients.iter_mut().zip(guards) {
        negotiation.guard = guard;
    }
    Ok(inheritance)
}

/// Executes the installed program with this process's arguments. Returns only if that fails.
pub fn replace_program(inheritance: &Inheritance<BorrowedFd<'_>>) -> HostError {
    let mut command = create_command();
    let mut execute = || {
        // Unlike the originals, the duplicates stay open.
        let duplicates = inheritance.map_descriptors(|descriptor| Ok(dup(descriptor)?))?;
        let numbers = duplicates.map_descriptors(|descriptor| Ok(descriptor.as_raw_fd()))?;
        let guards: Vec<_> = inheritance.clients.iter().map(|(_, it)| &it.guard).collect();
        let file = File::from(memfd_create("write-guards", MemfdFlags::empty())?);
        file.write_all_at(&serde_json::to_vec(&guards)?, 0)?;
        let encoded = EncodedInheritance { inheritance: numbers, guard_file: file.as_raw_fd() };
        command.env(INHERITANCE_VARIABLE, serde_json::to_string(&encoded)?);
        let error = command.args(env::args_os().skip(1)).exec();
        // `exec` has restored the default action of SIGPIPE.
        ignore_incidental_signals();
        Ok(error)
    };
    let (Ok(error) | Err(error)): io::Result<_> = execute();
    HostError::Io { context: format!("cannot execute {:?}", command.get_program()), cause: error }
}

/// In a dry run, `attach` only checks its options and credentials, and prints [`STATE_VERSION`].
pub fn is_dry_run() -> bool {
    env::var_os(DRY_RUN_VARIABLE).is_some()
}

/// Fails unless the installed program can continue with this process's state and arguments.
pub async fn check_installed_program() -> Result<()> {
    // A program without dry runs would attach, so its version comes first.
    let (mut print_version, mut dry_run) = (create_command(), create_command());
    print_version.args(["reload", "--print-state-version"]);
    dry_run.args(env::args_os().skip(1)).env(DRY_RUN_VARIABLE, "1");
    for command in [print_version, dry_run] {
        let program = command.get_program().to_owned();
        let mut command = tokio::process::Command::from(command);
        let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await;
        let output = output.with_context(|| format!("cannot run {program:?}"))?;
        if output.stdout.trim_ascii() != STATE_VERSION.to_string().as_bytes() {
            let output =
                String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).trim().to_owned();
            return Err(HostError::IncompatibleProgram {
                program,
                state_version: STATE_VERSION,
                output,
            });
        }
    }
    Ok(())
}

fn create_command() -> Command {
    // Unlike `/proc/self/exe`, it names the new file after an upgrade.
    let mut command = Command::new(env::args_os().next().unwrap_or_default());
    command.env_remove(INHERITANCE_VARIABLE);
    command
}
