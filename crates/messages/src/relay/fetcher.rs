//! Decides whom to ask for each object that the node lacks.
//!
//! A relay holds a call while it fetches, so it may itself wait only for a peer that is strictly nearer to
//! the object: the one that first brought it the root, or the one that first brought it the best header.
//! Each of those orders is one of time, so it has no circle, and [`Route`] keeps the two from making one together.
//!
//! It asks one host at a time, and a further one only when the driver says that those before have failed or are
//! late. Only the driver can tell a slow host from a full line.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_index::{Name, Root};
use kestrel_poll::Turns;

use super::Situation;
use super::accounts::Account;
use crate::limits::{
    BATCH_BYTES, BULK_WAIT, FAILED_FETCH_PAUSES, HOST_RATE, MAX_PATIENCE, MAX_WANTED_NAMES,
    MONITOR_PATIENCE, NEW_BLOCK_FETCH, RARE_CALLS, RARE_CALLS_TO_OTHER, RARE_CALLS_TO_SIGNER,
    RAREST_TURNS, RELAY_DIAL_TIME, RELAY_PATIENCE, RELAY_ROUND, RELAY_TRIES, SIGNER_PATIENCE,
    UNSHOWN_PATIENCE,
};
use crate::objects::{Route, Wanted, is_new, usual_bytes};
use crate::query::{Query, Recipient, Request};
use crate::{ProviderKey, Waste};

/// For whom the node wants an object. Each has a fetch of its own, so that no caller can bar another's way, or
/// pass its failure on. They share the requests that will do for both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Claimant {
    /// Callers that it may keep waiting only for the peer that brought the header.
    FollowsHeader,
    OtherPeers,
    /// The node itself, which tries every peer.
    Own,
}

impl Claimant {
    fn route(self) -> Route {
        if self == Self::FollowsHeader { Route::Header } else { Route::Signer }
    }
}

pub(super) type Key = (Name, Root, Claimant);

#[derive(Clone, Debug, Default)]
pub(super) struct Demand {
    /// Who pays for the bytes.
    pub payers: Vec<Account>,
    /// For peaks: the tables that should come with them.
    pub tables_from: Option<u32>,
    /// If not, only lasting peers are asked while there are any. A provider then hears from its members alone.
    pub may_dial: bool,
}

pub(super) type Demands = BTreeMap<Key, Demand>;

/// A request that has yet to end.
pub(super) struct Open {
    pub to: Recipient,
    pub wanted: Wanted,
    pub payers: Vec<Account>,
    sent_at: Duration,
    lane: Lane,
    is_late: bool,
}

/// Which of the calls that a peer lets the node have open a request takes. Roots that nobody opens must not take
/// all of them, and one provider's roots must not take those that another needs to open its own.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Lane {
    Common,
    /// Few providers have signed the root, and a relay is asked.
    Rare,
    /// One of those few is asked, or another provider.
    RareToSigner,
    RareToOther,
}

impl Lane {
    fn room(self) -> usize {
        match self {
            Self::Common => usize::MAX,
            Self::Rare => RARE_CALLS,
            Self::RareToSigner => RARE_CALLS_TO_SIGNER,
            Self::RareToOther => RARE_CALLS_TO_OTHER,
        }
    }
}

/// A request that this poll has begun.
struct Batch {
    request: u64,
    bytes: usize,
    patience: Duration,
}

struct Asked {
    to: Recipient,
    route: Route,
    request: u64,
    /// A relay that replies at once may have begun to fetch what it lacked, and is asked again at this time.
    again_at: Option<Duration>,
    /// How often it had been asked before.
    repeats: u32,
}

