//! The routes by which the maintainer hands a signed roster, or the notice of a release, to any one node,
//! and by which a trader asks for the newest notice.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use kestrel_network::{Announcement, Network, Provider, Roster, RosterFile, Signed};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{Forged, Keeper, Notices};
use crate::api::{ApiError, ErrorBody, NewestNotice, PublishedNotice, PublishedRoster, Routes};
use crate::net::visit::visit_over;
use crate::wallet::Body;
use crate::{Transport, blocking};

pub(super) fn routes(keeper: Arc<Keeper>) -> Routes {
    OpenApiRouter::new()
        .routes(routes!(publish_roster))
        .routes(routes!(publish_notice, newest_notice))
        .with_state(keeper)
}

/// Takes a roster that the maintainer has signed, and passes it to every peer.
#[utoipa::path(post, path = "/v1/roster", tag = "node", security(("token" = [])),
    request_body(content = Object, description = "The file that `kestrel roster sign` writes, as JSON"),
    responses(
        (status = 200, description = "The node holds this roster", body = PublishedRoster),
        (status = 400, description = "`bad_request` or `bad_signature`", body = ErrorBody),
        (status = 401, description = "`bad_token`", body = ErrorBody),
        (status = 409, description = "`old_roster` or `unreachable_roster`", body = ErrorBody),
        (status = 413, description = "`too_large`", body = ErrorBody),
        (status = 507, description = "`not_saved`", body = ErrorBody),
    )
)]
async fn publish_roster(
    State(keeper): State<Arc<Keeper>>,
    Body(file): Body<RosterFile>,
) -> Result<Json<PublishedRoster>, ApiError> {
    let forged = |cause: Forged| ApiError::bad_request("bad_signature", cause.to_string());
    let (signed, delegation) = (file.roster(), file.approved);
    let refusal = || {
        let number = keeper.handle.newest_roster().number;
        let message =
            format!("the node has roster {number} already; give the new one a higher number");
        ApiError::new(StatusCode::CONFLICT, "old_roster", message)
    };
    let changes_providers = {
        let book = &keeper.state.lock().await.book;
        if book.is_past(&signed.notice) && !delegation.iter().any(|it| book.approves(it)) {
            return Err(refusal());
        }
        delegation.iter().try_for_each(|it| book.check_approvals(it)).map_err(forged)?;
        let news = book.newer_roster(Some(signed.clone()), delegation.clone()).map_err(forged)?;
        news.roster.is_some() && book.listed().providers != signed.notice.providers
    };
    if changes_providers {
        reach_any(&keeper, &signed.notice).await?;
    }
    let saved = keeper
        .learn(Notices { roster: Some(signed.clone()), delegation, ..Notices::default() })
        .await
        .map_err(forged)?;

    let number = keeper.handle.newest_roster().number;
    let state = keeper.state.lock().await;
    if state.book.notices().roster.as_ref() != Some(&signed)
        || *state.book.listed() != signed.notice
    {
        return Err(refusal());
    }
    saved.map_err(not_saved)?;
    Ok(Json(PublishedRoster { roster: number, peers: keeper.handle.peers().borrow().len() }))
}

/// A node that restarts on a roster with no provider in reach would never hear of the correction.
async fn reach_any(keeper: &Keeper, roster: &Roster) -> Result<(), ApiError> {
    let (transport, network) = (keeper.transport.clone(), keeper.handle.network().clone());
    let (providers, runtime) = (roster.providers.clone(), tokio::runtime::Handle::current());
    // A dial stays on the thread that began it.
    let causes =
        blocking(move || runtime.block_on(failed_visits(&transport, &network, &providers)));
    let Some(causes) = causes.await else { return Ok(()) };
    let message = format!(
        "no provider of that roster answers, so nodes that took it could be cut off for good; check the keys and addresses, and start a provider first ({})",
        causes.join("; ")
    );
    Err(ApiError::new(StatusCode::CONFLICT, "unreachable_roster", message))
}

/// Why each provider can't be reached. None as soon as one is.
async fn failed_visits(
    transport: &Arc<dyn Transport>,
    network: &Network,
    providers: &[Provider],
) -> Option<Vec<String>> {
    let mut visits = FuturesUnordered::from_iter(providers.iter().map(async |provider| {
        let visited = visit_over(transport.clone(), network, provider).await;
        visited.err().map(|cause| format!("{}: {cause}", provider.name))
    }));
    let mut causes = Vec::new();
    while let Some(cause) = visits.next().await {
        causes.push(cause?);
    }
    Some(causes)
}

/// Takes the maintainer's notice of a release, and passes it to every peer.
#[utoipa::path(post, path = "/v1/notice", tag = "node", security(("token" = [])),
    request_body(content = Object, description = "The `notice.toml` that `kestrel release sign` writes, as JSON"),
    responses(
        (status = 200, description = "The node holds this notice", body = PublishedNotice),
        (status = 400, description = "`bad_request` or `bad_signature`", body = ErrorBody),
        (status = 401, description = "`bad_token`", body = ErrorBody),
        (status = 409, description = "`old_notice`", body = ErrorBody),
        (status = 413, description = "`too_large`", body = ErrorBody),
        (status = 507, description = "`not_saved`", body = ErrorBody),
    )
)]
async fn publish_notice(
    State(keeper): State<Arc<Keeper>>,
    Body(signed): Body<Signed<Announcement>>,
) -> Result<Json<PublishedNotice>, ApiError> {
    let forged = |cause: Forged| ApiError::bad_request("bad_signature", cause.to_string());
    // The book checks only news, and would let a forged notice pass for an old one.
    if !keeper.state.lock().await.book.is_by_release_key(&signed) {
        return Err(forged(Forged::Announcement));
    }
    let offered = Notices { announcement: Some(signed.clone()), ..Notices::default() };
    keeper.learn(offered).await.map_err(forged)?.map_err(not_saved)?;

    let state = keeper.state.lock().await;
    if let Some(held) = state.book.announcement().filter(|held| **held != signed.notice) {
        let Announcement { serial, version, .. } = held;
        let message = format!(
            "the node has the notice of release {version}, with serial {serial}; to replace it, sign again with a higher serial"
        );
        return Err(ApiError::new(StatusCode::CONFLICT, "old_notice", message));
    }
    let peers = keeper.handle.peers().borrow().len();
    Ok(Json(PublishedNotice { version: signed.notice.version.to_string(), peers }))
}

/// Asks every provider for the newest notice of a release, and gives the one that the node then has.
#[utoipa::path(get, path = "/v1/notice", tag = "node", security(("token" = [])),
    responses(
        (status = 200, description = "The newest notice", body = NewestNotice),
        (status = 401, description = "`bad_token`", body = ErrorBody),
    )
)]
async fn newest_notice(State(keeper): State<Arc<Keeper>>) -> Json<NewestNotice> {
    let poll = keeper.compare_with_providers().await;
    let state = keeper.state.lock().await;
    let (version, serial) =
        state.book.announcement().map(|it| (it.version.to_string(), it.serial)).unzip();
    let release_key = state.book.release_key().map(String::from);
    Json(NewestNotice { version, serial, release_key, poll })
}

fn not_saved(cause: std::io::Error) -> ApiError {
    let message =
        format!("the node has taken it and passed it to its peers, but cannot save it: {cause}");
    ApiError::new(StatusCode::INSUFFICIENT_STORAGE, "not_saved", message)
}
