//! Handing out addresses to be paid at.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use bitcoin::Txid;

use crate::api::{AddressKind, Addresses, Receive};
use crate::graph::Known;
use crate::keys::{Branch, KeyId, owner};
use crate::labels::read_label;
use crate::limits::FINAL_DEPTH;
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
    /// A labelled one is never given again: it is refused, or left out if `only` names the other kind.
    pub fn addresses(
        &mut self,
        Receive { fresh, only, label, reclaim }: Receive,
    ) -> Result<Addresses, Error> {
        let options = [("only", only.is_some()), ("label", label.is_some()), ("reclaim", reclaim)];
        if let Some((name, _)) = options.into_iter().find(|&(_, is_given)| is_given && !fresh) {
            return Err(Error::BadRequest(format!("`{name}` goes with `fresh`")));
        }
        let label = read_label(&label.unwrap_or_default()).map_err(Error::BadRequest)?;
        if fresh && self.coverage().is_rescanning {
            // The search has yet to show how far other copies have handed keys out.
            return Err(Error::Rescanning(self.scanned()));
        }
        let is_fresh = |kind| fresh && only.is_none_or(|only| only == kind);
        let renewed = || KINDS.into_iter().filter(|&kind| is_fresh(kind));
        for kind in KINDS {
            if (fresh || self.is_newest_used(kind)) && self.require_deposits_known().is_ok() {
                self.take_ring_over(kind.branch());
            }
            if is_fresh(kind) || only.is_none() && self.is_newest_labelled(kind) {
                self.require_free_key(kind, reclaim || !fresh)?;
            }
        }
        let addresses = self.hand_out(is_fresh, only, reclaim);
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
        self.hand_out(|_| fresh, None, false)
    }

    fn hand_out(
        &mut self,
        is_fresh: impl Fn(AddressKind) -> bool,
        only: Option<AddressKind>,
        reclaim: bool,
    ) -> Addresses {
        let [token, coin] = KINDS.map(|kind| {
            let branch = kind.branch();
            let is_used = self.is_newest_used(kind);
            if is_used && only.is_some_and(|only| only != kind) {
                // A key that goes to no payer is never paid, and so never comes free.
                return Default::default();
            }
            // The usual address may be a withheld one. It would otherwise never change again.
            if (is_fresh(kind) || is_used)
                && let Some(index) = self.free_key(kind, reclaim || !is_fresh(kind))
            {
                self.record(Record::HandedOut(KeyId { branch, index }));
            }
            if self.is_newest_labelled(kind) {
                return Default::default();
            }
            let ring = self.keys.ring(branch);
            let key = KeyId { branch, index: ring.newest() };
            (self.address_of(key), self.keys.script(key), ring.has_come_round())
        });
        let ((token_address, token_script, token_reused), (coin_address, coin_script, coin_reused)) =
            (token, coin);
        Addresses {
            token_address,
            coin_address,
            token_script,
            coin_script,
            token_reused,
            coin_reused,
        }
    }

    pub(crate) fn note_handed_out(&mut self, key: KeyId) -> Option<()> {
        self.keys.hand_out(key)?;
        if let Some(tip) = self.search.tip().filter(|_| self.keys.ring(key.branch).has_come_round())
        {
            // The earlier payer's deposits are final, and a fork may put the next one's in any later block.
            self.labels.pass_on(self.keys.script(key), tip.height.saturating_sub(FINAL_DEPTH));
        }
        Some(())
    }

    fn is_newest_used(&self, kind: AddressKind) -> bool {
        self.is_newest_labelled(kind) || !self.keys.ring(kind.branch()).awaits_payment()
    }

    fn is_newest_labelled(&self, kind: AddressKind) -> bool {
        let branch = kind.branch();
        self.is_labelled(KeyId { branch, index: self.keys.ring(branch).newest() })
    }

    /// An address must not pass to another payer while its last one may have paid it again unseen.
    fn require_deposits_known(&self) -> Result<(), Error> {
        let tip = self.search.tip().filter(|_| self.postings.is_synced).ok_or(Error::Unsynced)?;
        (self.scanned() >= tip.height).then_some(()).ok_or(Error::Rescanning(self.scanned()))
    }

    fn require_free_key(&self, kind: AddressKind, reclaim: bool) -> Result<(), Error> {
        if self.free_key(kind, reclaim).is_some() {
            return Ok(());
        }
        if self.settled_key(kind, true, true).is_none() {
            return Err(Error::NoFreshAddress { kind, count: self.network.ring_keys });
        }
        self.require_deposits_known().and(Err(Error::AddressesWithheld(kind)))
    }

    fn free_key(&self, kind: AddressKind, reclaim: bool) -> Option<u32> {
        self.settled_key(kind, self.require_deposits_known().is_ok(), reclaim)
    }

    /// A labelled address stays its payer's, or the next payer's deposits would be credited to that one.
    fn settled_key(&self, kind: AddressKind, may_reuse: bool, reclaim: bool) -> Option<u32> {
        let is_final = |known: &Known| {
            let ends = known.block.zip(self.search.tip());
            ends.is_some_and(|(block, tip)| block.height + FINAL_DEPTH <= tip.height)
        };
        // A fork can put an earlier payment behind a key's newest.
        let unsettled = LazyCell::new(|| {
            let recent = self.graph.txs.values().filter(|it| it.block.is_some() && !is_final(it));
            BTreeSet::from_iter(recent.flat_map(|it| &it.tx.output).map(|to| &to.script_pubkey))
        });
        let branch = kind.branch();
        let is_settled = |(index, txid): (u32, &Txid)| {
            may_reuse
                && is_final(&self.graph.txs[txid])
                && !unsettled.contains(&self.keys.script(KeyId { branch, index }))
        };
        let ring = self.keys.ring(branch);
        ring.free(is_settled)
            .filter(|&index| reclaim || !ring.is_withheld(index))
            .find(|&index| !self.is_labelled(KeyId { branch, index }))
    }

    pub(crate) fn is_labelled(&self, key: KeyId) -> bool {
        self.labels.of_script(&self.keys.script(key)).is_some()
    }
}
