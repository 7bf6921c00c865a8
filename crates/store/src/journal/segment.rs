//! What the two copies of a segment hold between them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use bytes::Bytes;

use super::batch::{Batch, decode_all};
use crate::disk::{Disk, FileInfo};
use crate::error::{During, Error, Result};

/// A batch is synced to the first copy before any of it is written to the second.
pub(super) const COPIES: [&str; 2] = ["journal", "mirror"];
/// How long the copying of one file may take, for that to be recognised.
const COPYING_TAKES: Duration = Duration::from_millis(250);
pub(super) const MISSING: &str = "saved records are missing from both of its copies";

pub(super) struct Segment {
    pub number: u32,
    pub files: Vec<File>,
    /// By number, each with the count of copies that have it.
    pub batches: BTreeMap<u64, (Batch, usize)>,
    /// Why the batches may not be all that was acknowledged.
    pub flaw: Option<Error>,
}

pub(super) struct File {
    pub name: String,
    /// None if it could not be read.
    pub bytes: Option<Bytes>,
}

pub(super) fn file_name(journal: &str, segment: u32, copy: &str) -> String {
    format!("{journal}-{segment:08}.{copy}")
}

/// The files of each segment of a journal, in the order of [`COPIES`].
pub(super) fn list(disk: &dyn Disk, journal: &str) -> Result<BTreeMap<u32, Vec<FileInfo>>> {
    let segment_of = |file: &str| {
        let (segment, copy) = file.strip_prefix(journal)?.strip_prefix('-')?.split_once('.')?;
        COPIES.contains(&copy).then(|| segment.parse().ok())?
    };
    let mut segments = BTreeMap::<u32, Vec<FileInfo>>::new();
    for file in disk.list().during("list the folder of", journal)? {
        if let Some(segment) = segment_of(&file.name) {
            segments.entry(segment).or_default().push(file);
        }
    }
    Ok(segments)
}

/// Every segment of a journal, oldest first.
pub(super) fn read_all(disk: &dyn Disk, journal: &str) -> Result<Vec<Segment>> {
    let segments = list(disk, journal)?.into_iter();
    segments.map(|(number, files)| Segment::read(disk, number, files)).collect()
}

/// When the files were made, in Unix nanoseconds, if each got all of its bytes at that moment as a
/// copy does. A journal that is in use has some file that grew later.
pub(super) fn copied_at(disk: &dyn Disk, segments: &[Segment]) -> Option<u128> {
    let files = segments.iter().flat_map(|segment| &segment.files);
    let births = files.map(|file| {
        let origin = disk.origin(&file.name);
        let (birth, written) = (origin.birth?, origin.last_write?);
        (written <= birth + COPYING_TAKES.as_nanos()).then_some(birth)
    });
    births.collect::<Option<Vec<_>>>()?.into_iter().max()
}

impl Segment {
    fn read(disk: &dyn Disk, number: u32, listed: Vec<FileInfo>) -> Result<Self> {
        let mut segment = Self { number, files: Vec::new(), batches: BTreeMap::new(), flaw: None };
        let mut failures = Vec::new();
        for FileInfo { name, bytes: listed_bytes } in listed {
            let bytes = disk.map(&name).during("read", &name);
            let bytes = bytes.map_err(|error| failures.push((listed_bytes, error))).ok();
            if let Some(bytes) = &bytes {
                decode_all(&name, bytes)?.into_iter().for_each(|batch| segment.add(&name, batch));
            }
            segment.files.push(File { name, bytes });
        }

        let end = segment.batches.values().map(|(batch, _)| batch.span.end).max().unwrap_or(0);
        let lengths: Vec<_> = segment.contents().map(Bytes::len).collect();
        // Only a whole twin shows that an unreadable copy held nothing more.
        let has_twin = |listed_bytes: u64| lengths == [end] && end as u64 >= listed_bytes;
        if let Some((_, error)) = failures.into_iter().find(|(bytes, _)| !has_twin(*bytes)) {
            segment.flaw = Some(error);
        } else if lengths.len() == COPIES.len() && lengths.iter().all(|&length| length > end) {
            // A crash tears one copy at most, since they are written in turn.
            segment.flaw = Some(Error::damaged(&segment.files[0].name, MISSING));
        }
        Ok(segment)
    }

    fn add(&mut self, file: &str, batch: Batch) {
        match self.batches.entry(batch.id.number) {
            Entry::Vacant(place) => drop(place.insert((batch, 1))),
            Entry::Occupied(twin) if twin.get().0.id == batch.id => twin.into_mut().1 += 1,
            Entry::Occupied(_) => {
                let cause = "it and its twin come from different copies of the data folder; \
                             move the one that you don't want out of the folder";
                self.flaw = Some(Error::damaged(file, cause));
            }
        }
    }

    fn contents(&self) -> impl Iterator<Item = &Bytes> {
        self.files.iter().filter_map(|file| file.bytes.as_ref())
    }

    /// The batches, without a last one whose write stopped before the second copy had it all.
    pub fn acknowledged(&self) -> impl Iterator<Item = &Batch> {
        let stopped_at = match self.contents().collect::<Vec<_>>()[..] {
            [first, second] if first.starts_with(second) => second.len(),
            _ => usize::MAX,
        };
        let last = self.batches.keys().next_back().copied();
        let batches = self.batches.values().map(|(batch, _)| batch);
        batches.filter(move |it| it.span.end <= stopped_at || Some(it.id.number) != last)
    }

    /// Whether it is no more than what a failed write has left.
    pub fn is_litter(&self) -> bool {
        self.flaw.is_none()
            && self.contents().count() == self.files.len()
            && (self.files.len() == COPIES.len() || self.contents().all(Bytes::is_empty))
            && self.acknowledged().next().is_none()
    }
}
