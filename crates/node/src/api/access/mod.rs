//! What a scoped token may do. [`authorise`] decides every call that comes with one, and refuses a route
//! that it does not know.

mod bounds;
mod grants;
mod pairing;

use std::sync::Arc;

use axum::extract::{MatchedPath, Request};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use kestrel_market::api::Order;
use kestrel_wallet::api::{
    Kind, Ladder, NewCustomers, Options, Quote, Receive, Requote, Sell, Take, Units,
};
use kestrel_wallet::{Offer, Side};

use self::bounds::Ask;
pub use self::bounds::Bounds;
pub use self::grants::{Grant, IssuedToken, Scope, ScopedTokens};
pub(super) use self::grants::{Grants, Holder, routes};
pub use self::pairing::Pairing;
pub(super) use self::pairing::{REDEMPTION_PATH, invitations, redemption};
use super::ApiError;
use crate::limits::API_BODY_BYTES;
use crate::wallet::{Purse, bad_request, from_json, read_body};

/// What a route does, as far as a scoped token may.
#[derive(Clone, Copy)]
enum Work {
    /// It shows deposits, or reads a payment link. Every scope may do that.
    Watching,
    Reading,
    /// The function tells from the body whether the call speaks for the wallet's other copies.
    Receiving(fn(&[u8]) -> Result<bool, ApiError>),
    Trading(fn(&[u8]) -> Result<Ask, ApiError>),
}

fn work_of(method: &Method, path: &str) -> Option<Work> {
    let wallet = path.strip_prefix("/v1/wallet");
    let market = path.strip_prefix("/v1/market");
    Some(match (method.as_str(), wallet, market) {
        ("GET", Some("/deposits" | "/unmined"), _) | ("POST", Some("/link"), _) => Work::Watching,
        ("GET", _, Some(_)) => Work::Reading,
        (
            "GET",
            Some(
                "" | "/balance" | "/outputs" | "/history" | "/history/{id}" | "/history.csv"
                | "/events" | "/labels" | "/labels.jsonl" | "/orders" | "/metrics" | "/news"
                | "/tax.csv",
            ),
            _,
        ) => Work::Reading,
        ("POST", Some("/receive"), _) => {
            Work::Receiving(|body| Ok(from_json::<Receive>(body)?.resume_from.is_some()))
        }
        ("POST", Some("/deposits/addresses"), _) => {
            Work::Receiving(|body| Ok(from_json::<NewCustomers>(body)?.resume_from.is_some()))
        }
        ("POST", Some("/sell"), _) => Work::Trading(|body| {
            let Sell { tokens, price, fee_rate, dry_run, .. } = from_json(body)?;
            Ok(Ask {
                fee_rate,
                dry_run,
                pays_fee: true,
                ..Ask::at(Some(Side::Sell), tokens, price)
            })
        }),
        ("POST", Some("/take"), _) => Work::Trading(|body| {
            let Take { offer, fee_rate, dry_run, .. } = from_json(body)?;
            let Offer { tokens, price, .. } = offer.parse()?;
            let ask = Ask::at(Some(Side::Buy), tokens.0.into(), price.into());
            Ok(Ask { fee_rate, dry_run, pays_fee: true, ..ask })
        }),
        ("POST", Some("/history/{id}/cancel"), _) => Work::Trading(|body| {
            let Options { fee_rate, dry_run, .. } = from_json(body)?;
            Ok(Ask { fee_rate, dry_run, ..Ask::default() })
        }),
        ("POST", _, Some("/buy")) => Work::Trading(|body| market_order(Side::Buy, body)),
        ("POST", _, Some("/sell")) => Work::Trading(|body| market_order(Side::Sell, body)),
        ("POST", _, Some("/quotes")) => Work::Trading(|body| {
            let Quote { side, tokens, price, fee_budget, dry_run, .. } = from_json(body)?;
            let pays_fee = fee_budget.is_none();
            Ok(Ask { fee_budget, dry_run, pays_fee, ..Ask::at(Some(side), tokens, price) })
        }),
        ("POST", _, Some("/quotes/{id}/change")) => Work::Trading(|body| {
            let Requote { price, per, tokens, fee_budget, dry_run, .. } = from_json(body)?;
            let per = per.or(tokens).ok_or_else(|| bad_request("give `per` or `tokens`"))?;
            Ok(Ask { fee_budget, dry_run, ..Ask::at(None, per, price) })
        }),
        ("POST", _, Some("/quotes/ladder")) => Work::Trading(|body| {
            let Ladder { quotes, fee_budget, dry_run, .. } = from_json(body)?;
            let prices = quotes.iter().map(|it| (Some(it.side), it.tokens, it.price)).collect();
            Ok(Ask { prices, fee_budget, dry_run, ..Ask::default() })
        }),
        ("POST", _, Some("/quotes/withdraw" | "/quotes/{id}/withdraw")) => {
            Work::Trading(|_| Ok(Ask::default()))
        }
        _ => return None,
    })
}

