//! A second set of books, as they would be if the hidden transactions had never been mined.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::hashes::Hash;
use bitcoin::merkle_tree::calculate_root;
use kestrel_chain::{BlockId, Bundle, Chain, Header, Leaf, OutPoint, TxMerkleNode, Txid};
use kestrel_ledger::{Delta, Entry, LedgerHash, View, apply};
use kestrel_worker::Reader;

use crate::plot::Plot;

/// A cover-up hides one token transaction in this many.
const HIDDEN_ONE_IN: usize = 4;

/// It goes by the txid alone, so that bundles, slices and the ledger hash agree on every fork.
pub fn hides(plot: &Plot, leaf: &Leaf<'_>) -> bool {
    matches!(leaf, Leaf::Full(tx) if !tx.is_coinbase())
        && plot.pick(leaf.txid().as_ref(), HIDDEN_ONE_IN) == 0
}

/// Looks up a block that has been applied.
pub type Records = Arc<dyn Fn(BlockId) -> Option<Arc<Replayed>> + Send + Sync>;

/// A block, and what an honest replay made of it.
pub struct Replayed {
    pub(crate) chain: Chain,
    pub(crate) bundle: Bundle,
    parent_hash: LedgerHash,
    delta: Delta,
}

impl Replayed {
    /// `None` unless the block is one of the last that the reader's worker applied.
    pub fn read(reader: &Reader, block: BlockId) -> Option<Self> {
        let (chain, bundle) = (reader.view_at(block)?.chain().clone(), reader.bundle(block)?);
        let parent = reader.view_at(chain.parent()?.id())?;
        let delta = parent.read(|view| apply(view, block.height, &bundle)).ok()?.ok()?;
        Some(Self { chain, bundle, parent_hash: parent.ledger_hash(), delta })
    }
}

/// The false ledger. It needs only the entries that true blocks spent, because a transaction that
/// is void in the true ledger finds no more tokens in this one.
#[derive(Default)]
pub struct Books {
    /// The blocks since the lie began, in order.
    pages: Vec<Page>,
    /// Every outpoint that they touched. `None` holds nothing here, whatever it truly holds.
    entries: BTreeMap<OutPoint, Option<Entry>>,
}

struct Page {
    block: BlockId,
    hash: LedgerHash,
    /// What `entries` had for each outpoint that the block changed, in order of change.
    undo: Vec<(OutPoint, Option<Option<Entry>>)>,
}

impl Books {
    pub fn hash_at(&self, block: BlockId) -> Option<LedgerHash> {
        self.pages.iter().rfind(|page| page.block == block).map(|page| page.hash)
    }

    pub fn hash_at_height(&self, height: u32) -> Option<LedgerHash> {
        self.pages.iter().rfind(|page| page.block.height == height).map(|page| page.hash)
    }

    /// Enters the child of the last block. Without it, the books start afresh from the truth.
    pub fn enter(&mut self, mark: u8, block: Option<&Replayed>, is_hidden: impl Fn(&Leaf) -> bool) {
        match block.and_then(|block| self.replay(mark, block, is_hidden)) {
            Some(page) => self.pages.push(page),
            None => *self = Self::default(),
        }
    }

    pub fn rewind(&mut self, tip: &Chain) {
        while let Some(page) = self.pages.pop_if(|page| !tip.contains(page.block)) {
            for (outpoint, before) in page.undo.into_iter().rev() {
                match before {
                    Some(entry) => self.entries.insert(outpoint, entry),
                    None => self.entries.remove(&outpoint),
                };
            }
        }
    }

    fn replay(
        &mut self,
        mark: u8,
        truth: &Replayed,
        is_hidden: impl Fn(&Leaf) -> bool,
    ) -> Option<Page> {
        let (block, mut undo) = (truth.chain.id(), Vec::new());
        let mut set = |entries: &mut BTreeMap<_, _>, outpoint, entry| {
            undo.push((outpoint, entries.insert(outpoint, entry)));
        };
        let spent = truth.delta.spent.iter().map(|&(outpoint, entry)| (outpoint, Some(entry)));
        let created = truth.delta.created.iter().map(|&(outpoint, _)| (outpoint, None));
        for (outpoint, entry) in spent.chain(created) {
            if !self.entries.contains_key(&outpoint) {
                set(&mut self.entries, outpoint, entry);
            }
        }
        let view = Opened { entries: &self.entries, chain: &truth.chain };
        let delta =
            apply(&view, block.height, &without_hidden(mark, &truth.bundle, is_hidden)?).ok()?;
        let spent = delta.spent.iter().map(|&(outpoint, _)| (outpoint, None));
        let created = delta.created.iter().map(|&(outpoint, entry)| (outpoint, Some(entry)));
        spent.chain(created).for_each(|(outpoint, entry)| set(&mut self.entries, outpoint, entry));
        let parent_hash = self.pages.last().map_or(truth.parent_hash, |page| page.hash);
        Some(Page { block, hash: parent_hash.next(block, &delta), undo })
    }
}

