//! Keeps the cancellations with which sellers end their offers, and sends each once its lock time has passed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError};

use bitcoin::OutPoint;
use itertools::Itertools;
use kestrel_messages::Ending;
use kestrel_messages::limits::MAX_PARCEL_TRANSACTIONS;
use kestrel_node::{Market, Setup, blocking};
use kestrel_store::Journal;

use crate::BaseNode;
use crate::limits::{ENDING_GRACE_BLOCKS, ENDING_TRIED_SECONDS, MAX_ENDINGS};

const JOURNAL: &str = "endings";

/// Clones are cheap.
#[derive(Clone)]
pub struct Endings {
    /// None if the journal can't be read. The provider then takes no ending, and serves all else.
    shelf: Option<Arc<Mutex<Shelf>>>,
    market: Market,
}

struct Shelf {
    journal: Journal,
    /// How many of the journal's records have been dropped since it was last written anew.
    dropped: usize,
    held: BTreeMap<OutPoint, Held>,
}

struct Held {
    ending: Ending,
    /// The height since which the ledger has lacked the offer's tokens.
    absent_since: Option<u32>,
    /// The offer's tokens at the last block.
    tokens: u64,
}

pub fn attach(setup: &mut Setup, base: BaseNode) -> Endings {
    let opened = Journal::open(setup.disk(), JOURNAL).inspect_err(|error| {
        tracing::error!(%error, "cannot keep offers' endings; remove the `{JOURNAL}-*` files and restart")
    });
    let shelf = opened.ok().map(|(journal, records)| {
        let endings = records.iter().filter_map(|raw| Ending::decode(raw));
        // Until the ledger has been read, these outrank whatever comes new.
        let held = endings.map(|ending| Held::new(ending, u64::MAX)).collect();
        Arc::new(Mutex::new(Shelf { journal, dropped: 0, held }))
    });
    let (handle, endings) = (setup.handle(), Endings { shelf, market: setup.market() });
    let sender = endings.clone();
    setup.spawn(async move {
        let mut last = None;
        loop {
            let view = handle.wait_for(|view| view.is_synced() && Some(view.block()) != last).await;
            last = Some(view.block());
            let due = sender.with(move |shelf| {
                let chain = view.ledger.chain();
                let tokens_on = |lot: &OutPoint| Some(view.ledger.entry(lot).ok()??.amount.0);
                Some(shelf.review(chain.height(), chain.median_time().into(), tokens_on))
            });
            sender.send(&base, due.await.unwrap_or_default()).await;
        }
    });
    endings
}

impl Endings {
    /// Keeps an ending that its offer's owner has signed. None unless it is on disk.
    pub async fn keep(&self, ending: Ending) -> Option<()> {
        if self.with(|shelf| Some(shelf.held.len() >= MAX_ENDINGS)).await? {
            let mut offered = self.market.offers().await;
            offered.extend(self.market.expected().await);
            return self
                .with(move |shelf| shelf.make_room(&offered, MAX_ENDINGS / 16).add(ending))
                .await;
        }
        self.with(|shelf| shelf.add(ending)).await
    }

    /// What the full node refuses is sent again after the next block.
    async fn send(&self, base: &BaseNode, due: Vec<Vec<u8>>) {
        for batch in due.chunks(MAX_PARCEL_TRANSACTIONS) {
            let (base, sent) = (base.clone(), batch.to_vec());
            let Ok(verdicts) = blocking(move || base.send_transactions(&sent)).await else {
                return;
            };
            for (raw, _) in batch.iter().zip(verdicts).filter(|(_, verdict)| verdict.is_ok()) {
                self.market.note_taken(raw).await;
            }
        }
    }

    async fn with<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Shelf) -> Option<T> + Send + 'static,
    ) -> Option<T> {
        let shelf = self.shelf.clone()?;
        blocking(move || work(&mut shelf.lock().unwrap_or_else(PoisonError::into_inner))).await
    }
}

impl Held {
    fn new(ending: Ending, tokens: u64) -> (OutPoint, Self) {
        (ending.lot(), Self { ending, absent_since: None, tokens })
    }
}

