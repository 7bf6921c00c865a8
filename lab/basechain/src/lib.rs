//! A simulated base chain.
//!
//! [`FullNode`] is one validating node and miner with no I/O or clock. [`Process`] runs one behind
//! Bitcoin Core's JSON-RPC, mining against its peers, and [`Client`] calls it.
//!
//! The rules are Bitcoin's, with taproot, except that the subsidy is flat, signature operations are
//! not counted, and the first block's coinbase is spendable at once.

mod bidding;
mod client;
mod limits;
mod mempool;
mod mining;
mod network;
mod node;
mod process;
mod rules;
pub mod script;
mod tree;
mod utxos;

pub use client::{Client, ClientError, Credentials};
pub use kestrel_scenario::Bids;
pub use mining::{MineError, Order};
pub use network::network;
pub use node::{Accepted, FaucetFailure, FullNode, TipChange};
pub use process::{Config, Mining, Peer, Process, RpcError};
pub use rules::Reject;
pub use tree::Seen;
pub use utxos::Utxo;
