//! Finds the orders that a later copy of the wallet's file has signed, before a new idempotency key
//! counts as unused.
//!
//! Any start may be from an older file, and another copy may have signed while this one slept or stood
//! by. So a new key has each provider list the [tags](crate::idempotency) in its mempool, and name its
//! tip. What is no longer in that mempool is in the blocks up to that tip, which the search then covers.
//! One honest provider is enough. A liar can't guess a key's tag, and can only make the key wait.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bitcoin::Txid;
use kestrel_chain::BlockId;

use crate::coverage::{Coverage, Gap};
use crate::filter::{fingerprint, script_item};
use crate::idempotency::is_tag;
use crate::limits::{
    MAX_LISTED_TAGS, MAX_PREFIXES, MAX_RELAYED_CHAIN, SEARCH_GRACE, SURVEY_LIFE, UNHEARD_AFTER,
};
use crate::lookup::Prefixes;
use crate::query::Query;
use crate::record::Record;
use crate::search::Witnesses;
use crate::{Action, Error, Ledger, ProviderKey, Tagged, Wallet};

/// A provider's tip, and what its mempool held just before.
#[derive(Clone)]
pub(crate) struct Report {
    tip: BlockId,
    pub inputs: Vec<Tagged>,
}

impl Report {
    /// The height of the tip, if that is on the chain and the list had room for every tag.
    pub fn whole_at(&self, ledger: &dyn Ledger) -> Option<u32> {
        let has_room =
            self.inputs.iter().filter(|it| is_tag(it.sequence)).count() < MAX_LISTED_TAGS;
        (has_room && ledger.contains(self.tip)?).then_some(self.tip.height)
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
    reports: BTreeMap<ProviderKey, Report>,
    /// How often the survey has begun anew since the start.
    pub round: u64,
    /// Once a round has ended, whether a known copy's first key is yet to have its own.
    owes_first_key: Option<bool>,
    /// When a new key next needs new lists. It is zero until the first one comes.
    stale_at: Duration,
    /// What each provider listed in earlier rounds, since what leaves a mempool may yet be mined.
    earlier: BTreeMap<ProviderKey, Vec<Tagged>>,
}

impl Survey {
    /// For a new seed, of which there is no other file yet.
    pub fn needless() -> Self {
        Self { stage: Stage::Needless, ..Self::default() }
    }

    pub fn want(&mut self) {
        if self.stage == Stage::Unwanted {
            self.stage = Stage::Wanted(None);
        }
    }

    /// A provider that is late is still asked after the end. Until then, so is one whose answer may
    /// have left an order out.
    pub fn lacks(&self, provider: &ProviderKey, ledger: &dyn Ledger) -> bool {
        match self.stage {
            Stage::Needless | Stage::Unwanted => false,
            Stage::Wanted(_) => self.whole_at(provider, ledger).is_none(),
            Stage::Done => !self.reports.contains_key(provider),
        }
    }

    fn whole_at(&self, provider: &ProviderKey, ledger: &dyn Ledger) -> Option<u32> {
        self.reports.get(provider)?.whole_at(ledger)
    }

    pub fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Needless | Stage::Done)
    }

    /// Whether this is a known copy's first round, or that of its first key. Those have the most to find.
    fn is_thorough(&self) -> bool {
        self.owes_first_key.unwrap_or(self.is_copy)
    }

    fn lists(&self) -> impl Iterator<Item = &Vec<Tagged>> {
        self.reports.values().map(|it| &it.inputs).chain(self.earlier.values())
    }
}

impl Wallet {
    /// Notes that the file is a copy, or may be. Its first new key then waits longer for providers.
    pub fn mark_as_copy(&mut self) {
        self.record(Record::Copied(true));
    }

    /// Begins the survey anew for a new key, unless another key has just done so.
    pub fn renew_survey(&mut self, now: Duration) {
        if now < self.survey.stale_at {
            return;
        }
        let is_first = std::mem::replace(&mut self.survey.stale_at, now + SURVEY_LIFE).is_zero();
        for (provider, Report { mut inputs, .. }) in std::mem::take(&mut self.survey.reports) {
            let mut all = self.survey.earlier.remove(&provider).unwrap_or_default();
            let had = BTreeSet::from_iter(all.iter().map(|it| it.txid));
            inputs.retain(|it| !had.contains(&it.txid));
            all.append(&mut inputs);
            let open = self.still_open(&all).take(MAX_LISTED_TAGS).collect();
            self.survey.earlier.insert(provider, open);
        }
        // Only the first key starts a wait again, or a mute provider could keep it from ending.
        self.survey.stage = Stage::Wanted(match self.survey.stage {
            Stage::Wanted(Some(deadline)) if !is_first => Some(deadline.max(now + SEARCH_GRACE)),
            _ => None,
        });
        self.survey.round += 1;
    }

    pub(crate) fn ask_for_tags(&self) -> Query {
        let owners = self.keys.watched().map(|key| fingerprint(&script_item(false, key)));
        let mut owners = Vec::from_iter(owners.take(MAX_PREFIXES));
        owners.sort_unstable();
        Query::Tags(Prefixes::new(&owners, 1))
    }

    /// A round keeps a provider's first whole list, since what leaves a mempool may yet be mined.
    pub(crate) fn note_tags(
        &mut self,
        ledger: &dyn Ledger,
        provider: ProviderKey,
        (tip, mut inputs): (BlockId, Vec<Tagged>),
    ) {
        inputs.truncate(MAX_LISTED_TAGS);
        let report = Report { tip, inputs };
        if self.survey.whole_at(&provider, ledger).is_none() {
            self.survey.reports.insert(provider, report.clone());
        }
        self.withheld.note(provider, report);
    }

