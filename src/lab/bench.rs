//! `kestrel lab bench`: benchmarks of the node's own code paths.

use std::fmt::Write;
use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Result;
use kestrel_bench::{IndexReport, IndexShape, ReplayReport, SearchCost, Shape, Sizes, Workload};
use kestrel_traffic::Load;

use crate::cli::Context;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Time one node's restart and balance calls, weigh its memory, and storm a provider
    Node(super::bench_node::Args),
    /// Start a provider on loopback, and count whom it serves of ever more callers
    Callers(super::bench_callers::Args),
    /// Start a provider on loopback, and count how many datagrams it answers of ever more
    Questions(super::bench_questions::Args),
    /// Time each command of a large wallet
    Wallet {
        /// Swaps in its history. It has as many token outputs, and as many coins
        #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(100..))]
        swaps: u32,
        /// Times to repeat the measurement
        #[arg(long, default_value = "5")]
        rounds: NonZeroUsize,
    },
    /// Build the index's tables, and measure what a wallet downloads to search them
    Index {
        #[arg(long, default_value_t = 1)]
        seed: u64,
        /// Blocks in the largest table. A restore needs 122880, which takes minutes and 4 GB
        #[arg(long, default_value_t = 1_920)]
        blocks: u32,
        /// Taproot scripts that each block pays
        #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u32).range(..=12_000))]
        scripts: u32,
        /// Outputs that each block spends
        #[arg(long, default_value_t = 2_350, value_parser = clap::value_parser!(u32).range(..=12_000))]
        spends: u32,
        /// The wallet's keys
        #[arg(long, default_value_t = 2_500, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
        keys: u32,
        /// The wallet's coins
        #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
        coins: u32,
    },
    /// Time the check and replay of blocks, against plain hashing and on eight threads
    Replay {
        #[command(flatten)]
        traffic: Traffic,
        /// Times to repeat the measurement
        #[arg(long, default_value_t = 3)]
        rounds: usize,
    },
    /// Measure a block's bytes as a bundle, as slices, with inclusion proofs alone and whole
    Bytes {
        #[command(flatten)]
        traffic: Traffic,
        /// A raw block to measure in place of generated ones
        #[arg(long, value_name = "FILE")]
        block: Option<PathBuf>,
    },
    /// Make and check the run of the span that has the last block
    Run {
        #[command(flatten)]
        traffic: Traffic,
        /// The prover's limit on memory. With 0, proofs are left out of the bytes and the times
        #[arg(long, value_name = "MB", default_value_t = 16_000)]
        prover_mb: u32,
    },
}

#[derive(clap::Args)]
pub struct Traffic {
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Entries in the ledger
    #[arg(long, default_value_t = 2_000_000)]
    outputs: u32,
    #[arg(long, default_value_t = 300)]
    blocks: u32,
    /// mean, full, odd, or TRANSFERS+OTHERS
    #[arg(long, default_value = "full")]
    load: Load,
    /// How many of a block's transfers each spend the one before
    #[arg(long, default_value_t = 0)]
    chained: u32,
    /// The shape of the transfers, as in a scenario's world
    #[arg(long, default_value = "uniform", value_parser = ["uniform", "wallets"])]
    traffic: String,
}

impl Traffic {
    fn shape(&self) -> Shape {
        let Self { seed, outputs, blocks, load, chained, .. } = *self;
        let load = Load { wallets: self.traffic == "wallets", ..load };
        let transfers = load.transfers.saturating_sub(chained);
        let load = Load { transfers, chained: load.chained + load.transfers - transfers, ..load };
        Shape { seed, live_outputs: outputs, blocks, load }
    }
}

