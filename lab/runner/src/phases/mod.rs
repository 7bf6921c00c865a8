//! `phases.md`: where the time went between a node's start or wake and its being ready, or having bought.

mod table;

use std::collections::{BTreeMap, HashMap};

use kestrel_scenario::{
    Action, EventId, Host, HostEvent, Millis, Observation, Phase, Purchase, Seen, Spent, Timeline,
};

pub use table::tables;

/// In a table's order. A return with no purchase ends with [`Phase::Ready`].
const PHASES: [Phase; 9] = {
    use Phase::*;
    [Running, Answered, Headers, FirstData, AllData, Synced, Ready, Previewed, Ordered]
};

/// One timed start or wake, with the purchase that goes with it.
#[derive(Debug, Default, PartialEq)]
struct Return {
    node: u32,
    began: Millis,
    /// How long each phase took, and what it cost. There are none if the return did not end.
    laps: Vec<(Millis, Spent)>,
}

impl Return {
    fn ms_through(&self, phases: usize) -> Millis {
        self.laps[..phases].iter().map(|(ms, _)| ms).sum()
    }

    fn ms(&self) -> Millis {
        self.ms_through(self.laps.len())
    }
}

/// What a record has of one return.
struct Sightings {
    node: u32,
    began: Millis,
    step: usize,
    purchase: Option<usize>,
    reached: BTreeMap<Phase, (Millis, Spent)>,
}

/// The returns by event, which is the purchase's if there is one. `record` is in order of time.
fn returns(timeline: &Timeline, record: &[&Observation]) -> BTreeMap<EventId, Vec<Return>> {
    let (mut all, mut open) = (Vec::<Sightings>::new(), HashMap::new());
    for &&Observation { at, ref seen } in record {
        match *seen {
            Seen::Did { step } => match &timeline.steps[step].action {
                &Action::Host(Host::Node(node), HostEvent::Start {} | HostEvent::Wake {}) => {
                    let (purchase, reached) = (purchase_with(timeline, step), BTreeMap::new());
                    open.insert(node, all.len());
                    all.push(Sightings { node, began: at, step, purchase, reached });
                }
                Action::Host(
                    Host::Node(node),
                    HostEvent::Stop {}
                    | HostEvent::Kill {}
                    | HostEvent::PowerLoss {}
                    | HostEvent::Sleep {},
                ) => drop(open.remove(node)),
                _ => {}
            },
            Seen::Reached { node, phase, spent } if let Some(&index) = open.get(&node) => {
                all[index].reached.entry(phase).or_insert((at, spent));
            }
            _ => {}
        }
    }
    let (bought, mut by_event) = (bought(record), BTreeMap::<_, Vec<_>>::new());
    for seen in all {
        if let Some(event) = timeline.steps[seen.purchase.unwrap_or(seen.step)].event {
            let laps = laps(timeline, &seen, &bought).unwrap_or_default();
            by_event.entry(event).or_default().push(Return {
                node: seen.node,
                began: seen.began,
                laps,
            });
        }
    }
    by_event
}

/// The step that `with_purchase` has added to this one.
fn purchase_with(timeline: &Timeline, step: usize) -> Option<usize> {
    let (own, next) = (&timeline.steps[step], timeline.steps.get(step + 1)?);
    let Action::Host(host, _) = own.action else { return None };
    (next.at == own.at && next.action == Action::Host(host, HostEvent::Purchase {}))
        .then_some(step + 1)
}

/// When each purchase step's swap reached a miner, unless a later one for its row replaced it.
fn bought(record: &[&Observation]) -> HashMap<usize, Millis> {
    let arrivals = record.iter().filter_map(|it| match it.seen {
        Seen::InMempool { txid, since } => Some((txid, since)),
        _ => None,
    });
    let arrivals = HashMap::<_, _>::from_iter(arrivals);
    let swaps = record.iter().filter_map(|it| match it.seen {
        Seen::Purchased { step, swap: Some(Purchase { txid, row, .. }), .. } => {
            Some((*arrivals.get(&txid)?, row, step))
        }
        _ => None,
    });
    let mut swaps = Vec::from_iter(swaps);
    swaps.sort();
    let winners =
        HashMap::<_, _>::from_iter(swaps.into_iter().map(|(at, row, it)| (row, (it, at))));
    winners.into_values().collect()
}