fn market_order(side: Side, body: &[u8]) -> Result<Ask, ApiError> {
    let Order { tokens, limit, fee_rate, max_fee, dry_run, .. } = from_json(body)?;
    let limit = limit.or(dry_run.then_some(Units(0)));
    let limit = limit.ok_or_else(|| refusal("this token's orders need a `limit`"))?;
    Ok(Ask { fee_rate, max_fee, dry_run, pays_fee: true, ..Ask::at(Some(side), tokens, limit) })
}

fn refusal(why: impl ToString) -> ApiError {
    ApiError::new(StatusCode::FORBIDDEN, "not_allowed", why)
}

pub(super) async fn authorise(
    holder: Arc<Holder>,
    purse: Option<Purse>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let path = request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str).to_owned();
    let (Grant { scope, bounds, .. }, work) = (&holder.grant, work_of(request.method(), &path));
    match (work, scope, bounds.zip(purse)) {
        (Some(Work::Watching), ..) | (Some(Work::Reading), Scope::Read | Scope::Trade, _) => {
            Ok(next.run(request).await)
        }
        (Some(Work::Receiving(resumes)), Scope::Receive, _) => {
            match inspect(request, resumes).await? {
                (_, true) => Err(refusal("only the owner's token can give `resume_from`")),
                (request, false) => Ok(next.run(request).await),
            }
        }
        (Some(Work::Trading(read)), Scope::Trade, Some((bounds, purse))) => {
            let item = item_in(&path, request.uri().path())?;
            let (request, ask) = inspect(request, read).await?;
            if ask.dry_run {
                return Ok(next.run(request).await);
            }
            // An order's fee must be in the history before the next is weighed, even if its client hangs up.
            let order = tokio::spawn(async move {
                let _turn = if ask.pays_fee { Some(holder.turn.lock().await) } else { None };
                let (fee_rate, fees, side) = standing(&purse, item).await?;
                bounds.admit(&ask, side, fee_rate, fees).map_err(refusal)?;
                Ok(next.run(request).await)
            });
            order.await.map_err(|_| ApiError::stopping())?
        }
        _ => Err(refusal(format!("a token that can {scope} can't make this call"))),
    }
}

async fn inspect<T>(
    request: Request,
    read: fn(&[u8]) -> Result<T, ApiError>,
) -> Result<(Request, T), ApiError> {
    let (parts, body) = request.into_parts();
    let body = read_body(body, API_BODY_BYTES).await?;
    let found = read(&body)?;
    Ok((Request::from_parts(parts, body.into()), found))
}

/// The item that a call acts on, if its route has one.
fn item_in(route: &str, path: &str) -> Result<Option<u64>, ApiError> {
    let id = route.split('/').zip(path.split('/')).find(|(name, _)| *name == "{id}");
    id.map(|(_, id)| id.parse().map_err(bad_request)).transpose()
}

/// The usual fee rate, the fees of the last day's trades, and the side of an item, which must be a trade.
async fn standing(
    purse: &Purse,
    item: Option<u64>,
) -> Result<(f64, Units, Option<Side>), ApiError> {
    let since = purse.time().saturating_sub(bounds::DAY_SECONDS);
    let read = purse.reply(move |wallet, _| {
        let kind = item.map(|id| wallet.activity(id)).transpose()?.map(|item| item.kind);
        Ok((wallet.fee_rate(None)? as f64 / 1000.0, wallet.trading_fees_since(since), kind))
    });
    let (fee_rate, fees, kind) = read.await?.0;
    let side = kind.map(|kind| match kind {
        Kind::Buy => Ok(Side::Buy),
        Kind::Sell => Ok(Side::Sell),
        _ => Err(refusal("that item is no trade")),
    });
    Ok((fee_rate, fees, side.transpose()?))
}
