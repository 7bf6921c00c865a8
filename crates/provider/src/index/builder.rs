//! Keeps the index in step with the provider's ledger, by reading blocks from the full node.

use std::io;
use std::sync::Arc;

use kestrel_chain::{BlockId, RawBlock};
use kestrel_messages::filter::count_fingerprints;
use kestrel_messages::lookup::Fingerprint;
use kestrel_node::{Handle, Setup, blocking};
use tokio::time::{sleep, timeout};

use super::{Followed, Index};
use crate::limits::{INDEX_BATCH_BLOCKS, PRUNING_CHECK, RETRY_PAUSE};
use crate::{BaseNode, RpcError, Unready};

#[derive(Debug, thiserror::Error)]
pub(super) enum Trouble {
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error("the full node's block {0} does not match its header")]
    BadBlock(u32),
    #[error("the full node has no block {0}")]
    NoBlock(u32),
    #[error(transparent)]
    Unready(#[from] Unready),
    #[error(transparent)]
    Disk(#[from] io::Error),
}

pub fn attach(setup: &mut Setup, base: BaseNode) -> Arc<Index> {
    let handle = setup.handle();
    let index = Arc::new(Index::new(setup.disk(), handle.network().genesis.block.height));
    let node = handle.clone();
    let batch = move |index: &Index| read_blocks(&node, &base, index, || node.view());
    setup.spawn(run(handle, index.clone(), batch));
    index
}

/// Loads the index, and calls `batch` whenever it may lack a block.
pub(super) async fn run(
    handle: Handle,
    index: Arc<Index>,
    batch: impl Fn(&Index) -> Result<(), Trouble> + Clone + Send + 'static,
) {
    let (mut is_loaded, mut complaint, mut changes) = (false, None, index.changes());
    loop {
        changes.mark_unchanged();
        let seen = handle.view().block();
        let (batch, index) = (batch.clone(), index.clone());
        let result;
        (result, is_loaded) = blocking(move || match is_loaded {
            true => (batch(&index), true),
            false => match index.load() {
                Ok(()) => (batch(&index), true),
                Err(error) => (Err(error.into()), false),
            },
        })
        .await;
        if let Err(cause) = result {
            let cause = cause.to_string();
            if complaint.replace(cause.clone()) != Some(cause.clone()) {
                tracing::warn!(cause, "the index of wallets' transactions is held up");
            }
            sleep(RETRY_PAUSE).await;
            continue;
        }
        complaint = None;
        // A batch that has added anything has rung `changes`, so the next follows at once.
        tokio::select! {
            _ = changes.changed() => {}
            _ = timeout(PRUNING_CHECK, handle.wait_for(|view| view.block() != seen)) => {}
        }
    }
}

fn read_block(base: &BaseNode, id: BlockId, mark: u8) -> Result<RawBlock, Trouble> {
    let block = RawBlock::read(&base.raw_block(id.hash)?).ok();
    let is_sound = |block: &RawBlock| block.bundle(mark).is_ok_and(|it| it.block_hash() == id.hash);
    block.filter(is_sound).ok_or(Trouble::BadBlock(id.height))
}

pub(super) fn read_blocks<C: Followed>(
    handle: &Handle,
    base: &BaseNode,
    index: &Index,
    chain: impl Fn() -> C,
) -> Result<(), Trouble> {
    index.set_floor(base.chain_info()?.pruneheight.unwrap_or(0));
    let read = |block| Ok(count_fingerprints(&read_block(base, block, handle.network().mark)?));
    add_batch(index, chain, read)
}

/// A merge that fails stops no block from being added, because wallets wait for this provider's answers.
pub(super) fn add_batch<C: Followed, E: From<io::Error>>(
    index: &Index,
    chain: impl Fn() -> C,
    read: impl Fn(BlockId) -> Result<Vec<(Fingerprint, u8)>, E>,
) -> Result<(), E> {
    let mut tidied = Ok(());
    for _ in 0..INDEX_BATCH_BLOCKS {
        let chain = chain();
        tidied = tidied.and_then(|()| index.tidy(&chain));
        let Some(wanted) = index.wanted(&chain) else { break };
        index.add(wanted, &read(wanted).inspect_err(|_| index.failed_to_read(wanted))?);
    }
    Ok(tidied?)
}
