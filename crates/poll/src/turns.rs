//! When one node of a large fleet may turn to the providers for what relays owe it.
//!
//! A swarm that is slow fails all of its nodes at once, and no node can tell that from its own bad luck. So each has
//! its own instants, a fixed gap apart. However slow the swarm is, the fleet then falls back at an even rate, which
//! is its size over that gap.

use std::time::Duration;

/// By default every instant is a turn, as in a small network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Turns {
    pub gap: Duration,
    /// The node's own random number, which places its turns.
    pub phase: u16,
    /// Until then every instant is a turn. A node that has just arrived is in step with nobody.
    pub free_until: Duration,
}

impl Turns {
    /// Whether the fleet is large enough to take turns at all.
    pub fn are_taken(self) -> bool {
        !self.gap.is_zero()
    }

    /// The first turn at this time or later.
    pub fn first_from(self, at: Duration) -> Duration {
        if !self.are_taken() || at < self.free_until {
            return at;
        }
        let gap = self.gap.as_nanos();
        let first = (gap * u128::from(self.phase)) >> u16::BITS;
        let wait = (first + gap - at.as_nanos() % gap) % gap;
        at.saturating_add(Duration::from_nanos(wait as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GAP: Duration = Duration::from_secs(7);

    #[test]
    fn a_fleet_that_is_failed_at_one_instant_falls_back_evenly_and_once_in_each_gap() {
        let (failed_at, mut seconds) = (Duration::from_millis(100_123), [0; 7]);
        for phase in 0..=u16::MAX {
            let turns = Turns { gap: GAP, phase, free_until: Duration::ZERO };
            let first = turns.first_from(failed_at);
            seconds[(first - failed_at).as_secs() as usize] += 1;
            assert_eq!(turns.first_from(first), first);
            assert_eq!(turns.first_from(first + Duration::from_nanos(1)), first + GAP);
        }
        assert!(seconds.iter().all(|count| (9_362..=9_363).contains(count)), "{seconds:?}");
    }

    #[test]
    fn a_small_network_and_a_node_that_has_just_arrived_do_not_wait() {
        let at = Duration::from_secs(100);
        assert_eq!(Turns::default().first_from(at), at);
        assert_eq!(Turns { gap: GAP, phase: 1, free_until: at + GAP }.first_from(at), at);
    }
}
