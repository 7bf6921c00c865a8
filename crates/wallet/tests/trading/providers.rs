//! Providers of every temper, which answer a wallet's searcher over a line with a delay.

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::BlockHash;
use kestrel_chain::BlockId;
use kestrel_poll::Presence;
use kestrel_wallet::commitment::Commitment;
use kestrel_wallet::filter::{self, Indexed};
use kestrel_wallet::query::{self, Answer, Query};
use kestrel_wallet::searcher::{self, Recipient, Searcher, Situation};
use kestrel_wallet::{Addendum, Annex, Archive, Digest, Ledger, Wallet};

use crate::world::{Shown, World};

pub const ROUND_TRIP: Duration = Duration::from_millis(100);
/// How long the table of providers waits for one that is unheard or stuck.
const SILENCE: Duration = Duration::from_secs(45);

impl Archive for World {
    fn genesis_height(&self) -> u32 {
        self.network.genesis_height
    }

    fn older(&self) -> std::ops::Range<u32> {
        self.network.first_coin_height..self.network.genesis_height
    }

    fn height(&self) -> u32 {
        self.base.tip().height()
    }

    fn blocks(&self) -> Vec<BlockId> {
        self.blocks.values().map(|block| block.chain.id()).collect()
    }

    fn block_at(&self, height: u32) -> Option<BlockId> {
        Some(self.base.tip().ancestor(height)?.id())
    }

    fn indexed(&self, block: BlockHash) -> Option<&Indexed> {
        Some(&self.blocks.get(&block)?.indexed)
    }
}

type Behaviour = Box<dyn FnMut(&World, &Query) -> Option<Answer>>;

pub struct Provider {
    pub behaviour: Behaviour,
    pub delay: Duration,
    pub asked: Vec<Query>,
    /// When the node last had a statement from it.
    pub heard_at: Option<Duration>,
    pub seems_dead: bool,
    pub annex: Option<Annex>,
    pub commitment: Option<Commitment>,
    pub stuck_at: Option<u32>,
    /// Monitors say that it has long been stuck there.
    pub is_reported: bool,
}

impl Provider {
    pub fn new(behaviour: impl FnMut(&World, &Query) -> Option<Answer> + 'static) -> Self {
        Self {
            behaviour: Box::new(behaviour),
            delay: ROUND_TRIP,
            asked: Vec::new(),
            heard_at: None,
            seems_dead: false,
            annex: None,
            commitment: None,
            stuck_at: None,
            is_reported: false,
        }
    }

    pub fn honest() -> Self {
        Self::pruned(0)
    }

    /// It has the blocks from height `first` on.
    pub fn pruned(first: u32) -> Self {
        Self::new(move |world, query| {
            let oldest = match query {
                Query::Lookup(lookup) => Some(lookup.first),
                Query::Hashes(blocks) => blocks.first().map(|it| world.blocks[it].chain.height()),
                _ => None,
            };
            let is_pruned = oldest.is_some_and(|oldest| oldest < first);
            if is_pruned { Some(Answer::Pruned { first }) } else { world.answer(query) }
        })
    }

    /// What it tells a relay. The searcher leaves the signature to the node's relaying.
    fn addendum(&mut self, world: &World, block: BlockId) -> Option<Addendum> {
        let chain = world.blocks[&block.hash].chain.iter().map(|it| it.hash());
        let blocks = chain.take(world.digest(block.hash).0.len()).collect();
        match (self.behaviour)(world, &Query::Hashes(blocks))? {
            Answer::Hashes { hashes, .. } if !hashes.is_empty() => {
                Some(Addendum { digest: Digest(hashes).hash(), signature: Default::default() })
            }
            _ => None,
        }
    }

    /// It alters each honest answer.
    pub fn altering(mut alter: impl FnMut(&mut Answer) + 'static) -> Self {
        Self::new(move |world, query| world.answer(query).map(|mut it| (alter(&mut it), it).1))
    }

    /// It says that no block holds anything.
    pub fn hiding() -> Self {
        Self::altering(|answer| match answer {
            Answer::Listing { listing, .. } => listing.hits.clear(),
            Answer::Hashes { hashes, .. } => hashes.fill(filter::hash(&[0])),
            Answer::Filters(filters) => filters.fill(vec![0]),
            Answer::Block(raw) => raw.clear(),
            Answer::Opening(opening) => opening.nodes.clear(),
            _ => {}
        })
    }
}

