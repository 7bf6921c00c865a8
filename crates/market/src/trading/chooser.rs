//! Decides when an order has heard of enough rows to choose its next one.

use std::task::{Poll, ready};
use std::time::Duration;

use kestrel_wallet::Side;

use super::shortlist::Shortlists;
use super::{Turn, find_own};
use crate::draw::Reach;
use crate::limits::SHORTLIST_PAUSE;
use crate::{Coverage, Draw, Fill, Row, Wish};

pub(super) struct Chooser {
    /// The side that the makers are on.
    side: Side,
    /// A dry run races nobody, and so always has the very best row.
    is_dry_run: bool,
    /// Until then the order waits for any rows that might beat those that have come.
    patience: Duration,
    /// They serve one choice, since in a busy market they are out of date by the next.
    shortlists: Option<Shortlists>,
    /// Those of an earlier choice that took no offer, which may be that of the order's preview, or early ones.
    spare: Option<Shortlists>,
    has_chosen: bool,
    /// When to ask again. Providers give none while they change branch.
    again: Option<Duration>,
}

pub(super) struct Choice {
    /// The fill to try, and then any drawn offers that can stand in for it.
    pub fills: Vec<Fill>,
    /// The next offers within a near tie, best first. A row that has just been taken would otherwise cost the wait
    /// for the slowest provider's verdict.
    pub spares: Vec<Fill>,
    /// Whether providers have already found the first of those unspent.
    pub is_checked: bool,
    /// If not, the wait ran out while a better row might still have come.
    pub is_certain: bool,
}

impl Chooser {
    pub fn new(turn: &mut Turn, taker: Side, is_dry_run: bool) -> Self {
        let patience = turn.gossip.look_for_order(turn.ledger, turn.now());
        let spare = turn.agenda.previewed.take().filter(|_| !is_dry_run);
        let spare = turn.agenda.early.take().or(spare);
        let (side, (shortlists, has_chosen, again)) = (taker.opposite(), Default::default());
        Self { side, is_dry_run, patience, shortlists, spare, has_chosen, again }
    }

    /// `losses` is how often others have got to a row before this order.
    pub fn poll(&mut self, turn: &mut Turn, wish: &mut Wish, losses: u8) -> Poll<Choice> {
        if self.again.take_if(|at| *at <= turn.now()).is_some() {
            self.shortlists = None;
        }
        if let Some(tokens) = wish.open_purchase() {
            let begin = || {
                let spare = self.spare.take().filter(|spare| spare.serve(turn, tokens));
                if let Some(spare) = spare {
                    return spare;
                }
                let seed = turn.seed();
                Shortlists::begin(turn, tokens, Draw { seed, losses })
            };
            ready!(self.shortlists.get_or_insert_with(begin).poll(turn));
        }
        find_own(turn.wallet, turn.ledger, turn.gossip.book_mut());
        wish.track_row(turn.gossip.book());
        let (mut next, mut fills) = self.best(turn, wish);
        if let Some(shortlists) = self.shortlists.as_mut().filter(|_| fills.is_empty()) {
            let version = turn.gossip.book().version();
            let rest = shortlists.poll_rest(turn);
            if turn.gossip.book().version() != version {
                find_own(turn.wallet, turn.ledger, turn.gossip.book_mut());
                (next, fills) = self.best(turn, wish);
            }
            if rest.is_pending() && fills.is_empty() {
                return Poll::Pending;
            }
        }
        let listed = self.shortlists.as_ref().map_or(Coverage::Unknown, Shortlists::coverage);
        let known = turn.gossip.coverage(self.side).or_further(listed);
        let is_certain =
            !wish.may_be_beaten(fills.first(), known) && !next.may_be_finished_beyond(known);
        let restaked_by = self.restaked_by(turn, wish, fills.first());
        if !is_certain && !turn.has_reached(self.patience)
            || restaked_by.is_some_and(|at| !turn.has_reached(at))
        {
            if known == Coverage::Unknown && self.shortlists.is_some() {
                let again = *self.again.get_or_insert(turn.now() + SHORTLIST_PAUSE);
                turn.has_reached(again);
            }
            if !is_certain {
                turn.gossip.release_comparison();
            }
            turn.agenda.awaits_book = true;
            return Poll::Pending;
        }
        let checked = self.shortlists.as_ref().and_then(|shortlists| {
            let races = !self.is_dry_run;
            fills.iter().position(|fill| shortlists.vouches_for(turn, &fill.row.outpoint, races))
        });
        let spares = if checked.is_some() { Vec::new() } else { self.spares(turn, wish, &fills) };
        let is_first = !std::mem::replace(&mut self.has_chosen, true);
        match self.shortlists.take() {
            used if self.is_dry_run && is_first => turn.agenda.previewed = used,
            used if fills.iter().any(|fill| fill.row.quote.is_some()) => self.spare = used,
            _ => {}
        }
        (*wish, self.again) = (next, None);
        if let Some(place) = checked {
            wish.substitute(&fills[0], &fills[place]);
            fills.drain(..place);
        }
        Poll::Ready(Choice { fills, spares, is_checked: checked.is_some(), is_certain })
    }

