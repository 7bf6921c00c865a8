//! One budget for the node's downlink, which every fetcher shares.
//!
//! A fetcher asks for more only while its [`Class`] has [room](Budget::room), says what each peer
//! [owes](Budget::owe) it, and reports what [comes](Budget::on_delivery). It turns to another peer
//! when one is [late](Budget::late_at), and gives up on one that [fails](Budget::fails_at).
//!
//! What a late peer owes does not count, so peers that withhold or trickle can't sit on the budget.
//! `journal/downlink-budget.md` has the reasons and the figures.

#![allow(dead_code)]

mod meter;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use self::meter::Meter;
use crate::PeerId;
use crate::limits::{
    BUDGET_TIME, DELIVERY_TIMEOUT, FULL_LINE_BYTES, HEDGE_AFTER, LEAST_PACE, LEAST_WINDOW_BYTES,
    OVERLOADED_PATIENCE, TRICKLE_FACTOR, TURNS_PER_DIAL,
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
    /// How far its deliveries have kept up with a trickle of its fair share, and with the least pace.
    paid_until: Duration,
    useful_until: Duration,
}

#[derive(Default)]
pub(crate) struct Budget {
    accounts: BTreeMap<(PeerId, Class), Account>,
    meter: Meter,
    full_until: Duration,
    history_held_until: Duration,
    lateness: Lateness,
}

impl Budget {
    /// The bytes a second that the line is taken to carry.
    pub fn rate(&self) -> u64 {
        self.meter.rate()
    }

    pub fn time_for(&self, bytes: usize) -> Duration {
        time_at(self.rate(), bytes)
    }

    /// Until then, answers are coming at half of the line's rate or more. Asking again would only add to the queue.
    pub fn full_until(&self) -> Duration {
        self.full_until
    }

    pub fn is_full(&self, now: Duration) -> bool {
        now < self.full_until
    }

    /// How many more bytes this class may ask for. Any room at all admits one request, however long.
    pub fn room(&self, now: Duration, class: Class) -> usize {
        let mut owed = [0; 3];
        for ((_, class), account) in &self.accounts {
            owed[*class as usize] +=
                if now < self.lateness_of(account) { account.bytes } else { 0 };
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
        let times = self.accounts.values().map(|account| self.lateness_of(account));
        times.chain([self.history_held_until]).filter(|at| *at > now).min().unwrap_or(Duration::MAX)
    }

    /// From now on the peer owes so many bytes of this class in all. If it owed none, a reply can first come at `due`.
    pub fn owe(&mut self, peer: PeerId, class: Class, bytes: usize, due: Duration) {
        if bytes == 0 {
            self.accounts.remove(&(peer, class));
        } else {
            let new = Account { bytes, since: due, paid_until: due, useful_until: due };
            self.accounts.entry((peer, class)).or_insert(new).bytes = bytes;
        }
    }

    /// Bytes have come that answer a request, even one that was withdrawn. They count as the peer's progress, but
    /// only [`Budget::owe`] changes what it owes.
    pub fn on_delivery(&mut self, now: Duration, peer: PeerId, class: Class, bytes: usize) {
        self.meter.on_delivery(peer, bytes);
        // The messages of flows that share a line tend to end together, and after a loss several do.
        let burst =
            (self.meter.longest_message() * self.accounts.len().max(3)).max(FULL_LINE_BYTES);
        let filled = self.full_until.max(now) + self.time_for(2 * bytes);
        self.full_until = filled.min(now + self.time_for(burst));

        let pace = self.trickle();
        if let Some(Account { paid_until, useful_until, .. }) =
            self.accounts.get_mut(&(peer, class))
        {
            *paid_until = now.min(*paid_until + time_at(pace, bytes));
            *useful_until = now.min(*useful_until + time_at(pace.min(LEAST_PACE), bytes));
        }
    }

    /// Bytes have come of a snapshot that will make the history below it needless. History gets no room while
    /// those take a third of the line, so a snapshot that is withheld or trickles holds up no replay.
    pub fn hold_history(&mut self, now: Duration, bytes: usize) {
        let until = self.history_held_until.max(now) + self.time_for(3 * bytes);
        self.history_held_until = until.min(now + BUDGET_TIME);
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
        self.overdue_from(account.paid_until) + self.lateness.stretch(HEDGE_AFTER, TURNS_PER_DIAL)
    }

    /// A full line excuses a peer until even a trickle would have brought a window of bytes.
    pub fn overdue_from(&self, paid_until: Duration) -> Duration {
        let window = LEAST_WINDOW_BYTES.max(self.meter.longest_message());
        self.full_until.clamp(paid_until, paid_until + time_at(self.trickle(), window))
    }

    /// The bytes a second that are far below one peer's fair share.
    pub fn trickle(&self) -> u64 {
        self.rate() / self.accounts.len().max(1) as u64 / u64::from(TRICKLE_FACTOR)
    }

    /// Whether any peer owes anything. Arrivals say nothing about the line otherwise.
    pub fn is_waiting(&self) -> bool {
        !self.accounts.is_empty()
    }

    /// Any message has come.
    pub fn on_arrival(&mut self, now: Duration, bytes: usize) {
        let debtors = self.accounts.iter().map(|((peer, _), account)| (*peer, account.since));
        self.meter.on_arrival(now, bytes, debtors);
    }

    /// Replies wait unread on a node that is short of processor time.
    pub fn allow_for(&mut self, lateness: Lateness) {
        self.lateness = lateness;
    }

    pub fn on_closed(&mut self, peer: PeerId) {
        self.accounts.retain(|(other, _), _| *other != peer);
        self.meter.forget(peer);
    }

    /// The node is on another line.
    pub fn start_over(&mut self) {
        self.meter = Meter::default();
    }
}

pub(crate) fn time_at(rate: u64, bytes: usize) -> Duration {
    Duration::from_micros(bytes as u64 * 1_000_000 / rate.max(1))
}
