//! A default order beside a maker whose price moves while the trader reads the preview.

use std::time::Duration;

use kestrel_ledger::Tokens;
use kestrel_market::OrderError;
use kestrel_market::api::{Order, Traded};
use kestrel_wallet::api::Units;
use kestrel_wallet::{Error, Posting, Side, Terms};

use super::floor::{Floor, TAKER};

const EACH: i128 = 10_000;

fn place(floor: &mut Floor, side: Side, order: Order) -> Result<Box<Traded>, OrderError> {
    floor.nodes[TAKER].trading.order(side, order, None);
    floor.run(Duration::from_secs(5));
    floor.results.pop().expect("it has ended")
}

/// The preview's bound for 10 tokens, and what the order gets once the maker quotes `later` for each.
fn trade(side: Side, wish: Order, later: i128) -> (i128, Result<i128, OrderError>) {
    let terms = Terms { side: side.opposite(), tokens: Tokens(20), price: 20 * EACH as u64 };
    let posting = Posting { fee_budget: Some(Units(0)), ..Posting::new(terms, Tokens(1), 600) };
    let (mut floor, wish) = (Floor::with(1, posting), Order { tokens: Units(10), ..wish });
    let preview = place(&mut floor, side, Order { dry_run: true, ..wish.clone() }).unwrap();
    assert_eq!(preview.price, Some(Units(10 * EACH)));
    // The taker learns of the change only from the maker.
    floor.is_gossiping = false;
    floor.reprice(later);
    let Traded { limit, max_fee, agreed, bound, .. } = *preview;
    let traded = place(&mut floor, side, Order { limit: Some(limit), max_fee, agreed, ..wish });
    (bound.unwrap().0, traded.map(|traded| traded.price.unwrap().0))
}

#[test]
fn a_default_order_goes_as_far_as_its_previews_bound_and_no_further() {
    for (side, sign) in [(Side::Buy, 1), (Side::Sell, -1)] {
        let (edge, bound) = (EACH + sign * 50, 10 * (EACH + sign * 50));
        assert_eq!(trade(side, Order::default(), edge), (bound, Ok(bound)));
        assert_eq!(trade(side, Order::default(), EACH - sign).1, Ok(10 * (EACH - sign)));
        assert!(trade(side, Order::default(), edge + sign).1.is_err());
    }
}

#[test]
fn the_tolerance_passes_neither_the_traders_own_nor_its_limit() {
    for (side, sign) in [(Side::Buy, 1), (Side::Sell, -1)] {
        let exact = Order { tolerance: Some(0.0), ..Order::default() };
        assert!(matches!(trade(side, exact, EACH + sign), (100_000, Err(_))));
        let limit = 10 * (EACH + sign * 20);
        let limited = Order { limit: Some(Units(limit)), ..Order::default() };
        assert_eq!(trade(side, limited.clone(), EACH + sign * 20), (limit, Ok(limit)));
        assert!(trade(side, limited, EACH + sign * 21).1.is_err());
    }
}

#[test]
fn a_tolerance_out_of_range_is_refused() {
    for tolerance in [-0.1, 10.1, f64::NAN].map(Some) {
        let order = Order { tokens: Units(10), tolerance, dry_run: true, ..Order::default() };
        let refusal = place(&mut Floor::new(), Side::Buy, order).unwrap_err();
        assert!(matches!(refusal, OrderError::Wallet(Error::BadAmount(_))), "{refusal}");
    }
}
