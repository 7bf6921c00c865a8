//! The budget for dials to the providers. No part of a node dials one without a [`Ticket`] from here.
//!
//! A provider's door bounds the visits that it serves, but nothing at its end bounds the dials that reach its
//! line and fail. Those are dearer, and each gives the caller a new reason to dial. So every dial is paid for
//! in advance, as one that fails, and most of the price comes back if the provider serves it.

use std::time::Duration;

use kestrel_chain::Work;

use crate::ProviderId;
use crate::limits::{
    DIAL_BURST, DIAL_PRICE_PER_PROVIDER, DIALS_PER_BLOCK, HIGHEST_DIAL_PRICE, REFUSED_PER_DIAL,
    SERVED_PER_DIAL,
};

/// Why a dial is wanted. Its number is how many dials it must leave to the more urgent reasons, for as long
/// as the provider is failing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    /// The cross-check waits for it.
    Question = 0,
    /// It may show that the node's own outage is over.
    Probe = 1,
    Routine = 2,
    /// A service calls a provider that is overdue, and must not keep the node from sending that one a nonce.
    Spare = 3,
}

/// Leave to dial one provider once. It goes back to [`Gate::settle`].
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Ticket {
    pub provider: ProviderId,
    pub priority: Priority,
    /// The provider has yet to serve its last dial, so this one is to use TCP alone.
    pub is_tcp_only: bool,
    issued_at: Duration,
    follows_stall: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Served,
    Refused,
    /// The provider hung up, or did not answer.
    Failed,
    /// The node's own end ended it. It may have reached the provider all the same.
    Lost,
}

#[derive(Clone, Copy, Default)]
struct Account {
    /// When all its dials so far will have been paid off.
    clear_at: Duration,
    open_tickets: u8,
    /// When the newest dial began that was served, and the newest that was not.
    served: Option<Duration>,
    unserved: Option<Duration>,
    /// The node has stalled since its last dial.
    has_stalled: bool,
}

pub(crate) struct Gate {
    accounts: Vec<Account>,
    /// The most work that the node has seen on its target.
    work: Work,
}

impl Gate {
    pub fn new(providers: usize, work: Work) -> Self {
        Self { accounts: vec![Account::default(); providers], work }
    }

    /// The time that pays for one dial which fails.
    fn price(&self) -> Duration {
        (DIAL_PRICE_PER_PROVIDER * self.accounts.len() as u32).min(HIGHEST_DIAL_PRICE)
    }

    pub fn opens_at(&self, provider: ProviderId, priority: Priority) -> Duration {
        let account = &self.accounts[usize::from(provider)];
        let reserve = if account.unserved > account.served { priority as u32 } else { 0 };
        account.clear_at.saturating_sub(self.price() * (DIAL_BURST - 1 - reserve))
    }

    pub fn is_open(&self, now: Duration, provider: ProviderId, priority: Priority) -> bool {
        now >= self.opens_at(provider, priority)
    }

    /// Whether a dial that fails would still leave half of the budget.
    pub fn has_plenty(&self, now: Duration, provider: ProviderId) -> bool {
        self.accounts[usize::from(provider)].clear_at <= now + self.price() * (DIAL_BURST / 2 - 1)
    }

    pub fn pass(
        &mut self,
        now: Duration,
        provider: ProviderId,
        priority: Priority,
    ) -> Option<Ticket> {
        self.is_open(now, provider, priority).then_some(())?;
        let price = self.price();
        let account = &mut self.accounts[usize::from(provider)];
        // Whatever has stalled this node may have stalled the fleet.
        let is_tcp_only =
            account.unserved > account.served || account.open_tickets > 0 || account.has_stalled;
        account.clear_at = account.clear_at.max(now) + price;
        account.open_tickets += 1;
        let follows_stall = std::mem::take(&mut account.has_stalled);
        Some(Ticket { provider, priority, is_tcp_only, issued_at: now, follows_stall })
    }

    pub fn settle(&mut self, now: Duration, ticket: Ticket, outcome: Outcome) {
        let price = self.price();
        let account = &mut self.accounts[usize::from(ticket.provider)];
        account.open_tickets -= 1;
        let cost = match outcome {
            // A starved node stalls again and again, and relays can end each of those.
            Outcome::Served if ticket.follows_stall => price,
            Outcome::Served => price / SERVED_PER_DIAL,
            Outcome::Refused if ticket.is_tcp_only => price / REFUSED_PER_DIAL,
            Outcome::Refused | Outcome::Failed | Outcome::Lost => price,
        };
        // What time has paid off meanwhile does not come back a second time.
        let owed = price.saturating_sub(now - ticket.issued_at);
        account.clear_at = account.clear_at.saturating_sub((price - cost).min(owed));
        let newest =
            if outcome == Outcome::Served { &mut account.served } else { &mut account.unserved };
        *newest = Some(ticket.issued_at).max(*newest);
    }

    /// A visit that was served has then left a call unanswered for all its time. That is as dear as a dial that fails.
    pub fn on_call_timed_out(&mut self, now: Duration, provider: ProviderId) {
        let price = self.price();
        let account = &mut self.accounts[usize::from(provider)];
        account.clear_at = (account.clear_at.max(now) + price).min(now + price * DIAL_BURST);
        account.unserved = Some(now);
    }

    /// Each new block may need a round. Only real work earns its dials, so no peer can.
    pub fn follow_work(&mut self, work: Work) {
        if work > self.work {
            let earned = self.price() * DIALS_PER_BLOCK;
            self.accounts
                .iter_mut()
                .for_each(|it| it.clear_at = it.clear_at.saturating_sub(earned));
            self.work = work;
        }
    }

    pub fn on_stall(&mut self) {
        self.accounts.iter_mut().for_each(|account| account.has_stalled = true);
    }

    /// `former` has each provider's place in the last roster. No ticket may be open.
    pub fn change_roster(&mut self, former: &[Option<ProviderId>]) {
        let account = |place: &Option<_>| place.map(|it| self.accounts[usize::from(it)]);
        self.accounts = former.iter().map(|place| account(place).unwrap_or_default()).collect();
    }
}
