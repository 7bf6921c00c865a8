//! How the chain enforces a preview's key.
//!
//! The key names one of the wallet's coins, and every version of the order spends that coin. So two
//! attempts at one order always conflict, whatever their signers knew, and any other spend of the coin
//! ends the key in every copy. The key's [tag](crate::facts::tags) tells the order from such a spend.
//!
//! Each later swap of a market order spends the change of the one before. Those coins and the named one
//! are the key's *line*. `tests/key_rules.rs` checks the rule.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Script, Txid};
use serde::Serialize;

use crate::base::{COIN_IS_BUSY, Destination, Error, PreviewKey, Result, Tagged, stated_amounts};
use crate::facts::{Known, Tagger};
use crate::intents::{Action, Order};
use crate::plans::{Line, Purse};

/// A key's coins, and what has spent them.
pub(crate) struct KeyLine<'a> {
    pub purse: Purse<'a>,
    key: &'a str,
    pub tagger: Tagger,
    /// The coin at which it begins.
    pub named: OutPoint,
}

impl<'a> KeyLine<'a> {
    fn new(purse: &Purse<'a>, key: &'a str, named: OutPoint) -> Self {
        Self { purse: *purse, key, tagger: purse.tagger(key), named }
    }

    /// None unless it is a preview's key that names a coin.
    pub fn of(purse: &Purse<'a>, key: Option<&'a str>) -> Option<Self> {
        Some(Self::new(purse, key?, PreviewKey::binding_of(key)?.coin))
    }

    /// The same, but it refuses a key that was given out for another `subject`.
    pub fn for_subject(
        purse: &Purse<'a>,
        key: Option<&'a str>,
        subject: &impl Serialize,
    ) -> Result<Option<Self>> {
        match PreviewKey::subject_of(key) {
            Some(its) if its != purse.hash_subject(subject) => Err(Error::KeyReused),
            _ => Ok(Self::of(purse, key)),
        }
    }

    /// The coin for the swap that follows a transaction, if that is itself part of the key's order.
    fn coin_after(&self, txid: Txid, known: &Known) -> Option<OutPoint> {
        let is_order =
            self.tagger.has_tagged(txid, &known.tx) && !self.purse.only_takes_back(known);
        known.outpoints(txid).last().filter(|last| is_order && self.purse.is_base_coin(last))
    }

    /// Its coins on every branch that the wallet knows of, parents first.
    pub fn coins(&self) -> Vec<OutPoint> {
        let (mut line, mut next) = (Vec::new(), vec![self.named]);
        while let Some(coin) = next.pop() {
            let spenders = self.purse.graph.spenders(&coin);
            next.extend(spenders.filter_map(|(txid, known)| self.coin_after(txid, known)));
            line.push(coin);
        }
        line
    }

