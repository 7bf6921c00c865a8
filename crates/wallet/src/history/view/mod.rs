//! The wallet's one view of its unconfirmed transactions.
//!
//! The wallet saves *facts* (transactions, their blocks, providers' verdicts) and *intents* (its items,
//! their versions and cancellations, and which of them were reported as ended). [`View::of`] is a pure
//! function of those. Balances, states, events, and what to send or cancel are all read from its result.
//!
//! The chain has settled whatever is mined or dead, so the view covers only the open transactions.

mod item;
mod settle;

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::Txid;

pub(crate) use self::item::*;
pub(crate) use self::settle::*;
use crate::base::{Table, step};
use crate::facts::Graph;
use crate::intents::Activities;

/// How an open transaction has fared against those that conflict with it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Standing {
    /// The wallet expects it to be mined, and counts it in the balance.
    Leading(Footing),
    /// Nothing outranks it, but the wallet has no reason to expect it either.
    #[default]
    Unlikely,
    /// It or an ancestor conflicts with a likelier transaction.
    Outranked { by: Txid },
}

/// How far the outputs of a leading transaction can be relied on. A child's footing is never better
/// than its parent's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Footing {
    /// A child might be lost with it, or would not be relayed.
    Unsettled,
    /// Someone else holds a signature or a key with which to replace it.
    Contested,
    /// Only this wallet can replace it, and has not tried to.
    Firm,
}

/// Why a transaction may well never be mined. The first that applies is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Doubt {
    /// A fork has removed someone else's transaction, and providers refuse what spends it.
    Missing,
    /// Its item was reported as ended, and nothing shows that mempools hold it all the same.
    Ended,
    /// The owner has since replaced it, or has asked to cancel its item.
    Replaced,
    Refused,
    /// It is a swap that lacks the other side's signature.
    Unsigned,
}

/// All that the view says of one open transaction.
#[derive(Debug, Default)]
pub(crate) struct Prospect {
    pub standing: Standing,
    pub doubt: Option<Doubt>,
    /// Whether an open ancestor has a doubt. Nothing that has to be mined may rest on one.
    pub inherits_doubt: bool,
    /// Whether it or an ancestor is [missing](Doubt::Missing).
    pub rests_on_missing: bool,
    /// Whether providers refuse it or an ancestor.
    pub rests_on_refusal: bool,
    /// The longest line of its ancestors that the wallet sends, and that providers have not accepted.
    pub backlog: usize,
    /// Its item was reported as ended. The owner may have ordered anew, so it is never sent again.
    pub has_ended: bool,
    /// Whether the owner has replaced it or an ancestor, or has asked to cancel one of those.
    pub is_replaced: bool,
    /// The transactions that replace it or an ancestor.
    pub replacements: BTreeSet<Txid>,
    /// It is a child that was to pay for its parent, and that providers refuse. Sent later, it would
    /// pay that fee for nothing.
    pub is_spurned: bool,
    /// Providers refuse it because an order of another copy has one of its coins.
    pub is_taken: bool,
    /// The wallet does not send it.
    pub is_withdrawn: bool,
    /// Whether new orders must leave its inputs alone.
    pub holds_inputs: bool,
    /// How many unconfirmed transactions are joined to it by spending, itself included. Past what any
    /// full node takes, it leaves out the other parties' ancestors.
    pub cluster: usize,
    /// The places of its open parents.
    parents: Vec<usize>,
    rank: Rank,
}

/// Parents come before their children.
pub(crate) struct View(Table<Txid, Prospect>);

impl View {
    /// None unless the transaction is open.
    pub fn get(&self, txid: Txid) -> Option<&Prospect> {
        self.0.get(&txid)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Txid, &Prospect)> + Clone {
        self.0.iter().map(|(txid, prospect)| (*txid, prospect))
    }

    pub fn is_leading(&self, txid: Txid) -> bool {
        self.get(txid).is_some_and(|open| matches!(open.standing, Standing::Leading(_)))
    }

