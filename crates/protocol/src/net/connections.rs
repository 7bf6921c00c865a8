//! How connections begin and end. It carries out what the table of peers, the dialler and the
//! directory decide, and tells every part of a connection that is gone.

use std::net::SocketAddr;
use std::time::Duration;

use kestrel_poll::Turns;

use super::address::canonical;
use super::admission::Seat;
use super::dialler::{self, Needs, Outcome, Priority, Progress, Ticket, View};
use super::directory::{Action, Probe};
use super::door::Reception;
use super::downlink::Downlink;
use super::peer::{Errand, Kind, Peer, Phase};
use super::sendings::{Purpose, Way};
use super::uplink::Meter;
use crate::check::table;
use crate::limits::{
    CATCH_UP_LINGER, DIAL_TIMEOUT, GREETING_TIMEOUT, QUIC_PADDING_BYTES, RECENT_BACKER, SLOW_DIAL,
    VISIT_BYTES, VISIT_LINGER,
};
use crate::{
    CloseReason, Event, Evidence, Feed, Hello, Link, Machine, Message, Origin, Output, PeerId,
    ProviderId, Reach, Target, Transport,
};

impl Machine {
    /// Runs at the end of every turn, and costs little if nothing is due.
    pub(crate) fn tend_connections(&mut self) {
        self.expire_connections();
        if self.signer.is_some() {
            let free = self.host.as_ref().map_or(0, |it| it.free_places(Seat::Relay));
            self.directory.tick(self.out.now, &mut self.out.rng, free);
            self.serve_directory();
        } else {
            self.tend_reach();
        }
        self.dialler.book.forgive(self.out.now);
        self.dialler.gate.follow_work(self.target.work());
        self.serve_dialler();
        self.check.on_questions_held(self.out.now, self.dialler.held_questions());
        self.tend_calls();
        self.tend_uplink();
    }

    pub(crate) fn connections_deadline(&self) -> Duration {
        let by_role = match &self.host {
            _ if self.signer.is_some() => self.directory.deadline(),
            Some(_) => self.reach.deadline().min(self.balancer.deadline()),
            None => self.reach.deadline(),
        };
        let by_role = by_role.min(self.out.uplink.deadline());
        let by_role = by_role.min(self.held_calls_deadline());
        by_role.min(self.peers.deadline()).min(self.dialler.deadline())
    }

    pub(crate) fn turns(&self) -> Turns {
        self.dialler.turns(self.poll_window(), self.out.lateness)
    }

