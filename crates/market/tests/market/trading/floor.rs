//! Wallets, hosts and providers that trade with each other in virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_ledger::{SpendProof, Tokens};
use kestrel_market::api::{Order, Traded};
use kestrel_market::channel::Key;
use kestrel_market::message::{Call, Note, Reply, decode, encode};
use kestrel_market::{
    Book, Effect, Gossip, Id, Listing, OrderError, OwnSwaps, Role, Situation, Switchboard,
    Switched, Trading,
};
use kestrel_messages::outspend::Outspend;
use kestrel_poll::{MAX_PROVIDERS, ProviderSet};
use kestrel_protocol::{Callee, Now, Origin, PeerId, Service, Target};
use kestrel_wallet::api::{Kind, Requote, State, Units};
use kestrel_wallet::query::{self, Answer, Query};
use kestrel_wallet::{Error, Posting, Side, Terms};

use crate::swarm::give;
use crate::trader::Trader;
use crate::world::{Shown, World};

pub const MAKER: usize = 0;
pub const TAKER: usize = 1;
pub const HOSTS: u16 = 3;

pub struct Node {
    pub trader: Trader,
    pub trading: Trading,
    pub gossip: Gossip,
    /// The next save of a turn that changes the wallet fails.
    pub is_disk_full: bool,
    /// A garbling one calls every coin unspent.
    pub providers: Vec<Habit>,
    pub provider_calls: usize,
    /// The raw endings of each call in which it has given an honest provider some, with that one's number.
    pub kept: Vec<(u8, Vec<Vec<u8>>)>,
    /// How many of the hosts it has dialled.
    pub dialled: u16,
    /// Whether it can dial over IPv4, and over IPv6.
    pub ip_versions: [bool; 2],
    /// Its transactions have yet to reach the provider.
    pub is_sending: bool,
    /// What it sends arrives this much later.
    pub delay: Duration,
    /// Its ledger has not got beyond this height.
    pub stays_at: Option<u32>,
    pub is_synced: bool,
    /// The height that it is catching up to.
    pub target: u32,
    /// The empty calls with which it has opened connections.
    pub dials: usize,
    pub shortlist_calls: usize,
    pub current: ProviderSet,
    /// The keys in its roster count up from this one.
    pub first_key: u8,
    pub locks_at: Option<Duration>,
    /// How far ahead its clock is.
    pub lead: Duration,
    /// It has no turn until then.
    pub paused_until: Duration,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Habit {
    Honest,
    Silent,
    Garbling,
    /// A provider that names this shortfall for any coins.
    Misweighing(Option<u64>),
    /// A provider that calls every coin spent.
    Denying,
    /// A provider that calls the first coin of each question spent.
    DenyingFirst,
    /// An honest provider that lacks the older blocks too.
    Lacking,
    /// An honest provider that takes this long over a question about coins or swaps.
    Slow(Duration),
}

/// A maker, its takers, three hosts and one honest provider.
pub struct Floor {
    pub world: World,
    pub nodes: Vec<Node>,
    pub hosts: Vec<(Switchboard, Habit)>,
    /// Each then has its number for a key.
    pub hosts_are_providers: bool,
    /// Nodes have then dialled them over IPv6, and been told their IPv4 addresses.
    pub hosts_have_ipv6: bool,
    /// The provider's book, and the makers' sheets that it has heard of.
    pub provider: Gossip,
    pub sheets: Gossip,
    /// Whether that book hears of each opening that the mempool has taken.
    pub tells_provider: bool,
    /// Whether providers give shortlists and the best rows of those sheets.
    pub gives_shortlists: bool,
    pub peers_withhold_book: bool,
    /// The providers that have been asked for older swaps, if nodes lack those blocks.
    pub asked_for_swaps: Option<Vec<u8>>,
    /// The swaps that they name. A garbling one withholds the proofs.
    pub swaps: Vec<SpendProof>,
    /// A further maker, behind a host of its own, and its reply to everything.
    pub liar: Option<(Key, Reply)>,
    /// Whether the maker's new sheets reach the takers.
    pub is_gossiping: bool,
    pub now: Duration,
    pub effects: BTreeMap<(Duration, usize), (usize, Effect)>,
    pub emitted: usize,
    /// The nodes' calls that a slow provider has put off.
    put_off: BTreeSet<(usize, u64)>,
    pub drained: Vec<Duration>,
    pub hosts_wanted: usize,
    pub dials_on_request: bool,
    /// The node and the call behind each caller's number, and the host that took it.
    pub callers: Vec<(usize, u64, usize)>,
    pub results: Vec<Result<Box<Traded>, OrderError>>,
}

impl Floor {
    /// The maker offers 300 tokens for 30,000 to one taker, and calls take no time.
    pub fn new() -> Self {
        let terms = Terms { side: Side::Sell, tokens: Tokens(300), price: 30_000 };
        Self::with(
            1,
            Posting { fee_budget: Some(Units(0)), ..Posting::new(terms, Tokens(10), 600) },
        )
    }

