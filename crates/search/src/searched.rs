//! The parts of the index's tree that the wallet has searched, whoever signed them.
//!
//! Each entry says that if this link is true, the wallet has everything in its blocks. So a provider that
//! returns or joins with the root that the others have signed costs no search. An entry passes from children
//! to their parent, but never the other way: a false table may stand above true children.

use std::collections::BTreeMap;

use kestrel_index::{Hash, Link, Range};
use serde::{Deserialize, Serialize};

use crate::ProviderKey;
use crate::limits::MAX_SEARCHED_LINKS;

/// The blocks on each side of the genesis are searched apart, also where one table has both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Side {
    Older,
    Later,
}

type Entry = (Side, Range, Hash);

#[derive(Clone, Default)]
pub(crate) struct Searched {
    /// In the order of their last blocks, so that a new block changes only the end.
    entries: Vec<Entry>,
    /// The providers that have passed blocks by a release's pinned root, each with that root's hash.
    pub stand_ins: BTreeMap<ProviderKey, Hash>,
    /// How far each provider's roots have been searched before the genesis, and under None the monitors'. Each says
    /// that if those are true, the wallet has everything below this height. They are not saved.
    pub older_next: BTreeMap<Option<ProviderKey>, u32>,
}

/// What the wallet's file adds to the entries that it has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchedChange {
    kept: usize,
    added: Vec<Entry>,
    stand_ins: BTreeMap<ProviderKey, Hash>,
}

impl Searched {
    pub fn contains(&self, side: Side, link: Link) -> bool {
        self.entries.contains(&(side, link.range, link.hash))
    }

    /// The searched ranges that lie in `range` and are smaller.
    pub fn within(&self, side: Side, range: Range) -> impl Iterator<Item = Range> {
        let own = self.entries.iter().filter(move |entry| entry.0 == side).map(|entry| entry.1);
        own.filter(move |&it| it != range && range.holds(it))
    }

    /// Notes a link, in place of those of its `children` that were noted.
    pub fn insert(&mut self, side: Side, link: Link, children: &[Link]) {
        // Liars can leave any number of entries behind, and to forget them only costs a search.
        if self.entries.len() >= MAX_SEARCHED_LINKS {
            self.entries.clear();
        }
        let entry = |link: &Link| (side, link.range, link.hash);
        self.entries.retain(|it| children.iter().chain([&link]).all(|link| entry(link) != *it));
        let place =
            self.entries.partition_point(|it| (it.0, it.1.last()) <= (side, link.range.last()));
        self.entries.insert(place, entry(&link));
    }

    pub fn forget_within(&mut self, side: Side, range: Range) {
        self.entries.retain(|entry| entry.0 != side || entry.1 == range || !range.holds(entry.1));
    }

    pub fn forget_above(&mut self, side: Side, height: u32) {
        self.entries.retain(|entry| entry.0 != side || entry.1.last() <= height);
        if side == Side::Older {
            self.older_next
                .values_mut()
                .for_each(|next| *next = height.saturating_add(1).min(*next));
        }
    }

    pub fn change_since(&self, earlier: &Self) -> Option<SearchedChange> {
        let kept =
            self.entries.iter().zip(&earlier.entries).take_while(|(own, old)| own == old).count();
        (self.entries != earlier.entries || self.stand_ins != earlier.stand_ins).then(|| {
            SearchedChange {
                kept,
                added: self.entries[kept..].to_vec(),
                stand_ins: self.stand_ins.clone(),
            }
        })
    }

    pub fn apply(&mut self, SearchedChange { kept, added, stand_ins }: SearchedChange) {
        self.entries.truncate(kept);
        self.entries.extend(added);
        self.stand_ins = stand_ins;
    }
}
