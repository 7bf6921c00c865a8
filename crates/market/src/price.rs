//! Telling a trader that a price is far worse than what others have been getting.

use kestrel_ledger::Tokens;
use kestrel_wallet::api::{Advice, Units};
use kestrel_wallet::{Asset, Side};

use crate::BestRows;
use crate::api::{Fill, Traded};
use crate::limits::{FAR_PRICE_FACTOR, ODD_PRICE_SHARE};

const UNCOMPARED: &str =
    "The node could not get all of the recent swaps, and so may not warn you of a bad price.";

/// From this share of a power of ten, five digits round up to that power.
const ROUNDS_UP: f64 = 0.999_995;

/// Whole coins for one token, to the base unit and to at least five significant digits. The page does the same.
pub fn coins_each(unit_price: f64) -> String {
    let coins = unit_price / 1e8;
    format!("{coins:.*}", (4.0 - (coins / ROUNDS_UP).log10().floor()).clamp(8.0, 30.0) as usize)
}

/// The prices of one token in the latest swaps.
#[derive(Clone, Debug, Default)]
pub(crate) struct Prices {
    pub latest: Vec<f64>,
    pub extent: Extent,
}

/// How many of the latest swaps the node has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Extent {
    #[default]
    Whole,
    /// Most providers are silent or lack the blocks, and the others prove no swap. Waiting would bring no more.
    Unheard,
    /// More may yet come.
    Provisional,
}

impl Prices {
    /// Weighs the price in `advice`, for a trade of so many tokens on that side.
    pub fn weigh(&self, rows: &BestRows, (side, tokens): (Side, Tokens), advice: &mut Advice) {
        let Some(unit_price) = advice.unit_price else { return };
        if self.extent != Extent::Whole {
            advice.warn(UNCOMPARED.into());
        }
        advice.provisional |= self.extent == Extent::Provisional;
        self.benchmarks(rows, (side, tokens)).weigh(side, unit_price, advice);
    }

    /// Weighs each swap of a market order's preview, since cheap ones hide a dear one in the mean. It
    /// also names the price for all `wanted` tokens beyond which the order's own swaps would be far.
    pub fn weigh_swaps(
        &self,
        rows: &BestRows,
        (side, wanted): (Side, Units),
        preview: &mut Traded,
    ) {
        let benchmarks = self.benchmarks(rows, (side, Tokens(preview.tokens.0 as u64)));
        let Some(edge) = benchmarks.edge_for_a_swap(side) else { return };
        let whole = edge * wanted.0 as f64;
        let whole = if side == Side::Buy { whole.floor() } else { whole.ceil() };
        preview.far_limit = Some((whole as u64).into());
        let is_far = |fill: &&Fill| {
            fill.price.is_some_and(|it| is_beyond(side, it.0 as f64 / fill.tokens.0 as f64, edge))
        };
        let far = Units(preview.fills.iter().filter(is_far).map(|fill| fill.tokens.0).sum());
        if far > Units(0) && !std::mem::replace(&mut preview.advice.far_price, true) {
            preview.advice.warn(format!(
                "Check the price: {} of this would trade beyond {} coin per KST, which is far from \
                 the market's.",
                far.named(Asset::TOKEN),
                coins_each(edge)
            ));
        }
    }

    fn benchmarks(&self, rows: &BestRows, (side, tokens): (Side, Tokens)) -> Benchmarks {
        let [at_once, rivals] = [side.opposite(), side].map(|side| rows.unit_price(side, tokens));
        Benchmarks::new(self.latest.clone(), at_once, rivals)
    }
}

/// The prices that a trade is weighed against, in base units for one token.
struct Benchmarks {
    /// That of the latest swaps.
    median: Option<f64>,
    book: Option<f64>,
}

impl Benchmarks {
    /// The book would give the trade's amount `at_once` for one price, and `rivals` list it on the trade's
    /// own side for another. Anyone can list any price at no risk, so that counts only if there is nothing else.
    fn new(mut swaps: Vec<f64>, at_once: Option<f64>, rivals: Option<f64>) -> Self {
        swaps.sort_by(f64::total_cmp);
        let median = swaps.get(swaps.len() / 2).copied();
        Self { median, book: at_once.or(rivals.filter(|_| median.is_none())) }
    }

    /// The worst price for `side` that is far from neither.
    fn edge(&self, side: Side) -> Option<f64> {
        let edges = self.median.into_iter().chain(self.book).map(|usual| edge_of(side, usual));
        edges.reduce(if side == Side::Buy { f64::min } else { f64::max })
    }

