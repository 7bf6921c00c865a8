//! Sends and returns the echoes that show a backer to be in reach at a poll's first sending.

use crate::{Machine, Message, PeerId, ProviderId};

impl Machine {
    /// An older connection may have died unnoticed.
    pub(crate) fn send_echo(&mut self, provider: ProviderId) {
        let open = self.peers.chosen().filter(|(_, it)| it.is_greeted());
        let own = open.filter(|(_, peer)| peer.provider() == Some(provider));
        if let Some((id, _)) = own.max_by_key(|(_, peer)| peer.since) {
            self.out.send(id, Message::Echo);
        }
    }

    pub(crate) fn on_echo(&mut self, id: PeerId) {
        let peer = &self.peers[&id];
        if let Some(provider) = peer.provider() {
            self.check.on_echo(self.out.now, provider);
        } else if peer.dialled.is_none() && self.signer.is_some() {
            self.send_reply(id, Message::Echo);
        }
    }
}
