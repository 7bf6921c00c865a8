//! A small tree of real headers, each of the same work. Blocks whose names begin with `x` are invalid.
//! One that begins with `m` is made up: a statement gives it a great height, and its header never comes.

use bitcoin::block::Version;
use bitcoin::hashes::Hash;
use kestrel_chain::{BlockHash, BlockId, Chain, Checkpoint, Header, Params, TxMerkleNode};

/// A block's place in its tree. Parents come before their children.
pub type Block = u8;
pub const ROOT: Block = 0;

/// A set of blocks.
pub type Blocks = u16;

pub fn bit(block: Block) -> Blocks {
    1 << block
}

pub fn each(mut set: Blocks) -> impl Iterator<Item = Block> + Clone {
    std::iter::from_fn(move || {
        let block = (set != 0).then(|| set.trailing_zeros() as Block)?;
        set &= set - 1;
        Some(block)
    })
}

/// The root is `a1`.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub name: &'static str,
    /// Each branch's letter, the block that it leaves, and its length.
    pub branches: &'static [(char, &'static str, u8)],
    /// The blocks that can be a provider's tip.
    pub tips: &'static [&'static str],
}

pub struct Tree {
    pub tips: Vec<Block>,
    pub invalid: Blocks,
    pub made_up: Blocks,
    names: Vec<String>,
    headers: Vec<Chain>,
    chains: Vec<Blocks>,
}

fn header(params: &Params, parent: BlockHash, height: u32, name: &str) -> Header {
    let mut header = Header {
        version: Version::from_consensus(4),
        prev_blockhash: parent,
        merkle_root: TxMerkleNode::hash(name.as_bytes()),
        time: 1_800_000_000 + height,
        bits: params.limit(),
        nonce: 0,
    };
    assert!(params.mine(&mut header));
    header
}

impl Tree {
    pub fn new(shape: Shape) -> Self {
        let params = Params::simulated(63, 10_000);
        let first = header(&params, BlockHash::all_zeros(), 0, "a1");
        let mut tree = Self {
            tips: Vec::new(),
            invalid: 0,
            made_up: 0,
            names: vec!["a1".into()],
            headers: vec![Chain::from_checkpoint(Checkpoint::genesis(first))],
            chains: vec![bit(ROOT)],
        };
        for &(letter, from, length) in shape.branches {
            let mut parent = tree.named(from);
            for _ in 0..length {
                let (block, below) = (tree.names.len() as Block, tree.header(parent));
                let name = format!("{letter}{}", tree.work(parent) + 1);
                let mined = header(&params, below.hash(), below.height() + 1, &name);
                tree.headers.push(below.extend(&params, &mined).expect("it has been mined"));
                tree.names.push(name);
                tree.chains.push(tree.chain(parent) | bit(block));
                tree.invalid |= if letter == 'x' { bit(block) } else { 0 };
                tree.made_up |= if letter == 'm' { bit(block) } else { 0 };
                parent = block;
            }
        }
        tree.tips = shape.tips.iter().map(|name| tree.named(name)).collect();
        tree
    }

    fn named(&self, name: &str) -> Block {
        self.names.iter().position(|it| it == name).expect("the shape has this block") as Block
    }

    pub fn name(&self, block: Block) -> &str {
        &self.names[usize::from(block)]
    }

    pub fn header(&self, block: Block) -> &Chain {
        &self.headers[usize::from(block)]
    }

    /// The block as a statement names it.
    pub fn id(&self, block: Block) -> BlockId {
        let id = self.header(block).id();
        if self.made_up & bit(block) == 0 { id } else { BlockId { height: 1_000_000, ..id } }
    }

    pub fn find(&self, hash: BlockHash) -> Block {
        self.headers.iter().position(|it| it.hash() == hash).expect("it is of this tree") as Block
    }

    /// The block and its ancestors.
    pub fn chain(&self, block: Block) -> Blocks {
        self.chains[usize::from(block)]
    }

    pub fn includes(&self, tip: Block, block: Block) -> bool {
        self.chain(tip) & bit(block) != 0
    }

    pub fn is_invalid(&self, block: Block) -> bool {
        self.invalid & bit(block) != 0
    }

    pub fn work(&self, block: Block) -> u32 {
        self.chain(block).count_ones()
    }

    /// The work of `block` since its fork from `other`.
    pub fn side(&self, block: Block, other: Block) -> u32 {
        (self.chain(block) & !self.chain(other)).count_ones()
    }

    pub fn distance(&self, one: Block, other: Block) -> u32 {
        self.side(one, other).max(self.side(other, one))
    }

    /// The ends of these headers' branches, heaviest first.
    pub fn ends(&self, headers: Blocks) -> Vec<Block> {
        let below = each(headers).fold(0, |set, it| set | self.chain(it) & !bit(it));
        let mut ends = Vec::from_iter(each(headers & !below));
        ends.sort_by_key(|it| std::cmp::Reverse(self.work(*it)));
        ends
    }
}
