//! The wallet's ladder of live quotes over HTTP.

use axum::extract::State;
use kestrel_wallet::api::{Ladder, LadderOutcome, Preview, Rungs};
use kestrel_wallet::{Error, Relisting, Wallet};
use serde_json::{Value, json};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Market;
use super::quoting::{Call, Moment, Placed, Quoting};
use crate::wallet::{Body, Keyed, Refusal, Reply};

pub(super) fn routes() -> OpenApiRouter<Market> {
    OpenApiRouter::new().routes(routes!(set_ladder))
}

/// Replaces the wallet's ladder of live quotes in one step. If any quote is refused, none changes.
///
/// A swap that is under way completes at the old price. A ladder that loses quotes waits as `withdraw` does.
#[utoipa::path(post, path = "/v1/market/quotes/ladder", tag = "market", request_body = Ladder, params(Keyed),
    security(("token" = [])), responses((status = OK, body = LadderOutcome), Refusal))]
async fn set_ladder(
    State(market): State<Market>,
    Keyed { key }: Keyed,
    Body(ladder): Body<Ladder>,
) -> Reply<Value> {
    // Ending a ladder is often urgent, and needs no search.
    if !ladder.quotes.is_empty() {
        market.0.purse.let_search_catch_up().await;
    }
    let is_dry_run = ladder.dry_run;
    let call = Call { key, is_dry_run, allows_crossing: ladder.allow_crossing };
    let reply = market.quote(ladder, call, |items| json!(Rungs { items })).await?;
    if !is_dry_run {
        market.drain().await;
    }
    Ok(reply)
}

impl Quoting for Ladder {
    fn is_placed(&self, wallet: &Wallet, key: &str) -> Result<bool, Error> {
        Ok(wallet.served(Some(key), &self.identity_under(wallet, Some(key)))?.is_some())
    }

    fn plan(&self, wallet: &mut Wallet, (ledger, time): Moment) -> Result<Relisting, Error> {
        Ok(wallet.plan_ladder(ledger, time, self)?.listed)
    }

    fn preview(&self, wallet: &mut Wallet, (ledger, time): Moment) -> Result<Preview, Error> {
        let plan = wallet.plan_ladder(ledger, time, self)?;
        wallet.preview_ladder(ledger, time, &plan)
    }

    fn place(&self, wallet: &mut Wallet, (ledger, time): Moment, key: Option<&str>) -> Placed {
        Ok(wallet.set_ladder(ledger, time, (self, key))?.items)
    }
}
