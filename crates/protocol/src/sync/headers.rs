//! Fetches the headers of blocks that peers and statements name, and serves headers in turn.

use std::time::Duration;

use kestrel_chain::{BlockId, Chain, Checkpoint, Header, MAX_FUTURE_S};
use rand::Rng;

use super::landmarks::{Landmarks, Progress, Search};
use super::tree::blocks_after;
use crate::limits::{
    HEADER_READ_EFFORT, HEADERS_AHEAD, HEADERS_BEHIND, HEADERS_TIMEOUT, HEDGE_AFTER, MAX_HEADERS,
    MAX_LOCATOR, MAX_TIP_HEADERS, PROOF_OF_WORK_EFFORT, WANTED_PER_PEER,
};
use crate::{Evidence, Job, Machine, Message, PeerId};

#[derive(Default)]
pub(crate) struct PeerHeaders {
    /// The last tip that it announced.
    pub announced: Option<BlockId>,
    /// Its place among the peers that announced that tip. A relay ranks them by time. Nobody waits
    /// for a leaf, so it ranks them at random, which spreads its requests.
    pub rank: Duration,
    /// Blocks that it named and that this node has no header for, newest naming last.
    wanted: Vec<BlockId>,
    request: Option<(BlockId, Duration)>,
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

impl Machine {
    /// Notes that `peer` should have the header of `block`.
    pub(crate) fn want_header(&mut self, peer: PeerId, block: BlockId) {
        let Some(peer) = self.peers.get_mut(&peer) else { return };
        // A branch that ends under the headers in memory is some 2,000 blocks too short to lead.
        // Only a provider's own full node is followed there.
        let is_too_old = block.height <= self.replay.tip.root_height() && !peer.is_source();
        if is_too_old || self.tree.find(block).is_some() {
            return;
        }
        let wanted = &mut peer.headers.wanted;
        wanted.retain(|other| *other != block);
        if wanted.len() == WANTED_PER_PEER {
            wanted.remove(0);
        }
        wanted.push(block);
        self.alarms.headers.ring();
    }

    pub(crate) fn on_tip(&mut self, id: PeerId, tip: BlockId, headers: &[Header]) {
        if headers.len() > MAX_TIP_HEADERS {
            return self.expel(id);
        }
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if peer.headers.announced.replace(tip) != Some(tip) {
            peer.headers.rank = match self.host {
                Some(_) => self.out.now,
                None => Duration::from_nanos(self.out.rng.random()),
            };
        }
        if peer.is_source() {
            self.alarms.review.ring();
        }
        if self.tree.find(tip).is_some() {
            return;
        }
        let parent = headers.first().and_then(|first| {
            let height = tip.height.checked_sub(headers.len() as u32)?;
            self.tree.find(BlockId { height, hash: first.prev_blockhash }).cloned()
        });
        if let Some(parent) = parent.filter(|_| self.may_check_headers(id)) {
            self.accept_headers(id, parent, headers);
        }
        self.want_header(id, tip);
    }

    pub(crate) fn on_headers(&mut self, id: PeerId, parent: BlockId, headers: &[Header]) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        // A reply after its time-out is no fault, and no use.
        let Some((want, _)) = peer.headers.request.take() else { return };
        if headers.len() > MAX_HEADERS {
            return self.expel(id);
        }
        self.alarms.headers.ring();
        let (before, search) = (peer.headers.reached.take(), peer.headers.search.take());
        let is_source = peer.is_source();
        // A long branch is lighter at first, and one honest provider must be enough to prove it.
        let may_check = peer.provider().is_some() || self.may_check_headers(id);
        let progress = match search {
            _ if !may_check => Progress::Failed,
            Some(search) => self.tree.landmarks.narrow(search, parent, headers),
            // The peer has no block of the locator. A signature makes that worth a search.
            None if headers.is_empty() && (is_source || self.is_vouched_for(want)) => {
                Progress::Narrowed(Search::below(&self.target))
            }
            None => {
                let start = before.as_ref().filter(|reached| reached.id() == parent);
                let start = start.or_else(|| self.tree.find(parent)).cloned();
                start.map_or(Progress::Failed, Progress::Found)
            }
        };
        let start = match progress {
            Progress::Narrowed(search) => {
                self.peers.update(id, |peer| peer.headers.search = Some(search));
                return;
            }
            Progress::Found(start) => Some(start),
            Progress::Failed => None,
        };
        let reached = start.and_then(|start| self.accept_headers(id, start, headers));

