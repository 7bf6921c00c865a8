//! Taproot key branches. Watching needs only public keys, so a locked wallet still follows the chain.
//!
//! Each branch hands out a fixed ring of keys, which every copy of a wallet knows whole. The first
//! release and other software may go on past the ring, so a wallet that has been paid there, or that
//! can't tell, also knows *far keys*. What it finds on those is [uncounted](crate::plans::migrate).
//!
//! A desk also has two chains of [deposit keys](crate::keys::deposits), which are no rings.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use bitcoin::bip32::{ChildNumber, DerivationPath, Fingerprint, KeySource, Xpub};
use bitcoin::{NetworkKind, OutPoint, Script, ScriptBuf, Transaction};
use kestrel_ledger::{Entry, Owner, Tokens};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::api::AddressKind;
use crate::base::{Derivation, GAP, LOOKAHEAD, SECP, TOKEN_ACCOUNT, Table};
use crate::keys::{Deriver, Ring, Signer};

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
    TokenDeposit,
    CoinDeposit,
}

impl Branch {
    pub const RINGS: [Self; 5] =
        [Self::Coin, Self::CoinChange, Self::Token, Self::TokenChange, Self::Offer];
    pub const DEPOSITS: [Self; 2] = [Self::TokenDeposit, Self::CoinDeposit];

    pub(crate) fn all() -> [Self; 7] {
        std::array::from_fn(|at| *Self::RINGS.get(at).unwrap_or_else(|| &Self::DEPOSITS[at - 5]))
    }

    pub fn is_coin(self) -> bool {
        matches!(self, Self::Coin | Self::CoinChange | Self::CoinDeposit)
    }

    pub fn is_deposit(self) -> bool {
        Self::DEPOSITS.contains(&self)
    }

    /// None unless payers are given its addresses.
    pub(crate) fn address_kind(self) -> Option<AddressKind> {
        match self {
            Self::Coin | Self::CoinDeposit => Some(AddressKind::Coin),
            Self::Token | Self::TokenDeposit => Some(AddressKind::Token),
            _ => None,
        }
    }

    /// Other BIP86 wallets stop looking after [`GAP`] unpaid keys. Where none looks and no stranger pays,
    /// a copy only has to tell which keys of a `ring` lie ahead.
    fn gap(self, ring: u32) -> u32 {
        if matches!(self, Self::TokenChange | Self::Offer) { GAP.max(ring / 2) } else { GAP }
    }

