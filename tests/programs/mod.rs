//! Running programs as a user does.
#![allow(dead_code, reason = "each test program uses a part")]

use std::ffi::OsString;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;

/// Only ever reached by a test that has failed.
const PATIENCE: Duration = Duration::from_secs(180);
const SHOWN_LOG_BYTES: usize = 6_000;

/// A process that ends with its test.
pub struct Running(pub Child);

impl Running {
    pub fn signal(&self, name: &str) {
        signal(&self.0, name);
    }

    /// Returns once the process stands still, which on a busy machine is some time after the signal.
    pub fn pause(&self) {
        self.signal("STOP");
        let Ok(threads) = std::fs::read_dir(format!("/proc/{}/task", self.0.id())) else { return };
        for thread in threads.flatten() {
            eventually(|| match std::fs::read_to_string(thread.path().join("status")) {
                Ok(status) if !status.contains("T (stopped)") => Err("a thread still runs"),
                _ => Ok(()),
            });
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if std::thread::panicking()
            && let Ok(Some(status)) = self.0.try_wait()
        {
            eprintln!("Process {} had ended before the test failed: {status}", self.0.id());
        }
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A folder that goes with its test. If the test fails, it first prints the end of each log in it.
pub struct TestFolder(TempDir);

impl TestFolder {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for TestFolder {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        let paths = std::fs::read_dir(self.path()).into_iter().flatten().flatten();
        for log in paths.map(|it| it.path()).filter(|it| it.extension() == Some("log".as_ref())) {
            let bytes = std::fs::read(&log).unwrap_or_default();
            let end = &bytes[bytes.len().saturating_sub(SHOWN_LOG_BYTES)..];
            eprintln!("The end of {}:\n{}", log.display(), String::from_utf8_lossy(end));
        }
    }
}

/// Sends a signal such as `TERM`.
pub fn signal(child: &Child, name: &str) {
    let kill = Command::new("sh").arg("-c").arg(format!("kill -{name} {}", child.id())).status();
    assert!(kill.unwrap().success());
}

/// Its port lies below those that the system hands out, so no connection takes it before it is used.
pub fn free_address() -> SocketAddr {
    static TRIED: AtomicU32 = AtomicU32::new(0);
    loop {
        let turn = std::process::id() % 100 * 100 + TRIED.fetch_add(1, Ordering::Relaxed);
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, 20_000 + (turn % 10_000) as u16));
        if TcpStream::connect(address).is_err() {
            return address;
        }
    }
}

/// Tries until `attempt` succeeds, and otherwise fails with its last error.
#[track_caller]
pub fn eventually<T, E: std::fmt::Display>(mut attempt: impl FnMut() -> Result<T, E>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(error) => assert!(Instant::now() < deadline, "gave up waiting: {error}"),
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Keeps the developer's own settings, such as their data folder, from `command`.
pub fn forget_settings(command: &mut Command) -> &mut Command {
    let is_setting = |name: &OsString| name.to_string_lossy().starts_with("KESTREL_");
    let names = std::env::vars_os().map(|(name, _)| name).filter(is_setting);
    names.fold(command, Command::env_remove)
}

/// `kestrel` with a line of arguments, in `folder`.
pub fn command(folder: &Path, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel"));
    command.current_dir(folder).args(line.split_whitespace()).stdin(Stdio::null());
    forget_settings(&mut command);
    command
}

/// Runs `command` until it writes to a file, at which the system kills it. Gives the files that it
/// has left in `folder`.
#[cfg(target_os = "linux")]
pub fn left_by_a_kill(command: &Command, folder: &Path) -> Vec<OsString> {
    let mut limited = Command::new("sh");
    let script = r#"ulimit -c 0 && ulimit -f 0 && exec env --default-signal=XFSZ "$@""#;
    limited.args(["-c", script, "sh"]);
    limited.arg(command.get_program()).args(command.get_args());
    let output = forget_settings(&mut limited).current_dir(command.get_current_dir().unwrap());
    let output = output.output().unwrap();
    assert_eq!(output.status.code(), None, "{output:?}");
    std::fs::read_dir(folder).unwrap().map(|file| file.unwrap().file_name()).collect()
}

/// What a command printed, or all that it said if it failed.
pub fn text(Output { status, stdout, stderr }: Output) -> Result<String, String> {
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if status.success() { Ok(text(stdout)) } else { Err(text(stdout) + &text(stderr)) }
}

pub fn json(output: Output) -> Result<Value, String> {
    text(output).map(|text| serde_json::from_str(&text).unwrap())
}

/// What a command prints under `--json`, or its complaint.
pub fn kestrel(folder: &Path, line: &str) -> Result<Value, String> {
    json(command(folder, line).arg("--json").output().unwrap())
}

/// Requires a command to fail, and to say `complaint`.
#[track_caller]
pub fn refuses(command: &mut Command, complaint: &str) -> String {
    let said = text(command.output().unwrap()).expect_err(complaint);
    assert!(said.contains(complaint), "wanted {complaint:?}, got {said}");
    said
}
