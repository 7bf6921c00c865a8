//! The wallet's orders over HTTP. They are served here because a preview is weighed against the
//! market's prices.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{FromRequestParts, Path};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use kestrel_market::Clearance;
use kestrel_wallet::api::{
    LinkRequest, Merge, Options, Outcome, Payee, Placement, Sell, Send, SendMany, Split, Take,
    UnsignedOrder,
};
use kestrel_wallet::{Action, Ledger, Order, Quoting, Wallet};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Market;
use crate::api::{ApiError, with_key};
use crate::wallet::{Body, Keyed, Refusal, bad_request};

pub(super) fn routes() -> OpenApiRouter<Market> {
    OpenApiRouter::new()
        .routes(routes!(send))
        .routes(routes!(send_many))
        .routes(routes!(sell))
        .routes(routes!(take))
        .routes(routes!(reattach))
        .routes(routes!(migrate))
        .routes(routes!(sweep))
        .routes(routes!(split))
        .routes(routes!(merge))
        .routes(routes!(cancel))
        .routes(routes!(bump))
}

/// A call that places an order.
pub(super) struct Desk {
    pub market: Market,
    key: Option<String>,
    /// Whether a new offer may cross the book.
    allows_crossing: bool,
}

impl FromRequestParts<Market> for Desk {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, market: &Market) -> Result<Self, ApiError> {
        let Keyed { key } = Keyed::from_request_parts(parts, market).await?;
        Ok(Self { key, ..Self::new(market.clone()) })
    }
}

/// An order that waits for an outside signer has the status 202. A dry run has the key that it came with.
pub(super) struct Placed(Placement, Option<String>);

impl IntoResponse for Placed {
    fn into_response(self) -> Response {
        match self {
            Self(preview, Some(key)) => Json(with_key(&preview, Some(&key))).into_response(),
            Self(Placement::Unsigned(order), _) => {
                (StatusCode::ACCEPTED, Json(order)).into_response()
            }
            Self(done, _) => Json(done).into_response(),
        }
    }
}

impl Desk {
    /// For a route that takes no key.
    pub fn new(market: Market) -> Self {
        Self { market, key: None, allows_crossing: false }
    }

    /// An earlier release may have paid a list whose heading this one refuses. Its key can place nothing new.
    async fn read_payees(&self, list: &str) -> Result<Vec<Payee>, kestrel_wallet::Error> {
        let purse = &self.market.0.purse;
        let read = purse.network().read_payees(list);
        if let (Err(_), Some(key)) = (&read, self.key.clone())
            && purse.with(move |wallet, _| Ok(wallet.has_served(&key))).await?
        {
            return purse.network().read_paid_list(list);
        }
        read
    }

    async fn place(self, action: Action, options: Options) -> Result<Placed, ApiError> {
        let (Self { market, key, allows_crossing }, Options { fee_rate, dry_run, agreed }) =
            (self, options);
        let (given, placing) = if dry_run { (key.clone(), None) } else { (None, key.clone()) };
        let order = Order { action, fee_rate, dry_run, key, agreed };
        let clearance =
            market.clear(Clearance::new(order, allows_crossing, market.0.purse.run())).await?;
        let (purse, time) = (&market.0.purse, market.0.purse.time());
        let place =
            move |wallet: &mut Wallet, ledger: &dyn Ledger| clearance.place(wallet, ledger, time);
        let Json(mut placement) = purse.reply_to_order(placing, place).await?;
        if let Placement::Done(outcome) = &mut placement
            && let Outcome::Preview(preview) = &mut **outcome
        {
            purse.issue_key(&mut preview.key);
        }
        Ok(Placed(placement, given))
    }

    pub async fn quote(
        self,
        quoting: Quoting,
        allows_crossing: bool,
        dry_run: bool,
    ) -> Result<Placed, ApiError> {
        let options = Options { dry_run, ..Options::default() };
        Self { allows_crossing, ..self }.place(Action::Quote(quoting.into()), options).await
    }
}

/// Pays tokens or base coin.
#[utoipa::path(post, path = "/v1/wallet/send", tag = "wallet", request_body = Send, params(Keyed), security(("token" = [])),
    responses((status = OK, body = Outcome), (status = ACCEPTED, body = UnsignedOrder), Refusal))]
