//! `kestrel lab bench callers`: a provider under a crowd.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use clap::value_parser;
use kestrel_runner::solo::ProviderSetup;
use kestrel_runner::solo::crowd::{self, Settings, Stage};

use crate::cli::{Context, table};

#[derive(clap::Args)]
pub struct Args {
    /// Calls a second, for one stage each
    #[arg(long, value_delimiter = ',', default_value = "1100,4000,40000", value_name = "N,...")]
    rates: Vec<NonZeroU32>,
    /// How long each stage is measured
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u64).range(1..=3_600))]
    seconds: u64,
    /// How many addresses call in turn
    #[arg(long, default_value_t = 200_000, value_parser = value_parser!(u32).range(1..=16_000_000))]
    callers: u32,
    /// The callers that have only TCP. The others try QUIC first
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u32).range(..=100))]
    tcp_percent: u32,
    /// The callers that also look their wallets up
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=100))]
    lookup_percent: u32,
    /// The blocks that each lookup covers
    #[arg(long, default_value_t = 514, value_parser = value_parser!(u32).range(1..=30_000))]
    lookup_blocks: u32,
    /// The provider's upload cap
    #[arg(long, default_value = "95")]
    upload_mbit: NonZeroU32,
    /// The provider's program, such as another version or a script that pins it to some cores [default: this one]
    #[arg(long, value_name = "FILE")]
    provider: Option<PathBuf>,
    /// Threads that make the calls
    #[arg(long, default_value = "6")]
    threads: NonZeroUsize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let Args { rates, tcp_percent, lookup_percent, threads, seed, .. } = args;
    let binary = std::env::current_exe()?;
    let provider = ProviderSetup {
        binary: args.provider.unwrap_or(binary.clone()),
        upload_mbit: args.upload_mbit.get().into(),
        extra_blocks: if lookup_percent > 0 { args.lookup_blocks } else { 0 },
    };
    let (callers, stage) = (args.callers.try_into()?, Duration::from_secs(args.seconds));
    let settings =
        Settings { seed, provider, callers, rates, stage, tcp_percent, lookup_percent, threads };
    context.show(&crowd::run(&binary, &settings)?, |stages| describe(stages))
}

fn describe(stages: &[Stage]) -> String {
    let heading = [
        "calls/s",
        "greeted",
        "over QUIC",
        "served",
        "shed",
        "failed",
        "CPU µs each",
        "on the network thread",
    ];
    let row = |stage: &Stage| {
        let &Stage { called, greeted, greeted_over_quic, served, shed, failed, .. } = stage;
        [
            called,
            greeted,
            greeted_over_quic,
            served,
            shed,
            failed,
            stage.cpu_us,
            stage.network_thread_us,
        ]
        .map(|figure| format!("{figure:.0}"))
    };
    table(std::iter::once(heading.map(String::from)).chain(stages.iter().map(row)))
}
