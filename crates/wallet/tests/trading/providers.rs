//! Providers of every temper, and a relay, which answer a wallet's searcher over a line with a delay.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bitcoin::BlockHash;
use kestrel_chain::BlockId;
use kestrel_index::{Index, Name, Root};
use kestrel_messages::Wanted;
use kestrel_poll::Presence;
use kestrel_wallet::query::{self, Answer, Query};
use kestrel_wallet::searcher::{self, Recipient, Searcher, Situation};
use kestrel_wallet::{Archive, Indexed, Ledger, Wallet};

use crate::world::{Entries, Shown, World};

pub const ROUND_TRIP: Duration = Duration::from_millis(100);
/// How long the table of providers waits for one that is unheard or stuck, and monitors for a root.
const SILENCE: Duration = Duration::from_secs(45);
/// Between two questions to the monitors.
const INQUIRY_PAUSE: Duration = Duration::from_secs(12);
/// The roots of each provider that a node keeps.
const KEPT_ROOTS: usize = 8;

impl Archive for World {
    fn blocks(&self) -> Vec<BlockId> {
        self.blocks.values().map(|block| block.chain.id()).collect()
    }

    fn block_at(&self, height: u32) -> Option<BlockId> {
        Some(self.base.tip().ancestor(height)?.id())
    }

    fn indexed(&self, block: BlockHash) -> Option<&Indexed> {
        Some(&self.blocks.get(&block)?.indexed)
    }

    fn index(&self) -> &Index {
        &self.index
    }
}

impl World {
    /// The true root of the blocks from height `first` to the tip.
    pub fn root(&self, first: u32) -> Option<Root> {
        self.index.root(first.max(1), self.base.tip().id())
    }
}

type Behaviour = Box<dyn FnMut(&World, &Query) -> Option<Answer>>;
type Signing = Box<dyn FnMut(&World) -> Option<Root>>;

pub struct Provider {
    pub behaviour: Behaviour,
    /// The root of its next statement.
    pub signs: Signing,
    /// Those that the node has had from it, newest first.
    pub roots: Vec<Root>,
    pub is_pruned: bool,
    pub fee_rate: Option<u64>,
    pub delay: Duration,
    /// If not, only the relay reaches it.
    pub is_callable: bool,
    /// By the wallet itself.
    pub asked: Vec<Query>,
    /// When the node last had a statement from it.
    pub heard_at: Option<Duration>,
    pub seems_dead: bool,
    pub stuck_at: Option<u32>,
    /// Monitors say that it has long been stuck there.
    pub is_reported: bool,
    /// Since when monitors have found its root false or unopened.
    pub unproved_since: Option<Duration>,
    /// What it shows them, if that differs.
    pub for_monitors: Option<Box<Provider>>,
    /// The wallet has had the node ask them.
    pub is_doubted: bool,
}

impl Provider {
    /// It signs the true root.
    pub fn new(behaviour: impl FnMut(&World, &Query) -> Option<Answer> + 'static) -> Self {
        Self {
            behaviour: Box::new(behaviour),
            signs: Box::new(|world| world.root(1)),
            roots: Vec::new(),
            is_pruned: false,
            fee_rate: None,
            delay: ROUND_TRIP,
            is_callable: true,
            asked: Vec::new(),
            heard_at: None,
            seems_dead: false,
            stuck_at: None,
            is_reported: false,
            unproved_since: None,
            for_monitors: None,
            is_doubted: false,
        }
    }

    pub fn signing(self, signs: impl FnMut(&World) -> Option<Root> + 'static) -> Self {
        Self { signs: Box::new(signs), ..self }
    }

    pub fn honest() -> Self {
        Self::new(World::answer)
    }

    /// It signs no root and answers nothing.
    pub fn mute() -> Self {
        Self::new(|_, _| None).signing(|_| None)
    }

