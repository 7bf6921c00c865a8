//! `/v1/providers` and `/metrics`, which ask the machine for its report.

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use kestrel_network::Provider;
use kestrel_protocol::limits::MAX_LAG;
use kestrel_protocol::{ProviderReport, Reason, Standing};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiError, BlameEntry, Block, Condition, ProviderEntry, ProvidersReply};
use crate::Handle;

pub const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn routes() -> OpenApiRouter<Handle> {
    OpenApiRouter::new().routes(routes!(providers)).routes(routes!(metrics))
}

/// Each provider's tip and standing, and the evidence against it.
#[utoipa::path(get, path = "/v1/providers", tag = "node", responses(
    (status = 200, description = "In the roster's order", body = ProvidersReply),
))]
async fn providers(State(handle): State<Handle>) -> Result<Json<ProvidersReply>, ApiError> {
    let report = handle.report().await.ok_or_else(ApiError::stopping)?;
    let (view, newest) = (handle.view(), handle.newest_roster());
    let entries = report.providers.into_iter().zip(&report.roster.providers);
    Ok(Json(ProvidersReply {
        condition: Condition::from(&view),
        block: view.block().into(),
        target: view.target.into(),
        roster: newest.number,
        providers: entries
            .map(|(mut report, listed)| {
                // The cross-check keeps a standing for longer than the node stays synced on it.
                if view.reason == Reason::NoProvider && report.standing == Standing::Current {
                    report.standing = Standing::Silent;
                }
                let checking = is_being_checked(&report, view.reason, view.target.height);
                entry(report, newest.find(&listed.key).unwrap_or(listed), checking)
            })
            .collect(),
    }))
}

/// A provider far from the best chain stays `Current` while it may yet dissent, and every provider
/// is `Silent` until it has had the time to answer. Neither is a finding to show as one.
fn is_being_checked(report: &ProviderReport, reason: Reason, best_height: u32) -> bool {
    let is_far = report.fork_height.is_none_or(|shared| shared + MAX_LAG < best_height);
    match report.standing {
        Standing::Current | Standing::Silent if reason == Reason::Starting => true,
        Standing::Current => is_far && report.dissents.is_empty(),
        _ => false,
    }
}

fn entry(report: ProviderReport, listed: &Provider, checking: bool) -> ProviderEntry {
    let blame = report.blame.map(|blame| BlameEntry {
        reason: blame.evidence.to_string(),
        evidence: blame.evidence,
        count: blame.count,
        until_unix: blame.until_unix,
    });
    ProviderEntry {
        id: report.provider,
        name: listed.name.clone(),
        key: listed.key.to_string(),
        addresses: listed.addresses.iter().map(ToString::to_string).collect(),
        standing: report.standing,
        checking,
        reason: match &blame {
            _ if checking => "still being checked".to_owned(),
            Some(blame) if report.standing == Standing::Blamed => blame.reason.clone(),
            _ if report.standing == Standing::Current && report.replaying => {
                "has the best chain, and is still replaying it".to_owned()
            }
            _ => report.standing.to_string(),
        },
        tip: report.tip.map(Block::from),
        fork_height: report.fork_height,
        heard_ms_ago: report.heard_ms_ago,
        dissents: report.dissents.into_iter().map(Block::from).collect(),
        overruled: report.overruled,
        blame,
    }
}

/// Counters and timings for Prometheus.
#[utoipa::path(get, path = "/metrics", tag = "node", responses(
    (status = 200, description = "OpenMetrics text", body = String, content_type = "application/openmetrics-text"),
))]
async fn metrics(State(handle): State<Handle>) -> Result<impl IntoResponse, ApiError> {
    let report = handle.report().await.ok_or_else(ApiError::stopping)?;
    let has_update = handle.update().is_some();
    let page = handle.0.metrics.render(&handle.view(), &report, handle.traffic(), has_update);
    Ok(([(header::CONTENT_TYPE, OPEN_METRICS)], page))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_provider_is_not_called_up_to_date_before_that_is_known() {
        for (standing, shared, reason, expected) in [
            (Standing::Current, 200, Reason::Current, false),
            (Standing::Current, 198, Reason::Current, false),
            (Standing::Current, 197, Reason::Current, true),
            (Standing::Current, 50, Reason::CatchingUp, true),
            (Standing::Current, 200, Reason::Starting, true),
            (Standing::Silent, 200, Reason::Starting, true),
            (Standing::Behind, 50, Reason::Current, false),
            (Standing::Blamed, 200, Reason::Starting, false),
        ] {
            let report = ProviderReport {
                provider: 0,
                standing,
                is_current: false,
                up_to_date: false,
                presence: Default::default(),
                stuck_at: None,
                signs_annex: true,
                seems_dead: false,
                busy: false,
                heard_at: None,
                tip: None,
                replaying: false,
                fork_height: Some(shared),
                clock: None,
                heard_ms_ago: None,
                dissents: Vec::new(),
                overruled: false,
                blame: None,
                conflicts: None,
            };
            assert_eq!(is_being_checked(&report, reason, 200), expected, "{report:?} {reason:?}");
        }
    }

    #[test]
    fn an_entry_from_a_node_of_release_5b2e521_can_be_read() {
        let entry = serde_json::json!({
            "id": 0, "name": "first", "key": "00", "addresses": [], "standing": "current",
            "reason": "", "dissents": [], "overruled": false,
        });
        assert!(!serde_json::from_value::<ProviderEntry>(entry).unwrap().checking);
    }
}
