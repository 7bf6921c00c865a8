//! Records that can't be fetched again: keys, signed offers and swaps.
//!
//! A journal is a run of segments, `NAME-00000001.journal` and so on, each kept in two copies.
//! A record is acknowledged only when both copies are synced, and is read from either, so damage
//! to one copy loses nothing. Batches are chained, so a loss that can't be mended is reported.

mod batch;
mod chain;
mod choice;
mod marker;
mod newest;
mod segment;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;

use crate::disk::{Appender, Disk, FileOrigin, discard};
use crate::error::{During, Result};
use batch::BatchId;
use choice::Choice;
use marker::Marker;
use segment::{COPIES, Segment};

/// More segments than this are folded into one when the journal is opened.
const MAX_SEGMENTS: usize = 16;
/// Added to the name of a file that does not fit the records which a start has found.
const ORPHAN: &str = "orphan";
/// Added to the name of any other file that may hold something which the journal lacks.
const UNUSED: &str = "unused";
/// Added to the journal's name for a list of the files that a rewrite replaces, which lasts until they are gone.
const REWRITING: &str = "-rewriting";

/// An append-only list of records. Whatever a call has acknowledged survives any crash, and a call
/// that failed has no effect, unless it leaves the journal [in doubt](Journal::is_in_doubt).
pub struct Journal {
    disk: Arc<dyn Disk>,
    name: String,
    last: Option<BatchId>,
    open: Option<OpenSegment>,
    /// Some records were found in one copy only. That copy may not even be synced, so nothing may
    /// be built on it: the next write repeats them all.
    is_fragile: bool,
    /// The segments that the next write sets aside, since they don't follow from the records.
    orphans: BTreeSet<u32>,
    /// The same, which a write has failed to set aside. Until they go, the marker must still show which
    /// journal was put back.
    unmoved: BTreeSet<u32>,
    /// The marker that the next write moves on.
    marked: Option<Marker>,
    /// The markers of acknowledged batches that the records lack.
    lost: Vec<Marker>,
    /// These files are copies, and the originals may have gone on.
    is_copy: bool,
    /// When they were copied, in Unix nanoseconds. That is only a guess if they have no marker.
    copied_at: Option<u128>,
    is_in_doubt: bool,
    /// The first records of older files that say nothing which the present one does not.
    restated: Vec<Bytes>,
}

/// The segment being written.
struct OpenSegment {
    number: u32,
    copies: Vec<Box<dyn Appender>>,
    acknowledged_bytes: u64,
    /// The folder's [note](newest) names one of its batches.
    is_noted: bool,
}

impl Journal {
    /// Opens the journal called `name` and returns its records, oldest first. That needs no write
    /// to succeed. A journal that does not exist is empty, and leaves no file until it is written.
    pub fn open(disk: Arc<dyn Disk>, name: &str) -> Result<(Journal, Vec<Vec<u8>>)> {
        Self::open_choosing(disk, name, |_, _| false, |_| Ok(true), |_, _| false)
    }

