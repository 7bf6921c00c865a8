//! Drives the wallet's [`Searcher`]: it makes the calls, and tells it the time and who is there.

use std::time::Duration;

use kestrel_protocol::Standing;
use kestrel_wallet::query::Answer;
use kestrel_wallet::searcher::{Provider, Request, Searcher, Situation};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Purse;

pub(super) async fn run(purse: Purse) {
    purse.created().await;
    let (mut searcher, mut calls) = (Searcher::default(), JoinSet::new());
    let handle = &purse.0.handle;
    loop {
        let Some(situation) = purse.situation().await else { return };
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
            calls.spawn(async move { (request.id, purse.search_call(&request).await) });
        }
        let pause = searcher.deadline().map(|due| due.saturating_sub(handle.clock().elapsed()));
        tokio::select! {
            () = purse.0.search.notified() => {}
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

impl Purse {
    /// None if the node is stopping.
    async fn situation(&self) -> Option<Situation> {
        let handle = &self.0.handle;
        // The clock comes first, so that no provider seems to have been heard later than it was.
        let now = handle.clock().elapsed();
        let report = handle.report().await?;
        let providers = report.roster.providers.iter().zip(&report.providers);
        let providers = providers.map(|(listed, report)| Provider {
            key: listed.key.0.to_bytes(),
            is_blamed: report.standing == Standing::Blamed,
            heard_at: report.heard_ms_ago.map(|ago| now.saturating_sub(Duration::from_millis(ago))),
        });
        Some(Situation {
            now,
            attended_at: self.attended_at(),
            target: handle.view().target.height,
            providers: providers.collect(),
            relays: self.relays(),
        })
    }

    /// A relay keeps the filters that its own wallet fetches, for others.
    async fn search_call(&self, request: &Request) -> Option<Answer> {
        let answer = self.send(request).await?;
        if let Answer::Filters(filters) = &answer
            && self.0.handle.is_relaying()
        {
            filters.iter().for_each(|filter| _ = self.0.fetched.try_send(filter.clone()));
        }
        Some(answer)
    }
}
