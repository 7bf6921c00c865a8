//! The wallet's events as a resumable stream.

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::sse::{self, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use kestrel_wallet::api::Event;
use kestrel_wallet::limits::IDLE_SEARCH;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Purse;
use super::http::{Refusal, bad_request};
use crate::api::ApiError;

pub(super) fn routes() -> OpenApiRouter<Purse> {
    OpenApiRouter::new().routes(routes!(events))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Resume {
    /// The number of the last event seen. A `Last-Event-ID` header overrides it. The default is now.
    after: Option<u64>,
}

/// Server-sent events: each change of an item's state, and each reorganisation.
#[utoipa::path(get, path = "/v1/wallet/events", tag = "wallet", params(Resume), security(("token" = [])),
    responses((status = OK, body = Event, content_type = "text/event-stream"), Refusal))]
async fn events(
    State(purse): State<Purse>,
    headers: HeaderMap,
    resume: Result<Query<Resume>, QueryRejection>,
) -> Result<Response, ApiError> {
    let header = headers
        .get("last-event-id")
        .map(|id| id.to_str().ok().and_then(|id| id.trim().parse().ok()));
    let header =
        header.map(|id| id.ok_or_else(|| bad_request("Last-Event-ID is an event's number")));
    let after = header.transpose()?.or(resume.map_err(bad_request)?.after);
    let start = purse.serve(move |wallet, _| {
        let after = after.unwrap_or(wallet.last_event());
        wallet.events(after).map(|_| after)
    });
    // If a client falls too far behind, the stream ends, and its next try is told why.
    let batches = stream::unfold((start.await?, purse), async |(after, purse)| {
        let mut progress = purse.progress();
        let newer = progress.wait_for(|last| *last > Some(after));
        let _ = tokio::time::timeout(IDLE_SEARCH / 2, newer).await.is_ok();
        let events = purse.serve(move |wallet, _| wallet.events(after)).await.ok()?;
        let last = events.last().map_or(after, |event| event.number);
        Some((stream::iter(events), (last, purse)))
    });
    let events = batches
        .flatten()
        .map(|event| sse::Event::default().id(event.number.to_string()).json_data(event));
    Ok(Sse::new(events).keep_alive(KeepAlive::default()).into_response())
}
