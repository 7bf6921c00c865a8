//! What a node must have heard before it signs one of the wallet's orders, and what it makes of that.
//!
//! A driver does each [`Wait`] that [`Clearance::next_wait`] names, and then has the clearance place the
//! order in one turn of the wallet.

use std::collections::VecDeque;
use std::time::Duration;

use bitcoin::Psbt;
use kestrel_wallet::api::{Outcome, Placement};
use kestrel_wallet::{Action, Error, Ledger, Order, Proposal, RunId, Side, Terms, Wallet};

use crate::BestRows;
use crate::limits::{BOOK_RETRY, OFFER_BOOK_WAIT};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Wait {
    /// For the search to reach [`Wallet::signs_from`], but no longer than
    /// [`ORDER_SEARCH_WAIT`](crate::limits::ORDER_SEARCH_WAIT).
    Search,
    /// For the providers' clocks, which go to [`Wallet::set_clock_lead`].
    Clocks,
    /// For the rows that an offer on these terms could cross. They go to [`Clearance::on_rows`].
    Book(Terms),
    Pause(Duration),
    /// For a new statement of a current provider. If one comes, call [`Clearance::on_provider`].
    Provider,
}

#[derive(Clone)]
pub struct Clearance {
    order: Order,
    /// The node's present run.
    run: RunId,
    allows_crossing: bool,
    waits: VecDeque<Wait>,
    /// The order's offer, and the rows that it is compared with.
    compared: Option<(Terms, BestRows)>,
    /// When it stops asking for a book that nobody shows.
    book_deadline: Option<Duration>,
    lacks_provider: bool,
}

impl Clearance {
    pub fn new(order: Order, allows_crossing: bool, run: RunId) -> Self {
        let has_end = matches!(order.action, Action::Sell { seconds: Some(_), .. });
        // A preview warns of a crossing even if that is allowed.
        let compared = offer_of(&order).filter(|_| order.dry_run || !allows_crossing);
        // A view that has just gone stale can only delay a payment, but can misprice a trade.
        let lacks_provider = order.action.is_trade() && !order.dry_run;
        let waits = [
            Some(Wait::Search),
            has_end.then_some(Wait::Clocks),
            compared.map(Wait::Book),
            lacks_provider.then_some(Wait::Provider),
        ];
        let (waits, compared, book_deadline) = (waits.into_iter().flatten().collect(), None, None);
        Self { order, run, allows_crossing, waits, compared, book_deadline, lacks_provider }
    }

    pub fn next_wait(&mut self) -> Option<Wait> {
        self.waits.pop_front()
    }

    /// An offer that is to be signed asks again if nobody has shown the book, since a busy provider refuses.
    pub fn on_rows(&mut self, rows: BestRows, is_synced: bool, now: Duration) {
        let Some(terms) = offer_of(&self.order) else { return };
        let deadline = *self.book_deadline.get_or_insert(now + OFFER_BOOK_WAIT);
        if !rows.is_heard() && !self.order.dry_run && is_synced && now < deadline {
            self.waits.push_front(Wait::Book(terms));
            self.waits.push_front(Wait::Pause(BOOK_RETRY));
        }
        self.compared = Some((terms, rows));
    }

    pub fn on_provider(&mut self) {
        self.lacks_provider = false;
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
        let is_new = !proposal.is_repeat();
        if self.order.dry_run {
            let mut preview = proposal.preview()?;
            if let Some((terms, rows)) = self.compared.as_ref().filter(|_| is_new) {
                let wallet = proposal.wallet();
                rows.advise(wallet, &wallet.listed_by_adding(*terms), &mut preview);
            }
            return Ok(Outcome::Preview(preview).into());
        }
        if is_new {
            self.admit(proposal.wallet())?;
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
        self.admit(wallet)?;
        wallet.place_signed(ledger, time, number, psbts)
    }

    fn check_key(&self, wallet: &Wallet) -> Result<(), Error> {
        self.order.key.iter().try_for_each(|key| wallet.require_verifiable_key(key, self.run))
    }

    /// It also refuses if the driver has left out a wait.
    fn admit(&self, wallet: &Wallet) -> Result<(), Error> {
        match &self.compared {
            _ if self.lacks_provider => Err(Error::Unsynced),
            Some((terms, rows)) => rows.check(wallet, &wallet.listed_by_adding(*terms)),
            None if self.allows_crossing || offer_of(&self.order).is_none() => Ok(()),
            None => Err(Error::BookUnknown),
        }
    }
}

/// None also for amounts that the wallet will refuse.
fn offer_of(order: &Order) -> Option<Terms> {
    let (tokens, price) = order.action.offer()?;
    Terms::new(Side::Sell, tokens, price).ok()
}
