//! Promise 3: a node confirms nothing while it cannot settle a conflict.

use super::{
    condition::Condition,
    freshness::SILENCE_MS,
    node::Node,
    roster::{Outlook, Roster},
    tree::{BlockRef, Tree},
};
use crate::{Lie, Millis, Reply, State};

/// A provider that is told to lie may have signed one more honest statement within this time.
pub(super) const ONSET_MS: Millis = 1_000;

/// A node that holds back its messages for this long gets no answer within a round.
const ANSWER_MS: u32 = 7_000;
/// A node that gets its voice back may still decide without the others for this long.
const UNGAGGED_MS: Millis = 1_500;

/// Whether the node holds back its own messages for so long that it can reach no provider anew.
pub(super) fn is_gagged(node: &Condition) -> bool {
    let gags = |lie: &Lie| matches!(lie, Lie::Silent | Lie::Slow { delay_ms: ANSWER_MS.. });
    node.lies().iter().any(|lie| gags(lie) && node.tells_everyone(*lie))
}

/// Whether all that the node hears may be a backer, over a connection from before it was gagged.
pub(super) fn may_hear_only_backers(node: &Node, outlook: &Outlook, now: Millis) -> bool {
    outlook.has_backer && was_gagged_within(node, UNGAGGED_MS, now)
}

fn was_gagged_within(node: &Node, span: Millis, now: Millis) -> bool {
    node.gagged_until.is_some_and(|until| now <= until.saturating_add(span))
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
    now: Millis,
    roster: &Roster,
    tree: &Tree,
) -> Result<(), String> {
    let outlook = roster.outlook(node.condition.side);
    let (block, height) = (&tree[shown], tree[shown].height);
    if outlook.unsettled_since.is_some_and(|s| block.published > s.max(node.moved) + ONSET_MS) {
        return Err(format!("confirms block {height}, where no provider signed its ledger hash"));
    }
    if let Some(invalid) = block.tainted_by.map(|invalid| &tree[invalid]) {
        // A node takes what it has heard along when it changes sides.
        let backed = outlook.invalid_backed_until.max(node.left_backers);
        let backed = backed >= Some(invalid.published);
        let was_gagged =
            node.shown_gagged == Some(shown) && was_gagged_within(node, SILENCE_MS, now);
        if !invalid.unrivalled && !backed && !was_gagged {
            return Err(format!("confirms block {height} on the invalid block {}", invalid.hash));
        }
    }
    Ok(())
}
