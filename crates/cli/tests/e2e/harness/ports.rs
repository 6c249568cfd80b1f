//! Ports that stay reserved while their process restarts.

use std::fs::{self, File};
use std::net::TcpListener;

/// Below the ephemeral range, so that no outgoing connection takes a reserved port.
const FIRST_PORT: u16 = 20_000;
const RANGE_LENGTH: u16 = 16;
const RANGE_COUNT: u16 = 700;

/// Consecutive free loopback ports. A file lock keeps other tests from them until this is dropped.
pub struct PortRange {
    pub first_port: u16,
    _lock: File,
}

impl PortRange {
    pub fn reserve() -> Self {
        let directory = std::env::temp_dir()
            .join(format!("snapdisk-test-ports-{}", rustix::process::getuid().as_raw()));
        fs::create_dir_all(&directory).unwrap();
        let try_reserve = |index: u16| {
            let first_port = FIRST_PORT + index * RANGE_LENGTH;
            let lock = File::create(directory.join(first_port.to_string())).unwrap();
            lock.try_lock().ok()?;
            (first_port..first_port + RANGE_LENGTH)
                .all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok())
                .then_some(Self { first_port, _lock: lock })
        };
        (0..RANGE_COUNT).find_map(try_reserve).expect("no port range is free")
    }

    pub fn get_address(&self, index: u16) -> String {
        assert!(index < RANGE_LENGTH, "index {index} is outside the port range");
        format!("127.0.0.1:{}", self.first_port + index)
    }
}
