//! Balances and the history over HTTP.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use kestrel_wallet::api::{Activity, Addresses, Balance, History, Outputs, Receive, TaxPeriod};
use kestrel_wallet::limits::SEARCH_GRACE;
use kestrel_wallet::{Error, Ledger, ProviderKey, Selection, Wallet};
use serde::Deserialize;
use tokio::time::{Instant, sleep};
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Purse;
use super::http::{Body, Refusal, Reply, bad_request};
use crate::api::ApiError;
use crate::limits::{BALANCE_PATIENCE, CSV_RETRY, HISTORY_PAGE, LONGEST_HISTORY_PAGE};

pub(super) fn routes() -> OpenApiRouter<Purse> {
    OpenApiRouter::new()
        .routes(routes!(receive))
        .routes(routes!(balance))
        .routes(routes!(outputs))
        .routes(routes!(history))
        .routes(routes!(history_csv))
        .routes(routes!(tax_csv))
        .routes(routes!(item))
}

/// Gives addresses for tokens and for base coin.
#[utoipa::path(post, path = "/v1/wallet/receive", tag = "wallet", request_body = Receive, security(("token" = [])),
    responses((status = OK, body = Addresses), Refusal))]
async fn receive(State(purse): State<Purse>, Body(request): Body<Receive>) -> Reply<Addresses> {
    purse.let_search_finish(BALANCE_PATIENCE).await;
    purse.reply(move |wallet, _| wallet.addresses(request)).await
}

/// The wallet's holdings, each with its block. Refused unless the node is synced.
#[utoipa::path(get, path = "/v1/wallet/balance", tag = "wallet", security(("token" = [])),
    responses((status = OK, body = Balance), Refusal))]
async fn balance(State(purse): State<Purse>) -> Reply<Balance> {
    purse.let_search_finish(BALANCE_PATIENCE).await;
    let roster = purse.0.handle.roster();
    let reply = purse.reply(move |wallet, ledger| {
        let mut balance = wallet.balance(ledger)?;
        let names = |keys: &[ProviderKey]| {
            let listed = roster.providers.iter().filter(|it| keys.contains(it.key.0.as_bytes()));
            listed.map(|provider| provider.name.clone()).collect()
        };
        if balance.coin.block != balance.block {
            balance.waiting_for = names(wallet.awaited_providers());
        }
        balance.unheard =
            names(&Vec::from_iter(wallet.unheard_providers(balance.coin.block.height)));
        Ok(balance)
    });
    reply.await
}

/// The outputs that the wallet holds, or will once its unconfirmed transactions are mined.
#[utoipa::path(get, path = "/v1/wallet/outputs", tag = "wallet", security(("token" = [])),
    responses((status = OK, body = Outputs), Refusal))]
async fn outputs(State(purse): State<Purse>) -> Reply<Outputs> {
    purse.let_search_finish(BALANCE_PATIENCE).await;
    purse.reply(|wallet, ledger| wallet.outputs(ledger)).await
}

type Id = Result<Path<u64>, PathRejection>;

/// One item of the history.
#[utoipa::path(get, path = "/v1/wallet/history/{id}", tag = "wallet", params(("id" = u64, Path)), security(("token" = [])),
    responses((status = OK, body = Activity), Refusal))]
async fn item(State(purse): State<Purse>, id: Id) -> Reply<Activity> {
    let Path(id) = id.map_err(bad_request)?;
    Ok(Json(purse.recall(move |wallet, _| wallet.activity(id)).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Page {
    /// An earlier page's `next`. Without `by_trade` that means only items with lower ids.
    before: Option<u64>,
    /// 100 unless given, and at most 10,000.
    limit: Option<usize>,
    /// Only items that are not yet final, conflicted or cancelled.
    #[serde(default)]
    open: bool,
    /// Lists an offer or a quote that has traded at its trade, and not by its id. Follow such a reply's
    /// events by its `cursor` only.
    #[serde(default)]
    by_trade: bool,
    /// Leaves out the parts of limit orders, so that each order is one item.
    #[serde(default)]
    fold: bool,
}

/// The history, newest first. It is served while the node is unsynced too, as of its `block`.
#[utoipa::path(get, path = "/v1/wallet/history", tag = "wallet", params(Page), security(("token" = [])),
    responses((status = OK, body = History), Refusal))]
async fn history(
    State(purse): State<Purse>,
    page: Result<Query<Page>, QueryRejection>,
) -> Reply<History> {
    let Query(Page { before, limit, open, by_trade, fold }) = page.map_err(bad_request)?;
    let limit = limit.unwrap_or(HISTORY_PAGE).clamp(1, LONGEST_HISTORY_PAGE);
    let history = purse.recall(move |wallet, fault| {
        let selection = Selection { open_only: open, by_trade, folded: fold };
        let mut history = wallet.select(before, limit, selection);
        if let Some(fault) = fault {
            let next = history.block.map_or(0, |block| block.height + 1);
            history.incomplete_from = history.incomplete_from.or(Some(next));
            history.incomplete = Some(format!("This is the history as last saved, since {fault}."));
        }
        Ok(history)
    });
    Ok(Json(history.await?))
}

/// The whole history at one block, oldest first, in whole tokens and coins. Refused unless it is whole and the node is synced.
#[utoipa::path(get, path = "/v1/wallet/history.csv", tag = "wallet", security(("token" = [])),
    responses((status = OK, body = String, content_type = "text/csv"), Refusal))]
async fn history_csv(State(purse): State<Purse>) -> Result<Response, ApiError> {
    export(purse, Wallet::current_csv).await
}

/// What was sent, received and paid in fees on some days, for tax tools. It is refused as the history's CSV is.
#[utoipa::path(get, path = "/v1/wallet/tax.csv", tag = "wallet", params(TaxPeriod), security(("token" = [])),
    responses((status = OK, body = String, content_type = "text/csv"), Refusal))]
async fn tax_csv(
    State(purse): State<Purse>,
    period: Result<Query<TaxPeriod>, QueryRejection>,
) -> Result<Response, ApiError> {
    let Query(period) = period.map_err(bad_request)?;
    export(purse, move |wallet, ledger| period.csv(wallet, ledger)).await
}

async fn export(
    purse: Purse,
    write: impl Fn(&Wallet, &dyn Ledger) -> Result<String, Error> + Clone + Send + 'static,
) -> Result<Response, ApiError> {
    // A block may come between the wait and the reading, and a slow provider may be about to answer.
    let deadline = Instant::now() + SEARCH_GRACE;
    let csv = loop {
        purse.let_search_finish(BALANCE_PATIENCE).await;
        let write = write.clone();
        match purse.serve(move |wallet, ledger| write(wallet, ledger)).await {
            Err(Error::Rescanning(_)) if Instant::now() < deadline => sleep(CSV_RETRY).await,
            csv => break csv.map_err(|error| purse.refusal(error))?,
        }
    };
    Ok(([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], csv).into_response())
}
