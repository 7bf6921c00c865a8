//! Taproot key branches. Watching needs only public keys, so a locked wallet still follows the chain.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use bitcoin::NetworkKind;
use bitcoin::bip32::{ChildNumber, DerivationPath, Xpriv, Xpub};
use bitcoin::key::{Keypair, TapTweak};
use bitcoin::secp256k1::{All, Secp256k1};
use bitcoin::{OutPoint, Script, ScriptBuf, Transaction, WitnessProgram, WitnessVersion};
use kestrel_ledger::{Entry, Owner, Tokens};
use serde::{Deserialize, Serialize};

use crate::limits::{GAP, LOOKAHEAD, TOKEN_ACCOUNT};
use crate::{Seed, Table};

pub(crate) static SECP: LazyLock<Secp256k1<All>> = LazyLock::new(Secp256k1::new);

/// Base coin lives in BIP86's first account, where any taproot wallet finds it. Tokens live in an
/// account where none looks, so that none detaches them by accident.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Branch {
    Coin,
    CoinChange,
    Token,
    TokenChange,
    /// Entries for which a standing offer has been signed. The branch alone says so after a restore.
    Offer,
}

impl Branch {
    pub const ALL: [Self; 5] =
        [Self::Coin, Self::CoinChange, Self::Token, Self::TokenChange, Self::Offer];

    pub fn is_coin(self) -> bool {
        matches!(self, Self::Coin | Self::CoinChange)
    }

    fn path(self, coin_type: u32) -> DerivationPath {
        let (account, chain) = match self {
            Self::Coin => (0, 0),
            Self::CoinChange => (0, 1),
            Self::Token => (TOKEN_ACCOUNT, 0),
            Self::TokenChange => (TOKEN_ACCOUNT, 1),
            Self::Offer => (TOKEN_ACCOUNT, 2),
        };
        let hardened = [86, coin_type, account].map(|index| ChildNumber::Hardened { index });
        hardened.into_iter().chain([ChildNumber::Normal { index: chain }]).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyId {
    pub branch: Branch,
    pub index: u32,
}

/// A tweaked taproot key: the 32 bytes of an output script.
pub(crate) type OutputKey = [u8; 32];

/// The private keys of the branches. It exists only while the wallet is unlocked.
pub struct Signer([Xpriv; 5]);

impl Signer {
    pub fn new(seed: &Seed, coin_type: u32) -> Self {
        let kind = if coin_type == 1 { NetworkKind::Test } else { NetworkKind::Main };
        let master = Xpriv::new_master(kind, seed.bytes().as_ref()).expect("odds of 2^-127");
        Self(Branch::ALL.map(|branch| {
            master.derive_priv(&SECP, &branch.path(coin_type)).expect("odds of 2^-127")
        }))
    }

    pub(crate) fn public(&self) -> [Xpub; 5] {
        self.0.each_ref().map(|branch| Xpub::from_priv(&SECP, branch))
    }

    pub(crate) fn keypair(&self, key: KeyId) -> Keypair {
        let child = [ChildNumber::Normal { index: key.index }];
        let private = self.0[key.branch as usize].derive_priv(&SECP, &child);
        private.expect("odds of 2^-127").to_keypair(&SECP).tap_tweak(&SECP, None).to_keypair()
    }
}

impl Drop for Signer {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|branch| branch.private_key.non_secure_erase());
    }
}

#[derive(Default)]
struct Keys {
    derived: Vec<OutputKey>,
    /// One past the highest index seen in a block.
    used: u32,
    /// One past the highest index handed out.
    issued: u32,
}

/// How many keys each branch had at some moment.
#[derive(Clone, Copy, Default)]
pub(crate) struct Extent([u32; 5]);

impl Extent {
    pub fn covers(self, key: KeyId) -> bool {
        key.index < self.0[key.branch as usize]
    }
}

/// Every script that the wallet knows as its own.
pub(crate) struct Keychain {
    public: [Xpub; 5],
    branches: [Keys; 5],
    /// In the order of their deriving.
    owners: Table<OutputKey, KeyId>,
    /// How many keys each branch has past its lookahead. They are looked for in the ledger and in
    /// transactions, but not in filters, where each would add false matches.
    pub far: u32,
}

impl Keychain {
    pub fn new(public: [Xpub; 5]) -> Self {
        Self { public, branches: Default::default(), owners: Table::default(), far: 0 }
    }

    pub fn owner(&self, script: &Script) -> Option<KeyId> {
        let key: &OutputKey = script.as_bytes().strip_prefix(&[0x51, 32])?.try_into().ok()?;
        self.owners.get(key).copied()
    }

