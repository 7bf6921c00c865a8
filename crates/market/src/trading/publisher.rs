//! Keeps the wallet's offers and quotes listed.
//!
//! The wallet's file is the only record. What is listed is worked out from it again after every
//! change, and so after a crash too.

use std::task::Poll;
use std::time::Duration;

use bitcoin::OutPoint;
use kestrel_chain::BlockId;
use kestrel_wallet::{Quote, Retraction};

use super::counter::Counter;
use super::hosts::Hosts;
use super::{Effect, Turn, find_own};
use crate::limits::{SEARCH_POLL, SHEET_BLOCKS};
use crate::{Listing, Sheet, Stall};

#[derive(Default)]
pub(super) struct Publisher {
    stock: Option<Stock>,
    hosts: Hosts,
    /// The last sheet published.
    sheet: Option<Sheet>,
    published: Duration,
    /// The block at which that one was found to have no room. It is published anew at the next.
    left_out_at: Option<BlockId>,
    /// The slots of the smallest sheet with quotes that books may still hold.
    fewest_slots: Option<usize>,
    /// The empty sheet that withdraws it, signed ahead for when the wallet is locked.
    withdrawal: Option<Sheet>,
    /// The withdrawal of the sheet on the last stake. It waits for the new sheet, since orders wait
    /// for that only while they have the old one.
    abandoned: Option<Sheet>,
    /// Whether it has taken over the last run's withdrawal, which a crash may have kept from getting out.
    has_begun: bool,
    /// The serial of the sheet at whose renewal the hosts were last rotated.
    rotated: Option<u64>,
    /// The restored offers for whose prices the book has been fetched, and how long that is awaited.
    sought: (Vec<OutPoint>, Duration),
}

/// What the wallet has to list. Working it out takes a pass over the wallet's coins.
struct Stock {
    /// It holds while the block, the stock's version, the wallet's lock and the fee rate that it asks
    /// of its stock's parents stay as they were.
    basis: (BlockId, u64, [bool; 2], u64),
    /// When it was worked out, and when that must be done again at the latest.
    taken: Duration,
    expires: Option<Duration>,
    /// The quotes that can be traded with.
    quotes: Vec<Quote>,
    /// The output that a sheet stands on.
    stake: Option<OutPoint>,
}

impl Publisher {
    pub fn has_quotes(&self) -> bool {
        self.stock.as_ref().is_some_and(|stock| !stock.quotes.is_empty())
    }

    /// Has the next turn read the wallet again, which has gone back to what it had saved.
    pub fn reset(&mut self) {
        self.stock = None;
    }

    /// Empties the sheet of a node that is stopping, and says whether it had quotes. The wallet keeps
    /// the stake, so that the next start repeats a withdrawal that did not get out.
    pub fn withdraw(&mut self, turn: &mut Turn) -> bool {
        publish(turn, self.withdrawal.take().or(self.abandoned.take()))
    }

    pub fn poll(&mut self, turn: &mut Turn, counter: &Counter) {
        let is_closing = turn.is_about_to_lock();
        let basis = |turn: &Turn| {
            let locks = [turn.wallet.check_unlocked().is_err(), is_closing];
            (
                turn.ledger.block(),
                turn.wallet.stock_version(),
                locks,
                turn.wallet.usual_least_fee_rate(),
            )
        };
        if !turn.ledger.is_synced() {
            // A maker that was out of sync may have been paused, which no event shows.
            self.stock.iter_mut().for_each(|stock| stock.expires = Some(Duration::ZERO));
            let _ = self.has_quotes().then(|| self.hosts.poll(turn));
            return;
        }
        if !std::mem::replace(&mut self.has_begun, true) {
            self.abandoned =
                turn.wallet.retraction().map(|Retraction { until, serial, voucher }| Sheet {
                    stall: Stall::default(),
                    until,
                    serial,
                    voucher,
                });
        }
        let kept = self.stock.take().filter(|stock| {
            stock.basis == basis(turn) && !stock.expires.is_some_and(|at| turn.has_reached(at))
        });
        let stock = kept.unwrap_or_else(|| {
            let (quotes, expires, stake) = self.take_stock(turn);
            self.leave_stake(stake);
            Stock { basis: basis(turn), taken: turn.now(), expires, quotes, stake }
        });
        stock.expires.map(|at| turn.has_reached(at));
        if let Some(stake) = stock.stake {
            self.advertise(turn, counter, stake, &stock);
        }
        if self.sheet.is_some() || stock.quotes.is_empty() || stock.stake.is_none() {
            publish(turn, self.abandoned.take());
        }
        self.stock = Some(stock);
        self.check_room(turn);
        let obstacle = self.obstacle(turn);
        turn.wallet.set_obstacle(obstacle);
        turn.wallet.set_left_out(turn.gossip.left_out());
        if !turn.has_reached(self.sought.1) {
            turn.agenda.awaits_book = true;
            find_own(turn.wallet, turn.ledger, turn.gossip.book_mut());
        }
    }