    /// The same, for a folder that may hold two journals since a copy was put back over it. The copy
    /// is opened. If the markers don't show which that is, neither opens, unless the one with the
    /// earlier segments `is_superseded`. Two journals are one if the later records `continue` the earlier
    /// ones, as they may after a [compaction](Journal::compact). Where the first record `restates` that of older
    /// files, those are removed if they are the very ones that a crash in a [rewrite](Journal::rewrite) has left.
    /// Otherwise someone has put them there, perhaps as the only copy, so they are opened or set aside.
    pub fn open_choosing(
        disk: Arc<dyn Disk>,
        name: &str,
        continues: impl Fn(&[Bytes], &[Bytes]) -> bool,
        is_superseded: impl Fn(&[Bytes]) -> io::Result<bool>,
        restates: impl Fn(&[u8], &[u8]) -> bool,
    ) -> Result<(Journal, Vec<Vec<u8>>)> {
        let markers = Marker::list(&*disk, name).during("list the folder of", name)?;
        let mut segments = segment::read_all(&*disk, name)?;
        let litter: BTreeSet<_> =
            segments.iter().filter(|it| it.is_litter()).map(|it| it.number).collect();
        let is_superseded = |records: &[Bytes]| is_superseded(records).during("identify", name);
        let is_restated = |later: &[Bytes], old: &Bytes| {
            later.first().is_some_and(|first| first != old && restates(first, old))
        };
        let Choice { chain, orphans, markers: mut outdated, lost } = choice::choose(
            &*disk,
            name,
            &mut segments,
            &markers,
            (continues, is_restated),
            is_superseded,
        )?;
        let marked = outdated.pop();
        outdated.into_iter().for_each(|it| discard(&*disk, &it.file_name(name)));
        let is_copy = marked.is_some_and(|it| it.is_copy(&*disk, name));
        let copied_at = match marked {
            Some(marker) => marker.copied_at(&*disk, name).filter(|_| is_copy),
            // Earlier releases wrote no marker.
            None => segment::copied_at(&*disk, &segments),
        };
        // The room that litter takes may be all that the disk has.
        let is_sound = chain.last.is_some() && orphans.is_empty() && lost.is_empty();
        let (litter, kept): (Vec<_>, Vec<_>) = segments.iter().partition(|it| {
            is_sound && litter.contains(&it.number) && !chain.segments.contains(&it.number)
        });
        litter.iter().flat_map(|it| &it.files).for_each(|file| discard(&*disk, &file.name));
        // A number that is left out would later look like a lost segment.
        let has_hole = kept.windows(2).any(|pair| pair[0].number + 1 != pair[1].number);
        let restated = first_records(&segments).filter(|old| is_restated(&chain.records, old));
        let (mut restated, mut unmoved) = (Vec::from_iter(restated.cloned()), BTreeSet::new());
        let rewriting = format!("{name}{REWRITING}");
        let replaced = disk.map(&rewriting).ok();
        let is_left_by_crash = |segment: &Segment| {
            let listed = String::from_utf8_lossy(replaced.as_deref().unwrap_or_default());
            let mut files = segment.files.iter().map(|file| identity(&*disk, &file.name));
            files.all(|file| listed.lines().any(|line| line == file))
        };
        let has_restated = |segment: &&Segment| {
            first_records(std::slice::from_ref(segment)).any(|it| restated.contains(it))
        };
        if !segments.iter().filter(has_restated).all(is_left_by_crash) {
            restated.clear();
            let numbers = kept.iter().map(|it| it.number);
            unmoved.extend(numbers.filter(|number| Some(number) < chain.segments.first()));
        }
        if replaced.is_some() && restated.is_empty() {
            discard(&*disk, &rewriting);
        }
        let wants_fold = chain.is_fragile
            || kept.len() > MAX_SEGMENTS
            || (has_hole && !litter.is_empty())
            || !restated.is_empty()
            || !unmoved.is_empty();
        drop(segments);

        let mut journal = Journal {
            disk,
            name: name.to_owned(),
            last: chain.last,
            open: None,
            is_fragile: chain.is_fragile,
            orphans,
            unmoved,
            marked,
            lost,
            is_copy,
            copied_at,
            is_in_doubt: false,
            restated,
        };
        if wants_fold
            && !journal.was_put_back()
            && copied_at.is_none()
            && let Err(error) = journal.fold(&chain.records)
        {
            tracing::warn!(%error, "could not renew the journal's files");
        }
        Ok((journal, copied(chain.records)))
    }

    /// The first record of a journal that may be too damaged to open, unless its files disagree.
    pub fn first_record(disk: &dyn Disk, name: &str) -> Option<Vec<u8>> {
        let segments = segment::read_all(disk, name).ok()?;
        let mut firsts = BTreeSet::from_iter(first_records(&segments));
        firsts.pop_first().filter(|_| firsts.is_empty()).map(|record| record.to_vec())
    }

    /// Whether files of this journal have come into the folder as copies since its last write. It reads none.
    pub fn has_copied_files(disk: &dyn Disk, name: &str) -> io::Result<bool> {
        Ok(Marker::list(disk, name)?.into_iter().any(|marker| marker.is_copy(disk, name)))
    }

