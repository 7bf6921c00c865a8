//! Cancelling every standing offer, in a wallet that may not be synced.
//!
//! Each cancellation spends its offer's output and nothing else, and pays only this wallet. So however
//! stale the wallet's view is, it either costs that offer's reserve or can't be mined at all.
//!
//! Unlike a synced cancellation, none replaces an opening whose chain is full, since not every full node
//! takes a replacement. Such an offer's cancellation is signed too, and the offer is named as open.

use std::collections::BTreeSet;

use bitcoin::OutPoint;

use super::Recall;
use crate::api::{Advice, Preview, Units};
use crate::base::{CANCELLATION_VBYTES, Error, Ledger, Result, items};
use crate::facts::progeny;
use crate::intents::{Item, Role, Threat};
use crate::plans::{Canceller, Funded, Plan, Series};

const PRUNED: &str = "This leaves open the offers from blocks that every provider has pruned, \
    which the wallet can't find.";

impl Canceller<'_> {
    /// It refuses while the search may yet find an offer.
    pub fn plan_all_offers(&self, ledger: &dyn Ledger) -> Result<Recall> {
        let block = self.history_block().ok_or(Error::Unsynced)?;
        let (mut series, mut ids, mut warnings) = (Series::default(), Vec::new(), Vec::new());
        let mut crowded_out = Vec::new();
        if !self.knows_every_offer(ledger) {
            self.search.lost_below().ok_or(Error::Rescanning(self.scanned()))?;
            warnings.push(PRUNED.into());
        }
        for &id in &self.activities.unsettled {
            let threats = self.activities.get(id)?.threats(self.graph);
            for (lot, threat) in threats.into_iter().filter_map(|it| Some((it.lot?, it))) {
                let added = self.plan_from_reserve(ledger, (id, threat), lot).and_then(|funded| {
                    let plan = funded.map(|it| Plan::of(Item::Old(id), Role::Cancel, it));
                    let sent = self.sent_cancellation(&lot);
                    match plan {
                        Some(plan) => series.push_apart(&self.gate(ledger), plan),
                        None => Ok(sent.is_some_and(|(txid, _)| self.is_crowded_out(txid))),
                    }
                });
                match added {
                    Ok(is_crowded_out) => {
                        ids.push(id);
                        crowded_out.extend(is_crowded_out.then_some(id));
                    }
                    Err(why) => warnings.push(format!("This leaves item {id} open: {why}.")),
                }
            }
        }
        ids.dedup();
        crowded_out.dedup();
        if !crowded_out.is_empty() {
            warnings.push(format!(
                "This leaves {} open until a block: full nodes have no room for more unconfirmed \
                 transactions on that chain. Send the cancellations again after the next block.",
                items(&crowded_out)
            ));
        }
        let ended = Vec::from_iter(ids.iter().copied().filter(|id| !crowded_out.contains(id)));
        if !ended.is_empty() {
            warnings.push(format!(
                "This cancels {}, as the wallet knew them at block {}. Each new cancellation pays \
                 its offer's whole reserve, or nothing if a buyer is first.",
                items(&ended),
                block.height
            ));
        } else if warnings.is_empty() {
            warnings.push(format!("There is nothing to cancel as of block {}.", block.height));
        }
        let rate = series.steps().iter().map(|it| it.plan.funded.rate).min();
        let preview = Preview {
            fee_rate: rate.unwrap_or(self.fee_estimate()) as f64 / 1000.0,
            advice: Advice::new(None, warnings),
            // A repeat signs nothing more.
            key: None,
            ..Preview::new(block, Units(0), Units(0), series.fee().into())
        };
        // A limit order would list its tokens again.
        let orders = BTreeSet::from_iter(ids.iter().flat_map(|&id| self.limit_orders.order_of(id)));
        let (orders, series) = (Vec::from_iter(orders), Some(series));
        Ok(Recall { orders, items: ids, series, rate: None, preview })
    }

    /// None if the offer has a cancellation that this could not improve on.
    fn plan_from_reserve(
        &self,
        ledger: &dyn Ledger,
        (id, threat): (u64, Threat),
        lot: OutPoint,
    ) -> Result<Option<Funded>> {
        let refusal = |why: &str| Error::WrongState(why.into());
        let new = self.draft_withdrawal_by(ledger, lot);
        let new = new.ok_or_else(|| refusal("the wallet can't tell what its output holds"));
        let new = new.and_then(|draft| {
            self.spend_reserve_by(draft).ok_or_else(|| {
                refusal("it has no reserve, so only a synced wallet can choose a coin for its fee")
            })
        });
        let is_lost = self.read(self.activities.get(id)?).unanswered().contains(&threat);
        let Some((txid, sent)) = self.sent_cancellation(&lot).filter(|_| !is_lost) else {
            return new.map(Some);
        };
        let paid = sent.made.as_ref().map_or(0, |made| made.fee);
        let dearer = new.ok().filter(|new| new.fee >= paid + CANCELLATION_VBYTES);
        if self.is_refused_cancellation(txid) {
            let why = "providers refuse its cancellation, and its reserve would pay no more";
            return dearer.map(Some).ok_or_else(|| refusal(why));
        }
        // With no provider, nothing tells whether full nodes still take its fee, and nothing else can
        // raise that. But later orders that rest on it must not be stopped.
        Ok(dearer.filter(|_| !ledger.is_synced() && progeny(self.graph, [txid]).len() == 1))
    }
}
