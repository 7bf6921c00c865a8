//! Trading: a trader ends with exactly what its confirmed swaps say, and it ordered each of them.

use crate::{Books, Holdings, Item, Placed};

/// The orders that one node has accepted.
#[derive(Default)]
pub(super) struct Orders(Vec<Placed>);

impl Orders {
    pub fn place(&mut self, order: &Placed) -> Result<(), String> {
        self.0.push(order.clone());
        let Placed { items, repeated, .. } = order;
        require(items == repeated, || {
            format!("answered an order with items {items:?}, and its repeat with {repeated:?}")
        })
    }

    pub fn check(&self, books: &Books) -> Result<(), String> {
        let Books { actual, shown, items, fees } = books;
        require(shown == actual, || format!("shows {shown:?}, but the chain gives it {actual:?}"))?;
        let legs = sum(items.iter().map(|item| item.legs));
        let told = Holdings { coin: legs.coin - fees, ..legs };
        require(told == *actual, || {
            format!("has a history that adds up to {told:?}, but holds {actual:?}")
        })?;

        let mut swaps: Vec<_> = items.iter().filter(|item| item.is_swap).collect();
        for order in self.0.iter().filter(|order| !order.is_quote) {
            let fills: Vec<_> =
                swaps.extract_if(.., |swap| order.items.contains(&swap.id)).collect();
            check_fills(&fills, &[order.terms])?;
        }
        for buys in [true, false] {
            let on_side = |terms: &Holdings| (terms.tokens > 0) == buys;
            let quotes = self.0.iter().filter(|order| order.is_quote).map(|quote| quote.terms);
            let fills: Vec<_> = swaps.iter().copied().filter(|swap| on_side(&swap.legs)).collect();
            check_fills(&fills, &quotes.filter(on_side).collect::<Vec<_>>())?;
        }
        Ok(())
    }
}

/// Each fill must be as good as one of the orders, and together they must not exceed them.
fn check_fills(fills: &[&Item], orders: &[Holdings]) -> Result<(), String> {
    for Item { id, legs, .. } in fills {
        let times = |coin: i64, tokens: i64| i128::from(coin) * i128::from(tokens.abs());
        let meets = |order: &Holdings| {
            legs.tokens.signum() == order.tokens.signum()
                && times(legs.coin, order.tokens) >= times(order.coin, legs.tokens)
        };
        require(orders.iter().any(meets), || {
            format!("swapped {legs:?} in item {id}, which no order of {orders:?} allows")
        })?;
    }
    let (filled, ordered) =
        (sum(fills.iter().map(|fill| fill.legs)).tokens, sum(orders.iter().copied()).tokens);
    require(filled.abs() <= ordered.abs(), || {
        format!("swapped {filled} tokens on orders for {ordered}")
    })
}

fn sum(all: impl Iterator<Item = Holdings>) -> Holdings {
    all.fold(Holdings::default(), |sum, more| Holdings {
        tokens: sum.tokens + more.tokens,
        coin: sum.coin + more.coin,
    })
}

fn require(holds: bool, otherwise: impl FnOnce() -> String) -> Result<(), String> {
    holds.then_some(()).ok_or_else(otherwise)
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOUGHT: Holdings = Holdings { tokens: 10, coin: -100 };

    fn order(is_quote: bool) -> Placed {
        Placed {
            terms: Holdings { tokens: 20, coin: -200 },
            is_quote,
            items: vec![2, 3, 4],
            repeated: vec![2, 3, 4],
        }
    }

    /// Books that add up: a deposit, and then these swaps.
    fn books(swaps: &[Holdings]) -> Books {
        let deposit = Item { id: 1, is_swap: false, legs: Holdings { tokens: 0, coin: 1_000 } };
        let swaps = (2..).zip(swaps).map(|(id, &legs)| Item { id, is_swap: true, legs });
        let items: Vec<_> = [deposit].into_iter().chain(swaps).collect();
        let legs = sum(items.iter().map(|item| item.legs));
        let actual = Holdings { coin: legs.coin - 7, ..legs };
        Books { actual, shown: actual, items, fees: 7 }
    }

    #[test]
    fn each_way_to_end_with_something_else_is_caught() {
        for is_quote in [false, true] {
            let orders = Orders(vec![order(is_quote)]);
            let fair = books(&[BOUGHT, BOUGHT]);
            assert_eq!(orders.check(&fair), Ok(()));
            let faults = [
                (
                    Books { shown: Holdings { tokens: 21, ..fair.shown }, ..fair.clone() },
                    "the chain gives it",
                ),
                (Books { fees: 6, ..fair.clone() }, "adds up to"),
                (Books { items: fair.items[..2].to_vec(), ..fair.clone() }, "adds up to"),
                (books(&[BOUGHT; 3]), "on orders for 20"),
                (books(&[Holdings { coin: -101, ..BOUGHT }]), "no order"),
                (books(&[Holdings { tokens: 0, ..BOUGHT }]), "no order"),
                (books(&[Holdings { tokens: -10, coin: 100 }]), "no order"),
            ];
            for (books, cause) in faults {
                assert!(orders.check(&books).unwrap_err().contains(cause), "{books:?}");
            }
        }
    }

    #[test]
    fn a_repeat_that_trades_again_is_caught() {
        assert!(Orders::default().place(&Placed { repeated: vec![5], ..order(false) }).is_err());
    }
}
