//! Runs the phases of a workload on all volumes, and measures each.

use std::io::{self, IsTerminal, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use futures::stream::{self, FuturesUnordered, StreamExt, TryStreamExt};
use snapdisk_runtime::system::create_precise_runtime;
use snapdisk_runtime::{Instant, Network, Runtime};
use snapdisk_workload::Pattern;
use snapdisk_workload::load::{Measurements, Recorder, Target, TargetConfig};

use super::Options;
use super::probes::{Probes, Usage};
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
    phases: Vec<Phase>,
    running_phase: Option<RunningPhase>,
}

struct RunningPhase {
    name: &'static str,
    recorder: Recorder,
    earlier_usage: Usage,
    started_at: Instant,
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
            phases: Vec::new(),
            running_phase: None,
        })
    }

    /// Keeps the measurements that it has taken, also if it fails or is cancelled.
    pub async fn execute(&mut self, exports: Vec<Export>) -> Result<()> {
        let recorder = self.start_phase("connect").await?;
        self.targets = self.connect_targets(exports, recorder).await.context("phase connect")?;
        self.finish_phase().await?;
        if let Some(seconds) = self.options.start_at {
            let start = Duration::from_secs(seconds.into());
            let delay = start.checked_sub(self.runtime.get_unix_time());
            let describe = || format!("--start-at {seconds} passed before all volumes were ready");
            self.runtime.sleep(delay.with_context(describe)?).await;
        }
        for step in &self.plan.steps {
            let recorder = self.start_phase(step.name).await?;
            let result = self.run_loads(&step.loads, recorder).await;
            result.with_context(|| format!("phase {}", step.name))?;
            self.finish_phase().await?;
            if !step.is_reported {
                self.phases.pop();
            }
        }
        join_all(self.targets.iter().map(|target| target.disconnect())).await;
        Ok(())
    }

    /// Includes the phase in which the run has failed, if any.
    pub async fn into_report(mut self) -> Report {
        // The fault that ended the run may also make the probes fail, which loses only the usage.
        let _ = self.finish_phase().await;
        let Plan { workload, volume_count, seed, .. } = *self.plan;
        let (workload, phases) = (workload.to_owned(), self.phases);
        let durability = self.options.durability;
        Report { workload, durability, volume_count, seed, phases, errors: Vec::new() }
    }

    async fn start_phase(&mut self, name: &'static str) -> Result<Recorder> {
        if io::stderr().is_terminal() {
            let _ = writeln!(io::stderr(), "Running phase {name}...");
        }
        let recorder = Recorder::new(&self.runtime);
        let earlier_usage = self.probes.measure_usage().await?;
        let started_at = self.runtime.now();
        self.running_phase =
            Some(RunningPhase { name, recorder: recorder.clone(), earlier_usage, started_at });
        Ok(recorder)
    }

    async fn finish_phase(&mut self) -> Result<()> {
        let Some(running) = self.running_phase.take() else { return Ok(()) };
        let phase = self.phases.push_mut(Phase {
            name: running.name.to_owned(),
            duration_seconds: (self.runtime.now() - running.started_at).as_secs_f64(),
            usage: Usage::default(),
            measurements: Measurements::default(),
        });
        let usage = self.probes.measure_usage().await;
        phase.measurements = running.recorder.into_measurements();
        phase.usage = usage?.subtract(&running.earlier_usage);
        Ok(())
    }

    async fn connect_targets(
        &self,
        exports: Vec<Export>,
        recorder: Recorder,
    ) -> Result<Vec<Arc<Target>>> {
        let options = self.options;
        let config = TargetConfig {
            connection_count: self.plan.connection_count,
            pattern: match (options.incompressible, options.file_like) {
                (true, _) => Pattern::Incompressible,
                (_, true) => Pattern::FileLike,
                _ => Pattern::HalfCompressible,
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
