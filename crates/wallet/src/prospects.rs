//! What can still be mined, and what of that the trader still wants.
//!
//! A transaction can be mined until a mined one conflicts with it or with an ancestor. Among the
//! wallet's own transactions that exclude each other, the last word stands: the one that was last
//! signed or mined. An item's state, what is sent, what can be spent and what a cancellation must
//! shut out all follow from the rules here.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Txid};

use crate::Wallet;
use crate::activity::{Activity, Role};
use crate::graph::Known;
use crate::pending::{ancestry, progeny, txid_of};

pub(crate) use crate::view::Threat;

impl Wallet {
    /// A transaction's item, and its role there.
    pub(crate) fn purpose(&self, known: &Known) -> Option<(u64, Role)> {
        let (id, txid) = (known.activity?, txid_of(&self.graph, known));
        let (_, role) = self.activities.get(id).ok()?.txs.iter().find(|(its, _)| *its == txid)?;
        Some((id, *role))
    }

    /// The item of a transaction that has this role there.
    pub(crate) fn item_with(&self, known: &Known, role: Role) -> Option<&Activity> {
        let (id, _) = self.purpose(known).filter(|(_, its)| *its == role)?;
        self.activities.get(id).ok()
    }

    /// An item's transactions of one role, oldest first.
    pub(crate) fn versions<'a>(
        &'a self,
        activity: &Activity,
        role: Role,
    ) -> impl Iterator<Item = (Txid, &'a Known)> {
        let versions = activity.txs.iter().filter(move |(_, its)| *its == role);
        versions.map(|(txid, _)| (*txid, &self.graph.txs[txid]))
    }

    pub(crate) fn is_refused(&self, known: &Known) -> bool {
        self.verdicts.refusal(txid_of(&self.graph, known)).is_some()
    }

    /// Whether the trader's last word on an item is to cancel it. A payment or a swap that has been
    /// mined since then stands, even if a fork removes it again.
    pub(crate) fn is_called_off(&self, activity: &Activity) -> bool {
        let last = |role| self.versions(activity, role).map(|(_, known)| known.stamp).max();
        last(Role::Cancel) > last(Role::Deal).filter(|_| activity.offers.is_empty())
    }

    /// Whether this is an order whose item has read `cancelled` or `conflicted`. Its owner may have
    /// ordered it anew, so the wallet never sends it again, whatever a fork does. The opening of an
    /// offer that was cancelled on top of it is part of that cancellation.
    pub(crate) fn is_given_up(&self, known: &Known) -> bool {
        let is_moved_on = |(lot, _): &(OutPoint, _)| {
            lot.txid == txid_of(&self.graph, known)
                && self
                    .graph
                    .spenders(lot)
                    .any(|(_, it)| it.was_mined && it.made.is_some() && !it.dead)
        };
        let offer =
            self.item_with(known, Role::Split).filter(|it| !it.offers.iter().any(is_moved_on));
        let item = self.item_with(known, Role::Deal).or(offer);
        known.made.is_some() && item.is_some_and(|item| item.has_ended)
    }

    /// Whether providers hold a transaction that the wallet does not send, as they show by taking
    /// one that rests on it, at whatever remove.
    fn is_borne_out(&self, txid: Txid) -> bool {
        let mut descendants = progeny(&self.graph, self.graph.children(txid)).into_iter();
        descendants.any(|it| self.verdicts.is_accepted(it) && !self.is_withdrawn(it))
    }

    /// Whether a later word has gone against this very transaction. A higher fee that providers
    /// refuse leaves the version before it in force. So does a version of a swap that the wallet
    /// can't send, for lack of the other side's signature.
    pub(crate) fn is_superseded(&self, known: &Known) -> bool {
        let is_futile_version = |rival: &Known| {
            let is_refused_bump = rival.order > known.order && self.is_refused(rival);
            (is_refused_bump || known.is_complete() && !rival.is_complete())
                && self.purpose(rival) == self.purpose(known)
        };
        self.contenders(known).any(|rival| rival.stamp > known.stamp && !is_futile_version(rival))
            || self.item_with(known, Role::Deal).is_some_and(|item| self.is_called_off(item))
    }

    /// The living transactions that spend one of the same outputs, and that the wallet has signed
    /// or has built on.
    fn contenders<'a>(&'a self, known: &'a Known) -> impl Iterator<Item = &'a Known> {
        let spenders = known.spends().flat_map(|from| self.graph.spenders(&from));
        let others = spenders.filter(|(_, other)| other.order != known.order && !other.dead);
        others.filter(|(txid, it)| it.made.is_some() || self.is_built_on(*txid)).map(|it| it.1)
    }

    /// Whether an order of this wallet's that providers do not refuse rests on an open transaction.
    fn is_built_on(&self, txid: Txid) -> bool {
        progeny(&self.graph, [txid]).iter().map(|txid| &self.graph.txs[txid]).any(|known| {
            known.made.is_some() && !self.is_refused(known) && !self.is_given_up(known)
        })
    }

    /// Whether a later word has gone against an open transaction, or against an ancestor.
    pub(crate) fn is_shut_out(&self, txid: Txid) -> bool {
        ancestry(&self.graph, [txid]).iter().any(|txid| self.is_superseded(&self.graph.txs[txid]))
    }

    /// The same, if that word is a transaction which providers neither refuse nor lack.
    pub(crate) fn is_raced(&self, txid: Txid) -> bool {
        let is_running = |it| !self.is_refused(it) && !self.is_missing(txid_of(&self.graph, it));
        ancestry(&self.graph, [txid]).iter().map(|txid| &self.graph.txs[txid]).any(|known| {
            self.is_superseded(known)
                && self.contenders(known).any(|it| it.stamp > known.stamp && is_running(it))
        })
    }

    /// Whether the wallet no longer sends an open transaction.
    pub(crate) fn is_withdrawn(&self, txid: Txid) -> bool {
        let known = &self.graph.txs[&txid];
        let is_needless = |item| self.is_refused(known) && self.threats(item).is_empty();
        self.is_given_up(known)
            || self.is_shut_out(txid)
            || self.item_with(known, Role::Cancel).is_some_and(is_needless)
    }

    /// Of the wallet's transactions that exclude each other, the last that providers accept leads.
    pub(crate) fn is_outranked(&self, known: &Known) -> bool {
        // A refusal may be old, if the transaction is no longer sent.
        let is_held = |it| !self.is_refused(it) || self.is_borne_out(txid_of(&self.graph, it));
        let is_wanted = |it| {
            let mut line = ancestry(&self.graph, [txid_of(&self.graph, it)]).into_iter();
            line.all(|txid| !self.is_written_off(&self.graph.txs[&txid]))
        };
        let rank = |it| (is_wanted(it), is_held(it), it.stamp);
        self.contenders(known).any(|rival| rank(rival) > rank(known))
    }

    /// Whether a deposit that a fork has removed seems to be gone. The wallet can't see what became
    /// of its ancestors, so it goes by what providers say of the transactions that spend it.
    pub(crate) fn is_missing(&self, txid: Txid) -> bool {
        let mut children = self.graph.children(txid).filter(|it| self.graph.open.contains(it));
        // A mempool that holds a rival which spends the deposit holds the deposit too.
        let has_lost_to_sibling = |child: Txid| {
            let mut rivals = self.graph.rivals(&self.graph.txs[&child]).peekable();
            self.verdicts.cause(child) == Some(kestrel_messages::Cause::Conflict)
                && rivals.peek().is_some()
                && rivals.all(|it| it.spends().any(|from| from.txid == txid))
        };
        self.graph.txs[&txid].made.is_none()
            && children.any(|it| self.verdicts.refusal(it).is_some() && !has_lost_to_sibling(it))
            && !self.is_borne_out(txid)
    }

    /// Whether a transaction is given up, and nothing shows that it is on its way all the same.
    pub(crate) fn is_written_off(&self, known: &Known) -> bool {
        self.is_given_up(known) && !self.is_borne_out(txid_of(&self.graph, known))
    }

    /// Those of `txids` and their open ancestors that may well never be mined. Nothing that has to
    /// be mined may rest on one.
    pub(crate) fn doubts(&self, txids: impl IntoIterator<Item = Txid>) -> BTreeSet<Txid> {
        let is_doubtful = |txid: &Txid| {
            let known = &self.graph.txs[txid];
            !known.is_complete() && known.made.is_some() && !self.is_borne_out(*txid)
                || self.is_refused(known)
                || self.is_superseded(known)
                || self.is_written_off(known)
                || self.is_missing(*txid)
        };
        ancestry(&self.graph, txids).into_iter().filter(is_doubtful).collect()
    }

    /// The same for the ancestors alone.
    pub(crate) fn inherited_doubts(&self, known: &Known) -> BTreeSet<Txid> {
        self.doubts(known.spends().map(|from| from.txid))
    }

    /// The ways in which an item can still complete, oldest first.
    pub(crate) fn threats(&self, activity: &Activity) -> Vec<Threat> {
        if activity.offers.is_empty() {
            let open =
                self.versions(activity, Role::Deal).filter(|it| self.graph.open.contains(&it.0));
            return open.map(|(txid, _)| Threat { txid, lot: None }).collect();
        }
        let lots = activity.offers.iter().map(|(lot, _)| *lot).filter(|lot| {
            !self.graph.txs[&lot.txid].dead && self.graph.mined_spender(lot).is_none()
        });
        lots.map(|lot| Threat { txid: lot.txid, lot: Some(lot) }).collect()
    }

    /// The threats that no cancellation of this wallet's is sure to race. A later order that has
    /// taken one of a threat's coins races it as well, and a new cancellation would stop that order.
    /// What rests on a doubtful transaction counts only against a threat that does so too.
    pub(crate) fn unanswered(&self, activity: &Activity) -> Vec<Threat> {
        let mut threats = self.threats(activity);
        threats.retain(|threat| {
            let spent = match threat.lot {
                Some(lot) => vec![lot],
                None => self.graph.txs[&threat.txid].spends().collect(),
            };
            let (doubts, item) =
                (self.doubts([threat.txid]), self.graph.txs[&threat.txid].activity);
            let mut spenders = spent.iter().flat_map(|from| self.graph.spenders(from));
            !spenders.any(|(txid, it)| {
                let is_other_order = || it.activity != item && !self.is_given_up(it);
                let races = it.made.is_some()
                    && !it.dead
                    && (self.item_with(it, Role::Cancel).is_some() || is_other_order())
                    && !self.is_superseded(it);
                races && self.inherited_doubts(it).is_subset(&doubts)
                    // The seller has spent the proceeds of a sale that a fork has removed since.
                    || threat.lot.is_some() && it.made.is_none() && self.is_built_on(txid)
            })
        });
        threats
    }

    /// Whether an item that was called off can complete with nothing in its way. An opening that
    /// the wallet has replaced has that replacement in its way.
    pub(crate) fn has_lost_cancellation(&self, activity: &Activity) -> bool {
        let is_unopposed = |it: &Threat| it.lot.is_none() || !self.is_shut_out(it.txid);
        self.is_called_off(activity) && self.unanswered(activity).iter().any(is_unopposed)
    }
}