impl Shelf {
    fn add(&mut self, ending: Ending) -> Option<()> {
        // One for each output, so that each write to the disk has cost somebody a fee.
        if let Some(held) = self.held.get(&ending.lot()) {
            // Another signature of the same transaction is as good.
            let [held, new] = [&held.ending, &ending].map(|it| it.transaction().compute_txid());
            return (held == new).then_some(());
        }
        self.journal.append(&ending.encode()).ok()?;
        self.held.extend([Held::new(ending, 0)]);
        Some(())
    }

    /// Drops `count` endings whose outputs are not `offered`. The book is smaller than the shelf, so no
    /// flood can crowd out those. The smallest go first, since a book may not yet be whole.
    fn make_room(&mut self, offered: &BTreeSet<OutPoint>, count: usize) -> &mut Self {
        let unlisted = self.held.iter().filter(|(lot, _)| !offered.contains(lot));
        let smallest = unlisted.sorted_by_key(|(_, held)| held.tokens).take(count);
        let dropped = BTreeSet::from_iter(smallest.map(|(lot, _)| *lot));
        self.retain(|lot, _| !dropped.contains(lot));
        self
    }

    /// Drops the endings that can be of no more use, and gives those that the next block can hold.
    fn review(
        &mut self,
        height: u32,
        median_time: u64,
        tokens_on: impl Fn(&OutPoint) -> Option<u64>,
    ) -> Vec<Vec<u8>> {
        self.retain(|lot, held| {
            held.tokens = tokens_on(lot).unwrap_or(0);
            held.absent_since = held.absent_since.or(Some(height)).filter(|_| held.tokens == 0);
            held.absent_since.is_none_or(|since| height < since + ENDING_GRACE_BLOCKS)
                && median_time < held.ending.time() + ENDING_TRIED_SECONDS
        });
        let open = self.held.values().filter(|held| held.absent_since.is_none());
        let due = open.map(|held| &held.ending).filter(|ending| ending.time() < median_time);
        due.map(Ending::encode).collect()
    }

    fn retain(&mut self, keep: impl FnMut(&OutPoint, &mut Held) -> bool) {
        let before = self.held.len();
        self.held.retain(keep);
        self.dropped += before - self.held.len();
        if self.dropped > self.held.len() / 4 {
            self.dropped = 0;
            let kept = Vec::from_iter(self.held.values().map(|held| held.ending.encode()));
            // If this fails, the old records are read again at the next start, and dropped again.
            let _ = self.journal.rewrite(&kept);
        }
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{Transaction, TxIn, absolute::LockTime, transaction::Version};
    use kestrel_store::MemoryDisk;

    use super::*;

    const END: u64 = 1_800_000_000;

    fn ending(vout: u32) -> Ending {
        let previous_output = OutPoint { vout, ..OutPoint::null() };
        let input =
            vec![TxIn { previous_output, sequence: bitcoin::Sequence::ZERO, ..TxIn::default() }];
        let lock_time = LockTime::from_consensus(END as u32);
        let tx = Transaction { version: Version::TWO, lock_time, input, output: Vec::new() };
        Ending::new(tx).unwrap()
    }

    fn shelf_with(endings: u32) -> Shelf {
        let (journal, _) = Journal::open(Arc::new(MemoryDisk::default()), JOURNAL).unwrap();
        let mut shelf = Shelf { journal, dropped: 0, held: BTreeMap::new() };
        (0..endings).for_each(|vout| shelf.add(ending(vout)).unwrap());
        shelf
    }

    #[test]
    fn an_ending_is_due_after_its_time_and_again_if_a_fork_reopens_its_offer() {
        let mut shelf = shelf_with(1);
        let mut due = |height, time, is_open: bool| {
            shelf.review(height, time, |_| is_open.then_some(9)).len()
        };
        assert_eq!([due(1, END, true), due(2, END + 1, true)], [0, 1]);
        assert_eq!([due(3, END + 2, false), due(9, END + 3, true)], [0, 1]);
        due(10, END + 4, false);
        due(10 + ENDING_GRACE_BLOCKS, END + 5, false);
        assert!(shelf.journal.read().unwrap().is_empty());
    }

    #[test]
    fn a_full_shelf_keeps_the_endings_of_listed_offers_and_then_of_large_ones() {
        let mut shelf = shelf_with(4);
        shelf.review(1, 0, |lot| Some([5, 1, 9, 7][lot.vout as usize]));
        shelf.make_room(&[ending(1).lot()].into(), 2);
        assert_eq!(shelf.journal.read().unwrap(), [ending(1).encode(), ending(2).encode()]);
    }
}
