//! Speeding up and cancelling. A new version spends what the old one did, so that at most one of
//! them is ever mined. Where there can be no new version, a child pays for its parent.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, TxIn, TxOut, Txid};
use kestrel_ledger::Payload;

use crate::activity::Role;
use crate::api::{Kind, State};
use crate::check::Net;
use crate::coins::Coins;
use crate::draft::{Draft, Fee, input};
use crate::error::{coin, items};
use crate::graph::{Known, Made};
use crate::keys::Branch;
use crate::limits::FEE_RATE_KVB;
use crate::order::Item;
use crate::pending::{ancestry, progeny, txid_of, whole_fee};
use crate::plan::Plan;
use crate::{Error, Ledger, Wallet};

const NEW_TEXT: &str = "Raising this fee gives the offer a new text. Any text that you have copied \
    will stop working; the book lists the new one.";

impl Wallet {
    pub(crate) fn plan_bump(
        &self,
        ledger: &dyn Ledger,
        id: u64,
        rate: Option<u64>,
    ) -> Result<Plan, Error> {
        let activity = self.activities.get(id)?;
        let (state, txid) = self.assess(activity);
        let open = activity.txs.iter().find(|(its, _)| {
            Some(*its) == txid && self.graph.open.contains(its) && !self.is_withdrawn(*its)
        });
        let own = open.and_then(|&(txid, role)| {
            let known = Some(&self.graph.txs[&txid]).filter(|known| known.is_complete())?;
            Some((txid, role, known, known.made.as_ref()?))
        });
        let (txid, role, known, made) = own.ok_or_else(|| {
            Error::WrongState(format!("item {id} is {state}, with no fee of yours to raise"))
        })?;
        let obstacle = if role == Role::Deal && activity.negotiation.is_some() {
            Some("both sides signed its fee")
        } else {
            (progeny(&self.graph, [txid]).len() > 1).then_some("a later item spends its change")
        };
        if let Some(why) = obstacle {
            return self.plan_child(id, txid, rate, why);
        }
        let was_refused = self.graph.rivals(known).any(|rival| rival.order > known.order);
        let child = was_refused.then(|| self.plan_child(id, txid, rate, "providers refuse that"));
        if let Some(Ok(plan)) = child {
            return Ok(plan);
        }

        let draft = self.redraft(ledger, known, made)?;
        let fee = self.outbid(&draft, rate)?;
        let legs = self.legs(txid, |_| true);
        let least = Net {
            tokens: legs.tokens.unwrap_or(0),
            coin: legs.coin.unwrap_or(0) + i128::from(made.fee),
        };
        let mut warnings = Vec::new();
        let funded = if activity.is_sweep && role == Role::Deal {
            let (value, funded) = self.fund_from_payment(draft, fee)?;
            warnings.push(format!(
                "The higher fee comes out of the payment, so the payee gets {}.",
                coin(value)
            ));
            funded
        } else {
            self.fund(draft, self.funds().coin, fee)?
        };
        let offer = self.listing(activity).and_then(|(_, offer)| offer.as_ref());
        let offer = offer.filter(|_| role == Role::Split).map(|offer| (offer.tokens, offer.price));
        warnings.extend(offer.map(|_| NEW_TEXT.into()));
        Ok(Plan { least, offer, warnings, ..Plan::of(Item::Old(id), role, funded) })
    }

    /// A transaction's inputs and payments, without its change and this wallet's signatures.
    fn redraft(&self, ledger: &dyn Ledger, known: &Known, made: &Made) -> Result<Draft, Error> {
        let mut draft = Draft::default();
        for (old, prevout) in known.tx.input.iter().zip(&made.prevouts) {
            let mut new = old.clone();
            if self.own_key(&old.previous_output).is_some() {
                new.witness.clear();
            } else if ledger.entry(&old.previous_output).is_none() {
                return Err(Error::OfferUnknown);
            }
            draft.inputs.push((new, prevout.clone()));
        }
        let kept = &known.tx.output[..known.tx.output.len().saturating_sub(made.change.into())];
        draft.outputs =
            kept.iter().filter(|output| !output.script_pubkey.is_op_return()).cloned().collect();
        match Payload::from_transaction(&known.tx) {
            Ok(Payload::Transfer { amounts, .. }) => draft.amounts = amounts,
            payload => draft.recovery = payload.ok(),
        }
        Ok(draft)
    }

