//! An immutable, sorted account of what a run of blocks changed. `docs/spec/storage.md` has the format.

mod changes;
mod form;
mod line_sums;
mod lookup;
mod merge;
mod names;
mod pages;
mod record;
mod sort;
mod trail;
mod write;

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use kestrel_chain::{BlockId, Checkpoint, Header, OutPoint, owner_key};
use kestrel_ledger::{Entry, LedgerHash, Owner, Proven};
use serde::{Deserialize, Serialize};
use zerocopy::FromBytes;

pub use changes::Changes;
pub use lookup::{BATCH, Batch};
pub use merge::Merge;
pub use pages::{Footer, Pages, SumKind};
pub use record::{Balance, Indexed, Posting, Record, Row, entry_key};
pub use trail::Replayed;
pub use write::{Draft, Source, build_in_memory};

use crate::error::{Error, Result};
use crate::limits::{MARK_BLOCKS, MARKS_PER_TABLE};
use crate::release::Pin;
use line_sums::LineSums;
use record::{Bucket, SECTIONS, Section};
use trail::TrailAnnex;

/// Which blocks a table covers, and where the ledger stands after them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The ledger hash of the genesis.
    pub network: LedgerHash,
    /// The state that the changes apply to. `None` for a whole ledger.
    pub from: Option<(BlockId, LedgerHash)>,
    pub to: Checkpoint,
    pub ledger: LedgerHash,
    /// The newest few checkpoints at round heights, oldest first.
    pub marks: Vec<Checkpoint>,
    /// The blocks up to `to`, in this table or under it, that came by run proofs.
    #[serde(skip)]
    pub proven: Option<Proven>,
}

impl Span {
    pub fn end(&self) -> (BlockId, LedgerHash) {
        (self.to.id, self.ledger)
    }

    pub fn height(&self) -> u32 {
        self.to.id.height
    }

    /// The span of the one block after this span.
    pub fn next(&self, to: Checkpoint, replayed: &Replayed) -> Span {
        let marks = Vec::from_iter(to.id.height.is_multiple_of(MARK_BLOCKS).then_some(to));
        let (from, ledger) = (Some(self.end()), replayed.ledger_hash());
        let extended = || Proven::extend(self.proven, to.id.height, ledger);
        let proven = replayed.is_proven().then(extended).or(self.proven);
        Span { network: self.network, from, to, ledger, marks, proven }
    }

    /// This span and the one that follows it, as one.
    pub fn join(mut self, next: &Span) -> Span {
        self.marks.extend(&next.marks);
        self.marks.drain(..self.marks.len().saturating_sub(MARKS_PER_TABLE));
        Span { to: next.to, ledger: next.ledger, proven: next.proven, ..self }
    }
}

/// What a table's footer says about its body.
#[derive(Serialize, Deserialize)]
pub struct Contents {
    pub span: Span,
    /// The offset and length of each [`Section`], in bytes.
    sections: [(u64, u64); SECTIONS],
    /// The same for the trail, which only a node's own tables have.
    #[serde(skip)]
    trail: (u64, u64),
    /// The release that the ledger started from, if the trail begins there.
    #[serde(skip)]
    origin: Option<Pin>,
}

impl Contents {
    fn encode(&self, annex: &[u8]) -> Vec<u8> {
        [&postcard::to_stdvec(self).expect("plain data always encodes"), annex].concat()
    }

    fn encode_with_trail(&self) -> Vec<u8> {
        let annex = TrailAnnex { place: self.trail, proven: self.span.proven };
        let mut annex = postcard::to_stdvec(&annex).expect("plain data always encodes");
        annex.extend(self.origin.iter().flat_map(|pin| pin.0));
        self.encode(&annex)
    }

    fn parse(footer: &Footer) -> postcard::Result<Contents> {
        let (mut contents, annex) = postcard::take_from_bytes::<Contents>(&footer.contents)?;
        if footer.kind == SumKind::Fast && !annex.is_empty() {
            let origin;
            (TrailAnnex { place: contents.trail, proven: contents.span.proven }, origin) =
                postcard::take_from_bytes(annex)?;
            contents.origin = origin.first_chunk().copied().map(Pin);
        }
        Ok(contents)
    }

    pub fn decode(file: &str, footer: &Footer) -> Result<Contents> {
        let inside = |&(start, length): &(u64, u64)| {
            start.checked_add(length).is_some_and(|end| end <= footer.body().end as u64)
        };
        let contents = Contents::parse(footer).ok().filter(|contents| {
            contents.sections.iter().chain([&contents.trail]).all(inside)
                && contents.has_its_headers()
        });
        contents.ok_or_else(|| Error::damaged(file, "its table of contents is malformed"))
    }