    /// It has had only the blocks from height `first` on.
    pub fn pruned(first: u32) -> Self {
        let provider = Self::pruned_since(first).signing(move |world| world.root(first));
        Self { is_pruned: first > 1, ..provider }
    }

    /// It had indexed all blocks before it lost those below height `first`.
    pub fn pruned_since(first: u32) -> Self {
        Self::new(move |world, query| match query {
            Query::Proofs { height, .. } if *height < first => Some(Answer::Pruned { first }),
            Query::Objects(wanted) => wanted.answer(|name| match name {
                Name::Block(block) if block.height < first => None,
                Name::Block(block) => Some(world.indexed(block.hash)?.stripped().into()),
                _ => world.index.object(name).unwrap(),
            }),
            _ => world.answer(query),
        })
    }

    /// It is honest, and has indexed only the blocks from height `first` on so far.
    pub fn indexing(first: u32) -> Self {
        Self::honest().signing(move |world| world.root(first))
    }

    /// It is honest, and stays at this block of the world's present chain.
    pub fn frozen(world: &World, height: u32) -> Self {
        let tip = world.base.tip().ancestor(height).unwrap().clone();
        let root = world.index.root(1, tip.id());
        let provider = Self::new(move |world, query| match query.clone() {
            Query::Proofs { height, hash, fingerprints, from } => {
                let own = tip.ancestor(height)?.hash();
                let query = Query::Proofs { height, hash: Some(own), fingerprints, from };
                world.answer(&query).filter(|_| hash.is_none_or(|hash| hash == own))
            }
            Query::Objects(wanted) => wanted.answer(|name| match name {
                Name::Block(block) if !tip.contains(*block) => None,
                Name::Block(block) => Some(world.indexed(block.hash)?.stripped().into()),
                _ => world.index.object(name).unwrap().filter(|_| *name.heights().end() <= height),
            }),
            _ => world.answer(query),
        });
        Self { stuck_at: Some(height), ..provider.signing(move |_| root) }
    }

    /// It alters each honest answer.
    pub fn altering(mut alter: impl FnMut(&mut Answer) + 'static) -> Self {
        Self::new(move |world, query| world.answer(query).map(|mut it| (alter(&mut it), it).1))
    }

    /// It alters the entries of each block's table, given its height, and signs and opens the index of those.
    /// It proves only what they have, and gives no block.
    pub fn lying(alter: impl Fn(u32, &mut Entries) + 'static) -> Self {
        let alter = Rc::new(alter);
        let (entries, index) = (alter.clone(), Rc::new(RefCell::new(Index::default())));
        let own = index.clone();
        let provider = Self::new(move |world, query| match query.clone() {
            Query::Objects(wanted) => wanted.answer(|name| own.borrow().object(name).unwrap()),
            Query::Opening(request) => own.borrow().opening(&request).unwrap().map(Answer::Opening),
            Query::Proofs { height, hash, mut fingerprints, from } => {
                let mut shown = world.blocks[&world.block_at(height)?.hash].entries();
                entries(height, &mut shown);
                fingerprints.retain(|it| shown.iter().any(|entry| entry.0 == *it));
                world.answer(&Query::Proofs { height, hash, fingerprints, from })
            }
            _ => world.answer(query),
        });
        provider.signing(move |world| {
            let mut index = index.borrow_mut();
            let chain = world.base.tip().iter().filter(|block| block.height() > 0);
            let new = Vec::from_iter(chain.take_while(|block| !index.has_block(block.id())));
            for block in new.into_iter().rev().map(|block| &world.blocks[&block.hash()]) {
                let mut entries = block.entries();
                alter(block.chain.height(), &mut entries);
                entries.sort_unstable();
                entries.dedup_by_key(|entry| entry.0);
                block.add_to(&mut index, entries);
            }
            index.root(1, world.base.tip().id())
        })
    }

    /// It says that no block holds anything.
    pub fn hiding() -> Self {
        Self::lying(|_, entries| entries.clear())
    }

