//! The two tokens that the API takes.
//!
//! A page stays open after its node has stopped, and goes on calling whichever program has the port.
//! So it never sends the lasting token, but one derived from it that holds for a single run.

use std::net::SocketAddr;

use axum::Json;
use axum::extract::State;
use bitcoin::hashes::{Hash, HashEngine, Hmac, HmacEngine, sha256};
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Routes;

#[derive(Clone, Serialize, ToSchema)]
struct Session {
    /// Random, and new at each start of the node.
    run: String,
    /// Where the node listens, which through a tunnel is not where it is called.
    address: String,
}

pub(super) struct Tokens {
    session: Session,
    /// Hashes, which compare in constant time.
    accepted: [blake3::Hash; 2],
}

impl Tokens {
    pub fn new(lasting: &str, run: String, address: Option<SocketAddr>) -> Self {
        let address = address.map_or(String::new(), |address| address.to_string());
        let mut engine = HmacEngine::<sha256::Hash>::new(lasting.as_bytes());
        engine.input(format!("{run} {address}").as_bytes());
        let derived = hex::encode(Hmac::from_engine(engine).to_byte_array());
        Self { session: Session { run, address }, accepted: [hash(lasting), hash(&derived)] }
    }

    pub fn accept(&self, offered: &str) -> bool {
        self.accepted.contains(&hash(offered))
    }

    pub fn routes(&self) -> Routes {
        OpenApiRouter::new().routes(routes!(session)).with_state(self.session.clone())
    }
}

fn hash(token: &str) -> blake3::Hash {
    blake3::hash(token.trim().as_bytes())
}

/// What a session token is made from. That serves as the API token until the node stops.
///
/// It is the HMAC-SHA-256, in hex, of `run`, a space and `address`, with the API token's text as the key.
#[utoipa::path(get, path = "/v1/session", tag = "node", responses((status = OK, body = Session)))]
async fn session(State(session): State<Session>) -> Json<Session> {
    Json(session)
}
