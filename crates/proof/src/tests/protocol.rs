//! The verifier's steps, and what its challenges depend on.

use std::sync::LazyLock;

use kestrel_chain::{MAX_PROOF_BYTES, MAX_PROOF_NODES};
use p3_challenger::FieldChallenger;
use p3_field::PrimeCharacteristicRing;

use super::*;
use crate::challenges::Challenges;
use crate::format::VERSION;
use crate::prover::Step;
use crate::statement::log_rows;
use crate::sumcheck::Rounds;
use crate::{Element, commitment};

pub(super) static HONEST: LazyLock<(Statement, Proof)> = LazyLock::new(|| {
    let witness = Witness::honest(&[leaves(33), leaves(1), leaves(2), leaves(300)]);
    let proof = witness.proof(witness.trace());
    (witness.statement, proof)
});

/// The challenges of steps 2 to 5 in order, and the first of the opening.
fn challenges(statement: &Statement, proof: &Proof) -> Vec<Element> {
    let scheme = commitment::scheme(statement.log_rows());
    let transcript = &mut commitment::committed(&scheme, statement, &proof.commitment);
    let Challenges { alpha, tau, row, gate, rho, column, beta, gamma, slot_and_row } =
        Challenges::draw(proof, statement.log_rows(), transcript);
    let next = vec![transcript.sample_algebra_element()];
    [vec![alpha], tau, row, gate, vec![rho], column, vec![beta], gamma, slot_and_row, next].concat()
}

/// Requires that these give the honest proof's challenges before the `first`, and none from there on.
#[track_caller]
fn assert_changed_from(first: usize, statement: &Statement, proof: &Proof) {
    static ORIGINAL: LazyLock<Vec<Element>> = LazyLock::new(|| challenges(&HONEST.0, &HONEST.1));
    for (at, (old, new)) in ORIGINAL.iter().zip(challenges(statement, proof)).enumerate() {
        assert_eq!(*old == new, at < first, "challenge {at}");
    }
}

#[test]
fn a_true_statement_is_proven_and_every_challenge_depends_on_all_of_it() {
    let (statement, proof) = &*HONEST;
    assert_eq!(verify(statement, &proof.encode()), Ok(()));
    let changes: [fn(&mut Statement); 9] = [
        |statement| statement.mark ^= 1,
        |statement| statement.trees[1].root[0] ^= 1,
        |statement| statement.trees[3].leaves -= 1,
        |statement| statement.trees[3].named[1].0 += 1,
        |statement| statement.trees[3].named[0].1[0] ^= 1,
        |statement| statement.trees[3].named[2].1[31] ^= 1,
        |statement| statement.trees[3].named.truncate(2),
        |statement| statement.trees.swap(1, 2),
        |statement| statement.trees.push(statement.trees[1].clone()),
    ];
    for change in changes {
        let mut other = statement.clone();
        change(&mut other);
        assert_changed_from(0, &other, proof);
        assert!(verify(&other, &proof.encode()).is_err());
    }
}

#[test]
fn every_message_is_bound_before_the_challenge_that_follows_it() {
    let (statement, proof) = &*HONEST;
    let mut roots = proof.commitment.roots().to_vec();
    *roots.last_mut().unwrap().last_mut().unwrap() ^= 1;
    assert_changed_from(0, statement, &Proof { commitment: roots.into(), ..proof.clone() });

    let assert_bound = |first: usize, value: &dyn Fn(&mut Proof) -> &mut Element| {
        let mut changed = proof.clone();
        *value(&mut changed) += Element::ONE;
        assert_changed_from(first, statement, &changed);
        assert!(verify(statement, &changed.encode()).is_err());
    };
    let assert_rounds_bound = |first: usize, rounds: fn(&mut Proof) -> &mut Rounds| {
        let count = rounds(&mut proof.clone()).len();
        for (round, node) in (0..count).flat_map(|round| [0, 1, 2, 3].map(|node| (round, node))) {
            assert_bound(first + round, &|proof| &mut rounds(proof)[round][node]);
        }
        first + count
    };
    let gate = assert_rounds_bound(1 + statement.log_rows(), |proof| &mut proof.rows);
    let rho = assert_rounds_bound(gate, |proof| &mut proof.gates);
    (0..3).for_each(|operand| assert_bound(rho, &|proof| &mut proof.operands[operand]));
    let beta = assert_rounds_bound(rho + 1, |proof| &mut proof.columns);
    assert_bound(beta, &|proof| &mut proof.gate_value);
    let opening = assert_rounds_bound(beta + 1 + 8, |proof| &mut proof.wires);
    assert_bound(opening, &|proof| &mut proof.wire_value);
}

#[test]
fn no_two_challenges_are_equal() {
    let all = challenges(&HONEST.0, &HONEST.1);
    assert!((0..all.len()).all(|at| !all[..at].contains(&all[at])));
}

