//! The candles of the blocks that a node has read itself.
//!
//! A page sums up to 100 blocks and names the last of them, so one header shows whether all of it is on a
//! chain. All pages are of one chain, because those that are not go before any block is added.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use kestrel_chain::BlockId;
use kestrel_wallet::Ledger;
use serde::{Deserialize, Serialize};

use super::{Candle, FINE_SECONDS, Interval, PAGE_BLOCKS};
use crate::Trade;

const VERSION: u8 = 1;

/// Where swaps are read from.
pub trait Blocks {
    /// All swaps of a block, in its order. None if the node lacks the block.
    fn trades(&mut self, block: BlockId) -> Option<Vec<Trade>>;

    /// Asked after each block.
    fn should_pause(&mut self) -> bool;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Nothing is left that could be read.
    pub is_done: bool,
    /// A page has got its last block, so the pages are worth saving.
    pub has_filled_page: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Page {
    last: BlockId,
    pub times: RangeInclusive<u32>,
    /// No candle has swaps of two such intervals.
    pub step: Interval,
    /// In the chain's order, which is not always that of their times.
    pub candles: Vec<Candle>,
}

impl Page {
    fn new(last: BlockId, time: u32) -> Self {
        Self { last, times: time..=time, step: Interval::Minute, candles: Vec::new() }
    }

    fn add(&mut self, candle: Candle) {
        let number = |it: &Candle| self.step.number_of(it.time);
        match self.candles.last_mut().filter(|last| number(last) == number(&candle)) {
            Some(last) => *last = last.then(candle),
            None => self.candles.push(candle),
        }
    }

    fn coarsen_if_old(&mut self, now: u32) {
        if self.step < Interval::Hour && now.saturating_sub(*self.times.end()) > FINE_SECONDS {
            self.step = Interval::Hour;
            std::mem::take(&mut self.candles).into_iter().for_each(|candle| self.add(candle));
            self.candles.shrink_to_fit();
        }
    }
}

/// Some blocks in a row.
pub(super) enum Stretch<'a> {
    Read(&'a Page),
    Gap(RangeInclusive<u32>),
}

/// By their numbers. Page 0 ends at height 100.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Pages(BTreeMap<u32, Page>);

impl Pages {
    /// Reads the blocks of the ledger's chain that it has not read, the newest page first, until one is lacking.
    pub fn read(&mut self, ledger: &dyn Ledger, blocks: &mut dyn Blocks) -> Progress {
        let (tip, mut progress) = (ledger.block().height, Progress::default());
        let (Some(newest), Some(off_chain)) = (ledger.header(tip), self.off_chain(ledger)) else {
            return progress;
        };
        self.0.split_off(&off_chain);
        for (number, heights) in cut(ledger.genesis_height() + 1..=tip).rev() {
            let next = self.0.get(&number).map_or(*heights.start(), |page| page.last.height + 1);
            for height in next..=*heights.end() {
                let Some(header) = ledger.header(height) else { return progress };
                let (block, time) = (BlockId { height, hash: header.block_hash() }, header.time);
                let Some(trades) = blocks.trades(block) else {
                    self.0.values_mut().for_each(|page| page.coarsen_if_old(newest.time));
                    return Progress { is_done: true, ..progress };
                };
                let page = self.0.entry(number).or_insert_with(|| Page::new(block, time));
                page.last = block;
                page.times = time.min(*page.times.start())..=time.max(*page.times.end());
                trades.iter().for_each(|trade| page.add(Candle::of(trade, time)));
                progress.has_filled_page |= height % PAGE_BLOCKS == 0;
                if blocks.should_pause() {
                    return progress;
                }
            }
            self.0.entry(number).and_modify(|page| page.coarsen_if_old(newest.time));
        }
        Progress { is_done: true, ..progress }
    }

    /// The number from which the pages are not on the ledger's chain. None if the ledger is damaged.
    fn off_chain(&self, ledger: &dyn Ledger) -> Option<u32> {
        for (number, Page { last, .. }) in self.0.iter().rev() {
            let is_above = last.height > ledger.block().height;
            if !is_above && ledger.header(last.height)?.block_hash() == last.hash {
                return Some(number + 1);
            }
        }
        Some(0)
    }

    /// Covers these heights of the ledger's chain, lowest first. The first is the first of its page. A gap
    /// is cut before the page of each height in `cuts`.
    pub(super) fn stretches(
        &self,
        ledger: &dyn Ledger,
        heights: RangeInclusive<u32>,
        cuts: &[u32],
    ) -> Vec<Stretch<'_>> {
        let mut pages = self.0.range(..self.off_chain(ledger).unwrap_or(0)).peekable();
        let mut stretches = Vec::new();
        for (number, heights) in cut(heights) {
            while pages.next_if(|(other, _)| **other < number).is_some() {}
            let page = pages.peek().filter(|(_, page)| page.last.height == *heights.end());
            match (page, stretches.last_mut()) {
                (Some((_, page)), _) => stretches.push(Stretch::Read(page)),
                (None, Some(Stretch::Gap(gap))) if !cuts.iter().any(|it| heights.contains(it)) => {
                    *gap = *gap.start()..=*heights.end();
                }
                (None, _) => stretches.push(Stretch::Gap(heights)),
            }
        }
        stretches
    }

    /// The contents of their file.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes =
            postcard::to_stdvec(&(VERSION, &self.0)).expect("plain data always encodes");
        bytes.extend(blake3::hash(&bytes).as_bytes());
        bytes
    }

    /// None if the file is damaged, or of another version.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (body, sum) = bytes.split_last_chunk::<32>()?;
        let is_sound = cfg!(fuzzing) || blake3::hash(body) == *sum;
        let body = body.strip_prefix(&[VERSION]).filter(|_| is_sound)?;
        let pages: BTreeMap<u32, Page> = postcard::from_bytes(body).ok()?;
        let is_in_place = |(number, page): (&u32, &Page)| {
            page.last.height.checked_sub(1).is_some_and(|below| below / PAGE_BLOCKS == *number)
        };
        pages.iter().all(is_in_place).then_some(Self(pages))
    }
}

/// The pages that these heights are in, each with its share of them. No height is 0.
fn cut(
    heights: RangeInclusive<u32>,
) -> impl DoubleEndedIterator<Item = (u32, RangeInclusive<u32>)> {
    let (first, last) = heights.into_inner();
    ((first - 1) / PAGE_BLOCKS..last.div_ceil(PAGE_BLOCKS))
        .map(move |it| (it, first.max(it * PAGE_BLOCKS + 1)..=last.min((it + 1) * PAGE_BLOCKS)))
        .filter(|(_, heights)| !heights.is_empty())
}