#[derive(Default)]
struct Fetch {
    /// The last request to each peer.
    asked: Vec<Asked>,
    began_at: Duration,
    /// Everybody has failed, and until this time nobody is asked.
    failed_until: Option<Duration>,
    /// How long the last such pause was.
    pause: Duration,
    /// The node's turn for which its next visit to a signer waits.
    turn_at: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Fetcher {
    fetches: BTreeMap<Key, Fetch>,
    open: BTreeMap<u64, Open>,
    /// Relays that have sent something false. They come back only on a new connection.
    forgers: BTreeSet<u64>,
    /// The false bytes that each provider has sent.
    waste: BTreeMap<ProviderKey, Waste>,
    /// Lasting peers that were late with their last call, and have not answered it.
    /// They are still asked, but nothing waits long for them.
    silent: Vec<Recipient>,
    /// It had no lasting peer at the last poll.
    is_alone: bool,
    /// The last provider that gave an object, and when. It has shown that it has room.
    giver: Option<(Recipient, Duration)>,
    last_request: u64,
    deadline: Option<Duration>,
    /// Keeps nodes from all choosing the same signer, or the same instant.
    seed: u64,
    /// A monitor times the signers, so it asks one first, and no relay can hold it up for long.
    is_monitor: bool,
}

impl Demand {
    fn bytes(&self, name: &Name, root: Root) -> usize {
        usual_bytes(name) + Wanted::table_bytes(root, self.tables_from)
    }
}

impl Fetcher {
    pub fn new(seed: u64, is_monitor: bool) -> Self {
        Self { seed, is_monitor, ..Self::default() }
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.deadline
    }

    pub fn has_failed(&self, key: Key, now: Duration) -> bool {
        self.fetches.get(&key).is_some_and(|it| it.failed_until > Some(now))
    }

    pub fn on_late(&mut self, request: u64) {
        self.open.entry(request).and_modify(|open| open.is_late = true);
    }

    pub fn end(&mut self, request: u64, is_answered: bool, now: Duration) -> Option<Open> {
        let open = self.open.remove(&request)?;
        self.silent.retain(|it| *it != open.to);
        self.silent.extend((open.is_late && !is_answered).then_some(open.to));
        if matches!(open.to, Recipient::Relay(_)) && now < open.sent_at + RELAY_ROUND {
            for fetch in self.fetches.values_mut() {
                let asked = fetch.asked.iter_mut().filter(|it| it.request == request);
                asked.for_each(|it| {
                    it.again_at = Some(now + RELAY_ROUND * (1 << it.repeats.min(3)))
                });
            }
        }
        Some(open)
    }

    pub fn on_given(&mut self, to: Recipient, now: Duration) {
        if matches!(to, Recipient::Provider(_)) {
            self.giver = Some((to, now));
        }
    }

    /// Ends the requests that are of no more use, and gives them with their numbers.
    pub fn withdraw(&mut self, mut is_useless: impl FnMut(&Open) -> bool) -> Vec<(u64, Open)> {
        let useless = Vec::from_iter(self.open.extract_if(.., |_, open| is_useless(open)));
        for (request, open) in &useless {
            self.ask_again(*request);
            if open.is_late && !self.silent.contains(&open.to) {
                self.silent.push(open.to);
            }
        }
        useless
    }

    /// Its host has not failed, as when the reply was full, and so may be asked for the rest.
    pub fn ask_again(&mut self, request: u64) {
        self.fetches.values_mut().for_each(|it| it.asked.retain(|it| it.request != request));
    }

    pub fn on_forgery(&mut self, from: Recipient, bytes: usize, now: Duration) {
        match from {
            Recipient::Relay(relay) => _ = self.forgers.insert(relay),
            Recipient::Provider(key) => self.waste.entry(key).or_default().add(bytes, now),
            Recipient::Swarm => {}
        }
    }

    fn is_forger(&self, peer: Recipient, now: Duration) -> bool {
        match peer {
            Recipient::Relay(relay) => self.forgers.contains(&relay),
            Recipient::Provider(key) => {
                self.waste.get(&key).is_some_and(|it| now < it.rests_until())
            }
            Recipient::Swarm => false,
        }
    }

