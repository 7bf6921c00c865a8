//! `kestrel lab model`

use std::time::{Duration, Instant};

use anyhow::Context as _;
use kestrel_model::{Load, Proofs, Settings, Stores};
use kestrel_scenario::{Host, Mode, Options, Timeline};

use super::run::{PlayArgs, conclude};
use crate::cli::Context;

const PROGRESS_EVERY: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    play: PlayArgs,
    /// Whether each node has a real store, or all share one replay [default: own up to 2,000 nodes, if the scenario strikes disks]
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
    #[arg(long, value_parser = host, value_name = "node-N|provider-N|monitor-N")]
    pub trace: Option<Host>,
}

impl EngineArgs {
    pub fn pool(&self) -> anyhow::Result<rayon::ThreadPool> {
        Ok(rayon::ThreadPoolBuilder::new().num_threads(self.threads.unwrap_or(0)).build()?)
    }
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
        Some(("monitor", Ok(index))) => Ok(Host::Monitor(index)),
        Some(("provider", Ok(index))) => Ok(Host::Provider(index)),
        _ => Err("it is like node-7 or provider-0"),
    }
}

/// Starts this program again with glibc's allocator set for a large heap that many threads share:
/// huge pages, whole arenas at a time, and long lists of free chunks in each thread. glibc reads
/// these only at a start. If that fails, or the user has settings of their own, the run goes on.
fn tune_allocator() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        use std::os::unix::process::CommandExt;
        const NAME: &str = "GLIBC_TUNABLES";
        const TUNABLES: &str =
            "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864:glibc.malloc.tcache_count=2000";
        if let (None, Ok(program)) = (std::env::var_os(NAME), std::env::current_exe()) {
            let mut again = std::process::Command::new(program);
            let _error = again.args(std::env::args_os().skip(1)).env(NAME, TUNABLES).exec();
        }
    }
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    tune_allocator();
    let PlayArgs { scenario, out, nodes, seed, size, proofs } = args.play;
    let timeline = Timeline::load(&scenario, Options { mode: Mode::Model, nodes, seed, size })?;
    let unwritable = || format!("cannot write to {}", out.display());
    std::fs::create_dir_all(&out).with_context(unwritable)?;
    let mut settings = Settings::new(&timeline);
    settings.stores = args.stores.unwrap_or(settings.stores);
    settings.proofs = proofs.map_or(settings.proofs, Proofs::switched);
    (settings.trace, settings.progress) = (args.engine.trace, Some(PROGRESS_EVERY));

    let began = Instant::now();
    let outcome = args.engine.pool()?.install(|| kestrel_model::play(&timeline, &settings))?;
    outcome.report.write(&out).with_context(unwritable)?;
    eprintln!(
        "{:.1} million events in {:.1} s, with {:?} stores. Time zero was at {} s.\n\
         A provider sent at most {:.1} copies of a block in its first 30 s.\n\
         Providers sent {:.1} MB of history, and lite nodes {:.1} MB.\n\n{}",
        outcome.events as f64 / 1e6,
        began.elapsed().as_secs_f64(),
        settings.stores,
        outcome.zero_s,
        outcome.early_copies,
        outcome.history_sent.0 as f64 / 1e6,
        outcome.history_sent.1 as f64 / 1e6,
        outcome.breakdown,
    );
    let seconds = outcome.report.duration_s;
    eprint!("{}", market_figures(&outcome.traded));
    eprint!("{}", load_figures("provider", &outcome.provider_loads, seconds));
    if !timeline.monitors.is_empty() {
        eprint!("{}", load_figures("monitor", &outcome.monitor_loads, seconds));
        eprintln!("The monitors signed {} reports.", outcome.monitor_reports);
    }
    conclude(&outcome.report, context)
}

/// The most that the line of any host of this kind carried.
fn load_figures(kind: &str, loads: &[Load], seconds: f64) -> String {
    let mbit = |bytes: fn(&Load) -> u64| loads.iter().map(bytes).max().unwrap_or(0) as f64 * 8e-6;
    format!(
        "A {kind} sent at most {:.1} Mbit/s over the run and {:.1} Mbit in one second, and received {:.1} Mbit/s and {:.1} Mbit.\n",
        mbit(|load| load.sent.bytes) / seconds,
        mbit(|load| load.sent.busiest_second),
        mbit(|load| load.received.bytes) / seconds,
        mbit(|load| load.received.busiest_second),
    )
}

/// How full the traders made the blocks.
fn market_figures(traded: &[usize]) -> String {
    let (Some(least), Some(most)) = (traded.iter().min(), traded.iter().max()) else {
        return String::new();
    };
    let (blocks, all) = (traded.len(), traded.iter().sum::<usize>());
    format!(
        "{blocks} blocks held {all} of the traders' transactions, from {least} to {most} each.\n"
    )
}
