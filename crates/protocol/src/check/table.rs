//! The table of providers. The search, the market, the wallet's submissions and the API read it, and
//! judge no provider by themselves.

use std::time::Duration;

use kestrel_chain::{BlockId, Chain};
use kestrel_poll::{Boots, ProviderSet};

use super::roster::Roster;
use super::watch::Watch;
use crate::limits::MAX_LAG;
use crate::{Dissent, ProviderId, ProviderReport};

/// The providers whose word on the chain and the mempool counts. One that has just fallen behind keeps
/// its standing until it has had time to dissent, but it has already missed spends.
pub(crate) fn current(roster: &Roster) -> ProviderSet {
    let pacemaker = roster.pacemaker();
    roster.those(|watch| watch.standing == pacemaker && watch.far_since.is_none())
}

/// Those of them whose latest statement is of no block that the node has yet to see.
pub(super) fn up_to_date(roster: &Roster) -> ProviderSet {
    current(roster).without(roster.those(|watch| watch.unresolved_since.is_some()))
}

pub(crate) fn busy(roster: &Roster, now: Duration) -> ProviderSet {
    roster
        .those(|it| it.is_heard(now) && it.latest.as_ref().is_some_and(|latest| latest.claim.busy))
}

pub(crate) fn boots(roster: &Roster) -> Boots {
    roster.iter().map(|(_, it)| it.latest.as_ref().map_or(0, |latest| latest.claim.boot)).collect()
}

pub(crate) fn rows(roster: &Roster, now: Duration, target: &Chain) -> Vec<ProviderReport> {
    let (current, up_to_date, busy) = (current(roster), up_to_date(roster), busy(roster, now));
    let are_most_heard = roster.is_majority(roster.those(|watch| watch.heard.is_some()).len());
    let is_recent = |tip: BlockId| tip.height.saturating_add(MAX_LAG) >= target.height();
    let row = |(provider, watch): (ProviderId, &Watch)| {
        let tip = watch.latest.as_ref().map(|latest| latest.claim.block);
        let fork_height = watch.fork_height(target);
        // A chain that meets none of the headers in memory may still share all the older blocks.
        let shared_at_most = tip.map_or(0, |tip| tip.height.min(target.root_height()));
        ProviderReport {
            provider,
            standing: watch.standing,
            is_current: current.contains(provider),
            up_to_date: up_to_date.contains(provider),
            presence: watch.downtime.presence,
            stuck_at: watch.downtime.is_stuck.then(|| fork_height.unwrap_or(shared_at_most)),
            signs_annex: watch.latest.as_ref().is_some_and(|latest| latest.claim.annex.is_some()),
            seems_dead: are_most_heard && !tip.is_some_and(is_recent),
            busy: busy.contains(provider),
            tip,
            replaying: watch.is_replaying(),
            fork_height,
            heard_at: watch.heard.filter(|_| watch.is_heard(now)),
            heard_ms_ago: watch.heard.map(|heard| (now - heard).as_millis() as u64),
            dissents: watch.named_dissents().map(Dissent::block).collect(),
            clock: watch.clock(now),
            overruled: watch.bar.is_in_force(),
            blame: watch.blame.as_deref().cloned(),
            conflicts: watch.bar.record.as_deref().cloned(),
        }
    };
    roster.iter().map(row).collect()
}
