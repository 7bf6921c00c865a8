//! `/v1/monitor`: what a monitor has seen of each provider.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use kestrel_network::Provider;
use kestrel_protocol::{IndexFaults, Observation, ProviderReport, Standing, Symptom};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{ApiError, Block};
use crate::Handle;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MonitorReply {
    /// Whether the roster lists this monitor. Nodes ask it only then.
    pub listed: bool,
    /// Whether most of the roster answer it. If not, it doubts its own line, and reports no outage.
    pub online: bool,
    /// The best undisputed block that it knows of.
    pub target: Block,
    /// The last block of its own index. Null until that is whole, and until then it ends no wait for a provider
    /// that lacks blocks.
    pub indexed: Option<Block>,
    /// In the roster's order.
    pub providers: Vec<MonitoredProvider>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MonitoredProvider {
    pub name: String,
    /// As in `/v1/providers`.
    #[schema(value_type = String, example = "current")]
    pub standing: Standing,
    pub tip: Option<Block>,
    /// The worst that the monitor reports of it: `unheard`, `behind`, `late` or `replaying`.
    #[schema(value_type = Option<String>, example = "unheard")]
    pub outage: Option<Symptom>,
    /// How long that has lasted.
    pub outage_s: Option<u64>,
    /// What has been wrong with its index for 45 s: `unproved` if a root is unopened or false, or else `lacking`
    /// if its roots lack blocks.
    #[schema(value_type = Option<String>, example = "unproved")]
    pub index: Option<IndexFault>,
    /// The release that it says it runs. This is the provider's own text.
    pub version: Option<String>,
    /// How long its last answer to a nonce took.
    pub delay_ms: Option<u64>,
    /// The share of this monitor's run, from 0 to 1, in which it had no outage.
    pub uptime: Option<f64>,
    /// What the maintainer runs to drop it. Null unless it has an outage or an unproved index, or is blamed.
    pub drop_command: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IndexFault {
    Unproved,
    Lacking,
}

pub fn routes() -> OpenApiRouter<Handle> {
    OpenApiRouter::new().routes(routes!(monitor))
}

/// On a monitor, each provider's state, version, delay and uptime.
#[utoipa::path(get, path = "/v1/monitor", tag = "node", responses(
    (status = 200, description = "What the monitor has seen", body = MonitorReply),
    (status = 404, description = "`not_a_monitor`", body = super::ErrorBody),
))]
async fn monitor(State(handle): State<Handle>) -> Result<Json<MonitorReply>, ApiError> {
    let report = handle.report().await.ok_or_else(ApiError::stopping)?;
    let Some((observed, key)) = report.observations.zip(handle.config().monitor_key.as_ref())
    else {
        let message = "this is not a monitor; `kestrel monitor run` starts one";
        return Err(ApiError::new(StatusCode::NOT_FOUND, "not_a_monitor", message));
    };
    let rows = report.roster.providers.iter().zip(report.providers).zip(observed.providers);
    Ok(Json(MonitorReply {
        listed: report.roster.monitors.iter().any(|monitor| monitor.key == key.into()),
        online: observed.is_online,
        target: handle.view().target.into(),
        indexed: observed.root.map(|root| root.block.into()),
        providers: rows
            .map(|((listed, row), seen)| entry(listed, &row, seen, observed.indexes))
            .collect(),
    }))
}

fn entry(
    listed: &Provider,
    row: &ProviderReport,
    seen: Observation,
    faults: IndexFaults,
) -> MonitoredProvider {
    let lasted = |symptom| Some((symptom, seen.outage?.lasted(symptom)?.as_secs()));
    let (outage, outage_s) = Symptom::ALL.into_iter().find_map(lasted).unzip();
    let faults = [(faults.unproved, IndexFault::Unproved), (faults.lacking, IndexFault::Lacking)];
    let index = faults.into_iter().find(|(set, _)| set.contains(row.provider)).map(|(_, it)| it);
    let is_sick =
        outage.is_some() || index == Some(IndexFault::Unproved) || row.standing == Standing::Blamed;
    MonitoredProvider {
        name: listed.name.clone(),
        standing: row.standing,
        tip: row.tip.map(Block::from),
        outage,
        outage_s,
        index,
        delay_ms: seen.delay.map(|delay| delay.as_millis() as u64),
        uptime: seen.uptime(),
        version: seen.version,
        // A key needs no quoting in any shell.
        drop_command: is_sick.then(|| format!("kestrel roster drop {}", listed.key)),
    }
}
