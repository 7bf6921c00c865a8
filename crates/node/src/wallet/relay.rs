//! Drives [`Relaying`], which fetches the index's objects from the swarm for this node's wallet and for others.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::task::Poll;

use kestrel_messages::ProviderKey;
use kestrel_messages::query::{self, Answer, Query};
use kestrel_messages::relay::{self, Action, Relaying};
use kestrel_worker::wallet::findings;
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use super::requests::{News, Requests};
use super::{Purse, keys_of};
use crate::{Call, Mail, Mailbox};

/// What the node's own wallet wants.
pub(super) enum Question {
    /// With where the answer goes.
    Ask(Query, oneshot::Sender<Answer>),
    Doubt(Vec<ProviderKey>),
}

impl Purse {
    /// Names the providers for whose roots the search waits now. The node then judges their roots, and asks the monitors.
    pub(super) fn doubt(&self, providers: Vec<ProviderKey>) {
        let _ = self.0.swarm.send(Question::Doubt(providers));
    }
}

/// Dropping one refuses its call.
enum Caller {
    Own(oneshot::Sender<Answer>),
    Peer(Call),
}

struct Desk {
    relaying: Relaying,
    callers: BTreeMap<u64, Caller>,
    last_call: u64,
}

impl Desk {
    fn take(&mut self, caller: Caller, query: Query, purse: &Purse) {
        self.last_call += 1;
        let who = match &caller {
            Caller::Own(_) => relay::Caller::Own,
            Caller::Peer(call) => relay::Caller::Peer(call.origin.number()),
        };
        self.relaying.asked(self.last_call, who, query, purse.0.handle.clock().elapsed());
        self.callers.insert(self.last_call, caller);
    }

    /// Waits until the node's own wallet has given a call up.
    async fn take_withdrawal(&mut self) {
        let call = poll_fn(|context| {
            let mut is_closed = |caller: &mut Caller| match caller {
                Caller::Own(reply) => reply.poll_closed(context).is_ready(),
                Caller::Peer(_) => false,
            };
            let closed = self.callers.extract_if(.., |_, caller| is_closed(caller)).next();
            closed.map_or(Poll::Pending, |(call, _)| Poll::Ready(call))
        });
        let call = call.await;
        self.relaying.withdrawn(call);
    }

    fn reply(&mut self, call: u64, answer: Option<Answer>) {
        match self.callers.remove(&call).zip(answer) {
            Some((Caller::Own(reply), answer)) => _ = reply.send(answer),
            Some((Caller::Peer(call), answer)) => call.answer(query::encode(&answer).into()),
            None => {}
        }
    }
}

pub(super) async fn serve(
    purse: Purse,
    mut mailbox: Mailbox,
    mut own: mpsc::UnboundedReceiver<Question>,
) {
    let (handle, mut annexes) = (&purse.0.handle, purse.0.handle.provider_changes());
    let relaying =
        Relaying::new(getrandom::u64().unwrap_or_default(), handle.config().monitor_key.is_some());
    let mut desk = Desk { relaying, callers: BTreeMap::new(), last_call: 0 };
    let (mut requests, mut peers) = (Requests::new(&purse), handle.peers());
    let floor = handle.network().index_floor();
    loop {
        let shown = handle.view().block();
        if desk.relaying.is_busy() {
            annexes.mark_unchanged();
            peers.mark_unchanged();
            let look = purse.look(|outlook, _| outlook.for_relaying(handle.is_relaying(), floor));
            let Some(situation) = look.await else { return };
            for action in desk.relaying.poll(&situation) {
                match action {
                    Action::Reply { call, answer } => desk.reply(call, answer),
                    Action::Found(found) => {
                        handle.report_findings(findings(&found, &keys_of(&handle.roster()))).await
                    }
                    Action::Ask(request) => requests.send(request),
                    Action::Withdraw(id) => requests.withdraw(id),
                }
            }
        }
        let is_busy = desk.relaying.is_busy();
        let pause =
            desk.relaying.deadline().map(|due| due.saturating_sub(handle.clock().elapsed()));
        tokio::select! {
            mail = mailbox.recv() => {
                let Some(mail) = mail else { return };
                for mail in [mail].into_iter().chain(std::iter::from_fn(|| mailbox.try_recv())) {
                    if let Mail::Call(mut call) = mail
                        && handle.is_relaying()
                        && let Some(query) = query::decode(&std::mem::take(&mut call.body))
                    {
                        desk.take(Caller::Peer(call), query, &purse);
                    }
                }
            }
            Some(question) = own.recv() => {
                // Questions that come together go out in one request.
                for question in [question].into_iter().chain(std::iter::from_fn(|| own.try_recv().ok())) {
                    match question {
                        Question::Ask(query, reply) => desk.take(Caller::Own(reply), query, &purse),
                        Question::Doubt(providers) => desk.relaying.doubt(providers),
                    }
                }
            }
            news = requests.news() => {
                for (id, news) in news {
                    match news {
                        News::Late => desk.relaying.late(id),
                        News::Ended(answer) => desk.relaying.answer(id, answer, handle.clock().elapsed()),
                    }
                }
            }
            () = desk.take_withdrawal() => {}
            _ = annexes.changed(), if is_busy => {}
            _ = peers.changed(), if is_busy => {}
            _ = handle.wait_for(|view| view.block() != shown), if is_busy => {}
            () = sleep(pause.unwrap_or_default()), if pause.is_some() => {}
        }
    }
}