    pub fn poll(&mut self, demands: &Demands, situation: &Situation) -> Vec<Request> {
        let now = situation.now;
        self.forgers.retain(|it| situation.sources.contains(&Recipient::Relay(*it)));
        self.silent.retain(|it| situation.sources.contains(it));
        // A node with no peers may have had no line either.
        let is_back =
            std::mem::replace(&mut self.is_alone, situation.sources.is_empty()) && !self.is_alone;
        let open = &self.open;
        self.fetches.retain(|key, fetch| match fetch.failed_until {
            Some(until) => !is_back && now < until + FAILED_FETCH_PAUSES.1,
            None => {
                demands.contains_key(key)
                    || fetch.asked.iter().any(|it| open.contains_key(&it.request))
            }
        });
        let mut lacking = BTreeMap::<Root, usize>::new();
        let distinct =
            demands.iter().map(|((name, root, _), it)| ((name, *root), it.bytes(name, *root)));
        for ((_, root), bytes) in BTreeMap::from_iter(distinct) {
            *lacking.entry(root).or_default() += bytes;
        }
        self.deadline = None;
        let mut batches = Vec::<Batch>::new();
        for (&key @ (name, root, claimant), demand) in demands {
            let first_new = batches.first().map_or(u64::MAX, |it| it.request);
            let turn = Turn {
                name,
                root,
                claimant,
                situation,
                lacking: lacking[&root],
                is_common: situation.is_common(root),
                may_dial: demand.may_dial || situation.sources.is_empty(),
                is_monitor: self.is_monitor,
            };
            let stripe = batches.len().saturating_sub(usize::from(
                batches.last().is_some_and(|it| it.bytes < BATCH_BYTES),
            ));
            let Some((to, route)) = self.next(&turn, stripe, first_new) else { continue };
            let has_room = |batch: &&mut Batch| {
                let Open { to: other, wanted, payers, .. } = &self.open[&batch.request];
                (*other, wanted.root, wanted.route, payers) == (to, root, route, &demand.payers)
                    && batch.bytes < BATCH_BYTES
                    && wanted.names.len() < MAX_WANTED_NAMES
            };
            let bytes = demand.bytes(&name, root);
            let id = match batches.iter_mut().find(has_room) {
                Some(batch) => {
                    batch.bytes += bytes;
                    batch.request
                }
                None => {
                    self.last_request += 1;
                    let patience = self.patience(to, &turn);
                    batches.push(Batch { request: self.last_request, bytes, patience });
                    self.last_request
                }
            };
            let Open { wanted, .. } = self.open.entry(id).or_insert_with(|| Open {
                to,
                wanted: Wanted { route, ..Wanted::new(root, Vec::new()) },
                payers: demand.payers.clone(),
                sent_at: now,
                lane: turn.lane(to),
                is_late: false,
            });
            wanted.names.push(name);
            wanted.tables_from = wanted.tables_from.or(demand.tables_from);
            self.fetches.entry(key).and_modify(|fetch| {
                let earlier = fetch.asked.extract_if(.., |it| it.to == to).last();
                fetch.turn_at.take_if(|_| matches!(to, Recipient::Provider(_)));
                let repeats = earlier.map_or(0, |it| it.repeats + 1);
                fetch.asked.push(Asked { to, route, request: id, again_at: None, repeats });
            });
        }
        let request = |Batch { request: id, patience, .. }| {
            let Open { to, wanted, .. } = &self.open[&id];
            let terms = wanted.terms(situation.target, patience);
            Request { id, to: *to, query: Query::Objects(wanted.clone()), terms }
        };
        batches.into_iter().map(request).collect()
    }

    fn patience(&self, to: Recipient, turn: &Turn) -> Duration {
        let patience = turn.patience(to);
        if self.silent.contains(&to) { patience.min(RELAY_PATIENCE) } else { patience }
    }

    fn wake_at(&mut self, at: Duration) {
        self.deadline = Some(self.deadline.map_or(at, |other| other.min(at)));
    }

    fn random(&self, salt: impl serde::Serialize) -> u64 {
        let bytes = postcard::to_stdvec(&(self.seed, salt)).expect("plain data always encodes");
        u64::from_le_bytes(*blake3::hash(&bytes).as_bytes().first_chunk().expect("32 bytes"))
    }