    /// A book that has no room for a longer sheet keeps the shorter one, whose prices no longer hold.
    /// It does take a withdrawal.
    fn check_room(&mut self, turn: &mut Turn) {
        let unchecked =
            self.sheet.clone().filter(|_| self.has_quotes() && self.left_out_at.is_none());
        let Some(sheet) = unchecked.map(|sheet| Listing::Sheet(sheet.into())) else { return };
        let is_refused = !turn.gossip.book().has_room_for(&sheet, turn.ledger);
        if (is_refused || turn.gossip.left_out().contains(&sheet.outpoint()))
            && self.fewest_slots.take_if(|fewest| *fewest < sheet.slots()).is_some()
        {
            publish(turn, self.withdrawal.clone());
        } else if !is_refused {
            return;
        }
        self.left_out_at = Some(turn.ledger.block());
    }

    fn obstacle(&self, turn: &mut Turn) -> Option<&'static str> {
        if turn.is_about_to_lock() {
            return Some(
                "the wallet locks too soon to complete a swap, or is unlocked only for a command",
            );
        }
        let sheet = self.sheet.as_ref().filter(|_| self.has_quotes())?;
        if sheet.stall.routes.is_empty() {
            return Some("the node has no relay or provider that passes takers' calls on");
        }
        let has_room =
            self.left_out_at.is_none() && !turn.gossip.left_out().contains(&sheet.voucher.outpoint);
        (!has_room).then_some("the book is full of listings that have more tokens behind them")
    }

    /// Lists the standing offers, and gives the quotes, their first expiry and their stake.
    fn take_stock(&mut self, turn: &mut Turn) -> (Vec<Quote>, Option<Duration>, Option<OutPoint>) {
        let unpriced = turn.wallet.unpriced_offers();
        // An offer that the book lacks must not keep a laptop following the book for ever.
        if unpriced.iter().any(|offer| !self.sought.0.contains(offer)) {
            self.sought.1 = turn.gossip.look(turn.ledger, turn.now());
        }
        if !unpriced.is_empty() {
            find_own(turn.wallet, turn.ledger, turn.gossip.book_mut());
        }
        self.sought.0 = unpriced;
        for offer in turn.wallet.open_offers() {
            turn.emit(Effect::Publish(Listing::offer(offer, turn.height())));
        }
        // A split that can't be made now is tried again after the next change.
        if !turn.is_about_to_lock() {
            let _ = turn.wallet.restock(turn.ledger, turn.time());
        }
        let mut quotes = turn.wallet.open_quotes(turn.time());
        let seconds = quotes.iter().map(|quote| quote.seconds).min();
        let last = self.sheet.as_ref().map(|sheet| sheet.voucher.outpoint);
        let last = last.or(turn.wallet.listed_stake());
        let is_due = seconds.is_some() || last.is_some();
        let stake = is_due.then(|| turn.wallet.stake(last)).flatten();
        quotes.retain(|quote| quote.least <= quote.most && !turn.is_about_to_lock());
        let lasts = seconds.map(|seconds| Duration::from_secs(seconds.into()));
        // No event tells when the search has caught up.
        let is_searching = turn.wallet.ready_to_sign(turn.ledger).is_err() || stake.is_none();
        let lasts = lasts.map(|lasts| if is_searching { lasts.min(SEARCH_POLL) } else { lasts });
        (quotes, lasts.map(|lasts| turn.now() + lasts), stake)
    }

    /// Gives up the last sheet if it is not on `stake`.
    fn leave_stake(&mut self, stake: Option<OutPoint>) {
        if self.sheet.take_if(|last| stake != Some(last.voucher.outpoint)).is_some() {
            (self.abandoned, self.fewest_slots) = (self.withdrawal.take(), None);
        }
    }

    /// Publishes a sheet if the last one is out of date. An empty one withdraws it.
    fn advertise(&mut self, turn: &mut Turn, counter: &Counter, stake: OutPoint, stock: &Stock) {
        let last = self.sheet.as_ref();
        let blocks_left = last.map_or(0, |sheet| sheet.until.saturating_sub(turn.height()));
        // A fork may have moved a stake of base coin to another block, for which it needs a new proof.
        let stands = last.is_some_and(|sheet| turn.wallet.has_proof_of(&sheet.voucher));
        let is_fresh = stands && (SHEET_BLOCKS / 2..=SHEET_BLOCKS).contains(&blocks_left);
        let mut stall = Stall::default();
        if !stock.quotes.is_empty() {
            let serial = last.map(|sheet| sheet.serial);
            if !is_fresh && std::mem::replace(&mut self.rotated, serial) != serial {
                self.hosts.rotate(turn);
            }
            let Poll::Ready(routes) = self.hosts.poll(turn) else { return };
            let age = (turn.now() - stock.taken).as_secs() as u32;
            let aged =
                |quote: &Quote| Quote { seconds: quote.seconds.saturating_sub(age), ..*quote };
            let quotes = stock.quotes.iter().map(aged).collect();
            stall = Stall { key: counter.public_key(), routes, quotes };
        } else if last.map_or(turn.wallet.listed_stake() != Some(stake), |it| it.stall == stall) {
            turn.wallet.set_listed_stake(None);
            self.sheet = None;
            return;
        }
        if is_fresh
            && self.left_out_at.is_none_or(|block| block == turn.ledger.block())
            && last.is_some_and(|last| last.stall.is_like(&stall, turn.now() - self.published))
        {
            return;
        }
        // The book may hold another copy's sheet, and a failed save forgets this one's last.
        let listed = match turn.gossip.book().at(&stake) {
            Some(Listing::Sheet(sheet)) => Some(sheet.serial),
            _ => None,
        };
        let after = listed.max(last.map(|sheet| sheet.serial)).map_or(0, |it| it.saturating_add(1));
        let serial = after.max(turn.situation.now.unix.as_millis() as u64);
        let can_sign = turn.wallet.check_unlocked().is_ok();
        let serial = if can_sign { turn.wallet.next_serial(serial) } else { serial };
        let sign = |stall, serial| Sheet::sign(turn.wallet, stake, stall, turn.height(), serial);
        (self.sheet, self.withdrawal) =
            match sign(stall, serial).zip(sign(Stall::default(), serial.saturating_add(1))) {
                Some((sheet, withdrawal)) => (Some(sheet), Some(withdrawal)),
                None => (self.withdrawal.take(), None),
            };
        (self.published, self.left_out_at) = (turn.now(), None);
        if let Some(sheet) = self.sheet.clone() {
            let has_quotes = !sheet.stall.quotes.is_empty();
            turn.wallet.set_listed_stake(has_quotes.then_some(stake));
            if has_quotes
                && let Some(Sheet { until, serial, voucher, .. }) = self.withdrawal.clone()
            {
                turn.wallet.keep_retraction(Retraction { until, serial, voucher });
            }
            let sheet = Listing::Sheet(sheet.into());
            let sizes = self.fewest_slots.into_iter().chain([sheet.slots()]);
            self.fewest_slots = sizes.min().filter(|_| has_quotes);
            turn.emit(Effect::Publish(sheet));
        }
    }
}

/// Says whether there was a sheet.
fn publish(turn: &mut Turn, sheet: Option<Sheet>) -> bool {
    sheet.map(|sheet| turn.emit(Effect::Publish(Listing::Sheet(sheet.into())))).is_some()
}
