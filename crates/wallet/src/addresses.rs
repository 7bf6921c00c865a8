//! Handing out addresses to be paid at.

use bitcoin::Txid;

use crate::api::{AddressKind, Addresses, Receive};
use crate::keys::{Branch, KeyId, owner};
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
    pub fn addresses(&mut self, Receive { fresh, only }: Receive) -> Result<Addresses, Error> {
        if only.is_some() && !fresh {
            return Err(Error::BadRequest("`only` goes with `fresh`".into()));
        }
        if fresh && self.coverage().is_rescanning {
            // The search has yet to show how far other copies have handed keys out.
            return Err(Error::Rescanning(self.scanned()));
        }
        let is_fresh = |kind| fresh && only.is_none_or(|only| only == kind);
        match KINDS.into_iter().find(|&kind| is_fresh(kind) && self.free_key(kind).is_none()) {
            Some(kind) => Err(Error::NoFreshAddress { kind, count: self.network.ring_keys }),
            None => Ok(self.hand_out(is_fresh)),
        }
    }

    /// The same for a caller that can do with a repeated address if no fresh one is left.
    pub fn receive(&mut self, fresh: bool) -> Addresses {
        self.hand_out(|_| fresh)
    }

    fn hand_out(&mut self, is_fresh: impl Fn(AddressKind) -> bool) -> Addresses {
        let [(token_script, token_reused), (coin_script, coin_reused)] = KINDS.map(|kind| {
            let branch = kind.branch();
            if (is_fresh(kind) || !self.keys.ring(branch).awaits_payment())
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

    fn free_key(&self, kind: AddressKind) -> Option<u32> {
        let is_on_chain = |txid: &Txid| self.graph.txs[txid].block.is_some();
        self.keys.ring(kind.branch()).free(is_on_chain)
    }
}
