//! The index in which wallets search the base chain. No I/O, clock or randomness. `docs/spec/index.md`
//! has the formats.
//!
//! A [`Table`] says how many transactions of each block in a [`Range`] have each [`Fingerprint`].
//! A provider signs one [`Root`] over all of its tables. Everything under a root is immutable, and
//! has a [`Name`] against which its bytes are checked, so any host may serve it.
//!
//! - A provider keeps an [`Index`] of [`Piece`]s.
//! - A wallet [covers](Root::cover) its blocks with tables. It takes a [`BlockTable`] or a [`Sketch`]
//!   whole, and makes a [`Lookup`] in a merged table.
//! - Anyone can [`compare`] two roots, and so convict a false one.

mod bits;
mod block_table;
mod dispute;
mod fingerprint;
mod index;
mod lookup;
mod name;
mod piece;
mod range;
mod sketch;
#[cfg(test)]
mod tests;
mod tree;
mod trie;

pub use block_table::BlockTable;
pub use dispute::{Comparison, compare};
pub use fingerprint::{Fingerprint, Hit};
pub use index::{Index, Work};
pub use lookup::{Lookup, MAX_OPENING_BYTES, Request};
pub use name::{Missing, Name, Source};
pub use piece::{Damaged, MergeError, Piece, PieceId};
pub use range::{OFFERED_BLOCKS, Range, SIZES};
pub use sketch::Sketch;
pub use tree::{Link, Node, Root, Table};
pub use trie::Step;

/// Names a whole object.
pub type Hash = [u8; 32];

/// No object is larger. The largest is the densest sketch that a liar can make.
pub const MAX_OBJECT_BYTES: usize = 2_700_000;
