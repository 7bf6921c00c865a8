//! Fetches the headers of blocks that peers and statements name, and serves headers in turn.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_chain::{BlockId, Chain, Checkpoint, Header, MAX_FUTURE_S};
use rand::Rng;

use super::landmarks::{Landmarks, Progress, Search};
use super::presync::Presync;
use super::tree::{Tree, headers_after};
use crate::check::roster::Roster;
use crate::limits::{
    FAR_BEHIND_BLOCKS, HEADER_READ_EFFORT, HEADERS_BEHIND, HEADERS_TIMEOUT, HEDGE_AFTER,
    MAX_HEADERS, MAX_LOCATOR, MAX_TIP_HEADERS, PROOF_OF_WORK_EFFORT, SOURCE_HEADERS_TIMEOUT,
    WANTED_PER_PEER,
};
use crate::net::effort::Effort;
use crate::net::peers::Peers;
use crate::outbox::Outbox;
use crate::timing::Alarm;
use crate::{
    Evidence, Job, LinkedHeaders, Message, OutageReport, PeerId, ProviderId, Rules, Verifier,
};

#[derive(Default)]
pub(crate) struct PeerHeaders {
    /// The last tip that it announced.
    pub announced: Option<BlockId>,
    /// Its place among the peers that announced that tip. A relay ranks them by time. Nobody waits
    /// for a leaf, so it ranks them at random, which spreads its requests.
    pub rank: Duration,
    /// The peer may have had its tip by way of this host, which followed that tip first.
    pub is_echo: bool,
    /// Blocks that it named and that this node has no header for, newest naming last.
    wanted: Vec<BlockId>,
    request: Option<(BlockId, Duration)>,
    /// Since when it has not been asked because other peers were.
    passed_over_since: Option<Duration>,
    /// The last request was made with no room for more headers, to learn whether its branch is a rival.
    is_probed: bool,
    /// The block of a request that has timed out, and may still be answered once.
    overdue: Option<BlockId>,
    /// The end of its last full batch, where the next one starts.
    pub reached: Option<Chain>,
    /// Its branch forks below the headers in memory, and it is being asked where.
    search: Option<Search>,
    /// A `ReadHeaders` job is running for it.
    reading: bool,
}

impl PeerHeaders {
    pub fn is_busy(&self) -> bool {
        !self.wanted.is_empty() || self.request.is_some() || self.reading
    }
}

/// What the header sync reads and changes of the rest of the machine.
pub(crate) struct Context<'a> {
    pub out: &'a mut Outbox,
    pub peers: &'a mut Peers,
    pub tree: &'a mut Tree,
    pub effort: &'a mut Effort,
    pub rules: &'a Rules,
    pub verifier: &'a dyn Verifier,
    pub roster: &'a Roster,
    pub target: &'a Chain,
    /// The ledger's tip.
    pub applied: &'a Chain,
    /// On a provider, the tip of its full node.
    pub source_tip: Option<&'a Chain>,
    pub is_host: bool,
}

impl Context<'_> {
    fn may_check_headers(&mut self, from: PeerId) -> bool {
        let peer = self.peers.get(&from);
        peer.is_some_and(|peer| self.effort.allows(self.out.now, peer, PROOF_OF_WORK_EFFORT))
    }

    /// Whether this block is the latest word of a provider that is not blamed.
    fn is_vouched_for(&self, block: BlockId) -> bool {
        let credible = self.roster.iter().filter(|(_, watch)| watch.blamed.is_none());
        credible.filter_map(|(_, watch)| watch.latest.as_ref()).any(|it| it.claim.block == block)
    }
}

