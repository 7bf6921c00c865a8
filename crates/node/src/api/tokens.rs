//! The two tokens that the API takes.
//!
//! A page stays open after its node has stopped, and goes on calling whichever program has the port.
//! So it never sends the lasting token, but one derived from it that holds for a single run.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use bitcoin::hashes::{Hash, HashEngine, Hmac, HmacEngine, sha256};
use serde::Serialize;
use tokio::sync::{Mutex, watch};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Routes;
use crate::folder::TokenFile;

#[derive(Clone, Serialize, ToSchema)]
struct Session {
    /// Random, and new at each start of the node.
    run: String,
    /// Where the node listens, which through a tunnel is not where it is called.
    address: String,
}

impl Session {
    fn accepted(&self, lasting: &str) -> Accepted {
        let mut engine = HmacEngine::<sha256::Hash>::new(lasting.as_bytes());
        engine.input(format!("{} {}", self.run, self.address).as_bytes());
        let derived = hex::encode(Hmac::from_engine(engine).to_byte_array());
        [hash(lasting), hash(&derived)]
    }
}

/// Hashes, which compare in constant time.
type Accepted = [blake3::Hash; 2];

pub(super) struct Tokens {
    session: Session,
    accepted: watch::Sender<Accepted>,
    /// Callers take turns, so that they make only one new token and hold only one thread.
    file: Option<Arc<Mutex<TokenFile>>>,
}

impl Tokens {
    pub fn new(
        lasting: &str,
        file: Option<TokenFile>,
        run: String,
        address: Option<SocketAddr>,
    ) -> Self {
        let session = Session { run, address: address.map_or(String::new(), |it| it.to_string()) };
        Self {
            accepted: watch::Sender::new(session.accepted(lasting)),
            session,
            file: file.map(|it| Arc::new(it.into())),
        }
    }

    /// A token that is not known may be one that the owner has since put in the file.
    pub async fn accept(&self, offered: &str) -> bool {
        let is_known = || self.accepted.borrow().contains(&hash(offered));
        if let Some(file) = self.file.clone().filter(|_| !is_known()) {
            let file = file.lock_owned().await;
            let (renewed, _turn) = crate::blocking(move || (file.renewed(), file)).await;
            renewed
                .inspect(|lasting| _ = self.accepted.send_replace(self.session.accepted(lasting)));
        }
        is_known()
    }

    /// Resolves once this token is no longer accepted.
    pub async fn revoked(self: Arc<Self>, token: String) {
        let _ = self.accepted.subscribe().wait_for(|it| !it.contains(&hash(&token))).await;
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
