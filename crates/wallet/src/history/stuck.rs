//! The items that miners pass over.
//!
//! The evidence is the node's own blocks, so no provider can hide it. Providers' verdicts only choose
//! the remedy.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use kestrel_messages::Cause;

use crate::api::Remedy;
use crate::base::{Error, Result, STUCK_BLOCKS};
use crate::facts::{Known, Made, ancestry, progeny};
use crate::history::Reader;
use crate::intents::{Activity, Role};

/// The height since which an item has waited, and what to do to which item.
pub(crate) type Plight = (u32, Remedy, u64);

impl Reader<'_> {
    /// The height up to which the wallet would know it if one of its transactions were mined.
    pub fn watched_height(&self) -> u32 {
        self.history_block().map_or(0, |block| block.height.min(self.coverage().seen))
    }

    pub fn stuck_items(&self) -> BTreeMap<u64, Plight> {
        let own = self.graph.open.iter().map(|txid| (*txid, &self.graph.txs[txid]));
        let own = own.filter(|(_, known)| known.made.is_some());
        let height = self.watched_height();
        let (old, new): (Vec<_>, Vec<_>) =
            own.partition(|(_, known)| known.signed_at + STUCK_BLOCKS <= height);
        // What a fork has undone begins its wait anew. The wallet may see the new branch block by
        // block, and those that only replace the old ones were mined without knowing what they undo.
        let forked = || {
            let fork = self.activities.events.last_reorganisation();
            fork.map_or(0, |(from, to)| to.height.max(from.height + 1))
        };
        if old.is_empty() || height < forked() + STUCK_BLOCKS {
            return BTreeMap::new();
        }
        // A new version or a child pays for all of its ancestors, unless providers refuse it.
        let tries = new.into_iter().filter(|(txid, known)| {
            let is_amended = |item: &Activity| item.raises.is_some() || item.txs.len() > 1;
            !self.verdicts.is_refused(*txid)
                && known.activity.is_some_and(|id| self.activities.is(id, is_amended))
        });
        let lifted = ancestry(self.graph, tries.map(|(txid, _)| txid));
        let lifted = BTreeSet::from_iter(lifted.iter().map(|txid| self.graph.txs[txid].activity));
        let waiting = old.into_iter().filter(|(_, known)| !lifted.contains(&known.activity));
        let plights = waiting.filter_map(|(_, known)| {
            let (remedy, item) = self.remedy_for(known.activity?)?;
            Some((known.activity?, (known.signed_at, remedy, item)))
        });
        let mut stuck = BTreeMap::<u64, Plight>::new();
        for (id, plight) in plights {
            let first = stuck.entry(id).or_insert(plight);
            first.0 = first.0.min(plight.0);
        }
        stuck
    }

    /// None if no fee of the wallet's is what the item waits for.
    fn remedy_for(&self, id: u64) -> Option<(Remedy, u64)> {
        self.activities.get(id).ok().filter(|item| item.raises.is_none())?;
        let (txid, ..) = self.version_to_bump(id).ok()?;
        self.waits_its_turn(txid).is_none().then_some(())?;
        let root = self.first_priced_out(txid).unwrap_or(txid);
        let (item, role) = self.activities.purpose(root, &self.graph.txs[&root])?;
        let is_live_swap =
            role == Role::Deal && self.activities.is(item, |it| it.negotiation.is_some());
        match self.verdicts.cause(root) {
            None if self.change_for_child(root).is_empty() => {
                Some(self.remedy_without_change(root).unwrap_or((Remedy::Bump, item)))
            }
            None => Some((Remedy::Bump, item)),
            // Full nodes lack an input if they have dropped the other side's earlier swap.
            Some(Cause::Policy | Cause::Other) if is_live_swap => Some((Remedy::Cancel, item)),
            Some(Cause::Policy) => Some((Remedy::Bump, item)),
            Some(_) => None,
        }
    }

    /// A transaction that later items rest on can't be replaced, and here no child can pay for it either.
    /// But a new version of the last of them pays for all of its ancestors.
    fn remedy_without_change(&self, txid: Txid) -> Option<(Remedy, u64)> {
        let later = progeny(self.graph, [txid]).into_iter().filter(|it| *it != txid);
        let mut last = later.filter(|it| progeny(self.graph, [*it]).len() == 1);
        last.find_map(|last| {
            let id = self.graph.txs[&last].activity?;
            let can_be_replaced = self.version_to_bump(id).is_ok_and(|(its, ..)| its == last)
                && self.activities.is(id, |item| item.negotiation.is_none());
            can_be_replaced.then_some((Remedy::Bump, id))
        })
    }

    /// The base coin that a transaction or a descendant leaves the wallet, and that providers would let a child spend.
    pub fn change_for_child(&self, txid: Txid) -> Vec<OutPoint> {
        let family = progeny(self.graph, [txid]).into_iter().filter(|&txid| {
            let known = &self.graph.txs[&txid];
            known.is_complete()
                && !self.verdicts.is_refused(txid)
                && !self.view().is_withdrawn(txid)
        });
        let outputs = family.flat_map(|txid| self.graph.txs[&txid].outpoints(txid));
        let change = outputs.filter(|outpoint| {
            self.own_key(outpoint).is_some_and(|key| key.branch.is_coin())
                && self.graph.txs[&outpoint.txid].created(outpoint.vout) == Some(Default::default())
                && self
                    .graph
                    .spenders(outpoint)
                    .all(|(txid, spender)| spender.dead || self.view().is_spurned(txid))
        });
        change.collect()
    }

    /// Full nodes weigh each transaction alone before they take it, so no descendant can pay for this one.
    pub fn is_priced_out(&self, txid: Txid) -> bool {
        self.verdicts.cause(txid) == Some(Cause::Policy)
    }

    /// The oldest such among a transaction and its ancestors that is of an item.
    pub fn first_priced_out(&self, txid: Txid) -> Option<Txid> {
        let mut above = ancestry(self.graph, [txid]).into_iter();
        above.find(|it| self.is_priced_out(*it) && self.graph.txs[it].activity.is_some())
    }

    /// The transaction whose fee a bump raises. It refuses an item that has none.
    pub fn version_to_bump(&self, id: u64) -> Result<(Txid, Role, &Known, &Made)> {
        let activity = self.activities.get(id)?;
        let (state, txid) = self.assess(activity);
        let open = activity.txs.iter().find(|(its, _)| {
            Some(*its) == txid && self.graph.open.contains(its) && !self.view().is_withdrawn(*its)
        });
        let own = open.and_then(|&(txid, role)| {
            let known = Some(&self.graph.txs[&txid]).filter(|known| known.is_complete())?;
            Some((txid, role, known, known.made.as_ref()?))
        });
        own.ok_or_else(|| {
            Error::WrongState(format!("item {id} is {state}, with no fee of yours to raise"))
        })
    }
}
