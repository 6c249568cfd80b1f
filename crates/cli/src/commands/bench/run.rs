//! Runs the phases of a workload on all volumes, and measures each.

use std::io::{self, IsTerminal, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use futures::stream::{self, FuturesUnordered, StreamExt, TryStreamExt};
use snapdisk_runtime::system::create_precise_runtime;
use snapdisk_runtime::{Network, Runtime};
use snapdisk_workload::Pattern;
use snapdisk_workload::load::{Recorder, Target, TargetConfig};

use super::Options;
use super::probes::Probes;
use super::report::{Phase, Report};
use super::volumes::Export;
use super::workloads::{Load, Plan};

const MAX_CONCURRENT_CONNECTS: usize = 64;

pub struct Run<'a> {
    plan: &'a Plan,
    options: &'a Options,
    runtime: Runtime,
    network: Arc<dyn Network>,
    probes: Probes,
    targets: Vec<Arc<Target>>,
}

impl<'a> Run<'a> {
    pub fn new(plan: &'a Plan, options: &'a Options, network: Arc<dyn Network>) -> Result<Self> {
        let probes = Probes::new(&options.store_stats, &options.pid)?;
        Ok(Self {
            plan,
            options,
            runtime: create_precise_runtime(),
            network,
            probes,
            targets: Vec::new(),
        })
    }

    pub async fn execute(mut self, exports: Vec<Export>) -> Result<Report> {
        let connect = async |recorder| self.connect_targets(exports, recorder).await;
        let (connect_phase, targets) = self.measure_phase("connect", connect).await?;
        self.targets = targets;
        if let Some(seconds) = self.options.start_at {
            let start = Duration::from_secs(seconds.into());
            let delay = start.checked_sub(self.runtime.get_unix_time());
            let describe = || format!("--start-at {seconds} passed before all volumes were ready");
            self.runtime.sleep(delay.with_context(describe)?).await;
        }
        let mut phases = vec![connect_phase];
        for step in &self.plan.steps {
            let run_loads = async |recorder| self.run_loads(&step.loads, recorder).await;
            let (phase, ()) = self.measure_phase(step.name, run_loads).await?;
            phases.extend(step.is_reported.then_some(phase));
        }
        join_all(self.targets.iter().map(|target| target.disconnect())).await;
        let Plan { workload, volume_count, seed, .. } = *self.plan;
        Ok(Report { workload: workload.to_owned(), volume_count, seed, phases })
    }

    async fn measure_phase<T>(
        &self,
        name: &str,
        action: impl AsyncFnOnce(Recorder) -> Result<T>,
    ) -> Result<(Phase, T)> {
        if io::stderr().is_terminal() {
            let _ = writeln!(io::stderr(), "Running phase {name}...");
        }
        let recorder = Recorder::new(&self.runtime);
        let earlier_usage = self.probes.measure_usage().await?;
        let started_at = self.runtime.now();
        let output = action(recorder.clone()).await.with_context(|| format!("phase {name}"))?;
        let duration_seconds = (self.runtime.now() - started_at).as_secs_f64();
        let usage = self.probes.measure_usage().await?.subtract(&earlier_usage);
        let measurements = recorder.into_measurements();
        Ok((Phase { name: name.to_owned(), duration_seconds, measurements, usage }, output))
    }

    async fn connect_targets(
        &self,
        exports: Vec<Export>,
        recorder: Recorder,
    ) -> Result<Vec<Arc<Target>>> {
        let options = self.options;
        let config = TargetConfig {
            connection_count: self.plan.connection_count,
            pattern: match options.incompressible {
                true => Pattern::Incompressible,
                false => Pattern::HalfCompressible,
            },
            is_filled: options.existing,
            max_span_bytes: self.plan.max_span_bytes,
            operation_timeout: options.timeout.into(),
            reconnect_after: options.reconnect_after.map(Into::into),
        };
        let connects = stream::iter(exports).map(async |Export { name, resolver }| {
            let (runtime, network) = (self.runtime.clone(), self.network.clone());
            let target =
                Target::connect(runtime, network, &name, resolver, config.clone(), &recorder);
            target.await.with_context(|| format!("volume {name}"))
        });
        connects.buffered(MAX_CONCURRENT_CONNECTS).try_collect().await
    }

    /// Runs each load in its own task. The first failure cancels the others.
    async fn run_loads(&self, loads: &[Load], recorder: Recorder) -> Result<()> {
        let tasks = self.targets.iter().zip(loads).map(|(target, load)| {
            let (target, load, recorder) = (target.clone(), load.clone(), recorder.clone());
            self.runtime.spawn(async move {
                let result = load.run(&target, &recorder).await;
                result.with_context(|| format!("volume {}", target.get_name()))
            })
        });
        tasks.collect::<FuturesUnordered<_>>().try_collect().await
    }
}
