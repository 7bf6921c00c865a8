//! Keeps an archive's bundle log whole, from its full node.
//!
//! The log is never synced, and the ledger asks for no block under its newest snapshot. So nothing
//! else would fetch again what a power cut or damage has taken.

use std::error::Error;

use kestrel_chain::{BlockId, Bundle};
use kestrel_node::{Handle, Setup, View, blocking};
use tokio::time::sleep;

use crate::BaseNode;
use crate::limits::{ARCHIVE_CHECK, ARCHIVE_RETRY};

pub fn attach(setup: &mut Setup, base: BaseNode) {
    let handle = setup.handle();
    if !handle.config().is_archive() {
        return;
    }
    setup.spawn(async move {
        loop {
            handle.wait_for(View::is_synced).await;
            let (node, base) = (handle.clone(), base.clone());
            let failure = blocking(move || mend(&node, &base).err().map(|it| it.to_string())).await;
            if let Some(cause) = &failure {
                tracing::warn!(cause, "cannot get back the blocks that the archive lacks");
            }
            sleep(if failure.is_some() { ARCHIVE_RETRY } else { ARCHIVE_CHECK }).await;
        }
    });
}

/// Reads every block since the genesis, newest first, since a release needs those.
fn mend(handle: &Handle, base: &BaseNode) -> Result<(), Box<dyn Error>> {
    let reader = || handle.reader().ok_or("the ledger is being reopened");
    let genesis = handle.network().genesis.block;
    let heights = (genesis.height + 1..=reader()?.view().block().height).rev();
    for height in heights.take_while(|_| !handle.is_stopping()) {
        // A view that was kept would keep tables on the disk that the ledger has left.
        let Some(header) = reader()?.view().header(height)? else { continue };
        let block = BlockId { height, hash: header.block_hash() };
        if reader()?.has_bundle(block) {
            continue;
        }
        let bundle = Bundle::from_block(&base.raw_block(block.hash)?, handle.network().mark)?;
        if bundle.block_hash() != block.hash {
            return Err(format!("the full node's block {height} does not match its header").into());
        }
        reader()?.log().restore(height, &header, &bundle.wire())?;
        tracing::info!(%block, "got back a block that the archive had lost");
    }
    Ok(())
}
