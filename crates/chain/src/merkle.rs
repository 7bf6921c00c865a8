//! The base chain's Merkle tree, with the checks that make a root commit to one list.
//!
//! The tree has two flaws. An odd node is paired with itself, so a list with a repeated tail has
//! the same root: no two real siblings may be equal. And leaves hash like nodes, so any level passes
//! for the list: only the coinbase, which no pair of hashes can look like, tells the true depth.

use bitcoin::hashes::Hash as _;
use bitcoin::{TxMerkleNode, Txid};

use crate::hash::{self, Hash};
use crate::{BundleError, MAX_DEPTH, Reader, Tx};

/// The levels above `width` nodes.
pub(crate) fn depth(width: usize) -> usize {
    width.next_power_of_two().trailing_zeros() as usize
}

fn parents(nodes: &[Hash]) -> Vec<Hash> {
    let (pairs, odd) = nodes.as_chunks::<2>();
    let mut parents = Vec::with_capacity(nodes.len().div_ceil(2));
    hash::pairs(pairs, &mut parents);
    parents.extend(odd.iter().map(|&last| hash::one([last, last].as_flattened())));
    parents
}

/// The nodes `levels` above `nodes`.
pub(crate) fn climb(nodes: &[Hash], levels: usize) -> Result<Vec<Hash>, BundleError> {
    let checked =
        |nodes: &[Hash]| match nodes.as_chunks().0.iter().any(|[left, right]| left == right) {
            true => Err(BundleError::EqualSiblings),
            false => Ok(parents(nodes)),
        };
    match levels {
        0 => Ok(nodes.to_vec()),
        _ => (1..levels).try_fold(checked(nodes)?, |nodes, _| checked(&nodes)),
    }
}

/// `nodes` and the levels above them, `count` in all.
fn levels(nodes: &[Hash], count: usize) -> Vec<Vec<Hash>> {
    std::iter::successors(Some(nodes.to_vec()), |nodes| Some(parents(nodes))).take(count).collect()
}

fn siblings(levels: &[Vec<Hash>], index: usize) -> Vec<Hash> {
    let sibling = |nodes: &[Hash], index: usize| *nodes.get(index ^ 1).unwrap_or(&nodes[index]);
    levels.iter().enumerate().map(|(level, nodes)| sibling(nodes, index >> level)).collect()
}

/// The siblings of `nodes[index]` for `count` levels, lowest first. An odd node is its own.
pub(crate) fn branch(nodes: &[Hash], index: usize, count: usize) -> Vec<Hash> {
    siblings(&levels(nodes, count), index)
}

/// Every node's branch to the root.
pub(crate) fn all_branches(nodes: &[Hash]) -> Vec<Vec<Hash>> {
    let levels = levels(nodes, depth(nodes.len()));
    (0..nodes.len()).map(|index| siblings(&levels, index)).collect()
}

/// The index of a node's ancestor at each level below the root, and whether it has a real sibling.
fn path(index: usize, width: usize) -> impl Iterator<Item = (usize, bool)> {
    (0..depth(width))
        .map(move |level| (index >> level, (index >> level) ^ 1 <= (width - 1) >> level))
}

/// Appends the real siblings in the `branch` of node `index` among `width`.
pub(crate) fn write_branch(out: &mut Vec<u8>, branch: &[Hash], index: usize, width: usize) {
    let real = branch.iter().zip(path(index, width)).filter(|(_, (_, real))| *real);
    real.for_each(|(sibling, _)| out.extend_from_slice(sibling));
}

/// A branch as it travels: only the real siblings, since the width says where the others are.
pub(crate) struct WireBranch<'a> {
    siblings: &'a [Hash],
    index: usize,
    width: usize,
}

impl<'a> WireBranch<'a> {
    pub(crate) fn read(
        reader: &mut Reader<'a>,
        index: usize,
        width: usize,
    ) -> Result<Self, BundleError> {
        let real = path(index, width).filter(|&(_, real)| real).count();
        let siblings = reader.take(32 * real).ok_or(BundleError::Malformed)?.as_chunks().0;
        Ok(Self { siblings, index, width })
    }

    /// Checks that the branch leads from `node` to `root`.
    pub(crate) fn check(&self, mut node: Hash, root: TxMerkleNode) -> Result<(), BundleError> {
        let mut siblings = self.siblings.iter();
        for (index, real) in path(self.index, self.width) {
            let sibling = if real { *siblings.next().expect("counted when read") } else { node };
            if real && sibling == node {
                return Err(BundleError::EqualSiblings);
            }
            node = join(node, sibling, index);
        }
        if node == root.to_byte_array() { Ok(()) } else { Err(BundleError::WrongRoot) }
    }
}

fn join(node: Hash, sibling: Hash, index: usize) -> Hash {
    let pair = if index.is_multiple_of(2) { [node, sibling] } else { [sibling, node] };
    hash::one(pair.as_flattened())
}

/// The root that a miner puts in the header of a block with these txids. None for an empty list.
pub fn merkle_root(txids: impl IntoIterator<Item = Txid>) -> Option<TxMerkleNode> {
    let mut nodes: Vec<Hash> = txids.into_iter().map(Txid::to_byte_array).collect();
    while nodes.len() > 1 {
        nodes = parents(&nodes);
    }
    nodes.pop().map(TxMerkleNode::from_byte_array)
}

/// Checks that `tx` is in the block with this Merkle root. The coinbase and its branch prove the
/// depth of the tree; without them, a 64-byte transaction could pass for a node.
pub fn is_included(
    root: TxMerkleNode,
    tx: Tx<'_>,
    position: u32,
    branch: &[[u8; 32]],
    coinbase: Tx<'_>,
    coinbase_branch: &[[u8; 32]],
) -> bool {
    let reaches_root = |leaf: Hash, position: usize, branch: &[Hash]| {
        let levels = branch.iter().enumerate();
        levels.fold(leaf, |node, (level, &sibling)| join(node, sibling, position >> level))
            == root.to_byte_array()
    };
    branch.len() <= MAX_DEPTH
        && branch.len() == coinbase_branch.len()
        && position >> branch.len() == 0
        && coinbase.is_coinbase()
        && reaches_root(coinbase.id, 0, coinbase_branch)
        && reaches_root(tx.id, position as usize, branch)
}
