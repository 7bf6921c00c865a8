//! One direction of a connection on a path that loses packets, as both players model it.
//!
//! The sender draws each segment's fate as it sends it. So it knows when each acknowledgement
//! will come and when the receiver's stream is whole, and needs no word from the other host.

mod window;

use std::collections::VecDeque;

use rand::Rng;

use self::window::Window;
use crate::{Line, Tcp};

/// Nanoseconds on the player's clock.
pub type Nanos = u64;

const MS: Nanos = 1_000_000;
const SECOND: Nanos = 1_000 * MS;

/// The most that one TCP segment carries at an MTU of 1,500, and its IP and TCP headers.
pub const SEGMENT_BYTES: u64 = 1_448;
pub const SEGMENT_OVERHEAD_BYTES: u64 = 52;
/// The same for the product's QUIC datagrams of 1,232 bytes, which the model also calls segments.
const QUIC_SEGMENT_BYTES: u64 = 1_200;
const QUIC_OVERHEAD_BYTES: u64 = 60;

/// The least that Linux's retransmission time-out adds to the round trip.
const TCP_MARGIN: Nanos = 200 * MS;
/// TCP's time-out before it has measured the round trip (RFC 6298).
const SYN_TIMEOUT: Nanos = SECOND;
/// QUIC's probe time-out allows for a delayed acknowledgement (RFC 9002).
const QUIC_ACK_DELAY: Nanos = 25 * MS;
/// Three times the round trip that the product's QUIC assumes at first.
const QUIC_HELLO_TIMEOUT: Nanos = 300 * MS;
const QUIC_PROBES: u8 = 2;
/// quinn sends a window in four fifths of a round trip, in bursts of the larger of these.
const QUIC_BURST_SEGMENTS: u64 = 10;
const QUIC_BURST_TIME: Nanos = 2 * MS;
const MAX_BACKOFF_BITS: u8 = 8;
/// An idle flow keeps room for so many segments. A large fleet has millions of flows.
const IDLE_FLIGHT: usize = 4;

/// A transport with its congestion control.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Control {
    Cubic,
    Bbr,
    /// QUIC with a controller that tolerates loss.
    Quic,
}

impl Control {
    /// The most that a segment carries, and what its headers add.
    fn framing(self) -> (u64, u64) {
        match self {
            Control::Cubic | Control::Bbr => (SEGMENT_BYTES, SEGMENT_OVERHEAD_BYTES),
            Control::Quic => (QUIC_SEGMENT_BYTES, QUIC_OVERHEAD_BYTES),
        }
    }
}

impl From<Tcp> for Control {
    fn from(tcp: Tcp) -> Self {
        match tcp {
            Tcp::Cubic => Control::Cubic,
            Tcp::Bbr => Control::Bbr,
        }
    }
}

/// The way from one host to another, apart from the sender's uplink.
#[derive(Clone, Copy, Debug)]
pub struct Path {
    pub round_trip: Nanos,
    pub loss: f64,
    /// What a byte takes on the receiver's downlink, which no flow can outrun.
    byte_ns: f64,
}

impl Path {
    pub fn new(from: &Line, to: &Line) -> Self {
        let round_trips = from.round_trip_ms.max(1) + to.round_trip_ms.max(1);
        let round_trip = Nanos::from(round_trips) * MS / 2;
        Path { round_trip, loss: from.loss_with(to), byte_ns: 8e3 / to.down_mbit }
    }

    /// How long after a dial begins the callee has the caller's TLS hello. Its answer is the first
    /// data of its own [`Flow`].
    pub fn time_to_hello(&self, control: Control, rng: &mut impl Rng) -> Nanos {
        let mut retries = |packets: usize, timeout: Nanos| -> Nanos {
            let is_lost = |_: &u8| (0..packets).any(|_| rng.random_bool(self.loss));
            (0..MAX_BACKOFF_BITS).take_while(is_lost).map(|tries| timeout << tries).sum()
        };
        let one_way = self.round_trip / 2;
        if control == Control::Quic {
            return retries(1, QUIC_HELLO_TIMEOUT) + one_way;
        }
        let timeout = RoundTrip::new(self.round_trip).timeout();
        retries(2, SYN_TIMEOUT) + self.round_trip + retries(1, timeout) + one_way
    }
}

/// The estimator of RFC 6298.
#[derive(Debug)]
struct RoundTrip {
    mean: Nanos,
    deviation: Nanos,
}