    /// The same for one swap of a market order. The book's price is the mean of that order's own swaps, and a
    /// bargain among them must not make the median's price far.
    fn edge_for_a_swap(&self, side: Side) -> Option<f64> {
        let edge = self.edge(side)?;
        Some(match (self.median, side) {
            (Some(median), Side::Buy) => edge.max(median * (1.0 + ODD_PRICE_SHARE)),
            (Some(median), Side::Sell) => edge.min(median * (1.0 - ODD_PRICE_SHARE)),
            (None, _) => edge,
        })
    }

    /// Warns of a `unit_price` that is much worse for `side`, and says whether it is far worse.
    fn weigh(&self, side: Side, unit_price: f64, advice: &mut Advice) {
        advice.far_price |= self.edge(side).is_some_and(|edge| is_beyond(side, unit_price, edge));
        let of_swaps = self.median.and_then(|it| warning(side, unit_price, it, "recent swaps"));
        // A nearer price is warned of if it crosses the book.
        let book = self.book.filter(|&usual| is_beyond(side, unit_price, edge_of(side, usual)));
        let of_book = book.and_then(|usual| warning(side, unit_price, usual, "the book"));
        of_swaps.into_iter().chain(of_book).for_each(|text| advice.warn(text));
    }
}

fn edge_of(side: Side, usual: f64) -> f64 {
    if side == Side::Buy { usual * FAR_PRICE_FACTOR } else { usual / FAR_PRICE_FACTOR }
}

fn is_beyond(side: Side, unit_price: f64, edge: f64) -> bool {
    if side == Side::Buy { unit_price > edge } else { unit_price < edge }
}

fn warning(side: Side, unit_price: f64, usual: f64, source: &str) -> Option<String> {
    let (loss, way) = match side {
        Side::Buy => (unit_price / usual - 1.0, "above"),
        Side::Sell => (1.0 - unit_price / usual, "below"),
    };
    // Rounding down keeps a sale that brings anything from reading as 100% below.
    let percent = (loss * 100.0 + 1e-9).floor();
    (loss > ODD_PRICE_SHARE).then(|| {
        format!(
            "Check the price: it is {percent}% {way} that of {source}, {} coin per KST.",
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

    fn weigh(side: Side, price: f64, swaps: &[f64], [at_once, rivals]: [Option<f64>; 2]) -> Advice {
        let mut advice = Advice::default();
        Benchmarks::new(swaps.into(), at_once, rivals).weigh(side, price, &mut advice);
        advice
    }

    #[test]
    fn a_price_that_rounds_up_to_a_power_of_ten_gains_no_digit() {
        let shown = [9_999.94, 9_999.96, 10_000.0].map(coins_each);
        assert_eq!(shown, ["0.000099999", "0.00010000", "0.00010000"]);
    }

    #[test]
    fn a_price_is_far_from_swaps_or_takers_and_from_rivals_only_if_there_are_neither() {
        let (none, far) = (None, Some(200.0));
        for (swaps, book, is_far) in [
            (&[200.0][..], [none, none], true),
            (&[140.0], [none, none], false),
            (&[100.0], [far, none], true),
            (&[], [none, far], true),
            (&[100.0], [none, far], false),
            (&[], [Some(100.0), far], false),
            (&[], [none, none], false),
        ] {
            let advice = weigh(Side::Sell, 100.0, swaps, book);
            assert_eq!(advice.far_price, is_far, "{swaps:?} {book:?}");
            assert!(!is_far || advice.warning.unwrap().contains("50% below"));
        }
        let purchase = |price| weigh(Side::Buy, price, &[200.0], [none; 2]).far_price;
        assert_eq!([1.0, 299.0, 301.0].map(purchase), [false, false, true]);
    }

    #[test]
    fn a_bargain_in_the_book_makes_no_swap_at_the_median_far() {
        for (side, book, usual, far) in
            [(Side::Buy, 40.0, 105.0, 120.0), (Side::Sell, 400.0, 95.0, 80.0)]
        {
            let edge =
                Benchmarks::new(vec![100.0], Some(book), None).edge_for_a_swap(side).unwrap();
            assert_eq!([usual, far].map(|price| is_beyond(side, price, edge)), [false, true]);
        }
    }

    #[test]
    fn only_a_price_that_is_much_worse_than_the_median_is_warned_of() {
        let warning = |side, price| weigh(side, price, &[1e9, 200.0, 1.0], [None; 2]).warning;
        for (side, price) in
            [(Side::Buy, 219.0), (Side::Buy, 2.0), (Side::Sell, 181.0), (Side::Sell, 1e6)]
        {
            assert_eq!(warning(side, price), None);
        }
        assert!(warning(Side::Buy, 500.0).unwrap().contains("150% above"));
        let sale = warning(Side::Sell, 0.8).unwrap();
        assert!(sale.contains("99% below") && sale.contains("0.0000020000 coin"), "{sale}");
        assert_eq!(weigh(Side::Sell, 0.8, &[], [None; 2]).warning, None);
    }
}
