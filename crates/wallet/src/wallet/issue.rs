//! A token's genesis transaction. No node can run before it is mined, so it is made from a bare
//! seed, which a wallet restores afterwards.

use bitcoin::{Amount, OutPoint, ScriptBuf, TapSighashType, Transaction, TxIn, Witness};
use kestrel_ledger::{Payload, Tokens, find_nonce};

use crate::base::{
    Error, FALLBACK_FEE_KVB, Fee, Network, Result, input, output, per_kvb, transaction,
};
use crate::keys::{Branch, KeyId, Seed, Signer, Unsigned};

const FUNDING: KeyId = KeyId { branch: Branch::Coin, index: 0 };
const CHANGE: KeyId = KeyId { branch: Branch::CoinChange, index: 0 };
const SUPPLY: KeyId = KeyId { branch: Branch::Token, index: 0 };
const SIGNATURE_BYTES: usize = 64;

/// The keys that pay for a genesis and receive its supply.
pub struct Issuer {
    signer: Signer,
    network: Network,
}

impl Issuer {
    /// The network's id and genesis height don't exist yet, and are not used.
    pub fn new(seed: &Seed, network: Network) -> Self {
        Self { signer: Signer::new(seed, network.coin_type), network }
    }

    /// Where the base coin for the fee is to be sent.
    pub fn funding_script(&self) -> ScriptBuf {
        self.signer.script(FUNDING)
    }

    pub fn funding_address(&self) -> String {
        self.network.coin_address(&self.funding_script())
    }

    /// Spends all `deposits` to the funding script. Output 0 gets the supply, and output 1 the change.
    pub fn issue(
        &self,
        deposits: &[(OutPoint, Amount)],
        supply: Tokens,
        per_vbyte: Option<f64>,
    ) -> Result<Transaction> {
        let rate = per_vbyte.map_or(Ok(FALLBACK_FEE_KVB), per_kvb)?;
        let witness = Witness::from_slice(&[[0; SIGNATURE_BYTES]]);
        let sized = |(from, _): &(_, _)| TxIn { witness: witness.clone(), ..input(*from) };
        let dust = self.network.dust;
        let outputs = vec![
            output(dust, self.signer.script(SUPPLY)),
            output(dust, self.signer.script(CHANGE)),
            output(0, Payload::Issue { amounts: vec![(0, supply)] }.script(0)),
        ];
        let mut tx = transaction(deposits.iter().map(sized).collect(), outputs);
        let needed = 2 * dust + Fee::at(rate).of(tx.vsize() as u64);
        let held: u64 = deposits.iter().map(|(_, value)| value.to_sat()).sum();
        let spare = held.checked_sub(needed).ok_or_else(|| {
            let address = self.funding_address();
            Error::BadRequest(format!(
                "the issue needs {needed} satoshis and has {held}; send more to {address}"
            ))
        })?;
        tx.output[1].value += Amount::from_sat(spare);
        find_nonce(&mut tx, self.network.mark)
            .map_err(|cause| Error::BadRequest(cause.to_string()))?;

        let spent = deposits.iter().map(|(_, value)| output(value.to_sat(), self.funding_script()));
        let (prevouts, sighash) = (&Vec::from_iter(spent), TapSighashType::Default);
        let inputs = (0..deposits.len()).map(|index| (index, FUNDING)).collect();
        Unsigned { tx: &tx, prevouts, inputs, sighash }.signed_by(&self.signer)
    }
}
