//! All that a provider stores of one range, as one immutable string of bytes.
//!
//! A piece is a row of records, each with its length and a checksum: the pages of its trie, its
//! objects, and a footer. The last eight bytes are the footer's offset. So it is written in one pass,
//! and each read checks only what it touches.

use std::cell::Cell;
use std::collections::VecDeque;
use std::fmt;
use std::io::{self, Write};
use std::sync::Arc;

use bitcoin::hashes::Hash as _;
use bytes::Bytes;
use itertools::Itertools;
use kestrel_chain::{BlockHash, BlockId};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::bits::BitWriter;
use crate::fingerprint::HASH_BITS;
use crate::name::{Kind, hash};
use crate::trie::{Cut, Digest, Entry, LEAF_ENTRIES, Place, Subtrie, Trie};
use crate::{BlockTable, Hash, Hit, Link, Node, Range, Request, Sketch, Step, Table};

/// It goes into every checksum, so a piece of another format counts as damaged.
const FORMAT: u64 = 1;
/// A record's length and checksum.
const RECORD_HEAD_BYTES: usize = 12;
/// A subtrie is cut into pages once it takes about so many bytes. An opening hashes each page that
/// it reads, and each page adds about 35 bytes to the piece.
const PAGE_BYTES: usize = 1_000;
const ENTRY_BYTES: usize = 4;
const CLOSED_BYTES: usize = 21;

/// A piece's contents follow from this alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PieceId {
    pub range: Range,
    /// The range's last block.
    pub last: BlockHash,
}

/// The piece's bytes are not what was written. It should be removed, and is then made again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the index of blocks {} to {} is damaged", .0.range.first(), .0.range.last())]
pub struct Damaged(pub PieceId);

#[derive(Debug, thiserror::Error)]
pub enum MergeError {
    #[error(transparent)]
    Damaged(#[from] Damaged),
    #[error(transparent)]
    Write(#[from] io::Error),
}

#[derive(Serialize, Deserialize)]
struct Footer {
    /// The block before the range's first.
    parent: BlockHash,
    /// Of the range's link.
    hash: Hash,
    /// The offset of the trie's first page.
    top: u64,
    /// By hash, each with its offset.
    objects: Vec<(Hash, Kind, u64)>,
}

/// A range's table and sketch, and every node from its own down. A piece of 30 blocks also has
/// their tables. Clones are cheap.
#[derive(Clone)]
pub struct Piece(Arc<Inner>);

struct Inner {
    id: PieceId,
    bytes: Bytes,
    footer: Footer,
    /// None for one block.
    node: Option<Node>,
}

impl fmt::Debug for Piece {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.id().fmt(f)
    }
}

impl PieceId {
    pub fn last_block(self) -> BlockId {
        BlockId { height: self.range.last(), hash: self.last }
    }

    fn trie(self) -> Trie {
        Trie { range: self.range, last: self.last }
    }

    /// It binds a record to its piece and its offset.
    fn checksum(self, offset: u64, record: &[u8]) -> [u8; 8] {
        let block = u64::from_le_bytes(self.last.as_byte_array().as_chunks().0[0]);
        let seed = block ^ offset ^ (self.range.level() as u64) << 48 ^ FORMAT << 56;
        XxHash3_64::oneshot_with_seed(seed, record).to_le_bytes()
    }

    /// Where the contents of the record at `offset` are.
    fn record(self, bytes: &[u8], offset: u64) -> Result<std::ops::Range<usize>, Damaged> {
        let checked = || {
            let at = usize::try_from(offset).ok()?;
            let (length, rest) = bytes.get(at..)?.split_first_chunk()?;
            let (checksum, rest) = rest.split_first_chunk()?;
            let record = rest.get(..u32::from_le_bytes(*length) as usize)?;
            let start = at + RECORD_HEAD_BYTES;
            (*checksum == self.checksum(offset, record)).then_some(start..start + record.len())
        };
        checked().ok_or(Damaged(self))
    }
}

impl Piece {
    /// The piece of one block, whose header names `parent`.
    pub fn of_table(table: &BlockTable, parent: BlockHash) -> Self {
        let Link { range, last, hash } = table.link();
        let (id, mut bytes) = (PieceId { range, last }, Vec::new());
        let mut writer = Writer::new(id, &mut bytes);
        let written = writer.object(hash, Kind::BlockTable, table.bytes());
        written.and_then(|()| writer.finish(parent, hash, 0)).expect("a vector takes any bytes");
        Self::open(id, bytes.into()).expect("it was just written")
    }

