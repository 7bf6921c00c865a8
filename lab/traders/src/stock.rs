//! The standing offers of sellers who are away, from which `purchase` steps buy.

use std::time::Duration;

use anyhow::Result;
use bitcoin::bip32::{ChildNumber, Xpriv, Xpub};
use bitcoin::hashes::Hash as _;
use bitcoin::key::{Keypair, Secp256k1, TapTweak};
use bitcoin::{Amount, NetworkKind, OutPoint, ScriptBuf, Transaction, TxOut, Txid};
use kestrel_ledger::Tokens;
use kestrel_market::api::{Order, Traded};
use kestrel_scenario::{Hash, Purchase, Seen};
use kestrel_traffic::Payment;
use kestrel_wallet::{Network, Offer};

const TOKENS: u64 = Purchase::TOKENS;
const CARRIER_SATS: u64 = 546;
const LIMIT_SATS: u64 = Purchase::LIMIT_SATS;

/// This many outputs make a standard transaction, and so many of those nearly fill a block.
const PAYMENTS_PER_TRANSACTION: usize = 250;
const PAYMENTS_PER_BLOCK: usize = 72 * PAYMENTS_PER_TRANSACTION;

/// One key holds every lot.
pub struct Stock {
    chain: Xpub,
    key: Keypair,
    script: ScriptBuf,
}

impl Stock {
    /// What a buyer needs for one purchase.
    pub const BUYER_SATS: u64 = 2 * LIMIT_SATS;

    /// A run goes on for this long after the last purchase is signed, so that it can reach the miners.
    pub const DELIVERY: Duration = Duration::from_secs(3);

    pub fn new(seed: u64) -> Self {
        let secret = blake3::derive_key("kestrel lab stock", &seed.to_le_bytes());
        let secp = Secp256k1::new();
        let chain = Xpriv::new_master(NetworkKind::Test, &secret).expect("odds of 2^-127");
        let first = chain.derive_priv(&secp, &[ChildNumber::Normal { index: 0 }]);
        let key = first.expect("odds of 2^-127").to_keypair(&secp);
        Self {
            chain: Xpub::from_priv(&secp, &chain),
            script: ScriptBuf::new_p2tr(&secp, key.x_only_public_key().0, None),
            key: key.tap_tweak(&secp, None).to_keypair(),
        }
    }

    pub fn descriptor(&self) -> String {
        format!("tr({}/*)", self.chain)
    }

    /// What the faucet must pay for each lot.
    pub fn lot(&self) -> Payment {
        Payment { script: self.script.clone(), sats: CARRIER_SATS, tokens: TOKENS }
    }

    /// The offer of the lot at `outpoint`, which is the `nth` to be listed.
    pub fn offer(&self, network: &Network, nth: usize, outpoint: OutPoint) -> Offer {
        let (value, script_pubkey) = (Amount::from_sat(CARRIER_SATS), self.script.clone());
        let (output, price) = (TxOut { value, script_pubkey }, Purchase::price_of_lot(nth));
        Offer::new(network, (outpoint, &output), Tokens(TOKENS), price, &self.script)
            .signed(network, &self.key)
    }

    /// The record of a transaction of a step's wallet, by what it pays the sellers.
    pub fn sent(&self, step: usize, tx: &Transaction) -> Seen {
        let payouts = tx.output.iter().filter(|output| output.script_pubkey == self.script);
        let prices = Vec::from_iter(payouts.map(|payout| payout.value.to_sat() - CARRIER_SATS));
        let spends =
            Vec::from_iter(tx.input.iter().map(|it| hash(&it.previous_output.to_string())));
        let (txid, tokens) =
            (Hash(tx.compute_txid().to_byte_array()), TOKENS * prices.len() as u64);
        let swap = Purchase { txid, row: spends[0], tokens, price: prices.iter().sum() };
        Seen::PurchaseSent { step, swap, spends }
    }

    /// A purchase of one lot from the best rows.
    pub fn order() -> Order {
        Order { tokens: TOKENS.into(), limit: Some(LIMIT_SATS.into()), ..Order::default() }
    }
}

/// Makes many payments in few blocks. `block` must have the faucet make one transaction of each
/// batch, and mine them. It returns each payment's output, with the number of its block from 0.
pub fn pay_out(
    payments: &[Payment],
    mut block: impl FnMut(Vec<&[Payment]>) -> Result<Vec<Txid>>,
) -> Result<Vec<(OutPoint, u32)>> {
    let mut outputs = Vec::new();
    for (number, payments) in (0..).zip(payments.chunks(PAYMENTS_PER_BLOCK)) {
        let batches = payments.chunks(PAYMENTS_PER_TRANSACTION);
        for (batch, txid) in batches.clone().zip(block(batches.collect())?) {
            outputs.extend((0..batch.len() as u32).map(|vout| (OutPoint { txid, vout }, number)));
        }
    }
    Ok(outputs)
}

fn hash(row: &str) -> Hash {
    Hash(blake3::hash(row.as_bytes()).into())
}

/// The record of how the order of a `purchase` step has ended.
pub fn purchased(step: usize, result: Result<&Traded, String>) -> Seen {
    let swap = result.as_ref().ok().and_then(|traded| {
        let fill = traded.fills.last()?;
        Some(Purchase {
            txid: Hash(fill.item.as_ref()?.txid?.to_byte_array()),
            row: hash(fill.row.as_ref()?),
            tokens: traded.tokens.0.try_into().ok()?,
            price: traded.price?.0.try_into().ok()?,
        })
    });
    let remark = result.map_or_else(|error| error, |traded| traded.skipped.join("; "));
    Seen::Purchased { step, swap, remark }
}