    fn serve_dialler(&mut self) {
        let history = if self.signer.is_none() { self.needs_of_history() } else { [None; 2] };
        self.spare_providers(history);
        loop {
            let needs = match &self.signer {
                Some(it) => Needs::Provider { id: it.id, has_source: it.source.is_some() },
                None => Needs::Lite(Progress {
                    relays: self.host.is_some(),
                    is_far_behind: self.is_far_behind(),
                    stuck_since: self.stuck_since(),
                    is_starved: self.is_starved(),
                    history,
                    is_checking: self.downloads.is_checking(),
                    line_full_until: self.line_full_until(),
                    is_line_slow: self.out.budget.is_slow(self.out.now),
                }),
            };
            let (peers, roster, target) = (&self.peers, &self.check.roster, &self.target);
            let (now, lateness, turns) = (self.out.now, self.out.lateness, self.turns());
            let (reach, busy) = (self.reach.profile().reach, table::busy(roster, now));
            let (downloads, takes_proofs) = (&self.downloads, self.takes_proofs());
            let view = View {
                now,
                lateness,
                handshake_time: self.out.budget.handshake_time(),
                turns,
                peers,
                sendings: &self.sendings,
                keeps_visits: self.check.keeps_visits(),
                roster,
                busy,
                target,
                downloads,
                takes_proofs,
                reach,
                needs,
            };
            match self.dialler.poll(&view, &mut self.out.rng) {
                None => {
                    let is_held = self.calls.at_gate().next().is_some()
                        || !self.dialler.held_questions().is_empty();
                    return self.dialler.counter.note_held(now, is_held);
                }
                Some(dialler::Action::Dial(Target::Source, errand)) => {
                    let source = self.dial(Target::Source, errand, None);
                    self.signer.iter_mut().for_each(|signer| signer.source = Some(source));
                }
                Some(dialler::Action::Dial(target, errand)) => _ = self.visit(target, errand),
                Some(dialler::Action::Visit(ticket, errand)) => {
                    self.visit_provider(ticket, errand);
                }
                Some(dialler::Action::Ask { purpose, asked, dialled, calls_roll }) => {
                    if calls_roll {
                        self.check.on_visit_began(self.out.now);
                    }
                    let is_down = |it: &ProviderId| {
                        turns.are_taken()
                            && self.sendings.is_silent(*it)
                            && !self.check.roster[*it].is_heard(now)
                    };
                    let down = asked.iter().filter(is_down).collect();
                    // Only a first answer is a yes, so hurrying a backer that answers datagrams gains nothing.
                    let is_backer = |it: &ProviderId| {
                        let watch = &self.check.roster[*it];
                        turns.are_taken()
                            && purpose == Purpose::Block
                            && self.sendings.way(*it) == Some(Way::Datagram)
                            && watch.heard.is_some_and(|at| now < at + RECENT_BACKER)
                            && watch.tip.as_ref() == Some(&self.target)
                    };
                    let backers = asked.iter().filter(is_backer).collect();
                    for provider in asked.iter() {
                        let signed = self.check.roster[provider].tip.as_ref().map(|tip| tip.id());
                        self.sendings.note_known(provider, [Some(self.target.id()), signed]);
                    }
                    self.sendings.begin(&mut self.out, purpose, asked, dialled);
                    self.sendings.spare(down, backers);
                    // A round's dial needs all of its time, whatever the provider says.
                    if purpose == Purpose::Probe {
                        // Only a probe that leaves before its provider is overdue has time to spare.
                        let is_early =
                            |it: &ProviderId| dialler::is_heard(&self.check.roster, now, *it);
                        let early = busy.iter().filter(is_early).collect();
                        self.sendings.expect_crowds(&mut self.out, early);
                    }
                }
                Some(dialler::Action::ForgetSilence) => self.sendings.forget_silence(),
                Some(dialler::Action::DialPunched(target, lineage)) => {
                    let id = self.visit(target, Errand::Join);
                    self.peers.update(id, |peer| peer.lineage = Some(lineage));
                }
                Some(dialler::Action::ReportOutage) => self.check.on_cut_off(self.out.now),
                Some(dialler::Action::Close(id)) => self.close(id),
                Some(dialler::Action::AskForIntroduction(id)) => {
                    self.out.send(id, Message::GetIntroduction);
                }
                Some(dialler::Action::AskForPeers(id)) => {
                    self.peers.update(id, |peer| peer.asked_for_peers = true);
                    self.out.send(id, Message::GetPeers);
                }
            }
        }
    }

    fn serve_directory(&mut self) {
        while let Some(action) = self.directory.poll(self.out.now) {
            let seated = |seat| self.host.iter().flat_map(move |members| members.seated(seat));
            let unwanted = match action {
                Action::Probe(address, probe) => {
                    self.probe(address, probe);
                    None
                }
                Action::Abandon(id) => Some(id),
                Action::Dismiss(at) => {
                    seated(Seat::Relay).find(|id| self.peers[id].address == Some(at))
                }
                Action::Rotate => seated(Seat::Relay).chain(seated(Seat::Guest)).min(),
            };
            unwanted.into_iter().for_each(|id| self.unseat(id));
        }
    }

    fn probe(&mut self, address: SocketAddr, probe: Probe) {
        if self.dialler.book.may_dial(address) {
            let target = Target::Probe(address);
            let hello = Hello { join: probe == Probe::Invite, ..self.hello(target, Errand::Probe) };
            let id = self.dial(target, Errand::Probe, Some(hello));
            self.directory.on_probe_started(self.out.now, id, address, probe);
        }
    }

