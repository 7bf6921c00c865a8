//! The transactions that an order needs, with their coins chosen and checked. Planning changes nothing.

mod batch;
mod cancel;
mod check;
mod coins;
mod draft;
mod key_coin;
mod migrate;
mod naming;
mod outputs;
mod overlay;
mod permit;
mod plan;
mod prepared;
mod recovery;
mod replace;
mod reserve;
mod series;
mod shortfall;
mod stale;
mod swap;
mod waiting;

pub(crate) use self::batch::*;
pub(crate) use self::cancel::*;
pub(crate) use self::check::*;
pub(crate) use self::coins::*;
pub(crate) use self::draft::*;
pub(crate) use self::key_coin::*;
pub(crate) use self::naming::*;
pub(crate) use self::overlay::*;
pub(crate) use self::permit::*;
pub(crate) use self::plan::*;
pub(crate) use self::prepared::*;
pub(crate) use self::recovery::*;
pub(crate) use self::series::*;
pub(crate) use self::stale::*;
pub use self::swap::*;
pub(crate) use self::waiting::*;
use crate::base::{RunId, rests_on};
use crate::history::Listings;
use bitcoin::OutPoint;
use std::collections::BTreeSet;

/// What this run of the node has planned. None of it is saved.
#[derive(Default)]
pub(crate) struct Run {
    /// See [`Wallet::set_run`](crate::Wallet::set_run).
    pub id: RunId,
    /// The items whose swaps an order at work would replace if they lost.
    pub racing: Vec<u64>,
    /// Coins whose chains others have filled, as makers say.
    pub on_full_chains: BTreeSet<OutPoint>,
}

/// Chooses coins, and funds transactions with them.
#[derive(Clone, Copy)]
pub(crate) struct Purse<'a> {
    pub listings: Listings<'a>,
    pub waiting: &'a Waiting,
    pub run: &'a Run,
    /// Whether the wallet has a seed, and so can sign more than its owner has previewed.
    pub has_seed: bool,
}
rests_on!(Purse.listings: Listings);
