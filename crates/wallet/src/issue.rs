//! A token's genesis transaction. No node can run before it is mined, so it is made from a bare
//! seed, which a wallet restores afterwards.

use bitcoin::absolute::LockTime;
use bitcoin::key::TweakedPublicKey;
use bitcoin::sighash::{Prevouts, SighashCache, TapSighashType};
use bitcoin::transaction::Version;
use bitcoin::{Amount, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Witness};
use kestrel_ledger::{Payload, Tokens, find_nonce};

use crate::keys::{Branch, KeyId, SECP};
use crate::limits::FALLBACK_FEE_KVB;
use crate::order::fee_rate;
use crate::{Error, Network, Seed, Signer};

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
        self.script(FUNDING)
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
    ) -> Result<Transaction, Error> {
        let rate = per_vbyte.map_or(Ok(FALLBACK_FEE_KVB), fee_rate)?;
        let pay = |script_pubkey, sats| TxOut { value: Amount::from_sat(sats), script_pubkey };
        let input = |&(previous_output, _): &(OutPoint, Amount)| TxIn {
            previous_output,
            sequence: Sequence::ENABLE_RBF_NO_LOCKTIME,
            witness: Witness::from_slice(&[[0; SIGNATURE_BYTES]]),
            ..TxIn::default()
        };
        let dust = self.network.dust;
        let mut tx = Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input: deposits.iter().map(input).collect(),
            output: vec![
                pay(self.script(SUPPLY), dust),
                pay(self.script(CHANGE), dust),
                pay(Payload::Issue { amounts: vec![(0, supply)] }.script(0), 0),
            ],
        };
        let needed = 2 * dust + (tx.vsize() as u64 * rate).div_ceil(1000);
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

        let spent: Vec<_> =
            deposits.iter().map(|(_, value)| pay(self.funding_script(), value.to_sat())).collect();
        let (keypair, mut cache) = (self.signer.keypair(FUNDING), SighashCache::new(&mut tx));
        for index in 0..spent.len() {
            let hash = cache
                .taproot_key_spend_signature_hash(
                    index,
                    &Prevouts::All(&spent),
                    TapSighashType::Default,
                )
                .expect("each input has its spent output");
            let signature = SECP.sign_schnorr_no_aux_rand(&hash.into(), &keypair).serialize();
            *cache.witness_mut(index).expect("it is an input") = Witness::from_slice(&[signature]);
        }
        Ok(tx)
    }

    fn script(&self, key: KeyId) -> ScriptBuf {
        let (tweaked, _) = self.signer.keypair(key).x_only_public_key();
        ScriptBuf::new_p2tr_tweaked(TweakedPublicKey::dangerous_assume_tweaked(tweaked))
    }
}
