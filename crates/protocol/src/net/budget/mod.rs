//! One budget for the node's downlink, which every fetcher shares.
//!
//! A fetcher asks for more only while its [`Class`] has [room](Budget::room), says what each peer
//! [owes](Budget::owe) it, and reports what [comes](Budget::on_delivery). It turns to another peer
//! when one is [late](Budget::late_at), and gives up on one that [fails](Budget::fails_at).
//!
//! What a peer owes counts only while it flows or others fill the line, so peers that withhold or trickle can't sit on the budget.
//! `journal/downlink-budget.md` has the reasons and the figures.

mod handshakes;
mod meter;
mod round_trip;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use self::handshakes::Handshakes;
use self::meter::Meter;
use self::round_trip::RoundTrip;
use crate::PeerId;
use crate::limits::{
    BUDGET_TIME, CALLS_ROUND_TRIPS, CALLS_TIME, DELIVERY_TIMEOUT, FULL_LINE_BYTES, HEDGE_AFTER,
    LEAST_PACE, LEAST_PART_BYTES, LEAST_WINDOW_BYTES, OVERLOADED_PATIENCE, SLOW_LINE_RATE,
    TRICKLE_FACTOR, TURNS_PER_DIAL, TURNS_TO_FLOW,
};
use crate::timing::Lateness;

/// Statements, headers and short answers need no room, and so have no class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    /// The blocks of a node that is not far behind. They wait for no other class.
    NewBlocks,
    /// This and the next share what is left. Each can always have half of that.
    History,
    /// The answers to services' calls.
    Calls,
}

/// What one peer owes in one class.
struct Account {
    bytes: usize,
    /// When the first reply could have come. It has owed something ever since.
    since: Duration,
    /// How far its deliveries have kept up with half of its fair share, with a trickle, and with the least pace.
    flowing_until: Duration,
    paid_until: Duration,
    useful_until: Duration,
}

#[derive(Default)]
pub(crate) struct Budget {
    accounts: BTreeMap<(PeerId, Class), Account>,
    meter: Meter,
    full_until: Duration,
    /// The same for four fifths of the rate. It runs out sooner.
    brimming_until: Duration,
    /// The time of the last delivery, and for how long the line had been full by then.
    filled: (Duration, Duration),
    history_held_until: Duration,
    lateness: Lateness,
    handshakes: Handshakes,
    round_trip: RoundTrip,
}

impl Budget {
    /// The bytes a second that the line is taken to carry.
    pub fn rate(&self) -> u64 {
        self.meter.rate()
    }

    pub fn time_for(&self, bytes: usize) -> Duration {
        time_at(self.rate(), bytes)
    }

    /// Calls keep asked what the line carries in this time.
    pub fn calls_time(&self) -> Duration {
        CALLS_TIME.max(self.round_trip.time() * CALLS_ROUND_TRIPS)
    }

    /// Whether the calls should sound the line. They can't empty one that carries blocks.
    pub fn wants_sounding(&self) -> bool {
        self.round_trip.is_in_doubt(self.rate())
            && self.accounts.keys().all(|(_, class)| *class == Class::Calls)
    }

    pub fn on_sounded(&mut self, round_trip: Duration) {
        self.round_trip.on_sounded(round_trip, self.rate());
    }

    /// Until then, answers are coming at half of the line's rate or more. Asking again would only add to the queue.
    pub fn full_until(&self) -> Duration {
        self.full_until
    }

    pub fn is_full(&self, now: Duration) -> bool {
        now < self.full_until
    }

    /// How long a handshake takes, while all of them are slow. Otherwise it is zero.
    pub fn handshake_time(&self) -> Duration {
        self.handshakes.time()
    }

    /// Whether the line is so slow that a few handshakes would fill it, and has lately been full.
    pub fn is_slow(&self, now: Duration) -> bool {
        let is_busy = now < self.full_until + DELIVERY_TIMEOUT || !self.handshake_time().is_zero();
        self.rate() < SLOW_LINE_RATE && is_busy
    }

    /// For how long the line has been full, in all.
    pub fn full_time(&self, now: Duration) -> Duration {
        let (at, so_far) = self.filled;
        so_far + now.min(self.full_until).saturating_sub(at)
    }

    /// How long the next message of any peer may take, while all that owe something share the line.
    pub fn turn(&self) -> Duration {
        let message = self.meter.longest_message().max(LEAST_PART_BYTES);
        self.time_for((message * self.accounts.len()).min(FULL_LINE_BYTES))
    }

    /// How many more bytes this class may ask for. Any room at all admits one request, however long.
    pub fn room(&self, now: Duration, class: Class) -> usize {
        let mut owed = [0; 3];
        for ((_, class), account) in &self.accounts {
            owed[*class as usize] +=
                if now < self.counts_until(account) { account.bytes } else { 0 };
        }
        let whole = (self.rate() as f64 * BUDGET_TIME.as_secs_f64()) as usize;
        let [new_blocks, history, calls] = owed;
        let left = whole.saturating_sub(new_blocks);
        match class {
            Class::NewBlocks => left,
            Class::History if now < self.history_held_until => 0,
            Class::History => left.saturating_sub(history + calls.min(left / 2)),
            Class::Calls => left.saturating_sub(calls + history.min(left / 2)),
        }
    }

    /// When this class should next look for room, if no input comes first. It is `now` only if there is room.
    pub fn room_at(&self, now: Duration, class: Class) -> Duration {
        if self.room(now, class) > 0 {
            return now;
        }
        let times = self.accounts.values().map(|account| self.counts_until(account));
        times.chain([self.history_held_until]).filter(|at| *at > now).min().unwrap_or(Duration::MAX)
    }

