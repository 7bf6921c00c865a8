//! Orders, listings and cancellations as a node runs them, between real wallets and through hosts.

mod faults;
mod keys;
mod limit_orders;
mod losers;
mod proceeds;
mod restarts;
mod stock;

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_ledger::Tokens;
use kestrel_market::api::{Order, Traded};
use kestrel_market::channel::Key;
use kestrel_market::limits::{FIRM_FOR, STALLED_BLOCKS, STALLED_TIME};
use kestrel_market::message::{Call, Note, Reply, Slot, decode, encode};
use kestrel_market::{
    Book, Effect, Gossip, Listing, OrderError, Situation, Switchboard, Switched, Trading,
};
use kestrel_messages::outspend::Outspend;
use kestrel_poll::{MAX_PROVIDERS, ProviderSet};
use kestrel_protocol::{Callee, Now, Origin, PeerId, Service, Target};
use kestrel_wallet::api::{Holding, Kind, Requote, State, Units};
use kestrel_wallet::query::{self, Answer, Query};
use kestrel_wallet::{Action, Error, Posting, Side, Terms};

use crate::swarm::give;
use crate::trader::Trader;
use crate::world::{Shown, World};

const MAKER: usize = 0;
const TAKER: usize = 1;
const HOSTS: u16 = 3;

struct Node {
    trader: Trader,
    trading: Trading,
    gossip: Gossip,
    /// The next save of a turn that changes the wallet fails.
    is_disk_full: bool,
    /// A garbling one calls every coin unspent.
    providers: Vec<Habit>,
    provider_calls: usize,
    /// How many of the hosts it has dialled.
    dialled: u16,
    /// Whether it can dial over IPv4, and over IPv6.
    ip_versions: [bool; 2],
    /// Its transactions have yet to reach the provider.
    is_sending: bool,
    /// What it sends arrives this much later.
    delay: Duration,
    /// Its ledger has not got beyond this height.
    stays_at: Option<u32>,
    is_synced: bool,
    current: ProviderSet,
    /// The keys in its roster count up from this one.
    first_key: u8,
    locks_at: Option<Duration>,
    /// How far ahead its clock is.
    lead: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum Habit {
    Honest,
    Silent,
    Garbling,
    /// A provider that names this shortfall for any coins.
    Misweighing(Option<u64>),
}

/// A maker, its takers, three hosts and one honest provider.
struct Floor {
    world: World,
    nodes: Vec<Node>,
    hosts: Vec<(Switchboard, Habit)>,
    /// Each then has its number for a key.
    hosts_are_providers: bool,
    /// Nodes have then dialled them over IPv6, and been told their IPv4 addresses.
    hosts_have_ipv6: bool,
    /// The provider's book, and the makers' sheets that it has heard of.
    provider: Gossip,
    sheets: Gossip,
    /// Whether providers answer a buyer with a shortlist of those sheets.
    gives_shortlists: bool,
    /// A further maker, behind a host of its own, and its reply to everything.
    liar: Option<(Key, Reply)>,
    /// Whether the maker's new sheets reach the takers.
    is_gossiping: bool,
    now: Duration,
    effects: BTreeMap<(Duration, usize), (usize, Effect)>,
    emitted: usize,
    drained: Vec<Duration>,
    hosts_wanted: usize,
    dials_on_request: bool,
    /// The node and the call behind each caller's number, and the host that took it.
    callers: Vec<(usize, u64, usize)>,
    results: Vec<Result<Box<Traded>, OrderError>>,
}

impl Floor {
    /// The maker offers 300 tokens for 30,000 to one taker, and calls take no time.
    fn new() -> Self {
        let terms = Terms { side: Side::Sell, tokens: Tokens(300), price: 30_000 };
        Self::with(
            1,
            Posting { fee_budget: Some(Units(0)), ..Posting::new(terms, Tokens(10), 600) },
        )
    }

