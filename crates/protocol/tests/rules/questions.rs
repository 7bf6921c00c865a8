//! How a node asks by datagram, and when it dials.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use kestrel_protocol::limits::{DIAL_AFTER, FIRST_DIALS, REGISTRARS};
use kestrel_protocol::*;

use crate::bench::Bench;
use crate::outages::{assert_never_shows, assert_never_stays_at};
use crate::splits::far_from_backers;
use crate::udp::Asked;
use crate::world::{NETWORK, START};

/// A node that has yet to start, among providers that are at its own block and have no place for it.
fn among_the_full(providers: u8) -> Bench {
    let mut bench = Bench::new(providers);
    bench.providers.iter_mut().for_each(|script| (script.tip, script.full) = ("a0".into(), true));
    bench.refer_to_relay();
    bench.more_relays.extend((1..8).map(|group| SocketAddr::from(([11, 0, group, 1], 7411))));
    bench
}

fn asked_of(bench: &Bench, provider: ProviderId) -> Vec<Asked> {
    bench.udp.asked.iter().filter(|it| it.to == Listed::Provider(provider)).cloned().collect()
}

/// The milliseconds from the start to each dial of this provider.
fn dials_of(bench: &Bench, provider: ProviderId) -> Vec<u128> {
    let dials = bench.dialled.iter().filter(|(_, dialled, _)| *dialled == provider);
    dials.map(|(at, ..)| (*at - START).as_millis()).collect()
}

#[test]
fn a_start_and_a_wake_each_take_one_datagram_for_each_provider_from_a_new_socket() {
    let mut bench = among_the_full(14);
    bench.wait(1);
    bench.sleep(5);
    bench.wait(1);
    assert_eq!((bench.shows(), &bench.dialled[..]), (Ok("a0"), &[][..]));
    let asked = &bench.udp.asked;
    assert_eq!(BTreeSet::from_iter(asked.iter().map(|it| it.question.nonce)).len(), 28);
    let sendings = asked.chunk_by(|one, next| (one.at, one.socket) == (next.at, next.socket));
    let sendings = Vec::from_iter(sendings.map(|it| (it[0].socket, it.len())));
    assert!(matches!(sendings[..], [(one, 14), (other, 14)] if one != other), "{sendings:?}");
}

#[test]
fn a_node_that_wakes_one_block_behind_has_its_header_from_the_first_answer() {
    let mut bench = among_the_full(14);
    bench.wait(1);
    bench.providers.iter_mut().for_each(|script| script.tip = "a1".into());
    bench.sleep(60);
    bench.wait_tenths(1);
    assert_eq!((bench.status.unwrap().target, bench.dialled.len()), (bench.block("a1").id(), 0));
}

/// The honest provider's heavier branch stops the node, although the liars outnumber it.
#[test]
fn a_split_just_after_the_answer_to_a_probe_does_not_hide_that_providers_work() {
    let mut bench = among_the_full(7);
    bench.providers[2].is_unrelayed = true;
    bench.providers[3..].iter_mut().for_each(|script| script.mute = true);
    bench.wait(90);
    bench.fork("v", "a0", 7);
    bench.fork("x", "a0", 6);
    (bench.providers[2].tip, bench.providers[2].dial_takes) = ("v7".into(), DIAL_AFTER / 2);
    bench.udp.asked.clear();
    while asked_of(&bench, 2).is_empty() {
        bench.wait_tenths(1);
    }
    bench.wait_tenths(6);
    bench.hang_up(2);
    bench.change(2..3, |script| (script.mute, script.teases) = (true, true));
    bench.reach(0..2, "x6");
    crate::notes::assert_shows_no_invalid_block(&mut bench);
}

