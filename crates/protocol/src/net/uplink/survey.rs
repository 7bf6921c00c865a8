//! Measures the uplink's speed with short trains of padded pings.
//!
//! A round of bare pings finds each host's delay on an empty line. A round of padded ones then sets
//! out at one instant, and its last ping is late by the time that the line took for all of them. The
//! padding is spread over several hosts, so that no connection's congestion window holds it back.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;

use super::delays::{Purpose, Sample};
use super::with_framing;
use crate::limits::{
    LEAST_TRAIN_TIME, MAX_PING_PADDING, MEASURED_UPLOAD_RATE, PING_ROUND_TIMEOUT, RESURVEY_AFTER,
    SETTLED_TRAINS, SURVEY_TRAINS, TRAIN_TIME, TRAINS_AGREE_PERCENT, UPLINK_USED_PERCENT,
};
use crate::timing::{Backoff, jitter};

struct Round {
    sent_at: Duration,
    pings: usize,
    /// In each ping. The first round of the two has none.
    padding: usize,
    answers: usize,
    queues: Vec<Duration>,
}

impl Round {
    /// The bytes a second that the line has shown it can carry.
    ///
    /// The quickest so many pings prove that the line took their bytes in their time. That holds
    /// whether its queue is first in, first out or shared among flows, and when packets are lost.
    /// Most of the hosts must have a part in it, so that a few cannot claim a faster line.
    fn rate(mut self) -> Option<u64> {
        self.queues.sort_unstable();
        let bytes = with_framing(self.padding) - with_framing(0);
        let over = |pings: usize, time: Duration| {
            pings as u64 * bytes * 1_000_000 / (time.as_micros() as u64).max(1)
        };
        let counts = self.pings * 2 / 3 + 1..=self.queues.len();
        let (proven, count) = counts
            .map(|count| (over(count, self.queues[count - 1].max(LEAST_TRAIN_TIME)), count))
            .max()?;
        // Many lines let a first burst through faster, so the later pings must keep that pace too.
        let (middle, last) = ((count - 1) / 2, count - 1);
        let kept = over(last - middle, self.queues[last] - self.queues[middle]);
        Some(if middle < last { proven.min(kept) } else { proven })
    }
}

#[derive(Default)]
pub(super) struct Survey {
    /// What the last few trains showed, oldest first.
    trains: VecDeque<u64>,
    rate: Option<u64>,
    round: Option<Round>,
    backoff: Backoff,
    /// Whether the node had a use for a survey when it was last polled.
    is_wanted: bool,
}

impl Survey {
    /// The bytes a second that the node may send, once a train has been timed.
    pub fn rate(&self) -> Option<u64> {
        self.rate
    }

    pub fn is_under_way(&self) -> bool {
        self.round.is_some()
    }

    pub fn deadline(&self) -> Duration {
        match &self.round {
            Some(round) => round.sent_at + PING_ROUND_TIMEOUT,
            None if self.is_wanted => self.backoff.next,
            None => Duration::MAX,
        }
    }

    /// Returns whether to [begin a round](Survey::begin_round) now.
    pub fn poll(&mut self, now: Duration, is_wanted: bool, rng: &mut impl Rng) -> bool {
        self.is_wanted = is_wanted;
        if now < self.deadline() && self.round.as_ref().is_none_or(|it| it.answers < it.pings) {
            return false;
        }
        let Some(train) = self.round.take_if(|round| round.padding > 0) else { return true };
        self.backoff.attempt(now, rng, RESURVEY_AFTER);
        if train.rate().is_some_and(|rate| self.is_settled_by(rate)) {
            self.backoff = Backoff { next: now + jitter(rng, RESURVEY_AFTER), attempts: 0 };
        }
        false
    }

    /// Takes in a train's rate, and returns whether it bears out the others.
    fn is_settled_by(&mut self, train: u64) -> bool {
        let (least, most) = MEASURED_UPLOAD_RATE.into_inner();
        let train = (train / 100 * UPLINK_USED_PERCENT).clamp(least, most);
        self.trains.push_back(train);
        self.trains.drain(..self.trains.len().saturating_sub(SURVEY_TRAINS));
        // Other traffic and busy processors often slow a train down, and seldom make one seem fast.
        let mut sorted = Vec::from(self.trains.clone());
        sorted.sort_unstable();
        let has_enough = sorted.len() >= SETTLED_TRAINS;
        let best = sorted[sorted.len() - 1];
        let rate = *self.rate.insert(sorted[sorted.len() - 1 - usize::from(has_enough)]);
        has_enough && best - rate.min(train) <= best / 100 * TRAINS_AGREE_PERCENT
    }

    /// Returns the padding of each ping. With no host to ping, the survey waits for one.
    pub fn begin_round(&mut self, now: Duration, pings: usize, rate: u64) -> (Purpose, usize) {
        let rate = self.trains.back().copied().unwrap_or(rate);
        let bytes = (rate as f64 * TRAIN_TIME.as_secs_f64()) as usize / pings.max(1);
        let padding = self.round.take().map_or(0, |_| bytes.clamp(1, MAX_PING_PADDING));
        self.is_wanted = pings > 0;
        self.round = self.is_wanted.then(|| Round {
            sent_at: now,
            pings,
            padding,
            answers: 0,
            queues: Vec::new(),
        });
        (Purpose::Survey, padding)
    }

    pub fn on_sample(&mut self, sample: &Sample) {
        if let Some(round) = self.round.as_mut().filter(|round| round.sent_at == sample.sent_at) {
            round.answers += 1;
            round.queues.extend(sample.queue);
        }
    }

    pub fn start_over(&mut self) {
        *self = Self { rate: self.rate, ..Self::default() };
    }
}
