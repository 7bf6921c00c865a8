//! Chooses which blocks of a run share a proof, and which keep their bare txids.

use std::cmp::Reverse;

use crate::{MAX_PROOF_NODES, Prover, Tree};

/// A block's counts of leaves.
#[derive(Clone, Copy)]
pub(super) struct Size {
    pub leaves: usize,
    pub bare: usize,
}

/// The blocks of each proof, as one bit for each block of the run.
///
/// A proof is about as long whatever it holds. So each takes the blocks with the most bare txids that
/// fit, and proofs are added for as long as they are shorter than what they replace.
pub(super) fn plan(sizes: &[Size], prover: &dyn Prover) -> Vec<u32> {
    let room = prover.max_nodes().min(MAX_PROOF_NODES);
    let mut left: Vec<_> = (0..sizes.len()).filter(|&at| sizes[at].bare > 0).collect();
    let mut proofs = Vec::new();
    loop {
        let Choice { nodes, bare, blocks } = best(sizes, &left, room);
        if bare == 0 || 32 * bare <= prover.proof_bytes(nodes) {
            return proofs;
        }
        left.retain(|&at| blocks >> at & 1 == 0);
        proofs.push(blocks);
    }
}

#[derive(Clone, Copy, Default)]
struct Choice {
    nodes: usize,
    bare: usize,
    blocks: u32,
}

/// The knapsack problem, solved exactly. A choice is kept only if no smaller one is as good.
fn best(sizes: &[Size], among: &[usize], room: usize) -> Choice {
    let mut choices = vec![Choice::default()];
    for &at in among {
        let (nodes, bare) = (Tree::nodes_above(sizes[at].leaves), sizes[at].bare);
        let add = |it: &Choice| Choice {
            nodes: it.nodes + nodes,
            bare: it.bare + bare,
            blocks: it.blocks | 1 << at,
        };
        let added: Vec<_> = choices.iter().map(add).take_while(|it| it.nodes <= room).collect();
        choices.extend(added);
        choices.sort_by_key(|it| (it.nodes, Reverse(it.bare)));
        choices.dedup_by(|larger, smaller| larger.bare <= smaller.bare);
    }
    choices[choices.len() - 1]
}
