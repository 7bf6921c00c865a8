//! The first bits of every script in a merged table. A wallet takes a sketch whole, so that no host
//! learns of the keys that it does not match.

use bytes::Bytes;

use crate::bits::{read_set, write_set};
use crate::fingerprint::HASH_BITS;
use crate::name::{Kind, hash};
use crate::{Fingerprint, Range, Table};

impl Range {
    /// Whether a table of this size has a [`Sketch`]. Those of 30 and 240 blocks do.
    pub fn has_sketch(self) -> bool {
        self.cell_bits().is_some()
    }

    /// The bits of a script's fingerprint that make its *cell*. They go by the range alone, so that
    /// any two sketches of it can be compared.
    pub(crate) fn cell_bits(self) -> Option<u32> {
        [None, Some(22), Some(24)].get(self.level()).copied().flatten()
    }
}

/// The cells in which a table has a script.
#[derive(Clone, Debug)]
pub struct Sketch {
    width: u32,
    bytes: Bytes,
}

impl Sketch {
    /// None unless `bytes` are the sketch of `table`.
    pub fn decode(table: Table, bytes: &[u8]) -> Option<Self> {
        let width = table.range.cell_bits()?;
        (hash(Kind::Sketch, table.range, table.last, bytes) == table.whole).then_some(())?;
        let is_sound = read_set(bytes, width, 1 << width).all(|cell| cell.is_some());
        is_sound.then(|| Self { width, bytes: Bytes::copy_from_slice(bytes) })
    }

    pub(crate) fn encode(width: u32, cells: &[u32]) -> Vec<u8> {
        write_set(cells.iter().map(|&cell| cell.into()), width)
    }

    pub(crate) fn cells(&self) -> impl Iterator<Item = u64> {
        read_set(&self.bytes, self.width, 1 << self.width).map_while(|cell| cell)
    }

    /// Those of the `fingerprints` that the table may hold, in order. A sketch rules out no spend.
    pub fn matches(&self, fingerprints: &[Fingerprint]) -> Vec<Fingerprint> {
        let (mut matches, mut cells) = (fingerprints.to_vec(), self.cells().peekable());
        matches.sort_unstable();
        matches.retain(|fingerprint| {
            let cell = fingerprint.0 >> (HASH_BITS - self.width);
            while cells.next_if(|&it| it < cell).is_some() {}
            fingerprint.is_spend() || cells.peek() == Some(&cell)
        });
        matches
    }
}
