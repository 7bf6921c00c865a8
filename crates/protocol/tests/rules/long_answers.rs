//! Calls whose answers are long, on lines from 128 kbit/s to 300 Mbit/s. All times are the test's own.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_protocol::limits::{ANSWER_KEPT_FOR, CALL_TIMEOUT, MAX_MESSAGE_BYTES};
use kestrel_protocol::*;

use crate::call_line::Conduct::{self, Honest, Silent, Trickles};
use crate::call_line::{Line, ROUND_TRIP, answer_of};
use crate::provider::{MEMBER, Provider};

const SLOWEST: u64 = 16_000;
const FASTEST: u64 = 37_500_000;
const PIECE: usize = 128 << 10;
const SECOND: Duration = Duration::from_secs(1);

fn bulk(bytes: usize) -> Terms {
    Terms { bytes, urgency: Urgency::Bulk, patience: SECOND }
}

#[derive(Debug)]
struct Outcome {
    takes: Duration,
    carried: usize,
    /// The longest wait for one of the short answers that were asked for meanwhile, in the second half.
    slowest_short: Duration,
}

/// Fetches as the services do: 16 pieces at a time, each of one more host when it is late or fails.
fn fetch(line: &mut Line, hosts: usize, pieces: usize, limit: Duration) -> Outcome {
    fetch_on(bulk(PIECE), line, hosts, pieces, limit)
}

fn fetch_on(
    terms: Terms,
    line: &mut Line,
    hosts: usize,
    pieces: usize,
    limit: Duration,
) -> Outcome {
    let (began, mut turn, mut asked, mut done) = (line.now, 0, 0, 0);
    let mut calls = BTreeMap::new();
    let (mut short, mut short_at, mut slowest_short) = (None, began, Duration::ZERO);
    let mut again = None;
    while done < pieces && line.now < began + limit {
        for piece in again.take().into_iter().chain(asked..pieces.min(done + 16)) {
            turn += 1;
            calls.insert(line.ask(turn % hosts, PIECE, terms), piece);
            asked = asked.max(piece + 1);
        }
        if short.is_none() && line.now >= short_at + SECOND {
            (short, short_at) = (Some(line.ask(0, 500, Terms::SMALL)), line.now);
        }
        match line.next_event(SECOND) {
            Some(Event::Answered { call, body }) if short.take_if(|it| *it == call).is_some() => {
                assert!(body == Some(answer_of(500)), "a short call failed at {:?}", line.now);
                let counts = 2 * done >= pieces;
                slowest_short = slowest_short.max((line.now - short_at) * u32::from(counts));
            }
            Some(Event::Late { call }) => again = calls.get(&call).copied(),
            Some(Event::Answered { call, body: None }) => {
                again = calls.remove(&call).filter(|piece| !calls.values().any(|it| it == piece))
            }
            Some(Event::Answered { call, body }) if let Some(piece) = calls.remove(&call) => {
                assert!(body == Some(answer_of(PIECE)));
                calls.extract_if(.., |_, it| *it == piece).for_each(|(it, _)| line.withdraw(it));
                done += 1;
            }
            _ => {}
        }
    }
    Outcome { takes: line.now - began, carried: line.carried, slowest_short }
}

#[test]
fn a_fetch_takes_little_more_than_its_line_needs_whatever_the_line_and_the_hosts() {
    let mixed = [Honest, Silent, Honest, Trickles(500), Honest, Trickles(3_000), Honest, Silent];
    let crowds: [&[Conduct]; 3] = [&[Honest; 8], &[Honest; 2], &mixed];
    let mut misses = Vec::new();
    for (seed, rate) in (0..).zip([SLOWEST, 37_500, 125_000, 1_250_000, FASTEST]) {
        for (hosts, loss) in crowds.iter().flat_map(|hosts| [(hosts, 0.0), (hosts, 0.02)]) {
            let pieces = (rate as usize / 2_000).clamp(32, 100);
            let needs = Duration::from_secs_f64((pieces * PIECE) as f64 / rate as f64);
            let limit = match hosts.contains(&Silent) {
                true => needs.mul_f64(1.5) + 30 * SECOND,
                false => needs.mul_f64(1.15) + 15 * SECOND,
            };
            let outcome =
                fetch(&mut Line::new(rate, loss, hosts, seed), hosts.len(), pieces, limit);
            let copies = outcome.carried as f64 / (pieces * PIECE) as f64;
            let row = format!(
                "{rate} B/s, loss {loss}, {hosts:?}: needs {needs:.1?}, {copies:.2} copies, {outcome:.1?}"
            );
            println!("{row}");
            if outcome.takes >= limit || copies > 1.3 || outcome.slowest_short > 5 * SECOND {
                misses.push(row);
            }
        }
    }
    assert!(misses.is_empty(), "{misses:#?}");
}

