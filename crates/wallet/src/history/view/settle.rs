//! The pass that makes a [`View`]. Each step reads only what the steps before it have found.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use kestrel_messages::Cause;

use crate::base::{MAX_RELAYED_CLUSTER, Table, spends};
use crate::facts::{Graph, Known, Verdicts, cluster, progeny};
use crate::history::{Doubt, Footing, Prospect, Standing, View};
use crate::intents::{Activities, Activity, Role, Threat};
use crate::keys::Keychain;

/// The one ranking of conflicting transactions. Earlier fields weigh more, and the greater wins.
#[derive(Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    /// Nothing in its ancestry is missing, ended, or a swap that was refused or has lapsed.
    is_viable: bool,
    /// The least in its ancestry.
    spread: Spread,
    /// The stamps of its replaced ancestors, and then its own. So the last word wins, and no child can
    /// carry a parent past that parent's replacement.
    words: Vec<u64>,
}

/// How likely mempools are to hold a transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Spread {
    #[default]
    Refused,
    Unsigned,
    Relayed,
}

/// An open transaction during the pass.
struct Node<'a> {
    txid: Txid,
    known: &'a Known,
    purpose: Option<(&'a Activity, Role)>,
    /// The places of its open parents and children.
    parents: Vec<usize>,
    children: Vec<usize>,
    /// This wallet signed it, and another party has an input in it.
    is_swap: bool,
    /// It is, or it underlies, an order of this wallet's that has neither ended nor been refused.
    is_needed: bool,
    /// The stamp of the last transaction that has been mined in place of it or of an ancestor.
    beaten_at: u64,
    /// A later word has gone against this very transaction.
    is_overruled: bool,
    /// Full nodes have it, as a descendant shows that is mined or that they accept.
    is_witnessed: bool,
    found: Prospect,
}

impl Node<'_> {
    /// A swap that its maker has not completed, and that the owner no longer waits for.
    fn is_abandoned_swap(&self) -> bool {
        self.is_swap
            && !self.known.is_complete()
            && !self.known.was_mined
            && self.item_as(Role::Deal).is_some_and(|item| item.abandoned)
    }

    /// A block has shut it out, so the wallet went on with what it had replaced. A fork that removes that
    /// block must not take those orders back.
    fn has_lost_its_say(&self) -> bool {
        !self.known.was_mined && self.beaten_at > self.known.stamp
    }

    fn item_as(&self, role: Role) -> Option<&Activity> {
        self.purpose.filter(|(_, own)| *own == role).map(|(item, _)| item)
    }
}

struct Pass<'a> {
    graph: &'a Graph,
    verdicts: &'a Verdicts,
    items: &'a Activities,
    /// Parents first.
    nodes: Table<Txid, Node<'a>>,
}

impl View {
    /// Settles every conflict among the open transactions.
    pub fn of(graph: &Graph, verdicts: &Verdicts, items: &Activities, keys: &Keychain) -> Self {
        let mut pass = Pass { graph, verdicts, items, nodes: Table::default() };
        parents_first(graph).into_iter().for_each(|txid| pass.add(txid, keys));
        let places = 0..pass.nodes.len();
        places.clone().rev().for_each(|at| pass.find_needed(at));
        places.clone().for_each(|at| pass.find_beaten(at));
        places.clone().for_each(|at| pass.find_withdrawn(at));
        places.clone().rev().for_each(|at| pass.find_witnessed(at));
        places.clone().for_each(|at| pass.doubt_and_rank(at));
        pass.settle_conflicts();
        places.clone().for_each(|at| pass.find_footing(at));
        places.rev().for_each(|at| pass.drop_unneeded(at));
        pass.measure_clusters();
        let prospect = |Node { parents, found, .. }| Prospect { parents, ..found };
        let view =
            Self(pass.nodes.into_iter().map(|(txid, node)| (txid, prospect(node))).collect());
        view.assert_invariants(graph, items);
        view
    }
}

fn parents_first(graph: &Graph) -> Vec<Txid> {
    // Each transaction is met twice: first to queue its parents, and again once they are listed.
    let mut stack = Vec::from_iter(graph.open.iter().map(|&txid| (txid, false)));
    let (mut seen, mut sorted) = (BTreeSet::new(), Vec::new());
    while let Some((txid, is_ready)) = stack.pop() {
        if is_ready {
            sorted.push(txid);
        } else if graph.open.contains(&txid) && seen.insert(txid) {
            stack.push((txid, true));
            stack.extend(graph.txs[&txid].needs(txid).map(|(from, _)| (from.txid, false)));
        }
    }
    sorted
}

