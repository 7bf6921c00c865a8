//! Transactions on their way to the providers, and the providers' verdicts on them.

use std::collections::VecDeque;

use bitcoin::{OutPoint, Transaction, Txid};
use kestrel_messages::Verdict;

use crate::Wallet;
use crate::activity::{Activity, Role};
use crate::api::{Refused, RefusedPart};
use crate::graph::{Graph, Known, is_complete};
use crate::limits::MAX_PARCEL_TRANSACTIONS;
use crate::lineage::Lineage;
use crate::pending::{ancestry, progeny, txid_of};
use crate::query::Query;
use crate::view::View;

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

/// The transactions to send, oldest first. Each leaves only if the view still wants it sent then.
#[derive(Clone, Default)]
pub(crate) struct Outbox(VecDeque<Txid>);

impl Outbox {
    pub fn push(&mut self, txid: Txid) {
        if !self.0.contains(&txid) {
            self.0.push_back(txid);
        }
    }

    fn pop(&mut self, graph: &Graph, view: &View) -> Option<Parcel> {
        let is_sent = |txid: &Txid| view.get(*txid).is_some_and(|open| !open.is_withdrawn);
        let mut queued = std::iter::from_fn(|| self.0.pop_front());
        let txid = queued.find(|txid| is_sent(txid) && graph.txs[txid].is_complete())?;
        let heads = evictors(graph, txid).filter(is_sent).chain([txid]);
        let lineage = Lineage::of(graph, heads.map(|head| OutPoint::new(head, 0)), &[]);
        let ancestors = lineage.transactions().filter(|&(ancestor, tx)| {
            ancestor != txid
                && is_complete(tx)
                && view.get(ancestor).is_none_or(|open| !open.has_ended)
        });
        let mut transactions =
            Vec::from_iter(ancestors.map(|(_, tx)| tx).chain([&graph.txs[&txid].tx]).cloned());
        transactions.drain(..transactions.len().saturating_sub(MAX_PARCEL_TRANSACTIONS));
        Some(Parcel { txid, transactions })
    }
}

/// The wallet's earlier transactions that clear the way for this one, by evicting a rival of its.
fn evictors(graph: &Graph, txid: Txid) -> impl Iterator<Item = Txid> {
    let known = &graph.txs[&txid];
    let rivals = ancestry(graph, graph.rivals(known).map(|rival| txid_of(graph, rival)));
    let evictors = rivals.into_iter().flat_map(|rival| graph.rivals(&graph.txs[&rival]));
    evictors.filter(|evictor| evictor.order < known.order).map(|evictor| txid_of(graph, evictor))
}

impl Wallet {
    /// The next parcel for every provider. There is none while anything is unsaved, so no crash
    /// can leave a transaction in the world that the wallet does not know.
    pub fn poll_send(&mut self) -> Option<Parcel> {
        if !self.unsaved.is_empty() || self.outbox.0.is_empty() {
            return None;
        }
        let mut outbox = std::mem::take(&mut self.outbox);
        let parcel = outbox.pop(&self.graph, self.view());
        self.outbox = outbox;
        parcel
    }

    /// Saves the verdicts on what is no longer sent, since no start would learn them again.
    pub(crate) fn save_verdicts(&mut self) {
        let withdrawn = self.view().iter().filter(|(_, open)| open.is_withdrawn);
        let records = Vec::from_iter(withdrawn.filter_map(|(txid, _)| self.verdicts.unsaved(txid)));
        records.into_iter().for_each(|record| self.record(record));
    }

    /// Queues every pending transaction again. Opening the wallet and each new block do this.
    pub fn resend(&mut self) {
        self.outbox.0 = self.graph.pending().into_iter().map(|(txid, _)| txid).collect();
        self.verdicts.retain(|txid| self.graph.open.contains(txid));
    }

    /// Notes what has come of a parcel.
    pub fn submitted(&mut self, txid: Txid, verdict: impl Into<Verdict>) {
        let verdict = match verdict.into() {
            _ if !self.graph.open.contains(&txid) => return,
            Verdict::Refused(_) if self.may_lie_in_gap(txid) => Verdict::Accepted,
            verdict => verdict,
        };
        let (graph, is_news) = (&self.graph, self.verdicts.note(txid, verdict.clone()));
        let again = match verdict {
            Verdict::Unanswered => vec![txid],
            // The parcel has brought its ancestors too, so refusals of those are out of date.
            Verdict::Accepted => {
                let ancestors = ancestry(graph, [txid]).into_iter();
                ancestors.filter(|&ancestor| self.verdicts.is_refused(ancestor)).collect()
            }
            // What it was to replace may be wanted again.
            Verdict::Refused(_) if is_news => {
                let known = &graph.txs[&txid];
                // A swap that has lost another row has not been refused for this one's sake.
                let has_lost = |rival: &Known| {
                    Self::is_swap(known)
                        && rival.activity == known.activity
                        && rival.spends().next() != known.spends().next()
                };
                let older =
                    graph.rivals(known).filter(|it| it.order < known.order && !has_lost(it));
                progeny(graph, older.map(|rival| txid_of(graph, rival)))
            }
            Verdict::Refused(_) => Vec::new(),
        };
        again.into_iter().for_each(|txid| self.outbox.push(txid));
        if is_news {
            self.restate_unsettled();
        }
    }

    /// What providers refuse of an item whose state `decisive` decides, and the transaction to show
    /// for it. That is one which they accept, if there is any.
    pub(crate) fn refusal_of(
        &self,
        activity: &Activity,
        decisive: Option<Txid>,
    ) -> (Option<Txid>, Option<Refused>) {
        let is_open = |txid: &Txid| self.graph.open.contains(txid);
        let role = activity.txs.iter().find(|(txid, _)| Some(*txid) == decisive && is_open(txid));
        let Some(&(txid, role)) = role else { return (decisive, None) };
        let newest = activity.txs.iter().rfind(|(txid, its)| *its == role && is_open(txid));
        let (of, reason) = match (self.verdicts.refusal(txid), role) {
            (None, _) => (RefusedPart::Bump, newest.and_then(|it| self.verdicts.refusal(it.0))),
            (reason, Role::Cancel) => (RefusedPart::Cancellation, reason),
            (reason, _) => (RefusedPart::Order, reason),
        };
        let uncancelled = self.read(activity).version(Role::Deal).filter(|(deal, _)| {
            of == RefusedPart::Cancellation && !self.verdicts.is_refused(*deal)
        });
        let shown = uncancelled.map_or(txid, |(deal, _)| deal);
        (Some(shown), reason.map(|reason| Refused { of, reason: reason.reason.clone() }))
    }
}
