//! The tokens that the API takes, and the codes of the page's links.
//!
//! A page stays open after its node has stopped, and goes on calling whichever program has the port.
//! So it never sends the lasting token, but one derived from it that holds for a single run.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use bitcoin::hashes::{Hash, HashEngine, Hmac, HmacEngine, sha256};
use kestrel_wallet::Error;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::access::{Grants, Holder};
use super::link_code::{LinkCode, Nonce};
use super::{ApiError, ErrorBody, Routes};
use crate::folder::TokenFile;
use crate::wallet::Body;

/// Anyone may send a code, so its body is held to little more than one needs.
pub(super) const CODE_BODY_BYTES: usize = 1_024;

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Session {
    /// Random, and new at each start of the node.
    pub run: String,
    /// Where the node listens, which through a tunnel is not where it is called.
    pub address: String,
}

impl Session {
    fn accepted(&self, lasting: String, file: Option<&TokenFile>) -> Accepted {
        let mut engine = HmacEngine::<sha256::Hash>::new(lasting.as_bytes());
        engine.input(format!("{} {}", self.run, self.address).as_bytes());
        let derived = hex::encode(Hmac::from_engine(engine).to_byte_array());
        let grants = Grants::of(&lasting, file.and_then(TokenFile::read_grants).as_deref());
        Accepted { hashes: [hash(&lasting), hash(&derived)], lasting, grants }
    }
}

struct Accepted {
    lasting: String,
    /// Of both tokens. Hashes compare in constant time.
    hashes: [blake3::Hash; 2],
    grants: Grants,
}

/// Who has sent a token.
#[derive(Clone)]
pub(super) enum Bearer {
    Owner,
    Scoped(Arc<Holder>),
}

impl Accepted {
    fn bearer(&self, token: &str) -> Option<Bearer> {
        let owner = self.hashes.contains(&hash(token)).then_some(Bearer::Owner);
        owner.or_else(|| self.grants.find(token).map(Bearer::Scoped))
    }
}

pub(super) struct Tokens {
    session: Session,
    accepted: watch::Sender<Accepted>,
    /// Callers take turns, so that they make only one new token and hold only one thread.
    file: Option<Arc<Mutex<TokenFile>>>,
    /// Only a holder of the lasting token can add to these.
    used_codes: Mutex<BTreeSet<Nonce>>,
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
            accepted: watch::Sender::new(session.accepted(lasting.into(), file.as_ref())),
            session,
            file: file.map(|it| Arc::new(it.into())),
            used_codes: Mutex::default(),
        }
    }

    /// A token that is not known may be one that the owner has since put in the file.
    pub async fn accept(&self, offered: &str) -> Option<Bearer> {
        let bearer = || self.accepted.borrow().bearer(offered);
        if bearer().is_none() {
            self.read_file().await;
        }
        bearer()
    }

    /// Unlike [`Tokens::accept`], this never goes to the disk.
    pub fn is_scoped(&self, offered: &str) -> bool {
        self.accepted.borrow().grants.find(offered).is_some()
    }

    async fn read_file(&self) {
        let Some(file) = self.file.clone() else { return };
        let (file, session) = (file.lock_owned().await, self.session.clone());
        let known = self.accepted.borrow().lasting.clone();
        let renew = move || {
            let lasting = file.renewed().filter(|lasting| *lasting != known);
            (lasting.map(|lasting| session.accepted(lasting, Some(&file))), file)
        };
        if let (Some(accepted), _turn) = crate::blocking(renew).await {
            self.accepted.send_replace(accepted);
        }
    }

    pub fn grants(&self) -> Grants {
        self.accepted.borrow().grants.clone()
    }

    /// A change counts once it is on the disk, and is carried through if its client hangs up.
    pub async fn change_grants(
        self: Arc<Self>,
        change: impl FnOnce(&mut Grants) -> Result<(), Error> + Send + 'static,
    ) -> Result<(), Error> {
        let file =
            self.file.clone().ok_or(Error::WrongState("this API has no data folder".into()))?;
        let file = file.lock_owned().await;
        let saved = crate::blocking(move || {
            let mut grants = self.grants();
            change(&mut grants)?;
            let text = serde_json::to_vec_pretty(&grants).expect("plain data always encodes");
            file.save_grants(&text).map_err(|cause| Error::Storage(cause.to_string()))?;
            self.accepted.send_modify(|accepted| accepted.grants = grants);
            Ok(())
        });
        saved.await
    }

    /// Gives the lasting token for a code, the first time only.
    async fn redeem(&self, code: &str) -> Option<String> {
        let code = LinkCode::parse(code)?;
        self.read_file().await;
        let lasting = self.accepted.borrow().lasting.clone();
        let nonce = code.nonce_if_made_from(&lasting, &self.session.run)?;
        self.used_codes.lock().await.insert(nonce).then_some(lasting)
    }

    /// Resolves once this token is no longer accepted.
    pub async fn revoked(self: Arc<Self>, token: String) {
        let _ = self.accepted.subscribe().wait_for(|it| it.bearer(&token).is_none()).await;
    }

    pub fn routes(self: &Arc<Self>) -> Routes {
        OpenApiRouter::new().routes(routes!(session, redeem)).with_state(self.clone())
    }
}

fn hash(token: &str) -> blake3::Hash {
    blake3::hash(token.trim().as_bytes())
}

/// What a session token is made from. That serves as the API token until the node stops.
///
/// It is the HMAC-SHA-256, in hex, of `run`, a space and `address`, with the API token's text as the key.
#[utoipa::path(get, path = "/v1/session", tag = "node", responses((status = OK, body = Session)))]
async fn session(State(tokens): State<Arc<Tokens>>) -> Json<Session> {
    Json(tokens.session.clone())
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Redemption {
    /// What follows `#code=` in the link.
    pub code: String,
}

#[derive(Serialize, ToSchema)]
struct Redeemed {
    /// The API token.
    token: String,
}

/// Exchanges the code in a link of `kestrel page` for the API token. A code works once, and only until the node stops.
#[utoipa::path(post, path = "/v1/session", tag = "node", request_body = Redemption, responses(
    (status = OK, body = Redeemed),
    (status = 401, description = "`bad_link`", body = ErrorBody),
    (status = "4XX", body = ErrorBody),
))]
async fn redeem(
    State(tokens): State<Arc<Tokens>>,
    Body(Redemption { code }): Body<Redemption, CODE_BODY_BYTES>,
) -> Result<Json<Redeemed>, ApiError> {
    let cause = "this link has been used, is from before a restart, or is another node's; `kestrel page` prints a new one";
    let token = tokens.redeem(&code).await.map(|token| Json(Redeemed { token }));
    token.ok_or_else(|| ApiError::new(StatusCode::UNAUTHORIZED, "bad_link", cause))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_code_works_once_and_only_for_its_own_run_and_token() {
        let tokens = Tokens::new("secret", None, "second run".into(), None);
        let code = |token, run| LinkCode::new(token, run).unwrap().to_string();
        let (first, second) = (code("secret", "second run"), code("secret", "second run"));
        assert!(tokens.accept(&first).await.is_none(), "a code is no token");
        assert_eq!(tokens.redeem(&first).await.as_deref(), Some("secret"));
        for refused in [
            first.to_uppercase(),
            first,
            code("secret", "first run"),
            code("another secret", "second run"),
            second[2..].into(),
        ] {
            assert_eq!(tokens.redeem(&refused).await, None, "{refused}");
        }
        assert_eq!(tokens.redeem(&second).await.as_deref(), Some("secret"));
    }
}