#[test]
fn a_silent_provider_gets_four_repeats_with_their_own_nonces_and_a_dial_after_a_second() {
    let mut bench = among_the_full(3);
    bench.providers[2].mute = true;
    bench.wait_tenths(84);
    bench.wait_tenths(1);
    let asked = asked_of(&bench, 2);
    let first = Vec::from_iter(asked.iter().filter(|it| it.socket == asked[0].socket));
    let times = Vec::from_iter(first.iter().map(|it| (it.at - START).as_millis()));
    assert!(
        matches!(times[..], [0, 250..=500, 1_250..=2_000, 4_000..=6_000, 7_250..=8_500]),
        "{times:?}"
    );
    assert_eq!(BTreeSet::from_iter(first.iter().map(|it| it.question.nonce)).len(), 5);
    assert_eq!((dials_of(&bench, 2)[0], asked_of(&bench, 0).len()), (DIAL_AFTER.as_millis(), 1));
}

#[test]
fn a_provider_whose_udp_is_closed_keeps_its_say_and_is_dialled_at_once_the_next_time() {
    for slow_s in [0, 7] {
        let mut bench = Bench::new(3);
        let honest = &mut bench.providers[2];
        (honest.tip, honest.lacks_udp) = ("a9".into(), true);
        honest.dial_takes = Duration::from_secs(slow_s);
        assert_never_stays_at(&mut bench, "a1", 20);
        bench.dialled.clear();
        bench.sleep(90);
        assert!(bench.dialled.contains(&(bench.now, 2, true)), "{:?}", bench.dialled);
    }
}

#[test]
fn on_a_line_without_udp_a_node_dials_two_providers_and_then_the_rest_and_remembers() {
    let mut bench = among_the_full(14);
    for script in &mut bench.providers {
        (script.lacks_udp, script.dial_takes) = (true, Duration::from_millis(200));
    }
    bench.wait_tenths(4);
    assert_eq!(bench.dialled.len(), FIRST_DIALS);
    bench.wait_tenths(3);
    assert_eq!((bench.dialled.len(), bench.shows()), (14, Ok("a0")));
    bench.wait(15);
    bench.sleep(90);
    bench.wait_tenths(2);
    assert_eq!(bench.shows(), Ok("a0"));

    bench.providers.iter_mut().for_each(|script| script.lacks_udp = false);
    bench.dialled.clear();
    bench.give(Input::Moved);
    assert_eq!(bench.dialled, []);
}

#[test]
fn an_answer_counts_only_for_its_own_question_socket_and_provider_and_with_every_byte_as_signed() {
    let mut bench = among_the_full(3);
    bench.providers[1..].iter_mut().for_each(|script| script.mute = true);
    bench.wait(0);
    let (own, friends) = (asked_of(&bench, 1).remove(0), asked_of(&bench, 2).remove(0));
    let Input::Datagram { bytes, .. } = bench.answer(1, &own) else { unreachable!() };
    let mut renamed = own.clone();
    renamed.question.nonce[15] ^= 1;
    let elsewhere = Asked { socket: SocketId(own.socket.0 + 1), ..own.clone() };
    for (signer, asked) in [(2, &own), (1, &friends), (1, &renamed), (1, &elsewhere)] {
        let answer = bench.answer(signer, asked);
        bench.give(answer);
    }
    assert_eq!([1, 2].map(|it| bench.standing(it)), [Standing::Silent; 2]);
    bench.give(own.reply(bytes.to_vec()));
    assert_eq!(bench.standing(1), Standing::Current);

    for place in 0..bytes.len() {
        let mut bench = among_the_full(3);
        bench.providers[1].mute = true;
        bench.wait(0);
        let own = asked_of(&bench, 1).remove(0);
        let Input::Datagram { bytes, .. } = bench.answer(1, &own) else { unreachable!() };
        let mut bytes = bytes.to_vec();
        bytes[place] ^= 4;
        bench.give(own.reply(bytes));
        assert_eq!(bench.standing(1), Standing::Silent, "byte {place}");
    }
}

#[test]
fn a_sleep_voids_every_question() {
    let mut bench = among_the_full(1);
    bench.providers[0].mute = true;
    bench.wait(0);
    let answer = bench.answer(0, &asked_of(&bench, 0)[0]);
    bench.sleep(4);
    bench.give(answer);
    assert_eq!(bench.standing(0), Standing::Silent);
}

