//! Transactions on their way to the providers, and the providers' verdicts on them.

use std::collections::{BTreeMap, VecDeque};

use bitcoin::{OutPoint, Transaction, Txid};

use crate::Wallet;
use crate::activity::{Activity, Role};
use crate::api::{Refused, RefusedPart};
use crate::graph::is_complete;
use crate::limits::{MAX_PARCEL_TRANSACTIONS, MAX_REASON_CHARS};
use crate::lineage::Lineage;
use crate::pending::{ancestry, progeny, txid_of};
use crate::query::Query;
use crate::record::Record;

#[derive(Default)]
pub(crate) struct Outbox {
    queue: VecDeque<Txid>,
    /// Why most providers refused each of these when it was last sent, or None if they took it.
    verdicts: BTreeMap<Txid, Option<String>>,
    /// The verdicts in the wallet's file.
    saved: BTreeMap<Txid, Option<String>>,
}

/// How full nodes refuse a transaction because they hold its rival.
const RIVAL_REASONS: [&str; 2] = ["txn-mempool-conflict", "insufficient fee"];

/// All that the wallet takes from a verdict: None if it is no refusal, and else whether it names a rival.
fn gist(verdict: &Option<String>) -> Option<bool> {
    verdict.as_ref().map(|reason| RIVAL_REASONS.iter().any(|it| reason.contains(it)))
}

impl Outbox {
    pub fn push(&mut self, txid: Txid) {
        self.queue.push_back(txid);
    }

    pub fn refusal(&self, txid: Txid) -> Option<&str> {
        self.verdicts.get(&txid)?.as_deref()
    }

    pub fn is_accepted(&self, txid: Txid) -> bool {
        self.verdicts.get(&txid) == Some(&None)
    }

    pub fn is_refused_for_rival(&self, txid: Txid) -> bool {
        self.verdicts.get(&txid).and_then(gist) == Some(true)
    }

    /// Says whether the verdict's gist has changed.
    fn note(&mut self, txid: Txid, refusal: Option<&str>) -> bool {
        let plain = |reason: &str| {
            let plain = reason.chars().filter(|c| c.is_ascii_graphic() || *c == ' ');
            plain.take(MAX_REASON_CHARS).collect()
        };
        let verdict = refusal.map(plain);
        gist(&verdict) != gist(&self.verdicts.insert(txid, verdict).flatten())
    }

    pub fn load(&mut self, txid: Txid, refusal: Option<String>) {
        self.saved.insert(txid, refusal.clone());
        self.verdicts.insert(txid, refusal);
    }
}

/// A transaction, after its unconfirmed ancestors and whatever clears its way. A provider may have
/// missed or dropped those, and parcels overtake each other.
#[derive(Clone, Debug)]
pub struct Parcel {
    pub txid: Txid,
    pub transactions: Vec<Transaction>,
}

impl Parcel {
    pub fn query(&self) -> Query {
        Query::Submit(self.transactions.iter().map(bitcoin::consensus::serialize).collect())
    }
}

impl Wallet {
    /// The next parcel for every provider. There is none while anything is unsaved, so no crash
    /// can leave a transaction in the world that the wallet does not know.
    pub fn poll_send(&mut self) -> Option<Parcel> {
        while self.unsaved.is_empty() {
            let txid = self.outbox.queue.pop_front()?;
            if self.graph.open.contains(&txid)
                && self.graph.txs[&txid].is_complete()
                && !self.is_withdrawn(txid)
            {
                let tx = &self.graph.txs[&txid].tx;
                let heads = self.evictors(txid).into_iter().chain([txid]);
                let ancestors = Lineage::of(&self.graph, heads.map(|it| OutPoint::new(it, 0)), &[]);
                let is_given_up =
                    |txid| self.graph.txs.get(&txid).is_some_and(|it| self.is_given_up(it));
                let ancestors =
                    ancestors.transactions().filter(|it| it.0 != txid && !is_given_up(it.0));
                let ancestors = ancestors.map(|it| it.1);
                let mut transactions: Vec<_> =
                    ancestors.filter(|it| is_complete(it)).chain([tx]).cloned().collect();
                transactions.drain(..transactions.len().saturating_sub(MAX_PARCEL_TRANSACTIONS));
                return Some(Parcel { txid, transactions });
            }
        }
        None
    }

