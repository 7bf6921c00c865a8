//! `kestrel lab merge` and `kestrel lab record`: from the files of a run to its report.

use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kestrel_scenario::{Observation, Report};

use crate::machine_figures::{self, EventWaits};
use crate::phases;
use crate::play::{digest, load};
use crate::record::{self, Record};
use crate::verdict::{self, Evidence, OutsideFaults};

pub struct Merged {
    pub report: Report,
    /// The waits of the timed sample alone.
    pub sample: EventWaits,
}

/// Checks the records found at or under `paths`, and writes the report into `out`. The
/// `sample` machines are also timed apart.
pub fn merge(
    scenario: &Path,
    paths: &[PathBuf],
    outside: &OutsideFaults,
    sample: Option<RangeInclusive<u32>>,
    out: &Path,
) -> Result<Merged> {
    let mut records = Vec::new();
    for path in paths {
        ensure!(path.exists(), "there is no {}", path.display());
        find_records(path, &mut records)?;
    }
    let run = records.first().context("no record was found there")?.head.run.clone();
    let mut timeline = load(scenario, Some(run.nodes), run.seed, Some(run.size))?;
    ensure!(digest(&timeline)? == run.digest, "these records are not of {}", scenario.display());
    let evidence = Evidence::gather(&mut timeline, records, outside)?;
    let report = Report::new(evidence.timeline, &evidence.judge());
    let phases = phases_on(&evidence, sample.as_ref());
    let sample = sample.map(|it| machine_figures::waits_on(&evidence, it)).unwrap_or_default();
    let machines = machine_figures::all(&evidence, &sample);
    fs::create_dir_all(out)
        .and_then(|()| report.write(out))
        .and_then(|()| fs::write(out.join("machines.json"), format!("{machines:#}\n")))
        .and_then(|()| fs::write(out.join("phases.md"), phases))
        .with_context(|| format!("cannot write to {}", out.display()))?;
    Ok(Merged { report, sample })
}

/// Of the timed sample if there is one. Machine 0 knows what reached the miners.
fn phases_on(evidence: &Evidence, sample: Option<&RangeInclusive<u32>>) -> String {
    let is_wanted = |machine| machine == 0 || sample.is_none_or(|it| it.contains(&machine));
    let records = evidence.records.iter().filter(|record| is_wanted(record.head.machine));
    let mut all = Vec::from_iter(records.flat_map(|record| &record.observations));
    all.sort_by_key(|observation| verdict::order(observation));
    phases::tables(evidence.timeline, &all)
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
