//! How blocks and transactions spread among full nodes.
//!
//! Each node lists all that it takes, in order. A follower reads the list, and fetches what it lacks
//! once the line's delay has passed. So parents arrive first, and a node that was away catches up.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::consensus::deserialize;
use bitcoin::{BlockHash, Txid};
use kestrel_chain::Header;
use kestrel_traffic::Tx;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::RpcError;
use super::state::Shared;
use crate::client::{Client, ClientError, malformed};
use crate::limits::{NEWS_WAIT, PEER_RETRY};

/// A node to hear from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peer {
    /// Its RPC address.
    pub address: SocketAddr,
    /// How long its blocks and transactions take to get here.
    #[serde(default)]
    pub delay_ms: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Item {
    Block(BlockHash),
    Tx(Txid),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct News {
    pub item: Item,
    pub at_ms: u64,
}

/// A place in one run's news.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Cursor {
    run: u32,
    read: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Page {
    news: Vec<News>,
    next: Cursor,
    /// The sender's clock, which need not agree with the reader's.
    now_ms: u64,
}

/// Answers `lab_news`: what came after `cursor`, as soon as there is any.
pub(super) fn news(shared: &Shared, cursor: Cursor) -> Page {
    let read = if cursor.run == shared.run { cursor.read } else { 0 };
    let state = shared.wait(NEWS_WAIT, |state| state.news.len() > read);
    let news = state.news.get(read..).unwrap_or_default().to_vec();
    Page { news, next: Cursor { run: shared.run, read: state.news.len() }, now_ms: shared.now_ms() }
}

/// Answers `lab_traffic`: a block with what it does to the generator's coins.
pub(super) fn traffic(shared: &Shared, hash: BlockHash) -> Result<String, RpcError> {
    let block = shared.lock().node.tree.get(&hash).and_then(|entry| entry.traffic.clone());
    let block = block.ok_or_else(RpcError::no_block)?;
    let bytes = postcard::to_stdvec(&(block.header(), &block.txs)).map_err(RpcError::other)?;
    Ok(const_hex::encode(bytes))
}

pub(super) fn follow(shared: Arc<Shared>, peer: Peer) {
    std::thread::spawn(move || {
        let client = Client::new(peer.address, &shared.credentials);
        let (mut cursor, mut pause) = (Cursor::default(), Duration::ZERO);
        while shared.sleep(pause) {
            match read_page(&shared, &client, peer.delay_ms, cursor) {
                Ok(next) => (cursor, pause) = (next, Duration::ZERO),
                Err(error) => {
                    tracing::debug!(peer = %peer.address, %error, "no news");
                    pause = PEER_RETRY;
                }
            }
        }
    });
}

fn read_page(
    shared: &Shared,
    client: &Client,
    delay_ms: u64,
    cursor: Cursor,
) -> Result<Cursor, ClientError> {
    let page: Page = client.call("lab_news", json!([cursor]))?;
    let received_ms = shared.now_ms();
    for News { item, at_ms } in page.news {
        let age_ms = (page.now_ms + shared.now_ms()).saturating_sub(at_ms + received_ms);
        let lag_ms = if let Item::Block(_) = item { shared.lock().lag_ms } else { 0 };
        if !shared
            .sleep(Duration::from_millis(delay_ms.saturating_add(lag_ms).saturating_sub(age_ms)))
        {
            break;
        }
        match fetch(shared, client, item) {
            // A transaction that the peer has since mined or replaced.
            Ok(()) | Err(ClientError::Rpc(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(page.next)
}

fn fetch(shared: &Shared, client: &Client, item: Item) -> Result<(), ClientError> {
    let refused = match item {
        Item::Block(hash) if shared.lock().node.chain(&hash).is_none() => {
            let bytes = client.call_for_bytes("lab_traffic", json!([hash]))?;
            let (header, txs): (Header, Arc<[Tx]>) =
                postcard::from_bytes(&bytes).map_err(malformed)?;
            shared.change(|state| state.node.submit_parts(&header, txs, state.now_ms).err())
        }
        Item::Tx(txid) if shared.lock().node.pending(&txid).is_none() => {
            let bytes = client.call_for_bytes("getrawtransaction", json!([txid]))?;
            let tx = deserialize(&bytes).map_err(malformed)?;
            shared.change(|state| state.send_transaction(tx).err())
        }
        Item::Block(_) | Item::Tx(_) => None,
    };
    refused.inspect(|reject| tracing::info!(?item, %reject, "refused"));
    Ok(())
}