    fn with(takers: u8, posting: Posting) -> Self {
        let mut world = World::new();
        let traders: Vec<_> =
            (1..=1 + takers).map(|it| (Trader::funded(&mut world, it), it)).collect();
        let node = |(mut trader, seed): (Trader, u8)| {
            trader.sync(&mut world);
            let (trading, book) = (Trading::new([seed; 32]), Book::new(world.network, 100));
            let (gossip, delay) = (Gossip::new(book, true), Duration::ZERO);
            let (is_disk_full, provider_calls, is_sending) = Default::default();
            let providers = vec![Habit::Honest];
            Node {
                dialled: HOSTS,
                ip_versions: [true; 2],
                trader,
                trading,
                gossip,
                is_disk_full,
                providers,
                provider_calls,
                is_sending,
                delay,
                stays_at: None,
                is_synced: true,
                current: ProviderSet::all(MAX_PROVIDERS),
                first_key: 0,
                locks_at: None,
                lead: Duration::ZERO,
            }
        };
        let nodes = traders.into_iter().map(node).collect();
        let hosts = (0..HOSTS).map(|_| (Switchboard::default(), Habit::Honest)).collect();
        let (now, effects, emitted, drained, callers, results) = Default::default();
        let is_gossiping = true;
        let mut floor = Self {
            provider: Gossip::new(Book::new(world.network, 100), true),
            sheets: Gossip::new(Book::new(world.network, 100), true),
            gives_shortlists: false,
            world,
            nodes,
            hosts,
            hosts_are_providers: false,
            hosts_have_ipv6: false,
            hosts_wanted: 0,
            dials_on_request: false,
            liar: None,
            is_gossiping,
            now,
            effects,
            emitted,
            drained,
            callers,
            results,
        };
        floor.nodes[MAKER].trader.wallet.quote(&floor.world.shown(), 0, &posting).unwrap();
        (0..floor.nodes.len()).for_each(|index| floor.turn(index));
        floor.run(Duration::ZERO);
        floor
    }

    fn turn(&mut self, index: usize) {
        let Node {
            trader,
            trading,
            gossip,
            is_disk_full,
            is_sending,
            delay,
            providers,
            dialled,
            stays_at,
            is_synced,
            current,
            first_key,
            locks_at,
            lead,
            ..
        } = &mut self.nodes[index];
        let host = |port: u16| match self.hosts_are_providers {
            true => (PeerId(port.into()), Target::Provider(port as _)),
            false => (PeerId(port.into()), Target::Relay(([9, 9, 9, 9], port).into())),
        };
        let over_ipv6 = (0..*dialled)
            .filter(|_| self.hosts_have_ipv6)
            .map(|port| (PeerId(port.into()), Target::Relay(([0x2001; 8], port).into())));
        let now = Now { elapsed: self.now, unix: self.now + *lead };
        let situation = Situation {
            current: *current,
            now,
            target: 0,
            roster: (0..providers.len()).map(|it| [it as u8 + *first_key; 32]).collect(),
            dialled: over_ipv6.chain((0..*dialled).map(host)).collect(),
            locks_at: *locks_at,
        };
        let before = trader.wallet.last_event();
        // The node's one peer has no better rows than it has been given.
        gossip.prefetch(self.now);
        let shown = stays_at.map_or_else(|| self.world.shown(), |it| self.world.shown_at(it));
        let shown = Shown { synced: *is_synced, ..shown };
        gossip.advance(&shown, self.now);
        let best = Note::Best { listings: Vec::new(), cuts: Some([None; 2]) };
        gossip.receive(PeerId(1), best, &shown, self.now);
        trading.turn(&mut trader.wallet, &shown, gossip, &situation);
        let mut saved = Ok(());
        if trader.wallet.last_event() > before && std::mem::take(is_disk_full) {
            saved = Err(Error::Storage("full".into()));
            trader.restart(&self.world);
        }
        let offered = self.world.offered.len();
        if !*is_sending {
            trader.flush(&mut self.world);
        }
        for effect in trading.commit(saved) {
            self.emitted += 1;
            self.effects.insert((self.now + *delay, self.emitted), (index, effect));
        }
        // A verdict causes a turn.
        if self.world.offered.len() > offered {
            self.turn(index);
        }
    }