    fn has_its_headers(&self) -> bool {
        let headers = self.sections[Section::Headers as usize].1 / Header::SIZE as u64;
        let height = u64::from(self.span.height());
        match self.span.from {
            Some((from, _)) => headers > 0 && u64::from(from.height) + headers == height,
            None => (1..=height + 1).contains(&headers),
        }
    }
}

pub struct Table {
    contents: Contents,
    pages: Pages,
    /// Made when replay first searches the table, if that is a file.
    index_sums: OnceLock<LineSums>,
}

impl Table {
    /// Reads the footer and nothing else.
    pub fn open(name: &str, bytes: Bytes) -> Result<Table> {
        let pages = Pages::open(name, bytes)?;
        let contents = Contents::decode(name, pages.footer().expect("a file has a footer"))?;
        Ok(Table { contents, pages, index_sums: OnceLock::new() })
    }

    pub fn span(&self) -> &Span {
        &self.contents.span
    }

    pub fn pages(&self) -> &Pages {
        &self.pages
    }

    /// What follows the table of contents in the footer.
    pub fn annex(&self) -> &[u8] {
        let footer = self.pages.footer();
        let parsed = footer.and_then(|it| postcard::take_from_bytes::<Contents>(&it.contents).ok());
        parsed.map_or(&[], |(_, annex)| annex)
    }

    /// The hash that this file would have with another annex.
    pub fn hash_with_annex(&self, annex: &[u8]) -> [u8; 32] {
        self.pages.footer().expect("it is a file").hash_with(self.contents.encode(annex))
    }

    pub fn bytes(&self) -> u64 {
        self.pages.raw().len() as u64
    }

    /// `None` if this table does not mention the outpoint, and `Some(None)` if it spends it.
    #[inline]
    pub fn entry(&self, outpoint: &OutPoint) -> Result<Option<Option<Entry>>> {
        let bucket = self.bucket::<Row>(entry_key(outpoint))?;
        bucket.map_or(Ok(None), |bucket| self.entry_in(bucket, outpoint))
    }

    /// The same, given the outpoint's bucket, which has been checked.
    #[inline]
    fn entry_in(&self, bucket: &Bucket, outpoint: &OutPoint) -> Result<Option<Option<Entry>>> {
        let mut found: Option<&Row> = None;
        self.find_in(bucket, entry_key(outpoint), |row: &Row| {
            if row.outpoint() == *outpoint && found.is_none_or(|other| other.weight < row.weight) {
                found = Some(row);
            }
        })?;
        found.map(|row| (row.weight > 0).then(|| self.decode(row)).transpose()).transpose()
    }

    #[inline]
    pub fn decode(&self, row: &Row) -> Result<Entry> {
        row.entry().ok_or_else(|| self.pages.report("an entry fails its checksum"))
    }

    /// What this table adds to the owner's balance, modulo 2^64.
    pub fn balance_change(&self, owner: &Owner) -> Result<i64> {
        let mut change = 0;
        self.find(owner_key(owner.as_bytes()), |balance: &Balance| {
            if balance.owner == *owner.as_bytes() {
                change = balance.change.get();
            }
        })?;
        Ok(change)
    }

    /// Visits every record with this key, and now and then one with another.
    #[inline]
    pub fn find<'a, R: Indexed>(&'a self, key: u64, visit: impl FnMut(&'a R)) -> Result<()> {
        self.bucket::<R>(key)?.map_or(Ok(()), |bucket| self.find_in(bucket, key, visit))
    }

    /// `None` if the table has no such records.
    #[inline]
    fn bucket<R: Indexed>(&self, key: u64) -> Result<Option<&Bucket>> {
        let buckets = self.count::<Bucket>(R::INDEX);
        (buckets > 0).then(|| self.item(R::INDEX, Bucket::number(key, buckets))).transpose()
    }

    #[inline]
    fn find_in<'a, R: Indexed>(
        &'a self,
        bucket: &Bucket,
        key: u64,
        mut visit: impl FnMut(&'a R),
    ) -> Result<()> {
        let first = bucket.first.get() as usize;
        if usize::from(bucket.count) > 2 * Bucket::TAGS {
            return self.search(key, first, &mut visit);
        }
        if bucket.is_crowded() {
            let untagged =
                first.saturating_add(Bucket::TAGS)..first.saturating_add(bucket.count.into());
            self.items(R::SECTION, untagged)?.iter().for_each(&mut visit);
        }
        let mut matches = bucket.matches(key);
        while matches != 0 {
            visit(
                self.item(R::SECTION, first.saturating_add(matches.trailing_zeros() as usize / 8))?,
            );
            matches &= matches - 1;
        }
        Ok(())
    }

