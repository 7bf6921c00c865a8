//! The methods of Bitcoin Core that providers and wallets use. Replies hold some of Core's fields,
//! with its names and meanings, and no others.

use std::collections::BTreeSet;
use std::time::Duration;

use bitcoin::consensus::encode::{deserialize, deserialize_partial, serialize_hex};
use bitcoin::{Amount, BlockHash, OutPoint, Transaction, Txid, VarInt, Weight};
use serde_json::{Value, json};

use super::http::{Params, RpcError};
use super::state::Shared;
use crate::limits::RELAY_FEE;
use crate::tree::{Entry, Status};
use crate::{Accepted, FullNode, Reject};

/// The release of Bitcoin Core whose policy the mempool follows.
const CORE_VERSION: u32 = 300_000;
const HEADER_BYTES: usize = 80;

type Reply = Result<Value, RpcError>;

pub(super) fn call(shared: &Shared, method: &str, params: &Params) -> Reply {
    match method {
        "getblock" => block(shared, params.required(0)?, params.verbosity(1, 1)?),
        "sendrawtransaction" => send_transaction(shared, &params.required::<String>(0)?),
        "submitblock" => submit_block(shared, &params.required::<String>(0)?),
        "waitfornewblock" => {
            let before = shared.lock().node.tip().id();
            wait(shared, params.optional(0)?, |node| node.tip().id() != before)
        }
        "waitforblockheight" => {
            let height: u32 = params.required(0)?;
            wait(shared, params.optional(1)?, |node| node.tip().height() >= height)
        }
        _ => read(&shared.lock().node, method, params),
    }
}

fn read(node: &FullNode, method: &str, params: &Params) -> Reply {
    let tip = node.tip();
    let coins_per_kvb = |rate: bitcoin::FeeRate| rate.fee_vb(1000).map(|fee| fee.to_btc());
    Ok(match method {
        "getblockchaininfo" => json!({
            "chain": "regtest",
            "blocks": tip.height(),
            "headers": tip.height(),
            "bestblockhash": tip.hash(),
            "mediantime": tip.median_time(),
            "chainwork": const_hex::encode(tip.work().to_be_bytes()),
            "verificationprogress": 1,
            "initialblockdownload": false,
            "pruned": false,
            "warnings": "",
        }),
        "getnetworkinfo" => json!({
            "version": CORE_VERSION,
            "subversion": "/KestrelLab/",
            "networkactive": true,
            "relayfee": coins_per_kvb(RELAY_FEE),
            "incrementalfee": coins_per_kvb(RELAY_FEE),
            "warnings": "",
        }),
        "getbestblockhash" => json!(tip.hash()),
        "getblockcount" => json!(tip.height()),
        "getblockhash" => {
            let height = u32::try_from(params.required::<i64>(0)?).ok();
            let entry = height.and_then(|height| node.tree.at(height));
            json!(entry.ok_or(RpcError::parameter("Block height out of range"))?.chain.hash())
        }
        "getblockheader" => {
            let entry = find(node, &params.required(0)?)?;
            match params.verbosity(1, 1)? {
                0 => json!(serialize_hex(entry.chain.header())),
                _ => header(node, entry),
            }
        }
        "getchaintips" => chain_tips(node),
        "getrawmempool" => json!(node.mempool.txids().collect::<Vec<_>>()),
        "getrawtransaction" => {
            let tx = transaction(node, params.required(0)?, params.optional(2)?)?;
            let hex = serialize_hex(&tx);
            match params.verbosity(1, 0)? {
                0 => json!(hex),
                _ => json!({"txid": tx.compute_txid(), "vsize": tx.vsize(), "hex": hex}),
            }
        }
        "getmempoolentry" => {
            let entry = node.mempool_entry(&params.required(0)?);
            let entry = entry
                .ok_or_else(|| RpcError::new(RpcError::NOT_FOUND, "Transaction not in mempool"))?;
            let fee = Amount::from_sat(entry.fee).to_btc();
            json!({"vsize": entry.vbytes, "fees": {"base": fee}, "depends": entry.parents})
        }
        "gettxout" => {
            let outpoint = OutPoint::new(params.required(0)?, params.required(1)?);
            json!(node.utxo(&outpoint, params.optional(2)?.unwrap_or(true)).map(|utxo| json!({
                "bestblock": tip.hash(),
                "confirmations": tip.height() + 1 - utxo.height,
                "value": utxo.output.value.to_btc(),
                "scriptPubKey": {"hex": utxo.output.script_pubkey},
                "coinbase": utxo.coinbase,
            })))
        }
        "getmempoolinfo" => {
            let floor = Amount::from_sat(node.bidding.now().floor.max(1) * 1000);
            json!({"size": node.mempool.txids().count(), "mempoolminfee": floor.to_btc()})
        }
        "getblockstats" => {
            let entry = node.tree.at(params.required(0)?);
            block_stats(
                node,
                entry.ok_or(RpcError::parameter("Target block height after current tip"))?,
            )
        }
        "estimatesmartfee" => match params.required::<i64>(0)? {
            blocks @ 1..=1008 => {
                let rate = Amount::from_sat(node.bidding.estimate_kvb(tip.height()));
                json!({"feerate": rate.to_btc(), "blocks": blocks.max(2)})
            }
            _ => {
                return Err(RpcError::parameter("Invalid conf_target, must be between 1 and 1008"));
            }
        },
        _ => return Err(RpcError::new(RpcError::NO_METHOD, "Method not found")),
    })
}

fn find<'a>(node: &'a FullNode, hash: &BlockHash) -> Result<&'a Entry, RpcError> {
    node.tree.get(hash).ok_or_else(RpcError::no_block)
}

