//! Linux and macOS.

use std::ffi::c_int;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rustix::io::Errno;

use crate::file::Readers;

pub(crate) fn mode(readers: Readers) -> u32 {
    match readers {
        Readers::Owner => 0o600,
        Readers::Anyone => 0o644,
    }
}

/// Starts a file that does not exist yet. At no moment can others than `readers` open it.
pub fn create_new(path: &Path, readers: Readers) -> io::Result<File> {
    File::options().write(true).create_new(true).mode(mode(readers)).open(path)
}

/// Lets anyone read a file that was made for its owner.
pub fn make_public(path: &Path) -> io::Result<()> {
    fs::set_permissions(path, fs::Permissions::from_mode(mode(Readers::Anyone)))
}

/// Closes a file that is open to everyone, also to its group, since on macOS that has every account.
/// A folder only stops them from replacing its files, as a sticky one does already.
/// Says whether it was open.
pub fn shut_out_others(path: &Path) -> io::Result<bool> {
    const STICKY: u32 = 0o1000;
    let metadata = fs::metadata(path)?;
    let mode = metadata.permissions().mode();
    let others = if metadata.is_dir() { 0o002 } else { 0o007 };
    if mode & others == 0 || metadata.is_dir() && mode & STICKY != 0 {
        return Ok(false);
    }
    fs::set_permissions(path, fs::Permissions::from_mode(mode & !(others * 0o11))).map(|()| true)
}

/// Whether an account may speak for a folder and know its secrets: its owner, this process's, or root.
pub(crate) fn acts_for(user: u32, folder: &Path) -> bool {
    [0, rustix::process::geteuid().as_raw()].contains(&user)
        || folder.metadata().is_ok_and(|folder| folder.uid() == user)
}

/// Whether such an account has made a file of the temporary folder.
pub(crate) fn is_made_by_owner(file: &fs::Metadata, folder: &Path) -> bool {
    acts_for(file.uid(), folder)
}

/// Renames atomically, replacing any file at `to`. [`sync_folder`] makes that durable.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)
}

/// Makes a file's contents survive a power cut.
pub fn sync(file: &File) -> io::Result<()> {
    file.sync_all().or_else(|refusal| sync_plainly(file, refusal))
}

/// On macOS the standard library asks for `F_FULLFSYNC`, which shares and FUSE lack. No other
/// failure may be tried again, since a second sync can succeed although the bytes are lost.
fn sync_plainly(file: &File, refusal: io::Error) -> io::Result<()> {
    if is_unsupported(&refusal) { Ok(rustix::fs::fsync(file)?) } else { Err(refusal) }
}

/// Makes the names in a folder survive a power cut. Some shares have no such call, and leave that to
/// their server.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    sync(&File::open(path)?).or_else(|refusal| pass_over(path, refusal))
}

fn pass_over(folder: &Path, refusal: io::Error) -> io::Result<()> {
    static WARNING: std::sync::Once = std::sync::Once::new();
    is_unsupported(&refusal).then_some(()).ok_or(refusal)?;
    WARNING.call_once(|| {
        tracing::warn!(
            ?folder,
            "this drive can't sync a folder, so a power cut may lose its newest files"
        );
    });
    Ok(())
}

fn is_unsupported(refusal: &io::Error) -> bool {
    matches!(Errno::from_io_error(refusal), Some(Errno::NOTSUP | Errno::INVAL | Errno::NOTTY))
}

/// A number that a file keeps through renames and restarts, and that no copy of it has. FAT and
/// shares have none.
#[cfg(target_os = "macos")]
pub fn id(path: &Path) -> Option<u64> {
    let kind = rustix::fs::statfs(path).ok()?.f_fstypename.map(|letter| letter as u8);
    let is_lasting = kind.starts_with(b"apfs\0") || kind.starts_with(b"hfs\0");
    is_lasting.then_some(rustix::fs::stat(path).ok()?.st_ino)
}

/// Linux needs no id to tell a file from its copy, since no program can set a time of birth.
#[cfg(not(target_os = "macos"))]
pub fn id(_: &Path) -> Option<u64> {
    None
}

/// Whether a file is known to have several hard links.
pub fn is_shared(path: &Path) -> bool {
    rustix::fs::stat(path).is_ok_and(|stat| stat.st_nlink > 1)
}

/// The signals that ask this process to end. A closed terminal's is one, unless the process was
/// started with `nohup`, whose order to ignore it a handler would undo.
#[allow(unsafe_code)]
pub fn stop_signals() -> Vec<c_int> {
    // SAFETY: zeros are a valid `sigaction`, and with no new action the call only reads.
    let is_hangup_ignored = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGHUP, std::ptr::null(), &mut action);
        action.sa_sigaction == libc::SIG_IGN
    };
    let hangup = (!is_hangup_ignored).then_some(libc::SIGHUP);
    [libc::SIGINT, libc::SIGTERM].into_iter().chain(hangup).collect()
}

