//! Checks a release snapshot against its pin, against itself, and against a replay from the genesis.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use kestrel_ledger::Tokens;
use kestrel_network::{Network, Revoked};
use kestrel_node::Audit;
use kestrel_store::{Pin, Release, map_file};

use crate::cli::{BLOCKS_BAR, Context, Settings, progress_bar};

const REDRAW: Duration = Duration::from_millis(100);

pub fn verify(file: &Path, pin: Pin, supply: Option<Tokens>) -> anyhow::Result<Release> {
    ensure!(!file.is_dir(), "{} is a folder, not a snapshot", file.display());
    let bytes = map_file(file).with_context(|| format!("cannot read {}", file.display()))?;
    let release = Release::from_bytes(&file.display().to_string(), bytes, Some(pin))?;
    let bar = progress_bar(release.bytes(), "checking {wide_bar} {bytes}/{total_bytes}");
    let result = release.verify(|done| bar.set_position(done));
    bar.finish_and_clear();
    result?;
    ensure!(
        release.is_consistent(supply)?,
        "the snapshot is false: it matches its pin, but its entries, balances, indexes or headers don't agree"
    );
    Ok(release)
}

/// The same, and it checks what else the network file says of the snapshot.
pub fn verify_pinned(file: &Path, network: &Network) -> anyhow::Result<Release> {
    let pinned =
        network.release.context("the network file pins no snapshot; give a pin with --pin")?;
    ensure!(!network.revoked.contains(&Revoked(pinned.hash)), "the network file revokes this pin");
    let release = verify(file, Pin(pinned.hash), Some(network.genesis.supply()))?;
    let (block, bytes) = (release.block(), release.bytes());
    ensure!(
        (pinned.block, pinned.bytes) == (block, bytes),
        "the network file misstates the snapshot, which is of block {block} and has {bytes} bytes"
    );
    Ok(release)
}

/// Checks the undo data beside the snapshot. Returns false if it is not there, as for most traders.
pub fn verify_undo(file: &Path, release: &Release) -> anyhow::Result<bool> {
    let name = Release::undo_file_name(&file.display().to_string());
    if release.undo_steps().is_empty() || !Path::new(&name).try_exists()? {
        return Ok(false);
    }
    let bytes = map_file(Path::new(&name)).with_context(|| format!("cannot read {name}"))?;
    Ok(release.verify_undo(&name, &bytes).map(|()| true)?)
}

pub fn reproduce_from_genesis(
    release: &Release,
    network: &Network,
    mut settings: Settings,
    context: &Context,
) -> anyhow::Result<()> {
    ensure!(
        release.network() == network.genesis.ledger_hash(),
        "the snapshot is of another network than {:?}",
        network.name
    );
    let folder = context.folder()?.join(format!("reproduce-{}", release.block().hash));
    let first = network.genesis.block.height;
    let blocks = release.block().height.saturating_sub(first);
    eprintln!(
        "Replaying {blocks} blocks in {}. This needs a provider that keeps an archive.",
        folder.display()
    );
    if let Some(proxy) = &settings.proxy {
        eprintln!("Every connection goes through the proxy {proxy}.");
    }
    let audit =
        Audit::start(&folder, network, (release.block(), release.pin()), settings.take_hooks()?)?;
    let bar = progress_bar(blocks.into(), BLOCKS_BAR);
    let found = loop {
        if let Some(outcome) = audit.outcome() {
            break outcome;
        }
        bar.set_position((audit.height() - first).into());
        bar.set_message(audit.view().reason.to_string());
        std::thread::sleep(REDRAW);
    };
    bar.finish_and_clear();
    drop(audit);
    std::fs::remove_dir_all(&folder)
        .with_context(|| format!("cannot remove {}", folder.display()))?;
    let found = found?;
    ensure!(
        found == release.pin(),
        "the snapshot is false: a replay from the genesis gives the pin {found}"
    );
    Ok(())
}
