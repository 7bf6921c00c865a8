//! The wallet's live quotes over HTTP.

use axum::Json;
use axum::extract::State;
use kestrel_market::api::{OpenQuotes, Quote, Resume, Resumed, Withdrawn};
use kestrel_wallet::api::{Activity, Nothing, Outcome, Preview, Requote};
use kestrel_wallet::{Error, PreviewKey, Relisting, Wallet};
use serde_json::{Value, json};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Market;
use super::orders::Id;
use super::quoting::{Call, Moment, Placed, Quoting};
use crate::wallet::{Body, Keyed, Refusal, Reply, bad_request};

pub(super) fn routes() -> OpenApiRouter<Market> {
    OpenApiRouter::new()
        .routes(routes!(quote, open_quotes))
        .routes(routes!(change))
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
async fn quote(
    State(market): State<Market>,
    Keyed { key }: Keyed,
    Body(quote): Body<Quote>,
) -> Reply<Value> {
    let purse = &market.0.purse;
    quote.posting()?;
    purse.let_search_catch_up().await;
    let call = Call { key, is_dry_run: quote.dry_run, allows_crossing: quote.allow_crossing };
    market.quote(quote, call, |items| json!(items.first())).await
}

impl Quoting for Quote {
    fn is_placed(&self, wallet: &Wallet, key: &str) -> Result<bool, Error> {
        let served = wallet.served(Some(key), &self.identity_without_fees());
        Ok(served.or_else(|_| wallet.served(Some(key), &self.identity()))?.is_some())
    }

    fn plan(&self, wallet: &mut Wallet, at: Moment) -> Result<Relisting, Error> {
        self.preview(wallet, at)?;
        Ok(wallet.listed_by_adding(self.posting()?.terms))
    }

    fn preview(&self, wallet: &mut Wallet, (ledger, time): Moment) -> Result<Preview, Error> {
        wallet.preview_quote(ledger, time, &self.posting()?)
    }

    fn place(&self, wallet: &mut Wallet, (ledger, time): Moment, key: Option<&str>) -> Placed {
        let post = |wallet: &mut Wallet| wallet.quote(ledger, time, &self.posting()?);
        let item = match key {
            Some(key) if let Some(id) = wallet.item_under(key) => wallet.activity(id),
            Some(text) if text.parse::<PreviewKey>().is_ok() => {
                wallet.once(key, &self.identity_without_fees(), post)
            }
            _ => wallet.once(key, &self.identity(), post),
        };
        Ok(vec![item?])
    }
}

/// Changes a live quote in one step. A swap that is under way completes at the old price.
///
/// The reply is the item that stands for the quote. That is a new one if `tokens` opens a filled quote again.
#[utoipa::path(post, path = "/v1/market/quotes/{id}/change", tag = "market", request_body = Requote,
    params(("id" = u64, Path), Keyed), security(("token" = [])), responses((status = OK, body = Outcome), Refusal))]
async fn change(
    State(market): State<Market>,
    id: Id,
    Keyed { key }: Keyed,
    Body(change): Body<Requote>,
) -> Reply<Value> {
    let id = id.map_err(bad_request)?.0;
    market.0.purse.let_search_catch_up().await;
    let call = Call { key, is_dry_run: change.dry_run, allows_crossing: change.allow_crossing };
    market.quote(Change { id, to: change }, call, |items| json!(items.first())).await
}

#[derive(Clone)]
struct Change {
    id: u64,
    to: Requote,
}

impl Quoting for Change {
    fn is_placed(&self, wallet: &Wallet, key: &str) -> Result<bool, Error> {
        Ok(wallet
            .served(Some(key), &(self.id, self.to.identity_under(wallet, Some(key))))?
            .is_some())
    }

    fn plan(&self, wallet: &mut Wallet, (ledger, time): Moment) -> Result<Relisting, Error> {
        wallet.listed_by_change(ledger, time, self.id, &self.to)
    }

    fn preview(&self, wallet: &mut Wallet, (ledger, time): Moment) -> Result<Preview, Error> {
        wallet.preview_requote(ledger, time, self.id, &self.to)
    }

    fn place(&self, wallet: &mut Wallet, (ledger, time): Moment, key: Option<&str>) -> Placed {
        let change = |wallet: &mut Wallet| wallet.requote(ledger, time, self.id, &self.to);
        Ok(vec![wallet.once(key, &(self.id, self.to.identity_under(wallet, key)), change)?])
    }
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
        let (purse, mut rows) = (&self.0.purse, None);
        if !allow_crossing {
            purse.let_search_catch_up().await;
            let time = purse.time();
            let listed =
                purse.reply(move |wallet, _| Ok(wallet.listed_by_resuming(time, id))).await?;
            if !listed.added.is_empty() {
                self.hear_provider().await?;
                rows = Some(self.rows_against(&listed).await);
            }
        }
        let time = purse.time();
        let resume = purse.reply(move |wallet, _| {
            let listed = wallet.listed_by_resuming(time, id);
            rows.iter().try_for_each(|rows| rows.admit(wallet, &listed))?;
            let ids = match id {
                Some(id) => vec![wallet.resume(time, id)?],
                None => wallet.resume_all(time),
            };
            Ok(Resumed { items: wallet.items(ids)? })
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
