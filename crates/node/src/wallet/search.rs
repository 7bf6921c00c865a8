//! Drives the wallet's [`Searcher`]: it makes the calls, and tells it the time and who is there.

use kestrel_wallet::searcher::{Provider, Searcher, Situation};
use tokio::time::{sleep, timeout};

use super::Purse;
use super::requests::{News, Requests};
use crate::ProviderChanges;
use crate::limits::REPEATED_ANNEX_WAIT;

pub(super) async fn run(purse: Purse) {
    purse.created().await;
    let (mut searcher, mut calls) = (Searcher::default(), Requests::new(&purse));
    let (handle, mut providers) = (&purse.0.handle, purse.0.handle.provider_changes());
    let mut doubted = Vec::new();
    loop {
        providers.mark_unchanged();
        let Some(situation) = look(&purse).await else { return };
        let seen = situation.providers.clone();
        let (target, scanned) = (situation.target, purse.0.scanned.clone());
        let poll = purse.with(move |wallet, ledger| {
            let requests = searcher.poll(wallet, ledger, &situation);
            scanned.send_replace(wallet.scanned());
            Ok((searcher, requests))
        });
        let requests;
        (searcher, requests) = poll.await.unwrap_or_else(|_| {
            // The wallet has gone back to what it had saved, so its search starts again from there.
            calls = Requests::new(&purse);
            Default::default()
        });
        if searcher.doubted() != doubted {
            doubted = searcher.doubted().to_vec();
            purse.doubt(doubted.clone());
        }
        searcher.take_withdrawn().into_iter().for_each(|id| calls.withdraw(id));
        requests.into_iter().for_each(|request| calls.send(request));
        let pause = searcher.deadline().map(|due| due.saturating_sub(handle.clock().elapsed()));
        tokio::select! {
            () = purse.0.search.notified() => {}
            () = await_providers(&purse, &mut providers, &seen) => {}
            _ = handle.wait_for(|view| view.target.height != target) => {}
            () = sleep(pause.unwrap_or_default()), if pause.is_some() => {}
            news = calls.news() => {
                for (id, news) in news {
                    match news {
                        News::Late => searcher.late(id),
                        News::Ended(answer) => searcher.answer(id, answer),
                    }
                }
            }
        }
    }
}

async fn look(purse: &Purse) -> Option<Situation> {
    let look = purse.look(|outlook, reports| {
        let online_since = purse.0.handle.view().attendance.online_since;
        let is_metered = purse.0.handle.config().metered;
        let pin = purse.0.handle.index_pin().map(|pin| pin.root);
        let situation = outlook.for_search(reports, purse.attended_at(), online_since, is_metered);
        Situation { pin, ..situation }
    });
    look.await
}

/// Returns when a change among the providers is worth a turn of the search.
///
/// Providers sign the same root for a new block, one after another. The first has the search fetch the
/// block's table. The others can wait for the turn that comes when the block is shown.
async fn await_providers(purse: &Purse, changes: &mut ProviderChanges, seen: &[Provider]) {
    let _ = changes.changed().await;
    let repeats = async {
        while let Some(now) = look(purse).await
            && now.target > purse.0.handle.view().block().height
            && only_repeat_roots(&now.providers, seen)
            && changes.changed().await.is_ok()
        {}
    };
    let _ = timeout(REPEATED_ANNEX_WAIT, repeats).await;
}

/// Whether each provider stands as it did, and has at most moved on to a root that another had signed.
fn only_repeat_roots(now: &[Provider], seen: &[Provider]) -> bool {
    let standing = |it: &Provider| {
        let index = (it.roots.is_empty(), it.is_unproved, it.is_convicted);
        (it.key, it.is_blamed, it.presence, it.stuck_at, index)
    };
    let is_seen = |root| seen.iter().any(|earlier| earlier.roots.contains(root));
    now.iter().map(standing).eq(seen.iter().map(standing))
        && now.iter().flat_map(|it| &it.roots).all(is_seen)
}

#[cfg(test)]
mod tests {
    use kestrel_index::Root;

    use super::*;

    #[test]
    fn only_a_move_to_a_known_root_can_wait() {
        let block = crate::fixtures::network().genesis.block;
        let signed = |hash: Option<u8>| Provider {
            roots: hash.map(|it| Root { first: 0, block, hash: [it; _] }).into_iter().collect(),
            ..Provider::default()
        };
        for (before, after, can_wait) in [
            (Some(1), signed(Some(2)), true),
            (Some(1), signed(Some(3)), false),
            (None, signed(Some(2)), false),
            (Some(1), Provider { stuck_at: Some(5), ..signed(Some(1)) }, false),
        ] {
            let (seen, now) = ([signed(Some(2)), signed(before)], [signed(Some(2)), after]);
            assert_eq!(only_repeat_roots(&now, &seen), can_wait, "from {before:?}");
        }
    }
}
