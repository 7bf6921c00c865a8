//! What a bot or its owner checks on: the wallet's metrics, and what became of an order's key.

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header;
use axum::response::IntoResponse;
use kestrel_market::limits::MAX_FILLS;
use kestrel_wallet::api::KeyedOrder;
use kestrel_wallet::{PreviewKey, key_of_fill};
use prometheus_client::encoding::text;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Purse;
use super::http::{Refusal, Reply, bad_request};
use crate::api::{ApiError, OPEN_METRICS};

pub(super) fn routes() -> OpenApiRouter<Purse> {
    OpenApiRouter::new().routes(routes!(wallet_metrics)).routes(routes!(order_by_key))
}

/// The wallet's metrics for Prometheus. An amount that is unknown is left out.
#[utoipa::path(get, path = "/v1/wallet/metrics", tag = "wallet", security(("token" = [])), responses(
    (status = OK, description = "OpenMetrics text", body = String, content_type = "application/openmetrics-text"),
    Refusal,
))]
async fn wallet_metrics(State(purse): State<Purse>) -> Result<impl IntoResponse, ApiError> {
    let mut registry = Registry::with_prefix("kestrel_wallet");
    for (name, help, value) in purse.reply(|wallet, ledger| wallet.gauges(ledger)).await?.0 {
        registry.register(name, help, ConstGauge::new(value));
    }
    let mut page = String::new();
    text::encode(&mut page, &registry).expect("a string takes any text");
    Ok(([(header::CONTENT_TYPE, OPEN_METRICS)], page))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Sought {
    /// The order's `Idempotency-Key`.
    key: String,
}

/// What this copy of the wallet has done under an idempotency key. It places nothing.
#[utoipa::path(get, path = "/v1/wallet/orders", tag = "wallet", params(Sought), security(("token" = [])),
    responses((status = OK, body = KeyedOrder), Refusal))]
async fn order_by_key(
    State(purse): State<Purse>,
    sought: Result<Query<Sought>, QueryRejection>,
) -> Reply<KeyedOrder> {
    let key = PreviewKey::canonical(&sought.map_err(bad_request)?.key)?;
    let later = Vec::from_iter((1..MAX_FILLS).map(|fill| key_of_fill(&key, fill)));
    purse.reply(move |wallet, _| KeyedOrder::of(wallet, &key, &later)).await
}
