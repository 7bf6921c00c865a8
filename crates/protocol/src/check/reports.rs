//! When a node asks the monitors, and how much of their time it counts.
//!
//! A node asks only about an outage whose beginning it has missed, and at most twice for each start or
//! wake. So the monitors' load follows the arrivals, whatever happens to the nodes that are awake.
//! Only a node whose providers they call stale goes on asking, and it wants the headers that prove it.

use std::time::Duration;

use kestrel_chain::BlockId;

use super::downtime::Credit;
use super::roster::Roster;
use super::side::narrow;
use super::watch::Watch;
use crate::limits::{
    ASK_MONITORS_AFTER, ASK_MONITORS_AGAIN, LATE_AFTER, MAX_LAG, MONITORS_NEEDED, ROUND_DEADLINE,
    SILENCE,
};
use crate::sync::tree::{Tree, distance};
use crate::timing::Alarm;
use crate::{MonitorId, Outage, OutageReport, ProviderId, Symptom};

struct Report {
    monitor: MonitorId,
    asked_at: Duration,
    came_at: Duration,
    outages: Vec<Outage>,
    least_work: u128,
    heaviest: BlockId,
}

#[derive(Clone, Copy, Default)]
enum Asked {
    #[default]
    Never,
    Once(Duration),
    Again(Duration),
}

/// The monitors' first word that the providers in reach are stale.
#[derive(Clone, Copy)]
struct Charge {
    /// The most work that one of those then had.
    work: u128,
    /// Headers should have proved it by this time.
    proof_due: Duration,
}

/// The questions and answers since the node last came online.
#[derive(Default)]
pub(super) struct Reports {
    online_since: Duration,
    asked: Asked,
    charge: Option<Charge>,
    /// The newest of each monitor.
    held: Vec<Report>,
}

impl Reports {
    /// A provider may have come and gone while the node was away, so earlier reports are void.
    pub fn follow(&mut self, online_since: Duration, roster: &mut Roster) {
        if online_since != self.online_since {
            *self = Self { online_since, ..Self::default() };
            roster.ids().for_each(|provider| roster[provider].downtime.on_arrival());
        }
    }

    /// The work that at least two monitors demand of a current tip.
    fn least_work(&self) -> u128 {
        let works = || self.held.iter().map(|report| report.least_work);
        let is_seconded = |work: &u128| works().filter(|it| it >= work).count() >= MONITORS_NEEDED;
        works().filter(is_seconded).max().unwrap_or(0)
    }

    /// Whether enough monitors demand more work than this provider's tip has. One does not count if its
    /// heaviest header is within 2 blocks of that tip, and is ahead only by blocks that the provider rejects.
    /// One that does not prove its demand counts only until the providers' next block.
    pub fn call_stale(&self, now: Duration, watch: &Watch, tree: &Tree) -> bool {
        let Some(tip) = &watch.tip else { return false };
        let work = narrow(tip.work());
        let demanding = self.held.iter().filter(|report| work < report.least_work);
        let counted = demanding.filter(|report| match tree.find(report.heaviest) {
            Some(best) if narrow(best.work()) >= report.least_work => {
                distance(tip, best) > MAX_LAG || watch.is_outweighed_by(best)
            }
            _ => self.charge.is_none_or(|charge| work <= charge.work || now < charge.proof_due),
        });
        counted.count() >= MONITORS_NEEDED
    }

    pub fn wants_headers(&self) -> bool {
        self.charge.is_some()
    }

