//! The quick size of the search.

use kestrel_explore::{Case, Outcome, QUICK, run};

fn expect(cases: impl Iterator<Item = Case>) -> Vec<Outcome> {
    let outcomes = run(&Vec::from_iter(cases), usize::MAX, |outcome| println!("{outcome}"));
    assert!(outcomes.iter().all(|outcome| outcome.as_expected));
    outcomes
}

#[test]
fn the_verdict_keeps_every_claim() {
    let outcomes = expect(QUICK.iter().copied().filter(|case| case.fault.is_none()));
    assert!(outcomes.iter().any(|outcome| outcome.shown_invalid > 0));
    assert!(outcomes.iter().any(|outcome| outcome.owed_sync > 0));
}

#[test]
fn the_search_finds_every_planted_fault() {
    expect(QUICK.iter().copied().filter(|case| case.fault.is_some()));
}
