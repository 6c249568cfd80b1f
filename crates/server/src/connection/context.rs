//! The dependencies of every kind of connection.

use std::sync::Arc;

use snapdisk_cluster::Cluster;
use snapdisk_runtime::{Connection, FairBudget, Runtime};

use super::abandoned_writes::{AbandonedWriteFilter, ForwardedClients};
use super::config::ConnectionConfig;
use super::memory::SharedBudgets;
use super::registry::ConnectionRegistry;
use super::socket_monitor::{MonitorContext, SocketMonitor};
use crate::admission::CallAdmission;
use crate::export::ExportResources;

pub(crate) struct ConnectionContext {
    pub runtime: Runtime,
    pub config: ConnectionConfig,
    pub cluster: Cluster,
    pub registry: Arc<ConnectionRegistry>,
    pub exports: Arc<ExportResources>,
    /// Separate from `api_admission`, since handshakes and gateways must not wait behind API calls.
    pub handshake_admission: Arc<CallAdmission>,
    pub api_admission: Arc<CallAdmission>,
    pub response_budget: FairBudget,
    pub(super) budgets: Arc<SharedBudgets>,
    pub(super) write_filter: Arc<AbandonedWriteFilter>,
    monitors: Arc<MonitorContext>,
}

impl ConnectionContext {
    pub fn new(
        config: ConnectionConfig,
        cluster: Cluster,
        registry: Arc<ConnectionRegistry>,
    ) -> Self {
        let runtime = cluster.node.runtime.clone();
        let exports = Arc::new(ExportResources::new(
            runtime.clone(),
            cluster.node.store.clone(),
            config.read_budget_bytes,
            config.request_budget_bytes,
        ));
        let budgets = Arc::new(SharedBudgets::new(cluster.node.clone(), exports.clone(), &config));
        let monitors =
            Arc::new(MonitorContext::start(runtime.clone(), config.clone(), budgets.clone()));
        let histories = registry.histories.clone();
        let write_filter = Arc::new(AbandonedWriteFilter::new(config.clone(), &cluster, histories));
        let create_admission = || {
            Arc::new(CallAdmission::new(
                cluster.node.store.clone(),
                config.unmeasured_call_count,
                config.call_budget_bytes,
            ))
        };
        Self {
            handshake_admission: create_admission(),
            api_admission: create_admission(),
            response_budget: FairBudget::new(config.response_budget_bytes),
            runtime,
            config,
            cluster,
            registry,
            exports,
            budgets,
            write_filter,
            monitors,
        }
    }

    pub fn list_forwarding_budgets(&self) -> [&FairBudget; 3] {
        self.budgets.list_forwarding_budgets()
    }

    pub fn install_monitor(&self, connection: Connection) -> (Connection, SocketMonitor) {
        SocketMonitor::install(&self.monitors, connection)
    }

    /// Returns the handler of the confirmation requests that owners send to this server.
    pub fn get_forwarded_clients(&self) -> ForwardedClients {
        self.write_filter.get_forwarded_clients()
    }
}
