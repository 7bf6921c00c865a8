//! The standing offers of sellers who are away, from which `purchase` steps buy.

use std::time::Duration;

use anyhow::Result;
use bitcoin::bip32::{ChildNumber, Xpriv, Xpub};
use bitcoin::hashes::Hash as _;
use bitcoin::key::{Keypair, Secp256k1, TapTweak};
use bitcoin::{Amount, NetworkKind, OutPoint, ScriptBuf, TxOut, Txid};
use kestrel_ledger::Tokens;
use kestrel_market::api::{Order, Traded};
use kestrel_scenario::{Hash, Purchase};
use kestrel_traffic::Payment;
use kestrel_wallet::{Network, Offer};

const TOKENS: u64 = 100;
const CARRIER_SATS: u64 = 546;
/// Each offer is a step dearer than the one before, so 10,000 of them span a tenth of the price.
const FIRST_PRICE_SATS: u64 = 1_000_000;
const STEP_SATS: u64 = 10;
const LIMIT_SATS: u64 = 5 * FIRST_PRICE_SATS;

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
        let (output, price) =
            (TxOut { value, script_pubkey }, FIRST_PRICE_SATS + nth as u64 * STEP_SATS);
        Offer::new(network, (outpoint, &output), Tokens(TOKENS), price, &self.script)
            .signed(network, &self.key)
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

/// The swap that the order of a `purchase` step has signed.
pub fn purchase(traded: &Traded) -> Option<Purchase> {
    let fill = traded.fills.first()?;
    let txid = Hash(fill.item.as_ref()?.txid?.to_byte_array());
    Some(Purchase { txid, row: Hash(blake3::hash(fill.row.as_ref()?.as_bytes()).into()) })
}
