//! Decides what a request on the TLS address may reach. Without a scoped token, that is only the page's
//! files and the exchange of a pairing code.

use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use rustls::pki_types::ServerName;
use tokio::runtime;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tower::ServiceExt;

use crate::Handle;
use crate::api::tokens::Tokens;
use crate::api::{ApiError, access, guard};
use crate::limits::TLS_PATIENCE;

pub struct Gate {
    hosts: Vec<ServerName<'static>>,
    tokens: Arc<Tokens>,
    for_anyone: Router,
    api: Router,
    services: runtime::Handle,
}

impl Gate {
    pub fn new(
        hosts: Vec<ServerName<'static>>,
        tokens: Arc<Tokens>,
        handle: Handle,
        (api, services): (Router, runtime::Handle),
    ) -> Self {
        let for_anyone = crate::page::files().merge(access::redemption(&tokens, handle));
        let for_anyone = for_anyone.method_not_allowed_fallback(async || no_token());
        let (for_anyone, api) = (for_anyone.with_state(()), api.with_state(()));
        Self { hosts, tokens, for_anyone, api, services }
    }

    /// The owner's token counts as none, so that nothing here tells whether a guess at it is right.
    pub fn knows_token(&self, headers: &HeaderMap) -> bool {
        guard::offered_token(headers).is_some_and(|token| self.tokens.is_scoped(token))
    }

    pub async fn answer(&self, request: Request) -> Response {
        guard::not_to_be_kept(self.route(request).await.into_response())
    }

    async fn route(&self, request: Request) -> Result<Response, ApiError> {
        let is_listed = |name: &str| super::host(name).is_some_and(|it| self.hosts.contains(&it));
        guard::check_site(
            request.headers(),
            "https://",
            is_listed,
            "one of the node's `tls_hosts`",
        )?;
        let path = request.uri().path();
        if ["/", access::REDEMPTION_PATH].contains(&path) || path.starts_with("/page/") {
            let reply = timeout(TLS_PATIENCE, self.for_anyone.clone().oneshot(request)).await;
            Ok(reply.map_err(|_| StatusCode::REQUEST_TIMEOUT).into_response())
        } else if !self.knows_token(request.headers()) {
            Ok(no_token())
        } else if path == "/v1/session" {
            // It would give the owner's token for the code in a link of `kestrel page`.
            Err(ApiError::new(StatusCode::FORBIDDEN, "not_allowed", "sessions are for loopback"))
        } else {
            // The set ends the call if its client hangs up.
            let mut call = JoinSet::new();
            call.spawn_on(self.api.clone().oneshot(request), &self.services);
            let reply = call.join_next().await.and_then(Result::ok);
            Ok(reply.ok_or_else(ApiError::stopping)?.into_response())
        }
    }
}

fn no_token() -> Response {
    let message = "this address takes only a token from `kestrel pair` or `kestrel access`";
    let refusal = ApiError::new(StatusCode::UNAUTHORIZED, "bad_token", message);
    ([(header::WWW_AUTHENTICATE, "Bearer")], refusal).into_response()
}