#[test]
fn a_fetch_speeds_up_on_a_quick_line_with_a_long_round_trip() {
    let trips_taken = [650, 1_200, 2_000].map(Duration::from_millis).map(|round_trip| {
        let mut line = Line::new(6_250_000, 0.0, &[Honest; 6], 0);
        line.round_trip = round_trip;
        // A node has met its relays before it fetches a snapshot.
        (0..6).for_each(|host| _ = line.ask(host, 500, Terms::SMALL));
        (0..6).for_each(|_| assert!(line.next_event(10 * round_trip).is_some()));
        let terms = Terms { bytes: PIECE, urgency: Urgency::Newest, patience: 3 * SECOND };
        let outcome = fetch_on(terms, &mut line, 6, 100, 100 * round_trip);
        println!("{round_trip:?}: {outcome:.1?}");
        outcome.takes.div_duration_f64(round_trip) as u32
    });
    assert!(trips_taken.iter().all(|trips| *trips < 30), "{trips_taken:?}");
}

#[test]
fn a_fetch_speeds_up_after_the_round_trip_has_grown_long() {
    let mut line = Line::new(6_250_000, 0.0, &[Honest; 6], 0);
    (0..6).for_each(|host| _ = line.ask(host, 500, Terms::SMALL));
    (0..6).for_each(|_| assert!(line.next_event(SECOND).is_some()));
    line.round_trip = 2 * SECOND;
    let terms = Terms { bytes: PIECE, urgency: Urgency::Newest, patience: 3 * SECOND };
    let outcome = fetch_on(terms, &mut line, 6, 100, 2_000 * SECOND);
    assert!(outcome.takes < 30 * line.round_trip, "{outcome:.1?}");
}

#[test]
fn a_fetch_recovers_from_a_round_trip_that_grows_while_it_runs() {
    let trips_taken = [1_200, 2_000].map(Duration::from_millis).map(|round_trip| {
        let mut line = Line::new(1_250_000, 0.0, &[Honest; 6], 0);
        let terms = Terms { bytes: PIECE, urgency: Urgency::Newest, patience: 3 * SECOND };
        line.later_round_trip = Some((line.now + 2 * SECOND, round_trip));
        let outcome = fetch_on(terms, &mut line, 6, 200, 200 * round_trip);
        println!("{round_trip:?}: {outcome:.1?}");
        outcome.takes.div_duration_f64(round_trip) as u32
    });
    assert!(trips_taken.iter().all(|trips| *trips < 50), "{trips_taken:?}");
}

/// Whether the call was late, whether its answer came whole, and how long it took to end.
fn one_call(line: &mut Line, length: usize, terms: Terms) -> (bool, bool, Duration) {
    let (began, mut is_late) = (line.now, false);
    line.ask(0, length, terms);
    loop {
        match line.next_event(600 * SECOND).expect("every call ends") {
            Event::Answered { body, .. } => {
                return (is_late, body == Some(answer_of(length)), line.now - began);
            }
            _ => assert!(!std::mem::replace(&mut is_late, true), "it was late twice"),
        }
    }
}

#[test]
fn an_answer_that_needs_a_minute_of_the_line_arrives() {
    let line = &mut Line::new(SLOWEST, 0.0, &[Honest], 0);
    let (_, is_whole, takes) = one_call(line, 900_000, bulk(300_000));
    assert!(is_whole && takes < 66 * SECOND, "{takes:?}");
}

