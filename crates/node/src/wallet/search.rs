//! A search of block filters with one provider.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_chain::BlockId;
use kestrel_protocol::{Callee, ProviderId};
use kestrel_wallet::filter::{FilterHash, Tag};
use kestrel_wallet::limits::MAX_PROOF_PAGES;
use kestrel_wallet::query::{Answer, Query};
use kestrel_wallet::{ProviderKey, Step};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::{Purse, digests, relay};
use crate::limits::{DOWNLOAD_TURN, LAGGARD_PAUSE, LAGGARD_TRIES};

/// Each step gives None if the provider fails or lies.
pub(super) struct Search {
    pub purse: Purse,
    pub provider: ProviderId,
    pub key: ProviderKey,
    /// Held from a download until its blocks are searched, so that providers that agree share it.
    pub downloading: Arc<Mutex<()>>,
}

impl Search {
    pub async fn run(self) -> Option<()> {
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
        let (hashes, fee_rate) = match self.relayed(blocks).await {
            Some(relayed) => relayed,
            None => self.direct(blocks).await?,
        };
        if let Some(rate) = fee_rate {
            let key = self.key;
            let note = self.purse.with(move |wallet, _| {
                wallet.estimated(key, rate);
                Ok(())
            });
            note.await.ok()?;
        }
        Some(blocks.iter().copied().zip(hashes).collect())
    }

    /// Only the newest block has enough askers for relays to be of use.
    async fn relayed(&self, blocks: &[BlockId]) -> Option<(Vec<FilterHash>, Option<u64>)> {
        let tip = *blocks.last().filter(|last| **last == self.purse.0.handle.view().block())?;
        let digest = digests::fetch(&self.purse, self.key, tip).await?;
        Some((digest.last(blocks.len())?, digest.fee_rate))
    }

    async fn direct(&self, blocks: &[BlockId]) -> Option<(Vec<FilterHash>, Option<u64>)> {
        let query = Query::Hashes(blocks.iter().map(|block| block.hash).collect());
        for _ in 0..LAGGARD_TRIES {
            let (hashes, fee_rate) = match self.ask(&query).await? {
                Answer::Hashes { hashes, fee_rate } => (hashes, fee_rate),
                Answer::Pruned { first } => {
                    let key = self.key;
                    let note = self.purse.with(move |wallet, _| Ok(wallet.pruned(key, first)));
                    return note.await.ok()?.map(|()| (Vec::new(), None));
                }
                _ => return None,
            };
            if !hashes.is_empty() || blocks.is_empty() {
                return Some((hashes, fee_rate));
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