/// A searcher and its providers. Provider `n` has the key `[n + 1; 32]`.
#[derive(Default)]
pub struct Line {
    pub providers: Vec<Provider>,
    /// It answers for the swarm, and is honest unless a test sets it.
    pub swarm: Option<Provider>,
    /// Whether relays ask providers for addenda. If not, the wallet has to visit.
    pub has_addenda: bool,
    /// It is added to each provider's key, which makes another roster.
    pub first_key: u8,
    pub now: Duration,
    pub online_since: Duration,
    pub is_metered: bool,
    /// Both ways.
    pub bytes: usize,
    /// Since when each provider has been unheard or stuck.
    down_since: Vec<Option<Duration>>,
    searcher: Searcher,
    answers: BTreeMap<(Duration, u64), Option<Answer>>,
}

impl Line {
    pub fn to(providers: impl IntoIterator<Item = Provider>) -> Self {
        Self { providers: providers.into_iter().collect(), ..Self::default() }
    }

    /// Starts the search of another wallet, on a node that knows its providers as before.
    pub fn begin_anew(&mut self) {
        (self.searcher, self.answers) = Default::default();
    }

    pub fn count(&self, pick: impl Fn(&Query) -> bool) -> usize {
        self.providers.iter().flat_map(|it| &it.asked).filter(|query| pick(query)).count()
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
        loop {
            self.poll(world, shown, wallet);
            watch(wallet);
            let answer = self.answers.keys().next().map(|(due, _)| *due);
            let heard = self.providers.iter().map(|provider| provider.heard_at);
            let since = heard.chain(self.down_since.iter().copied()).flatten();
            let lapses = since.map(|since| since + SILENCE).filter(|at| *at > self.now);
            let next = answer.into_iter().chain(self.searcher.deadline()).chain(lapses).min();
            let Some(next) = next.filter(|&next| next <= end) else { return self.now = end };
            self.now = self.now.max(next);
            while let Some(entry) = self.answers.first_entry().filter(|it| it.key().0 <= self.now) {
                let ((_, id), answer) = entry.remove_entry();
                self.searcher.answer(id, answer);
            }
        }
    }

    fn poll(&mut self, world: &World, shown: &Shown, wallet: &mut Wallet) {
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
            annex: it.annex,
            fee_rate: None,
            commitment: it.commitment,
            seems_dead: it.seems_dead,
            stuck_at: it.stuck_at,
            signs_annex: it.annex.is_some(),
            is_replaying: false,
        };
        let situation = Situation {
            now: self.now,
            attended_at: self.now,
            online_since: self.online_since,
            is_metered: self.is_metered,
            target: world.shown().block().height,
            providers: (1..).zip(&self.providers).map(provider).collect(),
            next: Some((world.shown().block(), shown.block().height)),
        };
        wallet.follow(shown);
        for request in self.searcher.poll(wallet, shown, &situation) {
            if let Query::Addendum { provider: [number, ..], block } = request.query {
                let provider = &mut self.providers[usize::from(number - self.first_key) - 1];
                let answer =
                    self.has_addenda.then(|| Answer::Addendum(provider.addendum(world, block)));
                let delay = if self.has_addenda { provider.delay } else { Duration::ZERO };
                self.answers.insert((self.now + delay, request.id), answer);
                continue;
            }
            let provider = match request.to {
                Recipient::Swarm
                    if let Query::Step { provider: [number, ..], .. } = request.query =>
                {
                    &mut self.providers[usize::from(number - self.first_key) - 1]
                }
                Recipient::Provider([number, ..]) => {
                    &mut self.providers[usize::from(number - self.first_key) - 1]
                }
                _ => self.swarm.get_or_insert_with(Provider::honest),
            };
            let answer = (provider.behaviour)(world, &request.query);
            self.bytes += query::encode(&request.query).len() + query::encode(&answer).len();
            self.answers.insert((self.now + provider.delay, request.id), answer);
            provider.asked.push(request.query);
        }
    }
}
