//! A provider under more callers than it can serve, with a driver whose time is counted and not measured.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::time::Duration;

use kestrel_protocol::*;

use crate::bench::{Bench, Script};
use crate::provider::Provider;
use crate::world::{Blocks, NETWORK, START, at, key};

const ROUND_TRIP: Duration = Duration::from_millis(80);
/// A caller leaves if it is not served in this time.
const PATIENCE: Duration = Duration::from_secs(2);
const INPUT_TAKES: Duration = Duration::from_micros(2);
const WARM_UP: Duration = Duration::from_secs(6);
const SECONDS: u32 = 4;

/// What the provider did after the warm-up. Its upload cap is 1 MiB/s.
#[derive(Default)]
struct Tally {
    answered: u32,
    served: u32,
    /// It had answered their handshakes, and closed them unserved.
    dropped: u32,
    /// The handshakes that it answered in each tenth of a second.
    tenths: Vec<u32>,
    shed: u32,
}

/// What each caller comes for.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Visit {
    /// The bytes of its question and of the answer.
    Call([usize; 2]),
    /// The line loses the question, and the connection times out.
    LostCall,
    /// The line loses only the end of the connection, which times out.
    Nonce,
}

/// Callers come from many networks at `rate`.
fn play(rate: u32, handshake_takes: Duration, visit: Visit) -> Tally {
    let call_bytes = if let Visit::Call(bytes) = visit { Some(bytes) } else { None };
    let nonce = (visit == Visit::Nonce).then_some([1; 16]);
    let role = Role::Provider { id: 0, key: Box::new(key(0)) };
    let mut machine =
        Blocks::new().machine_with(role, 2, START, std::sync::Arc::new(DirectVerifier));
    let [question, answer] =
        call_bytes.unwrap_or_default().map(|bytes| bytes::Bytes::from(vec![0; bytes]));
    let called_at = |peer: PeerId| START + Duration::from_secs(peer.0 / 2) / rate;
    let (begins, ends) = (START + WARM_UP, START + WARM_UP + Duration::from_secs(SECONDS.into()));
    let mut tally = Tally { tenths: vec![0; 10 * SECONDS as usize], ..Tally::default() };
    let (mut now, mut callers, mut inputs) = (START, 0, VecDeque::<(Duration, Input)>::new());
    let post = |inputs: &mut VecDeque<(Duration, Input)>, due, input| {
        inputs.insert(inputs.partition_point(|(other, _)| *other <= due), (due, input));
    };
    let mut swamped_until = Duration::ZERO;
    while now < ends {
        let peer = PeerId::accepted(callers);
        let (due, input) =
            inputs.pop_front_if(|(due, _)| *due <= called_at(peer)).unwrap_or_else(|| {
                callers += 1;
                let from = (Ipv4Addr::from_bits(11 << 24 | (callers as u32) << 8), 1).into();
                (called_at(peer), Input::Accepted { peer, from })
            });
        let is_ignored = due < swamped_until && matches!(input, Input::Accepted { .. });
        let input = if is_ignored { Input::Tick } else { input };
        now = now.max(due) + INPUT_TAKES;
        machine.handle(at(now), input);
        while let Some(output) = machine.poll() {
            let counts = (begins..ends).contains(&now);
            match output {
                Output::Answer { peer } => {
                    if counts {
                        tally.answered += 1;
                        tally.tenths[(now - begins).as_millis() as usize / 100] += 1;
                    }
                    now += handshake_takes;
                    post(&mut inputs, now, Input::CaughtUp { peer });
                    let hello =
                        Hello { version: VERSION, network: NETWORK, nonce, ..Hello::default() };
                    let ask = Message::Ask {
                        call: 1,
                        service: Service::Wallet,
                        body: question.clone(),
                        window: None,
                    };
                    let [hello, ask] = [Message::Hello(hello.into()), ask]
                        .map(|message| Input::Received { peer, message });
                    let loss = Input::Closed { peer, reason: CloseReason::TimedOut };
                    for input in [hello, if call_bytes.is_some() { ask } else { loss }] {
                        post(&mut inputs, now + ROUND_TRIP, input);
                    }
                }
                Output::Event(Event::Asked { peer, call, .. }) => {
                    let body = Some(answer.clone());
                    post(&mut inputs, now, Input::Command(Command::Answer { peer, call, body }));
                }
                Output::Send { peer, message: Message::Answer { .. }, .. } => {
                    tally.served += u32::from(counts && now < called_at(peer) + PATIENCE);
                    post(&mut inputs, now, Input::Closed { peer, reason: CloseReason::Reset });
                }
                Output::Event(Event::Swamped) => swamped_until = now + limits::SWAMPED_FOR,
                Output::Close { peer } => {
                    tally.shed += u32::from(counts);
                    let is_its = |input: &Input| matches!(input, Input::Received { peer: from, .. } if *from == peer);
                    tally.dropped += u32::from(inputs.iter().any(|(_, input)| is_its(input)));
                }
                _ => {}
            }
        }
    }
    tally
}

