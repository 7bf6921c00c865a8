//! Sorts the market's mail, and drives the [`Switchboard`] that takes its calls.

use std::collections::BTreeMap;

use bytes::Bytes;
use kestrel_ledger::Tokens;
use kestrel_market::limits::MAX_NOTE_BYTES;
use kestrel_market::message::encode;
use kestrel_market::{Draw, Id, Switchboard, Switched};
use kestrel_protocol::{Callee, PeerId, Service};
use kestrel_wallet::Offer;
use tokio::time::{sleep, timeout};

use super::Market;
use super::trading::Input;
use crate::calls::Calls;
use crate::limits::{CANDLE_CALLS, OFFER_CHECK_WAIT, SHORTLIST_CALLS};
use crate::{Call, Mail, Mailbox, fair};

pub(super) async fn run(
    market: Market,
    mut mailbox: Mailbox,
    notes: fair::Sender<(PeerId, Bytes)>,
) {
    let (handle, mut switchboard) = (&market.0.handle, Switchboard::default());
    let (mut callers, mut last_caller) = (BTreeMap::<u64, Call>::new(), 0);
    let (peers, mut calls) = (handle.peers(), Calls::default());
    let shortlists = fair::Tasks::new(SHORTLIST_CALLS);
    // They have places of their own, so that no chart displaces a purchase.
    let charts = fair::Tasks::new(CANDLE_CALLS);
    // Any other node refuses a call by dropping it.
    let for_provider = |callers: &mut BTreeMap<u64, Call>, caller| {
        callers.remove(&caller).filter(|_| handle.config().provider_key.is_some())
    };
    loop {
        let now = handle.clock().elapsed();
        let pause = switchboard.advance(now).map(|due| due.saturating_sub(now));
        while let Some(output) = switchboard.poll() {
            match output {
                Switched::Ask { call, maker, body } => {
                    let (handle, to) = (handle.clone(), Callee::Peer(maker));
                    calls.spawn(
                        call,
                        async move { handle.ask(to, Service::Market, body.into()).await },
                    );
                }
                Switched::Reply { caller, body } => {
                    if let Some((call, body)) = callers.remove(&caller).zip(body) {
                        call.answer(body.into());
                    }
                }
                Switched::Shortlist { caller, tokens, draw } => {
                    if let Some(call) = for_provider(&mut callers, caller) {
                        shortlists.spawn(
                            call.origin,
                            1,
                            market.clone().shortlist(call, (tokens, draw)),
                        );
                    }
                }
                Switched::Expect { caller, offer } => {
                    if let Some(call) = for_provider(&mut callers, caller) {
                        shortlists.spawn(call.origin, 1, market.clone().expect(call, offer));
                    }
                }
                Switched::Best { caller } => {
                    if let Some(call) = for_provider(&mut callers, caller) {
                        shortlists.spawn(call.origin, 1, market.clone().name_best(call));
                    }
                }
                Switched::Swaps { caller, below } => {
                    if let Some(call) = for_provider(&mut callers, caller) {
                        shortlists.spawn(call.origin, 1, market.clone().name_swaps(call, below));
                    }
                }
                Switched::Proofs { caller, ids } => {
                    if let Some(call) = for_provider(&mut callers, caller) {
                        shortlists.spawn(call.origin, 1, market.clone().prove_swaps(call, ids));
                    }
                }
                Switched::Listings { caller, ids } => {
                    if let Some(call) = for_provider(&mut callers, caller) {
                        shortlists.spawn(call.origin, 1, market.clone().give_listings(call, ids));
                    }
                }
                Switched::Candles { caller, question } => {
                    if let Some(call) = for_provider(&mut callers, caller) {
                        charts.spawn(call.origin, 1, market.clone().give_candles(call, question));
                    }
                }
                Switched::Deliver { caller, sealed, .. } => {
                    let call = callers.remove(&caller).expect("a call gets one reply");
                    let _ = market.0.trading.send(Input::Delivered(call, sealed));
                }
            }
        }
        tokio::select! {
            mail = mailbox.recv() => match mail {
                Some(Mail::Note { peer, origin, body }) if body.len() <= MAX_NOTE_BYTES => {
                    notes.send(origin, 1, (peer, body));
                }
                Some(Mail::Call(mut call)) => {
                    let (peers, body) = (peers.borrow(), std::mem::take(&mut call.body));
                    let member = Some(call.peer).filter(|peer| peers.contains_key(peer));
                    last_caller += 1;
                    switchboard.retain(|peer| peers.contains_key(&peer));
                    switchboard.called(last_caller, member, call.origin, &body);
                    callers.insert(last_caller, call);
                }
                Some(Mail::Note { .. }) => {}
                None => return,
            },
            ended = calls.ended() => {
                for (call, body) in ended {
                    switchboard.answered(call, body.map(Into::into));
                }
            }
            () = sleep(pause.unwrap_or_default()), if pause.is_some() => {}
        }
    }
}

impl Market {
    /// The seller may leave once it has the answer.
    async fn expect(self, call: Call, offer: Offer) {
        if self.read(|gossip, ledger, now| gossip.expect(offer, ledger, now)).await {
            self.0.stir.notify_one();
            if self.save_offers().await {
                call.answer(Bytes::new());
            }
        }
    }

    async fn give_listings(self, call: Call, ids: Vec<Id>) {
        let listings = self.0.gossip.lock().await.listings(&ids);
        call.answer(encode(&listings).into());
    }

    async fn name_best(self, call: Call) {
        let best = self.read(|gossip, ledger, now| gossip.providers_best(ledger, now)).await;
        if let Some(best) = best {
            call.answer(best.into());
        }
    }

    async fn shortlist(self, call: Call, wanted: (Tokens, Draw)) {
        let draft = self.read(move |gossip, ledger, now| gossip.shortlist(wanted, ledger, now));
        let (Some(draft), origin) = (draft.await, call.origin) else { return };
        let check = async {
            let (query, (_, turns)) = (draft.query()?, self.0.full_node.get()?);
            let (turn, shared) = (turns.take(origin).await, self.0.clone());
            crate::blocking(move || {
                let _turn = turn;
                shared.full_node.get()?.0(&query)
            })
            .await
        };
        let answer = timeout(OFFER_CHECK_WAIT, check).await.ok().flatten();
        call.answer(encode(&draft.finish(answer)).into());
    }
}
