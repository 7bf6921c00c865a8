//! Adds pages and hearsay up to the candles of a window.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use kestrel_chain::BlockId;
use kestrel_wallet::Ledger;

use super::api::{self, Basis, Candles, LastSwap, Ticker};
use super::pages::Stretch;
use super::{
    Answer, Candle, EARLIEST_AMONG, Hearsay, Interval, LATEST_AMONG, MAX_CANDLES, PAGE_BLOCKS,
    Pages, Question, Trust, Window,
};

/// All that a node knows of prices at one block.
#[derive(Clone, Copy)]
pub struct Prices<'a> {
    pub ledger: &'a dyn Ledger,
    pub pages: &'a Pages,
    pub hearsay: &'a Hearsay,
    /// The height from which the node has yet to read blocks that it holds. None if it has read them all.
    pub unread_from: Option<u32>,
}

/// A reply, and what it still lacks.
pub struct Series<T> {
    pub reply: T,
    /// What providers could fill in, newest first.
    pub questions: Vec<Question>,
}

impl Prices<'_> {
    /// Up to `limit` candles that begin before a time, or else the newest.
    pub fn candles(&self, interval: Interval, limit: u32, before: Option<u64>) -> Series<Candles> {
        let mut all = self.all(interval);
        if let Some(before) = before.and_then(|it| u32::try_from(it).ok()) {
            let end = before.checked_sub(1).map_or(0, |last| interval.number_of(last) + 1);
            all.end = all.end.min(end).max(all.start);
        }
        let sum = self.sum_last(interval, limit, all.clone());
        let numbers = sum.window.numbers.clone();
        let candle =
            |(number, &(trust, swaps))| api::Candle::new(interval.start_of(number), trust, swaps);
        let reply = Candles {
            basis: self.basis(&[&sum]),
            interval,
            candles: numbers.clone().zip(&sum.candles).map(candle).collect(),
            total: sum.total(),
            next: (all.start < numbers.start).then(|| interval.start_of(numbers.start)),
        };
        Series { reply, questions: sum.questions }
    }

    /// It leaves the book's prices to the caller.
    pub fn ticker(&self) -> Series<Ticker> {
        let latest = |interval, count| self.sum_last(interval, count, self.all(interval));
        let five_minutes = Interval::FiveMinutes;
        let day = latest(five_minutes, (Interval::Day.seconds() / five_minutes.seconds()) as u32);
        let total = day.total();
        let ever = (total.trades == Some(0)).then(|| latest(Interval::Week, MAX_CANDLES));
        let sums = Vec::from_iter([&day].into_iter().chain(&ever));
        let reply = Ticker {
            basis: self.basis(&sums),
            time: (*self.times(&self.heights()).end()).into(),
            last: ever.as_ref().unwrap_or(&day).last,
            day: total,
            change_percent: total
                .open
                .zip(total.close)
                .map(|(open, close)| (close / open - 1.0) * 100.0),
            bid: None,
            ask: None,
        };
        Series { reply, questions: sums.iter().flat_map(|sum| sum.questions.clone()).collect() }
    }

    /// A provider's answer, from its own pages alone. None if the question is of another chain or is malformed,
    /// or if it knows none of the candles.
    pub fn answer(&self, Question { first, last, window }: Question) -> Option<Answer> {
        let starts_page = first == *self.heights().start() || first % PAGE_BLOCKS == 1;
        let is_here = (*self.heights().start()..=last.height).contains(&first)
            && self.block_at(last.height) == Some(last);
        if !(starts_page && is_here && window.is_allowed()) {
            return None;
        }
        let own = Prices { hearsay: &Hearsay::default(), ..*self };
        let Sum { window, candles, .. } = own.sum(window, first..=last.height);
        let known = candles.rsplit(|(trust, _)| *trust != Trust::Verified).next()?;
        (!known.is_empty()).then(|| Answer {
            known_from: window.numbers.end - known.len() as u32,
            candles: known.iter().filter_map(|(_, swaps)| *swaps).collect(),
        })
    }

    /// The heights that can have swaps.
    fn heights(&self) -> RangeInclusive<u32> {
        self.ledger.genesis_height() + 1..=self.ledger.block().height
    }

    /// The numbers of all candles since the token began.
    fn all(&self, interval: Interval) -> Range<u32> {
        let times = self.times(&(self.ledger.genesis_height()..=self.ledger.block().height));
        interval.number_of(*times.start())..interval.number_of(*times.end()) + 1
    }

    /// The earliest and the latest time of these blocks. Any time is possible if the ledger is damaged.
    fn times(&self, heights: &RangeInclusive<u32>) -> RangeInclusive<u32> {
        let (first, last) = (*heights.start().min(heights.end()), *heights.end());
        let time = |height| self.ledger.header(height).map(|header| header.time);
        let earliest = (first..=last).take(EARLIEST_AMONG as usize).map(|it| time(it).unwrap_or(0));
        let latest = (first..=last).rev().take(LATEST_AMONG as usize);
        let latest = latest.map(|it| time(it).unwrap_or(u32::MAX));
        earliest.min().unwrap_or(0)..=latest.max().unwrap_or(u32::MAX)
    }

    fn block_at(&self, height: u32) -> Option<BlockId> {
        Some(BlockId { height, hash: self.ledger.header(height)?.block_hash() })
    }

    fn basis(&self, sums: &[&Sum]) -> Basis {
        let providers = BTreeSet::from_iter(sums.iter().flat_map(|sum| &sum.providers));
        Basis {
            block: self.ledger.block(),
            synced: self.ledger.is_synced(),
            complete: !sums.iter().any(|sum| sum.has_unread),
            reported_by: providers.into_iter().cloned().collect(),
        }
    }

    fn sum_last(&self, interval: Interval, count: u32, Range { start, end }: Range<u32>) -> Sum {
        let numbers = start.max(end.saturating_sub(count.min(MAX_CANDLES)))..end;
        self.sum(Window { interval, numbers }, self.heights())
    }

    fn sum(&self, window: Window, heights: RangeInclusive<u32>) -> Sum {
        let mut sum = Sum::new(window);
        // The newest page ends elsewhere after each block, so it is asked about alone.
        let unread = self.unread_from.map(|from| from.saturating_add(PAGE_BLOCKS - 1));
        let cuts = Vec::from_iter(unread.into_iter().chain([*heights.end()]));
        for stretch in self.pages.stretches(self.ledger, heights, &cuts) {
            match stretch {
                Stretch::Read(page) if page.step <= sum.window.interval => {
                    page.candles.iter().for_each(|candle| sum.add(*candle, Trust::Verified));
                }
                Stretch::Read(page) => sum.doubt(&sum.window.during(&page.times), Trust::Unknown),
                Stretch::Gap(gap) => self.fill(&mut sum, gap),
            }
        }
        sum.questions.reverse();
        sum
    }

    fn fill(&self, sum: &mut Sum, gap: RangeInclusive<u32>) {
        let window = sum.window.during(&self.times(&gap));
        if window.numbers.is_empty() {
            return;
        }
        let is_unread = self.unread_from.is_some_and(|from| from <= *gap.start());
        sum.has_unread |= is_unread;
        let last = self.block_at(*gap.end()).filter(|_| !is_unread);
        let question =
            last.map(|last| Question { first: *gap.start(), last, window: window.clone() });
        let answer = question.as_ref().and_then(|question| self.hearsay.answer(question));
        let Range { start, end } = window.numbers;
        let known_from = answer.map_or(end, |(_, answer)| answer.known_from.clamp(start, end));
        sum.doubt(&Window { numbers: start..known_from, ..window }, Trust::Unknown);
        sum.doubt(&Window { numbers: known_from..end, ..window }, Trust::Unverified);
        if let Some((provider, answer)) = answer {
            let candles = answer.candles.iter().filter(|it| window.place_of(it.time).is_some());
            candles.for_each(|candle| sum.add(*candle, Trust::Unverified));
            sum.providers.push(provider.clone());
        }
        sum.questions.extend(question.filter(|_| known_from > start));
    }
}

