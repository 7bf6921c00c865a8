//! True statements are proven, and each constraint stops a lie that all the others would let through.

use bitcoin::hashes::{Hash as _, sha256d};
use kestrel_chain::{MAX_PROOF_BYTES, MAX_PROOF_NODES, Tree};
use p3_field::PrimeCharacteristicRing;

use crate::circuit::{self, COLUMNS, GATES, Gates, SLOT_BITS, Slot, WIRED_COLUMNS, flag, set_bits};
use crate::format::{Proof, VERSION};
use crate::prover::{Step, prove_trace};
use crate::statement::log_rows;
use crate::trace::{Trace, climb};
use crate::verifier::verify_bytes as verify;
use crate::wiring::{Source, Wire, wires};
use crate::*;

const MARK: u8 = b'K';
/// Marked leaves that are a left child and a right one, beside hidden leaves.
const LEFT: usize = 10;
const RIGHT: usize = 21;

/// A block as a liar may hold it: what it claims, and the children in each row.
#[derive(Clone)]
struct Witness {
    statement: Statement,
    rows: Vec<[Hash; 2]>,
}

fn leaves(count: usize) -> Vec<Hash> {
    let leaf = |position: usize| {
        let mut txid = sha256d::Hash::hash(&(position as u32).to_le_bytes()).to_byte_array();
        // Each of the others is one bit from the mark.
        txid[0] = if [LEFT, RIGHT].contains(&position) { MARK } else { MARK ^ 1 << (position % 8) };
        txid
    };
    (0..count).map(leaf).collect()
}

impl Witness {
    fn honest(blocks: &[Vec<Hash>]) -> Self {
        let (mut statement, mut rows) = (Statement { mark: MARK, trees: Vec::new() }, Vec::new());
        for leaves in blocks {
            let named = leaves.iter().copied().enumerate();
            let named =
                named.filter(|(position, txid)| *position == 0 || txid[0] == MARK).collect();
            let root = climb(leaves, &mut rows);
            statement.trees.push(Tree { root, leaves: leaves.len(), named });
        }
        Self { statement, rows }
    }

    /// Every level of its tree is odd but the top one.
    fn block() -> Self {
        Self::honest(&[leaves(33)])
    }

    fn hiding(position: usize) -> Self {
        let mut witness = Self::block();
        witness.statement.trees[0].named.retain(|(named, _)| *named != position);
        witness
    }

    /// It hides a leaf, and has the rows of a tree in which that leaf is unmarked.
    fn unmarking(position: usize) -> Self {
        let mut leaves = leaves(33);
        leaves[position][0] ^= 1;
        Self { rows: Self::honest(&[leaves]).rows, ..Self::hiding(position) }
    }

    fn inputs(&self) -> Trace {
        Trace::inputs(&self.statement, &self.rows)
    }

    fn trace(&self) -> Trace {
        self.inputs().completed()
    }

    fn verdict(&self, trace: Trace) -> Result<(), ProofError> {
        verify(&self.statement, &prove_trace(&self.statement, trace, |_, _| ()).encode())
    }

    /// The wires that `trace` breaks, each with the bits in which it does.
    fn broken_wires(&self, trace: &Trace) -> Vec<(Slot, Vec<usize>)> {
        let is_set =
            |row: usize, column| trace.words[row / 64 * COLUMNS + column] >> (row % 64) & 1 == 1;
        let mut broken = Vec::new();
        wires(&self.statement, |Wire { row, slot, source }| {
            let should = |bit: usize| match source {
                Source::Known(hash) => set_bits(&hash).any(|set| set == bit),
                Source::Node(child) => is_set(child, Slot::Parent.column(bit)),
                Source::Flags(flags) => bit < 32 && flags >> bit & 1 == 1,
            };
            let wrong = |bit: &usize| is_set(row, slot.column(*bit)) != should(*bit);
            let bits: Vec<_> = (0..SLOT_BITS).filter(wrong).collect();
            broken.extend((!bits.is_empty()).then_some((slot, bits)));
        });
        broken
    }

    /// Requires that `trace` keeps every gate and every wire but one, and is refused for that.
    #[track_caller]
    fn fails_only_at(&self, trace: Trace, slot: Slot) -> Vec<usize> {
        let [(broken, bits)] = &self.broken_wires(&trace)[..] else {
            panic!("not one wire is broken")
        };
        assert_eq!((*broken, self.verdict(trace)), (slot, Err(ProofError::Wires)));
        bits.clone()
    }

