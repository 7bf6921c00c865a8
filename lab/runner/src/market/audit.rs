//! The traders' books at the end of a run: what each node says, beside what the chain says.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bitcoin::bip32::ChildNumber;
use bitcoin::hashes::Hash;
use bitcoin::secp256k1::{Secp256k1, VerifyOnly};
use bitcoin::{Block, OutPoint, ScriptBuf};
use kestrel_basechain::{Client, Order};
use kestrel_chain::BlockId;
use kestrel_scenario::{Holdings, Seen};
use kestrel_traders::{CLOSING_BLOCKS, Statement};
use kestrel_wallet::api::{Activity, Balance, History, Info};
use rayon::prelude::*;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use crate::chain::BaseChain;
use crate::desk::{Desk, PATIENCE, RETRY};
use crate::historian::WHOLE_HISTORY;

/// A search for a wallet's keys ends after this many that were never paid, as a restore's does.
const GAP: u32 = 20;
/// Time for what a block sets off, such as a cancellation, to reach the mempool.
const SETTLE: Duration = Duration::from_secs(3);

/// Records every trader's books, and gives their histories.
pub async fn audit(
    desks: Vec<Arc<Desk>>,
    chain: &BaseChain,
) -> Result<HashMap<u32, Vec<Activity>>> {
    let stage = desks[0].stage.clone();
    let (tip, statements) = settle(&desks, chain).await?;
    for (node, statement) in &statements {
        for Activity { id, state, rejected, .. } in statement.iter().flat_map(Statement::unsettled)
        {
            stage.note(format!(
                "item {id} of trader {node} is still {state}; refused: {rejected:?}"
            ));
        }
    }
    let (client, first) = (chain.client(), stage.world.history.fan_out_height());
    let coin = spawn_blocking(move || taproot_coin(&client, tip, first)).await??;
    let tokens = chain.reference(move |validator| {
        let balances = validator.ledger_at(tip.hash.to_byte_array())?.balances().iter();
        let taproot = balances.filter(|(owner, _)| owner.is_p2tr());
        anyhow::Ok(
            taproot.map(|(owner, amount)| (owner.clone(), *amount)).collect::<HashMap<_, _>>(),
        )
    });
    let tokens = tokens.await??;

    let judge = move || {
        let secp = Secp256k1::verification_only();
        let audited = statements.into_par_iter().map(|(node, statement)| {
            let books =
                statement.as_ref().map_err(|error| anyhow!("{error:#}")).and_then(|statement| {
                    statement.books(holdings(&secp, &statement.descriptors, &coin, &tokens)?)
                });
            stage.observe(Seen::Audited {
                node,
                books: books.map_err(|error| format!("{error:#}")),
            });
            (node, statement.map(|statement| statement.items).unwrap_or_default())
        });
        audited.collect()
    };
    Ok(spawn_blocking(judge).await?)
}

/// Mines until no trader has a transaction on its way, and gives their statements at that block.
async fn settle(
    desks: &[Arc<Desk>],
    chain: &BaseChain,
) -> Result<(BlockId, Vec<(u32, Result<Statement>)>)> {
    chain.stop_miners().await?;
    let mut blocks = 0;
    loop {
        chain.call(|client| client.mine(&Order::default())).await?;
        blocks += 1;
        let (tip, mut asking) = (chain.tip().await?, JoinSet::new());
        for desk in desks.iter().cloned() {
            asking.spawn(async move {
                let statement = timeout(PATIENCE, desk.statement(tip)).await;
                (
                    desk.node,
                    statement
                        .unwrap_or_else(|_| Err(anyhow!("it never showed its balance at {tip}"))),
                )
            });
        }
        let statements = asking.join_all().await;
        let is_settled = |it: &Statement| it.unsettled().next().is_none();
        let has_failed = statements.iter().any(|(_, statement)| statement.is_err());
        if has_failed
            || blocks == CLOSING_BLOCKS
            || statements.iter().flat_map(|(_, it)| it).all(is_settled)
        {
            return Ok((tip, statements));
        }
        sleep(SETTLE).await;
    }
}

impl Desk {
    async fn statement(&self, tip: BlockId) -> Result<Statement> {
        loop {
            let balance =
                self.persist::<Balance>("GET", "/v1/wallet/balance", None, "").await?.reply;
            if let Some(balance) = balance.ok().filter(|it| (it.block, it.coin.block) == (tip, tip))
            {
                let sent = self.stage.watch.now();
                let history: History = self.get(WHOLE_HISTORY).await?;
                let info: Info = self.get("/v1/wallet").await?;
                self.record_holdings(sent, &info, &history);
                let descriptors = info.descriptors;
                return Ok(Statement { balance, items: history.items, descriptors });
            }
            sleep(RETRY).await;
        }
    }
}

/// The unspent coin of every taproot script that was ever paid after block `first`, from whole blocks.
fn taproot_coin(client: &Client, tip: BlockId, first: u32) -> Result<HashMap<ScriptBuf, u64>> {
    let (mut outputs, mut spent, mut hash) =
        (Vec::new(), std::collections::HashSet::new(), tip.hash);
    for _ in first..tip.height {
        let block: Block = bitcoin::consensus::deserialize(&client.raw_block(&hash)?)?;
        for tx in &block.txdata {
            spent.extend(tx.input.iter().map(|input| input.previous_output));
            let taproot =
                (0..).zip(&tx.output).filter(|(_, output)| output.script_pubkey.is_p2tr());
            outputs
                .extend(taproot.map(|(vout, output)| {
                    (OutPoint::new(tx.compute_txid(), vout), output.clone())
                }));
        }
        hash = block.header.prev_blockhash;
    }
    let mut coin = HashMap::new();
    for (outpoint, output) in outputs {
        *coin.entry(output.script_pubkey).or_default() +=
            if spent.contains(&outpoint) { 0 } else { output.value.to_sat() };
    }
    Ok(coin)
}

/// What the keys of these descriptors hold. They are derived here without the wallet's help.
fn holdings(
    secp: &Secp256k1<VerifyOnly>,
    descriptors: &[String],
    coin: &HashMap<ScriptBuf, u64>,
    tokens: &HashMap<ScriptBuf, u64>,
) -> Result<Holdings> {
    let mut holdings = Holdings::default();
    for descriptor in descriptors {
        let xpub = kestrel_reference::chain_key(descriptor)?;
        let (mut index, mut end) = (0, GAP);
        while index < end {
            let key = xpub.ckd_pub(secp, ChildNumber::Normal { index })?.to_x_only_pub();
            let script = ScriptBuf::new_p2tr(secp, key, None);
            index += 1;
            if let Some(&value) = coin.get(&script) {
                holdings.coin += value as i64;
                holdings.tokens += tokens.get(&script).copied().unwrap_or(0) as i64;
                end = index + GAP;
            }
        }
    }
    Ok(holdings)
}
