//! The prover's table of bits.

use bitcoin::hashes::{Hash as _, sha256d};
use rayon::prelude::*;

use crate::circuit::{self, COLUMNS, Gates, Slot, set_bits};
use crate::commitment::LOG_PACKING;
use crate::wiring::{Source, Wire, wires};
use crate::{Hash, Statement};

const ROWS_PER_WORD: usize = 1 << LOG_PACKING;

#[derive(Clone)]
pub struct Trace {
    pub log_rows: usize,
    /// For each 64 rows, one word for each column.
    pub words: Vec<u64>,
}

/// Appends the children of each node above `leaves`, in the order of the rows, and returns the root.
pub fn climb(leaves: &[Hash], rows: &mut Vec<[Hash; 2]>) -> Hash {
    let mut level = leaves.to_vec();
    while level.len() > 1 {
        let parent = |children: &[Hash]| {
            let children = [children[0], children[children.len() - 1]];
            rows.push(children);
            sha256d::Hash::hash(children.as_flattened()).to_byte_array()
        };
        level = level.chunks(2).map(parent).collect();
    }
    level[0]
}

impl Trace {
    /// Only the inputs: each row's children, and the flags that the statement asks for.
    pub fn inputs(statement: &Statement, rows: &[[Hash; 2]]) -> Self {
        let log_rows = statement.log_rows();
        let mut trace = Self { log_rows, words: vec![0; COLUMNS << (log_rows - LOG_PACKING)] };
        for (row, children) in rows.iter().enumerate() {
            for (slot, child) in Slot::CHILDREN.into_iter().zip(children) {
                set_bits(child).for_each(|bit| trace.flip(row, slot.column(bit)));
            }
        }
        wires(statement, |Wire { row, slot, source }| {
            if let Source::Flags(flags) = source {
                let set = (0..32).filter(|bit| flags >> bit & 1 == 1);
                set.for_each(|bit| trace.flip(row, slot.column(bit)));
            }
        });
        trace
    }

    /// Sets every column that has a gate.
    pub fn completed(mut self) -> Self {
        self.words.par_chunks_mut(COLUMNS).for_each(|rows| circuit::run(&mut Filler(rows)));
        self
    }

    pub fn flip(&mut self, row: usize, column: usize) {
        self.words[row / ROWS_PER_WORD * COLUMNS + column] ^= 1 << (row % ROWS_PER_WORD);
    }

    /// Copies the words column by column, which is the commitment's order.
    pub fn transpose_into(&self, columns: &mut [u64]) {
        // A tile of columns reads whole cache lines.
        const TILE: usize = 8;
        let height = self.words.len() / COLUMNS;
        let tiles = columns[..self.words.len()].par_chunks_mut(TILE * height);
        tiles.enumerate().for_each(|(tile, columns)| {
            for (word, rows) in self.words.chunks(COLUMNS).enumerate() {
                for (column, bits) in columns.chunks_mut(height).zip(&rows[tile * TILE..]) {
                    column[word] = *bits;
                }
            }
        });
    }
}

/// Runs the circuit on 64 rows at once.
struct Filler<'a>(&'a mut [u64]);

impl Gates for Filler<'_> {
    type Bit = u64;

    fn zero(&self) -> u64 {
        0
    }

    fn column(&self, column: usize) -> u64 {
        self.0[column]
    }

    fn xor(x: &u64, y: &u64) -> u64 {
        x ^ y
    }

    fn gate(&mut self, column: usize, a: &u64, b: &u64, c: &u64) {
        self.0[column] = a & b ^ c;
    }
}
