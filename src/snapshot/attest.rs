//! `kestrel provider attest`: builds a release from the provider's own ledger, and signs its pin
//! and the root of the provider's own index.

use std::path::Path;

use anyhow::{Context as _, ensure};
use kestrel_chain::BlockId;
use kestrel_ledger::LedgerHash;
use kestrel_network::{Attestation, Network, PublicKey, SigningKey};
use kestrel_provider::BaseNode;
use kestrel_store::Pin;
use serde::Serialize;

use super::index_pin;
use super::workshop::Workshop;
use crate::cli::Context;

#[derive(Serialize)]
struct Attested<'a> {
    provider: &'a str,
    block: BlockId,
    /// What the provider's ledger gives.
    pin: Pin,
    /// Whether the network file pins the same.
    matches: bool,
    signature: String,
}

/// It signs the pin that it has built, never the one that it was asked for. `base` is the full node,
/// or why the settings name none.
pub fn attest(
    path: &Path,
    key: &SigningKey,
    base: anyhow::Result<BaseNode>,
    context: &Context,
) -> anyhow::Result<()> {
    let (network, public) = (Network::read(path)?, PublicKey::from(key));
    let pinned = super::pinned(&network, path)?;
    let provider = network.roster.find(&public).with_context(|| {
        format!("the roster in {} does not list this provider's key, {public}", path.display())
    })?;
    let workshop = Workshop::open(&context.folder()?, Some((path, &network)))?;
    let claimed = Pin(pinned.hash);
    let base = || base.as_ref().map_err(|cause| anyhow::anyhow!("{cause:#}"));
    let (block, pin, ledger_hash) = rebuild(&workshop, pinned.block.height, claimed, base())?;

    let mut attestation = Attestation::new(&network.id(), block, pin.0, ledger_hash, key);
    match index_pin::own_root(&network, block, base(), context) {
        Ok(root) => attestation = attestation.with_index(&network.id(), root, key),
        Err(cause) => eprintln!("warning: this signature leaves out the wallets' index: {cause:#}"),
    }
    let signature = attestation.to_string();
    let matches = (block, pin) == (pinned.block, claimed);
    context.show(&Attested { provider: &provider.name, block, pin, matches, signature }, |it| {
        let finding = if matches { "the pinned snapshot" } else { "ANOTHER snapshot" };
        format!(
            "The ledger of {} gives {finding} at block {}.\nSend the maintainer this signature:\n\n{}",
            it.provider, block.height, it.signature
        )
    })?;
    ensure!(
        matches,
        "the release differs: the network file pins {claimed} at block {}, and this provider gets {pin} at block {block}; tell the maintainer not to ship it",
        pinned.block
    );
    Ok(())
}

/// The pin does not say how many undo steps it covers. So the full node is asked for older blocks
/// only if the steps that the log reaches do not give that pin.
fn rebuild(
    workshop: &Workshop,
    height: u32,
    claimed: Pin,
    base: anyhow::Result<&BaseNode>,
) -> anyhow::Result<(BlockId, Pin, LedgerHash)> {
    let build = |heights, base| {
        let built = workshop.build(height, heights, base, (workshop.scratch(), "own.snapshot"))?;
        anyhow::Ok((built.block(), built.nearest_pin(claimed), built.ledger_hash()))
    };
    let heights = workshop.undo_heights(height, base.as_ref().ok().copied())?;
    let logged = &heights[..heights.partition_point(|at| workshop.reaches(*at))];
    if workshop.reaches(height) {
        let built @ (_, pin, _) = build(logged, base.as_ref().ok().copied())?;
        if pin == claimed || logged == heights {
            return Ok(built);
        }
    }
    eprintln!("This provider lacks older blocks, and gets them from its full node.");
    base.and_then(|base| build(&heights, Some(base))).with_context(|| {
        let remedy = match workshop.reaches(height) {
            true => format!("with --undo-blocks {}", logged.last().map_or(0, |at| height - at)),
            false => "at a later block".to_owned(),
        };
        format!("cannot build the snapshot; name a full node that is not pruned with --rpc-url, or ask the maintainer to build it {remedy}")
    })
}
