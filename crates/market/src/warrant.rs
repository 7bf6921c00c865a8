//! On whose authority an order is placed.

use kestrel_wallet::api::{Preview, Units};
use kestrel_wallet::{Asset, Error, Wallet};

/// How far back a token's daily fees count.
pub const DAY_SECONDS: u64 = 86_400;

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

    /// The bound that is saved with a limit order, which outlives its caller and the node's run.
    fn daily_fees(&self) -> Option<DailyFees>;
}

/// Nothing new is placed while the last day's trades can cost this much.
#[derive(Clone, Copy)]
pub struct DailyFees(pub u64);

impl DailyFees {
    pub fn check(self, fees_today: Units) -> Result<(), String> {
        let cap = Units::from(self.0);
        (fees_today < cap).then_some(()).ok_or_else(|| {
            let [fees, cap] = [fees_today, cap].map(|it| it.named(Asset::COIN));
            format!("the last day's trades can cost {fees} in fees, and this token stops at {cap}")
        })
    }
}

/// The warrant of a saved limit order, whose prices and fee rate were admitted when it was placed.
impl Warrant for DailyFees {
    fn require_in_force(&self) -> Result<(), Error> {
        Ok(())
    }

    fn needs_preview(&self) -> bool {
        false
    }

    fn admit(&self, wallet: &Wallet, time: u64, _: Foreseen) -> Result<(), Error> {
        let fees_today = wallet.trading_fees_since(time.saturating_sub(DAY_SECONDS));
        self.check(fees_today).map_err(Error::NotAllowed)
    }

    fn daily_fees(&self) -> Option<DailyFees> {
        Some(*self)
    }
}
