//! Mapping files, and outliving a page that can't be read: the crate's only unsafe code.
#![allow(unsafe_code)]

use std::fs::File;
use std::io::{self, BufReader};
use std::path::Path;
use std::sync::LazyLock;

use bytes::Bytes;
use memmap2::Mmap;

use super::unreadable;
use crate::limits::PIECE_BYTES;

/// Set in the environment of a process that has taken the place of one that met such a page.
const AFTER_FAULT: &str = "KESTREL_AFTER_BUS_ERROR";

static WARY: LazyLock<bool> = LazyLock::new(|| std::env::var_os(AFTER_FAULT).is_some());

/// The wait before a restart. It keeps a device that fails only now and then from making the program spin.
fn pause_s() -> u32 {
    if *WARY { 1 } else { 0 }
}

/// Maps a whole file read-only. Processes that map one file share its pages.
pub fn map_file(path: &Path) -> io::Result<Bytes> {
    let file = File::open(path)?;
    if file.metadata()?.len() == 0 {
        return Ok(Bytes::new());
    }
    // Only Unix can restart a program in place, so elsewhere every start must expect such a page.
    if *WARY || cfg!(not(unix)) {
        let mut pages = BufReader::with_capacity(PIECE_BYTES, &file);
        io::copy(&mut pages, &mut io::sink()).map_err(unreadable)?;
    }
    // SAFETY: Kestrel only appends to files, so mapped bytes never change. If another program
    // overwrites them, they are still read only as plain integers, with bounds checks.
    let map = unsafe { Mmap::map(&file)? };
    Ok(Bytes::from_owner(map))
}

/// Says that a mapped file will be read a page here and a page there. The system would otherwise read
/// 128 KiB or more around each. It does nothing to bytes that do not start a page.
#[cfg_attr(not(unix), expect(unused_variables))]
pub fn expect_random_reads(bytes: &Bytes) {
    // SAFETY: this advice changes no memory, and the range lies within one live allocation.
    #[cfg(unix)]
    unsafe {
        libc::madvise(bytes.as_ptr().cast_mut().cast(), bytes.len(), libc::MADV_RANDOM);
    }
}

/// Makes the program start again in place, with the same process id and arguments, when it touches
/// a mapped page that the device can't read or that was cut off its file. To the store that is a
/// crash like any other. The new program reads each file through before mapping it, and so meets
/// the page as an error. On Windows it is a new process.
///
/// Returns whether this program is such a restart. Only a program's `main` should call it.
pub fn restart_on_unreadable_page() -> io::Result<bool> {
    #[cfg(unix)]
    restart::arm()?;
    #[cfg(windows)]
    kestrel_os::restart::on_unreadable_page(
        AFTER_FAULT,
        std::time::Duration::from_secs(pause_s().into()),
    )?;
    Ok(*WARY)
}

/// Makes such a page end the program instead, once it has had a signal to stop, since a restart
/// would forget the signal. Call it only after handling those, for they then end nothing by themselves.
pub fn forgo_restart_after_stop_signal() -> io::Result<()> {
    #[cfg(unix)]
    restart::note_stop_signals()?;
    Ok(())
}

#[cfg(unix)]
mod restart {
    use std::env;
    use std::ffi::{CString, OsString, c_char, c_int};
    use std::os::unix::ffi::OsStringExt;
    use std::sync::OnceLock;
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

    use super::*;

    static TOLD_TO_STOP: AtomicBool = AtomicBool::new(false);

    /// The arguments of `execve`, made beforehand because a signal handler may not allocate.
    struct Exec {
        program: CString,
        arguments: Strings,
        environment: Strings,
        pause_s: u32,
        stop_signals: Vec<c_int>,
    }

    static EXEC: OnceLock<Exec> = OnceLock::new();

    /// C strings that are never freed, and then a null.
    struct Strings(Vec<*const c_char>);

    // SAFETY: nothing changes or frees the strings.
    unsafe impl Send for Strings {}
    unsafe impl Sync for Strings {}

    impl Strings {
        fn new(strings: impl Iterator<Item = OsString>) -> io::Result<Strings> {
            let leak = |it: OsString| Ok(CString::new(it.into_vec())?.into_raw().cast_const());
            strings.map(leak).chain([Ok(std::ptr::null())]).collect::<Result<_, _>>().map(Strings)
        }
    }

    pub fn arm() -> io::Result<()> {
        let variables = env::vars_os().filter(|(name, _)| name != AFTER_FAULT);
        let variables = variables.chain([(AFTER_FAULT.into(), "1".into())]);
        let exec = Exec {
            program: CString::new(env::current_exe()?.into_os_string().into_vec())?,
            arguments: Strings::new(env::args_os())?,
            environment: Strings::new(variables.map(|(k, v)| [k, v].join("=".as_ref())))?,
            pause_s: pause_s(),
            stop_signals: kestrel_os::stop_signals(),
        };
        EXEC.get_or_init(|| exec);
        // SAFETY: zeros are a valid `sigaction`, and the handler makes only calls that handlers may.
        let failed = unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = on_bus_error as *const () as usize;
            // A signal that is blocked during `execve` would stay blocked in the new program.
            action.sa_flags = libc::SA_NODEFER;
            libc::sigaction(libc::SIGBUS, &action, std::ptr::null_mut()) != 0
        };
        if failed { Err(io::Error::last_os_error()) } else { Ok(()) }
    }

    pub fn note_stop_signals() -> io::Result<()> {
        for signal in kestrel_os::stop_signals() {
            // SAFETY: a signal handler may store to an atomic.
            unsafe { signal_hook_registry::register(signal, || TOLD_TO_STOP.store(true, SeqCst)) }?;
        }
        Ok(())
    }

    extern "C" fn on_bus_error(_: c_int) {
        // SAFETY: the strings and the lists end in nulls, and live for ever.
        unsafe {
            if let Some(Exec { program, arguments, environment, pause_s, stop_signals }) =
                EXEC.get()
            {
                libc::sleep(*pause_s);
                // A signal that comes after the look at the flag must end the process by itself.
                for &signal in stop_signals {
                    libc::signal(signal, libc::SIG_DFL);
                }
                if TOLD_TO_STOP.load(SeqCst) {
                    libc::_exit(0);
                }
                libc::execve(program.as_ptr(), arguments.0.as_ptr(), environment.0.as_ptr());
            }
            // The program's file has gone. The fault comes again on return, and ends the process.
            libc::signal(libc::SIGBUS, libc::SIG_DFL);
        }
    }
}