    pub(crate) fn visit(&mut self, target: Target, errand: Errand) -> PeerId {
        let hello = self.hello(target, errand);
        self.dial(target, errand, Some(hello))
    }

    pub(crate) fn visit_provider(&mut self, ticket: Ticket, errand: Errand) -> PeerId {
        let (provider, target) = (ticket.provider, Target::Provider(ticket.provider));
        self.dialler.counter.on_dial(errand, ticket.priority);
        let hello = (errand != Errand::LineTest).then(|| self.hello(target, errand));
        if errand.joins() && self.dialler.held_roll_call().is_empty() {
            self.check.on_visit_began(self.out.now);
        }
        let is_unanswered = self.sendings.has_udp && self.sendings.needs_dial(provider);
        let (now, roster) = (self.out.now, &self.check.roster);
        // A visit over TCP takes a third of the downlink that one over QUIC does. A member needs QUIC on a full line.
        let tcp_only = is_unanswered
            || ticket.is_tcp_only
            || errand == Errand::Rescue && self.turns().are_taken()
            || errand != Errand::Join && table::busy(roster, now).contains(provider)
            || dialler::seems_down(roster, now, provider);
        let id = self.open(target, errand, hello, tcp_only);
        self.peers.update(id, |peer| peer.ticket = Some(ticket));
        id
    }

    /// A ticket for a dial that the dialler has not planned.
    pub(super) fn pass_gate(&mut self, provider: ProviderId, priority: Priority) -> Option<Ticket> {
        let is_free = !self.dialler.held_roll_call().contains(provider);
        is_free.then(|| self.dialler.gate.pass(self.out.now, provider, priority))?
    }

    /// Does nothing unless the connection is a dial to a provider, and its outcome is news.
    pub(super) fn settle_dial(&mut self, id: PeerId, outcome: Outcome) {
        if let Some(ticket) = self.peers.get_mut(&id).and_then(|peer| peer.ticket.take()) {
            self.dialler.gate.settle(self.out.now, ticket, outcome);
        }
    }

    /// After a wake. Answers to earlier nonces may be as old as the sleep, so those visits end.
    pub(crate) fn reconnect(&mut self, all_dead: bool, is_stall: bool) {
        self.close_where(|peer| all_dead || peer.nonce.is_some());
        self.sendings.void(&mut self.out);
        match all_dead {
            true => self.reach.start_over(self.out.now),
            false => self.reach.on_short_sleep(self.out.now),
        }
        self.follow_reach();
        self.out.uplink.meter().filter(|_| all_dead).into_iter().for_each(Meter::start_over);
        self.peers.on_wake();
        self.restart_monitoring();
        self.dialler.on_wake(self.out.now, is_stall);
    }

    pub(crate) fn recall_relays(&mut self) {
        self.dialler.book.recall(self.peers.wanted_relays(), &mut self.out.rng);
    }

    /// The relays are still where they were, so the node calls them without waiting for referrals.
    pub(crate) fn on_moved(&mut self) {
        let relays = self.peers.chosen().filter(|(_, it)| it.is_member() && it.kind == Kind::Relay);
        let relays: Vec<_> = relays.filter_map(|(_, peer)| peer.dialable_at()).collect();
        self.reconnect(true, false);
        self.recall_relays();
        self.out.budget.start_over();
        self.sendings.on_moved();
        self.check.on_moved(self.out.now);
        self.dialler.book.learn(&relays);
    }

    /// Dials any host but a provider, and says `hello` once connected.
    pub(crate) fn dial(&mut self, target: Target, errand: Errand, hello: Option<Hello>) -> PeerId {
        assert!(!matches!(target, Target::Provider(_)), "a dial to a provider needs a ticket");
        self.open(target, errand, hello, false)
    }

