//! Orders, listings and cancellations as a node runs them, between real wallets and through hosts.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_ledger::Tokens;
use kestrel_market::api::{Order, Traded};
use kestrel_market::message::Note;
use kestrel_market::{Book, Effect, Gossip, OrderError, Situation, Switchboard, Switched, Trading};
use kestrel_protocol::{Callee, Now, Origin, PeerId, Target};
use kestrel_wallet::api::State;
use kestrel_wallet::query::{self, Answer};
use kestrel_wallet::{Error, Side, Terms};

use crate::swarm::give;
use crate::trader::{Trader, market};
use crate::world::World;

const MAKER: usize = 0;
const TAKER: usize = 1;
const HOSTS: u16 = 3;

struct Node {
    trader: Trader,
    trading: Trading,
    gossip: Gossip,
    /// The next save of a turn that changes the wallet fails.
    is_disk_full: bool,
    provider_calls: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Habit {
    Honest,
    Silent,
    Garbling,
}

/// A maker, a taker, three hosts and one provider who calls every coin unspent. Calls take no time.
struct Floor {
    world: World,
    nodes: [Node; 2],
    hosts: Vec<(Switchboard, Habit)>,
    now: Duration,
    effects: VecDeque<(usize, Effect)>,
    /// The node and the call behind each caller's number, and the host that took it.
    callers: Vec<(usize, u64, usize)>,
    results: Vec<Result<Box<Traded>, OrderError>>,
}

impl Floor {
    /// The maker offers 300 tokens for 30,000.
    fn new() -> Self {
        let (world, maker, taker) = market();
        let nodes = [(maker, 1), (taker, 2)].map(|(trader, seed)| Node {
            trader,
            trading: Trading::new([seed; 32]),
            gossip: Gossip::new(Book::new(world.network, 100), true),
            is_disk_full: false,
            provider_calls: 0,
        });
        let hosts = (0..HOSTS).map(|_| (Switchboard::default(), Habit::Honest)).collect();
        let (now, effects, callers, results) = Default::default();
        let mut floor = Self { world, nodes, hosts, now, effects, callers, results };
        let terms = Terms { side: Side::Sell, tokens: Tokens(300), price: 30_000 };
        let wallet = &mut floor.nodes[MAKER].trader.wallet;
        wallet.quote(&floor.world.shown(), 0, terms, Tokens(10), 600).unwrap();
        floor.turn(MAKER);
        floor.run(Duration::ZERO);
        floor
    }

    fn turn(&mut self, index: usize) {
        let Node { trader, trading, gossip, is_disk_full, .. } = &mut self.nodes[index];
        let host = |port| (PeerId(u64::from(port)), Target::Relay(([9, 9, 9, 9], port).into()));
        let now = Now { elapsed: self.now, unix: self.now };
        let situation =
            Situation { now, target: 0, providers: 1, dialled: (0..HOSTS).map(host).collect() };
        let before = trader.wallet.last_event();
        // The node's one peer has no better rows than it has been given.
        gossip.prefetch(self.now);
        gossip.advance(&self.world.shown(), self.now);
        let best = Note::Best { listings: Vec::new(), cuts: Some([None; 2]) };
        gossip.receive(PeerId(1), best, &self.world.shown(), self.now);
        trading.turn(&mut trader.wallet, &self.world.shown(), gossip, &situation);
        let mut saved = Ok(());
        if trader.wallet.last_event() > before && std::mem::take(is_disk_full) {
            saved = Err(Error::Storage("full".into()));
            trader.restart(&self.world);
        }
        trader.flush(&mut self.world);
        self.effects.extend(trading.commit(saved).into_iter().map(|effect| (index, effect)));
    }

    /// Runs until nothing is due within `time`.
    fn run(&mut self, time: Duration) {
        let end = self.now + time;
        loop {
            while let Some((index, effect)) = self.effects.pop_front() {
                self.carry_out(index, effect);
            }
            (0..self.hosts.len()).for_each(|host| self.switch(host));
            let due = |index: usize| Some((self.nodes[index].trading.deadline()?, index));
            match [MAKER, TAKER].into_iter().filter_map(due).min() {
                Some((at, index)) if at <= end => {
                    self.now = self.now.max(at);
                    self.turn(index);
                }
                _ => return self.now = end,
            }
        }
    }