pub(crate) enum HeaderEvent {
    /// The tree has a new branch, or the full node has named its tip.
    Changed,
    /// More headers are on their way, so no provider owes one yet.
    Coming,
    /// A provider has failed to give the header of this block.
    Withheld(ProviderId, BlockId),
    /// A provider's headers up to this one are good, except that their times are too far ahead.
    PutOff(ProviderId, Chain),
    Reply(PeerId, Message),
    Lied(PeerId, Evidence),
    /// The peer has gone over a limit that no honest one reaches.
    Flooded(PeerId),
    /// The peer has used up its share of the processor.
    Dismissed(PeerId),
}

#[derive(Default)]
pub(crate) struct HeaderSync {
    presync: Presync,
    /// When a full batch last led beyond all known headers.
    batch_at: Duration,
    events: VecDeque<HeaderEvent>,
    alarm: Alarm,
}

impl HeaderSync {
    pub fn poll_event(&mut self) -> Option<HeaderEvent> {
        self.events.pop_front()
    }

    /// When to call [`HeaderSync::run`], if no input comes first.
    pub fn deadline(&self) -> Duration {
        self.alarm.at()
    }

    /// What has been weighed is kept by the providers' places.
    pub fn forget_providers(&mut self) {
        self.presync = Presync::default();
    }

    /// Another peer may now have to be asked for what this one owed.
    pub fn on_closed(&mut self, headers: &PeerHeaders) {
        if headers.is_busy() {
            self.alarm.ring();
        }
    }

    /// Notes that `peer` should have the header of `block`.
    pub fn want_header(&mut self, cx: &mut Context, peer: PeerId, block: BlockId) {
        let Some(peer) = cx.peers.get_mut(&peer) else { return };
        // A branch that ends under the headers in memory can still have the most work, if it is
        // harder. Finding out takes a search, which only a provider or a full node may start.
        let may_search = peer.is_source() || peer.provider().is_some();
        let is_too_old = block.height <= cx.applied.root_height() && !may_search;
        if is_too_old || cx.tree.find(block).is_some() {
            return;
        }
        let wanted = &mut peer.headers.wanted;
        wanted.retain(|other| *other != block);
        if wanted.len() == WANTED_PER_PEER {
            wanted.remove(0);
        }
        wanted.push(block);
        self.alarm.ring();
    }

    pub fn on_tip(&mut self, cx: &mut Context, id: PeerId, tip: BlockId, headers: &[Header]) {
        if headers.len() > MAX_TIP_HEADERS {
            return self.events.push_back(HeaderEvent::Flooded(id));
        }
        let Some(peer) = cx.peers.get_mut(&id) else { return };
        let is_target = cx.target.id() == tip;
        if peer.headers.announced.replace(tip) != Some(tip) || !is_target {
            peer.headers.is_echo = cx.is_host && is_target;
            peer.headers.rank = match cx.is_host {
                true => cx.out.now,
                false => Duration::from_nanos(cx.out.rng.random()),
            };
        }
        if peer.is_source() {
            self.events.push_back(HeaderEvent::Changed);
        }
        if cx.tree.find(tip).is_some() {
            return;
        }
        if let Some((first, height)) =
            headers.first().zip(tip.height.checked_sub(headers.len() as u32))
        {
            self.on_children(cx, id, BlockId { height, hash: first.prev_blockhash }, headers);
        }
        self.want_header(cx, id, tip);
    }

    /// Takes headers that no `GetHeaders` has asked for.
    pub fn on_children(
        &mut self,
        cx: &mut Context,
        id: PeerId,
        parent: BlockId,
        headers: &[Header],
    ) {
        let parent = cx.tree.find(parent).cloned();
        if let Some(parent) = parent.filter(|_| !headers.is_empty() && cx.may_check_headers(id)) {
            self.accept_headers(cx, Some(id), parent, headers);
        }
    }

    /// Takes the headers in a monitor's report.
    pub fn on_report(&mut self, cx: &mut Context, id: PeerId, report: &OutageReport) {
        if let Some(parent) = cx.tree.find(report.parent).cloned() {
            self.accept_headers(cx, Some(id), parent, &report.headers);
        }
    }

