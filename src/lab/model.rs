//! `kestrel lab model`

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context as _, ensure};
use kestrel_model::{Settings, Stores};
use kestrel_scenario::{Host, Mode, Options, Report, Size, Timeline};

use crate::cli::Context;

const PROGRESS_EVERY: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// The scenario file
    scenario: PathBuf,
    /// Where to write report.json
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// How many lite nodes [default: the scenario's full size]
    #[arg(long, value_name = "N")]
    nodes: Option<u32>,
    /// Decides the traffic and who suffers each fault
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Which of the scenario's two sizes of world and timing [default: by the number of nodes]
    #[arg(long, value_parser = size, value_name = "full|small")]
    size: Option<Size>,
    /// Whether each node has a real store, or all share one replay [default: by the number of nodes]
    #[arg(long, value_parser = stores, value_name = "own|shared")]
    stores: Option<Stores>,
    #[command(flatten)]
    engine: EngineArgs,
}

#[derive(clap::Args)]
pub struct EngineArgs {
    /// How many threads. The result is the same on any number [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<usize>,
    /// Print one host's inputs and outputs
    #[arg(long, value_parser = host, value_name = "node-N|provider-N")]
    pub trace: Option<Host>,
}

impl EngineArgs {
    pub fn pool(&self) -> anyhow::Result<rayon::ThreadPool> {
        Ok(rayon::ThreadPoolBuilder::new().num_threads(self.threads.unwrap_or(0)).build()?)
    }
}

fn size(text: &str) -> Result<Size, &'static str> {
    serde_json::from_value(text.to_lowercase().into()).map_err(|_| "it is full or small")
}

fn stores(text: &str) -> Result<Stores, &'static str> {
    match text.trim().to_lowercase().as_str() {
        "own" => Ok(Stores::Own),
        "shared" => Ok(Stores::Shared),
        _ => Err("it is own or shared"),
    }
}

fn host(text: &str) -> Result<Host, &'static str> {
    let text = text.trim().to_lowercase();
    match text.split_once(['-', ' ']).map(|(kind, index)| (kind, index.parse())) {
        Some(("node", Ok(index))) => Ok(Host::Node(index)),
        Some(("provider", Ok(index))) => Ok(Host::Provider(index)),
        _ => Err("it is like node-7 or provider-0"),
    }
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let options = Options { mode: Mode::Model, nodes: args.nodes, seed: args.seed, size: args.size };
    let timeline = Timeline::load(&args.scenario, options)?;
    let unwritable = || format!("cannot write to {}", args.out.display());
    std::fs::create_dir_all(&args.out).with_context(unwritable)?;
    let mut settings = Settings::new(&timeline);
    settings.stores = args.stores.unwrap_or(settings.stores);
    (settings.trace, settings.progress) = (args.engine.trace, Some(PROGRESS_EVERY));

    let began = Instant::now();
    let outcome = args.engine.pool()?.install(|| kestrel_model::play(&timeline, &settings))?;
    outcome.report.write(&args.out).with_context(unwritable)?;
    eprintln!(
        "{:.1} million events in {:.1} s, with {:?} stores. Time zero was at {} s.\n\n{}",
        outcome.events as f64 / 1e6,
        began.elapsed().as_secs_f64(),
        settings.stores,
        outcome.zero_s,
        outcome.breakdown,
    );
    context.show(&outcome.report, Report::to_string)?;
    ensure!(outcome.report.passed(), "a promise was broken");
    Ok(())
}
