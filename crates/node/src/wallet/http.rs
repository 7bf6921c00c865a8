//! What the wallet's and the market's routes share: bodies, idempotency keys and refusals.

use axum::Json;
use axum::body::HttpBody;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use futures_util::TryStreamExt;
use kestrel_wallet::{Error, Ledger, PreviewKey, Wallet};
use serde::de::DeserializeOwned;
use utoipa::{IntoParams, IntoResponses};

use super::Purse;
use crate::api::{ApiError, ErrorBody};
use crate::limits::API_BODY_BYTES;

pub(crate) type Reply<T> = Result<Json<T>, ApiError>;

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        use Error::*;
        let status = match error {
            BadRequest(_) | BadSeed(_) | BadAddress(_) | BadAmount(_) | BadOffer(_) => {
                StatusCode::BAD_REQUEST
            }
            BadDescriptors(_) | BadPsbt(_) => StatusCode::BAD_REQUEST,
            Locked | WatchOnly | WrongPassphrase | NotAllowed(_) => StatusCode::FORBIDDEN,
            NoWallet | NotFound(_) | NoUnsignedOrder(_) => StatusCode::NOT_FOUND,
            WalletExists | WrongState(_) | OrderHeld(_) | Changed(_) | KeyReused
            | KeyUsedElsewhere(_) | KeyUnverifiable(_) | KeyUndecided(_) | KeyExpired
            | BareKey(_) => StatusCode::CONFLICT,
            NoFreshAddress { .. }
            | NoDepositAddress { .. }
            | DepositsNeedResumption { .. }
            | ResumeRequired { .. }
            | Crossed(_)
            | StalePsbt(_)
            | OtherOrder(_)
            | AlreadyPlaced(_)
            | PartlyPlaced(_) => StatusCode::CONFLICT,
            EventsExpired => StatusCode::GONE,
            OfferUnknown
            | InsufficientTokens { .. }
            | InsufficientCoin { .. }
            | NoCoinToBump { .. }
            | TooManyInputs
            | Unsafe(_)
            | AlteredPsbt(_)
            | BadFile(_) => StatusCode::UNPROCESSABLE_ENTITY,
            Unsynced | BookUnknown | Rescanning(_) | Stopping => StatusCode::SERVICE_UNAVAILABLE,
            Storage(_) | InDoubt(_) => StatusCode::INSUFFICIENT_STORAGE,
        };
        Self::new(status, error.code(), error)
    }
}

/// The replies with which any of the wallet's routes may refuse.
#[derive(IntoResponses)]
#[expect(dead_code, reason = "it only describes them for OpenAPI")]
pub enum Refusal {
    /// The call is wrong, or can't be done as things stand. Nothing has changed.
    #[response(status = "4XX")]
    Client(ErrorBody),
    /// The node is not synced, the wallet is rescanning, or its disk has failed.
    #[response(status = "5XX")]
    Server(ErrorBody),
}

/// A JSON body of at most `LIMIT` bytes, whose faults are refused like all others. An empty one counts as `{}`.
pub struct Body<T, const LIMIT: usize = API_BODY_BYTES>(pub T);

impl<T: DeserializeOwned, S: Send + Sync, const LIMIT: usize> FromRequest<S> for Body<T, LIMIT> {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> Result<Self, ApiError> {
        from_json(&read_body(request.into_body(), LIMIT).await?).map(Self)
    }
}

pub(crate) fn from_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, ApiError> {
    let json = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes).trim_ascii();
    serde_json::from_slice(if json.is_empty() { b"{}" } else { json }).map_err(bad_request)
}

/// A body that announces too many bytes is refused before any of them is read.
pub(crate) async fn read_body(body: axum::body::Body, limit: usize) -> Result<Vec<u8>, ApiError> {
    let within_limit = |bytes: u64| match bytes <= limit as u64 {
        true => Ok(bytes as usize),
        false => Err(ApiError::too_large("this route takes a body", limit)),
    };
    let mut bytes = Vec::new();
    (bytes.try_reserve_exact(within_limit(body.size_hint().lower())?))
        .map_err(|_| bad_request("the node has no memory for so large a body"))?;
    let mut chunks = body.into_data_stream();
    while let Some(chunk) = chunks.try_next().await.map_err(bad_request)? {
        within_limit((bytes.len() + chunk.len()) as u64)?;
        bytes.extend_from_slice(&chunk);
    }
    Ok(bytes)
}

pub(crate) fn bad_request(cause: impl ToString) -> ApiError {
    Error::BadRequest(cause.to_string()).into()
}

pub(super) const KEY_HEADER: &str = "idempotency-key";

/// A call's idempotency key, in its canonical form.
#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
pub(crate) struct Keyed {
    /// Repeating an order with its key gives the same item and does nothing more. Use the `key` of the
    /// order's preview, which also holds in every other copy of the wallet. Any other text gets `bare_key`,
    /// unless the wallet has been declared the only copy.
    #[param(rename = "Idempotency-Key")]
    pub key: Option<String>,
}

impl<S: Sync> FromRequestParts<S> for Keyed {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let key = parts.headers.get(KEY_HEADER).map(|key| key.to_str()).transpose();
        let key = key.map_err(|_| bad_request("an idempotency key is ASCII text"))?;
        Ok(Self { key: key.map(PreviewKey::canonical).transpose()? })
    }
}

impl Purse {
    /// Serves a call, and adds the node's own reason to a refusal for not being synced.
    pub(crate) async fn reply<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Wallet, &dyn Ledger) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        self.serve(work).await.map(Json).map_err(|error| self.refusal(error))
    }

    /// The same for an order. A repeat gets its first item even if nothing can be saved.
    pub(crate) async fn reply_to_order<T: Send + 'static>(
        &self,
        key: Option<String>,
        work: impl FnOnce(&mut Wallet, &dyn Ledger) -> Result<T, Error> + Clone + Send + 'static,
    ) -> Reply<T> {
        let result = match self.serve(work.clone()).await {
            Err(fault) => self.repeat(key, fault, work).await,
            placed => placed,
        };
        result.map(Json).map_err(|error| self.refusal(error))
    }

    /// A fault of the disk means that an order is never sent, which is false of one that its key has
    /// placed before. For such a one, this runs `recall` on a copy of the saved wallet.
    pub(crate) async fn repeat<T: Send + 'static>(
        &self,
        key: Option<String>,
        fault: Error,
        recall: impl FnOnce(&mut Wallet, &dyn Ledger) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (Some(key), Error::Storage(cause)) = (key, fault.clone()) else { return Err(fault) };
        let repeat = self.with_file(move |purse, file| {
            let mut saved = file.last_saved().map_err(|_| Error::InDoubt(cause))?;
            saved.has_served(&key).then_some(()).ok_or(fault)?;
            purse.with_ledger(|ledger| recall(&mut saved, ledger))
        });
        repeat.await
    }

    pub(crate) fn refusal(&self, error: Error) -> ApiError {
        let view = self.0.handle.view();
        let explain = matches!(error, Error::Unsynced | Error::BookUnknown) && !view.is_synced();
        let mut refusal = ApiError::from(if explain { Error::Unsynced } else { error });
        if explain {
            refusal.body.message += &format!(": {}", view.reason);
        }
        refusal
    }
}