    /// Takes the headers in a provider's datagram, if they lead from a known block to the one that it signs. Bad ones
    /// leave that block unknown, so the provider is visited and must answer for them there.
    pub fn on_answer(&mut self, cx: &mut Context, tip: BlockId, linked: &LinkedHeaders) {
        let height = tip.height.checked_sub(linked.count() as u32);
        let Some(height) = height.filter(|_| cx.tree.find(tip).is_none()) else { return };
        let mut parents = cx.tree.tips().iter().filter_map(|branch| branch.ancestor(height));
        let found = parents.find_map(|parent| {
            let headers = linked.after(Some(parent.hash()))?;
            (headers.last()?.block_hash() == tip.hash).then(|| (parent.clone(), headers))
        });
        if let Some((parent, headers)) = found {
            self.accept_headers(cx, None, parent, &headers);
        }
    }

    pub fn on_headers(
        &mut self,
        cx: &mut Context,
        id: PeerId,
        parent: BlockId,
        headers: &[Header],
    ) {
        let Some(peer) = cx.peers.get_mut(&id) else { return };
        let Some((want, _)) = peer.headers.request.take() else {
            return self.on_late_headers(cx, id, parent, headers);
        };
        if headers.len() > MAX_HEADERS {
            return self.events.push_back(HeaderEvent::Flooded(id));
        }
        self.alarm.ring();
        let (before, search) = (peer.headers.reached.take(), peer.headers.search.take());
        let (is_source, is_probed) = (peer.is_source(), peer.headers.is_probed);
        let provider = peer.provider();
        let weighed = provider.and_then(|it| self.presync.end(it)).filter(|end| end.id() == parent);
        // A long branch is lighter at first, and one honest provider must be enough to prove it.
        let may_check = provider.is_some() || cx.may_check_headers(id);
        let progress = match search {
            _ if !may_check => Progress::Failed,
            Some(search) => cx.tree.landmarks.narrow(search, parent, headers),
            None if weighed.is_some() => weighed.cloned().map_or(Progress::Failed, Progress::Found),
            // The peer has no block of the locator. A signature makes that worth a search.
            None if headers.is_empty() && (is_source || cx.is_vouched_for(want)) => {
                Progress::Narrowed(Search::below(cx.target))
            }
            None => {
                let start = before.as_ref().filter(|reached| reached.id() == parent);
                let start = start.or_else(|| cx.tree.find(parent)).cloned();
                start.map_or(Progress::Failed, Progress::Found)
            }
        };
        let start = match progress {
            Progress::Narrowed(search) => {
                cx.peers.update(id, |peer| peer.headers.search = Some(search));
                return;
            }
            Progress::Found(start) => start,
            Progress::Failed => return self.give_up_header(cx, id, want),
        };
        let proven = provider.and_then(|it| self.presync.proven_height(it, cx.tree, cx.target));
        let is_kept = Some(start.height()) < proven || !is_probed && weighed.is_none();
        let most_work = cx.tree.heaviest().work();
        let reached = match is_kept {
            true => self.accept_headers(cx, Some(id), start, headers),
            false => Some(self.check_headers(cx, Some(id), start, headers))
                .filter(|end| end.height() - parent.height == headers.len() as u32),
        };
        let Some(reached) = reached else { return self.give_up_header(cx, id, want) };

        // Each batch must go further than the last. A lighter branch may not outgrow the ledger's
        // by much, or cheap headers from an old fork could fill memory.
        let has_more = headers.len() == MAX_HEADERS
            && reached.height() < want.height
            && (!is_kept || before.is_none_or(|before| reached.height() > before.height()));
        let has_room = is_source
            || Some(reached.height()) < proven
            || reached.work() > cx.applied.work()
            || reached.height() < cx.applied.height() + HEADERS_BEHIND
                && cx.tree.landmarks.is_rivalled_by(&reached);
        if is_kept && has_more && has_room {
            if reached.work() > most_work {
                self.batch_at = cx.out.now;
            }
            cx.peers.update(id, |peer| peer.headers.reached = Some(reached));
            return self.events.push_back(HeaderEvent::Coming);
        }
        if let Some(provider) = provider.filter(|_| has_more || !is_kept) {
            let batch = (&reached, headers.len());
            self.presync.advance(cx.out.now, provider, batch, (cx.target, cx.applied));
            if has_more || reached.work() > cx.target.work() && !headers.is_empty() {
                return;
            }
        }
        self.give_up_header(cx, id, want);
    }

