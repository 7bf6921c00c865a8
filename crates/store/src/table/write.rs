//! Writing a table, in a fixed amount of memory however large it is.

use std::ops::Range;

use bytes::Bytes;
use kestrel_chain::{Header, OutPoint};
use kestrel_ledger::{Delta, Entry};
use zerocopy::IntoBytes;

use super::record::{Balance, Bucket, Indexed, SECTIONS, Section};
use super::{Check, Contents, Footer, Merge, Pages, Posting, Record, Row, Span, SumKind, Table};
use crate::disk::{Appender, Disk};
use crate::error::{During, Result};
use crate::limits::{PAGE_BYTES, PIECE_BYTES};

/// Consecutive runs of blocks, oldest first.
pub enum Source<'a> {
    Blocks(Vec<(&'a Header, &'a Delta)>),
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
    sections: [Range<usize>; SECTIONS],
}

impl<'a> Writer<'a> {
    fn new(sink: Option<FileSink<'a>>) -> Self {
        Writer { sink, flushed_bytes: 0, pending: Vec::new(), sections: Default::default() }
    }

    fn write_body(&mut self, span: &Span, source: &Source) -> Result<Contents> {
        self.write_records(source, Row::new)?;
        self.write_records(source, Balance::new)?;
        self.write_records(source, Posting::new)?;
        self.write_section(Section::Headers, |writer| writer.write_headers(source))?;
        // Aligned, so that no bucket straddles two cache lines.
        let padding = self.position().next_multiple_of(size_of::<Bucket>()) - self.position();
        self.write(&[0; size_of::<Bucket>()][..padding])?;
        let written = self.read_back()?;
        self.write_index::<Row>(&written)?;
        self.write_index::<Balance>(&written)?;
        let sections = self.sections.clone().map(|range| (range.start as u64, range.len() as u64));
        Ok(Contents { span: span.clone(), sections })
    }

    fn write_records<R: Record>(
        &mut self,
        source: &Source,
        record: impl Fn(&OutPoint, &Entry, i8) -> R,
    ) -> Result<()> {
        self.write_section(R::SECTION, |writer| match source {
            Source::Blocks(blocks) => {
                let changes =
                    blocks.iter().map(|(_, delta)| delta.spent.len() + delta.created.len());
                let mut records = Vec::with_capacity(changes.sum());
                for (_, delta) in blocks {
                    records.extend(
                        delta.spent.iter().map(|(outpoint, entry)| record(outpoint, entry, -1)),
                    );
                    records.extend(
                        delta.created.iter().map(|(outpoint, entry)| record(outpoint, entry, 1)),
                    );
                }
                sum_in_order(&records, |total| writer.write(total.as_bytes()))
            }
            Source::Tables(tables) => {
                let mut merge = Merge::<R>::new(tables, None)?;
                while let Some((total, _)) = merge.next()? {
                    writer.write(total.as_bytes())?;
                }
                Ok(())
            }
        })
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
    /// afterwards, from the records as written.
    fn write_index<R: Indexed>(&mut self, written: &Written) -> Result<()> {
        let records = self.sections[R::SECTION as usize].clone();
        let count = records.len() / size_of::<R>();
        let buckets = Bucket::count_for(count);
        let mut keys = written.keys::<R>(records).peekable();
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
        self.pending.extend_from_slice(bytes);
        if self.pending.len() >= PIECE_BYTES
            && let Some(sink) = &mut self.sink
        {
            let whole = self.pending.len() / PAGE_BYTES * PAGE_BYTES;
            sink.write(&self.pending[..whole])?;
            self.pending.drain(..whole);
            self.flushed_bytes += whole;
        }
        Ok(())
    }
}

/// A body so far, in two parts.
struct Written {
    flushed: Bytes,
    pending: Vec<u8>,
}

impl Written {
    fn keys<R: Record>(&self, section: Range<usize>) -> impl Iterator<Item = u64> {
        section.step_by(size_of::<R>()).map(|start| {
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

/// Sorts the records, and visits the total of each fact that does not cancel.
fn sum_in_order<R: Record>(records: &[R], mut visit: impl FnMut(&R) -> Result<()>) -> Result<()> {
    // Plain integers sort fastest: the top half of each key, and the record's position.
    let mut order: Vec<u64> =
        records.iter().zip(0..).map(|(record, at)| record.key() >> 32 << 32 | at).collect();
    order.sort_unstable();
    let record = |packed: &u64| &records[*packed as u32 as usize];
    for run in order.chunk_by_mut(|a, b| a >> 32 == b >> 32) {
        run.sort_unstable_by(|a, b| record(a).order(record(b)));
        for same in run.chunk_by(|a, b| record(a).fact() == record(b).fact()) {
            let mut total = *record(&same[0]);
            same[1..].iter().for_each(|other| total.add_weight(record(other)));
            if !total.is_void() {
                visit(&total)?;
            }
        }
    }
    Ok(())
}
