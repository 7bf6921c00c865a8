//! The book that a world starts with, and the `purchase` steps that buy from it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bitcoin::hashes::Hash as _;
use kestrel_market::api::Traded;
use kestrel_scenario::{Hash, Seen};
use kestrel_traders::{Stock, pay_out, purchased};
use kestrel_wallet::Offer;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::chain::BaseChain;
use crate::desk::Desk;
use crate::holders;
use crate::member::{Cue, Member};
use crate::readiness::{confirmed, gap_after};
use crate::stage::Stage;

/// The reference knows the sellers' wallet by a number that no node has.
const SELLERS: u32 = u32::MAX;
/// The time that relays get to fetch the book, and more for each node that shares their machine.
const SPREADING: Duration = Duration::from_secs(5);
const SPREADING_PER_NODE: Duration = Duration::from_millis(100);

/// Pays the sellers, and signs their offers.
pub async fn stock(stage: &Stage, count: u32, chain: &BaseChain) -> Result<Vec<Offer>> {
    if count == 0 {
        return Ok(Vec::new());
    }
    let (stock, client, network) =
        (Stock::new(stage.seed), chain.client(), holders::network(stage)?);
    chain.enrol(SELLERS, vec![stock.descriptor()]).await?;
    let sign = move || {
        let lots = pay_out(&vec![stock.lot(); count as usize], |batches| {
            let txids =
                batches.into_iter().map(|batch| client.faucet(batch)).collect::<Result<_, _>>()?;
            client.mine(&kestrel_basechain::Order::default())?;
            Ok(txids)
        })?;
        Ok(lots
            .iter()
            .enumerate()
            .map(|(nth, &(lot, _))| stock.offer(&network, nth, lot))
            .collect())
    };
    spawn_blocking(sign).await?
}

pub async fn let_book_spread(stage: &Stage) {
    sleep(SPREADING + SPREADING_PER_NODE * stage.layout.my_nodes().len() as u32).await;
}

/// Buys one lot as soon as the node will sign.
pub async fn buy(stage: Arc<Stage>, node: u32, mut member: Member, step: usize) {
    let bought = async {
        // The node's earlier steps, such as its start, come first.
        let _ = member.cue(Cue::Nothing).await;
        member.latest.wait_for(|reply| confirmed(reply).is_some()).await?;
        let (desk, order) = (Desk::at(&stage, node)?, serde_json::to_string(&Stock::order())?);
        let key = format!("step-{step}");
        let began = Instant::now();
        loop {
            match desk.persist::<Traded>("POST", "/v1/market/buy", Some(&key), &order).await?.reply
            {
                Err(refusal) if matches!(refusal.code.as_str(), "unsynced" | "rescanning") => {
                    sleep(gap_after(began.elapsed())).await
                }
                reply => break reply.map_err(|refusal| anyhow::anyhow!(refusal.message)),
            }
        }
    };
    stage.observe(purchased(step, bought.await.as_ref().map_err(|error| format!("{error:#}"))));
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