#[test]
fn cookies_draw_one_retry_and_put_the_dial_off_but_never_end_a_round() {
    let mut bench = among_the_full(3);
    bench.providers[2].mute = true;
    bench.wait(0);
    for _ in 0..5 {
        let last = asked_of(&bench, 2).pop().unwrap();
        bench.give(last.reply(Datagram::encode_cookie(last.question.tag(), [9; 8])));
        bench.give(last.reply(Datagram::encode_cookie([0; 8], [8; 8])));
    }
    let cookies = asked_of(&bench, 2).into_iter().map(|it| it.question.cookie);
    assert_eq!(Vec::from_iter(cookies), [None, Some([9; 8])]);
    assert_never_stays_at(&mut bench, "a0", 10);
    assert_eq!(dials_of(&bench, 2)[0], 8_000);
}

#[test]
fn a_dead_provider_is_seldom_asked_and_is_heard_again_with_its_udp_closed() {
    for (is_unrelayed, within_s) in [(false, 45), (true, 55)] {
        let mut bench = Bench::synced(3);
        bench.change(2..3, |script| script.mute = true);
        bench.wait(60);
        (bench.dialled, bench.udp.asked) = Default::default();
        bench.wait(600);
        let (dials, probes) = (dials_of(&bench, 2).len(), asked_of(&bench, 2).len());
        assert!(dials <= 17 && (15..=17).contains(&probes), "{dials} dials, {probes} probes");

        bench.change(2..3, |it| (it.mute, it.lacks_udp, it.restarts) = (false, true, 1));
        for _ in 0..within_s {
            let heartbeat = bench.sign(2, None).into();
            bench.relay(
                0,
                Message::Statements(Vec::from_iter((!is_unrelayed).then_some(heartbeat))),
            );
            bench.wait(1);
        }
        assert_eq!(bench.standing(2), Standing::Current, "{is_unrelayed}");
    }
}

#[test]
fn a_header_that_relays_hide_is_asked_of_one_signer_and_then_of_the_rest() {
    let mut bench = among_the_full(5);
    bench.providers.iter_mut().for_each(|it| (it.tip, it.teases) = ("a1".into(), true));
    for (tenths, dials) in [(9, 0), (1, 1), (10, 5)] {
        bench.wait_tenths(tenths);
        assert_eq!(BTreeSet::from_iter(bench.dialled.iter().map(|it| it.1)).len(), dials);
    }
}

#[test]
fn only_a_node_that_listens_registers_and_with_two_providers() {
    for (role, count) in [(Role::Leaf, 0), (Role::Listener { port: 7_413 }, REGISTRARS)] {
        let mut bench = among_the_full(14);
        bench.machine = bench.blocks.machine(role, 14);
        bench.wait(5);
        assert_eq!(bench.udp.registered.len(), count);
        for &(to, Registration { cookie, port }) in &bench.udp.registered {
            assert_eq!((to, port), (Listed::Provider(cookie[0]), 7_413));
        }
    }
}

#[test]
fn backers_outvote_a_no_at_once_although_one_is_far_slower_to_answer() {
    let mut bench = far_from_backers([300, 1_200]);
    bench.reach(0..2, "a5");
    bench.wait(40);
    assert_eq!(bench.shows(), Ok("a5"));
}

#[test]
fn a_node_that_wakes_again_and_again_opens_only_so_many_sockets() {
    let mut bench = among_the_full(3);
    (0..200).for_each(|_| bench.sleep(0));
    assert_eq!(asked_of(&bench, 0).len(), limits::SENDING_BURST as usize);
    bench.wait(1);
    assert_eq!(bench.shows(), Ok("a0"));
}

#[test]
fn a_start_and_a_long_sleep_try_known_relays_for_half_of_the_places_with_no_provider_in_reach() {
    let relays = |bench: &Bench| bench.machine.stats().outbound_peers;
    let mut bench = among_the_full(3);
    bench.wait(1);
    assert_eq!((relays(&bench), bench.records.relays.len()), (8, 8));
    bench.providers.iter_mut().for_each(|script| script.mute = true);
    bench.restart();
    assert_eq!(relays(&bench), 4);
    bench.sleep(90);
    assert_eq!(relays(&bench), 4);
}

