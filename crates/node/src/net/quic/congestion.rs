//! A congestion controller that takes random loss for what it is.
//!
//! CUBIC gives up three tenths of its window at every loss, so 1% loss holds it to about 2 Mbit/s
//! at 80 ms. This window follows the rate at which the path delivers instead, as BBR's does. It is
//! never smaller than CUBIC's, or a TCP flow that fills the line's buffer would starve it.
//! Loss together with a queue is no chance, so then the window shrinks at once to what the path holds.
//! `journal/transport.md` and `journal/the-jam.md` have the alternatives and their figures.

use std::any::Any;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory, Cubic};

use crate::limits::{CONGESTION_WINDOW, CROWDED_WINDOW, DATAGRAM_BYTES, INITIAL_WINDOW};

/// The window over the path's bandwidth-delay product. The surplus finds a rate that has risen,
/// and stands in the line's buffer for half a round trip at most.
const GAIN: f64 = 1.5;
/// The best delivery rate of this many rounds counts.
const RATE_ROUNDS: usize = 6;
/// A round trip that is this much longer than the least shows a queue. One such sample pauses slow
/// start, and the smoothed value ends it. That value alone would come about 80 packets too late.
const QUEUED_RTT: f64 = 1.25;
/// Acknowledgements can be late by nearly this much, so a shorter queue may be none.
const SURE_QUEUE: Duration = Duration::from_millis(40);
/// After this many busy rounds that all seem queued, the sender finds out whether they are.
const STALE_ROUNDS: u32 = 32;
/// Timers and schedulers are too coarse to measure a rate over less.
const SHORTEST_ROUND: Duration = Duration::from_millis(5);
/// A round that loses more than this share, and more than these few datagrams, met congestion.
const CONGESTED_LOSS: f64 = 0.1;
const CHANCE_LOSSES: u64 = 4;
/// What is then left of the window. It is CUBIC's factor (RFC 9438, section 4.6).
const BACKOFF: f64 = 0.7;

pub struct LossTolerant;

impl ControllerFactory for LossTolerant {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        Box::new(AtLeastCubic {
            by_rate: RateWindow::new(now),
            cubic: Cubic::new(Arc::default(), now, mtu),
            bypass: Bypass::default(),
        })
    }
}

/// Lets a connection send past its window. The library does that only for its own probes.
#[derive(Clone, Default)]
pub struct Bypass(Arc<AtomicBool>);

impl Bypass {
    pub fn of(controller: &dyn Controller) -> Option<Self> {
        Some(controller.clone_box().into_any().downcast::<AtLeastCubic>().ok()?.bypass)
    }

    pub fn during<T>(&self, send: impl FnOnce() -> T) -> T {
        self.0.store(true, Relaxed);
        let sent = send();
        self.0.store(false, Relaxed);
        sent
    }
}

#[derive(Clone)]
struct RateWindow {
    bytes: u64,
    in_slow_start: bool,
    round: Round,
    /// In bytes a second, newest first.
    rates: VecDeque<f64>,
    least_rtt: Duration,
    /// Busy rounds since a round trip was last near the least.
    stale_rounds: u32,
    /// Every packet of the last round surely waited in a queue.
    is_queued: bool,
}

/// A round ends when a packet that was sent after it began is acknowledged.
#[derive(Clone)]
struct Round {
    began: Instant,
    acked: u64,
    lost: u64,
    least_rtt: Duration,
    /// The sender ran out of data, so the path may be faster than this round shows.
    app_limited: bool,
}

impl Round {
    fn new(began: Instant, app_limited: bool) -> Self {
        Self { began, acked: 0, lost: 0, least_rtt: Duration::MAX, app_limited }
    }

    fn is_lossy(&self) -> bool {
        self.lost as f64 > CONGESTED_LOSS * (self.acked + self.lost) as f64
    }

    fn met_congestion(&self) -> bool {
        self.is_lossy() && self.lost > CHANCE_LOSSES * u64::from(DATAGRAM_BYTES)
    }
}

/// One packet's acknowledgement.
struct Ack {
    sent: Instant,
    bytes: u64,
    app_limited: bool,
    smoothed_rtt: Duration,
    /// That, or the latest sample if it is longer.
    recent_rtt: Duration,
}

impl RateWindow {
    fn new(now: Instant) -> Self {
        Self {
            bytes: INITIAL_WINDOW,
            in_slow_start: true,
            round: Round::new(now, true),
            rates: VecDeque::new(),
            least_rtt: Duration::MAX,
            stale_rounds: 0,
            is_queued: false,
        }
    }

    /// A longer route looks like a queue of the sender's own making. So for one round it keeps less
    /// in flight than the path holds, and then believes that round's quickest trip, as BBR does.
    fn is_draining(&self) -> bool {
        self.stale_rounds >= STALE_ROUNDS
    }

    fn set(&mut self, bytes: u64) {
        let least = if self.is_queued { CROWDED_WINDOW } else { *CONGESTION_WINDOW.start() };
        self.bytes = bytes.clamp(least, *CONGESTION_WINDOW.end());
    }

