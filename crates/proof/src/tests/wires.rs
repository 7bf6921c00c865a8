//! What holds between rows. Each lie keeps every gate, and all but the last break one wire.

use super::*;

#[test]
fn a_marked_leaf_cannot_be_hidden_on_either_side() {
    for position in [LEFT, RIGHT] {
        let witness = Witness::hiding(position);
        let bits = witness.fails_only_at(witness.trace(), Slot::Flags);
        assert_eq!(bits, [flag::HIDES_MARKED[position % 2]]);
    }
}

#[test]
fn a_leaf_cannot_be_hidden_by_false_inputs() {
    for (position, input) in
        [(LEFT, flag::HIDDEN[0]), (RIGHT, flag::HIDDEN[1]), (LEFT, flag::MARK + 7)]
    {
        let witness = Witness::hiding(position);
        let mut trace = witness.inputs();
        // The leaf's hidden sibling must not have the false mark either.
        trace.flip(position / 2, Slot::Flags.column(input));
        assert_eq!(witness.fails_only_at(trace.completed(), Slot::Flags), [input]);
    }
}

#[test]
fn another_tree_cannot_stand_for_the_root() {
    let witness = Witness::unmarking(LEFT);
    witness.fails_only_at(witness.trace(), Slot::Parent);
}

#[test]
fn a_node_cannot_be_cut_from_its_parent() {
    for (position, slot) in [(LEFT, Slot::Right), (RIGHT, Slot::Left)] {
        let mut witness = Witness::hiding(position);
        witness.rows[position / 2] = Witness::unmarking(position).rows[position / 2];
        witness.fails_only_at(witness.trace(), slot);
    }
}

#[test]
fn a_named_transaction_cannot_be_changed() {
    for (named, slot) in [(0, Slot::Left), (1, Slot::Left), (2, Slot::Right)] {
        let mut witness = Witness::block();
        witness.statement.trees[0].named[named].1[31] ^= 1;
        witness.fails_only_at(witness.trace(), slot);
    }
}

#[test]
fn a_repeated_tail_is_refused() {
    let mut leaves = leaves(LEFT + 1);
    let root = climb(&leaves, &mut Vec::new());
    leaves.push(leaves[LEFT]);
    let witness = Witness::honest(&[leaves]);
    assert_eq!(witness.statement.trees[0].root, root);
    assert_eq!(witness.fails_only_at(witness.trace(), Slot::Flags), [flag::EQUAL]);
}

#[test]
fn a_last_leaf_cannot_be_dropped_as_if_its_sibling_were_odd() {
    let mut witness = Witness::honest(&[leaves(RIGHT + 1)]);
    witness.statement.trees[0].leaves -= 1;
    witness.statement.trees[0].named.pop();
    assert_eq!(witness.fails_only_at(witness.trace(), Slot::Flags), [flag::EQUAL]);
}

#[test]
fn a_row_cannot_drop_its_constant() {
    // The liar chooses a root that the other function gives, so that no other wire breaks.
    let mut witness = Witness::honest(&[leaves(2)]);
    let mut trace = witness.inputs();
    trace.flip(0, Slot::Flags.column(flag::ONE));
    let trace = trace.completed();
    let broken = witness.broken_wires(&trace);
    for bit in &broken.iter().find(|(slot, _)| *slot == Slot::Parent).unwrap().1 {
        witness.statement.trees[0].root[bit / 32 * 4 + 3 - bit % 32 / 8] ^= 1 << (bit % 8);
    }
    assert_eq!(witness.fails_only_at(trace, Slot::Flags), [flag::ONE]);
}

#[test]
fn an_unused_flag_cannot_be_set() {
    let witness = Witness::block();
    let mut trace = witness.inputs();
    trace.flip(3, Slot::Flags.column(SLOT_BITS - 1));
    assert_eq!(witness.fails_only_at(trace.completed(), Slot::Flags), [SLOT_BITS - 1]);
}

#[test]
fn a_marked_last_leaf_with_no_sibling_cannot_be_hidden() {
    let mut witness = Witness::honest(&[leaves(LEFT + 1)]);
    witness.statement.trees[0].named.pop();
    assert_eq!(witness.fails_only_at(witness.trace(), Slot::Flags), [flag::HIDES_MARKED[0]]);
}

#[test]
fn a_later_block_can_neither_hide_a_leaf_nor_have_another_tree() {
    for (witness, slot) in
        [(Witness::hiding(RIGHT), Slot::Flags), (Witness::unmarking(RIGHT), Slot::Parent)]
    {
        let witness = witness.second();
        witness.fails_only_at(witness.trace(), slot);
    }
}

#[test]
fn a_high_node_of_a_later_block_cannot_be_cut_from_its_parent() {
    // The levels of 33 leaves have 17, 9, 5, 3, 2 and 1 rows. The rows below the cut are false.
    for (rows, slot) in [(17 + 9 + 5 + 3, Slot::Right), (17 + 9 + 5 + 3 + 2, Slot::Left)] {
        let mut witness = Witness::hiding(RIGHT);
        witness.rows[..rows].copy_from_slice(&Witness::unmarking(RIGHT).rows[..rows]);
        let witness = witness.second();
        witness.fails_only_at(witness.trace(), slot);
    }
}

#[test]
fn a_whole_subtree_cannot_be_repeated() {
    let mut leaves = leaves(12);
    let root = climb(&leaves, &mut Vec::new());
    leaves.extend_from_within(8..);
    let witness = Witness::honest(&[leaves]).second();
    assert_eq!(witness.statement.trees[1].root, root);
    assert_eq!(witness.fails_only_at(witness.trace(), Slot::Flags), [flag::EQUAL]);
}

#[test]
fn a_whole_subtree_cannot_be_dropped_as_if_its_sibling_were_odd() {
    // The lowest levels of 24 leaves have 12 and 6 rows, and those of 20 have 10 and 5.
    let mut witness = Witness::honest(&[leaves(24)]);
    witness.rows.remove(12 + 5);
    witness.rows.drain(10..12);
    witness.statement.trees[0].leaves = 20;
    witness.statement.trees[0].named.pop();
    assert_eq!(witness.fails_only_at(witness.trace(), Slot::Flags), [flag::EQUAL]);
}

#[test]
fn a_named_last_leaf_with_no_sibling_cannot_be_changed() {
    let mut witness = Witness::honest(&[leaves(LEFT + 1)]).second();
    witness.statement.trees[1].named[1].1[1] ^= 1;
    assert_eq!(witness.fails_only_at(witness.trace(), Slot::Left).len(), 1);
}

#[test]
fn two_lies_cannot_cancel_in_two_wires_or_in_two_bits_of_one() {
    for changes in [[(1, 1), (2, 1)], [(1, 1), (1, 2)]] {
        let mut witness = Witness::block();
        for (named, bit) in changes {
            witness.statement.trees[0].named[named].1[31] ^= bit;
        }
        assert_eq!(witness.verdict(witness.trace()), Err(ProofError::Wires));
    }
}
