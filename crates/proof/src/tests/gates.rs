//! What holds within a row.

use super::*;
use crate::circuit::{self, GATES, Gates, WIRED_COLUMNS};

#[test]
fn every_column_but_the_inputs_is_set_once_from_earlier_ones() {
    struct Order(Vec<bool>, usize);
    impl Gates for Order {
        type Bit = ();
        fn zero(&self) {}
        fn column(&self, column: usize) {
            assert!(self.0[column], "column {column} is read before it is set");
        }
        fn xor((): &(), (): &()) {}
        fn gate(&mut self, column: usize, (): &(), (): &(), (): &()) {
            assert!(!std::mem::replace(&mut self.0[column], true), "column {column} is set twice");
            self.1 += 1;
        }
    }
    let outputs =
        flag::HIDES_MARKED.into_iter().chain([flag::EQUAL]).map(|bit| Slot::Flags.column(bit));
    let outputs: Vec<_> =
        outputs.chain((0..SLOT_BITS).map(|bit| Slot::Parent.column(bit))).collect();
    let is_input = |column| column < WIRED_COLUMNS && !outputs.contains(&column);
    let mut order = Order((0..1 << 16).map(is_input).collect(), 0);
    circuit::run(&mut order);
    let set = order.0.iter().take_while(|is_set| **is_set).count();
    assert_eq!((order.1, set), (GATES, COLUMNS));
    assert!(!order.0[set..].contains(&true));
}

#[test]
fn the_circuit_hashes_as_the_base_chain_does_in_trees_of_every_shape() {
    let witness = Witness::honest(&(1..70).map(leaves).collect::<Vec<_>>());
    assert_eq!(witness.broken_wires(&witness.trace()), []);
}

#[test]
fn a_false_gate_is_refused() {
    let (witness, trace) = Witness::with_false_flag(LEFT);
    assert_eq!(witness.verdict(trace), Err(ProofError::Rows));

    let witness = Witness::unmarking(LEFT);
    let mut trace = witness.trace();
    let [(Slot::Parent, bits)] = &witness.broken_wires(&trace)[..] else {
        panic!("only the root is wrong")
    };
    bits.iter().for_each(|&bit| trace.flip(witness.rows.len() - 1, Slot::Parent.column(bit)));
    assert_eq!(witness.broken_wires(&trace), []);
    assert_eq!(witness.verdict(trace), Err(ProofError::Rows));
}

#[test]
fn two_false_gates_cannot_cancel_in_one_row_or_in_two() {
    let witness = Witness::block();
    // No gate reads a parent, and no wire reads these rows of padding.
    for cells in [[(255, 0), (255, 1)], [(254, 0), (255, 0)]] {
        let mut trace = witness.trace();
        cells.into_iter().for_each(|(row, bit)| trace.flip(row, Slot::Parent.column(bit)));
        assert_eq!(witness.verdict(trace), Err(ProofError::Rows));
    }
}

#[test]
fn children_that_differ_in_any_one_bit_are_not_equal() {
    let pair = |bit: usize| {
        let mut pair = [[0; 32]; 2];
        pair[1][bit / 8] ^= 1 << (bit % 8);
        pair
    };
    let rows = Vec::from_iter((0..SLOT_BITS).map(pair));
    let blocks = Vec::from_iter(rows.iter().map(|pair| pair.to_vec()));
    let witness = Witness::honest(&blocks);
    assert_eq!(witness.broken_wires(&witness.trace()), []);
}

#[test]
fn a_hidden_leaf_counts_as_marked_for_exactly_one_first_byte_on_either_side() {
    for side in [2, 3] {
        let block = |first: u8| {
            let mut leaves = leaves(4);
            leaves[side][0] = first;
            leaves
        };
        let mut witness = Witness::honest(&Vec::from_iter((0..=u8::MAX).map(block)));
        witness.statement.trees[usize::from(MARK)].named.pop();
        let broken = witness.broken_wires(&witness.trace());
        assert_eq!(broken, [(Slot::Flags, vec![flag::HIDES_MARKED[side % 2]])]);
    }
}
