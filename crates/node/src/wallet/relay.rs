//! Drives [`Relaying`], which fetches new filters from the swarm for this node's wallet and for others.

use std::collections::BTreeMap;

use kestrel_messages::query::{self, Answer, Query};
use kestrel_messages::relay::{Action, Relaying};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Purse;
use crate::{Call, Mail, Mailbox};

/// A question of the node's own wallet, and where the answer goes.
pub(super) type Question = (Query, oneshot::Sender<Answer>);

/// Dropping one refuses its call.
enum Caller {
    Own(oneshot::Sender<Answer>),
    Peer(Call),
}

#[derive(Default)]
struct Desk {
    relaying: Relaying,
    callers: BTreeMap<u64, Caller>,
    last_call: u64,
}

impl Desk {
    fn take(&mut self, caller: Caller, query: Query, purse: &Purse) {
        self.last_call += 1;
        self.relaying.asked(self.last_call, query, purse.0.handle.clock().elapsed());
        self.callers.insert(self.last_call, caller);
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
    let (mut desk, mut requests) = (Desk::default(), JoinSet::new());
    loop {
        let shown = handle.view().block();
        if desk.relaying.is_busy() {
            annexes.mark_unchanged();
            let Some(situation) = purse.look(|outlook, _| outlook.for_relaying()).await else {
                return;
            };
            for action in desk.relaying.poll(&situation) {
                match action {
                    Action::Reply { call, answer } => desk.reply(call, answer),
                    Action::Ask(request) => {
                        let purse = purse.clone();
                        requests.spawn(async move { (request.id, purse.send(request).await) });
                    }
                }
            }
        }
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
            Some((query, reply)) = own.recv() => desk.take(Caller::Own(reply), query, &purse),
            Some(Ok((id, answer))) = requests.join_next() => desk.relaying.answer(id, answer),
            _ = annexes.changed(), if pause.is_some() => {}
            _ = handle.wait_for(|view| view.block() != shown), if pause.is_some() => {}
            () = sleep(pause.unwrap_or_default()), if pause.is_some() => {}
        }
    }
}
