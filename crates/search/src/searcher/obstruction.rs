//! Finds the providers that hold a search with no end in sight.
//!
//! One that answers each call in time is never among them, however long its search takes.

use std::time::Duration;

use super::{Provider, Situation};
use crate::limits::{MAX_WHOLE_BLOCKS, OBSTRUCTION_TAKES};
use crate::progress::Search;

/// When a provider first and last gave nothing for a call, since the search with it last moved on.
#[derive(Default)]
pub(super) struct Letdowns(Option<(Duration, Duration)>);

impl Letdowns {
    /// Those from before the node's own sleep or outage no longer count.
    pub fn note(&mut self, &Situation { now, online_since, .. }: &Situation) {
        self.0.take_if(|(first, _)| *first < online_since);
        self.0.get_or_insert((now, now)).1 = now;
    }

    /// Whether they have lasted, and no [stand-in](super::stand_in) is likely to end them.
    pub fn obstruct(&self, provider: &Provider, situation: &Situation, search: &Search) -> bool {
        self.0.is_some_and(|(first, last)| last >= first + OBSTRUCTION_TAKES)
            && search.front().saturating_sub(search.cursor(&provider.key)) > MAX_WHOLE_BLOCKS
            && !situation.is_common(provider, |it| it.commitment)
    }
}
