//! Keeps the cancellations with which sellers end their offers, and sends each once its lock time has passed.
//! Blocks reach that time about 7 blocks after the clock does, so meanwhile it tells buyers that the offer is gone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError};

use bitcoin::OutPoint;
use itertools::Itertools;
use kestrel_messages::Ending;
use kestrel_messages::limits::MAX_PARCEL_TRANSACTIONS;
use kestrel_messages::outspend::{Outspend, OutspendQuery, Outspends};
use kestrel_node::{Handle, Market, Setup, blocking};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::BaseNode;
use crate::limits::{ENDING_GRACE_BLOCKS, ENDING_TRIED_SECONDS, MAX_ENDINGS, OFFER_CHECK};
use crate::register::Register;

/// Clones are cheap.
#[derive(Clone)]
pub struct Endings {
    shelf: Arc<Mutex<Shelf>>,
    /// The lots whose ends have passed by the clock. They are apart from the shelf, which waits for the disk.
    ended: watch::Receiver<BTreeSet<OutPoint>>,
    market: Market,
}

struct Shelf {
    register: Register,
    /// At the last block. Endings with an earlier time are due.
    median_time: u64,
    held: BTreeMap<OutPoint, Held>,
}

#[derive(Clone)]
struct Held {
    /// The output's earliest.
    ending: Ending,
    /// The offer's own ending, if that is a spare. A spare may be too cheap to be mined by the offer's end.
    later: Option<Ending>,
    /// How often a dearer ending has taken the earliest one's place.
    raises: u32,
    /// The height since which the ledger has lacked the offer's tokens.
    absent_since: Option<u32>,
    /// The offer's tokens at the last block.
    tokens: u64,
}

pub fn attach(setup: &mut Setup, base: BaseNode) -> Endings {
    let handle = setup.handle();
    let opened = Register::open(setup.disk(), "endings", handle.unix_time());
    let shelf = Arc::new(Mutex::new(Shelf::new(opened)));
    let (noted, ended) = watch::channel(BTreeSet::new());
    let endings = Endings { shelf, ended, market: setup.market() };
    setup.spawn(endings.clone().pass_over_ended(handle.clone(), noted));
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
    /// Calls an unspent offer gone if it has ended. A purchase that came in time still shows, since the
    /// seller leaves that alone.
    pub fn correct(&self, query: &OutspendQuery, mut answer: Outspends) -> Outspends {
        let ended = self.ended.borrow();
        for ((lot, _), state) in query.outputs.iter().zip(&mut answer.outputs) {
            if *state == Outspend::Unspent && ended.contains(lot) {
                *state = Outspend::Gone;
            }
        }
        answer
    }

    /// The book forgets within a few blocks that it was to pass over an offer, so each block repeats that.
    async fn pass_over_ended(self, handle: Handle, noted: watch::Sender<BTreeSet<OutPoint>>) {
        let mut last = None;
        loop {
            let (now, block) = (handle.unix_time().as_secs(), Some(handle.view().block()));
            let ended = self.with(move |shelf| Some(shelf.ended(now))).await.unwrap_or_default();
            let has_changed = noted.send_replace(ended.clone()) != ended;
            if (std::mem::replace(&mut last, block) != block || has_changed) && !ended.is_empty() {
                self.market.pass_over(Vec::from_iter(ended)).await;
            }
            sleep(OFFER_CHECK).await;
        }
    }

    /// Keeps endings that their offers' owners have signed, and says of each whether it is on disk.
    pub async fn keep(&self, endings: Vec<Option<Ending>>) -> Option<Vec<bool>> {
        let is_full = self.with(|shelf| Some(shelf.held.len() >= MAX_ENDINGS)).await?;
        if is_full && endings.iter().any(Option::is_some) {
            let mut offered = self.market.offers().await;
            offered.extend(self.market.expected().await);
            return self
                .with(move |shelf| shelf.make_room(&offered, MAX_ENDINGS / 16).add(endings))
                .await;
        }
        self.with(|shelf| shelf.add(endings)).await
    }

    /// Those of these offers that have an ending, each after the time of its last.
    pub async fn ends_of(&self, offered: BTreeSet<OutPoint>) -> BTreeSet<(u64, OutPoint)> {
        let ends = move |shelf: &mut Shelf| {
            let end = |lot| Some((shelf.held.get(&lot)?.last_time(), lot));
            Some(offered.into_iter().filter_map(end).collect())
        };
        self.with(ends).await.unwrap_or_default()
    }

    /// Adds the raw ending to each of those that is still held.
    pub async fn encode(&self, ends: Vec<(u64, OutPoint)>) -> Vec<((u64, OutPoint), Vec<u8>)> {
        let encode = move |shelf: &mut Shelf| {
            let raw =
                |(time, lot)| Some(((time, lot), shelf.held.get(&lot)?.endings().next()?.encode()));
            Some(ends.into_iter().filter_map(raw).collect())
        };
        self.with(encode).await.unwrap_or_default()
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
        let shelf = self.shelf.clone();
        blocking(move || work(&mut shelf.lock().unwrap_or_else(PoisonError::into_inner))).await
    }
}

