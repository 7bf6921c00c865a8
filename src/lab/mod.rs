//! `kestrel lab`: the test bench. Nothing outside this folder and the demo depends on `lab/`.

mod basechain;
mod bench;
mod bench_callers;
mod bench_node;
mod bench_questions;
mod explore;
mod faucet;
mod faults;
mod history;
mod host;
mod merge;
mod model;
mod record;
mod run;

use clap::Subcommand;

use crate::cli::Context;

#[derive(Subcommand)]
pub enum Command {
    /// Play a scenario with real processes, and check every answer
    Run(Box<run::Args>),
    /// Play a scenario in a deterministic simulation, at any size
    Model(model::Args),
    /// Simulate random faults from seeds, and require safety and then progress
    Faults(faults::Args),
    /// Search every state of the vote on small rosters, and check its claims
    Explore(explore::Args),
    /// Check the records of a run on many machines, and write one report
    Merge(merge::Args),
    /// Print all that a run observed, as one JSON object a line
    Record(record::Args),
    /// Get KST and base coin from a simulated chain
    Faucet(faucet::Args),
    /// A lite node of a run, which tells it what to do over standard input
    #[command(hide = true)]
    Node(host::Args),
    /// A provider or a monitor of a run, likewise
    #[command(hide = true, alias = "monitor")]
    Provider(host::Args),
    /// Make the files of a run's world, likewise
    #[command(hide = true)]
    Prepare,
    /// Run one simulated full node and miner, behind Bitcoin Core's RPC
    Basechain(Box<basechain::Args>),
    /// Benchmark the node's own code paths
    #[command(subcommand)]
    Bench(bench::Command),
    /// Replay a long history from a seed, measure it, and compare the ledger with the reference's
    History(history::Args),
    /// The process that `lab history` measures
    #[command(hide = true)]
    Replayer,
}

pub fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    match command {
        Command::Run(args) => run::run(*args, context),
        Command::Model(args) => model::run(args, context),
        Command::Faults(args) => faults::run(args, context),
        Command::Explore(args) => explore::run(args, context),
        Command::Merge(args) => merge::run(args, context),
        Command::Record(args) => record::run(args),
        Command::Faucet(args) => faucet::run(args, context),
        Command::Node(args) | Command::Provider(args) => host::run(args),
        Command::Prepare => kestrel_runner::child::prepare(),
        Command::Bench(command) => bench::run(command, context),
        Command::Basechain(args) => basechain::run(*args),
        Command::History(args) => history::run(args, context),
        Command::Replayer => kestrel_bench::history::replayer(),
    }
}
