//! How a node learns what its router does, and how two nodes behind routers are introduced.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use kestrel_protocol::limits::*;
use kestrel_protocol::*;

use super::{PORT, Rig, hello};
use crate::world::{Blocks, NETWORK, at, bare_welcome, dialable, key, seen, true_ledger};

const PUNCHED: Profile = Profile { relays: true, reach: Reach::Punched, port: None };

/// A host in a network group of its own. It never reaches a socket.
fn host(number: u16) -> SocketAddr {
    ([12, (number >> 8) as u8, number as u8, 1], PORT).into()
}

fn host_v6(number: u16) -> SocketAddr {
    ([0x2001, number, 0, 0, 0, 0, 0, 1], PORT).into()
}

fn contact(address: SocketAddr) -> Contact {
    let mut key = [0; 32];
    key.iter_mut().zip(address.to_string().bytes()).for_each(|(byte, digit)| *byte = digit);
    Contact { key: NodeKey(key), address }
}

fn quic(Contact { key, address }: Contact) -> Link {
    Link { transport: Transport::Quic, address, key: Some(key) }
}

fn welcome(admission: Admission, referrals: &[SocketAddr], seen: SocketAddr) -> Message {
    let referrals = referrals.to_vec();
    Message::Welcome(
        Welcome {
            held_ms: 0,
            also_at: None,
            runs: None,
            roster_number: 0,
            admission,
            fresh: None,
            referrals,
            seen,
        }
        .into(),
    )
}

impl Rig {
    /// A node that has found that its router keeps one port, and has joined these dialable relays.
    fn behind_router(relays: &[SocketAddr]) -> (Self, Vec<PeerId>) {
        let mut node = Self::new(Role::Listener { port: PORT }, 3);
        node.report(0, Transport::Quic, seen(), &[]);
        node.report(1, Transport::Quic, seen(), relays);
        let peers = relays.iter().map(|relay| node.join(Target::Relay(*relay))).collect();
        (node, peers)
    }

    fn dialable() -> Self {
        let mut relay = Self::listener();
        relay.call(host(999), hello(false, None));
        relay
    }

    fn answer(&mut self, target: Target, link: Link, welcome: Message) -> PeerId {
        let &(peer, _) = self.dials.iter().rfind(|(_, to)| *to == target).expect("it dials");
        self.give(Input::Secured { peer, link });
        self.give(Input::Connected { peer });
        self.hear(peer, welcome);
        peer
    }

    fn report(&mut self, by: u8, transport: Transport, seen: SocketAddr, refers: &[SocketAddr]) {
        let link = Link { transport, address: host(900 + u16::from(by)), key: None };
        self.answer(Target::Provider(by), link, welcome(Admission::Visitor, refers, seen));
    }

    fn join(&mut self, target: Target) -> PeerId {
        let (Target::Relay(address) | Target::Punched { address, .. }) = target else {
            panic!("{target:?} is no relay");
        };
        self.answer(target, quic(contact(address)), welcome(Admission::Admitted, &[], seen()))
    }

    /// Returns the caller and whether it got a place.
    fn call_over(&mut self, link: Link, hello: Hello) -> (PeerId, bool) {
        self.callers += 1;
        let peer = PeerId::accepted(self.callers);
        self.give(Input::Accepted { peer, from: link.address });
        self.give(Input::Secured { peer, link });
        let is_admitted =
            |it: &Message| matches!(it, Message::Welcome(it) if it.admission != Admission::Visitor);
        (peer, self.hear(peer, Message::Hello(hello.into())).iter().any(is_admitted))
    }

    fn call_from_behind_router(&mut self, from: SocketAddr, join: bool) -> PeerId {
        self.call_over(quic(contact(from)), Hello { profile: PUNCHED, ..hello(join, None) }).0
    }

    /// The peers that have been sent this since it was last taken.
    fn take(&mut self, message: &Message) -> Vec<PeerId> {
        self.sent.extract_if(.., |(_, it)| it == message).map(|(to, _)| to).collect()
    }

    fn punched_dials(&self) -> Vec<Target> {
        let targets = self.dials.iter().map(|(_, target)| *target);
        targets.filter(|target| matches!(target, Target::Punched { .. })).collect()
    }

