//! Holds one node at a time to the promises, given the chain and the providers.

use std::fmt::Display;

use super::{
    Truth,
    balance::Balances,
    condition::Power,
    conflict, freshness,
    meter::Meter,
    node::{Node, Wait},
    roster::{Outlook, Roster},
    tree::{BlockRef, Tree},
};
use crate::{
    Counters, EventId, Hash, Host, HostEvent, Lie, Millis, Mode, Promise, Reply, State, Timeline,
};

pub(super) struct Judge<'a> {
    pub timeline: &'a Timeline,
    pub tree: Tree,
    pub roster: Roster,
    pub meter: Meter,
    balances: Balances,
    /// The last moment at which nodes had good reason to refuse despite an honest provider.
    excused: Millis,
}

impl<'a> Judge<'a> {
    pub fn new(timeline: &'a Timeline) -> Self {
        let mut meter = Meter::default();
        meter.summary.events.resize_with(timeline.events.len(), Default::default);
        Judge {
            timeline,
            tree: Tree::default(),
            roster: Roster::new(timeline.providers.len()),
            meter,
            balances: Balances::default(),
            excused: 0,
        }
    }

    pub fn advance(&mut self, to: Millis) {
        if to > self.meter.now {
            self.meter.advance(to);
            self.roster.advance(to);
            if self.nodes_may_refuse() {
                self.excused = to;
            }
        }
    }

    pub fn rule(
        &mut self,
        promise: Promise,
        who: impl Display,
        verdict: Result<(), String>,
    ) -> bool {
        self.meter.summary.judge(promise, self.meter.now, who, verdict)
    }

    pub fn reply(&mut self, who: Host, node: &mut Node, reply: &Reply, truth: &mut dyn Truth) {
        let right = self.content(who, reply, truth);
        // An answer can be on its way when a fault strikes. It says nothing about what follows.
        if node.condition.power != Power::On || reply.sent < node.started {
            return;
        }
        self.review(who, node);
        self.settle_swap(who, node, reply.confirmed);
        node.state = Some(reply.state);
        self.settle_expectation(who, node);
        if reply.state == State::Conflict {
            node.snapshots.forget();
        }

        let figures = reply.figures.as_ref().filter(|_| right && reply.confirmed);
        match figures.and_then(|figures| self.tree.find(figures.block)) {
            Some(shown) => self.confirm(who, node, shown, reply.sent),
            None => node.unready_since = node.unready_since.or(Some(self.meter.now)),
        }
    }

    /// The checks of a reply that hold whenever it was given. True if it shows right figures.
    pub fn content(&mut self, who: Host, reply: &Reply, truth: &mut dyn Truth) -> bool {
        self.meter.summary.replies += 1;
        let verdict = self.balances.check(reply, &self.tree, truth);
        let right = verdict.is_some_and(|verdict| self.rule(Promise::Balance, who, verdict));
        self.rule(Promise::Conflict, who, conflict::check_state(reply));
        right
    }

    pub fn no_reply(&mut self, who: Host, node: &mut Node) {
        self.review(who, node);
        node.unready_since = node.unready_since.or(Some(self.meter.now));
    }

    pub fn died(&mut self, who: Host, node: &mut Node, cause: &str) {
        self.rule(Promise::Scenario, who, Err(format!("died: {cause}")));
        self.meter.abandon(node, |waits| waits.never += 1);
        self.strike(who, node, &HostEvent::Kill {});
    }

    pub fn swap(&mut self, who: Host, node: &mut Node, sent: Millis, txid: Option<Hash>) {
        let Some(txid) = txid else {
            self.meter.summary.swaps_refused += 1;
            return;
        };
        self.meter.summary.swaps_signed += 1;
        node.swaps.note(txid);
        let verdict = freshness::check_contact(node, &self.outlook(node), sent);
        self.rule(Promise::Freshness, who, verdict);
        let refusing = node.state.is_some_and(|state| state != State::Synced);
        if refusing && node.unready_since.is_some_and(|since| since < sent) {
            node.signed_unready = Some(self.meter.now);
        }
    }

    /// Carries out a step on the node.
    pub fn strike(&mut self, who: Host, node: &mut Node, event: &HostEvent) {
        self.review(who, node);
        let (now, before) = (self.meter.now, node.condition.clone());
        node.condition.apply(event);
        node.has_own_wallet_files &= !event.replaces_wallet();
        match event {
            HostEvent::Damage { .. } | HostEvent::PutBack { only_wallet: false } => {
                node.snapshots.forget()
            }
            HostEvent::Clock { offset_s: behind @ ..0 } => {
                node.slowest_clock =
                    node.slowest_clock.max(behind.unsigned_abs().saturating_mul(1_000));
            }
            HostEvent::Expect { state } if node.is_measured() => {
                node.expected = Some(*state);
                if self.replies_hold() {
                    self.settle_expectation(who, node);
                }
            }
            _ => {}
        }
        if node.condition == before {
            return;
        }
        node.changed = now;
        node.steady = false;
        if node.condition.side != before.side {
            node.moved = now;
            if node.may_pass_on_statements() {
                self.roster.carry(before.side, node.condition.side, now);
            }
            let left = self.roster.outlook(before.side);
            let backed = left.invalid_backed_until.map(|until| until.min(now));
            node.left_backers = node.left_backers.max(backed);
        }
        if node.condition.power == Power::Off {
            node.left_backers = None;
        }
        if before.lies().iter().any(|lie| matches!(lie, Lie::Silent | Lie::Slow { .. })) {
            node.unmuted = now;
        }
        node.gagged_until = match conflict::is_gagged(&node.condition) {
            true => Some(Millis::MAX),
            false => node.gagged_until.map(|until| until.min(now)),
        };
        if node.condition.power != before.power {
            let is_noticed =
                node.unready_since.is_some_and(|at| now >= at + freshness::NOTICED_FREEZE_MS);
            if before.power == Power::Off || before.power == Power::Frozen && is_noticed {
                node.returned = now;
            }
            (node.state, node.expected, node.signed_unready) = (None, None, None);
            (node.unready_since, node.shown_since, node.caught_up) = (Some(now), now, false);
            if before.power == Power::Off {
                (node.started, node.counters) = (now, Counters::default());
            }
        }
        if !node.is_measured() {
            self.meter.abandon(node, |waits| waits.interrupted += 1);
        }
    }

