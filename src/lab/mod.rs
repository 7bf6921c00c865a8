//! `kestrel lab`: the test bench. Nothing outside this folder and the demo depends on `lab/`.

mod basechain;

use clap::Subcommand;

use crate::cli::Context;

#[derive(Subcommand)]
pub enum Command {
    /// Run one simulated full node and miner, behind Bitcoin Core's RPC
    Basechain(Box<basechain::Args>),
}

#[allow(unused_variables)]
pub fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    match command {
        Command::Basechain(args) => basechain::run(*args),
    }
}
