//! What the players measure in each second: the servers' load, the nodes' calls, and the machines' own load.
//!
//! Its size depends on the length of a run, and not on the number of nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{Host, Millis};

/// A peak is the highest mean over so many seconds.
const PEAK_SECONDS: u64 = 10;

/// The bytes that one direction of a line was offered, by their fate. In a scaled fleet, each of a
/// node's bytes counts [`scale`](crate::Run::scale) times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Passage {
    pub served: u64,
    pub dropped: u64,
}

impl Passage {
    pub fn offered(self) -> u64 {
        self.served + self.dropped
    }

    fn since(self, earlier: Self) -> Self {
        let served = self.served.saturating_sub(earlier.served);
        Self { served, dropped: self.dropped - earlier.dropped }
    }
}

/// The load of a provider or a monitor in some stretch of time, and its state at the end of that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ServerLoad {
    pub received: Passage,
    pub sent: Passage,
    /// Callers whose handshake it answered, and those that it closed before that.
    pub callers_served: u64,
    pub callers_shed: u64,
    /// What it made of questions by datagram.
    pub questions_answered: u64,
    pub cookies_sent: u64,
    pub questions_shed: u64,
    /// The lasting peers that it has admitted, if it runs.
    pub members: Option<u64>,
    /// The time since it last signed a statement. A monitor signs none.
    pub unsigned_ms: Option<Millis>,
}

impl ServerLoad {
    /// What happened between two readings of one process's totals.
    pub fn since(self, earlier: Self) -> Self {
        Self {
            received: self.received.since(earlier.received),
            sent: self.sent.since(earlier.sent),
            callers_served: self.callers_served - earlier.callers_served,
            callers_shed: self.callers_shed - earlier.callers_shed,
            questions_answered: self.questions_answered - earlier.questions_answered,
            cookies_sent: self.cookies_sent - earlier.cookies_sent,
            questions_shed: self.questions_shed - earlier.questions_shed,
            ..self
        }
    }
}

/// Nodes' calls to providers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Calls {
    pub by_reason: BTreeMap<String, u64>,
    /// The time for which each node's gate held back a question or a call, summed over the nodes.
    pub held_ms: Millis,
}

impl Calls {
    pub fn new(by_reason: impl IntoIterator<Item = (&'static str, u64)>, held_ms: Millis) -> Self {
        let made = by_reason.into_iter().filter(|(_, count)| *count > 0);
        Self { by_reason: made.map(|(reason, count)| (reason.into(), count)).collect(), held_ms }
    }

    pub fn add(&mut self, more: &Calls) {
        for (reason, count) in &more.by_reason {
            *self.by_reason.entry(reason.clone()).or_default() += count;
        }
        self.held_ms += more.held_ms;
    }
}

/// What one machine did to the processes of a run in one second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MachineLoad {
    /// The longest that a watched thread stood in a run queue, and the time that was stolen from the mean core.
    pub queued_ms: Millis,
    /// The datagrams that the kernel delivered, and the packets that it dropped for lack of room.
    pub delivered: u64,
    pub dropped: u64,
}

impl MachineLoad {
    pub(crate) fn loss(self) -> f64 {
        self.dropped as f64 / (self.delivered + self.dropped).max(1) as f64
    }
}

/// Everything by the second of the run.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Seconds {
    pub servers: BTreeMap<Host, BTreeMap<u64, ServerLoad>>,
    pub calls: BTreeMap<u64, Calls>,
    /// The worst machine's delay, and the packets of the machine that lost the largest share.
    pub machines: BTreeMap<u64, MachineLoad>,
    /// The seconds in which some process stood still.
    pub stalled: BTreeSet<u64>,
}

impl Seconds {
    pub fn note_machine(&mut self, second: u64, new: MachineLoad) {
        let worst = self.machines.entry(second).or_insert(new);
        let lossier = if new.loss() > worst.loss() { new } else { *worst };
        *worst = MachineLoad { queued_ms: worst.queued_ms.max(new.queued_ms), ..lossier };
    }

    fn providers(&self) -> impl Iterator<Item = &BTreeMap<u64, ServerLoad>> + Clone {
        self.servers.iter().filter(|(host, _)| matches!(host, Host::Provider(_))).map(|it| it.1)
    }

