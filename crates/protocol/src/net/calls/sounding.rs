//! Times a round trip on an empty line, when the budget doubts the one that it knows.
//!
//! The calls pause until nothing is on its way, and each callee is then asked for one more byte of an answer that it
//! has begun. That takes neither the callee's time nor the line's. A thin line thus stands idle for one round trip.

use std::time::Duration;

use crate::PeerId;
use crate::limits::{SOUNDING_RETRY, SOUNDING_STEP};
use crate::net::budget::Budget;

pub(super) enum Sounding {
    Resting {
        until: Duration,
    },
    Draining {
        since: Duration,
    },
    Listening {
        since: Duration,
        /// The callees that have yet to answer, and how many more answers end it.
        asked: Vec<PeerId>,
        lacks: usize,
    },
}

impl Default for Sounding {
    fn default() -> Self {
        Self::Resting { until: Duration::ZERO }
    }
}

impl Sounding {
    /// It goes by the second answer of three or more, so neither one near callee nor one far one decides.
    pub fn listening(now: Duration, asked: Vec<PeerId>) -> Self {
        match asked.len() {
            0 | 1 => Self::failed(now),
            count => Self::Listening { since: now, asked, lacks: (count - 1).min(2) },
        }
    }

    /// Callees that stall a sounding must not keep the calls paused.
    pub fn failed(now: Duration) -> Self {
        Self::Resting { until: now + SOUNDING_RETRY }
    }

    pub fn pauses_calls(&self) -> bool {
        !matches!(self, Self::Resting { .. })
    }

    pub fn fails_at(&self) -> Duration {
        match self {
            Self::Resting { .. } => Duration::MAX,
            Self::Draining { since } | Self::Listening { since, .. } => *since + SOUNDING_STEP,
        }
    }

    pub fn on_delivery(&mut self, now: Duration, budget: &mut Budget, peer: PeerId) {
        let is_in_time = now < self.fails_at();
        let Self::Listening { since, asked, lacks } = self else { return };
        *lacks -= asked.extract_if(.., |it| is_in_time && *it == peer).count();
        if *lacks == 0 {
            budget.on_sounded(now - *since);
            *self = Self::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_single_callee_decides_the_round_trip() {
        let cases: [(&[u64], u64); 5] = [
            (&[2_000], 1_000),
            (&[80, 2_000], 1_000),
            (&[80, 80, 2_000], 1_000),
            (&[80, 2_000, 2_000], 6_000),
            (&[4_000, 4_000, 4_000], 1_000),
        ];
        for (trips_ms, calls_time_ms) in cases {
            let peers = Vec::from_iter((0..trips_ms.len() as u64).map(PeerId));
            let mut sounding = Sounding::listening(Duration::ZERO, peers.clone());
            let mut budget = Budget::default();
            for (peer, ms) in peers.into_iter().zip(trips_ms) {
                sounding.on_delivery(Duration::from_millis(*ms), &mut budget, peer);
            }
            assert_eq!(budget.calls_time(), Duration::from_millis(calls_time_ms), "{trips_ms:?}");
        }
    }
}
