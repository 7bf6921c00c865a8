//! The coins of another copy's unmined orders whose keys this wallet has refused. Their owner counts
//! those orders as placed, so nothing may replace them or their ancestors.
//!
//! The wallet saves each provider's list that has such an order, and withholds all that it spends. Providers are
//! asked again at each block, until the orders are settled. The coins are free while no witness lists
//! one. A key stays refused even then, since a miner may still have its order.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Sequence, Txid};

use crate::activity::Role;
use crate::graph::spends;
use crate::limits::MAX_LISTED_TAGS;
use crate::plan::Plan;
use crate::record::Record;
use crate::search::Witnesses;
use crate::survey::Report;
use crate::{Error, Ledger, ProviderKey, Tagged, Wallet};

#[derive(Default)]
pub(crate) struct Withheld {
    /// The tags that have matched a key, which no liar can bring about.
    tags: BTreeSet<(OutPoint, Sequence)>,
    /// The saved lists, oldest first.
    lists: Vec<(ProviderKey, Vec<Tagged>)>,
    /// How many of those withhold nothing any more.
    released: usize,
    /// Each provider's newest answer. These alone are not saved.
    newest: BTreeMap<ProviderKey, Report>,
}

impl Withheld {
    pub fn refuse(&mut self, input: Tagged) {
        self.tags.insert((input.from, input.sequence));
    }

    pub fn keep(&mut self, provider: ProviderKey, inputs: Vec<Tagged>) {
        self.lists.push((provider, inputs));
    }

    pub fn release(&mut self) {
        self.released = self.lists.len();
    }

    pub fn resume(&mut self) {
        self.released = 0;
    }

    pub fn note(&mut self, provider: ProviderKey, report: Report) {
        self.newest.insert(provider, report);
    }

    /// Whether a provider's newest answer is whole, and is for the ledger's block.
    pub fn is_current(&self, provider: &ProviderKey, ledger: &dyn Ledger) -> bool {
        self.newest.get(provider).and_then(|it| it.whole_at(ledger)) == Some(ledger.block().height)
    }

    /// Whether a transaction is in a list that is still believed.
    pub fn is_listed(&self, txid: Txid) -> bool {
        let newest = self.newest.values().map(|it| &it.inputs);
        let mut inputs = self.standing().iter().map(|it| &it.1).chain(newest).flatten();
        inputs.any(|it| it.txid == txid)
    }

    /// The released ones too.
    pub fn saved_lists(&self) -> impl Iterator<Item = &Vec<Tagged>> {
        self.lists.iter().map(|(_, inputs)| inputs)
    }

    fn standing(&self) -> &[(ProviderKey, Vec<Tagged>)] {
        &self.lists[self.released..]
    }

    fn is_refused(&self, input: &Tagged) -> bool {
        self.tags.contains(&(input.from, input.sequence))
    }
}

impl Wallet {
    /// What can still be mined of the saved lists.
    pub(crate) fn saved_inputs(&self) -> impl Iterator<Item = Tagged> {
        self.withheld.saved_lists().flat_map(|inputs| self.still_open(inputs))
    }

    /// Withholds the coins of the orders that have these tags.
    pub(crate) fn withhold(&mut self, tags: &[Tagged]) {
        for &input in tags {
            if !self.withheld.is_refused(&input) {
                self.record(Record::Refused(input));
            }
        }
        self.save_new_lists();
    }

    /// A provider adds one list at most for each tag, so no liar can swell the file.
    fn save_new_lists(&mut self) {
        let Withheld { newest, lists, .. } = &self.withheld;
        let new = newest.iter().filter(|(provider, _)| self.lists_more_than(provider, lists));
        let new =
            new.map(|(&provider, it)| Record::Withheld { provider, inputs: it.inputs.clone() });
        Vec::from_iter(new).into_iter().for_each(|record| self.record(record));
    }