    pub(crate) fn path(self, coin_type: u32) -> DerivationPath {
        let (account, chain) = match self {
            Self::Coin => (0, 0),
            Self::CoinChange => (0, 1),
            Self::Token => (TOKEN_ACCOUNT, 0),
            Self::TokenChange => (TOKEN_ACCOUNT, 1),
            Self::Offer => (TOKEN_ACCOUNT, 2),
            Self::TokenDeposit => (TOKEN_ACCOUNT, 3),
            Self::CoinDeposit => (TOKEN_ACCOUNT, 4),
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

struct Keys {
    derived: Arc<Vec<OutputKey>>,
    ring: Ring,
    /// One past the highest index that is known to have been paid or handed out.
    top: u32,
}

/// The public keys that one copy of a wallet has derived, so that the next copy need not.
#[derive(Clone)]
pub struct DerivedKeys {
    public: [Xpub; 5],
    branches: [Arc<Vec<OutputKey>>; 7],
}

/// How many keys each branch had at some moment.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Extent([u32; 7]);

impl Extent {
    pub fn covers(self, key: KeyId) -> bool {
        key.index < self.0[key.branch as usize]
    }
}

/// Every script that the wallet knows as its own.
pub(crate) struct Keychain {
    public: [Xpub; 5],
    /// Of the master key. A converted wallet lacks it until it is unlocked.
    pub fingerprint: Option<Fingerprint>,
    /// So does a wallet of release 0.5.0 or earlier with these.
    pub accounts: Option<[Xpub; 2]>,
    branches: [Keys; 7],
    /// What a payment to each deposit key has in the index, in order. They are too many to work out for each search.
    pub deposit_scripts: Arc<[kestrel_index::Fingerprint]>,
    owners: Arc<Table<OutputKey, KeyId>>,
    /// How many far keys each branch has, if it has any. They are looked for in the ledger and in
    /// transactions, but not in the index, where each would add false matches.
    far: u32,
    derivation: Derivation,
    /// The seed may have been used past the ring before this wallet followed it.
    has_unknown_past: bool,
    /// The first release made this wallet, and searched only a lookahead past the last key paid.
    pub is_ring_unsearched: bool,
    pub has_looked_further: bool,
    /// The keys that were watched when an entry outside the rings last made the search start again.
    pub searched_anew_for: Extent,
    last_searched: Arc<Mutex<Searched>>,
}

/// The sorted fingerprints of the keys of an extent. The search reads them several times for each block.
#[derive(Default)]
struct Searched {
    extent: Extent,
    fingerprints: Arc<[kestrel_index::Fingerprint]>,
}

impl Keychain {
    pub fn new(public: [Xpub; 5], ring: u32, far: u32, derivation: Derivation) -> Self {
        let keys = |branch: Branch| Keys {
            derived: Arc::default(),
            ring: Ring::new(ring, branch.gap(ring)),
            top: 0,
        };
        Self {
            public,
            fingerprint: None,
            accounts: None,
            branches: Branch::all().map(keys),
            deposit_scripts: Arc::default(),
            owners: Arc::default(),
            far,
            derivation,
            has_unknown_past: false,
            is_ring_unsearched: false,
            has_looked_further: false,
            searched_anew_for: Extent::default(),
            last_searched: Arc::default(),
        }
    }

    pub fn keep_far_keys(&mut self) {
        self.has_unknown_past = true;
    }

    fn has_far_keys(&self) -> bool {
        self.has_unknown_past || self.has_left_ring()
    }

    pub fn ring(&self, branch: Branch) -> &Ring {
        &self.branches[branch as usize].ring
    }

    /// One past the highest index that is known to have been used.
    pub fn top(&self, branch: Branch) -> u32 {
        self.branches[branch as usize].top
    }

    /// How many keys past the highest paid one every copy watches.
    pub fn lookahead(&self) -> u32 {
        LOOKAHEAD.min(self.ring(Branch::Coin).size())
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

    pub fn is_in_ring(&self, key: KeyId) -> bool {
        !key.branch.is_deposit() && key.index < self.branches[key.branch as usize].ring.size()
    }

    /// Whether a key lies past its ring. Any other is searched for in every block.
    pub fn is_far(&self, key: KeyId) -> bool {
        !key.branch.is_deposit() && !self.is_in_ring(key)
    }

    /// How many keys each deposit chain has.
    pub fn deposit_count(&self) -> u32 {
        self.branches[Branch::CoinDeposit as usize].derived.len() as u32
    }

    fn rings(&self) -> &[Keys] {
        &self.branches[..Branch::RINGS.len()]
    }

    /// Whether a far key is known to have been used.
    pub fn has_left_ring(&self) -> bool {
        self.rings().iter().any(|keys| keys.top > keys.ring.size())
    }

    fn watched_in(&self, keys: &Keys) -> u32 {
        let (size, lookahead) = (keys.ring.size(), self.lookahead());
        // Each step costs a search a round trip, so the ring's last keys share one.
        if keys.top + lookahead <= size { size } else { keys.top.max(size) + lookahead }
    }

    /// How many keys of each branch are looked for in a search.
    pub fn watched_extent(&self) -> Extent {
        Extent(Branch::all().map(|branch| match branch.is_deposit() {
            true => self.deposit_count(),
            false => self.watched_in(&self.branches[branch as usize]),
        }))
    }

    /// The keys to search for beside the deposit keys, as sorted fingerprints. All far keys cost providers twenty times what the rings do, so only a
    /// rescan asks for them, and only once the owner has had the wallet look further.
    pub fn searched(&self, is_rescanning: bool) -> Arc<[kestrel_index::Fingerprint]> {
        let is_wide = is_rescanning && self.has_looked_further;
        let mut extent = Extent::default();
        for (count, keys) in extent.0.iter_mut().zip(self.rings()) {
            let most = if is_wide { u32::MAX } else { self.watched_in(keys) };
            *count = most.min(keys.derived.len() as u32);
        }
        let mut last = self.last_searched.lock().unwrap_or_else(PoisonError::into_inner);
        if last.extent != extent {
            let counted = self.branches.iter().zip(extent.0);
            let keys = counted.flat_map(|(keys, count)| &keys.derived[..count as usize]);
            let mut fingerprints = Vec::from_iter(keys.map(kestrel_index::Fingerprint::script));
            fingerprints.sort_unstable();
            fingerprints.dedup();
            *last = Searched { extent, fingerprints: fingerprints.into() };
        }
        last.fingerprints.clone()
    }

    /// Whether some keys that are to be watched have not even been derived.
    pub fn lacks_watched_keys(&self) -> bool {
        self.rings().iter().any(|keys| keys.derived.len() < self.watched_in(keys) as usize)
    }

    pub fn extent(&self) -> Extent {
        Extent(self.branches.each_ref().map(|keys| keys.derived.len() as u32))
    }

    /// Every key, as the ledger names it.
    pub fn owners(&self) -> impl Iterator<Item = (KeyId, Owner)> {
        self.owners.iter().map(|(key, id)| (*id, owner(Script::from_bytes(&script_bytes(key)))))
    }

    /// The keys that a transaction pays.
    pub fn paid_by<'a>(&'a self, tx: &'a Transaction) -> impl Iterator<Item = KeyId> + use<'a> {
        tx.output.iter().filter_map(|output| self.owner(&output.script_pubkey))
    }

    /// The key to hand out next.
    pub fn next(&self, branch: Branch) -> KeyId {
        KeyId { branch, index: self.ring(branch).next() }
    }

    /// A ring as it will be once the keys of these scripts have been handed out.
    pub fn ring_after(&self, branch: Branch, paid: impl Iterator<Item = ScriptBuf>) -> Ring {
        let mut ring = self.ring(branch).clone();
        let keys = paid.filter_map(|script| self.owner(&script));
        keys.filter(|key| key.branch == branch).for_each(|key| ring.mark_issued(key.index));
        ring
    }

    /// Keeps these scripts' keys from every new transaction, in place of those that were kept before.
    pub fn lend<'a>(&mut self, scripts: impl Iterator<Item = &'a ScriptBuf>) {
        let keys = Vec::from_iter(scripts.filter_map(|script| self.owner(script)));
        for branch in Branch::RINGS {
            let own = keys.iter().filter(|key| key.branch == branch).map(|key| key.index);
            self.branches[branch as usize].ring.lend(own.collect());
        }
    }

    pub fn is_issued(&self, key: KeyId) -> bool {
        self.branches[key.branch as usize].ring.is_issued(key.index)
    }

    pub fn belongs_to(&self, signer: &Signer) -> bool {
        self.public == signer.public()
    }

    /// None for a key that has not been derived.
    pub fn mark_issued(&mut self, key: KeyId) -> Option<()> {
        let keys = &mut self.branches[key.branch as usize];
        keys.derived.get(key.index as usize)?;
        keys.ring.mark_issued(key.index);
        keys.top = keys.top.max(key.index + 1);
        Some(())
    }

    /// Notes a transaction that has just been found in a block. One from before the genesis may be
    /// found after any later one, and so is not `in_order`.
    pub fn mark_paid(&mut self, transaction: &Transaction, in_order: bool) {
        for key in self.paid_by(transaction).collect::<SmallVec<[_; 4]>>() {
            if in_order {
                self.branches[key.branch as usize].ring.mark_paid(key.index);
            }
            self.mark_used(key);
        }
    }

    /// Has the keys past those that a transaction pays watched, even if no block is known to hold it.
    pub fn reach_past(&mut self, transaction: &Transaction) {
        for key in self.paid_by(transaction).collect::<SmallVec<[_; 4]>>() {
            let top = &mut self.branches[key.branch as usize].top;
            *top = (key.index + 1).max(*top);
        }
    }

    /// Notes that a key was paid at some time. Doing so again changes nothing.
    pub fn mark_used(&mut self, key: KeyId) {
        let keys = &mut self.branches[key.branch as usize];
        keys.ring.mark_paid_once(key.index);
        keys.top = keys.top.max(key.index + 1);
    }

    /// Derives the keys that `branch` lacks, a ring's worth at a time. They are stored, because
    /// deriving them again would delay every start.
    pub fn missing(&self, branch: Branch) -> Vec<OutputKey> {
        let keys = &self.branches[branch as usize];
        let (size, watched) = (keys.ring.size(), self.watched_in(keys));
        let wanted = if branch.is_deposit() {
            0
        } else if self.has_far_keys() {
            (watched + self.far).next_multiple_of(size)
        } else if keys.derived.len() < watched as usize {
            size + self.lookahead()
        } else {
            0
        };
        self.further(branch, wanted.saturating_sub(keys.derived.len() as u32))
    }

    /// Derives the `count` keys after those that a ring has.
    pub fn further(&self, branch: Branch, count: u32) -> Vec<OutputKey> {
        let Some(chain) = self.public.get(branch as usize) else { return Vec::new() };
        let first = self.branches[branch as usize].derived.len() as u32;
        let deriver = Deriver::for_keys(count as usize);
        self.derivation.0(first..first + count, &|index| deriver.output_key(chain, index))
    }

    /// None for a deposit chain of a wallet that lacks its accounts' keys.
    pub fn chain(&self, branch: Branch) -> Option<Xpub> {
        let deposits = || Some(child(&self.accounts?[1], branch.path(0)[3].into()));
        self.public.get(branch as usize).copied().or_else(deposits)
    }

    pub fn derived(&self) -> DerivedKeys {
        let branches = self.branches.each_ref().map(|keys| keys.derived.clone());
        DerivedKeys { public: self.public, branches }
    }

    /// Those of `earlier` that follow the keys of `branch`. There are none if they are another seed's.
    pub fn lacking(&self, branch: Branch, earlier: &DerivedKeys) -> Vec<OutputKey> {
        let own = self.branches[branch as usize].derived.len();
        let more = earlier.branches[branch as usize].get(own..);
        more.filter(|_| earlier.public == self.public).unwrap_or_default().to_vec()
    }

    /// A key before its taproot tweak.
    pub fn internal(&self, KeyId { branch, index }: KeyId) -> bitcoin::XOnlyPublicKey {
        child(&self.chain(branch).expect("the key has been derived"), index).to_x_only_pub()
    }

    /// Where a key comes from: the master key if its fingerprint is known, or else its branch.
    pub fn origin(&self, key: KeyId, coin_type: u32) -> KeySource {
        let (root, path) = match self.fingerprint {
            Some(master) => (master, key.branch.path(coin_type)),
            None => {
                let chain = self.chain(key.branch).expect("the key has been derived");
                (chain.fingerprint(), DerivationPath::master())
            }
        };
        (root, path.into_child(ChildNumber::Normal { index: key.index }))
    }

    pub fn extend(&mut self, branch: Branch, more: &[OutputKey]) {
        let derived = Arc::make_mut(&mut self.branches[branch as usize].derived);
        let owners = Arc::make_mut(&mut self.owners);
        derived.reserve_exact(more.len());
        owners.reserve_exact(more.len());
        for &key in more {
            let id = KeyId { branch, index: derived.len() as u32 };
            owners.insert(key, id);
            derived.push(key);
        }
        if branch.is_deposit() {
            let new = more.iter().map(kestrel_index::Fingerprint::script);
            let mut scripts = Vec::from_iter(self.deposit_scripts.iter().copied().chain(new));
            scripts.sort_unstable();
            scripts.dedup();
            self.deposit_scripts = scripts.into();
        }
    }

    /// Keeps the derived keys in the same memory as `other` does, if they are the same keys.
    pub fn share_with(&mut self, other: &Self) {
        if self.public == other.public && self.extent() == other.extent() {
            (self.owners, self.last_searched) = (other.owners.clone(), other.last_searched.clone());
            for (keys, theirs) in self.branches.iter_mut().zip(&other.branches) {
                keys.derived = theirs.derived.clone();
            }
        }
    }

    /// Output descriptors for the branches, with which other software can watch the wallet.
    pub fn descriptors(&self, coin_type: u32) -> Vec<String> {
        let (branches, accounts, master) = (self.public, self.accounts, self.fingerprint);
        crate::keys::write_descriptors(
            crate::keys::PublicKeys { branches, accounts, master, deposits: self.deposit_count() },
            coin_type,
        )
    }

    /// The script of the next key on `branch`. It is handed out only if the transaction is signed.
    pub fn next_script(&self, branch: Branch) -> ScriptBuf {
        self.script(self.next(branch))
    }
}

fn child(parent: &Xpub, index: u32) -> Xpub {
    parent.ckd_pub(&SECP, ChildNumber::Normal { index }).expect("odds of 2^-127")
}

/// A version 1 witness program: `OP_1`, and a push of the key.
fn script_bytes(key: &OutputKey) -> [u8; 34] {
    let mut bytes = [0; 34];
    bytes[..2].copy_from_slice(&[0x51, 32]);
    bytes[2..].copy_from_slice(key);
    bytes
}

/// Whether a base chain's extended keys are written as a test chain's.
pub(crate) fn network_kind(coin_type: u32) -> NetworkKind {
    if coin_type == 1 { NetworkKind::Test } else { NetworkKind::Main }
}

pub(crate) fn script(key: &OutputKey) -> ScriptBuf {
    ScriptBuf::from_bytes(script_bytes(key).into())
}

/// One of the wallet's scripts, as the ledger names it.
pub(crate) fn owner(taproot: &Script) -> Owner {
    Owner::from_script(taproot.as_bytes()).expect("taproot can hold tokens")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::Seed;

    fn keychain() -> Keychain {
        let mut keychain = Keychain::new(
            Signer::new(&Seed::from_entropy([0; 16]), 0).public(),
            50,
            0,
            Derivation::default(),
        );
        for branch in Branch::RINGS {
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
}
