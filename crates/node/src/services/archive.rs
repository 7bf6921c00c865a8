//! Keeps a lite node's archive whole.
//!
//! The node may have dropped or skipped blocks before it was made an archive, or lost some since. It has
//! no full node to get them from, and fetches only what its ledger needs, so the ledger goes back for them.

use kestrel_store::{BundleLog, Result, Store};

use crate::Config;

/// Takes a newly opened ledger back to its newest snapshot under which the log has every block.
pub fn go_back_for_missing_blocks(
    config: &Config,
    store: &mut Store,
    log: &BundleLog,
) -> Result<()> {
    let first = store.genesis().id.height + 1;
    let is_whole_to = |height| log.held_from(height) <= first;
    if config.is_archive() && config.provider_key.is_none() && !is_whole_to(store.chain().height())
    {
        store.resume_lower(|block| is_whole_to(block.height))?;
        let from = store.chain().height();
        tracing::warn!(from, "this archive lacks older blocks, and replays the chain to get them");
    }
    Ok(())
}
