//! Balances, orders and the history over HTTP.

use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use kestrel_wallet::api::{
    Activity, Addresses, Balance, History, Options, Outcome, Receive, Sell, Send, Take,
};
use kestrel_wallet::{Action, Error, Order};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use utoipa::{IntoParams, IntoResponses};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Purse;
use crate::api::{ApiError, ErrorBody};
use crate::limits::{BALANCE_PATIENCE, HISTORY_PAGE, LONGEST_HISTORY_PAGE};

pub(crate) type Reply<T> = Result<Json<T>, ApiError>;

pub(super) fn routes() -> OpenApiRouter<Purse> {
    OpenApiRouter::new()
        .routes(routes!(receive))
        .routes(routes!(balance))
        .routes(routes!(send))
        .routes(routes!(sell))
        .routes(routes!(take))
        .routes(routes!(reattach))
        .routes(routes!(history))
        .routes(routes!(history_csv))
        .routes(routes!(item))
        .routes(routes!(cancel))
        .routes(routes!(bump))
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        use Error::*;
        let status = match error {
            BadRequest(_) | BadSeed(_) | BadAddress(_) | BadAmount(_) | BadOffer(_) => {
                StatusCode::BAD_REQUEST
            }
            Locked | WrongPassphrase => StatusCode::FORBIDDEN,
            NoWallet | NotFound(_) => StatusCode::NOT_FOUND,
            WalletExists | WrongState(_) | KeyReused => StatusCode::CONFLICT,
            EventsExpired => StatusCode::GONE,
            OfferUnknown
            | InsufficientTokens { .. }
            | InsufficientCoin { .. }
            | TooManyInputs
            | Unsafe(_)
            | BadFile(_) => StatusCode::UNPROCESSABLE_ENTITY,
            Unsynced | Rescanning(_) => StatusCode::SERVICE_UNAVAILABLE,
            Storage(_) => StatusCode::INSUFFICIENT_STORAGE,
        };
        Self::new(status, error.code(), error)
    }
}

/// The replies with which any of the wallet's routes may refuse.
#[derive(IntoResponses)]
pub enum Refusal {
    /// The call is wrong, or can't be done as things stand. Nothing has changed.
    #[response(status = "4XX")]
    Client(ErrorBody),
    /// The node is not synced, the wallet is rescanning, or its disk has failed.
    #[response(status = "5XX")]
    Server(ErrorBody),
}

/// A JSON body, whose faults are refused like all others. An empty one counts as `{}`.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: std::marker::Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self, ApiError> {
        let bytes = Bytes::from_request(request, state).await.map_err(bad_request)?;
        let json = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).trim_ascii();
        serde_json::from_slice(if json.is_empty() { b"{}" } else { json })
            .map(Self)
            .map_err(bad_request)
    }
}

pub(crate) fn bad_request(cause: impl ToString) -> ApiError {
    Error::BadRequest(cause.to_string()).into()
}

/// Describes the header that [`idempotency_key`] reads.
#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
pub(crate) struct Keyed {
    /// Repeating an order with its key gives the same item and does nothing more, also after a restart.
    #[param(rename = "Idempotency-Key")]
    _key: Option<String>,
}

pub fn idempotency_key(headers: &HeaderMap) -> Result<Option<String>, ApiError> {
    let key = headers.get("idempotency-key").map(|key| key.to_str().map(str::to_owned));
    key.transpose().map_err(|_| bad_request("an idempotency key is ASCII text"))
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
        let (order, time) = (Order { action, fee_rate, dry_run, key: self.key }, self.purse.time());
        self.purse.reply(move |wallet, ledger| wallet.place(ledger, time, &order)).await
    }
}

impl Purse {
    /// Serves a call, and adds the node's own reason to a refusal for not being synced.
    pub(crate) async fn reply<T: std::marker::Send + 'static>(
        &self,
        work: impl FnOnce(&mut kestrel_wallet::Wallet, &dyn kestrel_wallet::Ledger) -> Result<T, Error>
        + std::marker::Send
        + 'static,
    ) -> Reply<T> {
        self.serve(work).await.map(Json).map_err(|error| {
            let view = self.0.handle.view();
            let explain = error == Error::Unsynced && !view.is_synced();
            let mut refusal = ApiError::from(error);
            if explain {
                refusal.body.message += &format!(": {}", view.reason);
            }
            refusal
        })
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
    let read = || purse.reply(|wallet, ledger| wallet.balance(ledger));
    let first = read().await?;
    if first.coin.block == first.block {
        return Ok(first);
    }
    // Most calls come just after a block, when the search of it is about to end.
    let mut scanned = purse.0.scanned.subscribe();
    let searched = scanned.wait_for(|&height| height >= first.block.height);
    let _ = tokio::time::timeout(BALANCE_PATIENCE, searched).await.is_ok();
    read().await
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
    purse.reply(move |wallet, _| wallet.activity(id)).await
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
    purse.reply(move |wallet, _| Ok(wallet.history(before, limit, open))).await
}

/// The whole history at one block, oldest first, in whole tokens and coins.
#[utoipa::path(get, path = "/v1/wallet/history.csv", tag = "wallet", security(("token" = [])),
    responses((status = OK, body = String, content_type = "text/csv"), Refusal))]
async fn history_csv(State(purse): State<Purse>) -> Result<Response, ApiError> {
    let Json(csv) = purse.reply(|wallet, _| Ok(wallet.csv())).await?;
    Ok(([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], csv).into_response())
}
