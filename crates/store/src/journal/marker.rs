//! An empty file whose name says which batch was acknowledged last.
//!
//! It shows a loss that leaves both copies well formed. A name needs no room, is not shared with a
//! hard-linked clone, and stays when an older copy is put back over the folder.

use std::io;

use super::batch::BatchId;
use crate::disk::Disk;

fn prefix(journal: &str) -> String {
    format!("{journal}-last-")
}

pub(super) fn file_name(journal: &str, id: BatchId) -> String {
    format!("{}{}-{:016x}", prefix(journal), id.number, id.sum)
}

/// The batches that markers name. Copying folders over each other leaves several.
pub(super) fn list(disk: &dyn Disk, journal: &str) -> io::Result<Vec<BatchId>> {
    let parse = |file: &str| {
        let (number, sum) = file.strip_prefix(&prefix(journal))?.split_once('-')?;
        Some(BatchId { number: number.parse().ok()?, sum: u64::from_str_radix(sum, 16).ok()? })
    };
    Ok(disk.list()?.iter().filter_map(|file| parse(&file.name)).collect())
}

/// Makes a marker name `last`, in place of the one that names `earlier`.
pub(super) fn advance(
    disk: &dyn Disk,
    journal: &str,
    earlier: Option<BatchId>,
    last: BatchId,
) -> io::Result<()> {
    let name = file_name(journal, last);
    match earlier.map(|earlier| disk.rename(&file_name(journal, earlier), &name)) {
        Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => Err(error),
        Some(Ok(())) => Ok(()),
        _ => disk.create(&name).map(drop),
    }
}
