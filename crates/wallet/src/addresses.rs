//! Handing out addresses to be paid at.

use bitcoin::Txid;

use crate::api::{AddressKind, Addresses, Receive};
use crate::keys::{Branch, KeyId, owner};
use crate::labels::read_label;
use crate::record::Record;
use crate::{Error, Wallet};

const KINDS: [AddressKind; 2] = [AddressKind::Token, AddressKind::Coin];

impl AddressKind {
    fn branch(self) -> Branch {
        match self {
            Self::Token => Branch::Token,
            Self::Coin => Branch::Coin,
        }
    }
}

impl Wallet {
    /// Addresses to be paid at. A fresh one is refused unless no earlier payer can still be using it.
    pub fn addresses(
        &mut self,
        Receive { fresh, only, label }: Receive,
    ) -> Result<Addresses, Error> {
        if only.is_some() && !fresh {
            return Err(Error::BadRequest("`only` goes with `fresh`".into()));
        }
        if label.is_some() && !fresh {
            return Err(Error::BadRequest("`label` goes with `fresh`".into()));
        }
        let label = read_label(&label.unwrap_or_default()).map_err(Error::BadRequest)?;
        if fresh && self.coverage().is_rescanning {
            // The search has yet to show how far other copies have handed keys out.
            return Err(Error::Rescanning(self.scanned()));
        }
        let is_fresh = |kind| fresh && only.is_none_or(|only| only == kind);
        let renewed = || KINDS.into_iter().filter(|&kind| is_fresh(kind));
        if let Some(kind) = renewed().find(|&kind| self.free_key(kind).is_none()) {
            return Err(Error::NoFreshAddress { kind, count: self.network.ring_keys });
        }
        let addresses = self.hand_out(is_fresh);
        for kind in renewed().filter(|_| !label.is_empty()) {
            let script = match kind {
                AddressKind::Token => &addresses.token_script,
                AddressKind::Coin => &addresses.coin_script,
            };
            self.label_own_script(script.clone(), label.clone());
        }
        Ok(addresses)
    }

    /// A key's address, in the form in which the wallet hands it out.
    pub(crate) fn address_of(&self, key: KeyId) -> String {
        let script = self.keys.script(key);
        match key.branch.is_coin() {
            true => self.network.coin_address(&script),
            false => owner(&script).to_string(),
        }
    }

    /// The same for a caller that can do with a repeated address if no fresh one is left.
    pub fn receive(&mut self, fresh: bool) -> Addresses {
        self.hand_out(|_| fresh)
    }

    fn hand_out(&mut self, is_fresh: impl Fn(AddressKind) -> bool) -> Addresses {
        let [(token_script, token_reused), (coin_script, coin_reused)] = KINDS.map(|kind| {
            let branch = kind.branch();
            let ring = self.keys.ring(branch);
            let is_taken = self.is_labelled(KeyId { branch, index: ring.newest() });
            if (is_fresh(kind) || is_taken || !ring.awaits_payment())
                && let Some(index) = self.free_key(kind)
            {
                self.record(Record::HandedOut(KeyId { branch, index }));
            }
            let ring = self.keys.ring(branch);
            (self.keys.script(KeyId { branch, index: ring.newest() }), ring.has_come_round())
        });
        Addresses {
            token_address: owner(&token_script).to_string(),
            coin_address: self.network.coin_address(&coin_script),
            token_script,
            coin_script,
            token_reused,
            coin_reused,
        }
    }

    /// A labelled address stays its payer's, or the next payer's deposits would be credited to that one.
    fn free_key(&self, kind: AddressKind) -> Option<u32> {
        let is_on_chain = |txid: &Txid| self.graph.txs[txid].block.is_some();
        let branch = kind.branch();
        self.keys
            .ring(branch)
            .free(is_on_chain)
            .find(|&index| !self.is_labelled(KeyId { branch, index }))
    }

    fn is_labelled(&self, key: KeyId) -> bool {
        self.labels.of_script(&self.keys.script(key)).is_some()
    }
}
