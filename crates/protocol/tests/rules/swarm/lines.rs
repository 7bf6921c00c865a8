//! A catch-up from eight relays fills the node's line without flooding it, whatever its speed.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kestrel_protocol::*;

use super::Leaf;

const RELAYS: u8 = 8;
const MEAN_BUNDLE: usize = 90_000;
const FULL_BUNDLE: usize = 600_000;

/// A first-in, first-out queue that sends at a fixed rate.
#[derive(Clone, Copy)]
struct Pipe {
    mbit: f64,
    free_at: Duration,
}

impl Pipe {
    fn new(mbit: f64) -> Self {
        Self { mbit, free_at: Duration::ZERO }
    }

    fn time_for(self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 * 8e-6 / self.mbit)
    }

    /// When bytes that enter at `at` have left.
    fn pass(&mut self, at: Duration, bytes: usize) -> Duration {
        self.free_at = self.free_at.max(at) + self.time_for(bytes);
        self.free_at
    }
}

struct Line {
    downlink: Pipe,
    round_trip: Duration,
    uplinks: [Pipe; RELAYS as usize],
    /// The first request for this height is never answered.
    withheld: Option<u32>,
}

#[derive(Debug)]
struct Outcome {
    /// The wait over the time that the node's line needs for one copy of each block.
    slowdown: f64,
    second_copies: usize,
    /// The longest that any bytes waited in the node's own line.
    longest_queue: Duration,
}

impl Line {
    fn new(mbit: f64, round_trip_ms: u64) -> Self {
        let (downlink, uplinks) = (Pipe::new(mbit), [Pipe::new(20.0); RELAYS as usize]);
        Self { downlink, round_trip: Duration::from_millis(round_trip_ms), uplinks, withheld: None }
    }

    /// The relays ignore cancellations, as if each came too late.
    fn catch_up(mut self, blocks: u32, bytes: usize) -> Outcome {
        let mut leaf = Leaf::with_relays(RELAYS, 3 * self.round_trip);
        leaf.blocks.fork("b", "a0", blocks);
        let (tip, start) = (format!("b{blocks}"), leaf.now);
        leaf.hear(0, Message::Tip { tip: leaf.blocks[&tip].id(), headers: Vec::new() });
        let mut sent: Vec<_> =
            (0..RELAYS.into()).flat_map(|it| leaf.hear_holds(it, &tip)).collect();

        // Parts by when they reach the node's line, and then by when they have passed it.
        let mut on_the_way = BTreeMap::new();
        let (bundle, mut asked, mut longest_queue) =
            (Bytes::from(vec![0; bytes]), 0, Duration::ZERO);
        while leaf.machine.stats().applied_height < blocks {
            for (to, message) in sent.drain(..) {
                let Message::GetBundle { block, .. } = message else { continue };
                asked += 1;
                if self.withheld.take_if(|height| *height == block.height).is_some() {
                    continue;
                }
                let relay = leaf.relays.iter().position(|it| *it == to).unwrap();
                let parts = bytes.div_ceil(limits::PART_BYTES) as u8;
                for (part, chunk) in (0..).zip(bundle.chunks(limits::PART_BYTES)) {
                    let at = self.uplinks[relay].pass(leaf.now + self.round_trip, chunk.len());
                    let message =
                        Message::Bundle { block, part, parts, bytes: bundle.slice_ref(chunk) };
                    on_the_way.insert((at, relay, false), (chunk.len(), message));
                }
            }
            let deadline = leaf.machine.deadline();
            let Some(next) = on_the_way.first_entry().filter(|it| it.key().0 <= deadline) else {
                sent = leaf.run_for(deadline - leaf.now, Duration::ZERO);
                continue;
            };
            let ((at, relay, has_passed), (size, message)) = next.remove_entry();
            if has_passed {
                leaf.now = at;
                sent = leaf.hear(relay, message);
            } else {
                longest_queue = longest_queue.max(self.downlink.free_at.saturating_sub(at));
                on_the_way.insert((self.downlink.pass(at, size), relay, true), (size, message));
            }
        }
        let floor = self.downlink.time_for(blocks as usize * bytes);
        let slowdown = (leaf.now - start).div_duration_f64(floor);
        Outcome { slowdown, second_copies: asked - blocks as usize, longest_queue }
    }
}

#[test]
fn a_cable_line_is_filled_within_a_few_round_trips() {
    let outcome = Line::new(100.0, 80).catch_up(200, MEAN_BUNDLE);
    assert!(outcome.slowdown < 1.2 && outcome.second_copies == 0, "{outcome:?}");
}

#[test]
fn a_mobile_line_is_filled_and_not_flooded() {
    let outcome = Line::new(10.0, 200).catch_up(200, MEAN_BUNDLE);
    assert!(outcome.slowdown < 1.05 && outcome.second_copies == 0, "{outcome:?}");
    assert!(outcome.longest_queue < Duration::from_secs(1), "{outcome:?}");
}

#[test]
fn a_node_whose_line_is_full_blames_no_peer_and_asks_for_nothing_twice() {
    for (mbit, blocks, bytes) in
        [(5.0, 60, MEAN_BUNDLE), (5.0, 24, FULL_BUNDLE), (1.0, 60, MEAN_BUNDLE)]
    {
        let outcome = Line::new(mbit, 300).catch_up(blocks, bytes);
        assert!(outcome.slowdown < 1.1 && outcome.second_copies == 0, "{mbit}: {outcome:?}");
    }
}

#[test]
fn a_relay_that_crawls_or_sends_nothing_costs_little() {
    for mbit in [0.5, 0.000_1] {
        let mut line = Line::new(100.0, 80);
        line.uplinks[0] = Pipe::new(mbit);
        let outcome = line.catch_up(400, MEAN_BUNDLE);
        assert!(outcome.slowdown < 1.2 && outcome.second_copies < 10, "{mbit}: {outcome:?}");
    }
}

#[test]
fn a_block_that_a_relay_sits_on_while_it_sends_others_is_asked_of_another() {
    let outcome = Line { withheld: Some(40), ..Line::new(30.0, 200) }.catch_up(200, MEAN_BUNDLE);
    assert!(outcome.slowdown < 1.15 && outcome.second_copies == 1, "{outcome:?}");
}
