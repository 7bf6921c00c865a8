//! What an unmined transaction claims to pay the wallet. It is only read, and never becomes a fact.

use bitcoin::{OutPoint, Transaction, Txid};
use kestrel_chain::is_marked;
use kestrel_ledger::Payload;
use kestrel_messages::query::Answer;

use crate::api::{Deposit, Units, Unmined};
use crate::wallet::{Report, Wallet};

const WARNING: &str = "Unverified. Until a block has this transaction, its payer can replace it, and it may \
    name tokens that it does not have. Credit only what the history shows.";

impl Wallet {
    /// Sums up providers' answers about a transaction. One that shows other bytes counts as no answer.
    pub fn unmined(&self, txid: Txid, answers: &[Answer]) -> Unmined {
        let (mut answered, mut held_by, mut shown) = (0, 0, None);
        for answer in answers {
            let Answer::Unmined(raw) = answer else { continue };
            if let Some(raw) = raw.as_ref().filter(|raw| !raw.is_empty()) {
                let tx = bitcoin::consensus::deserialize::<Transaction>(raw).ok();
                let Some(tx) = tx.filter(|tx| tx.compute_txid() == txid) else { continue };
                shown = Some(tx);
            }
            answered += 1;
            held_by += usize::from(raw.is_some());
        }
        Unmined {
            txid,
            warning: WARNING.into(),
            answered,
            held_by,
            unverified: shown.map(|tx| self.report().claims_of(txid, &tx)),
            item: self.report().item_of_transaction(txid),
        }
    }
}

impl Report<'_> {
    /// An offer's item does not list its buyer's transaction, which may take several offers.
    fn item_of_transaction(&self, txid: Txid) -> Option<u64> {
        let known = self.graph.txs.get(&txid)?;
        let offer = || known.spends().find_map(|lot| self.activities.listed.get(&lot).copied());
        known.activity.or_else(offer)
    }

    /// Change is no payment, and would tell the balance to a token that may not see it.
    fn claims_of(&self, txid: Txid, tx: &Transaction) -> Vec<Deposit> {
        let payload =
            Payload::from_transaction(tx).ok().filter(|_| is_marked(txid, self.network.mark));
        let tokens = |vout| match &payload {
            Some(Payload::Transfer { remainder, .. }) if *remainder == vout => None,
            Some(Payload::Transfer { amounts, .. }) => {
                Some(amounts.iter().find(|(at, _)| *at == vout).map_or(0, |(_, it)| it.0).into())
            }
            _ => Some(Units(0)),
        };
        let spent = tx.input.iter().filter_map(|input| self.graph.output(&input.previous_output));
        let is_own = { spent }.any(|output| self.keys.owner(&output.script_pubkey).is_some());
        let claims = (0..).zip(&tx.output).filter_map(|(vout, output)| {
            let key = self.keys.owner(&output.script_pubkey).filter(|key| {
                key.branch.is_deposit() || !is_own && key.branch.address_kind().is_some()
            })?;
            Some(Deposit {
                address: self.address_of(key),
                label: self.labels.of_script(&output.script_pubkey),
                outpoint: OutPoint::new(txid, vout),
                tokens: tokens(vout),
                claimed_tokens: None,
                coin: output.value.to_sat().into(),
            })
        });
        claims.collect()
    }
}
