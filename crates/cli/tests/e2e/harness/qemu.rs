//! QEMU's NBD client, with its write cache on and automatic reconnection.

use std::process::Stdio;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};
use tokio::time::timeout;

use super::HANG_TIMEOUT;

pub struct QemuClient {
    child: Child,
    output: Lines<BufReader<ChildStdout>>,
}

impl QemuClient {
    /// `address` is `HOST:PORT` or `unix:PATH`.
    pub fn start(address: &str, export_name: &str, reconnect_seconds: u64) -> Self {
        let server = match address.split_once(':').unwrap() {
            ("unix", path) => format!("server.type=unix,server.path={path}"),
            (host, port) => format!("server.type=inet,server.host={host},server.port={port}"),
        };
        let options =
            format!("driver=nbd,{server},export={export_name},reconnect-delay={reconnect_seconds}");
        let mut command = Command::new("qemu-io");
        command.args(export_name.contains('@').then_some("--read-only"));
        command.args(["--cache", "writeback", "--image-opts", &options]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut child = command.spawn().expect("cannot run qemu-io");
        let output = BufReader::new(child.stdout.take().unwrap()).lines();
        Self { child, output }
    }

    /// Runs a `read` or `write` command, and returns its first failure.
    pub async fn run_command(&mut self, command: &str) -> Result<(), String> {
        let input = self.child.stdin.as_mut().unwrap();
        input.write_all(format!("{command}\n").as_bytes()).await.unwrap();
        loop {
            let line =
                timeout(HANG_TIMEOUT, self.output.next_line()).await.unwrap().unwrap().unwrap();
            if line.contains("failed") {
                return Err(line);
            } else if line.contains("bytes at offset") {
                return Ok(());
            }
        }
    }

    /// Closes QEMU's input, after which it sends DISC if it is connected, and exits.
    pub async fn quit(mut self) {
        timeout(HANG_TIMEOUT, self.child.wait()).await.unwrap().unwrap();
    }
}
