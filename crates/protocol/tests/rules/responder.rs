//! How a provider answers datagrams.

use std::net::SocketAddr;
use std::time::Duration;

use kestrel_protocol::limits::{
    COOKIE_EPOCH, INVITATION_INTERVAL, QUESTION_BYTES, UNPROVEN_BURST, UNPROVEN_INTERVAL,
};
use kestrel_protocol::*;

use crate::provider::Provider;
use crate::world::{Blocks, NETWORK, key};

struct Host {
    provider: Provider,
    responder: Responder,
    asked: u64,
    /// What its askers name.
    known: KnownBlocks,
}

fn stranger(group: u32, host: u8) -> SocketAddr {
    (std::net::Ipv4Addr::from_bits((11 << 24) + (group << 8) + u32::from(host)), 40_000).into()
}

impl Host {
    fn new() -> Self {
        let mut blocks = Blocks::new();
        blocks.has_udp = true;
        let responder = Responder::new(key(0), [3; 32]);
        let mut host =
            Self { provider: Provider::in_world(blocks, 1), responder, asked: 0, known: [None; 2] };
        host.replies();
        host
    }

    /// Returns the question's bytes.
    fn ask(&mut self, remote: SocketAddr, cookie: Option<Cookie>, waits: bool) -> Vec<u8> {
        let known = self.known;
        self.asked += 1;
        let nonce = u128::from(self.asked).to_le_bytes();
        let bytes = Question { network: NETWORK, nonce, cookie, waits, known }.encode();
        self.hear(remote, &bytes);
        bytes
    }

    fn hear(&mut self, remote: SocketAddr, bytes: &[u8]) {
        self.responder.receive(self.provider.now, Asker { remote, local: None }, bytes);
    }

    /// What the responder sends now, with no help from the machine.
    fn sent(&mut self) -> Vec<(SocketAddr, Vec<u8>)> {
        let sent = std::iter::from_fn(|| self.responder.poll(self.provider.now));
        sent.map(|reply| (reply.asker.remote, reply.finish())).collect()
    }

    /// The same, after a few milliseconds in which the two have heard from each other.
    fn replies(&mut self) -> Vec<(SocketAddr, Vec<u8>)> {
        self.provider.now += Duration::from_millis(5);
        if let Some(tally) = self.responder.poll_tally(self.provider.now) {
            self.provider.give(Input::Questioned(Box::new(tally)));
        }
        self.provider.give(Input::Tick);
        self.provider.briefings.drain(..).for_each(|it| self.responder.brief(Some(it)));
        self.sent()
    }

    fn answers(&mut self) -> Vec<(SocketAddr, Answer)> {
        let answer = |(to, bytes): (_, Vec<u8>)| match Datagram::decode(&bytes) {
            Some(Datagram::Answer(answer)) => Some((to, *answer)),
            _ => None,
        };
        self.replies().into_iter().filter_map(answer).collect()
    }

    /// The blocks that it signs now.
    fn signed(&mut self) -> Vec<String> {
        let answers = self.answers();
        let name = |answer: &Answer| self.provider.blocks.name(claim(answer).block).to_owned();
        answers.iter().map(|(_, answer)| name(answer)).collect()
    }

    fn cookie_for(&mut self, remote: SocketAddr) -> Cookie {
        self.ask(remote, None, false);
        self.answers()[0].1.remarks.cookie
    }
}

fn claim(answer: &Answer) -> &Claim {
    let Signed::Statement(statement) = &answer.signed else { panic!("{answer:?}") };
    &statement.claim
}

#[test]
fn an_answer_is_a_statement_whose_nonce_no_visitor_can_have_signed() {
    let mut host = Host::new();
    host.provider.meet_relays(10);
    let question = host.ask(stranger(0, 1), None, true);
    let [(to, answer)] = &host.answers()[..] else { panic!() };
    let Signed::Statement(mut statement) = answer.signed.clone() else { panic!() };
    let nonce = Some(answer.nonce(QuestionHash::of(&question)));
    statement.claim.nonce = nonce;
    assert!(statement.is_signed(&host.provider.blocks.rules(1)));
    assert_eq!([*to, answer.remarks.seen], [stranger(0, 1); 2]);
    assert!((1..=4).contains(&answer.remarks.referrals.len()));

    host.provider.visit(Hello { nonce, ..Hello::default() });
    assert_eq!(host.provider.answered(), None);
    assert!(host.provider.ask().is_some());
}

