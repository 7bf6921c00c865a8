//! What a transaction means to its item: its kind, its legs and its fee.

use bitcoin::{OutPoint, Txid};
use kestrel_ledger::Tokens;

use crate::api::{self, Kind, State, Units};
use crate::base::{Side, has_payload, is_recovery, value_of};
use crate::facts::{Known, Legs, Made, have_same_terms};
use crate::history::Reader;
use crate::intents::{Activity, Offer, Role};

impl Reader<'_> {
    /// The inputs with which a buyer takes this wallet's offers. Each of those, with the output at
    /// the same index, belongs to its offer's item: one transaction may take several.
    pub fn sales_in(&self, known: &Known) -> Vec<usize> {
        let sold = known.spends().enumerate().filter(|(_, from)| self.is_sold_in(known, from));
        sold.map(|(index, _)| index).collect()
    }

    fn is_sold_in(&self, known: &Known, from: &OutPoint) -> bool {
        self.activities.listed.contains_key(from) && self.takes(known, from)
    }

    /// What this wallet paid. None if it shared the inputs with someone and kept no record.
    pub fn fee(&self, known: &Known) -> Option<i128> {
        if let Some(made) = &known.made {
            return Some(made.fee.into());
        }
        if known
            .spends()
            .all(|from| self.own_key(&from).is_none() || self.activities.listed.contains_key(&from))
            && !self.is_all_own(known)
        {
            let is_sale = !self.has_own_part(known, &self.sales_in(known));
            return (is_sale || !self.may_lack_inputs(known)).then_some(0);
        }
        if self.is_all_own(known) {
            return self.left_to_miners(known, known.spends());
        }
        if self.migrates_unknown_inputs(known) {
            // The rest came from outside the rings, and never was in a total.
            return self
                .net_coin(known)
                .filter(|_| !self.may_lack_inputs(known))
                .map(|net| (-net).max(0));
        }
        self.raised_fee(known).or_else(|| {
            let price = self.signed_coin_leg(known).filter(|_| !self.may_lack_inputs(known))?;
            Some(price - self.net_coin(known)?)
        })
    }

    /// The coin leg of another copy's swap, if this copy has signed a version on the same terms.
    fn signed_coin_leg(&self, known: &Known) -> Option<i128> {
        let (old, made) = self.signed_versions(known).find(|(old, _)| {
            have_same_terms(old, known)
                && [old, known].iter().all(|it| self.sales_in(it).is_empty())
        })?;
        Some(self.net_coin(old)? + i128::from(made.fee))
    }

    /// The fee of another copy's version that has all of an order's inputs, and adds only the wallet's.
    fn raised_fee(&self, known: &Known) -> Option<i128> {
        let (old, made) = self
            .signed_versions(known)
            .find(|(old, _)| old.spends().all(|from| known.input_of(&from).is_some()))?;
        let added = known.spends().filter(|from| old.input_of(from).is_none());
        let brought = i128::from(made.fee) + i128::from(value_of(&old.tx.output));
        Some(brought + self.left_to_miners(known, added)?)
    }

    /// The versions that this copy has signed of the deal in a transaction's item.
    pub fn signed_versions(&self, known: &Known) -> impl Iterator<Item = (&Known, &Made)> {
        let item = known.activity.and_then(|id| self.activities.get(id).ok());
        let versions = item.into_iter().flat_map(|item| item.versions(self.graph, Role::Deal));
        versions.filter_map(|(_, old)| Some((old, old.made.as_ref()?)))
    }

    /// The price of the offer that another copy has opened for an item. An opening does not hold its
    /// price, so only the tag of a key that fixes the price shows it to be the one signed here.
    fn shared_price(&self, opening: Txid) -> Option<u64> {
        let known = &self.graph.txs[&opening];
        let id = known.activity?;
        let offer = self.activities.get(id).ok()?.offers.iter().find_map(|(_, it)| it.as_ref())?;
        let mut keys = self.requests.bound_to(id);
        keys.any(|key| self.tagger(key).has_tagged(opening, &known.tx)).then_some(offer.price)
    }

    pub fn sale_legs(&self, outpoint: &OutPoint, offer: Option<&Offer>) -> Legs {
        match self.graph.mined_spender(outpoint).filter(|(_, known)| self.takes(known, outpoint)) {
            Some((txid, known)) => self.legs(txid, |at| Some(at) == known.input_of(outpoint)),
            None => Legs {
                tokens: self.amounts().on(outpoint).map(|amount| -i128::from(amount.0)),
                likely_tokens: self.amount_on(outpoint).map(|amount| -i128::from(amount.0)),
                coin: offer
                    .map(|offer| offer.price)
                    .or_else(|| self.shared_price(outpoint.txid))
                    .map(i128::from),
            },
        }
    }

    pub fn deal_legs(&self, txid: Txid) -> Legs {
        let known = &self.graph.txs[&txid];
        let sales = self.sales_in(known);
        if self.may_lack_inputs(known) {
            let tokens = self.tokens_without_parents(txid, &sales);
            return Legs::exact(tokens, self.signed_coin_leg(known));
        }
        let legs = self.legs(txid, |at| !sales.contains(&at));
        // Only a swap that is known from the chain alone has an unknown fee inside its coin leg.
        let fee =
            self.fee(known).or_else(|| self.signed_versions(known).next().is_none().then_some(0));
        Legs { coin: legs.coin.zip(fee).map(|(coin, fee)| coin + fee), ..legs }
    }

    /// The token leg, apart from `sales`, where it can be told without knowing whose the inputs are.
    fn tokens_without_parents(&self, txid: Txid, sales: &[usize]) -> Option<i128> {
        let known = &self.graph.txs[&txid];
        if is_recovery(&known.tx) || !has_payload(&known.tx) {
            return Some(0);
        }
        let sold = self.legs(txid, |at| sales.contains(&at)).tokens?;
        Some(known.moved.as_ref()?.net() - sold)
    }

    pub fn kind_of(&self, txid: Txid, legs: Legs) -> Kind {
        let known = &self.graph.txs[&txid];
        // A swap's first output always pays the seller.
        let is_sale = || known.is_swap() && self.own_key(&OutPoint::new(txid, 0)).is_some();
        // Its item becomes the offer's once the search has found where the offer was opened.
        let ends_unfound_offer = || {
            let mut lots = known.spends().filter(|from| !self.activities.listed.contains_key(from));
            lots.any(|from| self.is_offered(&from))
        };
        // The offers that it takes belong to their own items, and the buyer has signed the rest.
        let sold = Vec::from_iter(known.spends().filter(|from| self.is_sold_in(known, from)));
        let (spends, reattaches) = (self.spends_own_beside(known, &sold), self.reattaches(txid));
        match (legs.likely_tokens.map(i128::signum), legs.coin.map(i128::signum)) {
            _ if self.network.genesis_txid == Some(txid) => Kind::Receive,
            _ if reattaches.is_none() => Kind::Unknown,
            _ if reattaches == Some(true) => Kind::Reattach,
            _ if self.detaches(txid, &sold) => Kind::Detach,
            (Some(-1), _) if is_sale() => Kind::Sell,
            _ if spends && self.graph.unexplained.contains(&txid) && self.is_unexplained(txid) => {
                Kind::Unknown
            }
            _ if self.migrates_unknown_inputs(known) => match self.may_lack_inputs(known) {
                true => Kind::Unknown,
                false => Kind::Receive,
            },
            (Some(1), _) if spends => Kind::Buy,
            _ if self.may_lack_inputs(known) || ends_unfound_offer() => Kind::Unknown,
            _ if !spends => Kind::Receive,
            _ if self.is_all_own(known) => Kind::Send,
            (Some(-1), _) => Kind::Sell,
            (None, _) if !known.is_swap() => Kind::Send,
            (None, _) if is_sale() => Kind::Sell,
            (None, _) => Kind::Buy,
            (_, Some(1)) => Kind::Receive,
            _ => Kind::Send,
        }
    }

    /// Whether a transaction spent tokens as plain coin, other than those of the `sold` lots.
    fn detaches(&self, txid: Txid, sold: &[OutPoint]) -> bool {
        let known = &self.graph.txs[&txid];
        let has_proof =
            known.block.is_some_and(|block| self.graph.detachment(block, txid).is_some());
        let (is_plain, mut amounts) = (!self.is_transfer(txid), self.amounts());
        known.spends().filter(|from| !known.has_moved(from) && !sold.contains(from)).any(|from| {
            (has_proof || is_plain && self.graph.recovered.contains_key(&from))
                && self.own_key(&from).is_some()
                && amounts.likely_on(&from) != Some(Tokens::ZERO)
        })
    }

    /// The version of its payment or swap that an item shows.
    pub fn shown_deal(&self, item: &Activity) -> Option<Txid> {
        let old = self.old_outcome(item).filter(|(state, _)| *state != State::Cancelled);
        let likeliest = || Some(self.read(item).version(Role::Deal)?.0);
        old.and_then(|(_, txid)| txid).or_else(likeliest).or(item.txs.first().map(|it| it.0))
    }

    /// What an item moves if it completes, before its fee.
    pub fn legs_of(&self, item: &Activity) -> Legs {
        match (self.shown_listing(item), self.shown_deal(item), &item.negotiation) {
            (Some((outpoint, offer)), ..) => self.sale_legs(outpoint, offer.as_ref()),
            (_, Some(txid), _) => self.deal_legs(txid),
            (_, _, Some(negotiation)) => {
                let sign = if negotiation.terms.side == Side::Buy { 1 } else { -1 };
                let (tokens, price) = (negotiation.terms.tokens.0, negotiation.terms.price);
                Legs::exact(Some(sign * i128::from(tokens)), Some(-sign * i128::from(price)))
            }
            _ if item.kind == Some(Kind::Order) || item.merged_into.is_some() => {
                Legs::exact(Some(0), Some(0))
            }
            _ => Legs::default(),
        }
    }

    /// The fee that goes with an item's legs. The item itself has only the fees that are paid or expected,
    /// but a deal that providers refuse can still be mined.
    pub fn fee_if_mined(&self, item: &api::Activity) -> Option<Units> {
        let is_open = matches!(item.state, State::Signed | State::Pending | State::Reorged);
        let is_refused = is_open && item.fee == Some(Units(0));
        let signed = || Some(self.newest_version(item.id).ok()?.1.made.as_ref()?.fee.into());
        is_refused.then(signed).flatten().or(item.fee)
    }
}
