//! What an honest provider answers a search, worked out from whole blocks with no index. Simulations
//! use it in a provider's place.

use std::collections::BTreeSet;

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bitcoin::BlockHash;
use kestrel_chain::BlockId;

use crate::commitment::{Commitment, Source, Trie};
use crate::filter::{self, Indexed};
use crate::limits::MAX_QUERY_BLOCKS;
use crate::lookup::{FINGERPRINT_BITS, Fingerprint, Hit};
use crate::query::{Answer, Query, header_heights};
use crate::{Ancestors, Digest, Excerpt, highest_tips};

pub trait Archive {
    fn genesis_height(&self) -> u32;
    /// The height of the provider's tip.
    fn height(&self) -> u32;
    /// The block at this height on the provider's chain.
    fn block_at(&self, height: u32) -> Option<BlockId>;
    /// A block on any branch.
    fn indexed(&self, block: BlockHash) -> Option<&Indexed>;
    /// The blocks of all branches. Those of the provider's chain may be left out.
    fn blocks(&self) -> Vec<BlockId>;

    /// The blocks before the genesis that it has indexed.
    fn older(&self) -> Range<u32> {
        self.genesis_height()..self.genesis_height()
    }

    /// Whether the block at this height may have anything that a lookup asks for.
    fn may_have_hits(&self, _height: u32) -> bool {
        true
    }

    /// The block and as many of its ancestors as a digest covers, newest first.
    fn recent(&self, block: BlockHash) -> Vec<&Indexed> {
        let genesis = self.block_at(self.genesis_height()).map(|it| it.hash);
        let parent =
            |&it: &BlockHash| Some(self.indexed(it).filter(|_| Some(it) != genesis)?.parent());
        let blocks = std::iter::successors(Some(block), parent).take(MAX_QUERY_BLOCKS);
        blocks.map_while(|it| self.indexed(it)).collect()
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

    /// The hits that stand for those of a block that [has none](Archive::may_have_hits), so that
    /// openings have their true size.
    fn filler_hits(&self) -> u64 {
        0
    }

    /// A simulation may keep what `build` gives.
    fn keep_trie(
        &self,
        _first: u32,
        _last: BlockId,
        build: &dyn Fn() -> Option<Arc<Trie>>,
    ) -> Option<Arc<Trie>> {
        build()
    }

    fn commitment(&self) -> Option<Commitment> {
        Commitment::at(self.older(), self.height(), |heights| trie(self, heights))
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
            Query::Coinbase(block) => Answer::Coinbase(self.indexed(*block)?.coinbase()),
            Query::StaleTips => Answer::StaleTips(self.stale_tips()),
            Query::Opening(commitment, lookup) => Answer::Opening(commitment.open(
                self.genesis_height(),
                lookup,
                |it| trie(self, it),
                |it| source(self, it),
            )?),
            Query::Step { step, .. } => Answer::Step(step.answer(
                self.older(),
                |it| trie(self, it),
                |it| source(self, it),
            )?),
            Query::Block(block) => Answer::Block(self.indexed(*block)?.stripped().into()),
            Query::Headers { last } => {
                let header = |height| Some(*self.indexed(self.block_at(height)?.hash)?.header());
                Answer::Headers(header_heights(*last).map(header).collect::<Option<_>>()?)
            }
            _ => return None,
        })
    }
}

fn trie(archive: &(impl Archive + ?Sized), heights: RangeInclusive<u32>) -> Option<Arc<Trie>> {
    let (first, last) = (*heights.start(), archive.block_at(*heights.end())?);
    let build = || Trie::build(first, last, source(archive, heights.clone())?).map(Arc::new);
    archive.keep_trie(first, last, &build)
}

fn source(archive: &(impl Archive + ?Sized), heights: RangeInclusive<u32>) -> Option<impl Source> {
    let (mut hits, mut fill) = (Vec::new(), 0);
    for height in heights.clone() {
        if archive.may_have_hits(height) {
            let block = archive.indexed(archive.block_at(height)?.hash)?;
            hits.extend(block.hits(height, &[0..=Fingerprint::MAX]));
        } else {
            fill += archive.filler_hits();
        }
    }
    hits.sort_unstable_by_key(|hit| hit.fingerprint);
    Some(move |range| {
        Some(within(&hits, &range).iter().copied().chain(filler(&heights, fill, &range)).collect())
    })
}

/// `hits` must be in the order of their fingerprints.
pub(crate) fn within<'a>(hits: &'a [Hit], range: &RangeInclusive<Fingerprint>) -> &'a [Hit] {
    let hits = &hits[hits.partition_point(|hit| hit.fingerprint < *range.start())..];
    &hits[..hits.partition_point(|hit| hit.fingerprint <= *range.end())]
}

/// A bucket's share of `total` hits, spread at random. Each counts no transaction.
pub(crate) fn filler(
    heights: &RangeInclusive<u32>,
    total: u64,
    bucket: &RangeInclusive<Fingerprint>,
) -> impl Iterator<Item = Hit> {
    let (height, start, width) =
        (*heights.start(), *bucket.start(), bucket.end() - bucket.start() + 1);
    let mut noise = vec![0; 8 * (total / ((1 << FINGERPRINT_BITS) / width)) as usize];
    blake3::Hasher::new().update(&start.to_le_bytes()).finalize_xof().fill(&mut noise);
    let words = noise.as_chunks().0.to_vec().into_iter().map(u64::from_le_bytes);
    words.map(move |word| Hit { height, fingerprint: start + word % width, count: 0 })
}
