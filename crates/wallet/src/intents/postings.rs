//! The wallet's live quotes as they were posted, and the items that belong to each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bitcoin::OutPoint;
use kestrel_chain::BlockId;
use kestrel_ledger::Tokens;
use serde::{Deserialize, Serialize};

use crate::base::{Error, Result, Terms};
use crate::intents::Retraction;

/// The part of a quote that its item shows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Quoted {
    pub rate: Terms,
    /// The smallest part whose price full nodes relay, or the maker's own if that is larger.
    pub least: Tokens,
    /// Unix seconds.
    pub expires: u64,
}

/// How much a quote may trade from one of its fills on. Naming a new amount starts a new count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub(crate) first_fill: usize,
    pub(crate) tokens: Tokens,
}

/// What a maker has last said of a quote.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Settings {
    pub quoted: Quoted,
    pub quota: Quota,
    /// The maker's own least part.
    pub least: Tokens,
    /// In base units for 1,000 virtual bytes.
    pub least_fee_rate: Option<u64>,
    /// The most that splitting the stock and cancelling refused fills may cost, in base units.
    pub fee_budget: u64,
}

/// What an item is to its quote.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Part {
    Fill,
    Split,
    /// It stands for the quote, whose earlier item a fill has taken over.
    Successor,
    /// It is a fill whose cancellation the quote's fee budget pays for.
    Cancellation,
    /// It is the quote's first item, and the quote is one of the ladder's.
    Rung,
    /// It is a fill that its owner has agreed to stop, and was told to order again.
    Stopped,
}

pub(crate) struct Posted {
    pub settings: Settings,
    /// The newest item that has stood for the quote.
    pub item: u64,
    pub fills: Vec<u64>,
    pub splits: Vec<u64>,
    pub cancellations: BTreeSet<u64>,
    /// The fills whose amounts never return.
    pub stopped: BTreeSet<u64>,
    /// How many transactions the wallet knew when the quote was first posted.
    pub known_txs: usize,
    /// The block at which its newest fill was signed, if that was since the wallet was opened.
    pub filled_at: Option<BlockId>,
}

/// What is true of the quotes only until the node stops.
///
/// It is never saved. A withdrawal leaves no trace on the chain, so no file can show that it is the
/// newest, and none may list a quote by itself.
#[derive(Clone, Debug, Default)]
pub struct QuoteSession {
    /// The quotes that their owner has posted, changed or resumed since the start.
    pub(crate) active: BTreeSet<u64>,
    /// The elapsed time at which each quote ends, however the wall clock is set back.
    pub(crate) deadlines: BTreeMap<u64, Duration>,
    /// The offers that were as good as sold or cancelled when a bid was compared with the book.
    pub(crate) written_off: BTreeSet<u64>,
}

/// A quote is known by the id of its first item.
#[derive(Default)]
pub(crate) struct Postings {
    all: BTreeMap<u64, Posted>,
    /// Those that are neither withdrawn nor expired. One that is filled stays, since a fill may fail.
    running: BTreeSet<u64>,
    /// The quote for which each item stands, or has stood.
    by_item: BTreeMap<u64, u64>,
    /// The quotes that are or were in the ladder, and those of them that have drawn on its fee budget.
    rungs: BTreeSet<u64>,
    paying_rungs: BTreeSet<u64>,
    /// The outputs in shares that takers may still sign. They are not saved.
    promised: BTreeSet<OutPoint>,
    /// The quotes with shares that takers may still sign. They are not saved.
    pub bound_quotes: BTreeSet<u64>,
    /// When the last of those shares lapses, in the elapsed time of whoever gave it.
    pub bound_until: Duration,
    /// The output on which the quotes are listed, if they are.
    pub stake: Option<OutPoint>,
    /// That of the newest listing.
    pub serial: u64,
    pub retraction: Option<Retraction>,
    /// How often a quote has been changed since the file was last [compacted](crate::storage::compaction).
    pub changes: u64,
    /// How often the owner has posted or changed quotes since the start.
    pub placings: u64,
    pub session: QuoteSession,
    /// Whether the node was synced when the wallet last looked.
    pub is_synced: bool,
    /// Why takers can't find or reach the quotes, if the market has said so.
    pub obstacle: Option<&'static str>,
    /// The standing offers that the market has no room for.
    pub left_out: BTreeSet<OutPoint>,
}

impl Postings {
    pub fn post(&mut self, quote: u64, settings: Settings, known_txs: usize) {
        self.changes += u64::from(self.all.contains_key(&quote));
        let (fills, splits, cancellations, stopped, filled_at) = Default::default();
        let new = || Posted {
            settings,
            item: quote,
            fills,
            splits,
            cancellations,
            stopped,
            known_txs,
            filled_at,
        };
        self.all.entry(quote).or_insert_with(new).settings = settings;
        self.running.insert(quote);
        self.by_item.insert(quote, quote);
    }

    /// None if there is no such quote.
    pub fn attach(&mut self, quote: u64, id: u64, part: Part) -> Option<()> {
        let posted = self.all.get_mut(&quote)?;
        match part {
            Part::Fill => posted.fills.push(id),
            Part::Split => posted.splits.push(id),
            Part::Cancellation => _ = posted.cancellations.insert(id),
            Part::Stopped => _ = posted.stopped.insert(id),
            Part::Successor => {
                posted.item = id;
                self.by_item.insert(id, quote);
            }
            Part::Rung => _ = self.rungs.insert(quote),
        }
        if matches!(part, Part::Split | Part::Cancellation) && self.is_rung(quote) {
            self.paying_rungs.insert(quote);
        }
        Some(())
    }

    pub fn is_rung(&self, quote: u64) -> bool {
        self.rungs.contains(&quote)
    }

    /// It includes the rungs that have ended, so that no later count can equal one from before a fill.
    pub fn fills_of_rungs(&self) -> usize {
        self.rungs.iter().map(|quote| self.all[quote].fills.len()).sum()
    }

    pub fn paying_rungs(&self) -> impl Iterator<Item = &Posted> {
        self.paying_rungs.iter().map(|quote| &self.all[quote])
    }

    pub fn note_filled(&mut self, quote: u64, block: BlockId) {
        self.all.entry(quote).and_modify(|posted| posted.filled_at = Some(block));
    }

    pub fn end(&mut self, quote: u64) {
        self.running.remove(&quote);
        self.session.active.remove(&quote);
        self.session.deadlines.remove(&quote);
    }

    pub fn get(&self, quote: u64) -> Option<&Posted> {
        self.all.get(&quote)
    }

    pub fn is_running(&self, quote: u64) -> bool {
        self.running.contains(&quote)
    }

    pub fn running(&self) -> impl Iterator<Item = (u64, &Posted)> {
        self.running.iter().map(|quote| (*quote, &self.all[quote]))
    }

    pub fn set_promised(&mut self, outputs: BTreeSet<OutPoint>) {
        self.promised = outputs;
    }

    pub fn is_promised(&self, outpoint: &OutPoint) -> bool {
        self.promised.contains(outpoint)
    }

    pub fn of_item(&self, id: u64) -> Option<u64> {
        self.by_item.get(&id).copied()
    }

    pub fn posted(&self, quote: u64) -> Result<&Posted> {
        self.get(quote).ok_or(Error::NotFound(quote))
    }

    pub fn needs_resume(&self, id: u64) -> bool {
        self.of_item(id).is_some_and(|quote| !self.is_active(quote))
    }

    /// Whether the owner has posted, changed or resumed a quote since the node started.
    pub fn is_active(&self, quote: u64) -> bool {
        self.session.active.contains(&quote)
    }
}
