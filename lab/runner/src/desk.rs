//! A trader's calls to its node's API.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use kestrel_node::api::ErrorBody;
use kestrel_scenario::{Host, Millis};
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::http::{Connection, Response};
use crate::product;
use crate::stage::Stage;

const CALL_TIMEOUT: Duration = Duration::from_secs(60);
/// How often a trader asks while it waits for something.
pub const POLL: Duration = Duration::from_millis(200);
/// How long a node may be away before its trader gives up, and how often it tries meanwhile.
pub const PATIENCE: Duration = Duration::from_secs(120);
pub const RETRY: Duration = Duration::from_millis(500);

/// One trader at its node.
pub struct Desk {
    pub stage: Arc<Stage>,
    pub node: u32,
    api: SocketAddr,
    token: String,
    /// The offers that it is to take.
    pub wanted: Mutex<VecDeque<String>>,
    /// Held for each step that works on the wallet, so that those keep their order.
    pub turn: Mutex<()>,
}

/// A reply, and when the call began unless it had to be made again.
pub struct Answer<T> {
    pub called: Option<Millis>,
    pub reply: Result<T, ErrorBody>,
}

impl Desk {
    pub fn at(stage: &Arc<Stage>, node: u32) -> Result<Arc<Self>> {
        let host = Host::Node(node);
        let (api, token) = match stage.layout.tunnel_address(node) {
            Some(tunnel) => (tunnel, Some(product::api_token(stage.seed, node))),
            None => (
                stage.layout.api_address(host),
                kestrel_node::folder::read_token(&stage.folder(host)),
            ),
        };
        let token = token.with_context(|| format!("trader {node} must run at time zero"))?;
        Ok(Arc::new(Self {
            stage: stage.clone(),
            node,
            api,
            token,
            wanted: Mutex::default(),
            turn: Mutex::default(),
        }))
    }

    pub async fn page_link(&self) -> Result<String> {
        let reply = self.exchange("GET", "/v1/session", None, "").await?;
        let session: kestrel_node::api::Session = serde_json::from_slice(&reply.body)?;
        Ok(kestrel_node::page::link(self.api, &self.token, &session.run)?)
    }

    /// Calls one of the wallet's routes.
    pub async fn call(&self, path: &str, body: Option<Value>) -> Result<Option<Value>> {
        self.request(&format!("/v1/wallet{path}"), body).await
    }

    pub async fn exchange(
        &self,
        method: &str,
        path: &str,
        key: Option<&str>,
        body: &str,
    ) -> Result<Response> {
        let mut connection = Connection::new(self.api, Some(self.token.clone()));
        timeout(CALL_TIMEOUT, connection.call_once(method, path, key, body)).await?
    }

    /// The reply's body, or `None` if the node refuses because it is not synced.
    pub async fn request(&self, path: &str, body: Option<Value>) -> Result<Option<Value>> {
        let (method, body) = body.map_or(("GET", String::new()), |body| ("POST", body.to_string()));
        let response = self.exchange(method, path, None, &body).await?;
        match response.status {
            200..300 => Ok(Some(serde_json::from_slice(&response.body)?)),
            503 => Ok(None),
            _ => bail!("{path}: {}", String::from_utf8_lossy(&response.body)),
        }
    }

    /// Calls until the node is synced and `done` likes the reply.
    pub async fn call_until(
        &self,
        path: &str,
        body: Option<Value>,
        done: impl Fn(&Value) -> bool,
    ) -> Result<Value> {
        loop {
            if let Some(reply) = self.call(path, body.clone()).await?.filter(&done) {
                return Ok(reply);
            }
            sleep(POLL).await;
        }
    }

    /// Calls until the node gives a verdict.
    pub async fn persist<T: DeserializeOwned>(
        &self,
        method: &str,
        path: &str,
        key: Option<&str>,
        body: &str,
    ) -> Result<Answer<T>> {
        let (mut called, deadline) = (Some(self.stage.watch.now()), Instant::now() + PATIENCE);
        loop {
            let cause = match self.exchange(method, path, key, body).await {
                Ok(response) if response.status == 200 => {
                    return Ok(Answer {
                        called,
                        reply: Ok(serde_json::from_slice(&response.body)?),
                    });
                }
                Ok(response) => {
                    let refusal: ErrorBody = serde_json::from_slice(&response.body)?;
                    match refusal.code.as_str() {
                        "in_progress" | "stopping" => refusal.message,
                        "bad_request" | "key_reused" | "not_found" | "no_wallet" => {
                            bail!("{path}: {}", refusal.message)
                        }
                        _ => return Ok(Answer { called, reply: Err(refusal) }),
                    }
                }
                Err(error) => error.to_string(),
            };
            if Instant::now() > deadline {
                bail!("{path} was never answered: {cause}");
            }
            called = None;
            sleep(RETRY).await;
        }
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        let reply = self.persist("GET", path, None, "").await?.reply;
        reply.map_err(|it| anyhow!("{path} was refused with {}: {}", it.code, it.message))
    }
}
