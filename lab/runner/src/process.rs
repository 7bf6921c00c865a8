//! Child processes that cannot outlive the runner.
//!
//! A child is killed when its handle is dropped. If the runner itself is killed, the child finds
//! its standard input closed and exits; a paused one, which reads nothing, is ended by the kernel.

use std::ffi::OsStr;
use std::fs::File;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

/// How long a child may take over a line of input before it counts as stuck.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);
/// How long after closing its output a child may take to exit.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);
/// The runner's own threads.
const MOST_THREADS: usize = 8;
/// How much of a log is quoted when its process fails.
const LOG_TAIL_LINES: usize = 4;

/// A child that takes and gives one JSON value a line.
pub struct Process {
    child: Child,
    input: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
    log: Box<Path>,
}

impl Process {
    /// Standard error is appended to `log`.
    pub fn spawn(
        binary: &Path,
        args: impl IntoIterator<Item = impl AsRef<OsStr>>,
        log: &Path,
    ) -> Result<Self> {
        let errors = File::options().create(true).append(true).open(log);
        let mut command = Command::new(binary);
        command
            .args(args)
            .env_remove("KESTREL_DATA_DIR")
            .env_remove("KESTREL_API")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(errors.with_context(|| format!("cannot write {}", log.display()))?)
            .kill_on_drop(true);
        // Ctrl-C then reaches the runner alone, which ends its children in order.
        #[cfg(unix)]
        command.process_group(0);
        fix_addresses_of_children();
        let mut child =
            command.spawn().with_context(|| format!("cannot start {}", binary.display()))?;
        let input = child.stdin.take().context("the child has no input")?;
        let output = child.stdout.take().context("the child has no output")?;
        let output = BufReader::with_capacity(1024, output).lines();
        Ok(Self { child, input, output, log: log.into() })
    }

    pub fn id(&self) -> Option<u32> {
        self.child.id()
    }

    pub async fn send(&mut self, value: &impl Serialize) -> Result<()> {
        let mut line = serde_json::to_vec(value)?;
        line.push(b'\n');
        Ok(tokio::time::timeout(SEND_TIMEOUT, self.input.write_all(&line)).await??)
    }

    /// The next line that is a `T`, or `None` once the child has gone. Other lines are skipped, so
    /// that another build may say more. Cancel safe.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Option<T> {
        loop {
            if let Ok(value) = serde_json::from_str(&self.output.next_line().await.ok()??) {
                return Some(value);
            }
        }
    }

    /// Ends the child at once, and returns when its files and ports are free.
    pub async fn kill(mut self) {
        let _ = self.child.kill().await;
    }

    /// Says how a child that has failed ended, ending it if need be.
    pub async fn cause_of_death(mut self) -> String {
        if tokio::time::timeout(EXIT_TIMEOUT, self.child.wait()).await.is_err() {
            let _ = self.child.start_kill();
        }
        let status = self.child.wait().await.map_or_else(|e| e.to_string(), |s| s.to_string());
        let log = std::fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        format!("{status}: {}", lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join(" | "))
    }

    /// Freezes or thaws the child.
    #[cfg(unix)]
    pub fn set_paused(&self, paused: bool) -> Result<()> {
        use rustix::process::{Pid, Signal, kill_process};
        let pid =
            self.id().and_then(|id| Pid::from_raw(id as i32)).context("the child has gone")?;
        Ok(kill_process(pid, if paused { Signal::STOP } else { Signal::CONT })?)
    }

    #[cfg(not(unix))]
    pub fn set_paused(&self, _paused: bool) -> Result<()> {
        anyhow::bail!("pausing a process needs a Unix system")
    }
}

/// Has this thread's children load their code at one address, and not each at a random one.
///
/// A core predicts branches by address. With dozens of nodes to a core, each would otherwise start every turn
/// with no predictions at all. Containers may refuse this, which costs only time.
fn fix_addresses_of_children() {
    #[cfg(target_os = "linux")]
    {
        use nix::sys::personality::{self, Persona};
        let _ =
            personality::get().and_then(|now| personality::set(now | Persona::ADDR_NO_RANDOMIZE));
    }
}

/// Runs `work`, and leaves none of the children that it started.
pub fn supervise<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let threads = crate::usage::cores().min(MOST_THREADS);
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(threads).enable_all().build()?;
    let result = runtime.block_on(work);
    // This drops every task, and a task's children are killed with it.
    runtime.shutdown_timeout(EXIT_TIMEOUT);
    result
}

/// Called by a child. Other Unix systems hang up on a paused child whose parent has gone.
pub fn die_with_parent() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL));
}