    /// From now on the peer owes so many bytes of this class in all. If it owed none, a reply can first come at `due`.
    pub fn owe(&mut self, peer: PeerId, class: Class, bytes: usize, due: Duration) {
        if bytes == 0 {
            self.accounts.remove(&(peer, class));
        } else {
            let new = Account {
                bytes,
                since: due,
                flowing_until: due,
                paid_until: due,
                useful_until: due,
            };
            self.accounts.entry((peer, class)).or_insert(new).bytes = bytes;
        }
    }

    /// Bytes have come that answer a request, and count as the peer's progress. Only [`Budget::owe`] changes what it owes.
    pub fn on_delivery(&mut self, now: Duration, peer: PeerId, class: Class, bytes: usize) {
        self.meter.on_delivery(peer, bytes);
        self.fill(now, bytes);
        let (share, trickle) = (self.share(), self.trickle());
        let Some(account) = self.accounts.get_mut(&(peer, class)) else { return };
        for (until, pace) in [
            (&mut account.flowing_until, share / 2),
            (&mut account.paid_until, trickle),
            (&mut account.useful_until, trickle.min(LEAST_PACE)),
        ] {
            *until = now.min(*until + time_at(pace, bytes));
        }
    }

    /// History gets no room until then, because a snapshot is coming that will make it needless.
    pub fn hold_history(&mut self, until: Duration) {
        self.history_held_until = until;
    }

    /// Bytes have come that answer a request which was withdrawn.
    pub fn fill(&mut self, now: Duration, bytes: usize) {
        self.filled = (now, self.full_time(now));
        // The messages of flows that share a line tend to end together, and after a loss several do.
        let burst = self.meter.longest_message() * self.accounts.len().max(3);
        let filled = self.full_until.max(now) + self.time_for(2 * bytes);
        self.full_until = filled.min(now + self.time_for(burst.max(FULL_LINE_BYTES)));
        let filled = self.brimming_until.max(now) + self.time_for(bytes * 5 / 4);
        self.brimming_until = filled.min(now + self.time_for(burst));
    }

    /// When the peer will be late, if no more comes: the line has room and the peer sends little or nothing, or
    /// it is far below its fair share of a full line. A peer that owes nothing is never late.
    pub fn late_at(&self, peer: PeerId, class: Class) -> Duration {
        self.accounts.get(&(peer, class)).map_or(Duration::MAX, |account| self.lateness_of(account))
    }

    /// When it will have been of no use for so long that it should be given up.
    pub fn fails_at(&self, peer: PeerId, class: Class) -> Duration {
        let times = if self.lateness.is_overloaded() { OVERLOADED_PATIENCE } else { 1 };
        let account = self.accounts.get(&(peer, class));
        let patience = DELIVERY_TIMEOUT * times.into();
        account.map_or(Duration::MAX, |it| self.overdue_from(it.useful_until) + patience)
    }

    fn lateness_of(&self, account: &Account) -> Duration {
        self.overdue_from(account.paid_until).max(account.paid_until + self.turn())
            + self.patience()
    }

    /// What a peer owes takes up room only while it flows, or may be waiting behind what does.
    fn counts_until(&self, account: &Account) -> Duration {
        let flows_until = account.flowing_until + self.turn() * TURNS_TO_FLOW;
        flows_until.max(self.brimming_until) + self.patience()
    }

    fn patience(&self) -> Duration {
        self.lateness.stretch(HEDGE_AFTER, TURNS_PER_DIAL).max(self.handshake_time())
    }

    /// A full line excuses a peer until even a trickle would have brought a window of bytes.
    pub fn overdue_from(&self, paid_until: Duration) -> Duration {
        let window = LEAST_WINDOW_BYTES.max(self.meter.longest_message());
        self.full_until.clamp(paid_until, paid_until + time_at(self.trickle(), window))
    }

    /// One peer's fair share of the line, in bytes a second.
    fn share(&self) -> u64 {
        self.rate() / self.accounts.len().max(1) as u64
    }

    /// What is far below that.
    pub fn trickle(&self) -> u64 {
        self.share() / u64::from(TRICKLE_FACTOR)
    }

    /// Whether any peer owes anything. Arrivals say nothing about the line otherwise.
    pub fn is_waiting(&self) -> bool {
        !self.accounts.is_empty()
    }

    /// Any message has come.
    pub fn on_arrival(&mut self, now: Duration, bytes: usize) {
        let debtors = self.accounts.iter().map(|((peer, _), account)| (*peer, account.since));
        self.meter.on_arrival(now, bytes, debtors);
        self.round_trip.follow(bytes, self.rate());
    }

    /// Comes before every input. Replies wait unread on a node that is short of processor time.
    pub fn on_input(&mut self, now: Duration, lateness: Lateness) {
        self.lateness = lateness;
        self.handshakes.expire(now);
    }

    /// A dial to a relay has succeeded after this time.
    pub fn on_handshake(&mut self, now: Duration, took: Duration) {
        self.handshakes.add(now, took);
        if !self.handshake_time().is_zero() {
            self.meter.assume_slow();
        }
    }

    pub fn on_round_trip(&mut self, took: Duration) {
        self.round_trip.on_handshake(took);
    }

    pub fn on_closed(&mut self, peer: PeerId) {
        self.accounts.retain(|(other, _), _| *other != peer);
        self.meter.forget(peer);
    }

    /// The node is on another line.
    pub fn start_over(&mut self) {
        (self.meter, self.handshakes, self.round_trip) = Default::default();
    }
}

pub(crate) fn time_at(rate: u64, bytes: usize) -> Duration {
    Duration::from_micros(bytes as u64 * 1_000_000 / rate.max(1))
}
