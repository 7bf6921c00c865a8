//! `kestrel lab merge` and `kestrel lab record`: from the files of a run to its report.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kestrel_scenario::{Observation, Report, Seen};
use serde_json::{Value, json};

use crate::play::{digest, load};
use crate::record::{self, Record};
use crate::verdict::{self, OutsideFaults};

/// Checks the records found at or under `paths`, and writes the report into `out`.
pub fn merge(
    scenario: &Path,
    paths: &[PathBuf],
    outside: &OutsideFaults,
    out: &Path,
) -> Result<Report> {
    let mut records = Vec::new();
    for path in paths {
        ensure!(path.exists(), "there is no {}", path.display());
        find_records(path, &mut records)?;
    }
    let run = records.first().context("no record was found there")?.head.run.clone();
    let mut timeline = load(scenario, Some(run.nodes), run.seed, Some(run.size))?;
    ensure!(digest(&timeline)? == run.digest, "these records are not of {}", scenario.display());
    let machines = machine_figures(&records);
    let summary = verdict::judge(&mut timeline, records, outside)?;
    let report = Report::new(&timeline, &summary);
    fs::create_dir_all(out)
        .and_then(|()| report.write(out))
        .and_then(|()| fs::write(out.join("machines.json"), format!("{machines:#}\n")))
        .with_context(|| format!("cannot write to {}", out.display()))?;
    Ok(report)
}

/// What one record holds, in order of time.
pub fn observations(record: &Path) -> Result<Vec<Observation>> {
    let mut observations = Record::read(record)?.observations;
    observations.sort_by_key(verdict::order);
    Ok(observations)
}

fn find_records(path: &Path, records: &mut Vec<Record>) -> Result<()> {
    if path.is_dir() {
        for entry in fs::read_dir(path)? {
            find_records(&entry?.path(), records)?;
        }
    } else if path.extension().is_some_and(|extension| extension == record::EXTENSION) {
        records.push(Record::read(path)?);
    }
    Ok(())
}

/// What the report leaves out: how loaded the machines were, and what the providers sent.
fn machine_figures(records: &[Record]) -> Value {
    let mut by_second = BTreeMap::<u64, (Vec<f64>, f64)>::new();
    for record in records {
        for observation in &record.observations {
            let Seen::HostCpu { busy } = observation.seen else { continue };
            let (all, server) = by_second.entry(observation.at / 1000).or_default();
            all.push(busy);
            if !record.head.providers.is_empty() {
                *server = server.max(busy);
            }
        }
    }
    let cpu = by_second.into_iter().map(|(second, (mut all, server))| {
        all.sort_by(f64::total_cmp);
        let (median, busiest) = (all[all.len() / 2], all.last());
        json!({ "second": second, "median": median, "busiest": busiest, "busiest_server": server })
    });
    let sent = records.iter().flat_map(|record| &record.provider_sent);
    let sent =
        sent.map(|(at, provider, bytes)| json!({ "ms": at, "provider": provider, "bytes": bytes }));
    json!({ "cpu": cpu.collect::<Vec<_>>(), "provider_sent": sent.collect::<Vec<_>>() })
}