    /// A payment to this wallet from the base coin that `txid` or a descendant leaves it. Miners
    /// weigh a transaction together with its ancestors, so its fee counts for all of them.
    fn plan_child(&self, id: u64, txid: Txid, rate: Option<u64>, why: &str) -> Result<Plan, Error> {
        let family = progeny(&self.graph, [txid]).into_iter().filter(|&txid| {
            let known = &self.graph.txs[&txid];
            known.is_complete() && !self.is_refused(known) && !self.is_withdrawn(txid)
        });
        let outputs = family.flat_map(|txid| self.graph.txs[&txid].outpoints(txid));
        let change = outputs.filter(|outpoint| {
            self.own_key(outpoint).is_some_and(|key| key.branch.is_coin())
                && self.graph.txs[&outpoint.txid].created(outpoint.vout) == Some(Default::default())
                && self.graph.spenders(outpoint).all(|(_, spender)| spender.dead)
        });
        let change = change.filter_map(|outpoint| Some((outpoint, self.graph.output(&outpoint)?)));
        let (outpoint, prevout) = change.max_by_key(|(_, to)| to.value).ok_or_else(|| {
            Error::WrongState(format!(
                "item {id} can't be replaced, because {why}, and it leaves you no base coin that \
                 providers accept to pay for it with; wait, or cancel it"
            ))
        })?;
        let (paid, vbytes) = self.weigh(&ancestry(&self.graph, [outpoint.txid]));
        let rate = self.rate_above((paid * 1000).div_ceil(vbytes), rate)?;
        let draft = Draft { inputs: vec![(input(outpoint), prevout.clone())], ..Draft::default() };
        let funded = self.fund(draft, self.funds().coin, Fee::at(rate))?;
        let warnings = vec![format!(
            "Item {id} can't be replaced, because {why}. A new payment to yourself spends its \
             change, and pays the higher fee for it."
        )];
        Ok(Plan { warnings, ..Plan::new(Kind::Send, None, funded, 0, 0) })
    }

    pub(crate) fn plan_cancel(&self, id: u64, rate: Option<u64>) -> Result<Plan, Error> {
        self.plan_cancel_with(id, rate, |draft| self.outbid(draft, rate))
    }

    /// `fee_for` prices the cancellation of a payment or a swap, and `rate` that of an offer.
    pub(crate) fn plan_cancel_with(
        &self,
        id: u64,
        rate: Option<u64>,
        fee_for: impl Fn(&Draft) -> Result<Fee, Error>,
    ) -> Result<Plan, Error> {
        let activity = self.activities.get(id)?;
        let (state, _) = self.assess(activity);
        let refusal = || Error::WrongState(format!("item {id} is {state}, and can't be cancelled"));
        let is_open = matches!(state, State::Signed | State::Pending | State::Reorged);
        if !is_open && !self.has_lost_cancellation(activity) {
            return Err(refusal());
        }
        let mut draft = Draft::default();
        let (tokens, fee) = if let Some((outpoint, _)) = self.listing(activity) {
            // Only a marked spend moves the entry from under the offer's signature.
            let held = self.entries.get(outpoint).map(|entry| entry.amount);
            let made = || self.graph.txs.get(&outpoint.txid)?.created(outpoint.vout);
            draft.inputs.extend(
                self.graph.output(outpoint).map(|prevout| (input(*outpoint), prevout.clone())),
            );
            let fee = Fee::at(rate.unwrap_or(self.fee_estimate()));
            (held.or_else(made).unwrap_or_default().0, fee)
        } else {
            let (_, known) = self.version(activity, Role::Deal).ok_or_else(refusal)?;
            let made = known.made.as_ref().ok_or_else(refusal)?;
            // Every version spends the inputs of the first, so this excludes them all.
            for (old, prevout) in known.tx.input.iter().zip(&made.prevouts) {
                if self.can_take_back(&old.previous_output) {
                    let unsigned = TxIn { witness: Default::default(), ..old.clone() };
                    draft.inputs.push((unsigned, prevout.clone()));
                }
            }
            if draft.inputs.is_empty() {
                return Err(Error::WrongState(format!(
                    "item {id} spends only deposits that are no longer on the chain, so it has nothing to take back"
                )));
            }
            let spent = known.moved.iter().flat_map(|moved| &moved.spent);
            let spent = spent.filter(|(from, _)| self.can_take_back(from));
            (spent.map(|(_, amount)| amount.0).sum(), fee_for(&draft)?)
        };
        let evicted = self.evicted_by(&draft).into_iter();
        let evicted = evicted.filter_map(|txid| self.purpose(&self.graph.txs[&txid]));
        // An offer's cancellation that is lost with this item is made again.
        let stops: BTreeSet<_> = evicted
            .filter(|&(its, role)| its != id && role != Role::Cancel)
            .map(|it| it.0)
            .collect();
        let stops = Vec::from_iter(stops);
        if tokens > 0 {
            draft.pay_tokens(self.carrier(Branch::TokenChange), tokens);
        }
        // A cancellation can't wait for a block, and one that is lost with its coin is made again.
        let funded = self
            .fund(draft.clone(), self.funds().coin, fee)
            .or_else(|_| self.fund(draft.clone(), Coins::of(self).for_trade().coin, fee))
            .or_else(|refusal| {
                draft.inputs.push(self.coin_freed_by(&draft).ok_or(refusal)?);
                let fee = fee_for(&draft)?;
                self.fund(draft, self.funds().coin, fee)
            })?;
        let warning = format!(
            "This also stops {}, which can't be mined without item {id}. Order again what you \
             still want, once the cancellation is mined.",
            items(&stops)
        );
        let warnings = Vec::from_iter((!stops.is_empty()).then_some(warning));
        Ok(Plan { stops, warnings, ..Plan::of(Item::Old(id), Role::Cancel, funded) })
    }

