//! The HTTP API: its server, its guards, and the routes that every node has. `docs/reference/api.md` is its manual.

mod access;
mod authority;
mod caller;
mod clock;
mod error;
mod guard;
mod ledger;
mod link_code;
mod monitor;
mod providers;
mod server;
mod tls;
mod tokens;
mod types;

use std::sync::Arc;

use axum::http::{StatusCode, header};
use axum::routing::get;
use axum::{Router, middleware};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Info, OpenApi, RefOr};
use utoipa_axum::router::OpenApiRouter;

pub use access::{Bounds, Grant, IssuedToken, Pairing, Scope, ScopedTokens};
pub(crate) use authority::{Lane, Place, is_in_request};
pub use error::{ApiError, ErrorBody};
pub use link_code::LinkCode;
pub use monitor::{MonitorReply, MonitoredProvider};
pub(crate) use providers::OPEN_METRICS;
pub use tls::TlsApi;
pub(crate) use tls::TlsListener;
pub use tokens::Session;
pub use types::*;

use self::tokens::Tokens;
use crate::Handle;
use crate::net::Bound;

/// Routes with their OpenAPI descriptions.
pub type Routes = OpenApiRouter;

/// The name of the API token in OpenAPI `security` clauses.
const TOKEN_SCHEME: &str = "token";

#[derive(Default)]
pub(crate) struct Sections {
    pub open: Vec<Routes>,
    pub private: Vec<Routes>,
    /// A token's end waits for the work that it has under way there.
    pub purse: Option<crate::wallet::Purse>,
}

pub(crate) async fn serve(
    socket: Bound,
    sections: Sections,
    handle: Handle,
    (token, file): (String, crate::folder::TokenFile),
    tls: Option<(TlsListener, tokio::runtime::Handle)>,
) {
    let run = handle.0.run.clone();
    let tokens = Arc::new(Tokens::new(
        &token,
        Some(file),
        run,
        Some(socket.address),
        sections.purse.clone(),
    ));
    let site = tls.as_ref().map(|(listener, _)| listener.site.clone());
    let api = routes(sections, handle.clone(), tokens.clone(), site);
    if let Some((listener, runtime)) = tls {
        runtime.spawn(listener.serve(api.clone(), tokens, handle));
    }
    let listener = socket.listen().expect("the runtime takes a listening socket");
    server::serve(listener, api.layer(middleware::from_fn(guard::local))).await;
}

/// The API as loopback has it, with no socket and no files.
pub(crate) fn router(sections: Sections, handle: Handle, token: &str) -> Router {
    let tokens = Tokens::new(token, None, handle.0.run.clone(), None, None);
    routes(sections, handle, tokens.into(), None).layer(middleware::from_fn(guard::local))
}

/// Each address adds its own check of `Host` and `Origin`.
fn routes(
    sections: Sections,
    handle: Handle,
    tokens: Arc<Tokens>,
    site: Option<tls::Site>,
) -> Router {
    let guarded = |routes: Routes| {
        routes
            .route_layer(middleware::from_fn(guard::no_query))
            .route_layer(middleware::from_fn(guard::token))
    };
    let clock = clock::routes().with_state(handle.clone());
    let access = access::routes(&tokens).merge(access::invitations(&tokens, handle.clone(), site));
    let private = sections.private.into_iter().chain([clock, access]).map(guarded);
    let own = ledger::routes()
        .merge(providers::routes())
        .merge(monitor::routes())
        .with_state(handle)
        .merge(tokens.routes());
    let (router, description) =
        sections.open.into_iter().chain(private).fold(own, Routes::merge).split_for_parts();

    // As text the description takes a fraction of the memory that its tree does.
    let description = bytes::Bytes::from(describe(description));
    router
        .route(
            "/v1/openapi.json",
            get(async || ([(header::CONTENT_TYPE, "application/json")], description)),
        )
        .fallback(async || {
            ApiError::new(StatusCode::NOT_FOUND, "not_found", "no such path; see /v1/openapi.json")
        })
        .method_not_allowed_fallback(async || {
            ApiError::new(
                StatusCode::METHOD_NOT_ALLOWED,
                "method_not_allowed",
                "this path takes another method",
            )
        })
        .layer(middleware::from_fn_with_state(tokens, guard::identify))
        .layer(middleware::from_fn(guard::head_size))
}

fn describe(mut description: OpenApi) -> String {
    description.info = Info::new("Kestrel node", env!("CARGO_PKG_VERSION"));
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme(TOKEN_SCHEME, bearer);
    // OpenAPI requires words for every response, and for most the status's own name says it all.
    let paths = description.paths.paths.values_mut();
    let operations = paths
        .flat_map(|path| [&mut path.get, &mut path.post, &mut path.put, &mut path.delete])
        .flatten();
    for (status, response) in operations.flat_map(|operation| &mut operation.responses.responses) {
        if let RefOr::T(response) = response
            && response.description.is_empty()
        {
            let name = status.parse().ok().and_then(|status: StatusCode| status.canonical_reason());
            response.description = name.unwrap_or("A refusal").to_owned();
        }
    }
    description.to_json().expect("the description is plain data")
}
