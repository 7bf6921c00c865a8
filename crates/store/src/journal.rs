//! Records that can't be fetched again: keys, signed offers and swaps.
//!
//! A journal is a run of segments, `NAME-00000001.journal` and so on, each kept in two copies.
//! A record is acknowledged only when both copies are synced, and is read from either, so damage
//! to one copy loses nothing. Records are numbered, so a loss that can't be mended is reported.

use std::collections::BTreeMap;
use std::sync::Arc;

use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::disk::{Appender, Disk, FileInfo, discard, is_unreadable};
use crate::error::{During, Error, Result};
use crate::sums_match;

const MAGIC: [u8; 4] = *b"KSTJ";
const VERSION: u32 = 1;
const COPIES: [&str; 2] = ["journal", "mirror"];
/// More segments than this are folded into one when the journal is opened.
const MAX_SEGMENTS: usize = 16;

/// Precedes each batch of records. A batch is all there or not there at all.
#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Frame {
    magic: [u8; 4],
    version: U32,
    /// Covers the rest of the frame and the body.
    sum: U64,
    /// Counts batches since the journal was made.
    number: U64,
    /// 1 if this batch replaces all earlier ones.
    restart: U32,
    body_bytes: U32,
}

const SUMMED_FROM: usize = std::mem::offset_of!(Frame, number);

struct Batch {
    restart: bool,
    records: Vec<Vec<u8>>,
}

/// An append-only list of records. Whatever a call has acknowledged survives any crash.
///
/// A call that failed may or may not have taken effect when the journal is next opened, unless
/// a later call succeeded: then it has not.
pub struct Journal {
    disk: Arc<dyn Disk>,
    name: String,
    segments: Vec<u32>,
    /// The copies of the segment being written. A failed write abandons them.
    open: Vec<Box<dyn Appender>>,
    next_number: u64,
    /// Every record, while some were found in one copy only. That copy may not even be synced,
    /// so nothing may be built on it: the next write repeats them all.
    fragile: Option<Vec<Vec<u8>>>,
}

impl Journal {
    /// Opens the journal called `name` and returns its records, oldest first.
    /// A journal that does not exist is empty, and leaves no file until it is written.
    pub fn open(disk: Arc<dyn Disk>, name: &str) -> Result<(Journal, Vec<Vec<u8>>)> {
        let mut files: Vec<(u32, FileInfo)> = Vec::new();
        for file in disk.list().during("list the folder of", name)? {
            files.extend(segment_of(name, &file.name).map(|segment| (segment, file)));
        }
        files.sort_by_key(|(segment, _)| *segment);

        // A later segment wins, because it reuses the number of a batch whose write failed.
        let mut batches: BTreeMap<u64, (u32, usize, Batch)> = BTreeMap::new();
        for (segment, file) in &files {
            // Only a whole twin shows that an unreadable copy held nothing more.
            let has_twin = || {
                files.iter().any(|(other, twin)| {
                    (other == segment && twin.name != file.name && twin.bytes >= file.bytes)
                        && disk.map(&twin.name).is_ok()
                })
            };
            let bytes = match disk.map(&file.name) {
                Err(error) if is_unreadable(&error) && has_twin() => continue,
                bytes => bytes.during("read", &file.name)?,
            };
            for (number, batch) in read_batches(&file.name, &bytes)? {
                let same = batches.get(&number).filter(|(earlier, ..)| earlier == segment);
                let copies = same.map_or(0, |(_, copies, _)| *copies) + 1;
                batches.insert(number, (*segment, copies, batch));
            }
        }

        let restart =
            batches.iter().rfind(|(_, (.., batch))| batch.restart).map(|(number, _)| *number);
        let first = restart.unwrap_or(0);
        let (mut records, mut next_number, mut fragile) = (Vec::new(), first, false);
        for (number, (_, copies, batch)) in batches.split_off(&first) {
            if number != next_number {
                return Err(Error::damaged(
                    name,
                    "saved records are missing from both of its copies",
                ));
            }
            next_number = number.saturating_add(1);
            fragile |= copies < COPIES.len();
            records.extend(batch.records);
        }

        let mut segments: Vec<u32> = files.iter().map(|(segment, _)| *segment).collect();
        segments.dedup();
        let mut journal = Journal {
            disk,
            name: name.to_owned(),
            segments,
            open: Vec::new(),
            next_number,
            fragile: fragile.then(|| records.clone()),
        };
        if (fragile || journal.segments.len() > MAX_SEGMENTS)
            && let Err(error) = journal.rewrite(&records)
        {
            tracing::warn!(%error, "could not renew the journal's second copy");
        }
        Ok((journal, records))
    }

    /// Adds a record, and returns once it is on disk.
    pub fn append(&mut self, record: &[u8]) -> Result<()> {
        self.append_all(&[record])
    }

