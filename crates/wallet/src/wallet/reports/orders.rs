//! What the history shows of a limit order.

use crate::api::{LimitOrder, Refused, RefusedPart, State, Units};
use crate::intents::Mandate;
use crate::wallet::Report;

impl Report<'_> {
    /// Why providers refuse to cancel a part of an order that is over, which the folded history would not show.
    pub fn refusal_of_order(&self, order: u64) -> Option<Box<Refused>> {
        self.activities.get(order).ok().filter(|it| it.state == Some(State::Cancelling))?;
        let cancelling = self.parts(order).filter(|(_, it)| it.state == Some(State::Cancelling));
        let mut refusals = cancelling.filter_map(|(id, _)| self.figures(id).ok()?.refusal);
        refusals.find(|refusal| refusal.of == RefusedPart::Cancellation)
    }

    /// The figures of an item that is a limit order.
    pub fn limit_order(&self, order: u64) -> Option<LimitOrder> {
        let saved = self.limit_orders.get(order).ok()?;
        let Mandate { terms, lots, ends, .. } = saved.mandate;
        let (mut traded, mut confirmed, mut resting, mut price) = (0, 0, 0, Some(0));
        let mut unplaced = i128::from(self.unplaced_tokens(order).unwrap_or_default().0);
        let (mut listed, mut holders) = (0, Vec::new());
        for item in saved.parts.iter().filter_map(|&part| self.figures(part).ok()) {
            let tokens = item.tokens.or(item.claimed_tokens).unwrap_or_default().0.abs();
            let is_mined = matches!(item.state, State::Confirmed | State::Final);
            // Of two swaps that exclude each other, only the likelier counts.
            let is_expected = item.txid.is_some_and(|txid| self.view().is_leading(txid));
            match item.state {
                State::Cancelling | State::Cancelled | State::Conflicted => {}
                State::Negotiating => {
                    resting += tokens;
                    listed += i128::from(self.listed_of(item.id).0);
                }
                _ if !is_mined && let Some(lot) = item.offer => {
                    let tokens =
                        if self.is_mined_or_leading(lot.outpoint.txid) { tokens } else { 0 };
                    holders.extend(lot.end_held_by.filter(|_| tokens > 0));
                    match self.why_unlisted(item.id) {
                        Some(_) => unplaced += tokens,
                        None => {
                            resting += tokens;
                            let is_listed = lot.open && self.pause_of(item.id).is_none();
                            listed += if is_listed { tokens } else { 0 };
                        }
                    }
                }
                _ if is_mined || is_expected => {
                    traded += tokens;
                    confirmed += if is_mined { tokens } else { 0 };
                    price = price.zip(item.coin).map(|(sum, coin)| sum + coin.0.abs());
                }
                _ => {}
            }
        }
        Some(LimitOrder {
            side: terms.side,
            tokens: terms.tokens.0.into(),
            limit: terms.price.into(),
            standing: lots.is_some(),
            ends,
            end_held_by: holders.into_iter().min(),
            traded: Units(traded),
            confirmed: Units(confirmed),
            price: price.map(Units),
            resting: Units(resting),
            listed: Units(listed),
            unplaced: Units(unplaced),
            fee: self.fees_of_order(order).map(Units),
            parts: saved.parts.clone(),
        })
    }

    /// Why some of an order is not in the book.
    pub fn pause_of_order(&self, order: u64) -> Option<String> {
        let saved = self.limit_orders.get(order).ok()?;
        let locked = || self.custody.signer().map(drop).err().map(|error| error.to_string());
        let held = || self.line_coin(order).err().map(|error| error.to_string());
        let own = self
            .has_work(order)
            .then(|| locked().or(saved.obstacle.clone()).or_else(held))
            .flatten();
        let mut open = saved.parts.iter().filter(|part| self.activities.unsettled.contains(part));
        let pause = |&part| self.why_unlisted(part).or_else(|| Some(self.pause_of(part)?.into()));
        own.or_else(|| open.find_map(pause))
    }
}