    /// Whom to ask for this object now, if anybody.
    fn next(&mut self, turn: &Turn, stripe: usize, first_new: u64) -> Option<(Recipient, Route)> {
        let (key, now) = ((turn.name, turn.root, turn.claimant), turn.situation.now);
        let begun = |pause| Fetch { began_at: now, pause, ..Fetch::default() };
        let fetch = self.fetches.entry(key).or_insert_with(|| begun(Duration::ZERO));
        match fetch.failed_until {
            Some(until) if now < until => {
                self.wake_at(until);
                return None;
            }
            Some(_) => *fetch = begun(fetch.pause),
            None => {}
        }
        let fetch = &self.fetches[&key];
        let signers_at = fetch.began_at + turn.wait_for_relays(self.random(turn.root));
        if !self.under_way(turn, fetch.began_at).all(|open| open.is_late) {
            return None;
        }
        let graces = self.under_way(turn, fetch.began_at).filter_map(|it| turn.excused_until(it));
        if let Some(due) = graces.max().filter(|due| now < *due) {
            self.wake_at(due);
            return None;
        }
        let is_unasked = |to: &Recipient| fetch.asked.iter().all(|it| it.to != *to);
        let peers = turn.peers(stripe).into_iter();
        let mut peers = peers.filter(|&(to, route)| {
            is_unasked(&to) && !self.has_asked(to, route, turn) && self.may_ask(to, turn, first_new)
        });
        let mut signers = self.signers(turn);
        signers.retain(|to| turn.may_dial && is_unasked(to) && !self.is_forger(*to, now));
        let signer = signers.iter().copied().find(|&to| self.may_ask(to, turn, first_new));
        let peer = peers.next();
        let has_tried_enough = turn.is_monitor || fetch.asked.len() >= RELAY_TRIES;
        let signers_at = match signer {
            Some(signer) if now >= signers_at && (has_tried_enough || peer.is_none()) => {
                self.turn_to_visit(signer, turn)
            }
            _ => signers_at,
        };
        let fetch = &self.fetches[&key];
        let is_provider = |it: &Asked| matches!(it.to, Recipient::Provider(_));
        let due_signer = signer.filter(|_| now >= signers_at).map(|it| (it, Route::Held));
        let next = match (has_tried_enough, turn.claimant == Claimant::Own) {
            (true, false) => due_signer,
            (true, true) if !fetch.asked.iter().any(is_provider) => due_signer.or(peer),
            _ => peer.or(due_signer),
        };
        if next.is_some() {
            return next;
        }
        let is_open = |it: &Asked| self.open.contains_key(&it.request);
        let has_hope =
            signer.is_some() || fetch.asked.iter().any(|it| is_open(it) && is_provider(it));
        let repeats = fetch.asked.iter().filter(|it| {
            (has_hope || it.route == Route::Later && it.repeats == 0)
                && self.may_ask(it.to, turn, first_new)
        });
        let repeat =
            repeats.filter_map(|it| Some((it.again_at?, it.to, it.route))).min_by_key(|it| it.0);
        if let Some((_, to, route)) = repeat.filter(|(at, ..)| *at <= now) {
            return Some((to, route));
        }
        let due = repeat.map(|it| it.0).into_iter().chain(signer.map(|_| signers_at)).min();
        match due {
            Some(due) => self.wake_at(due),
            // A signer that has no room gets some when one of its calls ends.
            None if fetch.asked.iter().any(is_open) || !signers.is_empty() => {}
            None => {
                let fetch = self.fetches.get_mut(&key)?;
                fetch.pause = (2 * fetch.pause).clamp(FAILED_FETCH_PAUSES.0, FAILED_FETCH_PAUSES.1);
                fetch.failed_until = Some(now + fetch.pause);
                // Its callers are refused at the next poll.
                self.wake_at(now);
            }
        }
        None
    }