    /// It goes on signing as it did, and answers nothing.
    pub fn unopened(self) -> Self {
        Self { behaviour: Box::new(|_, _| None), ..self }
    }

    fn answer(&mut self, world: &World, query: &Query) -> Option<Answer> {
        let is_dropped = matches!(query, Query::Opening(request)
            if !self.roots.iter().any(|root| root.offers(request.table.range)));
        (self.behaviour)(world, query).filter(|_| !is_dropped)
    }

    /// What monitors check of a provider that keeps up with the chain.
    fn is_unproved(&mut self, world: &World) -> bool {
        if let Some(shown) = &mut self.for_monitors {
            shown.roots = Vec::from_iter((shown.signs)(world));
            return shown.is_unproved(world);
        }
        let Some(&root) = self.roots.first() else { return false };
        let opens = world.root(1) == Some(root)
            || self.answer(world, &Query::Objects(Wanted::peaks(root))).is_some();
        !opens || world.index.root(root.first, root.block).is_some_and(|it| it != root)
    }
}

/// A searcher and its providers. Provider `n` has the key `[n + 1; 32]`.
#[derive(Default)]
pub struct Line {
    pub providers: Vec<Provider>,
    /// It answers for the swarm. If there is none, an honest relay asks the quickest provider that has each object.
    pub swarm: Option<Provider>,
    /// What the wallet has asked of the swarm.
    pub relayed: Vec<Wanted>,
    /// Relays bring their root. If the wallet doubts a provider, they give it themselves, and say whether that
    /// provider's has been unproved for 45 s.
    pub has_monitors: bool,
    /// What they report as their own root, in place of the true one.
    pub false_monitors_root: Option<Root>,
    /// A third monitor has another root, which only a question to it shows.
    pub is_veto_withheld: bool,
    /// Relays bring all three monitors' signatures, and not just two.
    pub is_unanimous: bool,
    /// The root in their last reports, and when the node asked for those.
    reported_root: Option<(Duration, Option<Root>)>,
    /// Of the node's release.
    pub pin: Option<Root>,
    /// It is added to each provider's key, which makes another roster.
    pub first_key: u8,
    pub now: Duration,
    pub online_since: Duration,
    pub is_metered: bool,
    /// Between these times the line carries no answer, and no call is late.
    pub full_from: Duration,
    pub full_until: Duration,
    /// Both ways.
    pub bytes: usize,
    /// Since when each provider has been unheard or stuck.
    down_since: Vec<Option<Duration>>,
    searcher: Searcher,
    answers: BTreeMap<(Duration, u64), Option<Answer>>,
    /// When the calls that take longer than their patience are late.
    lateness: BTreeSet<(Duration, u64)>,
    /// How many calls the searcher has given up.
    pub withdrawn: usize,
}

impl Line {
    pub fn to(providers: impl IntoIterator<Item = Provider>) -> Self {
        Self { providers: providers.into_iter().collect(), ..Self::default() }
    }

    pub fn monitored(self) -> Self {
        Self { has_monitors: true, ..self }
    }

    /// Starts the search of another wallet, on a node that knows its providers as before.
    pub fn begin_anew(&mut self) {
        (self.searcher, self.answers, self.lateness) = Default::default();
    }

    /// Of the calls to providers.
    pub fn count(&self, pick: impl Fn(&Query) -> bool) -> usize {
        self.providers.iter().flat_map(|it| &it.asked).filter(|query| pick(query)).count()
    }

    /// How often the wallet has asked for a whole block.
    pub fn whole_blocks(&self) -> usize {
        let names = self.relayed.iter().flat_map(|wanted| &wanted.names);
        names.filter(|name| matches!(name, Name::Block(_))).count()
    }

