//! The book that a world starts with, and the `purchase` steps that buy from it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bitcoin::consensus::deserialize;
use bitcoin::hashes::Hash as _;
use bitcoin::{Block, OutPoint};
use kestrel_basechain::{Client, Credentials};
use kestrel_market::api::{Order, Traded};
use kestrel_node::api::ErrorBody;
use kestrel_scenario::{Hash, Phase, Seen};
use kestrel_traders::{Stock, pay_out, purchased};
use kestrel_wallet::Offer;
use serde_json::json;
use tokio::task::{block_in_place, spawn_blocking};
use tokio::time::{Instant, sleep};

use crate::chain::BaseChain;
use crate::desk::{Desk, POLL};
use crate::member::{Cue, Member};
use crate::readiness::{confirmed, gap_after};
use crate::stage::Stage;
use crate::{holders, product};

/// The reference knows the sellers' wallet by a number that no node has.
const SELLERS: u32 = u32::MAX;
/// The time that relays get to fetch the book, and more for each node that shares their machine.
const SPREADING: Duration = Duration::from_secs(5);
const SPREADING_PER_NODE: Duration = Duration::from_millis(100);

/// Pays the sellers their lots.
pub async fn stock(stage: &Stage, count: u32, chain: &BaseChain) -> Result<()> {
    if count == 0 {
        return Ok(());
    }
    let (stock, client) = (Stock::new(stage.seed), chain.client());
    chain.enrol(SELLERS, vec![stock.descriptor()]).await?;
    let pay = move || {
        pay_out(&vec![stock.lot(); count as usize], |batches| {
            let txids =
                batches.into_iter().map(|batch| client.faucet(batch)).collect::<Result<_, _>>()?;
            client.mine(&kestrel_basechain::Order::default())?;
            Ok(txids)
        })
    };
    spawn_blocking(pay).await?.map(drop)
}

/// Signs the sellers' offers once their lots are mined, and names the last block that has any.
/// Machine 0 pays the lots, so a provider's machine learns of them only from the chain.
pub async fn offers(stage: &Stage, count: u32) -> Result<(Vec<Offer>, Hash)> {
    let (stock, network) = (Stock::new(stage.seed), holders::network(stage)?);
    let client = Client::new(stage.layout.full_node_address(0), &Credentials::default());
    let block_at = |height: u32| {
        let hash = client.call("getblockhash", json!([height]))?;
        anyhow::Ok(deserialize::<Block>(&client.raw_block(&hash)?)?)
    };
    let (mut offers, mut height) = (Vec::new(), stage.world.history.height() + 1);
    let script = stock.lot().script;
    loop {
        let Ok(block) = block_in_place(|| block_at(height)) else {
            sleep(POLL).await;
            continue;
        };
        for transaction in &block.txdata {
            let txid = transaction.compute_txid();
            for (vout, _) in
                (0..).zip(&transaction.output).filter(|it| it.1.script_pubkey == script)
            {
                offers.push(stock.offer(&network, offers.len(), OutPoint { txid, vout }));
            }
        }
        if offers.len() >= count as usize {
            return Ok((offers, product::hash(block.block_hash())));
        }
        height += 1;
    }
}

pub async fn let_book_spread(stage: &Stage) {
    sleep(SPREADING + SPREADING_PER_NODE * stage.layout.my_nodes().len() as u32).await;
}

/// Buys one lot as soon as the node will sign.
pub async fn buy(stage: Arc<Stage>, node: u32, mut member: Member, step: usize) {
    let bought = async {
        // The node's earlier steps, such as its start, come first.
        let _ = member.cue(Cue::Nothing).await;
        let is_synced = confirmed(&*member.latest.wait_for(Option::is_some).await?).is_some();
        let desk = Desk::at(&stage, node)?;
        // The command tries at once, and again when the node is synced.
        if !is_synced {
            let order = serde_json::to_string(&Order { dry_run: true, ..Stock::order() })?;
            let _refused = desk.exchange("POST", "/v1/market/buy", None, &order).await;
        }
        member.latest.wait_for(|reply| confirmed(reply).is_some()).await?;
        let began = Instant::now();
        loop {
            match preview_and_buy(&desk, &member).await? {
                Err(refusal) if matches!(refusal.code.as_str(), "unsynced" | "rescanning") => {
                    sleep(gap_after(began.elapsed())).await
                }
                reply => break reply.map_err(|refusal| anyhow::anyhow!(refusal.message)),
            }
        }
    };
    stage.observe(purchased(step, bought.await.as_ref().map_err(|error| format!("{error:#}"))));
}

/// Orders with its preview's key, as the command and the page do.
async fn preview_and_buy(desk: &Desk, member: &Member) -> Result<Result<Traded, ErrorBody>> {
    let preview = match post(desk, None).await? {
        Ok(preview) => preview,
        refused => return Ok(refused),
    };
    drop(member.cue(Cue::Reached(Phase::Previewed)));
    let key = preview.key.context("the preview has no key")?.to_string();
    Ok(post(desk, Some(&key)).await?.inspect(|_| drop(member.cue(Cue::Reached(Phase::Ordered)))))
}

/// Without a key the order is a dry run.
async fn post(desk: &Desk, key: Option<&str>) -> Result<Result<Traded, ErrorBody>> {
    let order = serde_json::to_string(&Order { dry_run: key.is_none(), ..Stock::order() })?;
    Ok(desk.persist("POST", "/v1/market/buy", key, &order).await?.reply)
}

/// Records when each transaction reached the miner's mempool.
pub async fn record_arrivals(stage: &Stage, chain: &BaseChain) -> Result<()> {
    sleep(Stock::DELIVERY).await;
    for (txid, at) in chain.call(|client| client.arrivals()).await? {
        stage.observe(Seen::InMempool {
            txid: Hash(txid.to_byte_array()),
            since: stage.at_lab_time(at),
        });
    }
    Ok(())
}
