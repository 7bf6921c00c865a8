//! An empty file whose name says which batch was acknowledged last, and when the file was made.
//!
//! It shows a loss that leaves both copies well formed. A name needs no room, is not shared with a
//! hard-linked clone, and stays when an older copy is put back over the folder. A copy of the file
//! is younger than its name says, which shows a folder that has gone back as a whole.

use std::io;

use super::batch::BatchId;
use crate::disk::Disk;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Marker {
    pub last: BatchId,
    /// None if the file system does not tell.
    birth: Option<u128>,
}

fn prefix(journal: &str) -> String {
    format!("{journal}-last-")
}

impl Marker {
    pub fn file_name(self, journal: &str) -> String {
        let birth = self.birth.map(|birth| format!("-{birth}")).unwrap_or_default();
        format!("{}{}-{:016x}{birth}", prefix(journal), self.last.number, self.last.sum)
    }

    /// Copying folders over each other leaves several.
    pub fn list(disk: &dyn Disk, journal: &str) -> io::Result<Vec<Self>> {
        let parse = |file: &str| {
            let mut parts = file.strip_prefix(&prefix(journal))?.splitn(3, '-');
            let (number, sum) = (parts.next()?, parts.next()?);
            let (number, sum) = (number.parse().ok()?, u64::from_str_radix(sum, 16).ok()?);
            let birth = parts.next().map(str::parse).transpose().ok()?;
            Some(Self { last: BatchId { number, sum }, birth })
        };
        Ok(disk.list()?.iter().filter_map(|file| parse(&file.name)).collect())
    }

    pub fn is_copy(self, disk: &dyn Disk, journal: &str) -> bool {
        self.birth.is_some_and(|named| disk.birth(&self.file_name(journal)) != Some(named))
    }

    /// Makes a marker name `last`, in place of the `earlier` one.
    pub fn advance(
        disk: &dyn Disk,
        journal: &str,
        earlier: Option<Self>,
        last: BatchId,
    ) -> io::Result<Self> {
        let rename = |from: Self| {
            let from = from.file_name(journal);
            let marker = Self { last, birth: disk.birth(&from) };
            let to = marker.file_name(journal);
            if from == to { Ok(marker) } else { disk.rename(&from, &to).map(|()| marker) }
        };
        match earlier.map(rename) {
            Some(Err(error)) if error.kind() == io::ErrorKind::NotFound => {}
            Some(renamed) => return renamed,
            None => {}
        }
        let fresh = Self { last, birth: None };
        disk.create(&fresh.file_name(journal))?;
        rename(fresh)
    }
}
