//! The history as traders read it: each item's legs and fee.

use bitcoin::{OutPoint, Txid};
use kestrel_chain::is_marked;
use kestrel_ledger::{Payload, Tokens};

use crate::activity::{Activity, Role};
use crate::api::{self, History, Kind, Listed, State, Units};
use crate::follow::is_recovery;
use crate::graph::Known;
use crate::keys::KeyId;
use crate::{Error, Offer, Side, Wallet};

/// Changes to the wallet's holdings. None is unknown.
#[derive(Clone, Copy, Default)]
pub(crate) struct Legs {
    pub tokens: Option<i128>,
    pub coin: Option<i128>,
}

impl Wallet {
    /// Up to `limit` items with ids below `before`, newest first. With `open_only`, only those that
    /// are not yet final, conflicted or cancelled.
    pub fn history(&self, before: Option<u64>, limit: usize, open_only: bool) -> History {
        let end = before.unwrap_or(u64::MAX).min(self.activities.last_id() + 1);
        let mut ids: Box<dyn Iterator<Item = u64>> = match open_only {
            true => Box::new(self.activities.unsettled.range(..end).rev().copied()),
            false => Box::new((1..end).rev()),
        };
        let items: Vec<_> =
            ids.by_ref().take(limit).filter_map(|id| self.activity(id).ok()).collect();
        let next = ids.next().map(|id| id + 1);
        History { block: self.position.tip(), event: self.last_event(), items, next }
    }

    /// The standing offers that buyers can take now.
    pub fn open_offers(&self) -> Vec<Offer> {
        let unsettled =
            self.activities.unsettled.iter().filter_map(|&id| self.activities.get(id).ok());
        let signed = unsettled.filter(|activity| activity.state == Some(State::Signed));
        let offers =
            signed.flat_map(|activity| &activity.offers).filter_map(|(_, offer)| offer.as_ref());
        offers.filter(|offer| self.entries.contains_key(&offer.outpoint)).cloned().collect()
    }

    pub fn activity(&self, id: u64) -> Result<api::Activity, Error> {
        let activity = self.activities.get(id)?;
        let (state, txid) = self.assess(activity);
        let block =
            txid.and_then(|txid| self.graph.txs[&txid].block).filter(|_| state != State::Signed);
        let listing = self.listing(activity);
        let deal = self.version(activity, Role::Deal).map(|(txid, _)| txid);
        let deal = deal.or(activity.txs.first().map(|(txid, _)| *txid));
        let fees = [Role::Split, Role::Deal, Role::Cancel].into_iter().filter_map(|role| {
            let (_, known) = self.version(activity, role)?;
            (known.block.is_some() || !self.graph.is_replaced(known)).then(|| self.fee(known))
        });
        let legs = match (listing, deal, &activity.negotiation) {
            (Some((outpoint, offer)), ..) => self.sale_legs(outpoint, offer.as_ref()),
            (_, Some(txid), _) => self.deal_legs(txid),
            (_, _, Some(negotiation)) => {
                let sign = if negotiation.terms.side == Side::Buy { 1 } else { -1 };
                let (tokens, price) = (negotiation.terms.tokens.0, negotiation.terms.price);
                Legs {
                    tokens: Some(sign * i128::from(tokens)),
                    coin: Some(-sign * i128::from(price)),
                }
            }
            _ => Legs::default(),
        };
        Ok(api::Activity {
            id,
            kind: activity.kind.or(deal.map(|txid| self.kind_of(txid, legs))).unwrap_or(Kind::Send),
            state,
            time: activity.time,
            block,
            depth: block.map(|block| self.depth(block)),
            txid: txid.filter(|_| listing.is_none() || state != State::Signed),
            tokens: legs.tokens.map(Units),
            coin: legs.coin.map(Units),
            fee: fees.sum::<Option<i128>>().map(Units),
            to: activity.to.clone(),
            offer: listing.map(|(outpoint, offer)| Listed {
                text: offer.as_ref().map(Offer::to_string),
                open: state == State::Signed && self.entries.contains_key(outpoint),
                outpoint: *outpoint,
            }),
            expires: activity.negotiation.as_ref().and_then(|it| Some(it.quoted?.expires)),
            rejected: txid
                .filter(|txid| self.graph.open.contains(txid))
                .and_then(|txid| self.outbox.rejected.get(&txid).cloned()),
        })
    }

