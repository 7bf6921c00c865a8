//! A relay's service to wallets: it passes on providers' digests and filters for the newest blocks.
//!
//! Every node ranks its relays in the same way for one provider and block, and asks its first. That
//! relay does the same once more, so the questions gather at a few relays, and only those visit the
//! provider. A digest is signed and a filter is asked for by its hash, so a relay can only withhold
//! them, and then the wallet goes to the provider itself.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use kestrel_chain::BlockId;

use crate::filter::{self, FilterHash};
use crate::limits::{
    LAGGARD_PAUSE, LAGGARD_TRIES, MAX_QUERY_BLOCKS, RELAY_HOPS, RELAY_PATIENCE, RELAYED_BLOCKS,
    RELAYED_FILTER_BYTES,
};
use crate::query::{self, Answer, Query};
use crate::searcher::{Recipient, Request};
use crate::{Digest, ProviderKey};

/// A relay that this node has dialled.
#[derive(Clone, Copy, Debug)]
pub struct Relay {
    /// The driver's number for the connection.
    pub peer: u64,
    pub address: SocketAddr,
    /// False if it was reached through a punched hole.
    pub is_dialable: bool,
}

impl Relay {
    /// The relay to ask about one provider and block. Nobody knows the block's hash in time to choose
    /// an address that ranks first. Dialable relays are preferred because they are fewer, so fewer
    /// pass a question on to the provider.
    pub(crate) fn first_for(
        relays: &[Self],
        provider: &ProviderKey,
        block: BlockId,
    ) -> Option<u64> {
        let rank = |address| *blake3::hash(&query::encode(&(block, provider, address))).as_bytes();
        relays.iter().min_by_key(|it| (!it.is_dialable, rank(it.address))).map(|relay| relay.peer)
    }
}

/// What the driver knows of the node, at one instant.
pub struct Situation<'a> {
    pub now: Duration,
    /// The height of the ledger's block.
    pub tip: u32,
    pub block_at: &'a dyn Fn(u32) -> Option<BlockId>,
    pub providers: &'a [ProviderKey],
    pub relays: &'a [Relay],
}

#[derive(Debug)]
pub enum Action {
    /// None refuses the call.
    Reply {
        call: u64,
        answer: Option<Answer>,
    },
    Ask(Request),
}

/// A driver calls [`Relaying::poll`] after each call and each answer, whenever the ledger moves, and
/// at the [deadline](Relaying::deadline).
pub struct Relaying {
    network: [u8; 32],
    digests: BTreeMap<Subject, Digest>,
    /// Oldest first.
    filters: VecDeque<(FilterHash, Vec<u8>)>,
    /// There is one fetch for each number of hops left, so that relays that ask each other don't wait
    /// on each other. One that has failed is kept too, which bounds the work that callers can cause.
    fetches: BTreeMap<(Wanted, u8), Fetch>,
    unread: Vec<(u64, Query)>,
    last_request: u64,
}

type Subject = (BlockId, ProviderKey);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Wanted {
    Digest(Subject),
    Filter(FilterHash),
}

struct Fetch {
    /// The digest that is wanted, or that names the filter.
    subject: Subject,
    /// The height of the block whose filter is wanted.
    height: u32,
    /// Each call, and when it is refused so that the caller's place is free for another.
    callers: Vec<(u64, Query, Duration)>,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    Unstarted,
    AtRelay {
        request: u64,
        until: Duration,
    },
    AtProvider {
        request: u64,
        tries: u32,
    },
    /// The provider is asked next.
    Paused {
        until: Duration,
        tries: u32,
    },
    Over,
}

impl Relaying {
    pub fn new(network: [u8; 32]) -> Self {
        let (digests, filters, fetches, unread, last_request) = Default::default();
        Self { network, digests, filters, fetches, unread, last_request }
    }

    /// Takes another node's question. The driver numbers the calls, and each gets one reply.
    pub fn asked(&mut self, call: u64, query: Query) {
        self.unread.push((call, query));
    }

