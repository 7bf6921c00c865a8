//! The root that a release pins, which every provider of that release has signed.
//!
//! It stands in for a provider that is heard and has yet to index those blocks, so that no figure waits for a
//! build of the whole past. It is never the last word: the provider goes back to the wallet's first block once
//! it has a root of its own for them, or once that pin is withdrawn. Tables that are alike cost no second search.

use kestrel_index::Root;

use super::job::Job;
use super::turn::Turn;
use crate::Provider;

/// Whether one of its roots has all that `pin` has for this wallet.
fn has_own_root(provider: &Provider, pin: Root, turn: &Turn) -> bool {
    let later = turn.progress().floor(turn.ledger.genesis_height()) + 1;
    let first = turn.wallet.older().map_or(later, |(blocks, _)| blocks.start).max(pin.first);
    provider.roots.iter().any(|root| root.first <= first && root.block.height >= pin.block.height)
}

/// The pin, if it may stand in for this provider.
pub(super) fn stand_in(provider: &Provider, turn: &Turn) -> Option<Root> {
    let is_awaited = provider.heard_at.is_some() && !provider.is_blamed && !provider.is_pruned;
    turn.situation.pin.filter(|&pin| is_awaited && !has_own_root(provider, pin, turn))
}

/// Notes those of the job's signers that have not signed its root themselves.
pub(super) fn note_stand_ins(job: &Job, turn: &mut Turn) {
    let signers = turn.providers().filter(|it| job.signers.contains(&it.key));
    for provider in signers.filter(|it| !it.roots.contains(&job.root)) {
        turn.wallet.progress_mut().links.stand_ins.insert(provider.key, job.root.hash);
    }
}

/// Takes back what a pin has vouched for in the place of providers, where it no longer may or need.
pub(super) fn end_stand_ins(turn: &mut Turn) {
    for (key, hash) in turn.progress().links.stand_ins.clone() {
        let pin = turn.situation.pin.filter(|pin| pin.hash == hash);
        let provider = turn.providers().find(|it| it.key == key);
        if pin.zip(provider).is_some_and(|(pin, it)| !has_own_root(it, pin, turn)) {
            continue;
        }
        let progress = turn.wallet.progress_mut();
        progress.links.stand_ins.remove(&key);
        progress.links.older_next.remove(&Some(key));
        progress.start_again(key, turn.ledger.genesis_height());
        if let Some(mut findings) = turn.wallet.older().map(|(_, findings)| findings.clone())
            && findings.searched.remove(&key)
        {
            turn.wallet.note_older(findings);
        }
    }
}
