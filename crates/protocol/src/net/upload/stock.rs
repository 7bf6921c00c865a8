//! The newest blocks that this node has slices of, to announce and to serve.

use std::collections::BTreeMap;

use kestrel_chain::BlockId;

use crate::SliceSet;
use crate::net::ration::BlockRation;

pub(crate) type Stock = BTreeMap<BlockId, StockedBlock>;

pub(crate) struct StockedBlock {
    pub all: SliceSet,
    pub have: SliceSet,
    /// The announcer's version when `have` last changed.
    pub version: u64,
    /// Slices sent to others, a whole bundle counting as all.
    pub sent: u64,
    pub ration: BlockRation,
}
