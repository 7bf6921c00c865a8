//! Passes other nodes' calls to the services, and their answers and notes to the uploader.

use bytes::Bytes;

use super::MAX_BODY_BYTES;
use crate::limits::OPEN_CALLS;
use crate::net::uplink::with_framing;
use crate::{Event, Machine, Message, PeerId, Service};

/// A peer's call that a service has yet to answer.
pub(crate) struct Asked {
    call: u64,
    service: Service,
    window: Option<u32>,
    /// It keeps its place until the service is done, or a caller could queue any amount of work.
    is_withdrawn: bool,
}

impl Machine {
    pub(crate) fn on_ask(
        &mut self,
        id: PeerId,
        call: u64,
        service: Service,
        body: Bytes,
        window: Option<u32>,
    ) {
        self.count_inflow(with_framing(body.len()));
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let (origin, is_member) = (peer.origin, peer.is_member());
        if service == Service::Wallet {
            self.door.on_question(id, body.len());
        }
        if peer.open_calls.len() == OPEN_CALLS as usize || self.uploads.is_backlogged(id) {
            return self.out.send(id, Message::Answer { call, body: None });
        }
        let asked = Asked { call, service, window, is_withdrawn: false };
        self.peers.update(id, |peer| peer.open_calls.push(asked));
        self.out.event(Event::Asked { peer: id, origin, is_member, call, service, body });
    }

    pub(crate) fn on_withdraw(&mut self, id: PeerId, call: u64) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        match peer.open_calls.iter_mut().find(|asked| asked.call == call) {
            Some(asked) => asked.is_withdrawn = true,
            None => self.uploads.on_withdraw(&mut self.out, id, call),
        }
    }

    pub(crate) fn answer(&mut self, id: PeerId, call: u64, body: Option<Bytes>) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let Some(place) = peer.open_calls.iter().position(|asked| asked.call == call) else {
            return;
        };
        let Asked { service, window, is_withdrawn, .. } = peer.open_calls.swap_remove(place);
        let body = body.filter(|body| body.len() <= MAX_BODY_BYTES && !is_withdrawn);
        // A new block's table is such an answer, and the wallet is not ready without it.
        let is_for_wallet = service == Service::Wallet;
        if is_for_wallet {
            self.door.on_answer(id, Message::Answer { call, body: body.clone() }.wire_len());
        }
        self.serve(|it, cx| it.send_answer(cx, (id, call), body, window, is_for_wallet));
    }

    pub(crate) fn tell(&mut self, id: PeerId, service: Service, body: Bytes) {
        if body.len() <= MAX_BODY_BYTES && self.peers.get(&id).is_some_and(|peer| peer.is_greeted())
        {
            self.send_reply(id, Message::Tell { service, body });
        }
    }
}
