//! Slows history down whenever the uplink has a queue, whoever has caused it.

use std::time::Duration;

use super::delays::Sample;
use crate::limits::{
    HISTORY_BACKOFF, HISTORY_GROWTH_PERCENT, HISTORY_PING_GAP, HISTORY_QUEUE, LEAST_HISTORY_RATE,
    PART_TIME, QUEUE_DRAIN_TIME, QUEUE_LASTS, QUEUE_SAMPLES, TURNS_PER_REPLY,
};
use crate::timing::Lateness;

#[derive(Default)]
pub(super) struct HistoryPace {
    /// In bytes a second. `None` until history has been sent.
    limit: Option<u64>,
    /// The pace at which a queue last began to form.
    plateau: Option<u64>,
    free_at: Duration,
    /// When a ping last set out beside history, and whether more history has been sent since.
    pinged_at: Duration,
    wants_ping: bool,
    /// The newest delays, each from the next host in turn. Only a queue that all of them show is
    /// this node's, and not a host's own or a lost packet.
    queues: [Duration; QUEUE_SAMPLES],
    is_queued: bool,
    /// Pings that were sent before this say nothing about the present pace.
    slowed_at: Duration,
}

impl HistoryPace {
    pub fn rate(&self, uplink: u64) -> u64 {
        // A line that lets a burst through seems faster than it is, so history begins lower.
        self.limit.map_or(uplink / 4 * 3, |limit| limit.min(uplink))
    }

    pub fn free_at(&self) -> Duration {
        self.free_at
    }

    pub fn on_sent(&mut self, now: Duration, lateness: Lateness, bytes: u64, uplink: u64) {
        let rate = self.rate(uplink);
        let time = Duration::from_secs_f64(bytes as f64 / rate as f64);
        // Timers fire late, and that time is made up.
        self.free_at = self.free_at.max(now.saturating_sub(lateness.burst(PART_TIME / 2))) + time;
        // On a processor that is full, a ping would measure the processor, and less history would not help with that.
        self.wants_ping = !lateness.is_chronic();
        self.is_queued &= self.wants_ping;
        // The limit grows with the bytes that test it, and so not at all while nobody is served.
        // It grows slowly near the plateau, as in CUBIC, so that it overshoots by little.
        let plateau = self.plateau.unwrap_or(uplink);
        let is_near = rate.abs_diff(plateau) < plateau / 5;
        let percent = if self.is_queued { 0 } else { HISTORY_GROWTH_PERCENT[usize::from(is_near)] };
        self.limit = Some(rate + bytes * percent / 100);
    }

    /// Whether a ping should set out now. It goes when the last part has had its time, and before the
    /// next, so that it meets only a queue that lasts.
    pub fn take_ping(&mut self, now: Duration) -> bool {
        let may_be_queued = self.queues.iter().any(|queue| *queue > HISTORY_QUEUE / 2);
        let gap = HISTORY_PING_GAP[usize::from(may_be_queued)];
        let is_due = self.wants_ping && now >= self.free_at.max(self.pinged_at + gap);
        if is_due {
            (self.pinged_at, self.wants_ping) = (now, false);
        }
        is_due
    }

    pub fn on_sample(&mut self, now: Duration, sample: &Sample, lateness: Lateness, uplink: u64) {
        let Some(queue) = sample.queue else { return };
        self.queues.rotate_left(1);
        self.queues[QUEUE_SAMPLES - 1] = queue;
        let mut queues = self.queues;
        queues.sort_unstable();
        // A ping also waits for this node's processor, and less history would not help with that.
        self.is_queued = queues[0] > lateness.stretch(HISTORY_QUEUE, TURNS_PER_REPLY);
        if self.is_queued && sample.sent_at > self.slowed_at {
            let is_same_queue = now < self.slowed_at + QUEUE_LASTS;
            self.plateau = self.plateau.filter(|_| is_same_queue).or(Some(self.rate(uplink)));
            // A queue that grows fast is longer in the newer samples, but two liars may not say by how much.
            let queue = queues[QUEUE_SAMPLES / 2].min(queues[0] * 3 / 2);
            let kept = (1.0 - queue.div_duration_f64(QUEUE_DRAIN_TIME)).max(HISTORY_BACKOFF);
            self.limit = Some(((self.rate(uplink) as f64 * kept) as u64).max(LEAST_HISTORY_RATE));
            self.slowed_at = now;
        }
    }
}