impl Held {
    fn new(ending: Ending, tokens: u64) -> (OutPoint, Self) {
        (ending.lot(), Self { ending, later: None, raises: 0, absent_since: None, tokens })
    }

    /// Whether another ending is worth a write to the disk. None if it may be so once it is due.
    fn needs(&self, other: &Ending, median_time: u64) -> Option<bool> {
        let is_due = |ending: &Ending| ending.time() < median_time;
        if other.time() > self.last_time() {
            // Two copies of a wallet may each have left a spare before the offer's own ending came.
            let is_spare = |later: &Ending| is_due(later) && left_by(other) < left_by(later);
            return Some(self.later.as_ref().is_none_or(is_spare));
        }
        let is_sooner = other.time() < self.ending.time() && !is_due(&self.ending);
        // The first step admits the least raise of a fee. Each next one is twice as large, up to a half,
        // so that an output with the largest reserve causes a dozen writes at most.
        let step = left_by(&self.ending) >> 8_u32.saturating_sub(self.raises).max(1);
        match is_sooner || is_dearer(other, &self.ending, step) {
            true => is_due(other).then_some(true),
            false => Some(false),
        }
    }

    /// Keeps the earliest and the latest. Of two with one time, the [dearer](is_dearer) counts.
    fn take(&mut self, mut other: Ending) {
        let is_raise = is_dearer(&other, &self.ending, 0);
        self.raises += u32::from(is_raise);
        if other.time() < self.ending.time() || is_raise {
            std::mem::swap(&mut self.ending, &mut other);
        }
        if other.time() > self.last_time() {
            self.later = Some(other);
        }
    }

    fn last_time(&self) -> u64 {
        self.later.as_ref().unwrap_or(&self.ending).time()
    }

    /// The later comes first, so that it need not outbid the spare.
    fn endings(&self) -> impl Iterator<Item = &Ending> {
        self.later.iter().chain([&self.ending])
    }
}

/// Whether an ending has the time of the `held` one, and pays over `step` more.
fn is_dearer(ending: &Ending, held: &Ending, step: u128) -> bool {
    ending.time() == held.time() && left_by(ending) + step < left_by(held)
}

fn left_by(ending: &Ending) -> u128 {
    ending.transaction().output.iter().map(|to| u128::from(to.value.to_sat())).sum()
}

impl Shelf {
    fn new((register, records): (Register, Vec<Vec<u8>>)) -> Self {
        let mut shelf = Self { register, median_time: 0, held: BTreeMap::new() };
        shelf.load(&records);
        shelf
    }

    /// The lots that the ledger still has, and whose endings are all due by a clock that reads `now`.
    fn ended(&self, now: u64) -> BTreeSet<OutPoint> {
        let open = self.held.iter().filter(|(_, held)| held.absent_since.is_none());
        open.filter(|(_, held)| held.last_time() < now).map(|(lot, _)| *lot).collect()
    }

    /// Until the ledger has been read, these outrank whatever comes new.
    fn load(&mut self, records: &[Vec<u8>]) {
        for ending in records.iter().filter_map(|raw| Ending::decode(raw)) {
            self.hold(Held::new(ending, u64::MAX));
        }
    }

