//! A watch-only wallet's unsigned orders over HTTP, and the PSBTs that come back for them.

use axum::Json;
use axum::extract::{Path, State};
use kestrel_market::Clearance;
use kestrel_wallet::api::{Activity, Nothing, Outcome, SignedOrder, UnsignedOrders};
use kestrel_wallet::{Returned, read_psbts};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Market;
use super::orders::Id;
use crate::limits::PSBT_BODY_BYTES;
use crate::wallet::{Body, Keyed, Refusal, Reply, bad_request};

pub(super) fn routes() -> OpenApiRouter<Market> {
    OpenApiRouter::new().routes(routes!(unsigned)).routes(routes!(discard)).routes(routes!(signed))
}

/// The orders that wait for an outside signer, with their PSBTs.
#[utoipa::path(get, path = "/v1/wallet/unsigned", tag = "wallet", security(("token" = [])),
    responses((status = OK, body = UnsignedOrders), Refusal))]
async fn unsigned(State(market): State<Market>) -> Reply<UnsignedOrders> {
    let (purse, time) = (&market.0.purse, market.0.purse.time());
    purse.reply(move |wallet, ledger| wallet.unsigned_orders(ledger, time)).await
}

/// Forgets an unsigned order, and gives those that are left. A PSBT that is already signed stays valid on the chain.
#[utoipa::path(post, path = "/v1/wallet/unsigned/{id}/discard", tag = "wallet", params(("id" = u64, Path)),
    security(("token" = [])), responses((status = OK, body = UnsignedOrders), Refusal))]
async fn discard(
    State(market): State<Market>,
    id: Id,
    _: Body<Option<Nothing>>,
) -> Reply<UnsignedOrders> {
    let (Path(number), time) = (id.map_err(bad_request)?, market.0.purse.time());
    let discard = market.0.purse.reply(move |wallet, ledger| {
        wallet.ready_to_sign(ledger)?;
        wallet.discard_unsigned(number)?;
        wallet.unsigned_orders(ledger, time)
    });
    discard.await
}

/// Places an unsigned order with the signatures in its PSBTs, after checking it again at the present block.
///
/// Repeating the call gives the same item. It refuses with `bad_psbt`, `altered_psbt`, `stale_psbt` or `other_order`.
#[utoipa::path(post, path = "/v1/wallet/signed", tag = "wallet", request_body = SignedOrder, params(Keyed),
    security(("token" = [])), responses((status = OK, body = Activity), Refusal))]
async fn signed(
    State(market): State<Market>,
    Keyed { key }: Keyed,
    Body(SignedOrder { psbts, unsigned, allow_crossing }): Body<SignedOrder, PSBT_BODY_BYTES>,
) -> Reply<Outcome> {
    let purse = &market.0.purse;
    let psbts = read_psbts(&psbts.joined())?;
    // The search may find that the signer has sent the transaction itself.
    purse.let_search_catch_up().await;
    let identify = {
        let psbts = psbts.clone();
        move |wallet: &kestrel_wallet::Wallet| wallet.identify(&psbts, unsigned, key.as_deref())
    };
    let first_look = identify.clone();
    // These two need no write, so a repeat gets its item even if the disk has failed since.
    let (order, may_cross) = match purse.consult(move |wallet, _| first_look(wallet)).await? {
        Returned::Placed(id) => {
            return Ok(Json(Outcome::Placed(
                purse.consult(move |wallet, _| wallet.activity(id)).await?,
            )));
        }
        Returned::Waiting { order, may_cross, .. } => (order, may_cross || allow_crossing),
    };
    let clearance = market.clear(Clearance::new(*order, may_cross, purse.run())).await?;
    let time = purse.time();
    // Another call may have placed it meanwhile.
    let place = purse.reply(move |wallet, ledger| match identify(wallet)? {
        Returned::Placed(id) => wallet.activity(id).map(Outcome::Placed),
        Returned::Waiting { number, .. } => {
            clearance.place_signed(wallet, ledger, time, (number, &psbts))
        }
    });
    place.await
}
