//! Checks a record against the five promises. Each promise has a module, `judge` applies them to
//! one node, and this file routes observations. `docs/lab/checks.md` states the rules in words.

mod balance;
mod blame;
mod books;
mod certificate;
mod condition;
mod conflict;
mod freshness;
mod history;
mod judge;
mod meter;
mod node;
mod purchases;
mod receipts;
mod recovery;
mod roster;
mod tree;
mod wallet;

use std::collections::BTreeMap;

pub use self::balance::Truth;
use self::{
    blame::FirstLies, judge::Judge, meter::Reading, node::Node, purchases::Purchases,
    wallet::Movements,
};
use crate::{
    Action, Delivery, Host, HostEvent, Millis, Observation, Promise, Seen, Summary, Timeline,
    WalletBalance, summary::raise,
};

/// The number of the one wallet of which all nodes of a modelled home world have a copy, apart from the traders.
pub const FLEET_WALLET: u32 = u32::MAX - 1;

/// Checks a stream of observations in memory that does not grow with the number of replies.
pub struct Checker<'a> {
    judge: Judge<'a>,
    first_lies: FirstLies,
    /// The wallet that each node holds, and what the reference says of all of them.
    wallets: BTreeMap<u32, u32>,
    movements: Movements,
    purchases: Purchases,
    /// By index in the timeline; `None` for nodes whose record is missing.
    nodes: Vec<Option<Box<Node>>>,
}

impl<'a> Checker<'a> {
    /// A checker for the whole fleet.
    pub fn new(timeline: &'a Timeline) -> Self {
        Self::for_nodes(timeline, 0..timeline.nodes.len() as u32)
    }

    /// A checker for the part of the fleet that has a record. It ignores all other nodes.
    pub fn for_nodes(timeline: &'a Timeline, share: impl IntoIterator<Item = u32>) -> Self {
        let mut nodes: Vec<_> = timeline.nodes.iter().map(|_| None).collect();
        for index in share.into_iter().map(|index| index as usize) {
            if let Some(spec) = timeline.nodes.get(index) {
                nodes[index] = Some(Box::new(Node::new(spec)));
            }
        }
        let mut judge = Judge::new(timeline);
        judge.meter.summary.nodes = nodes.iter().flatten().count() as u64;
        judge.meter.awaits_wallets = timeline.awaits_wallets();
        let (mut wallets, movements) = (timeline.wallets(), Movements::default());
        if timeline.mode == crate::Mode::Model && timeline.awaits_wallets() {
            wallets.range_mut(timeline.world.traders..).for_each(|(_, it)| *it = FLEET_WALLET);
        }
        let (first_lies, purchases) = (FirstLies::new(timeline), Purchases::default());
        Checker { judge, first_lies, wallets, movements, purchases, nodes }
    }