    fn open(
        &mut self,
        target: Target,
        errand: Errand,
        hello: Option<Hello>,
        tcp_only: bool,
    ) -> PeerId {
        let id = self.peers.next_dial();
        let (kind, address) = match target {
            Target::Provider(_) | Target::Sounding { .. } => (Kind::Provider, None),
            Target::Monitor(_) => (Kind::Leaf, None),
            Target::Relay(address) | Target::Punched { address, .. } | Target::Probe(address) => {
                (Kind::Relay, Some(address))
            }
            Target::Source => (Kind::Source, None),
        };
        let mut peer = Peer::new(self.out.now, kind, address, Origin::own(id.0));
        (peer.dialled, peer.errand, peer.phase) = (Some(target), errand, Phase::Dialling);
        peer.nonce = hello.as_ref().and_then(|hello| Some((hello.nonce?, self.out.now)));
        peer.reach = match target {
            Target::Punched { .. } => Reach::Punched,
            _ => Reach::Direct,
        };
        peer.was_needy = hello.as_ref().is_some_and(|hello| hello.needy.is_some());
        peer.hello = hello.map(Box::new);
        peer.kept_until = self.out.now + DIAL_TIMEOUT;
        self.peers.insert(id, peer);
        self.out.queue.push_back(Output::Dial { peer: id, target, tcp_only });
        id
    }

    pub(crate) fn on_secured(&mut self, id: PeerId, link: Link) {
        // A node has several addresses, and may be a peer already at another.
        let is_joining = self.peers.get(&id).is_some_and(Peer::is_joining_relay);
        if is_joining && link.key.is_some_and(|key| self.peers.linked_to(key).is_some()) {
            return self.close(id);
        }
        let Some(peer) = self.peers.get_mut(&id) else { return };
        peer.link = Some(Link { address: canonical(link.address), ..link });
        if peer.dialled.is_none() && link.transport == Transport::Quic {
            self.count_inflow(2 * QUIC_PADDING_BYTES);
        }
    }

