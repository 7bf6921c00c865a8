//! Records that a provider keeps for absent sellers, in files that an operator may copy between folders.
//!
//! Each start writes a journal with a name of its own, and moves every other journal of the kind into
//! that. So files that are copied in never overwrite others, and their records add up.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kestrel_store::{Disk, FileInfo, Journal, Result};

pub struct Register {
    disk: Arc<dyn Disk>,
    kind: &'static str,
    name: String,
    journal: Journal,
    /// How many records the journal has.
    length: usize,
    /// The other journals' files at the last look, and whether they have been read as they are.
    others: (Vec<FileInfo>, bool),
}

impl Register {
    /// Gives the records of all journals of this kind. `time` is since the Unix epoch.
    pub fn open(
        disk: Arc<dyn Disk>,
        kind: &'static str,
        time: Duration,
    ) -> Result<(Self, Vec<Vec<u8>>)> {
        let name = format!("{kind}-{:016x}", time.as_nanos());
        let (journal, mut records) = Journal::open(disk.clone(), &name)?;
        let (length, others) = (records.len(), Default::default());
        let mut register = Self { disk, kind, name, journal, length, others };
        register.others.0 = register.other_files();
        records.extend(register.take_in_copies());
        Ok((register, records))
    }

    /// Gives the records of journals that have been copied in. It waits until their files are as they
    /// were at the last call, since the copying may still go on.
    pub fn take_in_copies(&mut self) -> Vec<Vec<u8>> {
        let (files, mut all) = (self.other_files(), Vec::new());
        if files != self.others.0 {
            self.others = (files, false);
        } else if !std::mem::replace(&mut self.others.1, true) {
            for name in BTreeSet::from_iter(files.iter().filter_map(journal_of)) {
                let Ok((_, records)) = Journal::open(self.disk.clone(), name).inspect_err(|error| {
                    tracing::error!(%error, "cannot read the `{name}-*` files, and goes on without them")
                }) else {
                    continue;
                };
                if self.append(&records).is_some() {
                    self.remove(name);
                }
                all.extend(records);
            }
        }
        all
    }

    /// None unless the records are on disk.
    pub fn append(&mut self, records: &[Vec<u8>]) -> Option<()> {
        if !records.is_empty() {
            self.journal.append_all(records).ok()?;
            self.length += records.len();
        }
        Some(())
    }

    /// Writes the journal anew, if enough of its records are no longer among those `kept`.
    pub fn compact(&mut self, kept: impl ExactSizeIterator<Item = Vec<u8>>) {
        let count = kept.len();
        // If this fails, the old records are read again at the next start, and dropped again.
        if self.length > count + count / 4 && self.journal.rewrite(&Vec::from_iter(kept)).is_ok() {
            self.length = count;
        }
    }

    fn other_files(&self) -> Vec<FileInfo> {
        let is_other = |name: &str| name != self.name && name.split('-').next() == Some(self.kind);
        let mut files = self.disk.list().unwrap_or_default();
        files.retain(|file| journal_of(file).is_some_and(is_other));
        files
    }

    /// Markers go first, since one that outlives its segments tells of lost records.
    fn remove(&self, journal: &str) {
        for file in self.other_files().iter().rev().filter(|it| journal_of(it) == Some(journal)) {
            let _ = self.disk.remove(&file.name);
        }
    }
}

fn journal_of(file: &FileInfo) -> Option<&str> {
    Journal::name_in(&file.name)
}

#[cfg(test)]
mod tests {
    use kestrel_store::MemoryDisk;

    use super::*;

    fn open(disk: &MemoryDisk, second: u64) -> (Register, BTreeSet<Vec<u8>>) {
        let opened = Register::open(Arc::new(disk.clone()), "notes", Duration::from_secs(second));
        opened.map(|(register, records)| (register, BTreeSet::from_iter(records))).unwrap()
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
