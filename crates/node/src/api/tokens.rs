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
use super::authority::{self, Authority};
use super::link_code::{LinkCode, Nonce};
use super::{ApiError, ErrorBody, Routes};
use crate::folder::TokenFile;
use crate::wallet::{Body, Purse};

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
        let (grants, owner) = (Grants::read(&lasting, file), Authority::of_owner());
        Accepted { hashes: [hash(&lasting), hash(&derived)], lasting, owner, grants }
    }
}

struct Accepted {
    lasting: String,
    /// Of both tokens. Hashes compare in constant time.
    hashes: [blake3::Hash; 2],
    owner: Arc<Authority>,
    /// While their file can't be read, no scoped token is taken and none can be changed.
    grants: Result<Grants, Error>,
}

/// Who has sent a token.
#[derive(Clone)]
pub(super) enum Bearer {
    Owner(Arc<Authority>),
    Scoped(Arc<Holder>),
}

impl Bearer {
    pub fn authority(&self) -> Arc<Authority> {
        match self {
            Self::Owner(authority) => authority.clone(),
            Self::Scoped(holder) => holder.authority.clone(),
        }
    }
}

impl Accepted {
    fn bearer(&self, token: &str) -> Option<Bearer> {
        let owner = self.hashes.contains(&hash(token)).then(|| Bearer::Owner(self.owner.clone()));
        owner.or_else(|| self.holder(token).map(Bearer::Scoped))
    }

    fn holder(&self, token: &str) -> Option<Arc<Holder>> {
        self.grants.as_ref().ok()?.find(token)
    }

    fn end(&self) {
        self.owner.end();
        self.grants.iter().for_each(Grants::end_all);
    }
}

pub(super) struct Tokens {
    session: Session,
    accepted: watch::Sender<Accepted>,
    /// Callers take turns, so that they make only one new token and hold only one thread.
    file: Option<Arc<Mutex<TokenFile>>>,
    /// Only a holder of the lasting token can add to these.
    used_codes: Mutex<BTreeSet<Nonce>>,
    purse: Option<Purse>,
}

impl Tokens {
    pub fn new(
        lasting: &str,
        file: Option<TokenFile>,
        run: String,
        address: Option<SocketAddr>,
        purse: Option<Purse>,
    ) -> Self {
        let session = Session { run, address: address.map_or(String::new(), |it| it.to_string()) };
        Self {
            accepted: watch::Sender::new(session.accepted(lasting.into(), file.as_ref())),
            session,
            file: file.map(|it| Arc::new(it.into())),
            used_codes: Mutex::default(),
            purse,
        }
    }

    /// A token that is not known may be one that the owner has since put in the file.
    pub async fn accept(self: &Arc<Self>, offered: &str) -> Option<Bearer> {
        let bearer = || self.accepted.borrow().bearer(offered);
        if bearer().is_none() {
            self.read_file().await;
        }
        bearer()
    }

    /// Unlike [`Tokens::accept`], this never goes to the disk.
    pub fn is_scoped(&self, offered: &str) -> bool {
        self.accepted.borrow().holder(offered).is_some()
    }

    /// It is carried through if its client hangs up.
    async fn read_file(self: &Arc<Self>) {
        let Some(file) = self.file.clone() else { return };
        let (file, tokens) = (file.lock_owned().await, self.clone());
        let renew = move || {
            let (known, lacks_grants) = {
                let accepted = tokens.accepted.borrow();
                (accepted.lasting.clone(), accepted.grants.is_err())
            };
            if let Some(lasting) = file.renewed().filter(|lasting| *lasting != known) {
                tokens.accepted.send_replace(tokens.session.accepted(lasting, Some(&file))).end();
                file.note_ending();
                return true;
            }
            if lacks_grants {
                let grants = Grants::read(&known, Some(&file));
                tokens.accepted.send_modify(|accepted| accepted.grants = grants);
            }
            false
        };
        if crate::blocking(renew).await {
            self.await_work_under_way().await;
        }
    }

    /// Work that began before a token ended is over by then, and any later work has seen the end.
    async fn await_work_under_way(&self) {
        if let Some(purse) = &self.purse {
            purse.finish_present_work().await;
        }
    }

    pub async fn grants(self: &Arc<Self>) -> Result<Grants, Error> {
        if self.accepted.borrow().grants.is_err() {
            self.read_file().await;
        }
        self.known_grants()
    }

    /// Unlike [`Tokens::grants`], this never goes to the disk.
    pub fn known_grants(&self) -> Result<Grants, Error> {
        self.accepted.borrow().grants.clone()
    }

    /// Runs `work` in its turn at the file. It is carried through if its client hangs up.
    async fn with_grants(
        self: Arc<Self>,
        work: impl FnOnce(&mut Grants, &TokenFile) -> Result<(), Error> + Send + 'static,
    ) -> Result<(), Error> {
        let file =
            self.file.clone().ok_or(Error::WrongState("this API has no data folder".into()))?;
        self.grants().await?;
        let file = file.lock_owned().await;
        if !authority::is_in_force() {
            return Err(Error::NotAllowed(Authority::refusal().body.message));
        }
        let done = crate::blocking(move || {
            let mut grants = self.known_grants()?;
            work(&mut grants, &file)?;
            self.accepted.send_modify(|accepted| accepted.grants = Ok(grants));
            Ok(())
        });
        done.await
    }

    /// A change counts once it is on the disk.
    pub async fn change_grants(
        self: Arc<Self>,
        change: impl FnOnce(&mut Grants) -> Result<(), Error> + Send + 'static,
    ) -> Result<(), Error> {
        self.with_grants(|grants, file| change(grants).and_then(|()| grants.save(file))).await
    }

    /// A revocation counts at once, whatever the disk does.
    pub async fn revoke(self: Arc<Self>, name: String) -> Result<(), Error> {
        let revoked =
            self.clone().with_grants(move |grants, file| grants.revoke(&name, file)).await;
        self.await_work_under_way().await;
        revoked
    }

    /// Gives the lasting token for a code, the first time only.
    async fn redeem(self: &Arc<Self>, code: &str) -> Option<String> {
        let code = LinkCode::parse(code)?;
        self.read_file().await;
        let lasting = self.accepted.borrow().lasting.clone();
        let nonce = code.nonce_if_made_from(&lasting, &self.session.run)?;
        self.used_codes.lock().await.insert(nonce).then_some(lasting)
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
        let tokens = Arc::new(Tokens::new("secret", None, "second run".into(), None, None));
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
