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
    let confirmed =
        |reply: &Option<Reply>| reply.as_ref().filter(|it| it.confirmed)?.figures.clone();
    loop {
        let shown = confirmed(&replies.borrow_and_update());
        let check = async {
            ready.send_replace(None);
            if let Some((figures, api)) = shown.as_ref().zip(wallet_api) {
                await_wallet(&stage, node, api, figures).await;
            }
            ready.send_replace(shown.clone());
            std::future::pending().await
        };
        tokio::select! {
            biased;
            changed = replies.wait_for(|reply| confirmed(reply) != shown) => {
                let Ok(_) = changed else { return };
            }
            () = check => {}
        }
    }
}

/// Records each new balance that the wallet gives, until both its parts are at the shown block or
/// the node says that it has no wallet.
async fn await_wallet(stage: &Stage, node: u32, api: SocketAddr, shown: &Figures) {
    let mut connection = Connection::new(api, read_token(&stage.folder(Host::Node(node))));
    let (began, mut last) = (Instant::now(), None);
    loop {
        let response = connection.call("GET", "/v1/wallet/balance", "").await;
        // A trader makes its wallet only once its node is ready. The checker ends no wait without one.
        if response.as_ref().is_ok_and(|response| response.status == NO_WALLET) {
            return;
        }
        if let Some(response) = response.ok().filter(|response| response.status == 200) {
            let balance = match serde_json::from_slice::<Balance>(&response.body) {
                Ok(balance) => WalletBalance::from(&balance),
                Err(error) => return stage.abort(format!("node {node}'s wallet: {error}")),
            };
            if last.replace(balance) != Some(balance) {
                stage.observe(Seen::WalletBalance { node, balance });
            }
            let blocks = [Some(balance.tokens), balance.coin].map(|part| Some(part?.0));
            if blocks == [Some(shown.block); 2] {
                return;
            }
        }
        sleep((began.elapsed() / GAP_DIVISOR).clamp(SHORTEST_GAP, LONGEST_GAP)).await;
    }
}