    fn best_rate(&self) -> f64 {
        self.rates.iter().copied().fold(0.0, f64::max)
    }

    fn shows_queue(&self, rtt: Duration) -> bool {
        rtt.div_f64(QUEUED_RTT) >= self.least_rtt
    }

    /// The window has grown for a round trip since the queue formed, so part of its growth is undone.
    fn end_slow_start(&mut self) {
        let grown = self.bytes.saturating_sub(INITIAL_WINDOW);
        self.set(self.bytes - grown + (grown as f64 * BACKOFF) as u64);
        self.in_slow_start = false;
    }

    fn on_ack(&mut self, now: Instant, ack: Ack) {
        let rtt = (now - ack.sent).max(SHORTEST_ROUND);
        self.least_rtt = self.least_rtt.min(rtt);
        self.round.least_rtt = self.round.least_rtt.min(rtt);
        self.round.acked += ack.bytes;
        self.round.app_limited |= ack.app_limited;
        if self.in_slow_start && !ack.app_limited {
            if self.shows_queue(ack.smoothed_rtt) {
                self.end_slow_start();
            } else if !self.shows_queue(ack.recent_rtt) {
                self.set(self.bytes + ack.bytes);
            }
        }
        if ack.sent > self.round.began && now >= self.round.began + SHORTEST_ROUND {
            let ended = std::mem::replace(&mut self.round, Round::new(now, ack.app_limited));
            self.end_round(&ended, now);
        }
    }

    fn end_round(&mut self, round: &Round, now: Instant) {
        if self.is_draining() {
            return (self.least_rtt, self.stale_rounds) = (round.least_rtt, 0);
        }
        let least_rtt = self.least_rtt;
        let seems_queued = self.shows_queue(round.least_rtt);
        self.stale_rounds =
            if seems_queued { self.stale_rounds + u32::from(!round.app_limited) } else { 0 };
        self.is_queued = seems_queued && round.least_rtt > least_rtt + SURE_QUEUE;
        let has_overflowed = self.is_queued && round.is_lossy();
        if has_overflowed || round.met_congestion() {
            self.in_slow_start = false;
            self.rates.clear();
            let (bytes, share) = match has_overflowed {
                true => (round.acked.min(self.bytes), least_rtt.div_duration_f64(round.least_rtt)),
                false => (self.bytes, BACKOFF),
            };
            return self.set((bytes as f64 * share) as u64);
        }
        let rate = round.acked as f64 / (now - round.began).max(least_rtt).as_secs_f64();
        if round.app_limited && rate <= self.best_rate() {
            return;
        }
        self.rates.push_front(rate);
        self.rates.truncate(RATE_ROUNDS);
        let wanted = (GAIN * self.best_rate() * least_rtt.as_secs_f64()) as u64;
        let may_shrink = !self.in_slow_start && !round.app_limited;
        self.set(wanted.clamp(if may_shrink { 0 } else { self.bytes }, 2 * self.bytes));
    }

    fn on_loss(&mut self, bytes: u64, is_persistent: bool) {
        self.round.lost += bytes;
        if is_persistent {
            self.in_slow_start = true;
            self.rates.clear();
            self.set(0);
        }
    }
}

#[derive(Clone)]
struct AtLeastCubic {
    by_rate: RateWindow,
    cubic: Cubic,
    bypass: Bypass,
}

impl Controller for AtLeastCubic {
    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        app_limited: bool,
        rtt: &RttEstimator,
    ) {
        // CUBIC's window must not grow on where it is capped, or a loss would not bring it down.
        let is_capped = self.cubic.window() >= *CONGESTION_WINDOW.end();
        let (smoothed_rtt, recent_rtt) = (rtt.get(), rtt.conservative());
        let was_in_slow_start = self.by_rate.in_slow_start;
        let is_paused = was_in_slow_start && self.by_rate.shows_queue(recent_rtt);
        self.cubic.on_ack(now, sent, bytes, app_limited || is_capped || is_paused, rtt);
        self.by_rate.on_ack(now, Ack { sent, bytes, app_limited, smoothed_rtt, recent_rtt });
        // The library's CUBIC would go on doubling until it had overflowed the line's buffer.
        if was_in_slow_start && !self.by_rate.in_slow_start {
            self.cubic.on_congestion_event(now, sent, false, 0);
        }
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, is_persistent: bool, lost: u64) {
        self.cubic.on_congestion_event(now, sent, is_persistent, lost);
        self.by_rate.on_loss(lost, is_persistent);
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.cubic.on_mtu_update(mtu);
    }

    fn window(&self) -> u64 {
        match self.by_rate.is_draining() {
            _ if self.bypass.0.load(Relaxed) => 2 * CONGESTION_WINDOW.end(),
            true => (self.by_rate.bytes / 2).max(CROWDED_WINDOW),
            // A TCP flow that fills the buffer loses too little to bring CUBIC this low.
            false if self.by_rate.is_queued && self.cubic.window() < *CONGESTION_WINDOW.start() => {
                self.by_rate.bytes
            }
            false => self.by_rate.bytes.max(self.cubic.window()),
        }
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        INITIAL_WINDOW
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
