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

/// Where a page of trades begins: at a block, after so many of its last trades.
#[derive(Clone, Copy)]
pub(super) struct Place {
    block: BlockId,
    given: usize,
}

impl Place {
    pub fn tip(ledger: &dyn Ledger) -> Self {
        Self { block: ledger.block(), given: 0 }
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (height, rest) = text.split_once('-')?;
        let (hash, given) = rest.split_once('-')?;
        let block = BlockId { height: height.parse().ok()?, hash: hash.parse().ok()? };
        Some(Self { block, given: given.parse().ok()? })
    }

    pub fn is_on(&self, ledger: &dyn Ledger) -> bool {
        ledger.header(self.block.height).is_some_and(|it| it.block_hash() == self.block.hash)
    }

    fn text(self) -> String {
        format!("{}-{}-{}", self.block.height, self.block.hash, self.given)
    }
}

impl Market {
    /// It blocks.
    pub(super) fn own_swaps(&self) -> OwnSwaps {
        let Trades { block, complete, lacks_below, trades, .. } = self.latest_trades();
        let oldest = (block.height + 1).saturating_sub(TRADE_BLOCKS);
        OwnSwaps {
            prices: trades.iter().map(|trade| trade.unit_price).collect(),
            lacks: lacks_below.map(|below| oldest..below),
            is_cut_short: !complete,
        }
    }

    /// Those that a price is compared with. It blocks.
    pub(super) fn latest_trades(&self) -> Trades {
        let latest = |ledger: &dyn Ledger| self.trades(ledger, Place::tip(ledger), LATEST_SWAPS);
        let read = || self.0.purse.with_ledger(|ledger| latest(ledger));
        let mut reads = std::iter::repeat_with(read).take(TRADE_READINGS);
        reads.find(|trades| trades.complete).unwrap_or_else(read)
    }

    /// The trades from a place on the ledger's chain back. It blocks while it reads bundles, but not for long.
    pub(super) fn trades(&self, ledger: &dyn Ledger, from: Place, limit: usize) -> Trades {
        let (tip, Cache(cache)) = (ledger.block(), &mut *lock(&self.0.trades));
        let (reader, started) = (self.0.handle.reader(), Instant::now());
        let (mut complete, mut lacks_below, mut trades) = (true, None, Vec::new());
        let mut next = Some(from);
        while let Some(Place { block, given }) = next
            .filter(|it| trades.len() < limit && from.block.height - it.block.height < TRADE_BLOCKS)
        {
            let header = ledger.header(block.height);
            let Some(header) = header.filter(|_| block.height > ledger.genesis_height()) else {
                next = None;
                break;
            };
            if let Entry::Vacant(place) = cache.entry(block) {
                complete = started.elapsed() < TRADE_READING;
                if !complete {
                    break;
                }
                let Some(bundle) = reader.as_ref().and_then(|it| it.token_block(block)) else {
                    (lacks_below, next) = (Some(block.height + 1), None);
                    break;
                };
                place.insert(Trade::all_in(&bundle, self.0.purse.network().dust));
            }
            let (left, room) = (cache[&block].iter().rev().skip(given), limit - trades.len());
            let parent = BlockId { height: block.height - 1, hash: header.prev_blockhash };
            next = Some(match left.len() > room {
                true => Place { block, given: given + room },
                false => Place { block: parent, given: 0 },
            });
            trades.extend(left.take(room).map(|trade| api::Trade::new(trade, block, header.time)));
        }

        let oldest = tip.height.saturating_sub(TRADE_BLOCKS);
        let mut held: usize = cache.values().map(Vec::len).sum();
        cache.retain(|block, trades| {
            held -= trades.len();
            block.height > oldest && held < MAX_TRADES
        });
        Trades { block: tip, complete, lacks_below, trades, next: next.map(Place::text) }
    }
}
