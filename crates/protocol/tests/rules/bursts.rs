//! Blocks that come at once bar no provider. Only the node's own wait does.

use crate::bench::Bench;
use crate::rivals::BREAKS;

/// Three of seven providers back five invalid blocks on `b111`, and the other four reject them.
fn assert_outvotes_liars(bench: &mut Bench) {
    bench.fork("x", "b111", 5);
    bench.change(3..7, |script| script.dissent = Some("x112".into()));
    bench.reach(0..3, "x116");
    for _ in 0..700 {
        bench.wait(1);
        let shown = bench.shows();
        assert!(!shown.is_ok_and(|it| it.starts_with('x')), "shows the invalid block {shown:?}");
    }
}

#[test]
#[should_panic(expected = "shows the invalid block")]
fn providers_that_trail_a_burst_of_valid_blocks_keep_their_noes() {
    for (step, seconds) in [(110, 2), (1, 2), (55, 120)] {
        for interrupt in BREAKS {
            let mut bench = Bench::synced(7);
            bench.fork("b", "a1", 110);
            for height in (1 + step..=111).step_by(step) {
                bench.reach(0..1, &format!("b{height}"));
                bench.change(1..7, |_| {});
            }
            bench.wait(seconds);
            bench.reach(1..7, "b111");
            interrupt(&mut bench);
            bench.wait(240);
            assert_eq!(bench.shows(), Ok("b111"));
            assert_outvotes_liars(&mut bench);
        }
    }
}