    /// A trace that hides the leaf by a false flag, and so keeps every wire and breaks one gate.
    fn with_false_flag(position: usize) -> (Self, Trace) {
        let witness = Self::hiding(position);
        let mut trace = witness.trace();
        trace.flip(position / 2, Slot::Flags.column(flag::HIDES_MARKED[position % 2]));
        assert_eq!(witness.broken_wires(&trace), []);
        (witness, trace)
    }
}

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
fn a_true_statement_is_proven_and_the_proof_fits_no_other() {
    let witness = Witness::honest(&[leaves(33), leaves(1), leaves(2), leaves(300)]);
    let proof = prove_trace(&witness.statement, witness.trace(), |_, _| ()).encode();
    assert_eq!(verify(&witness.statement, &proof), Ok(()));
    let changes: [fn(&mut Statement); 5] = [
        |statement| statement.mark ^= 1,
        |statement| statement.trees[1].root[0] ^= 1,
        |statement| statement.trees[3].leaves -= 1,
        |statement| statement.trees[3].named[1].0 += 1,
        |statement| statement.trees[3].named.truncate(2),
    ];
    for change in changes {
        let mut other = witness.statement.clone();
        change(&mut other);
        assert_ne!(other.digest(), witness.statement.digest());
        assert!(verify(&other, &proof).is_err());
    }
}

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
fn a_row_cannot_drop_its_constant() {
    let witness = Witness::block();
    let mut trace = witness.inputs();
    trace.flip(0, Slot::Flags.column(flag::ONE));
    let broken = witness.broken_wires(&trace.completed());
    assert!(broken.contains(&(Slot::Flags, vec![flag::ONE])));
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
fn a_false_gate_is_refused() {
    let (witness, trace) = Witness::with_false_flag(LEFT);
    assert_eq!(witness.verdict(trace), Err(ProofError::Gates));

    let witness = Witness::unmarking(LEFT);
    let mut trace = witness.trace();
    let [(Slot::Parent, bits)] = &witness.broken_wires(&trace)[..] else {
        panic!("only the root is wrong")
    };
    bits.iter().for_each(|&bit| trace.flip(witness.rows.len() - 1, Slot::Parent.column(bit)));
    assert_eq!(witness.broken_wires(&trace), []);
    assert_eq!(witness.verdict(trace), Err(ProofError::Gates));
}

/// Each cheat keeps its sumcheck's total and changes what it ends on, so only one later check can notice.
#[test]
fn a_sumcheck_over_other_tables_is_refused_by_the_check_that_follows_it() {
    let witness = Witness::block();
    // Nothing is weighted at the last entry of any table, and the first table holds the weights.
    for (step, table, error) in [
        (Step::Gates, 0, ProofError::Gates),
        (Step::Gates, 1, ProofError::Columns),
        (Step::Columns, 0, ProofError::Columns),
        (Step::Columns, 1, ProofError::Opening),
        (Step::Wires, 0, ProofError::Wires),
        (Step::Wires, 1, ProofError::Opening),
    ] {
        let proof = prove_trace(&witness.statement, witness.trace(), |at, tables| {
            if at == step {
                *tables[table].last_mut().unwrap() += Element::ONE;
            }
        });
        assert_eq!(verify(&witness.statement, &proof.encode()), Err(error), "{step:?} {table}");
    }
}

#[test]
fn a_changed_proof_is_refused() {
    let witness = Witness::block();
    let proof = prove_trace(&witness.statement, witness.trace(), |_, _| ());
    let changes: [(fn(&mut Proof), _); 6] = [
        (|proof| proof.rows.claimed_sum = Element::ONE, ProofError::Rows),
        (|proof| proof.rows.round_polys.truncate(1), ProofError::Rows),
        (|proof| proof.gates[1][0] += Element::ONE, ProofError::Gates),
        (|proof| proof.columns.truncate(15), ProofError::Columns),
        (|proof| proof.wires.clear(), ProofError::Wires),
        (|proof| proof.opening.reduction.claims.clear(), ProofError::Opening),
    ];
    for (change, error) in changes {
        let mut changed = proof.clone();
        change(&mut changed);
        assert_eq!(verify(&witness.statement, &changed.encode()), Err(error));
    }

    let bytes = proof.encode();
    let verdict = |bytes: &[u8]| verify(&witness.statement, bytes).unwrap_err();
    assert_eq!(verdict(&[]), ProofError::Malformed);
    assert_eq!(verdict(&[&bytes[..], &[0]].concat()), ProofError::Malformed);
    assert_eq!(verdict(&bytes[..bytes.len() - 1]), ProofError::Malformed);
    assert_eq!(verdict(&[&[2], &bytes[1..]].concat()), ProofError::Version(2));
    assert_eq!(verdict(&vec![VERSION; MAX_PROOF_BYTES + 1]), ProofError::TooLong);
}

#[test]
fn every_size_of_trace_has_100_bits_of_proven_security() {
    for log_rows in log_rows(0)..=log_rows(MAX_PROOF_NODES) {
        let security = commitment::scheme(log_rows).readings_security(2, false).unwrap();
        assert!(security.error().bits() >= 100.0, "2^{log_rows} rows");
    }
}
