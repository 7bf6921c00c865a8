//! Transactions on their way to the providers, and the providers' verdicts on them.

use std::collections::{BTreeSet, VecDeque};

use bitcoin::{OutPoint, Transaction, Txid};
use kestrel_messages::query::Query;
use kestrel_messages::tags::is_tag;
use kestrel_messages::{Pace, Replaces, Submission, Verdict, guarded_outputs};

use crate::base::{MAX_NAMED_RIVALS, MAX_PARCEL_TRANSACTIONS, MAX_PAYEES, is_complete};
use crate::facts::{Graph, Lineage, ancestry, progeny, txid_of};
use crate::history::View;
use crate::intents::Role;
use crate::keys::Branch;
use crate::storage::Record;
use crate::wallet::Wallet;

/// A transaction, after its unconfirmed ancestors and whatever clears its way. A provider may have
/// missed or dropped those, and parcels overtake each other.
#[derive(Clone, Debug)]
pub struct Parcel {
    pub txid: Txid,
    pub transactions: Vec<Transaction>,
    pub replaces: Replaces,
    pub pace: Pace,
}

impl Parcel {
    pub fn query(&self) -> Query {
        let transactions = self.transactions.iter().map(bitcoin::consensus::serialize).collect();
        Query::Submit(Submission { transactions, replaces: self.replaces.clone() })
    }
}

/// The transactions to send, oldest first. Each leaves only if the view still wants it sent then.
#[derive(Default)]
pub(crate) struct Outbox {
    queue: VecDeque<Txid>,
    queued: BTreeSet<Txid>,
    /// Those that are queued only to learn whether a rival has outbid them.
    rechecks: BTreeSet<Txid>,
    /// Those with a longer [backlog](crate::history::Prospect::backlog) than a parcel holds, which no full
    /// node could take yet. A fork may undo thousands of swaps that rest on each other.
    held: Vec<Txid>,
    /// The verdicts on these tell whether they are what keeps a cancellation out of the mempools.
    stand_ins: Vec<Transaction>,
}

impl Outbox {
    pub fn recheck(&mut self, txid: Txid) {
        if !self.queued.contains(&txid) {
            self.push(txid);
            self.rechecks.insert(txid);
        }
    }

    pub fn push(&mut self, txid: Txid) {
        self.rechecks.remove(&txid);
        if self.queued.insert(txid) {
            self.queue.push_back(txid);
        }
    }

    fn release_held(&mut self) {
        std::mem::take(&mut self.held).into_iter().for_each(|txid| self.push(txid));
    }

    /// The transactions of the next parcel.
    fn pop(&mut self, graph: &Graph, view: &View) -> Option<Vec<Transaction>> {
        if let Some(tx) = self.stand_ins.pop() {
            return Some(vec![tx]);
        }
        let is_sent = |txid: &Txid| view.get(*txid).is_some_and(|open| !open.is_withdrawn);
        let txid = loop {
            let txid = self.queue.pop_front()?;
            self.queued.remove(&txid);
            match view.get(txid).filter(|_| is_sent(&txid) && graph.txs[&txid].is_complete()) {
                Some(open) if open.backlog >= MAX_PARCEL_TRANSACTIONS => self.held.push(txid),
                Some(_) => break txid,
                None => {}
            }
        };
        let heads = evictors(graph, txid).filter(is_sent).chain([txid]);
        let lineage = Lineage::of(graph, heads.map(|head| OutPoint::new(head, 0)), &[]);
        let ancestors = lineage.transactions().filter(|&(ancestor, tx)| {
            ancestor != txid
                && is_complete(tx)
                && view.get(ancestor).is_none_or(|open| !open.has_ended)
        });
        let all = Vec::from_iter(ancestors.map(|(_, tx)| tx).chain([&graph.txs[&txid].tx]));
        let last = &all[all.len().saturating_sub(MAX_PARCEL_TRANSACTIONS)..];
        Some(last.iter().copied().cloned().collect())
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
        let is_empty = self.outbox.queue.is_empty() && self.outbox.stand_ins.is_empty();
        if !self.unsaved.is_empty() || is_empty {
            return None;
        }
        let mut outbox = std::mem::take(&mut self.outbox);
        let transactions = outbox.pop(&self.graph, self.reader().view());
        self.outbox = outbox;
        let transactions = transactions?;
        let (txid, replaces) =
            (transactions.last()?.compute_txid(), self.replaced_by(&transactions));
        let item = self.graph.txs.get(&txid).and_then(|it| self.activities.get(it.activity?).ok());
        let is_order = item.is_some_and(|item| !item.txs.contains(&(txid, Role::Cancel)));
        let pace = match () {
            _ if self.outbox.rechecks.remove(&txid) => Pace::Recheck,
            _ if is_order && !self.verdicts.is_accepted(txid) => Pace::Usual,
            _ => Pace::Urgent,
        };
        Some(Parcel { txid, transactions, replaces, pace })
    }

