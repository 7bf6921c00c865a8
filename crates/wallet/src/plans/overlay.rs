//! The coins that an order's next transaction may spend, once its earlier ones have taken theirs and
//! left their change.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Transaction};

use crate::base::{Fee, MAX_CLUSTER, Result, spends, stated_amounts, tokens_at};
use crate::facts::{cluster, too_long_chain};
use crate::keys::Branch;
use crate::plans::{Funds, Purse, Spendable};

pub(crate) struct Overlay {
    funds: Funds,
    /// Its `key_coin` is the change of the last transaction, so that no chain holds one without the earlier.
    fee: Fee,
    spent: BTreeSet<OutPoint>,
    transactions: usize,
}

impl Overlay {
    pub fn new(funds: Funds, fee: Fee) -> Self {
        Self { funds, fee, spent: BTreeSet::new(), transactions: 0 }
    }

    /// What funds the next transaction. It refuses if the change would have to wait for a block.
    pub fn next(&self, purse: &Purse) -> Result<(Funds, Fee)> {
        let kin = cluster(purse.graph, self.spent.iter().map(|from| from.txid));
        match kin.len() + self.transactions <= MAX_CLUSTER {
            true => Ok((self.funds.clone(), self.fee)),
            false => Err(too_long_chain()),
        }
    }

    /// Takes a transaction that the wallet has planned, whose payload therefore names all of its tokens.
    pub fn apply(&mut self, purse: &Purse, tx: &Transaction) {
        self.transactions += 1;
        self.spent.extend(spends(tx));
        self.funds.retain(|output| !self.spent.contains(&output.outpoint));
        let amounts = stated_amounts(tx);
        let txid = tx.compute_txid();
        for (vout, output) in (0..).zip(&tx.output) {
            let Some(key) = purse.keys.owner(&output.script_pubkey) else { continue };
            let tokens = tokens_at(&amounts, vout).0;
            let (outpoint, value) = (OutPoint::new(txid, vout), output.value.to_sat());
            let change = Spendable::unconfirmed(outpoint, key, value, tokens);
            match key.branch {
                Branch::TokenChange => self.funds.tokens.push(change),
                Branch::CoinChange => {
                    self.funds.coin.push(change);
                    self.fee.key_coin = Some(outpoint);
                }
                _ => {}
            }
        }
    }
}