async fn send(desk: Desk, Body(body): Body<Send>) -> Result<Placed, ApiError> {
    let (Send { to, amount, all, fee_rate, dry_run, agreed }, purse) =
        (body, desk.market.0.purse.clone());
    let request =
        to.contains(':').then(|| LinkRequest { to: to.clone(), ..LinkRequest::default() });
    let action = purse.network().payment(to, amount, all)?;
    let link = request.map(|request| purse.network().payment_link(&request)).transpose()?;
    let mut placed = desk.place(action, Options { fee_rate, dry_run, agreed }).await?;
    if let (Some(link), Placement::Done(outcome)) = (link, &mut placed.0) {
        match &mut **outcome {
            Outcome::Preview(preview) => {
                let caution =
                    purse.with(move |wallet, _| Ok(wallet.caution_for_link(&link))).await?;
                caution.into_iter().for_each(|caution| preview.advice.warn(caution));
            }
            // The payment is placed, so nothing may refuse it any more.
            Outcome::Placed(item) => {
                let id = item.id;
                let label = purse.with(move |wallet, _| wallet.label_from_link(id, &link)).await;
                label.into_iter().for_each(|label| item.label = label);
            }
        }
    }
    Ok(placed)
}

/// Pays many payees with one order. It may take several transactions, and the reply is the first one's item.
#[utoipa::path(post, path = "/v1/wallet/send-many", tag = "wallet", request_body = SendMany, params(Keyed), security(("token" = [])),
    responses((status = OK, body = Outcome), (status = ACCEPTED, body = UnsignedOrder), Refusal))]
async fn send_many(desk: Desk, Body(body): Body<SendMany>) -> Result<Placed, ApiError> {
    let SendMany { payees, list, fee_rate, dry_run, agreed } = body;
    let payees = match (payees, list) {
        (Some(payees), None) => payees,
        (None, Some(list)) => desk.read_payees(&list).await?,
        _ => return Err(bad_request("give either `payees` or `list`")),
    };
    desk.place(Action::SendMany(payees), Options { fee_rate, dry_run, agreed }).await
}

/// Sets tokens apart and signs a standing offer of them. The signature never expires.
///
/// With `seconds`, it also signs a cancellation that providers send after that time.
#[utoipa::path(post, path = "/v1/wallet/sell", tag = "wallet", request_body = Sell, params(Keyed), security(("token" = [])),
    responses((status = OK, body = Outcome), (status = ACCEPTED, body = UnsignedOrder), Refusal))]
async fn sell(desk: Desk, Body(body): Body<Sell>) -> Result<Placed, ApiError> {
    let Sell { tokens, price, seconds, .. } = body;
    let action = match (body.replaces, seconds) {
        (None, _) => Action::Sell { tokens, price, seconds },
        (Some(id), None) => Action::Resell { id, tokens, price },
        (Some(_), Some(_)) => return Err(bad_request("give either `replaces` or `seconds`")),
    };
    Desk { allows_crossing: body.allow_crossing, ..desk }
        .place(
            action,
            Options { fee_rate: body.fee_rate, dry_run: body.dry_run, agreed: body.agreed },
        )
        .await
}

/// Buys all of a standing offer.
#[utoipa::path(post, path = "/v1/wallet/take", tag = "wallet", request_body = Take, params(Keyed), security(("token" = [])),
    responses((status = OK, body = Outcome), (status = ACCEPTED, body = UnsignedOrder), Refusal))]
async fn take(desk: Desk, Body(body): Body<Take>) -> Result<Placed, ApiError> {
    desk.place(
        Action::Take(body.offer.parse()?),
        Options { fee_rate: body.fee_rate, dry_run: body.dry_run, agreed: body.agreed },
    )
    .await
}

/// Recovers the largest detached entry that is old enough.
#[utoipa::path(post, path = "/v1/wallet/reattach", tag = "wallet", request_body = Options, params(Keyed), security(("token" = [])),
    responses((status = OK, body = Outcome), (status = ACCEPTED, body = UnsignedOrder), Refusal))]
