//! One of the wallet's orders on its way through the market: what the node must hear before it is
//! previewed or placed, and what the node makes of that.
//!
//! A driver gives a [`Clearance`] to [`Trading::clear`](crate::Trading::clear), which does the waits. Once
//! it is back, the driver has it place the order in one turn of the wallet.

use std::sync::Arc;

use bitcoin::Psbt;
use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Advice, Outcome, Placement, Preview};
use kestrel_wallet::{
    Action, Error, Ledger, Order, Proposal, Quoting, Relisting, RunId, Side, Terms, Wallet,
};

use crate::price::{Prices, fee_warning};
use crate::trading::{Heard, Needs};
use crate::{BestRows, Foreseen, Warrant};

#[derive(Clone)]
pub struct Clearance {
    order: Order,
    /// The node's present run.
    run: RunId,
    allows_crossing: bool,
    /// An error says why the waits could not be done.
    heard: Result<Heard, Error>,
    warrant: Option<Arc<dyn Warrant>>,
}

impl Clearance {
    pub fn new(order: Order, allows_crossing: bool, run: RunId) -> Self {
        Self { order, run, allows_crossing, heard: Err(Error::Unsynced), warrant: None }
    }

    pub fn under(self, warrant: Option<Arc<dyn Warrant>>) -> Self {
        Self { warrant, ..self }
    }

    pub fn is_cancellation(&self) -> bool {
        matches!(self.order.action, Action::Cancel(_)) || !self.needs_search()
    }

    /// Ending a ladder is often urgent, and needs no search.
    pub(crate) fn needs_search(&self) -> bool {
        !matches!(&self.order.action, Action::Quote(quoting)
            if matches!(&**quoting, Quoting::Ladder(ladder) if ladder.quotes.is_empty()))
    }

    /// What to wait for once the search has caught up.
    pub(crate) fn needs(
        &self,
        wallet: &mut Wallet,
        ledger: &dyn Ledger,
        time: u64,
    ) -> Result<Needs, Error> {
        let Order { action, dry_run, key, .. } = &self.order;
        let listed = match action {
            Action::Quote(quoting) => quoting.listed(wallet, (ledger, time), key.as_deref())?,
            _ => self.order.listed_offer(wallet),
        };
        let is_priced = action.is_trade() || listed.is_some();
        // Backing off is often urgent, and so waits for neither a provider nor the book.
        let is_new_price = action.is_trade() || listed.iter().any(|it| !it.only_backs_off());
        // A resumed quote stays paused until the node is synced, and its price needs no check.
        let resumes_anyhow = self.allows_crossing
            && matches!(action, Action::Quote(it) if matches!(**it, Quoting::Resume(_)));
        Ok(Needs {
            clocks: matches!(action, Action::Sell { seconds: Some(_), .. }),
            // A preview warns of a crossing even if that is allowed.
            book: listed.filter(|_| *dry_run || is_new_price && !self.allows_crossing),
            insists: action.offer().is_some() && !dry_run,
            // A view that has just gone stale can only delay a payment, but can misprice a trade.
            provider: is_new_price && !dry_run && !resumes_anyhow,
            rows: is_priced,
            swaps: is_priced && *dry_run,
        })
    }

    pub(crate) fn conclude(&mut self, heard: Result<Heard, Error>) {
        self.heard = heard;
    }

    /// Previews or places the order. A fault of its own is named before anything that the node has not heard.
    pub fn place(
        &self,
        wallet: &mut Wallet,
        ledger: &dyn Ledger,
        time: u64,
    ) -> Result<Placement, Error> {
        self.check_key(wallet)?;
        let mut proposal = Proposal::new(wallet, ledger, time, &self.order)?;
        let (is_new, listed) = (!proposal.is_repeat(), proposal.listed());
        if self.order.dry_run {
            let mut preview = proposal.preview()?;
            if !preview.advice.already_placed {
                self.advise(proposal.wallet(), listed, &mut preview)?;
            }
            return Ok(Outcome::Preview(preview).into());
        }
        if is_new {
            if let Some(warrant) = self.warrant.as_ref().filter(|_| !proposal.is_on_record()) {
                let preview = warrant.needs_preview().then(|| proposal.preview()).transpose()?;
                let only_backs_off = listed.as_ref().is_some_and(Relisting::only_backs_off);
                let order = Foreseen { preview: preview.as_ref(), only_backs_off };
                warrant.admit(proposal.wallet(), time, order)?;
            }
            self.admit(proposal.wallet(), listed)?;
        }
        proposal.place(self.allows_crossing)
    }

