//! Searches block filters in the background, with every provider at its own pace.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kestrel_chain::BlockId;
use kestrel_protocol::{Callee, ProviderId, Standing};
use kestrel_wallet::filter::{FilterHash, Tag};
use kestrel_wallet::limits::MAX_PROOF_PAGES;
use kestrel_wallet::query::{Answer, Query};
use kestrel_wallet::{ProviderKey, Step};
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Purse, relay};
use crate::limits::{
    DOWNLOAD_TURN, IDLE_SEARCH, LAGGARD_PAUSE, LAGGARD_TRIES, SEARCH_BACKOFF, SEARCH_GRACE,
};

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
        let survey = purse.with(move |wallet, ledger| {
            let reached = wallet.conclude(&keys, &blamed, &awaited, overdue);
            scanned.send_replace(wallet.scanned());
            let behind = keys.into_iter().filter(|key| wallet.is_unsearched(ledger, key));
            Ok((reached, behind.collect::<BTreeSet<_>>(), wallet.is_expecting()))
        });
        let (reached, mut behind, expecting) = survey.await.unwrap_or_default();
        if purse.0.handle.view().is_synced() {
            behind.extend(providers.iter().map(|(_, key)| *key).filter(|key| tried.insert(*key)));
        }

        // Every wallet asking every provider about every block would not scale, so idle ones wait.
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
                        let pause = SEARCH_BACKOFF.start.saturating_mul(2u32.saturating_pow(times));
                        let until = Instant::now() + pause.min(SEARCH_BACKOFF.end);
                        failing.insert(key, Failing { since: Instant::now(), times: times + 1, until });
                    }
                }
            }
        }
    }
}

/// A search with one provider. Each step gives None if the provider fails or lies.
struct Search {
    purse: Purse,
    provider: ProviderId,
    key: ProviderKey,
    /// Held from a download until its blocks are searched, so that providers that agree share it.
    downloading: Arc<Mutex<()>>,
}

impl Search {
    async fn run(self) -> Option<()> {
        let (key, mut asked) = (self.key, false);
        loop {
            let blocks = self.purse.with(move |wallet, ledger| Ok(wallet.unsearched(ledger, &key)));
            let blocks = blocks.await.ok()?;
            if blocks.is_empty() && asked {
                return Some(());
            }
            // With no block to search, this still brings the provider's fee rate.
            self.search(self.claims(&blocks).await?).await?;
            asked = true;
        }
    }

    /// The provider's filter hashes for the first few of `blocks`.
    async fn claims(&self, blocks: &[BlockId]) -> Option<Arc<[(BlockId, FilterHash)]>> {
        let query = Query::Hashes(blocks.iter().map(|block| block.hash).collect());
        for _ in 0..LAGGARD_TRIES {
            let Answer::Hashes { hashes, fee_rate } = self.ask(&query).await? else {
                return None;
            };
            if let Some(rate) = fee_rate {
                let key = self.key;
                let note = self.purse.with(move |wallet, _| {
                    wallet.estimated(key, rate);
                    Ok(())
                });
                note.await.ok()?;
            }
            if !hashes.is_empty() || blocks.is_empty() {
                return Some(blocks.iter().copied().zip(hashes).collect());
            }
            sleep(LAGGARD_PAUSE).await;
        }
        None
    }

    async fn search(&self, claims: Arc<[(BlockId, FilterHash)]>) -> Option<()> {
        let (mut done, mut turn, mut filters) = (None, None, BTreeMap::new());
        loop {
            let (key, all) = (self.key, claims.clone());
            let step = self
                .purse
                .with(move |wallet, ledger| Ok(wallet.search(ledger, key, &all, done.as_ref())));
            let Some(step) = step.await.ok()? else { return Some(()) };
            match step {
                // Whoever has the turn may be fetching this very filter, so look again afterwards.
                Step::Filter(_) if turn.is_none() => {
                    turn = Some(timeout(DOWNLOAD_TURN, self.downloading.lock()).await)
                }
                Step::Filter(block) => {
                    if !filters.contains_key(&block) {
                        filters =
                            self.filters(claims.iter().skip_while(|(at, _)| *at != block)).await?;
                    }
                    let filter = filters.get(&block)?.clone();
                    self.purse
                        .with(move |wallet, _| Ok(wallet.read_filter(block, &filter)))
                        .await
                        .ok()??;
                }
                Step::Proofs(block, ref tags) => self.prove(block, tags).await?,
            }
            done = Some(step);
        }
    }

    async fn filters(
        &self,
        claims: impl Iterator<Item = &(BlockId, FilterHash)>,
    ) -> Option<BTreeMap<BlockId, Vec<u8>>> {
        let (blocks, hashes): (Vec<BlockId>, Vec<FilterHash>) = claims.copied().unzip();
        let filters = match relay::fetch(&self.purse, &hashes).await {
            Some(filters) => filters,
            None => match self
                .ask(&Query::Filters(blocks.iter().map(|block| block.hash).collect()))
                .await?
            {
                Answer::Filters(filters) if relay::are(&filters, &hashes) => filters,
                _ => return None,
            },
        };
        if self.purse.0.handle.is_relaying() {
            hashes
                .iter()
                .zip(&filters)
                .for_each(|(hash, filter)| self.purse.0.shelf.keep(*hash, filter));
        }
        Some(blocks.into_iter().zip(filters).collect())
    }

    async fn ask(&self, query: &Query) -> Option<Answer> {
        self.purse.ask(Callee::Provider(self.provider), query).await
    }

    async fn prove(&self, block: BlockId, tags: &[Tag]) -> Option<()> {
        let mut from = 0;
        for _ in 0..MAX_PROOF_PAGES {
            let query = Query::Proofs { block: block.hash, tags: tags.to_vec(), from };
            let Answer::Proofs { proofs, next } = self.ask(&query).await? else {
                return None;
            };
            self.purse
                .with(move |wallet, ledger| Ok(wallet.found(ledger, block, proofs)))
                .await
                .ok()??;
            let Some(next) = next else { return Some(()) };
            from = next;
        }
        None
    }
}