#[test]
fn a_node_keeps_only_so_many_relays_and_one_network_group_cannot_crowd_the_others_out() {
    let mut bench = among_the_full(3);
    let own = |host| SocketAddr::from(([13, 0, 0, host], 7411));
    let others = Vec::from_iter((0..30).map(|group| SocketAddr::from(([12, 0, group, 1], 7411))));
    let home = SocketAddr::from(([192, 168, 1, 1], 7411));
    bench.records.relays = others.iter().copied().chain((1..200).map(own)).chain([home]).collect();
    bench.restart();
    let kept = &bench.records.relays;
    assert!((60..=64).contains(&kept.len()) && !kept.contains(&home), "{kept:?}");
    assert!(others.iter().filter(|it| kept.contains(it)).count() >= 26, "{kept:?}");
}

#[test]
fn a_dialable_node_registers_again_only_with_a_provider_that_has_restarted() {
    for is_dialable in [true, false] {
        let mut bench = among_the_full(3);
        bench.machine = bench.blocks.machine(Role::Listener { port: 7_413 }, 3);
        bench.wait(1);
        let (peer, hello) =
            (PeerId::accepted(0), Hello { version: VERSION, network: NETWORK, ..Hello::default() });
        if is_dialable {
            bench.give(Input::Accepted { peer, from: ([12, 0, 0, 1], 1).into() });
            bench.give(Input::Received { peer, message: Message::Hello(Box::new(hello)) });
        }
        bench.udp.registered.clear();
        bench.sleep(5);
        bench.wait(1);
        assert_eq!(
            bench.udp.registered.drain(..).count(),
            if is_dialable { 0 } else { REGISTRARS }
        );
        bench.providers[1].restarts = 1;
        bench.wait(20);
        let registrars = Vec::from_iter(bench.udp.registered.iter().map(|(to, _)| *to));
        assert_eq!(registrars, Vec::from_iter(is_dialable.then_some(Listed::Provider(1))));
    }
}

#[test]
fn a_split_just_after_the_answers_to_a_poll_does_not_hide_their_tips() {
    for tenths in 0..30 {
        let mut bench = Bench::synced(5);
        bench.fork("v", "a1", 1);
        bench.fork("x", "a1", 5);
        bench.change(1..5, |it| (it.is_unrelayed, it.full) = (true, true));
        bench.providers[1..].iter_mut().for_each(|it| it.tip = "v2".into());
        bench.reach(0..1, "x5");
        while bench.udp.asked.iter().all(|it| it.question.waits) {
            bench.wait_tenths(1);
        }
        bench.wait_tenths(tenths);
        bench.change(1..5, |it| it.mute = true);
        assert_never_shows(&mut bench, "x5", 60);
    }
}

/// A node that hears all three providers through a relay, and has no place at any.
fn behind_a_relay(seed: u8, window_s: u64) -> Bench {
    let mut bench = among_the_full(3);
    (bench.blocks.seed, bench.blocks.poll_window) = (seed, Duration::from_secs(window_s));
    bench.machine = bench.blocks.machine(Role::Leaf, 3);
    bench.wait(1);
    bench
}

/// Lets so many seconds pass, in each of which the relay passes on these providers' heartbeats.
fn hear(bench: &mut Bench, providers: std::ops::Range<u8>, seconds: u64) {
    for _ in 0..seconds {
        let heartbeats = providers.clone().map(|it| bench.sign(it, None).into()).collect();
        let peer = bench.relay_link();
        bench.give(Input::Received { peer, message: Message::Statements(heartbeats) });
        bench.wait(1);
    }
}

