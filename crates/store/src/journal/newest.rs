//! A note of a batch in the segment that a folder's node wrote last.
//!
//! Its name never changes, so a folder that is copied over another brings its own note. That tells which
//! journal was the source's if it held two, as a mirror does from which nothing is ever deleted.

use super::batch::BatchId;
use crate::disk::{Disk, discard};

pub(super) const SUFFIX: &str = "-newest";

fn file_name(journal: &str) -> String {
    format!("{journal}{SUFFIX}")
}

pub(super) fn read(disk: &dyn Disk, journal: &str) -> Option<BatchId> {
    let bytes = disk.map(&file_name(journal)).ok()?;
    let (number, sum) = str::from_utf8(&bytes).ok()?.strip_suffix('\n')?.split_once('-')?;
    Some(BatchId { number: number.parse().ok()?, sum: u64::from_str_radix(sum, 16).ok()? })
}

/// It needs no sync, since an older note names the same journal's past.
pub(super) fn write(disk: &dyn Disk, journal: &str, batch: BatchId) -> std::io::Result<()> {
    let (name, text) = (file_name(journal), format!("{}-{:016x}\n", batch.number, batch.sum));
    let written = disk.create(&name).and_then(|mut file| file.append(text.as_bytes()));
    written.inspect_err(|_| discard(disk, &name))
}
