//! Runs with names, whose glossary a node takes from its own ledger.

use std::collections::BTreeMap;

use kestrel_chain::{Lexicon, NAME_LEAD_BLOCKS, Name, Noun, OutPoint, Term};
use kestrel_ledger::{Entry, Owner, Tokens};
use kestrel_protocol::limits::{GLOSSARY_PARTS, MAX_RUN_PART_BYTES};
use kestrel_worker::CheckedRun;

use super::*;

const LEADING: usize = RUN_PARTS - GLOSSARY_PARTS;

/// It knows a short lead, since a whole one would reach back to the empty ledger.
fn prover() -> Rig {
    let mut rig = Rig { names: Names::default(), ..Rig::at(25) };
    (26..=SPAN.last() as usize).for_each(|height| rig.take(&rig.blocks[height].clone()));
    rig
}

/// The run of `SPAN`, with names.
fn named() -> Bytes {
    let prover = prover();
    let choices = prover.names.newest.as_ref();
    let wire = Run::encode_with_names(MARK, &prover.bundles(), &Forgeable, choices).unwrap();
    assert!(Run::glossary_bytes(&wire) > 1_000);
    wire
}

#[test]
fn a_node_that_fetched_no_glossary_replays_and_serves_the_whole_run() {
    let (mut rig, parts) = (Rig::at(29), parts_of(&named(), true));
    assert!(matches!(rig.check(true, &parts[..LEADING]), RunVerdict::Good { .. }));
    rig.replay_from_log();
    assert_eq!(rig.worker.resume().ledger, Rig::at(SPAN.last()).worker.resume().ledger);
    assert_eq!(rig.served(true), Some(parts));
}

#[test]
fn a_relay_needs_no_ledger_to_check_a_whole_run_or_to_build_it_from_its_front() {
    let wire = named();
    let parts = parts_of(&wire, true);
    for (height, given) in [(1, RUN_PARTS), (SPAN.last(), PROOF_PARTS)] {
        let mut rig = Rig::at(height);
        let leading = &wire[..wire.len() - Run::glossary_bytes(&wire)];
        assert_eq!(Run::guess_glossary(leading.into(), rig.worker.store().view()), None);
        assert!(height > 1 || rig.check(true, &parts[..LEADING]) == RunVerdict::NeedsRest);
        assert!(matches!(rig.check(true, &parts[..given]), RunVerdict::Good { .. }));
        assert_eq!(rig.served(true).as_ref(), Some(&parts));
    }
}

#[test]
fn a_ledger_inside_the_span_reads_the_names_from_a_snapshot_below_it() {
    let span = Span(4);
    let history = History::new(1, 2_000, END_TIME).then(span.last(), LOAD);
    let prover = Rig { extent: span.into(), ..Rig::of(history.clone(), span.last()) };
    let choices = prover.names.newest.as_ref();
    let wire = Run::encode_with_names(MARK, &prover.bundles(), &Forgeable, choices).unwrap();
    let mut rig = Rig { extent: span.into(), ..Rig::of(history, span.first() + 15) };
    rig.worker.run_tasks().unwrap();
    rig.restart(true);
    let leading = &wire[..wire.len() - Run::glossary_bytes(&wire)];
    assert_eq!(Run::guess_glossary(leading.into(), rig.worker.store().view()), None);
    assert!(matches!(rig.check(true, &parts_of(&wire, true)[..LEADING]), RunVerdict::Good { .. }));
}

#[test]
fn a_run_without_names_is_not_blamed_for_needing_all_its_parts() {
    let mut rig = Rig::at(29);
    assert_eq!(rig.check(true, &rig.parts(true)[..LEADING]), RunVerdict::NeedsRest);
}