#[test]
fn a_provider_that_returns_is_dialled_by_nobody_even_if_relays_hide_it() {
    for (down_s, relayed) in [(20, 0..2), (200, 0..2), (200, 0..3)] {
        let mut bench = behind_a_relay(1, 0);
        bench.providers[2].mute = true;
        hear(&mut bench, 0..2, down_s);
        assert!(asked_of(&bench, 2).len() as u64 <= 2 + down_s / 25, "{down_s}");
        assert_ne!(dials_of(&bench, 2), []);
        (bench.providers[2].mute, bench.providers[2].restarts) = (false, 1);
        hear(&mut bench, relayed.clone(), 1);
        bench.dialled.clear();
        hear(&mut bench, relayed, 45);
        assert_eq!((bench.standing(2), &bench.dialled[..]), (Standing::Current, &[][..]));
    }
}

#[test]
fn a_fleet_spreads_its_anchors_of_a_new_boot_over_the_poll_window() {
    let mut seconds = [0; 14];
    for seed in 0..70 {
        let mut bench = behind_a_relay(seed, 14);
        let restarted_at = bench.now;
        (bench.providers[2].restarts, bench.udp.asked) = (1, Vec::new());
        hear(&mut bench, 0..3, 40);
        let [asked] = &asked_of(&bench, 2)[..] else { panic!("seed {seed} did not ask once") };
        seconds[(asked.at - restarted_at - Duration::from_millis(1)).as_secs() as usize] += 1;
        assert_eq!((bench.standing(2), &bench.dialled[..]), (Standing::Current, &[][..]));
    }
    assert!(seconds.iter().all(|count| *count <= 12), "{seconds:?}");
}

/// Its fleet needs half of the window, so the longer restart leaves some nodes unsynced.
#[test]
fn the_restart_of_the_only_live_provider_unsyncs_no_node_that_it_has_time_to_answer() {
    for (down_s, is_in_time) in [(2, true), (6, true), (10, true), (14, false)] {
        let (mut seconds, mut unsynced) = ([0; 15], 0);
        for seed in 0..70 {
            let mut bench = behind_a_relay(seed, 14);
            bench.providers[..2].iter_mut().for_each(|script| script.mute = true);
            hear(&mut bench, 2..3, 30);
            bench.wait(down_s - 1);
            let restarted_at = bench.now;
            (bench.providers[2].restarts, bench.udp.asked) = (1, Vec::new());
            unsynced += usize::from((0..15).any(|_| {
                hear(&mut bench, 2..3, 1);
                bench.shows().is_err()
            }));
            hear(&mut bench, 2..3, 20);
            assert_eq!(bench.shows(), Ok("a0"));
            seconds[(asked_of(&bench, 2)[0].at - restarted_at).as_secs() as usize] += 1;
        }
        assert_eq!(unsynced == 0, is_in_time, "{down_s} s: {unsynced}");
        assert!(seconds.iter().all(|count| *count <= 18), "{down_s} s: {seconds:?}");
    }
}

/// One provider goes on signing the old tip, which keeps the node synced until it has the others' headers.
#[test]
fn a_node_whose_relays_fall_silent_has_the_header_as_soon_as_a_probe_names_it() {
    for seed in 0..20 {
        let mut bench = behind_a_relay(seed, 0);
        hear(&mut bench, 0..3, 5);
        bench.providers[1..].iter_mut().for_each(|script| script.tip = "a6".into());
        bench.wait_tenths(162);
        assert_ne!(bench.shows(), Ok("a0"), "seed {seed}");
    }
}

/// The first to name the tip never gives its header.
#[test]
fn an_answered_probe_earns_its_provider_no_rest_from_the_visit_for_its_header() {
    for seed in 0..20 {
        let mut bench = behind_a_relay(seed, 0);
        hear(&mut bench, 0..3, 5);
        hear(&mut bench, 0..2, 1);
        bench.providers[1..].iter_mut().for_each(|script| script.tip = "a6".into());
        bench.providers[2].teases = true;
        bench.wait_tenths(182);
        assert_ne!(bench.shows(), Ok("a0"), "seed {seed}");
    }
}