    /// Answers every request for an introduction with the next of `relays`, which admits the node.
    fn introduce_all(&mut self, mut relays: impl Iterator<Item = SocketAddr>) {
        for _ in 0..20 {
            for introducer in self.take(&Message::GetIntroduction) {
                let Contact { key, address } = contact(relays.next().unwrap());
                self.hear(introducer, Message::Introduction(Some(Contact { key, address })));
                if self.punched_dials().contains(&Target::Punched { address, key }) {
                    self.join(Target::Punched { address, key });
                }
            }
            self.now += Duration::from_secs(1);
            self.give(Input::Tick);
        }
    }
}

#[test]
fn a_node_judges_its_router_by_what_most_hosts_report() {
    use Transport::*;
    for (transport, ports, reach) in [
        (Quic, &[1][..], Reach::Unknown),
        (Quic, &[1, 1], Reach::Punched),
        (Quic, &[1, 2], Reach::RandomPorts),
        (Quic, &[9, 9, 1, 1, 1], Reach::Punched),
        (Quic, &[9, 9, 1, 2, 3], Reach::RandomPorts),
        (Tcp, &[1, 1], Reach::TcpOnly),
    ] {
        for (role, listens) in [(Role::Listener { port: PORT }, true), (Role::Leaf, false)] {
            let mut node = Rig::new(role, 5);
            for (provider, port) in (0..).zip(ports) {
                node.report(provider, transport, (seen().ip(), *port).into(), &[]);
            }
            assert_eq!((node.reach, node.relays), (reach, listens && reach == Reach::Punched));
        }
    }
}

#[test]
fn only_a_call_over_tcp_proves_that_strangers_can_dial_a_node() {
    let (mut node, _) = Rig::behind_router(&[]);
    node.call_from_behind_router(host(1), true);
    assert_eq!(node.reach, Reach::Punched);
    node.give(Input::Mapped { port: Some(50_000) });
    node.call(host(2), hello(false, None));
    assert_eq!(node.reach, Reach::Mapped);
    node.report(2, Transport::Quic, seen(), &[]);
    let says_port = |(_, it): &(_, Message)| matches!(it, Message::Hello(it) if it.profile.port == Some(50_000));
    assert!(node.sent.iter().any(says_port));
}

#[test]
fn a_node_that_wakes_at_a_new_address_drops_its_old_peers_at_the_second_report() {
    for (address, has_moved) in [(seen(), false), (host(77), true)] {
        let (mut node, relays) = Rig::behind_router(&[host(1)]);
        node.now += Duration::from_secs(5);
        node.give(Input::Woke);
        node.report(0, Transport::Quic, address, &[]);
        assert!(!node.closed.contains(&relays[0]));
        node.report(1, Transport::Quic, address, &[]);
        assert_eq!((node.closed.contains(&relays[0]), node.relays), (has_moved, true));
    }
}

#[test]
fn a_member_that_calls_from_a_new_address_replaces_its_old_connection() {
    let mut relay = Rig::dialable();
    let old = relay.call_from_behind_router(host(1), true);
    let link = Link { address: host_v6(1), ..quic(contact(host(1))) };
    assert!(relay.call_over(link, Hello { profile: PUNCHED, ..hello(true, None) }).1);
    assert_eq!(relay.closed, [old]);
}

#[test]
fn a_relay_is_not_joined_again_at_another_of_its_addresses() {
    let (mut node, _) = Rig::behind_router(&[host(1)]);
    node.report(2, Transport::Quic, seen(), &[host_v6(1)]);
    let link = Link { address: host_v6(1), ..quic(contact(host(1))) };
    let twin =
        node.answer(Target::Relay(host_v6(1)), link, welcome(Admission::Admitted, &[], seen()));
    assert!(node.closed.contains(&twin));
}

