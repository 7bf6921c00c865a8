//! The latest swaps, for a node that has started from a release and so lacks their blocks.
//!
//! Each comes with its Merkle proof. A liar can only leave some out, so the node asks every provider.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use bytes::Bytes;
use kestrel_chain::{BlockId, Bundle};
use kestrel_ledger::SpendProof;
use kestrel_market::Trade;
use kestrel_market::limits::{LATEST_SWAPS, MAX_NOTE_BYTES};
use kestrel_market::message::{Call, decode, encode};
use kestrel_wallet::Ledger;
use tokio::sync::Mutex;

use super::Market;
use crate::blocking;
use crate::limits::TRADE_BLOCKS;

type BundleSource = dyn Fn(BlockId) -> Option<Bundle> + Send + Sync;

#[derive(Default)]
pub(super) struct ProvenSwaps {
    /// Only a provider has one.
    source: OnceLock<Box<BundleSource>>,
    /// A provider's answer at one block.
    given: Mutex<Option<(BlockId, Option<Bytes>)>>,
    heard: Mutex<Option<Heard>>,
}

/// What providers have proven when they were last asked.
struct Heard {
    /// The height below which the node lacked the blocks, and its tip.
    asked: (u32, u32),
    proofs: Vec<SpendProof>,
    answers: usize,
    providers: usize,
}

impl Heard {
    /// The only honest provider may have been among the silent ones.
    fn stands(&self, now: (u32, u32)) -> bool {
        self.asked.0 == now.0
            && (self.answers == self.providers || self.is_of_most() && self.asked == now)
    }

    fn is_of_most(&self) -> bool {
        2 * self.answers > self.providers
    }
}

impl Market {
    /// Lets this provider prove swaps. Its own history may lack their Merkle branches. `source` may block.
    pub fn read_bundles_with(&self, source: Box<BundleSource>) {
        self.0.swaps.source.get_or_init(|| source);
    }

    pub(super) async fn prove_swaps(self, call: crate::Call) {
        let (mut given, block) = (self.0.swaps.given.lock().await, self.0.handle.view().block());
        if given.as_ref().is_none_or(|(at, _)| *at != block) {
            let market = self.clone();
            *given = Some((block, blocking(move || market.proofs_of_latest_swaps()).await));
        }
        if let Some((_, Some(body))) = &*given {
            call.answer(body.clone());
        }
    }

    /// None if the provider can't tell that there are none.
    fn proofs_of_latest_swaps(&self) -> Option<Bytes> {
        let (source, latest) = (self.0.swaps.source.get()?, self.latest_trades());
        let (mut proofs, mut room) = (Vec::new(), MAX_NOTE_BYTES);
        for trades in latest.trades.chunk_by(|a, b| a.block == b.block) {
            let (block, bundle) = (trades[0].block, source(trades[0].block)?);
            for trade in trades {
                let proof = Trade::prove(trade.txid, block.height, &bundle)?;
                if let Some(left) = room.checked_sub(encode(&[&proof]).len() + 1) {
                    room = left;
                    proofs.push(proof);
                }
            }
        }
        (latest.complete && latest.lacks_below.is_none() || !proofs.is_empty())
            .then(|| encode(&proofs).into())
    }

    /// The prices of one token in the latest swaps below `height`, newest first. None if most providers are
    /// silent, and the others prove none.
    pub(super) async fn prices_below(&self, height: u32) -> Option<Vec<f64>> {
        let mut last = self.0.swaps.heard.lock().await;
        let now = (height, self.0.handle.view().block().height);
        if !last.as_ref().is_some_and(|heard| heard.stands(now)) {
            *last = Some(self.ask_for_swaps(now).await);
        }
        let heard = last.as_ref()?;
        let (proofs, market) = (heard.proofs.clone(), self.clone());
        let check = move || {
            let purse = &market.0.purse;
            purse.with_ledger(|ledger| {
                let heights = (ledger.block().height + 1).saturating_sub(TRADE_BLOCKS)..height;
                let lacking = proofs.iter().filter(|proof| heights.contains(&proof.height));
                let trades = lacking.filter_map(|proof| {
                    Some((
                        (proof.height, proof.position),
                        Trade::proven(proof, ledger, purse.network())?,
                    ))
                });
                let newest = BTreeMap::from_iter(trades).into_values().rev();
                newest.map(|trade| trade.price as f64 / trade.tokens.0 as f64).collect()
            })
        };
        let prices: Vec<f64> = blocking(check).await;
        (heard.is_of_most() || !prices.is_empty()).then_some(prices)
    }

    async fn ask_for_swaps(&self, asked: (u32, u32)) -> Heard {
        let providers = self.0.handle.roster().providers.len();
        let bodies = self.ask_providers(&Call::Swaps).await.into_iter();
        let answers = bodies.filter(|body| body.len() <= MAX_NOTE_BYTES);
        let answers = answers.filter_map(|body| decode::<Vec<SpendProof>>(&body));
        let lists = Vec::from_iter(answers.filter(|proofs| proofs.len() <= LATEST_SWAPS));
        let mut heard = Heard { asked, proofs: Vec::new(), answers: lists.len(), providers };
        for proof in lists.into_iter().flatten() {
            if !heard.proofs.contains(&proof) {
                heard.proofs.push(proof);
            }
        }
        heard
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn providers_are_asked_for_swaps_again_while_any_is_unheard() {
        let stands = |answers| {
            let heard = Heard { asked: (50, 60), proofs: Vec::new(), answers, providers: 14 };
            [(50, 60), (50, 61), (55, 60)].map(|now| heard.stands(now))
        };
        assert_eq!(stands(1), [false, false, false]);
        assert_eq!(stands(13), [true, false, false]);
        assert_eq!(stands(14), [true, true, false]);
    }
}