    /// The figures of the seconds that `counts` picks. `None` if no provider's load is known for them.
    pub fn figures(&self, counts: impl Fn(u64) -> bool, scale: u32) -> Option<LoadFigures> {
        let (scale, counts) = (u64::from(scale), &counts);
        let picked = || self.providers().flatten().filter(|it| counts(*it.0)).map(|it| it.1);
        let sum = |part: fn(&ServerLoad) -> u64| picked().map(part).sum::<u64>();
        let peak_mbit = |part: fn(&ServerLoad) -> u64| {
            let sums = self.providers().flat_map(|seconds| {
                seconds.keys().filter(|first| counts(**first)).map(move |&first| {
                    seconds.range(first..first + PEAK_SECONDS).map(|it| part(it.1)).sum::<u64>()
                })
            });
            sums.max().unwrap_or(0) as f64 * 8e-6 / PEAK_SECONDS as f64
        };
        picked().next()?;
        let mut calls = Calls::default();
        self.calls.iter().filter(|it| counts(*it.0)).for_each(|it| calls.add(it.1));
        calls.by_reason.values_mut().for_each(|count| *count *= scale);
        let offered = sum(|it| it.received.offered() + it.sent.offered());
        let unsigned_ms = picked().filter_map(|it| it.unsigned_ms).max();
        Some(LoadFigures {
            fewest_members: picked().filter_map(|it| it.members).min(),
            offered_in_mbit: peak_mbit(|it| it.received.offered()),
            offered_out_mbit: peak_mbit(|it| it.sent.offered()),
            dropped_share: sum(|it| it.received.dropped + it.sent.dropped) as f64
                / offered.max(1) as f64,
            callers_served: sum(|it| it.callers_served) * scale,
            callers_shed: sum(|it| it.callers_shed) * scale,
            questions_answered: sum(|it| it.questions_answered) * scale,
            cookies_sent: sum(|it| it.cookies_sent) * scale,
            questions_shed: sum(|it| it.questions_shed) * scale,
            longest_unsigned_s: unsigned_ms.map(|ms| ms as f64 / 1e3),
            calls: calls.by_reason,
            held_s: (calls.held_ms * scale) as f64 / 1e3,
        })
    }

    /// `load.json`: a list for each figure, with one place for each second.
    pub fn table(&self, scale: u32) -> Value {
        let servers = self.servers.values().filter_map(|seconds| seconds.keys().last());
        let last = servers.chain(self.calls.keys().last()).chain(self.machines.keys().last()).max();
        let (count, times) = (last.map_or(0, |last| last + 1), u64::from(scale));
        let column = |figure: &dyn Fn(&u64) -> Option<u64>| -> Value {
            (0..count).map(|second| figure(&second)).collect()
        };
        let server = |seconds: &BTreeMap<u64, ServerLoad>| {
            let of = |part: &dyn Fn(&ServerLoad) -> u64| column(&|at| seconds.get(at).map(part));
            let bytes = |way: fn(&ServerLoad) -> Passage| {
                json!({
                    "offered": of(&|it| way(it).offered()),
                    "served": of(&|it| way(it).served),
                    "dropped": of(&|it| way(it).dropped),
                })
            };
            json!({
                "received_bytes": bytes(|it| it.received),
                "sent_bytes": bytes(|it| it.sent),
                "callers_served": of(&|it| it.callers_served * times),
                "callers_shed": of(&|it| it.callers_shed * times),
                "questions_answered": of(&|it| it.questions_answered * times),
                "cookies_sent": of(&|it| it.cookies_sent * times),
                "questions_shed": of(&|it| it.questions_shed * times),
                "members": column(&|at| seconds.get(at)?.members),
                "unsigned_ms": column(&|at| seconds.get(at)?.unsigned_ms),
            })
        };
        let calls = |part: &dyn Fn(&Calls) -> u64| {
            column(&|at| Some(self.calls.get(at).map_or(0, part) * times))
        };
        let reasons = BTreeSet::from_iter(self.calls.values().flat_map(|it| it.by_reason.keys()));
        let made = |reason| calls(&|it| it.by_reason.get(reason).copied().unwrap_or(0));
        let machines =
            |part: fn(&MachineLoad) -> u64| column(&|at| self.machines.get(at).map(part));
        let servers = self.servers.iter().map(|(host, it)| (host.to_string(), server(it)));
        json!({
            "scale": scale,
            "servers": BTreeMap::from_iter(servers),
            "calls": BTreeMap::from_iter(reasons.into_iter().map(|reason| (reason, made(reason)))),
            "held_ms": calls(&|it| it.held_ms),
            "machines": {
                "queued_ms": machines(|it| it.queued_ms),
                "delivered": machines(|it| it.delivered),
                "dropped": machines(|it| it.dropped),
            },
        })
    }
}

/// The providers' load and the nodes' calls, for the fleet that the run stands for.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LoadFigures {
    /// The most that any provider's line was offered, as a mean over ten seconds.
    pub offered_in_mbit: f64,
    pub offered_out_mbit: f64,
    /// Of all bytes that the providers' lines were offered.
    pub dropped_share: f64,
    pub callers_served: u64,
    pub callers_shed: u64,
    pub questions_answered: u64,
    pub cookies_sent: u64,
    pub questions_shed: u64,
    pub fewest_members: Option<u64>,
    pub longest_unsigned_s: Option<f64>,
    pub calls: BTreeMap<String, u64>,
    pub held_s: f64,
}

impl fmt::Display for LoadFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered_in_mbit, offered_out_mbit, callers_served, callers_shed, .. } = self;
        write!(
            f,
            "a provider was offered up to {offered_in_mbit:.1} Mbit/s in and {offered_out_mbit:.1} out; "
        )?;
        let percent = self.dropped_share * 100.0;
        write!(f, "{percent:.1}% dropped, {callers_served} callers served, {callers_shed} shed")?;
        let Self { questions_answered, questions_shed, .. } = self;
        write!(f, ", {questions_answered} questions answered, {questions_shed} shed")?;
        if !self.calls.is_empty() {
            let calls = self.calls.iter().map(|(reason, count)| format!("{reason} {count}"));
            let calls = Vec::from_iter(calls).join(", ");
            write!(f, "; calls: {calls}; held {:.0} s at gates", self.held_s)?;
        }
        Ok(())
    }
}
