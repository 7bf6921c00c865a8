//! The traders' commands. Each talks to the wallet in a running node.

pub mod balance;
mod book;
pub mod buy;
mod cancel_all;
pub mod deposits;
pub mod history;
pub mod label;
mod ladder;
mod limit;
pub mod link;
mod market;
pub mod news;
pub mod offer;
mod order;
pub mod outputs;
pub mod price;
pub mod psbt;
pub mod reattach;
pub mod receive;
mod secret;
pub mod sell;
pub mod send;
pub mod signer;
mod text;
pub mod unmined;
pub mod wallet;
