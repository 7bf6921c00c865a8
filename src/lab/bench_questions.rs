//! `kestrel lab bench questions`: a provider's responder under a crowd.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use clap::value_parser;
use kestrel_runner::solo::ProviderSetup;
use kestrel_runner::solo::questions::{self, Stage};

use crate::cli::{Context, table};

#[derive(clap::Args)]
pub struct Args {
    /// Questions a second, for one stage each
    #[arg(long, value_delimiter = ',', default_value = "3333,25000,250000", value_name = "N,...")]
    rates: Vec<NonZeroU32>,
    /// How long each stage is measured
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u64).range(1..=3_600))]
    seconds: u64,
    /// The provider's upload cap
    #[arg(long, default_value = "100")]
    upload_mbit: NonZeroU32,
    /// The provider's program, such as a script that pins it to some cores [default: this one]
    #[arg(long, value_name = "FILE")]
    provider: Option<PathBuf>,
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let binary = std::env::current_exe()?;
    let provider = ProviderSetup {
        binary: args.provider.unwrap_or(binary.clone()),
        upload_mbit: args.upload_mbit.get().into(),
        extra_blocks: 0,
    };
    let stages =
        questions::run(&binary, &provider, &args.rates, Duration::from_secs(args.seconds))?;
    context.show(&stages, |stages| describe(stages))
}

fn describe(stages: &[Stage]) -> String {
    let heading = [
        "questions/s",
        "answered",
        "cookies",
        "bytes each",
        "provider's CPU %",
        "network thread's",
    ];
    let row = |stage: &Stage| {
        let cpu = [stage.provider_cores, stage.network_thread_cores].map(|cores| 100.0 * cores);
        [stage.asked, stage.answered, stage.cookies, stage.answer_bytes, cpu[0], cpu[1]]
            .map(|figure| format!("{figure:.0}"))
    };
    table(std::iter::once(heading.map(String::from)).chain(stages.iter().map(row)))
}