/// The providers answer datagrams and no dial, so their headers never come.
#[test]
fn a_word_at_an_unproven_tip_keeps_no_node_synced_for_longer() {
    for seed in 0..20 {
        let mut bench = behind_a_relay(seed, 0);
        hear(&mut bench, 0..3, 5);
        bench.providers.iter_mut().for_each(|it| (it.tip, it.teases) = ("a6".into(), true));
        bench.providers.iter_mut().for_each(|it| it.answer_takes = Duration::from_millis(100));
        bench.wait(13);
        assert_eq!(bench.shows(), Ok("a0"));
        bench.wait_tenths(51);
        assert!(bench.shows().is_err(), "seed {seed}");
    }
}

/// Every call has failed since the provider's restart, so the node has come to rest long between them.
#[test]
fn a_provider_that_takes_back_a_dissent_of_an_earlier_boot_is_sent_a_nonce_at_once() {
    for seed in 0..20 {
        let mut bench = behind_a_relay(seed, 0);
        bench.providers[..2].iter_mut().for_each(|script| script.tip = "a1".into());
        bench.providers[2].dissent = Some("a1".into());
        hear(&mut bench, 0..3, 20);
        let script = &mut bench.providers[2];
        (script.restarts, script.mute, script.dissent) = (1, true, None);
        hear(&mut bench, 0..3, 25);
        let target = |bench: &Bench| bench.status.unwrap().target.height;
        assert_eq!((bench.shows(), target(&bench)), (Ok("a0"), 0));
        (bench.providers[2].mute, bench.providers[2].tip) = (false, "a1".into());
        hear(&mut bench, 0..3, 3);
        assert_eq!((bench.standing(2), target(&bench)), (Standing::Current, 1), "seed {seed}");
    }
}

#[test]
fn a_busy_provider_that_falls_silent_is_dialled_later_and_is_heard_before_its_word_lapses() {
    for (is_busy, wait) in [(false, DIAL_AFTER), (true, limits::BUSY_PROBE_LEAD + DIAL_AFTER)] {
        let mut bench = behind_a_relay(1, 0);
        bench.providers[2].busy = is_busy;
        hear(&mut bench, 0..3, 1);
        (bench.providers[2].lacks_udp, bench.udp.asked) = (true, Vec::new());
        for _ in 0..60 {
            hear(&mut bench, 0..2, 1);
            assert!(bench.machine.providers()[2].heard_at.is_some());
        }
        let (dialled_at, asked) = (bench.dialled[0].0, asked_of(&bench, 2));
        assert_eq!(dialled_at - asked[0].at, wait);
        assert_eq!(asked.iter().filter(|it| it.at < dialled_at).count(), 1 + usize::from(is_busy));
    }
}

#[test]
fn a_provider_that_relays_bring_back_is_not_dialled_beside_its_next_datagram() {
    let mut bench = behind_a_relay(1, 0);
    bench.providers[2].mute = true;
    hear(&mut bench, 0..2, 30);
    (bench.providers[2].mute, bench.dialled) = (false, Vec::new());
    hear(&mut bench, 0..3, 1);
    bench.providers[..2].iter_mut().for_each(|it| it.answer_takes = Duration::from_millis(900));
    (0..2).for_each(|_| {
        bench.give(Input::Command(Command::HearProvider));
        bench.wait(1);
    });
    assert_eq!(
        (
            asked_of(&bench, 2).last().map(|it| it.at > bench.now - 3 * DIAL_AFTER),
            &bench.dialled[..]
        ),
        (Some(true), &[][..])
    );
}

#[test]
fn a_node_with_relays_leaves_busy_providers_a_new_blocks_first_seconds() {
    for (is_busy, dialled_in) in [(false, 4..=9), (true, 7..=11)] {
        for seed in 0..8 {
            let mut bench = behind_a_relay(seed, 0);
            bench.providers.iter_mut().for_each(|it| it.busy = is_busy);
            hear(&mut bench, 0..3, 1);
            let (peer, block) = (bench.relay_link(), bench.block("a1"));
            let message = Message::Tip { tip: block.id(), headers: vec![*block.header()] };
            bench.give(Input::Received { peer, message });
            bench.providers.iter_mut().for_each(|it| it.tip = "a1".into());
            let seconds = (1..20).find(|_| {
                hear(&mut bench, 0..3, 1);
                !bench.dialled.is_empty()
            });
            assert!(seconds.is_some_and(|it| dialled_in.contains(&it)), "{is_busy}: {seconds:?}");
        }
    }
}