    /// Adds several records in one atomic step.
    pub fn append_all(&mut self, records: &[impl AsRef<[u8]>]) -> Result<()> {
        let Some(earlier) = self.fragile.clone() else { return self.write(records, false) };
        let all = earlier.iter().map(Vec::as_slice).chain(records.iter().map(AsRef::as_ref));
        self.rewrite(&all.collect::<Vec<_>>())
    }

    /// Replaces every record in one atomic step, and removes the files that held the old ones.
    pub fn rewrite(&mut self, records: &[impl AsRef<[u8]>]) -> Result<()> {
        self.open.clear();
        self.write(records, true)?;
        self.fragile = None;
        let current = self.segments.split_off(self.segments.len() - 1);
        for segment in std::mem::replace(&mut self.segments, current) {
            COPIES.iter().for_each(|copy| discard(&*self.disk, &self.file_name(segment, copy)));
        }
        Ok(())
    }

    fn write(&mut self, records: &[impl AsRef<[u8]>], restart: bool) -> Result<()> {
        let bytes = encode(self.next_number, restart, records).during("write", &self.name)?;
        let mut copies = std::mem::take(&mut self.open);
        if copies.is_empty() {
            copies = self.start_segment().during("create", &self.name)?;
        }
        for copy in &mut copies {
            copy.append(&bytes).and_then(|()| copy.sync()).during("write", &self.name)?;
        }
        self.open = copies;
        self.next_number = self.next_number.saturating_add(1);
        Ok(())
    }

    fn start_segment(&mut self) -> std::io::Result<Vec<Box<dyn Appender>>> {
        let segment = self.segments.last().map_or(Some(1), |last| last.checked_add(1));
        let segment =
            segment.ok_or_else(|| std::io::Error::other("segment numbers have run out"))?;
        self.segments.push(segment);
        let copies =
            COPIES.iter().map(|copy| self.disk.create(&self.file_name(segment, copy))).collect();
        self.disk.sync_names()?;
        copies
    }

    fn file_name(&self, segment: u32, copy: &str) -> String {
        format!("{}-{segment:08}.{copy}", self.name)
    }
}

fn segment_of(journal: &str, file: &str) -> Option<u32> {
    let (segment, copy) = file.strip_prefix(journal)?.strip_prefix('-')?.split_once('.')?;
    COPIES.contains(&copy).then(|| segment.parse().ok())?
}

fn encode(number: u64, restart: bool, records: &[impl AsRef<[u8]>]) -> std::io::Result<Vec<u8>> {
    let records: Vec<&[u8]> = records.iter().map(AsRef::as_ref).collect();
    let body = postcard::to_stdvec(&records).map_err(std::io::Error::other)?;
    let mut frame = Frame {
        magic: MAGIC,
        version: VERSION.into(),
        sum: 0.into(),
        number: number.into(),
        restart: u32::from(restart).into(),
        body_bytes: u32::try_from(body.len()).map_err(std::io::Error::other)?.into(),
    };
    frame.sum = frame.sum_with(&body).into();
    Ok([frame.as_bytes(), &body].concat())
}

impl Frame {
    fn sum_with(&self, body: &[u8]) -> u64 {
        let seed = twox_hash::XxHash3_64::oneshot_with_seed(
            self.version.get().into(),
            &self.as_bytes()[SUMMED_FROM..],
        );
        twox_hash::XxHash3_64::oneshot_with_seed(seed, body)
    }
}

/// Every whole batch in one copy of a segment, searching past any damage.
fn read_batches(file: &str, mut bytes: &[u8]) -> Result<Vec<(u64, Batch)>> {
    let mut batches = Vec::new();
    // A file full of false starts would otherwise take quadratic time to search.
    let mut budget_bytes = bytes.len().saturating_mul(8);
    while let Ok((frame, rest)) = Frame::ref_from_prefix(bytes) {
        let body = rest.get(..frame.body_bytes.get() as usize).filter(|_| frame.magic == MAGIC);
        let Some(left) = budget_bytes.checked_sub(body.map_or(0, <[u8]>::len)) else { break };
        budget_bytes = left;
        let Some(body) = body.filter(|body| sums_match(frame.sum_with(body), frame.sum.get()))
        else {
            bytes = &bytes[1..];
            continue;
        };
        if frame.version.get() != VERSION {
            return Err(Error::Version { file: file.to_owned(), version: frame.version.get() });
        }
        let records = postcard::from_bytes(body)
            .map_err(|_| Error::damaged(file, "a batch can't be decoded"))?;
        batches.push((frame.number.get(), Batch { restart: frame.restart.get() == 1, records }));
        bytes = &rest[body.len()..];
    }
    Ok(batches)
}