    /// The largest confirmed coin that is tied up only in what a draft evicts. The wallet's one coin
    /// may be in the cancellation of a later swap, which can't be mined without this one.
    fn coin_freed_by(&self, draft: &Draft) -> Option<(TxIn, TxOut)> {
        let evicted = self.evicted_by(draft);
        let spent = evicted.iter().flat_map(|txid| self.graph.txs[txid].spends());
        let freed = spent.filter(|from| {
            self.own_key(from).is_some()
                && !self.may_hold_tokens(from)
                && self.graph.txs.get(&from.txid).is_some_and(|parent| parent.block.is_some())
                && draft.spends().all(|drafted| drafted != *from)
                && self.graph.spenders(from).all(|(txid, it)| it.dead || evicted.contains(&txid))
        });
        let coins = freed.filter_map(|from| Some((input(from), self.graph.output(&from)?.clone())));
        coins.max_by_key(|(_, prevout)| prevout.value)
    }

    /// A deposit that a reorganisation removed may never come back, and would sink a cancellation
    /// that spent it. A removed recovery may come back without its tokens.
    fn can_take_back(&self, from: &OutPoint) -> bool {
        let parent = self.graph.txs.get(&from.txid).filter(|_| self.own_key(from).is_some());
        parent.is_some_and(|parent| {
            let recovers = parent.moved.as_ref().is_some_and(|moved| moved.is_recovery)
                && parent.created(from.vout) != Some(Default::default());
            parent.block.is_some() || parent.made.is_some() && !recovers
        })
    }

    /// The open transactions that spend one of a draft's inputs.
    fn conflicts_with<'a>(&'a self, draft: &'a Draft) -> impl Iterator<Item = &'a Known> {
        let spenders = draft.spends().flat_map(|from| self.graph.spenders(&from));
        spenders.filter(|(txid, _)| self.graph.open.contains(txid)).map(|(_, known)| known)
    }

    /// Those, and their descendants.
    fn evicted_by(&self, draft: &Draft) -> Vec<Txid> {
        progeny(&self.graph, self.conflicts_with(draft).map(|it| txid_of(&self.graph, it)))
    }

    /// A fee with which full nodes take a draft in place of what it conflicts with. By BIP125 it
    /// must have a higher rate than each of those, and pay for all that they evict. A mempool holds
    /// only one of several versions, so the dearest counts.
    fn outbid(&self, draft: &Draft, rate: Option<u64>) -> Result<Fee, Error> {
        let (mut highest, mut replaced) = (0, 0);
        for known in self.conflicts_with(draft) {
            let txid = txid_of(&self.graph, known);
            let (paid, vbytes) = self.weigh(&[txid]);
            highest = highest.max((paid * 1000).div_ceil(vbytes));
            replaced = replaced.max(self.weigh(&progeny(&self.graph, [txid])).0);
        }
        Ok(Fee { rate: self.rate_above(highest, rate)?, replaced: Some(replaced) })
    }

    /// The named rate if it beats `old` by as much as full nodes ask, or else a good deal more.
    fn rate_above(&self, old: u64, named: Option<u64>) -> Result<u64, Error> {
        let least = old + FEE_RATE_KVB.start();
        match named {
            Some(rate) if rate < least => Err(Error::BadAmount(format!(
                "a replacement needs a fee rate of at least {}",
                least as f64 / 1000.0
            ))),
            Some(rate) => Ok(rate),
            None => Ok(self.fee_estimate().max(least + least / 4).min(*FEE_RATE_KVB.end())),
        }
    }

    /// The fees and the virtual bytes of some transactions. A fee that is not known counts as none.
    pub(crate) fn weigh(&self, txids: &[Txid]) -> (u64, u64) {
        let known = || txids.iter().map(|txid| &self.graph.txs[txid]);
        (known().filter_map(whole_fee).sum(), known().map(|it| it.tx.vsize() as u64).sum())
    }
}
