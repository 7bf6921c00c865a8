//! The wallet's ladder of live quotes over HTTP.

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use kestrel_wallet::api::{Advice, Ladder, LadderOutcome};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Market;
use crate::wallet::{Body, Keyed, Refusal, Reply, idempotency_key};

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
    headers: HeaderMap,
    Body(ladder): Body<Ladder>,
) -> Reply<LadderOutcome> {
    let (key, purse) = (idempotency_key(&headers)?, &market.0.purse);
    // Ending a ladder is often urgent, and needs neither the search nor the book.
    let only_ends = ladder.quotes.is_empty();
    if !only_ends {
        purse.let_search_catch_up().await;
    }
    if ladder.dry_run {
        return market.preview_ladder(ladder).await;
    }
    let rows = market.rows_to_compare(ladder.allow_crossing || only_ends, false).await;
    let (time, run) = (purse.time(), purse.run());
    let set = purse.reply_to_order(key.clone(), move |wallet, ledger| {
        key.iter().try_for_each(|key| wallet.require_verifiable_key(key, run))?;
        wallet.set_ladder(ledger, time, (&ladder, key.as_deref()), |wallet, plan| {
            rows.iter().try_for_each(|rows| rows.check_ladder(wallet, plan))
        })
    });
    let Json(rungs) = set.await?;
    market.drain().await;
    Ok(Json(LadderOutcome::Placed(rungs)))
}

impl Market {
    async fn preview_ladder(&self, ladder: Ladder) -> Reply<LadderOutcome> {
        let (rows, purse) = (self.best_rows().await, &self.0.purse);
        let time = purse.time();
        let preview = purse.reply(move |wallet, ledger| {
            let plan = wallet.plan_ladder(ledger, time, &ladder)?;
            let mut preview = wallet.preview_ladder(ledger, time, &plan)?;
            rows.advise_on_ladder(wallet, &plan, &mut preview);
            Ok((preview, plan))
        });
        let Json((mut preview, plan)) = preview.await?;
        purse.issue_key(&mut preview.key);
        for best in Vec::from_iter(plan.best()) {
            let mut advice =
                Advice::new(Some((best.tokens.0.into(), best.price.into())), Vec::new());
            self.advise(best.side, &mut advice).await;
            advice.warnings.into_iter().for_each(|warning| preview.advice.warn(warning));
        }
        Ok(Json(LadderOutcome::Preview(preview.into())))
    }
}