    pub fn is_outranked(&self, txid: Txid) -> bool {
        self.get(txid).is_some_and(|open| matches!(open.standing, Standing::Outranked { .. }))
    }

    pub fn is_replaced(&self, txid: Txid) -> bool {
        self.get(txid).is_some_and(|open| open.is_replaced)
    }

    /// Whether a later transaction has a coin that it needs, and is the likelier. Nobody asks providers
    /// about it any more, so no refusal will say that.
    pub fn is_shut_out(&self, txid: Txid) -> bool {
        self.get(txid).is_some_and(|open| !open.replacements.is_empty()) && self.is_outranked(txid)
    }

    pub fn is_withdrawn(&self, txid: Txid) -> bool {
        self.get(txid).is_some_and(|open| open.is_withdrawn)
    }

    pub fn is_spurned(&self, txid: Txid) -> bool {
        self.get(txid).is_some_and(|open| open.is_spurned)
    }

    pub fn doubt(&self, txid: Txid) -> Option<Doubt> {
        self.get(txid)?.doubt
    }

    /// Whether neither a transaction nor any ancestor has a doubt.
    pub fn is_sound(&self, txid: Txid) -> bool {
        self.get(txid).is_none_or(|open| open.doubt.is_none() && !open.inherits_doubt)
    }

    /// Those of `txids` and their ancestors that have a doubt.
    pub fn doubts(&self, txids: impl IntoIterator<Item = Txid>) -> BTreeSet<Txid> {
        let places = txids.into_iter().filter_map(|txid| self.0.get_index_of(&txid));
        let (mut next, mut seen, mut found) =
            (Vec::from_iter(places), BTreeSet::new(), BTreeSet::new());
        while let Some(at) = next.pop() {
            step();
            let (txid, open) = self.0.get_index(at).expect("a place in the view");
            found.extend(open.doubt.and(Some(*txid)));
            if open.inherits_doubt && seen.insert(at) {
                next.extend(&open.parents);
            }
        }
        found
    }

    /// Whether every doubtful ancestor of `txid` is also one of `other`, or is `other` itself.
    pub fn inherits_only_doubts_of(&self, txid: Txid, other: Txid) -> bool {
        let Some(open) = self.get(txid).filter(|open| open.inherits_doubt) else { return true };
        let txid_at = |&at: &usize| *self.0.get_index(at).expect("a place in the view").0;
        self.doubts(open.parents.iter().map(txid_at)).is_subset(&self.doubts([other]))
    }

    /// These hold by construction, whatever a peer or a file has put among the facts.
    fn assert_invariants(&self, graph: &Graph, items: &Activities) {
        let (mut spent, mut sent) = (BTreeMap::new(), BTreeMap::new());
        for (txid, open) in self.iter() {
            let known = &graph.txs[&txid];
            let mut parents = known.needs(txid).filter_map(|(from, _)| self.get(from.txid));
            match open.standing {
                Standing::Leading(footing) => {
                    for (from, by) in known.needs(txid) {
                        assert_eq!(*spent.entry(from).or_insert(by), by, "two leaders conflict");
                    }
                    let bears = |parent: &Prospect| matches!(parent.standing, Standing::Leading(own) if own >= footing);
                    assert!(parents.all(bears), "a child stands better than its parent");
                    assert!(
                        footing == Footing::Unsettled || self.is_sound(txid) && !open.is_withdrawn,
                        "an output of a doubtful transaction can be spent"
                    );
                    assert!(open.holds_inputs, "a leader's inputs can be spent again");
                }
                Standing::Outranked { by } => assert!(!self.is_outranked(by), "a loser has won"),
                Standing::Unlikely => {}
            }
            assert!(open.is_withdrawn || !open.has_ended, "an ended order is sent");
            for from in known.spends().filter(|_| known.made.is_some() && !open.is_withdrawn) {
                let purpose = items.purpose(txid, known);
                assert_eq!(
                    *sent.entry(from).or_insert(purpose),
                    purpose,
                    "two sent orders conflict"
                );
            }
        }
    }
}
