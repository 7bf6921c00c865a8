//! `kestrel lab bench callers`: how many callers a real provider serves, as more and more of them call.
//!
//! It starts its own provider on loopback, and calls nothing else. Only Linux has the addresses for that.

mod caller;
mod handshake;

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::sleep;

use self::caller::{Counts, Crowd};
use super::pair::{Pair, ProviderSetup};
use crate::usage::{cpu_seconds, thread_cpu_seconds};

const LIVE_OUTPUTS: u32 = 20_000;
/// A provider's queues take this long to fill, and only what follows is counted.
const WARM_UP: Duration = Duration::from_secs(3);
const REST: Duration = Duration::from_secs(2);
const RESTING_CORES: f64 = 0.05;

pub struct Settings {
    pub seed: u64,
    pub provider: ProviderSetup,
    /// How many addresses call in turn.
    pub callers: NonZeroU32,
    /// Calls a second, for one stage each. Callers never wait for each other.
    pub rates: Vec<NonZeroU32>,
    pub stage: Duration,
    /// The callers that have no UDP.
    pub tcp_percent: u32,
    /// The callers that look their wallets up in the provider's extra blocks.
    pub lookup_percent: u32,
    pub threads: NonZeroUsize,
}

/// One stage. The counts are for a second.
#[derive(Serialize)]
pub struct Stage {
    pub called: f64,
    /// They had a signed answer to their nonces.
    pub greeted: f64,
    pub greeted_over_quic: f64,
    /// They had all that they came for.
    pub served: f64,
    pub shed: f64,
    /// They timed out, or were dropped after the handshake.
    pub failed: f64,
    /// The provider's CPU time for each greeted caller, and the part of it on the thread that greets.
    pub cpu_us: f64,
    pub network_thread_us: f64,
    /// The cores that this program used.
    pub generator_cores: f64,
}

pub fn run(binary: &Path, settings: &Settings) -> Result<Vec<Stage>> {
    ensure!(cfg!(target_os = "linux"), "this benchmark needs Linux's loopback addresses");
    super::until_interrupted(async {
        let pair = Pair::start(binary, settings.seed, LIVE_OUTPUTS, &settings.provider).await?;
        let rng = &mut SmallRng::seed_from_u64(settings.seed);
        let crowd = Arc::new(Crowd::new(&pair.network, pair.tip()?, settings, rng).await?);
        await_rest(&pair, &crowd).await?;
        let mut stages = Vec::new();
        for &rate in &settings.rates {
            stages.push(stage(&pair, &crowd, rate, settings, rng).await?);
        }
        Ok(stages)
    })
}

/// A new provider goes on indexing old blocks and building runs, which must not count against its callers.
async fn await_rest(pair: &Pair, crowd: &Crowd) -> Result<()> {
    let used = || Reading::take(pair, crowd).map(|reading| reading.cpu[0]);
    loop {
        let before = used()?;
        sleep(REST).await;
        if used()? - before < RESTING_CORES * REST.as_secs_f64() {
            return Ok(());
        }
    }
}

async fn stage(
    pair: &Pair,
    crowd: &Arc<Crowd>,
    rate: NonZeroU32,
    settings: &Settings,
    rng: &mut SmallRng,
) -> Result<Stage> {
    let gap = Duration::from_secs(settings.threads.get() as u64) / rate.get();
    let (mut threads, until) = (JoinSet::new(), Instant::now() + WARM_UP + settings.stage);
    for _ in 0..settings.threads.get() {
        let (crowd, rng) = (crowd.clone(), SmallRng::from_rng(rng));
        threads.spawn_blocking(move || crowd.call_until(until, gap, rng));
    }
    sleep(WARM_UP).await;
    let before = Reading::take(pair, crowd)?;
    sleep(until.saturating_duration_since(Instant::now())).await;
    let after = Reading::take(pair, crowd)?;
    threads.join_all().await.into_iter().collect::<Result<()>>()?;
    Ok(after.since(&before))
}

struct Reading {
    at: Instant,
    counts: Counts,
    /// The seconds of the provider, of its network thread, and of this program.
    cpu: [f64; 3],
}

impl Reading {
    fn take(pair: &Pair, crowd: &Crowd) -> Result<Self> {
        let cpu = |id| {
            let network = thread_cpu_seconds(id, "network")?;
            Some([cpu_seconds(id)?, network, cpu_seconds(std::process::id())?])
        };
        let cpu = pair.provider_id().and_then(cpu).context("the provider has ended")?;
        Ok(Self { at: Instant::now(), counts: *crowd.counts(), cpu })
    }

    fn since(&self, before: &Self) -> Stage {
        let seconds = (self.at - before.at).as_secs_f64();
        let rate = |count: fn(&Counts) -> u32| {
            f64::from(count(&self.counts) - count(&before.counts)) / seconds
        };
        let [provider, network, generator] =
            [0, 1, 2].map(|n| (self.cpu[n] - before.cpu[n]) / seconds);
        let greeted = rate(|counts| counts.greeted);
        Stage {
            called: rate(|counts| counts.called),
            greeted,
            greeted_over_quic: rate(|counts| counts.greeted_over_quic),
            served: rate(|counts| counts.served),
            shed: rate(|counts| counts.shed),
            failed: rate(|counts| counts.failed),
            cpu_us: provider * 1e6 / greeted,
            network_thread_us: network * 1e6 / greeted,
            generator_cores: generator,
        }
    }
}
