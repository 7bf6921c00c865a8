//! How far the providers' clocks are known to be fast, so that only time which has passed ages the shown block.

use std::collections::BTreeMap;
use std::time::Duration;

use super::roster::Roster;
use crate::limits::MINER_CLOCK_SLACK;
use crate::{Now, ProviderId};

/// What the node has found since it first showed the block.
#[derive(Default)]
pub(super) struct Leads {
    /// Every provider is taken to have this lead.
    common: Duration,
    own: BTreeMap<ProviderId, Duration>,
}

fn current_clocks(now: Duration, roster: &Roster) -> impl Iterator<Item = (ProviderId, Duration)> {
    let counted = roster.pacemaker();
    let current = roster.iter().filter(move |(_, watch)| watch.standing == counted);
    current.filter_map(move |(provider, watch)| Some((provider, watch.clock(now)?)))
}

fn earliest_clock(now: Duration, roster: &Roster) -> Duration {
    current_clocks(now, roster).map(|(_, clock)| clock).min().unwrap_or_default()
}

impl Leads {
    /// A block with this time has come while the node was following the chain.
    pub fn at_arrival(now: Now, roster: &Roster, mined_at: Duration) -> Self {
        let earliest = earliest_clock(now.elapsed, roster);
        let is_slow = now.unix + MINER_CLOCK_SLACK < mined_at;
        let time = if is_slow { earliest.max(mined_at) } else { now.unix };
        // A clock that has leapt may be the first to show a pause.
        let fast = current_clocks(now.elapsed, roster).filter(|&(provider, clock)| {
            clock > time + MINER_CLOCK_SLACK && !roster[provider].has_leapt(now.elapsed)
        });
        let own = fast.map(|(provider, clock)| (provider, clock - time)).collect();
        Self { common: earliest.saturating_sub(time), own }
    }

    /// Notes each clock that is ahead of both the node's and most of the roster's, and each that has been set back.
    pub fn compare(&mut self, time: Now, roster: &Roster) {
        let now = time.elapsed;
        for (provider, lead) in &mut self.own {
            if let Some(clock) = roster[*provider].clock(now) {
                *lead = clock.saturating_sub(time.unix).min(*lead);
            }
        }
        if let Some(latest) = current_clocks(now, roster).map(|(_, clock)| clock).max() {
            self.common = latest.saturating_sub(time.unix).min(self.common);
        }
        let is_ahead = |(_, clock): &(_, Duration)| *clock > time.unix + MINER_CLOCK_SLACK;
        for (provider, clock) in current_clocks(now, roster).filter(is_ahead) {
            // A pause may lie between its anchor and any earlier word of another.
            let since = roster[provider].anchored_at();
            let heard = roster.iter().filter(|(_, it)| it.is_credible(now) && it.heard >= since);
            let mut clocks = Vec::from_iter(heard.filter_map(|(_, watch)| watch.clock(now)));
            clocks.sort_unstable();
            if let Some(&by_most) = clocks.get(roster.ids().len() / 2) {
                let lead = self.own.entry(provider).or_default();
                *lead = clock.saturating_sub(by_most.max(time.unix)).max(*lead);
            }
        }
    }

    /// `former` has each provider's place in the last roster.
    pub fn change_roster(&mut self, former: &[Option<ProviderId>]) {
        let moved =
            (0..).zip(former).filter_map(|(id, last)| Some((id, *self.own.get(&(*last)?)?)));
        self.own = moved.collect();
    }

    /// The time that every current provider's clock has passed, less the lead that all of them have.
    pub fn passed_by_current(&self, now: Duration, roster: &Roster) -> Duration {
        let leads = current_clocks(now, roster).map(|(provider, _)| self.own.get(&provider));
        let lead = leads.min().flatten().map_or(self.common, |lead| self.common.max(*lead));
        earliest_clock(now, roster).saturating_sub(lead)
    }
}
