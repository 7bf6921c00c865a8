//! Which unknown tips of a tip round can't wait for relays.
//!
//! An unproven tip is a no, but only its headers show its work, and a split would take those. Nearly every wake has an
//! unknown tip, and a visit for each would undo the saving of datagrams.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_chain::{BlockId, Chain};
use kestrel_poll::ProviderSet;

use super::polls::Situation;
use crate::timing::Alarm;

/// How long a tip round waits for most of the roster, before it judges whose unknown tips are urgent.
const ANSWERS_SPREAD: Duration = Duration::from_millis(100);

/// The signers of the unknown tips that may be noes to an uncertified block, among the providers that `spoke`.
pub(super) fn contested(at: &Situation, spoke: ProviderSet, alarm: &mut Alarm) -> ProviderSet {
    let (roster, tree) = (at.roster, at.dossier.tree);
    let (mut unknown, mut known) = (BTreeMap::<BlockId, ProviderSet>::new(), Vec::new());
    for provider in spoke.iter() {
        let watch = &roster[provider];
        let Some(block) = watch.latest.as_ref().map(|it| it.claim.block) else { continue };
        match tree.find(block) {
            Some(tip) => known.push(tip),
            None if watch.failed_to_prove => {}
            None => unknown.entry(block).or_default().insert(provider),
        }
    }
    let Some(lowest) = unknown.keys().map(|block| block.height).min() else {
        return ProviderSet::default();
    };
    // A branch that reaches the height of an unknown tip is its rival, whoever signs it.
    known.extend(tree.tips().iter().filter(|branch| branch.height() >= lowest));
    let is_uncertified =
        |tip: &&Chain| at.dossier.read(roster, |facts| facts.certified(tip)) < Some(tip.height());
    if unknown.len() == 1 && !known.iter().any(is_uncertified) {
        return ProviderSet::default();
    }
    // The first few answers don't show which tip most will name.
    let first = spoke.iter().filter_map(|provider| roster[provider].unresolved_since).min();
    if !roster.is_majority(spoke.len())
        && first.is_some_and(|first| !alarm.reached(at.now, first + ANSWERS_SPREAD))
    {
        return ProviderSet::default();
    }
    // The headers of the tip that most name will prove the tips of providers that are merely late.
    let leader = unknown.iter().find(|(_, signers)| 2 * signers.len() > spoke.len());
    let from = leader.map_or(0, |(block, _)| block.height);
    let urgent = unknown.iter().filter(|(block, _)| block.height >= from);
    urgent.fold(ProviderSet::default(), |all, (_, signers)| all.with(*signers))
}