    /// A reply after its time-out is no fault. On a slow line every long batch is late, so one that
    /// extends the target is kept. The peer's debts stand, and it is asked again only if it led.
    fn on_late_headers(
        &mut self,
        cx: &mut Context,
        id: PeerId,
        parent: BlockId,
        headers: &[Header],
    ) {
        let want = cx.peers.get_mut(&id).and_then(|peer| peer.headers.overdue.take());
        let Some(want) = want.filter(|_| headers.len() <= MAX_HEADERS) else { return };
        if parent != cx.target.id() || !cx.may_check_headers(id) {
            return;
        }
        let (start, most) = (cx.target.clone(), cx.tree.heaviest().work());
        if self.accept_headers(cx, Some(id), start, headers).is_some_and(|end| end.work() > most) {
            self.want_header(cx, id, want);
        }
    }

    pub fn on_landmarks(&mut self, cx: &mut Context, landmarks: Vec<Checkpoint>) {
        cx.tree.landmarks = Landmarks::Read(landmarks);
        self.alarm.ring();
    }

    /// Checks headers and adds them to the tree. Returns the last one, if all were good.
    fn accept_headers(
        &mut self,
        cx: &mut Context,
        from: Option<PeerId>,
        parent: Chain,
        headers: &[Header],
    ) -> Option<Chain> {
        let below = parent.height();
        let branch = self.check_headers(cx, from, parent, headers);
        let count = (branch.height() - below) as usize;
        if count == 0 {
            return None;
        }
        let (roster, applied, target) = (cx.roster, cx.applied, cx.target);
        let pins = || roster.tips().chain([applied, target, &branch]).chain(cx.source_tip);
        // A block that several branches share pins none of them.
        let pinned = |tip: &Chain| pins().any(|pin| pin == tip);
        cx.tree.insert(branch.clone(), pinned);
        self.events.push_back(HeaderEvent::Changed);
        self.alarm.ring();
        (count == headers.len()).then_some(branch)
    }

    /// Returns the branch as far as its headers are good.
    fn check_headers(
        &mut self,
        cx: &mut Context,
        from: Option<PeerId>,
        parent: Chain,
        headers: &[Header],
    ) -> Chain {
        let peer = from.and_then(|id| cx.peers.get(&id));
        // A wrong local clock must not keep the node off the real chain.
        let clock = cx.out.unix.max(cx.roster.median_clock(cx.out.now));
        // A provider's full node has judged the time already, by a clock that may be the better one.
        let latest_time = match peer.is_some_and(|peer| peer.is_source()) {
            true => u64::MAX,
            false => clock.as_secs() + u64::from(MAX_FUTURE_S),
        };
        // A header from the future is no lie. It is asked for again when it is next named.
        let timely = headers.iter().take_while(|it| u64::from(it.time) <= latest_time).count();
        let last_timely = parent.height() + timely as u32;
        // A provider's is checked all the same, since that provider may have the only right clock.
        let provider = peer.and_then(|peer| peer.provider());
        let (mut branch, mut checks, mut bad) = (parent, 0, None);
        for header in if provider.is_some() { headers } else { &headers[..timely] } {
            let id = || BlockId { height: branch.height() + 1, hash: header.block_hash() };
            let may_be_known = checks == 0 && header.prev_blockhash == branch.hash();
            let child = match may_be_known.then(|| cx.tree.find(id())).flatten() {
                Some(known) => Ok(known.clone()),
                None => {
                    checks += 1;
                    cx.verifier.extend(cx.rules, &branch, header)
                }
            };
            match child {
                Ok(child) => branch = child,
                Err(error) => {
                    bad =
                        Some(Evidence::BadHeader { parent: branch.id(), cause: error.to_string() });
                    break;
                }
            }
        }
        if let Some(provider) = provider.filter(|_| branch.height() > last_timely)
            && let Some(kept) = branch.ancestor(last_timely).cloned()
        {
            self.events
                .push_back(HeaderEvent::PutOff(provider, std::mem::replace(&mut branch, kept)));
        }
        let is_news = branch.work() > cx.tree.heaviest().work();
        if let Some(peer) = peer.filter(|_| !is_news) {
            cx.effort.charge(cx.out.now, peer, PROOF_OF_WORK_EFFORT * checks);
        }
        self.events.extend(from.zip(bad).map(|(id, evidence)| HeaderEvent::Lied(id, evidence)));
        branch
    }

