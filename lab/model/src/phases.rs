//! Where the time of a wait went.

use std::collections::BTreeMap;
use std::fmt;

use kestrel_chain::BlockId;
use kestrel_protocol::{Done, Verdict};
use kestrel_scenario::{EventId, Timeline};
use serde::Serialize;

use crate::engine::Nanos;
use crate::intake::Intake;
use crate::world::SECOND;

/// What has happened to a node since it last confirmed a block.
#[derive(Clone, Copy, Debug, Default)]
pub struct Marks {
    first_header: Option<Nanos>,
    first_data: Option<Nanos>,
    last_applied: Option<Nanos>,
    pub intake: Intake,
}

impl Marks {
    pub fn on_header(&mut self, now: Nanos) {
        self.first_header.get_or_insert(now);
    }

    pub fn on_done(&mut self, done: &Done, now: Nanos) {
        match done {
            Done::Checked { verdict: Verdict::Good { .. }, .. } => {
                self.first_data.get_or_insert(now);
            }
            Done::Applied { .. } => self.last_applied = Some(now),
            _ => {}
        }
    }
}

/// One node's wait.
#[derive(Clone, Copy)]
struct Wait {
    node: u32,
    since_s: f32,
    phases_s: [f32; 4],
    intake: Intake,
}

impl Wait {
    fn total_s(&self) -> f32 {
        self.phases_s.iter().sum()
    }
}

/// Collects the waits of each named event. The checker's figures are the ones to quote: this
/// counts only nodes that confirmed the event's own last block, or any block after a start.
#[derive(Default)]
pub struct Stopwatch {
    blocks: BTreeMap<BlockId, (EventId, Nanos)>,
    nodes: BTreeMap<u32, (EventId, Nanos)>,
    waits: BTreeMap<EventId, Vec<Wait>>,
}

impl Stopwatch {
    pub fn start_for_block(&mut self, block: BlockId, event: EventId, now: Nanos) {
        self.blocks.insert(block, (event, now));
    }

    pub fn start_for_node(&mut self, node: u32, event: EventId, now: Nanos) {
        self.nodes.insert(node, (event, now));
    }

    pub fn ready(&mut self, node: u32, block: BlockId, marks: &Marks, now: Nanos) {
        let started = self.nodes.remove(&node).or_else(|| self.blocks.get(&block).copied());
        let Some((event, since)) = started else { return };
        let mut reached = since;
        let ends = [marks.first_header, marks.first_data, marks.last_applied, Some(now)];
        let phases_s = ends.map(|end| {
            let began = reached;
            reached = reached.max(end.unwrap_or(0));
            seconds(reached - began)
        });
        self.waits.entry(event).or_default().push(Wait {
            node,
            since_s: seconds(since),
            phases_s,
            intake: marks.intake,
        });
    }

    pub fn finish(self, timeline: &Timeline) -> Breakdown {
        let (mut bands, mut intakes) = (Vec::new(), Vec::new());
        for (event, mut waits) in self.waits {
            let intake = Intake::mean(waits.iter().map(|wait| &wait.intake));
            intakes.push((timeline.events[event].name.clone(), intake));
            waits.sort_by(|a, b| a.total_s().total_cmp(&b.total_s()));
            let (count, hundredth) = (waits.len(), waits.len().div_ceil(100));
            let middle = (count - hundredth) / 2;
            for (nodes, first) in [("median", middle), ("slowest 1%", count - hundredth)] {
                let band = &waits[first..first + hundredth];
                let mean = |of: &dyn Fn(&Wait) -> f32| {
                    band.iter().map(of).sum::<f32>() / band.len() as f32
                };
                let relays =
                    mean(&|wait| u8::from(timeline.nodes[wait.node as usize].reachable).into());
                let example = band[band.len() / 2];
                bands.push(Band {
                    event: timeline.events[event].name.clone(),
                    nodes,
                    phases_s: [0, 1, 2, 3].map(|phase| mean(&|wait| wait.phases_s[phase])),
                    relays,
                    example: (example.node, example.since_s),
                });
            }
        }
        Breakdown { bands, intakes }
    }
}

fn seconds(nanos: Nanos) -> f32 {
    (nanos as f64 / SECOND as f64) as f32
}

/// The mean waits of a hundredth of an event's nodes.
#[derive(Clone, Debug, Serialize)]
struct Band {
    event: String,
    nodes: &'static str,
    /// Until a new header, until the first checked data, until the last block is applied, and
    /// until the providers' statements let the node confirm it.
    phases_s: [f32; 4],
    /// The share of them that accept connections.
    relays: f32,
    /// A node to trace, and the simulation's time at which its wait began.
    example: (u32, f32),
}

/// Prints as a table.
#[derive(Clone, Debug, Serialize)]
#[serde(transparent)]
pub struct Breakdown {
    bands: Vec<Band>,
    /// The mean for each event.
    #[serde(skip)]
    intakes: Vec<(String, Intake)>,
}

impl fmt::Display for Breakdown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{:24}  header  first data  all data  statements  relays  for example",
            "mean seconds until"
        )?;
        for Band { event, nodes, phases_s: [header, first, all, statements], relays, example } in
            &self.bands
        {
            let (name, relays, (node, since)) =
                (format!("{event}, {nodes}"), relays * 100.0, example);
            write!(f, "{name:24} {header:7.3} {first:+11.3} {all:+9.3} {statements:+11.3} ")?;
            writeln!(f, "{relays:6.0}%  node {node} from {since:.3} s")?;
        }
        for (event, intake) in &self.intakes {
            writeln!(f, "Mean KB received for {event}: {intake}")?;
        }
        Ok(())
    }
}