#[test]
fn on_a_fast_line_an_answer_of_about_the_guessed_length_takes_one_round_trip() {
    let line = &mut Line::new(FASTEST, 0.0, &[Honest], 0);
    one_call(line, 1, Terms::SMALL);
    let newest = Terms { urgency: Urgency::Newest, ..bulk(14_000) };
    let takes_one = |line: &mut Line, length, terms| {
        let (is_late, is_whole, takes) = one_call(line, length, terms);
        !is_late && is_whole && takes < ROUND_TRIP * 3 / 2
    };
    assert!(takes_one(line, 50_000, Terms::SMALL) && takes_one(line, 60_000, newest));
    // A longer one needs a line that has been measured.
    fetch(line, 1, 32, 10 * SECOND);
    assert!(takes_one(line, 250_000, bulk(PIECE)));
}

#[test]
fn a_host_that_is_silent_or_trickles_is_late_once_and_loses_its_call() {
    for (conduct, length, terms, ends_by) in [
        (Silent, PIECE, bulk(PIECE), 21),
        (Trickles(400), PIECE, bulk(PIECE), 25),
        // A length that the host has made up buys it little time.
        (Trickles(10_000), 4_000_000, bulk(PIECE), 80),
        (Trickles(10_000), 4_000_000, Terms::SMALL, 23),
    ] {
        let line = &mut Line::new(FASTEST, 0.0, &[conduct], 0);
        let (is_late, is_whole, takes) = one_call(line, length, terms);
        assert_eq!((is_late, is_whole), (terms != Terms::SMALL, false), "{conduct:?}");
        assert!((CALL_TIMEOUT..ends_by * SECOND).contains(&takes), "{conduct:?}: {takes:?}");
    }
}

#[test]
fn a_host_cannot_sit_on_one_call_behind_those_that_it_answers() {
    let mut bench = crate::bench::Bench::synced(1);
    let ask = |call| {
        let (to, service, body) = (Callee::Provider(0), Service::Wallet, Default::default());
        Input::Command(Command::Ask { call, to, service, body, terms: bulk(4_000) })
    };
    bench.give(ask(0));
    for call in 1..=30 {
        bench.give(ask(call));
        bench.wait_tenths(1);
        bench.relay(0, Message::Answer { call, body: Some(answer_of(4_000)) });
    }
    assert_eq!(bench.late_calls, [0]);
}

#[test]
fn a_call_that_times_out_before_its_first_part_is_withdrawn() {
    let mut bench = crate::bench::Bench::synced(1);
    let (to, service, body) = (Callee::Provider(0), Service::Wallet, Default::default());
    bench.give(Input::Command(Command::Ask { call: 1, to, service, body, terms: bulk(PIECE) }));
    bench.wait(CALL_TIMEOUT.as_secs() + 1);
    assert_eq!(bench.ended_calls, [(1, false)]);
    assert!(bench.sent.contains(&Message::Withdraw { call: 1 }));
}

#[test]
fn hosts_that_stall_in_their_answers_hold_up_no_prompt_call_and_no_other_for_long() {
    for (terms, within) in [(Terms::SMALL, SECOND), (bulk(1_000_000), 4 * SECOND)] {
        let mut hosts = [Trickles(8_000); 9];
        hosts[0] = Honest;
        let mut line = Line::new(FASTEST, 0.0, &hosts, 0);
        (1..9).for_each(|host| _ = line.ask(host, 4_000_000, Terms::SMALL));
        assert!(line.next_event(SECOND).is_none());
        let (_, is_whole, takes) = one_call(&mut line, 1_000_000, terms);
        assert!(is_whole && takes < within, "{terms:?}: {takes:?}");
    }
}

#[test]
fn a_withdrawal_stops_the_rest_of_an_answer() {
    let mut line = Line::new(SLOWEST, 0.0, &[Honest], 0);
    let call = line.ask(0, 2_000_000, Terms { patience: Duration::MAX, ..bulk(1_000) });
    assert!(line.next_event(SECOND).is_none());
    line.withdraw(call);
    assert!(line.next_event(200 * SECOND).is_none());
    assert!(line.carried < 300_000, "{}", line.carried);
}