    pub(crate) fn on_connected(&mut self, id: PeerId) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if peer.errand == Errand::LineTest {
            return self.on_line_test_connected(id);
        }
        if self.monitor.is_some() && peer.is_source() {
            return self.on_monitors_source_connected(id);
        }
        if !peer.is_source() {
            let trips = if peer.is_quic() { 1 } else { 2 };
            self.out.budget.on_round_trip((self.out.now - peer.since) / trips);
        }
        if peer.kind == Kind::Relay && peer.errand != Errand::Probe {
            self.out.budget.on_handshake(self.out.now, self.out.now - peer.since);
        }
        let Some(mut hello) = peer.hello.take() else {
            peer.phase = Phase::Member;
            return self.enlist(id);
        };
        (peer.phase, peer.kept_until) = (Phase::Greeting, peer.since + GREETING_TIMEOUT);
        hello.roster_number = self.rules.roster_number;
        if peer.errand == Errand::Probe {
            self.door.on_called_back();
        }
        if peer.errand != Errand::Call {
            peer.said = self.reach.profile_towards(peer.remote());
            hello.profile = peer.said;
            if peer.kind == Kind::Provider && hello.join {
                hello.profile.port = self.reach.outside_port();
            }
        }
        peer.nonce = hello.nonce.map(|nonce| (nonce, self.out.now));
        if let Some(provider) = peer.provider().filter(|_| peer.nonce.is_some()) {
            self.check.on_visit_connected(self.out.now, provider, peer.since);
        }
        self.out.send(id, Message::Hello(hello));
        let wants_blocks = matches!(peer.errand, Errand::Rescue | Errand::Fetch);
        if wants_blocks && peer.kind == Kind::Provider && self.out.lateness.is_overloaded() {
            self.out.send(id, Message::Overloaded);
        }
        if let Errand::Lookup(need) = peer.errand {
            self.look_up_holders(id, need.span);
        } else if peer.errand == Errand::Fetch {
            let is_provider = peer.kind == Kind::Provider;
            peer.asked_for_peers = is_provider;
            if !is_provider || self.needs_providers_for_recent_history() {
                self.out.send(id, Message::Subscribe(Feed::Nothing));
            }
            if is_provider {
                self.out.send(id, Message::GetPeers);
            }
        } else if peer.is_joining_relay() && self.may_be_back_from_nap() {
            self.ask_with_hello(id);
        }
        self.tend_calls();
        if self.exchanges.is_using(id) {
            self.alarms.disputes.ring();
        }
    }

    pub(crate) fn on_accepted(&mut self, id: PeerId, from: SocketAddr) {
        self.count_inflow(VISIT_BYTES);
        let listens = self.host.is_some() || self.monitor.is_some() || self.reach.listens();
        let shed = if listens { self.door.on_caller(self.out.now, id, from) } else { Some(id) };
        if let Some(id) = shed {
            self.shed(id);
            if self.door.take_swamped(self.out.now) {
                // The callers that the kernel ignores go uncounted.
                self.note_downlink(Downlink::on_full);
                self.out.event(Event::Swamped);
            }
        }
        self.serve_door();
    }

    pub(crate) fn serve_door(&mut self) {
        self.door.yield_to_replies(self.out.reply_rate());
        while let Some(reception) = self.door.poll(self.out.now) {
            match reception {
                Reception::Shed(id) => self.shed(id),
                Reception::Answer { id, from, evicts } => {
                    evicts.into_iter().for_each(|evicted| self.close(evicted));
                    let (address, origin) = (Some(canonical(from)), Origin::of(from.ip()));
                    self.peers.insert(id, Peer::new(self.out.now, Kind::Leaf, address, origin));
                    self.out.count_handshake();
                    self.out.queue.push_back(Output::Answer { peer: id });
                }
            }
        }
    }

    fn shed(&mut self, id: PeerId) {
        // It has probably tried QUIC first, which a host that sheds does not hear.
        self.count_inflow(2 * QUIC_PADDING_BYTES);
        self.stats.callers_shed += 1;
        self.out.queue.push_back(Output::Close { peer: id });
    }

    /// Keeps a visit open a little, in case another request follows.
    pub(crate) fn linger(&mut self, id: PeerId) {
        self.linger_for(id, if self.is_far_behind() { CATCH_UP_LINGER } else { VISIT_LINGER });
    }

    pub(super) fn linger_for(&mut self, id: PeerId, time: Duration) {
        if let Some(peer) = self.peers.get(&id).filter(|peer| peer.phase == Phase::Visitor) {
            self.peers.keep_until(id, peer.kept_until.max(self.out.now + time));
        }
    }

    /// Closes greetings that took too long, visits that are over, and suppliers that are gone.
    fn expire_connections(&mut self) {
        let now = self.out.now;
        while let Some(id) = self.peers.poll_expired(now) {
            let peer = &self.peers[&id];
            let fills = peer.errand == Errand::Fetch && self.stocker.filling.is_fetching();
            let owes = fills || self.downloads.is_owed_by(id) || self.uploads.owes(id);
            let owes = owes || peer.is_visiting() && self.uploads.is_draining(id, now);
            let is_asked = self.calls.is_calling(id) || self.exchanges.is_using(id);
            let is_watched = peer.provider().is_some_and(|it| self.check.keeps_visit_to(it));
            let may_stay = peer.is_greeted() && !peer.is_unseated;
            if may_stay && (peer.is_busy() || owes || is_asked || is_watched) {
                self.peers.review_at(id, now + SLOW_DIAL);
            } else {
                self.close_for(id, CloseReason::TimedOut);
            }
        }
        let holds = |id, height| {
            let holds = self.downloads.supplier(id).and_then(|supplier| supplier.holds);
            holds.is_some_and(|(_, to)| to.height >= height)
        };
        // An overloaded node may just not have read them yet, and a full line not have carried them.
        let mute = self.peers.take_mute(now, holds);
        if !self.out.lateness.is_overloaded() && !self.out.budget.is_full(now) {
            mute.into_iter().for_each(|id| self.expel(id));
        }
    }

    pub(crate) fn close(&mut self, id: PeerId) {
        self.close_for(id, CloseReason::Reset);
    }

    fn close_for(&mut self, id: PeerId, reason: CloseReason) {
        if self.peers.contains(&id) {
            self.out.queue.push_back(Output::Close { peer: id });
            self.forget_peer(id, reason);
        }
    }

    /// Closes connections that a change at this node's own end has ended.
    pub(crate) fn close_where(&mut self, is_ended: impl Fn(&Peer) -> bool) {
        let ended = self.peers.iter().filter(|(_, peer)| is_ended(peer));
        for id in ended.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.close_for(id, CloseReason::Local);
        }
    }

    /// Closes a peer that broke the protocol or is of no use, and does not dial it again soon.
    pub(crate) fn expel(&mut self, id: PeerId) {
        let Some(peer) = self.peers.get(&id) else { return };
        self.stats.peers_expelled += 1;
        if let Some(address) = peer.address.filter(|_| peer.kind == Kind::Relay) {
            self.dialler.book.shun(self.out.now, address);
        }
        self.close(id);
    }

    /// A peer sent something that is provably wrong.
    pub(crate) fn convict(&mut self, id: PeerId, evidence: Evidence) {
        let provider = self.peers.get(&id).and_then(|peer| peer.provider());
        self.expel(id);
        if let Some(provider) = provider {
            self.check.on_lie(self.out.time(), provider, evidence);
            self.act_on_check();
        }
    }

    /// Ends the connection to a provider that has just been blamed.
    pub(crate) fn leave_provider(&mut self, provider: ProviderId) {
        // Providers keep listening to each other, to know whom to ask for a doubtful block.
        let kept = self.peers.iter().find(|(_, p)| p.provider() == Some(provider) && p.supplies());
        if let Some((&id, _)) = kept.filter(|_| self.signer.is_none()) {
            self.close(id);
        }
    }

    pub(crate) fn forget_peer(&mut self, id: PeerId, reason: CloseReason) {
        if reason == CloseReason::TimedOut && self.signer.is_some() {
            self.door.on_timed_out(id);
        }
        self.door.forget(id);
        let outcome = match reason {
            CloseReason::Refused => Outcome::Refused,
            CloseReason::TimedOut | CloseReason::Reset => Outcome::Failed,
            CloseReason::Local => Outcome::Lost,
        };
        self.settle_dial(id, outcome);
        let Some(peer) = self.peers.remove(&id) else { return };
        self.host.iter_mut().for_each(|members| members.forget(id));
        if peer.is_source() {
            self.signer.iter_mut().for_each(|signer| signer.on_source_lost());
        } else if peer.is_member() {
            self.out.event(Event::PeerDown { peer: id });
            self.balancer.on_members_changed();
        }
        self.balancer.forget(id);
        self.out.uplink.meter().into_iter().for_each(|meter| meter.on_closed(id));
        for caller in self.introducer.forget(id) {
            self.send_if_open(caller, Message::Introduction(None));
        }
        if peer.errand == Errand::Probe {
            self.directory.on_probe_ended(self.out.now, id, peer.is_greeted());
        } else if peer.dialled.is_some() {
            self.alarms.review.ring();
            self.dialler.on_closed(self.out.now, id, &peer, reason);
            self.report_close(&peer, reason);
        }
        self.headers.on_closed(&peer.headers);
        if peer.supplies() {
            self.feeds.on_peers_changed();
        }
        self.out.budget.on_closed(id);
        self.downloads.on_closed(id);
        self.calls.on_closed(&mut self.out, id);
        if self.exchanges.is_using(id) {
            self.alarms.disputes.ring();
        }
        self.witnesses.forget(id);
        self.nonces.forget(id);
        self.serve(|it, cx| it.on_closed(cx, id, &peer));
    }
}