    fn carry_out(&mut self, index: usize, effect: Effect) {
        match effect {
            Effect::Ask { call, to: Callee::Provider(_), .. } => {
                self.nodes[index].provider_calls += 1;
                self.nodes[index]
                    .trading
                    .answered(call, Some(query::encode(&Answer::Unspent(true))));
            }
            Effect::Ask { call, to, body, .. } => {
                let host = match to {
                    Callee::Relay(address) => address.port().into(),
                    Callee::Peer(PeerId(host)) => host as usize,
                    Callee::Provider(_) => unreachable!(),
                };
                let (caller, peer) = (self.callers.len() as u64, Some(PeerId(index as u64)));
                self.callers.push((index, call, host));
                match &mut self.hosts[host] {
                    (board, Habit::Honest) => board.called(caller, peer, Origin::own(1), &body),
                    (_, Habit::Garbling) => self.nodes[index].trading.answered(call, Some(body)),
                    (_, Habit::Silent) => {}
                }
            }
            Effect::Reply { caller, body } => {
                self.hosts[self.callers[caller as usize].2].0.answered(caller, body);
            }
            Effect::Publish(listing) => {
                let shown = self.world.shown();
                self.nodes[index].gossip.publish(listing.clone(), &shown, self.now);
                give(&mut self.nodes[1 - index].gossip, vec![listing], &shown, self.now);
            }
            Effect::Traded { result, .. } => self.results.push(result),
            Effect::Cancelled { .. } => {}
        }
    }

    fn switch(&mut self, host: usize) {
        self.hosts[host].0.advance(self.now);
        while let Some(output) = self.hosts[host].0.poll() {
            match output {
                Switched::Ask { call, body, .. } => {
                    let mut own = Switchboard::default();
                    own.called(call, Some(PeerId(0)), Origin::own(host as u64), &body);
                    let Some(Switched::Deliver { caller, origin, sealed }) = own.poll() else {
                        panic!("the maker refused its host's call")
                    };
                    self.nodes[MAKER].trading.delivered(caller, origin, sealed);
                }
                Switched::Reply { caller, body } => {
                    let (index, call, _) = self.callers[caller as usize];
                    self.nodes[index].trading.answered(call, body);
                }
                other => panic!("a host has only makers to serve: {other:?}"),
            }
        }
    }

    /// The outcome of a purchase of 100 tokens, if it comes within `time`.
    fn buy(&mut self, time: Duration) -> Option<Result<Box<Traded>, OrderError>> {
        let order =
            Order { tokens: 100_u64.into(), limit: Some(10_000_u64.into()), ..Order::default() };
        self.nodes[TAKER].trading.order(Side::Buy, order, Some("key".into()));
        self.run(time);
        self.results.pop()
    }

    /// The tokens that each side holds after the next block.
    fn tokens(&mut self) -> [i128; 2] {
        self.world.mine(1);
        self.nodes.each_mut().map(|Node { trader, .. }| {
            trader.sync(&mut self.world);
            trader.balance(&self.world).tokens.total.0
        })
    }
}

fn state_of(traded: &Traded) -> State {
    traded.fills[0].item.as_ref().unwrap().state
}

#[test]
fn one_good_host_in_three_costs_a_taker_no_time_and_a_repeat_trades_nothing() {
    for good in 0..usize::from(HOSTS) {
        let mut floor = Floor::new();
        floor.hosts[(good + 1) % 3].1 = Habit::Silent;
        floor.hosts[(good + 2) % 3].1 = Habit::Garbling;
        let [first, repeat] = [(); 2].map(|()| floor.buy(Duration::ZERO).unwrap().unwrap());
        assert_eq!(
            (state_of(&first), &first.fills[0].item),
            (State::Pending, &repeat.fills[0].item)
        );
        assert_eq!(floor.tokens(), [900, 1_100]);
    }
}

#[test]
fn a_request_that_every_host_brings_costs_the_maker_no_more_than_one_copy() {
    let [one, all] = [Habit::Silent, Habit::Honest].map(|habit| {
        let mut floor = Floor::new();
        floor.hosts[1..].iter_mut().for_each(|host| host.1 = habit);
        assert_eq!(state_of(&floor.buy(Duration::ZERO).unwrap().unwrap()), State::Pending);
        floor.nodes[MAKER].provider_calls
    });
    assert!(one > 0 && one == all, "{one} calls to providers, and then {all}");
}

#[test]
fn no_signature_leaves_a_node_that_could_not_save_it() {
    let mut floor = Floor::new();
    floor.nodes[TAKER].is_disk_full = true;
    let refused = floor.buy(Duration::from_secs(30));
    assert_eq!(refused, Some(Err(Error::Storage("full".into()).into())));
    assert_eq!(floor.tokens(), [1_000, 1_000]);
}
