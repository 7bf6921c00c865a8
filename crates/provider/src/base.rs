//! The calls that a provider makes to its full node. All of them block.

use std::time::Duration;

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxOut, Txid};
use kestrel_chain::{BlockHash, BlockId, Header, read_unmined};
use kestrel_messages::Mempool;
use kestrel_messages::fees::{FeeSigns, RECENT_BLOCKS};
use kestrel_messages::outspend::{MempoolEntry, Outspend, OutspendQuery, Outspends, shortfall};
use kestrel_network::Network;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::limits::{FULL_BLOCK_WEIGHT, MAX_WEIGHED_ANCESTORS};
use crate::{Rpc, RpcError};

#[derive(Clone, Debug)]
pub struct BaseNode {
    rpc: Rpc,
}

/// The fields of `getblockchaininfo` that every supported release has.
#[derive(Clone, Debug, Deserialize)]
pub struct ChainInfo {
    pub chain: String,
    pub blocks: u32,
    pub headers: u32,
    pub bestblockhash: BlockHash,
    #[serde(default)]
    pub initialblockdownload: bool,
    /// The first block that a pruned node still has.
    pub pruneheight: Option<u32>,
}

impl ChainInfo {
    pub fn tip(&self) -> BlockId {
        BlockId { height: self.blocks, hash: self.bestblockhash }
    }

    pub fn check_downloaded(&self) -> Result<(), Unready> {
        let Self { blocks, headers, .. } = *self;
        // A test chain that has lain idle for a day has the flag set too, with nothing left to download.
        match self.initialblockdownload && headers > blocks {
            true => Err(Unready::Downloading { blocks, headers }),
            false => Ok(()),
        }
    }
}

/// The fields of `getblockheader` that say where a block lies.
#[derive(Deserialize)]
struct Place {
    height: u32,
    confirmations: i64,
}

/// Why a provider can't follow its full node yet.
#[derive(Debug, thiserror::Error)]
pub enum Unready {
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error("the full node is still in its first download, at block {blocks} of {headers}")]
    Downloading { blocks: u32, headers: u32 },
    #[error(
        "the full node follows chain {chain:?}, which does not have the token's genesis block {genesis}"
    )]
    OtherChain { chain: String, genesis: BlockId },
}

/// What the full node made of a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Submitted {
    /// It has the block, and has found nothing wrong so far.
    Taken,
    /// The block breaks a rule, or descends from one that does.
    Invalid(String),
    /// The fault is in this copy, in the full node's clock or in a missing parent, and says nothing of the block.
    Undecided(String),
}

/// Reasons that an altered copy of a valid block can cause, and reasons that time or a parent may cure.
const UNDECIDED: [&str; 7] = [
    "bad-txnmrklroot",
    "bad-txns-duplicate",
    "bad-witness-nonce-size",
    "bad-witness-merkle-match",
    "unexpected-witness",
    "time-too-new",
    "prev-blk-not-found",
];

/// Parts of the reasons that concern Litecoin's MWEB data. A block's id does not cover that, and a
/// full node with `rpcserialversion=1` gives blocks without it.
const MWEB: [&str; 3] = ["mweb", "hogex", "bad-blk-mw"];

fn is_undecided(reason: &str) -> bool {
    UNDECIDED.contains(&reason) || MWEB.iter().any(|part| reason.contains(part))
}

impl BaseNode {
    pub fn new(rpc: Rpc) -> Self {
        Self { rpc }
    }

    pub fn rpc(&self) -> &Rpc {
        &self.rpc
    }

    pub fn chain_info(&self) -> Result<ChainInfo, RpcError> {
        self.rpc.call("getblockchaininfo", json!([]))
    }