    /// Takes up what [`Piece::merge`] wrote, or [`Piece::bytes`] gave. It reads only the footer and a node.
    pub fn open(id: PieceId, bytes: Bytes) -> Result<Self, Damaged> {
        let offset = u64::from_le_bytes(*bytes.last_chunk().ok_or(Damaged(id))?);
        let footer =
            postcard::from_bytes(&bytes[id.record(&bytes, offset)?]).map_err(|_| Damaged(id))?;
        let mut inner = Inner { id, bytes, footer, node: None };
        if !id.range.is_block() {
            let link = Link { range: id.range, last: id.last, hash: inner.footer.hash };
            let node = inner.object(link.hash)?.and_then(|bytes| Node::decode(link, &bytes));
            inner.node = Some(node.ok_or(Damaged(id))?);
        }
        Ok(Self(Arc::new(inner)))
    }

    /// Writes the piece of the range whose children these are, as [`crate::Work::Merge`] gives them.
    ///
    /// It streams, checks every byte that it reads, and needs a few MB whatever the size. It makes small
    /// writes, so `out` should be buffered. To stop it early, make `out` fail.
    pub fn merge(children: &[Self], out: &mut impl Write) -> Result<PieceId, MergeError> {
        let id = Self::merged_id(children);
        let (trie, damage) = (id.trie(), Cell::new(None));
        let entries =
            children.iter().map(|child| child.all_hits(&damage).map(move |hit| trie.entry(hit)));
        let mut writer = Writer::new(id, out);
        let (table, top) = writer.table(entries.kmerge_by(|a, b| a.key < b.key))?;
        damage.get().map_or(Ok(()), Err)?;
        for child in children {
            for &(hash, kind, offset) in &child.0.footer.objects {
                if kind == Kind::Node || child.id().range.is_block() {
                    writer.object(hash, kind, &child.0.record(offset)?)?;
                }
            }
        }
        let (link, node) =
            Node { table, children: children.iter().map(Self::link).collect() }.encode();
        writer.object(link.hash, Kind::Node, &node)?;
        writer.finish(children[0].parent(), link.hash, top)?;
        Ok(id)
    }

    /// The id of the piece that these merge into. It panics unless they are all the children of a range.
    pub fn merged_id(children: &[Self]) -> PieceId {
        let last = children.last().expect("a merge has children").id();
        let range = Range::around(last.range.first(), last.range.level() + 1)
            .expect("it is not of the top level");
        assert!(
            range.children().eq(children.iter().map(|it| it.id().range)),
            "{children:?} are no range"
        );
        assert!(
            children.is_sorted_by(|a, b| a.id().last == b.parent()),
            "{children:?} are no chain"
        );
        PieceId { range, last: last.last }
    }

    pub fn id(&self) -> PieceId {
        self.0.id
    }

    /// The block before its first.
    pub fn parent(&self) -> BlockHash {
        self.0.footer.parent
    }

    pub fn link(&self) -> Link {
        Link { range: self.id().range, last: self.id().last, hash: self.0.footer.hash }
    }

    /// What [`Piece::open`] takes.
    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// Reads every record.
    pub fn check(&self) -> Result<(), Damaged> {
        let mut offset = 0;
        while offset + size_of::<u64>() < self.0.bytes.len() {
            offset = self.id().record(&self.0.bytes, offset as u64)?.end;
        }
        Ok(())
    }

    pub(crate) fn node(&self) -> Option<&Node> {
        self.0.node.as_ref()
    }

    /// The node, sketch or block's table with this hash.
    pub(crate) fn object(&self, hash: Hash) -> Result<Option<Bytes>, Damaged> {
        self.0.object(hash)
    }

    pub(crate) fn block_table(&self, link: Link) -> Result<BlockTable, Damaged> {
        let table = self.object(link.hash)?.and_then(|bytes| BlockTable::decode(link, &bytes));
        table.ok_or(Damaged(self.id()))
    }

