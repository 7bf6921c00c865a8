//! How the chain enforces a preview's key.
//!
//! The key names one of the wallet's coins, and every version of the order spends that coin. So two
//! attempts at one order always conflict, whatever their signers knew, and any other spend of the coin
//! ends the key in every copy. The key's [tag](crate::tags) tells the order from such a spend.
//!
//! Each later swap of a market order spends the change of the one before. Those coins and the named one
//! are the key's *line*. `tests/key_rules.rs` checks the rule.

use std::borrow::Cow;
use std::collections::BTreeSet;

use bitcoin::{OutPoint, Script, Txid};
use serde::Serialize;

use crate::coins::{Coins, Line};
use crate::graph::{Known, is_recovery};
use crate::keys::Branch;
use crate::preview_key::Binding;
use crate::tags::{Tagger, is_tag};
use crate::versions::amounts;
use crate::{Action, Error, PreviewKey, Tagged, Wallet};

/// A key's coins, and what has spent them.
pub(crate) struct KeyLine<'a> {
    pub wallet: &'a Wallet,
    key: &'a str,
    pub tagger: Tagger,
    /// The coin at which it begins.
    pub named: OutPoint,
}

impl<'a> KeyLine<'a> {
    fn new(wallet: &'a Wallet, key: &'a str, named: OutPoint) -> Self {
        Self { wallet, key, tagger: wallet.tagger(key), named }
    }

    /// None unless it is a preview's key that names a coin.
    pub fn of(wallet: &'a Wallet, key: Option<&'a str>) -> Option<Self> {
        Some(Self::new(wallet, key?, PreviewKey::binding_of(key)?.coin))
    }

    /// The same, but it refuses a key that was given out for another `subject`.
    pub fn for_subject(
        wallet: &'a Wallet,
        key: Option<&'a str>,
        subject: &impl Serialize,
    ) -> Result<Option<Self>, Error> {
        match PreviewKey::binding_of(key) {
            Some(binding) if binding.subject != wallet.hash_subject(subject) => {
                Err(Error::KeyReused)
            }
            _ => Ok(Self::of(wallet, key)),
        }
    }

    /// The coin for the swap that follows a transaction, if that is itself part of the key's order.
    fn coin_after(&self, txid: Txid, known: &Known) -> Option<OutPoint> {
        let is_order =
            self.tagger.has_tagged(txid, &known.tx) && !self.wallet.only_takes_back(known);
        known.outpoints(txid).last().filter(|last| is_order && self.wallet.is_base_coin(last))
    }

    /// Its coins on every branch that the wallet knows of, parents first.
    pub fn coins(&self) -> Vec<OutPoint> {
        let (mut line, mut next) = (Vec::new(), vec![self.named]);
        while let Some(coin) = next.pop() {
            let spenders = self.wallet.graph.spenders(&coin);
            next.extend(spenders.filter_map(|(txid, known)| self.coin_after(txid, known)));
            line.push(coin);
        }
        line
    }

