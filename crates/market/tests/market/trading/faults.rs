//! Trading under faults. This file has what the subjects share.

mod ancestors;
mod blocks;
mod hosts;
mod liars;
mod listings;
mod orders;
mod races;
mod silence;

use super::*;

const ASK: Terms = Terms { side: Side::Sell, tokens: Tokens(300), price: 30_000 };

fn purchase(tokens: u64, limit: u64) -> Order {
    Order { tokens: tokens.into(), limit: Some(limit.into()), ..Order::default() }
}

impl Floor {
    fn order(&mut self, order: Order) -> Result<Box<Traded>, OrderError> {
        self.nodes[TAKER].trading.order(Side::Buy, order, None);
        self.run(seconds(30.0));
        self.results.pop().unwrap()
    }

    fn asks(&self) -> usize {
        self.nodes[TAKER].gossip.book().rows(Side::Sell, self.now).len()
    }

    fn has_signed(&self) -> bool {
        self.nodes[TAKER].trader.items().iter().any(|item| item.kind == Kind::Buy)
    }
}