    /// None if the request is malformed, or is for another table.
    pub(crate) fn opening(&self, request: &Request) -> Result<Option<Bytes>, Damaged> {
        let is_own = self.node().is_some_and(|node| node.table == request.table);
        let Some(mut cut) = request.cut().filter(|_| is_own) else { return Ok(None) };
        let top = self.id().trie().top();
        self.spell(top, &self.page(top, self.0.footer.top)?, &mut cut).map(Some)
    }

    /// None if its trie has no such step.
    pub(crate) fn step(&self, mut step: Step) -> Result<Option<Bytes>, Damaged> {
        if !step.is_sound() {
            return Ok(None);
        }
        let mut place = step.trie.top();
        let mut subtrie = self.page(place, self.0.footer.top)?;
        while place != step.place {
            subtrie = match (subtrie, place.halves()) {
                (Subtrie::Closed { offset, .. }, _) => self.page(place, offset)?,
                (Subtrie::Fork(both), Some(halves)) => {
                    let (side, [low, high]) =
                        (usize::from(step.place.first >= halves[1].first), *both);
                    place = halves[side];
                    if side == 0 { low } else { high }
                }
                _ => return Ok(None),
            };
        }
        let is_own = step.trie.digest(place, &subtrie) == step.digest;
        is_own.then(|| self.spell(place, &subtrie, &mut step)).transpose()
    }

    fn spell(&self, place: Place, subtrie: &Subtrie, cut: &mut impl Cut) -> Result<Bytes, Damaged> {
        let mut out = BitWriter::default();
        self.id().trie().write(
            place,
            subtrie,
            cut,
            &|place, offset| self.page(place, offset),
            &mut out,
        )?;
        Ok(out.finish().into())
    }

    fn page(&self, place: Place, offset: u64) -> Result<Subtrie, Damaged> {
        let Inner { id, bytes, .. } = &*self.0;
        id.trie().read_page(place, &bytes[id.record(bytes, offset)?]).ok_or(Damaged(*id))
    }

    /// Every entry, in the order of their keys. At any damage it notes that, and ends.
    fn all_hits<'a>(&'a self, damage: &'a Cell<Option<Damaged>>) -> impl Iterator<Item = Hit> + 'a {
        let trie = self.id().trie();
        let top = match self.node() {
            Some(node) => {
                Ok(Subtrie::Closed { digest: node.table.trie, offset: self.0.footer.top })
            }
            None => self.block_table(self.link()).map(|table| {
                Subtrie::Leaf(
                    table.entries().iter().map(|&(it, count)| Entry { key: it.0, count }).collect(),
                )
            }),
        };
        let mut stack = vec![(trie.top(), top)];
        let leaves = std::iter::from_fn(move || {
            loop {
                match stack.pop()? {
                    (_, Ok(Subtrie::Leaf(entries))) => return Some(entries),
                    (place, Ok(Subtrie::Closed { offset, .. })) => {
                        stack.push((place, self.page(place, offset)))
                    }
                    (place, Ok(Subtrie::Fork(both))) => {
                        stack.extend(place.halves()?.into_iter().zip(both.map(Ok)).rev());
                    }
                    (_, Err(damaged)) => {
                        damage.set(Some(damaged));
                        return None;
                    }
                }
            }
        });
        leaves.flatten().map(move |entry| trie.hit(entry))
    }
}

impl Inner {
    fn record(&self, offset: u64) -> Result<Bytes, Damaged> {
        // A slice of a mapped file would keep it open, and could change under its reader.
        Ok(Bytes::copy_from_slice(&self.bytes[self.id.record(&self.bytes, offset)?]))
    }

    fn object(&self, hash: Hash) -> Result<Option<Bytes>, Damaged> {
        let objects = &self.footer.objects;
        let found = objects.binary_search_by_key(&hash, |it| it.0).ok();
        found.map(|index| self.record(objects[index].2)).transpose()
    }
}

struct Writer<'a, W> {
    id: PieceId,
    out: &'a mut W,
    written: u64,
    objects: Vec<(Hash, Kind, u64)>,
}

/// A subtrie that has not been written yet.
struct Built {
    subtrie: Subtrie,
    digest: Digest,
    bytes: usize,
}