#[test]
fn ten_times_the_callers_that_a_provider_can_serve_cost_it_under_a_tenth_of_them() {
    let [quick, slow] = [10, 10_000].map(Duration::from_micros);
    for (limit, peak, handshake_takes, call_bytes) in [
        ("its processor", 100, slow, [0, 0]),
        ("greetings on its uplink", 585, quick, [0, 0]),
        ("answers on its uplink", 113, quick, [0, 5_000]),
    ] {
        let [full, crowded] =
            [peak, 10 * peak].map(|rate| play(rate, handshake_takes, Visit::Call(call_bytes)));
        for Tally { answered, served, dropped, tenths, shed } in [full, crowded] {
            assert!(
                200 * shed <= SECONDS * (1 << 20) / 4,
                "{limit}: {shed} refusals take over a quarter of the uplink"
            );
            assert!(10 * served >= 9 * peak * SECONDS, "{limit}: {served} were served");
            assert!(
                20 * served >= 19 * answered && dropped == 0,
                "{limit}: {served} of {answered}"
            );
            assert!(tenths.iter().all(|count| *count <= peak / 5), "{limit}: bursts in {tenths:?}");
        }
    }
}

#[test]
fn questions_keep_to_a_providers_downlink_whether_they_arrive_or_are_lost() {
    const QUESTION_BYTES: u32 = 16_000;
    for visit in [Visit::Call([QUESTION_BYTES as usize, 0]), Visit::LostCall] {
        let Tally { answered, .. } = play(500, Duration::ZERO, visit);
        let percent = answered * QUESTION_BYTES / (SECONDS * (1 << 20) / 100);
        assert!((60..=100).contains(&percent), "{visit:?}: {percent}% of the line");
    }
}

#[test]
fn visitors_that_came_for_a_nonce_keep_nobody_out_by_timing_out() {
    let Tally { answered, .. } = play(200, Duration::ZERO, Visit::Nonce);
    assert_eq!(answered, 200 * SECONDS);
}

#[test]
fn a_dead_provider_is_dialled_by_tcp_alone_and_seldom_and_is_still_heard_soon_after_it_returns() {
    let mut bench = Bench::synced(5);
    bench.change(4..5, |script| script.refuses = true);
    bench.hang_up(4);
    bench.wait(120);
    bench.dialled.clear();
    bench.wait(400);
    let dials = Vec::from_iter(bench.dialled.iter().filter(|(_, provider, _)| *provider == 4));
    assert!(dials.len() >= 10 && dials.iter().all(|(.., tcp_only)| *tcp_only), "{dials:?}");
    let mut gaps = dials.array_windows().map(|[one, next]| (next.0 - one.0).as_secs());
    assert!(gaps.all(|gap| (35..=40).contains(&gap)), "{dials:?}");

    bench.change(4..5, |script| script.refuses = false);
    bench.wait(41);
    assert_eq!(bench.standing(4), Standing::Current);
}

