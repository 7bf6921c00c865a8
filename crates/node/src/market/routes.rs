//! The book, orders, live quotes and trades over HTTP.

use std::time::Duration;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use kestrel_market::OrderError;
use kestrel_market::api::{Book, Order, Traded, Trades};
use kestrel_wallet::Side;
use serde::Deserialize;
use serde_json::Value;
use tokio::time::{Instant, sleep_until};
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Market;
use super::trades::Place;
use crate::api::{self, ApiError, Lane, with_key};
use crate::blocking;
use crate::limits::{
    BOOK_PAGE, LONGEST_BOOK_PAGE, LONGEST_POLL, MAX_TRADES, TRADES_PAGE, USUAL_POLL,
};
use crate::wallet::{Body, Keyed, Refusal, Reply, bad_request};

pub(super) fn routes() -> OpenApiRouter<Market> {
    OpenApiRouter::new()
        .routes(routes!(book))
        .routes(routes!(buy))
        .routes(routes!(sell))
        .routes(routes!(trades))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Page {
    /// Rows of each side: 50 unless given, and at most 1,000.
    limit: Option<usize>,
    /// Rows of each side to pass over.
    #[serde(default)]
    offset: usize,
    /// A `cursor` from an earlier reply. The call then waits for the book to change.
    after: Option<String>,
    /// The most seconds to wait: 30 unless given, and at most 100.
    wait: Option<u64>,
}

/// The offers and live quotes that this node knows of, best first.
///
/// A node that does not relay fetches the book at the first call, best rows first, and follows it
/// until no call has come for 15 minutes.
#[utoipa::path(get, path = "/v1/market/book", tag = "market", params(Page), security(("token" = [])),
    responses((status = OK, body = Book), Refusal))]
async fn book(
    State(market): State<Market>,
    page: Result<Query<Page>, QueryRejection>,
) -> Reply<Book> {
    let Query(Page { limit, offset, after, wait }) = page.map_err(bad_request)?;
    let page = offset..offset.saturating_add(limit.unwrap_or(BOOK_PAGE).min(LONGEST_BOOK_PAGE));
    market.look(page.end).await;
    let (handle, mut standing) = (&market.0.handle, market.0.standing.subscribe());
    let deadline = Instant::now() + wait.map_or(USUAL_POLL, Duration::from_secs).min(LONGEST_POLL);
    loop {
        let view = handle.view();
        market.vet(page.clone()).await;
        let book = market.page(page.clone()).await;
        if after.as_ref() != Some(&book.cursor) || Instant::now() >= deadline {
            return Ok(Json(book));
        }
        tokio::select! {
            _ = standing.changed() => {}
            _ = handle.changed(&view) => {}
            // Nothing announces that a quote has expired.
            () = sleep_until(deadline.min(Instant::now() + Duration::from_secs(1))), if book.ask_count + book.bid_count > 0 => {}
            () = sleep_until(deadline) => {}
        }
    }
}

/// Buys from the cheapest offers and live quotes, within a limit. With `rest`, it bids for what is left.
///
/// `no_match` and `busy` mean that nothing was signed. `in_progress` means that the same key is still
/// at work.
#[utoipa::path(post, path = "/v1/market/buy", tag = "market", request_body = Order, params(Keyed),
    security(("token" = [])), responses((status = OK, body = Traded), Refusal))]
async fn buy(
    State(market): State<Market>,
    Keyed { key }: Keyed,
    Body(order): Body<Order>,
) -> Reply<Value> {
    trade(market, Side::Buy, order, key).await
}

/// Sells to the best live quotes, within a limit. With `rest`, it offers what is left. It refuses as `buy` does.
#[utoipa::path(post, path = "/v1/market/sell", tag = "market", operation_id = "sell_now", request_body = Order,
    params(Keyed), security(("token" = [])), responses((status = OK, body = Traded), Refusal))]
async fn sell(
    State(market): State<Market>,
    Keyed { key }: Keyed,
    Body(order): Body<Order>,
) -> Reply<Value> {
    trade(market, Side::Sell, order, key).await
}

/// An order goes on if its client hangs up, so that no swap is left half done.
async fn trade(market: Market, side: Side, order: Order, key: Option<String>) -> Reply<Value> {
    let (dry_run, purse) = (order.dry_run, &market.0.purse);
    let place = api::Place::take(if dry_run { Lane::Rehearsals } else { Lane::MarketOrders }).await;
    let slot = market.0.under_way.admit(side, &order, key.as_deref())?;
    let earlier = market.0.under_way.warning();
    let given = key.clone().filter(|_| dry_run);
    let result = market.order(side, order, key.clone(), (slot, place)).await;
    let result = match result.ok_or_else(ApiError::stopping)? {
        Err(OrderError::Wallet(fault)) => {
            let cause = "this key has placed an order before, and the history has its items";
            let placed =
                purse.repeat(key, fault, |_, _| Err(kestrel_wallet::Error::InDoubt(cause.into())));
            placed.await.map_err(OrderError::Wallet)
        }
        result => result,
    };
    let mut traded = result.map_err(|error| match error {
        OrderError::Wallet(error) => purse.refusal(error),
        OrderError::InProgress => ApiError::new(StatusCode::CONFLICT, "in_progress", error),
        OrderError::GaveUp(_) => ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "busy", error),
        OrderError::NoMatch(_) => {
            ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, "no_match", error)
        }
    })?;
    if dry_run {
        purse.issue_key(&mut traded.key);
        earlier.into_iter().for_each(|warning| traded.advice.warn(warning));
    }
    Ok(Json(with_key(&traded, given.as_deref())))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Recent {
    /// 500 unless given, and at most 10,000.
    limit: Option<usize>,
    /// The `next` of an earlier reply. It gets `reorganised` if its block has left the chain.
    before: Option<String>,
}

/// The swaps in the blocks that this node holds, newest first. One call reads at most 1,440 blocks.
#[utoipa::path(get, path = "/v1/market/trades", tag = "market", params(Recent), security(("token" = [])),
    responses((status = OK, body = Trades), Refusal))]
async fn trades(
    State(market): State<Market>,
    recent: Result<Query<Recent>, QueryRejection>,
) -> Reply<Trades> {
    let Query(Recent { limit, before }) = recent.map_err(bad_request)?;
    let limit = limit.unwrap_or(TRADES_PAGE).min(MAX_TRADES);
    let malformed = || bad_request("before must be the next of an earlier reply");
    let before = before.map(|text| Place::parse(&text).ok_or_else(malformed)).transpose()?;
    let read = move || {
        market.0.purse.with_ledger(|ledger| {
            let from = before.map_or(Some(Place::tip(ledger)), |it| it.is_on(ledger).then_some(it));
            Some(market.trades(ledger, from?, limit))
        })
    };
    let cause =
        "that page's block is no longer on the chain, so start again from the newest trades";
    let trades = blocking(read).await;
    trades.map(Json).ok_or_else(|| ApiError::new(StatusCode::CONFLICT, "reorganised", cause))
}
