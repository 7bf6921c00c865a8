//! Asks the monitors for the time, once most of the roster say that the node's clock is fast.
//!
//! Providers alone can't correct that clock, since ones that trail the chain say the same. So it is set back only as
//! far as every monitor that answers allows, and two must answer. A delay makes an answer count for less.

use std::collections::BTreeMap;
use std::time::Duration;

use super::clock::has_jumped;
use crate::limits::{INQUIRY_PAUSES, LAST_MONITOR_WAIT, MONITORS_NEEDED};
use crate::timing::Alarm;
use crate::{MonitorId, Now};

pub(super) enum Step {
    Wait,
    Ask,
    /// The system clock is at least this far ahead of every monitor that has answered.
    Lead(Duration),
}

struct Question {
    /// The node's two clocks when it first asked. The answers hold for as long as those keep pace.
    began: Now,
    asked_at: Duration,
    /// How far the system clock is ahead of each monitor's.
    leads: BTreeMap<MonitorId, Duration>,
    /// When enough of them had answered.
    seconded_at: Option<Duration>,
}

pub(super) struct TimeInquiry {
    monitors: usize,
    question: Option<Question>,
}

impl TimeInquiry {
    pub fn new(monitors: usize) -> Self {
        Self { monitors, question: None }
    }

    /// Takes the time in a checked answer to a nonce of `asked_at`.
    pub fn on_report(&mut self, now: Duration, monitor: MonitorId, asked_at: Duration, time: u64) {
        let Some(question) = &mut self.question else { return };
        let Some(later_by) = asked_at.checked_sub(question.began.elapsed) else { return };
        let lead = (question.began.unix + later_by).saturating_sub(Duration::from_secs(time));
        question.leads.insert(monitor, lead);
        if question.leads.len() >= MONITORS_NEEDED {
            question.seconded_at.get_or_insert(now);
        }
    }

    /// The most that any monitor's answer allows.
    pub fn least_lead(&self) -> Option<Duration> {
        self.question.as_ref()?.leads.values().min().copied()
    }

    /// Runs while the node blames its clock. It asks no more once it has its answers, so providers that lie about the
    /// time cost the monitors one question from each node.
    pub fn step(&mut self, now: Now, alarm: &mut Alarm) -> Step {
        if self.monitors < MONITORS_NEEDED {
            return Step::Wait;
        }
        self.question.take_if(|it| has_jumped(it.began, now));
        let (began, now, (least, most)) = (now, now.elapsed, INQUIRY_PAUSES);
        let Some(question) = &mut self.question else {
            let (leads, seconded_at) = Default::default();
            self.question = Some(Question { began, asked_at: now, leads, seconded_at });
            alarm.set(now + least);
            return Step::Ask;
        };
        if let Some(seconded_at) = question.seconded_at {
            let has_all = question.leads.len() == self.monitors;
            let is_over = has_all || alarm.reached(now, seconded_at + LAST_MONITOR_WAIT);
            return self.least_lead().filter(|_| is_over).map_or(Step::Wait, Step::Lead);
        }
        let pause = (question.asked_at - question.began.elapsed).clamp(least, most);
        if !alarm.reached(now, question.asked_at + pause) {
            return Step::Wait;
        }
        question.asked_at = now;
        alarm.set(now + least);
        Step::Ask
    }
}
