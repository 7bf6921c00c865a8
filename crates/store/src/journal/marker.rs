//! An empty file whose name says which batch was acknowledged last, and which file it is.
//!
//! It shows a loss that leaves both copies well formed. A name needs no room, is not shared with a
//! hard-linked clone, and stays when an older copy is put back over the folder. A copy of the file
//! is younger than its name says, or has another id, which shows a folder that has gone back as a whole.
//! A hard link has the original's age and id, so the name also says which folder the file was in.
//! An original that moves on [voids](Disk::void) a marker that has other links, in case those come back.

use std::io;
use std::time::UNIX_EPOCH;

use super::batch::BatchId;
use crate::disk::{Disk, FileInfo, FileOrigin, folder_identity};

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Marker {
    pub last: BatchId,
    /// None if the file system does not tell.
    birth: Option<u128>,
    /// Only beside a birth. Earlier releases named none, and their markers go by the birth alone.
    id: Option<u64>,
    /// The [folder](folder_identity) in which it got its name. Only beside a birth, and not from earlier releases.
    folder: Option<u128>,
    /// Its folder also had a [note of its newest segment](super::newest). Release 0.5.0 wrote none, and a
    /// full disk may have had no room for one.
    pub has_note: bool,
    /// It is a hard link of a marker that its folder has left behind.
    is_void: bool,
}

pub(super) const NOTE_SUFFIX: &str = ".2";
const FOLDER_PREFIX: &str = "-in";

fn prefix(journal: &str) -> String {
    format!("{journal}-last-")
}

impl Marker {
    pub fn file_name(self, journal: &str) -> String {
        let birth = self.birth.map(|birth| format!("-{birth}")).unwrap_or_default();
        let id = self.id.map(|id| format!("-{id}")).unwrap_or_default();
        let note = if self.has_note { NOTE_SUFFIX } else { "" };
        let folder = self.folder.map(|it| format!("{FOLDER_PREFIX}{it}")).unwrap_or_default();
        let BatchId { number, sum } = self.last;
        format!("{}{number}-{sum:016x}{birth}{id}{folder}{note}", prefix(journal))
    }

    /// Copying folders over each other leaves several.
    pub fn list(disk: &dyn Disk, journal: &str) -> io::Result<Vec<Self>> {
        let parse = |FileInfo { name: file, bytes }: &FileInfo| {
            let (has_note, file) =
                (file.ends_with(NOTE_SUFFIX), file.trim_end_matches(NOTE_SUFFIX));
            let mut halves = file.strip_prefix(&prefix(journal))?.splitn(2, FOLDER_PREFIX);
            let mut parts = halves.next()?.splitn(4, '-');
            let folder = halves.next().map(str::parse).transpose().ok()?;
            let (number, sum) = (parts.next()?, parts.next()?);
            let (number, sum) = (number.parse().ok()?, u64::from_str_radix(sum, 16).ok()?);
            let birth = parts.next().map(str::parse).transpose().ok()?;
            let id = parts.next().map(str::parse).transpose().ok()?;
            Some(Self {
                last: BatchId { number, sum },
                birth,
                id,
                folder,
                has_note,
                is_void: *bytes > 0,
            })
        };
        Ok(disk.list()?.iter().filter_map(parse).collect())
    }

    pub fn is_copy(self, disk: &dyn Disk, journal: &str) -> bool {
        let FileOrigin { birth, id, .. } = disk.origin(&self.file_name(journal));
        self.is_void
            || self.birth.is_some_and(|named| birth != Some(named))
            || self.id.is_some_and(|named| id != Some(named))
            || self.folder.is_some_and(|named| folder_identity(disk) != Some(named))
    }

    /// Whether it is known to be the very file that a journal has marked.
    pub fn is_original(self, disk: &dyn Disk, journal: &str) -> bool {
        self.birth.is_some() && !self.is_copy(disk, journal)
    }

    /// When this copy was made, in Unix nanoseconds. One that has kept its original's time of birth
    /// counts as made now, since two copies of one folder must not give the same time.
    pub fn copied_at(self, disk: &dyn Disk, journal: &str) -> Option<u128> {
        let birth = disk.origin(&self.file_name(journal)).birth?;
        let is_its_own = self.birth.is_none_or(|named| birth > named);
        if is_its_own { Some(birth) } else { Some(UNIX_EPOCH.elapsed().ok()?.as_nanos()) }
    }

