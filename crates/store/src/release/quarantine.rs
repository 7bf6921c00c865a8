//! Ledger files that wait for the signatures of their release, under names that no store opens.

use super::Pin;
use crate::disk::Disk;
use crate::error::{During, Result};
use crate::files::snapshot_height;

/// The release's pin, a hyphen and the file's own name follow.
const PREFIX: &str = "unsigned-";

/// The quarantined files of one folder.
pub struct Quarantine<'a>(pub &'a dyn Disk);

impl Quarantine<'_> {
    /// What a file of that release is called meanwhile.
    pub fn file_name(pin: Pin, name: &str) -> String {
        format!("{PREFIX}{pin}-{name}")
    }

    pub(super) fn admit(&self, pin: Pin, name: &str) -> Result<()> {
        self.rename(name, &Self::file_name(pin, name))
    }

    /// Gives the files of the `signed` releases their names back. A store may be open meanwhile, so no
    /// file is replaced. It goes from the bottom up, so that what a crash leaves shows its origin.
    pub fn restore(&self, signed: impl Fn(Pin) -> bool) -> Result<()> {
        let present = self.names()?;
        self.files(signed)?.iter().try_for_each(|(pin, name)| match present.contains(name) {
            true => self.remove(&Self::file_name(*pin, name)),
            false => self.rename(&Self::file_name(*pin, name), name),
        })
    }

    /// Removes the files of the releases that are not `kept`.
    pub fn discard(&self, kept: impl Fn(Pin) -> bool) -> Result<()> {
        let files = self.files(|pin| !kept(pin))?;
        files.iter().rev().try_for_each(|(pin, name)| self.remove(&Self::file_name(*pin, name)))
    }

    /// Each file's release and own name, lowest first.
    fn files(&self, wanted: impl Fn(Pin) -> bool) -> Result<Vec<(Pin, String)>> {
        let parse = |name: &String| {
            let (pin, rest) = Pin::in_name(name, PREFIX).filter(|(pin, _)| wanted(*pin))?;
            Some((pin, rest.strip_prefix('-')?.to_owned()))
        };
        let mut files = Vec::from_iter(self.names()?.iter().filter_map(parse));
        files.sort_by_key(|(_, name)| snapshot_height(name));
        Ok(files)
    }

    fn names(&self) -> Result<Vec<String>> {
        let files = self.0.list().during("list", "the ledger's folder")?;
        Ok(files.into_iter().map(|file| file.name).collect())
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        self.0.rename(from, to).and_then(|()| self.0.sync_names()).during("rename", from)
    }

    fn remove(&self, name: &str) -> Result<()> {
        self.0.remove(name).and_then(|()| self.0.sync_names()).during("remove", name)
    }
}
