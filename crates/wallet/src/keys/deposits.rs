//! A desk's lasting addresses: a KST address and a base-coin address for each customer's index.
//!
//! What they hold is in no total until it is swept into the rings. So copies of a wallet give the same
//! totals whether or not they know these keys, and the words alone still restore the balance.

use std::collections::BTreeSet;
use std::ops::Range;

use bitcoin::bip32::Xpub;

use crate::base::{Error, MAX_DEPOSIT_ADDRESSES, Result};
use crate::keys::{Branch, Deriver, Keychain, OutputKey};

/// The deposit keys that a wallet lacks. Deriving them takes seconds, and needs no wallet.
#[derive(Clone)]
pub struct DepositKeys {
    pub(crate) chains: [Xpub; 2],
    pub(crate) indexes: Range<u32>,
    pub(crate) derived: Vec<[OutputKey; 2]>,
}

impl DepositKeys {
    pub(crate) fn lacking(keys: &Keychain, count: u32) -> Result<Self> {
        let least = keys.deposit_count().max(1);
        if !(least..=MAX_DEPOSIT_ADDRESSES).contains(&count) {
            return Err(Error::BadRequest(format!(
                "the number of deposit addresses must be from {least} to {MAX_DEPOSIT_ADDRESSES}"
            )));
        }
        let [Some(token), Some(coin)] = Branch::DEPOSITS.map(|branch| keys.chain(branch)) else {
            let why = "this wallet lacks its accounts' keys; unlock it once, or watch it anew with \
                       the descriptors that `kestrel signer descriptors` prints";
            return Err(Error::WrongState(why.into()));
        };
        Ok(Self {
            chains: [token, coin],
            indexes: keys.deposit_count()..count,
            derived: Vec::new(),
        })
    }

    /// `map` applies a function to each index, in order. A driver may use several threads for that.
    pub fn derive(
        mut self,
        map: impl FnOnce(Range<u32>, &(dyn Fn(u32) -> [OutputKey; 2] + Sync)) -> Vec<[OutputKey; 2]>,
    ) -> Self {
        let (chains, deriver) = (self.chains, Deriver::for_keys(2 * self.indexes.len()));
        self.derived =
            map(self.indexes.clone(), &|index| chains.map(|it| deriver.output_key(&it, index)));
        self
    }
}

/// Which deposit indexes have gone to customers.
#[derive(Default)]
pub(crate) struct Customers {
    /// Those that the wallet chose itself.
    chosen: BTreeSet<u32>,
    /// No copy has given out an index from this one on, unless it awaits its resumption.
    next: u32,
    /// Whether the file has been told where the original stopped. None unless it is known to be a copy.
    pub is_resumed: Option<bool>,
}

impl Customers {
    pub fn note(&mut self, index: u32, is_chosen: bool) {
        self.chosen.extend(is_chosen.then_some(index));
        self.next = self.next.max(index + 1);
    }

    pub fn resume(&mut self, from: u32) {
        (self.next, self.is_resumed) = (self.next.max(from), Some(true));
    }

    pub fn has_chosen(&self, index: u32) -> bool {
        self.chosen.contains(&index)
    }

    /// The index after all that are known to have been given out or paid.
    pub fn next(&self, keys: &Keychain) -> u32 {
        Branch::DEPOSITS.map(|branch| keys.top(branch)).into_iter().fold(self.next, u32::max)
    }
}
