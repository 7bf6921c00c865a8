//! The only code that touches private keys. The rest of the wallet asks for signatures through [`Sign`].

use bitcoin::bip32::{ChildNumber, Fingerprint, Xpriv, Xpub};
use bitcoin::key::{Keypair, TapTweak};
use bitcoin::secp256k1::ecdh::SharedSecret;
use bitcoin::secp256k1::{Message, PublicKey, schnorr};
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{ScriptBuf, TapSighashType, Transaction, TxOut, Witness, taproot};

use crate::base::{Error, Result, SECP};
use crate::keys::{Branch, KeyId, Seed, network_kind, script};

/// Whatever holds the wallet's private keys.
pub(crate) trait Sign {
    /// A key-path signature for each of the request's inputs, in order.
    fn sign_inputs(&self, request: &Unsigned) -> Result<Vec<taproot::Signature>>;

    /// Signs the digest of a voucher or a bond, which can spend nothing.
    fn sign_message(&self, key: KeyId, digest: &Message) -> Result<schnorr::Signature>;
}

/// A whole transaction, so that a signer can show its owner what it signs.
pub(crate) struct Unsigned<'a> {
    pub tx: &'a Transaction,
    /// The output that each input of the transaction spends.
    pub prevouts: &'a [TxOut],
    /// The inputs to sign, by their index.
    pub inputs: Vec<(usize, KeyId)>,
    pub sighash: TapSighashType,
}

impl Unsigned<'_> {
    fn typed(&self, signature: schnorr::Signature) -> taproot::Signature {
        taproot::Signature { signature, sighash_type: self.sighash }
    }

    /// The transaction with a witness on each of the inputs.
    pub fn signed_by(&self, signer: &dyn Sign) -> Result<Transaction> {
        let mut signed = self.tx.clone();
        for (&(index, _), signature) in self.inputs.iter().zip(signer.sign_inputs(self)?) {
            signed.input[index].witness = Witness::p2tr_key_spend(&signature);
        }
        Ok(signed)
    }
}

/// The private keys of the branches. It exists only while the wallet is unlocked.
pub struct Signer {
    branches: [Xpriv; 7],
    accounts: [Xpub; 2],
    /// Of the master key.
    pub(crate) fingerprint: Fingerprint,
    pub(crate) has_extension: bool,
}

impl Signer {
    pub fn new(seed: &Seed, coin_type: u32) -> Self {
        let kind = network_kind(coin_type);
        let master = Xpriv::new_master(kind, seed.bytes().as_ref()).expect("odds of 2^-127");
        let branches = Branch::all().map(|branch| {
            master.derive_priv(&SECP, &branch.path(coin_type)).expect("odds of 2^-127")
        });
        let accounts = [Branch::Coin, Branch::Token].map(|branch| {
            let account = master.derive_priv(&SECP, &&branch.path(coin_type)[..3]);
            Xpub::from_priv(&SECP, &account.expect("odds of 2^-127"))
        });
        Self {
            branches,
            accounts,
            fingerprint: master.fingerprint(&SECP),
            has_extension: seed.has_extension(),
        }
    }

    pub(crate) fn public(&self) -> [Xpub; 5] {
        Branch::RINGS.map(|branch| Xpub::from_priv(&SECP, &self.branches[branch as usize]))
    }

    pub(crate) fn public_keys(&self) -> crate::keys::PublicKeys {
        let (accounts, master) = (Some(self.accounts), Some(self.fingerprint));
        crate::keys::PublicKeys { branches: self.public(), accounts, master, deposits: 0 }
    }

    pub(crate) fn script(&self, key: KeyId) -> ScriptBuf {
        script(&self.keypair(key).x_only_public_key().0.serialize())
    }

    /// The secret that the holder of `other` shares with the branch's own key.
    pub(crate) fn agree(&self, branch: Branch, other: &PublicKey) -> SharedSecret {
        SharedSecret::new(other, &self.branches[branch as usize].private_key)
    }

    fn keypair(&self, key: KeyId) -> Keypair {
        let child = [ChildNumber::Normal { index: key.index }];
        let private = self.branches[key.branch as usize].derive_priv(&SECP, &child);
        private.expect("odds of 2^-127").to_keypair(&SECP).tap_tweak(&SECP, None).to_keypair()
    }
}

impl Drop for Signer {
    fn drop(&mut self) {
        self.branches.iter_mut().for_each(|branch| branch.private_key.non_secure_erase());
    }
}

impl Sign for Signer {
    fn sign_inputs(&self, request: &Unsigned) -> Result<Vec<taproot::Signature>> {
        let (mut hasher, prevouts) =
            (SighashCache::new(request.tx), Prevouts::All(request.prevouts));
        let sign = |&(index, key): &(usize, KeyId)| {
            let digest = hasher.taproot_key_spend_signature_hash(index, &prevouts, request.sighash);
            Ok(request
                .typed(self.sign_message(key, &digest.map_err(Error::unsafe_because)?.into())?))
        };
        request.inputs.iter().map(sign).collect()
    }

    fn sign_message(&self, key: KeyId, digest: &Message) -> Result<schnorr::Signature> {
        Ok(SECP.sign_schnorr_no_aux_rand(digest, &self.keypair(key)))
    }
}
