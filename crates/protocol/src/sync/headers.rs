//! Fetches the headers of blocks that peers and statements name, and serves headers in turn.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_chain::{BlockId, Chain, Checkpoint, Header, MAX_FUTURE_S};
use rand::Rng;

use super::batch::{Arriving, Open, Request};
use super::landmarks::{Landmarks, Progress, Search};
use super::presync::Presync;
use super::tree::{Tree, headers_after};
use crate::check::roster::Roster;
use crate::limits::{
    COPY_HEADERS, FAR_BEHIND_BLOCKS, HEADER_HEDGES, HEADER_READ_EFFORT, HEADERS_BEHIND,
    HEDGE_AFTER, LINKED_HEADER_BYTES, MAX_HEADERS, MAX_LOCATOR, MAX_TIP_HEADERS, PART_HEADERS,
    PROOF_OF_WORK_EFFORT, WANTED_PER_PEER,
};
use crate::net::budget::{Budget, Class};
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
    request: Option<Box<Request>>,
    arriving: Option<Box<Arriving>>,
    /// How many more parts are read, so that one which is repeated buys no time.
    parts_left: u8,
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

    pub fn awaits_parts(&self) -> bool {
        self.parts_left > 0 && (self.request.is_some() || self.overdue.is_some())
    }

    fn checked(&self) -> Option<&Chain> {
        self.arriving.as_ref()?.checked.as_ref()
    }

    /// With a batch in hand the ledger is not waiting, so a late peer keeps the next until it fails.
    fn open(&self, request: Request, budget: &Budget, has_batch: bool, tree: &Tree) -> Open {
        let leading = self.checked().filter(|it| it.work() > tree.heaviest().work());
        Open {
            request,
            holds_until: match has_batch {
                true => request.fails_at(budget, false),
                false => request.late_at(budget, self.checked().is_some()),
            },
            has_begun: self.checked().is_some(),
            leads_to: leading.cloned(),
            goes_on: self.reached.is_some(),
        }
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
    /// The heaviest header that has been checked in a part, until the tree has as much.
    furthest: Option<Chain>,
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

    /// No branch may go on from headers that the tree has dropped.
    pub fn on_tree_reset(&mut self, peers: &mut Peers) {
        self.furthest = None;
        for peer in peers.values_mut() {
            peer.headers.reached = None;
            peer.headers.arriving.iter_mut().for_each(|batch| batch.checked = None);
        }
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

    /// The tree takes a batch only whole, since blocks that were fetched for its first part would hold up the rest.
    pub fn on_part(
        &mut self,
        cx: &mut Context,
        id: PeerId,
        parent: BlockId,
        (length, offset): (usize, usize),
        headers: Vec<Header>,
    ) {
        if length > MAX_HEADERS || headers.len() != length.saturating_sub(offset).min(PART_HEADERS)
        {
            return self.events.push_back(HeaderEvent::Flooded(id));
        }
        let Some(peer) = cx.peers.get_mut(&id).filter(|it| it.headers.awaits_parts()) else {
            return;
        };
        peer.headers.parts_left -= 1;
        let (is_chosen, earlier) = (peer.dialled.is_some(), peer.headers.arriving.take());
        let is_next =
            |it: &Arriving| (it.parent, it.length, it.headers.len()) == (parent, length, offset);
        let mut batch = match earlier {
            _ if offset == 0 => {
                let checked = cx.tree.heaviest().ancestor(parent.height);
                let checked = checked.filter(|it| it.id() == parent && !peer.headers.is_probed);
                Box::new(Arriving {
                    parent,
                    length,
                    headers: Vec::new(),
                    checked: checked.cloned(),
                })
            }
            Some(batch) if is_next(&batch) => batch,
            _ => return,
        };
        let mut is_news = false;
        if let Some(start) = batch.checked.take().filter(|_| cx.may_check_headers(id)) {
            let height = start.height() + headers.len() as u32;
            let end = self.check_headers(cx, Some(id), start, &headers);
            let heaviest = cx.tree.heaviest();
            let leads = end.work() > heaviest.work();
            is_news = leads && self.furthest.as_ref().is_none_or(|it| end.work() > it.work());
            self.furthest = is_news.then(|| end.clone()).or(self.furthest.take());
            batch.checked = Some(end)
                .filter(|end| end.height() == height && (leads || heaviest.contains(end.id())));
        }
        let (now, bytes) = (cx.out.now, headers.len() * LINKED_HEADER_BYTES);
        batch.headers.extend(headers);
        let Some(peer) = cx.peers.get_mut(&id) else { return };
        let budget = &mut cx.out.budget;
        // Callers are many, so only their new headers say anything about the line.
        match peer.headers.request.as_mut().filter(|_| is_chosen || is_news) {
            Some(request) => {
                budget.on_delivery(now, id, Class::Headers, bytes);
                request.credit(now, budget, bytes);
                budget.owe(id, Class::Headers, batch.owed_bytes(), now);
                if is_news && now < request.late_at(budget, true) {
                    self.events.push_back(HeaderEvent::Coming);
                }
            }
            None if is_chosen => budget.fill(now, bytes),
            None => {}
        }
        self.alarm.ring();
        match batch.headers.len() == length {
            true => self.on_headers(cx, id, parent, &batch.headers),
            false => peer.headers.arriving = Some(batch),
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
        peer.headers.arriving = None;
        cx.out.budget.owe(id, Class::Headers, 0, cx.out.now);
        let Some(request) = peer.headers.request.take() else {
            return self.on_late_headers(cx, id, parent, headers);
        };
        let want = request.want;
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
        let reached = match is_kept {
            true => self.accept_headers(cx, Some(id), start, headers),
            false => Some(self.check_headers(cx, Some(id), start, headers))
                .filter(|end| end.height() - parent.height == headers.len() as u32),
        };
        let Some(reached) = reached else { return self.give_up_header(cx, id, want) };

        // Each batch must go further than the last. A lighter branch may not outgrow the ledger's
        // by much, or cheap headers from an old fork could fill memory.
        let has_more = headers.len() >= request.most
            && reached.height() < want.height
            && (!is_kept || before.is_none_or(|before| reached.height() > before.height()));
        let has_room = is_source
            || Some(reached.height()) < proven
            || reached.work() > cx.applied.work()
            || reached.height() < cx.applied.height() + HEADERS_BEHIND
                && cx.tree.landmarks.is_rivalled_by(&reached);
        if is_kept && has_more && has_room {
            cx.peers.update(id, |peer| peer.headers.reached = Some(reached));
            let is_whole = headers.len() == MAX_HEADERS;
            return self.events.extend(is_whole.then_some(HeaderEvent::Coming));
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

    /// A reply after its time-out is no fault, so one that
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
        self.keep(cx, &branch);
        (count == headers.len()).then_some(branch)
    }

    fn keep(&mut self, cx: &mut Context, branch: &Chain) {
        let (roster, applied, target) = (cx.roster, cx.applied, cx.target);
        let pins = || roster.tips().chain([applied, target, branch]).chain(cx.source_tip);
        // A block that several branches share pins none of them.
        let pinned = |tip: &Chain| pins().any(|pin| pin == tip);
        cx.tree.insert(branch.clone(), pinned);
        self.events.push_back(HeaderEvent::Changed);
        self.alarm.ring();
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
            let in_part = |id: BlockId| {
                self.furthest.as_ref()?.ancestor(id.height).filter(|it| it.hash() == id.hash)
            };
            let known =
                may_be_known.then(id).and_then(|id| cx.tree.find(id).or_else(|| in_part(id)));
            let child = match known {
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

    /// Asks for wanted headers: of one peer for each block at first, and of more while that one is late.
    pub fn run(&mut self, cx: &mut Context) {
        self.alarm = Alarm::silent();
        let now = cx.out.now;
        let (base, most_work) = (cx.tree.heaviest().id(), cx.tree.heaviest().work());
        self.furthest.take_if(|it| it.work() <= most_work);
        let has_batch = cx.target.height() >= cx.applied.height() + MAX_HEADERS as u32;
        let (mut open, mut idle, mut timed_out) = (Vec::new(), Vec::new(), Vec::new());
        for (&id, peer) in cx.peers.iter_mut().filter(|(_, peer)| peer.headers.is_busy()) {
            let (is_source, is_visiting) = (peer.is_source(), peer.is_visiting());
            let (headers, budget) = (&mut peer.headers, &mut cx.out.budget);
            headers.wanted.retain(|block| cx.tree.find(*block).is_none());
            match headers.request.as_deref().copied() {
                Some(request) if self.alarm.reached(now, request.fails_at(budget, is_source)) => {
                    (headers.request, headers.overdue) = (None, Some(request.want));
                    budget.owe(id, Class::Headers, 0, now);
                    timed_out.push((id, request.want));
                }
                Some(request) => open.push(headers.open(request, budget, has_batch, cx.tree)),
                None if headers.wanted.is_empty() => {
                    (headers.reached, headers.search) = (None, None);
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
        for (.., id) in idle {
            let Some(peer) = cx.peers.get_mut(&id) else { continue };
            let Some(&want) = peer.headers.wanted.last() else { continue };
            // Only providers' branches are weighed, so the others wait until there is room.
            let provider = peer.provider();
            if provider.map_or(is_full, |it| !self.alarm.reached(now, self.presync.due(it))) {
                continue;
            }
            // A nap's headers fit a packet or two, and all else waits for them, so two providers send them.
            let is_short =
                (1..=FAR_BEHIND_BLOCKS).contains(&want.height.saturating_sub(cx.target.height()));
            let spare = usize::from(is_short && peer.provider().is_some());
            let asked = || open.iter().filter(|it| it.covers(want));
            let holding = || asked().filter(|it| now < it.holds_until);
            // Most peers may be withholding. But one that is only slow may be slow for the node's own line.
            let is_ignored = asked().any(|it| now >= it.holds_until && it.request.base == base)
                && !asked().any(|it| it.has_begun || it.goes_on && now < it.holds_until);
            let copies = if is_ignored { HEADER_HEDGES } else { 1 } + spare;
            if holding().count() >= copies && !peer.is_source() {
                holding().for_each(|it| self.alarm.set(it.holds_until));
                continue;
            }
            // The next peer goes on where a late one has stopped. The target follows before this runs again.
            let mut stalled = asked().filter(|it| now >= it.holds_until);
            if let Some(stalled) = stalled.find_map(|it| it.leads_to.as_ref()) {
                return self.keep(cx, stalled);
            }
            let mut locator = match &peer.headers.search {
                None => cx.tree.locator(cx.target),
                Some(_) if !cx.tree.landmarks.are_ready(cx.out) => continue,
                Some(search) => cx.tree.landmarks.locator(search),
            };
            let weighed = provider
                .filter(|&it| self.presync.proven_height(it, cx.tree, cx.target).is_none())
                .and_then(|it| self.presync.end(it));
            let start = peer.headers.reached.as_ref().or(weighed).map(Chain::id);
            // Another peer may have led the target past that since.
            let is_passed =
                |it: &BlockId| locator.first() == Some(&cx.target.id()) && cx.target.contains(*it);
            let start = start.filter(|it| !is_passed(it));
            locator.splice(..0, start);
            // A thin line makes any peer late until it is measured, and a copy that has left can't be called back.
            let is_copy = asked().any(|it| it.has_begun || it.request.base == base);
            let is_plain = peer.headers.search.is_none() && weighed.is_none() && !is_full;
            let most =
                if is_copy && is_plain && !peer.is_source() { COPY_HEADERS } else { MAX_HEADERS };
            let (asked_at, paid_until) = (now, now);
            let request = Request { want, base, asked_at, paid_until, is_short, most };
            let batches = 1 + usize::from(peer.headers.overdue.is_some());
            peer.headers.parts_left = (batches * MAX_HEADERS.div_ceil(PART_HEADERS)) as u8;
            (peer.headers.request, peer.headers.is_probed) = (Some(Box::new(request)), is_full);
            open.push(peer.headers.open(request, &cx.out.budget, has_batch, cx.tree));
            self.alarm.set(request.fails_at(&cx.out.budget, peer.is_source()));
            cx.out.send(id, Message::GetHeaders { want, locator, most: most as u16 });
        }
    }

    pub fn on_get_headers(
        &mut self,
        cx: &mut Context,
        id: PeerId,
        want: BlockId,
        locator: Vec<BlockId>,
        most: u16,
    ) {
        let limit = MAX_HEADERS.min(most.into());
        let Some(peer) = cx.peers.get_mut(&id) else { return };
        if locator.len() > MAX_LOCATOR {
            return self.events.push_back(HeaderEvent::Flooded(id));
        }
        let branch = cx.tree.find_to_serve(want);
        let in_memory = branch.and_then(|branch| headers_after(branch, &locator, limit));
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
            cx.out.job(Job::ReadHeaders { to: id, locator, limit });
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
