//! Cancelling offers with no provider's help.

use axum::Json;
use axum::extract::State;
use kestrel_wallet::api::{CancelOffers, Cancellations, Preview};
use kestrel_wallet::{Action, Order, Proposal};
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Purse;
use super::http::{Body, Refusal, Reply};

pub(super) fn routes() -> OpenApiRouter<Purse> {
    OpenApiRouter::new().routes(routes!(cancellations, cancel_offers))
}

/// A preview for a dry run.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
enum CancelledOffers {
    Signed(Cancellations),
    Preview(Box<Preview>),
}

/// Signs a cancellation of each standing offer that needs one, from that offer's reserve alone.
///
/// It works while the node is unsynced, unless the search may yet find an offer. Any full node can send the reply's transactions.
#[utoipa::path(post, path = "/v1/wallet/cancellations", tag = "wallet", request_body = CancelOffers, security(("token" = [])),
    responses((status = OK, body = CancelledOffers), Refusal))]
async fn cancel_offers(
    State(purse): State<Purse>,
    Body(CancelOffers { dry_run, agreed }): Body<CancelOffers>,
) -> Reply<CancelledOffers> {
    let (order, time) = (Order { dry_run, agreed, ..Action::CancelOffers.into() }, purse.time());
    let place = purse.reply(move |wallet, ledger| {
        let mut proposal = Proposal::new(wallet, ledger, time, &order)?;
        if dry_run {
            return Ok(CancelledOffers::Preview(proposal.preview()?.into()));
        }
        proposal.place(false)?;
        Ok(CancelledOffers::Signed(Cancellations::of(wallet, ledger)))
    });
    place.await
}

/// The signed cancellations of offers that the wallet has not seen mined. It needs no passphrase.
#[utoipa::path(get, path = "/v1/wallet/cancellations", tag = "wallet", security(("token" = [])),
    responses((status = OK, body = Cancellations), Refusal))]
async fn cancellations(State(purse): State<Purse>) -> Reply<Cancellations> {
    let node = purse.clone();
    let read =
        purse.consult(move |wallet, _| Ok(node.with_ledger(|it| Cancellations::of(wallet, it))));
    Ok(Json(read.await?))
}
