//! Gives the refusal of a bare key the order's preview, so that a client which is told to drop its own
//! key has a safe one at hand.

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use kestrel_wallet::{Error, PreviewKey};
use serde_json::{Map, Value};

use super::http::{KEY_HEADER, from_json, read_body};
use crate::api::{ApiError, ErrorBody};
use crate::limits::{API_BODY_BYTES, PSBT_BODY_BYTES};

/// Every route that takes a key also takes `dry_run`, so this serves every kind of order.
pub(crate) async fn add_preview_to_refusal(
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let key = request.headers().get(KEY_HEADER).and_then(|key| key.to_str().ok());
    let is_bare = key.is_some_and(|key| key.parse::<PreviewKey>().is_err());
    if !is_bare || request.body().size_hint().lower() > API_BODY_BYTES as u64 {
        return Ok(next.run(request).await);
    }
    let (mut parts, body) = request.into_parts();
    let order = read_body(body, PSBT_BODY_BYTES).await?;
    let reply = next.clone().run(Request::from_parts(parts.clone(), order.clone().into())).await;
    if reply.status() != StatusCode::CONFLICT {
        return Ok(reply);
    }
    let mut refusal: ErrorBody = json_of(reply).await?;
    if refusal.code == Error::BareKey(String::new()).code() {
        let mut order: Map<_, _> = from_json(&order)?;
        order.insert("dry_run".into(), true.into());
        parts.headers.remove(KEY_HEADER);
        parts.headers.remove(header::CONTENT_LENGTH);
        let body = Body::from(Value::from(order).to_string());
        let preview: Value = json_of(next.run(Request::from_parts(parts, body)).await).await?;
        if let Some(key) = preview["key"].as_str() {
            refusal.message += &format!(
                ". If this order is new, save this key in place of yours, and send it with every attempt: {key}"
            );
            refusal.preview = Some(preview.into());
        } else if let Some(cause) = preview["message"].as_str() {
            refusal.message += &format!(". The order has no preview now: {cause}");
        }
    }
    Ok((StatusCode::CONFLICT, Json(refusal)).into_response())
}

async fn json_of<T: serde::de::DeserializeOwned>(reply: Response) -> Result<T, ApiError> {
    from_json(&read_body(reply.into_body(), usize::MAX).await?)
}
