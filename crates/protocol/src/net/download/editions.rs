//! The parts of one run that have come, sorted by the edition that their senders named.
//!
//! A part can be checked only against its edition, and an edition only once it is whole. So each
//! peer is asked for what its own edition lacks. A liar then has to complete its false edition
//! alone, and cannot hold up the true one.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::{Edition, PeerId, RunId, SliceSet};

pub(super) struct Editions {
    /// The parts from which the node hopes to make the rest itself.
    hoped: SliceSet,
    /// The editions for which that has failed. A liar's must not cost the node the rest of the true one.
    needed_whole: BTreeSet<Edition>,
    /// Each part, with its sender, in the chunks in which it came.
    parts: BTreeMap<Edition, BTreeMap<u8, (PeerId, Vec<Bytes>)>>,
    /// An honest peer sends parts only of a run that it has checked, so each vouches for its edition.
    named: BTreeMap<PeerId, Edition>,
}

impl Editions {
    pub fn new(hoped: SliceSet) -> Self {
        let (needed_whole, parts, named) = Default::default();
        Self { hoped, needed_whole, parts, named }
    }

    pub fn need_whole(&mut self, edition: Edition) {
        self.needed_whole.insert(edition);
    }

    fn needed(&self, edition: Option<Edition>) -> SliceSet {
        let is_whole = edition.is_some_and(|edition| self.needed_whole.contains(&edition));
        if is_whole { RunId::ALL_PARTS } else { self.hoped }
    }

    /// Keeps a part, unless it is here already. Returns `false` if the peer has named another edition before.
    pub fn add(&mut self, from: PeerId, edition: Edition, index: u8, chunks: Vec<Bytes>) -> bool {
        let is_consistent = *self.named.entry(from).or_insert(edition) == edition;
        if is_consistent {
            self.parts.entry(edition).or_default().entry(index).or_insert((from, chunks));
        }
        is_consistent
    }

    /// The edition that most peers have named.
    pub fn leading(&self) -> Option<Edition> {
        let votes = |edition: &Edition| self.named.values().filter(|it| *it == edition).count();
        self.parts
            .iter()
            .max_by_key(|(edition, parts)| (votes(edition), parts.len()))
            .map(|it| *it.0)
    }

    /// The edition that this peer has named, or else is likeliest to.
    pub fn of(&self, peer: PeerId) -> Option<Edition> {
        self.named.get(&peer).copied().or_else(|| self.leading())
    }

    /// The parts that must still come before this edition can be checked.
    pub fn missing(&self, edition: Option<Edition>) -> SliceSet {
        self.needed(edition) - self.have(edition)
    }

    fn have(&self, edition: Option<Edition>) -> SliceSet {
        edition
            .and_then(|it| self.parts.get(&it))
            .into_iter()
            .flat_map(|it| it.keys().copied())
            .collect()
    }

    /// An edition that misses no part.
    pub fn complete(&self) -> Option<Edition> {
        self.parts.keys().copied().find(|edition| self.missing(Some(*edition)).is_empty())
    }

    /// The needed parts. A peer may have been asked for others before it named its edition.
    pub fn parts(&self, edition: Edition) -> Vec<(u8, Vec<Bytes>)> {
        let needed = self.needed(Some(edition));
        let parts = self.parts.get(&edition).into_iter().flatten();
        let parts = parts.filter(|(index, _)| needed.contains(**index));
        parts.map(|(index, (_, chunks))| (*index, chunks.clone())).collect()
    }

    /// The bytes that are held of each edition.
    pub fn sizes(&self) -> impl Iterator<Item = (Edition, usize)> {
        self.parts.iter().map(|(edition, parts)| {
            (*edition, parts.values().flat_map(|(_, chunks)| chunks).map(Bytes::len).sum())
        })
    }

    pub fn leading_bytes(&self) -> usize {
        self.leading_part_sizes().sum()
    }

    fn leading_part_sizes(&self) -> impl Iterator<Item = usize> {
        let parts = self.leading().into_iter().flat_map(|edition| self.parts[&edition].values());
        parts.map(|(_, chunks)| chunks.iter().map(Bytes::len).sum())
    }

    /// The size of the leading edition's longest part. Its first parts have proofs, and can be far shorter.
    pub fn part_bytes(&self) -> Option<usize> {
        self.leading_part_sizes().max()
    }

    /// Drops these parts of an edition, and returns their senders.
    pub fn drop_parts(&mut self, edition: Edition, indices: SliceSet) -> Vec<PeerId> {
        let Some(parts) = self.parts.get_mut(&edition) else { return Vec::new() };
        indices.iter().filter_map(|index| Some(parts.remove(&index)?.0)).collect()
    }

    /// Drops an edition, and returns the peers that vouched for it.
    pub fn drop_edition(&mut self, edition: Edition) -> Vec<PeerId> {
        self.parts.remove(&edition);
        self.named.extract_if(.., |_, named| *named == edition).map(|(peer, _)| peer).collect()
    }

    /// An edition that nobody is left to complete is dropped, unless it is the only one.
    pub fn on_closed(&mut self, peer: PeerId) {
        self.named.remove(&peer);
        let leading = self.leading();
        let Self { parts, named, needed_whole, .. } = self;
        parts.retain(|edition, _| {
            Some(*edition) == leading || named.values().any(|it| it == edition)
        });
        needed_whole.retain(|edition| parts.contains_key(edition));
    }
}
