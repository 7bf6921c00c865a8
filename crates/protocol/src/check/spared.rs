//! The providers that a [resting](crate::net::rest) node does not dial. Any of them may be the only honest one, so the
//! node is synced only while it hears them all.

use std::time::Duration;

use kestrel_poll::ProviderSet;

use super::roster::Roster;
use super::watch::Watch;
use crate::limits::{ASK_DIRECTLY, ASK_FOR_HEADER, OUT_OF_TOUCH};

#[derive(Clone, Copy)]
pub(super) struct Spared {
    pub providers: ProviderSet,
    /// Some block waits for a poll.
    pub holds_up_block: bool,
}

impl Spared {
    /// Those that are overdue, or whose tips are unknown.
    pub fn missed(self, now: Duration, roster: &Roster) -> ProviderSet {
        let is_heard = |watch: &Watch| {
            watch.unresolved_since.is_none()
                && watch.heard.is_some_and(|at| now < at + ASK_DIRECTLY)
        };
        self.providers.without(roster.those(is_heard))
    }

    /// When a dial would have brought the word or the header that the node lacks.
    pub fn lapses_at(self, roster: &Roster) -> Duration {
        let lapses_at = |watch: &Watch| {
            let proved_by =
                watch.unresolved_since.map_or(Duration::MAX, |at| at + 2 * ASK_FOR_HEADER);
            watch.vouched_at().map_or(Duration::ZERO, |at| proved_by.min(at + OUT_OF_TOUCH))
        };
        self.providers
            .iter()
            .map(|provider| lapses_at(&roster[provider]))
            .min()
            .unwrap_or(Duration::MAX)
    }

    /// When the node counts as having been away, so that the rest is no part of any provider's 45 s of silence.
    pub fn forgets_at(self, roster: &Roster) -> Duration {
        self.lapses_at(roster).saturating_add(ASK_DIRECTLY)
    }
}
