//! The root of the wallets' index that providers sign with a release.

use std::sync::Arc;

use anyhow::ensure;
use kestrel_chain::BlockId;
use kestrel_index::Root;
use kestrel_network::Network;
use kestrel_provider::{BaseNode, OfflineIndex};
use kestrel_store::Folder;

use crate::cli::{Context, Settings};
use crate::provider::{build_index, rpc};

/// The root that this provider's own index gives at `block`. `base` supplies any blocks that it lacks.
pub fn own_root(
    network: &Network,
    block: BlockId,
    base: anyhow::Result<&BaseNode>,
    context: &Context,
) -> anyhow::Result<Root> {
    let index = OfflineIndex::open(Arc::new(Folder::open(context.folder()?)?), network)?;
    index.root(block).map_or_else(|| build_index(&index, base?, block), Ok)
}

/// Why a signed release pins no index, if it does not.
pub fn lack(network: &Network) -> Option<String> {
    let signed = network.signed_indexes();
    if network.index_pin().is_some() || signed.iter().all(|(_, root)| root.is_none()) {
        return None;
    }
    let describe = |(key, root): &(_, Option<Root>)| {
        let name = network.roster.find(key).map_or("", |it| &it.name);
        match root {
            Some(it) => format!("{name}: from block {}, {}", it.first, hex::encode(it.hash)),
            None => format!("{name}: none"),
        }
    };
    Some(format!(
        "the release pins no index, since the providers have not all signed the same root. Nodes use the release all the same. A provider that begins at a later block is pruned, and two roots from the same block show that one is false.\n{}",
        Vec::from_iter(signed.iter().map(describe)).join("\n")
    ))
}

/// Builds the pinned root anew from a full node, in a folder that goes once that is done.
pub fn reproduce(network: &Network, settings: &Settings, context: &Context) -> anyhow::Result<()> {
    let Some(pinned) = network.index_pin().map(|pin| pin.root) else { return Ok(()) };
    if settings.provider.rpc_url.is_none() {
        eprintln!(
            "warning: the release's pin of the wallets' index is not checked, since neither KESTREL_RPC_URL nor the settings file names a full node"
        );
        return Ok(());
    }
    let base = BaseNode::new(rpc(&settings.provider)?);
    let folder = context.folder()?.join(format!("reproduce-index-{}", pinned.block.hash));
    let index =
        OfflineIndex::open(Arc::new(Folder::open(&folder)?), network)?.starting_at(pinned.first);
    let found = build_index(&index, &base, pinned.block)?;
    drop(index);
    std::fs::remove_dir_all(&folder)?;
    ensure!(
        found.first == pinned.first,
        "the wallets' index can't be checked, since the full node has pruned the blocks below {}",
        found.first
    );
    ensure!(
        found == pinned,
        "the release is false: the full node's blocks give the wallets' index the root {}",
        hex::encode(found.hash)
    );
    Ok(())
}
