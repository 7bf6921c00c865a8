//! Asks the providers, waits and counts, with no I/O.
//!
//! Every question to all providers is a [`Poll`], and its time runs on a [`Timer`]. Whose word counts is
//! decided in one place, the protocol's table of providers. Its users get [`Attendance`] and [`Presence`].

mod boots;
mod poll;
mod provider_set;
mod terms;
mod timer;
mod turns;

use std::time::Duration;

pub use boots::Boots;
pub use poll::{Poll, Rule};
pub use provider_set::ProviderSet;
pub use terms::{Terms, Urgency};
pub use timer::Timer;
pub use turns::Turns;

/// A place in the roster.
pub type ProviderId = u8;

/// A roster holds at most this many providers.
pub const MAX_PROVIDERS: usize = 64;

/// What polls need of the table of providers. It comes with every status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Attendance {
    /// The providers whose word on the chain and the mempool counts.
    pub current: ProviderSet,
    /// Those that say that their lines are nearly full. It excuses none of them.
    pub busy: ProviderSet,
    /// When the node last started, woke, or came back from an outage of its own.
    pub online_since: Duration,
    pub boots: Boots,
}

/// Whether a wallet's figures wait for a provider.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Presence {
    /// It is heard, and keeps up with the chain.
    #[default]
    Present,
    /// It is unheard or stuck, and may be back at any moment.
    Expected,
    /// It is heard, and monitors say that it has long been behind. It is expected only for the blocks that it has.
    Stuck,
    /// It has been so for too long while the node was online. Nothing waits for it until it returns.
    Lapsed,
}
