//! What a scoped token may do. [`authorise`] decides every call that comes with one, and refuses a route
//! that it does not know. A trade's bounds go with it, and are weighed where it would be signed.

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
    Ladder, NewCustomers, Options, Quote, Receive, Requote, Sell, Take, Units,
};
use kestrel_wallet::{Offer, Side};

use self::bounds::Ask;
pub use self::bounds::Bounds;
pub(super) use self::bounds::Trade;
pub use self::grants::{Grant, IssuedToken, Scope, ScopedTokens};
pub(super) use self::grants::{Grants, Holder, routes};
pub use self::pairing::Pairing;
pub(super) use self::pairing::{REDEMPTION_PATH, invitations, redemption};
use super::ApiError;
use super::authority::Call;
use crate::limits::API_BODY_BYTES;
use crate::wallet::{bad_request, from_json, read_body};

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
                has_preview: true,
                ..Ask::at(Some(Side::Sell), tokens, price)
            })
        }),
        ("POST", Some("/take"), _) => Work::Trading(|body| {
            let Take { offer, fee_rate, dry_run, .. } = from_json(body)?;
            let Offer { tokens, price, .. } = offer.parse()?;
            let ask = Ask::at(Some(Side::Buy), tokens.0.into(), price.into());
            Ok(Ask { fee_rate, dry_run, ..ask })
        }),
        ("POST", Some("/history/{id}/cancel"), _) => Work::Trading(|body| {
            let Options { fee_rate, dry_run, .. } = from_json(body)?;
            Ok(Ask { fee_rate, dry_run, has_preview: true, ..Ask::default() })
        }),
        ("POST", _, Some("/buy")) => Work::Trading(|body| market_order(Side::Buy, body)),
        ("POST", _, Some("/sell")) => Work::Trading(|body| market_order(Side::Sell, body)),
        ("POST", _, Some("/quotes")) => Work::Trading(|body| {
            let Quote { side, tokens, price, fee_budget, dry_run, .. } = from_json(body)?;
            Ok(Ask { fee_budget, dry_run, ..Ask::at(Some(side), tokens, price) })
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
    Ok(Ask { fee_rate, max_fee, dry_run, ..Ask::at(Some(side), tokens, limit) })
}

fn refusal(why: impl ToString) -> ApiError {
    ApiError::new(StatusCode::FORBIDDEN, "not_allowed", why)
}

pub(super) async fn authorise(
    holder: Arc<Holder>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let path = request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str).to_owned();
    let (Grant { scope, bounds, .. }, work) = (&holder.grant, work_of(request.method(), &path));
    match (work, scope, bounds) {
        (Some(Work::Watching), ..) | (Some(Work::Reading), Scope::Read | Scope::Trade, _) => {
            Ok(next.run(request).await)
        }
        (Some(Work::Receiving(resumes)), Scope::Receive, _) => {
            match inspect(request, resumes).await? {
                (_, true) => Err(refusal("only the owner's token can give `resume_from`")),
                (request, false) => Ok(next.run(request).await),
            }
        }
        (Some(Work::Trading(read)), Scope::Trade, &Some(bounds)) => {
            let item = item_in(&path, request.uri().path())?;
            let (request, ask) = inspect(request, read).await?;
            let trade = (!ask.dry_run).then(|| Trade { bounds, ask, item }.into());
            Ok(Call { authority: holder.authority.clone(), trade }.serve(next.run(request)).await)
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
