//! The wallet's live quotes over HTTP.

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use kestrel_market::api::{OpenQuotes, Quote, Resume, Resumed, Withdrawn};
use kestrel_wallet::api::{Activity, Nothing, Outcome, Requote};
use kestrel_wallet::{Error, Wallet};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Market;
use super::orders::Id;
use crate::wallet::{Body, Keyed, Refusal, Reply, bad_request, idempotency_key};

pub(super) fn routes() -> OpenApiRouter<Market> {
    OpenApiRouter::new()
        .routes(routes!(quote, open_quotes))
        .routes(routes!(change))
        .routes(routes!(resume))
        .routes(routes!(resume_all))
        .routes(routes!(withdraw))
        .routes(routes!(withdraw_all))
}

/// The wallet's open quotes.
#[utoipa::path(get, path = "/v1/market/quotes", tag = "market", security(("token" = [])),
    responses((status = OK, body = OpenQuotes), Refusal))]
async fn open_quotes(State(market): State<Market>) -> Reply<OpenQuotes> {
    market
        .0
        .purse
        .reply(|wallet, _| Ok(OpenQuotes { items: items(wallet.quote_items(), wallet)? }))
        .await
}

fn items(ids: Vec<u64>, wallet: &Wallet) -> Result<Vec<Activity>, Error> {
    ids.into_iter().map(|id| wallet.activity(id)).collect()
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
    let rows = market.rows_to_compare(quote.allow_crossing, quote.dry_run).await;
    let time = purse.time();
    let post = purse.reply_to_order(key.clone(), move |wallet, ledger| match &rows {
        Some(rows) if quote.dry_run => {
            wallet.preview_quote(ledger, time, &posting).map(|preview| rows.advise(wallet, preview))
        }
        _ if let Ok(Some(id)) = wallet.recall(key.as_deref(), &quote.first_identity()) => {
            wallet.activity(id).map(Outcome::Placed)
        }
        _ => {
            wallet.once(key.as_deref(), &quote.identity(), |wallet| {
                // A fault of the quote's own is named first.
                wallet.preview_quote(ledger, time, &posting)?;
                rows.iter().try_for_each(|rows| rows.check(wallet, posting.terms))?;
                wallet.quote(ledger, time, &posting)
            })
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
    let rows = market.rows_to_compare(change.allow_crossing, change.dry_run).await;
    let (time, run) = (purse.time(), purse.run());
    let post = purse.reply_to_order(key.clone(), move |wallet, ledger| match &rows {
        Some(rows) if change.dry_run => {
            let preview = wallet.preview_requote(ledger, time, id, &change)?;
            Ok(rows.advise(wallet, preview))
        }
        _ => {
            key.iter().try_for_each(|key| wallet.require_verifiable_key(key, run))?;
            wallet.once(key.as_deref(), &(id, change.identity()), |wallet| {
                let listed = wallet.listed_by_change(ledger, time, id, &change)?;
                rows.iter().zip(listed).try_for_each(|(rows, terms)| rows.check(wallet, terms))?;
                wallet.requote(ledger, time, id, &change)
            })
        }
    });
    Ok(Json(market.advised(post.await?.0).await))
}

/// Lists a live quote again that a restart has paused.
#[utoipa::path(post, path = "/v1/market/quotes/{id}/resume", tag = "market", params(("id" = u64, Path)),
    request_body = Option<Resume>, security(("token" = [])), responses((status = OK, body = Activity), Refusal))]
async fn resume(
    State(market): State<Market>,
    id: Id,
    Body(body): Body<Option<Resume>>,
) -> Reply<Activity> {
    let mut resumed =
        market.resume(Some(id.map_err(bad_request)?.0), body.unwrap_or_default()).await?;
    Ok(Json(resumed.items.remove(0)))
}

/// Lists all live quotes again that a restart has paused. If one would cross the book, it resumes none.
#[utoipa::path(post, path = "/v1/market/quotes/resume", tag = "market", request_body = Option<Resume>,
    security(("token" = [])), responses((status = OK, body = Resumed), Refusal))]
async fn resume_all(
    State(market): State<Market>,
    Body(body): Body<Option<Resume>>,
) -> Reply<Resumed> {
    market.resume(None, body.unwrap_or_default()).await
}

impl Market {
    /// Resumes the quote of one item, or else all. The market may have moved while the node was off.
    async fn resume(&self, id: Option<u64>, Resume { allow_crossing }: Resume) -> Reply<Resumed> {
        let purse = &self.0.purse;
        if !allow_crossing {
            purse.let_search_catch_up().await;
        }
        // A node that is not synced fetches no rows.
        let is_synced = self.read(|_, ledger, _| ledger.is_synced()).await;
        let (rows, time) = (self.rows_to_compare(allow_crossing, false).await, purse.time());
        let resume = purse.reply(move |wallet, _| {
            for (rows, terms) in rows.iter().cycle().zip(wallet.listed_by_resuming(time, id)) {
                is_synced.then_some(rows).ok_or(Error::Unsynced)?.check(wallet, terms)?;
            }
            let ids = match id {
                Some(id) => vec![wallet.resume(time, id)?],
                None => wallet.resume_all(time),
            };
            Ok(Resumed { items: items(ids, wallet)? })
        });
        resume.await
    }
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
    let withdrawn = market
        .0
        .purse
        .reply(|wallet, _| Ok(Withdrawn { items: items(wallet.withdraw_all(), wallet)? }));
    let withdrawn = withdrawn.await?;
    market.drain().await;
    Ok(withdrawn)
}
