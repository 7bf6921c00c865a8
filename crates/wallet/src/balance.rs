//! What the wallet holds, and what of it can be spent.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use kestrel_ledger::{Entry, RECOVERY_BLOCKS};

use crate::api::{Balance, CoinBalance, TokenBalance, Units};
use crate::coverage::Coverage;
use crate::graph::Known;
use crate::keys::KeyId;
use crate::limits::{COINBASE_MATURITY_BLOCKS, MAX_ANCESTORS};
use crate::{Error, Ledger, Wallet};

/// An output that an order may use.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Spendable {
    pub outpoint: OutPoint,
    pub key: KeyId,
    pub value: u64,
    pub tokens: u64,
    pub recovered: bool,
    pub confirmed: bool,
}

/// No output is in both lists, so choosing base coin can never spend tokens.
#[derive(Default)]
pub(crate) struct Funds {
    pub coin: Vec<Spendable>,
    pub tokens: Vec<Spendable>,
}

impl Funds {
    fn add(&mut self, output: Spendable) {
        if output.tokens > 0 {
            self.tokens.push(output);
        } else if output.key.branch.is_coin() {
            self.coin.push(output);
        }
    }
}

impl Wallet {
    /// Refuses unless the node is synced and the wallet has followed it.
    fn current(&mut self, ledger: &dyn Ledger) -> Result<Coverage, Error> {
        self.follow(ledger);
        let is_current = ledger.is_synced() && self.entries_at == Some(ledger.block());
        is_current.then(|| self.coverage()).ok_or(Error::Unsynced)
    }

    /// Also refuses while the search is so far behind that the wallet's coins may have been spent.
    pub(crate) fn ready(&mut self, ledger: &dyn Ledger) -> Result<(), Error> {
        if self.current(ledger)?.is_far_behind() {
            return Err(Error::Rescanning(self.scanned()));
        }
        Ok(())
    }

    pub fn balance(&mut self, ledger: &dyn Ledger) -> Result<Balance, Error> {
        let coverage = self.current(ledger)?;
        if self.may_lack_keys() {
            return Err(Error::Rescanning(self.scanned()));
        }
        let block = ledger.block();
        let funds = if coverage.is_far_behind() { Funds::default() } else { self.funds() };
        let mut tokens = TokenBalance {
            spendable: sum(funds.tokens.iter().map(|o| o.tokens)),
            ..Default::default()
        };
        tokens.total = sum(self.entries.values().map(|entry| entry.amount.0));
        for (outpoint, entry, coin) in joined(&self.entries, &self.graph.coins) {
            let part = if coin.is_none() && self.is_detached(outpoint) {
                &mut tokens.detached
            } else if self.is_offered(outpoint) {
                &mut tokens.offered
            } else if !is_mature(entry, block.height) {
                &mut tokens.maturing
            } else {
                continue;
            };
            part.0 += i128::from(entry.amount.0);
        }
        let searched = self.search.shared_block(ledger, coverage.seen).ok_or(Error::Unsynced)?;
        let (found, unknown) = (self.coin_at(searched.height), coverage.why_no_total());
        let mut coin = CoinBalance {
            block: searched,
            total: unknown.is_none().then_some(found),
            unknown,
            unheard_providers: self.search.unheard_providers(searched.height),
            spendable: sum(funds.coin.iter().map(|output| output.value)),
            pending: Units(0),
        };
        if searched != block && !coverage.is_far_behind() {
            coin.pending = Units(self.coin_at(block.height).0 - found.0);
        }
        for (txid, _) in
            self.graph.pending().iter().filter(|(_, known)| !self.graph.is_replaced(known))
        {
            let legs = self.legs(*txid, |_| true);
            tokens.pending.0 += legs.tokens.unwrap_or(0);
            coin.pending.0 += legs.coin.unwrap_or(0);
        }
        Ok(Balance { block, tokens, coin, outside_ring: self.outside_ring().count() as u32 })
    }

    /// Whether the output of one of the ledger's entries has been spent.
    pub(crate) fn is_detached(&self, outpoint: &OutPoint) -> bool {
        let at = self.entries_at.map_or(0, |block| block.height);
        let spent = self.graph.mined_spender(outpoint).and_then(|(_, known)| known.block);
        spent.is_some_and(|block| block.height <= at)
    }