    /// The name of the journal to which a file belongs, unless it has been set aside.
    pub fn name_in(file: &str) -> Option<&str> {
        let parts = match file.trim_end_matches(marker::NOTE_SUFFIX).rsplit_once('.') {
            Some((stem, "journal" | "mirror")) => stem.rsplit_once('-'),
            Some(_) => None,
            None => file.split_once("-last-"),
        };
        parts
            .map(|(journal, _)| journal)
            .or(file.strip_suffix(newest::SUFFIX))
            .or(file.strip_suffix(REWRITING))
    }

    /// The names of the files that were set aside because they did not fit the records.
    pub fn orphans(disk: &dyn Disk, name: &str) -> io::Result<Vec<String>> {
        files_aside(disk, name, ORPHAN)
    }

    /// The names of the other files that were set aside.
    pub fn unused_files(disk: &dyn Disk, name: &str) -> io::Result<Vec<String>> {
        files_aside(disk, name, UNUSED)
    }

    /// Whether later records than these may have been acknowledged, as when the folder is a copy or
    /// one has been put back over it. It is false again after a write.
    pub fn was_put_back(&self) -> bool {
        self.is_copy || self.has_lost_records()
    }

    /// When the folder was copied, in Unix seconds. None again after a write. If an earlier release
    /// wrote the files, their times only suggest this, and they don't count as put back.
    pub fn copied_at(&self) -> Option<u64> {
        (self.copied_at? / 1_000_000_000).try_into().ok()
    }

    fn has_lost_records(&self) -> bool {
        !self.orphans.is_empty() || !self.lost.is_empty()
    }

    /// Whether a failed write could not be taken back. It then may or may not have taken effect
    /// when the journal is next opened, unless a later write succeeds: then it has not.
    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    /// Reads the acknowledged records again. It changes no file.
    pub fn read(&mut self) -> Result<Vec<Vec<u8>>> {
        self.map().map(copied)
    }

    /// The same, where they lie in their files.
    pub fn map(&mut self) -> Result<Vec<Bytes>> {
        let Some(last) = self.last else { return Ok(Vec::new()) };
        let mut segments = segment::read_all(&*self.disk, &self.name)?;
        let chain = chain::ending_in(&self.name, &mut segments, last)?;
        self.is_fragile |= chain.is_fragile;
        Ok(chain.records)
    }

    /// Adds a record, and returns once it is on disk.
    pub fn append(&mut self, record: &[u8]) -> Result<()> {
        self.append_all(&[record])
    }

    /// Adds several records in one atomic step.
    pub fn append_all(&mut self, records: &[impl AsRef<[u8]>]) -> Result<()> {
        if !self.is_fragile && !self.has_lost_records() {
            return self.write(records);
        }
        let earlier = self.map()?;
        let all = earlier.iter().map(|record| &record[..]).chain(records.iter().map(AsRef::as_ref));
        self.restart(&all.collect::<Vec<_>>(), &earlier)
    }

    /// Makes sure that the next start finds the acknowledged records, and no others.
    pub fn secure(&mut self) -> Result<()> {
        if self.is_fragile || self.has_lost_records() {
            self.map().and_then(|records| self.fold(&records))
        } else if self.is_in_doubt {
            self.write(&[[0; 0]; 0])
        } else {
            Ok(())
        }
    }

    /// Replaces every record in one atomic step, and removes the files that held the old ones.
    pub fn rewrite(&mut self, records: &[impl AsRef<[u8]>]) -> Result<()> {
        let old = self.map()?;
        let flag = format!("{}{REWRITING}", self.name);
        let files = segment::list(&*self.disk, &self.name)?.into_values().flatten();
        let list = String::from_iter(files.map(|file| identity(&*self.disk, &file.name) + "\n"));
        let listed = self.disk.create(&flag).and_then(|mut file| {
            file.append(list.as_bytes())?;
            file.sync()?;
            self.disk.sync_names()
        });
        let rewritten =
            listed.during("write", &self.name).and_then(|()| self.restart(records, &old));
        if rewritten.is_err() && !self.is_in_doubt {
            discard(&*self.disk, &flag);
        }
        rewritten
    }

    /// Puts `records` in place of the present ones, which are `old`. They must mean the same, so that it
    /// does not matter whether a failed try takes effect.
    pub fn compact(&mut self, records: &[impl AsRef<[u8]>], old: &[Bytes]) -> Result<()> {
        let was_in_doubt = self.is_in_doubt;
        self.restart(records, old).inspect_err(|_| self.is_in_doubt = was_in_doubt)
    }

