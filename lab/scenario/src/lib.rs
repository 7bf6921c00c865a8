//! Scenario files, records, promise checkers and reports, shared by both players: the runner
//! (real processes) and the model (a simulation).
//!
//! A player loads a [`Timeline`], carries out its [`Step`]s, and hands what it sees to a
//! [`Checker`] as a stream of [`Observation`]s. The checker ends in a small [`Summary`], which
//! becomes the [`Report`].

mod action;
mod check;
mod expand;
mod file;
mod fleet;
pub mod flow;
mod homes;
mod lie;
mod load;
mod phase;
mod record;
mod replies;
mod report;
mod summary;
mod timeline;
mod trading;
mod validity;
mod waits;
mod wallet;

pub use action::{
    Action, Bids, BlockShape, BlockSize, ChainEvent, Damage, Files, Host, HostEvent, RpcCall,
    RpcFailure, RpcFault,
};
pub use check::{Checker, FLEET_WALLET, Truth};
pub use file::ScenarioError;
pub use homes::{Home, Homes, Router, Tcp, Wallets};
pub use lie::{Lie, Lying};
pub use load::{Calls, LoadFigures, MachineLoad, Passage, ServerLoad};
pub use phase::{Phase, Spent};
pub use record::{Block, Counters, Figures, Hash, Observation, Reply, Seen, State, SwapEntry};
pub use report::{Checks, PurchaseFigures, Report, Resources, WaitFigures};
pub use summary::{Promise, Summary};
pub use timeline::{
    Event, EventId, FullNodes, Limits, Line, Millis, Mode, NodeSpec, Options, Run, Size, Start,
    Step, Timeline, Traffic, WaitLimits, World, millis,
};
pub use trading::{Books, Cheat, Delivery, Holdings, Item, Move, Placed, Purchase, Receipt};
pub use validity::Validity;
pub use wallet::{MinedItem, Movement, WalletBalance, WalletHistory, is_wallet_file};
