//! The wallet's live quotes over HTTP.

use axum::Json;
use axum::extract::State;
use kestrel_market::api::{OpenQuotes, Quote, Resume, Resumed, Withdrawn};
use kestrel_wallet::Quoting;
use kestrel_wallet::api::{Activity, Ladder, LadderOutcome, Nothing, Outcome, Requote};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Market;
use super::orders::{Desk, Id, Placed};
use crate::api::ApiError;
use crate::wallet::{Body, Keyed, Refusal, Reply, bad_request};

pub(super) fn routes() -> OpenApiRouter<Market> {
    OpenApiRouter::new()
        .routes(routes!(quote, open_quotes))
        .routes(routes!(change))
        .routes(routes!(set_ladder))
        .routes(routes!(resume))
        .routes(routes!(resume_all))
        .routes(routes!(withdraw))
        .routes(routes!(withdraw_all))
}

/// The wallet's open quotes, and the limit orders that have more to place. Both trade while it is unlocked.
#[utoipa::path(get, path = "/v1/market/quotes", tag = "market", security(("token" = [])),
    responses((status = OK, body = OpenQuotes), Refusal))]
async fn open_quotes(State(market): State<Market>) -> Reply<OpenQuotes> {
    let read = market.0.purse.reply(|wallet, _| {
        let items = wallet.items(wallet.quote_items())?;
        Ok(OpenQuotes { items, orders: wallet.items(wallet.orders_with_work())? })
    });
    read.await
}

/// Posts a live quote, as an item of the history that is `negotiating`.
///
/// Each partial fill is a new item, and the last fill takes over this one.
#[utoipa::path(post, path = "/v1/market/quotes", tag = "market", request_body = Quote, params(Keyed),
    security(("token" = [])), responses((status = OK, body = Outcome), Refusal))]
async fn quote(desk: Desk, Body(quote): Body<Quote>) -> Result<Placed, ApiError> {
    quote.posting()?;
    let Quote { allow_crossing, dry_run, .. } = quote;
    desk.quote(Quoting::Post(quote), allow_crossing, dry_run).await
}

/// Replaces the wallet's ladder of live quotes in one step. If any quote is refused, none changes.
///
/// A swap that is under way completes at the old price. A ladder that loses quotes waits as `withdraw` does.
#[utoipa::path(post, path = "/v1/market/quotes/ladder", tag = "market", request_body = Ladder, params(Keyed),
    security(("token" = [])), responses((status = OK, body = LadderOutcome), Refusal))]
async fn set_ladder(desk: Desk, Body(ladder): Body<Ladder>) -> Result<Placed, ApiError> {
    let Ladder { allow_crossing, dry_run, .. } = ladder;
    let market = desk.market.clone();
    let placed = desk.quote(Quoting::Ladder(ladder), allow_crossing, dry_run).await?;
    if !dry_run {
        market.drain().await;
    }
    Ok(placed)
}

/// Changes a live quote in one step. A swap that is under way completes at the old price.
///
/// The reply is the item that stands for the quote. That is a new one if `tokens` opens a filled quote again.
#[utoipa::path(post, path = "/v1/market/quotes/{id}/change", tag = "market", request_body = Requote,
    params(("id" = u64, Path), Keyed), security(("token" = [])), responses((status = OK, body = Outcome), Refusal))]
async fn change(desk: Desk, id: Id, Body(change): Body<Requote>) -> Result<Placed, ApiError> {
    let Requote { allow_crossing, dry_run, .. } = change;
    desk.quote(Quoting::Change(id.map_err(bad_request)?.0, change), allow_crossing, dry_run).await
}

/// Lists a live quote again that a restart has paused.
#[utoipa::path(post, path = "/v1/market/quotes/{id}/resume", tag = "market", params(("id" = u64, Path)),
    request_body = Option<Resume>, security(("token" = [])), responses((status = OK, body = Activity), Refusal))]
async fn resume(
    State(market): State<Market>,
    id: Id,
    Body(body): Body<Option<Resume>>,
) -> Result<Placed, ApiError> {
    let quoting = Quoting::Resume(Some(id.map_err(bad_request)?.0));
    Desk::new(market).quote(quoting, body.unwrap_or_default().allow_crossing, false).await
}

/// Lists all live quotes again that a restart has paused. If one would cross the book, it resumes none.
#[utoipa::path(post, path = "/v1/market/quotes/resume", tag = "market", request_body = Option<Resume>,
    security(("token" = [])), responses((status = OK, body = Resumed), Refusal))]
async fn resume_all(
    State(market): State<Market>,
    Body(body): Body<Option<Resume>>,
) -> Result<Placed, ApiError> {
    let Resume { allow_crossing } = body.unwrap_or_default();
    Desk::new(market).quote(Quoting::Resume(None), allow_crossing, false).await
}

/// Ends a live quote, for free. If a taker has just filled the rest, the reply is that swap, untouched.
///
/// A swap that is under way may still complete. The call waits for that, which takes 15 s at most.
#[utoipa::path(post, path = "/v1/market/quotes/{id}/withdraw", tag = "market", params(("id" = u64, Path)),
    security(("token" = [])), responses((status = OK, body = Activity), Refusal))]
async fn withdraw(
    State(market): State<Market>,
    id: Id,
    _: Body<Option<Nothing>>,
) -> Reply<Activity> {
    let id = id.map_err(bad_request)?.0;
    let Json(()) = market.0.purse.reply(move |wallet, _| wallet.withdraw(id)).await?;
    market.drain().await;
    market.0.purse.reply(move |wallet, _| wallet.activity(id)).await
}

/// Ends all live quotes in one step, and waits as `withdraw` does.
#[utoipa::path(post, path = "/v1/market/quotes/withdraw", tag = "market", security(("token" = [])),
    responses((status = OK, body = Withdrawn), Refusal))]
async fn withdraw_all(State(market): State<Market>, _: Body<Option<Nothing>>) -> Reply<Withdrawn> {
    let Json(ids) = market.0.purse.reply(|wallet, _| Ok(wallet.withdraw_all())).await?;
    market.drain().await;
    market.0.purse.reply(|wallet, _| Ok(Withdrawn { items: wallet.items(ids)? })).await
}
