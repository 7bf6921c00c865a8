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
use crate::limits::{OUT_OF_TOUCH, ROUND_DEADLINE};
use crate::sync::tree::{Tree, outruns};
use crate::timing::Alarm;

pub(super) struct Minority<'a> {
    pub now: Duration,
    pub online_since: Duration,
    pub roster: &'a Roster,
    pub target: &'a Chain,
    pub shown: &'a Chain,
    pub tree: &'a Tree,
    pub reports: &'a Reports,
    /// A node that follows the chain has seen the target's last blocks arrive, so they are only news to a
    /// provider that lacks them. A node that has been away can't tell how many more lie beyond them.
    pub is_following: bool,
}

impl Minority<'_> {
    /// Until when the node believes that no newer block exists, if it does now. The word that is recent must also be
    /// the one that is not stale, or a frozen provider's heartbeats would stretch what the others said long ago.
    pub fn believed_until(&self, alarm: &mut Alarm) -> Option<Duration> {
        let is_stale =
            |watch: &Watch| self.is_outworked(watch) || !self.is_following && self.lags(watch);
        let sound = self.roster.current().filter(|watch| !is_stale(watch));
        let most = self.roster.most_vouched(self.now, self.target);
        let until = sound.filter_map(Watch::vouched_at).chain(most).max()? + OUT_OF_TOUCH;
        (!alarm.reached(self.now, until) && !self.awaits_headers(alarm)).then_some(until)
    }

    /// Providers that all admit to lagging may be frozen, however many they are. Only headers can tell by
    /// how much, so those get a round's time to reach a node that has been away.
    fn awaits_headers(&self, alarm: &mut Alarm) -> bool {
        !self.is_following
            && self.roster.current().all(Watch::admits_lag)
            && !alarm.reached(self.now, self.online_since + ROUND_DEADLINE)
    }

    /// No rejection excuses the first, or one frozen liar could take a node back from blocks that most have signed.
    fn is_outworked(&self, watch: &Watch) -> bool {
        let is_low = |tip: &Chain| {
            narrow(tip.work()) < self.roster.majority_work || outruns(self.shown, tip)
        };
        watch.tip.as_ref().is_some_and(is_low)
            || self.reports.call_stale(self.now, watch, self.tree)
    }

    /// The target is no measure of this, since a stuck provider's dissent cuts it down to that one's tip.
    fn lags(&self, watch: &Watch) -> bool {
        watch.owes_header(self.now)
            || watch.admits_lag()
            || self.tree.tips().iter().any(|branch| watch.is_outweighed_by(branch))
    }
}
