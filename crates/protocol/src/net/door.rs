//! Which callers a host answers, and when.
//!
//! Callers wait their turn before the handshake, where they cost nothing. The host lets them in as fast as its
//! line and its processor can finish with them, so a larger crowd takes nothing from those that are in.

use std::net::SocketAddr;
use std::time::Duration;

use crate::limits::{
    ANSWERS_AT_ONCE, ASSUMED_UPLOAD_RATE, COUNTED_CALL_BYTES, LONGEST_WAIT_AT_DOOR,
    PROVIDER_VISITORS, QUIC_PADDING_BYTES, REFUSAL_BURST, REFUSAL_BYTES, REFUSAL_UPLINK_PERCENT,
    RELAY_VISITORS, SERVERS_REFUSAL_BURST, SWAMPED_FOR, VISIT_BURST, VISIT_BYTES,
    VISIT_DOWNLINK_PERCENT, VISIT_UPLINK_PERCENT, VISITS_CLAIM_PARTS,
};
use crate::share::{Origin, Shares};
use crate::{Config, PeerId, Role};

/// What is to be done with a caller.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Reception {
    Shed(PeerId),
    /// Its handshake may begin. The visitor that it pushes out, if any, is to be closed.
    Answer {
        id: PeerId,
        from: SocketAddr,
        evicts: Option<PeerId>,
    },
}

struct Caller {
    id: PeerId,
    from: SocketAddr,
    gives_up_at: Duration,
}

struct Visitor {
    id: PeerId,
    /// How many more bytes of its calls count against the line. One long download must not keep others out.
    countable: u64,
    /// Its `Hello` had a nonce, so it need have no question.
    has_nonce: bool,
}

/// The callers that are not members.
pub(crate) struct Door {
    waiting: Shares<Caller>,
    /// It shrinks with each caller that has waited in vain and grows with each that has not, up to what
    /// the line can greet in time. So a host that is short of processor time sheds at once too.
    waiting_places: usize,
    most_waiting_places: usize,
    /// Handshakes that the driver has been told to begin, and has yet to catch up with.
    answering: Vec<PeerId>,
    /// Answered callers before their `Hello`, and after it. The larger of the two gives way, so that
    /// neither idle visitors nor stalled handshakes can push the other kind out.
    shaking_hands: Shares<Visitor>,
    visiting: Shares<Visitor>,
    places: usize,
    /// The bytes a second that visits may send while the responder is idle.
    most_sent: u64,
    uplink: Pace,
    downlink: Pace,
    refusals: Refusals,
}

impl Door {
    pub fn new(config: &Config) -> Self {
        let is_provider = matches!(config.role, Role::Provider { .. } | Role::Monitor { .. });
        let places = if is_provider { PROVIDER_VISITORS } else { RELAY_VISITORS };
        let rate = config.upload_rate.unwrap_or(ASSUMED_UPLOAD_RATE);
        let up = rate / 100 * VISIT_UPLINK_PERCENT;
        let is_symmetric = is_provider && config.upload_rate.is_some();
        let down = config.download_rate() / 100 * VISIT_DOWNLINK_PERCENT;
        let in_time = (up / VISIT_BYTES) as f64 * LONGEST_WAIT_AT_DOOR.as_secs_f64();
        let waiting_places = (in_time as usize).clamp(1, places / 2);
        let [uplink, downlink] = [up, down].map(|rate| Pace::new(rate, waiting_places as u64));
        let (waiting, answering, shaking_hands, visiting) = Default::default();
        Self {
            waiting,
            waiting_places,
            most_waiting_places: waiting_places,
            answering,
            shaking_hands,
            visiting,
            places,
            most_sent: up,
            uplink,
            downlink,
            refusals: Refusals::new(rate / 100 * REFUSAL_UPLINK_PERCENT, is_symmetric),
        }
    }

    /// Visits make way for a responder that sends so many bytes a second, but keep a part of the line.
    pub fn yield_to_replies(&mut self, rate: u64) {
        let claimed = self.most_sent / VISITS_CLAIM_PARTS;
        self.uplink.rate = self.most_sent.saturating_sub(rate).max(claimed).max(1);
    }

