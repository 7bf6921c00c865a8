//! Answers wallets: relays their transactions, and serves filters, proofs and a fee rate.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use bitcoin::{OutPoint, TxOut};
use kestrel_chain::BlockHash;
use kestrel_node::{Mail, Setup, blocking};
use kestrel_protocol::Service;
use kestrel_wallet::filter::{self, Indexed};
use kestrel_wallet::limits::{
    MAX_PARCEL_TRANSACTIONS, MAX_QUERY_BLOCKS, MAX_QUERY_OUTPUTS, REPLY_BYTES,
};
use kestrel_wallet::query::{self, Answer, Query};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::{OnceCell, Semaphore};

use crate::limits::{
    CACHED_BLOCKS, CACHED_FILTERS, FEE_LIFETIME, FEE_TARGET_BLOCKS, INDEXING_BUDGET,
    PARALLEL_INDEXING, PARALLEL_SUBMISSIONS, WAITING_WALLET_CALLS,
};
use crate::{BaseNode, RpcError};

/// From Bitcoin Core's `src/rpc/protocol.h`.
const RPC_VERIFY_ALREADY_IN_CHAIN: i64 = -27;

pub fn attach(setup: &mut Setup, base: BaseNode) {
    let mut mailbox = setup.mailbox(Service::Wallet);
    let desk = Arc::new(Desk {
        base,
        mark: setup.handle().network().mark,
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

struct Desk {
    base: BaseNode,
    mark: u8,
    blocks: Cache<Arc<Indexed>>,
    filters: Cache<(filter::FilterHash, Arc<[u8]>)>,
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
                let hashes = self.filters(blocks).await.into_iter().map(|(hash, _)| hash).collect();
                Some(Answer::Hashes { hashes, fee_rate: self.fee_rate().await })
            }
            Query::Filters(blocks) => {
                let mut bytes = 0;
                let filters =
                    self.filters(blocks).await.into_iter().map(|(_, filter)| filter.to_vec());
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
        let verdicts = blocking(move || {
            let calls = transactions.iter().map(|raw| json!([const_hex::encode(raw)]));
            base.rpc().batch::<String>("sendrawtransaction", calls)
        });
        match verdicts.await.ok()?.pop()? {
            Ok(_) | Err(RpcError::Refused { code: RPC_VERIFY_ALREADY_IN_CHAIN, .. }) => {
                Some(Answer::Accepted)
            }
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
    async fn filters(&self, blocks: Vec<BlockHash>) -> Vec<(filter::FilterHash, Arc<[u8]>)> {
        let (started, mut filters) = (Instant::now(), Vec::new());
        for block in blocks.into_iter().take(MAX_QUERY_BLOCKS) {
            let make = async {
                let indexed = self.block(block).await?;
                Some((filter::hash(indexed.filter()), indexed.filter().into()))
            };
            let Some(filter) = self.filters.get(block, make).await else { break };
            filters.push(filter);
            if started.elapsed() > INDEXING_BUDGET {
                break;
            }
        }
        filters
    }

    async fn block(&self, hash: BlockHash) -> Option<Arc<Indexed>> {
        let make = async {
            let (_turn, base, mark) = (self.indexing.acquire().await, self.base.clone(), self.mark);
            blocking(move || Indexed::new(&base.raw_block(hash).ok()?, mark).map(Arc::new)).await
        };
        self.blocks.get(hash, make).await
    }

    /// In base units for 1,000 virtual bytes. A full node that has seen few blocks has none.
    async fn fee_rate(&self) -> Option<u64> {
        #[derive(Deserialize)]
        struct Estimate {
            /// In whole coins.
            feerate: Option<f64>,
        }
        let mut last = self.fee_rate.lock().await;
        if last.is_none_or(|(at, _)| at.elapsed() > FEE_LIFETIME) {
            let base = self.base.clone();
            let estimate = blocking(move || {
                base.rpc().call::<Estimate>("estimatesmartfee", json!([FEE_TARGET_BLOCKS]))
            });
            let coins = estimate.await.ok().and_then(|estimate| estimate.feerate);
            *last = Some((Instant::now(), coins.map(|coins| (coins * 1e8).round() as u64)));
        }
        last.and_then(|(_, rate)| rate)
    }
}

/// What was made from the last few blocks asked for. Wallets that ask at once share the making.
struct Cache<T> {
    capacity: usize,
    slots: Mutex<Slots<T>>,
}

struct Slots<T> {
    cells: BTreeMap<BlockHash, Arc<OnceCell<Option<T>>>>,
    /// The blocks that were made, oldest first. Hashes of no block never push one out.
    made: VecDeque<BlockHash>,
}

impl<T: Clone> Cache<T> {
    fn new(capacity: usize) -> Self {
        Self {
            capacity,
            slots: Mutex::new(Slots { cells: BTreeMap::new(), made: VecDeque::new() }),
        }
    }

    async fn get(&self, block: BlockHash, make: impl Future<Output = Option<T>>) -> Option<T> {
        let slots = || self.slots.lock().expect("nothing panics under this lock");
        let cell = slots().cells.entry(block).or_default().clone();
        let fill = async || {
            let value = make.await;
            let Slots { cells, made } = &mut *slots();
            let gone = if value.is_some() {
                made.push_back(block);
                (made.len() > self.capacity).then(|| made.pop_front()).flatten()
            } else {
                Some(block)
            };
            gone.and_then(|block| cells.remove(&block));
            value
        };
        cell.get_or_init(fill).await.clone()
    }
}