    pub fn with(takers: u8, posting: Posting) -> Self {
        let mut world = World::new();
        let traders: Vec<_> =
            (1..=1 + takers).map(|it| (Trader::funded(&mut world, it), it)).collect();
        let node = |(mut trader, seed): (Trader, u8)| {
            trader.sync(&mut world);
            let (trading, book) = (Trading::new([seed; 32]), Book::new(world.network, 100));
            let (gossip, delay) = (Gossip::new(book, Role::Carrier), Duration::ZERO);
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
                kept: Vec::new(),
                is_sending,
                delay,
                stays_at: None,
                is_synced: true,
                target: 0,
                dials: 0,
                shortlist_calls: 0,
                current: ProviderSet::all(MAX_PROVIDERS),
                first_key: 0,
                locks_at: None,
                lead: Duration::ZERO,
                paused_until: Duration::ZERO,
            }
        };
        let nodes = traders.into_iter().map(node).collect();
        let hosts = (0..HOSTS).map(|_| (Switchboard::default(), Habit::Honest)).collect();
        let (now, effects, emitted, drained, callers, results) = Default::default();
        let is_gossiping = true;
        let mut floor = Self {
            provider: Gossip::new(Book::new(world.network, 100), Role::Carrier),
            sheets: Gossip::new(Book::new(world.network, 100), Role::Carrier),
            gives_shortlists: false,
            peers_withhold_book: false,
            asked_for_swaps: None,
            swaps: Vec::new(),
            tells_provider: false,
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
            put_off: BTreeSet::new(),
            drained,
            callers,
            results,
        };
        floor.nodes[MAKER].trader.wallet.quote(&floor.world.shown(), 0, &posting).unwrap();
        (0..floor.nodes.len()).for_each(|index| floor.turn(index));
        floor.run(Duration::ZERO);
        floor
    }

