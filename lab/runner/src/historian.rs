//! Records what a trader's wallet says of its past: its swaps at each block, and after each restart
//! everything that it holds, for comparison with what it once acknowledged.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bitcoin::hashes::Hash as _;
use kestrel_scenario::{Hash, Millis, Receipt, Seen, SwapEntry};
use kestrel_traders::all_receipts;
use kestrel_wallet::api::{History, Info, Kind, State};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::time::sleep;

use crate::desk::Desk;
use crate::product;

/// A page that is longer than any trader's history.
pub const WHOLE_HISTORY: &str = "/v1/wallet/history?limit=10000";
/// How long a node may hold a poll when nothing changes.
const WAIT_S: u64 = 15;
pub const NO_WALLET: u16 = 404;
const RETRY: Duration = Duration::from_millis(250);

impl Desk {
    /// Runs until it is cancelled.
    pub async fn keep_history(self: Arc<Self>) {
        loop {
            // An error means that the node is down, and the member that runs it records that.
            let Err(_) = self.follow_one_life().await;
            sleep(RETRY).await;
        }
    }

    async fn follow_one_life(&self) -> Result<std::convert::Infallible> {
        let (mut poll, mut recalled) = (String::new(), false);
        loop {
            let status: Value = self.read(&format!("/v1/status{poll}")).await?;
            poll = format!("?after={}&wait={WAIT_S}", status["cursor"].as_str().unwrap_or(""));
            if !std::mem::replace(&mut recalled, true) {
                self.recall().await?;
            }
            if status["state"] == "synced" {
                match self.swaps_in(&self.read(WHOLE_HISTORY).await?) {
                    Ok(seen) => self.stage.observe(seen),
                    Err(error) => self.stage.abort(format!("trader {}: {error:#}", self.node)),
                }
            }
        }
    }

    async fn recall(&self) -> Result<()> {
        let sent = self.stage.watch.now();
        if self.exchange("GET", "/v1/wallet", None, "").await?.status == NO_WALLET {
            self.stage.observe(Seen::Holds { node: self.node, sent, receipts: Vec::new() });
            return Ok(());
        }
        let (info, history) = (self.read("/v1/wallet").await?, self.read(WHOLE_HISTORY).await?);
        self.record_holdings(sent, &info, &history);
        // A restart has paused them. With no price to compare, the node need not be synced yet.
        self.exchange("POST", "/v1/market/quotes/resume", None, r#"{"allow_crossing":true}"#)
            .await?;
        Ok(())
    }

    pub async fn read<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        let response = self.exchange("GET", path, None, "").await?;
        ensure!(response.status == 200, "{path}: status {}", response.status);
        Ok(serde_json::from_slice(&response.body)?)
    }

    /// Records that the wallet has vouched for these.
    pub fn acknowledge(&self, receipts: impl IntoIterator<Item = Receipt>) {
        let receipts = receipts.into_iter().collect();
        self.stage.observe(Seen::Acknowledged { node: self.node, receipts });
    }

    /// Records all that the wallet holds, by calls that began at `sent`.
    pub fn record_holdings(&self, sent: Millis, info: &Info, history: &History) {
        let receipts = all_receipts(info, &history.items);
        self.stage.observe(Seen::Holds { node: self.node, sent, receipts });
    }

    fn swaps_in(&self, history: &History) -> Result<Seen> {
        let block = history.block.context("its history names no block")?;
        let mut swaps = Vec::new();
        for item in history.items.iter().filter(|item| matches!(item.kind, Kind::Buy | Kind::Sell))
        {
            let Some(txid) = item.txid.map(|txid| Hash(txid.to_byte_array())) else { continue };
            ensure!(item.depth.is_none_or(|depth| depth <= block.height), "a swap is too deep");
            // A cancelled item names its cancellation. One that moves only coin is unmarked,
            // and the record's blocks list no unmarked transaction.
            if item.state != State::Cancelled || txid.0[0] == self.stage.world.history.mark {
                swaps
                    .push(SwapEntry { txid, height: item.depth.map(|depth| block.height - depth) });
            }
        }
        Ok(Seen::History { node: self.node, block: product::hash(block.hash), swaps })
    }
}