impl<'a, W: Write> Writer<'a, W> {
    fn new(id: PieceId, out: &'a mut W) -> Self {
        Self { id, out, written: 0, objects: Vec::new() }
    }

    /// Gives its offset.
    fn record(&mut self, record: &[u8]) -> io::Result<u64> {
        let offset = self.written;
        self.out.write_all(&(record.len() as u32).to_le_bytes())?;
        self.out.write_all(&self.id.checksum(offset, record))?;
        self.out.write_all(record)?;
        self.written += (RECORD_HEAD_BYTES + record.len()) as u64;
        Ok(offset)
    }

    fn object(&mut self, hash: Hash, kind: Kind, bytes: &[u8]) -> io::Result<()> {
        let offset = self.record(bytes)?;
        self.objects.push((hash, kind, offset));
        Ok(())
    }

    fn page(&mut self, place: Place, subtrie: &Subtrie) -> io::Result<u64> {
        let mut out = BitWriter::default();
        Trie::write_page(place, subtrie, &mut out);
        self.record(&out.finish())
    }

    /// Writes the trie and the sketch of these rising entries. It also gives the first page's offset.
    fn table(&mut self, entries: impl Iterator<Item = Entry>) -> io::Result<(Table, u64)> {
        let (PieceId { range, last }, trie, mut cells) = (self.id, self.id.trie(), Vec::new());
        let width = range.cell_bits();
        let mut entries = entries.fuse().inspect(|entry| {
            let fingerprint = trie.hit(*entry).fingerprint;
            let width = width.filter(|_| !fingerprint.is_spend());
            let cell = width.map(|width| (fingerprint.0 >> (HASH_BITS - width)) as u32);
            cells.extend(cell.filter(|cell| cells.last() != Some(cell)));
        });
        let built = self.subtrie(trie.top(), &mut VecDeque::new(), &mut entries)?;
        let (top, mut whole) = (self.page(trie.top(), &built.subtrie)?, Hash::default());
        if let Some(width) = width {
            let sketch = Sketch::encode(width, &cells);
            whole = hash(Kind::Sketch, range, last, &sketch);
            self.object(whole, Kind::Sketch, &sketch)?;
        }
        Ok((Table { range, last, trie: built.digest, whole }, top))
    }

    /// Takes the entries at `place` from those that are `ahead`, and then from the `rest`.
    fn subtrie(
        &mut self,
        place: Place,
        ahead: &mut VecDeque<Entry>,
        rest: &mut impl Iterator<Item = Entry>,
    ) -> io::Result<Built> {
        ahead.extend(rest.by_ref().take(LEAF_ENTRIES + 1 - ahead.len()));
        let (trie, count) = (self.id.trie(), ahead.partition_point(|it| it.key < place.keys().end));
        let Some(places) = place.halves().filter(|_| count > LEAF_ENTRIES) else {
            let subtrie = Subtrie::Leaf(ahead.drain(..count).collect());
            return Ok(Built {
                digest: trie.digest(place, &subtrie),
                subtrie,
                bytes: 1 + count * ENTRY_BYTES,
            });
        };
        let mut halves =
            [self.subtrie(places[0], ahead, rest)?, self.subtrie(places[1], ahead, rest)?];
        if halves[0].bytes + halves[1].bytes > PAGE_BYTES {
            for (half, place) in halves.iter_mut().zip(places) {
                if let Subtrie::Fork(_) = half.subtrie {
                    let offset = self.page(place, &half.subtrie)?;
                    (half.subtrie, half.bytes) =
                        (Subtrie::Closed { digest: half.digest, offset }, CLOSED_BYTES);
                }
            }
        }
        let [low, high] = halves;
        Ok(Built {
            digest: trie.fork_digest(place, [low.digest, high.digest]),
            bytes: low.bytes + high.bytes,
            subtrie: Subtrie::Fork(Box::new([low.subtrie, high.subtrie])),
        })
    }

    fn finish(mut self, parent: BlockHash, hash: Hash, top: u64) -> io::Result<()> {
        self.objects.sort_unstable_by_key(|it| it.0);
        let footer = Footer { parent, hash, top, objects: std::mem::take(&mut self.objects) };
        let offset =
            self.record(&postcard::to_stdvec(&footer).expect("plain data always encodes"))?;
        self.out.write_all(&offset.to_le_bytes())
    }
}
