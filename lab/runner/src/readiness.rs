//! When a node is ready: it confirms a block, and its wallet, if that is awaited, gives both its
//! tokens and its base coin there.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use kestrel_node::folder::read_token;
use kestrel_scenario::{Figures, Host, Reply, Seen, WalletBalance};
use kestrel_wallet::api::Balance;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::historian::NO_WALLET;
use crate::http::Connection;
use crate::stage::Stage;

/// A wallet has no long poll. It is asked again after this share of the time that it has taken,
/// so that the gaps lengthen a wait by little, and a slow wallet is not slowed further.
const GAP_DIVISOR: u32 = 50;
const SHORTEST_GAP: Duration = Duration::from_millis(20);
const LONGEST_GAP: Duration = Duration::from_secs(1);

/// The figures of the block at which a node is ready, if it is.
pub type Ready = Option<Arc<Figures>>;

/// Keeps `ready` up to date with a node's `replies`, until it is cancelled. `wallet_api` is given
/// if the wallet is awaited.
pub async fn follow(
    stage: Arc<Stage>,
    node: u32,
    wallet_api: Option<SocketAddr>,
    mut replies: watch::Receiver<Option<Reply>>,
    ready: watch::Sender<Ready>,
) {
    loop {
        let shown = match wallet_api {
            Some(api) => await_wallet(&stage, node, api, &replies).await,
            None => confirmed(&replies.borrow()),
        };
        ready.send_replace(shown.clone());
        if replies.wait_for(|reply| confirmed(reply) != shown).await.is_err() {
            return;
        }
        ready.send_replace(None);
    }
}

/// The pause before a wallet is asked again.
pub fn gap_after(waited: Duration) -> Duration {
    (waited / GAP_DIVISOR).clamp(SHORTEST_GAP, LONGEST_GAP)
}

pub fn confirmed(reply: &Option<Reply>) -> Ready {
    reply.as_ref().filter(|reply| reply.confirmed)?.figures.clone()
}

/// Records each new balance that the wallet gives, until both its parts are at the block that the
/// node confirms, which it returns. A new block never cuts a call short: where blocks come faster
/// than the wallet answers, no answer would be recorded.
async fn await_wallet(
    stage: &Stage,
    node: u32,
    api: SocketAddr,
    replies: &watch::Receiver<Option<Reply>>,
) -> Ready {
    confirmed(&replies.borrow())?;
    let mut connection = Connection::new(api, read_token(&stage.folder(Host::Node(node))));
    let (began, mut last) = (Instant::now(), None);
    loop {
        let response = connection.call("GET", "/v1/wallet/balance", "").await;
        let shown = confirmed(&replies.borrow());
        // A trader makes its wallet only once its node is ready. The checker ends no wait without one.
        if response.as_ref().is_ok_and(|response| response.status == NO_WALLET) {
            return shown;
        }
        if let Some(response) = response.ok().filter(|response| response.status == 200) {
            let balance = serde_json::from_slice::<Balance>(&response.body);
            let balance = balance.map_err(|it| stage.abort(format!("node {node}'s wallet: {it}")));
            let balance = WalletBalance::from(&balance.ok()?);
            if last.replace(balance) != Some(balance) {
                stage.observe(Seen::WalletBalance { node, balance });
            }
            let blocks = [Some(balance.tokens), balance.coin].map(|part| Some(part?.0));
            if blocks == [Some(shown.as_ref()?.block); 2] {
                return shown;
            }
        }
        shown?;
        sleep(gap_after(began.elapsed())).await;
    }
}