    /// Keeps a filter for others. The node's own wallet gives those that it has fetched.
    pub fn keep(&mut self, filter: Vec<u8>) {
        let hash = filter::hash(&filter);
        if filter.len() > RELAYED_FILTER_BYTES / 4 || self.filter(&hash).is_some() {
            return;
        }
        self.filters.push_back((hash, filter));
        let size = |(hash, filter): &(FilterHash, Vec<u8>)| hash.len() + filter.len();
        while self.filters.iter().map(size).sum::<usize>() > RELAYED_FILTER_BYTES {
            self.filters.pop_front();
        }
    }

    /// Takes the answer to a request, or None if the call has failed. Every request needs one.
    pub fn answer(&mut self, id: u64, answer: Option<Answer>, now: Duration) {
        let asker = self.fetches.iter_mut().find(|(_, fetch)| match fetch.stage {
            Stage::AtRelay { request, .. } | Stage::AtProvider { request, .. } => request == id,
            _ => false,
        });
        let Some((&(wanted, _), fetch)) = asker else { return };
        let is_lacking = matches!(answer, Some(Answer::Digest(None)));
        fetch.stage = match fetch.stage {
            Stage::AtRelay { .. } => Stage::Paused { until: now, tries: 0 },
            Stage::AtProvider { tries, .. } if is_lacking && tries < LAGGARD_TRIES => {
                Stage::Paused { until: now + LAGGARD_PAUSE, tries }
            }
            _ => Stage::Over,
        };
        match (wanted, answer) {
            (Wanted::Digest((block, provider)), Some(Answer::Digest(Some(digest))))
                if digest.is_for(&self.network, &provider, block) =>
            {
                fetch.stage = Stage::Over;
                self.digests.insert((block, provider), digest);
            }
            (Wanted::Filter(hash), Some(Answer::Filters(mut filters)))
                if filters.first().is_some_and(|filter| filter::hash(filter) == hash) =>
            {
                fetch.stage = Stage::Over;
                self.keep(filters.swap_remove(0));
            }
            _ => {}
        }
    }

    pub fn deadline(&self) -> Option<Duration> {
        let deadlines = self.fetches.values().flat_map(|fetch| {
            let own = match fetch.stage {
                Stage::AtRelay { until, .. } | Stage::Paused { until, .. } => Some(until),
                _ => None,
            };
            fetch.callers.first().map(|(.., until)| *until).into_iter().chain(own)
        });
        deadlines.min()
    }

    pub fn poll(&mut self, situation: &Situation) -> Vec<Action> {
        let mut actions = Vec::new();
        let is_new =
            |(block, _): &Subject| block.height.saturating_add(RELAYED_BLOCKS) > situation.tip;
        self.digests.retain(|subject, _| is_new(subject));
        for (call, query) in std::mem::take(&mut self.unread) {
            let answer = self.held(&query);
            match self.fetch_for(&query, situation).filter(|_| answer.is_none()) {
                Some((key @ (_, hops), fetch)) => {
                    let until = situation.now + RELAY_PATIENCE * (u32::from(hops) + 1);
                    self.fetches.entry(key).or_insert(fetch).callers.push((call, query, until));
                }
                None => actions.push(Action::Reply { call, answer }),
            }
        }
        for (key @ (wanted, _), mut fetch) in std::mem::take(&mut self.fetches) {
            let is_held = match wanted {
                Wanted::Digest(subject) => self.digests.contains_key(&subject),
                Wanted::Filter(hash) => self.filter(&hash).is_some(),
            };
            if is_held || !is_new(&fetch.subject) {
                fetch.stage = Stage::Over;
            }
            actions.extend(self.advance(key, &mut fetch, situation).map(Action::Ask));
            let is_over = matches!(fetch.stage, Stage::Over);
            let ended =
                fetch.callers.extract_if(.., |(.., until)| is_over || *until <= situation.now);
            actions.extend(
                ended.map(|(call, query, _)| Action::Reply { call, answer: self.held(&query) }),
            );
            let is_idle = matches!(fetch.stage, Stage::Unstarted) && fetch.callers.is_empty();
            if is_new(&fetch.subject) && !is_idle {
                self.fetches.insert(key, fetch);
            }
        }
        actions
    }

    fn filter(&self, hash: &FilterHash) -> Option<&Vec<u8>> {
        self.filters.iter().find(|(its, _)| its == hash).map(|(_, filter)| filter)
    }

