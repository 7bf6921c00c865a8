//! An empty file that tells the data folder from a copy of it.
//!
//! Its name has the file's own time of birth, which a copy lacks, its folder's, which a hard link lacks, and a
//! random part that changes whenever a token may have ended. So an older copy that is put over the folder
//! leaves two such files. Hard links that return to an emptied folder are [void](Disk::void).

use std::io;

use kestrel_store::{Disk, FileInfo, FileOrigin, Journal, folder_identity};

const PREFIX: &str = "api.mark-";
const DRAFT: &str = "api.mark.draft";

fn marks(disk: &dyn Disk) -> io::Result<Vec<FileInfo>> {
    Ok(disk.list()?.into_iter().filter(|file| file.name.starts_with(PREFIX)).collect())
}

/// How the name of this file starts, unless it is a copy.
fn stem(disk: &dyn Disk, name: &str) -> String {
    let FileOrigin { birth, id, .. } = disk.origin(name);
    let (id, folder) = (birth.and(id), birth.and_then(|_| folder_identity(disk)));
    format!("{PREFIX}{}-{}-{}-", birth.unwrap_or(0), id.unwrap_or(0), folder.unwrap_or(0))
}

fn is_original(disk: &dyn Disk, mark: &FileInfo) -> bool {
    mark.bytes == 0 && mark.name.starts_with(&stem(disk, &mark.name))
}

/// A copy from an earlier release has no mark, and shows only by its wallet.
pub(super) fn shows_copy(disk: &dyn Disk) -> io::Result<bool> {
    let marks = marks(disk)?;
    let names_birth = |mark: &&FileInfo| !mark.name.starts_with(&format!("{PREFIX}0-"));
    Ok(marks.len() > 1
        || marks.iter().filter(names_birth).any(|mark| !is_original(disk, mark))
        || Journal::has_copied_files(disk, "wallet")?)
}

/// Leaves one mark, under a name that no copy has.
pub(super) fn renew(disk: &dyn Disk) -> io::Result<()> {
    let mut marks = marks(disk)?;
    let kept = marks.pop_if(|mark| mark.bytes == 0 && !disk.origin(&mark.name).is_shared);
    let kept = match kept {
        Some(mark) => mark.name,
        None => disk.create(DRAFT).map(|_| DRAFT.into())?,
    };
    for mark in &marks {
        // A clone leaves its link alone, since the original still goes by it.
        if is_original(disk, mark) { disk.void(&mark.name)? } else { disk.remove(&mark.name)? }
    }
    let nonce = hex::encode(crate::platform::random::<8>().map_err(io::Error::other)?);
    disk.rename(&kept, &(stem(disk, &kept) + &nonce))
}