impl RoundTrip {
    fn new(first: Nanos) -> Self {
        RoundTrip { mean: first, deviation: first / 2 }
    }

    fn update(&mut self, sample: Nanos) {
        self.deviation = (3 * self.deviation + self.mean.abs_diff(sample)) / 4;
        self.mean = (7 * self.mean + sample) / 8;
    }

    /// TCP's retransmission time-out.
    fn timeout(&self) -> Nanos {
        self.mean + (4 * self.deviation).max(TCP_MARGIN)
    }
}

#[derive(Clone, Copy, Debug)]
struct Segment {
    start: u64,
    sent_at: Nanos,
    /// `None` if it is lost.
    acked_at: Option<Nanos>,
}

/// Bytes of the stream that were lost and have not got through since.
#[derive(Debug)]
struct Hole {
    start: u64,
    bytes: u64,
    /// Whether the sender knows of it, and has yet to send it again.
    is_due: bool,
}

/// A sender. Give it bytes with [`write`](Self::write), and call [`transmit`](Self::transmit) from
/// the time that [`due`](Self::due) names, whenever the flow has its turn on the uplink.
#[derive(Debug)]
pub struct Flow {
    control: Control,
    path: Path,
    window: Window,
    round_trip: RoundTrip,
    written: u64,
    sent: u64,
    /// In the order of sending.
    flight: VecDeque<Segment>,
    /// In the order of the stream.
    holes: Vec<Hole>,
    /// The most segments in flight during the last round trip, and when that was.
    used: (usize, Nanos),
    /// When the window last shrank. It ignores what becomes of segments that were sent before.
    shrunk_at: Nanos,
    /// When the receiver's downlink and the pacer allow another segment.
    free_at: Nanos,
    /// When the next segment would go if the pacer allowed no bursts.
    paced_at: Nanos,
    /// The last transmission or acknowledgement, from which time-outs run.
    active_at: Nanos,
    /// Time-outs since the last acknowledgement.
    timeouts: u8,
    /// Segments that may go although the window is full.
    probes: u8,
}

impl Flow {
    pub fn new(control: Control, path: Path) -> Self {
        Flow {
            control,
            path,
            window: Window::new(control),
            round_trip: RoundTrip::new(path.round_trip),
            written: 0,
            sent: 0,
            flight: VecDeque::new(),
            holes: Vec::new(),
            used: (0, 0),
            shrunk_at: 0,
            free_at: 0,
            paced_at: 0,
            active_at: 0,
            timeouts: 0,
            probes: 0,
        }
    }

    /// Adds bytes to the stream, and returns its length.
    pub fn write(&mut self, bytes: u64) -> u64 {
        self.written += bytes;
        self.written
    }

    /// How much of the stream has been sent at least once.
    pub fn sent(&self) -> u64 {
        self.sent
    }

    /// How much of the stream the receiver can read once the last segment sent has got there.
    pub fn delivered(&self) -> u64 {
        self.holes.first().map_or(self.sent, |hole| hole.start)
    }

    /// When the flow may next have a segment to send. That can be in the past. `None` if all that
    /// was written is [`delivered`](Self::delivered).
    pub fn due(&self) -> Option<Nanos> {
        if self.delivered() == self.written {
            return None;
        }
        Some(match self.may_send() {
            true => self.free_at,
            false => self.next_ack().map_or_else(|| self.timer(), |(_, at)| at),
        })
    }

    /// Sends one segment if it may, and returns when that has left. `uplink` is given the
    /// segment's bytes, headers included, and says when they leave.
    pub fn transmit(
        &mut self,
        now: Nanos,
        rng: &mut impl Rng,
        uplink: impl FnOnce(u64) -> Nanos,
    ) -> Option<Nanos> {
        self.catch_up(now);
        if now < self.free_at || !self.may_send() {
            return None;
        }
        if self.flight.is_empty() && self.holes.is_empty() {
            self.flight.shrink_to(IDLE_FLIGHT);
            self.window.on_idle(now.saturating_sub(self.active_at) / self.round_trip.timeout());
        }
        let (most, overhead) = self.control.framing();
        let (start, bytes) = match self.holes.iter().position(|hole| hole.is_due) {
            Some(index) => {
                let Hole { start, bytes, .. } = self.holes.remove(index);
                (start, bytes)
            }
            // With nothing new to send, this is an empty probe.
            None => (self.sent, most.min(self.written - self.sent)),
        };
        self.sent = self.sent.max(start + bytes);
        let left = uplink(bytes + overhead);
        let is_lost = rng.random_bool(self.path.loss);
        if is_lost && bytes > 0 {
            let index = self.holes.partition_point(|hole| hole.start < start);
            self.holes.insert(index, Hole { start, bytes, is_due: false });
        }
        self.flight.push_back(Segment {
            start: if bytes > 0 { start } else { u64::MAX },
            sent_at: now,
            acked_at: (!is_lost).then_some(left + self.path.round_trip),
        });
        if self.flight.len() >= self.used.0 || now > self.used.1 + self.round_trip.mean {
            self.used = (self.flight.len(), now);
        }
        self.pace(now, bytes + overhead);
        (self.active_at, self.probes) = (now, self.probes.saturating_sub(1));
        Some(left)
    }

