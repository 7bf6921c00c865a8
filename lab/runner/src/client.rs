//! The outside client: it asks a node for balances as a trader's program would, and records every
//! reply. A long poll is always open, so a change is seen when it happens and costs nothing before.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kestrel_scenario::{Figures, Hash, Reply, Seen, State};
use serde::Deserialize;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::http::{Connection, Response};
use crate::stage::Stage;

/// How long a node may hold a poll when nothing changes.
const WAIT_S: u64 = 15;
/// How much longer it may take before it counts as giving no answer.
const GRACE: Duration = Duration::from_secs(30);
const RETRY: Duration = Duration::from_millis(500);
/// Each node is asked about the busiest address and this many more.
const OTHER_ADDRESSES: usize = 2;
/// Nodes fall into this many groups by their addresses. More would make the record larger.
const GROUPS: usize = 4;

#[derive(Deserialize)]
struct Body {
    state: Option<State>,
    cursor: String,
    #[serde(flatten)]
    confirmed: Option<Shown>,
    last_verified: Option<Shown>,
}

#[derive(Deserialize)]
struct Shown {
    block: BlockTag,
    certified: Option<BlockTag>,
    balances: BTreeMap<String, String>,
    ledger_hash: Option<String>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct BlockTag {
    pub hash: Hash,
    pub height: u32,
}

/// All the addresses that clients ask about, given the world's, busiest first.
pub fn asked_addresses(watched: &[String]) -> &[String] {
    &watched[..watched.len().min(1 + GROUPS * OTHER_ADDRESSES)]
}

/// Polls one node until it is cancelled. `begun` says whether time zero has come.
pub async fn follow(
    stage: Arc<Stage>,
    node: u32,
    api: SocketAddr,
    begun: bool,
    latest: watch::Sender<Option<Reply>>,
) {
    let all = asked_addresses(&stage.world.facts.watched);
    let others = all.iter().skip(1 + node as usize % GROUPS).step_by(GROUPS);
    let asked: Vec<_> = all.iter().take(1).chain(others).collect();
    let query: Vec<_> = asked.iter().map(|address| format!("address={address}")).collect();
    let first = format!("/v1/balances?{}", query.join("&"));
    let mut connection = Connection::new(api, None);
    let (mut cursor, mut last_claim) = (None, None);
    loop {
        let path = match &cursor {
            Some(cursor) => format!("{first}&after={cursor}&wait={WAIT_S}"),
            None => first.clone(),
        };
        let sent = stage.watch.now();
        let call = timeout(Duration::from_secs(WAIT_S) + GRACE, connection.call("GET", &path, ""));
        let answer = async {
            let response = call.await??;
            anyhow::Ok((read(&response, &asked)?, response.arrived_unix_ms))
        };
        let answer = answer.await;
        let at = stage.watch.now();
        match answer {
            Ok(((mut reply, certified, next), arrived)) => {
                // Not `at`, or a runner that stalls would make a fresh reply look stale.
                let arrived = stage.watch.at_unix_ms(arrived).clamp(sent, at);
                reply.sent = if cursor.replace(next).is_some() { arrived } else { sent };
                let seen = match begun {
                    true => Seen::Reply { node, reply: reply.clone() },
                    false => Seen::EarlyReply { node, reply: reply.clone() },
                };
                stage.recorder.observe(at, seen);
                let claim = reply.figures.as_ref().zip(certified);
                let claim = claim.map(|(figures, it)| (figures.block, (it.hash, it.height)));
                if std::mem::replace(&mut last_claim, claim) != claim
                    && let Some((shown, certified)) = claim
                {
                    stage.recorder.observe(at, Seen::Certified { node, shown, certified });
                }
                latest.send_replace(Some(reply));
            }
            Err(error) => {
                stage.note(format!("node {node} gave no balance reply: {error:#}"));
                stage.recorder.observe(at, Seen::NoReply { node });
                latest.send_replace(None);
                cursor = None;
                sleep(RETRY).await;
            }
        }
    }
}

/// A reply, the certified block of its confirmed figures, and its cursor.
fn read(response: &Response, asked: &[&String]) -> Result<(Reply, Option<BlockTag>, String)> {
    ensure!(matches!(response.status, 200 | 503), "status {}", response.status);
    let body: Body = serde_json::from_slice(&response.body)?;
    let confirmed = response.status == 200;
    let certified = body.confirmed.as_ref().and_then(|shown| shown.certified);
    let shown = if confirmed { body.confirmed } else { body.last_verified };
    let figures = shown.map(|shown| shown.figures(asked).map(Arc::new)).transpose()?;
    let state = body.state.or(confirmed.then_some(State::Synced)).context("it names no state")?;
    Ok((Reply { sent: 0, state, confirmed, figures }, certified, body.cursor))
}

impl Shown {
    fn figures(self, asked: &[&String]) -> Result<Figures> {
        let balance = |address: &&String| {
            let amount = self.balances.get(*address).context("it leaves out an address")?;
            Ok(((*address).clone(), amount.parse()?))
        };
        Ok(Figures {
            block: self.block.hash,
            height: self.block.height,
            balances: asked.iter().map(balance).collect::<Result<_>>()?,
            ledger_hash: self.ledger_hash.map(hex::FromHex::from_hex).transpose()?,
        })
    }
}
