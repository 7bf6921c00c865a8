//! Writing a table, in a fixed amount of memory however large it is.

use std::ops::Range;

use bitcoin::consensus::serialize;
use bytes::Bytes;
use kestrel_chain::Header;
use zerocopy::IntoBytes;

use super::record::{Balance, Bucket, Indexed, SECTIONS, Section};
use super::sort::{Keyed, add_totals, for_each_key};
use super::{Contents, Footer, Merge, Pages, Posting, Record, Replayed, Row, Span, SumKind, Table};
use crate::disk::{Appender, Disk, discard, publish};
use crate::error::{During, Result};
use crate::limits::{HUGE_PAGE_BYTES, PIECE_BYTES};

/// What a table is made from. Each list is of consecutive runs of blocks, oldest first.
pub enum Source<'a> {
    Blocks(Vec<(&'a Header, &'a Replayed, &'a [Row])>),
    Tables(Vec<&'a Table>),
    /// The records of `more` less those of `less`, with the headers of `more` at these heights.
    Difference {
        more: Vec<&'a Table>,
        less: Vec<&'a Table>,
        heights: Range<u64>,
    },
}

/// A table that is to become a file.
pub struct Draft<'a> {
    pub kind: SumKind,
    pub span: Span,
    pub source: Source<'a>,
    /// Follows the table of contents in a release's footer, and so is covered by the file's hash.
    pub annex: Vec<u8>,
}

impl<'a> Draft<'a> {
    pub fn new(kind: SumKind, span: Span, source: Source<'a>) -> Self {
        Draft { kind, span, source, annex: Vec::new() }
    }

    /// Writes the file `name`, and returns it still open and not yet synced.
    pub fn write(&self, disk: &dyn Disk, name: &str) -> Result<Box<dyn Appender>> {
        let (file, kind) = (disk.create(name).during("create", name)?, self.kind);
        let sink = FileSink { disk, name, file, kind, sums: Vec::new() };
        let mut writer = Writer::new(Some(sink));
        if kind == SumKind::Secure {
            writer.write_bytes = HUGE_PAGE_BYTES;
        }
        let contents = match kind {
            SumKind::Fast => writer.write_with_trail(&self.span, &self.source)?.encode_with_trail(),
            // A release's bytes depend on its block alone, and not on how its builder got there.
            SumKind::Secure => writer.write_body(&self.span, &self.source)?.encode(&self.annex),
        };
        let (body_bytes, mut sink) = (writer.position(), writer.sink.take().expect("set above"));
        sink.write(&writer.pending)?;
        let footer = Footer::encode(kind, body_bytes as u64, &sink.sums, contents);
        sink.sums.extend(footer);
        sink.file.append(&sink.sums).during("write", name)?;
        Ok(sink.file)
    }

    /// Writes the file `name` by way of the file `draft`. A crash leaves all of it or nothing.
    ///
    /// It gives what `written` makes of the whole draft, since another thread may remove the file
    /// as soon as that has its name.
    pub fn save<T>(
        &self,
        disk: &dyn Disk,
        draft: &str,
        name: &str,
        written: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let saved = self.write(disk, draft).and_then(|file| {
            let made = written()?;
            publish(disk, file, draft, name).during("save", name).map(|()| made)
        });
        saved.inspect_err(|_| discard(disk, draft))
    }
}

/// Fails only if a source table is damaged.
pub fn build_in_memory(span: &Span, source: &Source) -> Result<Table> {
    let mut writer = Writer::new(None);
    let contents = writer.write_with_trail(span, source)?;
    let pages = Pages::in_memory(writer.pending.into_boxed_slice().into());
    Ok(Table { contents, pages, index_sums: Default::default() })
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
        match source {
            Source::Blocks(blocks) => self.write_blocks(blocks)?,
            Source::Tables(tables) => match tables[..] {
                [only] => self.write_copy(only)?,
                _ => self.write_merged(tables, &[], 0..u64::MAX)?,
            },
            Source::Difference { more, less, heights } => {
                self.write_merged(more, less, heights.clone())?
            }
        }
        let sections = self.sections.clone().map(|range| (range.start as u64, range.len() as u64));
        Ok(Contents { span: span.clone(), sections, trail: (0, 0), origin: None })
    }

    fn write_with_trail(&mut self, span: &Span, source: &Source) -> Result<Contents> {
        let contents = self.write_body(span, source)?;
        let start = self.position();
        let origin = match source {
            Source::Blocks(_) => None,
            Source::Tables(tables) | Source::Difference { more: tables, .. } => {
                tables.iter().rev().find_map(|table| table.origin())
            }
        };
        match source {
            Source::Blocks(blocks) => {
                blocks.iter().try_for_each(|(_, replayed, _)| self.write(replayed.as_bytes()))?
            }
            Source::Tables(tables) => {
                // A trail has no gaps, so it begins in the last table whose own is incomplete.
                let first = tables.iter().rposition(|table| !table.has_whole_trail()).unwrap_or(0);
                for table in &tables[first..] {
                    match table.trail_bytes() {
                        none if none.is_empty() => {
                            self.write(Replayed::plain(table.span().ledger).as_bytes())?
                        }
                        trail => self.write_from(table, trail)?,
                    }
                }
            }
            Source::Difference { .. } => {}
        }
        Ok(Contents { trail: (start as u64, (self.position() - start) as u64), origin, ..contents })
    }

    fn write_blocks(&mut self, blocks: &[(&Header, &Replayed, &[Row])]) -> Result<()> {
        let count = blocks.iter().map(|(.., rows)| rows.len()).sum();
        let keyed = |key: fn(&Row) -> u64| {
            let mut keyed = Vec::with_capacity(count);
            blocks
                .iter()
                .for_each(|(.., rows)| keyed.extend(rows.iter().map(|row| (key(row), row))));
            keyed
        };
        let row_keys = self.write_sorted::<Row>(keyed(Row::key), |_| ())?;
        // Postings have the order of balances, so one sort serves both.
        let mut postings = Vec::<Posting>::new();
        let balance_keys = self.write_sorted::<Balance>(keyed(Row::owner_key), |tied| {
            postings.reserve_exact(count - postings.len());
            add_totals(tied, &mut postings)
        })?;
        self.write_section(Section::Postings, |writer| writer.write(postings.as_bytes()))?;
        self.write_section(Section::Headers, |writer| {
            blocks.iter().try_for_each(|(header, ..)| writer.write(&serialize(header)))
        })?;
        self.write_indexes(row_keys.into_iter(), balance_keys.into_iter())
    }

    /// Returns the records' keys. `also` sees the rows of each key.
    fn write_sorted<R: Record>(
        &mut self,
        rows: Vec<Keyed>,
        mut also: impl FnMut(&[Keyed]),
    ) -> Result<Vec<u64>> {
        let (mut keys, mut totals) = (Vec::new(), Vec::<R>::new());
        self.write_section(R::SECTION, |writer| {
            for_each_key(rows, |tied| {
                also(tied);
                let (key, first) = tied[0];
                if tied.len() == 1 {
                    keys.push(key);
                    return writer.write(R::of(key, first).as_bytes());
                }
                totals.clear();
                add_totals(tied, &mut totals);
                totals.iter().try_for_each(|total| {
                    keys.push(key);
                    writer.write(total.as_bytes())
                })
            })
        })?;
        Ok(keys)
    }

    /// A table's bytes depend only on what it holds, so one table merges into itself.
    fn write_copy(&mut self, table: &Table) -> Result<()> {
        self.sections = table.contents.sections.map(|(at, len)| at as usize..(at + len) as usize);
        self.write_from(table, 0..table.section(Section::BalanceIndex).end)
    }

    fn write_from(&mut self, table: &Table, bytes: Range<usize>) -> Result<()> {
        bytes.clone().step_by(PIECE_BYTES).try_for_each(|start| {
            self.write(table.pages.read(start..bytes.end.min(start + PIECE_BYTES))?)
        })
    }

    fn write_merged(
        &mut self,
        more: &[&Table],
        less: &[&Table],
        heights: Range<u64>,
    ) -> Result<()> {
        self.write_records::<Row>(more, less)?;
        self.write_records::<Balance>(more, less)?;
        self.write_records::<Posting>(more, less)?;
        self.write_section(Section::Headers, |writer| {
            more.iter().try_for_each(|it| writer.write_from(it, it.header_bytes(&heights)))
        })?;
        // Tables can be too large to keep their keys in memory.
        let (written, sections) = (self.read_back()?, self.sections.clone());
        self.write_indexes(written.keys::<Row>(&sections), written.keys::<Balance>(&sections))
    }

    fn write_records<R: Record>(&mut self, more: &[&Table], less: &[&Table]) -> Result<()> {
        self.write_section(R::SECTION, |writer| {
            let (mut more, mut less) = (Merge::<R>::new(more, None)?, Merge::<R>::new(less, None)?);
            let mut next_taken = || Result::Ok(less.next()?.map(|(record, _)| record.negated()));
            let mut taken = next_taken()?;
            while let Some((record, _)) = more.next()? {
                while let Some(earlier) = taken.take_if(|it| it.order(record).is_lt()) {
                    writer.write(earlier.as_bytes())?;
                    taken = next_taken()?;
                }
                let Some(mut total) = taken.take_if(|it| it.fact() == record.fact()) else {
                    writer.write(record.as_bytes())?;
                    continue;
                };
                taken = next_taken()?;
                total.add_weight(record);
                if !total.is_void() {
                    writer.write(total.as_bytes())?;
                }
            }
            while let Some(later) = taken {
                writer.write(later.as_bytes())?;
                taken = next_taken()?;
            }
            Ok(())
        })
    }

    fn write_indexes(
        &mut self,
        row_keys: impl ExactSizeIterator<Item = u64>,
        balance_keys: impl ExactSizeIterator<Item = u64>,
    ) -> Result<()> {
        // Aligned, so that no bucket straddles two cache lines.
        let padding = self.position().next_multiple_of(size_of::<Bucket>()) - self.position();
        self.write(&[0; size_of::<Bucket>()][..padding])?;
        self.write_index::<Row>(row_keys)?;
        self.write_index::<Balance>(balance_keys)
    }

    /// The number of buckets depends on how many records survived the merge, so indexes are made
    /// afterwards, from the keys of the records as written.
    fn write_index<R: Indexed>(&mut self, keys: impl ExactSizeIterator<Item = u64>) -> Result<()> {
        self.write_section(R::INDEX, |writer| {
            Bucket::index(keys).try_for_each(|bucket| writer.write(bucket.as_bytes()))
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

    #[inline(always)]
    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        if self.pending.len() + bytes.len() >= self.write_bytes && self.sink.is_some() {
            return self.write_out(bytes);
        }
        self.pending.extend_from_slice(bytes);
        Ok(())
    }

    #[cold]
    fn write_out(&mut self, mut bytes: &[u8]) -> Result<()> {
        while let Some(head) = bytes.split_off(..self.write_bytes - self.pending.len()) {
            self.pending.extend_from_slice(head);
            self.sink.as_mut().map_or(Ok(()), |sink| sink.write(&self.pending))?;
            self.flushed_bytes += self.write_bytes;
            self.pending.clear();
        }
        self.pending.extend_from_slice(bytes);
        Ok(())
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
