//! `kestrel demo`

use std::time::Duration;

use anyhow::Context as _;

#[derive(clap::Args)]
pub struct Args {
    /// End after this long, or when the tour is over if that is later [default: run until Ctrl-C]
    #[arg(long = "for", value_name = "SECONDS")]
    seconds: Option<u64>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let binary = std::env::current_exe().context("cannot find this program's file")?;
    kestrel_runner::demo::run(binary, args.seconds.map(Duration::from_secs))
}