/// The member says these, and each call gets an answer of this length. Returns the bytes of the parts that
/// follow, and the calls that are refused.
fn parts_sent(provider: &mut Provider, messages: Vec<Message>, length: usize) -> (usize, Vec<u64>) {
    provider.sent.clear();
    for message in messages {
        let asked = if let Message::Ask { call, .. } = message { Some(call) } else { None };
        provider.give(Input::Received { peer: MEMBER, message });
        if let Some(call) = asked {
            let body = Some(answer_of(length));
            provider.give(Input::Command(Command::Answer { peer: MEMBER, call, body }));
        }
    }
    (0..100).for_each(|_| provider.pass(Duration::from_millis(10)));
    let (mut bytes_sent, mut refused) = (0, Vec::new());
    for message in &provider.sent {
        match message {
            Message::AnswerPart { bytes, .. } => bytes_sent += bytes.len(),
            Message::Answer { call, body: None } => refused.push(*call),
            _ => {}
        }
    }
    (bytes_sent, refused)
}

fn ask(call: u64, window: u32) -> Message {
    Message::Ask {
        call,
        service: Service::Snapshot,
        body: Default::default(),
        window: Some(window),
    }
}

#[test]
fn a_host_sends_what_the_caller_allows_and_nothing_after_a_withdrawal() {
    let provider = &mut Provider::new();
    let more = |up_to| Message::More { call: 1, up_to };
    assert_eq!(parts_sent(provider, vec![ask(1, 9_000)], 100_000), (9_000, vec![]));
    assert_eq!(parts_sent(provider, vec![more(5_000)], 0), (0, vec![]));
    assert_eq!(parts_sent(provider, vec![more(30_000)], 0), (21_000, vec![]));
    let withdrawn = vec![Message::Withdraw { call: 1 }, more(u32::MAX)];
    assert_eq!(parts_sent(provider, withdrawn, 0), (0, vec![1]));
}

#[test]
fn a_host_holds_unread_answers_only_within_bounds_of_size_and_time() {
    let (provider, length) = (&mut Provider::new(), MAX_MESSAGE_BYTES / 2 + 1);
    let asks = (1..=4).map(|call| ask(call, 0)).collect();
    assert_eq!(parts_sent(provider, asks, length), (0, vec![3, 4]));
    provider.wait(ANSWER_KEPT_FOR.as_secs());
    let again = vec![Message::More { call: 1, up_to: 9_000 }, ask(5, 4_000)];
    assert_eq!(parts_sent(provider, again, length), (4_000, vec![]));
}

#[test]
fn a_caller_cannot_make_a_host_hold_short_answers_or_two_of_one_number() {
    let provider = &mut Provider::new();
    parts_sent(provider, vec![ask(1, 0)], 100);
    assert!(provider.sent.contains(&Message::Answer { call: 1, body: Some(answer_of(100)) }));
    let twice = vec![ask(2, 0), ask(2, 0), Message::More { call: 2, up_to: u32::MAX }];
    assert_eq!(parts_sent(provider, twice, 9_000), (9_000, vec![]));
    assert_eq!(parts_sent(provider, vec![ask(2, 9_000)], 9_000), (9_000, vec![]));
}

#[test]
fn a_part_that_is_out_of_place_or_was_not_asked_for_fails_its_call() {
    let most = limits::PROMPT_CALL_WINDOW;
    for (parts, is_whole) in [
        (vec![(20, 0, 10), (20, 10, 10)], true),
        (vec![(20, 10, 10)], false),
        (vec![(20, 0, 10), (20, 0, 10)], false),
        (vec![(20, 0, 10), (21, 10, 10)], false),
        (vec![(20, 0, 21)], false),
        (vec![(u32::MAX, 0, 10)], false),
        (vec![(most as u32 + 1, 0, most + 1)], false),
    ] {
        let mut bench = crate::bench::Bench::synced(1);
        let (to, service, body) = (Callee::Provider(0), Service::Wallet, Default::default());
        bench.give(Input::Command(Command::Ask {
            call: 1,
            to,
            service,
            body,
            terms: Terms::SMALL,
        }));
        for &(length, offset, bytes) in &parts {
            bench
                .relay(0, Message::AnswerPart { call: 1, length, offset, bytes: answer_of(bytes) });
        }
        assert_eq!(bench.ended_calls, [(1, is_whole)], "{parts:?}");
    }
}
