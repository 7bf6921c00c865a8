//! The bounds that keep a trade token from giving funds away.
//!
//! Its thief can trade with an accomplice. So it sells only at or above one price, and buys only at or below
//! another that is no higher. No number of round trips can then lose anything but fees, and those have a cap.

use kestrel_market::{DAY_SECONDS, DailyFees, Foreseen};
use kestrel_wallet::api::{Activity, Kind, Units};
use kestrel_wallet::{Asset, Error, Side, Wallet};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The estimate may fall between a preview and its order.
const MOST_FEE_RATE_OVER_USUAL: f64 = 2.0;
/// More than a cancellation takes that outbids nothing.
const CANCELLATION_VBYTES: f64 = 400.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Bounds {
    /// The most base units that it may pay for `per` tokens. Without this it can't buy.
    pub buy_at_most: Option<Units>,
    /// The least that it may take for them. Without this it can't sell.
    pub sell_at_least: Option<Units>,
    /// The default is 1.
    pub per: Option<Units>,
    /// It places nothing new while the wallet's trades of the last 24 hours can cost this much in fees.
    pub daily_fees: Units,
}

/// What a call would do.
#[derive(Default)]
pub(super) struct Ask {
    /// Each side, with tokens and their price. No side stands for that of the call's item.
    pub prices: Vec<(Option<Side>, Units, Units)>,
    pub fee_rate: Option<f64>,
    pub max_fee: Option<Units>,
    pub fee_budget: Option<Units>,
    /// Whether it may replace a transaction, so that only its preview tells what it costs and stops.
    pub has_preview: bool,
    pub dry_run: bool,
}

impl Ask {
    pub fn at(side: Option<Side>, tokens: Units, price: Units) -> Self {
        Self { prices: vec![(side, tokens, price)], ..Self::default() }
    }
}

/// A price and its tokens. False if either pair is no pair of amounts.
fn is_at_most(low: (Units, Units), high: (Units, Units)) -> bool {
    let product = |Units(price), Units(tokens)| {
        let tokens = u64::try_from(tokens).ok().filter(|&tokens| tokens > 0)?;
        Some(u128::from(u64::try_from(price).ok()?) * u128::from(tokens))
    };
    product(low.0, high.1).zip(product(high.0, low.1)).is_some_and(|(low, high)| low <= high)
}

impl Bounds {
    fn of(&self, side: Side) -> Option<(Units, Units)> {
        let price = if side == Side::Buy { self.buy_at_most } else { self.sell_at_least };
        price.map(|price| (price, self.per.unwrap_or(Units(1))))
    }

    fn cap(&self) -> DailyFees {
        DailyFees(self.daily_fees.0.max(0).try_into().unwrap_or(u64::MAX))
    }

    pub(super) fn is_sound(&self) -> bool {
        let prices = Vec::from_iter([Side::Buy, Side::Sell].into_iter().flat_map(|it| self.of(it)));
        let is_price = |&it: &(Units, Units)| it.0.0 > 0 && is_at_most(it, it);
        !prices.is_empty() && prices.iter().all(is_price) && self.daily_fees.0 > 0
    }

    /// Whether selling under these bounds and buying back under the `other` ones can lose.
    pub(super) fn can_lose_to(&self, other: &Self) -> bool {
        other
            .of(Side::Buy)
            .zip(self.of(Side::Sell))
            .is_some_and(|(buy, sell)| !is_at_most(buy, sell))
    }