    /// The transactions that another copy has signed with the key, and their cancellations.
    fn attempts_elsewhere(&self) -> Vec<&'a Known> {
        let wallet = self.wallet;
        let spenders = self.coins().into_iter().flat_map(|coin| wallet.graph.spenders(&coin));
        let tagged = spenders.filter(|&(txid, known)| self.tagger.has_tagged(txid, &known.tx));
        let attempts = tagged.map(|(_, known)| known);
        match wallet.has_served(self.key) {
            true => attempts.filter(|known| known.made.is_none()).collect(),
            false => attempts.chain(self.cancellations_without_coin()).collect(),
        }
    }

    /// The cancellations that had to leave out the key's coin, and have its tag on another input.
    fn cancellations_without_coin(&self) -> impl Iterator<Item = &'a Known> {
        let (wallet, coin, tag) = (self.wallet, self.named, self.tagger.tag(self.named));
        wallet.graph.txs.values().filter(move |known| {
            let mut tagged = known.tx.input.iter().filter(|input| input.sequence == tag);
            tagged.any(|input| wallet.own_key(&input.previous_output).is_some())
                && known.input_of(&coin).is_none()
                && wallet.only_takes_back(known)
        })
    }

    /// The items in which another copy has carried out the key's order. A cancellation keeps the order's
    /// tag, so the caller tells the two apart.
    pub fn items_elsewhere(
        &self,
        is_cancellation: impl Fn(&Known) -> bool,
    ) -> Result<Vec<u64>, Error> {
        let (wallet, mut attempts) = (self.wallet, self.attempts_elsewhere());
        if wallet.has_served(self.key) {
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
                let caveat = if wallet.is_final(known) { "" } else { MAY_YET_BE_MINED };
                let order = format!("an order that it cancelled in item {id}{caveat}");
                Err(Error::KeyUsedElsewhere(order))
            }
            Some(id) if !wallet.coverage().is_rescanning => Ok(id),
            _ => Err(Error::Rescanning(wallet.scanned())),
        };
        attempts.into_iter().map(item).collect()
    }

    /// Refuses the key of a payment if a spender of its coin pays the same payee and has no tag.
    /// Other software may have raised the order's fee, and dropped its tag in doing so.
    pub fn require_no_untagged_payment(&self, payee: &Script) -> Result<(), Error> {
        let alike = self.wallet.graph.spenders(&self.named).find(|(_, known)| {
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
    fn free_coin(&self) -> Result<OutPoint, Error> {
        let Self { wallet, named, .. } = *self;
        if let Some(attempt) = self.attempts_elsewhere().first() {
            let txid = attempt.tx.compute_txid();
            return Err(Error::KeyUsedElsewhere(format!("transaction {txid}")));
        }
        let (coins, line) = (Coins::of(wallet), self.coins());
        let free = coins.outputs().iter().filter(|(_, line)| *line <= Line::Contested);
        let free = free.map(|(output, _)| output).chain(coins.uncounted());
        let free = BTreeSet::from_iter(free.map(|output| output.outpoint));
        match line.iter().find(|coin| free.contains(coin)) {
            Some(&coin) => Ok(coin),
            None if line == [named] && wallet.is_gone_for_good(named) => Err(Error::KeyExpired),
            None if wallet.own_key(&named).is_none() => Err(Error::KeyUndecided(
                "this copy of the wallet has not seen the coin that it names".into(),
            )),
            None => Err(COIN_IS_BUSY),
        }
    }
}

impl Wallet {
    /// The key for an order of `subject` whose first transaction spends `coin`. A key that the trader
    /// has `given` with the preview is kept.
    pub fn preview_key(
        &self,
        given: Option<&str>,
        coin: Option<OutPoint>,
        subject: &impl Serialize,
    ) -> PreviewKey {
        let given = given.and_then(|key| key.parse().ok()).filter(PreviewKey::names_coin);
        let binding =
            coin.map(|coin| Binding { coin, subject: self.hash_subject(subject), amended: None });
        given.unwrap_or(PreviewKey::bound(binding))
    }

    pub(crate) fn hash_subject(&self, subject: &impl Serialize) -> [u8; 8] {
        let subject = postcard::to_stdvec(subject).expect("plain data always encodes");
        *self.salted(&subject).first_chunk().expect("32 bytes")
    }

    /// A hash of the item that an action amends, which is the same in every copy that has that item.
    pub(crate) fn hash_amended(&self, action: &Action) -> Option<[u8; 8]> {
        let (Action::Cancel(id) | Action::Bump(id)) = action else { return None };
        let (txid, _) = self.activities.get(*id).ok()?.txs.first()?;
        let first = &self.graph.txs[txid];
        Some(self.hash_subject(&(first.tx.output.first(), amounts(first))))
    }

    pub(crate) fn is_base_coin(&self, output: &OutPoint) -> bool {
        self.own_key(output).is_some_and(|key| key.branch.is_coin())
    }

    /// The items in which another copy of the wallet has carried out the order of a preview's key. It
    /// refuses a key that was given out for another `subject`.
    pub fn placed_elsewhere(
        &self,
        key: Option<&str>,
        subject: &impl Serialize,
    ) -> Result<Vec<u64>, Error> {
        let Some(line) = KeyLine::for_subject(self, key, subject)? else { return Ok(Vec::new()) };
        line.items_elsewhere(|known| self.only_takes_back(known))
    }

    /// The coin that the next transaction of a key's order must spend, if the key has one.
    pub(crate) fn key_coin(&self, key: Option<&str>) -> Result<Option<OutPoint>, Error> {
        let of_unsigned = || Some(KeyLine::new(self, key?, self.coin_of_unsigned_order(key)?));
        KeyLine::of(self, key).or_else(of_unsigned).map(|line| line.free_coin()).transpose()
    }

    /// Whether a transaction has the form of a cancellation: it pays nothing but one change output for
    /// each asset.
    pub(crate) fn only_takes_back(&self, known: &Known) -> bool {
        let paid = known.tx.output.iter().filter(|output| !output.script_pubkey.is_op_return());
        let mut paid = Vec::from_iter(paid);
        paid.dedup_by_key(|padding| &padding.script_pubkey);
        let branches =
            paid.into_iter().map(|output| Some(self.keys.owner(&output.script_pubkey)?.branch));
        let is_change = matches!(
            branches.collect::<Option<Vec<_>>>().as_deref(),
            Some(
                [Branch::TokenChange | Branch::CoinChange]
                    | [Branch::TokenChange, Branch::CoinChange]
            )
        );
        is_change && !is_recovery(&known.tx)
    }

    /// Whether two transactions have one tag on the same coin of the wallet's.
    pub(crate) fn shares_tag(&self, old: &Known, new: &Known) -> bool {
        let mut tagged = old.tx.input.iter().filter(|input| is_tag(input.sequence));
        tagged.any(|input| {
            let same = new.input_of(&input.previous_output).map(|at| &new.tx.input[at]);
            self.own_key(&input.previous_output).is_some()
                && same.is_some_and(|same| same.sequence == input.sequence)
        })
    }

    /// Whether a final block has spent a coin, or has replaced one of its ancestors.
    pub(crate) fn is_gone_for_good(&self, named: OutPoint) -> bool {
        let final_spender =
            |coin| self.graph.mined_spender(&coin).filter(|(_, known)| self.is_final(known));
        if final_spender(named).is_some() {
            return true;
        }
        let (mut seen, mut next) = (BTreeSet::new(), vec![named.txid]);
        while let Some(txid) = next.pop() {
            let dead = self.graph.txs.get(&txid).filter(|known| known.dead && seen.insert(txid));
            for (from, by) in dead.into_iter().flat_map(|known| known.needs(txid)) {
                if final_spender(from).is_some_and(|(winner, _)| winner != by) {
                    return true;
                }
                next.push(from.txid);
            }
        }
        false
    }
}

pub(crate) const COIN_IS_BUSY: Error = Error::KeyUndecided(Cow::Borrowed(
    "the coin that it names is in another transaction, or waits for a block",
));

/// Follows the news that another copy's order has failed, while a fork could undo that.
pub(crate) const MAY_YET_BE_MINED: &str = ", but which may yet be mined until that is final";
