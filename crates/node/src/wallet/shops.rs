//! Labels and payment links over HTTP.

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use kestrel_wallet::api::{ImportLabels, ImportedLabels, Label, Labels, LinkRequest, PaymentLink};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Purse;
use super::http::{Body, Refusal, Reply};
use crate::api::ApiError;
use crate::limits::LABELS_BODY_BYTES;

pub(super) fn routes() -> OpenApiRouter<Purse> {
    OpenApiRouter::new()
        .routes(routes!(labels, set_label))
        .routes(routes!(export_labels))
        .routes(routes!(import_labels))
        .routes(routes!(payment_link))
}

/// Every label of an address or an item.
#[utoipa::path(get, path = "/v1/wallet/labels", tag = "wallet", security(("token" = [])),
    responses((status = OK, body = Labels), Refusal))]
async fn labels(State(purse): State<Purse>) -> Reply<Labels> {
    Ok(Json(purse.recall(|wallet, _| Ok(Labels { labels: wallet.labels() })).await?))
}

/// Sets or removes the label of an address or an item.
#[utoipa::path(post, path = "/v1/wallet/labels", tag = "wallet", request_body = Label, security(("token" = [])),
    responses((status = OK, body = Label), Refusal))]
async fn set_label(State(purse): State<Purse>, Body(label): Body<Label>) -> Reply<Label> {
    purse.reply(move |wallet, _| wallet.set_label(label)).await
}

/// The labels as a BIP329 file.
#[utoipa::path(get, path = "/v1/wallet/labels.jsonl", tag = "wallet", security(("token" = [])),
    responses((status = OK, body = String, content_type = "application/jsonl"), Refusal))]
async fn export_labels(State(purse): State<Purse>) -> Result<Response, ApiError> {
    let file = purse.recall(|wallet, _| Ok(wallet.export_labels())).await?;
    Ok(([(header::CONTENT_TYPE, "application/jsonl")], file).into_response())
}

/// Adds the labels of a BIP329 file, and replaces none. A file with a bad line adds nothing.
#[utoipa::path(post, path = "/v1/wallet/labels/import", tag = "wallet", request_body = ImportLabels, security(("token" = [])),
    responses((status = OK, body = ImportedLabels), Refusal))]
async fn import_labels(
    State(purse): State<Purse>,
    Body(ImportLabels { bip329 }): Body<ImportLabels, LABELS_BODY_BYTES>,
) -> Reply<ImportedLabels> {
    purse.reply(move |wallet, _| wallet.import_labels(&bip329)).await
}

/// Makes a payment link and its QR code from an address, or reads a link. It changes nothing.
#[utoipa::path(post, path = "/v1/wallet/link", tag = "wallet", request_body = LinkRequest, security(("token" = [])),
    responses((status = OK, body = PaymentLink), Refusal))]
async fn payment_link(
    State(purse): State<Purse>,
    Body(request): Body<LinkRequest>,
) -> Reply<PaymentLink> {
    Ok(Json(purse.network().payment_link(&request)?))
}