/// The memory that this process can have: the machine's, or its control group's if that is less. It is 0
/// where the system does not say.
#[allow(unsafe_code)]
pub fn machine_memory() -> u64 {
    // SAFETY: the call takes and gives only numbers.
    let ask = |name| u64::try_from(unsafe { libc::sysconf(name) }).unwrap_or(0);
    let total = ask(libc::_SC_PHYS_PAGES) * ask(libc::_SC_PAGESIZE);
    let read = |path: &Path| fs::read_to_string(path).unwrap_or_default();
    let groups = read("/proc/self/cgroup".as_ref());
    let group = groups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
    let limit = |group: &Path| {
        read(&Path::new("/sys/fs/cgroup").join(group).join("memory.max")).trim().parse().ok()
    };
    Path::new(group).ancestors().filter_map(limit).fold(total, u64::min)
}

/// Gives this process the lowest priority and a hard limit on memory, and makes it the first that Linux
/// ends when memory runs out. macOS has no such limit.
pub fn become_background_process(memory_bytes: u64) -> io::Result<()> {
    use rustix::process::{Resource, Rlimit, getrlimit, setpriority_process, setrlimit};
    const LOWEST_PRIORITY: i32 = 19;
    setpriority_process(None, LOWEST_PRIORITY)?;
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    if cfg!(not(target_os = "macos")) {
        let limit =
            getrlimit(Resource::Data).maximum.map_or(memory_bytes, |most| most.min(memory_bytes));
        setrlimit(Resource::Data, Rlimit { current: Some(limit), maximum: Some(limit) })?;
        let _ = fs::write("/proc/self/oom_score_adj", "1000");
    }
    Ok(())
}

/// Starts a program that outlives this one and its terminal. `command` must name all three standard streams.
pub fn spawn_detached(command: &mut Command) -> io::Result<Child> {
    command.process_group(0).spawn()
}

/// Whether more has come from the terminal already, or comes faster than anyone types.
pub fn is_pasting() -> bool {
    use rustix::event::{PollFd, PollFlags, poll};
    use rustix::termios::{LocalModes, OptionalActions, tcgetattr, tcsetattr};

    let terminal = io::stdin();
    let Ok(usual) = tcgetattr(&terminal) else { return false };
    // A last line with no line end shows only outside the terminal's line mode.
    let mut by_byte = usual.clone();
    by_byte.local_modes -= LocalModes::ICANON | LocalModes::ECHO;
    let _ = tcsetattr(&terminal, OptionalActions::Now, &by_byte);
    let pause = crate::PASTE_GAP.try_into().expect("it is short");
    let ready = poll(&mut [PollFd::new(&terminal, PollFlags::IN)], Some(&pause));
    let _ = tcsetattr(&terminal, OptionalActions::Now, &usual);
    ready.is_ok_and(|count| count > 0)
}

/// Whether stderr is an ordinary file, so that a write to it waits for no reader.
pub fn is_stderr_a_file() -> bool {
    use rustix::fs::{FileType, fstat};
    fstat(io::stderr()).is_ok_and(|stat| FileType::from_raw_mode(stat.st_mode).is_file())
}

/// Keeps an idle Mac from going to sleep, for as long as it lives. On Linux it does nothing.
pub struct Awake(Option<Child>);

impl Awake {
    pub fn request(_reason: &str) -> io::Result<Self> {
        let mut command = Command::new("/usr/bin/caffeinate");
        // With `-w` the request ends even if this process is killed.
        command.args(["-i", "-w", &std::process::id().to_string()]).stdin(Stdio::null());
        cfg!(target_os = "macos").then(|| command.spawn()).transpose().map(Self)
    }
}

impl Drop for Awake {
    fn drop(&mut self) {
        if let Some(child) = &mut self.0 {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_other_account_acts_for_a_folder() {
        let folder = tempfile::tempdir().unwrap();
        let own = rustix::process::geteuid().as_raw();
        assert_eq!(
            [0, own, own + 1].map(|user| acts_for(user, folder.path())),
            [true, true, false]
        );
    }

    #[test]
    fn a_sync_that_is_not_supported_is_tried_plainly_and_one_that_failed_is_not() {
        let file = tempfile::tempfile().unwrap();
        let refusals = [Errno::NOTSUP, Errno::INVAL, Errno::IO, Errno::NOSPC];
        let synced = refusals.map(|refusal| sync_plainly(&file, refusal.into()).is_ok());
        assert_eq!(synced, [true, true, false, false]);
    }

    /// Linux has no sync for the folders of `/proc`, and refuses it as some shares do.
    #[test]
    #[cfg(target_os = "linux")]
    fn a_folder_that_has_no_sync_is_passed_over_and_one_whose_sync_failed_is_not() {
        let folder = Path::new("/proc/self");
        let refusal = File::open(folder).unwrap().sync_all().unwrap_err();
        assert_eq!(Errno::from_io_error(&refusal), Some(Errno::INVAL));
        sync_folder(folder).unwrap();
        assert!(pass_over(folder, Errno::IO.into()).is_err());
    }
}
