//! Watches whole blocks for offers whose outputs are spent as plain coin, which no bundle shows.

use kestrel_chain::BlockId;
use kestrel_market::WholeBlock;
use kestrel_node::{Setup, blocking};
use tokio::time::sleep;

use crate::limits::{RETRY_PAUSE, WATCHED_BLOCKS};
use crate::{BaseNode, RpcError};

pub fn attach(setup: &mut Setup, base: BaseNode) {
    let (handle, market) = (setup.handle(), setup.market());
    setup.spawn(async move {
        let mut view = handle.view();
        loop {
            let last = view.ledger.chain().clone();
            view = handle.wait_for(|view| view.is_synced() && view.block() != last.id()).await;
            let branch = std::iter::successors(Some(view.ledger.chain()), |block| block.parent());
            let new = branch.map(|block| block.id()).take_while(|&block| !last.contains(block));
            for block in
                new.take(WATCHED_BLOCKS).take_while(|_| market.listings() > 0).collect::<Vec<_>>()
            {
                if let Some(whole) = read(&base, block, handle.network().mark).await {
                    market.read_block(whole).await;
                }
            }
        }
    });
}

/// Waits out a full node that is busy or restarting, since no later block shows this one's spends.
async fn read(base: &BaseNode, block: BlockId, mark: u8) -> Option<WholeBlock> {
    loop {
        let base = base.clone();
        let read = move || Ok(WholeBlock::new(&base.raw_block(block.hash)?, block.height, mark));
        match blocking(read).await {
            Err(error) if RpcError::is_transient(&error) => sleep(RETRY_PAUSE).await,
            read => return read.ok()?,
        }
    }
}
