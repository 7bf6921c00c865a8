//! What a node asks the monitors about providers' roots, and what it makes of their answers.
//!
//! It asks only while its wallet waits for some provider's root, and now and then while it relies on an answer.

use std::time::Duration;

use kestrel_index::Root;
use kestrel_poll::Turns;

use super::{MonitorId, OutageReport};
use crate::limits::{
    INQUIRY_PAUSES, INQUIRY_RENEWAL, LAST_MONITOR_WAIT, MAX_LAG, MONITORS_NEEDED, UNPROVED_FOR,
};
use crate::timing::Alarm;
use crate::{Annexed, Event, Machine, ProviderId, ProviderSet};

/// What a monitor has found wrong with providers' indexes for 45 s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IndexFaults {
    /// These have not opened a root, or have signed a false one.
    pub unproved: ProviderSet,
    /// Their roots lack new or old blocks. An honest provider's do while it builds its index, so no node is told.
    pub lacking: ProviderSet,
}

/// What the node's own services have found of providers' roots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// The wallet waits for these, over more blocks than it can index by itself.
    pub doubted: ProviderSet,
    /// A block has shown that one of their recent roots is false.
    pub convicted: ProviderSet,
    /// Only a monitor goes by these.
    pub faults: IndexFaults,
}

struct Report {
    monitor: MonitorId,
    asked_at: Duration,
    unproved: ProviderSet,
    root: Option<Root>,
    /// That root was for a block far below the node's best one.
    is_behind: bool,
}

#[derive(Default)]
pub(crate) struct Inquiry {
    pub findings: Findings,
    /// Since when the wallet has waited without a break.
    waits_since: Duration,
    asked_at: Option<Duration>,
    /// The newest of each monitor.
    reports: Vec<Report>,
    /// What those reports come to.
    unproved: ProviderSet,
    pub root: Option<Root>,
}

impl Inquiry {
    /// `height` is that of the node's best header.
    pub fn on_report(
        &mut self,
        monitor: MonitorId,
        asked_at: Duration,
        report: &OutageReport,
        height: u32,
    ) {
        self.reports.retain(|report| report.monitor != monitor);
        self.reports.push(Report {
            monitor,
            asked_at,
            unproved: report.unproved,
            root: report.root,
            is_behind: report
                .root
                .is_some_and(|it| it.block.height < height.saturating_sub(MAX_LAG)),
        });
    }

    /// Returns whether the monitors' word has changed.
    fn review(
        &mut self,
        now: Duration,
        online_since: Duration,
        monitors: usize,
        alarm: &mut Alarm,
    ) -> bool {
        self.reports.retain(|report| {
            report.asked_at >= online_since
                && (report.unproved.is_empty()
                    || !alarm.reached(now, report.asked_at + UNPROVED_FOR))
        });
        let sets = self.reports.iter().map(|report| report.unproved);
        let common = sets.reduce(|a, b| a.without(a.without(b)));
        let unproved = common.filter(|_| self.reports.len() >= MONITORS_NEEDED).unwrap_or_default();
        let root = self.agreed_root(now, monitors, alarm);
        let before = (self.unproved, self.root);
        (self.unproved, self.root) = (unproved, root);
        before != (unproved, root)
    }

    /// Roots of different blocks can't be compared, so any other root voids one, unless its monitor is behind.
    /// A search is not taken back, so every monitor gets its time to answer first.
    fn agreed_root(&self, now: Duration, monitors: usize, alarm: &mut Alarm) -> Option<Root> {
        let asked_at = self.reports.iter().map(|it| it.asked_at).max()?;
        let latest = self.reports.iter().filter(|it| it.asked_at + INQUIRY_PAUSES.0 > asked_at);
        if latest.clone().count() < monitors && !alarm.reached(now, asked_at + LAST_MONITOR_WAIT) {
            return self.root;
        }
        latest.clone().filter_map(|it| it.root).find(|&root| {
            let is_other = |it: &Report| {
                it.root.is_some_and(|own| own != root && (!it.is_behind || own.block == root.block))
            };
            latest.clone().filter(|it| it.root == Some(root)).count() >= MONITORS_NEEDED
                && !latest.clone().any(is_other)
        })
    }

    fn awaited(&self) -> ProviderSet {
        self.findings.doubted.without(self.unproved).without(self.findings.convicted)
    }

    /// Whether to ask now. The pauses grow with the wait, so a fleet that is stuck asks little.
    ///
    /// A large fleet's questions would keep monitors behind that are so, and relays tell when those have caught up.
    fn ask(&mut self, now: Duration, turns: Turns, are_behind: bool, alarm: &mut Alarm) -> bool {
        let (least, most) = INQUIRY_PAUSES;
        let pause = |at: Duration| match self.awaited().is_empty() {
            false if are_behind && turns.are_taken() && at >= self.waits_since => Some(most),
            false => Some((at.saturating_sub(self.waits_since) / 4).clamp(least, most)),
            true => (!self.unproved.is_empty()).then_some(INQUIRY_RENEWAL),
        };
        let last = self.asked_at.max(self.reports.iter().map(|it| it.asked_at).min());
        let due = match last {
            Some(at) => pause(at).map(|pause| self.waits_since.max(at + pause)),
            None => (!self.awaited().is_empty()).then_some(self.waits_since),
        };
        // Every monitor is asked, so a node uses only every other turn.
        let turns = Turns { gap: 2 * turns.gap, ..turns };
        let is_due = due.is_some_and(|due| alarm.reached(now, turns.first_from(due)));
        if is_due {
            self.asked_at = Some(now);
            alarm.set(now + least);
        }
        is_due
    }

    pub fn describe(&self, provider: ProviderId, annexed: &mut Annexed) {
        annexed.is_convicted = self.findings.convicted.contains(provider);
        annexed.is_unproved = self.unproved.contains(provider);
    }
}

impl Machine {
    pub(crate) fn on_findings(&mut self, findings: Findings) {
        let before = std::mem::replace(&mut self.inquiry.findings, findings);
        if before.doubted.is_empty() {
            self.inquiry.waits_since = self.out.now;
        }
        if before.convicted != findings.convicted {
            self.out.event(Event::ProvidersChanged);
        }
        self.alarms.review.ring();
    }

    /// Runs with the review, under that alarm.
    pub(crate) fn review_inquiry(&mut self) {
        let (now, turns, alarm) = (self.out.now, self.turns(), &mut self.alarms.review);
        let online_since = self.check.online_since();
        if self.inquiry.review(now, online_since, self.rules.monitors.len(), alarm)
            | self.monitors_roots.review(now, online_since, &self.target, alarm)
        {
            self.out.event(Event::ProvidersChanged);
        }
        let are_behind = !self.monitors_roots.keep_up_with(self.target.height());
        if self.monitor.is_none() && self.inquiry.ask(now, turns, are_behind, alarm) {
            self.call_monitors();
        }
    }
}
