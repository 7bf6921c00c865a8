//! `kestrel lab basechain`: one simulated full node and miner.

use std::io::Read;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::Context as _;
use kestrel_basechain::{Config, Credentials, Mining, Peer, Process};
use kestrel_traffic::{FAUCETS, History, Load};

#[derive(clap::Args)]
pub struct Args {
    /// The chain's history as JSON, the same for all its nodes [default: a small one that ends now]
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// The RPC's address; port 0 takes any free one
    #[arg(long, default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    /// This node's number, different for each node of a chain
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..i64::from(FAUCETS)))]
    index: u32,
    /// A node to hear blocks and transactions from; may be repeated
    #[arg(long, value_name = "ADDRESS", requires = "history")]
    peer: Vec<SocketAddr>,
    /// How long they take to arrive
    #[arg(long, default_value_t = 0)]
    delay_ms: u64,
    /// This node's share of all hash power
    #[arg(long, default_value_t = 1.0)]
    share: f64,
    /// The mean time between blocks of all miners together
    #[arg(long, default_value_t = 63_000)]
    interval_ms: u64,
    /// The traffic in each block: empty, mean, full, odd, or TRANSFERS+OTHERS
    #[arg(long, default_value = "mean")]
    load: Load,
    /// Mine only when told to
    #[arg(long)]
    paused: bool,
    /// Be a liar's node, which follows forged blocks
    #[arg(long)]
    accept_invalid: bool,
    /// Forge blocks too
    #[arg(long, requires = "accept_invalid")]
    mine_invalid: bool,
    /// The RPC's user name, the same for all nodes of a chain
    #[arg(long, default_value = "lab")]
    rpc_user: String,
    /// The RPC's password, the same for all nodes of a chain
    #[arg(long, default_value = "lab")]
    rpc_password: String,
    /// Also accept random credentials, written to this file
    #[arg(long, value_name = "FILE")]
    cookie_file: Option<PathBuf>,
    /// Seconds to add to the system's clock
    #[arg(long, default_value_t = 0, allow_negative_numbers = true)]
    clock_offset_s: i64,
    /// End when standard input closes, as it does when the parent process dies
    #[arg(long)]
    watch_stdin: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let history = match &args.history {
        Some(path) => {
            read_history(path).with_context(|| format!("cannot read {}", path.display()))?
        }
        None => small_history(args.clock_offset_s)?,
    };
    let process = Process::start(Config {
        history,
        index: args.index,
        listen: args.listen,
        credentials: Credentials { user: args.rpc_user, password: args.rpc_password },
        cookie_file: args.cookie_file,
        accept_invalid: args.accept_invalid,
        clock_offset_s: args.clock_offset_s,
        mining: Mining {
            share: if args.paused { 0.0 } else { args.share },
            interval_ms: args.interval_ms,
            load: args.load,
            invalid: args.mine_invalid,
        },
        peers: args.peer.iter().map(|&address| Peer { address, delay_ms: args.delay_ms }).collect(),
    })
    .with_context(|| format!("cannot start a full node on {}", args.listen))?;
    println!("{}", serde_json::json!({"rpc": process.address()}));
    if args.watch_stdin {
        std::io::stdin().read_to_end(&mut Vec::new())?;
        // Freeing millions of outputs one by one would only delay the exit.
        std::process::exit(0);
    }
    loop {
        std::thread::park();
    }
}

fn read_history(path: &std::path::Path) -> anyhow::Result<History> {
    Ok(serde_json::from_str(&kestrel_os::text::read(path)?)?)
}

fn small_history(clock_offset_s: i64) -> anyhow::Result<History> {
    let now = SystemTime::UNIX_EPOCH.elapsed()?.as_secs().saturating_add_signed(clock_offset_s);
    Ok(History::new(0, 10_000, now.try_into()?))
}