/// The relay announces a block that all have signed, and nobody gives it. Returns when that was.
fn withhold_a_block(bench: &mut Bench) -> Duration {
    hear(bench, 0..3, 10);
    let (peer, block) = (bench.relay_link(), bench.block("a1"));
    let message = Message::Tip { tip: block.id(), headers: vec![*block.header()] };
    bench.give(Input::Received { peer, message });
    bench.providers.iter_mut().for_each(|it| (it.tip, it.rations) = ("a1".into(), true));
    bench.dialled.clear();
    bench.now
}

#[test]
fn a_large_fleet_that_lacks_a_block_visits_one_provider_in_each_turn() {
    let mut seconds = [0; 28];
    for seed in 0..70 {
        let mut bench = behind_a_relay(seed, 14);
        let since = withhold_a_block(&mut bench);
        hear(&mut bench, 0..3, 27);
        bench.dialled.iter().for_each(|it| seconds[(it.0 - since).as_secs() as usize] += 1);
        let mut instants = Vec::from_iter(bench.dialled.iter().map(|it| it.0));
        instants.dedup();
        assert!(instants.len() >= 2, "seed {seed}: {:?}", bench.dialled);
        let least = limits::LONGEST_TURN_GAP - Duration::from_millis(100);
        assert!(instants.windows(2).all(|it| it[1] - it[0] >= least), "seed {seed}: {instants:?}");
    }
    // That is two kinds of fallback, for the block and for more relays, and half as much again for chance.
    assert!(seconds.iter().all(|count| *count <= 30), "{seconds:?}");
}

/// The other two are frozen, and the relay passes on only their word.
fn leaves_a_stale_block_in_20_s(seed: u8, window_s: u64, is_busy: bool) -> bool {
    let mut bench = behind_a_relay(seed, window_s);
    bench.providers[2].busy = is_busy;
    hear(&mut bench, 0..3, 10);
    (bench.providers[2].lacks_udp, bench.providers[2].tip) = (true, "a6".into());
    hear(&mut bench, 0..2, 20);
    bench.shows() != Ok("a0")
}

#[test]
fn a_lost_probe_keeps_no_node_on_a_stale_block_for_20_s() {
    for window_s in [0, 13] {
        assert!(
            (0..8).all(|seed| leaves_a_stale_block_in_20_s(seed, window_s, false)),
            "{window_s}"
        );
    }
}

#[test]
fn a_lost_probe_of_a_busy_provider_keeps_no_node_on_a_stale_block_for_20_s() {
    let is_in_time = |seed| leaves_a_stale_block_in_20_s(seed, 0, true);
    assert!((0..8).all(is_in_time));
}

/// The same node, at the instant of its first probe of the honest provider, whose datagrams are lost. Also returns
/// when it last heard that one, and a word of 5 s later that the relay has held back.
fn at_a_lost_probe(seed: u8, is_busy: bool) -> (Bench, Duration, Statement) {
    let mut bench = behind_a_relay(seed, 0);
    bench.providers[2].busy = is_busy;
    hear(&mut bench, 0..3, 10);
    let heard_at = bench.now - Duration::from_secs(1);
    (bench.providers[2].lacks_udp, bench.udp.asked) = (true, Vec::new());
    hear(&mut bench, 0..2, 4);
    let held = bench.sign(2, None);
    hear(&mut bench, 0..2, 7);
    while asked_of(&bench, 2).is_empty() {
        bench.wait_tenths(1);
    }
    (bench, heard_at, held)
}

