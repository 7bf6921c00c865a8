//! A trader's books at the end of a run.

use anyhow::{Context, Result};
use kestrel_scenario::{Books, Delivery, Holdings, Item, Millis};
use kestrel_wallet::api::{Activity, Balance, Kind, State};

/// The most blocks that are mined for the traders' last transactions.
pub const CLOSING_BLOCKS: usize = 10;

/// What a node says of its wallet at one block.
pub struct Statement {
    pub balance: Balance,
    pub items: Vec<Activity>,
    pub descriptors: Vec<String>,
}

impl Statement {
    pub fn unsettled(&self) -> impl Iterator<Item = &Activity> {
        self.items.iter().filter(|item| match item.state {
            State::Pending | State::Reorged | State::Cancelling => true,
            State::Signed => item.offer.as_ref().is_none_or(|offer| !offer.open),
            _ => false,
        })
    }

    pub fn books(&self, actual: Holdings) -> Result<Books> {
        let Balance { tokens, coin, .. } = &self.balance;
        let shown = Holdings {
            tokens: tokens.total.0 as i64,
            coin: coin.total.context("no coin total")?.0 as i64,
        };
        let mut books = Books { actual, shown, items: Vec::new(), fees: 0 };
        for item in &self.items {
            let known = |figure: Option<_>| {
                figure.with_context(|| format!("item {} lacks a figure", item.id))
            };
            let is_confirmed = matches!(item.state, State::Confirmed | State::Final);
            // What is still unconfirmed shows a fee that it has yet to pay.
            let is_over =
                is_confirmed || matches!(item.state, State::Cancelled | State::Conflicted);
            if is_over || item.offer.as_ref().is_some_and(|offer| offer.open) {
                books.fees += known(item.fee)?.0 as i64;
            }
            if is_confirmed {
                let legs = Holdings {
                    tokens: known(item.tokens.or(item.claimed_tokens))?.0 as i64,
                    coin: known(item.coin)?.0 as i64,
                };
                books.items.push(Item {
                    id: item.id,
                    is_swap: matches!(item.kind, Kind::Buy | Kind::Sell),
                    legs,
                });
            }
        }
        Ok(books)
    }
}

/// How a swap fared. Its call began at `called` unless a crash cut that short, and `item` is the swap
/// as the trader's history has it at the end.
pub fn delivery(
    called: Option<Millis>,
    arrived: Option<Millis>,
    item: Option<&Activity>,
) -> Delivery {
    match (called, arrived) {
        (Some(called), Some(arrived)) => Delivery::After(arrived.saturating_sub(called)),
        (None, _) => Delivery::Interrupted,
        _ if item.is_some_and(|item| item.state == State::Conflicted) => Delivery::Interrupted,
        _ => Delivery::Never,
    }
}
