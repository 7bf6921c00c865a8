//! Takes a new roster without a restart.
//!
//! The whole fleet hears of one within a second. So a node keeps its connections and its anchors, and relays
//! bring it the providers' statements under their new places.

use std::sync::Arc;

use super::annexes::Annexes;
use super::gossip::Gossip;
use super::peer::{Kind, Peer, Phase};
use crate::monitor::Roots;
use crate::{Event, Feed, Machine, Message, NodeKey, PeerId, ProviderId, Records, Rules, Target};

impl Machine {
    /// `records` name the providers by their new places, and the machine keeps its own record of the votes.
    /// Poll until it rests before this, since earlier outputs name them by their old ones.
    ///
    /// # Panics
    /// If this is a provider and the roster lacks it. Another role needs another machine.
    pub fn change_roster(&mut self, rules: Arc<Rules>, records: Records) {
        let last = std::mem::replace(&mut self.rules, rules.clone());
        let place_in = |rules: &Rules, key| {
            rules.roster.iter().position(|it| *it == key).map(|place| place as ProviderId)
        };
        let new_place = |provider| place_in(&rules, last.roster[usize::from(provider)]);
        let former = Vec::from_iter(rules.roster.iter().map(|key| place_in(&last, *key)));
        let is_listed = |key: NodeKey| rules.roster.iter().any(|it| *it.as_bytes() == key.0);

        let is_provider = self.signer.is_some();
        self.close_where(|peer| match peer.provider() {
            Some(provider) => !peer.is_member() || new_place(provider).is_none(),
            None => is_provider && is_fellow(peer) && !peer.key().is_some_and(is_listed),
        });
        self.end_queries();
        self.headers.forget_providers();
        self.fail_calls_to_providers();
        for (&id, peer) in self.peers.iter_mut() {
            if let Some(place) = peer.provider().and_then(new_place) {
                peer.dialled = Some(Target::Provider(place));
                let (dialled, also_at, reach) = (peer.dialled, peer.also_at, peer.reach);
                self.out.event(Event::PeerUp { peer: id, dialled, also_at, relays: false, reach });
            }
            let has_said_hello = peer.dialled.is_some() && peer.phase == Phase::Greeting;
            if (peer.is_greeted() || has_said_hello) && !peer.is_source() {
                self.out.send(id, Message::Roster(rules.roster_number));
            }
        }
        if let Some(signer) = &mut self.signer {
            signer.move_to(new_place(signer.id).expect("the roster has this provider"));
        }
        self.windows.change_roster(&former);
        let window = self.poll_window();
        self.check.change_roster(
            self.out.time(),
            &rules,
            &former,
            records,
            window,
            &self.replay.tip,
        );
        self.sendings.change_roster(&mut self.out, &former);
        self.dialler.change_roster(self.out.now, &former);
        (self.gossip, self.annexes) = (Gossip::new(former.len()), Annexes::new(former.len()));
        (self.asked_about, self.exchanges, self.published) = Default::default();
        if rules.monitors != last.monitors {
            self.monitors_roots = Roots::new(rules.monitors.len());
        }
        self.briefer = Default::default();
        (self.alarms, self.inquiry) = Default::default();
        self.out.event(Event::ProvidersChanged);
    }

    /// The peer could make nothing of the statements that it was sent before it changed.
    pub(crate) fn on_roster_number(&mut self, id: PeerId, number: u32) {
        let Some(peer) = self.peers.get_mut(&id).filter(|it| it.roster_number < number) else {
            return;
        };
        peer.roster_number = number;
        let is_fed = peer.subscription != Feed::Nothing
            || self.signer.is_some() && peer.is_member() && peer.dialled.is_none();
        if is_fed && number == self.rules.roster_number {
            self.send_held(id);
        }
    }
}

/// Whether it has called as another provider.
fn is_fellow(peer: &Peer) -> bool {
    peer.kind == Kind::Provider && peer.dialled.is_none()
}
