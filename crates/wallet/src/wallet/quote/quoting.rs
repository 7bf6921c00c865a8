//! The orders that post, change or resume live quotes, as a [`Proposal`](crate::wallet::Proposal) takes them.
//! They sign nothing, and so have no transaction to plan.

use serde::Serialize;

use crate::api::{Activity, Ladder, Outcome, Placement, Preview, Requote, Rungs};
use crate::base::{Error, Ledger, PreviewKey, Result};
use crate::history::Relisting;
use crate::intents::Quoting;
use crate::wallet::Wallet;

impl Quoting {
    /// What it would change among the wallet's listings, or None if `key` has placed it already. It
    /// refuses an order that has a fault of its own.
    pub fn plan(
        &self,
        wallet: &mut Wallet,
        (ledger, time): (&dyn Ledger, u64),
        key: Option<&str>,
    ) -> Result<Option<Relisting>> {
        if self.is_placed(wallet, key)? {
            return Ok(None);
        }
        Ok(Some(match self {
            Self::Post(quote) => {
                let posting = quote.posting()?;
                wallet.plan_quote(ledger, time, &posting, posting.terms.tokens)?;
                wallet.listed_by_adding(posting.terms)
            }
            Self::Change(id, change) => wallet.listed_by_change(ledger, time, *id, change)?,
            Self::Ladder(ladder) => wallet.plan_ladder(ledger, time, ladder)?.listed,
            Self::Resume(id) => wallet.listed_by_resuming(time, *id),
        }))
    }

    /// It refuses the key of another order.
    fn is_placed(&self, wallet: &Wallet, key: Option<&str>) -> Result<bool> {
        // Any copy would carry out a key that names a coin, and a quote leaves that coin unspent.
        if PreviewKey::binding_of(key).is_some() {
            return Err(Error::KeyReused);
        }
        let item = match self {
            Self::Post(quote) => (wallet.recall(key, &quote.identity_without_fees()))
                .or_else(|_| wallet.recall(key, &quote.identity())),
            Self::Change(id, to) => wallet.recall(key, &(id, to.identity_under(wallet, key))),
            Self::Ladder(ladder) => wallet.recall(key, &ladder.identity_under(wallet, key)),
            Self::Resume(_) => Ok(None),
        };
        Ok(item?.is_some())
    }

    /// What a new order would do if all of its quotes were taken.
    pub(crate) fn preview(
        &self,
        wallet: &mut Wallet,
        (ledger, time): (&dyn Ledger, u64),
    ) -> Result<Preview> {
        match self {
            Self::Post(quote) => wallet.preview_quote(ledger, time, &quote.posting()?),
            Self::Change(id, change) => wallet.preview_requote(ledger, time, *id, change),
            Self::Ladder(ladder) => {
                let plan = wallet.plan_ladder(ledger, time, ladder)?;
                wallet.preview_ladder(ledger, time, &plan)
            }
            Self::Resume(_) => Err(Error::BadRequest("resuming a quote has no dry run".into())),
        }
    }

    /// Gives the items of the order's quotes. It changes nothing if `key` has placed the order.
    pub(crate) fn place(
        &self,
        wallet: &mut Wallet,
        (ledger, time): (&dyn Ledger, u64),
        key: Option<&str>,
    ) -> Result<Vec<Activity>> {
        let item = match self {
            Self::Post(quote) => {
                let post = |wallet: &mut Wallet| wallet.quote(ledger, time, &quote.posting()?);
                match key {
                    Some(key) if let Some(id) = wallet.item_under(key) => wallet.activity(id),
                    Some(text) if text.parse::<PreviewKey>().is_ok() => {
                        wallet.once(key, &quote.identity_without_fees(), post)
                    }
                    _ => wallet.once(key, &quote.identity(), post),
                }
            }
            Self::Change(id, to) => {
                let change = |wallet: &mut Wallet| wallet.requote(ledger, time, *id, to);
                wallet.once(key, &(id, to.identity_under(wallet, key)), change)
            }
            Self::Ladder(ladder) => {
                return Ok(wallet.set_ladder(ledger, time, (ladder, key))?.items);
            }
            Self::Resume(Some(id)) => wallet.resume(time, *id).and_then(|id| wallet.activity(id)),
            Self::Resume(None) => {
                let resumed = wallet.resume_all(time);
                return wallet.items(resumed);
            }
        };
        Ok(vec![item?])
    }

    /// The reply for those items.
    pub(crate) fn reply(&self, mut items: Vec<Activity>) -> Placement {
        match self {
            Self::Ladder(_) | Self::Resume(None) => Placement::Quotes(Rungs { items }),
            _ => Outcome::Placed(items.remove(0)).into(),
        }
    }
}

impl Ladder {
    /// What makes a repeat with the same key the same change. Wallets keep its hash for good.
    pub fn identity_under(&self, wallet: &Wallet, key: Option<&str>) -> impl Serialize + use<'_> {
        let with = |rate, budget| ("ladder", &self.quotes, self.seconds, rate, budget);
        wallet.request_under(key, with(self.least_fee_rate, self.fee_budget), with(None, None))
    }
}

impl Requote {
    pub fn identity_under(&self, wallet: &Wallet, key: Option<&str>) -> impl Serialize + use<> {
        let without_fees = Self { least_fee_rate: None, fee_budget: None, ..self.clone() };
        wallet.request_under(key, self.identity(), without_fees.identity())
    }
}
