//! Labels, payment links and unmined payments over HTTP.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures_util::future::join_all;
use kestrel_protocol::Terms;
use kestrel_wallet::ProviderKey;
use kestrel_wallet::api::{
    ImportLabels, ImportedLabels, Label, Labels, LinkRequest, PaymentLink, Unmined,
};
use kestrel_wallet::query::{self, Answer, Recipient, Request};
use serde::Deserialize;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::http::{Body, Refusal, Reply, bad_request};
use super::{Purse, keys_of};
use crate::api::{ApiError, Lane, Place};
use crate::limits::{LABELS_BODY_BYTES, PROVIDER_LOOKUPS, UNMINED_WAIT};

pub(super) fn routes() -> OpenApiRouter<Purse> {
    OpenApiRouter::new()
        .routes(routes!(unmined))
        .layer(Extension(Lookups::default()))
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

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Sought {
    /// The transaction's id, from its payer.
    txid: String,
}

/// Asks every provider for an unmined transaction. What it claims to pay is unverified, and in no balance.
#[utoipa::path(get, path = "/v1/wallet/unmined", tag = "wallet", params(Sought), security(("token" = [])),
    responses((status = OK, body = Unmined), Refusal))]
async fn unmined(
    State(purse): State<Purse>,
    Extension(lookups): Extension<Lookups>,
    sought: Result<Query<Sought>, QueryRejection>,
) -> Reply<Unmined> {
    let Query(Sought { txid }) = sought.map_err(bad_request)?;
    let txid = kestrel_ledger::unpaste(&txid).parse();
    let txid = txid.map_err(|_| bad_request("a transaction id has 64 hexadecimal digits"))?;
    let _place = Place::take(Lane::Lookups).await;
    let calls = keys_of(&purse.0.handle.roster()).into_iter();
    let calls = calls.map(|key| {
        let (to, query) = (Recipient::Provider(key), query::Query::Unmined(txid));
        let purse = purse.clone();
        let request = Request { id: 0, to, query, terms: Terms::SMALL };
        let call = async move { purse.send(request, || ()).await };
        timeout(UNMINED_WAIT, lookups.ask(key, call))
    });
    let answers = Vec::from_iter(join_all(calls).await.into_iter().flatten().flatten());
    purse.reply(move |wallet, _| Ok(wallet.unmined(txid, &answers))).await
}

/// The places for look-ups among each provider's calls.
#[derive(Clone, Default)]
struct Lookups(Arc<Mutex<BTreeMap<ProviderKey, Arc<Semaphore>>>>);

impl Lookups {
    /// A call can't be taken back, so it keeps its place until it is over, even if nobody waits for it.
    async fn ask(
        &self,
        key: ProviderKey,
        call: impl Future<Output = Option<Answer>> + Send + 'static,
    ) -> Option<Answer> {
        let new = || Semaphore::new(PROVIDER_LOOKUPS).into();
        let places = self.0.lock().ok()?.entry(key).or_insert_with(new).clone();
        let place = places.acquire_owned().await.ok()?;
        tokio::spawn(async move { (call.await, place).0 }).await.ok()?
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn abandoned_look_ups_take_only_a_few_of_a_providers_calls() {
        static MADE: AtomicUsize = AtomicUsize::new(0);
        let lookups = Lookups::default();
        for _ in 0..100 {
            let unanswered = async {
                MADE.fetch_add(1, Ordering::SeqCst);
                std::future::pending().await
            };
            assert!(timeout(UNMINED_WAIT, lookups.ask([1; 32], unanswered)).await.is_err());
        }
        assert_eq!(MADE.load(Ordering::SeqCst), PROVIDER_LOOKUPS);
        let answered = async { Some(Answer::Unmined(None)) };
        assert!(timeout(UNMINED_WAIT, lookups.ask([2; 32], answered)).await.is_ok());
    }
}