fn decode(raw: &[u8]) -> Result<bitcoin::Block, RpcError> {
    deserialize(raw).map_err(RpcError::other)
}

fn header(node: &FullNode, Entry { chain, raw, .. }: &Entry) -> Value {
    let active = node.tree.is_active(chain.id());
    let mut reply = json!({
        "hash": chain.hash(),
        "confirmations": if active { i64::from(node.tip().height() - chain.height()) + 1 } else { -1 },
        "height": chain.height(),
        "version": chain.header().version,
        "merkleroot": chain.header().merkle_root,
        "time": chain.header().time,
        "mediantime": chain.median_time(),
        "nonce": chain.header().nonce,
        "bits": format!("{:08x}", chain.header().bits.to_consensus()),
        "chainwork": const_hex::encode(chain.work().to_be_bytes()),
        "nTx": deserialize_partial::<VarInt>(&raw[HEADER_BYTES..]).map_or(0, |(count, _)| count.0),
    });
    if chain.height() > 0 {
        reply["previousblockhash"] = json!(chain.header().prev_blockhash);
    }
    if let Some(next) = node.tree.at(chain.height() + 1).filter(|_| active) {
        reply["nextblockhash"] = json!(next.chain.hash());
    }
    reply
}

/// Encodes outside the lock, because every provider asks for a new block at once.
fn block(shared: &Shared, hash: BlockHash, verbosity: u8) -> Reply {
    let (raw, mut reply) = {
        let node = &shared.lock().node;
        let entry = find(node, &hash)?;
        (entry.raw.clone(), header(node, entry))
    };
    match verbosity {
        0 => Ok(Value::String(const_hex::encode(raw))),
        1 => {
            let block = decode(&raw)?;
            reply["size"] = json!(raw.len());
            reply["weight"] = json!(block.weight());
            reply["tx"] = block.txdata.iter().map(|tx| json!(tx.compute_txid())).collect();
            Ok(reply)
        }
        _ => Err(RpcError::parameter("The simulated chain serves verbosity 0 and 1")),
    }
}

/// It is as if other traffic had filled each block for which it bid, and no other block had any.
fn block_stats(node: &FullNode, entry: &Entry) -> Value {
    let rate = node.bidding.at(entry.chain.height()).rate;
    let weight = if rate > 0 { Weight::MAX_BLOCK } else { Weight::ZERO };
    json!({"total_weight": weight, "feerate_percentiles": vec![rate; 5]})
}

fn chain_tips(node: &FullNode) -> Value {
    let aside = || node.tree.arrivals().filter(|entry| !node.tree.is_active(entry.seen.id));
    let parents: BTreeSet<_> = aside().map(|entry| entry.seen.parent).collect();
    let mut tips: Vec<_> = aside().filter(|entry| !parents.contains(&entry.seen.id.hash)).collect();
    tips.extend(node.tree.get(&node.tip().hash()));
    tips.sort_by_key(|entry| std::cmp::Reverse(entry.seen.id));
    let describe = |entry: &Entry| {
        let id = entry.seen.id;
        let length = node.tree.branch(&id.hash).count();
        let status = match entry.status {
            _ if length == 0 => "active",
            Status::Unchecked => "valid-headers",
            Status::Valid => "valid-fork",
            Status::Invalid => "invalid",
        };
        json!({"height": id.height, "hash": id.hash, "branchlen": length, "status": status})
    };
    tips.into_iter().map(describe).collect()
}

/// Like a node without `-txindex`, it finds a mined transaction only when told its block.
fn transaction(
    node: &FullNode,
    txid: Txid,
    block: Option<BlockHash>,
) -> Result<Transaction, RpcError> {
    let (found, absent) = match block {
        None => (node.pending(&txid).cloned(), "No such mempool transaction"),
        Some(hash) => {
            let mut txs = decode(&find(node, &hash)?.raw)?.txdata.into_iter();
            (
                txs.find(|tx| tx.compute_txid() == txid),
                "No such transaction found in the provided block",
            )
        }
    };
    found.ok_or(RpcError::new(RpcError::NOT_FOUND, absent))
}

fn send_transaction(shared: &Shared, hex: &str) -> Reply {
    let tx = const_hex::decode(hex).ok().and_then(|raw| deserialize(&raw).ok());
    let tx = tx.ok_or(RpcError::new(RpcError::UNDECODABLE, "TX decode failed"))?;
    shared.change(|state| state.send_transaction(tx)).map(|txid| json!(txid)).map_err(|reject| {
        let code = match reject {
            Reject::MissingInput => RpcError::UNVERIFIABLE,
            Reject::AlreadyMined => RpcError::ALREADY_MINED,
            _ => RpcError::REJECTED,
        };
        RpcError::new(code, reject)
    })
}

fn submit_block(shared: &Shared, hex: &str) -> Reply {
    let raw = const_hex::decode(hex).map_err(|_| Reject::Undecodable);
    match raw.and_then(|raw| shared.change(|state| state.node.submit_raw(&raw, state.now_ms))) {
        Ok(Accepted::Best) => Ok(Value::Null),
        Ok(Accepted::Aside) => Ok(json!("inconclusive")),
        Ok(Accepted::Duplicate) => Ok(json!("duplicate")),
        Err(reject @ Reject::Undecodable) => Err(RpcError::new(RpcError::UNDECODABLE, reject)),
        Err(reject) => Ok(json!(reject.to_string())),
    }
}

/// A timeout of 0 or none means for ever.
fn wait(shared: &Shared, timeout_ms: Option<u64>, ready: impl Fn(&FullNode) -> bool) -> Reply {
    let timeout = timeout_ms.filter(|&ms| ms > 0).map_or(Duration::MAX, Duration::from_millis);
    Ok(json!(shared.wait(timeout, |state| ready(&state.node)).node.tip().id()))
}