#[test]
fn a_provider_that_returns_and_that_relays_hide_is_asked_at_every_missed_heartbeat() {
    let mut bench = Bench::synced(5);
    bench.change(4..5, |it| (it.refuses, it.full, it.is_unrelayed) = (true, true, true));
    bench.hang_up(4);
    bench.wait(120);
    bench.dialled.clear();
    bench.change(4..5, |script| script.refuses = false);
    bench.wait(100);
    let dials = Vec::from_iter(bench.dialled.iter().filter(|(_, provider, _)| *provider == 4));
    let mut gaps = dials.array_windows().map(|[one, next]| (next.0 - one.0).as_secs());
    assert!(dials.len() > 2 && gaps.all(|gap| gap <= 17), "{dials:?}");
}

#[test]
fn a_node_that_hears_nobody_goes_on_dialling_but_by_tcp_alone() {
    let mut bench = Bench::new(5);
    bench.change(0..5, |script| script.refuses = true);
    bench.wait(120);
    let (first, later) = bench.dialled.split_at(5);
    assert!(first.iter().all(|(.., tcp_only)| !tcp_only), "{first:?}");
    assert!(later.len() > 100 && later.iter().all(|(.., tcp_only)| *tcp_only), "{later:?}");
}

#[test]
fn a_fleet_spreads_its_first_dials_over_the_roster() {
    let (mut blocks, mut firsts) = (Blocks::new(), [0; 14]);
    for seed in 0..=u8::MAX {
        blocks.seed = seed;
        let mut machine = blocks.machine(Role::Leaf, 14);
        machine.handle(at(START), Input::Tick);
        let dials = std::iter::from_fn(|| machine.poll()).filter_map(|output| match output {
            Output::Dial { target: Target::Provider(provider), .. } => Some(usize::from(provider)),
            _ => None,
        });
        let mut dials: Vec<_> = dials.collect();
        firsts[dials[0]] += 1;
        dials.sort_unstable();
        assert_eq!(dials, Vec::from_iter(0..14));
    }
    assert!(firsts.iter().all(|count| (1..=2 * 256 / 14).contains(count)), "{firsts:?}");
}

#[test]
fn two_providers_are_asked_for_a_naps_headers_and_one_for_a_nights() {
    for (blocks, copies) in [(10, 2), (100, 1)] {
        let mut bench = Bench::new(5);
        bench.fork("b", "a0", blocks);
        let (tip, answer_takes) = (format!("b{blocks}"), Duration::from_millis(100));
        bench.providers.fill(Script { tip, answer_takes, ..Script::default() });
        bench.wait(1);
        let asked = bench.sent.iter().filter(|it| matches!(it, Message::GetHeaders { .. }));
        assert_eq!(asked.count(), copies);
    }
}

#[test]
fn liars_that_answer_at_once_with_no_new_headers_keep_no_provider_from_being_asked() {
    for (liars, takes_ms, known) in
        [(2, 100, 2), (2, 300, 2), (13, 100, 2), (13, 300, 2), (2, 100, 2_100)]
    {
        let mut bench = Bench::new(liars + 1);
        let (old, new) = (format!("b{known}"), format!("b{}", known + 100));
        bench.fork("b", "a1", known + 99);
        let answer_takes = Duration::from_millis(takes_ms);
        bench.providers.fill(Script { tip: old.clone(), answer_takes, ..Script::default() });
        bench.providers[usize::from(liars)] =
            Script { tip: new.clone(), refuses: true, ..Script::default() };
        bench.wait(1);
        bench.providers[..liars.into()].iter_mut().for_each(|it| it.feigns_headers = true);
        (0..liars).for_each(|liar| bench.announce(liar, &new));
        bench.providers[usize::from(liars)].refuses = false;
        bench.wait(20);
        let standing = bench.standing(liars.into());
        assert_eq!(standing, Standing::Current, "{liars} liars, {takes_ms} ms, {known} known");
        assert_ne!(bench.shows(), Ok(&*old));
    }
}

#[test]
fn a_question_just_after_a_nap_needs_no_second_visit() {
    let mut bench = Bench::new(5);
    bench.providers[4].full = true;
    bench.wait(1);
    let (to, service, body) = (Callee::Provider(4), Service::Wallet, Default::default());
    bench.give(Input::Command(Command::Ask { call: 1, to, service, body, terms: Terms::SMALL }));
    assert_eq!(bench.dialled.len(), 5);
}

