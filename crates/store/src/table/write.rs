//! Writing a table, in a fixed amount of memory however large it is.

use std::hint::black_box;
use std::ops::Range;

use bytes::Bytes;
use kestrel_chain::Header;
use zerocopy::IntoBytes;

use super::record::{Balance, Bucket, Indexed, SECTIONS, Section};
use super::{
    BATCH, Check, Contents, Footer, Merge, Pages, Posting, Record, Row, Span, SumKind, Table,
};
use crate::disk::{Appender, Disk};
use crate::error::{During, Result};
use crate::limits::{HUGE_PAGE_BYTES, PIECE_BYTES};

/// Consecutive runs of blocks, oldest first.
pub enum Source<'a> {
    Blocks(Vec<(&'a Header, &'a [Row])>),
    Tables(Vec<&'a Table>),
}

/// Writes the file `name`, and returns it still open and not yet synced.
pub fn write_file(
    disk: &dyn Disk,
    name: &str,
    kind: SumKind,
    span: &Span,
    source: &Source,
) -> Result<Box<dyn Appender>> {
    let file = disk.create(name).during("create", name)?;
    let sink = FileSink { disk, name, file, kind, sums: Vec::new() };
    let mut writer = Writer::new(Some(sink));
    if kind == SumKind::Secure {
        writer.write_bytes = HUGE_PAGE_BYTES;
    }
    let contents = writer.write_body(span, source)?;
    let (body_bytes, mut sink) = (writer.position(), writer.sink.take().expect("set above"));
    sink.write(&writer.pending)?;
    let contents = postcard::to_stdvec(&contents).expect("plain data always encodes");
    let footer = Footer::encode(kind, body_bytes as u64, &sink.sums, contents);
    sink.sums.extend(footer);
    sink.file.append(&sink.sums).during("write", name)?;
    Ok(sink.file)
}

/// Fails only if a source table is damaged.
pub fn build_in_memory(span: &Span, source: &Source) -> Result<Table> {
    let mut writer = Writer::new(None);
    let contents = writer.write_body(span, source)?;
    Ok(Table { contents, pages: Pages::in_memory(writer.pending.into_boxed_slice().into()) })
}

struct FileSink<'a> {
    disk: &'a dyn Disk,
    name: &'a str,
    file: Box<dyn Appender>,
    kind: SumKind,
    sums: Vec<u8>,
}

impl FileSink<'_> {
    /// Takes whole pages, except at the body's end.
    fn write(&mut self, pages: &[u8]) -> Result<()> {
        self.sums.extend(self.kind.of_pages(pages).flatten());
        self.file.append(pages).during("write", self.name)
    }
}

struct Writer<'a> {
    /// Without one, the whole body stays in `pending`.
    sink: Option<FileSink<'a>>,
    flushed_bytes: usize,
    pending: Vec<u8>,
    /// The file grows by exactly this much at a time.
    write_bytes: usize,
    sections: [Range<usize>; SECTIONS],
}

impl<'a> Writer<'a> {
    fn new(sink: Option<FileSink<'a>>) -> Self {
        Writer {
            sink,
            flushed_bytes: 0,
            pending: Vec::new(),
            write_bytes: PIECE_BYTES,
            sections: Default::default(),
        }
    }

    fn write_body(&mut self, span: &Span, source: &Source) -> Result<Contents> {
        let row_keys = self.write_records::<Row>(source)?;
        let balance_keys = self.write_records::<Balance>(source)?;
        self.write_records::<Posting>(source)?;
        self.write_section(Section::Headers, |writer| writer.write_headers(source))?;
        // Aligned, so that no bucket straddles two cache lines.
        let padding = self.position().next_multiple_of(size_of::<Bucket>()) - self.position();
        self.write(&[0; size_of::<Bucket>()][..padding])?;
        if let Source::Blocks(_) = source {
            self.write_index::<Row>(row_keys.into_iter())?;
            self.write_index::<Balance>(balance_keys.into_iter())?;
        } else {
            let written = self.read_back()?;
            self.write_index::<Row>(written.keys::<Row>(&self.sections))?;
            self.write_index::<Balance>(written.keys::<Balance>(&self.sections))?;
        }
        let sections = self.sections.clone().map(|range| (range.start as u64, range.len() as u64));
        Ok(Contents { span: span.clone(), sections })
    }

    /// Returns the records' keys if the source is blocks. Tables can be too large to keep them.
    fn write_records<R: Record>(&mut self, source: &Source) -> Result<Vec<u64>> {
        let mut keys = Vec::new();
        self.write_section(R::SECTION, |writer| match source {
            Source::Blocks(blocks) => sum_in_order(blocks, |key, total: &R| {
                keys.push(key);
                writer.write(total.as_bytes())
            }),
            Source::Tables(tables) => {
                let mut merge = Merge::<R>::new(tables, None)?;
                while let Some((total, _)) = merge.next()? {
                    writer.write(total.as_bytes())?;
                }
                Ok(())
            }
        })?;
        Ok(keys)
    }

    fn write_headers(&mut self, source: &Source) -> Result<()> {
        match source {
            Source::Blocks(blocks) => blocks
                .iter()
                .try_for_each(|(header, _)| self.write(&bitcoin::consensus::serialize(header))),
            Source::Tables(tables) => tables.iter().try_for_each(|table| {
                let headers = table.pages.read(table.section(Section::Headers), Check::Always)?;
                headers.chunks(PIECE_BYTES).try_for_each(|piece| self.write(piece))
            }),
        }
    }

