//! The tagged inputs in the full node's mempool, from which a copy of a wallet learns of orders that
//! are not yet mined. The mempool is read only when a wallet asks, and each transaction only once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::{Transaction, Txid};
use kestrel_chain::BlockId;
use kestrel_node::blocking;
use kestrel_wallet::Tagged;
use kestrel_wallet::lookup::{Fingerprint, Prefixes};
use kestrel_wallet::query::Answer;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::limits::{MEMPOOL_BATCH, MEMPOOL_PAUSE};
use crate::{BaseNode, RpcError};

#[derive(Default)]
pub struct Mempool(Arc<Mutex<Contents>>);

#[derive(Default)]
struct Contents {
    /// Each transaction's inputs, with their owners. Most have no tag, and so list none.
    tags: BTreeMap<Txid, Vec<(Fingerprint, Tagged)>>,
    last: Option<Reading>,
}

#[derive(Clone, Copy)]
struct Reading {
    began: Instant,
    ended: Instant,
    /// The full node's tip afterwards. None if the reading failed.
    tip: Option<BlockId>,
}

impl Mempool {
    /// Answers from a reading that began after this call. All who wait share the next one.
    pub async fn answer(&self, base: &BaseNode, owners: Prefixes) -> Option<Answer> {
        let (asked, base) = (Instant::now(), base.clone());
        let mut contents = self.0.clone().lock_owned().await;
        let is_stale = contents.last.is_none_or(|last| last.began < asked);
        if let Some(last) = contents.last.filter(|_| is_stale) {
            sleep_until(last.ended + MEMPOOL_PAUSE).await;
        }
        // The work goes on if the call is dropped, so that the next call finds a large mempool read.
        blocking(move || {
            if is_stale {
                let (began, tip) = (Instant::now(), contents.read(&base).ok());
                contents.last = Some(Reading { began, ended: Instant::now(), tip });
            }
            let tags = Tagged::select(contents.tags.values().flatten().copied(), &owners)?;
            Some(Answer::Tags { tip: contents.last?.tip?, tags })
        })
        .await
    }
}

impl Contents {
    /// The tip comes last, so that it covers what was mined during the reading.
    fn read(&mut self, base: &BaseNode) -> Result<BlockId, RpcError> {
        let pending: BTreeSet<Txid> = base.mempool()?.into_iter().collect();
        self.tags.retain(|txid, _| pending.contains(txid));
        let new = Vec::from_iter(pending.into_iter().filter(|it| !self.tags.contains_key(it)));
        for txids in new.chunks(MEMPOOL_BATCH) {
            for (&txid, raw) in txids.iter().zip(base.pending(txids)?) {
                let Some(raw) = raw else { continue };
                // No wallet makes Litecoin's MWEB transactions, which have another form.
                let tx = bitcoin::consensus::deserialize::<Transaction>(&raw).ok();
                let inputs = tx.iter().flat_map(|tx| Tagged::inputs(txid, tx));
                if let Some(tags) = with_owners(base, inputs)? {
                    self.tags.insert(txid, tags);
                }
            }
        }
        Ok(base.chain_info()?.tip())
    }
}

/// None if their transaction has left the mempool meanwhile.
fn with_owners(
    base: &BaseNode,
    inputs: impl Iterator<Item = Tagged>,
) -> Result<Option<Vec<(Fingerprint, Tagged)>>, RpcError> {
    let mut tags = Vec::new();
    for input in inputs {
        let Some(script) = base.script_spent_in_mempool(input.from)? else { return Ok(None) };
        tags.extend(Tagged::owner(&script).map(|owner| (owner, input)));
    }
    Ok(Some(tags))
}