    pub fn turn(&mut self, index: usize) {
        if self.now < self.nodes[index].paused_until {
            return;
        }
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
            target,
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
            run: Default::default(),
            boots: Default::default(),
            current: *current,
            now,
            target: *target,
            roster: (0..providers.len()).map(|it| [it as u8 + *first_key; 32]).collect(),
            dialled: over_ipv6.chain((0..*dialled).map(host)).collect(),
            locks_at: *locks_at,
        };
        let before = trader.wallet.revision();
        // The node's one peer has no better rows than it has been given.
        gossip.prefetch(self.now);
        let shown = stays_at.map_or_else(|| self.world.shown(), |it| self.world.shown_at(it));
        let shown = Shown { synced: *is_synced, ..shown };
        gossip.advance(&shown, self.now);
        let best = Note::Best { listings: Vec::new(), cuts: Some([None; 2]) };
        if !self.peers_withhold_book {
            gossip.receive(PeerId(1), best, &shown, self.now);
        }
        trading.turn(&mut trader.wallet, &shown, gossip, &situation);
        let mut saved = Ok(());
        if trader.wallet.revision() > before && std::mem::take(is_disk_full) {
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
    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        loop {
            while let Some(next) = self.effects.first_entry().filter(|it| it.key().0 <= self.now) {
                let (index, effect) = next.remove();
                self.carry_out(index, effect);
            }
            (0..self.hosts.len()).for_each(|host| self.switch(host));
            let due = |index: usize| {
                let node = &self.nodes[index];
                Some((node.trading.deadline()?.max(node.paused_until), Some(index)))
            };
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
            Effect::Ask { to: Callee::Provider(_), body, .. } if body.is_empty() => {
                self.nodes[index].dials += 1
            }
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
                for sent in self.world.sent.iter().filter(|_| self.tells_provider) {
                    if sent.compute_txid() == offer.outpoint.txid {
                        self.provider.note_accepted(&bitcoin::consensus::serialize(sent), self.now);
                    }
                }
                let is_held = self.provider.expect(offer, &self.world.shown(), self.now);
                self.nodes[index].trading.answered(call, is_held.then(Vec::new));
            }
            Effect::Ask {
                call,
                to: Callee::Provider(provider),
                service: Service::Wallet,
                body,
            } if let Some(Query::Keep(endings)) = query::decode(&body)
                && self.nodes[index].providers[usize::from(provider)] == Habit::Honest =>
            {
                let (node, kept) =
                    (&mut self.nodes[index], Answer::Kept(vec![true; endings.len()]));
                node.kept.push((provider + node.first_key, endings));
                node.trading.answered(call, Some(query::encode(&kept)));
            }
            Effect::Ask { call, service: Service::Market, body, .. }
                if self.gives_shortlists
                    && let Some(Call::Shortlist(tokens, draw)) = decode(&body) =>
            {
                self.nodes[index].shortlist_calls += 1;
                let shortlist =
                    self.sheets.shortlist((tokens, draw), &self.world.shown(), self.now);
                self.nodes[index]
                    .trading
                    .answered(call, shortlist.map(|it| encode(&it.finish(None))));
            }
            Effect::Ask { call, to: Callee::Provider(id), service: Service::Market, body }
                if matches!(decode(&body), Some(Call::Swaps(_))) =>
            {
                let habit = self.nodes[index].providers[usize::from(id)];
                if let Habit::Slow(delay) = habit
                    && self.put_off.insert((index, call))
                {
                    let (to, service) = (Callee::Provider(id), Service::Market);
                    return self.put_off(delay, index, Effect::Ask { call, to, service, body });
                }
                self.asked_for_swaps.iter_mut().for_each(|asked| asked.push(id));
                let ids = Vec::from_iter(self.swaps.iter().map(Id::of));
                let ids = encode(&Some(ids).filter(|_| habit != Habit::Lacking));
                if habit != Habit::Silent {
                    self.nodes[index]
                        .trading
                        .answered(call, (habit != Habit::Denying).then_some(ids));
                }
            }
            Effect::Ask { call, to: Callee::Provider(id), service: Service::Market, body }
                if matches!(decode(&body), Some(Call::Proofs(_))) =>
            {
                if self.nodes[index].providers[usize::from(id)] != Habit::Garbling {
                    self.nodes[index].trading.answered(call, Some(encode(&self.swaps)));
                }
            }
            Effect::Ask { call, service: Service::Market, body, .. }
                if let Some(Call::Listings(ids)) = decode(&body) =>
            {
                self.nodes[index].trading.answered(call, Some(encode(&self.sheets.listings(&ids))));
            }
            Effect::Ask { call, service: Service::Market, body, .. }
                if self.gives_shortlists && matches!(decode(&body), Some(Call::Best)) =>
            {
                let best = self.sheets.providers_best(&self.world.shown(), self.now);
                self.nodes[index].trading.answered(call, best);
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
                    Habit::Slow(delay) if self.put_off.insert((index, call)) => {
                        let to = Callee::Provider(provider);
                        return self.put_off(delay, index, Effect::Ask { call, to, service, body });
                    }
                    Habit::Denying => answer.outputs.fill(Outspend::Gone),
                    Habit::DenyingFirst => answer.outputs[0] = Outspend::Gone,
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
                    (
                        _,
                        Habit::Silent
                        | Habit::Misweighing(_)
                        | Habit::Denying
                        | Habit::DenyingFirst
                        | Habit::Lacking
                        | Habit::Slow(_),
                    ) => {}
                }
            }
            Effect::Reply { caller, body } => {
                self.hosts[self.callers[caller as usize].2].0.answered(caller, body);
            }
            Effect::Publish(listing) => {
                let shown = self.world.shown();
                let left_out = self.nodes[index].gossip.left_out();
                self.nodes[index].gossip.publish(listing.clone(), &shown, self.now);
                if self.nodes[index].gossip.left_out() != left_out {
                    self.turn(index);
                }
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
            Effect::HearProvider(call) => {
                let Node { providers, current, trading, .. } = &mut self.nodes[index];
                let is_heard = (0..)
                    .zip(providers)
                    .any(|(id, habit)| current.contains(id) && *habit != Habit::Silent);
                trading.answered(call, is_heard.then(Vec::new));
            }
            Effect::ReadSwaps(call) => {
                let below = self.swaps.last().map_or(1, |swap| swap.height + 1);
                let lacks = self.asked_for_swaps.as_ref().map(|_| 0..below);
                let own = OwnSwaps { lacks, ..OwnSwaps::default() };
                self.nodes[index].trading.answered(call, Some(encode(&own)))
            }
            Effect::Cancelled { .. } | Effect::CompareClocks | Effect::Cleared { .. } => {}
        }
    }

    fn put_off(&mut self, delay: Duration, index: usize, effect: Effect) {
        self.emitted += 1;
        self.effects.insert((self.now + delay, self.emitted), (index, effect));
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
    pub fn buy(&mut self, time: Duration) -> Option<Result<Box<Traded>, OrderError>> {
        let order =
            Order { tokens: 100_u64.into(), limit: Some(10_000_u64.into()), ..Order::default() };
        self.nodes[TAKER].trading.order(Side::Buy, order, Some("key".into()));
        self.run(time);
        self.results.pop()
    }

    /// Has every taker order `tokens` at once, for up to `limit`.
    pub fn rush(&mut self, side: Side, tokens: u64, limit: u64) {
        let order = Order { tokens: tokens.into(), limit: Some(limit.into()), ..Order::default() };
        self.nodes[TAKER..]
            .iter_mut()
            .for_each(|node| _ = node.trading.order(side, order.clone(), None));
    }

    /// Replaces the maker by one that has a passphrase.
    pub fn use_lockable_maker(&mut self) {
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
    pub fn reprice(&mut self, each: i128) {
        let (wallet, time) = (&mut self.nodes[MAKER].trader.wallet, self.now.as_secs());
        let change = Requote { price: Units(each), per: Some(Units(1)), ..Requote::default() };
        if let Some(quote) = wallet.open_quotes(time).first() {
            wallet.requote(&self.world.shown(), time, quote.id, &change).unwrap();
        }
        self.turn(MAKER);
    }

    pub fn mine(&mut self) {
        self.world.mine(1);
        self.settle();
    }

    /// Brings every node to the tip, and runs what is due.
    pub fn settle(&mut self) {
        for index in 0..self.nodes.len() {
            self.nodes[index].trader.sync(&mut self.world);
            self.turn(index);
        }
        self.run(Duration::ZERO);
    }

    /// The tokens that the maker and the first taker hold after the next block.
    pub fn tokens(&mut self) -> [i128; 2] {
        self.mine();
        [MAKER, TAKER].map(|index| self.nodes[index].trader.balance(&self.world).tokens.total.0)
    }

    /// How many of the takers' swaps are confirmed, and how many items have cost them a fee otherwise.
    pub fn outcome(&self) -> (usize, usize) {
        let items = self.nodes[TAKER..].iter().flat_map(|node| node.trader.items());
        let paid = items.filter(|item| item.kind != Kind::Receive && item.fee > Some(Units(0)));
        let (done, other): (Vec<_>, Vec<_>) = paid.partition(|item| item.state == State::Confirmed);
        (done.len(), other.len())
    }
}
