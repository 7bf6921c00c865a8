//! Base-chain and token traffic from a seed.
//!
//! A [`History`] describes a chain; a [`World`] makes it, block by block, and goes on to build
//! any number of competing branches. The same description gives the same bytes on any machine
//! and any number of threads, so histories are regenerated rather than stored.
//!
//! Every block is valid under Bitcoin's rules, except that the first block's coinbase is spendable
//! at once. Owners are P2WSH scripts that need no signature, which are as long and as random as
//! taproot ones.

mod block;
mod coinbase;
mod coins;
mod fan_out;
mod faucet;
mod filler;
mod history;
mod limits;
mod odd;
mod owners;
mod plan;
mod shapes;
mod wallet_shapes;
mod world;

pub use block::{Block, Origin, Tx};
pub use faucet::{Faucet, FaucetError, Payment};
pub use history::{History, Load, Phase, UnknownLoad};
pub use limits::{FAUCETS, MARK, SUBSIDY, TOKEN_SUPPLY};
pub use world::{BuildError, Recipe, World};
