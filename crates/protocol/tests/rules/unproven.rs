//! A datagram brings no header, and a tip that stays unproven counts as silence.

use crate::bench::Bench;

/// Three honest providers answer at once with a tip that the node lacks, and are lost so many tenths of a second later.
fn shows_invalid_block(arrive: fn(&mut Bench), tenths: u64) -> bool {
    let mut bench = Bench::new(5);
    bench.providers[1..].iter_mut().for_each(|script| script.full = true);
    bench.wait(30);
    bench.fork("x", "a1", 5);
    bench.fork("v", "a1", 1);
    bench.providers[..2].iter_mut().for_each(|script| script.tip = "x5".into());
    bench.providers[2..].iter_mut().for_each(|it| (it.is_unrelayed, it.tip) = (true, "v2".into()));
    arrive(&mut bench);
    bench.wait_tenths(tenths);
    bench.change(2..5, |script| script.mute = true);
    (0..60).any(|_| {
        bench.wait(1);
        bench.shows().is_ok_and(|it| it.starts_with('x'))
    })
}

#[test]
#[should_panic(expected = "open bug split-hides-answered-tips")]
fn a_split_just_after_the_answers_to_a_tip_round_does_not_hide_their_tips() {
    for arrive in [Bench::resume, |bench: &mut Bench| bench.sleep(60)] {
        assert!(!shows_invalid_block(arrive, 10));
        let is_shown = (1..10).any(|tenths| shows_invalid_block(arrive, tenths));
        assert!(!is_shown, "open bug split-hides-answered-tips");
    }
}