    pub fn observe(&mut self, observation: &Observation, truth: &mut dyn Truth) {
        self.judge.advance(observation.at);
        match &observation.seen {
            Seen::Block(block) => {
                let verdict = self.judge.tree.insert(block, observation.at);
                self.record_is_sound(verdict);
            }
            Seen::Did { step } => self.did(*step),
            Seen::Reply { node, reply } => {
                self.on(*node, |judge, who, node| judge.reply(who, node, reply, truth));
            }
            Seen::EarlyReply { node, reply } => self.on(*node, |judge, who, _| {
                judge.content(who, reply, truth);
            }),
            Seen::Certified { node, shown, certified } => self.on(*node, |judge, who, _| {
                let verdict = certificate::check(*shown, *certified, &judge.roster, &judge.tree);
                judge.rule(Promise::Conflict, who, verdict);
            }),
            Seen::NoReply { node } => self.on(*node, Judge::no_reply),
            Seen::Died { host: Host::Node(node), cause } => {
                self.on(*node, |judge, who, node| judge.died(who, node, cause));
            }
            Seen::Died { host: who @ Host::Provider(provider), cause } => {
                self.judge.roster.apply(*provider, &HostEvent::Kill {}, observation.at);
                self.judge.rule(Promise::Scenario, who, Err(format!("died: {cause}")));
            }
            Seen::Died { host: who @ Host::Monitor(_), cause } => {
                self.judge.rule(Promise::Scenario, who, Err(format!("died: {cause}")));
            }
            Seen::Blamed { by, provider, evidence } => {
                let verdict = self.first_lies.check_blame(*provider, evidence, observation.at);
                if verdict.is_err() {
                    self.judge.rule(Promise::Scenario, by, verdict);
                }
            }
            Seen::Snapshot { node, block } => self.on(*node, |judge, _, node| {
                judge
                    .tree
                    .find(*block)
                    .into_iter()
                    .for_each(|b| node.snapshots.completed(b, &judge.tree));
            }),
            Seen::DroppedProofs { node } => self.on(*node, |_, _, node| node.snapshots.forget()),
            Seen::Resumed { node, block, ledger_hash } => self.on(*node, |judge, who, node| {
                let verdict =
                    node.snapshots.check_resumed(*block, *ledger_hash, &judge.tree, truth);
                judge.rule(Promise::Recovery, who, verdict);
            }),
            Seen::Swap { node, sent, txid } => {
                self.on(*node, |judge, who, node| judge.swap(who, node, *sent, *txid));
            }
            Seen::History { node, block, swaps } => self.on(*node, |judge, who, node| {
                if node.has_own_wallet_files {
                    let verdict = node.swaps.check(*block, swaps, &judge.tree);
                    judge.rule(Promise::History, who, verdict);
                }
            }),
            Seen::Moved { block, movements } => match self.judge.tree.find(*block) {
                Some(block) => self.movements.note(block, movements),
                None => self.record_is_sound(Err(format!("has movements before block {block}"))),
            },
            Seen::WalletBalance { node, balance } => {
                let check =
                    |wallet| self.movements.check_balance(wallet, balance, &self.judge.tree);
                let verdict = self.wallet_of(*node).and_then(check);
                if self.judge.rule(Promise::Balance, Host::Node(*node), verdict) {
                    self.wallet_is_right(*node, balance);
                }
            }
            Seen::WalletHistory { node, history } => {
                let check =
                    |wallet| self.movements.check_history(wallet, history, &self.judge.tree);
                let verdict = self.wallet_of(*node).and_then(check);
                self.judge.rule(Promise::History, Host::Node(*node), verdict);
            }
            Seen::Ordered { node, order } => self.on(*node, |judge, who, node| {
                judge.rule(Promise::Trading, who, node.orders.place(order));
            }),
            Seen::Acknowledged { node, receipts } => {
                self.on(*node, |_, _, node| node.receipts.note(observation.at, receipts));
            }
            Seen::Holds { node, sent, receipts } => self.on(*node, |judge, who, node| {
                if node.has_own_wallet_files {
                    judge.rule(Promise::Trading, who, node.receipts.check(*sent, receipts));
                }
            }),
            Seen::Audited { node, books } => self.on(*node, |judge, who, node| {
                let (summary, items) =
                    (&mut judge.meter.summary, books.iter().flat_map(|it| &it.items));
                summary.audits += 1;
                summary.swap_sides_audited += items.filter(|item| item.is_swap).count() as u64;
                let books =
                    books.as_ref().map_err(|cause| format!("could not be audited: {cause}"));
                judge.rule(Promise::Trading, who, books.and_then(|books| node.orders.check(books)));
            }),
            Seen::Delivered { step, delivery } => self.delivered(*step, *delivery),
            Seen::Purchased { step, swap, remark } => {
                let summary = &mut self.judge.meter.summary;
                *if swap.is_some() {
                    &mut summary.swaps_signed
                } else {
                    &mut summary.swaps_refused
                } += 1;
                self.purchases.end(*step, *swap, remark);
                if let Some(swap) = swap {
                    self.judge.rule(
                        Promise::Trading,
                        self.purchases.buyer(*step),
                        purchases::check(swap),
                    );
                }
            }
            Seen::PurchaseSent { step, swap, spends } => {
                let verdict = self.purchases.sent(*step, *swap, spends);
                self.judge.rule(Promise::Trading, self.purchases.buyer(*step), verdict);
            }
            Seen::InMempool { txid, since } => self.purchases.arrived(*txid, *since),
            Seen::CaughtUp { node, bytes, blocks } => {
                self.on(*node, |judge, _, node| judge.meter.caught_up(node, *bytes, *blocks));
            }
            Seen::Counters { node, counters } => {
                self.on(*node, |judge, _, node| judge.meter.counters(node, *counters));
            }
            Seen::Copies { copies, .. } => self.judge.meter.copies(*copies),
            Seen::Stalled { for_ms, .. } => self.judge.meter.stalled(*for_ms),
            Seen::ServerLoad { server, second, load } => {
                let servers = &mut self.judge.meter.summary.seconds.servers;
                servers.entry(*server).or_default().insert(*second, *load);
            }
            Seen::Calls { second, calls } => {
                self.judge.meter.summary.seconds.calls.entry(*second).or_default().add(calls);
            }
            Seen::MachineLoad { second, load } => {
                self.judge.meter.summary.seconds.note_machine(*second, *load);
            }
            Seen::Reached { .. } => {}
            Seen::HostCpu { busy } => {
                raise(&mut self.judge.meter.summary.busiest_host_cpu, Some(*busy));
            }
        }
    }

