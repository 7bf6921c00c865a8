//! What an honest provider answers to wallets.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use kestrel_chain::{BlockHash, BlockId, Chain};
use kestrel_wallet::filter::{self, Indexed};
use kestrel_wallet::limits::MAX_QUERY_BLOCKS;
use kestrel_wallet::query::{self, Answer, Query};
use kestrel_wallet::{Archive, Digest};

use crate::world::World;

/// Answers by the provider's tip and the question. The fleet has one wallet, so few differ.
#[derive(Default)]
pub struct Answers(Mutex<BTreeMap<(BlockId, Bytes), Known>>);

/// Worked out once, by whichever thread first needs it.
type Known = Arc<OnceLock<Option<Bytes>>>;

impl Answers {
    /// `tip` is that of the provider's full node.
    pub fn get(&self, body: Bytes, tip: &Chain, key: &SigningKey, world: &World) -> Option<Bytes> {
        let (query, blocks) = (query::decode(&body)?, Blocks { tip, world });
        let work_out = || {
            let answer = match query {
                Query::Digest { block, .. } => Answer::Digest(blocks.digest(block, key)),
                _ => blocks.answer(&query)?,
            };
            Some(query::encode(&answer).into())
        };
        // Only the provider that a question names signs its digest, and only that answer is kept.
        if matches!(query, Query::Digest { provider, .. } if provider != key.verifying_key().to_bytes())
        {
            return work_out();
        }
        let mut known = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let answer = known.entry((tip.id(), body)).or_default().clone();
        drop(known);
        answer.get_or_init(work_out).clone()
    }
}

struct Blocks<'a> {
    tip: &'a Chain,
    world: &'a World,
}

impl Blocks<'_> {
    fn digest(&self, block: BlockId, key: &SigningKey) -> Option<Digest> {
        let chain = &self.world.commons.catalogue.get(block)?.chain;
        let filters = chain.iter().take(MAX_QUERY_BLOCKS).map_while(|it| self.indexed(it.hash()));
        let hashes: Vec<_> = filters.map(|it| filter::hash(it.filter())).collect();
        hashes.first()?;
        Some(Digest::sign(&self.world.rules.network, key, block, hashes, None))
    }
}

impl Archive for Blocks<'_> {
    fn height(&self) -> u32 {
        self.tip.height()
    }

    fn block_at(&self, height: u32) -> Option<BlockId> {
        Some(self.tip.ancestor(height)?.id())
    }

    /// Nobody pays the fleet's wallet in the old blocks that lack their unmarked transactions.
    fn may_have_hits(&self, height: u32) -> bool {
        let block = self.block_at(height).and_then(|it| self.world.commons.catalogue.get(it));
        block.is_none_or(|block| block.is_whole)
    }

    /// A full node has no block that is higher than its tip.
    fn indexed(&self, block: BlockHash) -> Option<&Indexed> {
        let mined = self.world.commons.catalogue.find(block)?;
        (mined.id.height <= self.height() && mined.is_whole)
            .then(|| mined.indexed(self.world.commons.mark))
    }
}
