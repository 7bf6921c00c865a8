//! Holds an order to the preview that its trader has agreed to.
//!
//! A limit can't do that, since it must allow the preview's worst rate and so allows it for all tokens.

use kestrel_ledger::Tokens;
use kestrel_wallet::api::Units;
use kestrel_wallet::{Error, Side, Terms};

use crate::api::{Order, Traded, Tranche};
use crate::limits::{LIVE_VBYTES, MAX_TOLERANCE, USUAL_TOLERANCE};
use crate::row::better;

/// How much worse than its preview an order may do, in millionths. Makers change their prices while a
/// trader reads, so an order that allowed nothing would mostly be refused.
#[derive(Clone, Copy)]
pub(crate) struct Tolerance(i128);

impl Tolerance {
    pub fn of(order: &Order) -> Result<Self, Error> {
        let percent = order.tolerance.unwrap_or(USUAL_TOLERANCE);
        match (0.0..=MAX_TOLERANCE).contains(&percent) {
            true => Ok(Self((percent * 1e4).round() as i128)),
            false => Err(Error::BadAmount(format!("a tolerance is from 0 to {MAX_TOLERANCE}%"))),
        }
    }

    /// Widens what the `preview` of an order gives its trader to agree to, but never past its own limit.
    pub fn widen(self, preview: &mut Traded, side: Side, order: &Order) {
        let sign = if side == Side::Buy { 1 } else { -1 };
        let worse = |Units(price)| price + sign * (price * self.0 / 1_000_000);
        for Tranche { tokens, price } in &mut preview.agreed {
            let widest = worse(*price);
            // A sale's share of the limit rounds up, and a purchase's down.
            let share =
                |limit: Units| sign * (sign * limit.0 * tokens.0).div_euclid(order.tokens.0);
            let allowed = order.limit.map_or(widest, share);
            price.0 = allowed.clamp(price.0.min(widest), price.0.max(widest));
        }
        preview.limit = order.limit.unwrap_or(Units(worse(preview.limit)));
        preview.bound = Some(Units(preview.agreed.iter().map(|it| it.price.0).sum()));
        // Other rows may take one more swap for the same amount.
        let spare = (preview.fee_rate * LIVE_VBYTES as f64).ceil() as i128;
        preview.max_fee.iter_mut().filter(|_| self.0 > 0).for_each(|most| most.0 += spare);
    }
}

/// All terms are as the makers see them.
#[derive(Clone, Debug)]
pub(crate) struct Agreement {
    /// The preview's swaps, in its order.
    swaps: Vec<Terms>,
    /// The same with the best rate first, each with the tokens that no fill has used.
    unused: Vec<(Terms, u64)>,
    /// The tokens and the price of the fills so far.
    traded: (u128, u128),
}

impl Agreement {
    /// None if there are no swaps, as for an order that had no preview.
    pub fn new(swaps: Vec<Terms>) -> Option<Self> {
        let mut unused: Vec<_> = swaps.iter().map(|swap| (*swap, swap.tokens.0)).collect();
        unused.sort_by(|a, b| better(a.0, b.0));
        (!swaps.is_empty()).then_some(Self { swaps, unused, traded: (0, 0) })
    }

    pub fn tokens(&self) -> Tokens {
        Tokens(self.swaps.iter().map(|swap| swap.tokens.0).fold(0, u64::saturating_add))
    }

    /// The most that may still be traded at `rate`. What a better row has lost since the preview is
    /// not made up for from a worse one.
    pub fn room_at(&self, rate: Terms) -> Tokens {
        let no_better = self.unused.iter().filter(|(swap, _)| better(rate, *swap).is_le());
        Tokens(no_better.map(|(_, unused)| *unused).fold(0, u64::saturating_add))
    }

    /// Whether a fill that has [room](Self::room_at) may be signed. The first must be as good as the
    /// preview's first, since a new preview is still free. The last must keep to the preview's total.
    pub fn allows(&self, fill: Terms) -> bool {
        let (mut tokens, price) =
            (self.traded.0 + u128::from(fill.tokens.0), self.traded.1 + u128::from(fill.price));
        if self.traded.0 > 0 && tokens < self.tokens().0.into() {
            return true;
        }
        let part = |swap: &Terms| {
            let part = tokens.min(swap.tokens.0.into());
            tokens -= part;
            u128::from(swap.part(Tokens(part as u64)).price)
        };
        let agreed: u128 = self.swaps.iter().map(part).sum();
        if fill.side == Side::Sell { price <= agreed } else { price >= agreed }
    }

    /// Sets a fill against the best of the swaps that are no better than it.
    pub fn count(&mut self, fill: Terms) {
        self.traded.0 += u128::from(fill.tokens.0);
        self.traded.1 += u128::from(fill.price);
        let mut tokens = fill.tokens.0;
        for (swap, unused) in &mut self.unused {
            if better(fill, swap.part(fill.tokens)).is_le() {
                let used = tokens.min(*unused);
                (tokens, *unused) = (tokens - used, *unused - used);
            }
        }
    }
}
