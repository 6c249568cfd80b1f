//! The latency of each stage of a commit.

use std::convert::Infallible;
use std::fmt;
use std::time::Duration;

use prometheus_client::encoding::NoLabelSet;
use prometheus_client::metrics::MetricType;
use snapdisk_runtime::{Runtime, Stage, StageTimings};

use super::MetricWriter;

const SCHEDULING_SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

pub(super) fn write_metrics(writer: &mut MetricWriter<'_>) -> fmt::Result {
    let (name, help) = ("commit_stage_seconds", "Duration of each stage of a commit");
    let mut encoder = writer.0.encode_descriptor(name, help, None, MetricType::Histogram)?;
    Stage::ALL.into_iter().try_for_each(|stage| {
        let StageTimings { total_duration, buckets } = stage.get_timings();
        let count = buckets.iter().map(|(_, count)| count).sum();
        let labels = [("stage", stage.get_name())];
        let mut encoder = encoder.encode_family(&labels)?;
        encoder.encode_histogram::<NoLabelSet>(total_duration.as_secs_f64(), count, &buckets, None)
    })
}

pub async fn sample_scheduling_delay(runtime: Runtime) -> Infallible {
    loop {
        let deadline = runtime.now() + SCHEDULING_SAMPLE_INTERVAL;
        runtime.sleep_until(deadline).await;
        runtime.record_stage(Stage::Scheduling, deadline);
    }
}
