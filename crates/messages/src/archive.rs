//! What an honest provider answers a search, worked out from whole blocks with no index. Simulations
//! use it in a provider's place.

use std::collections::BTreeSet;

use bitcoin::BlockHash;
use kestrel_chain::BlockId;

use crate::filter::{self, Indexed};
use crate::limits::MAX_QUERY_BLOCKS;
use crate::lookup::Fingerprint;
use crate::query::{Answer, Query};
use crate::{Ancestors, Digest, Excerpt, Tagged, highest_tips};

pub trait Archive {
    /// The height of the provider's tip.
    fn height(&self) -> u32;
    /// The block at this height on the provider's chain.
    fn block_at(&self, height: u32) -> Option<BlockId>;
    /// A block on any branch.
    fn indexed(&self, block: BlockHash) -> Option<&Indexed>;
    /// The blocks of all branches. Those of the provider's chain may be left out.
    fn blocks(&self) -> Vec<BlockId>;

    /// Whether the block at this height may have anything that a lookup asks for.
    fn may_have_hits(&self, _height: u32) -> bool {
        true
    }

    /// The [`Tagged`] inputs in the mempool, each with its [owner](Tagged::owner).
    fn tagged(&self) -> Vec<(Fingerprint, Tagged)> {
        Vec::new()
    }

    /// The block and as many of its ancestors as a digest covers, newest first.
    fn recent(&self, block: BlockHash) -> Vec<&Indexed> {
        let blocks = std::iter::successors(self.indexed(block), |it| self.indexed(it.parent()));
        blocks.take(MAX_QUERY_BLOCKS).collect()
    }

    fn digest(&self, block: BlockHash) -> Digest {
        Digest(self.recent(block).into_iter().map(|it| filter::hash(it.filter())).collect())
    }

    fn stale_tips(&self) -> Vec<BlockId> {
        let stale = self.blocks().into_iter().filter(|&it| self.block_at(it.height) != Some(it));
        let (stale, parents): (Vec<_>, BTreeSet<_>) =
            stale.filter_map(|block| Some((block, self.indexed(block.hash)?.parent()))).unzip();
        highest_tips(stale.into_iter().filter(|block| !parents.contains(&block.hash)))
    }

    /// None for a question that is no part of a search.
    fn answer(&self, query: &Query) -> Option<Answer> {
        let filters = |blocks: &[BlockHash]| -> Vec<_> {
            blocks.iter().map_while(|&block| Some(self.indexed(block)?.filter())).collect()
        };
        Some(match query {
            Query::Hashes(blocks) => {
                let hashes = filters(blocks).into_iter().map(filter::hash).collect();
                Answer::Hashes { hashes, fee_rate: None }
            }
            Query::Filters(blocks) => {
                Answer::Filters(filters(blocks).into_iter().map(<[u8]>::to_vec).collect())
            }
            Query::Excerpt { annex, depth } => {
                let digest =
                    Some(self.digest(annex.block.hash)).filter(|it| it.hash() == annex.digest)?;
                let filter =
                    self.recent(annex.block.hash).get(usize::from(*depth))?.filter().to_vec();
                Answer::Excerpt(Excerpt { digest, filter: filter.into() })
            }
            Query::Proofs { height, hash, fingerprints, from } => {
                let hash = hash.or_else(|| Some(self.block_at(*height)?.hash))?;
                self.indexed(hash)?.prove(fingerprints, *from)
            }
            Query::Lookup(lookup) => {
                let (ranges, last) = (lookup.ranges()?, lookup.last.min(self.height()));
                let mut hits = Vec::new();
                for height in (lookup.first..=last).filter(|&it| self.may_have_hits(it)) {
                    hits.extend(self.indexed(self.block_at(height)?.hash)?.hits(height, &ranges));
                }
                let listing = lookup.listing(hits, last, |height| self.block_at(height))?;
                Answer::Listing { listing, fee_rate: None }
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
            Query::StaleTips => Answer::StaleTips(self.stale_tips()),
            Query::Tags(owners) => {
                let tags = Tagged::select(self.tagged().into_iter(), owners)?;
                Answer::Tags { tip: self.block_at(self.height())?, tags }
            }
            _ => return None,
        })
    }
}