    /// For an overfull bucket, which anyone who chooses txids or scripts can make as large as they like.
    #[cold]
    fn search<'a, R: Record>(
        &'a self,
        key: u64,
        first: usize,
        visit: &mut dyn FnMut(&'a R),
    ) -> Result<()> {
        let count = self.count::<R>(R::SECTION);
        let mut reach = 2 * Bucket::TAGS;
        while reach < count.saturating_sub(first)
            && self.item::<R>(R::SECTION, first + reach)?.key() < key
        {
            reach *= 2;
        }
        let within = first..count.min(first.saturating_add(reach));
        for at in self.partition_point(within, |record: &R| record.key() < key)?..count {
            let record: &R = self.item(R::SECTION, at)?;
            if record.key() != key {
                break;
            }
            visit(record);
        }
        Ok(())
    }

    /// The first position in `within` whose record is not `before`.
    fn partition_point<R: Record>(
        &self,
        mut within: Range<usize>,
        before: impl Fn(&R) -> bool,
    ) -> Result<usize> {
        while !within.is_empty() {
            let middle = within.start.midpoint(within.end);
            if before(self.item(R::SECTION, middle)?) {
                within.start = middle + 1;
            } else {
                within.end = middle;
            }
        }
        Ok(within.start)
    }

    pub fn header_heights(&self) -> Range<u64> {
        let end = u64::from(self.span().height()) + 1;
        end - self.count::<[u8; Header::SIZE]>(Section::Headers) as u64..end
    }

    /// Where in the body this table's headers at any of these heights lie.
    fn header_bytes(&self, heights: &Range<u64>) -> Range<usize> {
        let (own, start) = (self.header_heights(), self.section(Section::Headers).start);
        let place = |height: u64| (height.clamp(own.start, own.end) - own.start) as usize;
        start + place(heights.start) * Header::SIZE..start + place(heights.end) * Header::SIZE
    }

    /// The headers at these heights, which must be among [`Table::header_heights`].
    pub fn headers(&self, heights: Range<u64>) -> Result<impl Iterator<Item = Header>> {
        let first = self.header_heights().start;
        let positions = (heights.start - first) as usize..(heights.end - first) as usize;
        let headers: &[[u8; Header::SIZE]] = self.items(Section::Headers, positions)?;
        Ok(headers.iter().map(|bytes| {
            bitcoin::consensus::deserialize(bytes).expect("any 80 bytes are a header")
        }))
    }

    /// Checks every page.
    pub fn scrub(&self) -> Result<()> {
        self.pages.read(0..self.pages.body_bytes()).map(drop)
    }

    /// A whole section. Nothing in it counts until its page has been checked.
    fn unchecked<T: FromBytes + zerocopy::Immutable>(&self, section: Section) -> &[T] {
        let bytes = &self.pages.raw()[self.section(section)];
        <[T]>::ref_from_prefix_with_elems(bytes, self.count::<T>(section))
            .map_or(&[], |(all, _)| all)
    }

    /// Where an item of [`Table::unchecked`] lies in the body.
    #[inline]
    fn place_of<T>(&self, item: &T) -> Range<usize> {
        let start = std::ptr::from_ref(item).addr() - self.pages.raw().as_ptr().addr();
        start..start + size_of::<T>()
    }

    #[inline]
    fn section(&self, section: Section) -> Range<usize> {
        let (start, length) = self.contents.sections[section as usize];
        start as usize..(start + length) as usize
    }

    #[inline]
    fn count<T>(&self, section: Section) -> usize {
        self.section(section).len() / size_of::<T>()
    }

    #[inline]
    fn items<T: FromBytes + zerocopy::Immutable>(
        &self,
        section: Section,
        positions: Range<usize>,
    ) -> Result<&[T]> {
        let outside = || self.pages.report("it points outside a section");
        if positions.start > positions.end || positions.end > self.count::<T>(section) {
            return Err(outside());
        }
        let offset = |position| self.section(section).start + position * size_of::<T>();
        let bytes = self.pages.read(offset(positions.start)..offset(positions.end))?;
        <[T]>::ref_from_bytes_with_elems(bytes, positions.len()).map_err(|_| outside())
    }

    #[inline]
    fn item<T: FromBytes + zerocopy::Immutable>(
        &self,
        section: Section,
        position: usize,
    ) -> Result<&T> {
        Ok(&self.items(section, position..position.wrapping_add(1))?[0])
    }
}
