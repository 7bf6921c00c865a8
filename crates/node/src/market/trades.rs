//! Recent trades, read from the node's own bundles when somebody asks.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Instant;

use kestrel_chain::BlockId;
use kestrel_ledger::Tokens;
use kestrel_market::api::{self, Trades};
use kestrel_market::limits::LATEST_SWAPS;
use kestrel_market::{Benchmarks, Trade, fee_warning};
use kestrel_wallet::api::{Advice, Outcome, Units};
use kestrel_wallet::{Ledger, Side};

use super::{Market, lock};
use crate::limits::{MAX_TRADES, TRADE_BLOCKS, TRADE_READING, TRADE_READINGS};

const UNCOMPARED: &str =
    "The node could not get all of the recent swaps, and so may not warn you of a bad price.";

/// The trades of each block read so far.
#[derive(Default)]
pub(super) struct Cache(BTreeMap<BlockId, Vec<Trade>>);

impl Market {
    /// Adds to a preview the warnings of a bad price and a high fee.
    pub(super) async fn advised(&self, mut outcome: Outcome) -> Outcome {
        if let Outcome::Preview(preview) = &mut outcome {
            self.0.purse.issue_key(&mut preview.key);
            // The coin in a payment of tokens only carries them.
            if preview.advice.unit_price.is_some() || preview.tokens.0 == 0 {
                fee_warning(preview.coin, preview.fee)
                    .into_iter()
                    .for_each(|text| preview.advice.warn(text));
            }
            let side = if preview.tokens.0 > 0 { Side::Buy } else { Side::Sell };
            self.advise(side, preview.tokens, &mut preview.advice).await;
        }
        outcome
    }

    /// Weighs the price in `advice`, for a trade of `tokens` with any sign.
    pub(super) async fn advise(&self, side: Side, tokens: Units, advice: &mut Advice) {
        let (Some(unit_price), market) = (advice.unit_price, self.clone()) else { return };
        let own = crate::blocking(move || market.latest_trades()).await;
        let mut recent = Vec::from_iter(own.trades.iter().map(|trade| trade.unit_price));
        let older = match own.lacks_below {
            Some(height) => self.prices_below(height).await,
            None => own.complete.then(Vec::new),
        };
        match older {
            Some(older) => recent.extend(older.into_iter().take(LATEST_SWAPS - recent.len())),
            None => advice.warn(UNCOMPARED.into()),
        }
        let tokens = Tokens(tokens.0.unsigned_abs().try_into().unwrap_or(u64::MAX));
        let rows = self.rows_at_hand().await;
        let [at_once, rivals] = [side.opposite(), side].map(|side| rows.unit_price(side, tokens));
        Benchmarks { swaps: recent, at_once, rivals }.weigh(side, unit_price, advice);
    }

    /// Those that a price is compared with. It blocks.
    pub(super) fn latest_trades(&self) -> Trades {
        let read = || self.0.purse.with_ledger(|ledger| self.recent_trades(ledger, LATEST_SWAPS));
        let mut reads = std::iter::repeat_with(read).take(TRADE_READINGS);
        reads.find(|trades| trades.complete).unwrap_or_else(read)
    }

    /// Blocks while it reads bundles, but not for long.
    pub(super) fn recent_trades(&self, ledger: &dyn Ledger, limit: usize) -> Trades {
        let (tip, Cache(cache)) = (ledger.block(), &mut *lock(&self.0.trades));
        let (reader, started) = (self.0.handle.reader(), Instant::now());
        let oldest = tip.height.saturating_sub(TRADE_BLOCKS);
        let mut reply =
            Trades { block: tip, complete: true, lacks_below: None, trades: Vec::new() };
        for height in (oldest + 1..=tip.height).rev() {
            let Some(header) = ledger.header(height).filter(|_| reply.trades.len() < limit) else {
                break;
            };
            let block = BlockId { height, hash: header.block_hash() };
            if let Entry::Vacant(place) = cache.entry(block) {
                reply.complete = started.elapsed() < TRADE_READING;
                let bundle = reader
                    .as_ref()
                    .filter(|_| reply.complete)
                    .and_then(|reader| reader.token_block(block));
                let Some(bundle) = bundle else {
                    let is_lacking = reply.complete && height > ledger.genesis_height();
                    reply.lacks_below = is_lacking.then_some(height + 1);
                    break;
                };
                place.insert(Trade::all_in(&bundle, self.0.purse.network().dust));
            }
            reply.trades.extend(
                cache[&block].iter().rev().map(|trade| api::Trade::new(trade, block, header.time)),
            );
        }
        reply.trades.truncate(limit);

        let mut held: usize = cache.values().map(Vec::len).sum();
        cache.retain(|block, trades| {
            held -= trades.len();
            block.height > oldest && held < MAX_TRADES
        });
        reply
    }
}