    fn give_up_header(&mut self, cx: &mut Context, id: PeerId, block: BlockId) {
        let Some(peer) = cx.peers.get_mut(&id) else { return };
        peer.headers.wanted.retain(|other| *other != block);
        (peer.headers.reached, peer.headers.search) = (None, None);
        let is_owed = !peer.headers.is_probed && cx.tree.find(block).is_none();
        if let Some(provider) = peer.provider().filter(|_| is_owed) {
            self.events.push_back(HeaderEvent::Withheld(provider, block));
        }
    }

    /// Asks for wanted headers: of one peer for each block at first, and of more while it is silent.
    pub fn run(&mut self, cx: &mut Context) {
        self.alarm = Alarm::silent();
        let now = cx.out.now;
        let mut open: Vec<(BlockId, Duration)> = Vec::new();
        let (mut idle, mut timed_out) = (Vec::new(), Vec::new());
        for (&id, peer) in cx.peers.iter_mut().filter(|(_, peer)| peer.headers.is_busy()) {
            let timeout = if peer.is_source() { SOURCE_HEADERS_TIMEOUT } else { HEADERS_TIMEOUT };
            let (is_visiting, headers) = (peer.is_visiting(), &mut peer.headers);
            headers.wanted.retain(|block| cx.tree.find(*block).is_none());
            match headers.request {
                Some((block, at)) if self.alarm.reached(now, at + timeout) => {
                    (headers.request, headers.overdue) = (None, Some(block));
                    timed_out.push((id, block));
                }
                Some(request) => open.push(request),
                None if headers.wanted.is_empty() => {
                    (headers.reached, headers.search, headers.passed_over_since) =
                        (None, None, None);
                }
                None => idle.push((is_visiting, headers.reached.is_none(), id)),
            }
        }
        for (id, block) in timed_out {
            self.give_up_header(cx, id, block);
            self.alarm.ring();
        }
        self.presync.follow(now, cx.target, cx.applied);
        let is_full = self.presync.is_full();
        if is_full {
            // The ledger must catch up first. The providers owe nothing meanwhile.
            self.events.push_back(HeaderEvent::Coming);
            self.alarm.set(now + HEDGE_AFTER);
        }

        // Visitors go last, since one address can have thousands that name a block and stay silent.
        // Among the rest, a peer in the middle of a long branch goes first.
        idle.sort_unstable();
        // With a batch in hand the ledger is not waiting, and each copy of the next is 160 KB.
        let has_batch = cx.target.height() >= cx.applied.height() + MAX_HEADERS as u32;
        let patience = if has_batch { HEADERS_TIMEOUT } else { HEDGE_AFTER };
        for (.., id) in idle {
            let Some(peer) = cx.peers.get_mut(&id) else { continue };
            let Some(&want) = peer.headers.wanted.last() else { continue };
            // Only providers' branches are weighed, so the others wait until there is room.
            let provider = peer.provider();
            if provider.map_or(is_full, |it| !self.alarm.reached(now, self.presync.due(it))) {
                continue;
            }
            let asked = || open.iter().filter(|(block, _)| *block == want).map(|(_, at)| *at);
            // A nap's headers fit a packet or two, and all else waits for them, so two providers send them.
            let is_short =
                (1..=FAR_BEHIND_BLOCKS).contains(&want.height.saturating_sub(cx.target.height()));
            let spare = usize::from(is_short && peer.provider().is_some());
            if let Some(first) = asked().min().filter(|_| !peer.is_source()) {
                // Liars that take turns, and answer at once with nothing, never leave a request open for long.
                let passed_over = *peer.headers.passed_over_since.get_or_insert(now);
                let since = first.min(passed_over.max(self.batch_at));
                let next_hedge = since + patience * ((asked().count() - spare) as u32).div_ceil(3);
                if !self.alarm.reached(now, next_hedge) {
                    continue;
                }
            }
            let mut locator = match &peer.headers.search {
                None => cx.tree.locator(cx.target),
                Some(_) if !cx.tree.landmarks.are_ready(cx.out) => continue,
                Some(search) => cx.tree.landmarks.locator(search),
            };
            let weighed = provider
                .filter(|&it| self.presync.proven_height(it, cx.tree, cx.target).is_none())
                .and_then(|it| self.presync.end(it));
            locator.splice(..0, peer.headers.reached.as_ref().or(weighed).map(Chain::id));
            (peer.headers.request, peer.headers.is_probed) = (Some((want, now)), is_full);
            peer.headers.passed_over_since = None;
            open.push((want, now));
            self.alarm.set(now + HEADERS_TIMEOUT);
            cx.out.send(id, Message::GetHeaders { want, locator });
        }
    }

