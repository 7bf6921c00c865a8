//! `kestrel lab history`

use std::path::PathBuf;
use std::process::Command;

use anyhow::Context as _;
use kestrel_bench::Shape;
use kestrel_bench::history::{self, Report};
use kestrel_traffic::Load;

use crate::cli::Context;

#[derive(clap::Args)]
pub struct Args {
    /// An empty or new folder for the node's files
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Blocks to catch up on, after those that grow the ledger; rounded up to end just before a snapshot
    #[arg(long, default_value_t = 1_000_000)]
    blocks: u32,
    /// Blocks to follow after the restart
    #[arg(long, default_value_t = 300)]
    follow: u32,
    /// mean, full, or TRANSFERS+OTHERS
    #[arg(long, default_value = "mean")]
    load: Load,
    /// Live outputs in the ledger
    #[arg(long, default_value_t = 2_000_000)]
    outputs: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let Args { out, blocks, follow, load, outputs, seed } = args;
    let mut replayer =
        Command::new(std::env::current_exe().context("cannot find this program's file")?);
    replayer.args(["lab", "replayer"]);
    let shape = Shape { seed, live_outputs: outputs, blocks, load };
    context.show(&history::run(&shape, follow, out, replayer)?, Report::to_string)
}
