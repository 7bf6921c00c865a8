//! Promise 2: with an honest provider a node keeps up, and without one it says so.

use super::{
    node::Node,
    roster::Outlook,
    tree::{BlockRef, Tree},
};
use crate::{Millis, Timeline, millis};

/// How long news of a block may take to reach a node from an honest provider.
pub(super) const NEWS_MS: Millis = 20_000;
/// A node is unsynced after 19 s without word from any provider. The rest allows for a slow reply.
const OUT_OF_TOUCH_MS: Millis = 29_000;
/// A provider's last word counts for 45 s. The rest allows for a heartbeat
/// that was on its way and for a slow reply.
pub(super) const SILENCE_MS: Millis = 55_000;
/// A node is unsynced when no block has come for this many intervals.
const QUIET_INTERVALS: u64 = 13;
/// What a node allows for the clock of a block's miner.
const MINER_CLOCK_MS: Millis = 60_000;
/// A node notices that it was frozen, if that lasted this long.
pub(super) const NOTICED_FREEZE_MS: Millis = 5_000;

/// How long a chain may be quiet before nodes must take their providers for frozen.
pub(super) fn quiet_limit(timeline: &Timeline) -> Millis {
    QUIET_INTERVALS * u64::from(timeline.world.block_interval_s) * 1000
}

/// Fails if the node has been cut off for too long to call itself synced or sign a swap.
pub(super) fn check_contact(node: &Node, outlook: &Outlook, at: Millis) -> Result<(), String> {
    let alone = outlook.deserted_since.map_or(0, |since| at.saturating_sub(since.max(node.moved)));
    if alone > OUT_OF_TOUCH_MS {
        return Err(format!("acts as synced after {} s with no provider", alone / 1000));
    }
    Ok(())
}

/// Judges a node that confirms `shown` at time `at`.
pub(super) fn check_shown(
    node: &Node,
    shown: BlockRef,
    at: Millis,
    outlook: &Outlook,
    tree: &Tree,
    timeline: &Timeline,
) -> Result<(), String> {
    check_contact(node, outlook, at)?;
    let height = tree[shown].height;
    let unchanged = at.saturating_sub(node.shown_since);
    if unchanged > quiet_limit(timeline) + SILENCE_MS {
        return Err(format!("is still synced at block {height} after {} s", unchanged / 1000));
    }
    let age = at.saturating_sub(tree[shown].published);
    if age.saturating_sub(node.slowest_clock) > quiet_limit(timeline) + MINER_CLOCK_MS + SILENCE_MS
    {
        return Err(format!("is synced at block {height}, which is {} s old", age / 1000));
    }

    // A provider that has just come back, or a node that has just moved or got its voice back, has
    // to find its peers.
    let settled = |since: Option<Millis>| {
        since
            .map(|since| since.max(node.moved).max(node.unmuted))
            .is_some_and(|s| s == 0 || s + SILENCE_MS <= at)
    };
    let since = if settled(outlook.honest_since) {
        at.saturating_sub(NEWS_MS).max(node.returned)
    } else if settled(outlook.informed_since) {
        at.saturating_sub(SILENCE_MS)
    } else {
        return Ok(());
    };
    if tree.is_recent(shown, since) {
        return Ok(());
    }
    Err(format!(
        "is synced at block {height} {}, over 2 blocks from the best chain since {:.3} s",
        tree[shown].hash,
        since as f64 / 1000.0
    ))
}

/// Fails if a sound node has had an honest provider for the whole give-up time, with no good
/// reason to refuse since `excused`, and is still not synced.
pub(super) fn check_progress(
    node: &Node,
    at: Millis,
    outlook: &Outlook,
    excused: Millis,
    timeline: &Timeline,
) -> Result<(), String> {
    let (Some(honest), Some(unready)) = (outlook.honest_since, node.unready_since) else {
        return Ok(());
    };
    let waited = at.saturating_sub(honest.max(unready).max(node.changed).max(excused));
    if node.condition.is_sound() && waited >= millis(timeline.run.give_up_s) {
        return Err(format!("is not synced after {} s with an honest provider", waited / 1000));
    }
    Ok(())
}
