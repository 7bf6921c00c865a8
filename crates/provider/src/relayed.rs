//! The tags of the transactions that a provider has relayed, for as long as those can be mined.
//!
//! A mempool may lose a transaction that some miner still has. A disk image of its wallet would then
//! take its bare key for unused, and pay again from other coins.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::Txid;
use kestrel_chain::BlockId;
use kestrel_messages::Tagged;
use kestrel_messages::lookup::Fingerprint;
use kestrel_messages::tags::is_tag;
use kestrel_node::Setup;

use crate::limits::{RELAYED_TAGS, SPENT_TAG_BLOCKS, TAGS_PER_TRANSACTION};
use crate::register::Register;
use crate::{BaseNode, RpcError};

/// An input with its owner.
pub type Owned = (Fingerprint, Tagged);

pub struct Relayed {
    /// Oldest first.
    tags: Vec<Owned>,
    /// The height at which each of their transactions was found to have lost its coin. A fork may undo that.
    spent_at: BTreeMap<Txid, u32>,
    swept_at: Option<BlockId>,
    register: Option<Register>,
}

impl Relayed {
    pub fn open(setup: &Setup) -> Self {
        let opened = Register::open(setup.disk(), "relayed", setup.handle().unix_time());
        let opened =
            opened.inspect_err(|error| tracing::error!(%error, "cannot keep relayed tags"));
        let (register, records) = opened.ok().unzip();
        let tags = records.iter().flatten().filter_map(|raw| postcard::from_bytes(raw).ok());
        Self { tags: tags.collect(), spent_at: BTreeMap::new(), swept_at: None, register }
    }

    /// Those that can be mined on the present chain.
    pub fn tags(&self) -> impl Iterator<Item = &Owned> {
        self.tags.iter().filter(|(_, tag)| !self.spent_at.contains_key(&tag.txid))
    }

    /// Keeps the tags among the inputs of each of these transactions.
    pub fn add<'a>(&mut self, transactions: impl Iterator<Item = &'a Vec<Owned>>) {
        let tags = transactions.flat_map(|inputs| {
            inputs.iter().filter(|(_, input)| is_tag(input.sequence)).take(TAGS_PER_TRANSACTION)
        });
        let new = Vec::from_iter(tags.filter(|tag| !self.tags.contains(tag)).copied());
        if let Some(register) = &mut self.register {
            register.append(&Vec::from_iter(new.iter().map(encode)));
        }
        self.tags.extend(new);
        self.trim();
    }

    /// Finds the tags whose coins are gone at a new `tip`. Those of transactions in the `mempool` need no check.
    pub fn sweep(
        &mut self,
        base: &BaseNode,
        mempool: &BTreeSet<Txid>,
        tip: BlockId,
    ) -> Result<(), RpcError> {
        match self.swept_at {
            Some(before) if before == tip => return Ok(()),
            Some(before) if base.confirmations(before.hash)?.is_none() => self.spent_at.clear(),
            _ => {}
        }
        self.spent_at.retain(|txid, _| !mempool.contains(txid));
        let absent = self.tags().filter(|(_, tag)| !mempool.contains(&tag.txid));
        let absent = Vec::from_iter(absent.map(|(_, tag)| *tag));
        let coins = base.mined_outputs(&Vec::from_iter(absent.iter().map(|tag| tag.from)))?;
        // A parent was relayed before its children, and so comes first.
        let mut alive = BTreeSet::new();
        for (tag, coin) in absent.iter().zip(coins) {
            if coin.is_some() || mempool.contains(&tag.from.txid) || alive.contains(&tag.from.txid)
            {
                alive.insert(tag.txid);
            }
        }
        let spent = absent.iter().filter(|tag| !alive.contains(&tag.txid));
        self.spent_at.extend(spent.map(|tag| (tag.txid, tip.height)));
        self.forget_spent_before(tip.height.saturating_sub(SPENT_TAG_BLOCKS));
        self.swept_at = Some(tip);
        self.trim();
        Ok(())
    }

    fn forget_spent_before(&mut self, height: u32) {
        self.tags.retain(|(_, tag)| self.spent_at.get(&tag.txid).is_none_or(|&at| at >= height));
        self.spent_at.retain(|_, at| *at >= height);
    }

    /// Spent tags make room first.
    fn trim(&mut self) {
        while self.tags.len() > RELAYED_TAGS
            && let Some(&oldest) = self.spent_at.values().min()
        {
            self.forget_spent_before(oldest + 1);
        }
        self.tags.drain(..self.tags.len().saturating_sub(RELAYED_TAGS));
        if let Some(register) = &mut self.register {
            register.compact(self.tags.iter().map(encode));
        }
    }
}

fn encode(tag: &Owned) -> Vec<u8> {
    postcard::to_stdvec(tag).expect("plain data encodes")
}
