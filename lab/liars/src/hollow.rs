//! A false index that says that no block pays anyone or spends anything, and that opens like a true one.

use std::collections::BTreeMap;

use bitcoin::hashes::Hash;
use bytes::Bytes;
use kestrel_chain::BlockHash;
use kestrel_index::{BlockTable, Index, Missing, Name, Piece, Range, Root};
use kestrel_messages::query::{Answer, Query};

const SOUND: &str = "memory is never damaged";

/// It follows from the blocks' ids alone, so all liars make the same one.
#[derive(Default)]
pub struct Hollow {
    index: Index,
    /// What the honest provider has given of its own index, from which the blocks' ids are read.
    honest: BTreeMap<Name, Bytes>,
    /// The first block of the index, whose parent is unknown.
    first: Option<u32>,
    /// By the honest roots that they replace.
    roots: BTreeMap<Root, Root>,
}

impl Hollow {
    /// Makes the root that replaces `honest`, or names what it must be [given](Hollow::give) first.
    pub fn imitate(&mut self, honest: Root) -> Result<(), Missing> {
        if self.first.replace(honest.first).is_some_and(|first| first > honest.first) {
            self.index = Index::default();
        }
        while let Some(block) = self.index.settle(honest.first, honest.block).expect(SOUND) {
            let below = block.height.checked_sub(1).and_then(|height| Range::around(height, 0));
            let link = below
                .map(|range| honest.link(range, &|name: &Name| self.honest.get(name).cloned()));
            let parent =
                link.transpose()?.flatten().map_or(BlockHash::all_zeros(), |link| link.last);
            let table = BlockTable::new(block, Vec::new()).expect("a root has that height");
            self.index.insert(Piece::of_table(&table, parent));
        }
        self.roots.extend(self.index.root(honest.first, honest.block).map(|root| (honest, root)));
        Ok(())
    }

    pub fn give(&mut self, objects: Vec<(Name, Bytes)>) {
        self.honest.extend(objects);
    }

    pub fn in_place_of(&self, honest: Root) -> Option<Root> {
        self.roots.get(&honest).copied()
    }

    /// None if the query is not about this index.
    pub fn answer(&self, query: &Query) -> Option<Answer> {
        match query {
            Query::Objects(wanted) if self.roots.values().any(|root| *root == wanted.root) => {
                wanted.answer(|name| self.index.object(name).expect(SOUND))
            }
            Query::Opening(request) => {
                self.index.opening(request).expect(SOUND).map(Answer::Opening)
            }
            _ => None,
        }
    }
}
