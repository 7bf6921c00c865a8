//! When a node that has started or woken ends each [`Phase`] up to being synced, and what it has spent by then.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_protocol::{Done, Event, Input, Message, Output, Reason, Verdict};
use kestrel_scenario::{Phase, Spent};

use super::disk::FaultyDisk;
use super::hooks::Meter;
use crate::clock::unix_ms;
use crate::control::Notice;
use crate::line::Line;
use crate::usage;

/// Reads what the process has spent.
#[derive(Clone)]
pub struct Gauges {
    pub line: Line,
    pub disk: Arc<FaultyDisk>,
    pub meter: Arc<Meter>,
}

impl Gauges {
    pub fn read(&self) -> Option<Spent> {
        let traffic = self.line.traffic();
        Some(Spent {
            cpu_us: usage::own_cpu_us()?,
            queued_us: usage::queued_ns(std::process::id()).map(|(_, ns)| ns / 1000).sum(),
            disk_us: self.disk.waited_us(),
            received_bytes: traffic.received,
            sent_bytes: traffic.sent,
            bundle_bytes: self.meter.tally(traffic).counters.bundle_bytes,
        })
    }
}

pub struct Laps {
    gauges: Gauges,
    /// Each with its Unix millisecond. `None` from when the node is synced until it next wakes.
    reached: Option<BTreeMap<Phase, (u64, Spent)>>,
    target_height: u32,
}

impl Laps {
    pub fn new(gauges: Gauges) -> Self {
        Self { gauges, reached: Some(BTreeMap::new()), target_height: 0 }
    }

    pub fn on_input(&mut self, input: &Input) {
        match input {
            Input::Woke => self.reached = Some(BTreeMap::new()),
            Input::Received { message: Message::Welcome(_), .. } => self.reach(Phase::Answered),
            Input::Done(Done::Checked { verdict: Verdict::Good { .. }, .. }) => {
                self.reach(Phase::FirstData)
            }
            Input::Done(Done::Applied { block, .. }) if block.height >= self.target_height => {
                // The target may have moved on since it was last reached.
                self.reached.as_mut().and_then(|reached| reached.remove(&Phase::AllData));
                self.reach(Phase::AllData);
            }
            _ => {}
        }
        self.reach(Phase::Running);
    }

    pub fn on_output(&mut self, output: &Output) {
        self.reach(Phase::Running);
        match output {
            Output::Event(Event::Replied { .. }) => self.reach(Phase::Answered),
            Output::Status(status) if status.reason == Reason::Current => {
                self.reach(Phase::Synced);
                self.reached.take().map(Notice::Laps).iter().for_each(super::tell);
            }
            Output::Status(status) if status.target != status.block => {
                self.target_height = status.target.height;
                self.reach(Phase::Headers);
            }
            _ => {}
        }
    }

    fn reach(&mut self, phase: Phase) {
        if let Some(reached) = self.reached.as_mut().filter(|it| !it.contains_key(&phase)) {
            reached.extend(self.gauges.read().map(|spent| (phase, (unix_ms(), spent))));
        }
    }
}
