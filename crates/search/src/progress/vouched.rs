//! How far each provider has vouched for the wallet's coin, and what follows for all of them together.
//!
//! A provider's *cursor* says that if this provider is honest, the wallet has everything up to there.

use std::collections::BTreeSet;

use super::{OlderFindings, Search};
use crate::whole::{self, Say};
use crate::{ProviderKey, Witnesses};

/// Whom the search waits for at one moment.
pub struct Muster<'a> {
    pub providers: &'a [ProviderKey],
    /// These move the front nowhere.
    pub blamed: &'a [ProviderKey],
    /// The front moves up to where all of these have been searched.
    pub awaited: &'a [ProviderKey],
    /// It also moves up to this height, if some provider has reached that.
    pub overdue: u32,
    /// A block is whole once these have been searched.
    pub witnesses: &'a Witnesses,
}

impl Search {
    /// The height that most of the providers that answer have been searched to. The few that are
    /// quickest can't raise it, and the few that are slowest can't hold it back for long.
    pub fn searched(&self) -> u32 {
        if self.answering.is_empty() {
            return self.searched_by_most();
        }
        self.median(self.answering.iter().map(|key| self.cursor(key)), self.answering.len())
    }

    fn searched_by_most(&self) -> u32 {
        self.median(self.behind(), self.findings.roster)
    }

    /// The height, up to the front, that over half of `count` providers have reached. Those that
    /// `cursors` leaves out are at the front.
    fn median(&self, cursors: impl Iterator<Item = u32>, count: usize) -> u32 {
        let mut behind: Vec<_> = cursors.filter(|&cursor| cursor < self.position.front).collect();
        behind.sort_unstable();
        behind.get(count.saturating_sub(1) / 2).copied().unwrap_or(self.position.front)
    }

    pub(super) fn behind(&self) -> impl Iterator<Item = u32> {
        self.position.cursors.values().copied().filter(|&cursor| cursor < self.position.front)
    }

    /// The providers that have not been searched up to `height`, or lacked blocks on the way. A pin spares
    /// the wait for a provider, but is not its word.
    pub fn unheard_providers(
        &self,
        height: u32,
        older: Option<&OlderFindings>,
    ) -> BTreeSet<ProviderKey> {
        let lacks_older = |key: &&_| older.is_some_and(|it| !it.has_searched(key));
        let cursors = self.position.cursors.iter();
        let behind = cursors.filter(|&(_, &cursor)| cursor < height.min(self.position.front));
        behind
            .map(|(key, _)| key)
            .chain(self.findings.skipped.keys())
            .chain(self.links.stand_ins.keys())
            .chain(self.enrolled.iter().filter(lacks_older))
            .copied()
            .collect()
    }

    pub fn cursor(&self, provider: &ProviderKey) -> u32 {
        self.position.cursors.get(provider).copied().unwrap_or(self.position.front)
    }

    /// The cursor as it will be after the wallet's first sync. What is fetched before that is of use only if it starts there.
    pub(crate) fn cursor_once_placed(&self, provider: &ProviderKey, genesis: u32) -> u32 {
        let front = self.position.front_once_placed(genesis).min(self.position.front);
        self.position.cursors.get(provider).copied().unwrap_or(front)
    }

    pub fn passed(&mut self, provider: ProviderKey, height: u32) {
        self.position.cursors.insert(provider, height);
        if self.tip().is_some_and(|tip| height >= tip.height) {
            self.dawdling.remove(&provider);
        }
    }

    pub(crate) fn dawdled(&mut self, provider: ProviderKey) {
        self.dawdling.insert(provider);
    }

    /// Notes a payment in the block at `height`. Those that had that block and have passed it hid it, and don't
    /// count among the providers that answer until the others have reached the tip.
    pub fn found_payment(&mut self, height: u32) {
        let passed = self
            .answering
            .iter()
            .filter(|key| self.cursor(key) >= height && self.may_have(key, height));
        self.hiding.extend(passed.copied().collect::<Vec<_>>());
        self.answering.retain(|key| !self.hiding.contains(key));
    }

