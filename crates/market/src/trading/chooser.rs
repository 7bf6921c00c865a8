//! Decides when an order has heard of enough rows to choose its next one.

use std::task::{Poll, ready};
use std::time::Duration;

use kestrel_wallet::Side;

use super::shortlist::Shortlists;
use super::{Turn, find_own};
use crate::{Coverage, Fill, Row, Wish};

pub(super) struct Chooser {
    /// The side that the makers are on.
    side: Side,
    /// A dry run races nobody, and so always has the very best row.
    is_dry_run: bool,
    /// Until then the order waits for any rows that might beat those that have come.
    patience: Duration,
    /// They serve one choice, since in a busy market they are out of date by the next.
    shortlists: Option<Shortlists>,
}

pub(super) struct Choice {
    pub fill: Option<Fill>,
    /// If not, the wait ran out while a better row might still have come.
    pub is_certain: bool,
}

impl Chooser {
    pub fn new(turn: &mut Turn, taker: Side, is_dry_run: bool) -> Self {
        let patience = turn.gossip.look(turn.ledger, turn.now());
        Self { side: taker.opposite(), is_dry_run, patience, shortlists: None }
    }

    pub fn poll(&mut self, turn: &mut Turn, wish: &mut Wish) -> Poll<Choice> {
        if let Some(tokens) = wish.open_purchase() {
            let begin = || Shortlists::begin(turn, tokens);
            ready!(self.shortlists.get_or_insert_with(begin).poll(turn));
        }
        find_own(turn.wallet, turn.ledger, turn.gossip.book_mut());
        wish.track_row(turn.gossip.book());
        let (next, fill) = self.best(turn, wish);
        let listed = self.shortlists.as_ref().map_or(Coverage::Unknown, Shortlists::coverage);
        let known = turn.gossip.coverage(self.side).or_further(listed);
        let is_certain = !wish.may_be_beaten(fill.as_ref(), known);
        let restaked_by = self.restaked_by(turn, wish, fill.as_ref());
        if !is_certain && !turn.has_reached(self.patience)
            || restaked_by.is_some_and(|at| !turn.has_reached(at))
        {
            turn.agenda.awaits_book = true;
            return Poll::Pending;
        }
        (*wish, self.shortlists) = (next, None);
        Poll::Ready(Choice { fill, is_certain })
    }

    /// The time by which a quote that is better than `fill` should be back in the book, if the last
    /// block has taken one out. That happens whenever a swap has spent its sheet's stake.
    fn restaked_by(&self, turn: &Turn, wish: &Wish, fill: Option<&Fill>) -> Option<Duration> {
        let (book, now) = (turn.gossip.book(), turn.now());
        let restaking = turn.gossip.restaking(now);
        let chosen = fill.and_then(|fill| book.standing(&fill.row.outpoint));
        let listings = chosen.into_iter().chain(restaking.iter().map(|(held, _)| *held));
        let rows = listings.flat_map(|held| held.rows(self.side, now)).collect();
        let best = wish.clone().next_among(rows, |_| None)?.row.outpoint;
        restaking.iter().find(|(held, _)| held.listing.outpoint() == best).map(|(_, until)| *until)
    }

    /// The fill to try, and the wish as it is afterwards. Rows that the providers' answers speak
    /// against count only if there is no other.
    fn best(&self, turn: &mut Turn, wish: &Wish) -> (Wish, Option<Fill>) {
        let shortlists = self.shortlists.as_ref();
        let is_named = |row: &Row<'_>| shortlists.is_some_and(|it| it.is_named(row));
        // Buyers who come at once must not all race for one row.
        let draws = !self.is_dry_run && shortlists.is_some_and(Shortlists::is_contested);
        let lot =
            draws.then(|| usize::from_le_bytes(*turn.secret().first_chunk().expect("32 bytes")));
        let (taken, mut open): (Vec<_>, Vec<_>) = (turn.gossip.book().rows(self.side, turn.now()))
            .into_iter()
            .partition(|row| shortlists.is_some_and(|it| it.is_taken(row)));
        // Of equal rows the first wins, and a shortlist that ends among them speaks against none.
        open.sort_by_cached_key(|row| !is_named(row));
        let mut wish = wish.clone();
        let draw = |tied: &[Row<'_>]| {
            let named: Vec<_> = tied.iter().filter(|row| is_named(row)).collect();
            Some(named[lot?.checked_rem(named.len())?].id)
        };
        let fill = [open, taken].into_iter().find_map(|rows| wish.next_among(rows, draw));
        (wish, fill)
    }
}