    /// Writes the present records anew.
    fn fold(&mut self, records: &[Bytes]) -> Result<()> {
        self.compact(records, records)
    }

    fn restart(&mut self, records: &[impl AsRef<[u8]>], old: &[Bytes]) -> Result<()> {
        self.open.take_if(|open| open.acknowledged_bytes > 0);
        let id = self.write_batch(records, true)?;
        self.unmoved.extend(&self.orphans);
        self.mark(id);
        let restated = std::mem::take(&mut self.restated);
        let replaced = old.iter().chain(&restated).map(|record| &record[..]).collect();
        if self.unmoved.is_empty()
            && let Err(error) = self.retire(&replaced)
        {
            tracing::warn!(%error, "could not clear away the journal's older files");
        }
        (self.is_fragile, self.orphans, self.lost) = Default::default();
        Ok(())
    }

    fn set_orphans_aside(&mut self) -> Result<()> {
        if self.unmoved.is_empty() {
            return Ok(());
        }
        let mut segments = segment::list(&*self.disk, &self.name)?;
        segments.retain(|number, _| self.unmoved.contains(number) && *number < self.current());
        (segments.values().flatten().try_for_each(|file| self.set_aside(&file.name, ORPHAN)))
            .and_then(|()| self.disk.sync_names())
            .during("set aside the orphans of", &self.name)?;
        self.unmoved.clear();
        Ok(())
    }

    /// Gives a file a name that no journal reads.
    fn set_aside(&self, file: &str, suffix: &str) -> io::Result<()> {
        let renamed = self.disk.list().and_then(|listed| {
            let mut names = (1..).map(|count| format!("{file}.{count}.{suffix}"));
            let aside = names.find(|name| listed.iter().all(|it| it.name != *name));
            let aside = aside.expect("files are few");
            self.disk.rename(file, &aside).map(|()| aside)
        });
        renamed
            .map(|aside| tracing::warn!(file = aside, "set a file of the journal aside"))
            .inspect_err(|error| tracing::warn!(file, %error, "could not set a file aside"))
    }

    /// The number of the segment being written.
    fn current(&self) -> u32 {
        self.open.as_ref().map_or(0, |open| open.number)
    }

    /// Removes each earlier file that has been read and holds only `replaced` records, and sets the
    /// others aside.
    fn retire(&self, replaced: &BTreeSet<&[u8]>) -> Result<()> {
        let lost = self.lost.iter().filter(|&&it| Some(it) != self.marked);
        for marker in lost.map(|it| it.file_name(&self.name)) {
            if self.orphans.is_empty() {
                // It is the only trace of the loss.
                let _ = self.set_aside(&marker, ORPHAN);
            } else {
                discard(&*self.disk, &marker);
            }
        }
        let is_replaced = |segment: &Segment| {
            let mut records = segment.acknowledged().flat_map(|batch| &batch.records);
            segment.flaw.is_none() && records.all(|record| replaced.contains(&record[..]))
        };
        let segments = segment::read_all(&*self.disk, &self.name)?;
        for segment in segments.iter().filter(|segment| segment.number < self.current()) {
            let is_removable = is_replaced(segment);
            for file in &segment.files {
                if is_removable && file.bytes.is_some() {
                    discard(&*self.disk, &file.name);
                } else {
                    let _ = self.set_aside(&file.name, UNUSED);
                }
            }
        }
        self.end_rewrite().during("list the folder of", &self.name)
    }

    fn end_rewrite(&self) -> io::Result<()> {
        let flag = format!("{}{REWRITING}", self.name);
        let is_alone = |all: BTreeMap<u32, _>| all.into_keys().all(|it| it >= self.current());
        if self.disk.list()?.iter().any(|file| file.name == flag)
            && segment::list(&*self.disk, &self.name).is_ok_and(is_alone)
        {
            self.disk.sync_names()?;
            discard(&*self.disk, &flag);
        }
        Ok(())
    }

    fn write(&mut self, records: &[impl AsRef<[u8]>]) -> Result<()> {
        self.write_batch(records, false).map(|id| self.mark(id))
    }

