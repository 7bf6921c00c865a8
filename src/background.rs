//! `kestrel start`, `stop` and `log`: a lite node that needs no terminal.

use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context as _, bail, ensure};
use kestrel_network::Network;
use kestrel_node::api::StatusReply;
use kestrel_node::folder::{NETWORK_FILE, is_in_use, read_address};
use kestrel_os::file::{self, Readers};
use serde_json::{Value, json};

use crate::cli::{ApiError, Client, Context, Settings, parse};
use crate::server::Server;
use crate::trade::news;

const LOG_FILE: &str = "node.log";
const OLD_LOG_FILE: &str = "node.old.log";
/// A start sets aside a log that is longer than this.
const LOG_BYTES: u64 = 10_000_000;
const SHOWN_LINES: usize = 20;
/// Held during a start or a stop, so that two clicks start one node, and no stop waits for the next node.
const START_LOCK: &str = "start.lock";
/// A first start checks and copies the whole snapshot, perhaps on a slow disk.
const PATIENCE: Duration = Duration::from_secs(300);
const POLL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub struct Args {
    /// The network file, if none came with this program. Other settings go in kestrel.toml in the data folder
    #[arg(long, value_name = "FILE", value_parser = parse::path())]
    network: Option<PathBuf>,
    /// The settings file [default: kestrel.toml in the data folder]
    #[arg(long, env = "KESTREL_CONFIG", value_name = "FILE", value_parser = parse::path())]
    config: Option<PathBuf>,
    /// Make every connection through this SOCKS5 proxy, such as Tor's 127.0.0.1:9050. The settings file keeps it for later starts
    #[arg(long, value_name = "IP:PORT", value_parser = parse::proxy)]
    proxy: Option<SocketAddr>,
}

impl Args {
    /// Only the settings that these flags give.
    fn settings(&self) -> Settings {
        let proxy = self.proxy.map(|proxy| proxy.to_string());
        Settings { config: self.config.clone(), proxy, ..Settings::default() }
    }
}

pub fn start(args: &Args, context: &Context) -> anyhow::Result<()> {
    let folder = context.folder()?;
    if let (None, Err(cause)) = (&args.network, crate::shipped::network_file_for(&folder)) {
        eprintln!("warning: {cause:#}");
    }
    let _turn = take_turn(&folder)
        .with_context(|| format!("cannot use the data folder {}", folder.display()))?;
    let started = !stays_running(&folder)?;
    if !started {
        check_running(args, context, &folder)?;
    } else if let Some(Server(kind)) = Server::of_folder(&folder) {
        bail!("{} is a {kind}'s folder; start that with `kestrel {kind} run`", folder.display());
    }
    if args.proxy.is_some() {
        // A shortcut has no flags, so its next click would otherwise connect directly.
        let given = args.settings();
        let file = given.file(context)?;
        given.save_in(&file).context("cannot keep the proxy for later starts")?;
    }
    if started {
        launch(args, context, &folder)?;
    }
    context.show(&json!({ "started": started }), |_| {
        let state = if started { "now runs in the background" } else { "is running already" };
        format!("The node {state}. `kestrel stop` stops it.")
    })
}

/// Fails if the node that is running is not the one that this start would give.
fn check_running(args: &Args, context: &Context, folder: &Path) -> anyhow::Result<()> {
    if let Some(file) = &args.network {
        ensure!(
            Network::read(file)? == Network::read(&folder.join(NETWORK_FILE))?,
            "the node is running with another network file; run `kestrel stop` first"
        );
    }
    let settings = Settings { config: args.config.clone(), ..Settings::from_environment()? };
    let settings = settings.complete(context)?;
    let status = || context.client()?.get::<StatusReply>("/v1/status", &[]);
    if let Some(wanted) = args.proxy.or(settings.proxy()?) {
        ensure!(
            status()?.proxy == Some(wanted.to_string()),
            "the node is running without the proxy {wanted}; run `kestrel stop` first"
        );
    }
    ensure!(
        settings.metered != Some(true) || status()?.metered,
        "the node is running without the setting `metered`; run `kestrel stop` first"
    );
    Ok(())
}

pub fn stop(context: &Context) -> anyhow::Result<()> {
    let folder = context.folder()?;
    let _turn = is_in_use(&folder).then(|| take_turn(&folder));
    let stopped = is_running(&folder)? || context.api.is_some();
    let (mut undelivered, mut quotes) = (Vec::new(), Vec::new());
    if stopped {
        let client = context.client()?;
        client.get_text("/v1/status", &[])?;
        quotes = news::open_quotes(context);
        // Only a refusal counts, since a node may end before it has replied.
        let reply = client.post::<crate::node::Stopping>("/v1/stop", &json!({}));
        let reply = reply.map(|stopping| undelivered = stopping.undelivered);
        if let Some(refusal) = reply.err().and_then(|error| error.downcast::<ApiError>().ok()) {
            ensure!(
                !refusal.has_code("not_found"),
                "this is a provider, a monitor, an older node or a node of `kestrel demo`, which stops with the demo; use Ctrl-C where it runs, or its service manager"
            );
            bail!(refusal);
        }
        wait_until("stopped", || Ok(!is_in_use(&folder)))?;
    }
    news::stop_warning(&quotes).inspect(|warning| eprintln!("{warning}"));
    let paused = Vec::from_iter(quotes.iter().map(|quote| quote.id));
    let reply = json!({ "stopped": stopped, "undelivered": undelivered, "paused": paused });
    context.show(&reply, |_| match stopped {
        true if !undelivered.is_empty() => format!(
            "The node has stopped, but no provider has confirmed that it has all of {}. That may not be \
             mined, listed or ended until you start the node again.",
            Vec::from_iter(undelivered.iter().map(|id| format!("item {id}"))).join(", ")
        ),
        true => "The node has stopped.".into(),
        false => format!("No node is running in {}.", folder.display()),
    })
}

