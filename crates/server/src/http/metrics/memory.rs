//! The memory limit, and the capacity and use of each budget.

use std::fmt;

use prometheus_client::encoding::EncodeMetric;
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::gauge::ConstGauge;

use super::MetricWriter;
use crate::{MemoryStatistics, MemoryUsage};

pub(super) fn write_metrics(
    writer: &mut MetricWriter<'_>,
    memory: &MemoryStatistics,
) -> fmt::Result {
    let help = "The most memory that the server uses";
    writer.write_metric("memory_limit_bytes", help, &ConstGauge::new(memory.limit_bytes))?;
    let help = "1 while the budgets are reduced, since the RSS is near the limit";
    let has_pressure = ConstGauge::new(u64::from(memory.has_pressure));
    writer.write_metric("has_memory_pressure", help, &has_pressure)?;
    let mut write = |name, help, select: fn(&MemoryUsage) -> u64| {
        let mut encoder = writer.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        memory.budgets.iter().try_for_each(|usage| {
            ConstGauge::new(select(usage)).encode(encoder.encode_family(&[("budget", usage.name)])?)
        })
    };
    write("memory_used_bytes", "Reserved bytes of each budget", |usage| usage.used_bytes)?;
    write("memory_capacity_bytes", "Size of each budget", |usage| usage.capacity_bytes)
}
