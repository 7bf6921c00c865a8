//! A blocking client for Bitcoin Core's JSON-RPC, whose errors tell the operator what to change.

use std::fmt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};

use base64::Engine;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use ureq::Agent;

use crate::limits::{
    CALL_TIMEOUT, CONNECT_TIMEOUT, FULL_QUEUE_PAUSE, FULL_QUEUE_TRIES, MAX_REPLY_BYTES,
};
use crate::metrics::RpcMetrics;

// From Bitcoin Core's `src/rpc/protocol.h`.
const RPC_INVALID_ADDRESS_OR_KEY: i64 = -5;
const RPC_INVALID_PARAMETER: i64 = -8;
const RPC_DESERIALIZATION_ERROR: i64 = -22;
const RPC_VERIFY_ALREADY_IN_CHAIN: i64 = -27;
const RPC_IN_WARMUP: i64 = -28;
const RPC_METHOD_NOT_FOUND: i64 = -32601;
/// The body of a reply from a full RPC queue. Release 0.21 gives it status 500, and later ones 503.
const FULL_WORK_QUEUE: &[u8] = b"Work queue depth exceeded";

/// How to log in to the full node.
#[derive(Clone, PartialEq, Eq)]
pub enum Login {
    /// The file that the full node writes at each start. It is read for every call, so restarts need nothing.
    Cookie(PathBuf),
    Password {
        user: String,
        password: String,
    },
}

impl fmt::Debug for Login {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Cookie(path) => write!(f, "the cookie file {}", path.display()),
            Self::Password { user, .. } => write!(f, "the password of user {user}"),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum RpcError {
    #[error(
        "{0:?} is not an RPC address like http://127.0.0.1:8332 (give the user and password separately)"
    )]
    BadUrl(String),
    #[error("no answer from the full node at {url} ({cause}); is it running, with server=1?")]
    Unreachable { url: String, cause: String },
    #[error("cannot read the cookie file {} ({cause}); the full node writes it when it starts", path.display())]
    Cookie { path: PathBuf, cause: std::io::Error },
    #[error("the full node refused {0:?}")]
    Unauthorised(Login),
    #[error("the full node forbids this call; check its rpcallowip and rpcwhitelist settings")]
    Forbidden,
    #[error("the full node is shutting down, or its RPC queue is full (raise rpcworkqueue)")]
    Busy,
    #[error("the full node is warming up: {0}")]
    WarmingUp(String),
    #[error("the full node refused {method}: {message} (code {code})")]
    Refused { method: &'static str, code: i64, message: String },
    #[error("the answer to {method} is not Bitcoin Core's ({cause})")]
    Malformed { method: &'static str, cause: String },
}

impl RpcError {
    /// The full node works, and has no such block, height or transaction.
    pub fn is_not_found(&self) -> bool {
        matches!(
            self,
            Self::Refused { code: RPC_INVALID_ADDRESS_OR_KEY | RPC_INVALID_PARAMETER, .. }
        )
    }

    /// The full node could not read the block or transaction that it was given.
    pub fn is_undecodable(&self) -> bool {
        matches!(self, Self::Refused { code: RPC_DESERIALIZATION_ERROR, .. })
    }

    pub fn is_unknown_method(&self) -> bool {
        matches!(self, Self::Refused { code: RPC_METHOD_NOT_FOUND, .. })
    }

    /// The full node gave no verdict on the call, so the same call may succeed later.
    pub fn is_transient(&self) -> bool {
        !matches!(self, Self::Refused { .. })
    }

    pub fn is_already_mined(&self) -> bool {
        matches!(self, Self::Refused { code: RPC_VERIFY_ALREADY_IN_CHAIN, .. })
    }

    pub(crate) fn malformed(method: &'static str, cause: impl fmt::Display) -> Self {
        Self::Malformed { method, cause: cause.to_string() }
    }
}

/// A connection pool to one full node. Clones share it.
#[derive(Clone, Debug)]
pub struct Rpc {
    agent: Arc<Mutex<Agent>>,
    url: String,
    login: Login,
    pub(crate) metrics: RpcMetrics,
}

#[derive(Deserialize)]
struct Reply<'a> {
    #[serde(borrow)]
    result: Option<&'a RawValue>,
    error: Option<Fault>,
    id: Option<usize>,
}

#[derive(Deserialize)]
struct Fault {
    code: i64,
    message: String,
}

impl Reply<'_> {
    fn decode<T: DeserializeOwned>(self, method: &'static str) -> Result<T, RpcError> {
        match self.error {
            Some(Fault { code: RPC_IN_WARMUP, message }) => Err(RpcError::WarmingUp(message)),
            Some(Fault { code, message }) => Err(RpcError::Refused { method, code, message }),
            None => serde_json::from_str(self.result.map_or("null", RawValue::get))
                .map_err(|cause| RpcError::malformed(method, cause)),
        }
    }
}