    /// The wallet's earlier transactions that clear the way for this one, by evicting a rival of its.
    fn evictors(&self, txid: Txid) -> Vec<Txid> {
        let (graph, known) = (&self.graph, &self.graph.txs[&txid]);
        let rivals = ancestry(graph, graph.rivals(known).map(|it| txid_of(graph, it)));
        let evictors = rivals.iter().flat_map(|rival| graph.rivals(&graph.txs[rival]));
        let earlier = evictors.filter(|it| it.order < known.order && it.block.is_none());
        earlier.map(|it| txid_of(graph, it)).filter(|it| !self.is_withdrawn(*it)).collect()
    }

    /// Saves the verdicts on what is no longer sent, since no start would learn them again.
    pub(crate) fn save_verdicts(&mut self) {
        let Outbox { verdicts, saved, .. } = &self.outbox;
        let new = verdicts.iter().filter(|&(txid, verdict)| {
            self.graph.open.contains(txid)
                && saved.get(txid).is_none_or(|its| gist(its) != gist(verdict))
                && self.is_withdrawn(*txid)
        });
        let judged = new.map(|(&txid, refusal)| Record::Judged { txid, refusal: refusal.clone() });
        judged.collect::<Vec<_>>().into_iter().for_each(|record| self.record(record));
    }

    /// Queues every pending transaction again. Opening the wallet and each new block do this.
    pub fn resend(&mut self) {
        self.outbox.queue = self.graph.pending().into_iter().map(|(txid, _)| txid).collect();
        let Outbox { verdicts, saved, .. } = &mut self.outbox;
        verdicts.retain(|txid, _| self.graph.open.contains(txid) || saved.contains_key(txid));
    }

    /// Notes why most providers refuse a parcel, or that they don't. That may be a lie, so it only
    /// chooses among an item's versions, and ends none.
    pub fn submitted(&mut self, txid: Txid, refusal: Option<&str>) {
        let refusal = refusal.filter(|_| !self.may_lie_in_gap(txid));
        if refusal.is_none() {
            // The parcel has brought its ancestors too, so refusals of those are out of date.
            for ancestor in ancestry(&self.graph, [txid]).into_iter().filter(|&it| it != txid) {
                if self.outbox.refusal(ancestor).is_some() && !self.outbox.queue.contains(&ancestor)
                {
                    self.outbox.push(ancestor);
                }
            }
        }
        if !self.outbox.note(txid, refusal) || !self.graph.open.contains(&txid) {
            return;
        }
        if refusal.is_some() {
            let known = &self.graph.txs[&txid];
            let older = self.graph.rivals(known).filter(|rival| rival.order < known.order);
            let older = older.map(|rival| txid_of(&self.graph, rival));
            self.outbox.queue.extend(progeny(&self.graph, older));
        }
        self.restate_unsettled();
    }

    /// What providers refuse of an item whose state `decisive` decides, and the transaction to show
    /// for it. That is one which they accept, if there is any.
    pub(crate) fn verdict(
        &self,
        activity: &Activity,
        decisive: Option<Txid>,
    ) -> (Option<Txid>, Option<Refused>) {
        let is_open = |txid: &Txid| self.graph.open.contains(txid);
        let role = activity.txs.iter().find(|(txid, _)| Some(*txid) == decisive && is_open(txid));
        let Some(&(txid, role)) = role else { return (decisive, None) };
        let newest = activity.txs.iter().rfind(|(txid, its)| *its == role && is_open(txid));
        let (of, reason) = match (self.outbox.refusal(txid), role) {
            (None, _) => (RefusedPart::Bump, newest.and_then(|it| self.outbox.refusal(it.0))),
            (reason, Role::Cancel) => (RefusedPart::Cancellation, reason),
            (reason, _) => (RefusedPart::Order, reason),
        };
        let uncancelled = self
            .version(activity, Role::Deal)
            .filter(|(_, deal)| of == RefusedPart::Cancellation && !self.is_refused(deal));
        let shown = uncancelled.map_or(txid, |(deal, _)| deal);
        (Some(shown), reason.map(|reason| Refused { of, reason: reason.into() }))
    }
}
