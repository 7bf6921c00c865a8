//! The network file that a package puts beside the program, and whether a data folder takes it up.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use kestrel_network::{Network, Revoked};
use kestrel_node::folder::NETWORK_FILE;

pub fn network_file() -> Option<PathBuf> {
    // The program may have been started through a link, as the Debian package's is.
    let program = std::env::current_exe().map(|path| path.canonicalize().unwrap_or(path));
    Some(program.ok()?.with_file_name(NETWORK_FILE)).filter(|file| file.exists())
}

/// For a command that needs no node: the `named` file, or else the one that the next start would use.
pub fn trusted_network(
    named: Option<PathBuf>,
    context: &crate::cli::Context,
) -> anyhow::Result<Network> {
    let folder = context.folder()?;
    // A mistyped folder would hide the notices that withdraw releases.
    ensure!(
        named.is_some() || context.data_dir.is_none() || folder.is_dir(),
        "there is no folder {}; name your node's folder with --data-dir, or a file that you trust with --network",
        folder.display()
    );
    let newer = || network_file_for(&folder).ok().flatten();
    let kept = Some(folder.join(NETWORK_FILE)).filter(|file| file.exists());
    let file = named.or_else(newer).or(kept).or_else(network_file).context(
        "found no network file; name your node's folder with --data-dir, or a file that you trust with --network",
    )?;
    Ok(kestrel_node::with_noted_signatures(Network::read(&file)?, &folder))
}

/// The shipped file, if the folder is new or its own copy is older. An error says why the shipped file is
/// left aside, and need not stop a node that has a copy.
pub fn network_file_for(folder: &Path) -> anyhow::Result<Option<PathBuf>> {
    let Some(file) = network_file() else { return Ok(None) };
    let is_taken =
        is_taken_up(&file, folder).with_context(|| format!("not using {}", file.display()))?;
    Ok(is_taken.then_some(file))
}

fn is_taken_up(file: &Path, folder: &Path) -> anyhow::Result<bool> {
    let shipped = Network::read(file)?;
    let kept = match Network::read(&folder.join(NETWORK_FILE)) {
        Err(error) if error.is_missing() => {
            if let Some(name) = data_in(folder) {
                anyhow::bail!(
                    "{} holds data of an unknown network, such as {name}",
                    folder.display()
                );
            }
            return Ok(true);
        }
        kept => kept?,
    };
    ensure!(
        kept.id() == shipped.id(),
        "{} stays with another network, {:?}; to join {:?}, name a new folder with --data-dir",
        folder.display(),
        kept.name,
        shipped.name
    );
    // An equal file is taken for the snapshot that lies beside it.
    Ok(shipped == kept || (has_news(&shipped, &kept) && !has_news(&kept, &shipped)))
}

/// A file of a ledger or a wallet. A backup is none, since a restore checks its network.
fn data_in(folder: &Path) -> Option<String> {
    let files = folder.read_dir().into_iter().flatten().flatten();
    let mut names = files.filter_map(|file| file.file_name().into_string().ok());
    names.find(|name| {
        name.starts_with("wallet-") && !name.ends_with(".backup")
            || kestrel_store::is_ledger_file(name)
    })
}

/// Whether `file` has a later roster than `other`, a further revocation, or a later release that neither revokes.
fn has_news(file: &Network, other: &Network) -> bool {
    let is_revoked =
        |hash| [file, other].iter().any(|network| network.revoked.contains(&Revoked(hash)));
    let release = |network: &Network| {
        let release = network.release.filter(|release| !is_revoked(release.hash))?;
        Some((release.block.height, network.signed_release().is_some()))
    };
    file.roster.number > other.roster.number
        || file.revoked.iter().any(|pin| !other.revoked.contains(pin))
        || release(file) > release(other)
}
