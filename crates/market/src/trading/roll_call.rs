//! Finds out which makers are there, so that an order waits for all the silent ones at once, and
//! only for a moment if it has another row to go to.
//!
//! Silence may be the taker's own slow line or outage. So a maker is *overdue* only by comparison with
//! a provider's answer, and the next order inherits only the pings that are still open.

use std::collections::BTreeMap;
use std::task::{Poll, ready};
use std::time::Duration;

use bitcoin::OutPoint;

use super::Turn;
use super::line::MakerCall;
use super::unspent::Probe;
use crate::limits::{OVERDUE_AFTER, OVERDUE_ROUND_TRIPS, ROLL_CALL_AFTER, ROLL_CALL_MAKERS};
use crate::message::Request;
use crate::{Fill, Source, Stall, Wish};

#[derive(Default)]
pub(super) struct RollCall {
    /// There is one for each sheet, since any sheet can name another maker's key.
    pings: BTreeMap<OutPoint, Ping>,
    own_line: OwnLine,
    /// The best row of each overdue maker that the order has passed over.
    passed: Vec<Fill>,
}

struct Ping {
    call: MakerCall,
    stall: Stall,
    began: Duration,
    is_answered: Poll<bool>,
    /// Whether the makers after this one have been pinged on account of its silence.
    has_called_ahead: bool,
    /// The row for which the maker was asked to trade, if the order did not wait for its answer.
    unanswered: Option<Fill>,
}

/// How long the quickest provider takes to answer.
#[derive(Default)]
enum OwnLine {
    #[default]
    Unknown,
    Timing(Box<Probe>, Duration),
    RoundTrip(Duration),
}

impl Ping {
    fn begin(turn: &mut Turn, stall: Stall) -> Self {
        Self {
            call: MakerCall::begin(turn, &stall, &Request::Ping),
            stall,
            began: turn.now(),
            is_answered: Poll::Pending,
            has_called_ahead: false,
            unanswered: None,
        }
    }

    fn poll(&mut self, turn: &mut Turn) -> Poll<bool> {
        while self.is_answered.is_pending() {
            match ready!(self.call.poll(turn)) {
                // A node that was paused has let its own time-out pass.
                None if turn.was_paused_after(self.began) => {
                    *self = Self::begin(turn, self.stall.clone())
                }
                None => {
                    self.unanswered.iter().for_each(|row| turn.gossip.book_mut().shun(row, false));
                    self.is_answered = Poll::Ready(false);
                }
                Some(_) => self.is_answered = Poll::Ready(true),
            }
        }
        self.is_answered
    }
}

impl RollCall {
    /// Takes over the open pings of the last order, which is mostly this one's preview.
    pub fn inherit(turn: &mut Turn) -> Self {
        let mut last = std::mem::take(&mut turn.agenda.roll_call);
        last.poll(turn);
        last.pings.retain(|_, ping| ping.is_answered.is_pending());
        if last.pings.is_empty() { Self::default() } else { Self { passed: Vec::new(), ..last } }
    }

    /// Keeps the pings open for the next order.
    pub fn bequeath(mut self, turn: &mut Turn) {
        self.poll(turn);
        turn.agenda.roll_call = self;
    }

    /// The ping for a row's sheet, unless its maker has since moved to other hosts.
    fn ping_of(&mut self, fill: &Fill) -> Option<&mut Ping> {
        let Source::Live(stall) = &fill.source else { return None };
        let ping = self.pings.get_mut(&fill.row.outpoint)?;
        ((ping.stall.key, &ping.stall.routes) == (stall.key, &stall.routes)).then_some(ping)
    }

    /// Pings the maker of a live row, unless that has been done.
    pub fn call(&mut self, turn: &mut Turn, fill: &Fill) {
        if let Source::Live(stall) = &fill.source
            && self.ping_of(fill).is_none()
        {
            self.pings.insert(fill.row.outpoint, Ping::begin(turn, stall.clone()));
        }
    }

    /// Call this in every turn, or the open pings are given up.
    pub fn poll(&mut self, turn: &mut Turn) {
        self.pings.values_mut().for_each(|ping| _ = ping.poll(turn));
        if let OwnLine::Timing(probe, began) = &mut self.own_line
            && let Poll::Ready(has_answer) = probe.poll(turn)
        {
            self.own_line =
                if has_answer { OwnLine::RoundTrip(turn.now() - *began) } else { OwnLine::Unknown };
        }
    }

