//! Logs each change of state, and times the wait until ready.

use std::time::Duration;

use kestrel_protocol::{Reason, Status};

use crate::api::state_name;
use crate::metrics::Metrics;

pub struct Readiness {
    last: Option<Status>,
    /// What began the present wait, and when.
    waiting: Option<(&'static str, Duration)>,
}

impl Readiness {
    pub fn new(now: Duration) -> Self {
        Self { last: None, waiting: Some(("start", now)) }
    }

    pub fn woke(&mut self, now: Duration, metrics: &Metrics) {
        metrics.wakes.inc();
        self.waiting = Some(("wake", now));
    }

    pub fn note(&mut self, status: Status, now: Duration, metrics: &Metrics) {
        let Status { reason, block, target, .. } = status;
        let last = self.last.replace(status);
        let synced = reason == Reason::Current;
        if last.is_none_or(|last| last.reason != reason || (synced && last.block != block)) {
            tracing::info!(state = state_name(reason.state()), height = block.height, hash = %block.hash, "{reason}");
        }
        if !synced || block != target {
            self.waiting.get_or_insert((if synced { "block" } else { "lapse" }, now));
        } else if let Some((after, since)) = self.waiting.take() {
            let waited = now.saturating_sub(since).as_secs_f64();
            metrics.wait_until_ready.get_or_create(&[("after", after)]).observe(waited);
        }
    }
}
