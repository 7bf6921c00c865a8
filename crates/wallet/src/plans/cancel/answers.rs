//! The cancellations that nobody previews, and the one policy for their fees.

use bitcoin::Txid;

use crate::base::{BUDGET_SHARE, Error, FEE_RATE_KVB, FEE_REDUCTIONS, Fee, RENEWAL_FEE_FACTOR};
use crate::facts::whole_fee;
use crate::intents::{Item, Role, Threat};
use crate::plans::{Canceller, Draft, Funded, Plan};

/// What a cancellation may pay unasked.
struct Allowance {
    rate: u64,
    most: u64,
    /// A live swap that has reached the full nodes completes as ordered, so its cancellation outbids
    /// nothing. And its bound holds even if no cancellation is that cheap.
    is_live_swap: bool,
}

impl Canceller<'_> {
    /// Each version gets its answer in advance, which is sent once it can be mined. A live swap has too
    /// small an allowance for that.
    pub fn threats_due(&self, id: u64) -> Vec<Threat> {
        let item = self.activities.get(id).ok().filter(|it| it.is_cancel_asked(self.graph));
        let item = item.filter(|it| it.negotiation.is_none() || self.read(it).is_unopposed());
        item.map_or_else(Vec::new, |item| self.read(item).unanswered())
    }

    /// Whether the allowance is too small for any cancellation of a stalled swap.
    pub fn is_too_dear_to_cancel(&self, id: u64) -> bool {
        let plan = self.threat_to_cancel(id).and_then(|threat| self.plan_answer(id, threat, None));
        matches!(plan, Err(Error::Changed(_)))
    }

    /// The very cancellation that another copy of the wallet made, and that a fork has removed. The chain
    /// gave it without its signatures. Full nodes mostly still hold it, and a new one would evict what that
    /// copy has built on it.
    pub fn plan_removed_cancellation(&self, id: u64) -> Option<Plan> {
        let removed = self.read(self.activities.get(id).ok()?).open_version(Role::Cancel);
        let (txid, known) = removed.filter(|(txid, known)| {
            known.made.is_none() && self.is_all_own(known) && self.view().is_sound(*txid)
        })?;
        let psbt = self.graph.unsigned_copy(&known.tx)?;
        let fee = psbt.fee().ok()?.to_sat();
        let last = self.own_key(&known.outpoints(txid).last()?);
        let change = last.is_some_and(|key| key.branch.is_coin());
        let funded = Funded { psbt, fee, rate: self.fee_estimate(), change };
        Some(Plan::of(Item::Old(id), Role::Cancel, funded))
    }

    /// It leaves an offer's opening alone, and so stops nothing that the owner was not told of.
    pub fn plan_answer(
        &self,
        id: u64,
        threat: Threat,
        ordered: Option<u64>,
    ) -> Result<Plan, Error> {
        let draft = match threat.lot {
            Some(lot) => self.draft_withdrawal(lot),
            None => self.draft_rival(threat.txid, &[threat])?,
        };
        let (stops, _) = self.side_effects(id, &draft, &[], "cancellation");
        let reserve = threat.lot.and_then(|lot| self.spend_reserve(lot));
        let funded = self.fund_answer((id, ordered), &draft, reserve)?;
        Ok(Plan { stops, ..Plan::of(Item::Old(id), Role::Cancel, funded) })
    }

    /// The fee policy. A cancellation pays the ordered or else the usual rate and outbids its rivals, as far as its allowance
    /// goes. Failing that it pays the offer's whole `reserve`, or else the least that full nodes relay.
    fn fund_answer(
        &self,
        (id, ordered): (u64, Option<u64>),
        draft: &Draft,
        reserve: Option<Funded>,
    ) -> Result<Funded, Error> {
        let (item, least) = (self.activities.get(id)?, *FEE_RATE_KVB.start());
        let Allowance { mut rate, most, is_live_swap } = self.allowance(id, ordered)?;
        let reserved = reserve.as_ref().map_or(0, |funded| funded.fee);
        let most = most.max(reserved);
        let at = |rate| self.fund_cancellation(draft.clone(), &|_| Ok(Fee::at(rate)));
        // A mempool that holds the item's lost cancellation ends it with that.
        let is_rival = |txid: Txid| {
            !is_live_swap
                && !item.txs.contains(&(txid, Role::Cancel))
                && !self.verdicts.is_refused(txid)
        };
        let outbidding = |draft: &Draft| Ok(Fee { rate, ..self.outbid(draft, None, is_rival)? });
        let usual = self.fund_cancellation(draft.clone(), &outbidding);
        let mut funded = usual.ok().filter(|it| it.fee <= most).map_or_else(|| at(rate), Ok);
        let mut is_reduced = false;
        for _ in 0..FEE_REDUCTIONS {
            let Ok(Funded { fee, .. }) = funded else { break };
            if fee <= most {
                break;
            }
            rate = (u128::from(rate) * u128::from(most) / u128::from(fee)) as u64;
            (funded, is_reduced) = (at(rate.max(least)), true);
        }
        let fits = |it: &Funded| it.fee <= most && (!is_reduced || it.fee >= reserved);
        if let Some(funded) = funded.ok().filter(fits).or(reserve) {
            return Ok(funded);
        }
        let too_dear = Error::Changed("a cancellation would cost more than was agreed".into());
        Some(at(least)?).filter(|it| it.fee <= most || !is_live_swap).ok_or(too_dear)
    }

    /// For a live swap, a taker may pay its own fee again, and a maker what is left of its quote's fee
    /// budget. Neither pays more than the swap does, and so neither can replace it.
    fn allowance(&self, id: u64, ordered: Option<u64>) -> Result<Allowance, Error> {
        let item = self.activities.get(id)?;
        let swap = self.read(item).version(Role::Deal).filter(|_| item.negotiation.is_some());
        let Some((_, swap)) = swap else {
            let most = self.most_for_renewal(id, 0)?;
            let rate = ordered.unwrap_or(self.fee_estimate());
            return Ok(Allowance { rate, most, is_live_swap: false });
        };
        let own_fee = swap.made.as_ref().map_or(0, |made| made.fee);
        let quote = item.quote.and_then(|quote| self.postings.get(quote));
        // A new version takes the place of a lost one, whose fee is then never paid.
        let budget = |quote| self.fee_budget_left(quote) + self.dearest_cancellation(item);
        Ok(Allowance {
            rate: self.fee_estimate().max(own_fee * 1000 / swap.tx.vsize() as u64),
            most: quote
                .map_or(own_fee, budget)
                .min(whole_fee(self.graph, swap).unwrap_or(u64::MAX)),
            is_live_swap: true,
        })
    }

    /// The allowance of any other item, once its owner has also agreed to `fee`. It is in proportion to
    /// the fees that were agreed, or to the price. Ending an offer is worth up to its whole price.
    pub fn most_for_renewal(&self, id: u64, fee: u64) -> Result<u64, Error> {
        let item = self.activities.get(id)?;
        let deals = item.versions(self.graph, Role::Deal);
        let fees = deals.filter_map(|(_, known)| Some(known.made.as_ref()?.fee));
        let agreed = fees.fold(self.dearest_cancellation(item).max(fee), u64::max);
        let price = self.legs_of(item).coin.map_or(0, |coin| coin.unsigned_abs() as u64);
        let worth = if item.offers.is_empty() { price / BUDGET_SHARE } else { price };
        Ok((RENEWAL_FEE_FACTOR * agreed).max(worth))
    }
}
