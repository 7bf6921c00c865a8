//! What a proof claims about some blocks, and the two ends of a proof system.

use bitcoin::hashes::Hash as _;
use bitcoin::{TxMerkleNode, Txid};

use crate::hash::Hash;
use crate::{Bundle, Leaf, MAX_LEAVES, MAX_PROOF_NODES, RUN_BLOCKS, Tx, is_marked};

/// Checks proofs. The product has only `kestrel_proof`'s, and the lab has others.
pub trait Verifier: Send + Sync {
    /// `proof` is a stranger's, and at most [`MAX_PROOF_BYTES`](crate::MAX_PROOF_BYTES) long.
    fn accepts(&self, statement: &Statement, proof: &[u8]) -> bool;
}

/// Makes proofs. The same statement and leaves must always give the same bytes.
pub trait Prover: Send + Sync {
    /// The most Merkle nodes that it takes in one proof.
    fn max_nodes(&self) -> usize;

    /// About how long its proof for so many nodes is. Blocks whose txids are shorter keep them.
    fn proof_bytes(&self, nodes: usize) -> usize;

    /// `leaves` has all txids of each of the statement's blocks. It does not check that they fit.
    fn prove(&self, statement: &Statement, leaves: &[Vec<Txid>]) -> Vec<u8>;
}

/// Each of these Merkle roots has exactly these marked transactions, at these positions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement {
    mark: u8,
    trees: Vec<Tree>,
    nodes: usize,
    choices: Option<Hash>,
}

/// What a statement says of one block. Hashes are in hash order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tree {
    pub root: [u8; 32],
    pub leaves: usize,
    /// The txids of the coinbase and of the marked transactions, by rising position.
    pub named: Vec<(usize, [u8; 32])>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StatementError {
    #[error("a block has 1 to {MAX_LEAVES} transactions")]
    Count,
    #[error("the first transaction is not a coinbase")]
    NoCoinbase,
    #[error("the named transactions' positions do not rise from 0 to below the count")]
    Position,
    #[error("a transaction that is named as marked is not")]
    Unmarked,
    #[error("the only transaction of a block is not its Merkle root")]
    WrongRoot,
    #[error("one proof covers at most {RUN_BLOCKS} blocks and {MAX_PROOF_NODES} Merkle nodes")]
    Full,
}

impl Statement {
    pub fn new(mark: u8) -> Self {
        Self::with_choices(mark, None)
    }

    pub(super) fn with_choices(mark: u8, choices: Option<Hash>) -> Self {
        Self { mark, trees: Vec::new(), nodes: 0, choices }
    }

    /// Adds a block of `count` transactions, whose coinbase and marked transactions are `named` with
    /// their positions. An error leaves the statement as it was.
    ///
    /// It takes whole transactions, so no txid is on trust. Only the coinbase's form fixes the depth
    /// of the tree, without which an upper level could pass for the leaves.
    pub fn push<'a>(
        &mut self,
        root: TxMerkleNode,
        count: usize,
        named: impl IntoIterator<Item = (usize, Tx<'a>)>,
    ) -> Result<(), StatementError> {
        let mut named = named.into_iter().peekable();
        named.peek().filter(|(_, tx)| tx.is_coinbase()).ok_or(StatementError::NoCoinbase)?;
        let named = named.map(|(position, tx)| (position, tx.id)).collect();
        self.push_tree(Tree { root: root.to_byte_array(), leaves: count, named })
    }

    /// Adds what is true of this bundle's block.
    pub fn push_bundle(&mut self, bundle: &Bundle) -> Result<(), StatementError> {
        self.push(bundle.header().merkle_root, bundle.transactions(), named(bundle.leaves()))
    }

    /// The caller answers for the txids' being those of transactions, and the first a coinbase's.
    pub(super) fn push_tree(&mut self, tree: Tree) -> Result<(), StatementError> {
        let require = |holds: bool, error| if holds { Ok(()) } else { Err(error) };
        let Tree { root, leaves, named } = &tree;
        require((1..=MAX_LEAVES).contains(leaves), StatementError::Count)?;
        let [(0, coinbase), marked @ ..] = &named[..] else { return Err(StatementError::Position) };
        let positions = named.iter().map(|(position, _)| position).chain([leaves]);
        require(positions.is_sorted_by(|a, b| a < b), StatementError::Position)?;
        let has_mark = |(_, id): &(usize, Hash)| is_marked(Txid::from_byte_array(*id), self.mark);
        require(marked.iter().all(has_mark), StatementError::Unmarked)?;
        // Such a tree has no node, so a proof says nothing about it.
        require(*leaves > 1 || root == coinbase, StatementError::WrongRoot)?;
        let nodes = self.nodes + Tree::nodes_above(*leaves);
        let fits = self.trees.len() < RUN_BLOCKS as usize && nodes <= MAX_PROOF_NODES;
        require(fits, StatementError::Full)?;
        self.nodes = nodes;
        self.trees.push(tree);
        Ok(())
    }

    pub fn mark(&self) -> u8 {
        self.mark
    }

    /// The hash of the run's [`Choices`](crate::Choices). It claims nothing, but the proof must fit no other.
    pub fn choices(&self) -> Option<[u8; 32]> {
        self.choices
    }

    pub fn trees(&self) -> &[Tree] {
        &self.trees
    }

    /// The Merkle nodes above all leaves. A proof's costs follow this number.
    pub fn nodes(&self) -> usize {
        self.nodes
    }
}

impl Tree {
    /// The nodes of a Merkle tree above so many leaves.
    pub fn nodes_above(leaves: usize) -> usize {
        let above = |width: &usize| (*width > 1).then(|| width.div_ceil(2));
        std::iter::successors(above(&leaves), above).sum()
    }
}

/// The full leaves, with their positions.
pub(super) fn named<'a>(
    leaves: impl IntoIterator<Item = Leaf<'a>>,
) -> impl Iterator<Item = (usize, Tx<'a>)> {
    leaves.into_iter().enumerate().filter_map(|(position, leaf)| match leaf {
        Leaf::Full(tx) => Some((position, tx)),
        Leaf::Bare(_) => None,
    })
}
