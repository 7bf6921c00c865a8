//! An empty file that tells the data folder from a copy of it.
//!
//! Its name has the file's own time of birth, which a copy lacks, and a random part that changes whenever
//! a token may have ended. So an older copy that is put over the folder leaves two such files.

use std::io;

use kestrel_store::{Disk, FileOrigin, Journal};

const PREFIX: &str = "api.mark-";

fn marks(disk: &dyn Disk) -> io::Result<Vec<String>> {
    let names = disk.list()?.into_iter().map(|file| file.name);
    Ok(names.filter(|name| name.starts_with(PREFIX)).collect())
}

/// How the name of this file starts, unless it is a copy.
fn stem(disk: &dyn Disk, name: &str) -> String {
    let FileOrigin { birth, id, .. } = disk.origin(name);
    format!("{PREFIX}{}-{}-", birth.unwrap_or(0), birth.and(id).unwrap_or(0))
}

/// A copy from an earlier release has no mark, and shows only by its wallet.
pub(super) fn shows_copy(disk: &dyn Disk) -> io::Result<bool> {
    let marks = marks(disk)?;
    let names_birth = |name: &&String| !name.starts_with(&format!("{PREFIX}0-"));
    Ok(marks.len() > 1
        || marks.iter().filter(names_birth).any(|name| !name.starts_with(&stem(disk, name)))
        || Journal::has_copied_files(disk, "wallet")?)
}

/// Leaves one mark, under a name that no copy has.
pub(super) fn renew(disk: &dyn Disk) -> io::Result<()> {
    let mut marks = marks(disk)?;
    let draft = || disk.create("api.mark.draft").map(|_| "api.mark.draft".into());
    let kept = marks.pop().map_or_else(draft, Ok)?;
    marks.iter().try_for_each(|name| disk.remove(name))?;
    let nonce = hex::encode(crate::platform::random::<8>().map_err(io::Error::other)?);
    disk.rename(&kept, &(stem(disk, &kept) + &nonce))
}