        // Each batch must go further than the last. A lighter branch may not outgrow the ledger's
        // by much, or cheap headers from an old fork could fill memory.
        let applied = &self.replay.tip;
        let goes_on = reached.filter(|reached| {
            headers.len() == MAX_HEADERS
                && reached.height() < want.height
                && before.is_none_or(|before| reached.height() > before.height())
                && (is_source
                    || reached.work() > applied.work()
                    || reached.height() < applied.height() + HEADERS_BEHIND
                        && self.tree.landmarks.is_rivalled_by(reached))
        });
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if goes_on.is_some() {
            peer.headers.reached = goes_on;
            self.check.on_headers_coming(self.out.now);
        } else {
            self.give_up_header(id, want);
        }
    }

    fn may_check_headers(&mut self, from: PeerId) -> bool {
        let peer = self.peers.get(&from);
        peer.is_some_and(|peer| self.effort.allows(self.out.now, peer, PROOF_OF_WORK_EFFORT))
    }

    /// Whether this block is the latest word of a provider that is not blamed.
    fn is_vouched_for(&self, block: BlockId) -> bool {
        let credible = self.check.roster.iter().filter(|(_, watch)| watch.blamed.is_none());
        credible.filter_map(|(_, watch)| watch.latest.as_ref()).any(|it| it.claim.block == block)
    }

    pub(crate) fn on_landmarks(&mut self, landmarks: Vec<Checkpoint>) {
        self.tree.landmarks = Landmarks::Read(landmarks);
        self.alarms.headers.ring();
    }

    /// Checks headers and adds them to the tree. Returns the last one, if all were good.
    fn accept_headers(&mut self, from: PeerId, parent: Chain, headers: &[Header]) -> Option<Chain> {
        // A wrong local clock must not keep the node off the real chain.
        let clock = self.out.unix.max(self.check.roster.median_clock(self.out.now));
        // A provider's full node has judged the time already, by a clock that may be the better one.
        let latest_time = match self.peers.get(&from).is_some_and(|peer| peer.is_source()) {
            true => u64::MAX,
            false => clock.as_secs() + u64::from(MAX_FUTURE_S),
        };
        let (mut branch, mut count, mut checks, mut bad) = (parent, 0, 0, None);
        // A header from the future is no lie. It is asked for again when it is next named.
        for header in headers.iter().take_while(|header| u64::from(header.time) <= latest_time) {
            let id = || BlockId { height: branch.height() + 1, hash: header.block_hash() };
            let may_be_known = checks == 0 && header.prev_blockhash == branch.hash();
            let child = match may_be_known.then(|| self.tree.find(id())).flatten() {
                Some(known) => Ok(known.clone()),
                None => {
                    checks += 1;
                    self.verifier.extend(&self.rules, &branch, header)
                }
            };
            match child {
                Ok(child) => (branch, count) = (child, count + 1),
                Err(error) => {
                    bad =
                        Some(Evidence::BadHeader { parent: branch.id(), cause: error.to_string() });
                    break;
                }
            }
        }
        let is_news = branch.work() > self.tree.heaviest().work();
        if let Some(peer) = self.peers.get(&from).filter(|_| !is_news) {
            self.effort.charge(self.out.now, peer, PROOF_OF_WORK_EFFORT * checks);
        }
        bad.into_iter().for_each(|evidence| self.convict(from, evidence));
        if count == 0 {
            return None;
        }
        let (roster, applied, target) = (&self.check.roster, &self.replay.tip, &self.target);
        let own = self.signer.as_ref().and_then(|signer| signer.source_tip.as_ref());
        let pins = || roster.tips().chain([applied, target, &branch]).chain(own);
        // A block that several branches share pins none of them.
        let pinned = |tip: &Chain| pins().any(|pin| pin == tip);
        self.tree.insert(branch.clone(), pinned);
        self.alarms.review.ring();
        self.alarms.headers.ring();
        (count == headers.len()).then_some(branch)
    }

