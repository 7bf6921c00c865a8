//! A maker's answers to the takers of its live quotes.

use std::sync::Mutex;

use kestrel_market::message::Reply;
use kestrel_market::{Maker, Step};

use super::channel::Key;
use super::{Market, lock};
use crate::platform::random;

/// What a maker needs to answer takers.
pub(super) struct Counter {
    pub key: Key,
    maker: Mutex<Maker>,
}

impl Market {
    pub(super) fn counter(&self) -> Option<&Counter> {
        if self.0.counter.get().is_none() {
            let _ = self
                .0
                .counter
                .set(Counter { key: Key::new()?, maker: Maker::new(random().ok()?).into() });
        }
        self.0.counter.get()
    }

    /// A reply to a taker's request. It holds a signature only once the wallet has saved the swap.
    pub(super) async fn answer(&self, sealed: Vec<u8>) -> Option<Vec<u8>> {
        let (counter, purse) = (self.0.counter.get()?, &self.0.purse);
        lock(&counter.maker).admit(self.now().elapsed).then_some(())?;
        let (exchange, request) = counter.key.open(&sealed)?;
        let market = self.clone();
        let step = purse.with(move |wallet, ledger| {
            let counter = market.0.counter.get().expect("set above");
            Ok(lock(&counter.maker).answer(wallet, ledger, market.now(), request))
        });
        let reply: Reply = match step.await.ok()? {
            Step::Reply(reply) => reply,
            Step::Settle(settlement) => {
                let (exist, now) = (purse.are_unspent(settlement.inputs.clone()).await, self.now());
                purse
                    .serve(move |wallet, ledger| Ok(settlement.settle(wallet, ledger, now, exist)))
                    .await
                    .ok()?
            }
        };
        exchange.answer(&reply)
    }
}
