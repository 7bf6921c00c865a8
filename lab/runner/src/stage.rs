//! What all parts of one machine's run share.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};

use kestrel_scenario::{Calls, Host, Millis, Seen};
use tokio::sync::watch;

use crate::clock::Stopwatch;
use crate::layout::Layout;
use crate::record::Recorder;
use crate::world::Prepared;

/// A process that works runs at least once a second, so a shorter gap than this may be no stall.
const SHORTEST_STALL_MS: Millis = 3_000;

pub struct Stage {
    /// The build under test.
    pub binary: PathBuf,
    /// Holds the data folders.
    pub work: PathBuf,
    pub logs: PathBuf,
    pub seed: u64,
    pub layout: Layout,
    pub world: Prepared,
    /// What every process adds to its wall clock, so that a cached world has only just ended.
    pub clock_offset_s: i64,
    /// Whether lines add their delay, or leave that to the real network.
    pub simulate_delay: bool,
    pub watch: Stopwatch,
    pub recorder: Recorder,
    /// Why the run was aborted.
    pub failure: watch::Sender<Option<String>>,
    pub pulse: Mutex<Pulse>,
}

/// What the hosts leave for the runner's reading in each second.
#[derive(Default)]
pub struct Pulse {
    /// The process of each host that runs and is not paused.
    pub running: BTreeMap<Host, u32>,
    /// The nodes' calls since the last reading, by the second in which they were told. A starved runner's
    /// readings are far apart, and one line for each call would make a record large.
    pub calls: BTreeMap<u64, Calls>,
}

impl Stage {
    pub fn pulse(&self) -> MutexGuard<'_, Pulse> {
        self.pulse.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn observe(&self, seen: Seen) {
        self.recorder.observe(self.watch.now(), seen);
    }

    /// Records it if a host, or with none the runner, has not run for unusually long.
    pub fn stood_still(&self, host: Option<Host>, for_ms: Millis) {
        if for_ms >= SHORTEST_STALL_MS {
            self.observe(Seen::Stalled { host, for_ms });
        }
    }

    /// Tells whoever watches the run.
    pub fn note(&self, text: String) {
        eprintln!("{:8.3} s  {text}", self.watch.now() as f64 / 1e3);
    }

    /// The time of the run at a reading of the lab's clocks, in Unix milliseconds.
    pub fn at_lab_time(&self, lab_ms: u64) -> Millis {
        self.watch.at_unix_ms(lab_ms.saturating_add_signed(-self.clock_offset_s * 1000))
    }

    /// Ends the run, because the lab itself can't go on.
    pub fn abort(&self, cause: String) {
        self.failure.send_if_modified(|first| first.is_none() && first.replace(cause).is_none());
    }

    /// Completes when the run is aborted.
    pub async fn failed(&self) -> anyhow::Error {
        let mut failure = self.failure.subscribe();
        let first = failure.wait_for(Option::is_some).await.ok().and_then(|first| first.clone());
        anyhow::anyhow!(first.unwrap_or_default())
    }

    pub fn folder(&self, host: Host) -> PathBuf {
        self.work.join(file_name(host))
    }

    pub fn log(&self, host: Host) -> PathBuf {
        self.logs.join(file_name(host) + ".log")
    }

    pub fn network_file(&self) -> PathBuf {
        self.work.join("network.toml")
    }
}

fn file_name(host: Host) -> String {
    host.to_string().replace(' ', "-")
}
