//! Records that a provider keeps for absent sellers, in files that an operator may copy between folders.
//!
//! Each start writes a journal with a name of its own, and moves every other journal of the kind into
//! that. So files that are copied in never overwrite others, and their records add up.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kestrel_store::{Disk, Error, FileInfo, Journal};

pub struct Register {
    disk: Arc<dyn Disk>,
    kind: &'static str,
    name: String,
    /// None until the disk has let it be opened.
    journal: Option<Journal>,
    /// How many records the journal has.
    length: usize,
    /// The other journals' files at the last look.
    others: Vec<FileInfo>,
    /// Those journals that have been read as they are, or found damaged.
    read: BTreeSet<String>,
    /// Whether the last look has left no journal to be read.
    is_whole: bool,
    /// The journals of which the log has told.
    reported: BTreeSet<String>,
}

impl Register {
    /// Gives the records of all journals of this kind that can be read now. [`Self::take_in_copies`] gives
    /// the others later. `time` is since the Unix epoch.
    pub fn open(disk: Arc<dyn Disk>, kind: &'static str, time: Duration) -> (Self, Vec<Vec<u8>>) {
        let name = format!("{kind}-{:016x}", time.as_nanos());
        let (journal, length, others, read, is_whole, reported) = Default::default();
        let mut register =
            Self { disk, kind, name, journal, length, others, read, is_whole, reported };
        register.others = register.other_files().unwrap_or_default();
        let records = register.take_in_copies();
        (register, records)
    }

    /// Gives the records of journals that have been copied in, or that the disk had failed to read. It waits
    /// until their files are as they were at the last call, since the copying may still go on.
    pub fn take_in_copies(&mut self) -> Vec<Vec<u8>> {
        let mut all = Vec::new();
        self.is_whole = false;
        if self.journal.is_none() {
            let Ok((journal, own)) = self.open_journal(&self.name.clone()) else { return all };
            (self.journal, self.length, all) = (Some(journal), own.len(), own);
        }
        let Ok(files) = self.other_files() else { return all };
        let last = std::mem::replace(&mut self.others, files.clone());
        for name in BTreeSet::from_iter(files.iter().filter_map(journal_of)) {
            if !files_of(name, &files).eq(files_of(name, &last)) {
                self.read.remove(name);
            } else if !self.read.contains(name) {
                all.extend(self.take_in(name));
            }
        }
        self.is_whole = files.iter().filter_map(journal_of).all(|name| self.read.contains(name));
        all
    }

    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    fn take_in(&mut self, name: &str) -> Vec<Vec<u8>> {
        let opened = self.open_journal(name);
        if !matches!(opened, Err(Error::Disk { .. })) {
            self.read.insert(name.into());
        }
        let Ok((_, records)) = opened else { return Vec::new() };
        if self.append(&records).is_some() {
            self.remove(name);
        }
        records
    }

    fn open_journal(&mut self, name: &str) -> Result<(Journal, Vec<Vec<u8>>), Error> {
        Journal::open(self.disk.clone(), name).inspect_err(|error| {
            if self.reported.insert(name.into()) {
                tracing::error!(%error, "cannot read the `{name}-*` files, and goes on without them for now");
            }
        })
    }

    /// None unless the records are on disk.
    pub fn append(&mut self, records: &[Vec<u8>]) -> Option<()> {
        if !records.is_empty() {
            self.journal.as_mut()?.append_all(records).ok()?;
            self.length += records.len();
        }
        Some(())
    }

    /// Writes the journal anew, if enough of its records are no longer among those `kept`.
    pub fn compact(&mut self, kept: impl ExactSizeIterator<Item = Vec<u8>>) {
        let count = kept.len();
        // If this fails, the old records are read again at the next start, and dropped again.
        if self.length > count + count / 4
            && self.journal.as_mut().is_some_and(|it| it.rewrite(&Vec::from_iter(kept)).is_ok())
        {
            self.length = count;
        }
    }