/// A phase that was skipped, or that ended out of order, gets only the time that no other has.
fn laps(
    timeline: &Timeline,
    seen: &Sightings,
    bought: &HashMap<usize, Millis>,
) -> Option<Vec<(Millis, Spent)>> {
    let (last, end) = match seen.purchase {
        Some(step) => (Phase::Ordered, (*bought.get(&step)?, seen.reached.get(&Phase::Ordered)?.1)),
        None => (Phase::Ready, *seen.reached.get(&Phase::Ready)?),
    };
    let before = match timeline.steps[seen.step].action {
        Action::Host(_, HostEvent::Start {}) => Spent::default(),
        _ => seen.reached.get(&Phase::Running)?.1,
    };
    let mut previous = (seen.began, before);
    let lap = |&phase: &Phase| {
        let own = if phase == last { Some(&end) } else { seen.reached.get(&phase) };
        let own = *own.filter(|it| it.0 >= previous.0).unwrap_or(&previous);
        let own = if own.0 > end.0 { end } else { own };
        let (began, before) = std::mem::replace(&mut previous, own);
        (own.0.saturating_sub(began), own.1.since(before))
    };
    Some(PHASES.iter().take_while(|&&phase| phase <= last).map(lap).collect())
}

#[cfg(test)]
mod tests {
    use kestrel_scenario::{Hash, Mode, Options};

    use super::*;

    /// Three nodes on 8 Mbit/s and 80 ms wake at second 1 and buy. Node 0 loses its row to node 1.
    fn played() -> (Timeline, Vec<Observation>) {
        let scenario = "world.offers = 3
            homes.lines.slow = { share = 1, line = { down_mbit = 8 } }
            step = [{ at_s = 1, do = 'wake', nodes = 'all', with_purchase = 'main' }]";
        let options = Options { mode: Mode::Real, nodes: Some(3), seed: 0, size: None };
        let timeline = Timeline::parse("", scenario, options).unwrap();
        let mut record = Vec::new();
        for step in timeline.purchases() {
            let Action::Host(Host::Node(node), _) = timeline.steps[step].action else { panic!() };
            let mut see = |at, seen| record.push(Observation { at, seen });
            see(1_000, Seen::Did { step: step - 1 });
            // Node 2 gets its last block a second later than the others.
            let late = Millis::from(node / 2) * 1_000;
            for (at, phase, cpu_ms, bytes) in [
                (1_000, Phase::Running, 500, 7_000),
                (1_100, Phase::Answered, 510, 7_000),
                (1_600 + late, Phase::AllData, 610, 307_000),
                (1_700 + late, Phase::Previewed, 610, 307_000),
                (1_750 + late, Phase::Ready, 610, 307_000),
                (2_100 + late, Phase::Ordered, 610, 307_000),
            ] {
                let (cpu_us, received_bytes, bundle_bytes) = (cpu_ms * 1000, bytes, 2 * bytes);
                let spent = Spent { cpu_us, received_bytes, bundle_bytes, ..Spent::default() };
                see(at, Seen::Reached { node, phase, spent });
            }
            let (txid, row) = (Hash([node as u8; 32]), Hash([node as u8 / 2; 32]));
            let swap = Some(Purchase { txid, row, tokens: 1, price: 1 });
            see(2_100 + late, Seen::Purchased { step, swap, remark: String::new() });
            see(9_000, Seen::InMempool { txid, since: 2_000 + late - Millis::from(node == 0) });
        }
        record.sort_by_key(|it| it.at);
        (timeline, record)
    }

    #[test]
    fn phases_add_up_to_the_wait_and_a_lost_race_has_none() {
        let (timeline, record) = played();
        let mut returns = returns(&timeline, &Vec::from_iter(&record)).remove(&0).unwrap();
        returns.sort_by_key(|it| it.node);
        assert_eq!(Vec::from_iter(returns.iter().map(Return::ms)), [0, 1_000, 2_000]);
        let laps = returns[1].laps.iter().map(|(ms, spent)| (*ms, spent.cpu_us / 1000));
        let idle = (0, 0);
        assert_eq!(
            Vec::from_iter(laps),
            [idle, (100, 10), idle, idle, (500, 100), idle, (150, 0), idle, (250, 0)]
        );
    }

    #[test]
    fn the_tables_give_the_shares_the_limit_and_the_cause_of_the_slowest() {
        let (timeline, record) = played();
        let text = tables(&timeline, &Vec::from_iter(&record));
        for expected in [
            "3 returns, of which 1 did not end",
            "| All data | 0.60 | 1.60 | 1.60 | 1.60 | 1000 | 100 | 300 | 0 | 0 | 600 |",
            "| All | | | | | 1500 | 7% | 20% | 0% | 0% | 73% |",
            "| slow | 2 | 1.00 | 2.00 | 0.50 |",
            "| 2.00 | All data +1.00 |",
        ] {
            assert!(text.contains(expected), "no {expected} in {text}");
        }
    }
}
