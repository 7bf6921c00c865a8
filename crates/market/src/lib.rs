//! The offer book, its spreading, and live quotes, with no I/O, clock or randomness.
//!
//! The market only helps traders find each other. Whatever it gets wrong, a wallet still checks each
//! swap against its own ledger before it signs. `docs/spec/market.md` has the rules and the messages.
//!
//! - [`Book`] holds one [`Listing`] for each ledger entry, and [`Gossip`] keeps it like its peers'.
//! - [`Row`]s are the book as traders see it, and a [`Wish`] picks the rows to trade with.
//! - [`Trading`] carries out a wallet's orders, keeps its listings in the book, and has a [`Maker`]
//!   answer the takers of its live quotes. A relay's [`Switchboard`] passes their calls on.
//! - A [`Clearance`] takes any other order of the wallet through the same waits.
//! - [`Trade`] reads swaps from the chain, and [`prices`] sums them up.

mod agreement;
pub mod api;
mod book;
pub mod channel;
mod clearance;
mod coverage;
mod crossing;
mod draw;
mod expected;
mod gossip;
mod host;
pub mod limits;
mod listing;
mod maker;
pub mod message;
mod price;
pub mod prices;
mod row;
mod sizes;
mod spends;
mod taken;
mod trade;
mod trading;
mod vetting;
mod warrant;
mod wish;

pub use book::Book;
pub use clearance::Clearance;
pub use coverage::Coverage;
pub use crossing::BestRows;
pub use draw::Draw;
pub use gossip::{Gossip, Name, Output, Role, ShortlistDraft};
pub use host::{Switchboard, Switched};
pub use kestrel_wallet::{Offer, is_valid_ending};
pub use listing::{Host, Id, Listing, Route, Sheet, Stall};
pub use maker::{Maker, Settlement, Step};
pub use price::{coins_each, fee_warning};
pub use row::{Row, RowId, Source};
pub use spends::WholeBlock;
pub use taken::TakenNote;
pub use trade::Trade;
pub use trading::{Effect, OrderError, OwnSwaps, Situation, Trading, find_own};
pub use vetting::Inquiry;
pub use warrant::{DAY_SECONDS, DailyFees, Foreseen, Warrant};
pub use wish::{Fill, Wish};
