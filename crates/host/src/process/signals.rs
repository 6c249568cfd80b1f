//! SIGTERM and SIGINT, as signals that stay pending until they are read.
//!
//! A handler would consume a signal that arrives just before the `exec` of a reload.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::{FromRawFd, OwnedFd};

use rustix::process::Signal;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::error::{IoContext, Result};

pub struct PendingSignals(AsyncFd<OwnedFd>);

impl PendingSignals {
    /// Call it before starting a thread, since every thread must inherit the signal mask.
    pub fn install() -> Result<Self> {
        open_signal_descriptor()
            .map(Self)
            .with_context(|| "cannot handle SIGTERM and SIGINT".into())
    }

    /// Cancel-safe.
    pub async fn wait_for_signal(&self) -> Signal {
        let mut buffer = [0; size_of::<libc::signalfd_siginfo>()];
        let read = |descriptor: &OwnedFd| Ok(rustix::io::read(descriptor, &mut buffer)?);
        self.0.async_io(Interest::READABLE, read).await.expect("the buffer holds one signal");
        // The first field is the signal's number.
        let is_interrupt = buffer.starts_with(&libc::SIGINT.to_ne_bytes());
        if is_interrupt { Signal::INT } else { Signal::TERM }
    }
}

fn open_signal_descriptor() -> io::Result<AsyncFd<OwnedFd>> {
    // SAFETY: `sigset_t` consists of integers, the calls access only that local value, and nothing
    // else owns the new descriptor, which stays open until the result is dropped.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigemptyset(&mut signals);
        libc::sigaddset(&mut signals, libc::SIGTERM);
        libc::sigaddset(&mut signals, libc::SIGINT);
        libc::pthread_sigmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
        match libc::signalfd(-1, &signals, libc::SFD_CLOEXEC | libc::SFD_NONBLOCK) {
            -1 => Err(io::Error::last_os_error()),
            descriptor => Ok(AsyncFd::register(OwnedFd::from_raw_fd(descriptor))?),
        }
    }
}
