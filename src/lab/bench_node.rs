//! `kestrel lab bench node`: one node's restart, memory and balance calls, and a provider's cost for each visit.

use kestrel_runner::solo::{Report, Stage};

use crate::cli::{Context, table};

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Entries in the ledger
    #[arg(long, default_value_t = 2_000_000)]
    outputs: u32,
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    context.show(
        &kestrel_runner::solo::run(&std::env::current_exe()?, args.seed, args.outputs)?,
        describe,
    )
}

fn describe(report: &Report) -> String {
    let heading = [
        "blocks",
        "call p50 ms",
        "p99",
        "max",
        "memory MB",
        "peak",
        "slowest restart s",
        "restart CPU s",
    ]
    .map(String::from);
    format!(
        "{}\n{} balances match the reference.\nThe provider took {:.0} visits a second, at {} µs of CPU each.",
        table(std::iter::once(heading).chain(report.stages.iter().map(row))),
        report.balances_checked,
        report.visits_per_s,
        figure(report.visit_cpu_us, 0),
    )
}

fn row(stage: &Stage) -> [String; 8] {
    let Stage { blocks, call_ms, memory_mb, peak_memory_mb, restart_s, restart_cpu_s } = stage;
    let [p50, p99, max] = [call_ms.p50, call_ms.p99, call_ms.max].map(|ms| figure(Some(ms), 2));
    let restart = figure(restart_s.first().copied(), 3);
    [
        blocks.to_string(),
        p50,
        p99,
        max,
        figure(*memory_mb, 1),
        figure(*peak_memory_mb, 1),
        restart,
        figure(*restart_cpu_s, 2),
    ]
}

fn figure(value: Option<f64>, decimals: usize) -> String {
    value.map_or("unknown".into(), |value| format!("{value:.decimals$}"))
}
