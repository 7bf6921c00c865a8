//! `kestrel status`: the node's state, and with `--wait` its progress until it is synced.

use std::time::{Duration, Instant};

use anyhow::bail;
use indicatif::HumanDuration;
use kestrel_node::api::{Progress, StatusReply, Update};
use kestrel_protocol::State;

use crate::cli::{Context, print, progress_bar, uncertified_line, waiting_line};
use crate::clock::offset_line;

const BAR: &str = "{spinner} {msg}\n{wide_bar} {prefix}";
/// How often the progress bar moves. A change of state ends a poll at once.
const POLL_S: &str = "0.25";
/// A node that was started just before this command gets this long to come up.
const START_PATIENCE: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_millis(25);

#[derive(clap::Args)]
pub struct Args {
    /// Show progress until the node is synced
    #[arg(long)]
    wait: bool,
    /// Fail if it is not synced after this long
    #[arg(long, requires = "wait", value_name = "SECONDS")]
    timeout: Option<u32>,
}

pub fn run(args: Args, context: &Context) -> anyhow::Result<()> {
    let timeout = args.timeout.map_or(Duration::MAX, |seconds| Duration::from_secs(seconds.into()));
    let status = if args.wait {
        wait(context, timeout)?
    } else {
        context.client()?.get("/v1/status", &[])?
    };
    context.show(&status, describe)?;
    if !context.json {
        crate::trade::news::status_lines(context).iter().try_for_each(|line| print(line))?;
    }
    if args.wait && status.condition.state != State::Synced {
        bail!("the node is not synced after {} s", timeout.as_secs());
    }
    Ok(())
}

fn wait(context: &Context, timeout: Duration) -> anyhow::Result<StatusReply> {
    let started = Instant::now();
    let (client, mut status) = loop {
        match context
            .client()
            .and_then(|client| client.get::<StatusReply>("/v1/status", &[]).map(|it| (client, it)))
        {
            Err(_) if started.elapsed() < START_PATIENCE.min(timeout) => std::thread::sleep(RETRY),
            result => break result?,
        }
    };
    let bar = progress_bar(1, BAR);
    while status.condition.state != State::Synced && started.elapsed() < timeout {
        bar.set_message(status.condition.reason.clone());
        bar.set_prefix(status.catch_up.map(remainder).unwrap_or_default());
        if let Some(Progress { from, height, goal, .. }) = status.catch_up {
            bar.set_length(goal.saturating_sub(from).into());
            bar.set_position(height.saturating_sub(from).into());
        }
        status =
            client.get("/v1/status", &[("after", &status.condition.cursor), ("wait", POLL_S)])?;
    }
    Ok(status)
}

fn remainder(Progress { height, goal, seconds_left, .. }: Progress) -> String {
    let time = |seconds| format!(", about {} left", HumanDuration(Duration::from_secs(seconds)));
    format!("block {height} of {goal}{}", seconds_left.map(time).unwrap_or_default())
}

fn describe(status: &StatusReply) -> String {
    let StatusReply { condition, block, target, catch_up, relaying, reach, .. } = status;
    let label = if condition.state == State::Synced { "block" } else { "last verified block" };
    let behind = match (catch_up, target.height.saturating_sub(block.height)) {
        (Some(progress), _) => format!("\ncatching up: {}", remainder(*progress)),
        (None, 0) => String::new(),
        (None, blocks) => format!(", {blocks} behind the best header"),
    };
    let uncertified = match condition.state {
        State::Synced => uncertified_line((*block).into(), status.certified.map(Into::into)),
        _ => String::new(),
    };
    let offset = (status.clock_offset_s > 0).then(|| offset_line(status.clock_offset_s) + "\n");
    let offset = offset.unwrap_or_default();
    let waiting = waiting_line(&status.waiting_for);
    let relaying = if *relaying { "\nrelaying to other nodes" } else { "" };
    let [received, sent] =
        [status.traffic.received_bytes, status.traffic.sent_bytes].map(|bytes| bytes as f64 / 1e6);
    let metered = if status.metered { ", on a metered line" } else { "" };
    let proxy = status.proxy.as_ref().map(|it| format!(", through the proxy {it}"));
    let proxy = proxy.unwrap_or_default();
    let traffic = format!("today: {received:.1} MB received, {sent:.1} MB sent{metered}{proxy}");
    let warning = status.release_warning.as_ref().map(|it| format!("\nwarning: {it}"));
    let warning = warning.unwrap_or_default();
    let update = status.update.as_ref().map(update_lines).unwrap_or_default();
    format!(
        "{condition}\n{label} {} ({}){behind}{uncertified}{waiting}\n{offset}{reach}{relaying}\n{traffic}{warning}{update}",
        block.height, block.hash
    )
}

fn update_lines(Update { version, installed, text }: &Update) -> String {
    let quote = if text.is_empty() { "" } else { "\nthe maintainer says: " };
    format!(
        "\nrelease {version} is out, and this node has {installed}; \
         check your download with `kestrel release verify FILE`{quote}{text}"
    )
}
