//! `/v1/clock/accept`, with which the owner of a fast clock has the node go by the providers' time.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use kestrel_protocol::ClockRefusal;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{AcceptedClock, ApiError, ErrorBody};
use crate::Handle;

pub fn routes() -> OpenApiRouter<Handle> {
    OpenApiRouter::new().routes(routes!(accept_clock))
}

/// Has the node judge the age of blocks by the latest of the providers' clocks, until the system clock is set.
///
/// Call it only when a person has seen that the system clock is wrong. If that clock is right, the providers are stale.
#[utoipa::path(post, path = "/v1/clock/accept", tag = "node", security(("token" = [])), responses(
    (status = 200, description = "The node keeps this offset across restarts", body = AcceptedClock),
    (status = 409, description = "`clock_not_ahead` or `not_a_lite_node`", body = ErrorBody),
    (status = 503, description = "`unsynced` or `too_few_providers`", body = ErrorBody),
))]
async fn accept_clock(State(handle): State<Handle>) -> Result<Json<AcceptedClock>, ApiError> {
    if handle.config().provider_key.is_some() {
        let message = "a provider gives the time to others, so set its system clock instead";
        return Err(ApiError::new(StatusCode::CONFLICT, "not_a_lite_node", message));
    }
    let offset = handle.accept_clock().await.ok_or_else(ApiError::stopping)?.map_err(refusal)?;
    let clock_offset_s = offset.as_secs();
    tracing::info!(clock_offset_s, "the owner has accepted the providers' time");
    // The answer comes just before the status that follows from it.
    let published = handle.wait_for(|view| view.clock_offset == offset);
    let _ = tokio::time::timeout(crate::limits::LEASE, published).await;
    let time_unix = handle.unix_time().saturating_sub(offset).as_secs();
    Ok(Json(AcceptedClock { clock_offset_s, time_unix }))
}

fn refusal(cause: ClockRefusal) -> ApiError {
    let (status, code) = match cause {
        ClockRefusal::Asking => (StatusCode::SERVICE_UNAVAILABLE, "unsynced"),
        ClockRefusal::TooFewHeard { .. } => (StatusCode::SERVICE_UNAVAILABLE, "too_few_providers"),
        ClockRefusal::NotAhead => (StatusCode::CONFLICT, "clock_not_ahead"),
    };
    ApiError::new(status, code, cause)
}
