//! Replaces a gateway's program, and passes its sockets to the new one.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::fs::File;
use std::io::BufReader;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::{env, io};

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use snapdisk_attach::InheritedGuard;

use crate::error::{HostError, IoContext, Result};
use crate::process::ignore_incidental_signals;
use crate::state::{STATE_VERSION, StateRoot};
use crate::supervisor::Inheritance;

pub(super) const INHERITANCE_VARIABLE: &str = "SNAPDISK_INHERITED_STATE";
pub(super) const PANIC_HISTORY_VARIABLE: &str = "SNAPDISK_PANIC_HISTORY";
const DRY_RUN_VARIABLE: &str = "SNAPDISK_RELOAD_DRY_RUN";
/// A value of [`DRY_RUN_VARIABLE`], which a program repeats if it searches all default state directories.
const SEVERAL_LOCATIONS: &str = "locations";

/// The value of [`INHERITANCE_VARIABLE`], which Linux limits to 128 KiB.
#[derive(Serialize, Deserialize)]
struct EncodedInheritance {
    #[serde(flatten)]
    inheritance: Inheritance<RawFd>,
    /// Has the [`InheritedGuard`] of each client.
    guard_file: RawFd,
}

/// What a reload passes from one agent to the next.
pub struct AgentInheritance {
    /// The socket of the API.
    pub listener: OwnedFd,
    pub attachments: BTreeMap<String, Inheritance>,
}

/// The content of a file whose descriptor is the value of [`INHERITANCE_VARIABLE`].
#[derive(Serialize, Deserialize)]
struct EncodedAgentInheritance {
    listener: RawFd,
    attachments: BTreeMap<String, (Inheritance<RawFd>, Guards)>,
}

/// Has an element for each client of an [`Inheritance`].
type Guards = Vec<Option<InheritedGuard>>;

/// Returns the argument of [`replace_program`], if that has started this program. Call it once.
pub fn take_inheritance() -> Result<Option<Inheritance>> {
    decode_variable(|text| {
        let EncodedInheritance { inheritance, guard_file } = serde_json::from_str(text)?;
        decode_inheritance(&inheritance, read_inherited_file(guard_file)?)
    })
}

/// Like [`take_inheritance`], for [`replace_agent_program`].
pub fn take_agent_inheritance() -> Result<Option<AgentInheritance>> {
    decode_variable(|text| {
        let encoded: EncodedAgentInheritance = read_inherited_file(serde_json::from_str(text)?)?;
        let decode = |(name, (it, guards))| Ok((name, decode_inheritance(&it, guards)?));
        Ok(AgentInheritance {
            listener: own_descriptor(&encoded.listener)?,
            attachments: encoded.attachments.into_iter().map(decode).collect::<io::Result<_>>()?,
        })
    })
}

fn decode_variable<T>(decode: impl FnOnce(&str) -> io::Result<T>) -> Result<Option<T>> {
    let Ok(text) = env::var(INHERITANCE_VARIABLE) else { return Ok(None) };
    decode(&text)
        .map(Some)
        .with_context(|| format!("{INHERITANCE_VARIABLE} has the invalid value {text:?}"))
}

fn own_descriptor(&descriptor: &RawFd) -> io::Result<OwnedFd> {
    // SAFETY: the replaced program has left it open, and nothing else in this one refers to it.
    let descriptor = unsafe { OwnedFd::from_raw_fd(descriptor) };
    fcntl_setfd(&descriptor, FdFlags::CLOEXEC)?;
    Ok(descriptor)
}

fn read_inherited_file<T: DeserializeOwned>(descriptor: RawFd) -> io::Result<T> {
    Ok(serde_json::from_reader(BufReader::new(File::from(own_descriptor(&descriptor)?)))?)
}

fn decode_inheritance(numbers: &Inheritance<RawFd>, guards: Guards) -> io::Result<Inheritance> {
    let mut inheritance = numbers.map_descriptors(own_descriptor)?;
    for ((_, negotiation), guard) in inheritance.clients.iter_mut().zip(guards) {
        negotiation.guard = guard;
    }
    Ok(inheritance)
}

