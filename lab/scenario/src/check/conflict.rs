//! Promise 3: a node confirms nothing while it cannot settle a conflict.

use super::{
    condition::Condition,
    node::Node,
    roster::Outlook,
    tree::{BlockRef, Tree},
};
use crate::{Lie, Millis, Reply, State};

/// A provider that is told to lie may have signed one more honest statement within this time.
const ONSET_MS: Millis = 1_000;

/// How long a node waits for a provider that it has asked.
const ANSWER_MS: u32 = 1_500;

/// Whether the node holds back its own messages for so long that it can reach no provider anew.
pub(super) fn is_gagged(node: &Condition) -> bool {
    node.lies().iter().any(|lie| matches!(lie, Lie::Silent | Lie::Slow { delay_ms: ANSWER_MS.. }))
}

pub(super) fn check_state(reply: &Reply) -> Result<(), String> {
    match (reply.state, reply.confirmed) {
        (State::Synced, true) | (State::Unsynced | State::Conflict, false) => Ok(()),
        (State::Synced, false) => Err("says that it is synced, and confirms nothing".to_owned()),
        (state, true) => Err(format!("confirms balances in state {state:?}")),
    }
}

/// Judges a node that confirms `shown`.
pub(super) fn check_shown(
    node: &Node,
    shown: BlockRef,
    outlook: &Outlook,
    tree: &Tree,
) -> Result<(), String> {
    let (block, height) = (&tree[shown], tree[shown].height);
    if outlook.unsettled_since.is_some_and(|s| block.published > s.max(node.moved) + ONSET_MS) {
        return Err(format!("confirms block {height}, where no provider signed its ledger hash"));
    }
    if let Some(invalid) = block.tainted_by.map(|invalid| &tree[invalid]) {
        // A node takes what it has heard along when it changes sides.
        let backed = outlook.invalid_backed_until.max(node.left_backers) >= Some(invalid.published);
        // The only provider that a gagged node still hears may be a backer.
        let at_their_mercy =
            node.gagged_until.min(outlook.any_backer_until) >= Some(invalid.published);
        if !invalid.overpowering && !backed && !at_their_mercy {
            return Err(format!("confirms block {height} on the invalid block {}", invalid.hash));
        }
    }
    Ok(())
}