    /// Whether the maker of a row was pinged and has not answered in all of its time.
    pub fn is_absent(&mut self, turn: &mut Turn, fill: &Fill) -> Poll<bool> {
        let Some(ping) = self.ping_of(fill) else { return Poll::Ready(false) };
        ping.poll(turn).map(|is_answered| !is_answered)
    }

    /// The same, but a maker that is overdue counts as absent already. After a pause of this node, its
    /// answer may only be waiting to be read.
    fn is_silent(&mut self, turn: &mut Turn, fill: &Fill) -> Poll<bool> {
        let (is_absent, began) =
            (self.is_absent(turn, fill), self.ping_of(fill).map(|ping| ping.began));
        match (is_absent, began, &self.own_line) {
            (Poll::Pending, Some(began), &OwnLine::RoundTrip(time))
                if !turn.was_paused_after(began)
                    && turn.has_reached(began + OVERDUE_AFTER.max(OVERDUE_ROUND_TRIPS * time)) =>
            {
                Poll::Ready(true)
            }
            _ => is_absent,
        }
    }

    /// Poll this while the order waits for the maker of `awaited`. It is ready once that maker is
    /// overdue and a later row's is not. `wish` then passes over the silent makers, whose rows it gives.
    pub fn pass_silent(
        &mut self,
        turn: &mut Turn,
        wish: &mut Wish,
        (awaited, since): (&Fill, Duration),
    ) -> Poll<Vec<Fill>> {
        if turn.has_reached(since + ROLL_CALL_AFTER) {
            self.call_ahead(turn, wish, awaited);
        }
        self.poll(turn);
        if self.is_absent(turn, awaited).is_ready() {
            return Poll::Pending;
        }
        let (mut rest, mut silent, mut next) = (wish.clone(), Vec::new(), awaited.clone());
        while ready!(self.is_silent(turn, &next)) {
            let Some(after) = next_maker(turn, &mut rest, &next) else { return Poll::Pending };
            silent.push(std::mem::replace(&mut next, after));
        }
        silent.iter().for_each(|fill| wish.pass_over(fill));
        self.passed.extend(silent.iter().cloned());
        Poll::Ready(silent)
    }

    /// Pings the awaited maker and those that the order would try next, if there are any, so that
    /// their waits run together.
    fn call_ahead(&mut self, turn: &mut Turn, wish: &Wish, awaited: &Fill) {
        if self.ping_of(awaited).is_some_and(|ping| ping.has_called_ahead) {
            return;
        }
        let mut rest = wish.clone();
        let rows =
            std::iter::successors(Some(awaited.clone()), |last| next_maker(turn, &mut rest, last));
        let rows = Vec::from_iter(rows.take(1 + ROLL_CALL_MAKERS));
        if rows.len() > 1 {
            // A maker that has answered earlier may have gone to sleep since.
            self.pings.retain(|_, ping| ping.is_answered != Poll::Ready(true));
            rows.iter().for_each(|row| self.call(turn, row));
            self.ping_of(awaited).into_iter().for_each(|ping| ping.has_called_ahead = true);
            self.own_line = OwnLine::Timing(Box::default(), turn.now());
        }
    }

    /// The order has dropped its request to this row's maker. The row is hidden if the ping fails too.
    pub fn note_unanswered(&mut self, fill: &Fill) {
        self.ping_of(fill).into_iter().for_each(|ping| ping.unanswered = Some(fill.clone()));
    }

    /// Gives `wish` back the makers that it has passed over, and that have answered since.
    pub fn restore_latecomers(&mut self, turn: &mut Turn, wish: &mut Wish) {
        for fill in std::mem::take(&mut self.passed) {
            match self.is_absent(turn, &fill) {
                Poll::Ready(false) => wish.put_back(&fill),
                _ => self.passed.push(fill),
            }
        }
    }
}

/// The best row that is left without the listing of `last`.
fn next_maker(turn: &Turn, rest: &mut Wish, last: &Fill) -> Option<Fill> {
    rest.pass_over(last);
    rest.next(turn.gossip.book(), turn.now())
}
