//! A small blocking client for a node's HTTP API.

use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context as _, ensure};
use kestrel_node::api::{Condition, Session};
use kestrel_node::folder::{is_in_use, read_address, read_token, saved_token};
use kestrel_protocol::Reason;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use ureq::http::Response;
use ureq::{Agent, Body, RequestBuilder};

/// Longer than any long poll or swap negotiation.
const CALL_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a command waits for a node that is on its way to being synced.
const WAKE_PATIENCE: Duration = Duration::from_secs(3);

pub struct Client {
    agent: Agent,
    address: SocketAddr,
    token: Option<String>,
}

/// A reply whose status is not 2xx. Reach it with `anyhow::Error::downcast_ref`.
#[derive(Debug, thiserror::Error)]
#[error("{}", self.message())]
pub struct ApiError {
    pub status: u16,
    pub body: Value,
}

impl ApiError {
    pub fn has_code(&self, code: &str) -> bool {
        self.body["code"] == code
    }

    /// Whether an order that got this reply may have been placed all the same.
    pub fn may_hide_order(&self) -> bool {
        let is_refusal = self.body["code"].is_string() && self.status != 500;
        !is_refusal
            || ["stopping", "in_progress", "outcome_unknown"].iter().any(|it| self.has_code(it))
    }

    fn message(&self) -> String {
        let field = |name| self.body.get(name).and_then(Value::as_str);
        match (field("message"), field("state"), field("reason")) {
            // The node's own words for this are meant for those who write the header themselves.
            _ if self.has_code("bad_token") => {
                "the node refused this data folder's api.token; name its own folder with --data-dir"
                    .into()
            }
            (Some(message), ..) => message.to_owned(),
            (None, Some(state), Some(reason)) => format!("the node is {state}: {reason}"),
            _ => format!("the node answered with HTTP status {}", self.status),
        }
    }
}

impl Client {
    /// Reads the API's token, and its address unless `address` gives one, from a node's data folder.
    pub fn find(folder: &Path, address: Option<SocketAddr>) -> anyhow::Result<Self> {
        let address = address.or_else(|| read_address(folder)).with_context(|| match kestrel_node::folder::is_in_use(folder) {
            true => format!(
                "the node in {} is starting, or could not note its address; name the one in its log with --api",
                folder.display()
            ),
            false => match crate::server::Server::of_folder(folder) {
                Some(server) => format!("no node is running in {}; start it with `kestrel {} run`", folder.display(), server.0),
                None => format!("no node is running in {}; start one with `kestrel start` or `kestrel node`", folder.display()),
            },
        })?;
        ensure!(
            address.ip().to_canonical().is_loopback(),
            "{address} is not a loopback address, and the API has no encryption; reach another machine through a tunnel such as `ssh -L`"
        );
        // A proxy from the environment must never see the token.
        let config = Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .timeout_global(Some(CALL_TIMEOUT));
        let mut client = Self { agent: config.build().into(), address, token: saved_token(folder) };
        if client.token.is_none() && is_in_use(folder) {
            // An unknown token has the node make its file anew, if that is missing or empty.
            let _ = client
                .agent
                .get(client.url("/v1/session"))
                .header("authorization", "Bearer none")
                .call();
            client.token = read_token(folder);
        }
        Ok(client)
    }

