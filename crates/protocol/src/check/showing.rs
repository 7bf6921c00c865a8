//! Which block a node shows, and whether that block is current.

use std::time::Duration;

use kestrel_chain::Chain;

use super::age::TipAge;
use super::audit::Audit;
use super::choice::Choice;
use super::roster::Roster;
use super::{CheckEvent, View};
use crate::Reason;
use crate::limits::{MAX_LAG, ROUND_DEADLINE, SHOWN_DEPTH};
use crate::sync::tree::distance;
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
    /// That block has won the vote, a provider has agreed with its replay, and no dissent has cut it off.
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

    /// The block, unless it is only where the ledger stood at the start, or has been disputed since.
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

    /// Moves the shown block as near to `wanted` as the replay and the audit allow.
    pub fn advance(
        &mut self,
        view: &View,
        audit: &Audit,
        choice: &Choice,
        wanted: &Chain,
    ) -> Option<CheckEvent> {
        let replay = view.replay;
        let viewable = replay.tip.height().saturating_sub(SHOWN_DEPTH).max(replay.rewound_to);
        let lowest = audit.lowest().max(viewable);
        // Providers that fall back or change sides don't take a verified block away.
        let may_stay = self.confirmed && !choice.disputes(&self.block);
        let covers = |block: &Chain| may_stay && self.block.contains(block.id());
        if replay.is_rewinding() {
            return None;
        }
        if wanted.height() < lowest && replay.tip.contains(wanted.id()) {
            let is_needed = !choice.is_unsettled()
                && !covers(wanted)
                && distance(wanted, &choice.target) <= MAX_LAG;
            return is_needed.then(|| CheckEvent::NeedsView(wanted.clone()));
        }
        let agreed = audit.agreed_height(wanted).filter(|height| *height >= lowest)?;
        let block = wanted.ancestor(agreed).filter(|block| !covers(block))?;
        self.age.on_shown(view.now.elapsed, block, self.is_following);
        (self.block, self.confirmed, self.trailing_since) = (block.clone(), true, None);
        self.is_following.then(|| CheckEvent::Advanced(block.height()))
    }

    /// `wanted` is the block that most voters have reached, if the node knows it and may believe them.
    pub fn judge(
        &mut self,
        view: &View,
        alarm: &mut Alarm,
        roster: &Roster,
        choice: &Choice,
        wanted: Option<&Chain>,
    ) -> Shown {
        let (now, shown) = (view.now.elapsed, &self.block);
        let trails = wanted.is_some_and(|wanted| !shown.contains(wanted.id()));
        self.trailing_since = trails.then(|| self.trailing_since.unwrap_or(now));
        let is_stalled = self
            .trailing_since
            .is_some_and(|since| !self.is_following || alarm.reached(now, since + ROUND_DEADLINE));
        // The target may be a branch that nobody signs, beside the one that the providers follow.
        let tips = roster.current().filter_map(|watch| watch.tip.as_ref());
        // The choice weighs disputed tips itself, but knows nothing of the early ones.
        let mut tips = tips.filter(|tip| !choice.disputes(tip)).chain(roster.early_tips(now));
        let is_outrun = tips.any(|tip| tip.work() > shown.work() && distance(tip, shown) > MAX_LAG);
        // A withdrawn dissent does not bring the block back. It must win the vote again.
        self.confirmed &= !choice.disputes(shown);
        if wanted.is_none()
            || !self.confirmed
            || is_stalled
            || is_outrun
            || choice.lag(shown) > MAX_LAG
        {
            return Shown::Trailing;
        }
        self.is_following = true;
        match self.age.judge(view.now, alarm, shown, roster) {
            Ok(until) => Shown::Recent { until },
            Err(reason) => Shown::Old(reason),
        }
    }
}
