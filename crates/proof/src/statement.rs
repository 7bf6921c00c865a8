//! What a proof claims about some blocks.

use bitcoin::hashes::Hash as _;
use kestrel_chain::{Bundle, Leaf, MAX_LEAVES, Tx, TxMerkleNode, Txid, is_marked};

use crate::Hash;

/// Merkle nodes in one proof: about 30 blocks of 2,140 transactions. It bounds the prover's memory.
pub const MAX_NODES: usize = 1 << 16;
/// Smaller traces are padded to this, so that the commitment has room to fold.
const FEWEST_ROWS: usize = 1 << 8;

/// Each of these Merkle roots has exactly these marked transactions, at these positions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement {
    pub(crate) mark: u8,
    pub(crate) trees: Vec<Tree>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Tree {
    pub root: Hash,
    pub leaves: usize,
    /// The coinbase and the marked transactions, by rising position.
    pub named: Vec<(usize, Hash)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StatementError {
    #[error("a block has 1 to {MAX_LEAVES} transactions")]
    Count,
    #[error("the first transaction is not a coinbase")]
    NoCoinbase,
    #[error("the marked transactions' positions do not rise from 1 to below the count")]
    Position,
    #[error("a transaction that is named as marked is not")]
    Unmarked,
    #[error("the only transaction of a block is not its Merkle root")]
    WrongRoot,
    #[error("one proof covers at most {MAX_NODES} blocks and Merkle nodes")]
    Full,
}

impl Statement {
    pub fn new(mark: u8) -> Self {
        Self { mark, trees: Vec::new() }
    }

    /// Adds a block of `count` transactions. An error leaves the statement as it was.
    ///
    /// It takes the coinbase whole because only that form fixes the tree's depth. Otherwise an upper
    /// level could pass for the leaves.
    pub fn push(
        &mut self,
        root: TxMerkleNode,
        count: usize,
        coinbase: Tx<'_>,
        marked: impl IntoIterator<Item = (usize, Txid)>,
    ) -> Result<(), StatementError> {
        let require = |holds: bool, error| if holds { Ok(()) } else { Err(error) };
        require((1..=MAX_LEAVES).contains(&count), StatementError::Count)?;
        require(coinbase.is_coinbase(), StatementError::NoCoinbase)?;
        let (mut last, mut named) = (0, vec![(0, coinbase.txid().to_byte_array())]);
        for (position, txid) in marked {
            require(last < position && position < count, StatementError::Position)?;
            require(is_marked(txid, self.mark), StatementError::Unmarked)?;
            named.push((position, txid.to_byte_array()));
            last = position;
        }
        let tree = Tree { root: root.to_byte_array(), leaves: count, named };
        // Such a tree has no node, and so no row.
        require(count > 1 || tree.root == tree.named[0].1, StatementError::WrongRoot)?;
        let fits = self.trees.len() < MAX_NODES && self.nodes() + tree.nodes() <= MAX_NODES;
        require(fits, StatementError::Full)?;
        self.trees.push(tree);
        Ok(())
    }

    /// Adds what is true of this bundle's block.
    pub fn push_bundle(&mut self, bundle: &Bundle) -> Result<(), StatementError> {
        let marked =
            bundle.leaves().enumerate().skip(1).filter_map(|(position, leaf)| match leaf {
                Leaf::Full(tx) => Some((position, tx.txid())),
                Leaf::Bare(_) => None,
            });
        self.push(bundle.header().merkle_root, bundle.transactions(), bundle.coinbase(), marked)
    }

    fn nodes(&self) -> usize {
        self.trees.iter().map(Tree::nodes).sum()
    }

    pub(crate) fn log_rows(&self) -> usize {
        self.nodes().max(FEWEST_ROWS).next_power_of_two().ilog2() as usize
    }

    /// Seeds the transcript, so that every challenge depends on all of the statement.
    pub(crate) fn digest(&self) -> Hash {
        let mut hasher = blake3::Hasher::new_derive_key("kestrel run proof 1");
        let number = |value: usize| (value as u32).to_le_bytes();
        hasher.update(&[self.mark]).update(&number(self.trees.len()));
        for Tree { root, leaves, named } in &self.trees {
            hasher.update(root).update(&number(*leaves)).update(&number(named.len()));
            for (position, txid) in named {
                hasher.update(&number(*position)).update(txid);
            }
        }
        hasher.finalize().into()
    }
}

impl Tree {
    fn nodes(&self) -> usize {
        let above = |width: &usize| (*width > 1).then(|| width.div_ceil(2));
        std::iter::successors(above(&self.leaves), above).sum()
    }
}
