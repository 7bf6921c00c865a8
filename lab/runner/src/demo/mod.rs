//! `kestrel demo`: a small network of real processes, and a guided tour of it.

mod regulars;
mod release;
mod tour;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kestrel_protocol::limits::MAX_MONITORS;
use kestrel_scenario::{Line, Mode, Options, Report, Timeline};
use tokio::time::{Instant, sleep_until};

use crate::clock::unix_ms;
use crate::company::{Company, Venue};
use crate::layout::Layout;
use crate::member::Cue;
use crate::play::{cast, head, keep_record};
use crate::record::{Record, Recorder};
use crate::verdict::{Evidence, OutsideFaults};
use crate::{folders, process};

const SCENARIO: &str = include_str!("demo.toml");

/// Runs until Ctrl-C or, if `duration` is given, until that is over and the tour has ended.
/// It succeeds only if a swap became final and every promise held.
pub fn run(binary: PathBuf, duration: Option<Duration>) -> Result<()> {
    let folder = tempfile::Builder::new().prefix("kestrel-demo-").tempdir()?;
    let result = process::supervise(show(binary, folder.path(), duration));
    folders::remove_tree(folder.path());
    result
}

async fn show(binary: PathBuf, folder: &Path, duration: Option<Duration>) -> Result<()> {
    let end = duration.and_then(|duration| Instant::now().checked_add(duration));
    let mut company = tokio::select! {
        company = open(binary, folder) => company?,
        () = kestrel_node::interrupted() => bail!("interrupted"),
    };
    let stage = company.stage.clone();
    let mut toured = false;
    let visit = async {
        let _trading = regulars::start(&company).await?;
        tour::lead(&mut company).await?;
        toured = true;
        tour::say(match end {
            Some(_) => "The tour is over.",
            None => "The tour is over. The network runs until Ctrl-C; try the commands above.",
        });
        match end {
            Some(end) => sleep_until(end).await,
            None => std::future::pending().await,
        }
        anyhow::Ok(())
    };
    tokio::select! {
        result = visit => result?,
        error = keep_record(&stage) => return Err(error),
        error = stage.failed() => return Err(error),
        () = kestrel_node::interrupted() => {}
    }
    ensure!(toured, "interrupted before the tour was over");

    company.finish().await?;
    let mut timeline = Timeline::clone(&company.timeline);
    company.leave().await;
    let record = stage.recorder.with(Record::clone);
    let summary = Evidence::gather(&mut timeline, vec![record], &OutsideFaults::default())?.judge();
    let report = Report::new(&timeline, &summary);
    tour::say(&format!(
        "{} replies were checked against the reference validator, and {} had a wrong balance.",
        report.replies_checked, report.wrong_balances
    ));
    ensure!(report.passed(), "a promise was broken:\n{}", report.violations.join("\n"));
    Ok(())
}

async fn open(binary: PathBuf, folder: &Path) -> Result<Company> {
    let file = folder.join("demo.toml");
    std::fs::write(&file, SCENARIO).context("cannot write to the temporary folder")?;
    let options = Options { mode: Mode::Real, nodes: None, seed: unix_ms(), size: None };
    let monitors = vec![Line::PROVIDER; MAX_MONITORS];
    let timeline = Arc::new(Timeline { monitors, ..Timeline::load(&file, options)? });
    tour::say(&format!(
        "Starting {} miners, {} providers, {} monitors and {} lite nodes, each its own process.",
        timeline.world.miners,
        timeline.providers.len(),
        timeline.monitors.len(),
        timeline.nodes.len()
    ));
    let layout = Layout::local(cast(&timeline))?;
    let recorder = Recorder::create(&folder.join("demo.record"), head(&timeline, &layout, None)?)?;
    let now = unix_ms() / 1000;
    let venue = Venue {
        binary,
        cache: folder.join("cache"),
        proofs: None,
        work: folder.into(),
        logs: folder.into(),
        layout,
        simulate_delay: true,
        end_time: now as u32,
        history_ends_at: Some(now),
    };
    let stage = venue.into_stage(&timeline, recorder).await?;
    let mut company = Company::assemble(stage.clone(), timeline).await?;
    company.settle().await?;
    company.fleet.cue_all(|| Cue::TimeZero).await;
    stage.watch.start_at(unix_ms());
    Ok(company)
}
