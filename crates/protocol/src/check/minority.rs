//! Whether the few providers that a node hears are known to be stale.
//!
//! A round's deadline lets a minority decide, since the rest may be dead. But under overload an idle, frozen
//! provider is the very one that answers in time. So a minority's word that no newer block exists counts only
//! while the node has no evidence against it. No timer ends that doubt: an honest provider ends it by its
//! next block or its dissent.

use std::time::Duration;

use kestrel_chain::Chain;

use super::roster::Roster;
use super::watch::Watch;
use crate::limits::MAX_LAG;
use crate::sync::tree::distance;

pub(super) struct Minority<'a> {
    pub now: Duration,
    pub online_since: Duration,
    pub roster: &'a Roster,
    pub target: &'a Chain,
    /// A node that follows the chain has seen the target's last blocks arrive, so they are only news to a
    /// provider that lacks them. A node that has been away can't tell how many more lie beyond them.
    pub is_following: bool,
}

impl Minority<'_> {
    pub fn is_stale(&self) -> bool {
        let is_stale = |watch: &Watch| {
            watch.is_reported_behind(self.online_since)
                || !self.is_following && (watch.owes_header(self.now) || self.lacks_target(watch))
        };
        self.roster.current().all(is_stale) && !self.most_vouch()
    }

    /// A provider that owes a header has left its last known tip, which may date from before a sleep.
    fn most_vouch(&self) -> bool {
        let vouching = self.roster.those(|watch| {
            watch.is_credible(self.now)
                && !watch.owes_header(self.now)
                && watch.tip.as_ref().is_some_and(|tip| distance(tip, self.target) <= MAX_LAG)
        });
        self.roster.is_majority(vouching.len())
    }

    fn lacks_target(&self, watch: &Watch) -> bool {
        watch.tip.as_ref().is_some_and(|tip| tip.work() < self.target.work())
            && !watch.dissents().any(|block| self.target.contains(block))
    }
}