pub fn run(command: Command, context: &Context) -> Result<()> {
    match command {
        Command::Node(args) => super::bench_node::run(args, context),
        Command::Questions(args) => super::bench_questions::run(args, context),
        Command::Callers(args) => super::bench_callers::run(args, context),
        Command::Wallet { swaps, rounds } => {
            context.show(&kestrel_bench::wallet(swaps, rounds.get())?, wallet_text)
        }
        Command::Index { seed, blocks, scripts, spends, keys, coins } => {
            let shape = IndexShape { seed, blocks, scripts, spends, keys, coins };
            context.show(&kestrel_bench::index(shape)?, index_text)
        }
        Command::Replay { traffic, rounds } => {
            let workload = Workload::generate(&traffic.shape())?;
            context.show(&kestrel_bench::replay(&workload, rounds)?, replay_text)
        }
        Command::Bytes { traffic, block } => {
            let sizes = match block {
                Some(file) => Sizes::of_block(&crate::inspect::read(&file)?)?,
                None => Sizes::of_traffic(&traffic.shape())?,
            };
            context.show(&serde_json::to_value(sizes)?, fields_text)
        }
        Command::Run { traffic, prover_mb } => {
            let report = kestrel_bench::run(&traffic.shape(), prover_mb)?;
            context.show(&serde_json::to_value(report)?, fields_text)
        }
    }
}

fn fields_text(report: &serde_json::Value) -> String {
    let fields = report.as_object().into_iter().flatten();
    fields.map(|(name, value)| format!("{name:24} {:>8}\n", value.to_string())).collect()
}

fn wallet_text(report: &kestrel_bench::WalletReport) -> String {
    let row = |(step, slowest, fastest): &(&str, f64, f64)| {
        [step.to_string(), format!("{slowest:.1}"), format!("{fastest:.1}")]
    };
    let heading = ["step", "slowest ms", "fastest"].map(String::from);
    let rows =
        crate::cli::table(std::iter::once(heading).chain(report.milliseconds.iter().map(row)));
    format!("{} swaps, in a file of {:.1} MB\n{rows}", report.swaps, report.file_bytes as f64 / 1e6)
}

fn index_text(report: &IndexReport) -> String {
    let stored = report.tables.iter().map(|it| {
        [
            it.blocks.to_string(),
            format!("{:.0}", it.stored_bytes_per_block),
            format!("{:.2}", it.build_ms_per_block),
        ]
    });
    let row = |name: String, it: &SearchCost| {
        let kb = [it.relayed_bytes, it.opening_bytes, it.request_bytes].map(|bytes| bytes / 1e3);
        let [a, b, c, d, e] =
            [kb[0], kb[1], kb[2], it.provider_ms, it.wallet_ms].map(|it| format!("{it:.1}"));
        [name, a, b, c, d, e]
    };
    let tables =
        report.tables.iter().map(|it| row(format!("a table of {}", it.blocks), &it.search));
    let searches = tables.chain(report.absences.iter().map(|(name, it)| row(name.to_string(), it)));
    let headings = (
        ["blocks", "bytes stored for each", "ms to build each"].map(String::from),
        ["search", "KB from relays", "KB from a provider", "KB to it", "its ms", "wallet's ms"]
            .map(String::from),
    );
    let stored = crate::cli::table(std::iter::once(headings.0).chain(stored));
    format!("{stored}\n{}", crate::cli::table(std::iter::once(headings.1).chain(searches)))
}

fn replay_text(report: &ReplayReport) -> String {
    let mut text = format!(
        "{} marked transactions in {} blocks, on {} cores. Nanoseconds for each:\n\
         plain hashing  one core  = check + apply + index + snapshots  eight threads\n",
        report.transactions, report.blocks, report.cores
    );
    for round in &report.rounds {
        let phases = &round.phases;
        let _ = writeln!(
            text,
            "{:13.0} {:9.0} {:8.0} {:7.0} {:7.0} {:11.0} {:14.0}",
            round.plain_hashing_ns,
            round.one_core_ns,
            phases.check_ns,
            phases.apply_ns,
            phases.index_ns,
            phases.snapshots_ns,
            round.eight_cores_ns
        );
    }
    format!(
        "{text}over_plain_hashing {:.2} ({:.2} with snapshots)\nspeedup_8_cores    {:.2}",
        report.over_plain_hashing, report.over_plain_hashing_with_snapshots, report.speedup_8_cores
    )
}
