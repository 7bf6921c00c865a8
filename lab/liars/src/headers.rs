//! A long branch of headers that cost nothing to make.

use bitcoin::block::Version;
use bitcoin::hashes::Hash;
use kestrel_chain::{BlockId, CompactTarget, Header, TxMerkleNode};
use kestrel_protocol::Message;

use crate::plot::Plot;

const BRANCH_BLOCKS: u32 = 200;
const HEADERS_IN_TIP: usize = 4;

/// Nearly every hash meets this target, which is easier than any chain allows.
const FREE_BITS: u32 = 0x2100_ffff;

pub struct FalseBranch {
    pub parent: BlockId,
    pub tip: BlockId,
    headers: Vec<Header>,
}

impl FalseBranch {
    pub fn new(plot: &Plot, parent: BlockId, unix_s: u32) -> Self {
        let mut tip = parent;
        let next = |step| {
            let header = Header {
                version: Version::NO_SOFT_FORK_SIGNALLING,
                prev_blockhash: tip.hash,
                merkle_root: TxMerkleNode::from_byte_array(plot.hash(tip.hash.as_ref())),
                time: unix_s + step,
                bits: CompactTarget::from_consensus(FREE_BITS),
                nonce: 0,
            };
            tip = BlockId { height: tip.height + 1, hash: header.block_hash() };
            header
        };
        let headers = (0..BRANCH_BLOCKS).map(next).collect();
        Self { parent, tip, headers }
    }

    pub fn announcement(&self) -> Message {
        let newest = &self.headers[self.headers.len() - HEADERS_IN_TIP..];
        Message::Tip { tip: self.tip, headers: newest.to_vec() }
    }

    pub fn headers(&self) -> Message {
        Message::Headers { parent: self.parent, headers: self.headers.clone() }
    }
}