#[test]
fn every_ledger_of_the_lead_knows_every_name_on_both_kinds_of_traffic() {
    let span = Span(5);
    for wallets in [false, true] {
        let load = Load { wallets, ..Load::new(8, 1) };
        let history = History::new(2, 1_000, END_TIME).then(span.last(), load);
        let prover = Rig::of(history.clone(), span.last());
        let bundle = |height| prover.blocks[height as usize].bundle(MARK).unwrap();
        let (bundles, choices) =
            (Vec::from_iter(span.heights().map(bundle)), prover.names.newest.as_ref());
        let wire = Run::encode_with_names(MARK, &bundles, &Forgeable, choices).unwrap();
        let leading = &wire[..wire.len() - Run::glossary_bytes(&wire)];
        let mut rig = Rig::of(history, 1);
        for height in 2..span.first() {
            rig.take(&prover.blocks[height as usize]);
            rig.worker.run_tasks().unwrap();
            let guessed = Run::guess_glossary(leading.into(), rig.worker.store().view());
            let is_known = guessed.as_ref() == Some(&wire);
            assert!(is_known || height + 1 + NAME_LEAD_BLOCKS < span.first(), "at {height}");
            assert!(!is_known || height > 30, "at {height}");
        }
    }
}

#[test]
fn a_ledger_that_gives_a_wrong_meaning_convicts_nobody() {
    struct Wrong(LedgerView, Noun);
    impl Lexicon for Wrong {
        fn look_up(&self, noun: Noun, names: &[Name]) -> Vec<Option<[u8; 32]>> {
            let mut meanings = self.0.look_up(noun, names);
            meanings[0].as_mut().unwrap()[30] ^= u8::from(noun == self.1);
            meanings
        }
    }
    let (rig, parts) = (Rig::at(29), parts_of(&named(), true));
    let id = (rig.id(true), *parts[0].first_chunk().unwrap());
    let parts = Vec::from_iter((0..).zip(parts).map(|(at, part)| (at, vec![part])).take(LEADING));
    for noun in [Noun::Txid, Noun::Key] {
        let ledger = Wrong(rig.worker.reader().view(), noun);
        let checked = CheckedRun::from_parts(id, &parts, MARK, |_| None, &ledger, &Forgeable);
        assert_eq!(checked.err(), Some(RunVerdict::NeedsRest));
    }
}

#[test]
fn damage_anywhere_in_a_table_costs_only_the_glossary() {
    let span = Span(4);
    let history = History::new(1, 2_000, END_TIME).then(span.last(), LOAD);
    let prover = Rig::of(history.clone(), span.last());
    let bundles = prover.worker.reader().bundles_of(span).unwrap();
    let wire = Run::encode_with_names(MARK, &bundles, &Forgeable, prover.names.newest.as_ref());
    let parts = parts_of(&wire.unwrap(), true);
    let run = RunId { last: prover.worker.resume().tip.id(), proven: true };
    let edition = *parts[0].first_chunk().unwrap();
    let parts = Vec::from_iter((0..).zip(parts).map(|(at, part)| (at, vec![part])).take(LEADING));

    let mut rig = Rig::of(history, 100);
    rig.worker.run_tasks().unwrap();
    let tables = rig.disk.list().unwrap().into_iter().filter(|file| file.name.ends_with(".table"));
    let table = tables.max_by_key(|file| file.bytes).unwrap();
    let mut misses = 0;
    for at in (0..table.bytes as usize - 2_000).step_by(2_000) {
        let disk = rig.disk.fork();
        disk.damage(&table.name, |bytes| {
            bytes[at..][..2_000].iter_mut().for_each(|byte| *byte ^= 0x55)
        })
        .unwrap();
        let store = Store::open(Arc::new(disk), rig.options.clone()).unwrap();
        let checked = CheckedRun::from_parts(
            (run, edition),
            &parts,
            MARK,
            |_| None,
            store.view(),
            &Forgeable,
        );
        assert!(matches!(checked, Ok(_) | Err(RunVerdict::NeedsRest)), "at {at}");
        misses += usize::from(checked.is_err() && store.chain().height() == 100);
    }
    assert!(misses > 10, "{misses}");
}

