//! What a node asks the monitors about providers' roots, and what it makes of their answers.
//!
//! It asks only while its wallet waits for some provider's root, and now and then while it relies on an answer.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_index::{Name, Root};
use kestrel_poll::Turns;

use super::{IndexFaults, MonitorId, MonitorMessage};
use crate::limits::{
    INQUIRY_PAUSES, INQUIRY_RENEWAL, MAX_MONITORS, MONITORS_NEEDED, SILENCE, SUPPLIED_OBJECT_BYTES,
    SUPPLIED_OBJECTS, UNPROVED_FOR,
};
use crate::timing::Alarm;
use crate::{Annexed, Event, Machine, ProviderId, ProviderSet, Statement};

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
    faults: IndexFaults,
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
    faults: IndexFaults,
    /// The root that a provider has given to a monitor, which need not be the one that it gives this node.
    supplied: Vec<(ProviderId, MonitorId, Root)>,
    /// On a monitor, peaks and nodes of the providers' newest roots. Elsewhere, those of the supplied ones.
    pub objects: Vec<kestrel_index::Rooted>,
}

impl Inquiry {
    pub fn on_report(&mut self, monitor: MonitorId, asked_at: Duration, faults: IndexFaults) {
        self.reports.retain(|report| report.monitor != monitor);
        self.reports.push(Report { monitor, asked_at, faults });
    }

    /// Returns whether the monitors' word has changed.
    fn review(&mut self, now: Duration, online_since: Duration, alarm: &mut Alarm) -> bool {
        self.reports.retain(|report| {
            report.asked_at >= online_since
                && (report.faults.is_empty() || !alarm.reached(now, report.asked_at + UNPROVED_FOR))
        });
        let sets = self.reports.iter().map(|report| report.faults);
        let common = sets.reduce(IndexFaults::common);
        let faults = common.filter(|_| self.reports.len() >= MONITORS_NEEDED).unwrap_or_default();
        std::mem::replace(&mut self.faults, faults) != faults
    }

    fn awaited(&self) -> ProviderSet {
        self.findings.doubted.without(self.faults.unproved).without(self.findings.convicted)
    }

    /// Whether to ask now. The pauses grow with the wait, so a fleet that is stuck asks little.
    fn ask(&mut self, now: Duration, turns: Turns, alarm: &mut Alarm) -> bool {
        let (least, most) = INQUIRY_PAUSES;
        let pause = |at: Duration| match self.awaited().is_empty() {
            false => Some((at.saturating_sub(self.waits_since) / 4).clamp(least, most)),
            true => (!self.faults.is_empty()).then_some(INQUIRY_RENEWAL),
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
        annexed.is_unproved = self.faults.unproved.contains(provider);
        annexed.is_lacking = self.faults.lacking.contains(provider);
        let supplied = self.supplied.iter().filter(|it| it.0 == provider);
        annexed.supplied = supplied.map(|it| it.2).collect();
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
        if self.inquiry.review(now, self.check.online_since(), alarm) {
            self.out.event(Event::ProvidersChanged);
        }
        if self.monitor.is_some() || !self.inquiry.ask(now, turns, alarm) {
            return;
        }
        self.call_monitors();
        // The monitors have had time to find a fault, so they may have been given a better root.
        if !self.inquiry.awaited().is_empty() && now >= self.inquiry.waits_since + SILENCE {
            self.ask_monitors_for_roots();
        }
    }

    /// The newest statement of each of these providers, for a node that has asked this monitor.
    pub(super) fn supply(&self, providers: ProviderSet) -> MonitorMessage {
        let asked = self.check.roster.iter().filter(|(it, _)| providers.contains(*it));
        let statements = Vec::from_iter(asked.filter_map(|(_, watch)| watch.latest.clone()));
        let is_asked = |root: Root| statements.iter().any(|it| it.claim.root() == Some(root));
        let peaks = self.inquiry.objects.iter().filter(|it| is_asked(it.0)).cloned().collect();
        MonitorMessage::Statements(statements, peaks)
    }

    pub(super) fn awaited_roots(&self) -> ProviderSet {
        self.inquiry.awaited()
    }

    /// They count only for their roots. A monitor may have chosen old ones.
    pub(super) fn on_supplied(
        &mut self,
        monitor: MonitorId,
        statements: &[Arc<Statement>],
        objects: &[kestrel_index::Rooted],
    ) {
        for statement in statements {
            let provider = statement.claim.provider;
            if let Some(root) = statement.claim.root_near(&self.target)
                && self.inquiry.awaited().contains(provider)
                && self.verifier.is_signed(&self.rules, statement)
            {
                self.inquiry.supplied.retain(|it| (it.0, it.1) != (provider, monitor));
                self.inquiry.supplied.push((provider, monitor, root));
                let Inquiry { supplied, objects: held, .. } = &mut self.inquiry;
                held.retain(|(root, ..)| supplied.iter().any(|it| it.2 == *root));
                for (_, name, bytes) in
                    objects.iter().filter(|it| it.0 == root).take(SUPPLIED_OBJECTS)
                {
                    if matches!(name, Name::Peaks(_) | Name::Node(_))
                        && bytes.len() <= SUPPLIED_OBJECT_BYTES
                        && held.iter().filter(|it| it.0 == root).count()
                            < MAX_MONITORS * SUPPLIED_OBJECTS
                        && held.iter().all(|it| (it.0, it.1) != (root, *name))
                        && name.links(bytes).is_some()
                    {
                        held.push((root, *name, Bytes::copy_from_slice(bytes)));
                    }
                }
                self.out.event(Event::ProvidersChanged);
            }
        }
    }
}
