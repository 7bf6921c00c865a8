//! `kestrel lab merge`

use std::ops::RangeInclusive;
use std::path::PathBuf;

use kestrel_runner::{OutsideFaults, OutsidePartition, merge, parse_machines};

use crate::cli::Context;

#[derive(clap::Args)]
pub struct Args {
    /// The scenario file that the machines played
    scenario: PathBuf,
    /// Records, or folders to search for them
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// Where to write report.json
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Take a record that ends early for a machine that lost power or was destroyed then
    #[arg(long)]
    power_loss: bool,
    /// These machines were cut off from the rest between these seconds, as in 4-7@30-75
    #[arg(long, value_name = "MACHINES@SECONDS")]
    partition: Vec<OutsidePartition>,
    /// Check the other nodes although some machines left no record; the run still fails
    #[arg(long)]
    partial: bool,
    /// Also give the waits of the nodes on these machines, as in 18-21
    #[arg(long, value_name = "MACHINES", value_parser = parse_machines)]
    sample: Option<RangeInclusive<u32>>,
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let outside = OutsideFaults {
        power_loss: args.power_loss,
        partitions: args.partition,
        partial: args.partial,
    };
    let merged = merge(&args.scenario, &args.records, &outside, args.sample, &args.out)?;
    merged.sample.iter().for_each(|(event, waits)| eprintln!("the sample's wait {event}: {waits}"));
    super::run::conclude(&merged.report, context)
}
