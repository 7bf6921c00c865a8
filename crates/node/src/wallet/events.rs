//! The wallet's events as a resumable stream.

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::sse::{self, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use kestrel_wallet::api::Event;
use kestrel_wallet::limits::IDLE_SEARCH;
use kestrel_wallet::{Error, Wallet};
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

impl Purse {
    async fn serve_stream<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Wallet) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let _turn = self.0.streaming.lock().await;
        self.serve(|wallet, _| read(wallet)).await
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Resume {
    /// The `cursor` of the last event seen, or of the history. A `Last-Event-ID` header overrides it.
    /// The default is now, and 0 is before the first event.
    after: Option<String>,
}

/// Server-sent events: each change of an item's state, and each reorganisation.
#[utoipa::path(get, path = "/v1/wallet/events", tag = "wallet", params(Resume), security(("token" = [])),
    responses((status = OK, body = Event, content_type = "text/event-stream"), Refusal))]
async fn events(
    State(purse): State<Purse>,
    headers: HeaderMap,
    resume: Result<Query<Resume>, QueryRejection>,
) -> Result<Response, ApiError> {
    let header =
        headers.get("last-event-id").map(|id| String::from_utf8_lossy(id.as_bytes()).into());
    let after = header.or(resume.map_err(bad_request)?.0.after);
    let start = purse.serve_stream(move |wallet| match after {
        Some(place) => wallet.resume_at(place.trim()),
        None => Ok(wallet.cursor()),
    });
    // If a client falls too far behind, the stream ends, and its next try is told why.
    let batches = stream::unfold((start.await?, purse), async |(after, purse)| {
        let mut progress = purse.progress();
        let newer = progress.wait_for(|last| *last > Some(after.number));
        let _ = tokio::time::timeout(IDLE_SEARCH / 2, newer).await.is_ok();
        let events = purse.serve_stream(move |wallet| wallet.events_after(after)).await.ok()?;
        let last = events.last().map_or(after, |event| event.cursor);
        Some((stream::iter(events), (last, purse)))
    });
    let events = batches
        .flatten()
        .map(|event| sse::Event::default().id(event.cursor.to_string()).json_data(event));
    Ok(Sse::new(events).keep_alive(KeepAlive::default()).into_response())
}