/// A window's candles, to which blocks are added in the chain's order.
struct Sum {
    window: Window,
    candles: Vec<(Trust, Option<Candle>)>,
    total: Option<Candle>,
    /// The last swap, unless a later one may be unknown.
    last: Option<LastSwap>,
    has_unread: bool,
    providers: Vec<String>,
    questions: Vec<Question>,
}

impl Sum {
    fn new(window: Window) -> Self {
        let candles = vec![(Trust::Verified, None); window.numbers.len()];
        let (total, last, has_unread, providers, questions) = Default::default();
        Self { window, candles, total, last, has_unread, providers, questions }
    }

    fn add(&mut self, candle: Candle, state: Trust) {
        let Some(place) = self.window.place_of(candle.time) else { return };
        for sum in [&mut self.candles[place].1, &mut self.total] {
            *sum = Some(sum.map_or(candle, |earlier| earlier.then(candle)));
        }
        self.last = Some(LastSwap { unit_price: candle.close, time: candle.time, state });
    }

    /// Some of the next blocks, which may have any time in `part`, are known no better than `trust`.
    fn doubt(&mut self, part: &Window, trust: Trust) {
        for number in part.numbers.clone() {
            let (worst, _) = &mut self.candles[(number - self.window.numbers.start) as usize];
            *worst = trust.max(*worst);
            let last = self.last.map(|last| LastSwap { state: last.state.max(trust), ..last });
            self.last = last.filter(|last| last.state != Trust::Unknown);
        }
    }

    fn total(&self) -> api::Candle {
        let trust = self.candles.iter().map(|(trust, _)| *trust).max().unwrap_or(Trust::Verified);
        let time = self.window.interval.start_of(self.window.numbers.start);
        api::Candle::new(time, trust, self.total)
    }
}
