//! Whether the few providers that a node hears are known to be stale.
//!
//! A round's deadline lets a minority decide, since the rest may be dead. But under overload an idle, frozen
//! provider is the very one that answers in time. So a minority's word that no newer block exists counts only
//! while the node has no evidence against it. No timer ends that doubt: an honest provider ends it by
//! catching up, or by rejecting a block that only a minority have signed.

use std::time::Duration;

use kestrel_chain::Chain;

use super::reports::Reports;
use super::roster::Roster;
use super::side::narrow;
use super::watch::Watch;
use crate::limits::ROUND_DEADLINE;
use crate::sync::tree::Tree;
use crate::timing::Alarm;

pub(super) struct Minority<'a> {
    pub now: Duration,
    pub online_since: Duration,
    pub roster: &'a Roster,
    pub target: &'a Chain,
    pub tree: &'a Tree,
    pub reports: &'a Reports,
    /// A node that follows the chain has seen the target's last blocks arrive, so they are only news to a
    /// provider that lacks them. A node that has been away can't tell how many more lie beyond them.
    pub is_following: bool,
}

impl Minority<'_> {
    pub fn is_stale(&self) -> bool {
        let is_stale =
            |watch: &Watch| self.is_outworked(watch) || !self.is_following && self.lags(watch);
        self.roster.current().all(is_stale) && !self.roster.most_are_near(self.now, self.target)
    }

    /// Providers that all admit to lagging may be frozen, however many they are. Only headers can tell by
    /// how much, so those get a round's time to reach a node that has been away.
    pub fn awaits_headers(&self, alarm: &mut Alarm) -> bool {
        !self.is_following
            && self.roster.current().all(Watch::admits_lag)
            && !alarm.reached(self.now, self.online_since + ROUND_DEADLINE)
    }

    /// No rejection excuses the first, or one frozen liar could take a node back from blocks that most have signed.
    fn is_outworked(&self, watch: &Watch) -> bool {
        watch.tip.as_ref().is_some_and(|tip| narrow(tip.work()) < self.roster.majority_work)
            || self.reports.call_stale(self.now, watch, self.tree)
    }

    /// The target is no measure of this, since a stuck provider's dissent cuts it down to that one's tip.
    fn lags(&self, watch: &Watch) -> bool {
        watch.owes_header(self.now)
            || watch.admits_lag()
            || self.tree.tips().iter().any(|branch| watch.is_outweighed_by(branch))
    }
}
