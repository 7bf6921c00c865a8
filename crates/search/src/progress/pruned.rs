//! Providers that lack old blocks, and the gap that is left if all of them do.

use super::{Findings, Search};
use crate::coverage::Gap;
use crate::{ProviderKey, Say, Witnesses};

impl Search {
    /// Notes the first block that `provider` has.
    pub fn pruned(&mut self, provider: ProviderKey, first: u32) {
        self.pruned.insert(provider, first);
        if self.lacks_next(&provider) {
            self.revisiting.remove(&provider);
        }
    }

    /// The first block that the wallet would still like to search with `provider`, if it had it.
    pub fn lacked(&self, provider: &ProviderKey) -> Option<u32> {
        let Findings { lost, skipped, .. } = &self.findings;
        let next = self.lacks_next(provider).then(|| self.cursor(provider) + 1);
        let lacked = lost.as_ref().map(|lost| lost.start).or(skipped.get(provider).copied());
        lacked.or(next).filter(|_| !self.is_revisiting(provider))
    }

    /// Notes that `provider` has the block that it [lacked](Self::lacked), and takes it back there.
    /// The figures go back with it only if some provider had that block.
    pub fn regained(&mut self, provider: ProviderKey) {
        let Some(lacked) = self.lacked(&provider) else { return };
        let skipped = self.findings.skipped.remove(&provider).unwrap_or(lacked);
        let cursor = skipped.min(lacked).saturating_sub(1).min(self.cursor(&provider));
        self.pruned.remove(&provider);
        self.position.cursors.insert(provider, cursor);
        if self.findings.lost.is_some() {
            self.revisiting.insert(provider, cursor + 1);
        }
    }

    pub fn is_revisiting(&self, provider: &ProviderKey) -> bool {
        self.revisiting.contains_key(provider)
    }

    /// Whether blocks are being searched that may hold what the wallet has missed.
    pub fn is_looking_back(&self) -> bool {
        let is_closing_gap = self.findings.lost.is_some() && !self.revisiting.is_empty();
        self.position.rescanning_from.is_some() || is_closing_gap
    }

    /// Notes that `provider` has caught up. If it has shown the blocks that no provider had, this gives
    /// the height to rescan from.
    pub fn revisited(&mut self, provider: &ProviderKey) -> Option<u32> {
        let (from, cursor) = (self.revisiting.remove(provider)?, self.cursor(provider));
        self.dawdling.remove(provider);
        let lost = self.findings.lost.take_if(|it| from <= it.start && it.end <= cursor + 1)?;
        self.position.first = self.position.first.min(Some(lost.start));
        Some(lost.end)
    }

    /// The wallet watches more than when some providers were searched in the gap, from `height` on. Their word
    /// would count once another has closed it.
    pub(super) fn repeat_lost_from(&mut self, height: u32) {
        let Some(below) = self.lost_below() else { return };
        let last = height.saturating_sub(1);
        for key in &self.enrolled {
            let had_some = self.sure.lacked.get(key).is_none_or(|&lacked| lacked + 1 < below);
            if had_some && self.cursor(key) > last {
                self.position.cursors.insert(*key, last);
            }
        }
        self.forget_above(last);
    }

    /// False if `provider` is known to lack the block at `height`.
    pub(crate) fn may_have(&self, provider: &ProviderKey, height: u32) -> bool {
        self.pruned.get(provider).is_none_or(|&first| first <= height)
    }

    pub fn lacks_next(&self, provider: &ProviderKey) -> bool {
        !self.may_have(provider, self.cursor(provider) + 1)
    }

    /// The first block that any of `providers` has, if none has the block that it is to search next.
    pub(super) fn pruned_below(&self, providers: &[ProviderKey]) -> Option<u32> {
        let first = |key| self.pruned.get(key).copied().filter(|_| self.lacks_next(key));
        providers.iter().map(first).min()?
    }

    /// Moves each pruned provider on to its first block, once the others have been searched that
    /// far. If most are pruned and no other answers or is a witness, the search goes on without those blocks.
    pub(super) fn skip_pruned(
        &mut self,
        providers: &[ProviderKey],
        answering: &[ProviderKey],
        witnesses: &Witnesses,
    ) {
        let stuck: Vec<_> = providers.iter().filter(|key| self.lacks_next(key)).collect();
        let below = self.pruned_below(answering).filter(|_| 2 * stuck.len() > providers.len());
        // One whose call has failed may still have them.
        let may_have = |key: &ProviderKey| {
            let has_more = match witnesses.get(key) {
                Some(Say::All | Say::Above(_)) => true,
                Some(&Say::NewUpTo(last)) => self.cursor(key) < last,
                Some(Say::New) | None => false,
            };
            has_more && !self.lacks_next(key) && !self.dawdling.contains(key)
        };
        let below = below.filter(|&below| {
            !providers.iter().any(|key| may_have(key) && self.cursor(key) + 1 < below)
        });
        let reached = self.searched().max(below.map_or(0, |below| below - 1));
        // Providers that join or return lower the seen height, but what was whole has been searched.
        let searched = self.coverage().seen.max(self.once_whole);
        let lost = below.map(|below| searched + 1..below).filter(|it| !it.is_empty());
        for key in stuck {
            let (from, last) = (self.cursor(key) + 1, self.pruned[key] - 1);
            if last <= reached {
                // A fork or a new coin may have taken it back below the blocks that it first lacked.
                let skipped = self.findings.skipped.entry(*key).or_insert(from);
                *skipped = from.min(*skipped);
                self.position.cursors.insert(*key, last);
                let lacked = self.sure.lacked.entry(*key).or_default();
                *lacked = last.max(*lacked);
            }
        }
        let Some(mut lost) = lost else { return };
        if let Some(first) = self.position.first.as_mut().filter(|_| !self.findings.is_restored) {
            // Older coin that a replay shows may have been spent in the blocks that are skipped.
            (lost.start, *first) = (lost.start.min(*first), lost.end.max(*first));
        }
        if let Some(earlier) = &self.findings.lost {
            lost = earlier.start.min(lost.start)..earlier.end.max(lost.end);
        }
        (self.findings.gap, self.findings.lost) =
            (Some(Gap::Pruned { below: lost.end }), Some(lost));
    }
}