#[test]
fn only_a_caller_that_came_over_ipv6_is_referred_to_ipv6_relays() {
    let mut relay = Rig::dialable();
    relay.call(host_v6(1), Hello { profile: dialable(PORT).profile, ..hello(true, None) });
    for (caller, referrals) in [(host(2), vec![]), (host_v6(2), vec![host_v6(1)])] {
        let peer = relay.call_from_behind_router(caller, false);
        assert_eq!(relay.hear(peer, Message::GetPeers), [Message::Peers(referrals)]);
    }
}

#[test]
fn the_caller_is_told_where_to_dial_only_once_the_relay_has_opened_its_router() {
    let mut introducer = Rig::dialable();
    let relay = introducer.call_from_behind_router(host(1), true);
    let caller = introducer.call_from_behind_router(host(2), false);
    for has_punched in [true, false] {
        assert_eq!(introducer.hear(caller, Message::GetIntroduction).len(), 1);
        assert_eq!(introducer.take(&Message::Expect(contact(host(2)))), [relay]);
        introducer.hear(relay, Message::Expecting(has_punched));
        let answer = Message::Introduction(has_punched.then(|| contact(host(1))));
        assert_eq!(introducer.take(&answer), [caller]);
    }
    introducer.hear(caller, Message::GetIntroduction);
    introducer.give(Input::Closed { peer: relay, reason: CloseReason::Reset });
    assert_eq!(introducer.take(&Message::Introduction(None)), [caller]);
}

#[test]
fn a_host_introduces_only_nodes_that_can_meet_and_whose_addresses_it_has_seen() {
    let private = SocketAddr::from(([192, 168, 0, 1], PORT));
    let neighbour = SocketAddr::new(host(1).ip(), PORT + 1);
    let tcp = Link { transport: Transport::Tcp, ..quic(contact(host(2))) };
    let keyless = Link { key: None, ..quic(contact(host(2))) };
    let unfit =
        [private, neighbour, host_v6(2), (host(2).ip(), 53).into()].map(|it| quic(contact(it)));
    for link in unfit.into_iter().chain([tcp, keyless]) {
        let fit = quic(contact(host(1)));
        for (relay, caller) in [(fit, link), (link, fit)] {
            let mut introducer = Rig::dialable();
            introducer.call_over(relay, Hello { profile: PUNCHED, ..hello(true, None) });
            let (caller, _) =
                introducer.call_over(caller, Hello { profile: PUNCHED, ..hello(false, None) });
            let answer = introducer.hear(caller, Message::GetIntroduction);
            assert_eq!(answer, [Message::Introduction(None)], "{link:?}");
        }
    }
}

#[test]
fn one_caller_cannot_have_a_host_trouble_its_relays_without_end() {
    let mut introducer = Rig::dialable();
    let relay = introducer.call_from_behind_router(host(1), true);
    let callers = [2, 3].map(|it| introducer.call_from_behind_router(host(it), false));
    let mut is_introduced = |caller| {
        let is_asked =
            matches!(introducer.hear(caller, Message::GetIntroduction)[..], [Message::Expect(_)]);
        is_asked.then(|| introducer.hear(relay, Message::Expecting(true))).is_some()
    };
    assert_eq!(
        (0..500).filter(|_| is_introduced(callers[0])).count() as u64,
        INTRODUCTIONS_PER_SECOND
    );
    assert!(is_introduced(callers[1]));
}

#[test]
fn a_relay_opens_its_router_only_for_public_addresses_and_a_few_in_a_second() {
    let (mut relay, introducers) = Rig::behind_router(&[host(1)]);
    let visitor = relay.call_from_behind_router(host(2), false);
    for (introducer, address) in [
        (introducers[0], SocketAddr::from(([192, 168, 0, 1], PORT))),
        (introducers[0], (host(3).ip(), 53).into()),
        (introducers[0], host(1)),
        (visitor, host(3)),
    ] {
        let answer = relay.hear(introducer, Message::Expect(contact(address)));
        assert_eq!((&answer[..], &relay.punches[..]), (&[Message::Expecting(false)][..], &[][..]));
    }
    for caller in 10..500 {
        relay.hear(introducers[0], Message::Expect(contact(host(caller))));
    }
    assert!(relay.punches.iter().copied().eq((10..10 + PUNCHES_PER_SECOND as u16).map(host)));
}

