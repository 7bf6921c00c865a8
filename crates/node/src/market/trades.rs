//! Recent trades, read from the node's own bundles when somebody asks.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Instant;

use kestrel_chain::BlockId;
use kestrel_market::api::{self, Trades};
use kestrel_market::limits::LATEST_SWAPS;
use kestrel_market::{OwnSwaps, Trade};
use kestrel_wallet::Ledger;

use super::{Market, lock};
use crate::limits::{MAX_TRADES, TRADE_BLOCKS, TRADE_READING, TRADE_READINGS};

/// The trades of each block read so far.
#[derive(Default)]
pub(super) struct Cache(BTreeMap<BlockId, Vec<Trade>>);

impl Market {
    /// It blocks.
    pub(super) fn own_swaps(&self) -> OwnSwaps {
        let Trades { block, complete, lacks_below, trades } = self.latest_trades();
        let oldest = (block.height + 1).saturating_sub(TRADE_BLOCKS);
        OwnSwaps {
            prices: trades.iter().map(|trade| trade.unit_price).collect(),
            lacks: lacks_below.map(|below| oldest..below),
            is_cut_short: !complete,
        }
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
