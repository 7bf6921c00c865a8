//! Gives the providers each offer whose opening is not yet mined, for them to list once it is.

use std::time::Duration;

use kestrel_protocol::{Callee, ProviderId, Service};
use kestrel_wallet::Offer;

use super::Turn;
use crate::limits::HANDOVER_PAUSES;
use crate::message::{Call, encode};

/// One offer on its way to one provider. That refuses it until its full node has the opening.
struct Delivery {
    offer: Offer,
    provider: ProviderId,
    tries: usize,
    due: Duration,
    call: Option<u64>,
}

#[derive(Default)]
pub(super) struct Handover {
    /// The height at which these offers were last handed over. Each block brings a new round, for
    /// the providers that were away or have restarted.
    given: (u32, Vec<Offer>),
    open: Vec<Delivery>,
}

impl Handover {
    pub fn set(&mut self, turn: &Turn, offers: Vec<Offer>) {
        if self.given.0 != turn.height() {
            self.given.1.clear();
        }
        self.open.retain(|it| offers.contains(&it.offer) && self.given.1.contains(&it.offer));
        for offer in offers.iter().filter(|offer| !self.given.1.contains(offer)) {
            let due = turn.now() + HANDOVER_PAUSES[0];
            let to =
                |provider| Delivery { offer: offer.clone(), provider, tries: 0, due, call: None };
            self.open.extend(turn.situation.providers().map(to));
        }
        self.given = (turn.height(), offers);
    }

    pub fn poll(&mut self, turn: &mut Turn) {
        self.open.retain_mut(|it| {
            while turn.has_reached(it.due) {
                let call = *it.call.get_or_insert_with(|| {
                    let body = encode(&Call::Expect(it.offer.clone()));
                    turn.ask(Callee::Provider(it.provider), Service::Market, body)
                });
                let std::task::Poll::Ready(answer) = turn.answer(call) else { break };
                it.tries += 1;
                let pause = HANDOVER_PAUSES.get(it.tries).filter(|_| answer.is_none());
                let Some(pause) = pause else { return false };
                (it.call, it.due) = (None, turn.now() + *pause);
            }
            true
        });
    }
}