    fn other_files(&self) -> std::io::Result<Vec<FileInfo>> {
        let is_other = |name: &str| name != self.name && name.split('-').next() == Some(self.kind);
        let mut files = self.disk.list()?;
        files.retain(|file| journal_of(file).is_some_and(is_other));
        Ok(files)
    }

    /// Markers go first, since one that outlives its segments tells of lost records.
    fn remove(&self, journal: &str) {
        for file in files_of(journal, &self.other_files().unwrap_or_default()).rev() {
            let _ = self.disk.remove(&file.name);
        }
    }
}

fn journal_of(file: &FileInfo) -> Option<&str> {
    Journal::name_in(&file.name)
}

fn files_of<'a>(
    journal: &str,
    files: &'a [FileInfo],
) -> impl DoubleEndedIterator<Item = &'a FileInfo> {
    files.iter().filter(move |file| journal_of(file) == Some(journal))
}

#[cfg(test)]
mod tests {
    use kestrel_store::MemoryDisk;

    use super::*;

    fn open(disk: &MemoryDisk, second: u64) -> (Register, BTreeSet<Vec<u8>>) {
        let (register, records) =
            Register::open(Arc::new(disk.clone()), "notes", Duration::from_secs(second));
        (register, BTreeSet::from_iter(records))
    }

    fn copy(from: &MemoryDisk, to: &MemoryDisk) {
        for file in from.list().unwrap() {
            to.create(&file.name).unwrap().append(&from.map(&file.name).unwrap()).unwrap();
        }
    }

    #[test]
    fn files_that_are_copied_onto_another_folder_add_to_its_records() {
        for is_running in [false, true] {
            let (old, new) = (MemoryDisk::new(), MemoryDisk::new());
            open(&old, 1).0.append(&[vec![1]]).unwrap();
            let (mut register, _) = open(&new, 2);
            register.append(&[vec![2]]).unwrap();
            copy(&old, &new);
            if is_running {
                let looks = [(); 3].map(|()| register.take_in_copies());
                assert_eq!(looks, [vec![], vec![vec![1]], vec![]]);
            }
            drop(register);
            for second in [3, 4] {
                assert_eq!(open(&new, second).1, [vec![1], vec![2]].into());
                let files = new.list().unwrap();
                assert_eq!(BTreeSet::from_iter(files.iter().map(journal_of)).len(), 1);
            }
        }
    }

    #[test]
    fn no_failed_call_at_a_start_keeps_records_out_for_the_run() {
        const EIO: i32 = 5;
        let saved = MemoryDisk::new();
        open(&saved, 1).0.append(&[vec![1]]).unwrap();
        let sound = saved.fork();
        open(&sound, 2);
        for first in 0..sound.calls() - saved.calls() {
            for count in [1, 2, 4] {
                let disk = saved.fork();
                disk.fail_calls(first..first + count, EIO);
                let (mut register, mut records) = open(&disk, 2);
                disk.fail_calls(0..0, EIO);
                for _ in 0..2 {
                    if !register.is_whole() {
                        records.extend(register.take_in_copies());
                    }
                }
                assert_eq!(records, [vec![1]].into(), "{count} calls from {first}");
                register.append(&[vec![2]]).unwrap();
                assert_eq!(open(&disk, 3).1, [vec![1], vec![2]].into());
            }
        }
    }

    #[test]
    fn the_journal_of_release_0_5_is_taken_in() {
        let disk = MemoryDisk::new();
        Journal::open(Arc::new(disk.clone()), "notes").unwrap().0.append(&[7]).unwrap();
        assert_eq!(
            [1, 2].map(|second| open(&disk, second).1),
            [[vec![7]].into(), [vec![7]].into()]
        );
    }

    #[test]
    fn a_start_leaves_no_file_of_the_earlier_ones() {
        let disk = MemoryDisk::new();
        let counts = [1, 2, 3].map(|second| {
            open(&disk, second).0.append(&[vec![second as u8]]).unwrap();
            disk.list().unwrap().len()
        });
        assert_eq!(counts, [counts[0]; 3]);
    }
}
