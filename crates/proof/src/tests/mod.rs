//! True statements are proven, and each constraint stops a lie that all the others would let through.

mod gates;
mod opening;
mod protocol;
mod wires;

use bitcoin::hashes::{Hash as _, sha256d};
use kestrel_chain::Tree;

use crate::circuit::{COLUMNS, SLOT_BITS, Slot, flag, set_bits};
use crate::format::Proof;
use crate::prover::prove_trace;
use crate::trace::{Trace, climb};
use crate::verifier::verify_bytes as verify;
use crate::wiring::{Source, Wire, wires};
use crate::{Hash, ProofError, Statement};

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
        let (mut statement, mut rows) =
            (Statement { mark: MARK, trees: Vec::new(), choices: None }, Vec::new());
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
        verify(&self.statement, &self.proof(trace).encode())
    }

    fn proof(&self, trace: Trace) -> Proof {
        prove_trace(&self.statement, trace, |_, _| ())
    }

    /// The same claims and rows, after those of an honest block.
    fn second(self) -> Self {
        let mut both = Self::honest(&[leaves(5)]);
        both.statement.trees.extend(self.statement.trees);
        both.rows.extend(self.rows);
        both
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