    /// The transactions that another copy has signed with the key, and their cancellations.
    fn attempts_elsewhere(&self) -> Vec<&'a Known> {
        let purse = self.purse;
        let spenders = self.coins().into_iter().flat_map(|coin| purse.graph.spenders(&coin));
        let tagged = spenders.filter(|&(txid, known)| self.tagger.has_tagged(txid, &known.tx));
        let attempts = tagged.map(|(_, known)| known);
        match purse.requests.done.contains_key(self.key) {
            true => attempts.filter(|known| known.made.is_none()).collect(),
            false => attempts.chain(self.cancellations_without_coin()).collect(),
        }
    }

    /// The cancellations that had to leave out the key's coin, and have its tag on another input.
    fn cancellations_without_coin(&self) -> impl Iterator<Item = &'a Known> {
        let (purse, coin, tag) = (self.purse, self.named, self.tagger.tag(self.named));
        purse.graph.txs.values().filter(move |known| {
            let mut tagged = known.tx.input.iter().filter(|input| input.sequence == tag);
            tagged.any(|input| purse.own_key(&input.previous_output).is_some())
                && known.input_of(&coin).is_none()
                && purse.only_takes_back(known)
        })
    }

    /// The items in which another copy has carried out the key's order. A cancellation keeps the order's
    /// tag, so the caller tells the two apart.
    pub fn items_elsewhere(&self, is_cancellation: impl Fn(&Known) -> bool) -> Result<Vec<u64>> {
        let (purse, mut attempts) = (self.purse, self.attempts_elsewhere());
        if purse.requests.done.contains_key(self.key) {
            // This copy's own item tells the rest.
            attempts.retain(|known| known.block.is_some() && !is_cancellation(known));
        } else if attempts.iter().any(|known| !known.dead) {
            attempts.retain(|known| !known.dead);
        }
        // A market order has traded what is mined, even if a later swap was cancelled.
        if attempts.iter().any(|known| known.block.is_some() && !is_cancellation(known)) {
            attempts.retain(|known| !is_cancellation(known));
        }
        let item = |known: &Known| match known.activity {
            Some(id) if is_cancellation(known) => {
                let caveat = if purse.is_final(known) { "" } else { MAY_YET_BE_MINED };
                let order = format!("an order that it cancelled in item {id}{caveat}");
                Err(Error::KeyUsedElsewhere(order))
            }
            Some(id) if !purse.coverage().is_rescanning => Ok(id),
            _ => Err(Error::Rescanning(purse.scanned())),
        };
        attempts.into_iter().map(item).collect()
    }

    /// Refuses the key of a payment if a spender of its coin pays the same payee and has no tag.
    /// Other software may have raised the order's fee, and dropped its tag in doing so.
    pub fn require_no_untagged_payment(&self, payee: &Script) -> Result<()> {
        let alike = self.purse.graph.spenders(&self.named).find(|(_, known)| {
            known.made.is_none()
                && !known.dead
                && !Tagged::is_in(&known.tx)
                && known.tx.output.iter().any(|output| output.script_pubkey == *payee)
        });
        alike.map_or(Ok(()), |(txid, _)| {
            Err(Error::KeyUnverifiable(format!(
                "transaction {txid} has spent its coin and pays the same address, but has no key. Look for the order in the history"
            )))
        })
    }

    /// The coin that the order's next transaction must spend.
    fn free_coin(&self) -> Result<OutPoint> {
        let Self { purse, named, .. } = *self;
        if let Some(attempt) = self.attempts_elsewhere().first() {
            let txid = attempt.tx.compute_txid();
            return Err(Error::KeyUsedElsewhere(format!("transaction {txid}")));
        }
        let (coins, line) = (purse.coins(), self.coins());
        let free = coins.outputs().iter().filter(|(_, line)| *line <= Line::Contested);
        let free = free.map(|(output, _)| output).chain(coins.uncounted());
        let free = BTreeSet::from_iter(free.map(|output| output.outpoint));
        match line.iter().find(|coin| free.contains(coin)) {
            Some(&coin) => Ok(coin),
            None if line == [named] && purse.is_gone_for_good(named) => Err(Error::KeyExpired),
            None if purse.own_key(&named).is_none() => Err(Error::KeyUndecided(
                "this copy of the wallet has not seen the coin that it names".into(),
            )),
            None => Err(COIN_IS_BUSY),
        }
    }
}

impl Purse<'_> {
    /// A hash of the item that an action amends, which is the same in every copy that has that item.
    pub fn hash_amended(&self, action: &Action) -> Option<[u8; 8]> {
        let (Action::Cancel(id) | Action::Bump(id)) = action else { return None };
        let (txid, _) = self.activities.get(*id).ok()?.txs.first()?;
        let first = &self.graph.txs[txid];
        Some(self.hash_subject(&(first.tx.output.first(), stated_amounts(&first.tx))))
    }

    /// The coin that the next transaction of a key's order must spend, if the key has one.
    pub fn key_coin(&self, key: Option<&str>) -> Result<Option<OutPoint>> {
        let of_unsigned = || Some(KeyLine::new(self, key?, self.coin_of_unsigned_order(key)?));
        KeyLine::of(self, key).or_else(of_unsigned).map(|line| line.free_coin()).transpose()
    }

    /// The coin that a bare key's next order must spend, since the signer may have signed its last one.
    fn coin_of_unsigned_order(&self, key: Option<&str>) -> Option<OutPoint> {
        let tagger = self.tagger(key?);
        let tagged = self.waiting.tags_of(key?).iter().find(|input| tagger.matches(input))?;
        Some(tagged.from).filter(|&coin| !self.is_gone_for_good(coin))
    }
}

/// Follows the news that another copy's order has failed, while a fork could undo that.
pub(crate) const MAY_YET_BE_MINED: &str = ", but which may yet be mined until that is final";

impl Order {
    /// The coin that it must spend. It refuses a key that may have been used.
    pub(crate) fn key_coin(&self, purse: &Purse) -> Result<Option<OutPoint>> {
        if let Action::SendMany(payees) = &self.action {
            // Only this refusal says which payee's address is bad.
            purse.pack(payees)?;
        }
        let (key, line) = (self.key.as_deref(), KeyLine::of(purse, self.key.as_deref()));
        for to in self.action.addresses() {
            let payee = match purse.network.destination(to)? {
                Destination::Coin(script) => script,
                Destination::Tokens(owner) => owner.script().into(),
            };
            line.iter().try_for_each(|line| line.require_no_untagged_payment(&payee))?;
        }
        purse.key_coin(key.filter(|_| !self.action.is_amendment()))
    }
}
