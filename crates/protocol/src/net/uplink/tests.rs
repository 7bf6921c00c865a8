//! A relay on a line with a queue that has no end, whose hosts are 40 ms away.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::limits::{LEAST_HISTORY_RATE, RESURVEY_AFTER};

const MS: Duration = Duration::from_millis(1);
const ONE_WAY: Duration = Duration::from_millis(40);
const HOSTS: u64 = 8;

struct Home {
    uplink: Uplink,
    now: Duration,
    mbit: f64,
    /// After a rest the line lets this much of its time through at once.
    burst: Duration,
    free_at: Duration,
    /// What the owner's own programs send.
    owner_mbit: f64,
    /// The share of packets that are lost, and repeated a round trip later.
    loss: f64,
    /// What a host says of a ping, given when it truly arrived.
    claim: fn(PeerId, Duration) -> Duration,
    pongs: BTreeMap<(Duration, PeerId), Duration>,
    ping_bytes: u64,
    /// The node runs only this often, and knows it.
    turn: Duration,
    lateness: Lateness,
    rng: SmallRng,
}

/// What history achieved, and the longest that the owner's traffic waited.
#[derive(Debug)]
struct Served {
    mbit: f64,
    queue: Duration,
}

impl Home {
    fn new(mbit: f64) -> Self {
        Self {
            uplink: Uplink::new(None),
            now: Duration::from_secs(1_000),
            mbit,
            burst: Duration::ZERO,
            free_at: Duration::ZERO,
            owner_mbit: 0.0,
            loss: 0.0,
            claim: |host, arrived| arrived + Duration::from_secs(host.0),
            pongs: BTreeMap::new(),
            ping_bytes: 0,
            turn: MS,
            lateness: Lateness::default(),
            rng: SmallRng::seed_from_u64(1),
        }
    }

    fn send(&mut self, bytes: u64) {
        let time = Duration::from_secs_f64(bytes as f64 * 8e-6 / self.mbit);
        self.free_at = self.free_at.max(self.now - self.burst) + time;
    }

    fn ping(&mut self, Ping { to, padding }: Ping) {
        self.send(with_framing(padding));
        self.ping_bytes += with_framing(padding);
        let is_lost = (0..=padding / 1_200).any(|_| self.rng.random_bool(self.loss));
        let arrives = self.free_at.max(self.now) + ONE_WAY * if is_lost { 3 } else { 1 };
        self.pongs.insert((arrives + ONE_WAY, to), (self.claim)(to, arrives));
    }

    fn run(&mut self, time: Duration, serves_history: bool) -> Served {
        let (end, mut bytes, mut queue) = (self.now + time, 0, Duration::ZERO);
        while self.now < end {
            self.lateness.expect(self.now + MS);
            self.now += self.turn;
            self.lateness.on_input(self.now, false);
            self.send((self.owner_mbit * 125.0) as u64);
            let (time, meter) = ((self.now, self.lateness), self.uplink.meter().unwrap());
            while let Some(pong) = self.pongs.first_entry().filter(|it| it.key().0 <= time.0) {
                let ((_, from), claim) = pong.remove_entry();
                meter.on_pong(time.0, time.1, from, claim.as_micros() as u64);
            }
            let pings = meter.poll(time, true, (0..HOSTS).map(PeerId), &mut self.rng);
            pings.into_iter().for_each(|ping| self.ping(ping));
            while serves_history && self.uplink.history_busy_until(self.now).is_none() {
                let part = self.uplink.part_bytes(self.lateness);
                self.uplink.on_history_sent(self.now, self.lateness, part);
                self.send(with_framing(part));
                bytes += with_framing(part);
            }
            queue = queue.max(self.free_at.saturating_sub(self.now));
        }
        Served { mbit: bytes as f64 * 8e-6 / time.as_secs_f64(), queue }
    }

    /// The rate that the node has settled on, over its line's.
    fn survey(&mut self, time: Duration) -> f64 {
        self.run(time, false);
        self.uplink.rate() as f64 * 8e-6 / self.mbit
    }
}

const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

