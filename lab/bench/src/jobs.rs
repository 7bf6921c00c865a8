//! The node's worker, driven by hand. A job that a true block does not pass is an error.

use std::sync::Arc;

use anyhow::{Result, bail};
use bytes::Bytes;
use kestrel_chain::Chain;
use kestrel_ledger::LedgerHash;
use kestrel_protocol::limits::HISTORY_BYTES;
use kestrel_protocol::{Done, Job, PeerId, Verdict};
use kestrel_store::{BundleLog, Folder, Options, Store};
use kestrel_traffic::MARK;
use kestrel_worker::{Reader, Worker};

/// With a laptop's cap on the bundle log.
pub fn open(folder: Folder, options: Options) -> Result<Worker> {
    let disk = Arc::new(folder);
    let store = Store::open(disk.clone(), options)?;
    Ok(Worker::open(store, BundleLog::open(disk, Some(HISTORY_BYTES))?, MARK, &mut ())?.0)
}

pub fn check(reader: &Reader, block: &Chain, wire: Bytes) -> Result<()> {
    match reader.run(Job::CheckBundle { from: PeerId(0), block: block.clone(), parts: vec![wire] })
    {
        Some(Done::Checked { verdict: Verdict::Good { .. }, .. }) => Ok(()),
        other => bail!("the true bundle of block {} was refused: {other:?}", block.id()),
    }
}

pub fn apply(worker: &mut Worker, block: &Chain) -> Result<LedgerHash> {
    match worker.run(Job::Apply { block: block.clone() }, &mut ()) {
        Some(Done::Applied { ledger, .. }) => Ok(ledger),
        other => bail!("block {} was not applied: {other:?}", block.id()),
    }
}
