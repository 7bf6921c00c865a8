//! Measures how fast the node's own line is.
//!
//! Any quick stretch of arrivals proves a quick line. A slow one may be the fault of the peers. So the rate falls only
//! when several peers are slow together, and only when those that have shown more are slow too, or have had time to be asked.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::PeerId;
use crate::limits::{
    FIRST_LINE_RATE, LEAST_LINE_RATE, MESSAGES_PER_SAMPLE, PART_BYTES, QUICK_SAMPLE, SLOW_SAMPLE,
    SLOW_SENDERS, WITNESS_TIME,
};

/// Bytes, and the time for which the node waited for them.
#[derive(Default)]
struct Sample {
    bytes: usize,
    time: Duration,
    longest_message: usize,
    /// The peers whose answers are in it.
    senders: Vec<PeerId>,
}

impl Sample {
    /// Messages count only once they are whole, so a few long ones that end together look like a quick line.
    fn rate_if_it_has(&self, (bytes, time): (usize, Duration), messages: usize) -> Option<u64> {
        let is_even = self.bytes >= bytes.max(self.longest_message * messages);
        (is_even && self.time >= time).then(|| (self.bytes as f64 / self.time.as_secs_f64()) as u64)
    }
}

/// The rate that the line had when a peer last sent, and for how long slow samples have since left that peer out.
struct Witness {
    rate: u64,
    doubted: Duration,
}

pub(super) struct Meter {
    rate: u64,
    arrived_at: Duration,
    /// It can raise the rate, and goes on across pauses.
    quick: Sample,
    /// It can lower the rate, and a pause begins it anew.
    slow: Sample,
    /// The best quick sample that has ended within the slow one.
    best: u64,
    witnesses: BTreeMap<PeerId, Witness>,
    longest_message: usize,
}

impl Default for Meter {
    fn default() -> Self {
        let (arrived_at, quick, slow, best, witnesses, longest_message) = Default::default();
        Self { rate: FIRST_LINE_RATE, arrived_at, quick, slow, best, witnesses, longest_message }
    }
}

impl Meter {
    pub fn rate(&self) -> u64 {
        self.rate
    }

    /// The longest answer of late.
    pub fn longest_message(&self) -> usize {
        self.longest_message
    }

    /// It changes nothing if a peer that is still there has shown a rate.
    pub fn assume_slow(&mut self) {
        if self.witnesses.is_empty() {
            self.rate = LEAST_LINE_RATE;
        }
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.witnesses.remove(&peer);
    }

    pub fn on_delivery(&mut self, peer: PeerId, bytes: usize) {
        let faded = self.longest_message - self.longest_message / 16;
        self.longest_message = faded.max(bytes.min(PART_BYTES));
        for sample in [&mut self.quick, &mut self.slow] {
            if !sample.senders.contains(&peer) {
                sample.senders.push(peer);
            }
        }
    }

    /// The `debtors` are the peers that owe something, each with the time since when it has.
    pub fn on_arrival(
        &mut self,
        now: Duration,
        bytes: usize,
        debtors: impl Iterator<Item = (PeerId, Duration)> + Clone,
    ) {
        let Some(since) = debtors.clone().map(|(_, since)| since).min() else { return };
        if since > self.arrived_at {
            (self.slow, self.best) = Default::default();
        }
        let time = now.saturating_sub(since.max(self.arrived_at));
        self.arrived_at = now;
        for sample in [&mut self.quick, &mut self.slow] {
            (sample.bytes, sample.time) = (sample.bytes + bytes, sample.time + time);
            sample.longest_message = sample.longest_message.max(bytes);
        }
        if let Some(rate) = self.quick.rate_if_it_has(QUICK_SAMPLE, MESSAGES_PER_SAMPLE[0]) {
            self.raise(rate);
        }
        if let Some(rate) = self.slow.rate_if_it_has(SLOW_SAMPLE, MESSAGES_PER_SAMPLE[1]) {
            let began = now.saturating_sub(self.slow.time / 2);
            let pressed = debtors.filter(|(_, since)| *since <= began).map(|(peer, _)| peer);
            self.lower(rate, &Vec::from_iter(pressed));
        }
    }

    fn raise(&mut self, rate: u64) {
        (self.rate, self.best) = (self.rate.max(rate), self.best.max(rate));
        for peer in std::mem::take(&mut self.quick).senders {
            let shown = self.witnesses.get(&peer).map_or(0, |it| it.rate);
            self.witnesses.insert(peer, Witness { rate: shown.max(rate), doubted: Duration::ZERO });
        }
    }

    /// The `pressed` peers had more to send for most of the sample.
    fn lower(&mut self, rate: u64, pressed: &[PeerId]) {
        let (sample, best) = (std::mem::take(&mut self.slow), std::mem::take(&mut self.best));
        let senders = sample.senders.iter().filter(|peer| pressed.contains(peer));
        if senders.count() < SLOW_SENDERS || rate < LEAST_LINE_RATE / 4 {
            return;
        }
        let rate = rate.max(best).max(LEAST_LINE_RATE);
        self.witnesses.retain(|peer, witness| {
            witness.doubted += sample.time;
            if pressed.contains(peer) {
                *witness = Witness { rate, doubted: Duration::ZERO };
            }
            witness.doubted < WITNESS_TIME
        });
        let shown = self.witnesses.values().map(|witness| witness.rate).fold(rate, u64::max);
        self.rate = self.rate.min(shown);
    }
}
