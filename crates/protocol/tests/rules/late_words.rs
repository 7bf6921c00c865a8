//! In a jam, words come late or not at all. A node is synced for 19 s after the signing of the last that vouches for
//! its block, whatever else it hears.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_protocol::{Input, Message, PeerId, Statement};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::bench::{Bench, Script};

const BOUND: Duration = Duration::from_secs(19);
const FROZEN: u8 = 0;

/// The ways in which a provider can stay at `a1`.
const FREEZES: [fn(&mut Script); 4] = [
    |_| (),
    |it| it.waives = true,
    |it| it.lacks = Some("a2".into()),
    |it| it.dissent = Some("a2".into()),
];

/// A node with a relay, which has followed the providers from 1 up to `live` to `a10`. The rest of seven are down.
fn beside_a_frozen_provider(freeze: fn(&mut Script), live: u8) -> (Bench, PeerId) {
    let mut bench = Bench::new(7);
    bench.wait(1);
    bench.change(live..7, |script| script.mute = true);
    bench.change(FROZEN..1, freeze);
    bench.reach(1..live, "a10");
    bench.wait(60);
    // A relay that had said nothing of those blocks would have been replaced.
    bench.refer_to_relay();
    bench.give(Input::Stalled);
    bench.wait(1);
    let relay = bench.relay_link();
    bench.wait(28);
    assert_eq!(bench.shows(), Ok("a10"));
    (bench, relay)
}

impl Bench {
    fn pass_on(&mut self, peer: PeerId, statement: Statement) {
        let message = Message::Statements(vec![statement.into()]);
        self.give(Input::Received { peer, message });
    }

    /// The chain moves on, and no call to any provider gets through from now on. Returns the time.
    fn jam(&mut self) -> Duration {
        self.providers.iter_mut().for_each(|script| script.mute = true);
        self.providers[1..].iter_mut().for_each(|script| script.tip = "a20".into());
        self.now
    }
}

/// A stall gives the frozen provider a new grace, in which it is current.
#[test]
fn a_frozen_providers_word_keeps_no_node_synced_after_the_others_fall_silent() {
    for (kind, live) in (0..FREEZES.len()).flat_map(|kind| [(kind, 7), (kind, 3)]) {
        let (mut bench, relay) = beside_a_frozen_provider(FREEZES[kind], live);
        bench.providers[usize::from(FROZEN)].mute = true;
        bench.give(Input::Stalled);
        bench.wait(25);
        assert_eq!(bench.shows(), Ok("a10"), "{kind}, {live}");
        bench.change(1..live, |_| ());
        bench.jam();
        let synced = (1..60).filter(|second| {
            bench.wait(1);
            if [18, 21].contains(second) {
                let word = bench.sign(FROZEN, None);
                bench.pass_on(relay, word);
            }
            bench.shows().is_ok()
        });
        assert_eq!(synced.max(), Some(18), "{kind}, {live}");
    }
}

/// Returns for how long after the news the node was synced at its old block.
fn stale_time(seed: u64) -> Duration {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let live = *[3, 4, 7].choose(rng).unwrap();
    let (mut bench, relay) = beside_a_frozen_provider(*FREEZES.choose(rng).unwrap(), live);
    for script in &mut bench.providers {
        script.is_unrelayed = true;
        script.dial_takes = Duration::from_millis(rng.random_range(0..3_000));
        script.answer_takes = Duration::from_millis(rng.random_range(0..6_000));
    }
    // The relay keeps the honest words in order, and takes this many seconds over each.
    let (pace, news_in) = (rng.random_range(1..12), rng.random_range(0..60));
    let (stall_in, frozen_from) = (rng.random_range(0..60), rng.random_range(0..80));
    let (mut queue, mut news_at, mut stale) = (VecDeque::new(), Duration::MAX, Duration::ZERO);
    for second in 0..news_in + 70 {
        if second == news_in {
            news_at = bench.jam();
        }
        if second < news_in && rng.random_bool(0.5) {
            queue.push_back(bench.sign(rng.random_range(1..live), None));
        }
        if let Some(word) = queue.pop_front_if(|_| second % pace == 0) {
            bench.pass_on(relay, word);
        }
        if second == stall_in {
            bench.give(Input::Stalled);
        }
        bench.providers[usize::from(FROZEN)].mute = second < frozen_from || rng.random();
        if second >= frozen_from && rng.random_bool(0.1) {
            let word = bench.sign(FROZEN, None);
            bench.pass_on(relay, word);
        }
        bench.wait(1);
        if bench.shows().is_ok() {
            stale = bench.now.saturating_sub(news_at);
        }
    }
    stale
}

#[test]
fn no_delays_or_stalls_keep_a_node_synced_for_19_s_after_the_news() {
    let times = Vec::from_iter((0..200).map(|seed| (stale_time(seed), seed)));
    let late = Vec::from_iter(times.iter().filter(|(time, _)| *time >= BOUND));
    assert!(late.is_empty(), "{} runs, and the worst: {:?}", late.len(), late.iter().max());
    assert!(times.iter().any(|(time, _)| *time > BOUND / 2), "no node was synced at the news");
}

#[test]
fn a_relay_that_falls_ever_further_behind_keeps_no_node_synced() {
    let (mut bench, relay) = beside_a_frozen_provider(FREEZES[1], 7);
    bench.providers.iter_mut().for_each(|script| script.mute = true);
    let (mut queue, mut signed_at) = (VecDeque::new(), bench.now);
    for second in 0..120 {
        queue.push_back((bench.now, bench.sign(1, None)));
        if let Some((at, word)) = queue.pop_front_if(|_| second % 4 == 0) {
            signed_at = at;
            bench.pass_on(relay, word);
        }
        bench.wait(1);
        let is_synced = bench.shows().is_ok();
        assert!(is_synced || second > 20, "the relay is not heard after {second} s");
        assert!(!is_synced || bench.now < signed_at + BOUND, "synced after {second} s");
    }
}
