//! Cancelling every standing offer, in a wallet that may not be synced.
//!
//! Each cancellation spends its offer's output and nothing else, and pays only this wallet. So however
//! stale the wallet's view is, it either costs that offer's reserve or can't be mined at all.

use bitcoin::OutPoint;

use crate::api::{Advice, Preview, Units};
use crate::base::{Error, Ledger, Result, items};
use crate::intents::{Item, Role};
use crate::keys::Sign;
use crate::plans::{Canceller, Pen, Permit, Plan, Purse, Series, Signed};

pub(crate) struct AllOffers {
    /// No cancellation rests on another, so that full nodes take each alone.
    cancellations: Vec<Series>,
    /// The offers that it cancels, or that are being cancelled already.
    pub items: Vec<u64>,
    pub preview: Preview,
}

impl Canceller<'_> {
    pub fn plan_all_offers(&self, ledger: &dyn Ledger) -> Result<AllOffers> {
        let block = self.history_block().ok_or(Error::Unsynced)?;
        let (mut cancellations, mut ids, mut warnings) = (Vec::new(), Vec::new(), Vec::new());
        for &id in &self.activities.unsettled {
            let threats = self.activities.get(id)?.threats(self.graph);
            for lot in threats.into_iter().filter_map(|threat| threat.lot) {
                let planned = self.sent_cancellation(&lot).is_none();
                match planned.then(|| self.plan_from_reserve(ledger, id, lot)).transpose() {
                    Ok(series) => {
                        cancellations.extend(series);
                        ids.push(id);
                    }
                    Err(why) => warnings.push(format!("This leaves item {id} open: {why}.")),
                }
            }
        }
        ids.dedup();
        warnings.push(match ids.is_empty() {
            true => format!("There is nothing to cancel as of block {}.", block.height),
            false => format!(
                "This cancels {}, as the wallet knew them at block {}. Each new cancellation pays \
                 its offer's whole reserve, or nothing if a buyer is first.",
                items(&ids),
                block.height
            ),
        });
        let fee: u64 = cancellations.iter().map(Series::fee).sum();
        let rate = cancellations.iter().map(|it| it.first().plan.funded.rate).min();
        let preview = Preview {
            fee_rate: rate.unwrap_or(self.fee_estimate()) as f64 / 1000.0,
            advice: Advice::new(None, warnings),
            // A repeat signs nothing more.
            key: None,
            ..Preview::new(block, Units(0), Units(0), fee.into())
        };
        Ok(AllOffers { cancellations, items: ids, preview })
    }

    fn plan_from_reserve(&self, ledger: &dyn Ledger, id: u64, lot: OutPoint) -> Result<Series> {
        let refusal = |why: &str| Error::WrongState(why.into());
        let tokens = ledger.entry(&lot).map(|entry| entry.amount).or_else(|| self.amount_on(&lot));
        let tokens =
            tokens.ok_or_else(|| refusal("the wallet can't tell what its output holds"))?;
        let draft = self.draft_to_self(self.draft_withdrawal(lot).inputs, tokens.0);
        let funded = self.spend_reserve_by(draft).ok_or_else(|| {
            refusal("it has no reserve, so only a synced wallet can choose a coin for its fee")
        })?;
        Series::of(&self.gate(ledger), Plan::of(Item::Old(id), Role::Cancel, funded), None)
    }
}

impl AllOffers {
    /// The only signatures that need no [`Purse::permit`].
    pub fn sign(self, purse: &Purse, ledger: &dyn Ledger, signer: &dyn Sign) -> Result<Signed> {
        if purse.requests.is_closed {
            return Err(Error::Stopping);
        }
        let pen = Pen { _permit: Permit(ledger), facts: purse.facts, signer };
        let signed = self.cancellations.into_iter().map(|series| Ok(series.sign(&pen)?.0));
        Ok(Signed(signed.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect()))
    }
}