    fn hold(&mut self, (lot, new): (OutPoint, Held)) {
        match self.held.get_mut(&lot) {
            Some(held) => held.take(new.ending),
            None => _ = self.held.insert(lot, new),
        }
    }

    /// An output gets two endings, and a further one only if it has one that the provider is about to send.
    fn add(&mut self, endings: Vec<Option<Ending>>) -> Option<Vec<bool>> {
        let (mut changed, mut records) = (BTreeMap::<OutPoint, Held>::new(), Vec::new());
        let mut take = |ending: Ending| {
            let (lot, record) = (ending.lot(), ending.encode());
            let held = match changed.get(&lot).or(self.held.get(&lot)).cloned() {
                Some(held) if !held.needs(&ending, self.median_time)? => return Some(()),
                Some(mut held) => {
                    held.take(ending);
                    held
                }
                None => Held::new(ending, 0).1,
            };
            changed.insert(lot, held);
            records.push(record);
            Some(())
        };
        let taken = endings.into_iter().map(|it| it.and_then(&mut take).is_some()).collect();
        self.register.append(&records)?;
        self.held.extend(changed);
        Some(taken)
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
        let copied = self.register.take_in_copies();
        self.load(&copied);
        self.median_time = median_time;
        self.retain(|lot, held| {
            held.tokens = tokens_on(lot).unwrap_or(0);
            held.absent_since = held.absent_since.or(Some(height)).filter(|_| held.tokens == 0);
            held.absent_since.is_none_or(|since| height < since + ENDING_GRACE_BLOCKS)
                && median_time < held.last_time() + ENDING_TRIED_SECONDS
        });
        let open = self.held.values().filter(|held| held.absent_since.is_none());
        let due = open.flat_map(Held::endings).filter(|ending| ending.time() < median_time);
        due.map(Ending::encode).collect()
    }

