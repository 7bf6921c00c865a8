//! `kestrel lab`: the test bench. Nothing outside this folder and the demo depends on `lab/`.

mod basechain;
mod history;

use clap::Subcommand;

use crate::cli::Context;

#[derive(Subcommand)]
pub enum Command {
    /// Run one simulated full node and miner, behind Bitcoin Core's RPC
    Basechain(Box<basechain::Args>),
    /// Replay a long history from a seed, measure it, and compare the ledger with the reference's
    History(history::Args),
}

#[allow(unused_variables)]
pub fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    match command {
        Command::Basechain(args) => basechain::run(*args),
        Command::History(args) => history::run(args, context),
    }
}