#[test]
fn a_name_that_a_stranger_has_collided_with_is_not_chosen() {
    let owner = |number: u32| {
        let script = [&[0x51, 32], &blake3::hash(&number.to_le_bytes()).as_bytes()[..]].concat();
        Owner::from_script(&script).unwrap()
    };
    let name = |owner: Owner| Term::of_owner(owner.as_bytes()).name;
    let mut seen = BTreeMap::new();
    let collision = (1..).map(owner).find_map(|new| Some((seen.insert(name(new), new)?, new)));
    let (victim, stranger) = collision.unwrap();

    let rig = Rig::at(1);
    let txid = rig.blocks[1].txs[0].txid();
    let entry = |vout, owner| (OutPoint::new(txid, vout), Entry::new(Tokens(1), owner));
    // The stranger's entry stays, or is gone again before the span.
    for spent_at in [0, 20] {
        let mut store = Store::open(Arc::new(MemoryDisk::new()), rig.options.clone()).unwrap();
        let (mut namer, mut naming) = (Namer::default(), None);
        for block in &rig.blocks[2..=SPAN.last() as usize] {
            let mut delta = Delta::default();
            match block.id().height {
                2 => delta.created = vec![entry(0, victim), entry(1, owner(0))],
                10 => delta.created = vec![entry(2, stranger)],
                height if height == spent_at => delta.spent = vec![entry(2, stranger)],
                _ => {}
            }
            store.commit(&block.chain, &delta).unwrap();
            if block.id().height > 2 {
                naming =
                    namer.on_applied(store.view(), &block.bundle(MARK).unwrap().into(), &delta);
            }
        }
        let found = naming.unwrap().look_up(Noun::Key, &[victim, owner(0)].map(name));
        assert_eq!(found, [None, Some(Term::of_owner(owner(0).as_bytes()).meaning)]);
    }
}

#[test]
fn a_relay_that_changes_any_byte_is_convicted_at_the_latest_by_the_whole_run() {
    let (mut rig, wire) = (Rig::at(29), named());
    let front = Run::front(&wire).unwrap().len();
    let mut at_once = 0;
    for at in (0..front).chain((front..wire.len()).step_by(7)) {
        let mut changed = wire.to_vec();
        changed[at] ^= 1 << (at % 8);
        let Some(parts) = Cut::new(&changed, true).map(|cut| cut.parts(&changed)) else { continue };
        let verdict = rig.check(true, &parts[..LEADING]);
        assert!(matches!(verdict, RunVerdict::Bad | RunVerdict::NeedsRest), "at {at}");
        assert_eq!(rig.check(true, &parts), RunVerdict::Bad, "at {at}");
        at_once += usize::from(verdict == RunVerdict::Bad);
    }
    assert!(at_once > 0 && !rig.is_logged());
}

#[test]
fn a_relay_cannot_keep_a_proof_and_drop_its_names() {
    let (mut rig, wire) = (Rig::at(SPAN.last()), named());
    let plain = Run::encode(MARK, &rig.bundles(), Some(&Forgeable)).unwrap();
    let (front, proofs) = (Run::front(&wire).unwrap(), Run::front(&plain).unwrap().len() - 1);
    let stripped = [&[Run::VERSION], &front[front.len() - proofs..]].concat();
    let stripped = Run::complete(&stripped, &rig.bundles()).unwrap();
    assert_eq!(rig.check(true, &parts_of(&stripped, true)), RunVerdict::Bad);
}

#[test]
fn a_false_proof_of_a_run_with_names_gives_evidence_that_others_accept() {
    let mut witness = prover();
    let bundles = witness.bundles();
    let mut blocks =
        Vec::from_iter(bundles.iter().map(|it| (*it.header(), Vec::from_iter(it.leaves()))));
    blocks[7].1.push(Leaf::Bare(bundles[0].coinbase().txid()));
    let wire = Run::encode_leaves(MARK, &blocks, Some(&Forgeable), witness.names.newest.as_ref());
    let RunVerdict::FalseProof(bytes) = witness.check(true, &parts_of(&wire.unwrap(), true)) else {
        panic!()
    };
    assert_ne!(bytes[0], Run::VERSION);
    let checked = Rig::at(1).run(Job::CheckFalseProof { from: PeerId(1), bytes });
    assert!(matches!(checked, Done::FalseProofChecked { evidence: Some(_), .. }));
}

#[test]
fn a_glossary_is_not_set_apart_where_that_would_make_a_part_too_long() {
    let mut wire = named().to_vec();
    for (total, is_apart) in [(15_000_000, true), (17_000_000, false)] {
        wire.resize(total, 0);
        let cut = Cut::new(&wire, true).unwrap();
        assert_eq!(cut.glossary_bytes() > 0, is_apart);
        assert!(cut.parts(&wire).iter().all(|part| part.len() <= MAX_RUN_PART_BYTES));
    }
}
