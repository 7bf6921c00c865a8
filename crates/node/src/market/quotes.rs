//! The wallet's live quotes over HTTP.

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use kestrel_market::api::{Quote, Resumed, Withdrawn};
use kestrel_wallet::api::{Activity, Nothing, Outcome, Requote};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Market;
use super::orders::Id;
use crate::wallet::{Body, Keyed, Refusal, Reply, bad_request, idempotency_key};

pub(super) fn routes() -> OpenApiRouter<Market> {
    OpenApiRouter::new()
        .routes(routes!(quote))
        .routes(routes!(change))
        .routes(routes!(resume))
        .routes(routes!(resume_all))
        .routes(routes!(withdraw))
        .routes(routes!(withdraw_all))
}

/// Posts a live quote, as an item of the history that is `negotiating`.
///
/// Each partial fill is a new item, and the last fill takes over this one.
#[utoipa::path(post, path = "/v1/market/quotes", tag = "market", request_body = Quote, params(Keyed),
    security(("token" = [])), responses((status = OK, body = Outcome), Refusal))]
async fn quote(
    State(market): State<Market>,
    headers: HeaderMap,
    Body(quote): Body<Quote>,
) -> Reply<Outcome> {
    let (key, posting, purse) = (idempotency_key(&headers)?, quote.posting()?, &market.0.purse);
    purse.let_search_catch_up().await;
    purse.admit_key(key.clone().filter(|_| !quote.dry_run), None).await?;
    let time = purse.time();
    let post = purse.reply_to_order(key.clone(), move |wallet, ledger| match quote.dry_run {
        true => wallet.preview_quote(ledger, time, &posting).map(Outcome::Preview),
        false if let Ok(Some(id)) = wallet.recall(key.as_deref(), &quote.first_identity()) => {
            wallet.activity(id).map(Outcome::Placed)
        }
        false => {
            wallet.once(key.as_deref(), &quote.identity(), |it| it.quote(ledger, time, &posting))
        }
    });
    Ok(Json(market.advised(post.await?.0).await))
}

/// Changes a live quote in one step. A swap that is under way completes at the old price.
///
/// The reply is the item that stands for the quote. That is a new one if `tokens` opens a filled quote again.
#[utoipa::path(post, path = "/v1/market/quotes/{id}/change", tag = "market", request_body = Requote,
    params(("id" = u64, Path), Keyed), security(("token" = [])), responses((status = OK, body = Outcome), Refusal))]
async fn change(
    State(market): State<Market>,
    id: Id,
    headers: HeaderMap,
    Body(change): Body<Requote>,
) -> Reply<Outcome> {
    let (id, key, purse) =
        (id.map_err(bad_request)?.0, idempotency_key(&headers)?, &market.0.purse);
    purse.let_search_catch_up().await;
    let (time, run) = (purse.time(), purse.run());
    let post = purse.reply_to_order(key.clone(), move |wallet, ledger| match change.dry_run {
        true => wallet.preview_requote(ledger, time, id, &change).map(Outcome::Preview),
        false => {
            key.iter().try_for_each(|key| wallet.check_run_of_key(key, run))?;
            wallet.once(key.as_deref(), &(id, change.identity()), |wallet| {
                wallet.requote(ledger, time, id, &change)
            })
        }
    });
    Ok(Json(market.advised(post.await?.0).await))
}

/// Lists a live quote again that a restart has paused.
#[utoipa::path(post, path = "/v1/market/quotes/{id}/resume", tag = "market", params(("id" = u64, Path)),
    security(("token" = [])), responses((status = OK, body = Activity), Refusal))]
async fn resume(State(market): State<Market>, id: Id, _: Body<Option<Nothing>>) -> Reply<Activity> {
    let (id, purse) = (id.map_err(bad_request)?.0, &market.0.purse);
    let time = purse.time();
    purse.reply(move |wallet, _| wallet.resume(time, id).and_then(|id| wallet.activity(id))).await
}

/// Lists all live quotes again that a restart has paused.
#[utoipa::path(post, path = "/v1/market/quotes/resume", tag = "market", security(("token" = [])),
    responses((status = OK, body = Resumed), Refusal))]
async fn resume_all(State(market): State<Market>, _: Body<Option<Nothing>>) -> Reply<Resumed> {
    let time = market.0.purse.time();
    let resumed = market.0.purse.reply(move |wallet, _| {
        let items = wallet.resume_all(time).into_iter().map(|id| wallet.activity(id));
        Ok(Resumed { items: items.collect::<Result<_, _>>()? })
    });
    resumed.await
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
    let item = market
        .0
        .purse
        .reply(move |wallet, _| wallet.withdraw(id).and_then(|()| wallet.activity(id)));
    let item = item.await?;
    market.drain().await;
    Ok(item)
}

/// Ends all live quotes in one step, and waits as `withdraw` does.
#[utoipa::path(post, path = "/v1/market/quotes/withdraw", tag = "market", security(("token" = [])),
    responses((status = OK, body = Withdrawn), Refusal))]
async fn withdraw_all(State(market): State<Market>, _: Body<Option<Nothing>>) -> Reply<Withdrawn> {
    let withdrawn = market.0.purse.reply(|wallet, _| {
        let items = wallet.withdraw_all().into_iter().map(|id| wallet.activity(id));
        Ok(Withdrawn { items: items.collect::<Result<_, _>>()? })
    });
    let withdrawn = withdrawn.await?;
    market.drain().await;
    Ok(withdrawn)
}
