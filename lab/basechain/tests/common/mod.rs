#![allow(dead_code, reason = "each test file uses a part")]

use bitcoin::absolute::LockTime;
use bitcoin::key::{Keypair, Secp256k1, TapTweak};
use bitcoin::sighash::{Prevouts, SighashCache, TapSighashType};
use bitcoin::transaction::Version;
use bitcoin::{Amount, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Witness};
use kestrel_traffic::{History, Load, Payment};

pub const SMALL: Load = Load::new(3, 5);
pub const FUNDS: u64 = 1_000_000;

pub fn history(end_time: u32) -> History {
    History::new(1, 200, end_time).then(20, SMALL)
}

/// One taproot key.
pub struct Key(Keypair);

impl Key {
    pub fn new() -> Self {
        Self(Keypair::from_seckey_slice(&Secp256k1::new(), &[7; 32]).unwrap())
    }

    pub fn output(&self, sats: u64) -> TxOut {
        let script_pubkey =
            ScriptBuf::new_p2tr(&Secp256k1::new(), self.0.x_only_public_key().0, None);
        TxOut { value: Amount::from_sat(sats), script_pubkey }
    }

    pub fn funding(&self) -> [Payment; 1] {
        [Payment { script: self.output(0).script_pubkey, sats: FUNDS, tokens: 0 }]
    }

    /// Pays a coin of `sats` back to this key, after `edit` has had its way.
    pub fn spend_with(
        &self,
        coin: OutPoint,
        sats: u64,
        fee: u64,
        edit: impl FnOnce(&mut Transaction),
    ) -> Transaction {
        let input = TxIn {
            previous_output: coin,
            sequence: Sequence::ENABLE_RBF_NO_LOCKTIME,
            ..TxIn::default()
        };
        let mut tx = Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input: vec![input],
            output: vec![self.output(sats - fee)],
        };
        edit(&mut tx);
        let (secp, spent) = (Secp256k1::new(), [self.output(sats)]);
        let hash = SighashCache::new(&tx)
            .taproot_key_spend_signature_hash(0, &Prevouts::All(&spent), TapSighashType::Default)
            .unwrap();
        let key = self.0.tap_tweak(&secp, None).to_keypair();
        let signature = secp.sign_schnorr_no_aux_rand(&hash.into(), &key);
        tx.input[0].witness = Witness::from_slice(&[signature.serialize()]);
        tx
    }

    pub fn spend(&self, coin: OutPoint, sats: u64, fee: u64) -> Transaction {
        self.spend_with(coin, sats, fee, |_| ())
    }
}
