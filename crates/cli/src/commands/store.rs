//! `snapdisk store`: the local S3 emulator.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use snapdisk_emulator::service::{Emulator, EmulatorConfig};
use snapdisk_emulator::{FaultConfig, LatencyProfile};

use crate::output::print_notice;
use crate::process::{TerminationSignals, bind_socket, raise_file_limit};

/// A fleet that starts opens thousands of connections at once.
const LISTEN_BACKLOG: u32 = 4096;

/// Run a local S3 emulator with injectable latency and faults
///
/// It accepts any bucket name, and the credentials in its own AWS_ACCESS_KEY_ID and
/// AWS_SECRET_ACCESS_KEY. The endpoints under /_admin/ need no credentials.
#[derive(clap::Args)]
#[command(
    group = clap::ArgGroup::new("storage").required(true),
    after_help = r#"Examples:
  snapdisk store --listen 127.0.0.1:9000 --in-memory
  curl http://127.0.0.1:9000/_admin/stats
  curl -X PUT http://127.0.0.1:9000/_admin/faults -d '{"tail_probability": 0.02}'"#
)]
pub struct Arguments {
    /// The address to listen on, as HOST:PORT
    #[arg(long, value_name = "ADDR")]
    listen: String,
    /// Keep the objects in this directory
    #[arg(long, value_name = "DIR", group = "storage")]
    data_dir: Option<PathBuf>,
    /// Keep the objects in memory, until the process ends
    #[arg(long, group = "storage")]
    in_memory: bool,
    /// The time that every request takes
    #[arg(long, default_value = "50ms", value_parser = humantime::parse_duration)]
    latency: Duration,
    /// Use the latency distribution and the per-connection bandwidth of a real store
    #[arg(long, value_enum, conflicts_with = "latency")]
    profile: Option<Profile>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Profile {
    AmazonS3,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    raise_file_limit()?;
    let emulator = Emulator::open(EmulatorConfig {
        data_directory: arguments.data_dir,
        access_key_id: get_credential("AWS_ACCESS_KEY_ID")?,
        secret_access_key: get_credential("AWS_SECRET_ACCESS_KEY")?,
        faults: match arguments.profile {
            Some(Profile::AmazonS3) => {
                FaultConfig { profile: Some(LatencyProfile::AmazonS3), ..FaultConfig::default() }
            }
            None => FaultConfig::with_latency(arguments.latency),
        },
    })?;
    let mut signals = TerminationSignals::install()?;
    let listener = bind_socket(&arguments.listen)
        .await
        .and_then(|socket| Ok(socket.listen(LISTEN_BACKLOG)?))
        .with_context(|| format!("cannot listen on {}", arguments.listen))?;
    print_notice(&format!("listening on http://{}", listener.local_addr()?));
    tokio::select! {
        biased;
        () = signals.wait_for_signal() => Ok(()),
        never = emulator.serve(listener) => match never {},
    }
}

fn get_credential(name: &str) -> Result<String> {
    let value = std::env::var(name).ok().map(|value| value.trim().to_owned());
    value.filter(|value| !value.is_empty()).with_context(|| {
        format!("{name} is not set: choose any value, and give the servers the same")
    })
}
