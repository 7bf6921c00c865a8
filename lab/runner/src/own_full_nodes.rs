//! The full nodes that providers run on their own machines. Each takes a miner's blocks, and
//! that miner takes its transactions.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use kestrel_basechain::{Client, Credentials, Peer};
use kestrel_scenario::{FullNodes, Timeline};
use tokio::task::{JoinSet, block_in_place};

use crate::chain::{Miners, Wanted, launch};
use crate::layout::on_loopback;
use crate::stage::Stage;

#[derive(Default)]
pub struct OwnFullNodes {
    /// By the provider's index.
    clients: BTreeMap<u32, Client>,
    /// Each owns a process, which ends with it.
    tasks: JoinSet<()>,
}

impl OwnFullNodes {
    /// Starts those of this machine, if the timeline has any.
    pub async fn start(stage: &Arc<Stage>, timeline: &Timeline) -> Result<Self> {
        let (layout, placing) = (&stage.layout, timeline.world.full_nodes);
        if placing == FullNodes::Shared {
            return Ok(Self::default());
        }
        let wanted = |it| Wanted {
            name: format!("full node of provider {it}"),
            address: layout.own_full_node_address(it),
            index: 0,
            accepts_invalid: false,
        };
        let tasks = launch(stage, layout.my_providers().map(wanted).collect()).await?;
        let (miners, mut clients) = (Miners::of(timeline), BTreeMap::new());
        for provider in layout.my_providers() {
            let own = on_loopback(layout.own_full_node_address(provider));
            let client = Client::new(own, &Credentials::default());
            let address = match placing {
                FullNodes::BehindLine => layout.feeder_address(provider),
                _ => layout.full_node_address(miners.followed_by(provider)),
            };
            client.add_peer(&Peer { address, delay_ms: 0 })?;
            clients.insert(provider, client);
        }
        Ok(Self { clients, tasks })
    }

    /// Does nothing unless the provider is on this machine.
    pub fn set_lag(&self, provider: u32, lag_ms: u32) -> Result<()> {
        let set = |client: &Client| block_in_place(|| client.set_lag(lag_ms.into()));
        Ok(self.clients.get(&provider).map_or(Ok(()), set)?)
    }

    /// Returns when they have gone.
    pub async fn leave(mut self) {
        self.tasks.shutdown().await;
    }
}
