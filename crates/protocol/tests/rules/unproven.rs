//! A datagram brings no header, and a tip that stays unproven counts as silence.

use std::net::SocketAddr;

use crate::bench::Bench;

const ARRIVALS: [fn(&mut Bench); 2] = [Bench::resume, |bench| bench.sleep(60)];

/// Three honest providers answer at once with a tip that the node lacks, and are lost so many tenths of a second later.
fn shows_invalid_block(arrive: impl Fn(&mut Bench), providers: u8, tenths: u64) -> bool {
    let mut bench = Bench::new(providers);
    bench.providers[1..].iter_mut().for_each(|script| script.full = true);
    bench.wait(30);
    bench.fork("x", "a1", 5);
    bench.fork("v", "a1", 1);
    bench.providers[..2].iter_mut().for_each(|script| script.tip = "x5".into());
    bench.providers[2..].iter_mut().for_each(|it| (it.is_unrelayed, it.tip) = (true, "v2".into()));
    bench.providers[5..].iter_mut().for_each(|script| script.mute = true);
    arrive(&mut bench);
    bench.wait_tenths(tenths);
    bench.change(2..5, |script| script.mute = true);
    (0..60).any(|_| {
        bench.wait(1);
        bench.shows().is_ok_and(|it| it.starts_with('x'))
    })
}

#[test]
fn a_split_just_after_the_answers_to_a_tip_round_does_not_hide_their_tips() {
    for arrive in ARRIVALS {
        for tenths in 1..=10 {
            assert!(!shows_invalid_block(arrive, 5, tenths), "{tenths}");
        }
    }
}

#[test]
fn nor_does_it_if_the_rival_tip_is_unknown_too_or_most_providers_are_down() {
    for (arrive, providers) in ARRIVALS.into_iter().flat_map(|it| [(it, 5), (it, 14)]) {
        let among_the_full = |bench: &mut Bench| {
            bench.providers[0].full = true;
            arrive(bench);
        };
        for tenths in 2..=10 {
            assert!(
                !shows_invalid_block(among_the_full, providers, tenths),
                "{providers} {tenths}"
            );
        }
    }
}

/// A node at `a0` that has no reason of its own to visit a provider.
fn settled_with_relays(providers: u8) -> Bench {
    let mut bench = Bench::new(providers);
    bench.providers.iter_mut().for_each(|it| (it.tip, it.full) = ("a0".into(), true));
    bench.refer_to_relay();
    bench.more_relays.extend((1..8).map(|it| SocketAddr::from(([11, 0, it, 1], 7411))));
    bench.wait(1);
    bench
}

#[test]
fn a_wake_leaves_an_agreed_tip_to_relays_and_visits_one_provider_if_some_are_late() {
    for (tips, visits) in [
        (["a9", "a9"], 0),
        (["a0", "a9"], 0),
        (["a0", "a0"], 0),
        (["a8", "a9"], 1),
        (["a8", "a8"], 1),
        (["a3", "a8"], 1),
    ] {
        let mut bench = settled_with_relays(14);
        bench.providers.iter_mut().for_each(|script| script.tip = "a9".into());
        bench.providers.iter_mut().zip(tips).for_each(|(script, tip)| script.tip = tip.into());
        bench.dialled.clear();
        bench.sleep(60);
        // No relay brings the header here, so after a second the node would visit in any case.
        bench.wait_tenths(9);
        assert_eq!(bench.dialled.len(), visits, "{tips:?}: {:?}", bench.dialled);
    }
}

#[test]
#[should_panic(expected = "open bug split-hides-agreed-tip, at 5")]
fn liars_that_name_the_honest_tip_until_a_split_do_not_hide_it() {
    for tenths in [10, 5] {
        let mut bench = settled_with_relays(5);
        bench.fork("x", "a1", 5);
        bench.fork("v", "a1", 6);
        bench.providers.iter_mut().for_each(|it| (it.is_unrelayed, it.tip) = (true, "v7".into()));
        bench.sleep(60);
        bench.wait_tenths(tenths);
        bench.change(2..5, |script| script.mute = true);
        bench.change(0..2, |it| (it.is_unrelayed, it.tip) = (false, "x5".into()));
        for _ in 0..60 {
            bench.wait(1);
            let is_shown = bench.shows().is_ok_and(|it| it.starts_with('x'));
            assert!(!is_shown, "open bug split-hides-agreed-tip, at {tenths}");
        }
    }
}
