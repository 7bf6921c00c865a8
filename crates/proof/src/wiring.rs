//! The wires that join the trace's rows into the statement's trees.
//!
//! Rows follow the trees in order, each from its leaves up and from left to right. The verifier
//! derives every wire from the statement alone.

use p3_field::PrimeCharacteristicRing;

use crate::circuit::{Slot, flag, set_bits};
use crate::sumcheck::eq_table;
use crate::{Element, Hash, Statement};

/// A slot of a row, and what it must equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wire {
    pub row: usize,
    pub slot: Slot,
    pub source: Source,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// A root, or a txid that the statement names.
    Known(Hash),
    /// The [`Slot::Parent`] of this row.
    Node(usize),
    /// The first word of [`Slot::Flags`]. The others are zero.
    Flags(u32),
}

pub fn wires(statement: &Statement, mut tie: impl FnMut(Wire)) {
    let mut row = 0;
    for tree in statement.trees.iter().filter(|tree| tree.leaves > 1) {
        // A hidden leaf has no source.
        let mut level = vec![None; tree.leaves];
        tree.named.iter().for_each(|&(position, txid)| level[position] = Some(Source::Known(txid)));
        while level.len() > 1 {
            let parent = |children: &[Option<Source>]| {
                // The flags that this leaves at zero forbid a hidden marked leaf, and equal siblings.
                let mut flags = 1 << flag::ONE | u32::from(statement.mark) << flag::MARK;
                flags |= u32::from(children.len() == 1) << flag::EQUAL;
                for ((child, slot), hidden) in children.iter().zip(Slot::CHILDREN).zip(flag::HIDDEN)
                {
                    match *child {
                        Some(source) => tie(Wire { row, slot, source }),
                        None => flags |= 1 << hidden,
                    }
                }
                tie(Wire { row, slot: Slot::Flags, source: Source::Flags(flags) });
                row += 1;
                Some(Source::Node(row - 1))
            };
            level = level.chunks(2).map(parent).collect();
        }
        tie(Wire { row: row - 1, slot: Slot::Parent, source: Source::Known(tree.root) });
    }
}

/// Folds all wires into one linear equation, with random coefficients.
pub struct Folding {
    /// The weight of each bit in a slot's value.
    pub bit_weights: Vec<Element>,
    /// Successive wires are weighted by its powers.
    beta: Element,
}

impl Folding {
    pub fn new(beta: Element, gamma: &[Element]) -> Self {
        Self { bit_weights: eq_table(gamma), beta }
    }

    /// Gives `add` each term's weight, by its slot's index in a table of all slots of all rows.
    /// Returns what the weighted slots must add up to.
    pub fn fold(&self, statement: &Statement, mut add: impl FnMut(usize, Element)) -> Element {
        let log_rows = statement.log_rows();
        let index = |slot: Slot, row: usize| (slot as usize) << log_rows | row;
        let (mut weight, mut total) = (Element::ONE, Element::ZERO);
        wires(statement, |Wire { row, slot, source }| {
            weight *= self.beta;
            add(index(slot, row), weight);
            match source {
                Source::Node(child) => add(index(Slot::Parent, child), weight),
                Source::Known(hash) => total += weight * self.value(set_bits(&hash)),
                Source::Flags(flags) => {
                    total += weight * self.value((0..32).filter(|bit| flags >> bit & 1 == 1));
                }
            }
        });
        total
    }

    fn value(&self, bits: impl Iterator<Item = usize>) -> Element {
        bits.map(|bit| self.bit_weights[bit]).sum()
    }
}