    /// Notes a new transaction at `height`. A provider that lacked that block may be honest though it has
    /// passed it, and has yet to be asked what became of the transaction's outputs.
    pub fn found_news(&mut self, height: u32) {
        self.forget_above(height.saturating_sub(1));
        for key in Vec::from_iter(self.findings.skipped.keys().copied()) {
            let last =
                self.pruned.get(&key).map_or(height, |first| height.max(first.saturating_sub(1)));
            if self.cursor(&key) > last {
                self.position.cursors.insert(key, last);
                self.completeness.whole = self.completeness.whole.min(last);
                self.trust.found = self.trust.found.min(last);
            }
        }
    }

    /// Moves the front up as far as the muster allows. Returns the leader's height if that is higher still.
    pub fn advance(&mut self, muster: &Muster) -> Option<u32> {
        let &Muster { providers, blamed, awaited, overdue, witnesses } = muster;
        let credible = |provider: &&ProviderKey| !blamed.contains(provider);
        let answering = awaited
            .iter()
            .filter(credible)
            .filter(|key| !self.hiding.contains(*key) && !self.dawdling.contains(*key));
        let mut answering: Vec<_> = answering.copied().collect();
        self.findings.skipped.retain(|key, _| providers.contains(key));
        self.revisiting.retain(|key, _| providers.contains(key));
        self.skip_pruned(providers, &answering, witnesses);
        if self.pruned_below(&answering).is_none() {
            answering.retain(|key| !self.lacks_next(key));
        }
        // A laptop that loses its network must not forget whom it was waiting for.
        if !answering.is_empty() {
            self.answering = answering;
        }
        (self.findings.roster, self.trust.liars) = (providers.len(), blamed.to_vec());
        let cursor = |provider| self.cursor(provider);
        let lead = providers.iter().filter(credible).map(cursor).max()?;
        let able = awaited.iter().filter(credible).filter(|key| !self.lacks_next(key));
        let agreed = able.map(cursor).min().unwrap_or(0);
        let front = agreed.max(overdue).min(lead).max(self.position.front);
        let cursors = providers.iter().map(|provider| (*provider, cursor(provider)));
        self.position.cursors = cursors.filter(|&(_, cursor)| cursor != front).collect();
        self.position.front = front;
        (lead > front).then_some(lead)
    }

    /// Moves the whole height, up or down, to what all `witnesses` [allow](whole::allowed).
    pub fn complete(&mut self, witnesses: &Witnesses) {
        let allowed = witnesses.iter().map(|(key, &say)| (*key, self.allowed_by(key, say)));
        let allowed = Vec::from_iter(allowed);
        let whole = allowed.iter().map(|it| it.1).fold(self.searched(), u32::min);
        self.hindmost = allowed.iter().filter(|it| it.1 == whole).map(|it| it.0).collect();
        // A stuck provider is no witness, but sets the pace once it has caught all others hiding.
        if self.hindmost.is_empty() {
            let answering = self.answering.iter().copied();
            self.hindmost = answering.filter(|key| self.cursor(key) <= whole).collect();
        }
        self.find(witnesses);
        self.set_whole(whole);
        self.make_sure();
        let owing = self.owing_word();
        if !owing.is_empty() {
            self.hindmost = owing;
        }
    }

    pub(crate) fn allowed_by(&self, provider: &ProviderKey, say: Say) -> u32 {
        let say = self.say_of(provider, say);
        whole::allowed(say, self.cursor(provider), self.whole(), &self.read_whole)
    }

    pub(super) fn say_of(&self, provider: &ProviderKey, say: Say) -> Say {
        if say.reaches_back() && self.is_revisiting(provider) { Say::New } else { say }
    }

    pub(super) fn set_whole(&mut self, height: u32) {
        self.completeness.whole = height;
        self.once_whole = self.once_whole.max(height);
    }

    /// The providers that the figures wait for, if they are not for the tip.
    pub fn hindmost(&self) -> &[ProviderKey] {
        if self.awaited_for_older.is_empty() { &self.hindmost } else { &self.awaited_for_older }
    }
}
