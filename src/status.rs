//! `kestrel status`: the node's state, and with `--wait` its progress until it is synced.

use std::time::{Duration, Instant};

use anyhow::bail;
use kestrel_node::api::StatusReply;
use kestrel_protocol::State;

use crate::cli::{BLOCKS_BAR, Context, progress_bar};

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
    let first = status.block.height;
    let bar = progress_bar(0, BLOCKS_BAR);
    while status.condition.state != State::Synced && started.elapsed() < timeout {
        bar.set_message(status.condition.reason.clone());
        bar.set_length(status.target.height.saturating_sub(first).into());
        bar.set_position(status.block.height.saturating_sub(first).into());
        status =
            client.get("/v1/status", &[("after", &status.condition.cursor), ("wait", POLL_S)])?;
    }
    Ok(status)
}

fn describe(StatusReply { condition, block, target, relaying, reach, .. }: &StatusReply) -> String {
    let label = if condition.state == State::Synced { "block" } else { "last verified block" };
    let behind = match target.height.saturating_sub(block.height) {
        0 => String::new(),
        blocks => format!(", {blocks} behind the best header"),
    };
    let relaying = if *relaying { "\nrelaying to other nodes" } else { "" };
    format!("{condition}\n{label} {} ({}){behind}\n{reach}{relaying}", block.height, block.hash)
}