/// Executes the installed program with this process's arguments. Returns only if that fails.
pub fn replace_program(inheritance: &Inheritance<BorrowedFd<'_>>) -> HostError {
    execute_program(|| {
        let duplicates = inheritance.map_descriptors(BorrowedFd::try_clone_to_owned)?;
        let (inheritance, guards) = encode_inheritance(&duplicates)?;
        let file = create_inherited_file(&guards)?;
        let encoded = EncodedInheritance { inheritance, guard_file: file.as_raw_fd() };
        Ok((serde_json::to_string(&encoded)?, (file, duplicates)))
    })
}

/// Like [`replace_program`]. The caller must close the descriptors of `inheritance` afterwards.
pub fn replace_agent_program(inheritance: &AgentInheritance) -> HostError {
    execute_program(|| {
        let encode = |(name, it): (&String, _)| Ok((name.clone(), encode_inheritance(it)?));
        let file = create_inherited_file(&EncodedAgentInheritance {
            listener: pass_descriptor(&inheritance.listener)?,
            attachments: inheritance.attachments.iter().map(encode).collect::<io::Result<_>>()?,
        })?;
        Ok((file.as_raw_fd().to_string(), file))
    })
}

/// Keeps `descriptor` open across `exec`.
fn pass_descriptor(descriptor: &OwnedFd) -> io::Result<RawFd> {
    fcntl_setfd(descriptor, FdFlags::empty())?;
    Ok(descriptor.as_raw_fd())
}

fn encode_inheritance(inheritance: &Inheritance) -> io::Result<(Inheritance<RawFd>, Guards)> {
    let guards = inheritance.clients.iter().map(|(_, it)| it.guard.clone()).collect();
    Ok((inheritance.map_descriptors(pass_descriptor)?, guards))
}

fn create_inherited_file(content: &impl Serialize) -> io::Result<File> {
    let file = File::from(memfd_create("inheritance", MemfdFlags::empty())?);
    file.write_all_at(&serde_json::to_vec(content)?, 0).map(|()| file)
}

/// `encode` returns the value of [`INHERITANCE_VARIABLE`], and the descriptors that it names.
fn execute_program<T>(encode: impl FnOnce() -> io::Result<(String, T)>) -> HostError {
    let mut command = create_command();
    let (Ok(cause) | Err(cause)) = encode().map(|(value, _descriptors)| {
        command.env(INHERITANCE_VARIABLE, value).args(env::args_os().skip(1)).exec()
    });
    // `exec` has restored the default action of SIGPIPE.
    ignore_incidental_signals();
    HostError::Io { context: format!("cannot execute {:?}", command.get_program()), cause }
}

/// Returns `Some` in a dry run, in which `attach` or `host serve` only checks its options and
/// credentials, and then prints that text.
pub fn get_dry_run_reply() -> Option<String> {
    env::var_os(DRY_RUN_VARIABLE).map(|value| format_dry_run_reply(value == SEVERAL_LOCATIONS))
}

fn format_dry_run_reply(has_several_locations: bool) -> String {
    match has_several_locations {
        true => format!("{STATE_VERSION} {SEVERAL_LOCATIONS}"),
        false => STATE_VERSION.to_string(),
    }
}

/// Fails unless the installed program can continue with this process's state and arguments.
pub async fn check_installed_program(state: &StateRoot) -> Result<()> {
    let has_several_locations = state.has_several_locations();
    // A program without dry runs would attach, so its version comes first.
    let (mut print_version, mut dry_run) = (create_command(), create_command());
    print_version.args(["reload", "--print-state-version"]);
    dry_run
        .args(env::args_os().skip(1))
        .env(DRY_RUN_VARIABLE, if has_several_locations { SEVERAL_LOCATIONS } else { "1" });
    for (command, needs_locations) in [(print_version, false), (dry_run, has_several_locations)] {
        let program = command.get_program().to_owned();
        let mut command = tokio::process::Command::from(command);
        let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await;
        let output = output.with_context(|| format!("cannot run {program:?}"))?;
        let has_reply = |has_locations| {
            output.stdout.trim_ascii() == format_dry_run_reply(has_locations).as_bytes()
        };
        if needs_locations && has_reply(false) {
            return Err(HostError::UnknownStateLocation(program));
        } else if !has_reply(needs_locations) {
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
    command.env_remove(INHERITANCE_VARIABLE).env_remove(PANIC_HISTORY_VARIABLE);
    command
}
