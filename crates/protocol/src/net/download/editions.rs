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
    parts: BTreeMap<Edition, Parts>,
    /// An honest peer sends parts only of a run that it has checked, so each vouches for its edition.
    named: BTreeMap<PeerId, Edition>,
    /// The edition that most peers have named. Each pass of the scheduler reads it for every row and peer.
    leading: Option<Edition>,
}

/// What has come of one edition, with the totals that each pass of the scheduler reads.
#[derive(Default)]
struct Parts {
    /// Each part, with its sender, in the chunks in which it came.
    by_index: BTreeMap<u8, (PeerId, Vec<Bytes>)>,
    have: SliceSet,
    bytes: usize,
    longest: Option<usize>,
}

impl Parts {
    fn insert(&mut self, index: u8, (from, chunks): (PeerId, Vec<Bytes>)) {
        if !self.have.contains(index) {
            let bytes = chunks.iter().map(Bytes::len).sum();
            self.have.insert(index);
            (self.bytes, self.longest) = (self.bytes + bytes, self.longest.max(Some(bytes)));
            self.by_index.insert(index, (from, chunks));
        }
    }
}

impl Editions {
    pub fn new(hoped: SliceSet) -> Self {
        let (needed_whole, parts, named, leading) = Default::default();
        Self { hoped, needed_whole, parts, named, leading }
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
            self.parts.entry(edition).or_default().insert(index, (from, chunks));
            self.count_votes();
        }
        is_consistent
    }

    fn count_votes(&mut self) {
        let votes = |edition: &Edition| self.named.values().filter(|it| *it == edition).count();
        let editions = self.parts.iter();
        let leading = editions.max_by_key(|(edition, parts)| (votes(edition), parts.have.len()));
        self.leading = leading.map(|(edition, _)| *edition);
    }

    pub fn leading(&self) -> Option<Edition> {
        self.leading
    }

    /// The edition that this peer has named, or else is likeliest to.
    pub fn of(&self, peer: PeerId) -> Option<Edition> {
        self.named.get(&peer).copied().or(self.leading)
    }

    /// The parts that must still come before this edition can be checked.
    pub fn missing(&self, edition: Option<Edition>) -> SliceSet {
        self.needed(edition) - self.held(edition).map_or(SliceSet::EMPTY, |it| it.have)
    }

    /// The same, if no peer has named another edition than the leading one.
    pub fn missing_of_all(&self) -> Option<SliceSet> {
        (self.parts.len() <= 1).then(|| self.missing(self.leading))
    }

    fn held(&self, edition: Option<Edition>) -> Option<&Parts> {
        self.parts.get(&edition?)
    }

    /// An edition that misses no part.
    pub fn complete(&self) -> Option<Edition> {
        self.parts.keys().copied().find(|edition| self.missing(Some(*edition)).is_empty())
    }

    /// The needed parts. A peer may have been asked for others before it named its edition.
    pub fn parts(&self, edition: Edition) -> Vec<(u8, Vec<Bytes>)> {
        let needed = self.needed(Some(edition));
        let parts = self.parts.get(&edition).into_iter().flat_map(|it| &it.by_index);
        let parts = parts.filter(|(index, _)| needed.contains(**index));
        parts.map(|(index, (_, chunks))| (*index, chunks.clone())).collect()
    }

    /// The bytes that are held of each edition.
    pub fn sizes(&self) -> impl Iterator<Item = (Edition, usize)> {
        self.parts.iter().map(|(edition, parts)| (*edition, parts.bytes))
    }

    pub fn leading_bytes(&self) -> usize {
        self.held(self.leading).map_or(0, |it| it.bytes)
    }

    /// The size of the leading edition's longest part. Its first parts have proofs, and can be far shorter.
    pub fn part_bytes(&self) -> Option<usize> {
        self.held(self.leading)?.longest
    }

    /// Drops these parts of an edition, and returns their senders.
    pub fn drop_parts(&mut self, edition: Edition, indices: SliceSet) -> Vec<PeerId> {
        let Some(parts) = self.parts.get_mut(&edition) else { return Vec::new() };
        let mut kept = std::mem::take(parts).by_index;
        let senders = indices.iter().filter_map(|index| Some(kept.remove(&index)?.0)).collect();
        kept.into_iter().for_each(|(index, part)| parts.insert(index, part));
        self.count_votes();
        senders
    }

    /// Drops an edition, and returns the peers that vouched for it.
    pub fn drop_edition(&mut self, edition: Edition) -> Vec<PeerId> {
        self.parts.remove(&edition);
        let vouchers = self.named.extract_if(.., |_, named| *named == edition);
        let vouchers = vouchers.map(|(peer, _)| peer).collect();
        self.count_votes();
        vouchers
    }

    /// An edition that nobody is left to complete is dropped, unless it is the only one.
    pub fn on_closed(&mut self, peer: PeerId) {
        self.named.remove(&peer);
        self.count_votes();
        let Self { parts, named, needed_whole, leading, .. } = self;
        parts.retain(|edition, _| {
            Some(*edition) == *leading || named.values().any(|it| it == edition)
        });
        needed_whole.retain(|edition| parts.contains_key(edition));
    }
}
