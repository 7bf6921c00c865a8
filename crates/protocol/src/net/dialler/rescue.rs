//! Finds more suppliers when a node's own peers are too slow, or give it nothing.

use std::net::SocketAddr;
use std::time::Duration;

use crate::limits::{
    EXTRA_SUPPLIERS, LONGEST_NEW, LONGEST_RETRY, MAX_REFERRALS, REINFORCE_EVERY, RESCUE_AFTER,
    SLOW_DIAL,
};
use crate::net::address::may_dial;
use crate::net::peer::{Errand, Peer};
use crate::{Machine, Target};

impl Machine {
    /// In a storm the older relays are all busy, while those that came since stand idle. A node that
    /// is far behind keeps asking a provider for more, and visits them.
    pub(super) fn reinforce(&mut self) {
        if !self.is_far_behind() {
            return self.dialler.reinforce.succeeded();
        }
        if !self.alarms.connections.reached(self.out.now, self.dialler.reinforce.next) {
            return;
        }
        let first = self.dialler.reinforce.attempts == 0;
        self.dialler.reinforce.attempt(&mut self.out, REINFORCE_EVERY);
        self.alarms.connections.set(self.dialler.reinforce.next);

        if first {
            let spare = self.dialler.book.len().saturating_sub(EXTRA_SUPPLIERS);
            let spare = self.dialler.book.split_off(spare);
            self.fetch_from(&spare);
        } else if self.extra_suppliers() < EXTRA_SUPPLIERS {
            self.call_on_providers(1, Errand::Fetch);
        }
    }

    fn extra_suppliers(&self) -> usize {
        self.dialled().filter(|(_, peer)| peer.errand == Errand::Fetch).count()
    }

    pub(crate) fn fetch_from(&mut self, addresses: &[SocketAddr]) {
        for &address in addresses.iter().take(MAX_REFERRALS) {
            let open = self.peers.values().any(|peer| peer.address == Some(address));
            if may_dial(address, &self.rules)
                && !open
                && !self.avoids(address)
                && self.extra_suppliers() < EXTRA_SUPPLIERS
            {
                self.visit(Target::Relay(address), Errand::Fetch);
            }
        }
    }

    /// Turns to providers when the node has no peers, or none that supplies what it waits for.
    pub(super) fn rescue(&mut self) {
        let now = self.out.now;
        let hopeful = |peer: &Peer| {
            peer.supplies()
                || peer.errand != Errand::Call && !peer.is_greeted() && now < peer.since + SLOW_DIAL
        };
        // Bytes that wait for this node's own processor are no fault of its peers.
        if self.downloads.is_checking() {
            return self.alarms.connections.set(now + SLOW_DIAL);
        }
        let stuck_since = self.stuck_since();
        let (due, longest) = if !self.peers.values().any(|peer| hopeful(peer)) {
            // With no peer to push new blocks, the node polls.
            (now, RESCUE_AFTER)
        } else if let Some(since) = stuck_since {
            // Leaves are many, and relays that are rescued first may yet supply them.
            let patience = if self.host.is_some() { 1 } else { 2 };
            (since + self.dialler.rescue_delay * patience, LONGEST_RETRY)
        } else {
            return self.dialler.rescue.succeeded();
        };
        if self.alarms.connections.reached(now, due.max(self.dialler.rescue.next)) {
            // Most providers may be withholding, so each try asks twice as many.
            let count =
                if stuck_since.is_some() { 1 << self.dialler.rescue.attempts.min(6) } else { 1 };
            self.dialler.rescue.attempt(&mut self.out, longest);
            // One try comes just after the providers must have stopped rationing the block.
            let unrationed = stuck_since.map(|at| at + LONGEST_NEW + self.dialler.rescue_delay);
            let next = &mut self.dialler.rescue.next;
            *next = unrationed.filter(|at| *at > now).map_or(*next, |at| at.min(*next));
            self.alarms.connections.set(*next);
            self.call_on_providers(count, Errand::Rescue);
        }
    }

    /// When `rescue` may next have work.
    pub(crate) fn watch_progress(&mut self, since: Duration) {
        self.alarms
            .connections
            .set((since + self.dialler.rescue_delay).max(self.out.now + SLOW_DIAL));
    }

    pub(crate) fn on_progress(&mut self) {
        self.dialler.rescue.succeeded();
    }
}