    /// The amounts of those entries that are the wallet's.
    pub fn amounts<'a>(
        &self,
        entries: impl IntoIterator<Item = &'a (OutPoint, Entry)>,
    ) -> BTreeMap<OutPoint, Tokens> {
        let own = entries.into_iter().filter(|(_, it)| self.owner(it.owner.script()).is_some());
        own.map(|(outpoint, entry)| (*outpoint, entry.amount)).collect()
    }

    pub fn script(&self, key: KeyId) -> ScriptBuf {
        script(&self.branches[key.branch as usize].derived[key.index as usize])
    }

    /// The scripts to look for in filters.
    pub fn watched(&self) -> impl Iterator<Item = ScriptBuf> {
        let near = |keys: &Keys| keys.derived.len().saturating_sub(self.far as usize);
        self.branches.iter().flat_map(move |keys| &keys.derived[..near(keys)]).map(script)
    }

    pub fn extent(&self) -> Extent {
        Extent(self.branches.each_ref().map(|keys| keys.derived.len() as u32))
    }

    pub fn count(&self) -> usize {
        self.owners.len()
    }

    /// A key and the ledger's name for it, by its place among all in the order of their deriving.
    pub fn nth(&self, place: usize) -> Option<(KeyId, Owner)> {
        let (key, id) = self.owners.get_index(place)?;
        Some((*id, owner(&script(key))))
    }

    /// The key to hand out next. Once `GAP` unused keys are out, the last is handed out again: a
    /// restore stops looking after such a run, and would miss whatever lay past it.
    pub fn next(&self, branch: Branch) -> KeyId {
        let keys = &self.branches[branch as usize];
        KeyId { branch, index: keys.issued.max(keys.used).min(keys.used + GAP - 1) }
    }

    /// The newest key handed out if nothing has paid it yet, and otherwise the next.
    pub fn unpaid(&self, branch: Branch) -> KeyId {
        let keys = &self.branches[branch as usize];
        KeyId { branch, index: keys.issued.saturating_sub(1).max(keys.used) }
    }

    pub fn is_issued(&self, key: KeyId) -> bool {
        key.index < self.branches[key.branch as usize].issued
    }

    pub fn belongs_to(&self, signer: &Signer) -> bool {
        self.public == signer.public()
    }

    pub fn any_issued(&self) -> bool {
        self.branches.iter().any(|keys| keys.issued > 0)
    }

    /// None for a key that has not been derived.
    pub fn mark_issued(&mut self, key: KeyId) -> Option<()> {
        let keys = &mut self.branches[key.branch as usize];
        keys.derived.get(key.index as usize)?;
        keys.issued = keys.issued.max(key.index + 1);
        Some(())
    }

    pub fn mark_paid(&mut self, transaction: &Transaction) {
        for output in &transaction.output {
            if let Some(key) = self.owner(&output.script_pubkey) {
                self.mark_used(key);
            }
        }
    }

    /// Says whether that is news.
    pub fn mark_used(&mut self, key: KeyId) -> bool {
        let keys = &mut self.branches[key.branch as usize];
        let news = key.index >= keys.used;
        keys.used = keys.used.max(key.index + 1);
        news
    }

    /// Derives the keys that `branch` lacks for its lookahead. They are stored, because deriving
    /// them again would cost a large wallet seconds at every start.
    pub fn missing(&self, branch: Branch) -> Vec<OutputKey> {
        let keys = &self.branches[branch as usize];
        let derive = |index| {
            let child = self.public[branch as usize].ckd_pub(&SECP, ChildNumber::Normal { index });
            let internal = child.expect("odds of 2^-127").to_x_only_pub();
            internal.tap_tweak(&SECP, None).0.serialize()
        };
        (keys.derived.len() as u32..keys.used + LOOKAHEAD + self.far).map(derive).collect()
    }

    pub fn extend(&mut self, branch: Branch, more: &[OutputKey]) {
        let derived = &mut self.branches[branch as usize].derived;
        for &key in more {
            let id = KeyId { branch, index: derived.len() as u32 };
            self.owners.insert(key, id);
            derived.push(key);
        }
    }

    /// Output descriptors for the branches, with which other software can watch the wallet.
    pub fn descriptors(&self) -> Vec<String> {
        self.public.iter().map(crate::descriptor::taproot).collect()
    }
}

pub(crate) fn script(key: &OutputKey) -> ScriptBuf {
    let program = WitnessProgram::new(WitnessVersion::V1, key).expect("32 bytes");
    ScriptBuf::new_witness_program(&program)
}

/// One of the wallet's scripts, as the ledger names it.
pub(crate) fn owner(taproot: &ScriptBuf) -> Owner {
    Owner::from_script(taproot.as_bytes()).expect("taproot can hold tokens")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keychain() -> Keychain {
        let mut keychain = Keychain::new(Signer::new(&Seed::from_entropy([0; 16]), 0).public());
        for branch in Branch::ALL {
            keychain.extend(branch, &keychain.missing(branch));
        }
        keychain
    }

    #[test]
    fn coin_keys_are_those_of_bip86() {
        let script = |branch| keychain().script(KeyId { branch, index: 0 }).to_hex_string();
        let receive = "5120a60869f0dbcf1dc659c9cecbaf8050135ea9e8cdc487053f1dc6880949dc684c";
        let change = "5120882d74e5d0572d5a816cef0041a96b6c1de832f6f9676d9605c44d5e9a97d3dc";
        assert_eq!([script(Branch::Coin), script(Branch::CoinChange)], [receive, change]);
    }

    #[test]
    fn no_key_is_handed_out_past_the_gap() {
        let mut keychain = keychain();
        for _ in 0..3 * GAP {
            keychain.mark_issued(keychain.next(Branch::Token)).unwrap();
        }
        assert_eq!(keychain.next(Branch::Token).index, GAP - 1);
        keychain.mark_used(KeyId { branch: Branch::Token, index: 4 });
        assert_eq!(keychain.next(Branch::Token).index, GAP);
    }
}