    pub fn begin_wait(&mut self, node: &mut Node, event: EventId) {
        if node.is_measured() {
            let (since, work) = (self.meter.now, self.tree.best_work());
            node.waits.push(Wait { event, since, work, times_tokens: !node.is_waking() });
            node.confirmed().into_iter().for_each(|shown| self.end_waits(node, shown));
        }
    }

    /// Whether the run should go on for this node's sake.
    pub fn awaits(&self, node: &Node) -> bool {
        let keeps_up = || node.confirmed().is_some_and(|b| self.tree.is_recent(b, self.meter.now));
        let should_keep_up = || {
            node.condition.is_sound()
                && self.outlook(node).honest_since.is_some()
                && !self.nodes_may_refuse()
        };
        !node.waits.is_empty() || node.expected.is_some() || (!keeps_up() && should_keep_up())
    }

    pub fn finish(&mut self, who: Host, node: &mut Node) {
        self.review(who, node);
        if self.replies_hold() {
            self.settle_swap(who, node, false);
        }
        if node.expected.is_some() {
            node.state = None;
            self.settle_expectation(who, node);
        }
        self.meter.finish(node);
    }

    fn confirm(&mut self, who: Host, node: &mut Node, shown: BlockRef, sent: Millis) {
        if node.shown != Some(shown) {
            if node.shown.is_some_and(|previous| !self.tree.contains(shown, previous)) {
                node.snapshots.switched_to(shown, &self.tree);
            }
            (node.shown, node.shown_since) = (Some(shown), self.meter.now);
            let is_exposed =
                conflict::may_hear_only_backers(node, &self.outlook(node), self.meter.now);
            node.shown_gagged = is_exposed.then_some(shown);
        }
        (node.unready_since, node.caught_up) = (None, true);
        let verdict = conflict::check_shown(node, shown, self.meter.now, &self.roster, &self.tree);
        if self.rule(Promise::Conflict, who, verdict) && self.tree[shown].tainted_by.is_some() {
            self.meter.summary.invalid_shown += 1;
        }
        self.check_fresh(who, node, shown, sent);
        self.end_waits(node, shown);
    }

    fn end_waits(&mut self, node: &mut Node, shown: BlockRef) {
        if self.tree[shown].tainted_by.is_none() {
            self.meter.ready(node, self.tree[shown].total_work);
        }
    }

    fn check_fresh(&mut self, who: Host, node: &Node, shown: BlockRef, at: Millis) {
        // Promise 3 judges a node on an invalid branch, which has no valid chain to be near.
        if self.tree[shown].tainted_by.is_none() && node.condition.lying.is_none() {
            let outlook = self.outlook(node);
            let verdict =
                freshness::check_shown(node, shown, at, &outlook, &self.tree, self.timeline);
            self.rule(Promise::Freshness, who, verdict);
        }
    }

    /// Judges the time that has passed since the node's last reply.
    fn review(&mut self, who: Host, node: &mut Node) {
        let now = self.meter.now;
        match node.confirmed() {
            Some(shown) if self.replies_hold() => self.check_fresh(who, node, shown, now),
            Some(_) => {}
            None => {
                let outlook = self.outlook(node);
                let verdict =
                    freshness::check_progress(node, now, &outlook, self.excused, self.timeline);
                if verdict.is_err() {
                    // One stall is one violation for each give-up time that it lasts.
                    node.unready_since = Some(now);
                    self.rule(Promise::Freshness, who, verdict);
                }
            }
        }
    }

    /// A signature counts against a node that was refusing both before and after it.
    fn settle_swap(&mut self, who: Host, node: &mut Node, confirmed_now: bool) {
        let Some(signed) = node.signed_unready.take() else { return };
        if !confirmed_now || (self.replies_hold() && signed < self.meter.now) {
            let in_conflict = node.state == Some(State::Conflict);
            let promise = if in_conflict { Promise::Conflict } else { Promise::Freshness };
            self.rule(promise, who, Err("signed a swap while it was not synced".to_owned()));
        }
    }

    fn settle_expectation(&mut self, who: Host, node: &mut Node) {
        let Some(expected) = node.expected.take() else { return };
        let verdict = match node.state {
            Some(state) if state == expected => Ok(()),
            Some(state) => Err(format!("is {state:?}, where the scenario expects {expected:?}")),
            None => Err(format!("gave no reply, where the scenario expects {expected:?}")),
        };
        self.rule(Promise::Scenario, who, verdict);
    }

    /// Where promises 2 and 3 collide a node refuses, and so it does on a chain gone quiet.
    fn nodes_may_refuse(&self) -> bool {
        let last_block = self.tree.best().map_or(0, |best| self.tree[best].published);
        self.meter.now.saturating_sub(last_block) >= freshness::quiet_limit(self.timeline)
            || self.tree.invalid_branch_leads()
            || self.roster.most_dissent_falsely()
    }

    /// Whether a reply is known to stand until the next one.
    fn replies_hold(&self) -> bool {
        self.timeline.mode == Mode::Model
    }

    fn outlook(&self, node: &Node) -> Outlook {
        self.roster.outlook(node.condition.side)
    }
}
