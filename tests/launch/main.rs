//! The real binary against a real full node, Debian's `litecoind` in regtest, and the simulated
//! chain's replies against that node's.
#![cfg(all(unix, feature = "lab"))]

mod base;
mod check;
mod crowd;
mod fee_spikes;
mod issue;
mod limit_orders;
mod makers;
mod older_coin;
#[cfg(target_os = "linux")]
mod outside_signers;
#[path = "../programs/mod.rs"]
mod programs;
mod replacing;
mod replies;
mod shops;
mod trading;
mod unsynced;
mod walk_through;
