//! Applies memory pressure to a server's budgets, and reports their use.

use parking_lot::Mutex;
use snapdisk_runtime::FairBudget;

use crate::config::ServerConfig;
use crate::connection::ConnectionContext;

/// The host's response to an RSS near the limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemoryPressure {
    /// Each budget admits only a fraction of its capacity.
    pub is_active: bool,
    /// The memory cache is smaller than configured by this much.
    pub cache_reduction_bytes: u64,
}

#[derive(Clone, Debug)]
pub struct MemoryStatistics {
    pub limit_bytes: u64,
    pub has_pressure: bool,
    pub budgets: Vec<MemoryUsage>,
}

#[derive(Clone, Debug)]
pub struct MemoryUsage {
    pub name: &'static str,
    pub used_bytes: u64,
    pub capacity_bytes: u64,
}

pub(crate) struct MemoryState {
    limit_bytes: u64,
    pressure: Mutex<MemoryPressure>,
}

/// Returns the budgets of requests, with the label of their metrics.
fn list_budgets(context: &ConnectionContext) -> Vec<(&'static str, Vec<&FairBudget>)> {
    vec![
        ("reads", vec![&context.exports.read_budget]),
        ("requests", vec![&context.exports.request_budget]),
        ("forwarding", context.list_forwarding_budgets().into()),
        ("calls", vec![&context.api_admission.budget, &context.handshake_admission.budget]),
        ("responses", vec![&context.response_budget]),
    ]
}

impl MemoryState {
    pub fn new(config: &ServerConfig) -> Self {
        Self { limit_bytes: config.memory_limit_bytes, pressure: Mutex::default() }
    }

    pub fn set_pressure(&self, context: &ConnectionContext, pressure: MemoryPressure) {
        *self.pressure.lock() = pressure;
        let node = &context.cluster.node;
        for budget in list_budgets(context).into_iter().flat_map(|(_, budgets)| budgets) {
            budget.set_memory_pressure(pressure.is_active);
        }
        context.api_admission.set_memory_pressure(pressure.is_active);
        context.handshake_admission.set_memory_pressure(pressure.is_active);
        node.get_latest_engine().set_memory_pressure(pressure.is_active);
        node.object_cache.set_memory_pressure(pressure.is_active);
        node.object_cache.resize_memory_cache(self.get_cache_capacity(context));
    }

    pub fn get_statistics(&self, context: &ConnectionContext) -> MemoryStatistics {
        let node = &context.cluster.node;
        let engine = node.get_latest_engine().get_statistics();
        let mut budgets = vec![
            MemoryUsage {
                name: "write_buffer",
                used_bytes: engine.write_buffer_used_bytes,
                capacity_bytes: engine.write_buffer_capacity_bytes,
            },
            MemoryUsage {
                name: "cache",
                used_bytes: node.object_cache.get_memory_cache_used_bytes(),
                capacity_bytes: self.get_cache_capacity(context),
            },
        ];
        let cache_budgets = [
            ("fetches", node.object_cache.list_fetch_budgets().into()),
            ("segments", node.object_cache.list_segment_budgets().into()),
        ];
        budgets.extend(list_budgets(context).into_iter().chain(cache_budgets).map(
            |(name, budgets)| MemoryUsage {
                name,
                used_bytes: budgets.iter().map(|budget| budget.get_used_bytes()).sum(),
                capacity_bytes: budgets.iter().map(|budget| budget.get_capacity_bytes()).sum(),
            },
        ));
        let has_pressure = self.pressure.lock().is_active;
        MemoryStatistics { limit_bytes: self.limit_bytes, has_pressure, budgets }
    }

    fn get_cache_capacity(&self, context: &ConnectionContext) -> u64 {
        let configured_bytes = context.cluster.node.object_cache.get_config().memory_cache_bytes;
        configured_bytes.saturating_sub(self.pressure.lock().cache_reduction_bytes)
    }
}