    pub fn on_get_headers(
        &mut self,
        cx: &mut Context,
        id: PeerId,
        want: BlockId,
        locator: Vec<BlockId>,
    ) {
        let Some(peer) = cx.peers.get_mut(&id) else { return };
        if locator.len() > MAX_LOCATOR {
            return self.events.push_back(HeaderEvent::Flooded(id));
        }
        let branch = cx.tree.find_to_serve(want);
        let in_memory = branch.and_then(|branch| headers_after(branch, &locator));
        let length = in_memory.as_ref().map_or(MAX_HEADERS, |(_, found)| found.len());
        let cost = HEADER_READ_EFFORT * length as u32 / MAX_HEADERS as u32;
        if length > MAX_TIP_HEADERS && !cx.effort.take(cx.out.now, peer, cost) {
            // An empty answer would tell the peer that this node cannot prove its own block.
            return self.events.push_back(HeaderEvent::Dismissed(id));
        }
        if in_memory.is_some() || peer.headers.reading {
            self.send_headers(cx, id, in_memory);
        } else {
            peer.headers.reading = true;
            cx.out.job(Job::ReadHeaders { to: id, locator, limit: MAX_HEADERS });
        }
    }

    pub fn on_headers_read(
        &mut self,
        cx: &mut Context,
        id: PeerId,
        found: Option<(BlockId, Vec<Header>)>,
    ) {
        let Some(peer) = cx.peers.get_mut(&id) else { return };
        peer.headers.reading = false;
        self.send_headers(cx, id, found);
    }

    fn send_headers(
        &mut self,
        cx: &mut Context,
        id: PeerId,
        found: Option<(BlockId, Vec<Header>)>,
    ) {
        let (parent, headers) = found.unwrap_or((cx.applied.id(), Vec::new()));
        self.events.push_back(HeaderEvent::Reply(id, Message::Headers { parent, headers }));
    }
}
