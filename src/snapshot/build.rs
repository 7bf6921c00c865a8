//! `kestrel snapshot build`: writes a release snapshot from a node's files, and pins it.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use kestrel_network::{Attestation, Network, Revoked, SigningKey};
use kestrel_os::file;
use kestrel_store::{Disk, Folder, Release, map_file};

use super::pins::PinLog;
use super::workshop::Workshop;
use crate::cli::Context;
use crate::provider::PROVIDER;

#[derive(clap::Args)]
pub struct Args {
    /// The file to write. Nodes look for release.snapshot beside the network file. The undo data, for providers, goes in FILE.undo
    #[arg(long, short, value_name = "FILE", default_value = "release.snapshot")]
    pub out: PathBuf,
    /// The block's height [default: the highest multiple of 100 that is deep enough]
    #[arg(long)]
    height: Option<u32>,
    /// The most blocks that the undo data goes back [default: 10000]
    #[arg(long, value_name = "BLOCKS")]
    undo_blocks: Option<u32>,
    /// Also put the pin into this network file. In a provider's folder, that provider signs it
    #[arg(long, value_name = "FILE")]
    pin_in: Option<PathBuf>,
}

/// Gives the release, and the network file that now pins it.
pub fn build(args: &Args, context: &Context) -> anyhow::Result<(Release, Option<Network>)> {
    let Args { out, height, undo_blocks, pin_in } = args;
    let next = pin_in.as_deref().map(Network::read).transpose()?;
    let name = out.file_name().and_then(|name| name.to_str()).filter(|_| !out.is_dir());
    let name = name.with_context(|| format!("{} is not a name for a file", out.display()))?;
    // A slip of the hand must not replace a key or the network file.
    ensure!(
        !out.try_exists()? || is_release(out),
        "{} exists and is not a sound snapshot; choose another name, or remove it",
        out.display()
    );

    let workshop = Workshop::open(&context.folder()?, pin_in.as_deref().zip(next.as_ref()))?;
    let height = height.unwrap_or(workshop.usual_height());
    let mut heights = workshop.undo_heights(height, None)?;
    heights.retain(|at| undo_blocks.is_none_or(|most| height - at <= most));
    if heights.extract_if(.., |at| !workshop.reaches(*at)).count() > 0 {
        let depth = heights.last().map_or(0, |lowest| height - lowest);
        eprintln!(
            "This node's blocks reach only far enough to undo the release by {depth} blocks. Build it on a provider that keeps an archive for the full depth."
        );
    }
    // Nothing takes the place of an earlier release's files until every check has passed.
    let folder = Folder::open(std::path::absolute(out)?.parent().unwrap_or(Path::new("/")))?;
    let draft = Draft { folder: &folder, name: format!("{name}.draft") };
    let release = workshop.build(height, &heights, None, (&folder, &draft.name))?;
    // Such a ledger is good enough to propose a first release, but only `attest` may sign for it.
    let key =
        || anyhow::Ok(PROVIDER.stored_key(context)?.filter(|_| !workshop.has_unknown_origin()));
    let pinned = pin_in.as_deref().map(|path| pin(&release, path, key()?, context)).transpose()?;
    let (Some(path), Some(earlier), Some(network)) = (pin_in, &next, &pinned) else {
        return draft.publish(name, !heights.is_empty()).map(|()| (release, None));
    };
    // A write can fail for lack of room, so all writes go before the renames.
    let mut log = PinLog::read(earlier, path)?;
    log.add(release.pin());
    log.write()?;
    let path = &path.canonicalize()?;
    let staged = tempfile::Builder::new()
        .prefix("kestrel-draft-")
        .tempfile_in(file::folder_of(path))?
        .into_temp_path();
    network.write(&staged)?;
    draft.publish(name, !heights.is_empty())?;
    file::rename(&staged, path)
        .and_then(|()| file::sync_folder(file::folder_of(path)))
        .with_context(|| format!("cannot write {}; build again", path.display()))?;
    Ok((release, pinned))
}

/// A snapshot and its undo data under a passing name. What is not published goes with it.
struct Draft<'a> {
    folder: &'a Folder,
    name: String,
}

impl Draft<'_> {
    fn publish(self, name: &str, has_undo: bool) -> anyhow::Result<()> {
        let names = [self.name.as_str(), name];
        let undo = has_undo.then(|| names.map(Release::undo_file_name));
        for [from, to] in [names.map(String::from)].into_iter().chain(undo) {
            file::make_public(&self.folder.path().join(&from))
                .and_then(|()| self.folder.rename(&from, &to))
                .with_context(|| format!("cannot write {to}"))?;
        }
        Ok(self.folder.sync_names()?)
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        for name in [&self.name, &Release::undo_file_name(&self.name)] {
            let _ = self.folder.remove(name);
        }
    }
}

fn pin(
    release: &Release,
    path: &Path,
    key: Option<SigningKey>,
    context: &Context,
) -> anyhow::Result<Network> {
    let mut network = Network::read(path)?;
    let (hash, bytes, block) = (release.pin().0, release.bytes(), release.block());
    ensure!(
        !network.revoked.contains(&Revoked(hash)),
        "this node builds the very snapshot that {} revokes; build on another node, or at another height if that snapshot was true",
        path.display()
    );
    network.pin(kestrel_network::Release { hash, bytes, block });
    if let Some(key) = key {
        let (id, no_full_node) = (network.id(), Err(anyhow::anyhow!("it lacks blocks")));
        let signed = Attestation::new(&id, block, hash, release.ledger_hash(), &key);
        // `gather` names a provider that has left the index out, and `attest` can build it.
        let root = super::index_pin::own_root(&network, block, no_full_node, context);
        network.add_signature(&root.map_or(signed, |root| signed.with_index(&id, root, &key)));
    }
    Ok(network)
}

fn is_release(file: &Path) -> bool {
    map_file(file).is_ok_and(|bytes| Release::from_bytes("", bytes, None).is_ok())
}
