//! Telling a trader that a price is far worse than what others have been getting.

use kestrel_wallet::api::Units;
use kestrel_wallet::{Asset, Side};

use crate::limits::ODD_PRICE_SHARE;

/// Whole coins for one token, to five significant digits.
pub fn coins_each(unit_price: f64) -> String {
    let coins = unit_price / 1e8;
    format!("{coins:.*}", (4.0 - coins.log10().floor()).clamp(0.0, 30.0) as usize)
}

/// A warning if `unit_price` is much worse for `side` than the median of the `recent` ones.
pub fn price_warning(side: Side, unit_price: f64, mut recent: Vec<f64>) -> Option<String> {
    recent.sort_by(f64::total_cmp);
    let usual = *recent.get(recent.len() / 2)?;
    let (loss, way) = match side {
        Side::Buy => (unit_price / usual - 1.0, "above"),
        Side::Sell => (1.0 - unit_price / usual, "below"),
    };
    // Rounding down keeps a sale that brings anything from reading as 100% below.
    let percent = (loss * 100.0 + 1e-9).floor();
    (loss > ODD_PRICE_SHARE).then(|| {
        format!(
            "Check the price: it is {percent}% {way} that of recent swaps, {} coin per KST.",
            coins_each(usual)
        )
    })
}

/// A warning if the fee is a large part of the base coin that an order pays or brings in.
pub fn fee_warning(Units(coin): Units, Units(fee): Units) -> Option<String> {
    let percent = (fee * 100).checked_div(coin.abs())?;
    (fee as f64 > coin.abs() as f64 * ODD_PRICE_SHARE).then(|| {
        format!(
            "Check the fee: it is {percent}% of the {} that changes hands.",
            Units(coin.abs()).named(Asset::COIN)
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_price_that_is_much_worse_than_the_median_is_warned_of() {
        let warning = |side, price| price_warning(side, price, vec![1e9, 200.0, 1.0]);
        for (side, price) in
            [(Side::Buy, 219.0), (Side::Buy, 2.0), (Side::Sell, 181.0), (Side::Sell, 1e6)]
        {
            assert_eq!(warning(side, price), None);
        }
        assert!(warning(Side::Buy, 500.0).unwrap().contains("150% above"));
        let sale = warning(Side::Sell, 0.8).unwrap();
        assert!(sale.contains("99% below") && sale.contains("0.0000020000 coin"), "{sale}");
        assert_eq!(price_warning(Side::Sell, 0.8, Vec::new()), None);
    }
}
