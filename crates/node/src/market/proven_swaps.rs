//! A provider's proofs of the latest swaps, for a node that lacks their blocks.

use std::sync::{Arc, OnceLock};

use kestrel_chain::{BlockId, Bundle};
use kestrel_ledger::SpendProof;
use kestrel_market::limits::MAX_NOTE_BYTES;
use kestrel_market::message::encode;
use kestrel_market::{Id, Trade};
use tokio::sync::Mutex;

use super::Market;
use crate::{Call, blocking};

pub(super) type BundleSource = dyn Fn(BlockId) -> Option<Bundle> + Send + Sync;
/// With whether the provider lacks blocks that may have more. None if it could not read those that it has.
type Proofs = Option<(Arc<[(Id, SpendProof)]>, bool)>;

#[derive(Default)]
pub(super) struct ProvenSwaps {
    /// Only a provider has one.
    source: OnceLock<Box<BundleSource>>,
    /// Those at one block.
    made: Mutex<Option<(BlockId, Proofs)>>,
}

impl ProvenSwaps {
    pub fn source(&self) -> Option<&BundleSource> {
        self.source.get().map(|source| &**source)
    }
}

impl Market {
    /// Lets this provider prove swaps and chart old ones. Its own history may lack them. `source` may block.
    pub fn read_bundles_with(&self, source: Box<BundleSource>) {
        self.0.swaps.source.get_or_init(|| source);
    }

    pub(super) async fn name_swaps(self, call: Call, below: u32) {
        let Some((proofs, lacks_blocks)) = self.proofs().await else { return };
        let older = proofs.iter().filter(|(_, proof)| proof.height < below).map(|(id, _)| id);
        let knows = !lacks_blocks || !proofs.is_empty();
        call.answer(encode(&knows.then(|| Vec::from_iter(older))).into());
    }

    pub(super) async fn prove_swaps(self, call: Call, ids: Vec<Id>) {
        let Some((proofs, _)) = self.proofs().await else { return };
        let named = proofs.iter().filter(|(id, _)| ids.contains(id));
        call.answer(encode(&Vec::from_iter(named.map(|(_, proof)| proof))).into());
    }

    async fn proofs(&self) -> Proofs {
        let (mut made, block) = (self.0.swaps.made.lock().await, self.0.handle.view().block());
        if made.as_ref().is_none_or(|(at, _)| *at != block) {
            let market = self.clone();
            *made = Some((block, blocking(move || market.prove_latest_swaps()).await));
        }
        made.as_ref()?.1.clone()
    }

    fn prove_latest_swaps(&self) -> Proofs {
        let (source, latest) = (self.0.swaps.source()?, self.latest_trades());
        let (mut proofs, mut room) = (Vec::new(), MAX_NOTE_BYTES);
        for trades in latest.trades.chunk_by(|a, b| a.block == b.block) {
            let (block, bundle) = (trades[0].block, source(trades[0].block)?);
            for trade in trades {
                let proof = Trade::prove(trade.txid, block.height, &bundle)?;
                if let Some(left) = room.checked_sub(encode(&[&proof]).len() + 1) {
                    room = left;
                    proofs.push((Id::of(&proof), proof));
                }
            }
        }
        (latest.complete || !proofs.is_empty())
            .then(|| (proofs.into(), latest.lacks_below.is_some()))
    }
}