    /// Whether a provider's newest answer has a refused order that its lists among `saved` lack.
    fn lists_more_than(
        &self,
        provider: &ProviderKey,
        saved: &[(ProviderKey, Vec<Tagged>)],
    ) -> bool {
        let is_saved = |tag: &Tagged| {
            let lists = saved.iter().filter(|it| it.0 == *provider);
            lists.flat_map(|it| &it.1).any(|it| (it.from, it.sequence) == (tag.from, tag.sequence))
        };
        let newest = self.withheld.newest.get(provider);
        newest.is_some_and(|it| !self.refused_orders(&it.inputs).iter().all(is_saved))
    }

    /// The refused tags in a list whose orders can still be mined.
    fn refused_orders(&self, inputs: &[Tagged]) -> Vec<Tagged> {
        let is_refused = |it: &Tagged| self.withheld.is_refused(it);
        let open = inputs.iter().any(is_refused).then(|| self.still_open(inputs));
        open.into_iter().flatten().filter(is_refused).collect()
    }

    fn withholding_lists(&self) -> impl Iterator<Item = &Vec<Tagged>> {
        let lists = self.withheld.standing().iter().map(|(_, inputs)| inputs);
        lists.filter(|inputs| !self.refused_orders(inputs).is_empty())
    }

    /// Whether a refused order can still be mined, even one that has left the mempools.
    pub(crate) fn has_unsettled_refusal(&self) -> bool {
        self.withheld.saved_lists().any(|inputs| !self.refused_orders(inputs).is_empty())
    }

    fn is_withholding(&self) -> bool {
        self.withholding_lists().next().is_some()
    }

    /// A list has only the wallet's own inputs, and so can't show which of its transactions an order
    /// descends from. All of them count, and every coin does if the list had no room for more.
    pub(crate) fn withheld_outputs(&self) -> BTreeSet<OutPoint> {
        let mut outputs = BTreeSet::new();
        for inputs in self.withholding_lists() {
            outputs.extend(self.still_open(inputs).map(|it| it.from));
            if inputs.len() >= MAX_LISTED_TAGS {
                outputs.extend(self.graph.coins.keys());
            }
        }
        outputs
    }

    /// Refuses a plan that would spend a withheld output or replace its parent, as a higher fee can.
    /// A cancellation only gets a warning, since no liar's list may keep an offer open.
    pub(crate) fn spare_withheld(&self, plan: &mut Plan) -> Result<(), Error> {
        let inputs = BTreeSet::from_iter(spends(&plan.funded.psbt.unsigned_tx));
        let evicted = self.evicted_by(inputs.iter().copied());
        let is_lost = |it: &OutPoint| inputs.contains(it) || evicted.contains(&it.txid);
        if self.withheld_outputs().iter().any(is_lost) {
            let harm = "may stop an unmined order that another copy of this wallet has signed";
            if plan.role != Role::Cancel {
                return Err(Error::WrongState(format!("that {harm}; wait for its block")));
            }
            plan.warnings.push(format!("This {harm}."));
        }
        Ok(())
    }

    /// Takes in providers' newest lists. It releases the coins once every witness has shown that
    /// no refused order is in its mempool, or in the blocks up to that mempool's tip. It withholds
    /// them again once a witness lists one.
    pub(crate) fn review_withheld(&mut self, ledger: &dyn Ledger, witnesses: &Witnesses) {
        self.save_new_lists();
        let is_back = |provider| self.lists_more_than(provider, self.withheld.standing());
        if witnesses.present.iter().chain(&witnesses.expected).any(is_back) {
            self.record(Record::Returned);
        }
        let lacks_them = |provider: &ProviderKey| {
            self.withheld.is_current(provider, ledger)
                && self.search.cursor(provider) >= ledger.block().height
                && self.refused_orders(&self.withheld.newest[provider].inputs).is_empty()
        };
        let mut all = witnesses.present.iter().chain(&witnesses.expected).peekable();
        if self.is_withholding() && all.peek().is_some() && all.all(lacks_them) {
            self.withheld.newest.retain(|provider, _| witnesses.contains(provider));
            self.record(Record::Released);
        }
    }
}