    /// Runs until nothing is due within `time`.
    fn run(&mut self, time: Duration) {
        let end = self.now + time;
        loop {
            while let Some(next) = self.effects.first_entry().filter(|it| it.key().0 <= self.now) {
                let (index, effect) = next.remove();
                self.carry_out(index, effect);
            }
            (0..self.hosts.len()).for_each(|host| self.switch(host));
            let due = |index: usize| Some((self.nodes[index].trading.deadline()?, Some(index)));
            let arrival = self.effects.keys().next().map(|(at, _)| (*at, None));
            match (0..self.nodes.len()).filter_map(due).chain(arrival).min() {
                Some((at, index)) if at <= end => {
                    self.now = self.now.max(at);
                    index.into_iter().for_each(|index| self.turn(index));
                }
                _ => return self.now = end,
            }
        }
    }

    fn carry_out(&mut self, index: usize, effect: Effect) {
        match effect {
            Effect::Ask { call, to: Callee::Relay(host), .. }
                if !self.nodes[index].ip_versions[usize::from(host.is_ipv6())] =>
            {
                self.nodes[index].trading.answered(call, None)
            }
            Effect::Ask { call, to: Callee::Relay(host), body, .. } if host.port() == HOSTS => {
                let (Some((key, reply)), Some(Call::Forward(_, sealed))) =
                    (&self.liar, decode(&body))
                else {
                    panic!("only the liar's takers call its host")
                };
                let (exchange, _) = key.open(&sealed, [1; 32]).unwrap();
                self.nodes[index].trading.answered(call, exchange.answer(reply));
            }
            Effect::Ask { call, to: Callee::Provider(_), service: Service::Market, body }
                if let Some(Call::Expect(offer)) = decode(&body) =>
            {
                let is_held = self.provider.expect(offer, &self.world.shown(), self.now);
                self.nodes[index].trading.answered(call, is_held.then(Vec::new));
            }
            Effect::Ask { call, service: Service::Market, body, .. }
                if self.gives_shortlists
                    && let Some(Call::Shortlist(tokens, draw)) = decode(&body) =>
            {
                let shortlist =
                    self.sheets.shortlist((tokens, draw), &self.world.shown(), self.now);
                self.nodes[index]
                    .trading
                    .answered(call, shortlist.map(|it| encode(&it.finish(None))));
            }
            Effect::Ask { call, to: Callee::Provider(provider), service, body }
                if service == Service::Wallet
                    || !matches!(decode(&body), Some(Call::Forward(..))) =>
            {
                let habit = self.nodes[index].providers[usize::from(provider)];
                let Some(Query::Outspends(asked)) = query::decode(&body)
                    .filter(|_| service == Service::Wallet && habit != Habit::Silent)
                else {
                    return self.nodes[index].trading.answered(call, None);
                };
                let mut answer = self.world.base.outspends(&asked);
                match habit {
                    Habit::Garbling => answer.outputs.fill(Outspend::Unspent),
                    Habit::Misweighing(shortfall) if asked.least_fee_rate() > 0 => {
                        answer.shortfall = shortfall
                    }
                    _ => {}
                }
                self.nodes[index].provider_calls += 1;
                self.nodes[index]
                    .trading
                    .answered(call, Some(query::encode(&Answer::Outspends(answer))));
            }
            Effect::Ask { call, to, body, .. } => {
                let host = match to {
                    Callee::Relay(address) => address.port().into(),
                    Callee::Peer(PeerId(host)) => host as usize,
                    Callee::Provider(id) => {
                        usize::from(id) + usize::from(self.nodes[index].first_key)
                    }
                };
                let (caller, peer) = (self.callers.len() as u64, Some(PeerId(index as u64)));
                self.callers.push((index, call, host));
                match &mut self.hosts[host] {
                    (board, Habit::Honest) => board.called(caller, peer, Origin::own(1), &body),
                    (_, Habit::Garbling) => self.nodes[index].trading.answered(call, Some(body)),
                    (_, Habit::Silent | Habit::Misweighing(_)) => {}
                }
            }
            Effect::Reply { caller, body } => {
                self.hosts[self.callers[caller as usize].2].0.answered(caller, body);
            }
            Effect::Publish(listing) => {
                let shown = self.world.shown();
                self.nodes[index].gossip.publish(listing.clone(), &shown, self.now);
                if matches!(listing, Listing::Sheet(_)) {
                    self.sheets.publish(listing.clone(), &shown, self.now);
                }
                for node in self.nodes.iter_mut().skip(1).filter(|_| self.is_gossiping) {
                    give(&mut node.gossip, vec![listing.clone()], &shown, self.now);
                }
                let waiting =
                    (0..self.nodes.len()).filter(|&it| self.nodes[it].trading.awaits_book());
                Vec::from_iter(waiting).into_iter().for_each(|index| self.turn(index));
            }
            Effect::Traded { result, .. } => self.results.push(result),
            Effect::Drained { .. } => self.drained.push(self.now),
            Effect::WantHost => {
                self.hosts_wanted += 1;
                if self.dials_on_request && self.nodes[index].dialled == 0 {
                    self.nodes[index].dialled = 1;
                    self.turn(index);
                }
            }
            Effect::Cancelled { .. } => {}
        }
    }

