//! The compact form of a transaction, which bundles and runs share. `docs/spec/protocol.md` has the layout.
//!
//! It drops what real transactions repeat (versions, sequences, script templates, dust values) and
//! refers back to earlier txids and scripts. A bundle starts afresh in each section, so that a slice
//! decodes on its own. A run keeps one state throughout, and range-codes the bytes that are not random.

mod format;
mod pack;
mod stream;
mod unpack;

pub(crate) use pack::Packer;
pub(crate) use stream::{Field, Number, Sink, Source};
pub(crate) use unpack::Unpacker;
