//! `kestrel lab bench node`: what one node and one provider cost, run by their real commands on loopback.

mod calls;
pub mod crowd;
mod pair;
pub mod questions;

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use kestrel_basechain::Order;
use kestrel_traffic::Load;
use serde::Serialize;
use tokio::task::JoinSet;

use crate::usage::{cpu_seconds, private_memory_bytes};
use calls::{Answers, Latencies};
use pair::Pair;
pub use pair::ProviderSetup;

/// A node with this many blocks since its last snapshot has the most to replay when it restarts.
const UNSNAPPED_BLOCKS: u32 = 99;
const RESTARTS: usize = 5;
const REORGANISATIONS: usize = 3;
/// A small part of the wait for the next block.
const SETTLE: Duration = Duration::from_secs(4);
/// The line is not what is measured here.
const UPLOAD_MBIT: f64 = 10_000.0;
const VISITS: usize = 10_000;
const VISITORS: usize = 64;

#[derive(Serialize)]
pub struct Report {
    pub stages: Vec<Stage>,
    /// Distinct balances that were checked against the reference validator.
    pub balances_checked: usize,
    pub visits_per_s: f64,
    /// The provider's CPU time for one TLS handshake and one signed statement.
    pub visit_cpu_us: Option<f64>,
}

/// A run of blocks at one load, with reorganisations, and then restarts.
#[derive(Serialize)]
pub struct Stage {
    pub blocks: &'static str,
    /// Of the busiest key's balance.
    pub call_ms: Latencies,
    /// Between blocks, after the last reorganisation, and the most at the instant that any block was shown.
    pub memory_mb: Option<f64>,
    pub peak_memory_mb: Option<f64>,
    /// From the start of the process, after SIGKILL, to its first confirmed balance. Slowest first.
    pub restart_s: Vec<f64>,
    /// The CPU time of the last restart, which a busy machine changes less.
    pub restart_cpu_s: Option<f64>,
}

pub fn run(binary: &Path, seed: u64, live_outputs: u32) -> Result<Report> {
    until_interrupted(async {
        let provider =
            ProviderSetup { binary: binary.into(), upload_mbit: UPLOAD_MBIT, extra_blocks: 0 };
        let mut pair = Pair::start(binary, seed, live_outputs, &provider).await?;
        pair.restart_node().await?;
        let mut answers = Answers::default();
        answers.poll_until(&pair, pair.tip()?, &mut Vec::new()).await?;
        tokio::time::sleep(SETTLE).await;
        let mut stages = Vec::new();
        for (name, load) in [("mean", Load::MEAN), ("full", Load::FULL)] {
            stages.push(stage(&mut pair, name, load, &mut answers).await?);
        }
        let (visits_per_s, visit_cpu_us) = storm(&pair).await?;
        Ok(Report { stages, balances_checked: answers.check(&pair)?, visits_per_s, visit_cpu_us })
    })
}

fn until_interrupted<T>(measure: impl Future<Output = Result<T>>) -> Result<T> {
    // With one thread, no hand-over inside this client is counted against the node.
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        tokio::select! {
            biased;
            () = kestrel_node::interrupted() => bail!("interrupted"),
            report = measure => report,
        }
    })
}

/// It starts and ends just short of a snapshot's height, so it takes in one snapshot.
async fn stage(
    pair: &mut Pair,
    blocks: &'static str,
    load: Load,
    answers: &mut Answers,
) -> Result<Stage> {
    let singles = UNSNAPPED_BLOCKS as usize + 1 - REORGANISATIONS;
    let orders = std::iter::repeat_n(Order::extend(1, load), singles)
        .chain(std::iter::repeat_n(Order::reorganise(6, load, 80), REORGANISATIONS));
    let (mut samples, mut memory) = (Vec::new(), Vec::new());
    for order in orders {
        let tip = pair.release(order).await?;
        answers.poll_until(pair, tip, &mut samples).await?;
        memory.extend(megabytes(pair));
    }

    tokio::time::sleep(SETTLE).await;
    let memory_mb = megabytes(pair);

    let mut restart_s = Vec::new();
    for _ in 0..RESTARTS {
        let started = pair.restart_node().await?;
        let ready = answers.poll_until(pair, pair.tip()?, &mut Vec::new()).await?;
        restart_s.push((ready - started).as_secs_f64());
    }
    let restart_cpu_s = pair.node_id().and_then(cpu_seconds);
    restart_s.sort_by(|a, b| b.total_cmp(a));
    let peak_memory_mb = memory.into_iter().reduce(f64::max);
    Ok(Stage {
        blocks,
        call_ms: Latencies::of(samples),
        memory_mb,
        peak_memory_mb,
        restart_s,
        restart_cpu_s,
    })
}

fn megabytes(pair: &Pair) -> Option<f64> {
    Some(private_memory_bytes(pair.node_id()?)? as f64 / 1e6)
}

/// Short connections, as from nodes that have just started.
async fn storm(pair: &Pair) -> Result<(f64, Option<f64>)> {
    let cpu = || pair.provider_id().and_then(cpu_seconds);
    let (started, cpu_before) = (Instant::now(), cpu());
    let mut visitors = JoinSet::new();
    for _ in 0..VISITORS {
        let network = pair.network.clone();
        visitors.spawn_blocking(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let rules = network.rules(&network.roster);
            for _ in 0..VISITS / VISITORS {
                let welcome = runtime
                    .block_on(kestrel_node::visit(&network, &network.roster.providers[0]))?;
                ensure!(
                    welcome.fresh.context("a visit got no statement")?.is_signed(&rules),
                    "a bad signature"
                );
            }
            Ok(())
        });
    }
    visitors.join_all().await.into_iter().collect::<Result<()>>()?;
    let visits = (VISITS / VISITORS * VISITORS) as f64;
    let cpu_us = cpu().zip(cpu_before).map(|(after, before)| (after - before) * 1e6 / visits);
    Ok((visits / started.elapsed().as_secs_f64(), cpu_us))
}
