//! `kestrel lab node` and `kestrel lab provider`

use crate::cli::log::{self, LogFormat};

#[derive(clap::Args)]
pub struct Args {
    /// How much to log. A run passes its environment on
    #[arg(long, env = "KESTREL_LOG", default_value = "warn", value_name = "LEVEL")]
    log: String,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    log::start(log::level(Some(&args.log))?, LogFormat::Text);
    kestrel_runner::child::run()
}