    /// The answer, if it is at hand. Filters are given up to the first that is missing.
    fn held(&self, query: &Query) -> Option<Answer> {
        match query {
            Query::Digest { provider, block, .. } => {
                Some(Answer::Digest(Some(self.digests.get(&(*block, *provider))?.clone())))
            }
            Query::Relayed { hashes, .. } => {
                let mut room = RELAYED_FILTER_BYTES;
                let filters = hashes.iter().take(MAX_QUERY_BLOCKS).map_while(|hash| {
                    let filter = self.filter(hash)?;
                    room = room.checked_sub(filter.len())?;
                    Some(filter.clone())
                });
                Some(filters.collect::<Vec<_>>()).filter(|it| !it.is_empty()).map(Answer::Filters)
            }
            _ => None,
        }
    }

    /// A filter is fetched only if a provider has signed its hash, so callers can't make up work.
    fn fetch_for(&self, query: &Query, situation: &Situation) -> Option<((Wanted, u8), Fetch)> {
        let (wanted, subject, depth, hops) = match *query {
            Query::Digest { provider, block, hops } if situation.providers.contains(&provider) => {
                (Wanted::Digest((block, provider)), (block, provider), 0, hops)
            }
            Query::Relayed { ref hashes, hops } => {
                let (hash, mut digests) = (*hashes.first()?, self.digests.iter().rev());
                let (subject, depth) =
                    digests.find_map(|(of, it)| Some((*of, it.depth_of(&hash)?)))?;
                (Wanted::Filter(hash), subject, depth, hops)
            }
            _ => return None,
        };
        let height = subject.0.height.checked_sub(depth)?;
        let fetch = Fetch { subject, height, callers: Vec::new(), stage: Stage::Unstarted };
        (hops < RELAY_HOPS).then_some(((wanted, hops), fetch))
    }

