//! Sorts the market's mail, and passes takers' calls on to the makers that lodge with this node.

use std::collections::BTreeMap;

use bytes::Bytes;
use kestrel_market::limits::MAX_NOTE_BYTES;
use kestrel_market::message::{self, Slot, decode, encode};
use kestrel_protocol::{Callee, PeerId, Service};
use tokio::time::timeout;

use super::Market;
use crate::fair::{self, Tasks};
use crate::limits::{MAKER_CALLS, MAKER_TIMEOUT};
use crate::{Call, Mail, Mailbox};

/// A peer has one slot, and a few calls on their way to it.
struct Lodger {
    slot: Slot,
    calls: Tasks,
}

pub(super) async fn run(
    market: Market,
    mut mailbox: Mailbox,
    notes: fair::Sender<(PeerId, Bytes)>,
) {
    let handle = &market.0.handle;
    let (peers, own_calls) = (handle.peers(), Tasks::new(MAKER_CALLS));
    let mut lodgers = BTreeMap::<PeerId, Lodger>::new();
    while let Some(mail) = mailbox.recv().await {
        let call = match mail {
            Mail::Note { peer, origin, body } if body.len() <= MAX_NOTE_BYTES => {
                notes.send(origin, 1, (peer, body));
                continue;
            }
            Mail::Call(call) if call.body.len() <= MAX_NOTE_BYTES => call,
            _ => continue,
        };
        match decode(&call.body) {
            Some(message::Call::Lodge(secret)) if peers.borrow().contains_key(&call.peer) => {
                lodgers.retain(|peer, _| peers.borrow().contains_key(peer));
                let (slot, calls) = (Slot::of(&secret), Tasks::new(MAKER_CALLS));
                lodgers.entry(call.peer).or_insert(Lodger { slot, calls }).slot = slot;
                call.answer(Bytes::new());
            }
            Some(message::Call::Forward(slot, sealed)) => {
                if let Some((&maker, lodger)) =
                    lodgers.iter().find(|(_, lodger)| lodger.slot == slot)
                {
                    let (handle, body) =
                        (handle.clone(), encode(&message::Call::Deliver(sealed)).into());
                    let answer =
                        async move { handle.ask(Callee::Peer(maker), Service::Market, body).await };
                    serve(call, &lodger.calls, answer);
                }
            }
            Some(message::Call::Deliver(sealed)) if market.0.counter.get().is_some() => {
                let market = market.clone();
                serve(
                    call,
                    &own_calls,
                    async move { market.answer(sealed).await.map(Bytes::from) },
                );
            }
            _ => {}
        }
    }
}

/// Answers a call in the background, or refuses it if too many are under way.
fn serve(call: Call, calls: &Tasks, answer: impl Future<Output = Option<Bytes>> + Send + 'static) {
    calls.spawn(call.origin, 1, async move {
        if let Ok(Some(body)) = timeout(MAKER_TIMEOUT, answer).await
            && body.len() <= MAX_NOTE_BYTES
        {
            call.answer(body);
        }
    });
}