    /// The root's signers, in the order in which to ask them. Where nodes take turns, each turn begins with the
    /// next signer, whatever the root, so that all of a turn's requests share one visit.
    fn signers(&self, turn: &Turn) -> Vec<Recipient> {
        let Situation { turns, now, .. } = *turn.situation;
        let Some(count) = now.as_nanos().checked_div(turns.gap.as_nanos()) else {
            return turn.signers(self.random(turn.root));
        };
        let mut signers = turn.signers(self.random(()).wrapping_add(count as u64));
        signers.sort_by_key(|it| !self.has_just_given(*it, turn.situation));
        signers
    }

    fn has_just_given(&self, signer: Recipient, situation: &Situation) -> bool {
        self.giver.is_some_and(|(it, at)| it == signer && situation.now < at + situation.turns.gap)
    }

    /// When a fetch that is ready to visit this signer may do so. Monitors are few, and time the signers.
    fn turn_to_visit(&mut self, signer: Recipient, turn: &Turn) -> Duration {
        let Situation { turns, now, .. } = *turn.situation;
        let needs_turn = !self.is_monitor && !self.has_just_given(signer, turn.situation);
        // The whole fleet's turns would crush a few signers, so it gives them fewer.
        let signers = turn.situation.signers(turn.root).count();
        let rarity = turn.situation.providers.len().checked_div(signers).unwrap_or(1);
        let gap = turns.gap * rarity.clamp(1, RAREST_TURNS) as u32;
        let next = Turns { gap, ..turns }.first_from(now);
        match self.fetches.get_mut(&(turn.name, turn.root, turn.claimant)) {
            Some(fetch) if needs_turn => {
                *fetch.turn_at.insert(fetch.turn_at.unwrap_or(next).min(next))
            }
            _ => now,
        }
    }

    /// The open requests that may bring the object. A provider waits for nobody, so a request to one
    /// will do whatever its route. Under another root it must be the older, or a liar could renew it for ever.
    fn under_way(&self, turn: &Turn, began_at: Duration) -> impl Iterator<Item = &Open> {
        let will_do = move |open: &&Open| {
            let is_same_root = open.wanted.root == turn.root;
            open.wanted.names.contains(&turn.name)
                && match open.to {
                    Recipient::Provider(_) => is_same_root || open.sent_at <= began_at,
                    _ => is_same_root && open.wanted.route <= turn.claimant.route(),
                }
        };
        self.open.values().filter(will_do)
    }

    /// Whether this relay has just been asked for another claimant, and was free to fetch as far.
    fn has_asked(&self, to: Recipient, route: Route, turn: &Turn) -> bool {
        let key = |claimant| (turn.name, turn.root, claimant);
        let fetches = self.fetches.range(key(Claimant::FollowsHeader)..=key(Claimant::Own));
        let mut asked =
            fetches.filter(|(_, it)| it.failed_until.is_none()).flat_map(|(_, it)| &it.asked);
        matches!(to, Recipient::Relay(_)) && asked.any(|it| it.to == to && it.route >= route)
    }

    fn may_ask(&self, to: Recipient, turn: &Turn, first_new: u64) -> bool {
        let lane = turn.lane(to);
        let taken = self.open.iter().filter(|(id, open)| {
            let may_be_joined = **id >= first_new && open.wanted.root == turn.root;
            (open.to, open.lane) == (to, lane) && !may_be_joined
        });
        !self.is_forger(to, turn.situation.now) && taken.count() < lane.room()
    }
}

/// One object, at one poll.
struct Turn<'a> {
    name: Name,
    root: Root,
    claimant: Claimant,
    situation: &'a Situation,
    /// About the bytes that the node lacks under this root.
    lacking: usize,
    is_common: bool,
    may_dial: bool,
    is_monitor: bool,
}