    /// The time by which a quote that is better than `fill` should be back in the book, if the last
    /// block has taken one out. That happens whenever a swap has spent its sheet's stake.
    fn restaked_by(&self, turn: &Turn, wish: &Wish, fill: Option<&Fill>) -> Option<Duration> {
        let (book, now) = (turn.gossip.book(), turn.now());
        let restaking = turn.gossip.restaking(now);
        let chosen = fill.and_then(|fill| book.standing(&fill.row.outpoint));
        let listings = chosen.into_iter().chain(restaking.iter().map(|(held, _)| *held));
        let rows = listings.flat_map(|held| held.rows(self.side, now)).collect();
        let best = wish.clone().next_among(rows, Reach::NEAR_TIE, |_| None).pop()?.row.outpoint;
        restaking.iter().find(|(held, _)| held.listing.outpoint() == best).map(|(_, until)| *until)
    }

    /// `wish` has yet to choose the `fills`.
    fn spares(&self, turn: &Turn, wish: &Wish, fills: &[Fill]) -> Vec<Fill> {
        let is_offer = |fill: &Fill| fill.row.quote.is_none();
        if !fills.first().is_some_and(is_offer) {
            return Vec::new();
        }
        let shortlists = self.shortlists.as_ref();
        let mut rows = turn.gossip.book().rows(self.side, turn.now());
        rows.retain(|row| !shortlists.is_some_and(|it| it.is_taken(row)));
        let is_open = |row: &Row<'_>| shortlists.is_none_or(|it| it.seems_open(row));
        // Equal places leave the offers in the order of their prices.
        let mut spares =
            wish.clone().next_among(rows, Reach::NEAR_TIE, |row| is_open(row).then_some(0));
        spares.retain(|spare| is_offer(spare) && fills.iter().all(|fill| fill.row != spare.row));
        spares
    }

    /// The fills to try, and the wish as it is afterwards. Rows that the providers' answers speak
    /// against count only if there is no other.
    fn best(&self, turn: &mut Turn, wish: &Wish) -> (Wish, Vec<Fill>) {
        let shortlists = self.shortlists.as_ref();
        let is_named = |row: &Row<'_>| shortlists.is_some_and(|it| it.is_named(row));
        let (taken, mut open): (Vec<_>, Vec<_>) = (turn.gossip.book().rows(self.side, turn.now()))
            .into_iter()
            .partition(|row| shortlists.is_some_and(|it| it.is_taken(row)));
        // Of equal rows the first wins, and a shortlist that ends among them speaks against none.
        open.sort_by_cached_key(|row| !is_named(row));
        let mut wish = wish.clone();
        let reach = shortlists.map_or(Reach::NEAR_TIE, Shortlists::reach);
        let place = |row: &Row<'_>| shortlists.filter(|_| !self.is_dry_run)?.place(row);
        let mut choices = [open, taken].into_iter().map(|rows| wish.next_among(rows, reach, place));
        let fills = choices.find(|fills| !fills.is_empty()).unwrap_or_default();
        (wish, fills)
    }
}