/// No true header admits such a bundle, so it gets a header of its own.
fn without_hidden(mark: u8, bundle: &Bundle, is_hidden: impl Fn(&Leaf) -> bool) -> Option<Bundle> {
    let leaves: Vec<_> = bundle.leaves().filter(|leaf| !is_hidden(leaf)).collect();
    let root: Txid = calculate_root(leaves.iter().map(Leaf::txid))?;
    let merkle_root = TxMerkleNode::from_byte_array(root.to_byte_array());
    Bundle::from_leaves(&Header { merkle_root, ..*bundle.header() }, mark, &leaves).ok()
}

struct Opened<'a> {
    entries: &'a BTreeMap<OutPoint, Option<Entry>>,
    chain: &'a Chain,
}

impl View for Opened<'_> {
    fn entry(&self, outpoint: &OutPoint) -> Option<Entry> {
        *self.entries.get(outpoint)?
    }

    fn merkle_root(&self, height: u32) -> Option<TxMerkleNode> {
        Some(self.chain.ancestor(height)?.header().merkle_root)
    }

    fn genesis_height(&self) -> u32 {
        0
    }
}

#[cfg(test)]
mod tests {
    use kestrel_chain::Params;
    use kestrel_ledger::MemoryLedger;
    use kestrel_scenario::{Lie, Lying};
    use kestrel_traffic::{History, Load, Phase, World};

    use super::*;

    const MARK: u8 = 0x4b;
    const BLOCKS: usize = 12;

    #[test]
    fn the_false_hash_is_that_of_a_whole_ledger_that_never_saw_the_hidden_transactions() {
        let plot = Plot(Lying { lies: vec![Lie::CoverUp], toward: 1.0, together: true, plot: 7 });
        let load = Load { transfers: 20, others: 5, chained: 3, ..Load::ODD };
        let (params, end_time) = (Params::simulated(63, 2016), 1_800_000_000);
        let phases = vec![Phase { blocks: BLOCKS as u32, load }];
        let history = History { seed: 1, params, mark: MARK, live_outputs: 60, end_time, phases };
        let mut world = World::new(&history);
        let mut truth = (MemoryLedger::new(world.genesis()), world.genesis().ledger_hash());
        let step = |(ledger, hash): &mut (MemoryLedger, LedgerHash), id: BlockId, bundle| {
            let delta = apply(ledger, id.height, &bundle).unwrap();
            ledger.commit(&delta);
            *hash = hash.next(id, &delta);
            delta
        };

        let blocks: Vec<_> = world.blocks().skip(2).collect();
        let (before, during) = blocks.split_at(blocks.len() - BLOCKS);
        before.iter().for_each(|it| drop(step(&mut truth, it.id(), it.bundle(MARK).unwrap())));
        let is_hidden = |leaf: &Leaf| hides(&plot, leaf);
        let (mut fooled, mut books, mut told) = (truth.clone(), Books::default(), Vec::new());
        for block in during {
            let (bundle, parent_hash) = (block.bundle(MARK).unwrap(), truth.1);
            step(&mut fooled, block.id(), without_hidden(MARK, &bundle, is_hidden).unwrap());
            let delta = step(&mut truth, block.id(), bundle.clone());
            let replayed = Replayed { chain: block.chain.clone(), bundle, parent_hash, delta };
            books.enter(MARK, Some(&replayed), is_hidden);
            assert_eq!(books.hash_at(block.id()), Some(fooled.1));
            assert_ne!(fooled.1, truth.1);
            told.push(replayed);
        }

        books.rewind(&during[3].chain);
        assert_eq!(books.hash_at(during[4].id()), None);
        told[4..].iter().for_each(|replayed| books.enter(MARK, Some(replayed), is_hidden));
        assert_eq!(books.hash_at(during[BLOCKS - 1].id()), Some(fooled.1));
    }
}
