//! Says whether a lite node's archive is whole. It may have dropped or skipped blocks before it was
//! made an archive, and only a provider has a full node from which to get them back.

use kestrel_chain::BlockId;

use super::release::machine_is_synced;
use crate::{Handle, Setup, blocking};

pub fn attach(setup: &mut Setup) {
    let handle = setup.handle();
    if !handle.config().is_archive() || handle.config().provider_key.is_some() {
        return;
    }
    setup.spawn(async move {
        machine_is_synced(&handle, |_| true).await;
        let first = handle.network().genesis.block.height + 1;
        match blocking(move || whole_from(&handle, first)).await {
            Some(from) if from > first => tracing::warn!(
                "this archive has every block only from {from} on, and a lite node does not fetch older \
                 ones; for a whole archive, give --archive with a new data folder"
            ),
            Some(_) => tracing::info!("this archive has every block since the genesis"),
            None => {}
        }
    });
}

/// The height from which no block is missing, or `None` if the ledger can't be read just now.
fn whole_from(handle: &Handle, first: u32) -> Option<u32> {
    let reader = handle.reader()?;
    let view = reader.view();
    let mut from = view.block().height + 1;
    loop {
        from = reader.log().held_from(from - 1);
        if from <= first {
            return Some(first);
        }
        // The newest blocks may still be in memory, on their way to the log.
        let below = BlockId { height: from - 1, hash: view.header(from - 1).ok()??.block_hash() };
        if !reader.has_bundle(below) {
            return Some(from);
        }
        from = below.height;
    }
}
