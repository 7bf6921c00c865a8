//! Every fuzz target, on its seeds and on a few hundred random changes to them.

use kestrel_fuzz::{TARGETS, Target};
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::TestRunner;

#[derive(Clone, Debug)]
enum Change {
    Set(Index, Vec<u8>),
    Insert(Index, Vec<u8>),
    Remove(Index, usize),
    Repeat(Index, usize),
    Cut(Index),
}

fn change() -> impl Strategy<Value = Change> {
    let bytes = || {
        prop::collection::vec(prop_oneof![any::<u8>(), select(&[0, 1, 0x7f, 0x80, 0xff][..])], 1..5)
    };
    prop_oneof![
        6 => (any::<Index>(), bytes()).prop_map(|(at, bytes)| Change::Set(at, bytes)),
        1 => (any::<Index>(), bytes()).prop_map(|(at, bytes)| Change::Insert(at, bytes)),
        1 => (any::<Index>(), 1..64usize).prop_map(|(at, len)| Change::Remove(at, len)),
        1 => (any::<Index>(), 1..64usize).prop_map(|(at, len)| Change::Repeat(at, len)),
        1 => any::<Index>().prop_map(Change::Cut),
    ]
}

fn changed(mut bytes: Vec<u8>, change: Change) -> Vec<u8> {
    let (Change::Set(at, _)
    | Change::Insert(at, _)
    | Change::Remove(at, _)
    | Change::Repeat(at, _)
    | Change::Cut(at)) = change;
    let (at, end) = (at.index(bytes.len() + 1), bytes.len());
    let (replaced, new) = match change {
        Change::Set(_, new) => (new.len(), new),
        Change::Insert(_, new) => (0, new),
        Change::Remove(_, len) => (len, Vec::new()),
        Change::Repeat(_, len) => (0, bytes[at..end.min(at + len)].to_vec()),
        Change::Cut(_) => (end, Vec::new()),
    };
    bytes.splice(at..end.min(at + replaced), new);
    bytes
}

fn survives(target: &Target) {
    let seeds = (target.seeds)();
    seeds.iter().for_each(|seed| (target.run)(seed));
    let inputs = (select(seeds), prop::collection::vec(change(), 1..4));
    let inputs = inputs.prop_map(|(seed, changes)| changes.into_iter().fold(seed, changed));
    let result = TestRunner::default().run(&inputs, |input| {
        (target.run)(&input);
        Ok(())
    });
    assert_eq!(result, Ok(()), "the target `{}`", target.name);
}

#[test]
fn no_target_fails_on_damaged_seeds() {
    std::thread::scope(|scope| {
        for target in TARGETS {
            std::thread::Builder::new()
                .name(target.name.into())
                .spawn_scoped(scope, || survives(target))
                .unwrap();
        }
    });
}