    fn pace(&mut self, now: Nanos, bytes: u64) {
        self.free_at = now + (bytes as f64 * self.path.byte_ns) as Nanos;
        if self.control == Control::Quic {
            let gap = self.round_trip.mean * 4 / 5 / self.window.segments() as u64;
            self.paced_at =
                self.paced_at.max(now) + gap * bytes / (QUIC_SEGMENT_BYTES + QUIC_OVERHEAD_BYTES);
            let burst = (gap * (QUIC_BURST_SEGMENTS - 1)).max(QUIC_BURST_TIME);
            self.free_at = self.free_at.max(self.paced_at.saturating_sub(burst));
        }
    }

    fn may_send(&self) -> bool {
        let has_data = self.sent < self.written || self.holes.iter().any(|hole| hole.is_due);
        self.probes > 0 || has_data && self.flight.len() < self.window.segments()
    }

    /// The first segment in flight that gets through, and when the sender hears so.
    fn next_ack(&self) -> Option<(usize, Nanos)> {
        self.flight.iter().enumerate().find_map(|(index, it)| Some((index, it.acked_at?)))
    }

    /// Takes the acknowledgements and the time-out that have come by `now`.
    fn catch_up(&mut self, now: Nanos) {
        while let Some((lost, at)) = self.next_ack() {
            if at > now {
                return;
            }
            // A segment counts as lost once a later one is acknowledged (RFC 8985).
            self.give_up_on(lost, at);
            let acked = self.flight.pop_front().expect("it was just found");
            self.round_trip.update(at - acked.sent_at);
            if acked.sent_at >= self.shrunk_at {
                self.window.on_ack(at, self.path.round_trip, self.used.0);
            }
            (self.active_at, self.timeouts) = (self.active_at.max(at), 0);
        }
        if !self.flight.is_empty() && self.probes == 0 && self.timer() <= now {
            self.time_out(now);
        }
    }

    /// Marks the oldest `count` segments in flight to be sent again.
    fn give_up_on(&mut self, count: usize, now: Nanos) {
        for lost in self.flight.drain(..count) {
            let Some(hole) = self.holes.iter_mut().find(|it| it.start == lost.start) else {
                continue;
            };
            hole.is_due = true;
            if lost.sent_at >= self.shrunk_at && self.window.on_loss() {
                // The first retransmission does not wait for the smaller window (RFC 6937).
                (self.shrunk_at, self.probes) = (now, 1);
            }
        }
    }

    /// When a sender all of whose segments in flight are lost stops waiting.
    fn timer(&self) -> Nanos {
        let RoundTrip { mean, deviation } = self.round_trip;
        let timeout = self.round_trip.timeout();
        let wait = match (self.control, self.timeouts) {
            (Control::Quic, tries) => (mean + 4 * deviation + QUIC_ACK_DELAY) << tries,
            // A lone segment's acknowledgement may be delayed, so its probe waits longer.
            (_, 0) if self.flight.len() == 1 => timeout.min(2 * mean + TCP_MARGIN),
            (_, 0) => timeout.min(2 * mean),
            (_, tries) => timeout << (tries - 1),
        };
        self.active_at + wait
    }

    fn time_out(&mut self, now: Nanos) {
        match (self.control, self.timeouts) {
            // The answer to a probe shows what is lost.
            (Control::Quic, _) => self.probes = QUIC_PROBES,
            // TCP's tail loss probe repeats the last segment.
            (_, 0) => {
                self.flight.rotate_right(1);
                self.give_up_on(1, now);
                self.probes = 1;
            }
            _ => {
                self.give_up_on(self.flight.len(), now);
                self.window.on_timeout();
            }
        }
        self.timeouts = MAX_BACKOFF_BITS.min(self.timeouts + 1);
    }
}

#[cfg(test)]
mod tests;