/// This is the least size at which the prover does all that it does at the largest.
#[test]
fn a_trace_of_8192_rows_is_proven() {
    let witness = Witness::honest(&[leaves(4_100), leaves(2_141)]);
    assert_eq!(witness.statement.log_rows(), 13);
    assert_eq!(witness.verdict(witness.trace()), Ok(()));
}

#[test]
fn a_false_gate_is_refused_when_the_rounds_over_the_rows_deny_it() {
    let (witness, trace) = Witness::with_false_flag(LEFT);
    let proof = prove_trace(&witness.statement, trace, |step, said| {
        if step == Step::Rows {
            said[0].fill(Element::ZERO);
        }
    });
    assert_eq!(verify(&witness.statement, &proof.encode()), Err(ProofError::Gates));
}

/// Each cheat keeps its sumcheck's total and changes what it ends on, so only one later check can notice.
#[test]
fn a_sumcheck_over_other_tables_is_refused_by_the_check_that_follows_it() {
    let witness = Witness::block();
    // The first table holds the weights. The last entries of the others are zero.
    for (step, table, error) in [
        (Step::Gates, 0, ProofError::Gates),
        (Step::Gates, 1, ProofError::Columns),
        (Step::Gates, 2, ProofError::Columns),
        (Step::Gates, 3, ProofError::Columns),
        (Step::Columns, 0, ProofError::Columns),
        (Step::Columns, 1, ProofError::Opening),
        (Step::Wires, 0, ProofError::Wires),
        (Step::Wires, 1, ProofError::Opening),
    ] {
        let proof = prove_trace(&witness.statement, witness.trace(), |at, tables| {
            if at == step {
                let (last, alpha) = (tables[0].len() - 1, tables[0][1]);
                tables[table][last] += Element::ONE;
                // No zero multiplies `c`, so a second change must cancel the first.
                if table == 3 {
                    tables[table][last - 1] += alpha;
                }
            }
        });
        assert_eq!(verify(&witness.statement, &proof.encode()), Err(error), "{step:?} {table}");
    }
}

#[test]
fn a_sumcheck_with_a_round_more_or_fewer_is_refused_without_a_panic() {
    let (statement, proof) = &*HONEST;
    let sumchecks: [fn(&mut Proof) -> &mut Rounds; 4] = [
        |proof| &mut proof.rows,
        |proof| &mut proof.gates,
        |proof| &mut proof.columns,
        |proof| &mut proof.wires,
    ];
    for (rounds, more) in sumchecks.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut changed = proof.clone();
        let rounds = rounds(&mut changed);
        rounds.resize(if more { rounds.len() + 1 } else { rounds.len() - 1 }, rounds[0]);
        assert_eq!(verify(statement, &changed.encode()), Err(ProofError::Malformed));
    }
}

#[test]
fn a_changed_proof_is_refused() {
    let (statement, proof) = &*HONEST;
    let changes: [fn(&mut Proof); 3] = [
        |proof| proof.opening.reduction.claims.clear(),
        |proof| proof.opening.reduction.claims.swap(0, 1),
        |proof| drop(proof.opening.opening.whir.rounds.pop()),
    ];
    for change in changes {
        let mut changed = proof.clone();
        change(&mut changed);
        assert_eq!(verify(statement, &changed.encode()), Err(ProofError::Opening));
    }

    let bytes = proof.encode();
    let verdict = |bytes: &[u8]| verify(statement, bytes).unwrap_err();
    assert_eq!(verdict(&[]), ProofError::Malformed);
    assert_eq!(verdict(&[&bytes[..], &[0]].concat()), ProofError::Malformed);
    assert_eq!(verdict(&bytes[..bytes.len() - 1]), ProofError::Malformed);
    assert_eq!(verdict(&[&[2], &bytes[1..]].concat()), ProofError::Version(2));
    assert_eq!(verdict(&vec![VERSION; MAX_PROOF_BYTES + 1]), ProofError::TooLong);
}

/// No known proof makes the library panic. A statement that breaks its own rules stands in for one.
#[test]
fn a_panic_in_the_check_refuses_the_proof() {
    let (mut statement, mut proof) = HONEST.clone();
    // With rounds of zeros, every check before the wires passes whatever the statement.
    for rounds in [&mut proof.rows, &mut proof.gates, &mut proof.columns] {
        rounds.fill([Element::ZERO; 4]);
    }
    (proof.operands, proof.gate_value) = ([Element::ZERO; 3], Element::ZERO);
    assert_eq!(verify(&statement, &proof.encode()), Err(ProofError::Wires));
    statement.trees[0].named[1].0 = 33;
    assert_eq!(verify(&statement, &proof.encode()), Err(ProofError::Panicked));
}

#[test]
fn every_size_of_trace_has_100_bits_of_proven_security() {
    for log_rows in log_rows(0)..=log_rows(MAX_PROOF_NODES) {
        let security = commitment::scheme(log_rows).readings_security(2, false).unwrap();
        assert!(security.error().bits() >= 100.0, "2^{log_rows} rows");
    }
}
