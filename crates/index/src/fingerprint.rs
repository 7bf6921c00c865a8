//! What tables hold in place of scripts and outputs.

use bitcoin::hashes::Hash as _;
use kestrel_chain::{OutPoint, Tx};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

/// At this length, a restore of two years meets a few strangers' scripts with its own fingerprints.
pub(crate) const HASH_BITS: u32 = 40;
/// One more bit comes first, which is set for a spend.
pub(crate) const FINGERPRINT_BITS: u32 = HASH_BITS + 1;

/// A short hash of a taproot script that is paid, or of an output that is spent. It is the same in
/// every table, and all scripts sort before all spends. Anyone can make a script with a given one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub struct Fingerprint(pub(crate) u64);

/// The block at `height` has exactly `count` transactions with this fingerprint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hit {
    pub height: u32,
    pub fingerprint: Fingerprint,
    pub count: u16,
}

impl Fingerprint {
    /// That of a transaction which pays the taproot output key `key`.
    pub fn script(key: &[u8; 32]) -> Self {
        Self::hash(0, key)
    }

    /// That of a transaction which spends `outpoint`.
    pub fn spend(outpoint: &OutPoint) -> Self {
        let mut item = [0; 36];
        item[..32].copy_from_slice(outpoint.txid.as_byte_array());
        item[32..].copy_from_slice(&outpoint.vout.to_le_bytes());
        Self::hash(1, &item)
    }

    /// All that `tx` has, in order and each once.
    pub fn of(tx: Tx<'_>) -> Vec<Self> {
        let spent = tx.inputs().map(|input| input.outpoint).filter(|it| !it.is_null());
        let keys = tx.outputs().filter_map(|(_, it)| it.strip_prefix(&[0x51, 32])?.try_into().ok());
        let mut all =
            Vec::from_iter(keys.map(Self::script).chain(spent.map(|it| Self::spend(&it))));
        all.sort_unstable();
        all.dedup();
        all
    }

    pub fn is_spend(self) -> bool {
        self.0 >> HASH_BITS == 1
    }

    fn hash(column: u64, item: &[u8]) -> Self {
        let hash = SipHasher24::new_with_keys(column, 0).hash(item);
        Self(column << HASH_BITS | hash >> (u64::BITS - HASH_BITS))
    }
}

impl TryFrom<u64> for Fingerprint {
    type Error = &'static str;

    fn try_from(value: u64) -> Result<Self, Self::Error> {
        (value >> FINGERPRINT_BITS == 0).then_some(Self(value)).ok_or("a fingerprint has 41 bits")
    }
}

impl From<Fingerprint> for u64 {
    fn from(fingerprint: Fingerprint) -> Self {
        fingerprint.0
    }
}
