//! Drives the wallet's [`Searcher`]: it makes the calls, and tells it the time and who is there.

use kestrel_wallet::searcher::Searcher;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Purse;

pub(super) async fn run(purse: Purse) {
    purse.created().await;
    let (mut searcher, mut calls) = (Searcher::default(), JoinSet::new());
    let (handle, mut providers) = (&purse.0.handle, purse.0.handle.provider_changes());
    loop {
        providers.mark_unchanged();
        let look = purse.look(|outlook, reports| {
            outlook.for_search(reports, purse.attended_at(), handle.view().attendance.online_since)
        });
        let Some(situation) = look.await else { return };
        let (target, scanned) = (situation.target, purse.0.scanned.clone());
        let poll = purse.with(move |wallet, ledger| {
            let requests = searcher.poll(wallet, ledger, &situation);
            scanned.send_replace(wallet.scanned());
            Ok((searcher, requests))
        });
        let requests;
        (searcher, requests) = poll.await.unwrap_or_else(|_| {
            // The wallet has gone back to what it had saved, so its search starts again from there.
            calls = JoinSet::new();
            Default::default()
        });
        for request in requests {
            let purse = purse.clone();
            calls.spawn(async move { (request.id, purse.send(request).await) });
        }
        let pause = searcher.deadline().map(|due| due.saturating_sub(handle.clock().elapsed()));
        tokio::select! {
            () = purse.0.search.notified() => {}
            _ = providers.changed() => {}
            _ = handle.wait_for(|view| view.target.height != target) => {}
            () = sleep(pause.unwrap_or_default()), if pause.is_some() => {}
            Some(ended) = calls.join_next() => {
                let more = std::iter::from_fn(|| calls.try_join_next());
                for (id, answer) in [ended].into_iter().chain(more).flatten() {
                    searcher.answer(id, answer);
                }
            }
        }
    }
}