    /// Each of these outputs, unless it is unknown or spent. The mempool counts, both ways.
    pub fn unspent(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<TxOut>>, RpcError> {
        self.outputs(outpoints, true)
    }

    /// The same, with those that only the mempool spends.
    pub fn recent_outputs(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<TxOut>>, RpcError> {
        let mined = self.outputs(outpoints, false)?;
        let lacking = outpoints.iter().zip(&mined).filter(|(_, mined)| mined.is_none());
        let txids = Vec::from_iter(lacking.map(|(at, _)| at.txid));
        let mut unmined = self.transactions(&txids)?.into_iter();
        let mut unmined = |at: &OutPoint| unmined.next()??.output.into_iter().nth(at.vout as usize);
        Ok(outpoints.iter().zip(mined).map(|(at, mined)| mined.or_else(|| unmined(at))).collect())
    }

    pub fn outspends(&self, query: &OutspendQuery) -> Result<Outspends, RpcError> {
        // No transaction has so many outputs, and the full node would fail a call for a higher index.
        let bounded = |at: &OutPoint| OutPoint::new(at.txid, at.vout.min(i32::MAX as u32));
        let outpoints: Vec<_> = query.outputs.iter().map(|(at, _)| bounded(at)).collect();
        let unspent = self.unspent(&outpoints)?;
        let missing = outpoints.iter().zip(&unspent).filter(|(_, found)| found.is_none());
        let mut mined =
            self.outputs(&Vec::from_iter(missing.map(|(at, _)| *at)), false)?.into_iter();
        let outputs = query.outputs.iter().zip(&unspent).map(|((_, claimed), found)| {
            let in_chain = if found.is_none() { mined.next().flatten() } else { None };
            Outspend::of(claimed, found.as_ref(), in_chain.as_ref())
        });
        let shortfall = match query.least_fee_rate() {
            0 => Some(0),
            // An `rpcwhitelist` that was written for an earlier Kestrel may forbid this call.
            rate => self.shortfall(outpoints.iter().map(|at| at.txid).collect(), rate).ok(),
        };
        Ok(Outspends { outputs: outputs.collect(), shortfall })
    }

    /// What those of these transactions that are in the mempool lack for `rate`, with their ancestors.
    fn shortfall(&self, mut wanted: BTreeSet<Txid>, rate: u64) -> Result<u64, RpcError> {
        #[derive(Deserialize)]
        struct Fees {
            #[serde(with = "bitcoin::amount::serde::as_btc")]
            base: Amount,
        }
        #[derive(Deserialize)]
        struct Entry {
            vsize: u64,
            fees: Fees,
            depends: Vec<Txid>,
        }
        let mut found = BTreeMap::new();
        while !wanted.is_empty() {
            let calls = wanted.iter().map(|txid| json!([txid]));
            let replies = self.rpc.batch::<Entry>("getmempoolentry", calls)?;
            for (txid, reply) in std::mem::take(&mut wanted).into_iter().zip(replies) {
                let Entry { vsize, fees, depends } = match reply {
                    Err(error) if error.is_not_found() => continue,
                    reply => reply?,
                };
                wanted.extend(&depends);
                found.insert(
                    txid,
                    MempoolEntry { fee: fees.base.to_sat(), vbytes: vsize, parents: depends },
                );
            }
            if found.len() > MAX_WEIGHED_ANCESTORS {
                return Ok(u64::MAX);
            }
            wanted.retain(|txid| !found.contains_key(txid));
        }
        Ok(shortfall(found, rate))
    }

    fn outputs(
        &self,
        outpoints: &[OutPoint],
        with_mempool: bool,
    ) -> Result<Vec<Option<TxOut>>, RpcError> {
        #[derive(Deserialize)]
        struct Script {
            hex: ScriptBuf,
        }
        #[derive(Deserialize)]
        struct Unspent {
            #[serde(with = "bitcoin::amount::serde::as_btc")]
            value: Amount,
            #[serde(rename = "scriptPubKey")]
            script: Script,
        }
        let calls =
            outpoints.iter().map(|outpoint| json!([outpoint.txid, outpoint.vout, with_mempool]));
        let output = |Unspent { value, script }| TxOut { value, script_pubkey: script.hex };
        let replies = self.rpc.batch::<Option<Unspent>>("gettxout", calls)?;
        replies.into_iter().map(|reply| Ok(reply?.map(output))).collect()
    }

    /// A transaction, if the mempool holds it.
    pub fn unmined(&self, txid: Txid) -> Result<Option<Transaction>, RpcError> {
        let held = Vec::from_iter(self.in_mempool([txid].into())?);
        Ok(self.transactions(&held)?.pop().flatten())
    }

    fn in_mempool(&self, txids: BTreeSet<Txid>) -> Result<BTreeSet<Txid>, RpcError> {
        let calls = txids.iter().map(|txid| json!([txid]));
        let entries = self.rpc.batch::<Value>("getmempoolentry", calls)?.into_iter().map(found);
        let held = entries.zip(txids).map(|(entry, txid)| Ok(entry?.map(|_| txid)));
        held.filter_map(Result::transpose).collect()
    }

    /// Each of these transactions that the mempool holds, without its witnesses. A full node with
    /// `txindex` also gives mined ones, even those of abandoned blocks.
    pub fn transactions(&self, txids: &[Txid]) -> Result<Vec<Option<Transaction>>, RpcError> {
        const METHOD: &str = "getrawtransaction";
        let read = |reply: Result<String, RpcError>| match reply {
            Ok(hex) => {
                let raw = const_hex::decode(hex).map_err(|it| RpcError::malformed(METHOD, it))?;
                Ok(read_unmined(&raw))
            }
            Err(error) if error.is_not_found() => Ok(None),
            Err(error) => Err(error),
        };
        self.rpc
            .batch(METHOD, txids.iter().map(|txid| json!([txid])))?
            .into_iter()
            .map(read)
            .collect()
    }

    /// Offers raw transactions to the mempool in order, and gives its verdict on each.
    pub fn send_transactions(
        &self,
        raw: &[Vec<u8>],
    ) -> Result<Vec<Result<Txid, RpcError>>, RpcError> {
        self.rpc.batch("sendrawtransaction", raw.iter().map(|raw| json!([const_hex::encode(raw)])))
    }

    /// Base units for 1,000 virtual bytes, to be mined within `blocks`. A full node that has seen
    /// few blocks has no estimate.
    pub fn estimate_fee(&self, blocks: u32) -> Result<Option<u64>, RpcError> {
        #[derive(Deserialize)]
        struct Estimate {
            feerate: Option<f64>,
        }
        let Estimate { feerate } = self.rpc.call("estimatesmartfee", json!([blocks]))?;
        // An `rpcwhitelist` that was written for an earlier Kestrel may forbid the other calls.
        let signs = FeeSigns {
            estimate: feerate.map(base_units),
            floor: self.fee_floor().ok(),
            paid_in_full_blocks: self.paid_in_full_blocks().ok().flatten(),
        };
        Ok(signs.rate())
    }

    /// The rate that three quarters of a recent full block paid. The lowest quarter may have come in
    /// with the children that paid for it.
    fn paid_in_full_blocks(&self) -> Result<Option<u64>, RpcError> {
        #[derive(Deserialize)]
        struct Stats {
            total_weight: u64,
            /// The 10th, 25th, 50th, 75th and 90th, by weight.
            feerate_percentiles: [u64; 5],
        }
        let tip = self.chain_info()?.blocks;
        let heights = (0..RECENT_BLOCKS).filter_map(|depth| tip.checked_sub(depth));
        let calls = heights.map(|height| json!([height, ["total_weight", "feerate_percentiles"]]));
        let blocks = self.rpc.batch::<Stats>("getblockstats", calls)?.into_iter().flatten();
        let full = blocks.filter(|block| block.total_weight >= FULL_BLOCK_WEIGHT);
        Ok(full.map(|block| block.feerate_percentiles[1]).max())
    }

    /// The least rate that the mempool takes now, in base units for 1,000 virtual bytes.
    pub fn fee_floor(&self) -> Result<u64, RpcError> {
        #[derive(Deserialize)]
        struct Mempool {
            mempoolminfee: f64,
        }
        let Mempool { mempoolminfee } = self.rpc.call("getmempoolinfo", json!([]))?;
        Ok(base_units(mempoolminfee))
    }

    /// The tips of the branches beside the chain, except those of which the full node has only headers.
    /// Invalid ones count, since a branch that an operator has invalidated was the chain until then.
    pub fn stale_tips(&self) -> Result<Vec<BlockId>, RpcError> {
        #[derive(Deserialize)]
        struct Tip {
            height: u32,
            hash: BlockHash,
            status: String,
        }
        let mut tips: Vec<Tip> = self.rpc.call("getchaintips", json!([]))?;
        tips.retain(|tip| {
            ["valid-fork", "valid-headers", "invalid"].contains(&tip.status.as_str())
        });
        Ok(tips.into_iter().map(|Tip { height, hash, .. }| BlockId { height, hash }).collect())
    }

    /// The first height that the full node still has, if it has pruned `block`.
    pub fn pruned_below(&self, block: BlockHash) -> Result<Option<u32>, RpcError> {
        let Some(first) = self.chain_info()?.pruneheight else { return Ok(None) };
        Ok(self.place(block)?.filter(|place| place.height < first).map(|_| first))
    }

    /// Succeeds if the full node is up, has caught up, and follows this network's base chain.
    pub fn ready(&self, network: &Network) -> Result<ChainInfo, Unready> {
        let (info, genesis) = (self.chain_info()?, network.genesis.block);
        let found = self.hashes([genesis.height])?.pop().flatten();
        if found.is_none_or(|found| found == genesis.hash) {
            info.check_downloaded()?;
        }
        match found == Some(genesis.hash) {
            true => Ok(info),
            false => Err(Unready::OtherChain { chain: info.chain, genesis }),
        }
    }

    /// The tip, as soon as it is above `height`, or after `patience`. Unlike `waitfornewblock`, this can't miss
    /// a block that comes between two calls.
    pub fn tip_after(&self, height: u32, patience: Duration) -> Result<BlockId, RpcError> {
        self.wait_above(height, patience)?;
        Ok(self.chain_info()?.tip())
    }

    /// The wait of [`BaseNode::tip_after`] alone.
    pub fn wait_above(&self, height: u32, patience: Duration) -> Result<(), RpcError> {
        // The reply is not used: older releases give a null tip until they have connected a block.
        self.rpc.call::<Value>(
            "waitforblockheight",
            json!([u64::from(height) + 1, patience.as_millis() as u64]),
        )?;
        Ok(())
    }

    /// The main chain's block at each height.
    pub(crate) fn hashes(
        &self,
        heights: impl IntoIterator<Item = u32>,
    ) -> Result<Vec<Option<BlockHash>>, RpcError> {
        self.rpc
            .batch("getblockhash", heights.into_iter().map(|height| json!([height])))?
            .into_iter()
            .map(found)
            .collect()
    }

    pub fn headers(
        &self,
        hashes: impl IntoIterator<Item = BlockHash>,
    ) -> Result<Vec<Header>, RpcError> {
        const METHOD: &str = "getblockheader";
        let texts = self
            .rpc
            .batch::<String>(METHOD, hashes.into_iter().map(|hash| json!([hash, false])))?;
        texts
            .into_iter()
            .map(|text| deserialize_hex(&text?).map_err(|cause| RpcError::malformed(METHOD, cause)))
            .collect()
    }

    /// The first locator block that is on the main chain, and up to `limit` headers after it, up to height `top`.
    pub fn headers_after(
        &self,
        locator: &[BlockId],
        top: u32,
        limit: usize,
    ) -> Result<Option<(BlockId, Vec<Header>)>, RpcError> {
        let on_main = self.hashes(locator.iter().map(|block| block.height))?;
        let Some((&parent, _)) =
            locator.iter().zip(on_main).find(|(block, main)| Some(block.hash) == *main)
        else {
            return Ok(None);
        };
        let hashes = self.hashes((parent.height..=top).skip(1).take(limit))?;
        let mut headers = self.headers(hashes.into_iter().map_while(|hash| hash))?;
        // The full node may have reorganised between the calls.
        let mut before = parent.hash;
        let linked = headers
            .iter()
            .take_while(|it| std::mem::replace(&mut before, it.block_hash()) == it.prev_blockhash);
        headers.truncate(linked.count());
        Ok(Some((parent, headers)))
    }

    /// How many blocks, itself included, lie between a block and the tip. `None` if it is not on the main chain.
    pub fn confirmations(&self, hash: BlockHash) -> Result<Option<i64>, RpcError> {
        Ok(self.place(hash)?.map(|place| place.confirmations).filter(|count| *count > 0))
    }

    fn place(&self, hash: BlockHash) -> Result<Option<Place>, RpcError> {
        found(self.rpc.call("getblockheader", json!([hash, true])))
    }

    pub fn raw_block(&self, hash: BlockHash) -> Result<Vec<u8>, RpcError> {
        const METHOD: &str = "getblock";
        let raw = const_hex::decode(self.rpc.call::<String>(METHOD, json!([hash, 0]))?)
            .map_err(|cause| RpcError::malformed(METHOD, cause))?;
        match bitcoin::consensus::deserialize_partial::<Header>(&raw) {
            Ok((header, _)) if header.block_hash() == hash => Ok(raw),
            _ => Err(RpcError::malformed(METHOD, format!("it is not block {hash}"))),
        }
    }

    /// The results are those of BIP 22.
    pub fn submit_block(&self, raw: &[u8]) -> Result<Submitted, RpcError> {
        let result =
            match self.rpc.call::<Option<String>>("submitblock", json!([const_hex::encode(raw)])) {
                Err(error) if error.is_undecodable() => {
                    return Ok(Submitted::Undecided(error.to_string()));
                }
                result => result?,
            };
        Ok(match result {
            None => Submitted::Taken,
            Some(reason)
                if ["duplicate", "inconclusive", "duplicate-inconclusive"].contains(&&*reason) =>
            {
                Submitted::Taken
            }
            Some(reason) if is_undecided(&reason) => Submitted::Undecided(reason),
            Some(reason) => Submitted::Invalid(reason),
        })
    }
}

impl Mempool for BaseNode {
    fn spent(&self, mut coins: Vec<OutPoint>) -> Option<Vec<OutPoint>> {
        coins.retain(|coin| i32::try_from(coin.vout).is_ok());
        let missing = |mut coins: Vec<OutPoint>| {
            let mut unspent = self.unspent(&coins).ok()?.into_iter();
            coins.retain(|_| unspent.next().flatten().is_none());
            Some(coins)
        };
        let coins = missing(coins)?;
        // The rest are spent in the mempool if they exist, in a block or in the mempool itself.
        let mut mined = self.outputs(&coins, false).ok()?.into_iter();
        let (mut spent, unmined): (Vec<_>, Vec<_>) =
            coins.into_iter().partition(|_| mined.next().flatten().is_some());
        let parents = self.in_mempool(unmined.iter().map(|coin| coin.txid).collect()).ok()?;
        spent.extend(unmined.into_iter().filter(|coin| parents.contains(&coin.txid)));
        // A coin may have come to exist since the first question, as when a chain arrives in parcels.
        missing(spent)
    }

    fn held(&self, txids: Vec<Txid>) -> Option<Vec<Transaction>> {
        let held = Vec::from_iter(self.in_mempool(txids.into_iter().collect()).ok()?);
        Some(self.transactions(&held).ok()?.into_iter().flatten().collect())
    }
}

/// The RPC gives amounts in whole coins.
fn base_units(coins: f64) -> u64 {
    (coins * 1e8).round() as u64
}

fn found<T>(result: Result<T, RpcError>) -> Result<Option<T>, RpcError> {
    match result {
        Err(error) if error.is_not_found() => Ok(None),
        result => result.map(Some),
    }
}
