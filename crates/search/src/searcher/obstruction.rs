//! Finds the providers that hold a search with no end in sight.
//!
//! One that answers each call in time is never among them, however long its search takes.

use std::time::Duration;

use super::{Context, Provider, Situation};
use crate::limits::{MAX_WHOLE_BLOCKS, OBSTRUCTION_TAKES};
use crate::progress::Search;

/// When a provider first and last gave nothing for a call, since the search with it last moved on.
#[derive(Default)]
pub(super) struct Letdowns(Option<(Duration, Duration)>);

impl Letdowns {
    /// One counts only once others have come far ahead. Until then the node's own line, or a crowd, may be
    /// failing every call.
    pub fn note(&mut self, context: &Context) {
        if is_far_behind(context.listed(), context.wallet.progress()) {
            let now = context.situation.now;
            let first = self.since_online(context.situation).map_or(now, |(first, _)| first);
            self.0 = Some((first, now));
        }
    }

    /// Whether they have lasted, and no [stand-in](super::stand_in) is likely to end them.
    pub fn obstruct(&self, provider: &Provider, situation: &Situation, search: &Search) -> bool {
        self.since_online(situation).is_some_and(|(first, last)| last >= first + OBSTRUCTION_TAKES)
            && is_far_behind(provider, search)
            && !situation.is_common(provider, |it| it.commitment)
    }

    /// Those from before the node's own sleep or outage no longer count.
    fn since_online(&self, situation: &Situation) -> Option<(Duration, Duration)> {
        self.0.filter(|(first, _)| *first >= situation.online_since)
    }
}

/// Whether it trails the search by more blocks than a wallet reads whole.
fn is_far_behind(provider: &Provider, search: &Search) -> bool {
    search.front().saturating_sub(search.cursor(&provider.key)) > MAX_WHOLE_BLOCKS
}
