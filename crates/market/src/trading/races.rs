//! What an order keeps of the races that it has lost, and how long it goes on.

use std::task::{Poll, ready};
use std::time::Duration;

use bitcoin::Txid;
use kestrel_wallet::{Error, Ties};

use super::Turn;
use super::canceller::cancel;
use super::unspent::UnspentCheck;
use crate::limits::{MAX_LOSSES, ORDER_TIME, RACING_TIME, SEARCH_POLL};

pub(super) struct Races {
    /// For the next swap.
    ties: Ties,
    losses: u8,
    /// Asks whether the swap to replace has lost by the wallet's own coins. Another copy of the wallet
    /// may have carried out the order, or a maker may have sent the swap after all. It goes by most
    /// providers, since one quick liar can be behind the verdict too.
    own_coins: Option<UnspentCheck>,
    is_chained: bool,
    /// The last item with a version that its maker has not completed, and still could.
    stalled: Option<u64>,
    began: Duration,
    /// No further swap starts after this.
    deadline: Duration,
}

impl Races {
    pub fn new(ties: Ties, now: Duration) -> Self {
        let deadline = now + ORDER_TIME;
        Self {
            ties,
            losses: 0,
            own_coins: None,
            is_chained: false,
            stalled: None,
            began: now,
            deadline,
        }
    }

    pub fn ties(&self) -> &Ties {
        &self.ties
    }

    pub fn losses(&self) -> u8 {
        self.losses
    }

    pub fn is_over(&self, now: Duration) -> bool {
        now >= self.deadline || self.losses >= MAX_LOSSES
    }

    /// Another taker has got to a row before the order signed for it.
    pub fn note_late(&mut self) {
        self.losses += 1;
    }

    /// The swap in this item has lost, and the next one is to replace it.
    pub fn note_lost(&mut self, turn: &mut Turn, id: u64) -> Result<(), Error> {
        let coins = turn.wallet.coins_to_keep(id)?;
        self.own_coins = Some(UnspentCheck::begin(turn, coins));
        (self.ties.replaces, self.is_chained) = (Some(id), true);
        self.deadline = (turn.now() + ORDER_TIME).min(self.began + RACING_TIME);
        self.note_late();
        Ok(())
    }

    /// The maker has not completed the swap in this item. Replacing the swap ends that maker's option as
    /// a cancellation would, and costs no second fee.
    pub fn note_stalled(&mut self, turn: &mut Turn, id: u64) -> Result<(), Error> {
        self.stalled = Some(id);
        self.note_lost(turn, id)
    }

    pub fn has_stalled(&self, id: u64) -> bool {
        self.stalled == Some(id)
    }

    /// Cancels a stalled swap that the order has found nothing to replace with.
    pub fn end(&self, turn: &mut Turn) {
        if let Some(id) = self.ties.replaces.filter(|&id| self.has_stalled(id)) {
            cancel(turn, id, "the maker did not complete the swap");
        }
    }

    /// The swaps from here on are parts of this limit order.
    pub fn tie_to(&mut self, order: u64) {
        self.ties.order = Some(order);
    }

    pub fn note_signed(&mut self, swap: Txid) {
        (self.ties.replaces, self.ties.follows) = (None, self.is_chained.then_some(swap));
    }

    /// It is ready once the next swap may be signed. Poll it in every turn.
    pub fn poll(&mut self, turn: &mut Turn) -> Poll<Result<(), Error>> {
        let Some(id) = self.ties.replaces else {
            // Another order's lost swap has freed its coins, and that order can go on with no others.
            if turn.wallet.has_racing_loser() && !self.is_over(turn.now()) {
                turn.has_reached(turn.now() + SEARCH_POLL);
                return Poll::Pending;
            }
            return Poll::Ready(Ok(()));
        };
        turn.wallet.coins_to_keep(id)?;
        if let Some(check) = &mut self.own_coins
            && ready!(check.poll_majority(turn)) == Some(true)
        {
            let why = format!("providers say that the coins of item {id} are spent");
            return Poll::Ready(Err(Error::WrongState(why)));
        }
        self.own_coins = None;
        Poll::Ready(Ok(()))
    }
}
