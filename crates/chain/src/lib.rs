//! The base chain as a lite node sees it: checked headers, and bundles that prove a block's token
//! data complete against its header. No I/O, clock or randomness. `docs/protocol.md` has the rules.

mod bundle;
mod chain;
mod checkpoint;
mod params;
mod pow;
mod tx;

pub use bitcoin::block::Header;
pub use bitcoin::{BlockHash, CompactTarget, OutPoint, TxMerkleNode, Txid, Work};

pub use bundle::*;
pub use chain::Chain;
pub use checkpoint::{BlockId, Checkpoint, HeaderError, MAX_FUTURE_S, MEDIAN_SPAN};
pub use params::{Params, ParamsError, Pow, Retarget, VersionFloor};
pub use tx::{Input, Tx};
