//! What an honest provider answers a search, worked out in memory. Simulations use it in a provider's place.

use std::collections::BTreeSet;

use bitcoin::BlockHash;
use kestrel_chain::BlockId;
use kestrel_index::{Index, Name};

use crate::query::{Answer, Query, header_heights};
use crate::{Ancestors, Indexed, highest_tips};

pub trait Archive {
    /// The block at this height on the provider's chain.
    fn block_at(&self, height: u32) -> Option<BlockId>;
    /// A block on any branch.
    fn indexed(&self, block: BlockHash) -> Option<&Indexed>;
    /// The blocks of all branches. Those of the provider's chain may be left out.
    fn blocks(&self) -> Vec<BlockId>;
    /// The tables under the roots that it has signed.
    fn index(&self) -> &Index;

    fn stale_tips(&self) -> Vec<BlockId> {
        let stale = self.blocks().into_iter().filter(|&it| self.block_at(it.height) != Some(it));
        let (stale, parents): (Vec<_>, BTreeSet<_>) =
            stale.filter_map(|block| Some((block, self.indexed(block.hash)?.parent()))).unzip();
        highest_tips(stale.into_iter().filter(|block| !parents.contains(&block.hash)))
    }

    /// None for a question that is no part of a search.
    fn answer(&self, query: &Query) -> Option<Answer> {
        Some(match query {
            Query::Objects(wanted) => wanted.answer(|name| match name {
                Name::Block(block) => Some(self.indexed(block.hash)?.stripped().into()),
                _ => self.index().object(name).ok()?,
            })?,
            Query::Opening(request) => Answer::Opening(self.index().opening(request).ok()??),
            Query::Proofs { height, hash, fingerprints, from } => {
                let hash = hash.or_else(|| Some(self.block_at(*height)?.hash))?;
                self.indexed(hash)?.prove(fingerprints, *from)
            }
            Query::Ancestors { wanted, block } => {
                let mut ancestors = Ancestors::new(wanted, *block);
                while let Some(next) =
                    ancestors.next_block(|it| self.block_at(it.height) == Some(it))
                {
                    ancestors.read(self.indexed(next.hash)?);
                }
                ancestors.answer()
            }
            Query::Coinbase(block) => Answer::Coinbase(self.indexed(*block)?.coinbase()),
            Query::StaleTips => Answer::StaleTips(self.stale_tips()),
            Query::Block(block) => Answer::Block(self.indexed(*block)?.stripped().into()),
            Query::Headers { last } => {
                let header = |height| Some(*self.indexed(self.block_at(height)?.hash)?.header());
                Answer::Headers(header_heights(*last).map(header).collect::<Option<_>>()?)
            }
            _ => return None,
        })
    }
}
