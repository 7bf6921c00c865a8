//! The methods that no real node has. [`crate::Client`] documents each.

use std::sync::Arc;
use std::time::Duration;

use kestrel_scenario::Bids;
use kestrel_traffic::{Block, Payment};
use serde_json::{Value, json};

use super::Mining;
use super::gossip::{self, Item, News};
use super::http::{Params, RpcError};
use super::state::Shared;
use crate::TipChange;

pub(super) fn call(
    shared: &Arc<Shared>,
    method: &str,
    params: &Params,
    local: bool,
) -> Result<Value, RpcError> {
    let ids = |blocks: &[Block]| json!(blocks.iter().map(Block::id).collect::<Vec<_>>());
    match method {
        "news" => Ok(json!(gossip::news(shared, params.required(0)?))),
        "traffic" => gossip::traffic(shared, params.required(0)?).map(Value::String),
        _ if !local => {
            Err(RpcError::other("lab methods are only for callers on the node's machine"))
        }
        "prepare" => {
            let order = params.required(0)?;
            let mut state = shared.lock();
            state.prepared =
                state.node.prepare(&order, shared.now_ms()).map_err(RpcError::parameter)?;
            Ok(ids(&state.prepared))
        }
        "release" => release(shared, params.optional(0)?.unwrap_or(0)),
        "mine" => {
            let order = params.optional(0)?.unwrap_or_default();
            let mined = shared.change(|state| state.node.mine(&order, state.now_ms));
            Ok(ids(&mined.map_err(RpcError::parameter)?))
        }
        "setmining" => {
            let mining: Mining = params.required(0)?;
            mining.validate()?;
            shared.change(|state| state.mining = mining);
            Ok(Value::Null)
        }
        "addpeer" => {
            gossip::follow(shared.clone(), params.required(0)?);
            Ok(Value::Null)
        }
        "setlag" => {
            shared.lock().lag_ms = params.required(0)?;
            Ok(Value::Null)
        }
        "faucet" => {
            let payments: Vec<Payment> = params.required(0)?;
            shared.change(|state| {
                let txid = state.node.faucet(&payments).map_err(RpcError::parameter)?;
                state.announce(Item::Tx(txid));
                Ok(json!(txid))
            })
        }
        "setbids" => {
            let bids: Bids = params.required(0)?;
            bids.check().map_err(RpcError::parameter)?;
            shared.change(|state| state.node.set_bids(bids));
            Ok(Value::Null)
        }
        "forget" => {
            shared.change(|state| state.node.forget_pending());
            Ok(Value::Null)
        }
        "blocks" => {
            let from = params.optional(0)?.unwrap_or(0);
            Ok(json!(shared.lock().node.seen().skip(from).collect::<Vec<_>>()))
        }
        "arrivals" => {
            let arrival = |news: &News| match news.item {
                Item::Tx(txid) => Some((txid, news.at_ms)),
                Item::Block(_) => None,
            };
            Ok(json!(shared.lock().news.iter().filter_map(arrival).collect::<Vec<_>>()))
        }
        "tips" => {
            let from = params.optional(0)?.unwrap_or(0);
            Ok(json!(shared.lock().node.tips().get(from..).unwrap_or_default()))
        }
        _ => Err(RpcError::new(RpcError::NO_METHOD, "Method not found")),
    }
}

fn release(shared: &Shared, at_ms: u64) -> Result<Value, RpcError> {
    let blocks = std::mem::take(&mut shared.lock().prepared);
    if blocks.is_empty() {
        return Err(RpcError::other("no blocks are prepared"));
    }
    shared.sleep(Duration::from_millis(at_ms.saturating_sub(shared.now_ms())));
    let tip = shared.change(|state| {
        state.node.release(&blocks, state.now_ms);
        state.node.tip().id()
    });
    // Read after the change has stamped the blocks, so that it is never earlier than they are.
    Ok(json!(TipChange { tip, at_ms: shared.lock().now_ms }))
}
