//! The base chain as a lite node sees it: checked headers, and bundles that prove a block's token
//! data complete against its header. No I/O, clock or randomness. `docs/spec/protocol.md` has the rules.

mod block;
mod bundle;
mod chain;
mod checkpoint;
mod compact;
mod error;
mod hash;
mod limits;
mod list;
mod merkle;
mod outline;
mod params;
mod pool;
mod pow;
mod reader;
mod run;
mod section;
mod sheet;
mod slice;
mod thin;
mod token_block;
mod tx;

pub use bitcoin::block::Header;
pub use bitcoin::{BlockHash, CompactTarget, OutPoint, TxMerkleNode, Txid, Work};

pub use block::{RawBlock, is_exact_copy, read_unmined};
pub use bundle::{Bundle, encode_leaves};
pub use chain::Chain;
pub use checkpoint::{BlockId, Checkpoint, HeaderError, MAX_FUTURE_S, MEDIAN_SPAN};
pub use error::BundleError;
pub use limits::*;
pub use list::{Leaf, is_marked};
pub use merkle::{is_included, merkle_root};
pub use outline::Outline;
pub use params::{Params, ParamsError, Pow, Retarget, VersionFloor};
pub use pool::Pool;
pub use reader::{Reader, write_varint};
pub use run::{Choices, Lexicon, Name, Noun, Term, outpoint_key, owner_key};
pub use run::{
    Extent, FalseProof, Prover, Run, RunError, Span, Statement, StatementError, Tree, Verifier,
};
pub use sheet::Sheet;
pub use slice::Slice;
pub use thin::ThinSlice;
pub use token_block::TokenBlock;
pub use tx::{Input, Tx};