#[test]
fn an_answer_has_the_few_headers_that_its_asker_lacks_and_stays_small_for_an_unproven_address() {
    let mut host = Host::new();
    host.provider.meet_relays(10);
    host.provider.blocks.fork("x", "a1", 9);
    (2..=7).for_each(|height| host.provider.full_node_reaches(&format!("a{height}")));
    let cookie = host.cookie_for(stranger(0, 1));
    for (known, counts) in [
        (["a7", "a6"], [0, 0]),
        (["a6", "a2"], [1, 1]),
        (["x9", "a6"], [1, 1]),
        (["a3", "x5"], [0, 4]),
        (["x2", "x6"], [0, 0]),
    ] {
        host.known = known.map(|name| Some(host.provider.blocks[name].id()));
        for (cookie, count) in [None, Some(cookie)].into_iter().zip(counts) {
            host.ask(stranger(0, 1), cookie, false);
            let [(_, bytes)] = &host.replies()[..] else { panic!() };
            let Some(Datagram::Answer(answer)) = Datagram::decode(bytes) else { panic!() };
            let block = |height: usize| &host.provider.blocks[&format!("a{height}")[..]];
            let lacked = (8 - count..8).map(|height| *block(height).header()).collect();
            assert_eq!(answer.remarks.headers.after(Some(block(7 - count).hash())), Some(lacked));
            assert!(cookie.is_some() || bytes.len() < 2 * QUESTION_BYTES, "{}", bytes.len());
        }
    }
}

#[test]
fn a_question_that_waits_gets_the_tip_that_the_full_node_has_after_it() {
    let mut host = Host::new();
    (host.provider.full_node, host.provider.is_hung) = (Some("a2".into()), false);
    host.ask(stranger(0, 1), None, true);
    assert_eq!(host.sent(), []);
    assert_eq!(host.signed(), ["a2"]);
}

#[test]
fn any_other_waits_for_neither_the_full_node_nor_the_machine_and_says_how_old_its_word_is() {
    let mut host = Host::new();
    host.provider.is_hung = true;
    host.provider.now += Duration::from_millis(995);
    host.ask(stranger(0, 1), None, true);
    host.ask(stranger(0, 2), None, false);
    let [(to, bytes)] = &host.sent()[..] else { panic!() };
    let Some(Datagram::Answer(answer)) = Datagram::decode(bytes) else { panic!() };
    assert_eq!((*to, answer.remarks.held_ms), (stranger(0, 2), -1_000));
    assert_eq!(host.signed(), [""; 0]);
}

#[test]
fn a_word_that_has_been_replaced_never_passes_for_the_newer_one() {
    let mut host = Host::new();
    host.provider.full_node_reaches("a2");
    let Some(Word::Claim(newer)) = host.provider.briefings.pop().and_then(|it| it.word) else {
        panic!()
    };
    host.provider.briefings.clear();
    host.provider.now += Duration::from_millis(50);
    host.ask(stranger(0, 1), None, false);
    let Some(Datagram::Answer(late)) = Datagram::decode(&host.sent()[0].1) else { panic!() };
    assert!(claim(&late).block != newer.block && claim(&late).time_ms < newer.time_ms);
}

#[test]
fn it_falls_silent_with_its_machine_or_its_full_node() {
    let hangs: fn(&mut Host) = |host| host.provider.now += Duration::from_secs(8);
    let stops: fn(&mut Host) = |host| host.responder.brief(None);
    let loses_source: fn(&mut Host) = |host| {
        host.provider.is_hung = true;
        host.provider.wait(9);
        host.replies();
    };
    for fail in [hangs, stops, loses_source] {
        let mut host = Host::new();
        fail(&mut host);
        host.ask(stranger(0, 1), None, false);
        assert_eq!(host.sent(), []);
    }
}

#[test]
fn other_networks_and_versions_and_short_questions_get_no_reply() {
    let mut host = Host::new();
    let good =
        Question { network: NETWORK, nonce: [1; 16], cookie: None, waits: false, known: [None; 2] };
    let mut older = good.encode();
    older[1] -= 1;
    let foreign = Question { network: [0; 32], ..good.clone() }.encode();
    for (bytes, replies) in
        [(&older[..], 0), (&foreign, 0), (&good.encode()[..159], 0), (&good.encode(), 1)]
    {
        host.hear(stranger(0, 1), bytes);
        assert_eq!(host.replies().len(), replies);
    }
}

#[test]
fn forged_questions_draw_fewer_bytes_to_their_victim_than_they_cost() {
    let mut host = Host::new();
    host.provider.meet_relays(10);
    let (mut larger, mut bytes, stolen) = (0, 0, host.cookie_for(stranger(1, 1)));
    for turn in 0..1_000 {
        host.provider.pass(Duration::from_millis(5));
        host.ask(stranger(0, turn as u8), (turn % 2 == 0).then_some(stolen), false);
        for (_, reply) in host.replies() {
            (larger, bytes) =
                (larger + usize::from(reply.len() > QUESTION_BYTES), bytes + reply.len());
        }
    }
    let share = UNPROVEN_BURST as usize + 10_000 / UNPROVEN_INTERVAL.as_millis() as usize;
    assert!(
        (100..=share / 2).contains(&larger) && bytes < 500 * QUESTION_BYTES,
        "{larger}, {bytes}"
    );
}