impl<'a> Pass<'a> {
    fn add(&mut self, txid: Txid, keys: &Keychain) {
        let (graph, known, at) = (self.graph, &self.graph.txs[&txid], self.nodes.len());
        let parents = known.needs(txid).filter_map(|(from, _)| self.nodes.get_index_of(&from.txid));
        let parents = Vec::from_iter(BTreeSet::from_iter(parents));
        parents.iter().for_each(|&parent| self.nodes[parent].children.push(at));
        let is_own =
            |from| graph.output(&from).and_then(|to| keys.owner(&to.script_pubkey)).is_some();
        let purpose = self.items.purpose(txid, known);
        let purpose = purpose.and_then(|(id, role)| Some((self.items.get(id).ok()?, role)));
        let has_ended = purpose.is_some_and(|(item, role)| self.has_ended(txid, item, role));
        let is_taken = self.verdicts.cause(txid) == Some(Cause::Taken);
        let has_ended = has_ended && known.made.is_some();
        let node = Node {
            txid,
            known,
            purpose,
            parents,
            children: Vec::new(),
            is_swap: known.made.is_some() && !known.spends().all(is_own),
            is_needed: false,
            beaten_at: 0,
            is_overruled: false,
            is_witnessed: false,
            found: Prospect { has_ended, is_taken, ..Prospect::default() },
        };
        self.nodes.insert(txid, node);
    }

    /// The opening of an offer that was cancelled on top of it is part of that cancellation.
    fn has_ended(&self, txid: Txid, item: &Activity, role: Role) -> bool {
        let lots = item.offers.iter().map(|(lot, _)| lot).filter(|lot| lot.txid == txid);
        let mut spenders = lots.flat_map(|lot| self.graph.spenders(lot)).map(|(_, known)| known);
        item.has_ended
            && role != Role::Cancel
            && !spenders.any(|spender| spender.was_mined && spender.made.is_some() && !spender.dead)
    }

