//! Checks the records of a run, from one machine or from many.

use std::collections::HashMap;
use std::ops::{Range, RangeInclusive};
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use kestrel_scenario::{
    Action, ChainEvent, Checker, Event, Hash, Host, HostEvent, Limits, Millis, Observation, Seen,
    Step, Summary, Timeline, Truth, millis,
};

use crate::record::{Answers, Record};

/// The event that times the hosts of a machine that comes back.
const REJOIN_EVENT: &str = "rejoin";

/// Faults that were done to whole machines from outside, which no timeline holds.
#[derive(Clone, Debug, Default)]
pub struct OutsideFaults {
    /// Whether a record may end early, which then counts as a power loss at that moment.
    pub power_loss: bool,
    pub partitions: Vec<OutsidePartition>,
    /// Whether to check the nodes that have a record when others have none. Such a run never passes.
    pub partial: bool,
}

/// Reads `FIRST-LAST`, or one machine's number.
pub fn parse_machines(text: &str) -> Result<RangeInclusive<u32>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let parse = || Some(first.trim().parse().ok()?..=last.trim().parse().ok()?);
    parse().filter(|machines| !machines.is_empty()).context("write the machines as in 4-7")
}

/// `FIRST-LAST@FROM-TO`: these machines were cut off from the rest between those seconds.
#[derive(Clone, Debug, PartialEq)]
pub struct OutsidePartition {
    machines: RangeInclusive<u32>,
    during: Range<Millis>,
}

impl FromStr for OutsidePartition {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let (machines, seconds) = text.trim().split_once('@')?;
            let (from, to) = seconds.split_once('-')?;
            Some(Self {
                machines: parse_machines(machines).ok()?,
                during: millis(from.parse().ok()?)..millis(to.parse().ok()?),
            })
        };
        let found = parse().filter(|cut| !cut.during.is_empty());
        found.context("write the machines and the seconds, as in 4-7@30-75")
    }
}

/// The reference's answers by block.
struct Table<'a>(HashMap<Hash, &'a Answers>);

impl<'a> Table<'a> {
    fn new(records: &'a [Record]) -> Self {
        Self(records.iter().flat_map(|r| &r.answers).map(|row| (row.block, row)).collect())
    }
}

impl Truth for Table<'_> {
    fn balance(&mut self, block: Hash, address: &str) -> Option<u64> {
        let balances = &self.0.get(&block)?.balances;
        balances.iter().find(|(known, _)| known == address).map(|&(_, amount)| amount)
    }

    fn ledger_hash(&mut self, block: Hash) -> Option<[u8; 32]> {
        self.0.get(&block)?.ledger_hash
    }
}

/// Whether the run on a single machine still has a node to wait for.
pub fn is_waiting(timeline: &Timeline, record: &Record, now: Millis) -> bool {
    // Only an observation moves the checker's clock.
    let tick = Observation { at: now, seen: Seen::HostCpu { busy: 0.0 } };
    replay(timeline, std::slice::from_ref(record), record.head.nodes.clone(), &[tick]).is_waiting()
}

/// The records of a whole run, known to belong together.
pub struct Evidence<'a> {
    pub timeline: &'a Timeline,
    /// In order of machine, and then of time.
    pub records: Vec<Record>,
    faults: Vec<Observation>,
    end: Millis,
}

impl<'a> Evidence<'a> {
    /// The timeline gains a step for each outside fault.
    pub fn gather(
        timeline: &'a mut Timeline,
        mut records: Vec<Record>,
        outside: &OutsideFaults,
    ) -> Result<Self> {
        records.sort_by_key(|r| (r.head.machine, r.head.rejoined.as_ref().map(|rejoin| rejoin.at)));
        check_whole(timeline, &records, outside)?;
        check_blocks_come_first(timeline, &records[0])?;
        let faults = add_outside_steps(timeline, &records, outside);
        let ends = records.iter().filter(|record| record.complete).map(|record| record.alive_until);
        let end = ends.max().context("no machine played to the end")?;
        Ok(Self { timeline, records, faults, end })
    }

    pub fn judge(&self) -> Summary {
        self.judge_nodes(0..self.timeline.nodes.len() as u32)
    }

    /// Checks these nodes alone, against the chain and the providers of the whole run.
    pub fn judge_nodes(&self, nodes: Range<u32>) -> Summary {
        replay(self.timeline, &self.records, nodes, &self.faults).finish(self.end)
    }
}

/// The key for a stable sort, which keeps parents before children and a node's replies in order.
pub fn order(observation: &Observation) -> (Millis, bool) {
    (observation.at, !matches!(observation.seen, Seen::Block(_) | Seen::Moved { .. }))
}

fn replay<'a>(
    timeline: &'a Timeline,
    records: &[Record],
    nodes: Range<u32>,
    more: &[Observation],
) -> Checker<'a> {
    let share = |Record { head, .. }: &Record| {
        head.nodes.start.max(nodes.start)..head.nodes.end.min(nodes.end)
    };
    let is_server = |Record { head, .. }: &Record| head.machine == 0 || head.nodes.is_empty();
    let relevant = records.iter().filter(|record| is_server(record) || !share(record).is_empty());
    let mut all: Vec<_> = relevant.flat_map(|r| &r.observations).chain(more).collect();
    all.sort_by_key(|observation| order(observation));
    let covered = records.iter().flat_map(share);
    let (mut checker, mut truth) = (Checker::for_nodes(timeline, covered), Table::new(records));
    all.into_iter().for_each(|observation| checker.observe(observation, &mut truth));
    checker
}