#[test]
fn a_cookie_lifts_the_share_of_its_own_address_for_a_while() {
    let mut host = Host::new();
    let cookie = host.cookie_for(stranger(0, 1));
    let mut answered_of_200 = |pause, remote: SocketAddr| {
        host.provider.wait(pause);
        host.replies();
        let ask = |_| {
            host.ask(remote, Some(cookie), false);
            host.answers().len()
        };
        (0..200).map(ask).sum::<usize>()
    };
    let (epoch, other_port) = (COOKIE_EPOCH.as_secs(), (stranger(0, 1).ip(), 9).into());
    assert_eq!(answered_of_200(epoch, other_port), 200);
    assert!(answered_of_200(10, stranger(0, 2)) < 100);
    assert!(answered_of_200(epoch, stranger(0, 1)) < 100);
}

#[test]
fn under_tenfold_overload_it_fills_its_part_of_the_line_and_proven_addresses_go_first() {
    let mut host = Host::new();
    let (modest, greedy) = (stranger(0, 1), stranger(1, 1));
    let [modest_cookie, greedy_cookie] = [modest, greedy].map(|it| host.cookie_for(it));
    for flooder in [None, Some(greedy)] {
        let (mut line_bytes, mut answers, mut to_modest) = (0, 0, 0);
        // The line of 1 MiB a second has room for about 13 answers in each 5 ms.
        for turn in 0..400 {
            for number in 0..130 {
                let from = flooder.unwrap_or(stranger(2 + 130 * turn + number, 1));
                host.ask(from, flooder.map(|_| greedy_cookie), true);
            }
            if turn % 20 == 0 && turn < 200 {
                host.ask(modest, Some(modest_cookie), true);
            }
            for (to, bytes) in host.replies() {
                line_bytes += bytes.len() + 66;
                answers += usize::from(bytes.len() > QUESTION_BYTES);
                to_modest += usize::from(to == modest);
            }
        }
        let percent = line_bytes * 100 / (2 << 20);
        assert!((68..=71).contains(&percent), "{percent}% of the line");
        assert!(answers > 4_600 && to_modest == 10, "{answers}, {to_modest}");
    }
    let stats = host.provider.machine.stats();
    assert!(stats.cookies_sent > 0 && stats.questions_shed > stats.questions_answered, "{stats:?}");
}

#[test]
fn a_free_place_draws_only_a_few_of_a_crowd() {
    let mut host = Host::new();
    let ask = |group| {
        host.ask(stranger(group, 1), None, true);
        host.answers().iter().filter(|(_, it)| it.remarks.invites.is_some()).count()
    };
    let invited: usize = (0..1_000).map(ask).sum();
    assert!(
        (32..=33 + 5_000 / INVITATION_INTERVAL.as_millis() as usize).contains(&invited),
        "{invited}"
    );
}

#[test]
fn on_a_thin_line_it_draws_fewer() {
    let mut host = Host::new();
    host.provider.wait(1);
    let briefing = host.provider.briefings.pop().unwrap();
    let mut invited = 0;
    for group in 0..100 {
        host.provider.now += Duration::from_millis(100);
        let at = host.provider.now;
        host.responder.brief(Some(Briefing { rate: 10_000, at, ..briefing.clone() }));
        host.ask(stranger(group, 1), None, false);
        let Some(Datagram::Answer(answer)) = Datagram::decode(&host.sent()[0].1) else { panic!() };
        invited += usize::from(answer.remarks.invites.is_some());
    }
    assert_eq!(invited, 4 + 3);
}

#[test]
fn only_a_proven_address_is_called_back_and_listed() {
    let mut host = Host::new();
    let cookie = host.cookie_for(stranger(0, 1));
    for from in [stranger(0, 1), stranger(5, 1)] {
        host.hear(from, &Registration { cookie, port: 7_413 }.encode());
    }
    assert_eq!(host.replies(), []);
    host.ask(stranger(9, 1), None, true);
    assert_eq!(host.answers()[0].1.remarks.referrals, [(stranger(0, 1).ip(), 7_413).into()]);
}

#[test]
fn a_provider_that_lists_no_relays_asks_only_a_part_of_a_crowd_to_register() {
    let (mut host, mut answers) = (Host::new(), Vec::new());
    for step in 0..600 {
        (0..5).for_each(|it| _ = host.ask(stranger(5 * step + it, 1), None, false));
        answers.extend(host.answers());
    }
    let asked = answers.iter().filter(|(_, it)| it.remarks.wants_relays).count();
    // Its line carries 2,300 answers a second, and this crowd has asked for 3 s.
    assert!(answers.len() == 3_000 && (700..800).contains(&asked), "{asked} of {}", answers.len());
}
