//! What every part of the machine shares: the time, randomness and the queue of outputs.

use std::collections::VecDeque;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::limits::{
    HANDSHAKE_BYTES, HISTORY_YIELDED_PER_CALLER, HISTORY_YIELDED_PER_REPLY_BYTE,
    LEAST_HISTORY_PERCENT, LEAST_HISTORY_RATE, UPLOAD_BURST, VISIT_BYTES,
};
use crate::net::budget::Budget;
use crate::net::uplink::{Uplink, with_framing};
use crate::timing::Lateness;
use crate::{Event, Job, Message, Now, Output, PeerId};

pub(crate) struct Outbox {
    pub now: Duration,
    pub unix: Duration,
    pub lateness: Lateness,
    pub rng: ChaCha8Rng,
    pub queue: VecDeque<Output>,
    pub uplink: Uplink,
    pub budget: Budget,
    /// The line that askers and visitors share, if it is not that of the upload cap.
    pub callers_rate: Option<u64>,
    /// When the uplink will have sent all that it was given, at the upload cap.
    uplink_free_at: Duration,
    handshakes: Recent,
    /// The bytes that the responder sends.
    replies: Recent,
}

/// A second of elapsed time, and a count for the one before it and for itself.
#[derive(Default)]
pub(crate) struct Recent(u64, [u64; 2]);

impl Recent {
    pub fn add(&mut self, now: Duration, count: u64) {
        if self.0 != now.as_secs() {
            *self = Self(now.as_secs(), [self.last_second(now), 0]);
        }
        self.1[1] += count;
    }

    /// The higher count, of this second so far and of the last.
    pub fn most(&self, now: Duration) -> u64 {
        self.last_second(now).max(if self.0 == now.as_secs() { self.1[1] } else { 0 })
    }

    fn last_second(&self, now: Duration) -> u64 {
        self.1.get((now.as_secs() - self.0) as usize).copied().unwrap_or(0)
    }
}

impl Outbox {
    pub fn new(now: Now, seed: [u8; 32], upload_rate: Option<u64>) -> Self {
        Self {
            now: now.elapsed,
            unix: now.unix,
            lateness: Lateness::default(),
            rng: ChaCha8Rng::from_seed(seed),
            queue: VecDeque::new(),
            uplink: Uplink::new(upload_rate),
            budget: Budget::default(),
            callers_rate: None,
            uplink_free_at: now.elapsed,
            handshakes: Recent::default(),
            replies: Recent::default(),
        }
    }

    pub fn time(&self) -> Now {
        Now { elapsed: self.now, unix: self.unix }
    }

    /// Sends at once. Small messages skip the upload queue, but still count against the cap.
    pub fn send(&mut self, peer: PeerId, message: Message) {
        let bytes = message.wire_len();
        self.send_measured(peer, message, bytes, false);
    }

    pub fn send_measured(&mut self, peer: PeerId, message: Message, bytes: usize, confirm: bool) {
        self.uplink_free_at = self.uplink_free_at.max(self.now) + self.time_to_send(bytes);
        self.queue.push_back(Output::Send { peer, message, confirm });
    }

    /// The driver is about to answer a caller's handshake.
    pub fn count_handshake(&mut self) {
        self.handshakes.add(self.now, 1);
    }

    pub fn count_replies(&mut self, bytes: u64) {
        self.replies.add(self.now, bytes);
    }

    /// The bytes that greetings have sent in the last whole second.
    pub fn visit_rate(&self) -> u64 {
        self.handshakes.last_second(self.now) * VISIT_BYTES
    }

    /// The same for the responder.
    pub fn reply_rate(&self) -> u64 {
        self.replies.last_second(self.now)
    }

    pub fn time_to_send(&self, bytes: usize) -> Duration {
        self.time_on_line(bytes, self.uplink.rate())
    }

    pub fn time_on_line(&self, bytes: usize, rate: u64) -> Duration {
        // A steady crowd's handshakes take a part of the line. A single burst delays no block.
        let crowd = self.handshakes.last_second(self.now) * HANDSHAKE_BYTES + self.reply_rate();
        Duration::from_nanos(with_framing(bytes) * 1_000_000_000 / (rate - crowd.min(rate / 2)))
    }

    /// How long history of this length takes at the pace that a provider's callers leave for it.
    pub fn time_for_history(&self, bytes: usize) -> Duration {
        let rate = self.uplink.rate();
        let least = (rate / 100 * LEAST_HISTORY_PERCENT).max(LEAST_HISTORY_RATE);
        let yielded = self.handshakes.last_second(self.now) * HISTORY_YIELDED_PER_CALLER
            + self.reply_rate() * HISTORY_YIELDED_PER_REPLY_BYTE;
        let spare = (2 * rate).saturating_sub(yielded);
        Duration::from_nanos(bytes as u64 * 1_000_000_000 / spare.max(least))
    }

    /// When bulk data may go again, if not now.
    pub fn uplink_busy_until(&self) -> Option<Duration> {
        let burst = self.lateness.burst(UPLOAD_BURST);
        (self.uplink_free_at > self.now + burst).then(|| self.uplink_free_at - burst / 3)
    }

    pub fn job(&mut self, job: Job) {
        self.queue.push_back(Output::Job(job));
    }

    pub fn event(&mut self, event: Event) {
        self.queue.push_back(Output::Event(event));
    }
}
