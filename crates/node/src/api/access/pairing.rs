//! Pairing: the owner shows a code, and one device exchanges it for a scoped token, once and soon.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use kestrel_protocol::Now;
use kestrel_wallet::Error;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::grants::secret;
use super::{Grant, Grants, Scope};
use crate::Handle;
use crate::api::tls::Site;
use crate::api::tokens::{CODE_BODY_BYTES, Redemption, Tokens};
use crate::api::{ApiError, Routes};
use crate::wallet::{Body, Refusal, Reply, bad_request};

const LIFETIME: Duration = Duration::from_secs(300);
pub(in crate::api) const REDEMPTION_PATH: &str = "/v1/pair";

/// A code that has yet to be used.
#[derive(Clone)]
pub(super) struct Invitation {
    pub grant: Grant,
    /// Hashes compare in constant time.
    code: blake3::Hash,
    made: Now,
}

impl Invitation {
    /// Either clock can end it, since a paused virtual machine loses elapsed time.
    pub fn answers_to(&self, code: &str, now: Now) -> bool {
        self.code == blake3::hash(code.as_bytes())
            && now.elapsed < self.made.elapsed + LIFETIME
            && now.unix < self.made.unix + LIFETIME
    }
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Pairing {
    /// It opens the page on the device. What follows `#pair=` is the code.
    pub link: String,
    /// The link's QR code, as rows of `0` and `1`, with its margin.
    pub qr: Vec<String>,
    /// The SHA-256 hash of the certificate that the device must be shown.
    pub fingerprint: String,
    /// How long the code lasts.
    pub seconds: u64,
}

#[derive(Serialize)]
struct Paired {
    token: String,
    #[serde(flatten)]
    grant: Grant,
}

pub(in crate::api) fn invitations(
    tokens: &Arc<Tokens>,
    handle: Handle,
    site: Option<Site>,
) -> Routes {
    OpenApiRouter::new().routes(routes!(invite)).with_state((tokens.clone(), handle, site))
}

/// Only the TLS address has this route.
pub(in crate::api) fn redemption(tokens: &Arc<Tokens>, handle: Handle) -> Router {
    Router::new().route(REDEMPTION_PATH, post(pair)).with_state((tokens.clone(), handle))
}

/// Makes a link that gives one device a token to read or to trade. It replaces any unused link of that name.
///
/// The device posts the link's `code` to `/v1/pair` on the TLS address, and gets the grant with its `token`.
#[utoipa::path(post, path = "/v1/tokens/pair", tag = "node", request_body = Grant, security(("token" = [])),
    responses((status = OK, body = Pairing), Refusal))]
async fn invite(
    State((tokens, handle, site)): State<(Arc<Tokens>, Handle, Option<Site>)>,
    Body(grant): Body<Grant>,
) -> Reply<Pairing> {
    let is_off = "no other device can reach this node; set `tls_api` and `tls_hosts` in its kestrel.toml, and restart it";
    let Site { origin, fingerprint } = site.ok_or(Error::WrongState(is_off.into()))?;
    if grant.scope == Scope::Receive {
        return Err(bad_request("the page needs a token that can read or trade"));
    }
    let (code, made) = (secret::<16>(), crate::clock::now(handle.clock()));
    let invitation = Invitation { grant, code: blake3::hash(code.as_bytes()), made };
    tokens.change_grants(move |grants| grants.invite(invitation)).await?;
    let link = format!("{origin}/#pair={code}");
    let qr = kestrel_wallet::qr_rows(&link).expect("a host's name is short");
    Ok(Json(Pairing { link, qr, fingerprint, seconds: LIFETIME.as_secs() }))
}

async fn pair(
    State((tokens, handle)): State<(Arc<Tokens>, Handle)>,
    Body(Redemption { code }): Body<Redemption, CODE_BODY_BYTES>,
) -> Reply<Paired> {
    let now = crate::clock::now(handle.clock());
    let cause = "this code has been used, is over five minutes old, or is from before a restart; `kestrel pair` shows a new one";
    let refusal = || ApiError::new(StatusCode::UNAUTHORIZED, "bad_link", cause);
    // A wrong code gets no turn at the file.
    let grant =
        tokens.known_grants().ok().and_then(|it| it.invited(&code, now)).ok_or_else(refusal)?;
    let token = grant.new_token();
    let issued = token.clone();
    let redeem = move |grants: &mut Grants| {
        let grant = grants.invited(&code, now).ok_or(Error::KeyExpired)?;
        grants.add(grant, &issued)
    };
    match tokens.change_grants(redeem).await {
        Ok(()) => Ok(Json(Paired { token, grant })),
        Err(Error::KeyExpired) => Err(refusal()),
        Err(error) => Err(error.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_code_ends_once_either_clock_has_counted_five_minutes() {
        let at = |elapsed, unix| Now {
            elapsed: Duration::from_secs(elapsed),
            unix: Duration::from_secs(unix),
        };
        let grant = Grant { name: "phone".into(), scope: Scope::Read, bounds: None };
        let invitation = Invitation { grant, code: blake3::hash(b"code"), made: at(0, 1_000) };
        assert!(!invitation.answers_to("other", at(0, 1_000)));
        for (now, lasts) in [(at(299, 1_299), true), (at(300, 0), false), (at(1, 1_300), false)] {
            assert_eq!(invitation.answers_to("code", now), lasts, "{now:?}");
        }
    }
}
