//! What the checker remembers about one node.

use super::{
    books::Orders,
    condition::{Condition, Power},
    history::Swaps,
    meter::Metered,
    receipts::Receipts,
    recovery::Snapshots,
    tree::BlockRef,
};
use crate::{Counters, EventId, Millis, NodeSpec, Start, State};

/// A wait until ready. It ends with a right, confirmed reply at a block with this much work.
pub(super) struct Wait {
    pub event: EventId,
    pub since: Millis,
    pub work: u128,
    /// Whether the wait for the tokens alone is still being timed.
    pub times_tokens: bool,
}

pub(super) struct Node {
    can_be_called: bool,
    pub condition: Condition,
    /// When its condition last changed, when it last changed sides, and when it last started.
    pub changed: Millis,
    pub moved: Millis,
    pub started: Millis,
    /// When a lie last stopped holding back its own calls.
    pub unmuted: Millis,
    /// The last moment at which a lie of its own kept it from asking any provider in time.
    pub gagged_until: Option<Millis>,
    /// The shown block, if it came while the node was gagged and had a backer of invalid blocks.
    pub shown_gagged: Option<BlockRef>,
    /// The last moment at which invalid blocks had their backing on a side that it has left
    /// since it started.
    pub left_backers: Option<Millis>,
    /// When it last started, or woke from a freeze long enough for it to notice.
    pub returned: Millis,
    /// The most that its wall clock has been set back. A block may look that much younger to it.
    pub slowest_clock: Millis,

    /// Its last answer since it started or woke.
    pub state: Option<State>,
    /// The block that it last confirmed, and since when.
    pub shown: Option<BlockRef>,
    pub shown_since: Millis,
    /// `None` while its last answer was confirmed.
    pub unready_since: Option<Millis>,
    /// Whether it has confirmed a block since it started or woke.
    pub caught_up: bool,
    pub waits: Vec<Wait>,
    pub metered: Metered,

    /// A state that the scenario requires of its next reply.
    pub expected: Option<State>,
    /// When it signed a swap although its last reply was not confirmed.
    pub signed_unready: Option<Millis>,
    pub snapshots: Snapshots,
    /// False once a step has replaced them. Its wallet then owes nothing that it once said, and is
    /// held to the reference alone.
    pub has_own_wallet_files: bool,
    pub swaps: Swaps,
    pub orders: Orders,
    pub receipts: Receipts,

    /// Its counters at time zero, and the latest.
    pub first_counters: Counters,
    pub counters: Counters,
    /// Whether it has run untouched since before time zero.
    pub steady: bool,
}

impl Node {
    pub fn new(spec: &NodeSpec) -> Self {
        let following = spec.start == Start::Following;
        Node {
            can_be_called: spec.router().lets_callers_in(),
            condition: Condition::new(if following { Power::On } else { Power::Off }),
            changed: 0,
            moved: 0,
            started: 0,
            unmuted: 0,
            gagged_until: None,
            shown_gagged: None,
            left_backers: None,
            returned: 0,
            slowest_clock: 0,
            state: None,
            shown: None,
            shown_since: 0,
            unready_since: Some(0),
            caught_up: false,
            waits: Vec::new(),
            metered: Metered::new(spec.home),
            expected: None,
            signed_unready: None,
            snapshots: Snapshots::default(),
            has_own_wallet_files: true,
            swaps: Swaps::default(),
            orders: Orders::default(),
            receipts: Receipts::default(),
            first_counters: Counters::default(),
            counters: Counters::default(),
            steady: following,
        }
    }

    /// Only a relay does, and statements are kept in memory alone.
    pub fn may_pass_on_statements(&self) -> bool {
        self.can_be_called && self.condition.power != Power::Off
    }

    /// Whether its speed is measured. A lying peer's is not: its peers may rightly shun it.
    pub fn is_measured(&self) -> bool {
        self.condition.power == Power::On && self.condition.lying.is_none()
    }

    /// Whether it has confirmed nothing since a start or a wake whose own event is timing it.
    pub fn is_waking(&self) -> bool {
        let is_for_return = |wait: &Wait| Some(wait.event) == self.metered.returned_for;
        !self.caught_up && self.waits.iter().any(is_for_return)
    }

    /// The block that it confirms now.
    pub fn confirmed(&self) -> Option<BlockRef> {
        self.shown.filter(|_| self.unready_since.is_none())
    }

    /// Whether it counts towards availability, and whether it is available.
    pub fn presence(&self) -> (u64, u64) {
        let following = self.is_measured() && self.caught_up;
        (following.into(), (following && self.unready_since.is_none()).into())
    }
}
