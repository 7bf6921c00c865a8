//! Answers wallets: relays their transactions, and serves filters, proofs and a fee rate.

use std::sync::Arc;
use std::time::Instant;

use bitcoin::{OutPoint, TxOut};
use kestrel_chain::{BlockHash, BlockId};
use kestrel_network::SigningKey;
use kestrel_node::{Mail, Setup, blocking};
use kestrel_protocol::Service;
use kestrel_wallet::Digest;
use kestrel_wallet::filter::{self, Indexed};
use kestrel_wallet::limits::{
    MAX_PARCEL_TRANSACTIONS, MAX_QUERY_BLOCKS, MAX_QUERY_OUTPUTS, REPLY_BYTES,
};
use kestrel_wallet::query::{self, Answer, Query};
use tokio::sync::Semaphore;

use crate::cache::Cache;
use crate::limits::{
    CACHED_BLOCKS, CACHED_FILTERS, FEE_LIFETIME, FEE_TARGET_BLOCKS, INDEXING_BUDGET,
    PARALLEL_INDEXING, PARALLEL_SUBMISSIONS, WAITING_WALLET_CALLS,
};
use crate::{BaseNode, RpcError};

pub fn attach(setup: &mut Setup, base: BaseNode) {
    let (handle, mut mailbox) = (setup.handle(), setup.mailbox(Service::Wallet));
    let desk = Arc::new(Desk {
        base,
        network: handle.network().id(),
        mark: handle.network().mark,
        key: handle.config().provider_key.clone().expect("a provider has a key"),
        blocks: Cache::new(CACHED_BLOCKS),
        filters: Cache::new(CACHED_FILTERS),
        fee_rate: Default::default(),
        indexing: Semaphore::new(PARALLEL_INDEXING),
        submitting: Semaphore::new(PARALLEL_SUBMISSIONS),
    });
    // Searches have their own queue, so that no flood of them delays a swap.
    let [searches, submissions] = [(); 2].map(|()| Arc::new(Semaphore::new(WAITING_WALLET_CALLS)));
    setup.spawn(async move {
        while let Some(mail) = mailbox.recv().await {
            let Mail::Call(mut call) = mail else { continue };
            let Some(query) = query::decode::<Query>(&std::mem::take(&mut call.body)) else {
                continue;
            };
            let queue = if matches!(query, Query::Submit(_) | Query::Unspent(_)) {
                &submissions
            } else {
                &searches
            };
            let (Ok(place), desk) = (queue.clone().try_acquire_owned(), desk.clone()) else {
                continue;
            };
            tokio::spawn(async move {
                if let Some(answer) = desk.answer(query).await {
                    call.answer(query::encode(&answer).into());
                }
                drop(place);
            });
        }
    });
}

struct Filter {
    bytes: Vec<u8>,
    hash: filter::FilterHash,
    /// The block before its own.
    parent: BlockHash,
}

struct Desk {
    base: BaseNode,
    network: [u8; 32],
    mark: u8,
    key: SigningKey,
    blocks: Cache<Arc<Indexed>>,
    filters: Cache<Arc<Filter>>,
    fee_rate: tokio::sync::Mutex<Option<(Instant, Option<u64>)>>,
    indexing: Semaphore,
    submitting: Semaphore,
}

impl Desk {
    async fn answer(&self, query: Query) -> Option<Answer> {
        match query {
            Query::Relayed(_) => None,
            Query::Submit(transactions) => self.submit(transactions).await,
            Query::Unspent(outputs) => self.unspent(outputs).await,
            Query::Hashes(blocks) => {
                let oldest = blocks.first().copied();
                let hashes: Vec<_> = self.filters(blocks).await.iter().map(|it| it.hash).collect();
                if let Some(block) = oldest.filter(|_| hashes.is_empty())
                    && let Some(first) = self.pruned_below(block).await
                {
                    return Some(Answer::Pruned { first });
                }
                Some(Answer::Hashes { hashes, fee_rate: self.fee_rate().await })
            }
            Query::Digest { block, .. } => Some(Answer::Digest(self.digest(block).await)),
            Query::Filters(blocks) => {
                let mut bytes = 0;
                let filters =
                    self.filters(blocks).await.into_iter().map(|filter| filter.bytes.clone());
                let fits = |filter: &Vec<u8>| {
                    let room = bytes < REPLY_BYTES;
                    bytes += filter.len();
                    room
                };
                Some(Answer::Filters(filters.take_while(fits).collect()))
            }
            Query::Proofs { block, tags, from } => {
                let block = self.block(block).await?;
                let _turn = self.indexing.acquire().await;
                let (proofs, next) = blocking(move || block.proofs(&tags, from)).await;
                Some(Answer::Proofs { proofs, next })
            }
        }
    }