    /// Takes a new caller. Returns the one that is shed for lack of room, which is usually the same.
    pub fn on_caller(&mut self, now: Duration, id: PeerId, from: SocketAddr) -> Option<PeerId> {
        let (origin, mut shed) = (Origin::of(from.ip()), None);
        if self.waiting.len() >= self.waiting_places {
            self.refusals.count(now);
            let Some(displaced) = self.waiting.displace(origin, 1) else { return Some(id) };
            shed = Some(displaced.id);
        }
        let gives_up_at = now + LONGEST_WAIT_AT_DOOR;
        self.waiting.insert(id.0, origin, 1, Caller { id, from, gives_up_at });
        shed
    }

    /// Whether the host is swamped from now on. Ask only when the waiting room is full.
    pub fn take_swamped(&mut self, now: Duration) -> bool {
        self.refusals.take_swamped(now)
    }

    pub fn swamped_until(&self) -> Duration {
        self.refusals.swamped_until
    }

    pub fn poll(&mut self, now: Duration) -> Option<Reception> {
        let &Caller { id: oldest, gives_up_at, .. } = self.waiting.values().next()?;
        if now >= gives_up_at {
            self.waiting.remove(oldest.0);
            self.refusals.count(now);
            self.waiting_places = (self.waiting_places - 1).max(1);
            return Some(Reception::Shed(oldest));
        }
        if now < self.opens_at() {
            return None;
        }
        let Caller { id, from, .. } = self.waiting.pop(|_| true)?;
        let origin = Origin::of(from.ip());
        self.waiting_places = (self.waiting_places + 1).min(self.most_waiting_places);
        let evicts = self.make_room(origin);
        let visitor = Visitor { id, countable: COUNTED_CALL_BYTES, has_nonce: false };
        self.shaking_hands.insert(id.0, origin, 1, visitor);
        self.answering.push(id);
        self.uplink.admit(now);
        self.downlink.admit(now);
        Some(Reception::Answer { id, from, evicts })
    }

    /// When to poll again, if nothing else happens first.
    pub fn deadline(&self) -> Duration {
        let oldest = self.waiting.values().next();
        oldest.map_or(Duration::MAX, |caller| caller.gives_up_at.min(self.opens_at()))
    }

    fn opens_at(&self) -> Duration {
        match self.answering.len() < ANSWERS_AT_ONCE {
            true => self.uplink.free_at.max(self.downlink.free_at).saturating_sub(VISIT_BURST),
            false => Duration::MAX,
        }
    }

    fn make_room(&mut self, newcomer: Origin) -> Option<PeerId> {
        if self.shaking_hands.len() + self.visiting.len() < self.places {
            return None;
        }
        let larger =
            std::cmp::max_by_key(&mut self.shaking_hands, &mut self.visiting, |kind| kind.len());
        larger.evict(newcomer).map(|visitor| visitor.id)
    }

    pub fn on_caught_up(&mut self, id: PeerId) {
        self.answering.retain(|answered| *answered != id);
    }

    pub fn on_hello(&mut self, id: PeerId, origin: Origin, is_quic: bool) {
        let Some(visitor) = self.shaking_hands.remove(id.0) else { return };
        self.on_caught_up(id);
        self.visiting.insert(id.0, origin, 1, visitor);
        if is_quic {
            // A caller pads its first two flights.
            self.uplink.charge(QUIC_PADDING_BYTES);
            self.downlink.charge(2 * QUIC_PADDING_BYTES);
        }
    }

    /// The host has called a visitor back, and got through.
    pub fn on_called_back(&mut self) {
        self.uplink.charge(VISIT_BYTES);
        self.downlink.charge(VISIT_BYTES);
    }

    pub fn on_question(&mut self, id: PeerId, bytes: usize) {
        let counted = self.count(id, bytes);
        self.downlink.charge(counted);
    }

    pub fn on_answer(&mut self, id: PeerId, bytes: usize) {
        let counted = self.count(id, bytes);
        self.uplink.charge(counted);
    }

