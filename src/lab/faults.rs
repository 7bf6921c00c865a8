//! `kestrel lab faults`

use std::time::Instant;

use anyhow::{Context as _, ensure};
use kestrel_model::{Mix, Trial};
use rayon::prelude::*;
use serde::Serialize;

use super::model::EngineArgs;
use crate::cli::Context;

#[derive(clap::Args)]
pub struct Args {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds. With one, the scenario and each host's last state are printed too
    #[arg(long, default_value_t = 1, value_name = "N")]
    count: u64,
    /// Aim at promise 3: just under half of the providers back invalid blocks throughout
    #[arg(long)]
    contested: bool,
    /// Aim at the swarm: providers admit so few nodes that most depend on relays
    #[arg(long, conflicts_with = "contested")]
    swarm: bool,
    #[command(flatten)]
    engine: EngineArgs,
}

impl Args {
    fn mix(&self) -> Mix {
        match self {
            Self { contested: true, .. } => Mix::Contested,
            Self { swarm: true, .. } => Mix::Swarm,
            _ => Mix::Broad,
        }
    }
}

#[derive(Default, Serialize)]
struct Totals {
    seeds: u64,
    replies_checked: u64,
    /// Each failing seed, with what went wrong first.
    failures: Vec<(u64, String)>,
}

impl Totals {
    fn add(mut self, other: Self) -> Self {
        self.seeds += other.seeds;
        self.replies_checked += other.replies_checked;
        self.failures.extend(other.failures);
        self
    }
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let end = args.seed.checked_add(args.count).context("there are not that many seeds")?;
    ensure!(args.count > 0, "--count is at least 1");
    ensure!(args.count == 1 || args.engine.trace.is_none(), "--trace takes one seed at a time");
    let began = Instant::now();
    let seeds = (args.seed..end).into_par_iter();
    let totals = args
        .engine
        .pool()?
        .install(|| seeds.map(|seed| try_seed(seed, &args)).reduce(Totals::default, Totals::add));
    context.show(&totals, |Totals { seeds, replies_checked, failures }| {
        let (failed, seconds) = (failures.len(), began.elapsed().as_secs_f64());
        format!("{failed} of {seeds} seeds failed, with {replies_checked} replies checked in {seconds:.1} s")
    })?;
    match totals.failures.first() {
        Some((seed, _)) => anyhow::bail!("repeat the first with: {}", args.mix().command(*seed)),
        None => Ok(()),
    }
}

fn try_seed(seed: u64, args: &Args) -> Totals {
    let mut trial = Trial::new(args.mix(), seed);
    trial.settings.trace = args.engine.trace;
    let (mut failures, outcome) = trial.run();
    if args.count == 1 {
        eprint!("{trial}");
        if let Some(outcome) = &outcome {
            eprintln!("Time zero was at {} s.\n{}", outcome.zero_s, outcome.hosts.join("\n"));
        }
    } else {
        failures.truncate(1);
    }
    failures.iter().for_each(|failure| eprintln!("seed {seed}: {failure}"));
    Totals {
        seeds: 1,
        replies_checked: outcome.map_or(0, |outcome| outcome.report.replies_checked),
        failures: failures.into_iter().take(1).map(|failure| (seed, failure)).collect(),
    }
}