    /// Makes a marker name `last`, in place of the `earlier` one.
    pub fn advance(
        disk: &dyn Disk,
        journal: &str,
        earlier: Option<Self>,
        last: BatchId,
        has_note: bool,
    ) -> io::Result<Self> {
        let rename = |from: Self| {
            let from = from.file_name(journal);
            let FileOrigin { birth, id, .. } = disk.origin(&from);
            let (id, folder) = (birth.and(id), birth.and_then(|_| folder_identity(disk)));
            let marker = Self { last, birth, id, folder, has_note, is_void: false };
            let to = marker.file_name(journal);
            if from == to { Ok(marker) } else { disk.rename(&from, &to).map(|()| marker) }
        };
        let shared =
            earlier.filter(|it| it.is_void || disk.origin(&it.file_name(journal)).is_shared);
        match earlier.filter(|_| shared.is_none()).map(rename) {
            Some(Err(error)) if error.kind() == io::ErrorKind::NotFound => {}
            Some(renamed) => return renamed,
            None => {}
        }
        let fresh = Self { last, birth: None, id: None, folder: None, has_note, is_void: false };
        disk.create(&fresh.file_name(journal))?;
        let marker = rename(fresh)?;
        if let Some(Err(error)) = shared.map(|it| it.leave(disk, journal)) {
            tracing::warn!(%error, "could not clear away the journal's last marker");
        }
        Ok(marker)
    }

    /// A clone leaves its link alone, since the original may still go by it. Where the marker names no folder,
    /// whichever moves on first is the original.
    fn leave(self, disk: &dyn Disk, journal: &str) -> io::Result<()> {
        match self.is_original(disk, journal) {
            true => disk.void(&self.file_name(journal)),
            false => disk.remove(&self.file_name(journal)),
        }
    }
}

#[cfg(test)]
mod tests {

    use super::*;
    use crate::disk::{Folder, MemoryDisk};

    const LAST: BatchId = BatchId { number: 1, sum: 2 };

    /// Every file has this id, and one time of birth in every copy.
    struct WithId(MemoryDisk, u64);

    impl crate::DiskOverlay for WithId {
        fn under(&self) -> &dyn Disk {
            &self.0
        }

        fn origin(&self, _: &str) -> FileOrigin {
            FileOrigin { birth: Some(3), id: Some(self.1), ..FileOrigin::default() }
        }
    }

    fn found(disk: &dyn Disk) -> Marker {
        Marker::list(disk, "wallet").unwrap()[0]
    }

    fn is_copy(disk: &dyn Disk) -> bool {
        found(disk).is_copy(disk, "wallet")
    }

    #[test]
    fn a_marker_with_no_id_stays_an_original_and_gains_one_that_tells_its_copies() {
        let original = WithId(MemoryDisk::new(), 10);
        // As release a42652a4 named it.
        original.create("wallet-last-1-0000000000000002-3").unwrap();
        assert!(!is_copy(&original));

        Marker::advance(&original, "wallet", Some(found(&original)), LAST, true).unwrap();
        let (copy, now) = (WithId(original.0.fork(), 11), UNIX_EPOCH.elapsed().unwrap());
        assert_eq!((is_copy(&original), is_copy(&copy)), (false, true));
        assert!(found(&copy).copied_at(&copy, "wallet") >= Some(now.as_nanos()));
    }

    #[test]
    fn a_real_copy_with_every_time_that_can_be_kept_is_told_from_a_moved_folder() {
        let root = tempfile::tempdir().unwrap();
        let [first, moved, copy] = ["first", "moved", "copy"].map(|name| root.path().join(name));
        let folder = |path| Folder::open(path).unwrap();
        let name = Marker::advance(&folder(&first), "wallet", None, LAST, true)
            .unwrap()
            .file_name("wallet");
        // File systems read a coarse clock.
        std::thread::sleep(std::time::Duration::from_millis(50));
        let original = first.join(&name).metadata().unwrap();
        let times = std::fs::FileTimes::new().set_modified(original.modified().unwrap());
        #[cfg(windows)]
        let times =
            std::os::windows::fs::FileTimesExt::set_created(times, original.created().unwrap());
        #[cfg(target_os = "macos")]
        let times =
            std::os::macos::fs::FileTimesExt::set_created(times, original.created().unwrap());
        std::fs::File::create(folder(&copy).path().join(name)).unwrap().set_times(times).unwrap();
        std::fs::rename(&first, &moved).unwrap();
        assert_eq!((is_copy(&folder(&moved)), is_copy(&folder(&copy))), (false, true));
    }
}
