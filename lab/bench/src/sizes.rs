//! What a block costs on the wire, in each way that a lite node could take it.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use bitcoin::consensus::deserialize;
use kestrel_chain::{Bundle, Leaf, Pool, Tx, encode_leaves};
use kestrel_traffic::{MARK, World};
use serde::Serialize;

use crate::Shape;

/// Bytes for one block, or their means over several.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Sizes {
    pub whole_block: usize,
    pub block_without_witnesses: usize,
    /// The same transactions, all in the compact form.
    pub compact_block: usize,
    /// Marked transactions with one merged Merkle proof. It does not show that none is missing.
    pub inclusion_proof: usize,
    pub plain_bundle: usize,
    pub bundle: usize,
    /// The outline and every slice.
    pub slices: usize,
    /// The same, thin, for a node that has four in five of the transactions from a displaced block.
    pub thin_slices: usize,
}

impl Sizes {
    pub fn of_block(raw: &[u8]) -> Result<Self> {
        let bundle = Bundle::from_block(raw, MARK)?;
        let stripped: Vec<_> =
            deserialize::<bitcoin::Block>(raw)?.txdata.iter().map(Tx::strip).collect();
        let all: Vec<_> = stripped.iter().filter_map(|bytes| Tx::parse(bytes)).collect();
        let mut pool = Pool::new(usize::MAX);
        all.iter()
            .enumerate()
            .filter(|(at, _)| at % 5 != 0)
            .for_each(|(_, &tx)| pool.add_transaction(tx));
        let sliced = |slice: &dyn Fn(usize) -> Option<bytes::Bytes>| {
            bundle.outline().len() + (0..).map_while(slice).map(|wire| wire.len()).sum::<usize>()
        };
        Ok(Self {
            whole_block: raw.len(),
            block_without_witnesses: stripped.iter().map(Vec::len).sum(),
            compact_block: encode_leaves(&all.iter().copied().map(Leaf::Full).collect::<Vec<_>>())
                .len(),
            inclusion_proof: inclusion_proof(&bundle),
            plain_bundle: bundle.plain_len(),
            bundle: bundle.wire().len(),
            slices: sliced(&|index| bundle.slice(index)),
            thin_slices: sliced(&|index| bundle.thin_slice(index, &pool)),
        })
    }

    /// The means over generated blocks.
    pub fn of_traffic(shape: &Shape) -> Result<Self> {
        ensure!(shape.blocks > 0, "there is no block to measure");
        let history = shape.history();
        let mut world = World::new(&history);
        let blocks = world.blocks().skip(history.fan_out_height() as usize + 1);
        let all: Vec<_> =
            blocks.map(|block| Self::of_block(&block.raw())).collect::<Result<_>>()?;
        let mean = |size: fn(&Self) -> usize| all.iter().map(size).sum::<usize>() / all.len();
        Ok(Self {
            whole_block: mean(|sizes| sizes.whole_block),
            block_without_witnesses: mean(|sizes| sizes.block_without_witnesses),
            compact_block: mean(|sizes| sizes.compact_block),
            inclusion_proof: mean(|sizes| sizes.inclusion_proof),
            plain_bundle: mean(|sizes| sizes.plain_bundle),
            bundle: mean(|sizes| sizes.bundle),
            slices: mean(|sizes| sizes.slices),
            thin_slices: mean(|sizes| sizes.thin_slices),
        })
    }
}

/// The full leaves, a bit for each leaf to place them, and each sibling that they don't give.
fn inclusion_proof(bundle: &Bundle) -> usize {
    let (mut known, mut bytes) = (BTreeSet::new(), bundle.transactions().div_ceil(8));
    for (position, leaf) in bundle.leaves().enumerate() {
        if let Leaf::Full(tx) = leaf {
            known.insert(position);
            bytes += tx.bytes().len();
        }
    }
    let mut width = bundle.transactions();
    while width > 1 {
        bytes +=
            32 * known.iter().filter(|&at| at ^ 1 < width && !known.contains(&(at ^ 1))).count();
        (known, width) = (known.iter().map(|at| at / 2).collect(), width.div_ceil(2));
    }
    bytes
}