#[test]
fn a_cookie_for_a_probe_keeps_no_node_on_a_stale_block_for_20_s() {
    for (seed, is_busy) in (0..8).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut bench, heard_at, _) = at_a_lost_probe(seed, is_busy);
        bench.providers[2].tip = "a6".into();
        let probe = asked_of(&bench, 2).remove(0);
        bench.give(probe.reply(Datagram::encode_cookie(probe.question.tag(), [9; 8])));
        let left = heard_at + Duration::from_secs(20) - bench.now;
        hear(&mut bench, 0..2, left.as_secs());
        assert_ne!(bench.shows(), Ok("a0"), "seed {seed}, {is_busy}");
    }
}

#[test]
fn a_heartbeat_that_spares_a_dial_keeps_no_node_on_a_stale_block_for_20_s() {
    for (seed, is_busy) in (0..8).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut bench, heard_at, held) = at_a_lost_probe(seed, is_busy);
        bench.providers[2].tip = "a6".into();
        let peer = bench.relay_link();
        bench.give(Input::Received { peer, message: Message::Statements(vec![held.into()]) });
        let left = heard_at + Duration::from_secs(5 + 20) - bench.now;
        hear(&mut bench, 0..2, left.as_secs());
        assert_ne!(bench.shows(), Ok("a0"), "seed {seed}, {is_busy}");
    }
}

/// The other two sign a rival of its block so many seconds into its silence, and the node polls that.
#[test]
fn a_poll_that_draws_a_cookie_keeps_no_node_on_a_stale_block_for_20_s() {
    for (seed, opens_s) in (0..8).flat_map(|seed| (8..16).map(move |at| (seed, at))) {
        let mut bench = behind_a_relay(seed, 0);
        bench.fork("b", "a0", 1);
        hear(&mut bench, 0..3, 10);
        let heard_at = bench.now - Duration::from_secs(1);
        (bench.providers[2].lacks_udp, bench.providers[2].tip) = (true, "a6".into());
        hear(&mut bench, 0..2, opens_s - 1);
        let (peer, block) = (bench.relay_link(), bench.block("b1"));
        let message = Message::Tip { tip: block.id(), headers: vec![*block.header()] };
        bench.give(Input::Received { peer, message });
        (bench.providers[0].tip, bench.providers[1].waives) = ("b1".into(), true);
        bench.udp.asked.clear();
        while bench.now < heard_at + Duration::from_secs(20) {
            for asked in std::mem::take(&mut bench.udp.asked) {
                if asked.to == Listed::Provider(2) && asked.question.cookie != Some([9; 8]) {
                    bench.give(asked.reply(Datagram::encode_cookie(asked.question.tag(), [9; 8])));
                }
            }
            hear(&mut bench, 0..2, 1);
        }
        assert!(!matches!(bench.shows(), Ok("a0" | "b1")), "seed {seed}, {opens_s} s");
    }
}

#[test]
fn an_answer_from_an_old_briefing_vouches_only_for_that_briefings_time() {
    let mut bench = behind_a_relay(1, 0);
    bench.fork("b", "a0", 1);
    hear(&mut bench, 0..3, 10);
    bench.providers[0].tip = "b1".into();
    let (held, hung_at) = (bench.sign(0, None), bench.now);
    bench.providers.iter_mut().for_each(|it| it.hung_at = Some(hung_at));
    bench.wait(4);
    let (peer, block) = (bench.relay_link(), bench.block("b1"));
    let tip = Message::Tip { tip: block.id(), headers: vec![*block.header()] };
    bench.udp.asked.clear();
    for message in [tip, Message::Statements(vec![held.into()])] {
        bench.give(Input::Received { peer, message });
    }
    // The poll is its last news.
    while bench.udp.asked.is_empty() {
        bench.wait_tenths(1);
    }
    assert!(bench.udp.asked.iter().all(|it| !it.question.waits));
    bench.providers.iter_mut().for_each(|it| it.mute = true);
    for (after_s, is_synced) in [(18, true), (19, false)] {
        bench.wait_tenths(
            (hung_at + Duration::from_secs(after_s) - bench.now).as_millis() as u64 / 100,
        );
        assert_eq!(bench.shows().is_ok(), is_synced, "after {after_s} s");
    }
}
