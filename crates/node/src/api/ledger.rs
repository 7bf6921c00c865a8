//! `/v1/status` and `/v1/balances`. Each reply is made from one view.

use std::time::Duration;

use axum::Json;
use axum::extract::{RawQuery, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use kestrel_ledger::Owner;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::types::cursor;
use super::{
    ApiError, Condition, ConfirmedBalances, ErrorBody, Figures, Progress, StatusReply,
    UnconfirmedBalances,
};
use crate::limits::{LONGEST_POLL, MAX_ADDRESSES, USUAL_POLL};
use crate::{Handle, View};

pub fn routes() -> OpenApiRouter<Handle> {
    OpenApiRouter::new().routes(routes!(status)).routes(routes!(balances))
}

#[derive(Default, IntoParams)]
#[into_params(parameter_in = Query)]
struct Poll {
    /// The `cursor` of an earlier reply. The node answers as soon as its own differs, or when `wait` is over.
    after: Option<String>,
    /// The most seconds to wait: 30 unless given, and 100 at most.
    #[param(value_type = Option<f64>, minimum = 0)]
    wait: Option<Duration>,
}

impl Poll {
    /// Reads a query, and gives the parameters that are not its own to `other`.
    fn parse(
        query: Option<String>,
        mut other: impl FnMut(&str, &str) -> Result<(), ApiError>,
    ) -> Result<Self, ApiError> {
        let mut poll = Self::default();
        for (name, value) in form_urlencoded::parse(query.unwrap_or_default().as_bytes()) {
            match &*name {
                "after" => poll.after = Some(value.into_owned()),
                "wait" => {
                    let wait = value
                        .trim()
                        .parse()
                        .ok()
                        .and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
                    poll.wait = Some(wait.ok_or_else(|| {
                        ApiError::bad_request("bad_wait", "wait is a number of seconds")
                    })?);
                }
                name => other(name, &value)?,
            }
        }
        Ok(poll)
    }

    async fn view(self, handle: &Handle) -> View {
        if let Some(after) = self.after {
            let wait = self.wait.unwrap_or(USUAL_POLL).min(LONGEST_POLL);
            let changed = handle.wait_for_shown(|reason, block| cursor(reason, block) != after);
            if let Ok(view) = tokio::time::timeout(wait, changed).await {
                return view;
            }
        }
        handle.view()
    }
}

fn unknown(parameter: &str) -> ApiError {
    ApiError::bad_request("bad_request", format!("this route has no parameter {parameter:?}"))
}

/// The node's state, its reason and its block.
#[utoipa::path(get, path = "/v1/status", tag = "node", params(Poll), responses(
    (status = 200, description = "In every state", body = StatusReply),
    (status = 400, description = "`bad_request` or `bad_wait`", body = ErrorBody),
))]
async fn status(
    State(handle): State<Handle>,
    RawQuery(query): RawQuery,
) -> Result<Json<StatusReply>, ApiError> {
    let view = Poll::parse(query, |name, _| Err(unknown(name)))?.view(&handle).await;
    let reach = handle.reach();
    let catch_up = handle.catch_up().filter(|_| !view.is_synced());
    Ok(Json(StatusReply {
        condition: Condition::from(&view),
        block: view.block().into(),
        certified: view.certified.map(Into::into),
        target: view.target.into(),
        clock_offset_s: view.clock_offset.as_secs(),
        catch_up: catch_up.map(|it| Progress::new(it, handle.clock().elapsed())),
        waiting_for: handle.expected_providers(),
        storage: handle.storage(),
        relaying: handle.is_relaying(),
        reach,
        reach_reason: reach.to_string(),
        stopping: handle.is_closing(),
        metered: handle.config().metered,
        proxy: handle.0.proxy.get().map(ToString::to_string),
        traffic: handle.traffic(),
        release: handle.release_standing().code().to_owned(),
        release_warning: handle.release_standing().warning(),
        network: handle.network().name.clone(),
        version: env!("CARGO_PKG_VERSION").to_owned(),
        update: handle.update(),
    }))
}

/// The balances of any addresses, at one block.
#[utoipa::path(get, path = "/v1/balances", tag = "node",
    params(("address" = Vec<String>, Query, description = "A token address. Repeat it for up to 500."), Poll),
    responses(
        (status = 200, description = "The node is synced, and confirms these balances", body = ConfirmedBalances),
        (status = 503, description = "The node confirms nothing", body = UnconfirmedBalances),
        (status = 400, description = "`bad_request`, `bad_address`, `no_address`, `too_many_addresses` or `bad_wait`", body = ErrorBody),
    )
)]
async fn balances(
    State(handle): State<Handle>,
    RawQuery(query): RawQuery,
) -> Result<Response, ApiError> {
    let mut asked = Vec::new();
    let poll = Poll::parse(query, |name, text| {
        if name != "address" {
            return Err(unknown(name));
        }
        let unreadable = |cause| ApiError::bad_request("bad_address", format!("{text:?}: {cause}"));
        asked.push((text.to_owned(), text.parse::<Owner>().map_err(unreadable)?));
        Ok(())
    })?;
    match asked.len() {
        0 => {
            return Err(ApiError::bad_request(
                "no_address",
                "name at least one address, as in ?address=kst1...",
            ));
        }
        1..=MAX_ADDRESSES => {}
        _ => {
            return Err(ApiError::bad_request(
                "too_many_addresses",
                format!("ask for {MAX_ADDRESSES} at most"),
            ));
        }
    }

    let view = poll.view(&handle).await;
    let (view, balances) = handle.board().read_within_lease(view, handle.clock(), |ledger| {
        let balances = asked.into_iter().map(|(text, owner)| Ok((text, ledger.balance(&owner)?)));
        balances.collect::<Result<_, kestrel_store::Error>>()
    });
    let balances = match balances {
        Ok(balances) => balances,
        Err(damage) => return Ok(damaged(&handle, view, &damage)),
    };
    let figures = Figures {
        block: view.block().into(),
        certified: view.certified.map(Into::into),
        ledger_hash: view.ledger.ledger_hash(),
        balances,
    };
    let condition = Condition::from(&view);
    Ok(if view.is_synced() {
        Json(ConfirmedBalances { condition, figures }).into_response()
    } else {
        let last_verified = Some(figures);
        (StatusCode::SERVICE_UNAVAILABLE, Json(UnconfirmedBalances { condition, last_verified }))
            .into_response()
    })
}

/// The figures are unknown, so none are given.
fn damaged(handle: &Handle, view: View, damage: &kestrel_store::Error) -> Response {
    tracing::error!(%damage, "cannot read a balance");
    handle.repair();
    let condition = Condition::from(&view.found_damaged());
    (StatusCode::SERVICE_UNAVAILABLE, Json(UnconfirmedBalances { condition, last_verified: None }))
        .into_response()
}
