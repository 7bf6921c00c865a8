//! `kestrel lab run`

use std::path::PathBuf;

use anyhow::{Context as _, ensure};
use kestrel_runner::Machines;
use kestrel_runner::play::{Plan, Spread};
use kestrel_scenario::{Report, Size};

use crate::cli::{Context, print};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    play: PlayArgs,
    /// The build of kestrel to drive [default: this one]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Where to put the data folders [default: DIR/work]
    #[arg(long, value_name = "DIR")]
    work: Option<PathBuf>,
    /// Leave the data folders in place at the end
    #[arg(long)]
    keep: bool,
    /// Where prepared worlds are kept [default: kestrel-worlds beside this program]
    #[arg(long, value_name = "DIR", env = "KESTREL_WORLDS")]
    worlds: Option<PathBuf>,
    /// Only prepare the world, and print its folder
    #[arg(long)]
    prepare_only: bool,
    /// Add no delay to the lines, because the real network has it
    #[arg(long)]
    real_delay: bool,
    #[command(flatten)]
    spread: SpreadArgs,
}

/// What real runs and the model both take.
#[derive(clap::Args)]
pub struct PlayArgs {
    /// The scenario file
    pub scenario: PathBuf,
    /// Where to write report.json, and a real run's record and logs
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// How many lite nodes [default: the scenario's real_nodes, or in the model its full size]
    #[arg(long, value_name = "N")]
    pub nodes: Option<u32>,
    /// Decides the traffic and who suffers each fault
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Which of the scenario's two sizes of world and timing [default: by the number of nodes]
    #[arg(long, value_parser = size, value_name = "full|small")]
    pub size: Option<Size>,
    /// Whether providers make run proofs and nodes take them [default: on, but in a real run only for a short absence in the home world]
    #[arg(long, value_parser = clap::builder::BoolishValueParser::new(), value_name = "on|off")]
    pub proofs: Option<bool>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "On many machines")]
struct SpreadArgs {
    /// Every machine, as NAME or NAME:FIRST_PORT, in the same order for all [first port: 7000]
    #[arg(long, value_delimiter = ',', requires_all = ["index", "start_at"])]
    hosts: Vec<String>,
    /// This machine's place in the list, from 0
    #[arg(long, requires = "hosts")]
    index: Option<usize>,
    /// Time zero, the same for all
    #[arg(long, requires = "hosts", value_name = "UNIX_SECONDS", value_parser = clap::value_parser!(u32))]
    start_at: Option<u32>,
    /// The first this many machines share the base chain, the providers and the monitors
    #[arg(long, requires = "hosts", default_value_t = 1, value_name = "N")]
    servers: usize,
    /// The next this many machines each play a twentieth of another's nodes, as a timed sample
    #[arg(long, requires = "hosts", default_value_t = 0, value_name = "N")]
    sample: usize,
    /// How long to go on after the timeline's end [default: the scenario's give_up_s]
    #[arg(long, requires = "hosts", value_name = "SECONDS")]
    wait: Option<u32>,
    /// Carry on from the data folders that a power loss left
    #[arg(long, requires = "hosts")]
    rejoin: bool,
    /// Share the traders out like other nodes; machine 0 then calls their wallets over the network
    #[arg(long, requires = "hosts")]
    remote_traders: bool,
}

fn size(text: &str) -> Result<Size, &'static str> {
    serde_json::from_value(text.to_lowercase().into()).map_err(|_| "it is full or small")
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let own = std::env::current_exe().context("cannot find this program's file")?;
    let SpreadArgs { hosts, index, start_at, servers, sample, wait, rejoin, remote_traders } =
        args.spread;
    let hosts = hosts.iter().map(|host| host.trim().to_owned()).collect();
    let spread = index.zip(start_at).map(|(index, start_at)| Spread {
        machines: Machines { hosts, servers, sample },
        index,
        start_at: start_at.into(),
        wait_s: wait.map(f64::from),
        rejoin,
        remote_traders,
    });
    let plan = Plan {
        scenario: args.play.scenario,
        nodes: args.play.nodes,
        seed: args.play.seed,
        size: args.play.size,
        proofs: args.play.proofs,
        cache: args.worlds.unwrap_or_else(|| own.with_file_name("kestrel-worlds")),
        binary: std::path::absolute(args.binary.unwrap_or(own))?,
        work: args.work.unwrap_or_else(|| args.play.out.join("work")),
        out: args.play.out,
        keep_work: args.keep,
        simulate_delay: !args.real_delay,
        spread,
    };
    if args.prepare_only {
        return print(&plan.prepare()?.display().to_string());
    }
    match plan.run()? {
        Some(report) => conclude(&report, context),
        None => print("This machine's record is written. `kestrel lab merge` checks them all."),
    }
}

/// Prints a report, and fails unless every promise held.
pub fn conclude(report: &Report, context: &Context) -> anyhow::Result<()> {
    context.show(report, Report::to_string)?;
    ensure!(report.passed(), "a promise was broken");
    Ok(())
}
