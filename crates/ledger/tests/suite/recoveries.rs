use bitcoin::Transaction;
use bitcoin::transaction::Version;
use kestrel_ledger::{LedgerError, Payload, SpendProof, Void, preview};

use crate::world::*;

/// `a`'s first entry, detached by a plain spend that the next block can just recover from.
fn detached() -> (World, SpendProof) {
    let mut world = World::new();
    let spend = plain_spend(world.first(0));
    world.mine(&[plain_spend(coin(1)), spend.clone(), plain_spend(coin(2))]);
    world.wait(99);
    let proof = world.proof(&spend);
    (world, proof)
}

fn recovered() -> (World, Transaction) {
    let (mut world, proof) = detached();
    let tx = recovery(coin(3), 'a', proof);
    world.mine(std::slice::from_ref(&tx));
    (world, tx)
}

#[test]
fn a_recovery_moves_a_detached_entry_to_the_same_owner() {
    let (world, tx) = recovered();
    world.assert_holds(&[
        (out(&tx, 0), 'a', 100),
        (world.first(1), 'b', 50),
        (world.first(2), 'c', 7),
    ]);
    assert_eq!(world.ledger.entries[&out(&tx, 0)].recovered, world.height().try_into().ok());
}

#[test]
fn the_spend_must_be_100_blocks_down() {
    let mut world = World::new();
    let spend = plain_spend(world.first(0));
    world.mine(std::slice::from_ref(&spend));
    world.wait(98);
    assert_eq!(world.void(&recovery(coin(3), 'a', world.proof(&spend))), Void::TooSoon);
}

#[test]
fn a_false_proof_moves_nothing() {
    let (mut world, proof) = detached();
    world.wait(5);
    let with = |change: &dyn Fn(&mut SpendProof)| {
        let mut proof = proof.clone();
        change(&mut proof);
        world.void(&recovery(coin(3), 'a', proof))
    };
    let never_mined = kestrel_chain::Tx::strip(&draft(&[world.first(0)], "y", &[]));
    assert_eq!(with(&|proof| proof.spender = never_mined.clone()), Void::BadProof);
    assert_eq!(with(&|proof| proof.height += 1), Void::BadProof);
    assert_eq!(with(&|proof| proof.height = GENESIS_HEIGHT - 1), Void::BadProof);
    assert_eq!(with(&|proof| proof.height = u32::MAX), Void::TooSoon);
    assert_eq!(with(&|proof| proof.position ^= 1), Void::BadProof);
    assert_eq!(with(&|proof| proof.position += 4), Void::BadProof);
    assert_eq!(with(&|proof| proof.branch[1][0] ^= 1), Void::BadProof);
    assert_eq!(with(&|proof| proof.coinbase_branch[0][0] ^= 1), Void::BadProof);
    assert_eq!(with(&|proof| proof.coinbase = proof.spender.clone()), Void::BadProof);
    assert_eq!(with(&|proof| proof.coinbase_branch.truncate(1)), Void::BadPayload);
    assert_eq!(world.void(&recovery(coin(3), 'x', proof.clone())), Void::OtherOwner);
    let past_the_inputs = Payload::Recovery { vout: 0, input: 1, proof }.script(0);
    assert_eq!(
        world.void(&with_mark(draft(&[coin(3)], "a", &[past_the_inputs]), true)),
        Void::BadProof
    );
}

#[test]
fn the_first_of_two_recoveries_wins_and_their_own_token_inputs_stay() {
    let (mut world, proof) = detached();
    let (first, second) =
        (recovery(world.first(1), 'a', proof.clone()), recovery(coin(4), 'a', proof));
    world.mine(&[first.clone(), second]);
    world.assert_holds(&[
        (out(&first, 0), 'a', 100),
        (world.first(1), 'b', 50),
        (world.first(2), 'c', 7),
    ]);
}

#[test]
fn a_recovered_entry_counts_only_when_old_and_locked() {
    let (mut world, tx) = recovered();
    let spend = |sequence| with_sequence(transfer(&[out(&tx, 0)], "d", &[], 0), sequence);
    world.wait(98);
    assert_eq!(world.void(&spend(100)), Void::NoTokens);
    world.wait(1);
    for sequence in [99, 100 | 1 << 22, 100 | 1 << 31, 1 << 16, u32::MAX] {
        assert_eq!(world.void(&spend(sequence)), Void::NoTokens, "{sequence:#x}");
    }
    let version =
        |version| with_mark(Transaction { version: Version(version), ..spend(100) }, true);
    assert_eq!(world.void(&version(1)), Void::NoTokens);
    for tx in [spend(100), spend(100 | 1 << 16), version(3), version(-1)] {
        assert_eq!(world.preview(&tx).unwrap().created[0].1.recovered, None);
    }
}

#[test]
fn an_unlocked_recovered_input_is_ignored_and_can_be_recovered_again() {
    let (mut world, tx) = recovered();
    let spend = transfer(&[out(&tx, 0), world.first(2)], "d", &[], 0);
    world.mine(std::slice::from_ref(&spend));
    world.wait(99);
    let again = recovery(coin(5), 'a', world.proof(&spend));
    world.mine(std::slice::from_ref(&again));
    world.assert_holds(&[
        (out(&again, 0), 'a', 100),
        (world.first(1), 'b', 50),
        (out(&spend, 0), 'd', 7),
    ]);
}

#[test]
fn a_missing_header_is_a_local_fault_and_not_a_result() {
    let (mut world, proof) = detached();
    world.ledger.merkle_roots.clear();
    let result = preview(&world.ledger, world.height() + 1, None, &recovery(coin(3), 'a', proof));
    assert_eq!(result, Err(LedgerError::MissingHeader(GENESIS_HEIGHT + 1)));
}
