//! Drives [`Relaying`], by which a relay passes digests and filters on to wallets.

use std::collections::BTreeMap;

use kestrel_chain::BlockId;
use kestrel_wallet::query;
use kestrel_wallet::relay::{Action, Relaying, Situation};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Purse;
use crate::{Call, Mail, Mailbox};

/// `fetched` brings the filters that the node's own wallet gets.
pub(super) async fn serve(
    purse: Purse,
    mut mailbox: Mailbox,
    mut fetched: mpsc::Receiver<Vec<u8>>,
) {
    let (handle, mut relaying) = (&purse.0.handle, Relaying::new(purse.network().id));
    let (mut callers, mut last_call, mut requests) =
        (BTreeMap::<u64, Call>::new(), 0, JoinSet::new());
    loop {
        let (now, tip) = (handle.clock().elapsed(), handle.view().block());
        for action in purse.poll_relaying(&mut relaying) {
            match action {
                Action::Reply { call, answer } => {
                    if let Some((call, answer)) = callers.remove(&call).zip(answer) {
                        call.answer(query::encode(&answer).into());
                    }
                }
                Action::Ask(request) => {
                    let purse = purse.clone();
                    requests.spawn(async move { (request.id, purse.send(&request).await) });
                }
            }
        }
        let pause = relaying.deadline().map(|due| due.saturating_sub(now));
        tokio::select! {
            mail = mailbox.recv() => {
                let Some(mail) = mail else { return };
                for mail in [mail].into_iter().chain(std::iter::from_fn(|| mailbox.try_recv())) {
                    if let Mail::Call(mut call) = mail
                        && handle.is_relaying()
                        && let Some(query) = query::decode(&std::mem::take(&mut call.body))
                    {
                        last_call += 1;
                        relaying.asked(last_call, query);
                        callers.insert(last_call, call);
                    }
                }
            }
            Some(filter) = fetched.recv() => relaying.keep(filter),
            Some(Ok((id, answer))) = requests.join_next() => {
                relaying.answer(id, answer, handle.clock().elapsed())
            }
            _ = handle.wait_for(|view| view.block() != tip), if !callers.is_empty() => {}
            () = sleep(pause.unwrap_or_default()), if pause.is_some() => {}
        }
    }
}

impl Purse {
    fn poll_relaying(&self, relaying: &mut Relaying) -> Vec<Action> {
        let (handle, ledger) = (&self.0.handle, self.0.handle.view().ledger);
        let block_at = |height| -> Option<BlockId> { Some(ledger.chain().ancestor(height)?.id()) };
        let providers: Vec<_> = self.providers().into_iter().map(|(_, key)| key).collect();
        relaying.poll(&Situation {
            now: handle.clock().elapsed(),
            tip: ledger.block().height,
            block_at: &block_at,
            providers: &providers,
            relays: &self.relays(),
        })
    }
}
