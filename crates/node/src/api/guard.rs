//! Keeps web pages and other users of the machine away from the API.

use std::net::IpAddr;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, header, uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;

use super::ApiError;
use super::access::authorise;
use super::authority::{Authority, Call};
use super::caller::Caller;
use super::tokens::{Bearer, Tokens};
use crate::limits::API_HEAD_BYTES;

/// Refuses requests that a foreign web page could have made, and marks replies as not to be kept.
pub async fn local(request: Request, next: Next) -> Response {
    not_to_be_kept(match check_local(request.headers()) {
        Ok(()) => next.run(request).await,
        Err(refusal) => refusal.into_response(),
    })
}

pub fn not_to_be_kept(mut response: Response) -> Response {
    let headers = response.headers_mut();
    headers.entry(header::CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

fn check_local(headers: &HeaderMap) -> Result<(), ApiError> {
    check_site(headers, "http://", is_loopback, "localhost or a loopback address")
}

/// `own_names` says in words which names `is_own` takes.
pub fn check_site(
    headers: &HeaderMap,
    scheme: &str,
    is_own: impl Fn(&str) -> bool,
    own_names: &str,
) -> Result<(), ApiError> {
    let forbid = |code, message: &str| Err(ApiError::new(StatusCode::FORBIDDEN, code, message));
    // A page whose own name was rebound to this address still sends that name. Any port passes, for tunnels.
    let is_own = |host: &&[u8]| uri::Authority::try_from(*host).is_ok_and(|it| is_own(it.host()));
    let Some(host) = headers.get(header::HOST).map(HeaderValue::as_bytes).filter(is_own) else {
        return forbid("bad_host", &format!("the Host header must be {own_names}"));
    };
    match headers.get(header::ORIGIN) {
        Some(origin) if origin.as_bytes().strip_prefix(scheme.as_bytes()) != Some(host) => {
            forbid("bad_origin", "only the node's own page may call it from a browser")
        }
        _ => Ok(()),
    }
}

fn is_loopback(host: &str) -> bool {
    let name = host.trim_matches(['[', ']']);
    name.eq_ignore_ascii_case("localhost") || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// Refuses a query on a call that acts. Those take their fields in the body, and ignoring one such
/// as `dry_run` would carry the call out.
pub async fn no_query(request: Request, next: Next) -> Response {
    if request.method().is_safe() || request.uri().query().is_none_or(str::is_empty) {
        return next.run(request).await;
    }
    let message = "a POST takes no query; put its fields in the JSON body";
    ApiError::bad_request("bad_request", message).into_response()
}

/// Refuses a head that is past the limit. Hyper holds to that only as far as its last read allows.
pub async fn head_size(request: Request, next: Next) -> Response {
    let target = request.uri().path_and_query().map_or(0, |target| target.as_str().len());
    let line = request.method().as_str().len() + target + "  HTTP/1.1\r\n".len();
    let headers = request.headers().iter();
    let headers = headers.map(|(name, value)| name.as_str().len() + value.len() + ": \r\n".len());
    if line + headers.sum::<usize>() > API_HEAD_BYTES {
        return StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE.into_response();
    }
    next.run(request).await
}

/// Notes a token on any route, so that its sender's connection is never closed for a stranger's, and
/// ends the request with the token.
pub async fn identify(
    State(tokens): State<Arc<Tokens>>,
    mut request: Request,
    next: Next,
) -> Response {
    let Some(offered) = offered_token(request.headers()).map(str::to_owned) else {
        return next.run(request).await;
    };
    // This very request may show that the connection's earlier token has been replaced.
    let caller = request.extensions().get::<Caller>().cloned().unwrap_or_default();
    let earlier = caller.hold(None);
    let Some(bearer) = tokens.accept(&offered).await else {
        caller.hold(earlier.filter(|it| !it.has_ended()));
        return next.run(request).await;
    };
    let (authority, only_reads) = (bearer.authority(), request.method().is_safe());
    caller.hold(Some(authority.clone()));
    request.extensions_mut().insert(bearer);
    let call = Call { authority: authority.clone(), trade: None };
    tokio::select! {
        biased;
        () = authority.clone().ended() => {}
        response = call.serve(next.run(request)) => return streamed_until(response, authority.ended()),
    }
    // An order may have been placed just before, and a refusal would deny that. The connection is closed.
    if only_reads { Authority::refusal().into_response() } else { std::future::pending().await }
}

pub fn offered_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token)
}

fn streamed_until(response: Response, end: impl Future<Output = ()> + Send + 'static) -> Response {
    if response.headers().get(header::CONTENT_TYPE).is_none_or(|it| it != "text/event-stream") {
        return response;
    }
    response.map(|body| Body::from_stream(body.into_data_stream().take_until(end)))
}

/// Refuses a request on which [`identify`] found no token, or one that does not allow it.
pub async fn token(request: Request, next: Next) -> Response {
    match request.extensions().get().cloned() {
        Some(Bearer::Owner(_)) => return next.run(request).await,
        Some(Bearer::Scoped(holder)) => {
            return authorise(holder, request, next).await.into_response();
        }
        None => {}
    }
    let message =
        "send `Authorization: Bearer TOKEN`, with the token in the data folder's api.token";
    let refusal = ApiError::new(StatusCode::UNAUTHORIZED, "bad_token", message);
    ([(header::WWW_AUTHENTICATE, "Bearer")], refusal).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_hosts_and_their_own_pages_pass() {
        for (host, origin, refusal) in [
            (Some("127.0.0.1:7412"), None, None),
            (Some("LOCALHOST"), None, None),
            (Some("[::1]:9"), Some("http://[::1]:9"), None),
            (None, None, Some("bad_host")),
            (Some("example.org:7412"), None, Some("bad_host")),
            (Some("localhost.example.org"), None, Some("bad_host")),
            (Some("127.0.0.1.example.org"), None, Some("bad_host")),
            (Some("localhost:7412"), Some("http://example.org"), Some("bad_origin")),
            (Some("localhost:7412"), Some("http://localhost:8000"), Some("bad_origin")),
            (Some("localhost:7412"), Some("null"), Some("bad_origin")),
        ] {
            let headers = [(header::HOST, host), (header::ORIGIN, origin)];
            let headers = headers
                .into_iter()
                .filter_map(|(name, value)| Some((name, HeaderValue::from_static(value?))));
            let code = check_local(&headers.collect()).err().map(|error| error.body.code);
            assert_eq!(code.as_deref(), refusal, "{host:?} {origin:?}");
        }
    }
}
