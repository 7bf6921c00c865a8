//! The tagged transactions in the full node's mempool, from which a disk image of a wallet learns of
//! orders that it has lost. The mempool is read only when a wallet asks, and each transaction only once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::Txid;
use kestrel_chain::BlockId;
use kestrel_messages::Tagged;
use kestrel_messages::lookup::{Fingerprint, Prefixes};
use kestrel_messages::query::Answer;
use kestrel_node::blocking;
use kestrel_protocol::limits::CALL_TIMEOUT;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::limits::{MEMPOOL_BATCH, MEMPOOL_PAUSE};
use crate::{BaseNode, RpcError};

#[derive(Default)]
pub struct Mempool(Arc<Mutex<Contents>>);

#[derive(Default)]
struct Contents {
    /// Each transaction that has been read. One that has a tag comes with its inputs and their owners.
    read: BTreeMap<Txid, Vec<(Fingerprint, Tagged)>>,
    last: Option<Reading>,
}

#[derive(Clone, Copy)]
struct Reading {
    began: Instant,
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
    /// The call stays open for as long as the mempool is being loaded or read, since the wallet
    /// waits only for an open call.
    pub async fn answer(&self, base: &BaseNode, owners: Prefixes) -> Option<Answer> {
        let deadline = Instant::now() + CALL_TIMEOUT;
        loop {
            match self.try_answer(base, owners.clone()).await {
                Err(Unread::Loading) if Instant::now() < deadline => {}
                answer => return answer.ok(),
            }
        }
    }

    /// Answers from a reading that began after this call. All who wait share the next one.
    async fn try_answer(&self, base: &BaseNode, owners: Prefixes) -> Result<Answer, Unread> {
        let (asked, base) = (Instant::now(), base.clone());
        let mut contents = self.0.clone().lock_owned().await;
        let is_stale = contents.last.is_none_or(|last| last.began < asked);
        if let Some(last) = contents.last.filter(|_| is_stale) {
            sleep_until(last.ended + MEMPOOL_PAUSE).await;
        }
        // The work goes on if the call is dropped, so that the next call finds a large mempool read.
        blocking(move || {
            if is_stale {
                let (began, tip) = (Instant::now(), contents.read(&base).map_err(Unread::from));
                contents.last = Some(Reading { began, ended: Instant::now(), tip });
            }
            let inputs = contents.read.values().flatten();
            let tags = Tagged::select(inputs.copied(), &owners).ok_or(Unread::Failed)?;
            Ok(Answer::Tags { tip: contents.last.ok_or(Unread::Failed)?.tip?, tags })
        })
        .await
    }
}

impl Contents {
    /// The tip comes last, so that it covers what was mined during the reading.
    fn read(&mut self, base: &BaseNode) -> Result<BlockId, RpcError> {
        let pending: BTreeSet<Txid> = base.mempool()?.into_iter().collect();
        self.read.retain(|txid, _| pending.contains(txid));
        let new = Vec::from_iter(pending.into_iter().filter(|txid| !self.read.contains_key(txid)));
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
