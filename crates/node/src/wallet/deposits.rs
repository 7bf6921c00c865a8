//! A desk's deposit addresses and its feed of deposits over HTTP.

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use kestrel_wallet::Desk;
use kestrel_wallet::api::{DepositAddresses, Deposits, Info, NewCustomers, OpenDeposits};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Purse;
use super::http::{Body, Refusal, Reply, bad_request};
use crate::blocking::map_on_all_cores;
use crate::limits::{BALANCE_PATIENCE, HISTORY_PAGE, LONGEST_HISTORY_PAGE};

pub(super) fn routes() -> OpenApiRouter<Purse> {
    OpenApiRouter::new()
        .routes(routes!(deposits))
        .routes(routes!(open_deposits))
        .routes(routes!(deposit_addresses))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Page {
    /// An earlier reply's `cursor`. Without it, the rows begin with the first deposit.
    after: Option<String>,
    /// About how many rows to give: 100 unless given, and at most 10,000.
    limit: Option<usize>,
}

/// A row for each output that pays a receiving or deposit address, and another whenever its state changes.
#[utoipa::path(get, path = "/v1/wallet/deposits", tag = "wallet", params(Page), security(("token" = [])),
    responses((status = OK, body = Deposits), Refusal))]
async fn deposits(
    State(purse): State<Purse>,
    page: Result<Query<Page>, QueryRejection>,
) -> Reply<Deposits> {
    let Query(Page { after, limit }) = page.map_err(bad_request)?;
    let limit = limit.unwrap_or(HISTORY_PAGE).min(LONGEST_HISTORY_PAGE);
    purse.let_search_finish(BALANCE_PATIENCE).await;
    let reply = purse.reply(move |wallet, ledger| {
        wallet.follow(ledger);
        Deposits::after(wallet, after.as_deref(), limit)
    });
    reply.await
}

/// Gives the wallet deposit addresses for `count` customers, and searches the chain for them.
#[utoipa::path(post, path = "/v1/wallet/deposits/open", tag = "wallet", request_body = OpenDeposits, security(("token" = [])),
    responses((status = OK, body = Info), Refusal))]
async fn open_deposits(
    State(purse): State<Purse>,
    Body(OpenDeposits { count }): Body<OpenDeposits>,
) -> Reply<Info> {
    let Json(lacking) = purse.reply(move |wallet, _| Desk(wallet).lacking(count)).await?;
    let keys = crate::blocking(move || lacking.derive(map_on_all_cores)).await;
    purse.info_after(move |wallet| Desk(wallet).open(keys)).await
}

/// Gives each customer a KST address and a base-coin address, which nobody else has had or will get.
#[utoipa::path(post, path = "/v1/wallet/deposits/addresses", tag = "wallet", request_body = NewCustomers, security(("token" = [])),
    responses((status = OK, body = DepositAddresses), Refusal))]
async fn deposit_addresses(
    State(purse): State<Purse>,
    Body(request): Body<NewCustomers>,
) -> Reply<DepositAddresses> {
    purse.reply(move |wallet, _| Desk(wallet).give(request)).await
}