#[test]
fn an_order_that_follows_its_preview_by_five_seconds_needs_no_second_visit() {
    for (service, dials) in [(Service::Market, 1), (Service::Wallet, 2)] {
        let mut bench = Bench::new(8);
        bench.providers[0].full = true;
        bench.meet_relay();
        bench.wait(3);
        for call in 0..2 {
            let (to, body) = (Callee::Provider(0), Default::default());
            bench.give(Input::Command(Command::Ask {
                call,
                to,
                service,
                body,
                terms: Terms::SMALL,
            }));
            bench.relay(0, Message::Answer { call, body: None });
            bench.wait(5);
        }
        let calls = bench.machine.call_counts().by_reason().find(|it| it.0 == "service");
        assert_eq!(calls, Some(("service", dials)));
    }
}

#[test]
fn a_provider_signs_at_once_that_it_is_busy_and_again_when_the_crowd_has_gone() {
    let mut provider = Provider::one_of(1);
    // The line carries 55,000 questions a second.
    let mut ask = |per_second: u32| {
        for _ in 0..30 {
            let tally = Questioned { answered: per_second / 10, ..Questioned::default() };
            provider.give(Input::Questioned(tally.into()));
            provider.pass(Duration::from_millis(100));
        }
        provider.busy.clone()
    };
    assert!(!ask(2_500).contains(&true));
    assert_eq!(ask(100_000).last(), Some(&true));
    provider.wait(limits::BUSY_FOR.as_secs());
    assert_eq!(provider.busy.last(), Some(&false));
}

#[test]
fn a_provider_asks_for_a_longer_poll_window_the_more_nodes_have_arrived() {
    let mut provider = Provider::one_of(1);
    // Half of its line carries 1,160 answers a second.
    let windows = [1_000, 8_000, 900_000].map(|arrivals| {
        provider.give(Input::Questioned(Questioned { arrivals, ..Questioned::default() }.into()));
        provider.wait(limits::HEARTBEAT.as_secs() + 1);
        provider.window_s
    });
    assert_eq!(windows, [0, 7, 13]);
}

#[test]
fn the_table_shows_who_is_busy_and_that_excuses_nobody() {
    let standings = |is_busy: bool| {
        let mut bench = Bench::synced(3);
        bench.change(0..1, |script| script.busy = is_busy);
        let busy = Vec::from_iter(bench.machine.providers().iter().map(|it| it.busy));
        assert_eq!(busy, [is_busy, false, false]);
        bench.reach(1..3, "a2");
        let mut after_a_second = |_| {
            bench.wait(1);
            (bench.standing(0), bench.shows().map(str::to_owned))
        };
        Vec::from_iter((0..60).map(&mut after_a_second))
    };
    assert_eq!(standings(true), standings(false));
}

#[test]
fn a_call_to_a_busy_provider_leaves_at_once_and_by_tcp_alone() {
    for is_busy in [false, true] {
        let mut bench = Bench::new(3);
        (bench.providers[0].full, bench.providers[0].busy) = (true, is_busy);
        bench.wait(4);
        bench.dialled.clear();
        let (to, service, body) = (Callee::Provider(0), Service::Market, Default::default());
        bench.give(Input::Command(Command::Ask {
            call: 0,
            to,
            service,
            body,
            terms: Terms::SMALL,
        }));
        assert_eq!(bench.dialled, [(bench.now, 0, is_busy)]);
    }
}

#[test]
fn a_node_that_lacks_a_block_turns_first_to_the_provider_that_is_not_busy() {
    for calm in 0..5 {
        let mut bench = Bench::new(5);
        bench.providers.iter_mut().for_each(|it| (it.full, it.busy) = (true, true));
        bench.providers[usize::from(calm)].busy = false;
        bench.wait(4);
        assert_eq!(bench.dialled.get(5).map(|it| it.1), Some(calm));
    }
}
