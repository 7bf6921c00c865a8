//! Narrows a difference between two providers' indexes down to one block, which shows who is wrong.
//!
//! Both providers are asked the same small *steps*. The first lists the parts, and each later one opens
//! a node of the tries that differ. A reply proves itself against the hash that the step before gave.

use std::ops::Range;
use std::sync::Arc;

use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};

use super::{Commitment, Entry, Hash, Heights, Part, Place, Source, Trie, parts_below};
use crate::bounded;
use crate::filter::Indexed;
use crate::limits::{MAX_PARTS, MAX_STEP_ENTRIES, MAX_STEP_HASHES};
use crate::lookup::FINGERPRINT_BITS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Step {
    /// The parts of a commitment that ends at this height.
    Parts { last: u32 },
    /// What lies below one node of the part with these heights.
    Node { first: u32, last: u32, place: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// As many of the newest as the provider has.
    Parts(#[serde(deserialize_with = "bounded::list::<MAX_PARTS, _, _>")] Vec<Part>),
    /// Of the node's descendants at the next step's depth.
    Hashes(#[serde(deserialize_with = "bounded::list::<MAX_STEP_HASHES, _, _>")] Vec<Hash>),
    /// All that lie below the node, in order.
    Entries(#[serde(deserialize_with = "bounded::list::<MAX_STEP_ENTRIES, _, _>")] Vec<Entry>),
}

impl Step {
    /// A provider's reply, from its own tries.
    pub fn answer<S: Source>(
        self,
        older: Range<u32>,
        mut trie: impl FnMut(Heights) -> Option<Arc<Trie>>,
        source: impl FnOnce(Heights) -> Option<S>,
    ) -> Option<Reply> {
        let (trie, place) = match self {
            Self::Parts { last } => {
                let tries = parts_below(older, last.checked_add(1)?).into_iter().map_while(trie);
                return Some(Reply::Parts(tries.map(|trie| trie.part).collect()));
            }
            Self::Node { first, last, place } => (trie(first..=last)?, Place(place)),
        };
        let (part, depth) = (trie.part, place.0.checked_ilog2()?);
        (depth <= FINGERPRINT_BITS.into()).then_some(())?;
        let Some(below_bucket) = depth.checked_sub(part.buckets().ilog2()) else {
            let hashes = part.next_places(place).map(|it| trie.hashes[it.0 as usize]);
            return Some(Reply::Hashes(hashes.collect()));
        };
        let bucket = part.entries(Place(place.0 >> below_bucket), &mut source(part.heights())?)?;
        Some(match within(&bucket, place) {
            entries if entries.len() <= MAX_STEP_ENTRIES => Reply::Entries(entries.to_vec()),
            entries => Reply::Hashes(part.next_hashes(place, entries)),
        })
    }
}

fn within(entries: &[Entry], place: Place) -> &[Entry] {
    let (range, fingerprint) = (place.fingerprints(), |it: &Entry| u64::from_be_bytes(*it) >> 20);
    let entries = &entries[entries.partition_point(|it| fingerprint(it) < *range.start())..];
    &entries[..entries.partition_point(|it| fingerprint(it) <= *range.end())]
}

impl Part {
    /// The nodes among which the step after `place` chooses. Only above the buckets is every node a
    /// fork, so a step goes down one level below them.
    fn next_places(&self, place: Place) -> impl Iterator<Item = Place> + use<> {
        let to_buckets = self.buckets().ilog2().saturating_sub(place.0.ilog2());
        let levels = to_buckets.clamp(1, MAX_STEP_HASHES.ilog2());
        let count = place.children().map_or(0, |_| 1 << levels);
        (place.0 << levels..).take(count).map(Place)
    }

    fn hash_of(&self, place: Place, entries: &[Entry]) -> Hash {
        self.subtree(place, false, entries, &[], &mut Vec::new())
    }

    fn next_hashes(&self, place: Place, entries: &[Entry]) -> Vec<Hash> {
        self.next_places(place).map(|it| self.hash_of(it, within(entries, it))).collect()
    }

    /// The hash of the node that a reply opens. None if the reply is malformed.
    fn hash_shown(&self, place: Place, reply: &Reply) -> Option<Hash> {
        match reply {
            Reply::Hashes(hashes) if hashes.len() == self.next_places(place).count() => {
                let mut level = hashes.clone();
                while level.len() > 1 {
                    level = level.as_chunks().0.iter().map(|&pair| self.fork(pair)).collect();
                }
                level.pop()
            }
            Reply::Entries(entries) if place.0 >= self.buckets() as u64 => {
                let is_sound = entries.is_sorted()
                    && within(entries, place).len() == entries.len()
                    && entries.iter().all(|it| self.heights().contains(&self.unpack(it).height));
                is_sound.then(|| self.hash_of(place, entries))
            }
            _ => None,
        }
    }
}

impl Commitment {
    /// Whether an honest provider could have signed these heights.
    pub fn is_well_formed(&self, genesis: u32) -> bool {
        self.last.checked_add(1).is_some_and(|end| {
            end.is_multiple_of(super::STEP_BLOCKS)
                && parts_below(self.first..genesis, end).iter().any(|it| *it.start() == self.first)
        })
    }

    /// The parts in a provider's reply that lie within this commitment, if they have the right heights.
    pub fn parts_in(&self, genesis: u32, reply: &Reply) -> Option<Vec<Part>> {
        let Reply::Parts(parts) = reply else { return None };
        let mut heights = parts_below(self.first..genesis, self.last.checked_add(1)?);
        heights.retain(|it| *it.start() >= self.first);
        let parts = &parts[..parts.len().min(heights.len())];
        let fit = parts.iter().zip(&heights).all(|(part, heights)| part.heights() == *heights);
        (fit && !parts.is_empty()).then(|| parts.to_vec())
    }
}

/// Two tries of one part, and a node at which they differ. Pairs are in the same order throughout.
#[derive(Clone, Debug)]
pub struct Bisection {
    part: Part,
    place: Place,
    hashes: [Hash; 2],
}

pub enum Finding {
    Deeper(Bisection),
    Disputed(Dispute),
    /// Which of the two has shown a trie that no index gives.
    Malformed([bool; 2]),
}

impl Bisection {
    /// Begins at the oldest part that differs, which providers keep longest. The lists must name the same blocks.
    pub fn between([one, other]: [&[Part]; 2]) -> Option<Self> {
        let (one, other) = one.iter().zip(other).rfind(|(one, other)| one.root != other.root)?;
        Some(Self { part: *one, place: Place::ROOT, hashes: [one.root, other.root] })
    }

    pub fn step(&self) -> Step {
        Step::Node { first: self.part.first, last: self.part.last.height, place: self.place.0 }
    }

    /// Whether `reply` opens the node of this side.
    pub fn is_met_by(&self, side: usize, reply: &Reply) -> bool {
        self.part.hash_shown(self.place, reply) == Some(self.hashes[side])
    }

    /// Both replies must have [met](Self::is_met_by) the step.
    pub fn follow(&self, replies: [&Reply; 2]) -> Finding {
        let Self { part, place, .. } = *self;
        if let [Reply::Entries(one), Reply::Entries(other)] = replies {
            let same = one.iter().zip(other).take_while(|(one, other)| one == other).count();
            let entry = one.get(same).into_iter().chain(other.get(same)).min();
            let entry = *entry.expect("lists with different hashes differ");
            let is_alike =
                |it: &&Entry| u64::from_be_bytes(**it) >> 4 == u64::from_be_bytes(entry) >> 4;
            let claims = [one, other].map(|it| it.iter().filter(is_alike).copied().collect());
            return Finding::Disputed(Dispute { part, entry, claims });
        }
        let [one, other] = replies.map(|reply| match reply {
            Reply::Hashes(hashes) => hashes.clone(),
            Reply::Entries(entries) => part.next_hashes(place, entries),
            Reply::Parts(_) => Vec::new(),
        });
        let mut next = part.next_places(place).zip(one.into_iter().zip(other));
        match next.find(|(_, (one, other))| one != other) {
            Some((place, hashes)) => Finding::Deeper(Self { part, place, hashes: hashes.into() }),
            // The same entries give only one trie, and the side that has shown them has that one.
            None => Finding::Malformed(replies.map(|it| !matches!(it, Reply::Entries(_)))),
        }
    }
}

/// What each of two providers says of one fingerprint in one block.
#[derive(Clone, Debug)]
pub struct Dispute {
    part: Part,
    entry: Entry,
    claims: [Vec<Entry>; 2],
}

impl Dispute {
    pub fn height(&self) -> u32 {
        self.part.unpack(&self.entry).height
    }

    /// The block in question is this one or an ancestor.
    pub fn anchor(&self) -> BlockId {
        self.part.last
    }

    /// Which of the two the block proves wrong. At least one is.
    pub fn judge(&self, block: &Indexed) -> [bool; 2] {
        let hit = self.part.unpack(&self.entry);
        let asked = [hit.fingerprint..=hit.fingerprint];
        let truth = Vec::from_iter(block.hits(hit.height, &asked).map(|it| self.part.pack(it)));
        self.claims.each_ref().map(|claim| *claim != truth)
    }
}
