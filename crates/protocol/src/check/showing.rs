//! Which block a node shows, and whether that block is current.

use std::time::Duration;

use kestrel_chain::Chain;

use super::age::TipAge;
use super::audit::Audit;
use super::roster::Roster;
use super::verdict::{Fate, Verdict};
use super::{CheckEvent, View};
use crate::Reason;
use crate::limits::{MAX_LAG, ROUND_DEADLINE, SHOWN_DEPTH};
use crate::sync::tree::{distance, outruns};
use crate::timing::Alarm;

#[derive(Clone, Copy)]
pub(super) enum Shown {
    /// It is unconfirmed, disputed, or too far from the providers' block.
    Trailing,
    /// It is the providers' block, and is too old for this reason.
    Old(Reason),
    Recent {
        until: Duration,
    },
}

pub(super) struct Showing {
    block: Chain,
    /// That block has won the vote, a provider has agreed with its replay, and it has not been withdrawn.
    confirmed: bool,
    /// The node has shown the providers' block since it last had to ask where the chain stands.
    is_following: bool,
    /// Since when most providers have had a block that the node can't show.
    trailing_since: Option<Duration>,
    pub age: TipAge,
}

impl Showing {
    pub fn new(block: Chain, age: TipAge) -> Self {
        Self { block, confirmed: false, is_following: false, trailing_since: None, age }
    }

    pub fn block(&self) -> &Chain {
        &self.block
    }

    /// The block, unless it is only where the ledger stood at the start, or has been withdrawn since.
    pub fn confirmed(&self) -> Option<&Chain> {
        Some(&self.block).filter(|_| self.confirmed)
    }

    pub fn is_following(&self) -> bool {
        self.is_following
    }

    pub fn set(&mut self, block: Chain) {
        self.block = block;
    }

    pub fn unconfirm(&mut self) {
        self.confirmed = false;
    }

    /// The node may have missed blocks, so it must reach the providers' block before it is current.
    pub fn fall_behind(&mut self) {
        self.is_following = false;
    }

    /// Moves the shown block as near to the chosen one as the replay and the audit allow.
    pub fn advance(&mut self, view: &View, audit: &Audit, verdict: &Verdict) -> Option<CheckEvent> {
        let wanted = verdict.chosen.as_ref()?;
        let replay = view.replay;
        let viewable = replay.tip.height().saturating_sub(SHOWN_DEPTH).max(replay.rewound_to);
        let lowest = audit.lowest().max(viewable);
        // Providers that fall back don't take away a block that passes. One that its backers have left stays
        // until the node can show the chosen one.
        let covers = |block: &Chain| {
            let may_stay = verdict.shown == Fate::Passes || block != wanted || !verdict.is_near;
            self.confirmed && may_stay && self.block.contains(block.id())
        };
        if replay.is_rewinding() {
            return None;
        }
        if wanted.height() < lowest && replay.tip.contains(wanted.id()) {
            let is_needed = verdict.is_near && !covers(wanted);
            return is_needed.then(|| CheckEvent::NeedsView(wanted.clone()));
        }
        let agreed = audit.agreed_height(wanted).filter(|height| *height >= lowest)?;
        let block = wanted.ancestor(agreed).filter(|block| !covers(block))?;
        self.age.on_shown(view.now.elapsed, block, self.is_following);
        (self.block, self.confirmed, self.trailing_since) = (block.clone(), true, None);
        self.is_following.then(|| CheckEvent::Advanced(block.height()))
    }

    /// Until `believed_until` the node knows where the chain stands, and has no reason to doubt the providers.
    pub fn judge(
        &mut self,
        view: &View,
        alarm: &mut Alarm,
        roster: &Roster,
        verdict: &Verdict,
        believed_until: Option<Duration>,
    ) -> Shown {
        let (now, shown) = (view.now.elapsed, &self.block);
        let wanted = verdict.chosen.as_ref().filter(|_| believed_until.is_some());
        let lacked = wanted.filter(|it| verdict.shown != Fate::Passes || !shown.contains(it.id()));
        let trails = lacked.is_some();
        self.trailing_since = trails.then(|| self.trailing_since.unwrap_or(now));
        let is_stalled = self
            .trailing_since
            .is_some_and(|since| !self.is_following || alarm.reached(now, since + ROUND_DEADLINE));
        let is_far = lacked.is_some_and(|it| !verdict.is_near || distance(it, shown) > MAX_LAG);
        let mut headers = view.tree.tips().iter().chain(roster.early_tips(now));
        let is_outrun = headers.any(|tip| outruns(tip, shown));
        if wanted.is_none() || !self.confirmed || is_stalled || is_far || is_outrun {
            return Shown::Trailing;
        }
        self.is_following = true;
        match self.age.judge(view.now, alarm, shown, roster) {
            Ok(until) => Shown::Recent { until: until.min(believed_until.unwrap_or(now)) },
            Err(reason) => Shown::Old(reason),
        }
    }
}