    /// Lets time pass while the node shows `shown`, and calls `watch` after each poll.
    pub fn run(
        &mut self,
        (world, shown): (&World, &Shown),
        wallet: &mut Wallet,
        time: Duration,
        mut watch: impl FnMut(&mut Wallet),
    ) {
        let end = self.now + time;
        self.take_statements(world);
        loop {
            self.poll(world, shown, wallet);
            watch(wallet);
            let news = self.answers.keys().next().into_iter().chain(self.lateness.first());
            let heard = self.providers.iter().flat_map(|it| [it.heard_at, it.unproved_since]);
            let since = heard.chain(self.down_since.iter().copied()).flatten();
            let lapses = since.map(|since| since + SILENCE).filter(|at| *at > self.now);
            let next = news.map(|it| it.0).chain(self.searcher.deadline()).chain(lapses).min();
            let Some(next) = next.filter(|&next| next <= end) else { return self.now = end };
            self.now = self.now.max(next);
            for (_, id) in self.lateness.extract_if(..=(self.now, u64::MAX), |_| true) {
                self.searcher.late(id);
            }
            while let Some(entry) = self.answers.first_entry().filter(|it| it.key().0 <= self.now) {
                let ((_, id), answer) = entry.remove_entry();
                self.searcher.answer(id, answer);
            }
        }
    }

    fn take_statements(&mut self, world: &World) {
        for provider in &mut self.providers {
            if let Some(root) = (provider.signs)(world) {
                provider.roots.retain(|earlier| *earlier != root);
                provider.roots.insert(0, root);
                provider.roots.truncate(KEPT_ROOTS);
            }
            let is_unproved = self.has_monitors && provider.is_unproved(world);
            provider.unproved_since =
                provider.unproved_since.or(Some(self.now)).filter(|_| is_unproved);
        }
    }

    fn situation(&mut self, world: &World, shown: &Shown) -> Situation {
        let now = self.now;
        let heard_at = |provider: &Provider| provider.heard_at.filter(|at| now < *at + SILENCE);
        let is_online = shown.is_synced() || self.providers.iter().find_map(heard_at).is_some();
        self.down_since.resize(self.providers.len(), None);
        for (provider, since) in self.providers.iter().zip(&mut self.down_since) {
            *since = match (heard_at(provider), provider.stuck_at) {
                (Some(_), None) => None,
                _ if !is_online => Some(now),
                (Some(_), Some(_)) => since.or(Some(now)),
                (None, _) => since.or(provider.heard_at).or(Some(now)),
            };
        }
        let provider = |(n, it): (u8, &Provider)| searcher::Provider {
            key: [n + self.first_key; 32],
            is_blamed: false,
            presence: match self.down_since[usize::from(n) - 1] {
                None => Presence::Present,
                Some(since) if now >= since + SILENCE => Presence::Lapsed,
                Some(_) if it.is_reported => Presence::Stuck,
                Some(_) => Presence::Expected,
            },
            heard_at: heard_at(it),
            seems_dead: it.seems_dead,
            stuck_at: it.stuck_at,
            is_replaying: false,
            roots: it.roots.clone(),
            fee_rate: it.fee_rate,
            is_pruned: it.is_pruned,
            is_unproved: it.is_doubted
                && it.unproved_since.is_some_and(|since| now >= since + SILENCE),
            is_convicted: false,
        };
        let relayed_root = self.false_monitors_root.or(world.root(1)).filter(|_| self.has_monitors);
        let reported = self.reported_root.and_then(|(_, root)| root);
        Situation {
            now,
            full_line_time: self.full_until.min(now).saturating_sub(self.full_from),
            attended_at: now,
            pin: self.pin,
            monitors_root: relayed_root.filter(|_| self.is_unanimous).or(reported),
            relayed_root,
            unanimous_root: relayed_root.filter(|_| self.is_unanimous),
            online_since: self.online_since,
            is_metered: self.is_metered,
            target: world.shown().block().height,
            providers: (1..).zip(&self.providers).map(provider).collect(),
        }
    }