    /// Takes a fetch to its next stage if the time has come, and gives the request for that.
    fn advance(
        &mut self,
        (wanted, hops): (Wanted, u8),
        fetch: &mut Fetch,
        situation: &Situation,
    ) -> Option<Request> {
        let ((block, provider), now) = (fetch.subject, situation.now);
        let (relay, tries) = match fetch.stage {
            // The caller may be a moment ahead.
            Stage::Unstarted if (situation.block_at)(block.height) == Some(block) => {
                (Relay::first_for(situation.relays, &provider, block).filter(|_| hops > 0), 0)
            }
            Stage::AtRelay { until, .. } if until <= now => (None, 0),
            Stage::Paused { until, tries } if until <= now => (None, tries),
            _ => return None,
        };
        let query = match (wanted, relay) {
            (Wanted::Digest(_), _) => {
                Query::Digest { provider, block, hops: hops.saturating_sub(1) }
            }
            (Wanted::Filter(hash), Some(_)) => {
                Query::Relayed { hashes: vec![hash], hops: hops - 1 }
            }
            (Wanted::Filter(_), None) => {
                Query::Filters(Vec::from_iter((situation.block_at)(fetch.height).map(|it| it.hash)))
            }
        };
        self.last_request += 1;
        let request = self.last_request;
        fetch.stage = match relay {
            Some(_) => Stage::AtRelay { request, until: now + RELAY_PATIENCE * hops.into() },
            None => Stage::AtProvider { request, tries: tries + 1 },
        };
        Some(Request {
            id: request,
            to: relay.map_or(Recipient::Provider(provider), Recipient::Relay),
            query,
        })
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::BlockHash;
    use bitcoin::hashes::Hash;
    use ed25519_dalek::SigningKey;

    use super::*;

    const NETWORK: [u8; 32] = [7; 32];
    const TIP: u32 = 9;
    const FILTER: &[u8] = b"of the block below the tip";

    fn block(height: u32) -> BlockId {
        BlockId { height, hash: BlockHash::hash(&height.to_le_bytes()) }
    }

    fn key() -> SigningKey {
        SigningKey::from_bytes(&[1; 32])
    }

    fn provider() -> ProviderKey {
        key().verifying_key().to_bytes()
    }

    fn digest(key: &SigningKey) -> Option<Answer> {
        let hashes = vec![[0; 16], filter::hash(FILTER)];
        Some(Answer::Digest(Some(Digest::sign(&NETWORK, key, block(TIP), hashes, None))))
    }

    fn for_digest(height: u32) -> Query {
        Query::Digest { provider: provider(), block: block(height), hops: 1 }
    }

    fn for_filter(filter: &[u8]) -> Query {
        Query::Relayed { hashes: vec![filter::hash(filter)], hops: 1 }
    }

    /// The requests and the replies of one poll.
    fn poll(relaying: &mut Relaying, now: Duration) -> (Vec<Request>, Vec<Option<Answer>>) {
        let block_at = &|height| (height <= TIP).then(|| block(height));
        let (providers, relays) = (
            &[provider()],
            &[Relay { peer: 5, address: ([192, 0, 2, 1], 1).into(), is_dialable: true }],
        );
        let (mut requests, mut replies) = (Vec::new(), Vec::new());
        for action in relaying.poll(&Situation { now, tip: TIP, block_at, providers, relays }) {
            match action {
                Action::Ask(request) => requests.push(request),
                Action::Reply { answer, .. } => replies.push(answer),
            }
        }
        (requests, replies)
    }

    /// Three wallets ask, the next relay gives `relayed`, and the provider gives `true_answer`.
    fn share_one_fetch(
        relaying: &mut Relaying,
        query: Query,
        relayed: Option<Answer>,
        true_answer: Option<Answer>,
    ) -> Query {
        (0..3).for_each(|call| relaying.asked(call, query.clone()));
        let [first] = <[_; 1]>::try_from(poll(relaying, Duration::ZERO).0).unwrap();
        assert_eq!(first.to, Recipient::Relay(5));
        relayed.into_iter().for_each(|it| relaying.answer(first.id, Some(it), Duration::ZERO));
        let now = relaying.deadline().unwrap();
        let (mut requests, replies) = poll(relaying, now);
        assert_eq!((requests.len(), replies.len()), (1, 0));
        assert_eq!(requests[0].to, Recipient::Provider(provider()));
        relaying.answer(requests[0].id, true_answer.clone(), now);
        relaying.asked(3, query);
        let (more, replies) = poll(relaying, now);
        assert_eq!((more.len(), replies, relaying.deadline()), (0, vec![true_answer; 4], None));
        requests.remove(0).query
    }

    #[test]
    fn callers_share_one_fetch_which_goes_to_the_provider_if_the_next_relay_forges_or_is_silent() {
        let filters = |filter: &[u8]| Some(Answer::Filters(vec![filter.to_vec()]));
        for forges in [true, false] {
            let relaying = &mut Relaying::new(NETWORK);
            let forged = digest(&SigningKey::from_bytes(&[2; 32])).filter(|_| forges);
            share_one_fetch(relaying, for_digest(TIP), forged, digest(&key()));
            let forged = filters(b"forged").filter(|_| forges);
            let asked = share_one_fetch(relaying, for_filter(FILTER), forged, filters(FILTER));
            assert_eq!(asked, Query::Filters(vec![block(TIP - 1).hash]));
        }
    }

    #[test]
    fn a_fetch_that_has_failed_is_not_repeated() {
        share_one_fetch(&mut Relaying::new(NETWORK), for_digest(TIP), None, None);
    }

    #[test]
    fn old_blocks_unknown_blocks_and_unsigned_filters_cause_no_fetch_and_leave_nothing_behind() {
        let mut relaying = Relaying::new(NETWORK);
        let stranger = Query::Digest { provider: [3; 32], block: block(TIP), hops: 1 };
        let queries =
            [for_digest(TIP - RELAYED_BLOCKS), for_digest(u32::MAX), for_filter(FILTER), stranger];
        (0..).zip(queries).for_each(|(call, query)| relaying.asked(call, query));
        for (now, refused) in [(Duration::ZERO, 3), (2 * RELAY_PATIENCE, 1)] {
            let (requests, replies) = poll(&mut relaying, now);
            assert_eq!((requests.len(), replies), (0, vec![None; refused]));
        }
        assert!(relaying.fetches.is_empty());
    }
}
