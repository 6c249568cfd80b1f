//! `snapdisk host serve`: one process for all attachments of a host.

use std::path::PathBuf;

use anyhow::Result;
use futures::TryFutureExt;
use snapdisk_attach::MemoryPool;
use snapdisk_host::agent::AgentConfig;
use snapdisk_host::attach::{AttachOptions, check_agent_credentials};
use snapdisk_host::inventory::Inventory;
use snapdisk_host::process::{get_dry_run_reply, run_agent};

use super::api::create_router;
use super::gateway_options::GatewayOptions;
use crate::arguments::parse_size;
use crate::client::ClientOptions;
use crate::output::print_line;
use crate::process::{
    LogFormat, ignore_incidental_signals, notify_ready, raise_file_limit, run_single_threaded,
    start_logging,
};

const MIN_MEMORY_LIMIT_BYTES: u64 = 16 << 20;

#[derive(clap::Args)]
pub struct Arguments {
    /// The Unix socket of the HTTP API
    #[arg(long, value_name = "SOCKET")]
    listen: PathBuf,
    /// The most memory for the unsaved writes and the read replies of all attachments
    #[arg(long, value_name = "SIZE", default_value = "1GiB", value_parser = parse_memory_limit)]
    memory_limit: u64,
    #[command(flatten)]
    gateway: GatewayOptions,
}

pub fn run(arguments: Arguments, inventory: Inventory, options: &ClientOptions) -> Result<()> {
    let Arguments { listen, memory_limit, gateway } = arguments;
    let cluster = options.get_cluster_access().clone();
    if let Some(reply) = get_dry_run_reply() {
        run_single_threaded(check_agent_credentials(&cluster, &inventory.state).err_into())?;
        return print_line(&reply);
    }
    ignore_incidental_signals();
    start_logging(LogFormat::Text);
    raise_file_limit()?;
    // Fails now, and not at each request, if `--credentials` cannot be read.
    cluster.create_network()?;
    let memory_pool = MemoryPool::new(memory_limit);
    let config = AgentConfig {
        call_timeout: cluster.api_timeout,
        inventory: inventory.clone(),
        create_options: Box::new({
            let (inventory, memory_pool) = (inventory.clone(), memory_pool.clone());
            move |target| AttachOptions {
                memory_pool: Some(memory_pool.clone()),
                ..gateway.to_attach_options(target, &cluster, inventory.clone())
            }
        }),
    };
    run_single_threaded(async {
        #[cfg(target_env = "gnu")]
        {
            crate::allocator::limit_arena_count();
            tokio::spawn(crate::allocator::trim_heap_periodically());
        }
        let serve_api = |agent, listener| {
            tracing::info!("listening on {}", listen.display());
            notify_ready();
            axum::serve(listener, create_router(agent, inventory, memory_pool)).into_future()
        };
        Ok(run_agent(config, &listen, serve_api).await?)
    })
}

fn parse_memory_limit(text: &str) -> Result<u64, String> {
    Some(parse_size(text)?)
        .filter(|&size_bytes| size_bytes >= MIN_MEMORY_LIMIT_BYTES)
        .ok_or_else(|| format!("{text:?} is below the minimum of 16MiB"))
}
