//! Whether this network holds up UDP, by the QUIC connections that have stopped delivering.
//!
//! A throttle on UDP and a slow line look alike until TCP has carried something. So a turn to TCP begins with a
//! *trial*, unless UDP brings next to nothing. If the line is no quicker with TCP, the node turns back.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

use super::fallbacks::OWN_FAULT_FROM;
use crate::limits::{SLOW_LINE_FOR, TCP_FIRST_FOR, TCP_TEST_PAUSE};

/// Rates are measured over this time.
const STEP: Duration = Duration::from_secs(1);
/// Below so many bytes a second, UDP brings only handshakes and acknowledgements.
const DEAD_RATE: f64 = 4_000.0;
/// TCP wins a trial in a step that brings twice as much as UDP did, and this much more. The repair of one loss can
/// release that at once.
const BURST_BYTES: f64 = 32_000.0;
/// It loses after this many steps in which it had work, and the line brought about as much as before. Beside a
/// throttle it would add to UDP's bytes, and on a full line it takes their place.
const EVEN_STEPS: u32 = 4;
const EVEN: Range<f64> = 0.5..1.2;

/// The bytes that have come so far.
#[derive(Clone, Copy)]
pub struct Received {
    pub all: u64,
    pub by_quic: u64,
}

struct Trial {
    /// What UDP brought in a second before it.
    udp_rate: f64,
    even_steps: u32,
}

#[derive(Default)]
pub struct Undelivered {
    /// Where QUIC connected and then did not deliver, and until when that counts. It would win every
    /// race there, so only time can give it another chance.
    addresses: VecDeque<(SocketAddr, Instant)>,
    /// How often the node has turned to TCP on this network, and has not turned back.
    turns: u32,
    trial: Option<Trial>,
    /// What the line brought in the trial that TCP lost, and until when that counts.
    slow_line: Option<(f64, Instant)>,
    step: Option<(Instant, Received)>,
    /// In the last steps, newest first. After heavy loss, all of a line's flows may be silent for one or two.
    udp_rates: [f64; 3],
    next_test: Option<Instant>,
}

impl Undelivered {
    /// Whether this node's network passes QUIC's handshakes and holds up the data after them.
    pub fn is_udp_failing(&self, now: Instant) -> bool {
        self.addresses(now).count() == OWN_FAULT_FROM
    }

    pub fn prefers_tcp(&self, now: Instant, address: SocketAddr) -> bool {
        self.is_udp_failing(now) || self.addresses(now).any(|failed| failed == address)
    }

    fn addresses(&self, now: Instant) -> impl Iterator<Item = SocketAddr> {
        self.addresses.iter().filter(move |(_, until)| now < *until).map(|(address, _)| *address)
    }

    fn udp_rate(&self) -> f64 {
        self.udp_rates.into_iter().fold(0.0, f64::max)
    }

    /// Whether the line may have room, so that a stall may be QUIC's fault.
    fn may_blame(&self, now: Instant) -> bool {
        let fills_line = |(rate, until)| now < until && self.udp_rate() >= rate / 4.0;
        self.udp_rate() < DEAD_RATE
            || self.trial.is_none() && !self.slow_line.is_some_and(fills_line)
    }

    /// Whether TCP may be tested beside a stalled connection now. A line that may be full gets one test at a time.
    pub fn begins_test(&mut self, now: Instant) -> bool {
        let is_due = self.udp_rate() < DEAD_RATE || self.next_test.is_none_or(|at| now >= at);
        let begins = is_due && self.may_blame(now);
        if begins {
            self.next_test = Some(now + TCP_TEST_PAUSE);
        }
        begins
    }

    pub fn on_test_passed(&mut self) {
        self.next_test = None;
    }

    /// QUIC has stopped delivering to this address, although TCP gets through. Returns whether QUIC is blamed.
    pub fn blame(&mut self, now: Instant, address: SocketAddr) -> bool {
        if !self.may_blame(now) {
            return false;
        }
        let was_failing = self.is_udp_failing(now);
        self.addresses.retain(|(known, _)| *known != address);
        if self.addresses.len() == OWN_FAULT_FROM {
            self.addresses.pop_front();
        }
        let doublings = self.turns - u32::from(was_failing);
        let lasts = TCP_FIRST_FOR.start().saturating_mul(2u32.saturating_pow(doublings));
        self.addresses.push_back((address, now + lasts.min(*TCP_FIRST_FOR.end())));
        if !was_failing && self.is_udp_failing(now) {
            tracing::info!("this network seems to drop or throttle UDP, so the node turns to TCP");
            self.turns += 1;
            let udp_rate = self.udp_rate();
            self.trial = (udp_rate >= DEAD_RATE).then_some(Trial { udp_rate, even_steps: 0 });
        }
        true
    }

