//! JSON-RPC over HTTP, as Bitcoin Core speaks it.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::body::Bytes;
use axum::extract::{ConnectInfo, DefaultBodyLimit};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::serve::ListenerExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use super::state::Shared;
use super::{core_rpc, lab_rpc};
use crate::limits::MAX_REQUEST_BYTES;

/// An error reply, with Bitcoin Core's codes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message} (code {code})")]
pub struct RpcError {
    pub code: i32,
    pub message: String,
}

impl RpcError {
    pub const OTHER: i32 = -1;
    pub const WRONG_TYPE: i32 = -3;
    pub const NOT_FOUND: i32 = -5;
    pub const PARAMETER: i32 = -8;
    pub const UNDECODABLE: i32 = -22;
    pub const UNVERIFIABLE: i32 = -25;
    pub const REJECTED: i32 = -26;
    pub const ALREADY_MINED: i32 = -27;
    pub const BAD_REQUEST: i32 = -32600;
    pub const NO_METHOD: i32 = -32601;
    pub const NOT_JSON: i32 = -32700;

    pub(super) fn new(code: i32, message: impl ToString) -> Self {
        Self { code, message: message.to_string() }
    }

    pub(super) fn other(message: impl ToString) -> Self {
        Self::new(Self::OTHER, message)
    }

    pub(super) fn parameter(message: impl ToString) -> Self {
        Self::new(Self::PARAMETER, message)
    }

    pub(super) fn no_block() -> Self {
        Self::new(Self::NOT_FOUND, "Block not found")
    }
}

/// A call's positional parameters.
pub(super) struct Params<'a>(&'a [Value]);

impl Params<'_> {
    pub fn optional<T: DeserializeOwned>(&self, index: usize) -> Result<Option<T>, RpcError> {
        let Some(value) = self.0.get(index).filter(|value| !value.is_null()) else {
            return Ok(None);
        };
        T::deserialize(value).map(Some).map_err(|error| {
            let code = if value.is_string() { RpcError::PARAMETER } else { RpcError::WRONG_TYPE };
            RpcError::new(code, format!("parameter {}: {error}", index + 1))
        })
    }

    pub fn required<T: DeserializeOwned>(&self, index: usize) -> Result<T, RpcError> {
        self.optional(index)?
            .ok_or_else(|| RpcError::other(format!("parameter {} is missing", index + 1)))
    }

    /// A verbosity, which callers give as a number or as true or false.
    pub fn verbosity(&self, index: usize, default: u8) -> Result<u8, RpcError> {
        match self.0.get(index) {
            Some(&Value::Bool(verbose)) => Ok(verbose.into()),
            _ => Ok(self.optional(index)?.unwrap_or(default)),
        }
    }
}

/// Serves until the runtime is shut down. `allowed` lists the Authorization headers that pass.
pub(super) fn serve(
    listener: std::net::TcpListener,
    allowed: Vec<String>,
    shared: Arc<Shared>,
) -> io::Result<Runtime> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let own_ip = listener.local_addr()?.ip();
    listener.set_nonblocking(true)?;
    let listener = {
        let _inside = runtime.enter();
        tokio::net::TcpListener::from_std(listener)?.tap_io(|stream| drop(stream.set_nodelay(true)))
    };
    let handle = move |ConnectInfo(caller): ConnectInfo<SocketAddr>,
                       headers: HeaderMap,
                       body: Bytes| async move {
        let given = headers.get(header::AUTHORIZATION);
        if !allowed.iter().any(|allowed| given.is_some_and(|given| given == allowed)) {
            let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"jsonrpc\"")];
            return (StatusCode::UNAUTHORIZED, challenge).into_response();
        }
        let local = caller.ip().is_loopback() || caller.ip() == own_ip;
        let answered = tokio::task::spawn_blocking(move || respond(&shared, &body, local)).await;
        answered.unwrap_or_else(|_| StatusCode::SERVICE_UNAVAILABLE.into_response())
    };
    let app =
        Router::new().route("/", post(handle)).layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES));
    runtime.spawn(
        axum::serve(listener, app.into_make_service_with_connect_info::<SocketAddr>())
            .into_future(),
    );
    Ok(runtime)
}

fn respond(shared: &Arc<Shared>, body: &[u8], local: bool) -> Response {
    let (status, reply) = match serde_json::from_slice(body) {
        Ok(Value::Array(calls)) => {
            (StatusCode::OK, calls.iter().map(|call| answer(shared, call, local).1).collect())
        }
        Ok(call) => answer(shared, &call, local),
        Err(_) => reply(&Value::Null, Err(RpcError::new(RpcError::NOT_JSON, "Parse error"))),
    };
    let body = serde_json::to_vec(&reply).expect("JSON values always encode");
    (status, [(header::CONTENT_TYPE, "application/json")], body).into_response()
}

fn answer(shared: &Arc<Shared>, call: &Value, local: bool) -> (StatusCode, Value) {
    let params = match &call["params"] {
        Value::Null => Some(&[][..]),
        params => params.as_array().map(Vec::as_slice),
    };
    let result = match (call["method"].as_str(), params.map(Params)) {
        (Some(method), Some(params)) => match method.strip_prefix("lab_") {
            Some(method) => lab_rpc::call(shared, method, &params, local),
            None => core_rpc::call(shared, method, &params),
        },
        _ => Err(RpcError::new(
            RpcError::BAD_REQUEST,
            "A call needs a method and an array of params",
        )),
    };
    reply(&call["id"], result)
}

fn reply(id: &Value, result: Result<Value, RpcError>) -> (StatusCode, Value) {
    let status = match result.as_ref().map_err(|error| error.code) {
        Ok(_) => StatusCode::OK,
        Err(RpcError::BAD_REQUEST) => StatusCode::BAD_REQUEST,
        Err(RpcError::NO_METHOD) => StatusCode::NOT_FOUND,
        Err(_) => StatusCode::INTERNAL_SERVER_ERROR,
    };
    let mut reply = json!({"error": result.as_ref().err(), "id": id});
    // Moved in, because `json!` would copy a whole block.
    reply["result"] = result.unwrap_or_default();
    (status, reply)
}
