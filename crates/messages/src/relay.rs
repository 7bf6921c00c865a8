//! Fetches the filters of the newest blocks from the swarm, for the node's own wallet and, on a
//! relay, for other nodes' wallets.
//!
//! A node asks the peer that brought it the block's header, which has just asked its own. So a filter
//! follows the header from the providers to everyone, at one message for each node. A provider's
//! statement names the filter by a hash, so a peer can only withhold it. If the ledger has the block
//! before the filter has come, the node asks its next peers, and at last the providers that signed it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_chain::BlockId;

use crate::addendum::Addenda;
use crate::filter_cache::FilterCache;
use crate::limits::{
    MAX_QUERY_BLOCKS, RELAY_PATIENCE, RELAY_TRIES, RELAYED_BLOCKS, RELAYED_CALL_TIME,
    SIGNER_PATIENCE, SURGE_BLOCKS,
};
use crate::query::{Answer, Query, Recipient, Request};
use crate::relayed_steps::RelayedSteps;
use crate::{Annex, Digest, Excerpt, ProviderKey};

/// What the driver knows of the node, at one instant.
pub struct Situation {
    pub now: Duration,
    /// The height of the best header.
    pub target: u32,
    /// The height up to which the node shows that header's branch.
    pub shown: u32,
    /// The best header's block, and the one that the node shows.
    pub tips: [BlockId; 2],
    /// The best header's ancestors at the heights that [`waypoints`] gives.
    pub waypoints: Vec<BlockId>,
    pub network: [u8; 32],
    pub roster: Vec<ProviderKey>,
    /// The providers' newest annexes.
    pub annexes: Vec<(ProviderKey, Annex)>,
    /// The peers to ask, best first.
    pub sources: Vec<Recipient>,
}

