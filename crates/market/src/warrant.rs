//! On whose authority an order is placed.

use kestrel_wallet::api::Preview;
use kestrel_wallet::{Error, Wallet};

/// What the market has found out about an order.
#[derive(Clone, Copy, Default)]
pub struct Foreseen<'a> {
    pub preview: Option<&'a Preview>,
    /// It changes quotes, and lists nothing anew.
    pub only_backs_off: bool,
}

/// It travels with an order, and is asked in the very turn that would sign. An order's key is looked
/// up first, so no bound hides an order that has been placed.
pub trait Warrant: Send + Sync {
    /// Refuses once the authority has ended.
    fn require_in_force(&self) -> Result<(), Error>;

    /// Whether [`Warrant::admit`] needs the order's preview.
    fn needs_preview(&self) -> bool;

    /// Refuses a new order, or its next swap, that is out of bounds. `time` is in Unix seconds.
    fn admit(&self, wallet: &Wallet, time: u64, order: Foreseen) -> Result<(), Error>;
}
