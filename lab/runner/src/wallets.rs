//! The steps that fund, spend from and restore a wallet, and a watch on what it then says.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use kestrel_basechain::Client;
use kestrel_scenario::{HostEvent, Seen, WalletHistory};
use kestrel_wallet::api::{Balance, History};
use serde_json::json;
use tokio::task::spawn_blocking;
use tokio::time::error::Elapsed;
use tokio::time::sleep;

use crate::desk::{Desk, POLL};
use crate::historian::{NO_WALLET, WHOLE_HISTORY};

impl Desk {
    /// Carries out one step, after the node's earlier ones. `words` are those of its wallet.
    pub async fn handle_wallet(&self, event: &HostEvent, words: &str, chain: Client) -> Result<()> {
        let _turn = self.turn.lock().await;
        match *event {
            HostEvent::Fund {} => {
                let payments = self.payments(1, 1).await?;
                spawn_blocking(move || chain.faucet(&payments)).await??;
            }
            HostEvent::Pay { payments } => {
                let order = json!({ "to": self.stage.world.facts.watched[0], "amount": "1" });
                for _ in 0..payments {
                    self.call_until("/send", Some(order.clone()), |_| true).await?;
                }
            }
            HostEvent::Restore { .. } => {
                let order = json!({ "words": words, "passphrase": "" });
                match self.call_until("/restore", Some(order), |_| true).await {
                    // The node goes on deriving the keys after its caller has hung up.
                    Err(error) if error.is::<Elapsed>() => self.await_wallet().await?,
                    reply => drop(reply?),
                }
            }
            _ => {}
        }
        Ok(())
    }

    async fn await_wallet(&self) -> Result<()> {
        while self.exchange("GET", "/v1/wallet", None, "").await?.status == NO_WALLET {
            sleep(POLL).await;
        }
        Ok(())
    }

    /// Records the wallet's balance once it has ended its steps and any search.
    pub async fn await_balance(&self) -> Result<()> {
        // A node has no wallet until its restore has derived the keys.
        let _turn = self.turn.lock().await;
        let balance: Balance =
            serde_json::from_value(self.call_until("/balance", None, |_| true).await?)?;
        self.stage.observe(Seen::WalletBalance { node: self.node, balance: (&balance).into() });
        Ok(())
    }

    /// Records each new balance and history that the wallet gives, until it is cancelled. A wrong
    /// answer may last only until a search ends, so `gap` should be short.
    pub async fn watch_wallet(self: Arc<Self>, gap: Duration) {
        let (node, mut last) = (self.node, [None, None]);
        loop {
            let balance = self.read::<Balance>("/v1/wallet/balance").await.ok();
            let balance = balance.map(|it| Seen::WalletBalance { node, balance: (&it).into() });
            let history = self.read::<History>(WHOLE_HISTORY).await.ok();
            let history = history.as_ref().and_then(WalletHistory::of);
            let history = history.map(|history| Seen::WalletHistory { node, history });
            for (seen, last) in [balance, history].into_iter().zip(&mut last) {
                if seen != *last {
                    seen.iter().for_each(|seen| self.stage.observe(seen.clone()));
                    *last = seen;
                }
            }
            sleep(gap).await;
        }
    }
}