    /// What providers have listed of other copies' transactions that can still be mined.
    pub(crate) fn listed_inputs(&self) -> impl Iterator<Item = Tagged> {
        self.survey.lists().flat_map(|inputs| self.still_open(inputs))
    }

    /// The same for one list. Each is judged alone, so that no liar can add a spent input to an
    /// honest provider's.
    pub(crate) fn still_open(&self, inputs: &[Tagged]) -> impl Iterator<Item = Tagged> {
        let ended = self.shut_out(inputs, |_| false);
        let is_news = move |it: &Tagged| {
            let known = self.graph.txs.get(&it.txid);
            !ended.contains(&it.txid)
                && known.is_none_or(|it| it.made.is_none() && it.block.is_none())
        };
        inputs.iter().copied().filter(is_news)
    }

    /// Whether an unmined transaction of this wallet's would shut a listed one out.
    pub(crate) fn is_contested_order(&self, txid: Txid) -> bool {
        let has_rival = |input: &Tagged| {
            self.graph.spenders(&input.from).any(|(other, known)| {
                other != input.txid && known.made.is_some() && self.is_expected(known)
            })
        };
        let mut lists = self.survey.lists().chain(self.withheld.saved_lists());
        self.graph.txs.get(&txid).is_none_or(|it| it.block.is_none())
            && lists.any(|inputs| self.shut_out(inputs, has_rival).contains(&txid))
    }

    /// The transactions in a list that have lost an input or an ancestor to a block, or to a rival.
    fn shut_out(&self, inputs: &[Tagged], has_rival: impl Fn(&Tagged) -> bool) -> BTreeSet<Txid> {
        let mut ended = BTreeSet::new();
        for _ in 0..MAX_RELAYED_CHAIN {
            let is_lost = |it: &&Tagged| match self.graph.mined_spender(&it.from) {
                Some((spender, _)) => spender != it.txid,
                None => {
                    ended.contains(&it.from.txid)
                        || self.graph.txs.get(&it.from.txid).is_some_and(|parent| parent.dead)
                        || has_rival(it)
                }
            };
            let lost = BTreeSet::from_iter(inputs.iter().filter(is_lost).map(|it| it.txid));
            if lost == ended {
                break;
            }
            ended = lost;
        }
        ended
    }

    /// Refuses until the survey is over.
    pub(crate) fn check_surveyed(&mut self) -> Result<(), Error> {
        self.survey.want();
        let coverage = self.coverage();
        let is_pruned = matches!(coverage.gap, Some(Gap::Pruned { .. }));
        match coverage.why_no_total() {
            _ if self.survey.is_done() => Ok(()),
            Some(why) if self.survey.is_thorough() && is_pruned => Err(Error::WrongState(format!(
                "this copy of the wallet can't tell whether that idempotency key has been used, so it takes only orders without one, such as a command without --key. {why}"
            ))),
            _ => Err(Error::Rescanning(self.scanned())),
        }
    }

    /// Begins a known copy's survey for a preview or an order with no key, and says whether that should still wait.
    /// It needs only the lists, to spare the coins in them. A cancellation does not read those.
    pub fn awaits_lists(&mut self, ledger: &dyn Ledger, action: Option<&Action>) -> bool {
        let is_cancel = matches!(action, Some(Action::Cancel(_)));
        if !self.survey.is_thorough() || is_cancel || self.ready_to_sign(ledger).is_err() {
            return false;
        }
        match self.check_surveyed() {
            Ok(()) => false,
            Err(Error::Rescanning(_)) => true,
            // Pruned blocks keep the survey from ending.
            Err(_) => self.survey.reports.is_empty(),
        }
    }

    /// Ends the survey once every witness has shown its mempool and its blocks, or has had its time.
    /// A known copy at first needs one of them, and gives the others as long as a balance does. Gives
    /// the time at which to call this again.
    pub(crate) fn conclude_survey(
        &mut self,
        ledger: &dyn Ledger,
        witnesses: &Witnesses,
        now: Duration,
    ) -> Option<Duration> {
        let Survey { is_copy, stage: Stage::Wanted(deadline), .. } = self.survey else {
            return None;
        };
        let has_shown = |provider: &ProviderKey| {
            let height = self.survey.whole_at(provider, ledger);
            height.is_some_and(|height| self.search.cursor(provider) >= height)
        };
        let is_thorough = self.survey.is_thorough();
        let expected = witnesses.expected.iter().filter(|_| is_thorough);
        let shown = Vec::from_iter(witnesses.present.iter().chain(expected).map(has_shown));
        let Coverage { gap, is_rescanning, .. } = self.coverage();
        let lacks_blocks = is_rescanning || matches!(gap, Some(Gap::Pruned { .. }));
        if is_thorough && (!shown.contains(&true) || lacks_blocks) {
            return None;
        }
        let deadline =
            deadline.unwrap_or(now + if is_thorough { UNHEARD_AFTER } else { SEARCH_GRACE });
        if now < deadline && (shown.is_empty() || shown.contains(&false)) {
            self.survey.stage = Stage::Wanted(Some(deadline));
            return Some(deadline);
        }
        self.survey.stage = Stage::Done;
        self.survey.owes_first_key = Some(is_thorough && self.survey.stale_at.is_zero());
        if is_copy && self.listed_inputs().next().is_none() {
            self.record(Record::Copied(false));
        }
        None
    }
}
