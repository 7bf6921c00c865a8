//! Decides how many hosts a catch-up uses beside the node's own relays.
//!
//! On a line that loses 1% of its packets a TCP flow moves about 2 Mbit/s, so a node without UDP
//! needs dozens. It dials them all at once, because a catch-up may last only seconds. But it uses
//! them only as far as its own relays began promptly. Where those were slow to begin, the
//! node's line or the swarm's uplinks are full, and more flows would only lengthen queues.
//! `journal/transport.md` has the other rules that were tried.

use std::time::Duration;

use super::supplier::Supplier;
use super::{DownloadEvent, Scheduler};
use crate::PeerId;
use crate::limits::{
    CHANCE_LEAD, EXTRA_SUPPLIERS, FLOWS_PER_PROMPT_SUPPLIER, STANDBY_TIME, TCP_INITIAL_WINDOW,
};

/// The part that a host has in a catch-up.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Flow {
    /// It is a member, or was visited for a block that nobody else gives.
    #[default]
    Own,
    /// It is asked for nothing yet, and is let go at this time.
    Standby(Duration),
    Extra,
}

impl Supplier {
    pub(super) fn is_on_standby(&self) -> bool {
        matches!(self.flow, Flow::Standby(_))
    }

    /// Bytes of history have come, so long after they first could have.
    pub(super) fn on_history(&mut self, bytes: usize, delay: Duration) {
        // Slow start doubles the window in each round trip, and losses may take as long again.
        let trips = 2 * (1 + bytes / TCP_INITIAL_WINDOW).ilog2().max(1);
        self.was_prompt.get_or_insert(delay <= trips * self.estimate.round_trip);
    }
}

impl Scheduler {
    /// How many of the hosts that are visited for history may be used.
    pub fn flows_earned(&self) -> usize {
        let own = self.suppliers.values().filter(|it| it.flow == Flow::Own);
        let asked = own.filter(|it| it.was_prompt.is_some() || it.backlog.pieces > 0);
        let prompt = asked.clone().filter(|it| it.was_prompt == Some(true)).count();
        let lead = (2 * prompt).saturating_sub(asked.count());
        EXTRA_SUPPLIERS + FLOWS_PER_PROMPT_SUPPLIER * lead.saturating_sub(CHANCE_LEAD)
    }

    /// This host is visited only to add to the node's speed.
    pub fn put_on_standby(&mut self, now: Duration, id: PeerId) {
        let flow = Flow::Standby(now + STANDBY_TIME);
        self.supplier_mut(id).into_iter().for_each(|supplier| supplier.flow = flow);
    }

    pub(super) fn open_flows(&mut self, now: Duration) {
        let open = self.suppliers.values().filter(|it| it.flow == Flow::Extra).count();
        let mut room = self.flows_earned().saturating_sub(open);
        for (id, supplier) in &mut self.suppliers {
            let Flow::Standby(until) = supplier.flow else { continue };
            if room > 0 {
                (supplier.flow, room) = (Flow::Extra, room - 1);
            } else if self.alarm.reached(now, until) {
                self.events.push_back(DownloadEvent::Spare(*id));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::peer::Kind;

    const ROUND_TRIP: Duration = Duration::from_millis(80);

    #[test]
    fn further_hosts_are_used_only_if_most_relays_began_promptly_and_are_otherwise_let_go() {
        for (prompt, used) in [(8, 40), (7, 40), (5, EXTRA_SUPPLIERS), (0, EXTRA_SUPPLIERS)] {
            let mut scheduler = Scheduler::default();
            for id in 0..48 {
                let mut supplier = Supplier::new(Kind::Relay, id < 8, ROUND_TRIP);
                if id < 8 {
                    supplier.on_history(85_000, ROUND_TRIP * if id < prompt { 3 } else { 10 });
                }
                scheduler.suppliers.insert(PeerId(id), supplier.into());
            }
            (8..48).for_each(|id| scheduler.put_on_standby(Duration::ZERO, PeerId(id)));
            scheduler.open_flows(STANDBY_TIME);
            let with_room = scheduler.suppliers.values().filter(|it| it.room() > 0).count();
            assert_eq!((with_room - 8, scheduler.events.len()), (used, 40 - used), "{prompt}");
        }
    }
}
