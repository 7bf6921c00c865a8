//! Which outputs the balances count. The answer depends only on the seed and the chain, so every
//! copy of a wallet gives the same one, whatever further keys it happens to know.
//!
//! An output counts if its key is within its branch's *reach* at the output's block. The reach is the
//! ring, or a lookahead past the highest key that a counted output has paid, whichever is further.
//! Every copy watches at least that far. Later blocks never change whether an output counts, so no
//! copy has to search again when the reach grows.
//!
//! An output with tokens goes by a reach that only marked transactions extend. A replay shows all of
//! those, so the token balance of a wallet that has [missed no block](crate::reading) needs no search.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use bitcoin::{OutPoint, Txid};
use kestrel_ledger::Tokens;

use crate::amounts::Amounts;
use crate::api::{Uncounted, Units};
use crate::keys::KeyId;
use crate::{Asset, Error, Wallet};

/// For each branch, the heights at which its reach grew, with the new reach.
type Steps = [Vec<(u32, u32)>; 5];

pub(crate) struct Reach<'a> {
    wallet: &'a Wallet,
    /// Each takes a pass over the history, which only an output outside the rings needs.
    of_coin: OnceCell<Steps>,
    of_tokens: OnceCell<Steps>,
}

impl<'a> Reach<'a> {
    pub fn of(wallet: &'a Wallet) -> Self {
        Self { wallet, of_coin: OnceCell::new(), of_tokens: OnceCell::new() }
    }

    /// Whether one of the wallet's outputs is known to count.
    pub fn counts(&self, output: &OutPoint) -> bool {
        let Some(key) = self.key_outside_ring(output) else { return true };
        let height = self.height(output).unwrap_or(u32::MAX);
        let steps = match self.has_tokens(output) {
            true => self.of_tokens.get_or_init(|| self.trace(|txid| self.is_replayed(txid))),
            false => self.of_coin.get_or_init(|| self.trace(|_| true)),
        };
        let steps = &steps[key.branch as usize];
        let earlier = &steps[..steps.partition_point(|&(grown_at, _)| grown_at <= height)];
        earlier.last().is_some_and(|&(_, reach)| key.index < reach)
    }

    /// No search can then change the token balance of the keys that this copy has.
    fn counts_every_entry(&self) -> bool {
        self.wallet.entries.keys().all(|entry| self.counts(entry))
    }

    /// Refuses unless it is known which entries count.
    pub fn check_decided(&self) -> Result<(), Error> {
        if let Some(below) = self.wallet.search.lost_below()
            && !self.counts_every_entry()
        {
            return Err(Error::WrongState(format!(
                "the wallet has {} outside its range of addresses, and only blocks below {below}, which the providers have pruned, can tell whether they count: run `kestrel wallet migrate`, or wait until a provider has those blocks",
                self.uncounted().tokens.named(Asset::TOKEN)
            )));
        }
        if self.awaits_search() { Err(Error::Rescanning(self.wallet.scanned())) } else { Ok(()) }
    }

    /// Whether the search may yet change which entries count. That takes a wallet that has been paid
    /// outside its rings.
    fn awaits_search(&self) -> bool {
        let (wallet, coverage) = (self.wallet, self.wallet.coverage());
        let is_searched = |height| {
            (height <= coverage.whole || coverage.has_every_transfer()) && !coverage.is_rescanning
        };
        let is_decided = |entry| self.counts(entry) || self.height(entry).is_some_and(is_searched);
        let has_undecided = || self.lacks_far_parent() || !wallet.entries.keys().all(is_decided);
        wallet.keys.has_left_ring() && has_undecided()
    }

    /// Whether a search has yet to find the block of some entry outside the rings.
    pub fn lacks_far_parent(&self) -> bool {
        let Wallet { keys, search, entries, .. } = self.wallet;
        let lacks = |entry| self.key_outside_ring(entry).is_some() && self.height(entry).is_none();
        keys.has_left_ring() && search.lost_below().is_none() && entries.keys().any(lacks)
    }

    /// What this copy has found on keys that are out of reach.
    pub fn uncounted(&self) -> Uncounted {
        let entries = self.wallet.entries.iter().filter(|(entry, _)| !self.counts(entry));
        let coins = self.wallet.graph.coins.iter().filter(|(coin, _)| !self.counts(coin));
        Uncounted {
            tokens: Units(entries.map(|(_, entry)| i128::from(entry.amount.0)).sum()),
            coin: Units(coins.map(|(_, coin)| i128::from(coin.value)).sum()),
        }
    }

    /// What the totals leave out, in words.
    pub fn caveat(&self) -> Option<String> {
        let Uncounted { tokens, coin } = self.uncounted();
        (tokens.0 + coin.0 > 0).then(|| {
            format!(
                "Not counted: {} and {} on addresses outside the wallet's range, until they are moved in.",
                tokens.named(Asset::TOKEN),
                coin.named(Asset::COIN)
            )
        })
    }

    fn key_outside_ring(&self, output: &OutPoint) -> Option<KeyId> {
        let keys = &self.wallet.keys;
        keys.has_left_ring().then_some(())?;
        self.wallet.own_key(output).filter(|&key| !keys.is_in_ring(key))
    }

    fn height(&self, output: &OutPoint) -> Option<u32> {
        Some(self.wallet.graph.txs.get(&output.txid)?.block?.height)
    }

    fn has_tokens(&self, output: &OutPoint) -> bool {
        Amounts::of(self.wallet).recorded(output) > Some(Tokens::ZERO)
    }

    /// Whether every node that applies a transaction's block is shown the transaction.
    fn is_replayed(&self, txid: Txid) -> bool {
        self.wallet.is_marked(txid) && !self.wallet.graph.txs[&txid].tx.is_coinbase()
    }

    fn trace(&self, extends: impl Fn(Txid) -> bool) -> Steps {
        let Wallet { graph, keys, network, .. } = self.wallet;
        let mut steps = Steps::default();
        for block in graph.placed_between(0, u32::MAX) {
            let txids = graph.blocks[&block].txids.iter().filter(|&&txid| extends(txid));
            // In rising order, since a reorganisation can put a long run of payments into one block.
            for key in BTreeSet::from_iter(txids.flat_map(|txid| keys.paid_by(&graph.txs[txid].tx)))
            {
                let steps = &mut steps[key.branch as usize];
                let reach = steps.last().map_or(network.ring_keys, |&(_, reach)| reach);
                let further = key.index + 1 + keys.lookahead();
                if key.index < reach && further > reach {
                    steps.push((block.height, further));
                }
            }
        }
        steps
    }
}
