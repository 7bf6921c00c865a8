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
    /// The families of scenarios to play each seed in, or `all`. docs/lab/model.md describes them
    #[arg(long, default_value = "broad", value_name = "NAME,...", value_delimiter = ',')]
    family: Vec<String>,
    /// The same as `--family contested`
    #[arg(long, conflicts_with = "family")]
    contested: bool,
    /// The same as `--family swarm`
    #[arg(long, conflicts_with_all = ["family", "contested"])]
    swarm: bool,
    #[command(flatten)]
    engine: EngineArgs,
}

impl Args {
    fn families(&self) -> anyhow::Result<Vec<Mix>> {
        match self {
            Self { contested: true, .. } => Ok(vec![Mix::CONTESTED]),
            Self { swarm: true, .. } => Ok(vec![Mix::SWARM]),
            Self { family, .. } if family == &["all"] => Ok(Mix::ALL.to_vec()),
            Self { family, .. } => {
                family.iter().map(|name| name.parse().map_err(anyhow::Error::msg)).collect()
            }
        }
    }
}

#[derive(Default, Serialize)]
struct Totals {
    seeds: u64,
    replies_checked: u64,
    /// Each failing seed, with what went wrong first.
    failures: Vec<(u64, String)>,
    families: Vec<FamilyTotals>,
}

#[derive(Serialize)]
struct FamilyTotals {
    name: &'static str,
    failed_seeds: Vec<u64>,
    seconds: f64,
}

impl Totals {
    fn add(mut self, other: Self) -> Self {
        self.seeds += other.seeds;
        self.replies_checked += other.replies_checked;
        self.failures.extend(other.failures);
        self.families.extend(other.families);
        self
    }

    fn describe(&self) -> String {
        let Self { seeds, replies_checked, failures, families } = self;
        let each = families.iter().filter(|_| families.len() > 1).map(|it| {
            format!("{}: {} failed, in {:.1} s\n", it.name, it.failed_seeds.len(), it.seconds)
        });
        let (failed, seconds) = (failures.len(), families.iter().map(|it| it.seconds).sum::<f64>());
        each.collect::<String>()
            + &format!(
                "{failed} of {seeds} seeds failed, with {replies_checked} replies checked in {seconds:.1} s"
            )
    }
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let end = args.seed.checked_add(args.count).context("there are not that many seeds")?;
    let families = args.families()?;
    let is_single = args.count == 1 && families.len() == 1;
    ensure!(args.count > 0, "--count is at least 1");
    ensure!(is_single || args.engine.trace.is_none(), "--trace takes one seed at a time");
    let pool = args.engine.pool()?;
    let (mut totals, mut repeat) = (Totals::default(), None);
    for mix in families {
        let began = Instant::now();
        let seeds = (args.seed..end).into_par_iter();
        let tries = seeds.map(|seed| try_seed(mix, seed, is_single, &args));
        let mut family = pool.install(|| tries.reduce(Totals::default, Totals::add));
        let failed_seeds: Vec<_> = family.failures.iter().map(|(seed, _)| *seed).collect();
        repeat = repeat.or(failed_seeds.first().map(|&seed| mix.command(seed)));
        let seconds = began.elapsed().as_secs_f64();
        family.families.push(FamilyTotals { name: mix.name, failed_seeds, seconds });
        totals = totals.add(family);
    }
    context.show(&totals, Totals::describe)?;
    match repeat {
        Some(command) => anyhow::bail!("repeat the first with: {command}"),
        None => Ok(()),
    }
}

fn try_seed(mix: Mix, seed: u64, in_detail: bool, args: &Args) -> Totals {
    let mut trial = Trial::new(mix, seed);
    trial.settings.trace = args.engine.trace;
    let (mut failures, outcome) = trial.run();
    if in_detail {
        eprint!("{trial}");
        if let Some(outcome) = &outcome {
            eprintln!("Time zero was at {} s.\n{}", outcome.zero_s, outcome.hosts.join("\n"));
        }
    } else {
        failures.truncate(1);
    }
    failures.iter().for_each(|failure| eprintln!("{} seed {seed}: {failure}", mix.name));
    Totals {
        seeds: 1,
        replies_checked: outcome.map_or(0, |outcome| outcome.report.replies_checked),
        failures: failures.into_iter().take(1).map(|failure| (seed, failure)).collect(),
        families: Vec::new(),
    }
}