async fn reattach(desk: Desk, Body(body): Body<Options>) -> Result<Placed, ApiError> {
    desk.place(Action::Reattach, body).await
}

/// Moves what lies on keys outside the wallet's rings into them.
#[utoipa::path(post, path = "/v1/wallet/migrate", tag = "wallet", request_body = Options, params(Keyed), security(("token" = [])),
    responses((status = OK, body = Outcome), (status = ACCEPTED, body = UnsignedOrder), Refusal))]
async fn migrate(desk: Desk, Body(body): Body<Options>) -> Result<Placed, ApiError> {
    desk.place(Action::Migrate, body).await
}

/// Moves the largest final deposits into the balance: up to 700 outputs of KST and 350 of base coin.
#[utoipa::path(post, path = "/v1/wallet/deposits/sweep", tag = "wallet", request_body = Options, params(Keyed), security(("token" = [])),
    responses((status = OK, body = Outcome), (status = ACCEPTED, body = UnsignedOrder), Refusal))]
async fn sweep(desk: Desk, Body(body): Body<Options>) -> Result<Placed, ApiError> {
    desk.place(Action::SweepDeposits, body).await
}

/// Divides one output into several, with a payment to the wallet itself.
#[utoipa::path(post, path = "/v1/wallet/outputs/split", tag = "wallet", request_body = Split, params(Keyed), security(("token" = [])),
    responses((status = OK, body = Outcome), (status = ACCEPTED, body = UnsignedOrder), Refusal))]
async fn split(desk: Desk, Body(body): Body<Split>) -> Result<Placed, ApiError> {
    let Split { asset, parts, output, fee_rate, dry_run, agreed } = body;
    desk.place(Action::Split { asset, output, parts }, Options { fee_rate, dry_run, agreed }).await
}

/// Joins several outputs into one, with a payment to the wallet itself.
#[utoipa::path(post, path = "/v1/wallet/outputs/merge", tag = "wallet", request_body = Merge, params(Keyed), security(("token" = [])),
    responses((status = OK, body = Outcome), (status = ACCEPTED, body = UnsignedOrder), Refusal))]
async fn merge(desk: Desk, Body(body): Body<Merge>) -> Result<Placed, ApiError> {
    let Merge { asset, outputs, fee_rate, dry_run, agreed } = body;
    desk.place(Action::Merge { asset, outputs }, Options { fee_rate, dry_run, agreed }).await
}

pub(super) type Id = Result<Path<u64>, PathRejection>;

/// Withdraws an offer, or races an unconfirmed payment or swap with a spend to oneself.
///
/// A live quote ends as by its `withdraw`. A limit order stops, and all of its quotes and lots end.
#[utoipa::path(post, path = "/v1/wallet/history/{id}/cancel", tag = "wallet", request_body = Options,
    params(("id" = u64, Path), Keyed), security(("token" = [])), responses((status = OK, body = Outcome), (status = ACCEPTED, body = UnsignedOrder), Refusal))]
async fn cancel(desk: Desk, id: Id, Body(body): Body<Options>) -> Result<Placed, ApiError> {
    let market = desk.market.clone();
    let mut outcome = desk.place(Action::Cancel(id.map_err(bad_request)?.0), body).await?;
    if let Placement::Done(done) = &mut outcome.0
        && let Outcome::Placed(item) = &mut **done
        && (item.expires.is_some() || item.order.is_some())
    {
        market.drain().await;
        // The cancellation stands, so a failure here must not read as its refusal.
        let id = item.id;
        if let Ok(later) = market.0.purse.with(move |wallet, _| wallet.activity(id)).await {
            *item = later;
        }
    }
    Ok(outcome)
}

/// Replaces an item's unconfirmed transaction with one that pays more.
#[utoipa::path(post, path = "/v1/wallet/history/{id}/bump", tag = "wallet", request_body = Options,
    params(("id" = u64, Path), Keyed), security(("token" = [])), responses((status = OK, body = Outcome), (status = ACCEPTED, body = UnsignedOrder), Refusal))]
async fn bump(desk: Desk, id: Id, Body(body): Body<Options>) -> Result<Placed, ApiError> {
    desk.place(Action::Bump(id.map_err(bad_request)?.0), body).await
}