    /// Measures the line, and judges the trial. It needs a call about every second.
    pub fn review(&mut self, now: Instant, received: impl FnOnce() -> Received) {
        if self.step.is_some_and(|(began, _)| now < began + STEP) {
            return;
        }
        let received = received();
        let Some((began, before)) = self.step.replace((now, received)) else { return };
        let rate = |new: u64, old| new.saturating_sub(old) as f64 / (now - began).as_secs_f64();
        let all = rate(received.all, before.all);
        let by_quic = rate(received.by_quic, before.by_quic);
        self.udp_rates = [by_quic, self.udp_rates[0], self.udp_rates[1]];
        let Some(Trial { udp_rate, even_steps }) = self.trial.take() else { return };
        let had_work = all - by_quic >= DEAD_RATE.max(udp_rate / 4.0);
        let even_steps = even_steps + u32::from(had_work && EVEN.contains(&(all / udp_rate)));
        if all > 2.0 * udp_rate + BURST_BYTES || !self.is_udp_failing(now) {
            return;
        }
        if even_steps < EVEN_STEPS {
            return self.trial = Some(Trial { udp_rate, even_steps });
        }
        tracing::info!("the line is as slow with TCP, so the node turns back to UDP");
        self.addresses.clear();
        (self.turns, self.slow_line) = (0, Some((udp_rate, now + SLOW_LINE_FOR)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Line {
        record: Undelivered,
        now: Instant,
        received: Received,
    }

    fn host(number: u8) -> SocketAddr {
        ([127, 0, 0, number], 1).into()
    }

    impl Line {
        /// Two connections have stalled while UDP brought so many bytes a second.
        fn turned(udp_rate: u64) -> Self {
            let received = Received { all: 0, by_quic: 0 };
            let mut line = Self { record: Undelivered::default(), now: Instant::now(), received };
            line.pass(2, udp_rate, 0);
            assert!(
                line.blames(1) && line.blames(1) && !line.record.prefers_tcp(line.now, host(2))
            );
            assert!(line.blames(2) && line.record.prefers_tcp(line.now, host(3)));
            line
        }

        fn pass(&mut self, seconds: u64, udp_rate: u64, tcp_rate: u64) {
            for _ in 0..seconds {
                self.now += STEP;
                self.received.all += udp_rate + tcp_rate;
                self.received.by_quic += udp_rate;
                self.record.review(self.now, || self.received);
            }
        }

        fn blames(&mut self, number: u8) -> bool {
            self.record.blame(self.now, host(number))
        }

        fn has_turned(&self) -> bool {
            self.record.is_udp_failing(self.now)
        }
    }

    #[test]
    fn a_slow_line_costs_two_connections_and_a_few_seconds_of_tcp() {
        let mut line = Line::turned(16_000);
        assert!(!line.blames(3));
        line.pass(4, 10_000, 6_000);
        assert!(!line.has_turned() && !line.record.prefers_tcp(line.now, host(2)));
        line.pass(300, 9_000, 0);
        line.pass(2, 0, 0);
        assert!(!line.record.begins_test(line.now) && !line.blames(3));
        line.pass(3, 500, 0);
        assert!(line.record.begins_test(line.now) && line.blames(3), "UDP has died since");
    }

    #[test]
    fn a_throttle_is_blamed_for_the_other_connections_once_tcp_has_been_quicker() {
        let mut line = Line::turned(12_000);
        line.pass(10, 12_000, 5_000);
        line.pass(10, 6_000, 2_000);
        assert!(line.has_turned() && !line.blames(3));
        line.pass(1, 12_000, 100_000);
        line.pass(10, 12_000, 6_000);
        assert!(line.has_turned() && line.blames(3));
    }

    #[test]
    fn dead_udp_needs_no_trial_and_is_tried_again_ever_less_often() {
        let mut line = Line::turned(0);
        for minutes in [2, 4, 8, 16, 30, 30] {
            assert!(line.blames(3));
            line.pass(60 * minutes - 1, 0, 5_000);
            assert!(line.has_turned(), "{minutes}");
            line.pass(1, 0, 5_000);
            assert!(!line.has_turned() && line.blames(1) && line.blames(2), "{minutes}");
        }
    }

    #[test]
    fn a_line_that_may_be_full_gets_one_test_at_a_time() {
        let mut line = Line::turned(0);
        assert!(line.record.begins_test(line.now) && line.record.begins_test(line.now));
        line.pass(5, 16_000, 0);
        assert!(line.record.begins_test(line.now) && !line.record.begins_test(line.now));
        line.record.on_test_passed();
        assert!(line.record.begins_test(line.now));
    }
}