    /// What a parcel may evict. On a coin that only this wallet can spend, that is no order of another copy.
    fn replaced_by(&self, transactions: &[Transaction]) -> Replaces {
        let (mut coins, mut rivals) = (BTreeSet::new(), BTreeSet::new());
        let is_shared = |coin: &OutPoint| {
            self.facts().own_key(coin).is_none_or(|key| key.branch == Branch::Offer)
        };
        for tx in transactions {
            let txid = tx.compute_txid();
            let item = self.graph.txs.get(&txid).and_then(|known| known.activity);
            for input in &tx.input {
                let coin = input.previous_output;
                if is_shared(&coin) {
                    coins.insert(coin);
                    continue;
                }
                let known = self.graph.spenders(&coin).filter(|(_, rival)| {
                    rival.made.is_some() || item.is_some() && rival.activity == item
                });
                // Their signer may have sent them itself.
                let unsigned = self.waiting.iter().map(|(_, order)| order.transaction());
                let versions = unsigned.filter(|order| {
                    let mut same = order.input.iter().filter(|it| it.previous_output == coin);
                    is_tag(input.sequence) && same.any(|it| it.sequence == input.sequence)
                });
                let all = known.map(|(rival, _)| rival).chain(versions.map(|it| it.compute_txid()));
                rivals.extend(all.filter(|rival| *rival != txid));
            }
        }
        let open = rivals.iter().copied().filter(|txid| self.graph.open.contains(txid));
        rivals.extend(progeny(&self.graph, Vec::from_iter(open)));
        // What finds no room is not evicted, and the parcel is then refused.
        let mut txids = Vec::from_iter(rivals);
        txids.sort_by_cached_key(|&txid| self.unlikelihood(txid));
        txids.truncate(MAX_NAMED_RIVALS);
        // A payee must not be able to keep a payment from being replaced by spending it.
        let evicted = txids.iter().filter(|txid| self.graph.open.contains(*txid));
        let outputs = evicted.flat_map(|txid| guarded_outputs(&self.graph.txs[txid].tx));
        coins.extend(outputs.filter(is_shared).take(MAX_PAYEES));
        let list = transactions.iter().rev().find_map(|tx| self.list_begun_by(tx.compute_txid()));
        Replaces { coins: Vec::from_iter(coins), txids, list }
    }

    /// Orders transactions by how likely a mempool is to hold them. The last that providers have accepted
    /// on a coin comes first, however many versions they have refused since.
    fn unlikelihood(&self, txid: Txid) -> (bool, usize) {
        // Only its outside signer can have sent one that is unknown.
        let Some(known) = self.graph.txs.get(&txid) else { return (false, 0) };
        let is_out = |txid| !self.graph.open.contains(&txid) || self.verdicts.is_refused(txid);
        let rivals = known.spends().flat_map(|coin| self.graph.spenders(&coin));
        let later = rivals.filter(|(its, rival)| rival.order > known.order && !is_out(*its));
        (is_out(txid), BTreeSet::from_iter(later.map(|(its, _)| its)).len())
    }

    /// The transaction, if it is the first of several parts of a list, and how many follow.
    fn list_begun_by(&self, txid: Txid) -> Option<(Txid, u16)> {
        let (id, role) = self.activities.purpose(txid, self.graph.txs.get(&txid)?)?;
        let (batch, place) = self.batches.find(id)?;
        let later = u16::try_from(batch.parts.len() - 1).ok()?;
        (role == Role::Deal && place == 0 && later > 0).then_some((txid, later))
    }