    fn at(&self, places: &[usize]) -> impl Iterator<Item = &Node<'a>> + Clone {
        places.iter().map(|&at| &self.nodes[at])
    }

    /// The other open transactions that spend one of the same outputs.
    fn rivals(&self, node: &Node) -> impl Iterator<Item = &Node<'a>> {
        let spenders = node.known.spends().flat_map(|from| self.graph.spenders(&from));
        spenders
            .filter(|(txid, _)| *txid != node.txid)
            .filter_map(|(txid, _)| self.nodes.get(&txid))
    }

    fn is_refused(&self, node: &Node) -> bool {
        self.verdicts.is_refused(node.txid)
    }

    /// Such a swap has mostly lost a race. Spending its coins again only makes sure of that.
    fn is_refused_swap(&self, node: &Node) -> bool {
        node.is_swap && self.is_refused(node)
    }

    fn find_needed(&mut self, at: usize) {
        let node = &self.nodes[at];
        let is_order = node.known.made.is_some() && !node.found.has_ended && !self.is_refused(node);
        self.nodes[at].is_needed = is_order || self.at(&node.children).any(|child| child.is_needed);
    }

    /// The later words against a transaction. What was last signed or mined stands, if this wallet
    /// signed it or has built on it. But a version that can't be relayed leaves the one before it in force.
    fn replacements(&self, node: &Node) -> impl Iterator<Item = &Node<'a>> {
        self.rivals(node).filter(|rival| {
            let is_futile = rival.known.order > node.known.order && self.is_refused(rival)
                || node.known.is_complete() && !rival.known.is_complete();
            let purpose = |of: &Node| self.items.purpose(of.txid, of.known);
            rival.known.stamp > node.known.stamp
                && (rival.known.made.is_some() || rival.is_needed)
                && !rival.has_lost_its_say()
                && !(is_futile && purpose(rival) == purpose(node))
        })
    }

    fn find_beaten(&mut self, at: usize) {
        let node = &self.nodes[at];
        let winners = self.replacements(node).filter(|rival| rival.known.was_mined);
        let inherited = self.at(&node.parents).map(|parent| parent.beaten_at);
        self.nodes[at].beaten_at =
            winners.map(|it| it.known.stamp).chain(inherited).max().unwrap_or(0);
    }

    /// Decides what the owner still wants sent.
    fn find_withdrawn(&mut self, at: usize) {
        let (graph, node) = (self.graph, &self.nodes[at]);
        let mut replacements = BTreeSet::from_iter(self.replacements(node).map(|rival| rival.txid));
        let is_overruled = !replacements.is_empty()
            || node.item_as(Role::Deal).is_some_and(|item| item.is_cancel_asked(graph));
        let mut is_replaced = is_overruled;
        for parent in self.at(&node.parents) {
            is_replaced |= parent.found.is_replaced;
            replacements.extend(&parent.found.replacements);
        }
        let is_needless = self.is_refused(node)
            && node.item_as(Role::Cancel).is_some_and(|item| item.threats(graph).is_empty());
        let is_spurned = self.is_refused(node)
            && node.item_as(Role::Deal).is_some_and(|item| item.raises.is_some())
            && node.children.is_empty();
        let node = &mut self.nodes[at];
        (node.is_overruled, node.found.is_spurned) = (is_overruled, is_spurned);
        node.found.is_withdrawn = is_replaced || is_needless || is_spurned || node.found.has_ended;
        (node.found.is_replaced, node.found.replacements) = (is_replaced, replacements);
    }

    /// An acceptance counts only while the transaction is sent, since it is not renewed otherwise.
    fn find_witnessed(&mut self, at: usize) {
        let node = &self.nodes[at];
        let is_witness = |child: &Node| {
            child.is_witnessed || self.verdicts.is_accepted(child.txid) && !child.found.is_withdrawn
        };
        self.nodes[at].is_witnessed =
            self.at(&node.children).any(is_witness) || self.graph.has_mined_child(node.txid);
    }

    /// Whether the refusal of `child` suggests that providers lack `parent`.
    fn hints_at_loss(&self, parent: &Node, child: &Node) -> bool {
        match self.verdicts.cause(child.txid) {
            None | Some(Cause::Policy | Cause::Taken) => false,
            Some(Cause::Other) => true,
            // A mempool that holds a rival which spends the parent holds the parent too.
            Some(Cause::Conflict) => {
                let mut own = self.graph.rivals(child.known).peekable();
                own.peek().is_none()
                    || own.any(|rival| rival.spends().all(|from| from.txid != parent.txid))
            }
        }
    }

    fn doubt_and_rank(&mut self, at: usize) {
        let node = &self.nodes[at];
        let (is_own, is_unseen) = (node.known.made.is_some(), !node.is_witnessed);
        let is_unsigned = is_own && is_unseen && !node.known.is_complete();
        let seems_lost = self.at(&node.children).any(|child| self.hints_at_loss(node, child));
        let doubts = [
            (Doubt::Missing, !is_own && is_unseen && seems_lost),
            (Doubt::Ended, node.found.has_ended && is_unseen),
            (Doubt::Replaced, node.is_overruled),
            (Doubt::Refused, self.is_refused(node)),
            (Doubt::Unsigned, is_unsigned),
        ];
        let doubt = doubts.into_iter().find_map(|(doubt, applies)| applies.then_some(doubt));
        // A taker signs another version of a swap only once the maker has let this one lapse.
        let is_newer = |rival: &Node| {
            rival.known.activity == node.known.activity
                && rival.item_as(Role::Deal).is_some()
                && rival.known.stamp > node.known.stamp
        };
        let has_lapsed = is_unsigned && self.rivals(node).any(is_newer) || node.is_abandoned_swap();
        let is_lost = matches!(doubt, Some(Doubt::Missing | Doubt::Ended))
            || self.is_refused_swap(node)
            || node.found.is_spurned
            || has_lapsed;
        // A replacement that was mined has emptied every mempool of it, whatever providers said before.
        let is_out = self.is_refused(node) || node.beaten_at > 0;
        let spread = match is_out && is_unseen || has_lapsed {
            true => Spread::Refused,
            false if is_unsigned => Spread::Unsigned,
            false => Spread::Relayed,
        };
        let (mut rank, mut words) =
            (Rank { is_viable: !is_lost, spread, words: Vec::new() }, BTreeSet::<u64>::new());
        let (mut inherits_doubt, mut backlog) = (false, 0);
        let (mut rests_on_missing, mut rests_on_refusal) =
            (doubt == Some(Doubt::Missing), self.is_refused(node));
        for parent @ Node { found, .. } in self.at(&node.parents) {
            inherits_doubt |= found.inherits_doubt || found.doubt.is_some();
            rests_on_missing |= found.rests_on_missing;
            rests_on_refusal |= found.rests_on_refusal;
            backlog =
                backlog.max(if self.awaits_acceptance(parent) { found.backlog + 1 } else { 0 });
            rank.is_viable &= found.rank.is_viable;
            rank.spread = rank.spread.min(found.rank.spread);
            let own_word = usize::from(!parent.is_overruled);
            words.extend(&found.rank.words[..found.rank.words.len() - own_word]);
        }
        rank.words.extend(words.into_iter().chain([node.known.stamp]));
        let is_accepted = self.verdicts.is_accepted(node.txid);
        let found = &mut self.nodes[at].found;
        (found.doubt, found.inherits_doubt, found.rank) = (doubt, inherits_doubt, rank);
        (found.rests_on_missing, found.rests_on_refusal) = (rests_on_missing, rests_on_refusal);
        // An acceptance may date from before a fork, and only sending the transaction again renews it.
        found.backlog = if is_accepted { 0 } else { backlog };
    }

    fn awaits_acceptance(&self, node: &Node) -> bool {
        node.known.made.is_some()
            && node.known.is_complete()
            && !node.found.is_withdrawn
            && !self.verdicts.is_accepted(node.txid)
    }

    /// From the highest rank down, each transaction takes the outputs that it and its ancestors spend,
    /// unless another has taken one. What this wallet did not sign goes last, or with its descendants.
    fn settle_conflicts(&mut self) {
        let mut places = Vec::from_iter(0..self.nodes.len());
        places.sort_by_key(|&at| (self.nodes[at].known.made.is_some(), &self.nodes[at].found.rank));
        // Each taken output has its spender, and the open transaction that needs that spender.
        let mut taken = BTreeMap::<OutPoint, (Txid, Txid)>::new();
        let mut has_won = vec![false; places.len()];
        'candidates: for at in places.into_iter().rev() {
            if self.nodes[at].found.standing != Standing::Unlikely {
                continue;
            }
            let (mut family, mut wanted, mut next) = (BTreeSet::new(), BTreeMap::new(), vec![at]);
            while let Some(member) = next.pop() {
                if has_won[member] || !family.insert(member) {
                    continue;
                }
                let Node { txid, known, .. } = self.nodes[member];
                next.extend(&self.nodes[member].parents);
                for (from, spender) in known.needs(txid) {
                    if let Some(&(_, by)) = taken.get(&from).filter(|(other, _)| *other != spender)
                    {
                        self.outrank(member, by);
                        continue 'candidates;
                    }
                    if wanted.entry(from).or_insert((spender, txid)).0 != spender {
                        // Its own ancestors conflict, so no chain can hold it.
                        self.nodes[at].found.rank.is_viable = false;
                        continue 'candidates;
                    }
                }
            }
            taken.extend(wanted);
            family.into_iter().for_each(|member| has_won[member] = true);
        }
    }

    /// A loser's descendants lose with it, and need no walk of their own to find that out.
    fn outrank(&mut self, loser: usize, by: Txid) {
        let mut next = vec![loser];
        while let Some(at) = next.pop() {
            let node = &mut self.nodes[at];
            if node.found.standing == Standing::Unlikely {
                node.found.standing = Standing::Outranked { by };
                next.extend(&node.children);
            }
        }
    }

    /// Whether this is a cancellation that may never be possible, or never be needed.
    fn is_standby(&self, node: &Node) -> bool {
        node.item_as(Role::Cancel).is_some_and(|item| {
            let is_void = |threat: &Threat| {
                self.nodes.get(&threat.txid).is_some_and(|swap| self.is_refused_swap(swap))
            };
            node.found.inherits_doubt
                || self.is_refused(node) && item.threats(self.graph).iter().all(is_void)
        })
    }

    /// None if providers refuse what another party can replace, which has then mostly happened.
    fn own_footing(&self, node: &Node) -> Option<Footing> {
        // Whoever holds an offer's text can spend its output.
        let is_contested =
            node.is_swap || node.known.spends().any(|from| self.items.listed.contains_key(&from));
        // Only the other side can complete a swap that lacks its signature or that providers refuse,
        // and it could replace a contested transaction anyway. An offer that has taken the coin of such
        // a swap is as contested as a swap that has.
        let is_opening = node.item_as(Role::Split).is_some_and(|item| !item.offers.is_empty());
        let is_threat = |rival: &Node| {
            let is_trade = is_contested || is_opening && rival.is_swap;
            !is_trade || rival.known.is_complete() && !self.is_refused(rival)
        };
        let is_steady = node.known.made.is_some()
            && node.known.is_complete()
            && node.found.doubt.is_none()
            && !node.found.is_withdrawn;
        match is_steady && !self.rivals(node).any(is_threat) {
            _ if is_contested && self.is_refused(node) => None,
            false => Some(Footing::Unsettled),
            true if is_contested || self.rivals(node).next().is_some() => Some(Footing::Contested),
            true => Some(Footing::Firm),
        }
    }

    fn find_footing(&mut self, at: usize) {
        let node = &self.nodes[at];
        let (found, is_standby) = (&node.found, self.is_standby(node));
        // Nobody sends a replaced transaction again, even if its replacement has lost in turn.
        // A replacement that was once mined has emptied every mempool of it, whatever its rank is now.
        let is_evicted = self
            .replacements(node)
            .any(|rival| rival.found.rank > found.rank || rival.known.was_mined);
        let may_lead = found.standing == Standing::Unlikely
            && found.rank.is_viable
            && !is_standby
            && !is_evicted;
        let own = self.own_footing(node).filter(|_| may_lead);
        let footing =
            self.at(&node.parents).fold(own, |least, parent| match parent.found.standing {
                Standing::Leading(footing) => least.min(Some(footing)),
                _ => least.and(None),
            });
        // If an order takes a standby's coin, that is signed anew. But an offer must stay cancelled
        // whatever else is ordered, unless that could hold coin for good.
        let guards_offer = |item: &Activity| {
            item.threats(self.graph).iter().any(|threat| threat.lot.is_some())
                && !self.at(&node.parents).any(|parent| parent.found.rests_on_missing)
        };
        let holds_inputs = !self.is_refused_swap(node)
            && !node.is_abandoned_swap()
            && !found.is_spurned
            && (!is_standby || node.item_as(Role::Cancel).is_some_and(guards_offer));
        let found = &mut self.nodes[at].found;
        found.standing = footing.map_or(found.standing, Standing::Leading);
        found.holds_inputs = holds_inputs;
    }

    /// What this wallet did not sign counts only as the ancestor of a leader, which needs it back.
    fn drop_unneeded(&mut self, at: usize) {
        let node = &self.nodes[at];
        let leads = |node: &Node| matches!(node.found.standing, Standing::Leading(_));
        if node.known.made.is_none() && !self.at(&node.children).any(leads) {
            let standing = if leads(node) { Standing::Unlikely } else { node.found.standing };
            let found = &mut self.nodes[at].found;
            (found.standing, found.holds_inputs) = (standing, false);
        }
    }

    fn measure_clusters(&mut self) {
        let graph = self.graph;
        // The other side's parents that only lead up to a swap lengthen no chain but that swap's. So one
        // taker's long chain leaves the other pieces of a split free.
        let hangs_on_cluster = |member: &Txid| {
            let mut inputs = graph.txs[member].foreign.iter().flat_map(|parent| spends(&parent.tx));
            inputs.any(|from| graph.open.contains(&from.txid))
        };
        for txid in &graph.open {
            if self.nodes[txid].found.cluster > 0 {
                continue;
            }
            let members = cluster(graph, [*txid]);
            let is_relayed = members.len() <= MAX_RELAYED_CLUSTER;
            let has_foreign = |member: &Txid| is_relayed && !graph.txs[member].foreign.is_empty();
            let swaps = members.iter().copied().filter(has_foreign);
            let (shared, apart): (Vec<_>, Vec<_>) = swaps.partition(hangs_on_cluster);
            let below =
                Vec::from_iter(apart.into_iter().map(|swap| (swap, progeny(graph, [swap]))));
            for member in &members {
                let above = below.iter().filter(|(_, progeny)| progeny.contains(member));
                let swaps = above.map(|(swap, _)| swap).chain(&shared);
                let foreign = swaps.flat_map(|swap| &graph.txs[swap].foreign);
                self.nodes[member].found.cluster =
                    members.len() + BTreeSet::from_iter(foreign.map(|parent| parent.txid)).len();
            }
        }
    }
}
