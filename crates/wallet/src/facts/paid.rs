//! Whom one of the wallet's payments pays, read from its outputs.

use bitcoin::{Transaction, TxOut, Txid};
use kestrel_ledger::{Owner, Payload};

use crate::api::{Payee, Units};
use crate::base::{Destination, stated_tokens};
use crate::facts::Facts;

impl Facts<'_> {
    /// The outputs that leave the wallet, each with the tokens that are counted out to it.
    fn paid_out<'a>(&self, tx: &'a Transaction) -> impl Iterator<Item = (&'a TxOut, Option<u64>)> {
        let payload = Payload::from_transaction(tx).ok();
        let others = tx.output.iter().zip(0..).filter(|(to, _)| {
            !to.script_pubkey.is_op_return() && self.keys.owner(&to.script_pubkey).is_none()
        });
        others.map(move |(to, vout)| (to, payload.as_ref().and_then(|it| stated_tokens(it, vout))))
    }

    /// The base coin that a payment puts on the outputs that take tokens to others.
    pub fn carriers_in(&self, tx: &Transaction) -> Units {
        let carriers = self.paid_out(tx).filter(|(_, tokens)| tokens.is_some());
        Units(carriers.map(|(to, _)| i128::from(to.value.to_sat())).sum())
    }

    /// The same for an order that will pay these addresses.
    pub fn carriers_for(&self, addresses: &[&str]) -> Units {
        let carriers = addresses.iter().filter_map(|to| match self.network.destination(to) {
            Ok(Destination::Tokens(owner)) if self.keys.owner(owner.script()).is_none() => {
                Some(i128::from(self.network.carrier_for(&owner).value.to_sat()))
            }
            _ => None,
        });
        Units(carriers.sum())
    }

    /// The payees of a payment that was not ordered in this copy of the wallet. None unless its
    /// outputs account for all of `tokens`, its token leg: other software may pay a remainder, or
    /// make a void transfer.
    pub fn payees_on_chain(&self, txid: Txid, tokens: Option<i128>) -> Option<Vec<Payee>> {
        let known = Some(&self.graph.txs[&txid]).filter(|known| self.is_all_own(known))?;
        let stated = self.paid_out(&known.tx).filter_map(|(_, tokens)| tokens).map(i128::from);
        let payee = |(to, tokens): (&TxOut, Option<u64>)| {
            let script = &to.script_pubkey;
            let address = match tokens {
                Some(_) => Owner::from_script(script.as_bytes())?.to_string(),
                None => self.network.address_of(script)?,
            };
            Some(Payee { to: address, amount: tokens.unwrap_or(to.value.to_sat()).into() })
        };
        (stated.sum::<i128>() == -tokens?).then(|| self.paid_out(&known.tx).map(payee).collect())?
    }
}
