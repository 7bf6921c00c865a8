//! A catch-up takes about its line's time and bytes, from 128 kbit/s to 300 Mbit/s, with loss and beside bad relays.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::BlockId;
use kestrel_protocol::*;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Leaf;

const RELAYS: usize = 8;
const BLOCKS: u32 = 40;
const TIP: &str = "a40";
const BUNDLE: usize = 100_000;
const CHUNK: usize = 4_000;
const ROUND_TRIP: Duration = Duration::from_millis(120);
const SLOW_LINES_SLACK: Duration = Duration::from_secs(30);
const RUNGS_KBIT: [u32; 7] = [128, 256, 512, 2_000, 10_000, 50_000, 300_000];

#[derive(Clone, Copy, Debug, Default)]
struct Conditions {
    /// The part of the chunks after which their connection stalls.
    loss: f64,
    /// A stall lasts a round trip over QUIC. Over TCP it is a time-out, which may have doubled a few times.
    is_tcp: bool,
    /// So many relays are bad, and leave this gap between chunks.
    bad: (usize, Duration),
}

#[derive(Default)]
struct Relay {
    /// The chunks that it has yet to send, each with the time at which its request arrives.
    queue: VecDeque<(Duration, BlockId, u8)>,
    free_at: Duration,
}

impl Relay {
    fn ready_at(&self) -> Option<Duration> {
        self.queue.front().map(|(at, ..)| self.free_at.max(*at))
    }
}

#[derive(Debug)]
struct Outcome {
    time: Duration,
    bytes: usize,
    expelled: Vec<usize>,
    rescues: usize,
    /// The mean count of honest relays that were sending at once, in the second half.
    flows: f64,
}

fn time_on(kbit: u32, bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 * 8e-3 / f64::from(kbit))
}

/// The line carries one chunk at a time, from a random one of the relays that have one ready.
fn catch_up(kbit: u32, conditions: Conditions, seed: u64) -> Outcome {
    let Conditions { loss, is_tcp, bad: (bad, gap) } = conditions;
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut leaf = Leaf { are_alive: true, ..Leaf::with_relays(RELAYS as u8, 3 * ROUND_TRIP) };
    leaf.signed = TIP;
    let (start, rescues) = (leaf.now, leaf.rescues);
    leaf.hear(0, Message::Tip { tip: leaf.blocks[TIP].id(), headers: Vec::new() });
    let mut sent: Vec<_> = (0..RELAYS).flat_map(|relay| leaf.hear_holds(relay, TIP)).collect();
    let mut relays: [Relay; RELAYS] = Default::default();
    let (parts, chunk) = ((BUNDLE / CHUNK) as u8, Bytes::from(vec![0; CHUNK]));
    let (mut bytes, mut flows) = (0, Vec::new());
    while leaf.machine.stats().applied_height < BLOCKS
        && leaf.now < start + Duration::from_secs(900)
    {
        for (to, message) in sent.drain(..) {
            let Some(relay) = leaf.relays[..RELAYS].iter().position(|it| *it == to) else {
                continue;
            };
            let queue = &mut relays[relay].queue;
            match message {
                Message::GetBundle { block, .. } => {
                    queue.extend((0..parts).map(|part| (leaf.now + ROUND_TRIP, block, part)))
                }
                // What is in the socket still comes.
                Message::Cancel { block, .. } => {
                    let mut places = 0..;
                    queue.retain(|(_, of, _)| places.next() < Some(10) || *of != block)
                }
                _ => {}
            }
        }
        for (relay, id) in relays.iter_mut().zip(&leaf.relays) {
            relay.queue.retain(|_| !leaf.closed.contains(id));
        }
        let is_ready = |it: &usize| relays[*it].ready_at().is_some_and(|at| at <= leaf.now);
        let Some(from) = (0..RELAYS).filter(is_ready).choose(&mut rng) else {
            let ready_at = relays.iter().filter_map(Relay::ready_at);
            let next = ready_at.fold(leaf.machine.deadline(), Duration::min);
            sent = leaf.run_for(next - leaf.now, Duration::ZERO);
            continue;
        };
        flows.push(relays[bad..].iter().filter(|it| !it.queue.is_empty()).count());
        let stall = match rng.random_bool(loss) {
            true if is_tcp => Duration::from_millis(300) * (1 << rng.random_range(0..4)),
            true => ROUND_TRIP,
            false => Duration::ZERO,
        };
        let relay = &mut relays[from];
        let (_, block, part) = relay.queue.pop_front().unwrap();
        relay.free_at = leaf.now + stall + if from < bad { gap } else { time_on(20_000, CHUNK) };
        sent = leaf.run_for(time_on(kbit, CHUNK), Duration::ZERO);
        sent.extend(leaf.hear(from, Message::Bundle { block, part, parts, bytes: chunk.clone() }));
        bytes += CHUNK;
    }
    let later = &flows[flows.len() / 2..];
    Outcome {
        time: leaf.now - start,
        bytes,
        expelled: (0..RELAYS).filter(|it| leaf.closed.contains(&leaf.relays[*it])).collect(),
        rescues: leaf.rescues - rescues,
        flows: later.iter().sum::<usize>() as f64 / later.len() as f64,
    }
}

/// Returns the outcomes on the lowest rung.
fn climb(conditions: Conditions, slack: Duration) -> Vec<Outcome> {
    let needed = BLOCKS as usize * BUNDLE;
    let rungs = RUNGS_KBIT.into_iter().flat_map(|kbit| (1..=3).map(move |seed| (kbit, seed)));
    let outcomes = rungs.filter_map(|(kbit, seed)| {
        let outcome = catch_up(kbit, conditions, seed);
        let case = format!("{kbit} kbit/s, seed {seed}, {conditions:?}: {outcome:?}");
        let slack = if kbit < 1_000 { SLOW_LINES_SLACK } else { slack };
        assert!(outcome.time <= time_on(kbit, needed) * 3 / 2 + slack, "{case}");
        assert!(outcome.bytes <= needed * 13 / 10, "{case}");
        assert!(outcome.expelled.iter().all(|relay| *relay < conditions.bad.0), "{case}");
        (kbit == RUNGS_KBIT[0]).then_some(outcome)
    });
    outcomes.collect()
}

#[test]
fn a_clean_line_is_kept_full_and_a_slow_one_by_few_relays_at_a_time() {
    for outcome in climb(Conditions::default(), Duration::from_secs(1)) {
        assert!(outcome.flows < 3.0 && outcome.rescues <= 20, "{outcome:?}");
    }
}

#[test]
fn loss_costs_little() {
    climb(Conditions { loss: 0.07, ..Conditions::default() }, Duration::from_secs(3));
}

#[test]
fn so_do_the_stalls_of_tcp() {
    let conditions = Conditions { loss: 0.03, is_tcp: true, ..Conditions::default() };
    climb(conditions, Duration::from_secs(10));
}

#[test]
fn relays_that_trickle_hold_up_no_line_even_if_only_one_is_honest() {
    for (bad, gap_ms) in [(3, 350), (3, 5_000), (7, 350), (7, 2_000)] {
        let bad = (bad, Duration::from_millis(gap_ms));
        climb(Conditions { bad, ..Conditions::default() }, Duration::from_secs(10));
    }
}

#[test]
fn relays_that_fall_silent_hold_up_no_line() {
    let bad = (4, Duration::from_secs(3_600));
    climb(Conditions { bad, ..Conditions::default() }, Duration::from_secs(5));
}
