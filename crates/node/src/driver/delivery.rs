//! Finds out whether a QUIC connection that this node dialled has stopped delivering.
//!
//! Some networks pass QUIC's handshake, and then drop or throttle the data. A stall alone does not show
//! that, since the line may be down or the peer asleep. So the node tests TCP with the same
//! host, and blames QUIC only if that is prompt and the stall outlasts it.

use std::time::Duration;

use tokio::time::Instant;

use crate::limits::{
    DELIVERED_BYTES, DELIVERY_POLL, DOUBT_TIMEOUT, HANDSHAKE_WORK, TCP_TEST_INTERVAL,
};
use crate::net::Flow;

pub struct Delivery {
    /// The least so far. Others include the queue of the line, or of whatever throttles UDP.
    round_trip: Duration,
    sending: Option<Wait>,
    receiving: Option<Wait>,
    test: Test,
}

/// A count of bytes has yet to reach `goal`.
#[derive(Clone, Copy)]
struct Wait {
    since: Instant,
    goal: u64,
}

#[derive(Clone, Copy)]
enum Test {
    AllowedFrom(Instant),
    Running,
    PassedAt(Instant),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing is outstanding.
    Idle,
    /// Something is, and will have stalled at this time.
    Expecting(Instant),
    /// It has stalled, and the test of TCP is running or may not yet begin.
    Waiting,
    /// TCP is to be tested with this limit on each handshake, and [`Delivery::on_tested`] told.
    TestTcp(Duration),
    /// The line may have just come back, and QUIC's own retries are by now far apart.
    Ping,
    Failed,
}

impl Delivery {
    pub fn new(now: Instant, round_trip: Duration) -> Self {
        Self { round_trip, sending: None, receiving: None, test: Test::AllowedFrom(now) }
    }

    /// `is_mid_frame` says that a part of a frame has come. A peer sends each frame in one go, so only
    /// the network can be holding up the rest.
    pub fn review(
        &mut self,
        now: Instant,
        flow: Flow,
        is_mid_frame: bool,
        begins_test: impl FnOnce() -> bool,
    ) -> Verdict {
        self.round_trip = self.round_trip.min(flow.round_trip);
        let patience = DOUBT_TIMEOUT + 3 * self.round_trip;
        let since = self.waiting_since(now, flow, is_mid_frame);
        if since.is_none_or(|since| now < since + patience) {
            if let Test::PassedAt(_) = self.test {
                self.test = Test::AllowedFrom(now + TCP_TEST_INTERVAL);
            }
            return since.map_or(Verdict::Idle, |since| Verdict::Expecting(since + patience));
        }
        match self.test {
            Test::AllowedFrom(from) if now >= from && begins_test() => {
                self.test = Test::Running;
                Verdict::TestTcp(HANDSHAKE_WORK + 3 * self.round_trip)
            }
            Test::AllowedFrom(_) | Test::Running => Verdict::Waiting,
            Test::PassedAt(at) if now < at + 2 * (DELIVERY_POLL + self.round_trip) => Verdict::Ping,
            Test::PassedAt(_) => Verdict::Failed,
        }
    }

    pub fn on_tested(&mut self, now: Instant, has_passed: bool) {
        self.test = match has_passed {
            true => Test::PassedAt(now),
            false => Test::AllowedFrom(now + TCP_TEST_INTERVAL),
        };
    }

    fn waiting_since(&mut self, now: Instant, flow: Flow, is_mid_frame: bool) -> Option<Instant> {
        self.sending.take_if(|wait| flow.acknowledged >= wait.goal);
        if flow.acknowledged < flow.written {
            // A slow uplink is no fault of UDP's, so any progress will do.
            self.sending.get_or_insert(Wait { since: now, goal: flow.acknowledged + 1 });
        }
        // Connections share the line, so a slow one means nothing while UDP as a whole is quick.
        self.receiving.take_if(|wait| !is_mid_frame || flow.received_by_socket >= wait.goal);
        if is_mid_frame {
            let goal = flow.received_by_socket + DELIVERED_BYTES;
            self.receiving.get_or_insert(Wait { since: now, goal });
        }
        self.sending
            .iter()
            .chain(&self.receiving)
            .map(|wait| wait.since)
            .chain(flow.pinged_at)
            .min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::KEEP_ALIVE;

    /// The bytes written, acknowledged and received by this millisecond, when the peer was last heard,
    /// and whether a frame is unfinished.
    type Line = fn(u64) -> ([u64; 3], u64, bool);

    /// When the connection fails, if within 14 s, and how often TCP was tried.
    fn play(line: Line, tcp_works_from_ms: u64) -> (Option<u64>, usize) {
        let (start, round_trip) = (Instant::now(), Duration::from_millis(50));
        let at = |ms| start + Duration::from_millis(ms);
        let (mut delivery, mut tests) = (Delivery::new(start, round_trip), 0);
        for ms in (0..14_000).step_by(DELIVERY_POLL.as_millis() as usize) {
            let ([written, acknowledged, received_by_socket], heard, is_mid_frame) = line(ms);
            let heard_at = at(heard);
            let pinged_at = Some(heard_at + KEEP_ALIVE).filter(|sent_at| *sent_at <= at(ms));
            let flow =
                Flow { written, acknowledged, received_by_socket, heard_at, pinged_at, round_trip };
            match delivery.review(at(ms), flow, is_mid_frame, || true) {
                Verdict::TestTcp(_) => {
                    tests += 1;
                    delivery.on_tested(at(ms), ms >= tcp_works_from_ms);
                }
                Verdict::Failed => return (Some(ms), tests),
                _ => {}
            }
        }
        (None, tests)
    }

    #[test]
    fn quic_fails_when_it_is_dead_or_throttled_and_tcp_works() {
        let lines: [(&str, Line, u64); 3] = [
            ("only the handshake passes", |_| ([90, 0, 0], 0, false), 2_000),
            ("30 packets a second pass", |ms| ([90, 90, 37 * ms], ms, true), 2_000),
            ("an idle flow is cut", |_| ([90, 90, 500], 0, false), 12_000),
        ];
        for (name, line, failed_at) in lines {
            assert_eq!(play(line, 0), (Some(failed_at), 1), "{name}");
            let (failed_at, tests) = play(line, u64::MAX);
            assert!(failed_at.is_none() && tests <= 3, "{name}, and TCP fails too");
        }
    }

    #[test]
    fn a_busy_connection_is_never_tested() {
        let lines: [Line; 3] = [
            |ms| ([90, 90, 150 * ms], ms, true),
            |ms| ([ms + 600, ms, ms], ms, false),
            |ms| ([900_000, 4 * ms, ms], ms, false),
        ];
        assert_eq!(lines.map(|line| play(line, 0)), [(None, 0); 3]);
    }

    #[test]
    fn quic_is_not_blamed_for_an_outage_from_which_tcp_recovers_first() {
        let line: Line =
            |ms| if ms < 6_700 { ([90, 0, 0], 0, false) } else { ([90; 3], ms, false) };
        assert_eq!(play(line, 6_000), (None, 2));
    }
}
