//! Balance calls: timed, and kept for the reference validator to check.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bitcoin::hashes::Hash;
use kestrel_chain::BlockId;
use kestrel_node::api::ConfirmedBalances;
use kestrel_reference::Validator;
use serde::Serialize;

use super::pair::Pair;
use crate::http::Connection;

const CALL_INTERVAL: Duration = Duration::from_millis(1);
/// Calls go on for this long after a block is shown, while its snapshot may be written.
const LINGER: Duration = Duration::from_millis(50);
const SYNC_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Serialize)]
pub struct Latencies {
    pub calls: usize,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Latencies {
    /// A slow call also counts for each call that it kept from being made on time.
    pub fn of(samples: Vec<Duration>) -> Self {
        let delayed = |sample| {
            std::iter::successors(Some(sample), |wait: &Duration| wait.checked_sub(CALL_INTERVAL))
        };
        let mut all: Vec<_> = samples.iter().copied().flat_map(delayed).collect();
        all.sort();
        let at = |percent: usize| {
            all.get(all.len().saturating_sub(1) * percent / 100)
                .map_or(0.0, |it| it.as_secs_f64() * 1e3)
        };
        Self { calls: samples.len(), p50: at(50), p99: at(99), max: at(100) }
    }
}

/// Every distinct balance that the node confirmed.
#[derive(Default)]
pub struct Answers(BTreeSet<(BlockId, u64)>);

impl Answers {
    /// Calls until the node confirms `tip`, and returns the instant at which it first did.
    pub async fn poll_until(
        &mut self,
        pair: &Pair,
        tip: BlockId,
        samples: &mut Vec<Duration>,
    ) -> Result<Instant> {
        let (mut connection, path) =
            (Connection::new(pair.api, None), format!("/v1/balances?address={}", pair.busiest));
        connection.call("GET", "/v1/status", "").await?;
        let (started, mut shown) = (Instant::now(), None);
        loop {
            let sent = Instant::now();
            let reply = connection.call("GET", &path, "").await?;
            samples.push(sent.elapsed());
            if reply.status == 200 {
                let ConfirmedBalances { figures, .. } = serde_json::from_slice(&reply.body)?;
                let balance =
                    figures.balances.into_values().next().context("a reply has no balance")?;
                self.0.insert((figures.block.into(), balance.0));
                shown = shown.or((figures.block == tip.into()).then(Instant::now));
            }
            if let Some(shown) = shown.filter(|shown| shown.elapsed() >= LINGER) {
                return Ok(shown);
            }
            ensure!(started.elapsed() < SYNC_TIMEOUT, "the node did not reach block {tip}");
            tokio::time::sleep_until((sent + CALL_INTERVAL).into()).await;
        }
    }

    pub fn check(&self, pair: &Pair) -> Result<usize> {
        let (client, genesis) = (pair.base.client(), &pair.network.genesis);
        let (raw, issue) = (client.raw_block(&genesis.block.hash)?, genesis.txid.to_byte_array());
        let mut reference = Validator::new(pair.network.mark, &raw, genesis.block.height, issue)?;
        for seen in client.blocks(0)?.iter().filter(|seen| seen.id.height > genesis.block.height) {
            reference.add_block(&client.raw_block(&seen.id.hash)?)?;
        }
        for (block, shown) in &self.0 {
            let truth =
                reference.ledger_at(block.hash.to_byte_array())?.balance(pair.busiest.script());
            ensure!(
                *shown == truth,
                "at block {block} the node confirmed {shown}, but the balance is {truth}"
            );
        }
        Ok(self.0.len())
    }
}
