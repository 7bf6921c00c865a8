//! What the search is told of the node and its providers.

use std::time::Duration;

use kestrel_index::Root;
use kestrel_poll::Presence;

use crate::{ProviderKey, Subject};

/// What the driver knows of the node, at one instant.
#[derive(Clone)]
pub struct Situation {
    /// Elapsed time, like every time here.
    pub now: Duration,
    /// How much of that time the node's own line has been full.
    pub full_line_time: Duration,
    /// When a client last asked about the wallet.
    pub attended_at: Duration,
    /// When the node last started, woke, or came back from an outage of its own.
    pub online_since: Duration,
    /// Its owner pays for each byte.
    pub is_metered: bool,
    /// The height that the ledger is catching up to.
    pub target: u32,
    pub providers: Vec<Provider>,
    /// The root that the node's release pins.
    pub pin: Option<Root>,
    /// A root that two monitors have each computed from the blocks themselves, and that no third disputes.
    pub monitors_root: Option<Root>,
    /// The same, but relays may have kept the third's word back. It stands in only for providers that are no
    /// longer waited for: those that have lapsed, are stuck, or have pruned the blocks. Most of the roster must
    /// have signed it too.
    pub relayed_root: Option<Root>,
    /// One that every monitor has signed. With most of the roster, it stands in over any long gap that has held the
    /// figures for a few seconds.
    pub unanimous_root: Option<Root>,
}

impl Situation {
    /// A clock that stands while the node's own line is full. Only its time counts against a host.
    pub(crate) fn hosts_time(&self) -> Duration {
        self.now.saturating_sub(self.full_line_time)
    }
}

/// What the search reads of a row in the table of providers.
#[derive(Clone, Default)]
pub struct Provider {
    pub key: ProviderKey,
    pub is_blamed: bool,
    pub presence: Presence,
    /// When its latest statement was signed, if the node still hears it.
    pub heard_at: Option<Duration>,
    /// Not even relays have a statement of its for the last few blocks, though most providers are heard.
    pub seems_dead: bool,
    /// The node has stopped waiting for it, as silent or far behind, and it has signed none of the
    /// target's blocks above this height.
    pub stuck_at: Option<u32>,
    /// Its ledger trails the block that it has signed.
    pub is_replaying: bool,
    /// The last few that it has signed, newest first.
    pub roots: Vec<Root>,
    pub fee_rate: Option<u64>,
    /// It says that it has no blocks below its root. Otherwise it is still indexing them.
    pub is_pruned: bool,
    /// Monitors say that its root is false, or has long been unopened.
    pub is_unproved: bool,
    /// The node has evidence that one of its roots is false.
    pub is_convicted: bool,
}

impl Provider {
    /// Whether the figures wait for it on new blocks.
    pub fn is_witness(&self) -> bool {
        !self.is_blamed && matches!(self.presence, Presence::Present | Presence::Expected)
    }

    /// Whether it has long been of no use and has nothing more to show, so that it is not asked.
    pub fn is_given_up(&self, wallet: &dyn Subject) -> bool {
        matches!(self.presence, Presence::Stuck | Presence::Lapsed) && self.is_exhausted(wallet)
    }

    /// Whether it has nothing more to show, and the front has taken in what it had. Orders don't wait
    /// for it until it signs again.
    pub(crate) fn is_exhausted(&self, wallet: &dyn Subject) -> bool {
        let searched = wallet.progress().cursor(&self.key).min(wallet.progress().front());
        self.stuck_at.is_some_and(|height| searched >= height)
    }

    /// Whether a call may reach it.
    pub(crate) fn may_answer(&self) -> bool {
        self.heard_at.is_some() || self.presence != Presence::Lapsed
    }
}
