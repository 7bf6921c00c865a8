//! A node's doubt of its own ledger ends with its cause.

use kestrel_protocol::{Reason, RollbackCause};

use crate::bench::Bench;

#[test]
fn a_mismatch_ends_when_a_provider_agrees_on_a_shorter_branch() {
    let mut bench = Bench::new(3);
    bench.fork("b", "a2", 2);
    bench.providers[..2].iter_mut().for_each(|script| script.mute = true);
    (bench.providers[2].tip, bench.providers[2].wrong_ledger) = ("b4".into(), true);
    bench.wait(30);
    assert_eq!(bench.shows(), Err(Reason::LedgerMismatch));
    bench
        .change(0..2, |it| (it.mute, it.tip, it.dissent) = (false, "a3".into(), Some("b3".into())));
    bench.wait(120);
    assert_eq!(bench.shows(), Ok("a3"));
}

#[test]
fn a_replay_on_a_dead_branch_does_not_put_off_one_on_the_live_branch() {
    let mut bench = Bench::synced(3);
    bench.fork("b", "a1", 1);
    bench.corrupt = true;
    bench.reach(0..3, "b2");
    bench.wait(1);
    assert_eq!(
        (bench.shows(), &bench.rollbacks[..]),
        (Ok("b2"), &[RollbackCause::Revalidation][..])
    );
    bench.corrupt = true;
    bench.reach(0..3, "a3");
    bench.wait(1);
    assert_eq!(bench.shows(), Ok("a3"));
}