    /// The number of buckets depends on how many records survived the merge, so indexes are made
    /// afterwards, from the keys of the records as written.
    fn write_index<R: Indexed>(&mut self, keys: impl ExactSizeIterator<Item = u64>) -> Result<()> {
        let buckets = Bucket::count_for(keys.len());
        let mut keys = keys.peekable();
        let mut position = 0u32;
        self.write_section(R::INDEX, |writer| {
            (0..buckets).try_for_each(|number| {
                let mut bucket = Bucket { first: position.into(), ..Bucket::default() };
                while let Some(key) = keys.next_if(|&key| Bucket::number(key, buckets) == number) {
                    if let Some(tag) = bucket.tags.get_mut(usize::from(bucket.count)) {
                        *tag = Bucket::tag(key);
                    }
                    bucket.count = bucket.count.saturating_add(1);
                    position += 1;
                }
                writer.write(bucket.as_bytes())
            })
        })
    }

    fn read_back(&mut self) -> Result<Written> {
        let flushed = match &self.sink {
            Some(sink) if self.flushed_bytes > 0 => {
                let flushed = sink.disk.map(sink.name).during("read back", sink.name)?;
                let whole = flushed.len() == self.flushed_bytes;
                if !whole || !sink.kind.of_pages(&flushed).flatten().eq(sink.sums.iter().copied()) {
                    return Err(std::io::Error::other("it does not hold what was written"))
                        .during("read back", sink.name);
                }
                flushed
            }
            _ => Bytes::new(),
        };
        Ok(Written { flushed, pending: self.pending.clone() })
    }

    fn write_section(
        &mut self,
        section: Section,
        body: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let start = self.position();
        body(self)?;
        self.sections[section as usize] = start..self.position();
        Ok(())
    }

    fn position(&self) -> usize {
        self.flushed_bytes + self.pending.len()
    }

    #[inline]
    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        if self.pending.len() + bytes.len() >= self.write_bytes && self.sink.is_some() {
            return self.write_out(bytes);
        }
        self.pending.extend_from_slice(bytes);
        Ok(())
    }

    #[cold]
    fn write_out(&mut self, bytes: &[u8]) -> Result<()> {
        let (head, tail) = bytes.split_at(self.write_bytes - self.pending.len());
        self.pending.extend_from_slice(head);
        self.sink.as_mut().map_or(Ok(()), |sink| sink.write(&self.pending))?;
        self.flushed_bytes += self.write_bytes;
        self.pending.clear();
        self.write(tail)
    }
}

/// A body so far, in two parts.
struct Written {
    flushed: Bytes,
    pending: Vec<u8>,
}

impl Written {
    fn keys<R: Record>(
        &self,
        sections: &[Range<usize>],
    ) -> impl ExactSizeIterator<Item = u64> + use<'_, R> {
        sections[R::SECTION as usize].clone().step_by(size_of::<R>()).map(|start| {
            let flushed = self.flushed.get(start..).unwrap_or_default();
            if let Ok((record, _)) = R::read_from_prefix(flushed) {
                return record.key();
            }
            let mut record = R::new_zeroed();
            let (head, tail) = record.as_mut_bytes().split_at_mut(flushed.len());
            head.copy_from_slice(flushed);
            tail.copy_from_slice(
                &self.pending[start.saturating_sub(self.flushed.len())..][..tail.len()],
            );
            record.key()
        })
    }
}

/// Visits, in order, the total of each fact that does not cancel.
fn sum_in_order<R: Record>(
    blocks: &[(&Header, &[Row])],
    mut visit: impl FnMut(u64, &R) -> Result<()>,
) -> Result<()> {
    // Only keys and references are sorted, which is quick and takes a fraction of the memory.
    let mut order = Vec::with_capacity(blocks.iter().map(|(_, rows)| rows.len()).sum());
    for (_, rows) in blocks {
        order.extend(rows.iter().map(|row| (R::key_of(row), row)));
    }
    let order = sorted_by_even_key(order, |&(key, _)| key);
    let record = |&(_, row): &(u64, &Row)| R::of(row);
    let (mut tied, mut done, mut fetched) = (Vec::new(), 0, 0);
    for run in order.chunk_by(|a, b| a.0 == b.0) {
        if done >= fetched {
            // The changes lie all over memory. Reading a batch at once overlaps the cache misses.
            fetched = order.len().min(done + BATCH);
            black_box(order[done..fetched].iter().fold(0, |sum, (_, row)| sum ^ row.touch()));
        }
        done += run.len();
        if let [only] = run {
            visit(only.0, &record(only))?;
            continue;
        }
        tied.clear();
        tied.extend(run.iter().map(record));
        tied.sort_unstable_by(|a, b| a.fact().cmp(b.fact()));
        for same in tied.chunk_by(|a, b| a.fact() == b.fact()) {
            let mut total = same[0];
            same[1..].iter().for_each(|other| total.add_weight(other));
            if !total.is_void() {
                visit(run[0].0, &total)?;
            }
        }
    }
    Ok(())
}

/// Keys are hashes, so dealing by their top bits leaves about one item in each pile. Piles that are
/// larger, by chance or by design, are sorted as usual.
fn sorted_by_even_key<T: Copy>(items: Vec<T>, key: impl Fn(&T) -> u64) -> Vec<T> {
    let pile = |item: &T| Bucket::number(key(item), items.len());
    let mut starts = vec![0u32; items.len()];
    items.iter().for_each(|item| starts[pile(item)] += 1);
    starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    let mut sorted = items.clone();
    for item in &items {
        let next = &mut starts[pile(item)];
        sorted[*next as usize] = *item;
        *next += 1;
    }
    // Each start has moved on to its pile's end.
    starts.iter().fold(0, |start, &end| {
        match &mut sorted[start..end as usize] {
            [] | [_] => {}
            pile => pile.sort_unstable_by_key(&key),
        }
        end as usize
    });
    sorted
}