    fn write_batch(&mut self, records: &[impl AsRef<[u8]>], restart: bool) -> Result<BatchId> {
        let (id, bytes) = batch::encode(self.last, restart, records).during("write", &self.name)?;
        let mut open = self.open.take().map_or_else(|| self.start_segment(), Ok)?;
        // A part of a batch counts for nothing, but one whole copy does.
        let mut may_count = false;
        let written = open.copies.iter_mut().try_for_each(|copy| {
            copy.append(&bytes)?;
            may_count = true;
            copy.sync()
        });
        if written.is_ok() {
            open.acknowledged_bytes += bytes.len() as u64;
            (self.open, self.last, self.is_in_doubt) = (Some(open), Some(id), false);
        } else if let Err(error) = open.take_back() {
            tracing::warn!(%error, "could not take a failed write back");
            self.is_in_doubt |= may_count;
        } else {
            self.open = Some(open);
        }
        written.map(|()| id).during("write", &self.name)
    }

    /// The batch is safe without this, and a marker that lags claims nothing false.
    fn mark(&mut self, last: BatchId) {
        let was_copy = std::mem::take(&mut self.is_copy);
        self.copied_at = None;
        if let Err(error) = self.set_orphans_aside() {
            return tracing::warn!(%error, "could not mark the journal's last write");
        }
        let has_note = self.open.as_mut().is_some_and(|open| {
            open.is_noted = open.is_noted || newest::write(&*self.disk, &self.name, last).is_ok();
            open.is_noted
        });
        let marked = Marker::advance(&*self.disk, &self.name, self.marked, last, has_note);
        let marked = marked.and_then(|it| {
            self.marked = Some(it);
            // A power cut must not make it a copy again.
            if was_copy { self.disk.sync_names() } else { Ok(()) }
        });
        if let Err(error) = marked {
            tracing::warn!(%error, "could not mark the journal's last write");
        }
    }

    /// It takes a number that no file has, since making a file would unlink an older one.
    fn start_segment(&self) -> Result<OpenSegment> {
        let highest = segment::list(&*self.disk, &self.name)?.into_keys().next_back();
        let number = highest.map_or(Some(1), |highest| highest.checked_add(1));
        let number = number.ok_or_else(|| io::Error::other("segment numbers have run out"));
        let number = number.during("create", &self.name)?;
        let names = COPIES.map(|copy| segment::file_name(&self.name, number, copy));
        let create = || {
            let copies = names.iter().map(|name| self.disk.create(name));
            let copies = copies.collect::<io::Result<_>>()?;
            self.disk.sync_names()?;
            Ok(OpenSegment { number, copies, acknowledged_bytes: 0, is_noted: false })
        };
        let remove = |_: &io::Error| names.iter().for_each(|name| discard(&*self.disk, name));
        create().inspect_err(remove).during("create", &self.name)
    }
}

fn files_aside(disk: &dyn Disk, name: &str, suffix: &str) -> io::Result<Vec<String>> {
    let names = disk.list()?.into_iter().map(|file| file.name);
    Ok(names.filter(|file| file.starts_with(name) && file.ends_with(suffix)).collect())
}

/// A line that tells a file from a copy which has taken its name.
fn identity(disk: &dyn Disk, file: &str) -> String {
    let FileOrigin { birth, id, .. } = disk.origin(file);
    format!("{file} {} {}", birth.unwrap_or(0), id.unwrap_or(0))
}

fn first_records(segments: &[Segment]) -> impl Iterator<Item = &Bytes> {
    let batches = segments.iter().flat_map(|segment| segment.batches.values());
    batches.filter(|(batch, _)| batch.is_base).filter_map(|(batch, _)| batch.records.first())
}

fn copied(records: Vec<Bytes>) -> Vec<Vec<u8>> {
    records.iter().map(|record| record.to_vec()).collect()
}

impl OpenSegment {
    /// Cuts a failed write off, which needs no room. The second copy goes first, so that it never
    /// has what the first lacks.
    fn take_back(&mut self) -> io::Result<()> {
        self.copies.iter_mut().rev().try_for_each(|copy| {
            copy.truncate(self.acknowledged_bytes)?;
            copy.sync()
        })
    }
}
