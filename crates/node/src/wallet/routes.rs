//! Balances, orders and the history over HTTP.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::header;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use kestrel_wallet::api::{
    Activity, Addresses, Balance, History, Options, Outcome, Receive, Sell, Send, Take,
};
use kestrel_wallet::{Action, Order};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Purse;
use super::http::{Body, Keyed, Refusal, Reply, bad_request, idempotency_key};
use crate::api::ApiError;
use crate::limits::{BALANCE_PATIENCE, HISTORY_PAGE, LONGEST_HISTORY_PAGE, SEARCH_GRACE};

pub(super) fn routes() -> OpenApiRouter<Purse> {
    OpenApiRouter::new()
        .routes(routes!(receive))
        .routes(routes!(balance))
        .routes(routes!(send))
        .routes(routes!(sell))
        .routes(routes!(take))
        .routes(routes!(reattach))
        .routes(routes!(migrate))
        .routes(routes!(history))
        .routes(routes!(history_csv))
        .routes(routes!(item))
        .routes(routes!(cancel))
        .routes(routes!(bump))
}

/// A call that places an order.
struct Desk {
    purse: Purse,
    key: Option<String>,
}

impl FromRequestParts<Purse> for Desk {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, purse: &Purse) -> Result<Self, ApiError> {
        Ok(Self { purse: purse.clone(), key: idempotency_key(&parts.headers)? })
    }
}

impl Desk {
    async fn place(self, action: Action, fee_rate: Option<f64>, dry_run: bool) -> Reply<Outcome> {
        self.purse.let_search_catch_up().await;
        let (order, time) = (Order { action, fee_rate, dry_run, key: self.key }, self.purse.time());
        self.purse.reply(move |wallet, ledger| wallet.place(ledger, time, &order)).await
    }
}

/// Gives addresses for tokens and for base coin.
#[utoipa::path(post, path = "/v1/wallet/receive", tag = "wallet", request_body = Receive, security(("token" = [])),
    responses((status = OK, body = Addresses), Refusal))]
async fn receive(
    State(purse): State<Purse>,
    Body(Receive { fresh }): Body<Receive>,
) -> Reply<Addresses> {
    purse.reply(move |wallet, _| Ok(wallet.receive(fresh))).await
}

/// The wallet's holdings, each with its block. Refused unless the node is synced.
#[utoipa::path(get, path = "/v1/wallet/balance", tag = "wallet", security(("token" = [])),
    responses((status = OK, body = Balance), Refusal))]
async fn balance(State(purse): State<Purse>) -> Reply<Balance> {
    purse.let_search_finish(BALANCE_PATIENCE).await;
    purse.reply(|wallet, ledger| wallet.balance(ledger)).await
}

/// Pays tokens or base coin.
#[utoipa::path(post, path = "/v1/wallet/send", tag = "wallet", request_body = Send, params(Keyed), security(("token" = [])),
    responses((status = OK, body = Outcome), Refusal))]
async fn send(desk: Desk, Body(body): Body<Send>) -> Reply<Outcome> {
    if body.all == body.amount.is_some() {
        return Err(bad_request("give either `amount` or `all`"));
    }
    desk.place(Action::Send { to: body.to, amount: body.amount }, body.fee_rate, body.dry_run).await
}

/// Sets tokens apart and signs a standing offer of them. The signature never expires.
#[utoipa::path(post, path = "/v1/wallet/sell", tag = "wallet", request_body = Sell, params(Keyed), security(("token" = [])),
    responses((status = OK, body = Outcome), Refusal))]
async fn sell(desk: Desk, Body(body): Body<Sell>) -> Reply<Outcome> {
    let action = Action::Sell { tokens: body.tokens, price: body.price };
    desk.place(action, body.fee_rate, body.dry_run).await
}

/// Buys all of a standing offer.
#[utoipa::path(post, path = "/v1/wallet/take", tag = "wallet", request_body = Take, params(Keyed), security(("token" = [])),
    responses((status = OK, body = Outcome), Refusal))]
