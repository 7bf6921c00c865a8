//! The tagged transactions in the full node's mempool, from which a disk image of a wallet learns of
//! orders that it has lost. The mempool is read only when a wallet asks, and each transaction only once.
//! What the provider [relays](crate::relayed) itself is read at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::{Transaction, Txid};
use kestrel_chain::BlockId;
use kestrel_messages::Tagged;
use kestrel_messages::limits::MAX_LISTED_TAGS;
use kestrel_messages::lookup::Prefixes;
use kestrel_messages::query::Answer;
use kestrel_node::{Setup, blocking};
use kestrel_protocol::limits::CALL_TIMEOUT;
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep};

use crate::limits::{MEMPOOL_BATCH, MEMPOOL_PAUSE};
use crate::relayed::{Owned, Relayed};
use crate::{BaseNode, RpcError};

pub struct Mempool {
    base: BaseNode,
    contents: Arc<Mutex<Contents>>,
    /// The inputs of the tagged transactions that have been relayed, until they are in `contents`.
    unread: std::sync::Mutex<Vec<Vec<Tagged>>>,
    has_unread: Notify,
}

struct Contents {
    /// Each transaction that has been read. One that has a tag comes with its inputs and their owners.
    read: BTreeMap<Txid, Vec<Owned>>,
    relayed: Relayed,
    last: Option<Reading>,
}

#[derive(Clone, Copy)]
struct Reading {
    ended: Instant,
    /// The full node's tip afterwards.
    tip: Result<BlockId, Unread>,
}

#[derive(Clone, Copy)]
enum Unread {
    /// The full node has just started, and is loading the mempool that it saved.
    Loading,
    Failed,
}

impl From<RpcError> for Unread {
    fn from(error: RpcError) -> Self {
        if matches!(error, RpcError::WarmingUp(_)) { Self::Loading } else { Self::Failed }
    }
}

impl Mempool {
    pub fn attach(setup: &mut Setup, base: BaseNode) -> Arc<Self> {
        let contents =
            Contents { read: BTreeMap::new(), relayed: Relayed::open(setup), last: None };
        let (contents, (unread, has_unread)) = (Arc::new(contents.into()), Default::default());
        let mempool = Arc::new(Self { base, contents, unread, has_unread });
        let reader = mempool.clone();
        setup.spawn(async move {
            loop {
                reader.has_unread.notified().await;
                reader.with_contents(|_, _| ()).await;
            }
        });
        mempool
    }

    /// Notes a transaction that the full node has just taken from this provider.
    pub fn note_relayed(&self, raw: &[u8]) {
        let tx = bitcoin::consensus::deserialize::<Transaction>(raw).ok();
        let Some(tx) = tx.filter(Tagged::is_in) else { return };
        let inputs = Vec::from_iter(Tagged::inputs(tx.compute_txid(), &tx));
        let mut unread = self.unread.lock().expect("no holder panics");
        if !unread.contains(&inputs) {
            unread.push(inputs);
        }
        self.has_unread.notify_one();
    }

    /// The call stays open for as long as the mempool is being loaded or read, since the wallet
    /// waits only for an open call.
    pub async fn answer(self: &Arc<Self>, owners: Prefixes) -> Option<Answer> {
        let deadline = Instant::now() + CALL_TIMEOUT;
        loop {
            let (asked, owners) = (Instant::now(), owners.clone());
            match self.with_contents(move |it, base| it.answer(base, asked, &owners)).await {
                Err(Unread::Loading) if Instant::now() < deadline => sleep(MEMPOOL_PAUSE).await,
                answer => return answer.ok(),
            }
        }
    }

    /// Runs `work` once the contents have all that was relayed. It goes on if the call is dropped, so
    /// that the next call finds a large mempool read.
    async fn with_contents<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&mut Contents, &BaseNode) -> T + Send + 'static,
    ) -> T {
        let (mut contents, mempool) = (self.contents.clone().lock_owned().await, self.clone());
        blocking(move || {
            let unread = std::mem::take(&mut *mempool.unread.lock().expect("no holder panics"));
            contents.add_relayed(&mempool.base, unread);
            work(&mut contents, &mempool.base)
        })
        .await
    }
}

impl Contents {
    fn answer(
        &mut self,
        base: &BaseNode,
        asked: Instant,
        owners: &Prefixes,
    ) -> Result<Answer, Unread> {
        if self.last.is_none_or(|last| last.ended + MEMPOOL_PAUSE <= asked) {
            let tip = self.read(base).map_err(Unread::from);
            self.last = Some(Reading { ended: Instant::now(), tip });
        }
        let tip = self.last.ok_or(Unread::Failed)?.tip?;
        let tags = Tagged::select(self.read.values().flatten().copied(), owners);
        let dropped = self.relayed.tags().filter(|it| !self.read.contains_key(&it.1.txid));
        let (tags, mut dropped) =
            tags.zip(Tagged::select(dropped.copied(), owners)).ok_or(Unread::Failed)?;
        dropped.truncate(MAX_LISTED_TAGS - tags.len());
        Ok(Answer::Tags { tip, tags, dropped })
    }

    fn add_relayed(&mut self, base: &BaseNode, transactions: Vec<Vec<Tagged>>) {
        let txids = Vec::from_iter(transactions.iter().map(|inputs| inputs[0].txid));
        for (&txid, inputs) in txids.iter().zip(transactions) {
            if self.read.contains_key(&txid) {
                continue;
            }
            match with_owners(base, inputs.into_iter()) {
                Ok(Some(inputs)) => _ = self.read.insert(txid, inputs),
                // It may be in a block above the last reading's tip.
                _ => self.last = None,
            }
        }
        self.relayed.add(txids.iter().filter_map(|txid| self.read.get(txid)));
    }

    /// The tip comes last, so that it covers what was mined during the reading.
    fn read(&mut self, base: &BaseNode) -> Result<BlockId, RpcError> {
        let pending: BTreeSet<Txid> = base.mempool()?.into_iter().collect();
        self.read.retain(|txid, _| pending.contains(txid));
        let new =
            Vec::from_iter(pending.iter().copied().filter(|txid| !self.read.contains_key(txid)));
        for txids in new.chunks(MEMPOOL_BATCH) {
            for (&txid, tx) in txids.iter().zip(base.transactions(txids)?) {
                let Some(tx) = tx else { continue };
                let inputs = match Tagged::is_in(&tx) {
                    true => with_owners(base, Tagged::inputs(txid, &tx))?,
                    false => Some(Vec::new()),
                };
                self.read.extend(inputs.map(|inputs| (txid, inputs)));
            }
        }
        let tip = base.chain_info()?.tip();
        self.relayed.sweep(base, &pending, tip)?;
        Ok(tip)
    }
}

/// None if their transaction has left the mempool meanwhile.
fn with_owners(
    base: &BaseNode,
    inputs: impl Iterator<Item = Tagged>,
) -> Result<Option<Vec<Owned>>, RpcError> {
    let mut tags = Vec::new();
    for input in inputs {
        let Some(script) = base.script_spent_in_mempool(input.from)? else { return Ok(None) };
        tags.extend(Tagged::owner(&script).map(|owner| (owner, input)));
    }
    Ok(Some(tags))
}