    fn poll(&mut self, world: &World, shown: &Shown, wallet: &mut Wallet) {
        let situation = self.situation(world, shown);
        wallet.follow(shown);
        for request in self.searcher.poll(wallet, shown, &situation) {
            let (delay, answer) = match (request.to, &request.query) {
                (Recipient::Provider([number, ..]), query) => {
                    let provider = &mut self.providers[usize::from(number - self.first_key) - 1];
                    provider.asked.push(query.clone());
                    let answer = provider.is_callable.then(|| provider.answer(world, query));
                    (provider.delay, answer.flatten())
                }
                (Recipient::Swarm, Query::Objects(wanted)) => self.relay(world, wanted),
                _ => panic!("only whole objects are asked of relays: {request:?}"),
            };
            self.bytes += query::encode(&request.query).len() + query::encode(&answer).len();
            self.answers.insert((self.after(delay), request.id), answer);
            if delay > request.terms.patience {
                self.lateness.insert((self.after(request.terms.patience), request.id));
            }
        }
        for id in self.searcher.take_withdrawn() {
            self.answers.retain(|key, _| key.1 != id);
            self.lateness.retain(|key| key.1 != id);
            self.withdrawn += 1;
        }
        for [number, ..] in self.searcher.doubted() {
            self.providers[usize::from(number - self.first_key) - 1].is_doubted = true;
        }
        let is_due = self.reported_root.is_none_or(|(at, _)| self.now >= at + INQUIRY_PAUSE);
        if self.has_monitors && is_due && !self.searcher.doubted().is_empty() {
            let root = self.false_monitors_root.or(world.root(1));
            self.reported_root = Some((self.now, root.filter(|_| !self.is_veto_withheld)));
        }
    }

    /// When the line will have had room for this long.
    fn after(&self, time: Duration) -> Duration {
        let is_held = self.now + time > self.full_from;
        let held = self.full_until.saturating_sub(self.full_from.max(self.now));
        self.now + time + if is_held { held } else { Duration::ZERO }
    }

    fn relay(&mut self, world: &World, wanted: &Wanted) -> (Duration, Option<Answer>) {
        self.relayed.push(wanted.clone());
        let query = Query::Objects(wanted.clone());
        if let Some(swarm) = &mut self.swarm {
            return (swarm.delay, (swarm.behaviour)(world, &query));
        }
        let signers = self.providers.iter().filter(|it| it.roots.contains(&wanted.root));
        let slowest = signers.map(|it| it.delay).max().unwrap_or(ROUND_TRIP);
        let mut providers = Vec::from_iter(&mut self.providers);
        providers.sort_by_key(|provider| provider.delay);

        let found = providers.into_iter().find_map(|provider| {
            // Each has the true index behind it, of which it holds only what its own roots lead to.
            let is_held = |name: &Name| match name {
                Name::Peaks(root) => provider.roots.contains(root),
                Name::Block(_) => true,
                _ => provider.roots.iter().any(|root| Name::Peaks(*root).leads_to(name)),
            };
            let names = Vec::from_iter(wanted.names.iter().copied().filter(is_held));
            let own = Wanted { names: Some(names).filter(|it| !it.is_empty())?, ..wanted.clone() };
            let Answer::Objects(mut objects) = provider.answer(world, &Query::Objects(own))? else {
                return None;
            };
            objects.retain(|(name, bytes)| name.links(bytes).is_some());
            (!objects.is_empty()).then_some((provider.delay, Some(Answer::Objects(objects))))
        });
        found.unwrap_or((slowest, None))
    }
}

/// Searches until the last of so many providers has lapsed. The others are honest, and there are monitors.
pub fn search_beside_a_dead_provider(world: &World, wallet: &mut Wallet, providers: usize) {
    let honest = || Provider { heard_at: Some(SILENCE), ..Provider::honest() };
    let mut line = Line::to((1..providers).map(|_| honest()).chain([Provider::mute()])).monitored();
    // No block is read whole.
    line.is_metered = true;
    line.run((world, &world.shown()), wallet, SILENCE + SILENCE / 2, |_| {});
}