impl Rpc {
    /// Takes `http://HOST:PORT` or `HOST:PORT`. Nothing is sent yet.
    pub fn new(url: &str, login: Login) -> Result<Self, RpcError> {
        let url = url.trim();
        let full = if url.contains("://") { url.to_owned() } else { format!("http://{url}") };
        let usable =
            full.parse::<ureq::http::Uri>().is_ok_and(|uri| uri.scheme_str() == Some("http"));
        if !usable || url.contains('@') {
            // What precedes an `@` is a password, which must stay out of logs.
            return Err(RpcError::BadUrl(url.rsplit('@').next().unwrap_or_default().to_owned()));
        }
        // Neither a proxy from the environment nor a redirect may carry the password elsewhere.
        let config = Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .timeout_global(Some(CALL_TIMEOUT));
        let agent = Arc::new(Mutex::new(config.build().into()));
        Ok(Self { agent, url: full, login, metrics: RpcMetrics::default() })
    }

    /// Sends its calls through `agent`, as the fuzzer does to answer them.
    #[doc(hidden)]
    pub fn through(self, agent: Agent) -> Self {
        Self { agent: Arc::new(Mutex::new(agent)), ..self }
    }

    pub fn call<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: Value,
    ) -> Result<T, RpcError> {
        let result = self.post(&request(method, 0, params)).and_then(|body| {
            serde_json::from_slice::<Reply>(&body)
                .map_err(|cause| RpcError::malformed(method, cause))?
                .decode(method)
        });
        self.metrics.count(&result);
        result
    }

    /// Calls one method many times in one round trip. The results come in the order of `params`.
    pub fn batch<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: impl IntoIterator<Item = Value>,
    ) -> Result<Vec<Result<T, RpcError>>, RpcError> {
        let batch = self.post_batch(method, params);
        match &batch {
            Ok(results) => results.iter().for_each(|result| self.metrics.count(result)),
            Err(_) => self.metrics.count(&batch),
        }
        batch
    }

    fn post_batch<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: impl IntoIterator<Item = Value>,
    ) -> Result<Vec<Result<T, RpcError>>, RpcError> {
        let requests: Vec<_> = params
            .into_iter()
            .enumerate()
            .map(|(id, params)| request(method, id, params))
            .collect();
        let count = requests.len();
        if count == 0 {
            return Ok(Vec::new());
        }
        let body = self.post(&Value::Array(requests))?;
        let mut replies: Vec<Reply> =
            serde_json::from_slice(&body).map_err(|cause| RpcError::malformed(method, cause))?;
        replies.sort_by_key(|reply| reply.id);
        if !replies.iter().map(|reply| reply.id).eq((0..count).map(Some)) {
            return Err(RpcError::malformed(method, "a batch came back with other ids"));
        }
        Ok(replies.into_iter().map(|reply| reply.decode(method)).collect())
    }

    /// Any failure closes the idle connections, because a full node that is shutting down waits for them.
    fn post(&self, body: &Value) -> Result<Vec<u8>, RpcError> {
        let shared = || self.agent.lock().unwrap_or_else(PoisonError::into_inner);
        let agent = shared().clone();
        let answer = self.post_when_room(&agent, body);
        answer.inspect_err(|_| *shared() = agent.config().clone().into())
    }

    /// A full queue has not run the call, and has room again as soon as another call ends.
    fn post_when_room(&self, agent: &Agent, body: &Value) -> Result<Vec<u8>, RpcError> {
        for tries in 0..FULL_QUEUE_TRIES {
            match self.post_with(agent, body) {
                Ok(None) => std::thread::sleep(FULL_QUEUE_PAUSE),
                Ok(Some(answer)) => return Ok(answer),
                Err(RpcError::Unreachable { .. }) if tries > 0 => break,
                Err(error) => return Err(error),
            }
        }
        Err(RpcError::Busy)
    }

    /// `None` if the full node's queue is full.
    fn post_with(&self, agent: &Agent, body: &Value) -> Result<Option<Vec<u8>>, RpcError> {
        let unreachable = |cause: ureq::Error| RpcError::Unreachable {
            url: self.url.clone(),
            cause: cause.to_string(),
        };
        let request = agent.post(&self.url).header("authorization", self.authorisation()?);
        let mut reply =
            request.content_type("application/json").send(body.to_string()).map_err(unreachable)?;
        let status = reply.status().as_u16();
        match status {
            401 => return Err(RpcError::Unauthorised(self.login.clone())),
            403 => return Err(RpcError::Forbidden),
            _ => {}
        }
        // JSON-RPC 1.0 errors come with status 400, 404 or 500, and their cause in the body.
        let body = reply.body_mut().with_config().limit(MAX_REPLY_BYTES);
        match body.read_to_vec().map_err(unreachable)? {
            body if body == FULL_WORK_QUEUE => Ok(None),
            _ if status == 503 => Err(RpcError::Busy),
            body => Ok(Some(body)),
        }
    }

    fn authorisation(&self) -> Result<String, RpcError> {
        let secret = match &self.login {
            Login::Password { user, password } => format!("{user}:{password}"),
            Login::Cookie(path) => match kestrel_os::text::read(path) {
                Ok(cookie) => cookie.trim().to_owned(),
                Err(cause) => return Err(RpcError::Cookie { path: path.clone(), cause }),
            },
        };
        Ok(format!("Basic {}", base64::engine::general_purpose::STANDARD.encode(secret)))
    }
}

fn request(method: &str, id: usize, params: Value) -> Value {
    json!({ "jsonrpc": "1.0", "id": id, "method": method, "params": params })
}
