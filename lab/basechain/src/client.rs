//! A blocking client for a simulated full node. [`Client::call`] works with real ones too.

use std::net::SocketAddr;

use base64::Engine;
use bitcoin::consensus::encode::serialize_hex;
use bitcoin::{BlockHash, Transaction, Txid};
use kestrel_chain::BlockId;
use kestrel_scenario::Bids;
use kestrel_traffic::Payment;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::limits::{CALL_TIMEOUT, MAX_REPLY_BYTES};
use crate::{Mining, Order, Peer, RpcError, Seen, TipChange};

/// A user name and password for the RPC.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credentials {
    pub user: String,
    pub password: String,
}

impl Default for Credentials {
    /// `lab` and `lab`: a simulated chain holds nothing of value.
    fn default() -> Self {
        Self { user: "lab".into(), password: "lab".into() }
    }
}

impl Credentials {
    /// The value of an Authorization header.
    pub(crate) fn header(&self) -> String {
        let pair = format!("{}:{}", self.user, self.password);
        format!("Basic {}", base64::engine::general_purpose::STANDARD.encode(pair))
    }
}

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("the full node did not answer: {0}")]
    Transport(#[from] ureq::Error),
    #[error("the full node refused the user name or password")]
    Unauthorised,
    #[error("the full node's reply is malformed: {0}")]
    Malformed(String),
    #[error(transparent)]
    Rpc(#[from] RpcError),
}

#[derive(Deserialize)]
struct Reply {
    #[serde(default)]
    result: Value,
    error: Option<RpcError>,
}

/// Calls one full node. Clones share their connections.
#[derive(Clone)]
pub struct Client {
    agent: ureq::Agent,
    url: String,
    authorization: String,
}

impl Client {
    pub fn new(address: SocketAddr, credentials: &Credentials) -> Self {
        let config = ureq::Agent::config_builder()
            .proxy(None)
            .http_status_as_error(false)
            .timeout_global(Some(CALL_TIMEOUT));
        Self {
            agent: config.build().into(),
            url: format!("http://{address}/"),
            authorization: credentials.header(),
        }
    }

    /// Posts any body, and returns the HTTP status and the reply's body.
    pub fn post(&self, body: &[u8]) -> Result<(u16, Vec<u8>), ClientError> {
        let request = self.agent.post(&self.url).header("Authorization", &self.authorization);
        let mut response = request.send(body)?;
        let body = response.body_mut().with_config().limit(MAX_REPLY_BYTES).read_to_vec()?;
        Ok((response.status().as_u16(), body))
    }

    /// Calls any method with positional parameters.
    pub fn call<T: DeserializeOwned>(&self, method: &str, params: Value) -> Result<T, ClientError> {
        let request = json!({"jsonrpc": "1.0", "id": 0, "method": method, "params": params});
        let (status, body) = self.post(request.to_string().as_bytes())?;
        if status == 401 {
            return Err(ClientError::Unauthorised);
        }
        let reply: Reply = serde_json::from_slice(&body).map_err(malformed)?;
        match reply.error {
            Some(error) => Err(error.into()),
            None => serde_json::from_value(reply.result).map_err(malformed),
        }
    }

    pub(crate) fn call_for_bytes(
        &self,
        method: &str,
        params: Value,
    ) -> Result<Vec<u8>, ClientError> {
        const_hex::decode(self.call::<String>(method, params)?).map_err(malformed)
    }

    pub fn tip(&self) -> Result<BlockId, ClientError> {
        self.call("waitforblockheight", json!([0]))
    }

    pub fn raw_block(&self, hash: &BlockHash) -> Result<Vec<u8>, ClientError> {
        self.call_for_bytes("getblock", json!([hash, 0]))
    }

    pub fn send_transaction(&self, tx: &Transaction) -> Result<Txid, ClientError> {
        self.call("sendrawtransaction", json!([serialize_hex(tx)]))
    }

    /// Makes blocks and holds them back, in place of any held before.
    pub fn prepare(&self, order: &Order) -> Result<Vec<BlockId>, ClientError> {
        self.call("lab_prepare", json!([order]))
    }

    /// Submits the held blocks, at once or at a Unix time in milliseconds. Returns the tip after
    /// that, and the instant from which callers could see it.
    pub fn release(&self, at_ms: Option<u64>) -> Result<TipChange, ClientError> {
        self.call("lab_release", json!([at_ms]))
    }

    /// Makes blocks and submits them.
    pub fn mine(&self, order: &Order) -> Result<Vec<BlockId>, ClientError> {
        self.call("lab_mine", json!([order]))
    }

    /// Starts, stops or changes the mining that the node does by itself.
    pub fn set_mining(&self, mining: &Mining) -> Result<(), ClientError> {
        self.call("lab_setmining", json!([mining]))
    }

    /// Sets what other traffic bids for room in its blocks and its mempool.
    pub fn set_bids(&self, bids: Bids) -> Result<(), ClientError> {
        self.call("lab_setbids", json!([bids]))
    }

    /// Makes the node hear of all that `peer` has. It works one way.
    pub fn add_peer(&self, peer: &Peer) -> Result<(), ClientError> {
        self.call("lab_addpeer", json!([peer]))
    }

    /// Makes the node take each of its peers' blocks this much later.
    pub fn set_lag(&self, lag_ms: u64) -> Result<(), ClientError> {
        self.call("lab_setlag", json!([lag_ms]))
    }

    /// Puts a payment in the mempool. Its first outputs are `payments`, in order.
    pub fn faucet(&self, payments: &[Payment]) -> Result<Txid, ClientError> {
        self.call("lab_faucet", json!([payments]))
    }

    /// Every block in order of arrival, but for the first `from`. The history comes first.
    pub fn blocks(&self, from: usize) -> Result<Vec<Seen>, ClientError> {
        self.call("lab_blocks", json!([from]))
    }

    /// Each transaction that has entered the mempool, with the Unix millisecond at which it did.
    pub fn arrivals(&self) -> Result<Vec<(Txid, u64)>, ClientError> {
        self.call("lab_arrivals", json!([]))
    }

    /// Every tip since the start, but for the first `from`.
    pub fn tips(&self, from: usize) -> Result<Vec<TipChange>, ClientError> {
        self.call("lab_tips", json!([from]))
    }
}

pub(crate) fn malformed(error: impl ToString) -> ClientError {
    ClientError::Malformed(error.to_string())
}