    /// The items with a transaction that the wallet sends, and that has had no verdict since the start.
    pub fn unanswered_items(&self) -> BTreeSet<u64> {
        self.reader().items_sending(|txid| {
            !self.verdicts.is_accepted(txid) && !self.verdicts.is_refused(txid)
        })
    }

    /// Those, and the items with a transaction that providers refuse.
    pub fn unaccepted_items(&self) -> BTreeSet<u64> {
        self.reader().items_sending(|txid| !self.verdicts.is_accepted(txid))
    }

    /// Signs nothing more until the wallet is opened again, since its node would not send that.
    pub fn close(&mut self) {
        self.requests.is_closed = true;
    }

    /// Saves refusals, so that no item changes at a start, and the verdicts on what is no longer sent,
    /// which no start would learn again.
    pub(crate) fn save_verdicts(&mut self) {
        let records = Vec::from_iter(self.reader().view().iter().filter_map(|(txid, open)| {
            match open.is_withdrawn || self.verdicts.is_refused(txid) {
                true => self.verdicts.is_unsaved(txid).then(|| {
                    let refusal =
                        self.verdicts.refusal(txid).map(|it| (it.cause, it.reason.clone()));
                    Record::Answered { txid, refusal }
                }),
                false => {
                    self.verdicts.has_saved_refusal(txid).then_some(Record::RefusalEnded { txid })
                }
            }
        }));
        records.into_iter().for_each(|record| self.record(record));
    }

    /// Queues every pending transaction again. Opening the wallet and each new block do this.
    pub fn resend(&mut self) {
        self.outbox = Outbox::default();
        self.graph.pending().into_iter().for_each(|(txid, _)| self.outbox.push(txid));
        self.verdicts.retain(|txid| self.graph.open.contains(txid));
    }

    /// Notes what has come of a parcel.
    pub fn submitted(&mut self, txid: Txid, verdict: impl Into<Verdict>) {
        self.take_verdicts([(txid, verdict.into())]);
    }

    /// The same for several parcels, whose items are then read anew only once.
    pub fn take_verdicts(&mut self, verdicts: impl IntoIterator<Item = (Txid, Verdict)>) {
        let (mut accepted, mut displaced, mut has_news) = (Vec::new(), Vec::new(), false);
        for (txid, verdict) in verdicts {
            if verdict == Verdict::Accepted && !self.graph.txs.contains_key(&txid) {
                self.adopt_stand_in(txid);
            }
            let verdict = match verdict {
                _ if !self.graph.open.contains(&txid) => continue,
                Verdict::Refused(_) if self.facts().may_lie_in_gap(txid) => Verdict::Accepted,
                verdict => verdict,
            };
            let is_news = self.verdicts.note(txid, verdict.clone());
            has_news |= is_news;
            let stand_ins =
                Vec::from_iter(self.reader().stand_ins(txid).iter().map(|it| it.tx.clone()));
            self.outbox.stand_ins.extend(stand_ins);
            match verdict {
                Verdict::Unanswered => self.outbox.push(txid),
                Verdict::Accepted => accepted.push(txid),
                Verdict::Refused(_) if is_news => {
                    displaced.extend(self.reader().displaced_by(txid));
                    self.reader()
                        .raised_by(txid)
                        .into_iter()
                        .for_each(|parent| self.outbox.push(parent));
                }
                Verdict::Refused(_) => {}
            }
        }
        // A parcel has brought its ancestors too, so refusals of those are out of date.
        let brought = ancestry(&self.graph, accepted).into_iter();
        let outdated = brought.filter(|&ancestor| self.verdicts.is_refused(ancestor));
        // What a refused transaction was to replace may be wanted again.
        outdated.chain(progeny(&self.graph, displaced)).for_each(|txid| self.outbox.push(txid));
        if has_news {
            self.outbox.release_held();
            self.restate_unsettled();
        }
    }

    pub fn has_contested_swaps(&self) -> bool {
        self.reader().contested_swaps().next().is_some()
    }

    /// Queues those again, since only a new verdict tells of a rival before the next block.
    pub fn recheck_swaps(&mut self) {
        Vec::from_iter(self.reader().contested_swaps())
            .into_iter()
            .for_each(|txid| self.outbox.recheck(txid));
    }
}
