//! Handing out addresses to be paid at.

use crate::api::{AddressKind, Addresses, Receive};
use crate::base::{Error, Result};
use crate::intents::Labels;
use crate::keys::{Branch, Handout, Handouts, KeyId, Keychain};
use crate::storage::Record;
use crate::wallet::{Wallet, read_label};

const KINDS: [AddressKind; 2] = [AddressKind::Token, AddressKind::Coin];

/// Chooses among the addresses of one receiving chain. It changes nothing, so a refusal uses none up.
struct Chooser<'a> {
    kind: AddressKind,
    keys: &'a Keychain,
    labels: &'a Labels,
    handouts: &'a Handouts,
    /// The index from which this very request says to go on.
    resumes_from: Option<u32>,
}

impl Chooser<'_> {
    fn size(&self) -> u32 {
        self.keys.ring(self.kind.branch()).size()
    }

    fn label(&self, index: u32) -> Option<String> {
        self.labels.of_script(&self.keys.script(KeyId { branch: self.kind.branch(), index }))
    }

    fn is_paid(&self, index: u32) -> bool {
        self.keys.ring(self.kind.branch()).is_paid(index)
    }

    fn is_unused(&self, index: u32) -> bool {
        self.handouts.get(index).is_none() && !self.is_paid(index) && self.label(index).is_none()
    }

    /// The unused address that comes after `skipped` others. Key 0 goes to a payer only once every other
    /// has been used, and only if it has never been the usual address.
    fn unused(&self, skipped: usize) -> Result<u32> {
        let (kind, next) = (self.kind, self.handouts.next(self.keys.top(self.kind.branch())));
        if self.handouts.awaits_resumption() && self.resumes_from.is_none() {
            return Err(Error::ResumeRequired { kind, next });
        }
        let left = next.max(self.resumes_from.unwrap_or(0))..self.size();
        let is_only_0_left = || (0..self.size()).all(|index| self.is_unused(index) == (index == 0));
        let unused = left.filter(|&index| self.is_unused(index)).nth(skipped);
        let unused = unused.or_else(|| is_only_0_left().then_some(0));
        unused.ok_or(Error::NoFreshAddress { kind, count: self.size() })
    }

    /// Once its usual address is paid or labelled, the original shows the first unused one in its place.
    /// A copy may not know of the label, so it gives that one to no payer, unless the owner awaits no payment.
    fn spared(&self) -> Option<u32> {
        let may_be_shown = self.resumes_from > Some(0) || self.standing().is_none();
        self.unused(0).ok().filter(|_| self.handouts.awaits_resumption() && may_be_shown)
    }

    fn fresh(&self) -> Result<u32> {
        self.unused(usize::from(self.spared().is_some()))
    }

    fn named(&self, index: u32, label: &str) -> Result<u32> {
        let (name, last) = (self.kind.name(), self.size() - 1);
        if !(1..=last).contains(&index) {
            return Err(Error::BadRequest(format!("`index` must be from 1 to {last}")));
        }
        let taken = |why: &str| {
            Err(Error::WrongState(format!("{name} address {index} {why}; name another index")))
        };
        match (self.handouts.get(index), self.label(index)) {
            (Some(Handout::Usual), _) => taken("has been the wallet's usual one"),
            (Some(Handout::Fresh), _) => taken("has been given out without an index"),
            (_, Some(own)) if !label.is_empty() && own != label => taken("has another label"),
            _ => Ok(index),
        }
    }

    /// The usual address, while it is unpaid and nobody's in particular.
    fn standing(&self) -> Option<u32> {
        self.handouts.usual().filter(|&it| !self.is_paid(it) && self.label(it).is_none())
    }

    /// A paid address stays the usual one where the next might be a payer's: in a copy, and on a chain
    /// whose owner chooses the indexes.
    fn usual(&self) -> Result<u32> {
        if let Some(index) = self.standing().or(self.is_unused(0).then_some(0)) {
            return Ok(index);
        }
        match self.handouts.usual().filter(|&it| self.label(it).is_none()) {
            Some(paid) if self.handouts.has(Handout::Named) => Ok(paid),
            Some(paid) => self.unused(0).or(Ok(paid)),
            None => self.unused(0),
        }
    }
}