    /// The offer that goes with the split that is mined, or likeliest to be.
    pub(crate) fn listing<'a>(
        &self,
        activity: &'a Activity,
    ) -> Option<&'a (OutPoint, Option<Offer>)> {
        let split = self.version(activity, Role::Split).map(|(txid, _)| txid);
        activity.offers.iter().max_by_key(|(outpoint, _)| Some(outpoint.txid) == split)
    }

    fn sale_legs(&self, outpoint: &OutPoint, offer: Option<&Offer>) -> Legs {
        match self.graph.mined_spender(outpoint).filter(|(_, known)| !self.is_all_own(known)) {
            Some((txid, known)) => {
                let index = known.spends().position(|from| from == *outpoint);
                self.legs(txid, |at| Some(at) == index)
            }
            None => Legs {
                tokens: self.amount_on(outpoint).map(|amount| -i128::from(amount.0)),
                coin: offer.map(|offer| offer.price.into()),
            },
        }
    }

    fn deal_legs(&self, txid: Txid) -> Legs {
        let known = &self.graph.txs[&txid];
        let sales = self.sales_in(known);
        let legs = self.legs(txid, |at| !sales.contains(&at));
        Legs { coin: legs.coin.map(|coin| coin + self.fee(known).unwrap_or(0)), ..legs }
    }

    /// The inputs with which a buyer takes this wallet's offers. Each of those, with the output at
    /// the same index, belongs to its offer's item: one transaction may take several.
    fn sales_in(&self, known: &Known) -> Vec<usize> {
        let listed = known
            .spends()
            .enumerate()
            .filter(|(_, from)| self.activities.listed.contains_key(from));
        listed.filter(|_| !self.is_all_own(known)).map(|(index, _)| index).collect()
    }

    /// What the inputs and outputs at the chosen indices do to the wallet, fee included.
    pub(crate) fn legs(&self, txid: Txid, chosen: impl Fn(usize) -> bool) -> Legs {
        let known = &self.graph.txs[&txid];
        let outputs = (0..known.tx.output.len()).map(|at| (at, OutPoint::new(txid, at as u32), 1));
        let inputs = known.spends().enumerate().map(|(at, from)| (at, from, -1));
        let mut legs = Legs { tokens: Some(0), coin: Some(0) };
        for (at, outpoint, sign) in inputs.chain(outputs) {
            if chosen(at) && self.own_key(&outpoint).is_some() {
                let tokens = if sign > 0 {
                    self.amount_on(&outpoint)
                } else {
                    self.amount_spent(txid, &outpoint)
                };
                let value = self.graph.output(&outpoint).map(|output| output.value.to_sat());
                let add =
                    |sum: Option<i128>, more: Option<u64>| Some(sum? + sign * i128::from(more?));
                legs = Legs {
                    tokens: add(legs.tokens, tokens.map(|t| t.0)),
                    coin: add(legs.coin, value),
                };
            }
        }
        if is_recovery(&known.tx) {
            // It moves an entry between two outputs of one owner.
            legs.tokens = Some(0);
        }
        legs
    }

    /// The tokens that one of the wallet's outputs got.
    ///
    /// A restored wallet saw no replay of its past. What is still in the ledger is known exactly.
    /// An output that is gone from it was spent in a transfer or recovered, or never held tokens.
    /// The wallet spends an output of a token branch only if it has an entry, so the payload that
    /// made such an output was valid, and tells the amount unless that was the remainder.
    fn amount_on(&self, outpoint: &OutPoint) -> Option<Tokens> {
        let parent = self.graph.txs.get(&outpoint.txid);
        let exact = parent.and_then(|parent| parent.created(outpoint.vout));
        if let Some(amount) = exact.or(self.entries.get(outpoint).map(|entry| entry.amount)) {
            return Some(amount);
        }
        let Some((_, spender)) = self.graph.mined_spender(outpoint) else {
            // Its tokens may have gone in a block that the search has yet to reach.
            let unsearched =
                self.position.tip().is_none_or(|tip| self.position.scanned < tip.height);
            let may_have_held = is_marked(outpoint.txid, self.network.mark)
                && self.own_key(outpoint).is_some_and(|key| !key.branch.is_coin());
            return (!(unsearched && may_have_held)).then_some(Tokens::ZERO);
        };
        if let Some((_, amount)) =
            spender.moved.iter().flat_map(|moved| &moved.spent).find(|(from, _)| from == outpoint)
        {
            return Some(*amount);
        }
        let marked = is_marked(outpoint.txid, self.network.mark);
        let (amounts, remainder) = match Payload::from_transaction(&parent?.tx) {
            Ok(Payload::Transfer { amounts, remainder }) if marked => (amounts, Some(remainder)),
            Ok(Payload::Issue { amounts })
                if parent?.block?.height == self.network.genesis_height =>
            {
                (amounts, None)
            }
            Ok(Payload::Recovery { vout, .. }) if marked => (Vec::new(), Some(vout)),
            _ => (Vec::new(), None),
        };
        let holds_tokens = !self.own_key(outpoint)?.branch.is_coin();
        match amounts.iter().find(|(vout, _)| *vout == outpoint.vout) {
            Some((_, amount)) if holds_tokens => Some(*amount),
            _ if holds_tokens && remainder == Some(outpoint.vout) => None,
            _ => Some(Tokens::ZERO),
        }
    }

    /// The tokens that a transaction took from one of the wallet's outputs.
    fn amount_spent(&self, txid: Txid, outpoint: &OutPoint) -> Option<Tokens> {
        let known = &self.graph.txs[&txid];
        if let Some(moved) = &known.moved {
            let spent = moved.spent.iter().find(|(from, _)| from == outpoint);
            return Some(spent.map_or(Tokens::ZERO, |(_, amount)| *amount));
        }
        let transfer = is_marked(txid, self.network.mark)
            && matches!(Payload::from_transaction(&known.tx), Ok(Payload::Transfer { .. }));
        if transfer && !self.entries.contains_key(outpoint) {
            self.amount_on(outpoint)
        } else {
            Some(Tokens::ZERO)
        }
    }

    /// What this wallet paid. None if it shared the inputs with someone and kept no record.
    fn fee(&self, known: &Known) -> Option<i128> {
        if let Some(made) = &known.made {
            return Some(made.fee.into());
        }
        if known
            .spends()
            .all(|from| self.own_key(&from).is_none() || self.activities.listed.contains_key(&from))
            && !self.is_all_own(known)
        {
            return Some(0);
        }
        let value = |output: &bitcoin::TxOut| i128::from(output.value.to_sat());
        let spent: Option<i128> =
            known.spends().map(|from| self.graph.output(&from).map(value)).sum();
        Some(
            spent.filter(|_| self.is_all_own(known))?
                - known.tx.output.iter().map(value).sum::<i128>(),
        )
    }

    fn kind_of(&self, txid: Txid, legs: Legs) -> Kind {
        let known = &self.graph.txs[&txid];
        let spends = known.spends().any(|from| self.own_key(&from).is_some());
        match (legs.tokens.map(i128::signum), legs.coin.map(i128::signum)) {
            _ if is_recovery(&known.tx) => Kind::Reattach,
            _ if known.block.is_some_and(|block| self.proofs.contains_key(&(block, txid))) => {
                Kind::Detach
            }
            _ if !spends => Kind::Receive,
            _ if self.is_all_own(known) => Kind::Send,
            (Some(-1), _) | (None, Some(1)) => Kind::Sell,
            (Some(1) | None, Some(-1)) => Kind::Buy,
            (_, Some(1)) => Kind::Receive,
            _ => Kind::Send,
        }
    }

    /// The key of an output, if it is the wallet's.
    pub(crate) fn own_key(&self, outpoint: &OutPoint) -> Option<KeyId> {
        let script = self.graph.output(outpoint).map(|output| output.script_pubkey.as_script());
        self.keys.owner(script.or_else(|| Some(self.entries.get(outpoint)?.owner.script()))?)
    }

    pub(crate) fn is_all_own(&self, known: &Known) -> bool {
        known.spends().all(|from| self.own_key(&from).is_some())
    }

    pub(crate) fn is_to_self(&self, known: &Known) -> bool {
        let mut paid = known.tx.output.iter().filter(|output| !output.script_pubkey.is_op_return());
        paid.all(|output| self.keys.owner(&output.script_pubkey).is_some())
    }

    /// Whether a transaction touches the wallet in more than the taking of its offers.
    pub(crate) fn has_own_part(&self, known: &Known) -> bool {
        let sales = self.sales_in(known);
        let inputs = known.spends().map(|from| self.own_key(&from)).enumerate();
        let outputs =
            known.tx.output.iter().map(|to| self.keys.owner(&to.script_pubkey)).enumerate();
        inputs.chain(outputs).any(|(at, key)| key.is_some() && !sales.contains(&at))
    }

    /// What a restore has not been able to find out, in sentences.
    pub(crate) fn gaps(&self) -> Vec<String> {
        let Some(from) = self.position.searched_from else { return Vec::new() };
        let items = (1..=self.activities.last_id()).filter_map(|id| self.activities.get(id).ok());
        let (mut unpriced, mut unknown) = (0, 0);
        for activity in items {
            let restored = activity.offers.iter().any(|(_, offer)| offer.is_none());
            unpriced += usize::from(restored && activity.state == Some(State::Signed));
            let unseen =
                activity.txs.iter().filter(|(txid, _)| self.graph.txs[txid].moved.is_none());
            unknown +=
                unseen.filter(|(txid, _)| self.legs(*txid, |_| true).tokens.is_none()).count();
        }
        let unfound =
            self.entries.keys().filter(|outpoint| self.graph.output(outpoint).is_none()).count();
        let mut gaps = Vec::new();
        if from > self.network.genesis_height {
            gaps.push(format!("Blocks before {from} were not searched, so base coin and history from then are missing."));
        }
        let counted = [
            (
                unfound,
                "Token outputs that count in the balance but can't be spent until a search finds their transactions",
            ),
            (
                unpriced,
                "Offers that anyone who holds their text can still take, at a price that the chain does not record",
            ),
            (
                unknown,
                "Past transactions whose token amounts can't be told from the chain's filters",
            ),
        ];
        gaps.extend(
            counted
                .iter()
                .filter(|(count, _)| *count > 0)
                .map(|(count, what)| format!("{what}: {count}.")),
        );
        gaps
    }
}