    /// The confirmed base coin after the block at `height`. Later blocks are only partly known
    /// until they are searched, so their transactions are left out.
    fn coin_at(&self, height: u32) -> Units {
        let counts = |mined| mined <= height && self.search.covers(mined);
        let unspent = self.graph.coins.values().filter(|coin| counts(coin.height));
        let later = self.graph.placed_above(height).flat_map(|(_, contents)| &contents.txids);
        let spent_later = later.flat_map(|txid| self.graph.txs[txid].spends()).filter_map(|from| {
            self.own_key(&from)?;
            self.graph.txs.get(&from.txid)?.block.filter(|block| counts(block.height))?;
            Some(self.graph.output(&from)?.value.to_sat())
        });
        sum(unspent.map(|coin| coin.value).chain(spent_later))
    }

    pub(crate) fn funds(&self) -> Funds {
        let height = self.entries_at.map_or(0, |block| block.height);
        let pending = self.graph.pending();
        let reserved = self.reserved(&pending);
        let free = |outpoint: &OutPoint| {
            !reserved.contains(outpoint) && !self.activities.listed.contains_key(outpoint)
        };
        let mut funds = Funds::default();
        for (&outpoint, coin, entry) in
            joined(&self.graph.coins, &self.entries).filter(|(outpoint, ..)| free(outpoint))
        {
            let ripe = coin.height + if coin.coinbase { COINBASE_MATURITY_BLOCKS } else { 0 };
            let is_usable =
                entry.map_or(self.search.covers(coin.height), |it| is_mature(it, height));
            if ripe <= height && is_usable {
                funds.add(Spendable {
                    outpoint,
                    key: coin.key,
                    value: coin.value,
                    tokens: entry.map_or(0, |entry| entry.amount.0),
                    recovered: entry.is_some_and(|entry| entry.recovered.is_some()),
                    confirmed: true,
                });
            }
        }
        for (txid, known) in pending.into_iter().filter(|(txid, _)| self.can_build_on(*txid)) {
            let recovery = known.moved.as_ref().is_some_and(|moved| moved.is_recovery);
            for (vout, output) in (0..).zip(&known.tx.output) {
                let (outpoint, tokens) =
                    (OutPoint::new(txid, vout), known.created(vout).unwrap_or_default().0);
                let key = self.keys.owner(&output.script_pubkey);
                if let Some(key) = key.filter(|_| free(&outpoint) && !(recovery && tokens > 0))
                    && self.graph.mined_spender(&outpoint).is_none()
                {
                    let value = output.value.to_sat();
                    funds.add(Spendable {
                        outpoint,
                        key,
                        value,
                        tokens,
                        recovered: false,
                        confirmed: false,
                    });
                }
            }
        }
        funds
    }

    /// Outputs that a signature has promised to someone.
    fn reserved(&self, pending: &[(Txid, &Known)]) -> BTreeSet<OutPoint> {
        // A swap that providers refuse has mostly lost a race. Spending its coins again is safe: it
        // only makes sure of that.
        let holding = pending.iter().filter(|(txid, known)| {
            !self.outbox.rejected.contains_key(txid) || self.is_all_own(known)
        });
        holding.flat_map(|(_, known)| known.spends()).collect()
    }

    /// Whether a pending transaction is likely to be mined as it is, and full nodes would relay a child.
    fn can_build_on(&self, txid: Txid) -> bool {
        let family = self.unconfirmed_family(txid);
        (1..=MAX_ANCESTORS).contains(&family.len())
            && family.iter().all(|txid| {
                let known = &self.graph.txs[txid];
                let lost_parent = |from: OutPoint| {
                    self.graph.open.contains(&from.txid) && !family.contains(&from.txid)
                };
                !self.outbox.rejected.contains_key(txid)
                    && self.graph.rivals(known).next().is_none()
                    && !known.spends().any(lost_parent)
            })
    }
}

/// Each item of `left` with its match in `right`. One pass over both is far quicker than lookups.
fn joined<'a, L, R>(
    left: &'a BTreeMap<OutPoint, L>,
    right: &'a BTreeMap<OutPoint, R>,
) -> impl Iterator<Item = (&'a OutPoint, &'a L, Option<&'a R>)> {
    let mut right = right.iter().peekable();
    left.iter().map(move |(outpoint, value)| {
        while right.next_if(|(other, _)| *other < outpoint).is_some() {}
        (outpoint, value, right.next_if(|(other, _)| *other == outpoint).map(|(_, found)| found))
    })
}

/// Whether an entry would count as a token input in the block after `height`.
fn is_mature(entry: &Entry, height: u32) -> bool {
    entry.recovered.is_none_or(|recovered| recovered.get() + RECOVERY_BLOCKS <= height + 1)
}

fn sum(amounts: impl Iterator<Item = u64>) -> Units {
    Units(amounts.map(i128::from).sum())
}
