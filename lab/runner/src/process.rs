//! Child processes that cannot outlive the runner.
//!
//! A child is killed when its handle is dropped, and its ports are free by the time that returns. If the runner itself is killed, the child finds
//! its standard input closed and exits; a paused one, which reads nothing, is ended by the kernel.

use std::ffi::OsStr;
use std::fs::File;
use std::path::Path;
use std::process::{Child, Command, ExitStatus};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, Lines};

/// How long a child may take over a line of input before it counts as stuck.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);
/// How long after closing its output a child may take to exit.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);
/// How often the runner looks whether a child has exited. To be told would take an open file for each.
const EXIT_POLL: Duration = Duration::from_millis(5);
/// The runner's own threads.
const MOST_THREADS: usize = 8;
/// How much of a log is quoted when its process fails.
const LOG_TAIL_LINES: usize = 4;

/// A child that takes and gives one JSON value a line.
pub struct Process {
    child: Child,
    channel: Lines<BufReader<Box<dyn Channel>>>,
    log: Box<Path>,
}

trait Channel: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Channel for T {}

/// Gives the child one socket as both its input and its output, which takes one open file here.
#[cfg(unix)]
fn attach(command: &mut Command) -> Result<Box<dyn Channel>> {
    use std::os::fd::OwnedFd;
    use std::os::unix::{net::UnixStream, process::CommandExt};
    let (ours, theirs) = UnixStream::pair()?;
    command.stdin(OwnedFd::from(theirs.try_clone()?)).stdout(OwnedFd::from(theirs));
    // Ctrl-C then reaches the runner alone, which ends its children in order.
    command.process_group(0);
    ours.set_nonblocking(true)?;
    Ok(Box::new(tokio::net::UnixStream::from_std(ours)?))
}

#[cfg(not(unix))]
fn attach(_command: &mut Command) -> Result<Box<dyn Channel>> {
    anyhow::bail!("running a network of processes needs a Unix system")
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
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
            .stderr(errors.with_context(|| format!("cannot write {}", log.display()))?);
        let channel = BufReader::with_capacity(1024, attach(&mut command)?).lines();
        fix_addresses_of_children();
        let child =
            command.spawn().with_context(|| format!("cannot start {}", binary.display()))?;
        Ok(Self { child, channel, log: log.into() })
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub async fn send(&mut self, value: &impl Serialize) -> Result<()> {
        let mut line = serde_json::to_vec(value)?;
        line.push(b'\n');
        Ok(tokio::time::timeout(SEND_TIMEOUT, self.channel.get_mut().write_all(&line)).await??)
    }

    /// The next line that is a `T`, or `None` once the child has gone. Other lines are skipped, so
    /// that another build may say more. Cancel safe.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Option<T> {
        loop {
            if let Ok(value) = serde_json::from_str(&self.channel.next_line().await.ok()??) {
                return Some(value);
            }
        }
    }

    /// Ends the child at once, and returns when its files and ports are free.
    pub async fn kill(mut self) {
        let _ = self.child.kill();
        let _ = self.exit().await;
    }

    async fn exit(&mut self) -> std::io::Result<ExitStatus> {
        loop {
            match self.child.try_wait()? {
                Some(status) => return Ok(status),
                None => tokio::time::sleep(EXIT_POLL).await,
            }
        }
    }

    /// Says how a child that has failed ended, ending it if need be.
    pub async fn cause_of_death(mut self) -> String {
        if tokio::time::timeout(EXIT_TIMEOUT, self.exit()).await.is_err() {
            let _ = self.child.kill();
        }
        let status = self.exit().await.map_or_else(|e| e.to_string(), |s| s.to_string());
        let log = std::fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        format!("{status}: {}", lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join(" | "))
    }

    /// Freezes or thaws the child.
    #[cfg(unix)]
    pub fn set_paused(&self, paused: bool) -> Result<()> {
        use rustix::process::{Pid, Signal, kill_process};
        let pid = Pid::from_child(&self.child);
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
