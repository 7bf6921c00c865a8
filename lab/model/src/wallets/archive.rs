//! What an honest provider answers to wallets.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use kestrel_chain::{BlockHash, BlockId, Chain};
use kestrel_protocol::Annex;
use kestrel_wallet::commitment::Trie;
use kestrel_wallet::filter::Indexed;
use kestrel_wallet::query::{self, Answer, Query};
use kestrel_wallet::{Addendum, Archive, Excerpt};

use crate::world::World;

/// The entries that a generated mean block adds to an index.
const MEAN_BLOCK_HITS: u64 = 2_350;

/// The fleet has one wallet, so few questions and answers differ, and each is kept once.
#[derive(Default)]
pub struct Answers {
    /// By the provider's tip and the question.
    known: Mutex<BTreeMap<(BlockId, Bytes), Known>>,
    tries: Mutex<Tries>,
    filters: Mutex<BTreeSet<Bytes>>,
    /// Excerpts as relays send them.
    bodies: Mutex<BTreeSet<Bytes>>,
}

/// By their first heights and last blocks.
type Tries = BTreeMap<(u32, BlockId), Option<Arc<Trie>>>;

/// Worked out once, by whichever thread first needs it.
type Known = Arc<OnceLock<Option<Bytes>>>;

impl Answers {
    /// Answers a query that came as `body`. `tip` is that of the provider's full node.
    pub fn get(
        &self,
        (query, body): (Query, Bytes),
        tip: &Chain,
        key: &SigningKey,
        world: &World,
    ) -> Option<Bytes> {
        if let Query::Addendum { block, .. } = query {
            let digest = Blocks { tip, world }.digest(block.hash);
            let sign = || {
                Addendum::sign(
                    &world.rules.network,
                    kestrel_wallet::Annex { block, digest: digest.hash() },
                    key,
                )
            };
            return Some(self.encode(&Answer::Addendum((!digest.0.is_empty()).then(sign))));
        }
        let mut known = self.known.lock().unwrap_or_else(PoisonError::into_inner);
        let answer = known.entry((tip.id(), body)).or_default().clone();
        drop(known);
        let work_out = || Some(query::encode(&Blocks { tip, world }.answer(&query)?).into());
        answer.get_or_init(work_out).clone()
    }

    /// What a provider signs for wallets while its full node is at `tip`.
    pub fn annex(tip: &Chain, world: &World) -> Annex {
        let blocks = Blocks { tip, world };
        let index = blocks.commitment().map(|it| (it.first, it.last, it.hash));
        Annex { digest: blocks.digest(tip.hash()).hash(), fee_rate: None, index }
    }

    pub fn encode(&self, answer: &Answer) -> Bytes {
        intern(&self.bodies, query::encode(answer).into())
    }

    pub fn decode(&self, body: &[u8]) -> Option<Answer> {
        let mut answer = query::decode(body)?;
        if let Answer::Excerpt(Excerpt { filter, .. }) = &mut answer {
            *filter = intern(&self.filters, std::mem::take(filter));
        }
        Some(answer)
    }
}

/// The one copy of these bytes that all hosts share.
fn intern(copies: &Mutex<BTreeSet<Bytes>>, bytes: Bytes) -> Bytes {
    let mut copies = copies.lock().unwrap_or_else(PoisonError::into_inner);
    copies.get(&bytes).cloned().unwrap_or_else(|| {
        copies.insert(bytes.clone());
        bytes
    })
}

struct Blocks<'a> {
    tip: &'a Chain,
    world: &'a World,
}

impl Archive for Blocks<'_> {
    fn genesis_height(&self) -> u32 {
        self.world.coin.genesis_height
    }

    fn filler_hits(&self) -> u64 {
        MEAN_BLOCK_HITS
    }

    fn keep_trie(
        &self,
        first: u32,
        last: BlockId,
        build: &dyn Fn() -> Option<Arc<Trie>>,
    ) -> Option<Arc<Trie>> {
        let tries = &self.world.wallets.as_ref()?.answers.tries;
        let mut tries = tries.lock().unwrap_or_else(PoisonError::into_inner);
        tries.entry((first, last)).or_insert_with(build).clone()
    }

    fn height(&self) -> u32 {
        self.tip.height()
    }

    fn blocks(&self) -> Vec<BlockId> {
        let mined = (0..=self.height()).flat_map(|height| self.world.commons.catalogue.at(height));
        mined.map(|block| block.id).collect()
    }

    fn block_at(&self, height: u32) -> Option<BlockId> {
        Some(self.tip.ancestor(height)?.id())
    }

    /// Nobody pays the fleet's wallet in the old blocks that lack their unmarked transactions.
    fn may_have_hits(&self, height: u32) -> bool {
        let block = self.block_at(height).and_then(|it| self.world.commons.catalogue.get(it));
        height > self.genesis_height() && block.is_none_or(|block| block.is_whole)
    }

    /// A full node has no block that is higher than its tip.
    fn indexed(&self, block: BlockHash) -> Option<&Indexed> {
        let mined = self.world.commons.catalogue.find(block)?;
        (mined.id.height <= self.height() && mined.is_whole)
            .then(|| mined.indexed(self.world.commons.mark))
    }
}
