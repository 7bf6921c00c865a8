//! Every published block, with what any honest node would work out about it.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, PoisonError, RwLock};

use bytes::Bytes;
use kestrel_chain::{BlockHash, BlockId, Bundle, Chain, Choices, Header, Outline};
use kestrel_ledger::LedgerHash;
use kestrel_liars::Replayed;
use kestrel_scenario::Figures;
use kestrel_store::LedgerView;
use kestrel_wallet::Indexed;

use crate::engine::Nanos;
use crate::runs::SharedRun;

/// Heights in a page of the catalogue, and pages in all.
const PAGE: usize = 256;
const PAGES: usize = 1_024;

/// One block, and the results of running the product's own code on it once.
pub struct Mined {
    pub chain: Chain,
    pub bundle: Bundle,
    /// Copies of what every job asks of those two, which saves fetching them.
    pub id: BlockId,
    pub plain_len: usize,
    pub slices: usize,
    pub wire: Bytes,
    /// Bytes on the wire of this bundle and of all before it.
    pub wire_total: u64,
    /// The base block. One that is not whole lacks its unmarked transactions.
    pub raw: Bytes,
    pub is_whole: bool,
    pub ledger: LedgerHash,
    pub figures: Arc<Figures>,
    /// The first block of this branch that full nodes reject.
    pub invalid_from: Option<BlockId>,
    /// `None` for the history before the run.
    pub published: Option<Nanos>,
    /// The fee rate that an honest provider names with it.
    pub fee_rate: Option<u64>,
    /// For liars, who meet only published blocks.
    pub replayed: Option<Arc<Replayed>>,
    /// The ledger at this block, for the market of hosts that have no store of their own.
    pub view: Option<LedgerView>,
    pub cut: OnceLock<Cut>,
    pub indexed: OnceLock<Indexed>,
    /// The names that a prover would choose, if this block ends a span.
    pub choices: Option<Choices>,
    /// The bare run and the proven one, if this block ends a span.
    pub runs: [OnceLock<Option<Box<SharedRun>>>; 2],
}

/// A bundle in pieces.
pub struct Cut {
    pub outline: Outline,
    pub outline_wire: Bytes,
    pub slices: Vec<Bytes>,
}

impl Mined {
    /// The block's proofs, for wallets.
    pub fn indexed(&self) -> &Indexed {
        self.indexed.get_or_init(|| Indexed::new(&self.raw).expect("it was bundled before"))
    }

    /// Made on first use, since history is never sliced.
    pub fn cut(&self) -> &Cut {
        self.cut.get_or_init(|| {
            let outline_wire = self.bundle.outline();
            let outline = Outline::verify(self.chain.header(), &outline_wire)
                .expect("a bundle's own outline is true");
            let slices = (0..).map_while(|index| self.bundle.slice(index)).collect();
            Cut { outline, outline_wire, slices }
        })
    }
}

/// The blocks of one height.
#[derive(Default)]
struct Rivals(OnceLock<Box<(Mined, Rivals)>>);

/// It only grows, so that all threads read its blocks without a lock.
pub struct Catalogue {
    pages: Vec<OnceLock<Box<[Rivals]>>>,
    /// For wallets' questions, which name blocks by their hashes alone.
    heights: RwLock<BTreeMap<BlockHash, u32>>,
}

impl Catalogue {
    pub fn new() -> Self {
        Self { pages: (0..PAGES).map(|_| OnceLock::new()).collect(), heights: RwLock::default() }
    }

    pub fn add(&self, mined: Mined) -> anyhow::Result<()> {
        let height = mined.chain.height() as usize;
        let Some(page) = self.pages.get(height / PAGE) else {
            anyhow::bail!("the model holds chains of at most {} blocks", PAGE * PAGES);
        };
        let page = page.get_or_init(|| (0..PAGE).map(|_| Rivals::default()).collect());
        let mut heights = self.heights.write().unwrap_or_else(PoisonError::into_inner);
        heights.insert(mined.id.hash, mined.id.height);
        let mut place = &page[height % PAGE];
        while let Some(taken) = place.0.get() {
            place = &taken.1;
        }
        place.0.get_or_init(|| Box::new((mined, Rivals::default())));
        Ok(())
    }

    pub fn at(&self, height: u32) -> impl Iterator<Item = &Mined> {
        let page = self.pages.get(height as usize / PAGE).and_then(OnceLock::get);
        let first = page.and_then(|page| page[height as usize % PAGE].0.get());
        std::iter::successors(first, |rival| rival.1.0.get()).map(|rival| &rival.0)
    }

    pub fn get(&self, block: BlockId) -> Option<&Mined> {
        self.at(block.height).find(|mined| mined.id == block)
    }

    pub fn find(&self, hash: BlockHash) -> Option<&Mined> {
        let height = *self.heights.read().unwrap_or_else(PoisonError::into_inner).get(&hash)?;
        self.get(BlockId { height, hash })
    }

    /// As [`Chain::contains`], for a published `tip`. It walks only at a height that has rivals.
    pub fn is_on(&self, block: BlockId, tip: &Chain) -> bool {
        let mut rivals = self.at(block.height);
        match (rivals.next(), rivals.next()) {
            (Some(only), None) => only.id == block && block.height <= tip.height(),
            (Some(_), Some(_)) => tip.contains(block),
            (None, _) => false,
        }
    }

    /// The published child of `parent` that has this header.
    pub fn child(&self, parent: &Chain, header: &Header) -> Option<&Mined> {
        let found = self.at(parent.height() + 1).find(|mined| mined.chain.header() == header);
        found.filter(|_| header.prev_blockhash == parent.hash())
    }
}

/// Up to `limit` headers of `chain`, after the first block of `locator` that is on it.
pub fn headers_after(
    chain: &Chain,
    locator: &[BlockId],
    limit: usize,
) -> Option<(BlockId, Vec<Header>)> {
    let parent = *locator.iter().find(|&&block| chain.contains(block))?;
    let count = limit.min((chain.height() - parent.height) as usize);
    let last = chain.ancestor(parent.height + count as u32)?;
    let mut headers: Vec<Header> = last.iter().take(count).map(|link| *link.header()).collect();
    headers.reverse();
    Some((parent, headers))
}
