//! Interim runs, which have the first blocks of a span.

use super::*;

const INTERIM: Extent = Extent { last: 44 };

fn about(extent: Extent, height: u32) -> Rig {
    Rig { extent, ..Rig::at(height) }
}

/// It has replayed these parts of `INTERIM`.
fn woken(parts: impl Fn(&Rig) -> Vec<Bytes>) -> Rig {
    let mut rig = about(INTERIM, 29);
    assert!(matches!(rig.check(true, &parts(&rig)), RunVerdict::Good { held } if held.len() == 15));
    rig.replay_from_log();
    rig
}

#[test]
fn an_interim_run_gives_the_ledger_that_its_bundles_give_and_is_served_as_it_came() {
    let mut rig = woken(|rig| rig.parts(true));
    assert_eq!(rig.worker.resume().ledger, Rig::at(INTERIM.last).worker.resume().ledger);
    assert_eq!(rig.served(true), Some(rig.parts(true)));
    assert!(matches!(rig.run(Job::ListRuns), Done::Runs(it) if it.held.interim == [INTERIM]));
    assert!(!rig.is_logged());
}

#[test]
fn a_run_is_bad_if_it_has_other_blocks_than_its_extent_or_is_interim_and_bare() {
    let mut rig = about(INTERIM, 29);
    assert_eq!(rig.check(false, &rig.parts(false)), RunVerdict::Bad);
    // Each ends in the right block.
    for (first, last) in [(45, 59), (35, 44), (25, 44), (29, 43)] {
        rig.extent = Extent { last: last as u32 };
        let bundles = rig.blocks[first..=last].iter().map(|block| block.bundle(MARK).unwrap());
        let wire = Run::encode(MARK, &Vec::from_iter(bundles), Some(&Forgeable)).unwrap();
        assert_eq!(rig.check(true, &parts_of(&wire, true)), RunVerdict::Bad, "{first} to {last}");
    }
}

#[test]
fn a_host_builds_a_longer_run_from_an_interim_one_and_then_drops_that() {
    let mut rig = woken(|rig| rig.parts(true));
    for (first, last) in [(45, 49), (50, SPAN.last())] {
        (first..=last).for_each(|height| rig.take(&rig.blocks[height as usize].clone()));
        rig.extent = Extent { last };
        let parts = rig.parts(true);
        assert!(matches!(rig.check(true, &parts[..PROOF_PARTS]), RunVerdict::Good { .. }));
        assert_eq!(rig.served(true), Some(parts));
        assert!(matches!(rig.run(Job::ListRuns), Done::Runs(it) if it.held.len() == 1));
    }
}

#[test]
fn a_false_interim_proof_is_caught_by_a_witness_and_by_a_victim_that_gets_the_bundle() {
    let mut witness = about(INTERIM, 46);
    let verdict = witness.check(true, &witness.forged_parts());
    assert!(matches!(verdict, RunVerdict::FalseProof(evidence) if !evidence.is_empty()));

    let mut victim = woken(Rig::forged_parts);
    let (block, parts) = (victim.blocks[37].id(), vec![victim.bundles()[7].wire()]);
    let Done::Rechecked { finding, .. } = victim.run(Job::Recheck { provider: 0, block, parts })
    else {
        panic!()
    };
    assert!(matches!(finding, kestrel_protocol::Finding::FalseProof(it) if !it.is_empty()));
}

#[test]
fn trimming_drops_an_interim_run_that_nothing_has_replaced() {
    let spans = Vec::from_iter(std::iter::once(0..2));
    let trimmed = woken(|rig| rig.parts(true)).run(Job::TrimRuns { spans, to_bytes: 0 });
    assert!(matches!(trimmed, Done::Runs(it) if it.held.is_empty() && it.bytes == 0));
}
