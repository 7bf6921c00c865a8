//! How a fleet learns its own size, as the time over which it must spread a question that all of it has at once.
//!
//! No part knows every node, but each asks every provider without a cookie when it starts or wakes, and again when
//! that provider restarts. Nobody says when they leave, so the count errs high. That costs only time, and only while
//! relays or half of the providers fail.

use std::time::Duration;

use crate::limits::{
    ARRIVALS_FADE, DATAGRAM_FRAMING_BYTES, LONGEST_SIGNED_WINDOW_S, SHARED_UPLINK_PERCENT,
    USUAL_ANSWER_BYTES,
};
use crate::{Claim, Machine, ProviderId};

/// A provider's count of the nodes that may be awake.
pub(crate) struct Census {
    /// Half of the answers that its line carries in a second.
    answers_per_s: f64,
    nodes: f64,
    as_of: Duration,
}

impl Census {
    pub fn new(upload_rate: u64) -> Self {
        let shared = upload_rate * SHARED_UPLINK_PERCENT / 100;
        let answers = shared as f64 / (USUAL_ANSWER_BYTES + DATAGRAM_FRAMING_BYTES) as f64;
        Self { answers_per_s: answers / 2.0, nodes: 0.0, as_of: Duration::ZERO }
    }

    pub fn count(&mut self, now: Duration, arrivals: u32) {
        (self.nodes, self.as_of) = (self.nodes_at(now) + f64::from(arrivals), now);
    }

    fn nodes_at(&self, now: Duration) -> f64 {
        self.nodes * (-(now - self.as_of).div_duration_f64(ARRIVALS_FADE)).exp()
    }

    pub fn window_s(&self, now: Duration) -> u8 {
        ((self.nodes_at(now) / self.answers_per_s) as u8).min(LONGEST_SIGNED_WINDOW_S)
    }
}

/// The longest window that each provider has signed since the node started. One that restarts has counted nobody
/// yet, just when the whole fleet has a question for it.
pub(crate) struct SignedWindows {
    longest: Vec<Option<u8>>,
    agreed: Duration,
}

impl SignedWindows {
    pub fn new(providers: usize) -> Self {
        Self { longest: vec![None; providers], agreed: Duration::ZERO }
    }

    fn take(&mut self, claim: &Claim) {
        let signed = Some(claim.window_s.min(LONGEST_SIGNED_WINDOW_S));
        let longest = &mut self.longest[usize::from(claim.provider)];
        if signed > *longest {
            *longest = signed;
            self.agreed = self.median();
        }
    }

    /// Half of the providers that have been heard can't lengthen it, and fewer can't shorten it.
    fn median(&self) -> Duration {
        let signed = || self.longest.iter().flatten();
        let is_backed =
            |seconds: &&u8| 2 * signed().filter(|it| it >= seconds).count() > signed().count();
        Duration::from_secs(signed().filter(is_backed).max().map_or(0, |it| u64::from(*it)))
    }

    /// `former` has each provider's place in the last roster.
    pub fn change_roster(&mut self, former: &[Option<ProviderId>]) {
        self.longest = former.iter().map(|place| self.longest[usize::from((*place)?)]).collect();
    }
}

impl Machine {
    /// Providers can ask for a window up to that of 200,000 nodes, and the roster for a longer one.
    pub(crate) fn poll_window(&self) -> Duration {
        self.rules.poll_window.max(self.windows.agreed)
    }

    pub(super) fn take_window(&mut self, claim: &Claim) {
        self.windows.take(claim);
        self.check.set_poll_window(self.poll_window());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The upload cap of a provider on 100 Mbit/s.
    const CAP: u64 = 11_875_000;

    #[test]
    fn the_window_grows_with_the_arrivals_over_the_line_and_fades() {
        let window_s = |cap, arrivals, hours: u64| {
            let mut census = Census::new(cap);
            census.count(Duration::ZERO, arrivals);
            census.window_s(Duration::from_secs(3_600 * hours))
        };
        let by_size = [10_000, 100_000, 200_000, 2_000_000].map(|it| window_s(CAP, it, 0));
        assert_eq!(by_size, [0, 7, 13, 13]);
        assert_eq!(window_s(CAP / 10, 10_000, 0), 7);
        assert_eq!([8, 48].map(|hours| window_s(CAP, 200_000, hours)), [5, 0]);
    }
}