    fn retain(&mut self, keep: impl FnMut(&OutPoint, &mut Held) -> bool) {
        self.held.retain(keep);
        let all = Vec::from_iter(self.held.values().flat_map(Held::endings));
        self.register.compact(all.into_iter().map(Ending::encode));
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{Transaction, TxIn, absolute::LockTime, transaction::Version};
    use kestrel_store::MemoryDisk;

    use super::*;

    const END: u64 = 1_800_000_000;

    fn ending(vout: u32) -> Ending {
        ending_at(vout, END)
    }

    fn ending_at(vout: u32, time: u64) -> Ending {
        let previous_output = OutPoint { vout, ..OutPoint::null() };
        let input =
            vec![TxIn { previous_output, sequence: bitcoin::Sequence::ZERO, ..TxIn::default() }];
        let lock_time = LockTime::from_consensus(time as u32);
        let tx = Transaction { version: Version::TWO, lock_time, input, output: Vec::new() };
        Ending::new(tx).unwrap()
    }

    fn start(disk: &MemoryDisk, second: u64) -> Shelf {
        let time = std::time::Duration::from_secs(second);
        Shelf::new(Register::open(Arc::new(disk.clone()), "endings", time))
    }

    fn shelf_with(endings: u32) -> (Shelf, MemoryDisk) {
        let disk = MemoryDisk::new();
        let mut shelf = start(&disk, 1);
        shelf.add((0..endings).map(|vout| Some(ending(vout))).collect()).unwrap();
        (shelf, disk)
    }

    fn saved(disk: &MemoryDisk) -> Vec<Ending> {
        start(disk, 2).held.into_values().map(|held| held.ending).collect()
    }

    #[test]
    fn only_an_ending_that_is_due_goes_before_a_later_one() {
        let (mut shelf, disk) = shelf_with(1);
        shelf.review(1, END - 50, |_| Some(9));
        let times = [END - 10, END - 60, END - 70, END];
        let taken = shelf.add(times.map(|time| Some(ending_at(0, time))).into());
        assert_eq!(taken.unwrap(), [false, true, true, true]);
        assert_eq!(saved(&disk), [ending_at(0, END - 60)]);
    }

    fn leaving(sats: u64) -> Option<Ending> {
        let value = bitcoin::Amount::from_sat(sats);
        let output = vec![bitcoin::TxOut { value, ..bitcoin::TxOut::NULL }];
        Ending::new(Transaction { output, ..ending(0).transaction().clone() })
    }

    #[test]
    fn endings_that_are_not_due_cause_two_writes_for_an_output() {
        let (mut shelf, disk) = shelf_with(0);
        for nth in 1..100 {
            shelf.add(vec![leaving(20_000 - 200 * nth), Some(ending_at(0, END + nth))]).unwrap();
        }
        let time = std::time::Duration::from_secs(2);
        assert_eq!(Register::open(Arc::new(disk), "endings", time).1.len(), 2);
    }

    #[test]
    fn only_a_dearer_ending_takes_the_place_of_one_with_its_time() {
        let (mut shelf, disk) = shelf_with(0);
        shelf.review(1, END + 1, |_| Some(9));
        for (sats, kept) in
            [(2_200, 2_200), (2_195, 2_200), (2_000, 2_000), (660, 660), (2_200, 660)]
        {
            shelf.add(vec![leaving(sats)]).unwrap();
            assert_eq!(Some(&shelf.held[&ending(0).lot()].ending), leaving(kept).as_ref());
        }
        assert_eq!(saved(&disk), [leaving(660).unwrap()]);
    }

    #[test]
    fn ever_dearer_endings_cause_a_dozen_writes_for_an_output() {
        let (mut shelf, disk) = shelf_with(0);
        shelf.review(1, END + 1, |_| Some(9));
        for sats in (660..19_660).rev().step_by(10) {
            shelf.add(vec![leaving(sats)]).unwrap();
        }
        let time = std::time::Duration::from_secs(2);
        let writes = Register::open(Arc::new(disk), "endings", time).1.len();
        assert!(writes <= 12, "{writes}");
    }

    #[test]
    fn the_spare_keeps_up_with_a_fee_that_is_raised_by_the_usual_quarter() {
        for held in [2_560, 19_660] {
            let (mut shelf, _) = shelf_with(0);
            shelf.review(1, END + 1, |_| Some(9));
            let fees = std::iter::successors(Some(380), |fee| Some((fee + 190) * 5 / 4));
            for fee in fees.take_while(|fee| fee + 660 <= held).take(5) {
                shelf.add(vec![leaving(held - fee)]).unwrap();
                assert_eq!(left_by(&shelf.held[&ending(0).lot()].ending), (held - fee).into());
            }
        }
    }

    #[test]
    fn an_offers_ending_is_still_sent_beside_a_spare() {
        let early = END - 2 * ENDING_TRIED_SECONDS;
        let both = [ending(0).encode(), ending_at(0, early).encode()];
        for (times, in_one_call) in [[END, early], [early, END]].iter().cartesian_product([1, 2]) {
            let (mut shelf, disk) = shelf_with(0);
            shelf.review(1, early + 1, |_| Some(9));
            for call in times.chunks(in_one_call) {
                shelf.add(call.iter().map(|&time| Some(ending_at(0, time))).collect()).unwrap();
            }
            for mut shelf in [shelf, start(&disk, 2)] {
                assert_eq!(shelf.review(2, END, |_| Some(9)), both[1..]);
                assert_eq!(shelf.review(3, END + 1, |_| Some(9)), both);
            }
        }
    }

    #[test]
    fn an_ending_is_due_after_its_time_and_again_if_a_fork_reopens_its_offer() {
        let (mut shelf, disk) = shelf_with(1);
        let mut due = |height, time, is_open: bool| {
            shelf.review(height, time, |_| is_open.then_some(9)).len()
        };
        assert_eq!([due(1, END, true), due(2, END + 1, true)], [0, 1]);
        assert_eq!([due(3, END + 2, false), due(9, END + 3, true)], [0, 1]);
        due(10, END + 4, false);
        due(10 + ENDING_GRACE_BLOCKS, END + 5, false);
        assert_eq!(saved(&disk), []);
    }

    #[test]
    fn a_full_shelf_keeps_the_endings_of_listed_offers_and_then_of_large_ones() {
        let (mut shelf, disk) = shelf_with(4);
        shelf.review(1, 0, |lot| Some([5, 1, 9, 7][lot.vout as usize]));
        shelf.make_room(&[ending(1).lot()].into(), 2);
        assert_eq!(saved(&disk), [ending(1), ending(2)]);
    }
}