    /// None if the full node gave no verdict, so that the wallet tries again.
    async fn submit(&self, transactions: Vec<Vec<u8>>) -> Option<Answer> {
        if transactions.len() > MAX_PARCEL_TRANSACTIONS {
            return None;
        }
        let (_turn, base) = (self.submitting.acquire().await, self.base.clone());
        match blocking(move || base.send_transactions(&transactions)).await.ok()?.pop()? {
            Ok(_) => Some(Answer::Accepted),
            Err(error) if error.is_already_mined() => Some(Answer::Accepted),
            Err(RpcError::Refused { message, .. }) => Some(Answer::Rejected(message)),
            Err(_) => None,
        }
    }

    async fn unspent(&self, outputs: Vec<(OutPoint, TxOut)>) -> Option<Answer> {
        if outputs.len() > MAX_QUERY_OUTPUTS {
            return None;
        }
        let (_turn, base) = (self.submitting.acquire().await, self.base.clone());
        let (outpoints, claimed): (Vec<_>, Vec<_>) = outputs.into_iter().unzip();
        let found = blocking(move || base.unspent(&outpoints)).await.ok()?;
        Some(Answer::Unspent(found.into_iter().eq(claimed.into_iter().map(Some))))
    }

    /// The filters of as many of `blocks` as the full node has and the time allows.
    async fn filters(&self, blocks: Vec<BlockHash>) -> Vec<Arc<Filter>> {
        let mut blocks = blocks.into_iter();
        self.series(|_| blocks.next()).await
    }

    async fn digest(&self, block: BlockId) -> Option<Digest> {
        let filters = self.series(|last| Some(last.map_or(block.hash, |last| last.parent))).await;
        filters.first()?;
        let hashes = filters.iter().map(|filter| filter.hash).collect();
        Some(Digest::sign(&self.network, &self.key, block, hashes, self.fee_rate().await))
    }

    /// `next` names each block, given the filter before.
    async fn series(
        &self,
        mut next: impl FnMut(Option<&Arc<Filter>>) -> Option<BlockHash>,
    ) -> Vec<Arc<Filter>> {
        let (started, mut filters) = (Instant::now(), Vec::new());
        while filters.len() < MAX_QUERY_BLOCKS
            && started.elapsed() <= INDEXING_BUDGET
            && let Some(block) = next(filters.last())
            && let Some(filter) = self.filters.get(block, self.filter(block)).await
        {
            filters.push(filter);
        }
        filters
    }

    async fn filter(&self, block: BlockHash) -> Option<Arc<Filter>> {
        let indexed = self.block(block).await?;
        let (bytes, parent) = (indexed.filter().to_vec(), indexed.parent());
        Some(Arc::new(Filter { hash: filter::hash(&bytes), bytes, parent }))
    }

    async fn block(&self, hash: BlockHash) -> Option<Arc<Indexed>> {
        let make = async {
            let (_turn, base, mark) = (self.indexing.acquire().await, self.base.clone(), self.mark);
            blocking(move || Indexed::new(&base.raw_block(hash).ok()?, mark).map(Arc::new)).await
        };
        self.blocks.get(hash, make).await
    }

    async fn pruned_below(&self, block: BlockHash) -> Option<u32> {
        let (_turn, base) = (self.indexing.acquire().await, self.base.clone());
        blocking(move || base.pruned_below(block)).await.ok()?
    }

    async fn fee_rate(&self) -> Option<u64> {
        let mut last = self.fee_rate.lock().await;
        if last.is_none_or(|(at, _)| at.elapsed() > FEE_LIFETIME) {
            let base = self.base.clone();
            let rate = blocking(move || base.estimate_fee(FEE_TARGET_BLOCKS)).await;
            *last = Some((Instant::now(), rate.ok().flatten()));
        }
        last.and_then(|(_, rate)| rate)
    }
}