    /// Whether some node that should get ready has not yet. It may look at every node, so ask
    /// about once a second.
    pub fn is_waiting(&self) -> bool {
        self.purchases.is_waiting()
            || self.nodes.iter().flatten().any(|node| self.judge.awaits(node))
    }

    /// Ends the run at `at`.
    pub fn finish(mut self, at: Millis) -> Summary {
        self.judge.advance(at);
        self.on_all(Judge::finish);
        self.judge.meter.summary.purchases = self.purchases.figures();
        for (step, delivery) in std::mem::take(&mut self.purchases).finish() {
            self.delivered(step, delivery);
        }
        Summary { ended: at, ..self.judge.meter.summary }
    }

    fn did(&mut self, index: usize) {
        let Some(step) = self.judge.timeline.steps.get(index) else {
            return self.record_is_sound(Err(format!("names step {index}, which does not exist")));
        };
        // The events of these steps time a swap, not the node.
        match step.action {
            Action::Host(_, HostEvent::Trade { .. }) => return,
            Action::Host(buyer, HostEvent::Purchase {}) => {
                return self.purchases.begin(index, buyer, self.judge.meter.now);
            }
            _ => {}
        }
        let meter = &mut self.judge.meter;
        meter.event = step.event.or(meter.event);
        let now = meter.now;
        match &step.action {
            Action::Host(Host::Node(node), event) => {
                return self.on(*node, |judge, who, node| {
                    judge.strike(who, node, event);
                    if let HostEvent::Start {} | HostEvent::Wake {} | HostEvent::Resume {} = event {
                        node.metered.returned_for = step.event;
                    }
                    step.event.into_iter().for_each(|event| judge.begin_wait(node, event));
                });
            }
            Action::Host(Host::Provider(provider), event) => {
                self.judge.roster.apply(*provider, event, now);
            }
            // What befalls monitors excuses nothing. A total needs them while a provider is away,
            // so such a scenario must leave two of them sound.
            Action::Host(Host::Monitor(_), _) | Action::Chain(_) => {}
        }
        if let Some(event) = step.event {
            self.on_all(|judge, _, node| judge.begin_wait(node, event));
        }
    }

    fn delivered(&mut self, step: usize, delivery: Delivery) {
        let timeline = self.judge.timeline;
        if let Some(step) = timeline.steps.get(step)
            && let (Action::Host(Host::Node(node), _), Some(event)) = (&step.action, step.event)
            && self.nodes[*node as usize].is_some()
        {
            let home = timeline.nodes[*node as usize].home;
            self.judge.meter.delivered(event, home, step.at, delivery);
        }
    }

    /// Ends the waits for which only the node's wallet was missing.
    fn wallet_is_right(&mut self, node: u32, balance: &WalletBalance) {
        self.on(node, |Judge { tree, meter, .. }, _, node| {
            let work = |block| tree[block].tainted_by.is_none().then_some(tree[block].total_work);
            let work_at = |(hash, _)| work(tree.find(hash)?);
            let (tokens, coin) = (work_at(balance.tokens), balance.coin.and_then(work_at));
            node.metered.wallet = Reading { at: meter.now, tokens, coin };
            node.confirmed().and_then(work).into_iter().for_each(|work| meter.ready(node, work));
        });
    }

    fn wallet_of(&self, node: u32) -> Result<u32, String> {
        self.wallets.get(&node).copied().ok_or("has a wallet that no step gave it".into())
    }

    fn record_is_sound(&mut self, verdict: Result<(), String>) {
        if verdict.is_err() {
            self.judge.rule(Promise::Scenario, "the record", verdict);
        }
    }

    fn on(&mut self, index: u32, act: impl FnOnce(&mut Judge<'a>, Host, &mut Node)) {
        if let Some(Some(node)) = self.nodes.get_mut(index as usize) {
            let before = node.presence();
            act(&mut self.judge, Host::Node(index), node);
            self.judge.meter.recount(before, node.presence());
        }
    }

    fn on_all(&mut self, act: impl Fn(&mut Judge<'a>, Host, &mut Node)) {
        (0..self.nodes.len() as u32).for_each(|index| self.on(index, &act));
    }
}