pub fn show_log(context: &Context) -> anyhow::Result<()> {
    let log = context.folder()?.join(LOG_FILE);
    let file = log.display().to_string();
    let lines = last_lines(&log, 0).with_context(|| {
        format!("cannot read {file}, the log of a node that `kestrel open` or `kestrel start` has started")
    })?;
    context.show(&json!({ "file": file, "lines": lines }), |_| {
        format!("{}\n\nThe whole log is in {file}", lines.join("\n"))
    })
}

fn take_turn(folder: &Path) -> io::Result<Option<File>> {
    kestrel_store::Folder::open(folder)?;
    // A read-only disk must not keep its owner from the wallet. The node has a lock of its own.
    let lock = open_private(&folder.join(START_LOCK)).ok();
    lock.map(|lock| lock.lock().map(|()| lock)).transpose()
}

/// Waits for a node that is starting.
fn is_running(folder: &Path) -> anyhow::Result<bool> {
    wait_until("started", || Ok(!is_in_use(folder) || read_address(folder).is_some()))?;
    Ok(is_in_use(folder))
}

/// Also waits for a node that is stopping. That closes its API before it frees the folder.
fn stays_running(folder: &Path) -> anyhow::Result<bool> {
    let status = || Client::find(folder, None)?.get::<Value>("/v1/status", &[]);
    wait_until("answered or stopped", || {
        Ok(!is_running(folder)? || status().is_ok_and(|status| status["stopping"] != true))
    })?;
    Ok(is_in_use(folder))
}

/// Returns once the node serves its API.
fn launch(args: &Args, context: &Context, folder: &Path) -> anyhow::Result<()> {
    let log = folder.join(LOG_FILE);
    if fs::metadata(&log).is_ok_and(|log| log.len() > LOG_BYTES) {
        let _open_elsewhere = file::rename(&log, &folder.join(OLD_LOG_FILE));
    }
    let (output, log) = match open_private(&log) {
        Ok(output) => (output, log),
        Err(error) => {
            let spare = spare_file(".log")
                .with_context(|| format!("cannot write {}: {error}", log.display()))?;
            eprintln!(
                "warning: cannot write {} ({error}), so the log is in {}",
                log.display(),
                spare.1.display()
            );
            spare
        }
    };
    let earlier_bytes = output.metadata()?.len() as usize;

    let mut command =
        Command::new(std::env::current_exe().context("cannot find this program's file")?);
    command.args(["node", "--data-dir"]).arg(std::path::absolute(folder)?);
    for (flag, file) in [("--network", &args.network), ("--config", &args.config)] {
        if let Some(file) = file {
            command.arg(flag).arg(std::path::absolute(file)?);
        }
    }
    for (flag, address) in [("--api", context.api), ("--proxy", args.proxy)] {
        if let Some(address) = address {
            command.args([flag, &address.to_string()]);
        }
    }
    kestrel_os::secrets::withhold(&mut command);
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(output);
    let mut node = kestrel_os::spawn_detached(&mut command).context("cannot start the node")?;
    wait_until("started", || match node.try_wait()? {
        Some(end) => bail!(
            "the node did not start ({end}):\n{}",
            last_lines(&log, earlier_bytes)?.join("\n")
        ),
        None => Ok(read_address(folder).is_some()),
    })
}

fn wait_until(
    state: &str,
    mut is_reached: impl FnMut() -> anyhow::Result<bool>,
) -> anyhow::Result<()> {
    let start = Instant::now();
    while !is_reached()? {
        ensure!(
            start.elapsed() < PATIENCE,
            "the node has not {state} after {PATIENCE:?}; see `kestrel log`"
        );
        std::thread::sleep(POLL);
    }
    Ok(())
}

/// A new private file among the temporary ones, for when the data folder takes none.
pub fn spare_file(suffix: &str) -> io::Result<(File, PathBuf)> {
    let create = |path: &Path| file::create_new(path, Readers::Owner);
    Ok(tempfile::Builder::new().prefix("kestrel-").suffix(suffix).make(create)?.keep()?)
}

/// Opens a file for appending, and makes it if need be.
fn open_private(path: &Path) -> io::Result<File> {
    match file::create_new(path, Readers::Owner) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        // Windows locks no file that is open only for appending.
        _ => File::options().read(true).append(true).open(path),
    }
}

fn last_lines(log: &Path, skipped_bytes: usize) -> io::Result<Vec<String>> {
    let bytes = fs::read(log)?;
    let text = String::from_utf8_lossy(bytes.get(skipped_bytes..).unwrap_or_default());
    let earlier = text.lines().count().saturating_sub(SHOWN_LINES);
    Ok(text.lines().skip(earlier).map(String::from).collect())
}
