//! Files, processes and terminals that behave alike on Linux, macOS and Windows.
//!
//! `unix.rs` and `windows.rs` have the same functions. Unsafe code is in `win32.rs`, `restart.rs` and `session.rs`, but for two
//! calls in `unix.rs` and one in `beacon/locks.rs`.

pub mod beacon;
pub mod file;
#[cfg_attr(unix, path = "login/unix.rs")]
#[cfg_attr(windows, path = "login/windows.rs")]
pub mod login;
pub mod marker;
#[cfg(windows)]
pub mod restart;
pub mod secrets;
#[cfg(windows)]
mod session;
pub mod text;
mod whole;
#[cfg(windows)]
mod win32;

#[cfg_attr(unix, path = "unix.rs")]
#[cfg_attr(windows, path = "windows.rs")]
mod system;

#[cfg(windows)]
pub use session::on_session_end;
#[cfg(unix)]
pub use system::stop_signals;
pub use system::{
    Awake, become_background_process, is_pasting, is_stderr_a_file, machine_memory, spawn_detached,
};

/// The lines of a paste follow each other sooner than this, and typed ones don't.
const PASTE_GAP: std::time::Duration = std::time::Duration::from_millis(300);