    /// `fees_today` is given if the call lists or trades anything anew.
    fn admit(
        &self,
        ask: &Ask,
        item_side: Option<Side>,
        usual_fee_rate: f64,
        fees_today: Option<Units>,
    ) -> Result<(), String> {
        for &(side, tokens, price) in &ask.prices {
            let side = side.or(item_side).ok_or("this call names no side")?;
            let (verb, beyond) =
                if side == Side::Buy { ("buy", "over") } else { ("sell", "under") };
            let bound = self.of(side).ok_or(format!("this token can't {verb}"))?;
            let (low, high) =
                if side == Side::Buy { ((price, tokens), bound) } else { (bound, (price, tokens)) };
            if !is_at_most(low, high) {
                let (price, tokens) = (bound.0.named(Asset::COIN), bound.1.named(Asset::TOKEN));
                return Err(format!("this token can't {verb} at {beyond} {price} for {tokens}"));
            }
        }
        let (most_rate, cap) = (MOST_FEE_RATE_OVER_USUAL * usual_fee_rate, self.daily_fees);
        Err(match () {
            _ if ask.fee_rate > Some(most_rate) => {
                format!("this token can't name a fee rate over {most_rate}")
            }
            _ if ask.fee_budget > Some(Units(0)) => {
                "this token can't name a `fee_budget` other than 0".into()
            }
            _ if ask.max_fee > Some(cap) => "`max_fee` is over this token's fees for a day".into(),
            _ => return fees_today.map_or(Ok(()), |fees| self.cap().check(fees)),
        })
    }
}

/// A trade token's call.
pub(in crate::api) struct Trade {
    pub(super) bounds: Bounds,
    pub(super) ask: Ask,
    /// The item that it acts on.
    pub(super) item: Option<u64>,
}

impl Trade {
    pub fn needs_preview(&self) -> bool {
        self.ask.has_preview
    }

    pub fn daily_fees(&self) -> DailyFees {
        self.bounds.cap()
    }

    pub fn admit(
        &self,
        wallet: &Wallet,
        time: u64,
        Foreseen { preview, only_backs_off }: Foreseen,
    ) -> Result<(), Error> {
        let item = self.item.map(|id| wallet.activity(id)).transpose()?;
        let no_trade = || Error::NotAllowed("that item is no trade".into());
        let side = item.as_ref().map(|item| side_of(item).ok_or_else(no_trade)).transpose()?;
        let (since, usual_rate) =
            (time.saturating_sub(DAY_SECONDS), wallet.fee_rate(None)? as f64 / 1000.0);
        let fees_today = wallet.trading_fees_since(since);
        let counted = (!self.ask.prices.is_empty() && !only_backs_off).then_some(fees_today);
        self.bounds.admit(&self.ask, side, usual_rate, counted).map_err(Error::NotAllowed)?;

        let Some(preview) = preview else { return Ok(()) };
        for &id in &preview.agreed.stops {
            if side_of(&wallet.activity(id)?).is_none() {
                return Err(Error::NotAllowed(format!(
                    "this would also stop item {id}, which is no trade; try again after the next block"
                )));
            }
        }
        let Some(item) = item else { return Ok(()) };
        // The day's sum leaves an older item's fees out, so any number of those could pass it.
        let room = if item.time >= since { self.bounds.daily_fees.0 - fees_today.0 } else { 0 };
        let most = room.max(fee_for_backing_off(wallet, &item, usual_rate)?);
        (preview.fee.0 <= most).then_some(()).ok_or_else(|| {
            let [fee, most] = [preview.fee, Units(most)].map(|it| it.named(Asset::COIN));
            Error::NotAllowed(format!(
                "this cancellation would pay {fee}, and this token's fees for a day leave it {most}"
            ))
        })
    }
}

/// None if the item is no trade.
fn side_of(item: &Activity) -> Option<Side> {
    match item.kind {
        Kind::Buy => Some(Side::Buy),
        Kind::Sell => Some(Side::Sell),
        _ => item.order.as_ref().map(|order| order.side),
    }
}

/// What a cancellation may pay however high the day's fees are, since each takes an earlier order. That
/// is untrue of a quote's fills, whose amounts return to the quote.
fn fee_for_backing_off(wallet: &Wallet, item: &Activity, usual_rate: f64) -> Result<i128, Error> {
    let parts = match &item.order {
        Some(order) => &order.parts[..],
        None if item.quote.is_some() => &[],
        None => std::slice::from_ref(&item.id),
    };
    let usual = (MOST_FEE_RATE_OVER_USUAL * usual_rate * CANCELLATION_VBYTES) as i128;
    parts.iter().map(|&id| Ok(wallet.trading_fees_of(id)?.0 + usual)).sum()
}