#[test]
fn a_node_dials_once_for_each_introduction_that_it_asked_for_and_never_a_private_address() {
    let (mut node, introducers) = Rig::behind_router(&[host(1), host(2)]);
    assert_eq!(node.take(&Message::GetIntroduction), introducers);
    let private = contact(([192, 168, 0, 1], PORT).into());
    node.hear(introducers[0], Message::Introduction(Some(private)));
    for victim in 10..20 {
        node.hear(introducers[1], Message::Introduction(Some(contact(host(victim)))));
    }
    let Contact { key, address } = contact(host(10));
    assert_eq!(node.punched_dials(), [Target::Punched { address, key }]);
}

#[test]
fn a_node_asks_for_no_introduction_while_its_network_holds_up_udp() {
    let (mut node, introducers) = Rig::behind_router(&[host(1)]);
    assert_eq!(node.take(&Message::GetIntroduction), introducers);
    node.give(Input::UdpFails(true));
    node.hear(introducers[0], Message::Introduction(None));
    node.introduce_all((10..).map(host));
    assert_eq!(node.punched_dials(), []);
    node.give(Input::UdpFails(false));
    assert_eq!(node.take(&Message::GetIntroduction), introducers);
}

#[test]
fn an_introducer_whose_relays_never_answer_is_asked_less_and_less() {
    let (mut node, _) = Rig::behind_router(&[host(1)]);
    for victim in 10..6_010 {
        for introducer in node.take(&Message::GetIntroduction) {
            node.hear(introducer, Message::Introduction(Some(contact(host(victim)))));
        }
        node.now += Duration::from_millis(100);
        node.give(Input::Tick);
    }
    let dials = node.punched_dials().len();
    assert!((8..=17).contains(&dials), "{dials} dials in ten minutes");
}

#[test]
fn one_introducer_and_its_accomplices_fill_only_a_few_of_a_nodes_places() {
    let (mut node, _) = Rig::behind_router(&[host(1)]);
    node.introduce_all((10..).map(host));
    assert_eq!(node.punched_dials().len(), RELAYS_PER_SPONSOR);
}

#[test]
fn one_network_group_fills_only_a_few_of_a_nodes_places_whoever_names_it() {
    let group = || (1..=u8::MAX).map(|last| SocketAddr::from(([13, 0, 0, last], PORT)));
    let (mut node, _) = Rig::behind_router(&[1, 2, 3, 4].map(host));
    node.introduce_all(group());
    assert_eq!(node.punched_dials().len(), RELAYS_PER_GROUP);

    let mut node = Rig::new(Role::Leaf, 1);
    node.report(0, Transport::Tcp, seen(), &group().take(8).collect::<Vec<_>>());
    let relays = node.dials.iter().filter(|(_, target)| matches!(target, Target::Relay(_)));
    assert_eq!(relays.count(), RELAYS_PER_GROUP);
}

#[test]
fn a_node_starts_with_dialable_relays_and_gives_most_back_once_it_has_punched_ones() {
    let (mut node, dialable) = Rig::behind_router(&[1, 2, 3, 4, 5, 6, 7, 8].map(host));
    node.introduce_all((10..).map(host));
    assert_eq!(node.punched_dials().len(), PUNCHED_RELAYS);
    let kept = dialable.iter().filter(|peer| !node.closed.contains(peer)).count();
    assert_eq!(kept, OUTBOUND_RELAYS - PUNCHED_RELAYS);
}

