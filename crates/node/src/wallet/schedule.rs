//! When the wallet searches block filters: in the background, with every provider at its own pace.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::Standing;
use kestrel_wallet::ProviderKey;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::Purse;
use super::search::Search;
use crate::limits::{IDLE_SEARCH, SEARCH_BACKOFF, SEARCH_GRACE};

/// A provider whose last search failed. Until it is heard again, nobody waits for it and it is
/// tried ever less often.
struct Failing {
    since: Instant,
    times: u32,
    until: Instant,
}

pub(super) async fn run(purse: Purse) {
    purse.created().await;
    let downloading = Arc::new(Mutex::new(()));
    let mut searches = JoinSet::new();
    let mut running = BTreeSet::<ProviderKey>::new();
    let mut tried = BTreeSet::<ProviderKey>::new();
    let mut failing = BTreeMap::<ProviderKey, Failing>::new();
    let mut just_failed = Vec::new();
    // A height that some provider has reached, and when the others have had their time to.
    let mut lead: Option<(u32, Instant)> = None;
    let mut last_round = Instant::now();
    loop {
        let now = Instant::now();
        let providers = purse.providers();
        let keys: Vec<_> = providers.iter().map(|(_, key)| *key).collect();
        let mut blamed = Vec::new();
        let reports = purse.0.handle.report().await.map(|report| report.providers);
        for (report, key) in reports.iter().flatten().zip(&keys) {
            let heard_ago = report.heard_ms_ago.map(Duration::from_millis);
            if report.standing == Standing::Blamed {
                blamed.push(*key);
            } else if failing
                .get(key)
                .zip(heard_ago)
                .is_some_and(|(it, ago)| ago < it.since.elapsed())
            {
                // It may be the one honest provider, and the node may be synced through it alone.
                failing.remove(key);
            }
        }
        let awaited: Vec<_> =
            keys.iter().filter(|key| !failing.contains_key(*key)).copied().collect();
        let overdue = lead.take_if(|(_, due)| *due <= now).map_or(0, |(height, _)| height);
        let scanned = purse.0.scanned.clone();
        let failed = std::mem::take(&mut just_failed);
        let survey = purse.with(move |wallet, ledger| {
            failed.into_iter().for_each(|key| wallet.search_failed(key));
            let reached = wallet.conclude(&keys, &blamed, &awaited, overdue);
            scanned.send_replace(wallet.scanned());
            let behind = keys.into_iter().filter(|key| wallet.is_unsearched(ledger, key));
            Ok((reached, behind.collect::<BTreeSet<_>>(), wallet.is_expecting()))
        });
        let (reached, mut behind, expecting) = survey.await.unwrap_or_default();
        if purse.0.handle.view().is_synced() {
            behind.extend(providers.iter().map(|(_, key)| *key).filter(|key| tried.insert(*key)));
        }

        // Each search costs relays and providers something, so idle wallets wait.
        let wanted =
            expecting || purse.unattended_for() < IDLE_SEARCH || now >= last_round + IDLE_SEARCH;
        for (provider, key) in
            providers.into_iter().filter(|(_, key)| wanted && behind.contains(key))
        {
            if failing.get(&key).is_none_or(|failing| failing.until <= now) && running.insert(key) {
                let search = Search {
                    purse: purse.clone(),
                    provider,
                    key,
                    downloading: downloading.clone(),
                };
                searches.spawn(async move { (key, search.run().await) });
                last_round = now;
            }
        }
        // A long search is looked in on as well, so that its progress shows.
        lead = match (lead, reached) {
            (Some((height, due)), Some(_)) if height > 0 => Some((height, due)),
            _ if running.is_empty() && reached.is_none() => None,
            _ => Some((reached.unwrap_or(0), now + SEARCH_GRACE)),
        };

        let retries = failing
            .iter()
            .filter(|(key, _)| wanted && behind.contains(*key) && !running.contains(*key));
        let wake = retries.map(|(_, failing)| failing.until).chain(lead.map(|(_, due)| due)).min();
        tokio::select! {
            () = purse.0.search.notified() => {}
            () = sleep_until(wake.unwrap_or(now)), if wake.is_some() => {}
            Some(ended) = searches.join_next() => {
                for (key, outcome) in [ended].into_iter().chain(std::iter::from_fn(|| searches.try_join_next())).flatten() {
                    running.remove(&key);
                    let times = failing.remove(&key).map_or(0, |failing| failing.times);
                    if outcome.is_none() {
                        just_failed.push(key);
                        let pause = SEARCH_BACKOFF.start.saturating_mul(2u32.saturating_pow(times));
                        let until = Instant::now() + pause.min(SEARCH_BACKOFF.end);
                        failing.insert(key, Failing { since: Instant::now(), times: times + 1, until });
                    }
                }
            }
        }
    }
}
