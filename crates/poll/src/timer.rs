//! The time that providers get to answer. The node's own outage must not use it up.

use std::time::Duration;

/// A timer begins again at most this often for failures of the node's own line that a peer can have feigned.
const MAX_RESTARTS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Line {
    /// The question went out at this time, and no provider has been heard since.
    Unproven(Duration),
    /// The node's own line failed at this time.
    Down(Duration),
    Up,
}

/// It runs out only if some provider was heard after the question, and after any failure of the line.
#[derive(Clone, Copy, Debug)]
pub struct Timer {
    began: Duration,
    patience: Duration,
    line: Line,
    restarts: u8,
}

impl Timer {
    pub fn new(now: Duration, patience: Duration) -> Self {
        Self { began: now, patience, line: Line::Unproven(now), restarts: 0 }
    }

    /// The question goes out only now, so nothing that was heard earlier proves the line.
    pub fn on_asked(&mut self, now: Duration) {
        self.line = Line::Unproven(now);
    }

    /// The node's own line failed at this time. Returns whether that stops the timer.
    pub fn on_cut_off(&mut self, at: Duration) -> bool {
        let stops = !self.is_last_run();
        if stops {
            self.line = Line::Down(at);
        }
        stops
    }

    /// The same for a failure that is beyond doubt, which always stops it.
    pub fn on_certain_outage(&mut self, at: Duration) {
        (self.line, self.restarts) = (Line::Down(at), 0);
    }

    /// For users that learn of an outage only afterwards, from [`Attendance`](crate::Attendance). The round
    /// behind that has already limited the feigned ones.
    pub fn follow(&mut self, online_since: Duration) {
        if online_since > self.began {
            self.on_certain_outage(online_since);
        }
    }

    /// Some provider has spoken, no earlier than `spoke_at`. Returns whether the timer begins again.
    pub fn on_heard(&mut self, now: Duration, spoke_at: Duration) -> bool {
        let begins_again = match self.line {
            // After so long a silence, the node was probably cut off when it asked.
            Line::Unproven(at) if spoke_at >= at => now > at + self.patience / 2,
            // One drop ends many connections at the same instant, and must not use up every restart.
            Line::Down(at) if spoke_at >= at && now > self.began => {
                self.restarts += 1;
                true
            }
            _ => return false,
        };
        self.line = Line::Up;
        if begins_again {
            self.began = now;
        }
        begins_again
    }

    pub fn began(&self) -> Duration {
        self.began
    }

    /// When the question went out, if nothing has been heard of any provider or of the line since.
    pub fn unanswered_since(&self) -> Option<Duration> {
        if let Line::Unproven(at) = self.line { Some(at) } else { None }
    }

    /// Whether only a failure that is beyond doubt can still stop it.
    pub fn is_last_run(&self) -> bool {
        self.restarts >= MAX_RESTARTS
    }

    pub fn is_cut_off(&self) -> bool {
        matches!(self.line, Line::Down(_))
    }

    /// `None` while the silence may be the node's own.
    pub fn deadline(&self) -> Option<Duration> {
        (self.line == Line::Up).then(|| self.began + self.patience)
    }

    pub fn has_run_out(&self, now: Duration) -> bool {
        self.deadline().is_some_and(|deadline| now >= deadline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn only_a_word_from_after_the_question_starts_it() {
        let mut timer = Timer::new(SECOND, 10 * SECOND);
        timer.on_heard(2 * SECOND, Duration::ZERO);
        assert!(!timer.has_run_out(1_000 * SECOND));
        assert!(!timer.on_heard(6 * SECOND, SECOND));
        assert_eq!(timer.deadline(), Some(11 * SECOND));
    }

    #[test]
    fn a_late_first_word_gives_the_others_all_their_time() {
        let mut timer = Timer::new(SECOND, 10 * SECOND);
        assert!(timer.on_heard(7 * SECOND, SECOND));
        assert_eq!(timer.deadline(), Some(17 * SECOND));
    }

    #[test]
    fn only_certain_outages_begin_it_again_for_ever() {
        let deadlines = |fail: fn(&mut Timer, Duration)| {
            let mut timer = Timer::new(Duration::ZERO, 10 * SECOND);
            [1, 2, 3, 4].map(|seconds| {
                fail(&mut timer, seconds * SECOND);
                timer.on_heard(seconds * SECOND, seconds * SECOND);
                timer.deadline().map(|deadline| deadline.as_secs())
            })
        };
        assert_eq!(deadlines(|timer, at| _ = timer.on_cut_off(at)), [11, 12, 13, 13].map(Some));
        assert_eq!(deadlines(Timer::follow), [11, 12, 13, 14].map(Some));
    }
}
