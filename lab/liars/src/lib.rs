//! Makes an honest provider or relay lie, by changing what its machine sends.
//!
//! A [`Liar`] is a [`Tap`](kestrel_protocol::Tap), so real processes and the model share it, and the
//! product holds no code for lying. The machine inside stays honest and keeps following the chain,
//! which lets a liar tell some peers the truth and become honest again at any time.
//!
//! `Lie::InvalidBlocks` is not told here: the player gives that provider a full node that accepts them.

mod babble;
mod claims;
mod contents;
mod cover_up;
mod flood;
mod forgery;
mod headers;
mod hollow;
mod liar;
mod outages;
mod plot;
mod post;
mod routers;
mod wallets;

pub use cover_up::Replayed;
pub use forgery::Break;
pub use liar::{Liar, Switch};
