//! Logs of the long-running commands. They go to stderr.

use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Context as _;
use serde::{Deserialize, Serialize};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::prelude::*;

const QUEUED_LINES: usize = 1024;
/// How long a program that is ending waits for stderr to take its last lines.
const FLUSH_PATIENCE: Duration = Duration::from_secs(1);

static QUEUE: OnceLock<Queue> = OnceLock::new();

#[derive(Clone, Copy, Default, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

pub fn level(name: Option<&str>) -> anyhow::Result<LevelFilter> {
    let name = name.map(str::trim).filter(|name| !name.is_empty()).unwrap_or("info");
    name.parse()
        .ok()
        .with_context(|| format!("{name:?} is not a log level: use error, warn, info or debug"))
}

pub fn start(level: LevelFilter, format: LogFormat) {
    let colour = io::stderr().is_terminal() && std::env::var_os("NO_COLOR").is_none();
    // A file waits for no reader, and must have the last lines before a crash.
    let writer = match (!kestrel_os::is_stderr_a_file()).then(|| Queue::start(io::stderr())) {
        Some(Ok(queue)) => {
            let queue = QUEUE.get_or_init(|| queue);
            BoxMakeWriter::new(move || queue)
        }
        _ => BoxMakeWriter::new(io::stderr),
    };
    // A closed or full stderr must not take the node down with it.
    let log = tracing_subscriber::fmt()
        .with_writer(writer)
        .log_internal_errors(false)
        .with_max_level(level);
    // The QUIC library warns of each bad packet, so a stranger could fill the log.
    let targets = Targets::new().with_default(level).with_target("quinn_proto", LevelFilter::OFF);
    match format {
        LogFormat::Text => log.with_ansi(colour).with_target(false).finish().with(targets).init(),
        LogFormat::Json => log.json().flatten_event(true).finish().with(targets).init(),
    }
}

/// Call it before the program ends.
pub fn flush() {
    QUEUE.get().inspect(|queue| queue.drain(FLUSH_PATIENCE));
}

/// Lines on their way to a terminal or a pipe, which may be paused for any time. Those that find no
/// room are dropped, so that no thread of the node ever waits.
struct Queue {
    lines: SyncSender<Vec<u8>>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    unwritten: AtomicUsize,
    dropped: AtomicUsize,
}

impl Queue {
    fn start(mut output: impl Write + Send + 'static) -> io::Result<Self> {
        let ((lines, queued), counts) =
            (sync_channel::<Vec<u8>>(QUEUED_LINES), Arc::<Counts>::default());
        let queue = Self { lines, counts: counts.clone() };
        std::thread::Builder::new().name("log".into()).spawn(move || {
            for line in queued {
                let _ = output.write_all(&line);
                if counts.unwritten.load(SeqCst) == 1
                    && let lines @ 1.. = counts.dropped.swap(0, SeqCst)
                {
                    tracing::warn!(lines, "left lines out of the log while nothing read it");
                }
                counts.unwritten.fetch_sub(1, SeqCst);
            }
        })?;
        Ok(queue)
    }

    fn drain(&self, patience: Duration) {
        let start = Instant::now();
        while self.counts.unwritten.load(SeqCst) > 0 && start.elapsed() < patience {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

/// The subscriber writes each line with one call.
impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.counts.unwritten.fetch_add(1, SeqCst);
        if self.lines.try_send(line.to_vec()).is_err() {
            self.counts.dropped.fetch_add(1, SeqCst);
            self.counts.unwritten.fetch_sub(1, SeqCst);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_level_is_the_default() {
        assert_eq!(level(Some("")).unwrap(), LevelFilter::INFO);
    }

    #[test]
    fn a_pipe_that_nobody_reads_costs_whole_lines_and_no_wait() {
        let (reader, writer) = io::pipe().unwrap();
        let queue = Queue::start(writer).unwrap();
        let line = "x".repeat(999) + "\n";
        (0..3 * QUEUED_LINES).for_each(|_| (&queue).write_all(line.as_bytes()).unwrap());
        drop(queue);
        let log = io::read_to_string(reader).unwrap();
        let kept = log.lines().count();
        assert!((QUEUED_LINES..3 * QUEUED_LINES).contains(&kept), "{kept}");
        assert!(log == line.repeat(kept));
    }
}