    fn count(&mut self, id: PeerId, bytes: usize) -> u64 {
        let Some(visitor) = self.visiting.get_mut(id.0) else { return 0 };
        let counted = visitor.countable.min(bytes as u64);
        visitor.countable -= counted;
        counted
    }

    pub fn on_nonce(&mut self, id: PeerId) {
        self.visiting.get_mut(id.0).into_iter().for_each(|visitor| visitor.has_nonce = true);
    }

    /// A visitor leaves by itself, unless its packets are being lost. One that came for no nonce has then been
    /// sending a question that never became whole, and so has yet to count against the downlink.
    pub fn on_timed_out(&mut self, id: PeerId) {
        if self.visiting.get_mut(id.0).is_some_and(|visitor| !visitor.has_nonce) {
            self.on_question(id, usize::MAX);
        }
    }

    /// The caller has left, or has become a member.
    pub fn forget(&mut self, id: PeerId) {
        self.waiting.remove(id.0);
        self.on_caught_up(id);
        self.shaking_hands.remove(id.0);
        self.visiting.remove(id.0);
    }
}

/// What shedding takes of the uplink.
struct Refusals {
    each_takes: Duration,
    burst: Duration,
    free_at: Duration,
    swamped_until: Duration,
}

impl Refusals {
    fn new(rate: u64, is_capped_server: bool) -> Self {
        let each_takes = Duration::from_nanos(REFUSAL_BYTES * 1_000_000_000 / rate.max(1));
        let longest = if is_capped_server { SERVERS_REFUSAL_BURST } else { Duration::MAX };
        let burst = (each_takes * REFUSAL_BURST).min(longest).max(each_takes);
        Self { each_takes, burst, free_at: Duration::ZERO, swamped_until: Duration::ZERO }
    }

    /// Callers slip in before the driver can ignore them. They count too, but not for long.
    fn count(&mut self, now: Duration) {
        let latest = now + self.burst + LONGEST_WAIT_AT_DOOR;
        self.free_at = (self.free_at.max(now) + self.each_takes).min(latest);
    }

    fn take_swamped(&mut self, now: Duration) -> bool {
        let is_swamped = now >= self.swamped_until && self.free_at > now + self.burst;
        if is_swamped {
            self.swamped_until = now + SWAMPED_FOR;
        }
        is_swamped
    }
}

/// Spaces visitors out, so that they use so many bytes a second in one direction of the line.
///
/// What a visit takes beyond its greeting is known only later. The next visitors pay that off in
/// instalments, so no burst of calls can shut the door.
struct Pace {
    rate: u64,
    instalments: u64,
    owed: u64,
    free_at: Duration,
}

impl Pace {
    fn new(rate: u64, instalments: u64) -> Self {
        Self { rate: rate.max(1), instalments, owed: 0, free_at: Duration::ZERO }
    }

    fn charge(&mut self, bytes: u64) {
        self.owed = (self.owed + bytes).min(self.instalments * COUNTED_CALL_BYTES);
    }

    fn admit(&mut self, now: Duration) {
        let instalment = self.owed.div_ceil(self.instalments);
        self.owed -= instalment;
        let takes = Duration::from_nanos((VISIT_BYTES + instalment) * 1_000_000_000 / self.rate);
        self.free_at = self.free_at.max(now) + takes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_servers_burst_of_refusals_shrinks_with_its_line() {
        let shed_before_swamped = |cap: u64, is_server| {
            let mut refusals = Refusals::new(cap / 100 * REFUSAL_UPLINK_PERCENT, is_server);
            let mut shed_one = || {
                refusals.count(Duration::ZERO);
                !refusals.take_swamped(Duration::ZERO)
            };
            (0..10_000).take_while(|_| shed_one()).count()
        };
        let caps = [11_875_000, 1_187_500, 13_000];
        assert_eq!(caps.map(|cap| shed_before_swamped(cap, true)), [1_000, 100, 1]);
        assert_eq!(caps.map(|cap| shed_before_swamped(cap, false)), [1_000; 3]);
    }
}
