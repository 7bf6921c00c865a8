//! `kestrel clock accept`: the cure for a fast clock that its owner can't set.

use std::time::Duration;

use anyhow::ensure;
use indicatif::HumanDuration;
use kestrel_node::api::{AcceptedClock, StatusReply};
use kestrel_protocol::Reason;
use serde_json::json;

use crate::cli::Context;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Judge the age of blocks by the providers' time, until this computer's clock is set
    ///
    /// Use it only if this computer's clock is wrong. If it is right, the providers that the node hears are stale.
    Accept,
}

pub fn run(Command::Accept: Command, context: &Context) -> anyhow::Result<()> {
    let client = context.client()?;
    let reply = client.post("/v1/clock/accept", &json!({}))?;
    let status: StatusReply = client.get("/v1/status", &[])?;
    ensure!(
        status.condition.code != Reason::Clock,
        "{}, but the providers' clocks differ, and the newest block is still old by the latest of them: set this computer's clock",
        offset_line(status.clock_offset_s)
    );
    context.show(&reply, |AcceptedClock { clock_offset_s, .. }| {
        format!("Accepted: {}.", offset_line(*clock_offset_s))
    })
}

pub fn offset_line(offset_s: u64) -> String {
    format!(
        "the node takes this computer's clock to be {} fast, until that clock is set",
        HumanDuration(Duration::from_secs(offset_s))
    )
}