impl Wallet {
    /// Addresses to be paid at: the usual ones, or with `fresh` or `index` ones for a single payer.
    pub fn addresses(&mut self, request: Receive) -> Result<Addresses> {
        let Receive { fresh, index, only, ref label, resume_from } = request;
        let is_for_payer = fresh || index.is_some();
        if label.is_some() && !is_for_payer {
            return Err(Error::BadRequest("`label` goes with `fresh` or `index`".into()));
        }
        if only.is_some() && !is_for_payer && resume_from.is_none() {
            return Err(Error::BadRequest(
                "`only` goes with `fresh`, `index` or `resume_from`".into(),
            ));
        }
        if resume_from > Some(self.network.ring_keys) {
            let most = self.network.ring_keys;
            return Err(Error::BadRequest(format!("`resume_from` must be at most {most}")));
        }
        if self.facts().coverage().is_rescanning
            && (fresh && index.is_none() || resume_from.is_some())
        {
            // The search has yet to show which addresses other copies' payers have used.
            return Err(Error::Rescanning(self.scanned()));
        }
        self.hand_out(request)
    }

    fn hand_out(&mut self, request: Receive) -> Result<Addresses> {
        let Receive { fresh, index, only, label, resume_from } = request;
        let label = read_label(&label.unwrap_or_default()).map_err(Error::BadRequest)?;
        let resumes_from = resume_from.or(self.is_new_to_its_signer().then_some(0));
        let is_asked = |kind| only.is_none_or(|only| only == kind);
        let mut spared = [None; 2];
        let [token, coin] = KINDS.map(|kind| {
            let (keys, labels, handouts) =
                (&self.keys, &self.labels, &self.handouts[kind as usize]);
            let chooser = Chooser { kind, keys, labels, handouts, resumes_from };
            spared[kind as usize] = chooser.spared();
            Ok(match index {
                _ if !is_asked(kind) => chooser.standing().map(|it| (it, Handout::Usual)),
                Some(index) => Some((chooser.named(index, &label)?, Handout::Named)),
                None if fresh => Some((chooser.fresh()?, Handout::Fresh)),
                None => Some((chooser.usual()?, Handout::Usual)),
            })
        });
        let chosen: [Option<(u32, Handout)>; 2] = [token?, coin?];
        for (kind, chosen) in KINDS.into_iter().zip(chosen).filter(|&(kind, _)| is_asked(kind)) {
            if let Some(from) = resumes_from {
                let from = spared[kind as usize].map_or(from, |spared| from.max(spared + 1));
                self.record(Record::Resumed { kind, from });
            }
            let (index, handout) = chosen.expect("each kind that was asked for has an address");
            if self.handouts[kind as usize].get(index).is_none() {
                self.record(Record::Gave { kind, index, handout });
            }
            if !label.is_empty() {
                let script = self.keys.script(KeyId { branch: kind.branch(), index });
                self.label_own_script(script, label.clone());
            }
        }
        Ok(self.describe_addresses(chosen.map(|it| it.map(|(index, _)| index))))
    }

    /// The same for a simulated trader, who has no open invoices and can do with any address.
    pub fn receive(&mut self, fresh: bool) -> Addresses {
        if self.handouts.iter().any(Handouts::awaits_resumption) {
            KINDS.into_iter().for_each(|kind| self.record(Record::Resumed { kind, from: 0 }));
        }
        self.hand_out(Receive { fresh, ..Receive::default() })
            .or_else(|_| self.hand_out(Receive::default()))
            .unwrap_or_else(|_| self.describe_addresses([Some(0); 2]))
    }

    /// Descriptors are the only way to begin a watch-only wallet, so one with no past is no copy.
    pub(crate) fn is_new_to_its_signer(&self) -> bool {
        let is_untouched = |it: &Handouts| it.awaits_resumption() && it.next(0) == 1;
        self.vault().is_err()
            && self.graph.txs.is_empty()
            && self.entries.is_empty()
            && !self.facts().coverage().is_rescanning
            && self.handouts.iter().all(is_untouched)
    }

    fn describe_addresses(&self, [token_index, coin_index]: [Option<u32>; 2]) -> Addresses {
        let describe = |branch, index: Option<u32>| {
            let key = KeyId { branch, index: index? };
            let is_paid = self.keys.ring(branch).is_paid(key.index);
            Some((self.facts().address_of(key), self.keys.script(key), is_paid))
        };
        let (token_address, token_script, token_reused) =
            describe(Branch::Token, token_index).unwrap_or_default();
        let (coin_address, coin_script, coin_reused) =
            describe(Branch::Coin, coin_index).unwrap_or_default();
        Addresses {
            token_address,
            coin_address,
            token_script,
            coin_script,
            token_index,
            coin_index,
            token_reused,
            coin_reused,
        }
    }
}