impl Turn<'_> {
    fn lane(&self, to: Recipient) -> Lane {
        match to {
            _ if self.is_common => Lane::Common,
            Recipient::Provider(key) if self.situation.signers(self.root).any(|it| it == key) => {
                Lane::RareToSigner
            }
            Recipient::Provider(_) => Lane::RareToOther,
            _ => Lane::Rare,
        }
    }

    /// A relay may first have to fetch all that the node lacks, and a provider to serve others.
    fn patience(&self, to: Recipient) -> Duration {
        if self.is_monitor && !matches!(self.name, Name::Block(_)) {
            return MONITOR_PATIENCE;
        }
        let least = match to {
            Recipient::Provider(_) => SIGNER_PATIENCE,
            _ => RELAY_PATIENCE,
        };
        let is_new_block =
            matches!(self.name, Name::Block(_)) && is_new(&self.name, self.situation.target);
        let fetching =
            if is_new_block { NEW_BLOCK_FETCH } else { HOST_RATE.time_for(self.lacking) };
        MAX_PATIENCE.min(least + fetching)
    }

    /// A swarm that is slow with a block is as slow with its table.
    fn excused_until(&self, late: &Open) -> Option<Duration> {
        let is_unshown = self.root.block.height > self.situation.shown;
        (is_unshown && !self.is_monitor).then_some(late.sent_at + UNSHOWN_PATIENCE)
    }

    /// The time that relays have to themselves. It is random for bulk, so that a crowd whose relays are all
    /// cold does not come to the providers at once.
    fn wait_for_relays(&self, random: u64) -> Duration {
        let Situation { sources, target, expects_relay, .. } = self.situation;
        let has_only_relays = sources.iter().all(|it| matches!(it, Recipient::Relay(_)));
        let (least, most) = BULK_WAIT;
        match is_new(&self.name, *target) || !self.is_common {
            _ if self.is_monitor => Duration::ZERO,
            _ if sources.is_empty() && *expects_relay => RELAY_DIAL_TIME,
            _ if sources.is_empty() || !has_only_relays => Duration::ZERO,
            true => SIGNER_PATIENCE,
            false => least + Duration::from_millis(random % (most - least).as_millis() as u64),
        }
    }

    /// The lasting peers, in the order in which to ask them, and how each may fetch.
    fn peers(&self, stripe: usize) -> Vec<(Recipient, Route)> {
        let Self { situation, root, .. } = *self;
        let is_signer =
            |to: &Recipient| situation.signers(root).any(|it| *to == Recipient::Provider(it));
        let mut sources = situation.sources.clone();
        let mut peers =
            Vec::from_iter(sources.extract_if(.., |it| is_signer(it)).map(|it| (it, Route::Held)));
        let via = situation.via(root).filter(|_| self.claimant.route() == Route::Signer);
        if situation.is_relay {
            let upstream = situation.sources.first().filter(|_| situation.is_first_upstream);
            peers.extend(via.map(|it| (it, Route::Signer)));
            peers.extend(upstream.map(|it| (*it, Route::Header)));
            // A demand that spread sideways at every relay could keep itself alive for ever.
            let sideways = if self.claimant == Claimant::Own { Route::Later } else { Route::Held };
            peers.extend(sources.into_iter().map(|it| (it, sideways)));
        } else {
            // Nobody waits for a leaf, so it spreads its requests over all its relays.
            let turn = stripe % sources.len().max(1);
            sources.rotate_left(turn);
            let via = via.filter(|_| !self.is_common);
            peers.extend(via.into_iter().chain(sources).map(|it| (it, Route::Signer)));
        }
        peers
    }

    /// One signer is not enough, since it may be one that answers nobody. The node's own wallet may know a root
    /// from elsewhere, and then any provider may have the object.
    fn signers(&self, random: u64) -> Vec<Recipient> {
        let signers = Vec::from_iter(self.situation.signers(self.root));
        let all = self.situation.providers.iter().map(|it| it.key);
        let mut others = Vec::from_iter(all.filter(|key| !signers.contains(key)));
        // The only honest provider has a block even before it has indexed it.
        others.retain(|_| signers.is_empty() || matches!(self.name, Name::Block(_)));
        let keys = [signers, others].into_iter().flat_map(|mut keys| {
            let turn = random as usize % keys.len().max(1);
            keys.rotate_left(turn);
            keys
        });
        keys.map(Recipient::Provider).collect()
    }
}
