//! The store's folder: what its files are called, and how each comes to be.

use std::cmp::Ordering;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use kestrel_chain::{BlockHash, BlockId};

use crate::abandoned::Abandoned;
use crate::disk::{Disk, discard, is_unreadable};
use crate::error::{During, Error, Result};
use crate::layer::{Layer, combine};
use crate::limits::OPEN_TRIES;
use crate::release::Pin;
use crate::table::{Draft, Span, SumKind, Table};
use crate::view::read_headers;

/// A durable table, named by the block that it leads to.
const SNAPSHOT_SUFFIX: &str = ".table";
/// A table that is being written, or that only this process will read.
pub const SCRATCH_SUFFIX: &str = ".scratch";
pub const RELEASE_PREFIX: &str = "release-";
pub const RELEASE_SUFFIX: &str = ".snapshot";
/// A release snapshot with bad pages. The good ones save fetching them again.
pub const DAMAGED_SUFFIX: &str = ".damaged";

/// Whether a file decides where the ledger resumes: a snapshot, a part of either log, or a note
/// of an abandoned branch.
pub fn is_ledger_file(name: &str) -> bool {
    snapshot_height(name).is_some()
        || is_release_file(name)
        || crate::log::parse_name(name).is_some()
        || crate::LoggedRun::parse(name).is_some()
        || Abandoned::parse(name).is_some()
}

pub fn is_release_file(name: &str) -> bool {
    Pin::in_name(name, RELEASE_PREFIX).is_some_and(|(_, rest)| rest == RELEASE_SUFFIX)
}

/// The height that a durable table leads to, if this is the name of one. The folder may also hold the user's files.
pub fn snapshot_height(name: &str) -> Option<u32> {
    let (height, rest) = name.strip_suffix(SNAPSHOT_SUFFIX)?.split_once('-')?;
    rest.split_once('-')?.0.parse::<BlockHash>().ok().and(height.parse().ok())
}

/// The height that such a table starts from, unless it holds a whole ledger.
fn base_height(name: &str) -> Option<u32> {
    name.strip_suffix(SNAPSHOT_SUFFIX)?.rsplit_once('-')?.1.parse().ok()
}

/// What the durable table with this span is called.
pub fn snapshot_name(span: &Span) -> String {
    let from = span.from.map_or("whole".to_owned(), |(block, _)| format!("{:08}", block.height));
    format!("{:08}-{}-{from}{SNAPSHOT_SUFFIX}", span.height(), span.to.id.hash)
}

/// For a file that is costly to make again, so that a fault must repeat before it counts.
pub fn map_with_retries(disk: &dyn Disk, name: &str) -> std::io::Result<bytes::Bytes> {
    (1..OPEN_TRIES).fold(disk.map(name), |bytes, _| bytes.or_else(|_| disk.map(name)))
}

pub struct Files {
    pub disk: Arc<dyn Disk>,
    pub pin: Option<Pin>,
    pub builds_on_release: bool,
    scratch_count: AtomicU64,
}

impl Files {
    pub fn new(disk: Arc<dyn Disk>, pin: Option<Pin>, builds_on_release: bool) -> Files {
        Files { disk, pin, builds_on_release, scratch_count: AtomicU64::new(0) }
    }

    pub fn open(&self, name: &str) -> Result<Table> {
        self.open_as(name, name)
    }

    /// Opens `file` as the table that will be called `name`.
    fn open_as(&self, file: &str, name: &str) -> Result<Table> {
        match map_with_retries(&*self.disk, file) {
            Err(error) if is_unreadable(&error) => {
                Err(Error::damaged(file, "the device can't read all of it"))
            }
            bytes => Table::open(name, bytes.during("read", file)?),
        }
    }

    fn open_just_written(&self, file: &str, name: &str) -> Result<Table> {
        self.open_as(file, name).inspect(|table| table.pages().assume_checked())
    }

    /// Moves layers out of memory, without waiting for the disk. The file has no name afterwards,
    /// so it goes when the last view of it does.
    pub fn write_scratch(&self, layers: &[Arc<Layer>]) -> Result<Table> {
        let (span, source) = combine(layers)?;
        let name = self.scratch_name();
        let table = Draft::new(SumKind::Fast, span, source)
            .write(&*self.disk, &name)
            .and_then(|_| self.open_just_written(&name, &name));
        discard(&*self.disk, &name);
        table
    }

    /// Writes layers as one durable table. A crash leaves all of it or nothing.
    pub fn write_snapshot(&self, layers: &[Arc<Layer>]) -> Result<Table> {
        let (span, source) = combine(layers)?;
        let (draft, name) = (self.scratch_name(), snapshot_name(&span));
        self.retire_rivals(span.to.id)?;
        let open = || self.open_just_written(&draft, &name);
        Draft::new(SumKind::Fast, span, source).save(&*self.disk, &draft, &name, open)
    }

    /// Removes the durable tables that have another block in the place of `block`. One that was kept
    /// for a missing or unreadable file is a snapshot again once a replay has rebuilt what it stands
    /// on, and could win the next start. So one that can't be read just now goes too, which costs only a replay.
    fn retire_rivals(&self, block: BlockId) -> Result<()> {
        let hash = block.hash.to_string();
        for file in self.disk.list().during("list", "the ledger's folder")? {
            let name = file.name.as_str();
            let is_rival = match snapshot_height(name).map(|height| height.cmp(&block.height)) {
                None | Some(Ordering::Less) => false,
                Some(Ordering::Equal) => !name.contains(&hash),
                Some(Ordering::Greater) if base_height(name) >= Some(block.height) => false,
                Some(Ordering::Greater) => !(self.open(name))
                    .and_then(|table| read_headers(&[Layer::of_table(table)], block.height, 1))
                    .is_ok_and(|headers| headers.iter().all(|it| it.block_hash() == block.hash)),
            };
            match is_rival.then(|| self.disk.remove(name)) {
                Some(Err(error)) if error.kind() == ErrorKind::NotFound => {}
                removed => removed.unwrap_or(Ok(())).during("remove", name)?,
            }
        }
        Ok(())
    }

    /// Removes a durable table that is no longer needed. The pinned release stays, for peers.
    pub fn retire(&self, name: &str) {
        if !self.is_pinned(name) {
            discard(&*self.disk, name);
        }
    }

    /// Removes the durable tables that `unwanted` picks by their last block's height and their name.
    pub fn retire_if(&self, unwanted: impl Fn(u32, &str) -> bool) {
        let files = self.disk.list().unwrap_or_default();
        let names = files.iter().map(|file| file.name.as_str());
        let picked =
            names.filter(|name| snapshot_height(name).is_some_and(|at| unwanted(at, name)));
        picked.for_each(|name| self.retire(name));
    }

    /// Takes a damaged file out of use.
    pub fn condemn(&self, name: &str) {
        if !self.is_pinned(name)
            || self.disk.rename(name, &format!("{name}{DAMAGED_SUFFIX}")).is_err()
        {
            discard(&*self.disk, name);
        }
    }

    pub fn is_pinned(&self, name: &str) -> bool {
        self.pin.is_some_and(|pin| pin.file_name() == name)
    }

    pub fn scratch_name(&self) -> String {
        format!("{}{SCRATCH_SUFFIX}", self.scratch_count.fetch_add(1, Relaxed))
    }
}