#[test]
fn a_maker_whose_peers_are_all_behind_routers_joins_a_dialable_one_and_keeps_it() {
    let (mut node, dialable) = Rig::behind_router(&[1, 2, 3, 4, 5, 6, 7, 8].map(host));
    let mut others = (10..).map(host);
    node.introduce_all(&mut others);
    node.dials.clear();
    dialable
        .iter()
        .for_each(|&peer| drop(node.give(Input::Closed { peer, reason: CloseReason::Reset })));
    // Answers the next dial for a dialable relay, and says whether the node claimed to be in need.
    let mut referred = (100..).map(host);
    let mut next_dial = |node: &mut Rig, admission| {
        let (peer, address) = (0..200).find_map(|_| {
            let is_relay = |(_, to): &(PeerId, Target)| matches!(to, Target::Relay(_));
            let Some(at) = node.dials.iter().rposition(is_relay) else {
                for peer in node.take(&Message::GetPeers) {
                    node.hear(peer, Message::Peers(referred.next().into_iter().collect()));
                }
                node.now += Duration::from_millis(100);
                node.give(Input::Tick);
                return None;
            };
            let (peer, Target::Relay(address)) = node.dials.remove(at) else { return None };
            Some((peer, address))
        })?;
        node.give(Input::Secured { peer, link: quic(contact(address)) });
        let sent = node.give(Input::Connected { peer });
        let is_needy = matches!(sent.first(), Some(Message::Hello(it)) if it.needy.is_some());
        node.hear(peer, welcome(admission, &[referred.next().unwrap()], seen()));
        Some((peer, is_needy))
    };
    assert!((0..2).all(|_| !next_dial(&mut node, Admission::Visitor).unwrap().1));

    node.give(Input::Command(Command::WantHost));
    assert!((0..3).any(|_| next_dial(&mut node, Admission::Visitor).unwrap().1));
    let (kept, is_needy) = next_dial(&mut node, Admission::Admitted).unwrap();
    node.now += Duration::from_secs(1);
    node.give(Input::Tick);
    assert!(is_needy && !node.closed.contains(&kept));
}

#[test]
fn a_dialable_relay_keeps_its_places_for_nodes_that_can_reach_nobody_else() {
    let (mut relay, mut callers) = (Rig::dialable(), (1..).map(host));
    let mut fill = |relay: &mut Rig, profile, needy| -> Vec<PeerId> {
        let call = |from| {
            relay.now += Duration::from_millis(10);
            let hello = Hello { profile, needy, ..hello(true, None) };
            let (peer, is_admitted) = relay.call_over(quic(contact(from)), hello);
            is_admitted.then_some(peer)
        };
        callers.by_ref().map_while(call).collect()
    };
    let stuck = Profile { reach: Reach::RandomPorts, ..Profile::default() };
    let guests = fill(&mut relay, PUNCHED, None);
    let leaves = fill(&mut relay, stuck, None).len();
    fill(&mut relay, dialable(PORT).profile, None);
    let left = guests.iter().filter(|guest| !relay.closed.contains(guest)).count();
    // Of 26 places, guests have a third while the host is idle and an eighth once it is full.
    assert_eq!((guests.len(), leaves, left), (8, 18, 4));

    // The fewer relays a node has, the further the host stretches for it.
    let over = [2, 1, 0].map(|has| fill(&mut relay, stuck, Some(has)).len());
    assert_eq!(over, [leaves, leaves, 3 * leaves]);
}

#[test]
fn a_provider_shares_its_places_between_dialable_and_punched_relays_whichever_come_first() {
    let dialable = dialable(PORT).profile;
    for order in [[dialable, PUNCHED], [PUNCHED, dialable]] {
        let (mut provider, mut callers) = (Rig::provider(), (1..).map(host));
        let admitted = order.map(|profile| {
            let call = |from| {
                let link = Link { key: None, ..quic(contact(from)) };
                let (peer, is_admitted) =
                    provider.call_over(link, Hello { profile, ..hello(true, None) });
                is_admitted.then_some(peer)
            };
            callers.by_ref().map_while(call).collect::<Vec<_>>()
        });
        let stayed =
            admitted.map(|peers| peers.iter().filter(|it| !provider.closed.contains(it)).count());
        assert_eq!(stayed, [PROVIDER_MEMBERS / 2; 2]);
    }
}

#[test]
fn a_dialable_relay_serves_its_leaves_before_its_guests() {
    let mut relay = Rig::dialable();
    let guest = relay.call_from_behind_router(host(1), true);
    let (leaf, _) = relay.call_over(quic(contact(host(2))), hello(true, None));
    let (block, form) = (Blocks::new()["a0"].id(), Form::Plain);
    for peer in [guest, leaf] {
        relay.hear(
            peer,
            Message::GetSlices { block, slices: SliceSet::first(1), outline: false, form },
        );
    }
    let (piece, bytes) = (Piece::Slice(0, form), Bytes::from_static(b"slice"));
    relay.give(Input::Done(Done::Read { block, piece, bytes: Some(bytes.clone()) }));
    assert_eq!(relay.take(&Message::Slice { block, index: 0, form, bytes }), [leaf, guest]);
}

