//! When each block was published: when the first of the full nodes had it.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_basechain::Seen;
use kestrel_chain::BlockId;

/// Follows the lists of blocks that the full nodes keep.
pub struct Sightings {
    /// How many of each full node's blocks have been read.
    read: Vec<usize>,
    /// The earliest sighting so far of each block that has not been given out, and whose it is.
    pending: BTreeMap<BlockId, (Seen, usize)>,
    given: BTreeSet<BlockId>,
}

impl Sightings {
    pub fn new(full_nodes: usize) -> Self {
        Self { read: vec![0; full_nodes], pending: BTreeMap::new(), given: BTreeSet::new() }
    }

    /// Every new block that exists now, parents first, with the full node that had it first.
    /// `list` gives one full node's blocks from an index on.
    pub fn new_blocks<E>(
        &mut self,
        mut list: impl FnMut(usize, usize) -> Result<Vec<Seen>, E>,
    ) -> Result<Vec<(Seen, usize)>, E> {
        self.read_all(&mut list)?;
        let found: BTreeSet<_> = self.pending.keys().copied().collect();
        // A block may have been mined at one full node, and passed to the next, between the calls to
        // the two. So its time is known only once each has been asked again.
        if !found.is_empty() {
            self.read_all(&mut list)?;
        }
        let new = found.iter().filter_map(|id| self.pending.remove(id)).collect();
        self.given.extend(found);
        Ok(new)
    }

    fn read_all<E>(
        &mut self,
        list: &mut impl FnMut(usize, usize) -> Result<Vec<Seen>, E>,
    ) -> Result<(), E> {
        for (source, read) in self.read.iter_mut().enumerate() {
            let blocks = list(source, *read)?;
            *read += blocks.len();
            for block in blocks.into_iter().filter(|block| !self.given.contains(&block.id)) {
                if self.pending.get(&block.id).is_none_or(|(it, _)| block.seen_ms < it.seen_ms) {
                    self.pending.insert(block.id, (block, source));
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::BlockHash;
    use bitcoin::hashes::Hash;

    use super::*;

    #[test]
    fn a_block_keeps_its_first_time_whenever_it_is_mined_between_two_calls() {
        let hash = BlockHash::all_zeros();
        let seen = |height, seen_ms| {
            let id = BlockId { height, hash };
            Seen { id, parent: hash, valid: true, seen_ms, tip_ms: None }
        };
        for mined_after_call in 0..8 {
            let (mut sightings, mut calls) = (Sightings::new(2), 0);
            let mut list = |source: usize, from: usize| {
                calls += 1;
                let chain = [seen(1, 0), seen(2, [500, 600][source])];
                Ok::<_, ()>(chain[from..1 + usize::from(calls > mined_after_call)].to_vec())
            };
            let found = (0..5).flat_map(|_| sightings.new_blocks(&mut list).unwrap());
            let times: Vec<_> = found.map(|(block, source)| (block.seen_ms, source)).collect();
            assert_eq!(times, [(0, 0), (500, 0)], "mined after call {mined_after_call}");
        }
    }
}