    fn switch(&mut self, host: usize) {
        self.hosts[host].0.advance(self.now);
        while let Some(output) = self.hosts[host].0.poll() {
            match output {
                Switched::Ask { call, maker, body } => {
                    let mut own = Switchboard::default();
                    own.called(call, Some(PeerId(0)), Origin::own(host as u64), &body);
                    let Some(Switched::Deliver { caller, origin, sealed }) = own.poll() else {
                        panic!("the maker refused its host's call")
                    };
                    self.nodes[maker.0 as usize].trading.delivered(caller, origin, sealed);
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

    /// Has every taker order `tokens` at once, for up to `limit`.
    fn rush(&mut self, side: Side, tokens: u64, limit: u64) {
        let order = Order { tokens: tokens.into(), limit: Some(limit.into()), ..Order::default() };
        self.nodes[TAKER..]
            .iter_mut()
            .for_each(|node| _ = node.trading.order(side, order.clone(), None));
    }

    /// Replaces the maker by one that has a passphrase.
    fn use_lockable_maker(&mut self) {
        let mut maker = Trader::lockable(&mut self.world, 7);
        maker.unlock();
        let terms = Terms { side: Side::Sell, tokens: Tokens(300), price: 30_000 };
        maker.wallet.quote(&self.world.shown(), 0, &Posting::new(terms, Tokens(100), 600)).unwrap();
        self.nodes[MAKER].trader.wallet.withdraw_all();
        self.mine();
        (self.nodes[MAKER].trader, self.nodes[MAKER].trading) = (maker, Trading::new([99; 32]));
        self.mine();
    }

    /// Gives the maker's quote a new price for one token.
    fn reprice(&mut self, each: i128) {
        let (wallet, time) = (&mut self.nodes[MAKER].trader.wallet, self.now.as_secs());
        let change = Requote { price: Units(each), per: Some(Units(1)), ..Requote::default() };
        if let Some(quote) = wallet.open_quotes(time).first() {
            wallet.requote(&self.world.shown(), time, quote.id, &change).unwrap();
        }
        self.turn(MAKER);
    }

    fn mine(&mut self) {
        self.world.mine(1);
        self.settle();
    }

    /// Brings every node to the tip, and runs what is due.
    fn settle(&mut self) {
        for index in 0..self.nodes.len() {
            self.nodes[index].trader.sync(&mut self.world);
            self.turn(index);
        }
        self.run(Duration::ZERO);
    }

    /// The tokens that the maker and the first taker hold after the next block.
    fn tokens(&mut self) -> [i128; 2] {
        self.mine();
        [MAKER, TAKER].map(|index| self.nodes[index].trader.balance(&self.world).tokens.total.0)
    }

    /// How many of the takers' swaps are confirmed, and how many items have cost them a fee otherwise.
    fn outcome(&self) -> (usize, usize) {
        let items = self.nodes[TAKER..].iter().flat_map(|node| node.trader.items());
        let paid = items.filter(|item| item.kind != Kind::Receive && item.fee > Some(Units(0)));
        let (done, other): (Vec<_>, Vec<_>) = paid.partition(|item| item.state == State::Confirmed);
        (done.len(), other.len())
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

fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

#[test]
fn fifty_takers_trade_in_one_block_with_a_maker_who_reprices_every_two_seconds() {
    for (side, limit) in [(Side::Sell, 11_000), (Side::Buy, 9_000)] {
        let terms = Terms { side, tokens: Tokens(600), price: 600_000 };
        let mut floor = Floor::with(50, Posting::new(terms, Tokens(1), 600));
        floor.mine();
        // Every taker goes by the first price, and one in ten is on a slow line.
        floor.is_gossiping = false;
        for (index, node) in floor.nodes.iter_mut().enumerate() {
            node.delay = seconds(if index % 10 == 9 { 0.4 } else { 0.08 });
        }
        floor.rush(side.opposite(), 10, limit);
        for step in 0..10 {
            floor.reprice([1_010, 990, 1_020][step % 3]);
            floor.run(seconds(2.0));
        }
        assert!(floor.world.longest_chain() <= 25);
        floor.mine();
        assert_eq!(floor.outcome(), (50, 0), "{:?}", floor.results.iter().find(|it| it.is_err()));
    }
}

#[test]
fn takers_who_outnumber_a_quote_or_are_beaten_to_its_coins_pay_for_no_cancellation() {
    // Those on slow lines outlast the maker's courtesy, and its one output can't be held. It
    // serves them one after another, so the last two give up.
    for (delay, tokens, fills) in [(0.05, 100, 3), (1.4, 100, 3), (1.4, 10, 4)] {
        let terms = Terms { side: Side::Sell, tokens: Tokens(300), price: 30_000 };
        let mut floor = Floor::with(
            6,
            Posting { fee_budget: Some(Units(0)), ..Posting::new(terms, Tokens(10), 600) },
        );
        floor.nodes[TAKER..].iter_mut().for_each(|node| node.delay = seconds(delay));
        floor.rush(Side::Buy, tokens, 100 * tokens);
        floor.run(seconds(90.0));
        for _ in 0..=STALLED_BLOCKS {
            floor.mine();
            floor.run(STALLED_TIME);
        }
        assert_eq!(floor.outcome(), (fills, 0), "{delay} {tokens}: {:?}", floor.results);
    }
}

#[test]
fn a_taker_that_is_overtaken_after_signing_signs_again_and_pays_one_fee() {
    let terms = Terms { side: Side::Sell, tokens: Tokens(300), price: 30_000 };
    let posting = Posting { fee_budget: Some(Units(0)), ..Posting::new(terms, Tokens(10), 600) };
    let mut floor = Floor::with(2, posting);
    floor.nodes[TAKER].delay = seconds(2.0);
    assert!(floor.buy(Duration::ZERO).is_none());
    while floor.nodes[TAKER].trader.items().iter().all(|item| item.kind != Kind::Buy) {
        assert!(floor.results.is_empty(), "{:?}", floor.results);
        floor.run(seconds(0.1));
    }
    // The maker's courtesy runs out while the signed swap is on its way.
    floor.run(seconds(1.0));

    let order = Order { tokens: Units(100), limit: Some(Units(10_000)), ..Order::default() };
    floor.nodes[TAKER + 1].trading.order(Side::Buy, order, None);
    floor.run(seconds(0.5));
    assert_eq!(floor.results.pop().unwrap().unwrap().tokens, Units(100));
    floor.run(seconds(15.0));
    assert_eq!(floor.results.pop().unwrap().unwrap().tokens, Units(100));
    floor.mine();
    assert_eq!(floor.outcome(), (2, 0));
}

#[test]
fn a_taker_that_loses_the_last_of_a_quote_cancels_only_if_providers_never_see_the_rival() {
    for (does_arrive, state) in [(true, State::Signed), (false, State::Cancelling)] {
        let terms = Terms { side: Side::Sell, tokens: Tokens(100), price: 10_000 };
        let mut floor = Floor::with(2, Posting::new(terms, Tokens(100), 600));
        floor.nodes[TAKER].delay = seconds(2.0);
        [MAKER, TAKER + 1].into_iter().for_each(|index| floor.nodes[index].is_sending = true);
        assert!(floor.buy(Duration::ZERO).is_none());
        while floor.nodes[TAKER].trader.items().iter().all(|item| item.kind != Kind::Buy) {
            assert!(floor.results.is_empty(), "{:?}", floor.results);
            floor.run(seconds(0.1));
        }
        floor.run(seconds(1.0));
        floor.nodes[TAKER].delay = Duration::ZERO;
        let order = Order { tokens: Units(100), limit: Some(Units(10_000)), ..Order::default() };
        floor.nodes[TAKER + 1].trading.order(Side::Buy, order, None);
        // The signed swap reaches the maker after 1 s of these, and is refused.
        floor.run(seconds(3.0));
        floor.nodes[MAKER].is_sending = !does_arrive;
        floor.turn(MAKER);
        floor.run(seconds(1.0));
        assert_eq!(state_of(&floor.results.pop().unwrap().unwrap()), state);
        floor.nodes[MAKER].is_sending = false;
        floor.turn(MAKER);
        floor.mine();
        assert_eq!(floor.outcome(), (1, usize::from(!does_arrive)));
    }
}

#[test]
fn a_price_that_has_moved_past_the_limit_costs_nothing_and_hides_the_maker_only_until_its_next_sheet()
 {
    let mut floor = Floor::new();
    for _ in 0..5 {
        floor.is_gossiping = false;
        floor.reprice(101);
        let refusal = floor.buy(Duration::ZERO).unwrap().unwrap_err().to_string();
        assert!(refusal.contains("now quotes 300 KST for 0.000303 coin"), "{refusal}");
        floor.is_gossiping = true;
        floor.reprice(100);
        floor.run(Duration::ZERO);
    }
    assert_eq!(floor.buy(Duration::ZERO).unwrap().unwrap().price.unwrap(), Units(10_000));
}

#[test]
fn a_taker_follows_a_quote_that_was_withdrawn_and_posted_anew() {
    let mut floor = Floor::new();
    floor.is_gossiping = false;
    let (wallet, terms) = (
        &mut floor.nodes[MAKER].trader.wallet,
        Terms { side: Side::Sell, tokens: Tokens(200), price: 18_000 },
    );
    wallet.withdraw_all();
    wallet.quote(&floor.world.shown(), 0, &Posting::new(terms, Tokens(50), 600)).unwrap();
    assert_eq!(floor.buy(Duration::ZERO).unwrap().unwrap().price.unwrap(), Units(9_000));
}

#[test]
fn an_order_says_so_if_its_fee_rate_is_below_a_makers_least() {
    let terms = Terms { side: Side::Sell, tokens: Tokens(300), price: 30_000 };
    let mut floor = Floor::with(
        1,
        Posting { least_fee_rate: Some(7.5), ..Posting::new(terms, Tokens(100), 600) },
    );
    let refusal = floor.buy(Duration::ZERO).unwrap().unwrap_err().to_string();
    assert!(refusal.contains("fee rate of at least 7.5"), "{refusal}");
}

#[test]
fn a_withdrawal_is_over_once_the_swap_under_way_is_or_its_firm_has_lapsed() {
    for finishes in [true, false] {
        let mut floor = Floor::new();
        floor.nodes[TAKER].delay = seconds(1.0);
        assert_eq!(floor.buy(seconds(2.5)), None);
        if !finishes {
            floor.hosts.iter_mut().for_each(|host| host.1 = Habit::Silent);
        }
        floor.nodes[MAKER].trader.wallet.withdraw_all();
        floor.nodes[MAKER].trading.drain(1);
        floor.run(seconds(30.0));
        let (end, tokens) =
            if finishes { (seconds(4.0), 100) } else { (seconds(2.0) + FIRM_FOR, 0) };
        assert_eq!(
            (floor.drained.clone(), floor.tokens()),
            (vec![end], [1_000 - tokens, 1_000 + tokens])
        );
    }
}

#[test]
fn a_swap_that_a_restart_cut_short_is_cancelled_at_once() {
    let mut floor = Floor::new();
    floor.nodes[TAKER].delay = seconds(1.0);
    assert_eq!(floor.buy(seconds(3.5)), None);
    floor.effects.clear();
    let taker = &mut floor.nodes[TAKER];
    taker.trader.restart(&floor.world);
    taker.trading = Trading::new([99; 32]);
    assert_eq!(taker.trader.items()[0].state, State::Signed);
    floor.turn(TAKER);
    assert_eq!(floor.nodes[TAKER].trader.items()[0].state, State::Cancelling);
}

#[test]
fn a_quote_that_is_only_made_to_last_longer_stays_listed() {
    let mut floor = Floor::new();
    let change = Requote {
        price: Units(100),
        per: Some(Units(1)),
        seconds: Some(600),
        ..Requote::default()
    };
    for _ in 0..3 {
        let (wallet, time) = (&mut floor.nodes[MAKER].trader.wallet, floor.now.as_secs());
        let id = wallet.open_quotes(time)[0].id;
        wallet.requote(&floor.world.shown(), time, id, &change).unwrap();
        floor.turn(MAKER);
        floor.run(seconds(400.0));
    }
    assert!(floor.buy(Duration::ZERO).unwrap().is_ok());
}

#[test]
fn takers_who_come_back_with_their_change_do_not_fill_each_others_chains() {
    for (takers, rounds) in [(5, 15), (20, 4), (48, 5)] {
        let terms = Terms { side: Side::Sell, tokens: Tokens(900), price: 900_000 };
        let mut floor = Floor::with(takers, Posting::new(terms, Tokens(1), 600));
        floor.mine();
        floor.nodes.iter_mut().for_each(|node| node.delay = seconds(0.05));
        for _ in 0..rounds {
            floor.rush(Side::Buy, 2, 2_000);
            floor.run(seconds(5.0));
        }
        assert!(floor.world.longest_chain() <= 25);
        floor.mine();
        assert_eq!(floor.outcome(), (usize::from(takers) * rounds, 0));
    }
}

#[test]
fn a_taker_signs_no_swap_whose_own_parent_providers_lack() {
    for does_arrive in [true, false] {
        let mut floor = Floor::new();
        let taker = &mut floor.nodes[TAKER];
        taker.is_sending = true;
        let split = Action::Split { asset: Holding::Coin, output: None, parts: 2 };
        taker.trader.wallet.place(&floor.world.shown(), 0, &split.into()).unwrap();
        let early = floor.buy(seconds(1.0));
        floor.nodes[TAKER].is_sending = !does_arrive;
        floor.turn(TAKER);
        floor.run(seconds(10.0));
        match early.or(floor.results.pop()).unwrap() {
            Ok(traded) => assert_eq!((state_of(&traded), does_arrive), (State::Pending, true)),
            Err(error) => assert!(!does_arrive && error.to_string().contains("do not have")),
        }
        let has_signed = floor.nodes[TAKER].trader.items().iter().any(|it| it.kind == Kind::Buy);
        assert_eq!(has_signed, does_arrive);
    }
}