    fn give_up_header(&mut self, id: PeerId, block: BlockId) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        peer.headers.wanted.retain(|other| *other != block);
        (peer.headers.reached, peer.headers.search) = (None, None);
        if let Some(provider) = peer.provider().filter(|_| self.tree.find(block).is_none()) {
            self.check.on_header_withheld(provider, block);
        }
    }

    /// Asks for wanted headers: of one peer for each block at first, and of more while it is silent.
    pub(crate) fn request_headers(&mut self) {
        let now = self.out.now;
        let mut open: Vec<(BlockId, Duration)> = Vec::new();
        let (mut idle, mut timed_out) = (Vec::new(), Vec::new());
        for (&id, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.headers.is_busy()) {
            let (is_visiting, headers) = (peer.is_visiting(), &mut peer.headers);
            headers.wanted.retain(|block| self.tree.find(*block).is_none());
            match headers.request {
                Some((block, at)) if self.alarms.headers.reached(now, at + HEADERS_TIMEOUT) => {
                    headers.request = None;
                    timed_out.push((id, block));
                }
                Some(request) => open.push(request),
                None if headers.wanted.is_empty() => {
                    (headers.reached, headers.search) = (None, None);
                }
                None => idle.push((is_visiting, headers.reached.is_none(), id)),
            }
        }
        for (id, block) in timed_out {
            self.give_up_header(id, block);
            self.alarms.headers.ring();
        }
        if self.target.height() >= self.replay.tip.height() + HEADERS_AHEAD {
            // The ledger must catch up first. The providers owe nothing meanwhile.
            self.check.on_headers_coming(now);
            return self.alarms.headers.set(now + HEDGE_AFTER);
        }

        // Visitors go last, since one address can have thousands that name a block and stay silent.
        // Among the rest, a peer in the middle of a long branch goes first.
        idle.sort_unstable();
        for (.., id) in idle {
            let Some(peer) = self.peers.get_mut(&id) else { continue };
            let Some(&want) = peer.headers.wanted.last() else { continue };
            let asked = || open.iter().filter(|(block, _)| *block == want).map(|(_, at)| *at);
            if let Some(first) = asked().min().filter(|_| !peer.is_source()) {
                let next_hedge = first + HEDGE_AFTER * (asked().count() as u32).div_ceil(3);
                if !self.alarms.headers.reached(now, next_hedge) {
                    continue;
                }
            }
            let mut locator = match &peer.headers.search {
                None => self.tree.locator(&self.target),
                Some(_) if !self.tree.landmarks.are_ready(&mut self.out) => continue,
                Some(search) => self.tree.landmarks.locator(search),
            };
            locator.splice(..0, peer.headers.reached.as_ref().map(Chain::id));
            peer.headers.request = Some((want, now));
            open.push((want, now));
            self.alarms.headers.set(now + HEADERS_TIMEOUT);
            self.out.send(id, Message::GetHeaders { want, locator });
        }
    }

    pub(crate) fn on_get_headers(&mut self, id: PeerId, want: BlockId, locator: Vec<BlockId>) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if locator.len() > MAX_LOCATOR {
            return self.expel(id);
        }
        let branch = self.tree.find_to_serve(want);
        let in_memory: Option<(BlockId, Vec<Header>)> = branch.and_then(|branch| {
            let parent = locator.iter().find(|block| branch.contains(**block))?;
            let blocks = blocks_after(branch, parent.height, MAX_HEADERS);
            Some((*parent, blocks.into_iter().map(|block| *block.header()).collect()))
        });
        let length = in_memory.as_ref().map_or(MAX_HEADERS, |(_, found)| found.len());
        let cost = HEADER_READ_EFFORT * length as u32 / MAX_HEADERS as u32;
        if length > MAX_TIP_HEADERS && !self.effort.take(self.out.now, peer, cost) {
            // An empty answer would tell the peer that this node cannot prove its own block.
            return self.close(id);
        }
        if in_memory.is_some() || peer.headers.reading {
            self.send_headers(id, in_memory);
        } else {
            peer.headers.reading = true;
            self.out.job(Job::ReadHeaders { to: id, locator, limit: MAX_HEADERS });
        }
    }

    pub(crate) fn on_headers_read(&mut self, id: PeerId, found: Option<(BlockId, Vec<Header>)>) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        peer.headers.reading = false;
        self.send_headers(id, found);
    }

    fn send_headers(&mut self, id: PeerId, found: Option<(BlockId, Vec<Header>)>) {
        let (parent, headers) = found.unwrap_or((self.replay.tip.id(), Vec::new()));
        self.send_reply(id, Message::Headers { parent, headers });
    }

    /// The announcement of the target, for a peer that knows `known`.
    pub(crate) fn tip_message(&self, known: &Chain) -> Message {
        let fork = self.target.fork_point(known).map_or(0, Chain::height);
        let headers = match self.target.height() - fork {
            count if count as usize > MAX_TIP_HEADERS => Vec::new(),
            _ => blocks_after(&self.target, fork, MAX_TIP_HEADERS),
        };
        let headers = headers.into_iter().map(|block| *block.header()).collect();
        Message::Tip { tip: self.target.id(), headers }
    }
}