#[test]
fn a_node_whose_port_is_mapped_too_late_for_the_first_call_asks_for_another() {
    use Admission::{Needed, Visitor};
    for (admission, is_called) in [(Visitor, false), (Needed, false), (Visitor, true)] {
        let mut node = Rig::listener();
        let first = node.dials[0].0;
        let [Message::Hello(asked)] = &node.give(Input::Connected { peer: first })[..] else {
            panic!()
        };
        let block = Blocks::new()["a0"].id();
        let (ledger, time_ms) = (Some(true_ledger(block)), at(node.now).unix.as_millis() as u64);
        let claim = Claim { nonce: asked.nonce, ..Claim::new(0, (block, ledger), time_ms, 5) };
        let (fresh, referrals) = (Some(claim.sign(&NETWORK, &key(0))), [1, 2, 3].map(host).into());
        let welcome = Welcome { fresh, referrals, ..bare_welcome(admission) };
        node.hear(first, Message::Welcome(welcome.into()));
        (1..=3).for_each(|relay| _ = node.join(Target::Relay(host(relay))));
        // While it was short of relays, it may have begun another visit to the provider.
        for (peer, target) in std::mem::take(&mut node.dials) {
            if target == Target::Provider(0) && peer != first {
                node.give(Input::Closed { peer, reason: CloseReason::Reset });
            }
        }

        node.give(Input::Mapped { port: Some(50_000) });
        if is_called {
            node.call(host(9), hello(false, None));
        }
        node.now += CALL_BACK_TAKES;
        node.give(Input::Tick);
        assert_eq!(node.dials.len(), usize::from(!is_called));
    }
}

#[test]
fn a_relay_names_its_address_in_the_other_ip_version_once_it_has_been_called_there() {
    let (mut relay, _) = Rig::behind_router(&[]);
    let also_at = |relay: &mut Rig, from| {
        let (caller, _) = relay.call_over(quic(contact(from)), hello(false, None));
        let welcome = relay.sent.iter().find_map(|sent| match sent {
            (to, Message::Welcome(welcome)) if *to == caller => Some(welcome),
            _ => None,
        });
        welcome.unwrap().also_at
    };
    assert_eq!(also_at(&mut relay, host_v6(1)), None);
    relay.call(host(999), hello(false, None));
    assert_eq!(also_at(&mut relay, host_v6(2)), Some((seen().ip(), PORT).into()));
    assert_eq!(also_at(&mut relay, host(3)), None);
}

#[test]
fn a_node_claims_no_wait_at_a_dialable_relay_for_a_run_that_a_punched_one_offers() {
    let mut blocks = Blocks::new();
    blocks.fork("a", "a20", 100);
    let claims = |punched_offers: bool| {
        let (mut node, relays) = Rig::behind_router(&[host(1)]);
        let peers = [node.call_from_behind_router(host(2), true), relays[0]];
        for block in (1..=120).map(|height| &blocks[&format!("a{height}")]) {
            node.hear(relays[0], Message::Tip { tip: block.id(), headers: vec![*block.header()] });
        }
        node.now += Duration::from_millis(300);
        let bare = (0..3).map(kestrel_chain::Span).collect();
        let runs = std::sync::Arc::new(HeldRuns { bare, ..HeldRuns::default() });
        for &peer in &peers[usize::from(!punched_offers)..] {
            node.hear(peer, Message::HoldsRuns(runs.clone()));
            node.hear(peer, Message::Holds { from: 0, to: blocks["a120"].id() });
        }
        peers.map(|peer| {
            node.sent.iter().find_map(|(to, message)| match message {
                Message::GetRun { waited_ms, .. } if *to == peer => Some(*waited_ms),
                _ => None,
            })
        })
    };
    assert_eq!([false, true].map(claims), [[None, Some(300)], [Some(300), Some(0)]]);
}
