//! The wires that join the trace's rows into the statement's trees.
//!
//! Rows follow the trees in order, each from its leaves up and from left to right. The verifier
//! derives every wire from the statement alone.

use std::collections::BTreeMap;

use p3_field::PrimeCharacteristicRing;

use crate::circuit::{LOG_SLOTS, Slot, flag, slot_bits};
use crate::linear::{LinearMap, Powers};
use crate::multilinear::eq_table;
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
    /// Folds a slot's bits into one value.
    pub slot_value: LinearMap<4>,
    /// Successive wires are weighted by its powers.
    beta: Element,
}

impl Folding {
    pub fn new(beta: Element, gamma: &[Element]) -> Self {
        let bit_weights = eq_table(gamma);
        Self { slot_value: LinearMap::new(|bit| bit_weights[bit]), beta }
    }

    /// For each slot, its weight in each row; and what the weighted slots must add up to.
    ///
    /// A single table would be too large for the heap, and each check would fault its pages in anew.
    pub fn fold(&self, statement: &Statement) -> ([Vec<Element>; 1 << LOG_SLOTS], Element) {
        let mut weights = std::array::from_fn(|_| vec![Element::ZERO; 1 << statement.log_rows()]);
        let (mut powers, mut total) = (Powers::new(self.beta), Element::ZERO);
        // Flags have few values, so each is multiplied once, by the sum of its weights.
        let mut by_flags = BTreeMap::<u32, Element>::new();
        wires(statement, |Wire { row, slot, source }| {
            let weight = powers.take();
            weights[slot as usize][row] += weight;
            match source {
                Source::Node(child) => weights[Slot::Parent as usize][child] += weight,
                Source::Known(hash) => total += weight * self.slot_value.apply(slot_bits(&hash)),
                Source::Flags(flags) => *by_flags.entry(flags).or_default() += weight,
            }
        });
        for (flags, weight) in by_flags {
            total += weight * self.slot_value.apply([flags.into(), 0, 0, 0]);
        }
        (weights, total)
    }
}