    /// The same for unsigned order `number`, whose signatures have come back in `psbts`.
    pub fn place_signed(
        &self,
        wallet: &mut Wallet,
        ledger: &dyn Ledger,
        time: u64,
        (number, psbts): (u64, &[Psbt]),
    ) -> Result<Outcome, Error> {
        self.check_key(wallet)?;
        let listed = self.order.listed_offer(wallet);
        self.admit(wallet, listed)?;
        wallet.place_signed(ledger, time, number, psbts)
    }

    fn check_key(&self, wallet: &Wallet) -> Result<(), Error> {
        self.order.key.iter().try_for_each(|key| wallet.require_verifiable_key(key, self.run))
    }

    fn admit(&self, wallet: &mut Wallet, listed: Option<Relisting>) -> Result<(), Error> {
        if !self.order.action.is_trade() && listed.iter().all(Relisting::only_backs_off) {
            return Ok(());
        }
        let heard = self.heard.as_ref().map_err(Error::clone)?;
        match (listed.filter(|_| !self.allows_crossing), &heard.rows) {
            _ if heard.lacks_provider => Err(Error::Unsynced),
            (Some(listed), Some(rows)) => rows.admit(wallet, &listed),
            (Some(_), None) => Err(Error::BookUnknown),
            (None, _) => Ok(()),
        }
    }

    /// Adds to a preview the warnings of a crossing, a high fee and a bad price.
    fn advise(
        &self,
        wallet: &Wallet,
        listed: Option<Relisting>,
        preview: &mut Preview,
    ) -> Result<(), Error> {
        let market = || -> Result<(&BestRows, &Prices), Error> {
            let Heard { rows, prices, .. } = self.heard.as_ref().map_err(Error::clone)?;
            Ok((rows.as_ref().ok_or(Error::BookUnknown)?, prices))
        };
        if let Some(listed) = &listed {
            market()?.0.advise(wallet, listed, preview);
        }
        if preview.fee.0 > 0 {
            wallet.weigh_fee_rate(preview.fee_rate, &mut preview.advice);
        }
        // The coin in a payment of tokens only carries them.
        if preview.advice.unit_price.is_some() || preview.tokens.0 == 0 {
            fee_warning(preview.coin, preview.fee)
                .into_iter()
                .for_each(|it| preview.advice.warn(it));
        }
        let Some(listed) = listed else {
            if preview.advice.unit_price.is_some() {
                let ((rows, prices), tokens) = (market()?, preview.tokens.0.unsigned_abs() as u64);
                prices.weigh(rows, (Side::Buy, Tokens(tokens)), &mut preview.advice);
            }
            return Ok(());
        };
        // On each side, the best that is added is weighed, and the best that backs off if takers like that more.
        for side in [Side::Sell, Side::Buy] {
            let best = |all: &[Terms]| {
                all.iter().copied().filter(|it| it.side == side).min_by(|a, b| a.cmp_for_taker(*b))
            };
            let added = best(&listed.added);
            let eased = best(&listed.eased)
                .filter(|eased| added.is_none_or(|added| eased.cmp_for_taker(added).is_lt()));
            for (terms, is_added) in [(added, true), (eased, false)] {
                let Some(Terms { tokens, price, .. }) = terms else { continue };
                let mut own = Advice::new(Some((tokens.0.into(), price.into())), Vec::new());
                let (rows, prices) = market()?;
                prices.weigh(rows, (side, tokens), &mut own);
                // Whatever the market's price is, a quote that backs off is nearer to it than it was.
                preview.advice.far_price |= own.far_price && is_added;
                preview.advice.provisional |= own.provisional && is_added;
                own.warnings.retain(|warning| !preview.advice.warnings.contains(warning));
                own.warnings.into_iter().for_each(|warning| preview.advice.warn(warning));
            }
        }
        Ok(())
    }
}
