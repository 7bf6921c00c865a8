//! Checking what lookups take for granted. Checksums show only that a table is as its writer left it.

use super::record::{Bucket, Indexed};
use super::{Balance, Posting, Record, Row, Table};
use crate::error::Result;

impl Table {
    /// Whether the records are in order, the indexes are those of the records, and the headers lead
    /// to the table's block. It reads the whole table.
    pub fn is_well_formed(&self) -> Result<bool> {
        Ok(self.is_indexed::<Row>()?
            && self.is_indexed::<Balance>()?
            && is_in_order(self.records::<Posting>()?)
            && self.has_linked_headers()?)
    }

    fn records<R: Record>(&self) -> Result<&[R]> {
        self.items(R::SECTION, 0..self.count::<R>(R::SECTION))
    }

    fn is_indexed<R: Indexed>(&self) -> Result<bool> {
        let records = self.records::<R>()?;
        let index: &[Bucket] = self.items(R::INDEX, 0..self.count::<Bucket>(R::INDEX))?;
        Ok(is_in_order(records)
            && Bucket::index(records.iter().map(R::key)).eq(index.iter().copied()))
    }

    fn has_linked_headers(&self) -> Result<bool> {
        let span = self.span();
        let mut parent = span.from.map(|(block, _)| block.hash);
        for header in self.headers(self.header_heights())? {
            if parent.replace(header.block_hash()).is_some_and(|it| it != header.prev_blockhash) {
                return Ok(false);
            }
        }
        Ok(parent == Some(span.to.id.hash))
    }
}

fn is_in_order<R: Record>(records: &[R]) -> bool {
    records.is_sorted_by(|a, b| a.order(b).is_lt())
}
