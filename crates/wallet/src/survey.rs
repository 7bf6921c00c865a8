//! Finds the orders that a later copy of the wallet's file has signed, before a new idempotency key
//! counts as unused.
//!
//! Any start may be from an older file, so the first new key after it has each provider list the
//! [tags](crate::idempotency) in its mempool, and name its tip. What is no longer in that mempool is
//! in the blocks up to that tip, which the search then covers. One honest provider is enough. A liar
//! can't guess a key's tag, and can only make the first key wait.

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::{OutPoint, Script, Sequence, Transaction, TxIn, Txid};
use kestrel_chain::BlockId;
use serde::{Deserialize, Serialize};

use crate::coverage::Gap;
use crate::filter::{fingerprint, script_item};
use crate::idempotency::is_tag;
use crate::limits::{MAX_LISTED_TAGS, MAX_PREFIXES, SEARCH_GRACE, UNHEARD_AFTER};
use crate::lookup::{Fingerprint, Prefixes};
use crate::query::Query;
use crate::record::Record;
use crate::search::Witnesses;
use crate::{Error, Ledger, ProviderKey, Wallet};

/// An input whose sequence number has the form of a tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tagged {
    pub txid: Txid,
    pub from: OutPoint,
    pub sequence: Sequence,
}

impl Tagged {
    pub fn inputs(txid: Txid, tx: &Transaction) -> impl Iterator<Item = Self> {
        let tagged =
            move |it: &TxIn| Self { txid, from: it.previous_output, sequence: it.sequence };
        tx.input.iter().filter(|it| is_tag(it.sequence)).map(tagged)
    }

    /// What a wallet asks for to get the inputs that spend an output with this script.
    pub fn owner(script: &Script) -> Option<Fingerprint> {
        let key = script.is_p2tr().then(|| script.as_bytes().last_chunk())??;
        Some(fingerprint(&script_item(false, key)))
    }

    /// A provider's answer from all the tagged inputs in its mempool, each with its [owner](Self::owner).
    pub fn select(
        all: impl Iterator<Item = (Fingerprint, Self)>,
        owners: &Prefixes,
    ) -> Option<Vec<Self>> {
        let ranges = owners.ranges()?;
        let is_asked = |owner: &Fingerprint| {
            let place = ranges.partition_point(|range| range.end() < owner);
            ranges.get(place).is_some_and(|range| range.contains(owner))
        };
        Some(all.filter(|it| is_asked(&it.0)).map(|it| it.1).take(MAX_LISTED_TAGS).collect())
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    Needless,
    #[default]
    Unwanted,
    /// It has the time at which the wait for slow providers ends, once that has begun.
    Wanted(Option<Duration>),
    Done,
}

#[derive(Default)]
pub(crate) struct Survey {
    /// The file is known to be a copy, and other copies' orders may yet turn up. Only this is saved.
    pub is_copy: bool,
    stage: Stage,
    /// Each provider's tip, and what its mempool held just before.
    reports: BTreeMap<ProviderKey, (BlockId, Vec<Tagged>)>,
}

impl Survey {
    /// For a new seed, of which there is no other file.
    pub fn needless() -> Self {
        Self { stage: Stage::Needless, ..Self::default() }
    }

    pub fn want(&mut self) {
        if self.stage == Stage::Unwanted {
            self.stage = Stage::Wanted(None);
        }
    }

    /// A provider that is late is still asked after the end. Until then, so is one whose tip is not on
    /// the chain, since that block may hold an order.
    pub fn lacks(&self, provider: &ProviderKey, ledger: &dyn Ledger) -> bool {
        match self.reports.get(provider) {
            Some((tip, _)) => !self.is_done() && ledger.contains(*tip) != Some(true),
            None => matches!(self.stage, Stage::Wanted(_) | Stage::Done),
        }
    }

    pub fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Needless | Stage::Done)
    }

    pub fn note(&mut self, provider: ProviderKey, tip: BlockId, mut tags: Vec<Tagged>) {
        tags.truncate(MAX_LISTED_TAGS);
        self.reports.insert(provider, (tip, tags));
    }
}

impl Wallet {
    pub(crate) fn ask_for_tags(&self) -> Query {
        let owners = self.keys.watched().map(|key| fingerprint(&script_item(false, key)));
        let mut owners = Vec::from_iter(owners.take(MAX_PREFIXES));
        owners.sort_unstable();
        Query::Tags(Prefixes::new(&owners, 1))
    }

    /// What providers have listed, apart from the transactions that this file has signed.
    pub(crate) fn listed_tags(&self) -> impl Iterator<Item = Tagged> {
        let all = self.survey.reports.values().flat_map(|(_, tags)| tags).copied();
        all.filter(|tag| self.graph.txs.get(&tag.txid).is_none_or(|known| known.made.is_none()))
    }

    /// Refuses until the survey is over.
    pub(crate) fn check_surveyed(&mut self) -> Result<(), Error> {
        self.survey.want();
        let coverage = self.coverage();
        let is_pruned = matches!(coverage.gap, Some(Gap::Pruned { .. }));
        match coverage.why_no_total() {
            _ if self.survey.is_done() => Ok(()),
            Some(why) if self.survey.is_copy && is_pruned => Err(Error::WrongState(format!(
                "this copy of the wallet can't tell whether that idempotency key has been used, so it takes only orders without one. {why}"
            ))),
            _ => Err(Error::Rescanning(self.scanned())),
        }
    }

    /// Ends the survey once every witness has shown its mempool and its blocks, or has had its time.
    /// A known copy needs at least one of them, and gives the others as long as a balance does. Gives
    /// the time at which to call this again.
    pub(crate) fn conclude_survey(
        &mut self,
        ledger: &dyn Ledger,
        witnesses: &Witnesses,
        now: Duration,
    ) -> Option<Duration> {
        let Survey { is_copy, stage: Stage::Wanted(deadline), ref reports } = self.survey else {
            return None;
        };
        let has_shown = |provider: &ProviderKey| {
            reports.get(provider).is_some_and(|&(tip, _)| {
                ledger.contains(tip) == Some(true) && self.search.cursor(provider) >= tip.height
            })
        };
        let expected = witnesses.expected.iter().filter(|_| is_copy);
        let shown = Vec::from_iter(witnesses.present.iter().chain(expected).map(has_shown));
        if is_copy && (!shown.contains(&true) || self.coverage().why_no_total().is_some()) {
            return None;
        }
        let deadline = deadline.unwrap_or(now + if is_copy { UNHEARD_AFTER } else { SEARCH_GRACE });
        if now < deadline && (shown.is_empty() || shown.contains(&false)) {
            self.survey.stage = Stage::Wanted(Some(deadline));
            return Some(deadline);
        }
        self.survey.stage = Stage::Done;
        if is_copy && self.listed_tags().next().is_none() {
            self.record(Record::Copied(false));
        }
        None
    }
}