/// A missing or foreign record must never make a run look better than it was.
fn check_whole(timeline: &Timeline, records: &[Record], outside: &OutsideFaults) -> Result<()> {
    let run = &records.first().context("there are no records")?.head.run;
    if let Some(other) = records.iter().find(|record| record.head.run != *run) {
        bail!("the record of machine {} is from another run", other.head.machine);
    }
    if let Some(pair) = records.windows(2).find(|pair| pair[0].head == pair[1].head) {
        bail!("the record of machine {} is there twice", pair[0].head.machine);
    }
    let first = records.iter().filter(|record| record.head.rejoined.is_none());
    let mut missing: Vec<_> = (0..run.machines).collect();
    first.for_each(|record| missing.retain(|&machine| machine != record.head.machine));
    let providers =
        records.iter().filter(|r| r.head.rejoined.is_none()).map(|r| r.head.providers.len());
    let only_nodes_are_missing = providers.sum::<usize>() == timeline.providers.len();
    ensure!(
        missing.is_empty() || (outside.partial && only_nodes_are_missing),
        "the records of these machines are missing: {missing:?}"
    );
    let short: Vec<_> = records.iter().filter(|r| !r.complete).map(|r| r.head.machine).collect();
    ensure!(
        short.is_empty() || outside.power_loss,
        "the records of these machines end early: {short:?}; if they were meant to lose power, say so with --power-loss"
    );
    ensure!(records[0].complete, "machine 0 holds the base chain and must play to the end");
    Ok(())
}

/// A chain event stamped before its blocks would time a wait for the old tip, which is zero.
fn check_blocks_come_first(timeline: &Timeline, record: &Record) -> Result<()> {
    let mut all: Vec<_> = record.observations.iter().collect();
    all.sort_by_key(|observation| order(observation));
    let (mut published, mut ordered) = (0, 0);
    for Observation { at, seen } in all.into_iter().filter(|observation| observation.at > 0) {
        match seen {
            Seen::Block(_) => published += 1,
            Seen::Did { step } => {
                if let Some(Action::Chain(
                    ChainEvent::Mine { blocks, .. }
                    | ChainEvent::Reorg { blocks, .. }
                    | ChainEvent::MineInvalid { blocks },
                )) = timeline.steps.get(*step).map(|step| &step.action)
                {
                    ordered += blocks;
                    ensure!(published >= ordered, "step {step} at {at} ms precedes its blocks");
                }
            }
            _ => {}
        }
    }
    Ok(())
}

fn add_outside_steps(
    timeline: &mut Timeline,
    records: &[Record],
    outside: &OutsideFaults,
) -> Vec<Observation> {
    let rejoin_event = timeline.events.len();
    if records.iter().any(|record| record.head.rejoined.is_some()) {
        timeline.events.push(Event { name: REJOIN_EVENT.into(), limits: Limits::default() });
    }
    // The checker goes by the observation's time. The step's own keeps the timeline in order.
    let last = timeline.steps.last().map_or(0, |step| step.at);
    let mut done = Vec::new();
    let mut add = |at, host, what, event| {
        done.push(Observation { at, seen: Seen::Did { step: timeline.steps.len() } });
        timeline.steps.push(Step { at: last, action: Action::Host(host, what), event });
    };
    for Record { head, complete, alive_until, .. } in records {
        if let Some(rejoin) = &head.rejoined {
            for &host in &rejoin.hosts {
                // A provider's event would time every node of the fleet.
                let event = matches!(host, Host::Node(_)).then_some(rejoin_event);
                add(rejoin.at, host, HostEvent::Start {}, event);
            }
        }
        if !complete {
            head.hosts().for_each(|host| add(*alive_until, host, HostEvent::PowerLoss {}, None));
        }
        for (index, cut) in outside.partitions.iter().enumerate() {
            if head.rejoined.is_none() && cut.machines.contains(&head.machine) {
                for host in head.hosts() {
                    let side = u8::MAX - index as u8;
                    add(cut.during.start, host, HostEvent::Partition { side }, None);
                    add(cut.during.end, host, HostEvent::Heal {}, None);
                }
            }
        }
    }
    done
}

#[cfg(test)]
mod tests {
    use kestrel_scenario::{Block, Mode, Options};

    use super::*;
    use crate::record::{Head, RunId};

    #[test]
    fn a_record_with_a_step_before_its_blocks_is_refused() {
        let options = Options { mode: Mode::Real, nodes: Some(1), seed: 0, size: None };
        let timeline = Timeline::parse("", "step = [{ at_s = 1, do = 'mine' }]", options).unwrap();
        let check = |published| {
            let (scenario, digest, size) = (String::new(), [0; 32], timeline.size);
            let run =
                RunId { scenario, digest, seed: 0, nodes: 1, size, machines: 1, start_at: None };
            let head = Head { run, machine: 0, nodes: 0..1, providers: vec![], rejoined: None };
            let (hash, parent, swaps) = Default::default();
            let block = Block { hash, parent, height: 1, work: 1, valid: true, swaps };
            let observations = vec![
                Observation { at: 1_000, seen: Seen::Did { step: 0 } },
                Observation { at: published, seen: Seen::Block(block) },
            ];
            check_blocks_come_first(&timeline, &Record { observations, ..Record::new(head) })
        };
        assert!(check(1_000).is_ok());
        assert!(check(1_001).is_err());
    }
}
