//! The files beside the wallet's journal that a change of passphrase must not leave under the old one.

use std::io;

use kestrel_store::{Disk, Journal, map_with_retries};
use kestrel_wallet::{Error, Vault, backup, resealed};

use super::file::{NAME, REPLACED};

const DRAFT: &str = ".draft";

fn failed(cause: io::Error) -> Error {
    Error::Storage(cause.to_string())
}

/// An orphan may hold orders that the journal lacks, so only the owner can let go of it.
pub(super) fn require_no_orphan_with(disk: &dyn Disk, seal: &Vault) -> Result<(), Error> {
    let orphans = with_seal(disk, Journal::orphans(disk, NAME).map_err(failed)?, seal);
    orphans.is_empty().then_some(()).ok_or_else(|| {
        Error::WrongState(format!(
            "the old passphrase would still open files that the node has set aside, so first move these out of the data folder: {}",
            orphans.join(", ")
        ))
    })
}

/// Removes the journal's unused files that have the wallet's own seed, which the journal must hold too.
pub(super) fn remove_unused_with(disk: &dyn Disk, seal: &Vault) -> Result<(), Error> {
    for name in with_seal(disk, Journal::unused_files(disk, NAME).map_err(failed)?, seal) {
        // It may hold another seed.
        map_with_retries(disk, &name).map_err(|cause| {
            Error::WrongState(format!(
                "cannot read {name}, which the old passphrase may open, so first move it out of the data folder: {cause}"
            ))
        })?;
        disk.remove(&name).and_then(|()| disk.sync_names()).map_err(failed)?;
    }
    Ok(())
}

/// Those of the files that have the seal, or can't be read.
fn with_seal(disk: &dyn Disk, mut names: Vec<String>, seal: &Vault) -> Vec<String> {
    names.retain(|name| map_with_retries(disk, name).map_or(true, |bytes| seal.is_in(&bytes)));
    names
}

/// The backups of replaced wallets under the new passphrase. They are drafts until the wallet has it
/// too, and are removed if it never does.
pub(super) struct Resealed<'a> {
    disk: &'a dyn Disk,
    backups: Vec<String>,
}

impl<'a> Resealed<'a> {
    /// It covers those that `reseal` can open. They often have the wallet's own words.
    pub fn draft(
        disk: &'a dyn Disk,
        reseal: impl Fn(&Vault) -> Result<Option<Vault>, Error>,
    ) -> Result<Self, Error> {
        let mut files = disk.list().map_err(failed)?;
        files.retain(|file| file.name.starts_with(REPLACED));
        // What a draft has is still in its backup, or in the wallet that it did not replace.
        for draft in files.extract_if(.., |file| file.name.ends_with(DRAFT)) {
            disk.remove(&draft.name).map_err(failed)?;
        }
        let mut drafts = Self { disk, backups: Vec::new() };
        for file in files {
            let text = map_with_retries(disk, &file.name).map_err(failed)?;
            let Ok(writes) = backup::decode(&String::from_utf8_lossy(&text)) else { continue };
            let Some(Ok(old)) = writes.first().map(|it| backup::vault_in(it)) else { continue };
            let Some(vault) = reseal(&old)? else { continue };
            let text = backup::encode(&resealed(&writes, vault)?);
            let mut draft = disk.create(&format!("{}{DRAFT}", file.name)).map_err(failed)?;
            drafts.backups.push(file.name);
            draft.append(text.as_bytes()).and_then(|()| draft.sync()).map_err(failed)?;
        }
        Ok(drafts)
    }

    /// It needs no room.
    pub fn publish(mut self) -> Result<(), Error> {
        while let Some(name) = self.backups.last() {
            let renamed = self.disk.rename(&format!("{name}{DRAFT}"), name);
            renamed.and_then(|()| self.disk.sync_names()).map_err(failed)?;
            self.backups.pop();
        }
        Ok(())
    }
}

impl Drop for Resealed<'_> {
    fn drop(&mut self) {
        for name in &self.backups {
            let _ = self.disk.remove(&format!("{name}{DRAFT}"));
        }
    }
}
