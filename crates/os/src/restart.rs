//! Starting the program again on Windows, when a mapped page that can't be read is about to end it.
//!
//! Windows can't restart a process in place, so a new one takes over its arguments, console and streams.
#![allow(unsafe_code)]

use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use std::{env, io, thread};

use windows_sys::Win32::Foundation::EXCEPTION_IN_PAGE_ERROR;
use windows_sys::Win32::System::Diagnostics::Debug::{
    EXCEPTION_CONTINUE_SEARCH, EXCEPTION_POINTERS, SetUnhandledExceptionFilter,
};
use windows_sys::Win32::System::Threading::{GetCurrentProcess, TerminateProcess};

/// The successor, and the pause before it. The first thread to meet such a page holds this to the end.
static SUCCESSOR: Mutex<Option<(Command, Duration)>> = Mutex::new(None);
static IS_FORGONE: AtomicBool = AtomicBool::new(false);

/// The successor starts after `pause`, with `variable` set in its environment.
pub fn on_unreadable_page(variable: &str, pause: Duration) -> io::Result<()> {
    let mut command = Command::new(env::current_exe()?);
    command.args(env::args_os().skip(1)).env(variable, "1");
    *SUCCESSOR.lock().expect("nothing panics under this lock") = Some((command, pause));
    // SAFETY: the filter lives for ever.
    unsafe { SetUnhandledExceptionFilter(Some(filter)) };
    Ok(())
}

/// For a program that has been told to stop, which a successor would not know.
pub fn forgo() {
    IS_FORGONE.store(true, SeqCst);
}

unsafe extern "system" fn filter(fault: *const EXCEPTION_POINTERS) -> i32 {
    // SAFETY: the system passes live records.
    if unsafe { (*(*fault).ExceptionRecord).ExceptionCode } == EXCEPTION_IN_PAGE_ERROR
        && let Ok(mut successor) = SUCCESSOR.lock()
        && let Some((command, pause)) = &mut *successor
    {
        thread::sleep(*pause);
        if IS_FORGONE.load(SeqCst) || command.spawn().is_ok() {
            // SAFETY: it takes no pointers. To the program's files this is a crash like any other.
            unsafe { TerminateProcess(GetCurrentProcess(), 0) };
        }
    }
    EXCEPTION_CONTINUE_SEARCH
}

#[cfg(test)]
mod tests {
    use windows_sys::Win32::System::Diagnostics::Debug::RaiseException;

    use super::*;

    const ROLE: &str = "KESTREL_TEST_ROLE";
    const RESTARTED: &str = "KESTREL_TEST_RESTARTED";

    /// It runs itself again as the victim. No test can wear out a disk, so that raises the exception itself.
    #[test]
    fn an_unreadable_page_starts_one_successor_unless_the_program_is_stopping() {
        if env::var_os(RESTARTED).is_some() {
            return eprint!("successor");
        }
        if let Ok(role) = env::var(ROLE) {
            on_unreadable_page(RESTARTED, Duration::ZERO).unwrap();
            if role == "stopping" {
                forgo();
            }
            // SAFETY: the exception has no arguments.
            let fault = || unsafe {
                RaiseException(EXCEPTION_IN_PAGE_ERROR.cast_unsigned(), 0, 0, std::ptr::null())
            };
            thread::spawn(fault);
            return fault();
        }
        let successors = ["running", "stopping"].map(|role| {
            let mut victim = Command::new(env::current_exe().unwrap());
            victim.args(["an_unreadable_page_starts_one", "--nocapture"]).env(ROLE, role);
            String::from_utf8_lossy(&victim.output().unwrap().stderr).matches("successor").count()
        });
        assert_eq!(successors, [1, 0]);
    }
}