    pub fn get<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &[(&str, &str)],
    ) -> anyhow::Result<T> {
        let request = || self.agent.get(self.url(path)).query_pairs(query.iter().copied());
        self.once_awake(|| self.decode(self.authorised(request()).call()))
    }

    pub fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> anyhow::Result<T> {
        self.preview(path, None, body)
    }

    /// Posts a dry run, with its order's idempotency key if that has one.
    pub fn preview<T: DeserializeOwned>(
        &self,
        path: &str,
        key: Option<&str>,
        body: &impl Serialize,
    ) -> anyhow::Result<T> {
        self.once_awake(|| self.order(path, key, body))
    }

    /// Repeats a call that was refused by a node that had just started or woken, if that syncs in a moment.
    fn once_awake<T>(&self, call: impl Fn() -> anyhow::Result<T>) -> anyhow::Result<T> {
        let is_unsynced = |refusal: &ApiError| {
            refusal.has_code("unsynced") || refusal.body["state"] == "unsynced"
        };
        match call() {
            Err(error) if error.downcast_ref().is_some_and(is_unsynced) && self.await_sync() => {
                call()
            }
            result => result,
        }
    }

    fn await_sync(&self) -> bool {
        let (deadline, mut cursor) = (Instant::now() + WAKE_PATIENCE, String::new());
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            let query = [("after", cursor), ("wait", left.as_secs_f64().to_string())];
            let reply = self.agent.get(self.url("/v1/status")).query_pairs(query).call();
            let Ok(condition) = self.decode::<Condition>(reply) else { break };
            match condition.code {
                Reason::Current => return true,
                Reason::Starting | Reason::CatchingUp | Reason::AwaitingProviders => {
                    cursor = condition.cursor
                }
                _ => break,
            }
        }
        false
    }

    /// Posts an order, with its idempotency key if it has one.
    pub fn order<T: DeserializeOwned>(
        &self,
        path: &str,
        key: Option<&str>,
        body: &impl Serialize,
    ) -> anyhow::Result<T> {
        let mut request = self.authorised(self.agent.post(self.url(path)));
        if let Some(key) = key {
            request = request.header("idempotency-key", key);
        }
        self.decode(request.send_json(body))
    }

    pub fn get_text(&self, path: &str, query: &[(&str, &str)]) -> anyhow::Result<String> {
        let request = self.agent.get(self.url(path)).query_pairs(query.iter().copied());
        Ok(String::from_utf8(self.bytes(self.authorised(request).call())?)?)
    }

    pub fn page_link(&self) -> anyhow::Result<String> {
        let Session { run, .. } = self.get("/v1/session", &[])?;
        let token =
            self.token.as_ref().context("cannot read api.token in the node's data folder")?;
        Ok(kestrel_node::page::link(self.address, token, &run)?)
    }

    fn url(&self, path: &str) -> String {
        format!("http://{}{path}", self.address)
    }

    fn authorised<B>(&self, request: RequestBuilder<B>) -> RequestBuilder<B> {
        match &self.token {
            Some(token) => request.header("authorization", format!("Bearer {token}")),
            None => request,
        }
    }

    fn decode<T: DeserializeOwned>(
        &self,
        reply: Result<Response<Body>, ureq::Error>,
    ) -> anyhow::Result<T> {
        serde_json::from_slice(&self.bytes(reply)?)
            .with_context(|| format!("{} did not answer as a Kestrel node", self.address))
    }

    fn bytes(&self, reply: Result<Response<Body>, ureq::Error>) -> anyhow::Result<Vec<u8>> {
        let no_answer = || format!("no answer from a node at {}", self.address);
        let mut reply = reply.with_context(no_answer)?;
        let bytes = reply
            .body_mut()
            .with_config()
            // A backup and a history are as large as the wallet is.
            .limit(u64::MAX)
            .read_to_vec()
            .with_context(no_answer)?;
        if !reply.status().is_success() {
            let body = serde_json::from_slice(&bytes).unwrap_or_default();
            return Err(ApiError { status: reply.status().as_u16(), body }.into());
        }
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_clear_refusal_rules_out_that_an_order_was_placed() {
        for (status, code, may_hide) in [
            (503, Some("stopping"), true),
            (409, Some("in_progress"), true),
            (507, Some("outcome_unknown"), true),
            (502, None, true),
            (503, Some("unsynced"), false),
            (507, Some("storage"), false),
        ] {
            let reply = ApiError { status, body: serde_json::json!({ "code": code }) };
            assert_eq!(reply.may_hide_order(), may_hide, "{code:?}");
        }
    }

    #[test]
    fn there_is_no_client_for_an_address_beyond_loopback() {
        let folder = tempfile::tempdir().unwrap();
        let is_found = |address: &str| Client::find(folder.path(), address.parse().ok()).is_ok();
        assert!(is_found("127.0.0.1:1") && is_found("[::1]:1") && !is_found("192.0.2.1:1"));
    }
}
