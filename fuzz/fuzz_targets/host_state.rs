//! What a gateway or an agent leaves for the next process, and the requests of the agent's API.
#![no_main]

use std::os::fd::RawFd;

use serde::Serialize;
use serde::de::DeserializeOwned;
use snapdisk_attach::{InheritedGuard, ResumeState};
use snapdisk_host::agent::{AttachmentRequest, Registration};
use snapdisk_host::{Inheritance, StateRecord};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    decode_json::<AttachmentRequest>(input);
    decode_json::<Inheritance<RawFd>>(input);
    decode_json::<InheritedGuard>(input);
    decode_json::<StateRecord>(input);
    let _ = decode_json::<Registration>(input).map(|it| it.get_resume_request());
    let _ = decode_json::<ResumeState>(input).map(|state| state.get_current_export());
});

/// The next process must be able to decode what this one has decoded and saved again.
fn decode_json<T: Serialize + DeserializeOwned>(input: &[u8]) -> Option<T> {
    let value: T = serde_json::from_slice(input).ok()?;
    Some(serde_json::from_slice(&serde_json::to_vec(&value).unwrap()).unwrap())
}