/// The heights whose digests together cover the blocks of a surge. All nodes choose the same, so relays
/// can share those too.
pub fn waypoints(tip: u32) -> impl Iterator<Item = u32> {
    let step = MAX_QUERY_BLOCKS as u32;
    (tip.saturating_sub(SURGE_BLOCKS).next_multiple_of(step)..tip).step_by(MAX_QUERY_BLOCKS)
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

/// A driver calls [`Relaying::poll`] after each call and each answer, whenever the ledger or a
/// provider's annex changes, and at the [deadline](Relaying::deadline).
#[derive(Default)]
pub struct Relaying {
    /// By annex and depth. One that is over is kept too, which bounds the work that callers can cause.
    fetches: BTreeMap<(Annex, u8), Fetch>,
    digests: BTreeMap<Annex, Digest>,
    filters: FilterCache,
    /// The providers that have sent an oversized filter. Their annexes no longer start a fetch.
    liars: BTreeSet<ProviderKey>,
    addenda: Addenda,
    steps: RelayedSteps,
    replies: Vec<Action>,
    last_request: u64,
}

#[derive(Default)]
struct Fetch {
    /// Each call, and when it is refused so that the caller's place is free for another.
    callers: Vec<(u64, Duration)>,
    /// The providers that have signed the annex. Nothing is asked until there is one, so callers can't
    /// make up work.
    signers: Vec<ProviderKey>,
    /// Whom it has asked, each with the request while that is open.
    asked: Vec<(Recipient, Option<u64>)>,
    /// When the next is asked although a request is open. That waits until the ledger has the block,
    /// since a swarm that is slow with the block is as slow with its filter.
    next_try: Option<Duration>,
    /// How long the last that was asked has.
    patience: Duration,
    /// Nobody more is asked.
    is_spent: bool,
}

impl Relaying {
    /// Takes a question. The driver numbers the calls, and each gets one reply.
    pub fn asked(&mut self, call: u64, query: Query, now: Duration) {
        let key = match query {
            Query::Excerpt { annex, depth } if usize::from(depth) < MAX_QUERY_BLOCKS => {
                (annex, depth)
            }
            Query::Addendum { provider, block } => {
                return self.addenda.asked(call, provider, block, now);
            }
            Query::Step { provider, step, relay } => {
                return self.steps.asked(call, (provider, step, relay));
            }
            _ => return self.replies.push(Action::Reply { call, answer: None }),
        };
        match self.held(key) {
            None => {
                self.fetches.entry(key).or_default().callers.push((call, now + RELAYED_CALL_TIME))
            }
            answer => self.replies.push(Action::Reply { call, answer }),
        }
    }

    /// Takes the answer to a request, or None if the call has failed. Every request needs one.
    pub fn answer(&mut self, id: u64, answer: Option<Answer>) {
        self.addenda.answer(id, answer.as_ref());
        self.steps.answer(id, answer.as_ref(), &mut self.replies);
        let ended = self.fetches.iter_mut().find_map(|(key, fetch)| {
            let (from, request) = fetch.asked.iter_mut().find(|(_, it)| *it == Some(id))?;
            *request = None;
            Some((*key, *from, fetch))
        });
        let (Some(((annex, depth), from, fetch)), Some(Answer::Excerpt(excerpt))) = (ended, answer)
        else {
            return;
        };
        if let Recipient::Provider(provider) = from
            && excerpt.is_oversized()
        {
            self.liars.insert(provider);
        }
        let Some(hash) = excerpt.check(annex, depth) else { return };
        let answer = || Some(Answer::Excerpt(excerpt.clone()));
        let callers = std::mem::take(&mut fetch.callers).into_iter();
        self.replies.extend(callers.map(|(call, _)| Action::Reply { call, answer: answer() }));
        self.filters.keep(fetch.signers.first().copied().unwrap_or_default(), hash, excerpt.filter);
        (fetch.asked, fetch.signers, fetch.is_spent) = (Vec::new(), Vec::new(), true);
        self.digests.insert(annex, excerpt.digest);
    }

    /// Whether some call has yet to be answered. If none has, a poll gives nothing.
    pub fn is_busy(&self) -> bool {
        self.deadline().is_some()
    }

    pub fn deadline(&self) -> Option<Duration> {
        let deadlines = self.fetches.values().filter_map(|fetch| {
            let (_, refusal) = *fetch.callers.first()?;
            Some(fetch.next_try.map_or(refusal, |at| at.min(refusal)))
        });
        deadlines
            .chain(self.addenda.deadline())
            .chain(self.steps.is_due().then_some(Duration::ZERO))
            .chain(self.replies.first().map(|_| Duration::ZERO))
            .min()
    }

    pub fn poll(&mut self, situation: &Situation) -> Vec<Action> {
        let mut actions = std::mem::take(&mut self.replies);
        // The filters that a peer is asked for together share its line.
        let open = self.fetches.iter().filter(|(_, fetch)| !fetch.callers.is_empty());
        let depths = BTreeSet::from_iter(open.map(|((_, depth), _)| *depth)).len() as u32;
        self.fetches.retain(|&(annex, depth), fetch| {
            let is_new = annex.block.height.saturating_add(RELAYED_BLOCKS) > situation.target
                || situation.waypoints.contains(&annex.block);
            let signers = situation.signers_of(annex, self.last_request);
            let mut is_of_liar = false;
            for signer in signers.chain(self.addenda.signers_of(annex)) {
                if self.liars.contains(&signer) {
                    is_of_liar = true;
                } else if !fetch.is_spent && !fetch.signers.contains(&signer) {
                    fetch.signers.push(signer);
                }
            }
            if let Some(to) = is_new.then(|| fetch.next_recipient(situation)).flatten() {
                self.last_request += 1;
                fetch.asked.push((to, Some(self.last_request)));
                let query = Query::Excerpt { annex, depth };
                actions.push(Action::Ask(Request { id: self.last_request, to, query }));
            }
            let may_hedge = annex.block.height <= situation.shown && fetch.is_asking();
            let next_try = fetch.next_try.filter(|at| *at > situation.now);
            fetch.next_try = (may_hedge && !fetch.is_spent)
                .then(|| next_try.unwrap_or(situation.now + fetch.patience * depths.max(1)));
            let is_over = !is_new
                || fetch.is_spent && !fetch.is_asking()
                || is_of_liar && fetch.signers.is_empty();
            let ended =
                fetch.callers.extract_if(.., |(_, until)| is_over || *until <= situation.now);
            actions.extend(ended.map(|(call, _)| Action::Reply { call, answer: None }));
            is_new && (fetch.is_spent || !fetch.signers.is_empty() || !fetch.callers.is_empty())
        });
        self.digests.retain(|annex, _| self.fetches.keys().any(|(other, _)| other == annex));
        self.addenda.poll(situation, &mut self.last_request, &mut actions);
        self.steps.poll(situation, &mut self.last_request, &mut actions);
        actions
    }

    fn held(&self, (annex, depth): (Annex, u8)) -> Option<Answer> {
        let digest = self.digests.get(&annex)?;
        let filter = self.filters.get(digest.0.get(usize::from(depth))?)?.clone();
        Some(Answer::Excerpt(Excerpt { digest: digest.clone(), filter }))
    }
}

impl Situation {
    /// The providers that have signed this annex. `turn` picks the first, which spreads the load.
    fn signers_of(&self, annex: Annex, turn: u64) -> impl Iterator<Item = ProviderKey> {
        let signers = self.annexes.iter().filter(move |(_, signed)| *signed == annex);
        let count = signers.clone().count();
        signers.cycle().skip(turn as usize % count.max(1)).take(count).map(|(key, _)| *key)
    }
}

impl Fetch {
    fn is_asking(&self) -> bool {
        self.asked.iter().any(|(_, request)| request.is_some())
    }

    /// Whom to ask now, if all that were asked have failed or the last has had its time.
    fn next_recipient(&mut self, situation: &Situation) -> Option<Recipient> {
        let is_due = self.next_try.is_some_and(|at| situation.now >= at) || !self.is_asking();
        self.signers.first().filter(|_| is_due && !self.is_spent && !self.callers.is_empty())?;
        // A provider that refuses has other filters, and then so have the relays round it.
        let is_disowned = self.asked.iter().any(|it| matches!(it, (Recipient::Provider(_), None)));
        let is_unasked = |source: &Recipient| self.asked.iter().all(|(other, _)| other != source);
        let source = situation.sources.iter().copied().find(is_unasked);
        let source = source.filter(|_| !is_disowned && self.asked.len() < RELAY_TRIES as usize);
        // One signer is not enough, since it may be one that answers no wallet.
        let mut signers = self.signers.iter().copied().map(Recipient::Provider).filter(is_unasked);
        self.patience = if source.is_some() { RELAY_PATIENCE } else { SIGNER_PATIENCE };
        let next = source.or_else(|| signers.next());
        self.is_spent = next.is_none() && !self.is_asking();
        next
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::BlockHash;
    use bitcoin::hashes::Hash;
    use ed25519_dalek::SigningKey;

    use super::*;
    use crate::{Addendum, filter};

    const TIP: u32 = 9;
    const SIGNER: ProviderKey = [1; 32];
    const FILTER: &[u8] = b"of the block below the tip";

    const NETWORK: [u8; 32] = [2; 32];

    fn late() -> SigningKey {
        SigningKey::from_bytes(&[3; 32])
    }

    fn excerpt(filter: &'static [u8]) -> Excerpt {
        Excerpt { digest: Digest(vec![[0; 16], filter::hash(FILTER)]), filter: filter.into() }
    }

    fn annex(height: u32) -> Annex {
        let block = BlockId { height, hash: BlockHash::hash(&height.to_le_bytes()) };
        Annex { block, digest: excerpt(FILTER).digest.hash() }
    }

    /// A node, and all that it has asked and replied.
    #[derive(Default)]
    struct Node {
        relaying: Relaying,
        now: Duration,
        lacks_tip: bool,
        waypoints: Vec<BlockId>,
        signed: Vec<(ProviderKey, Annex)>,
        sources: Vec<Recipient>,
        requests: Vec<Request>,
        replies: Vec<Option<Answer>>,
    }

    impl Node {
        /// Three wallets have asked it for the same filter.
        fn asked(sources: impl IntoIterator<Item = Recipient>) -> Self {
            let (signed, sources) = (vec![(SIGNER, annex(TIP))], sources.into_iter().collect());
            let mut node = Self { signed, sources, ..Self::default() };
            (0..3).for_each(|_| node.ask(annex(TIP), 1));
            node
        }

        fn ask(&mut self, annex: Annex, depth: u8) {
            self.relaying.asked(0, Query::Excerpt { annex, depth }, self.now);
            self.poll();
        }

        fn ask_addendum(&mut self, height: u32) {
            let (provider, block) = (late().verifying_key().to_bytes(), annex(height).block);
            self.relaying.asked(0, Query::Addendum { provider, block }, self.now);
            self.poll();
        }

        fn give_addendum(&mut self, addendum: Option<Addendum>) {
            self.relaying
                .answer(self.requests.last().unwrap().id, Some(Answer::Addendum(addendum)));
            self.poll();
        }

        fn poll(&mut self) {
            let (now, annexes, sources) = (self.now, self.signed.clone(), self.sources.clone());
            let shown = TIP - u32::from(self.lacks_tip);
            let (tips, roster) = ([annex(TIP).block; 2], vec![late().verifying_key().to_bytes()]);
            let situation = Situation {
                now,
                target: TIP,
                shown,
                tips,
                waypoints: self.waypoints.clone(),
                network: NETWORK,
                roster,
                annexes,
                sources,
            };
            for action in self.relaying.poll(&situation) {
                match action {
                    Action::Ask(request) => self.requests.push(request),
                    Action::Reply { answer, .. } => self.replies.push(answer),
                }
            }
        }

        fn wait(&mut self) {
            self.now = self.relaying.deadline().unwrap();
            self.poll();
        }

        fn hear(&mut self, request: usize, filter: Option<&'static [u8]>) {
            self.relaying
                .answer(self.requests[request].id, filter.map(excerpt).map(Answer::Excerpt));
            self.poll();
        }

        fn recipients(&self) -> Vec<Recipient> {
            self.requests.iter().map(|request| request.to).collect()
        }
    }

    fn served(count: usize) -> Vec<Option<Answer>> {
        vec![Some(Answer::Excerpt(excerpt(FILTER))); count]
    }

    #[test]
    fn a_padded_filter_is_not_passed_on_and_its_signer_is_not_asked_again() {
        static PADDED: [u8; 100_000] = [0; _];
        let padded = Excerpt { digest: Digest(vec![filter::hash(&PADDED); 2]), ..excerpt(&PADDED) };
        let annex = Annex { digest: padded.digest.hash(), ..annex(TIP) };
        let mut node = Node { signed: vec![(SIGNER, annex)], ..Node::default() };
        node.ask(annex, 0);
        node.relaying.answer(node.requests[0].id, Some(Answer::Excerpt(padded)));
        node.ask(annex, 1);
        assert!(node.requests.len() == 1 && node.replies == [None, None]);
    }

    #[test]
    fn a_step_goes_to_a_relay_which_asks_the_provider_once_for_all_its_callers() {
        use crate::commitment::{Reply, Step};
        let (provider, sources) = (late().verifying_key().to_bytes(), [5, 6].map(Recipient::Relay));
        let mut node = Node { sources: sources.into(), ..Node::default() };
        let mut ask = |provider, last, relay| {
            let query = Query::Step { provider, step: Step::Parts { last }, relay };
            node.relaying.asked(0, query, node.now);
            node.poll();
        };
        ask(provider, 0, Some(3));
        ask(SIGNER, 0, None);
        [0, 0, 1, 2, 3, 4].into_iter().for_each(|last| ask(provider, last, None));
        assert_eq!(node.recipients()[0], Recipient::Relay(6));
        assert_eq!(node.recipients()[1..], [Recipient::Provider(provider); 4]);
        let answer = Some(Answer::Step(Reply::Parts(Vec::new())));
        node.relaying.answer(node.requests[1].id, answer.clone());
        node.poll();
        assert_eq!(node.replies, [None, None, answer.clone(), answer]);
    }

    #[test]
    fn a_signer_that_stays_silent_gives_way_to_the_next() {
        let mut node =
            Node { signed: vec![(SIGNER, annex(TIP)), ([2; 32], annex(TIP))], ..Node::default() };
        node.ask(annex(TIP), 1);
        assert_eq!((node.requests.len(), node.relaying.deadline()), (1, Some(SIGNER_PATIENCE)));
        node.now = SIGNER_PATIENCE;
        node.poll();
        assert_eq!(
            Vec::from_iter(node.requests.iter().map(|it| it.to)),
            [SIGNER, [2; 32]].map(Recipient::Provider)
        );
    }

    #[test]
    fn an_addendum_counts_only_with_its_providers_signature_for_that_block_and_network() {
        let mut node = Node { sources: (0..5).map(Recipient::Relay).collect(), ..Node::default() };
        (0..2).for_each(|_| node.ask_addendum(TIP));
        node.give_addendum(Some(Addendum::sign(
            &NETWORK,
            annex(TIP),
            &SigningKey::from_bytes(&[4; 32]),
        )));
        node.give_addendum(Some(Addendum::sign(&NETWORK, annex(TIP - 1), &late())));
        node.give_addendum(Some(Addendum::sign(&[0; 32], annex(TIP), &late())));
        assert!(node.replies.is_empty() && matches!(node.requests[3].to, Recipient::Provider(_)));
        let addendum = Some(Addendum::sign(&NETWORK, annex(TIP), &late()));
        node.give_addendum(addendum);
        node.ask_addendum(TIP);
        assert_eq!(
            (node.requests.len(), node.replies),
            (4, vec![Some(Answer::Addendum(addendum)); 3])
        );
    }

    #[test]
    fn a_filter_that_only_an_addendum_names_is_fetched_from_the_swarm() {
        let mut node = Node { sources: vec![Recipient::Relay(0)], ..Node::default() };
        node.ask_addendum(TIP);
        node.give_addendum(Some(Addendum::sign(&NETWORK, annex(TIP), &late())));
        node.ask(annex(TIP), 1);
        node.hear(1, Some(FILTER));
        assert_eq!(node.replies[1..], served(1));
    }

    #[test]
    fn an_older_blocks_addendum_and_filters_are_fetched_only_if_it_is_a_waypoint() {
        let old = annex(TIP - RELAYED_BLOCKS);
        let mut node = Node { sources: vec![Recipient::Relay(0)], ..Node::default() };
        node.ask_addendum(old.block.height);
        assert!(node.requests.is_empty());
        node.waypoints.push(old.block);
        node.ask_addendum(old.block.height);
        node.give_addendum(Some(Addendum::sign(&NETWORK, old, &late())));
        node.ask(old, 1);
        node.hear(1, Some(FILTER));
        assert_eq!(node.replies[2..], served(1));
        assert_eq!(Vec::from_iter(waypoints(100)), [32, 48, 64, 80, 96]);
    }

    #[test]
    fn a_missing_addendum_sends_nobody_to_the_provider_and_a_strange_block_is_not_asked_about() {
        let mut node = Node { sources: (0..5).map(Recipient::Relay).collect(), ..Node::default() };
        node.ask_addendum(TIP + 1);
        for _ in 0..5 {
            node.ask_addendum(TIP);
            node.give_addendum(None);
            node.ask_addendum(TIP);
            node.now += Duration::from_secs(1);
        }
        assert_eq!(
            Vec::from_iter(node.requests.iter().map(|it| it.to)),
            [0, 1, 2, 0, 1].map(Recipient::Relay)
        );
        assert_eq!(node.replies, vec![Some(Answer::Addendum(None)); 11]);
    }

    #[test]
    fn callers_share_one_fetch_from_the_first_source_and_later_ones_need_none() {
        let mut node = Node::asked([5, 6].map(Recipient::Relay));
        node.hear(0, Some(FILTER));
        node.ask(annex(TIP), 1);
        assert_eq!((node.recipients(), &node.replies), (vec![Recipient::Relay(5)], &served(4)));
        assert_eq!(node.relaying.deadline(), None);
    }

    #[test]
    fn a_source_that_forges_refuses_or_is_silent_gives_way_to_the_next_and_then_to_the_signer() {
        let mut node = Node::asked([5, 6, 7, 8].map(Recipient::Relay));
        node.hear(0, Some(b"forged"));
        node.hear(1, None);
        assert_eq!(node.requests.len(), 3);
        node.wait();
        assert_eq!(
            (node.now, &node.recipients()[3..]),
            (RELAY_PATIENCE, &[Recipient::Provider(SIGNER)][..])
        );
        // A slow answer is as good as a prompt one.
        node.hear(2, Some(FILTER));
        assert_eq!(node.replies, served(3));
    }

    #[test]
    fn a_silent_source_keeps_its_turn_while_the_block_itself_is_on_its_way() {
        let mut node = Node::asked([5, 6].map(Recipient::Relay));
        node.lacks_tip = true;
        node.poll();
        node.now += 10 * RELAY_PATIENCE;
        node.poll();
        assert_eq!((node.requests.len(), node.replies.len()), (1, 0));
        node.lacks_tip = false;
        node.poll();
        node.wait();
        assert_eq!((node.now, node.requests.len()), (11 * RELAY_PATIENCE, 2));
    }

    #[test]
    fn a_provider_with_other_filters_sends_its_members_straight_to_the_signer() {
        let other = Recipient::Provider([2; 32]);
        let mut node = Node::asked([other, Recipient::Relay(5)]);
        node.hear(0, None);
        assert_eq!(node.recipients(), [other, Recipient::Provider(SIGNER)]);
    }

    #[test]
    fn a_fetch_that_has_failed_is_not_repeated() {
        let mut node = Node::asked([]);
        node.hear(0, None);
        node.ask(annex(TIP), 1);
        assert_eq!((node.requests.len(), node.replies), (1, vec![None; 4]));
    }

    #[test]
    fn a_caller_that_has_the_statement_first_is_served_once_it_comes() {
        let mut node = Node::default();
        node.ask(annex(TIP), 1);
        node.signed.push((SIGNER, annex(TIP)));
        node.poll();
        node.hear(0, Some(FILTER));
        assert_eq!(node.replies, served(1));
    }

    #[test]
    fn old_unsigned_and_too_deep_filters_cause_no_fetch_and_leave_nothing_behind() {
        let old = annex(TIP - RELAYED_BLOCKS);
        let mut node =
            Node { signed: vec![(SIGNER, old), ([2; 32], annex(TIP))], ..Node::default() };
        node.ask(old, 0);
        node.ask(annex(TIP), MAX_QUERY_BLOCKS as u8);
        node.ask(annex(u32::MAX), 0);
        assert_eq!(node.replies, [None, None]);
        node.wait();
        assert_eq!((node.now, node.requests.len(), node.replies.len()), (RELAYED_CALL_TIME, 0, 3));
        assert!(node.relaying.fetches.is_empty());
    }
}