    /// Whether to ask the monitors now. `is_agreed` says that most of the roster are near the target.
    pub fn ask(
        &mut self,
        now: Duration,
        alarm: &mut Alarm,
        roster: &Roster,
        is_agreed: bool,
    ) -> bool {
        let most_work =
            || roster.current().filter_map(|it| Some(narrow(it.tip.as_ref()?.work()))).max();
        let held_at = (!is_agreed).then(most_work).flatten().filter(|it| *it < self.least_work());
        match (held_at, self.charge) {
            (None, _) => {}
            (Some(_), Some(charge)) => _ = alarm.reached(now, charge.proof_due),
            // After a wake, every provider seems stale until its headers have come.
            (Some(_), None) if roster.awaits_headers(now) => {}
            (Some(work), None) => {
                let proof_due = now + ROUND_DEADLINE;
                alarm.set(proof_due);
                (self.charge, self.asked) = (Some(Charge { work, proof_due }), Asked::Once(now));
                return true;
            }
        }
        let is_held = held_at.is_some();
        let untimed = |symptom| {
            let since = roster.iter().filter_map(|(_, it)| it.untimed(symptom, self.online_since));
            since.min()
        };
        let (due, next) = match self.asked {
            Asked::Never => {
                let since = Symptom::ALL.into_iter().filter_map(untimed).min();
                (since.map(|since| since + ASK_MONITORS_AFTER), Asked::Once(now))
            }
            Asked::Once(at) if is_held => (Some(at + ASK_MONITORS_AGAIN), Asked::Again(now)),
            // The outage may have been too young to report.
            Asked::Once(at) => {
                (untimed(Symptom::Unheard).map(|_| at + ASK_MONITORS_AGAIN), Asked::Again(now))
            }
            // A provider that trails the chain would in time reach the work of an old report.
            Asked::Again(at) if is_held => (Some(at + SILENCE), Asked::Again(now)),
            Asked::Again(_) => return false,
        };
        let useful_from = self.useful_from(roster).or(is_held.then_some(self.online_since));
        let due = due.and_then(|due| Some(due.max(useful_from?)));
        let is_due = due.is_some_and(|due| alarm.reached(now, due));
        if is_due {
            self.asked = next;
        }
        is_due
    }

    /// Without most of the roster a report ends no wait, and can only show that a minority is stale. That is
    /// worth one question at a start or a wake, once the rest are late. A fleet that has lost them while it
    /// was awake must not all call.
    fn useful_from(&self, roster: &Roster) -> Option<Duration> {
        let heard = roster.those(|watch| watch.is_heard_on_arrival(self.online_since));
        if roster.is_majority(heard.len()) {
            return Some(self.online_since);
        }
        let has_lost_most = roster.is_majority(roster.those(|watch| watch.heard.is_some()).len());
        (!heard.is_empty() && !has_lost_most && matches!(self.asked, Asked::Never))
            .then_some(self.online_since + LATE_AFTER)
    }

    /// Takes the checked answer to a question of `asked_at`.
    pub fn take(
        &mut self,
        now: Duration,
        roster: &mut Roster,
        (monitor, asked_at): (MonitorId, Duration),
        OutageReport { mut outages, least_work, heaviest, .. }: OutageReport,
    ) {
        if asked_at < self.online_since {
            return;
        }
        // A minority may all be wrong, and a monitor that misses the rest may be the one that is cut off.
        if !roster.is_majority(roster.ids().len() - outages.len()) {
            outages.clear();
        }
        self.held.retain(|report| report.monitor != monitor);
        self.held.push(Report { monitor, asked_at, came_at: now, outages, least_work, heaviest });
        for provider in roster.ids() {
            roster[provider].downtime.credit = self.credit(now, provider).map(Box::new);
        }
    }

    /// The least that any monitor has said against this provider.
    fn credit(&self, now: Duration, provider: ProviderId) -> Option<Credit> {
        let credits = self.held.iter().map(|report| {
            let outage = report.outages.iter().find(|outage| outage.provider == provider)?;
            Some(Credit::new(outage, report.asked_at, report.came_at, now))
        });
        let credits: Vec<_> = credits.collect::<Option<_>>()?;
        credits.into_iter().reduce(Credit::least).filter(|_| self.held.len() >= MONITORS_NEEDED)
    }
}
