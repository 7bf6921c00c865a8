//! Serves the web page from the binary. Its sources are in `page/`, and are served as they are.

use std::net::SocketAddr;

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use kestrel_wallet::api::Units;
use kestrel_wallet::{Asset, typed};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use crate::api::{ApiError, ErrorBody, Routes};

/// The page loads and calls nothing but its own node, can't be framed, and can't turn a string into markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! files {
    ($($name:literal),* $(,)?) => {
        &[$(($name, include_str!(concat!("../page/", $name)))),*]
    };
}

const INDEX: &str = include_str!("../page/index.html");
const MONITOR: &str = include_str!("../page/monitor.html");
const FILES: &[(&str, &str)] = files![
    "api.js",
    "base.css",
    "dialog.js",
    "dom.js",
    "format.js",
    "icon.svg",
    "limit-orders.js",
    "main.js",
    "monitor.js",
    "orders.js",
    "pairing.js",
    "receipts.js",
    "resumption.js",
    "review.js",
    "setting.js",
    "state.js",
    "task.js",
    "unsettled.js",
    "views.css",
    "views/balance.js",
    "views/batch.js",
    "views/book.js",
    "views/chart.js",
    "views/devices.js",
    "views/fields.js",
    "views/forks.js",
    "views/frame.js",
    "views/history.js",
    "views/item.js",
    "views/labels.js",
    "views/ladder.js",
    "views/link.js",
    "views/network.js",
    "views/news.js",
    "views/open-orders.js",
    "views/outputs.js",
    "views/own-quotes.js",
    "views/price.js",
    "views/quotes.js",
    "views/rate.js",
    "views/receive.js",
    "views/reminders.js",
    "views/resume.js",
    "views/seed.js",
    "views/standings.js",
    "views/states.js",
    "views/ticket.js",
    "views/unmined.js",
    "views/unsigned.js",
    "views/wallet.js",
    "views/welcome.js",
    "watch.js",
    "widgets.js",
];

/// A link that opens the page once, during this `run` of the node. Browsers send a fragment to no server.
pub fn link(api: SocketAddr, token: &str, run: &str) -> Result<String, crate::Error> {
    Ok(format!("http://{api}/#code={}", crate::api::LinkCode::new(token, run)?))
}

pub(crate) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(amount))
        .routes(routes!(number))
        .route("/monitor", get(async || serve("monitor.html", MONITOR)))
        .merge(files().into())
}

/// They are the same on every node.
pub(crate) fn files() -> axum::Router {
    axum::Router::new()
        .route("/", get(async || serve("index.html", INDEX)))
        .route("/page/{*name}", get(file))
}

async fn file(name: Result<Path<String>, PathRejection>) -> Result<impl IntoResponse, ApiError> {
    let Path(name) = name.map_err(|cause| ApiError::bad_request("bad_request", cause))?;
    let found = FILES.iter().find(|(its, _)| *its == name).map(|(name, text)| serve(name, text));
    found.ok_or_else(|| {
        ApiError::new(StatusCode::NOT_FOUND, "not_found", "the page has no such file")
    })
}

fn serve(name: &'static str, text: &'static str) -> impl IntoResponse {
    let kind = match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    };
    ([(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, POLICY)], text)
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum AssetName {
    Token,
    Coin,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Typed {
    /// In whole tokens or coins, such as `1 234,5`.
    text: String,
    #[param(inline)]
    asset: AssetName,
}

#[derive(Serialize, ToSchema)]
struct Amount {
    units: Units,
}

/// Reads an amount as a person typed it, by the rules that the commands use.
#[utoipa::path(get, path = "/v1/amount", tag = "node", params(Typed), responses(
    (status = 200, description = "In the smallest unit", body = Amount),
    (status = 400, description = "`bad_amount` or `bad_request`", body = ErrorBody),
))]
async fn amount(query: Result<Query<Typed>, QueryRejection>) -> Result<Json<Amount>, ApiError> {
    let Query(Typed { text, asset }) =
        query.map_err(|cause| ApiError::bad_request("bad_request", cause))?;
    let asset = match asset {
        AssetName::Token => Asset::TOKEN,
        AssetName::Coin => Asset::COIN,
    };
    Ok(Json(Amount { units: Units::parse(&text, asset)? }))
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum NumberKind {
    FeeRate,
    Height,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct TypedNumber {
    /// Such as `1,5` or `850 000`.
    text: String,
    #[param(inline)]
    kind: NumberKind,
}

#[derive(Serialize, ToSchema)]
struct Number {
    number: f64,
}

/// Reads a fee rate or a block's height as a person typed it, by the rules that the commands use.
#[utoipa::path(get, path = "/v1/number", tag = "node", params(TypedNumber), responses(
    (status = 200, description = "The number", body = Number),
    (status = 400, description = "`bad_amount` or `bad_request`", body = ErrorBody),
))]
async fn number(
    query: Result<Query<TypedNumber>, QueryRejection>,
) -> Result<Json<Number>, ApiError> {
    let Query(TypedNumber { text, kind }) =
        query.map_err(|cause| ApiError::bad_request("bad_request", cause))?;
    let number = match kind {
        NumberKind::FeeRate => typed::fee_rate(&text)?,
        NumberKind::Height => typed::height(&text)?.into(),
    };
    Ok(Json(Number { number }))
}