#[test]
fn a_relay_finds_its_uplink_within_seconds_and_then_leaves_it_alone() {
    for (mbit, loss) in [(1.0, 0.0), (2.0, 0.025), (6.0, 0.01), (20.0, 0.01), (100.0, 0.005)] {
        let mut home = Home { loss, ..Home::new(mbit) };
        let found = home.survey(secs(10));
        assert!((0.8..1.0).contains(&found), "{mbit}: {found}");
        home.ping_bytes = 0;
        home.survey(RESURVEY_AFTER);
        assert!(home.ping_bytes < 250_000, "{mbit}: {}", home.ping_bytes);
    }
}

#[test]
fn a_line_that_lets_a_burst_through_is_not_taken_for_a_faster_one() {
    let found = Home { burst: 10 * MS, ..Home::new(6.0) }.survey(secs(10));
    assert!((0.8..1.0).contains(&found), "{found}");
}

#[test]
fn the_rate_follows_a_line_that_changes_and_at_once_after_a_move() {
    let mut home = Home::new(20.0);
    home.survey(secs(10));
    for mbit in [4.0, 40.0] {
        home.mbit = mbit;
        assert!((0.8..1.0).contains(&home.survey(RESURVEY_AFTER + secs(20))), "{mbit}");
    }
    home.mbit = 6.0;
    home.uplink.meter().unwrap().start_over();
    assert!((0.8..1.0).contains(&home.survey(secs(1))));
}

#[test]
fn history_fills_an_idle_line_and_delays_its_owner_by_under_50_ms() {
    for mbit in [2.0, 6.0, 20.0, 100.0] {
        let mut home = Home { loss: 0.01, ..Home::new(mbit) };
        home.survey(secs(10));
        let served = home.run(secs(60), true);
        assert!(served.mbit > 0.8 * mbit && served.queue < 50 * MS, "{mbit}: {served:?}");
    }
}

#[test]
fn history_that_makes_no_queue_draws_few_pings() {
    let mut home = Home::new(20.0);
    home.survey(secs(10));
    home.ping_bytes = 0;
    home.run(secs(10), true);
    assert!(home.ping_bytes / with_framing(0) < 150, "{}", home.ping_bytes / with_framing(0));
}

#[test]
fn history_takes_only_what_the_owner_leaves_and_comes_back_afterwards() {
    let mut home = Home::new(20.0);
    home.survey(secs(10));
    home.owner_mbit = 12.0;
    home.run(secs(5), true);
    let beside = home.run(secs(60), true);
    assert!((6.0..8.0).contains(&beside.mbit) && beside.queue < 50 * MS, "{beside:?}");

    home.owner_mbit = 20.0;
    home.run(secs(10), true);
    assert!(home.run(secs(10), true).mbit < 1.1 * LEAST_HISTORY_RATE as f64 * 8e-6);

    home.owner_mbit = 0.0;
    home.run(secs(25), true);
    assert!(home.run(secs(10), true).mbit > 16.0);
}

#[test]
fn a_few_hosts_with_false_clocks_neither_flood_the_line_nor_stop_history() {
    let claims: [fn(PeerId, Duration) -> Duration; 3] = [
        |host, arrived| if host.0 < 2 { Duration::ZERO } else { arrived },
        |host, arrived| if host.0 < 2 { arrived * 2 } else { arrived },
        |host, arrived| if host.0 < 2 { Duration::from_micros(u64::MAX) } else { arrived },
    ];
    for claim in claims {
        let mut home = Home { claim, ..Home::new(20.0) };
        assert!((0.7..1.6).contains(&home.survey(secs(10))));
        home.owner_mbit = 10.0;
        home.run(secs(5), true);
        let served = home.run(secs(30), true);
        assert!(served.mbit > 7.0 && served.queue < 100 * MS, "{served:?}");
    }
}

#[test]
fn a_relay_that_is_short_of_processor_time_still_fills_much_of_its_line_with_history() {
    let mut home = Home::new(20.0);
    home.survey(secs(10));
    home.turn = 400 * MS;
    let served = home.run(secs(20), true);
    assert!(served.mbit > 10.0 && served.queue <= home.turn * 5 / 4, "{served:?}");
}
