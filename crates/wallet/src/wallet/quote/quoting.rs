//! The orders that post, change or resume live quotes, as a [`Proposal`](crate::wallet::Proposal) takes them.
//! They sign nothing, and so have no transaction to plan.

use serde::Serialize;

use crate::api::{Activity, Outcome, Placement, Requote, Rungs};
use crate::base::{Ledger, Result};
use crate::history::Relisting;
use crate::intents::{Fingerprint, Quoting};
use crate::wallet::{QuotePlan, Scope, Wallet, fingerprint, is_bare};

impl Quoting {
    /// What it would change among the wallet's listings, or None if `key` has placed it already.
    pub fn listed(
        &self,
        wallet: &mut Wallet,
        at: (&dyn Ledger, u64),
        key: Option<&str>,
    ) -> Result<Option<Relisting>> {
        Ok(self.plan(wallet, at, key)?.map(|plan| plan.listed(&wallet.listings())))
    }

    /// None if `key` has placed it already. It refuses an order that has a fault of its own.
    pub(crate) fn plan(
        &self,
        wallet: &mut Wallet,
        (ledger, time): (&dyn Ledger, u64),
        key: Option<&str>,
    ) -> Result<Option<QuotePlan>> {
        wallet.require_key_of_run(key, &self.subject())?;
        if let Some(request) = self.request(wallet, key)
            && wallet.recall_hashed(key, request)?.is_some()
        {
            return Ok(None);
        }
        Ok(Some(match self {
            Self::Post(quote) => wallet.plan_quote(ledger, time, &quote.posting()?, None)?,
            Self::Change(id, change) => wallet.plan_requote(ledger, time, *id, change)?,
            Self::Ladder(ladder) => wallet.plan_ladder(ledger, time, ladder)?,
            Self::Resume(id) => {
                let (postings, open) = (&wallet.postings, wallet.listings().quotes(time));
                let is_meant = |quote| id.is_none_or(|id| postings.of_item(id) == Some(quote));
                let paused = open.filter(|it| !postings.is_active(it.id) && is_meant(it.id));
                let quotes =
                    paused.filter_map(|it| Some((Some(it.id), postings.get(it.id)?.settings)));
                QuotePlan { scope: Scope::Resume, quotes: quotes.collect() }
            }
        }))
    }

    /// What a preview's key is tied to. As for a market order, the price may differ from the preview's.
    pub(crate) fn subject(&self) -> impl Serialize {
        match self {
            Self::Post(quote) => ("quote", Some((quote.side, quote.tokens)), None),
            Self::Change(id, _) => ("change", None, Some(*id)),
            Self::Ladder(_) => ("ladder", None, None),
            Self::Resume(id) => ("resume", None, *id),
        }
    }

    /// What makes a repeat with `key` the same order. Wallets keep it for good.
    fn request(&self, wallet: &Wallet, key: Option<&str>) -> Option<Fingerprint> {
        let [whole, without_fees] = match self {
            Self::Post(quote) => {
                [fingerprint(&quote.identity()), fingerprint(&quote.identity_without_fees())]
            }
            Self::Change(id, to) => {
                let without_fees = Requote { least_fee_rate: None, fee_budget: None, ..to.clone() };
                [to, &without_fees].map(|to| fingerprint(&(id, to.identity())))
            }
            Self::Ladder(it) => {
                [(it.least_fee_rate, it.fee_budget), (None, None)].map(|(rate, budget)| {
                    fingerprint(&("ladder", &it.quotes, it.seconds, rate, budget))
                })
            }
            Self::Resume(_) => return None,
        };
        let saved = key.and_then(|key| wallet.requests.done.get(key)).map(|(saved, _)| *saved);
        // Earlier releases saved one of the two.
        if let Some(saved) = saved.filter(|saved| [whole, without_fees].contains(saved)) {
            return Some(saved);
        } else if !key.is_some_and(is_bare) {
            return Some(without_fees);
        }
        // A quote's fee settings are among its terms, so a bare key refuses others. But they may have come
        // from a dry run that named none, whose repeat must find the order. So half of the hash is without them.
        let (mut both, half) = (whole, whole.len() / 2);
        both[..half].copy_from_slice(&without_fees[..half]);
        Some(saved.filter(|it| !self.names_fees() && it[..half] == both[..half]).unwrap_or(both))
    }

    fn names_fees(&self) -> bool {
        let (rate, budget) = match self {
            Self::Post(it) => (it.least_fee_rate, it.fee_budget),
            Self::Change(_, it) => (it.least_fee_rate, it.fee_budget),
            Self::Ladder(it) => (it.least_fee_rate, it.fee_budget),
            Self::Resume(_) => (None, None),
        };
        rate.is_some() || budget.is_some()
    }

    /// Gives the items of the order's quotes. Without a plan it changes nothing.
    pub(crate) fn place(
        &self,
        wallet: &mut Wallet,
        (time, key): (u64, Option<&str>),
        plan: Option<QuotePlan>,
    ) -> Result<Vec<Activity>> {
        let mut ids = match (self, plan) {
            (Self::Resume(Some(id)), _) => vec![wallet.resume(time, *id)?],
            (Self::Resume(None), _) => wallet.resume_all(time),
            (_, None) => Vec::from_iter(key.and_then(|key| wallet.item_under(key))),
            (_, Some(plan)) => {
                let (request, id) = (self.request(wallet, key), plan.place(wallet, time)?);
                // A ladder that found nothing to change has no item, but its repeat might find something.
                request.into_iter().for_each(|request| wallet.bind(key, request, id));
                vec![id]
            }
        };
        if let Self::Ladder(_) = self {
            ids = wallet.listings().rungs(time).into_iter().map(|(_, it)| it.item).collect();
        }
        wallet.items(ids)
    }

    /// The reply for those items.
    pub(crate) fn reply(&self, mut items: Vec<Activity>) -> Placement {
        match self {
            Self::Ladder(_) | Self::Resume(None) => Placement::Quotes(Rungs { items }),
            _ => Outcome::Placed(items.remove(0)).into(),
        }
    }
}
