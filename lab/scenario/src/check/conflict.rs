//! Promise 3: a node confirms nothing while it cannot settle a conflict.

use super::{
    node::Node,
    roster::Outlook,
    tree::{BlockRef, Tree},
};
use crate::{Millis, Reply, State};

/// A provider that is told to lie may have signed one more honest statement within this time.
const ONSET_MS: Millis = 1_000;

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
        if !invalid.overpowering && !backed {
            return Err(format!("confirms block {height} on the invalid block {}", invalid.hash));
        }
    }
    Ok(())
}
