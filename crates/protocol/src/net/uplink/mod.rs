//! Finds how fast the node's uplink is, and keeps history from filling its queue.
//!
//! Both rest on pings to the hosts that the node has dialled, which say when each ping arrived. A
//! ping that takes longer than the quickest one did has waited in a queue. The hosts' clocks are
//! only claims, and false ones can change the node's pace, but never an answer.
//! `journal/uplink.md` has the alternatives and the figures.

mod delays;
mod history;
mod survey;
#[cfg(test)]
mod tests;

use std::time::Duration;

use self::delays::{Delays, Purpose};
use self::history::HistoryPace;
use self::survey::Survey;
use crate::PeerId;
use crate::limits::{
    ASSUMED_UPLOAD_RATE, BYTES_PER_HEADER_BYTE, FRAMING_BYTES, LEAST_PART_BYTES, PART_BYTES,
    PART_TIME,
};
use crate::timing::Lateness;

/// What a message of this length takes on the line.
pub(crate) fn with_framing(bytes: usize) -> u64 {
    (bytes + bytes / BYTES_PER_HEADER_BYTE + FRAMING_BYTES) as u64
}

/// Asks for a `Message::Ping` with so many bytes of padding.
pub(crate) struct Ping {
    pub to: PeerId,
    pub padding: usize,
}

pub(crate) enum Uplink {
    /// The operator has named the rate, in bytes a second.
    Fixed(u64),
    Measured(Box<Meter>),
}

#[derive(Default)]
pub(crate) struct Meter {
    delays: Delays,
    survey: Survey,
    history: HistoryPace,
}

impl Uplink {
    pub fn new(rate: Option<u64>) -> Self {
        rate.map_or_else(|| Self::Measured(Box::default()), |rate| Self::Fixed(rate.max(1)))
    }

    /// The bytes a second that the node may send, framing included.
    pub fn rate(&self) -> u64 {
        match self {
            Self::Fixed(rate) => *rate,
            Self::Measured(meter) => meter.rate(),
        }
    }

    pub fn meter(&mut self) -> Option<&mut Meter> {
        if let Self::Measured(meter) = self { Some(meter) } else { None }
    }

    /// When [`Meter::poll`] next has work.
    pub fn deadline(&self) -> Duration {
        if let Self::Measured(meter) = self { meter.survey.deadline() } else { Duration::MAX }
    }

    /// The longest that a message of history should be. A message leaves in one burst, and the
    /// owner's traffic waits behind it.
    pub fn part_bytes(&self, lateness: Lateness) -> usize {
        let Self::Measured(meter) = self else { return PART_BYTES };
        let bytes =
            meter.history.rate(meter.rate()) as f64 * lateness.burst(PART_TIME).as_secs_f64();
        (bytes as usize).clamp(LEAST_PART_BYTES, PART_BYTES)
    }

    /// When history may go again, if not now.
    pub fn history_busy_until(&self, now: Duration) -> Option<Duration> {
        let Self::Measured(meter) = self else { return None };
        Some(meter.history.free_at()).filter(|at| *at > now)
    }

    pub fn on_history_sent(&mut self, now: Duration, lateness: Lateness, bytes: usize) {
        if let Some(meter) = self.meter() {
            meter.history.on_sent(now, lateness, with_framing(bytes), meter.rate());
        }
    }
}

impl Meter {
    fn rate(&self) -> u64 {
        self.survey.rate().unwrap_or(ASSUMED_UPLOAD_RATE)
    }

    /// The pings to send now. A node that does not relay measures only while it serves history.
    pub fn poll(
        &mut self,
        (now, lateness): (Duration, Lateness),
        relays: bool,
        hosts: impl Iterator<Item = PeerId>,
        rng: &mut impl rand::Rng,
    ) -> Vec<Ping> {
        let is_watching = self.history.take_ping(now);
        // On a processor that is full, a train would measure the processor.
        let may_survey = (relays || is_watching) && !lateness.is_chronic();
        let is_due = self.survey.poll(now, may_survey, rng);
        if !is_due && (!is_watching || self.survey.is_under_way()) {
            return Vec::new();
        }
        let mut hosts = self.delays.idle(hosts);
        let (purpose, padding) = match is_due {
            true => self.survey.begin_round(now, hosts.len(), self.rate()),
            false => (Purpose::History, 0),
        };
        hosts.truncate(if is_due { hosts.len() } else { 1 });
        hosts.iter().for_each(|host| self.delays.on_ping(now, *host, purpose));
        hosts.into_iter().map(|to| Ping { to, padding }).collect()
    }

    /// A pong that was not asked for is ignored.
    pub fn on_pong(&mut self, now: Duration, lateness: Lateness, from: PeerId, arrived_us: u64) {
        let Some(sample) = self.delays.on_pong(from, arrived_us) else { return };
        match sample.purpose {
            Purpose::History => self.history.on_sample(now, &sample, lateness, self.rate()),
            Purpose::Survey => self.survey.on_sample(&sample),
        }
    }

    pub fn on_closed(&mut self, id: PeerId) {
        self.delays.forget(id);
    }

    /// The node may be on another line by now. Its rate holds until the first new train is timed.
    pub fn start_over(&mut self) {
        self.survey.start_over();
        self.history = HistoryPace::default();
    }
}