async fn take(desk: Desk, Body(body): Body<Take>) -> Reply<Outcome> {
    desk.place(Action::Take(body.offer.parse()?), body.fee_rate, body.dry_run).await
}

/// Recovers the largest detached entry that is old enough.
#[utoipa::path(post, path = "/v1/wallet/reattach", tag = "wallet", request_body = Options, params(Keyed), security(("token" = [])),
    responses((status = OK, body = Outcome), Refusal))]
async fn reattach(desk: Desk, Body(body): Body<Options>) -> Reply<Outcome> {
    desk.place(Action::Reattach, body.fee_rate, body.dry_run).await
}

/// Moves what release 5b2e521 left on keys outside the wallet's rings into them.
#[utoipa::path(post, path = "/v1/wallet/migrate", tag = "wallet", request_body = Options, params(Keyed), security(("token" = [])),
    responses((status = OK, body = Outcome), Refusal))]
async fn migrate(desk: Desk, Body(body): Body<Options>) -> Reply<Outcome> {
    desk.place(Action::Migrate, body.fee_rate, body.dry_run).await
}

type Id = Result<Path<u64>, PathRejection>;

/// Withdraws an offer, or races an unconfirmed payment or swap with a spend to oneself.
#[utoipa::path(post, path = "/v1/wallet/history/{id}/cancel", tag = "wallet", request_body = Options,
    params(("id" = u64, Path), Keyed), security(("token" = [])), responses((status = OK, body = Outcome), Refusal))]
async fn cancel(desk: Desk, id: Id, Body(body): Body<Options>) -> Reply<Outcome> {
    desk.place(Action::Cancel(id.map_err(bad_request)?.0), body.fee_rate, body.dry_run).await
}

/// Replaces an item's unconfirmed transaction with one that pays more.
#[utoipa::path(post, path = "/v1/wallet/history/{id}/bump", tag = "wallet", request_body = Options,
    params(("id" = u64, Path), Keyed), security(("token" = [])), responses((status = OK, body = Outcome), Refusal))]
async fn bump(desk: Desk, id: Id, Body(body): Body<Options>) -> Reply<Outcome> {
    desk.place(Action::Bump(id.map_err(bad_request)?.0), body.fee_rate, body.dry_run).await
}

/// One item of the history.
#[utoipa::path(get, path = "/v1/wallet/history/{id}", tag = "wallet", params(("id" = u64, Path)), security(("token" = [])),
    responses((status = OK, body = Activity), Refusal))]
async fn item(State(purse): State<Purse>, id: Id) -> Reply<Activity> {
    let Path(id) = id.map_err(bad_request)?;
    Ok(Json(purse.recall(move |wallet| wallet.activity(id)).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Page {
    /// Only items with lower ids.
    before: Option<u64>,
    /// 100 unless given, and at most 10,000.
    limit: Option<usize>,
    /// Only items that are not yet final, conflicted or cancelled.
    #[serde(default)]
    open: bool,
}

/// The history, newest first. It is served while the node is unsynced too, as of its `block`.
#[utoipa::path(get, path = "/v1/wallet/history", tag = "wallet", params(Page), security(("token" = [])),
    responses((status = OK, body = History), Refusal))]
async fn history(
    State(purse): State<Purse>,
    page: Result<Query<Page>, QueryRejection>,
) -> Reply<History> {
    let Query(Page { before, limit, open }) = page.map_err(bad_request)?;
    let limit = limit.unwrap_or(HISTORY_PAGE).clamp(1, LONGEST_HISTORY_PAGE);
    Ok(Json(purse.recall(move |wallet| Ok(wallet.history(before, limit, open))).await?))
}

/// The whole history at one block, oldest first, in whole tokens and coins. Refused unless it is whole.
#[utoipa::path(get, path = "/v1/wallet/history.csv", tag = "wallet", security(("token" = [])),
    responses((status = OK, body = String, content_type = "text/csv"), Refusal))]
async fn history_csv(State(purse): State<Purse>) -> Result<Response, ApiError> {
    purse.let_search_finish(SEARCH_GRACE).await;
    let csv = purse.recall(|wallet| wallet.csv()).await?;
    Ok(([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], csv).into_response())
}
