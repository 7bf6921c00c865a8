//! Windows. `unix.rs` says what each function promises.

use std::fs::{self, File};
use std::io;
use std::os::windows::fs::OpenOptionsExt;
use std::os::windows::io::OwnedHandle;
use std::os::windows::process::CommandExt;
use std::path::{Component, Path, PathBuf, Prefix};
use std::process::{Child, Command};

use windows_sys::Win32::Foundation::{
    ERROR_ACCESS_DENIED, ERROR_INVALID_FUNCTION, ERROR_INVALID_HANDLE, ERROR_INVALID_PARAMETER,
    ERROR_NOT_SUPPORTED, ERROR_SHARING_VIOLATION,
};
use windows_sys::Win32::Storage::FileSystem::{FILE_APPEND_DATA, FILE_FLAG_BACKUP_SEMANTICS};
use windows_sys::Win32::System::Threading::CREATE_NO_WINDOW;

use crate::file::Readers;
use crate::win32::{self, Security, Wide};

/// Windows takes a long path only in its verbatim form.
fn wide_path(path: &Path) -> io::Result<Wide> {
    let path = std::path::absolute(path)?;
    let mut parts = path.components();
    let Some(Component::Prefix(prefix)) = parts.next() else { return Ok(Wide::new(&path)) };
    let mut verbatim = PathBuf::from(match prefix.kind() {
        Prefix::Disk(_) => [r"\\?".as_ref(), prefix.as_os_str()].join(r"\".as_ref()),
        Prefix::UNC(server, share) => [r"\\?\UNC".as_ref(), server, share].join(r"\".as_ref()),
        _ => return Ok(Wide::new(&path)),
    });
    verbatim.extend(parts);
    Ok(Wide::new(verbatim))
}

/// The list that a user's profile has: this account, the system and administrators. It inherits nothing.
fn private_access_list() -> io::Result<String> {
    Ok(format!("D:P(A;;FA;;;{})(A;;FA;;;SY)(A;;FA;;;BA)", win32::user()?))
}

pub fn create_new(path: &Path, readers: Readers) -> io::Result<File> {
    match readers {
        Readers::Owner => Security::parse(&private_access_list()?)?.create_file(&wide_path(path)?),
        Readers::Anyone => File::create_new(path),
    }
}

pub fn make_public(path: &Path) -> io::Result<()> {
    const EVERYONE_READS: &str = "(A;;FR;;;WD)";
    Security::parse(&(private_access_list()? + EVERYONE_READS))?.set_access_list(&wide_path(path)?)
}

/// A list that inherits nothing is this program's, or the owner's choice. A folder's list stays, since its other files inherit it.
/// Says whether it was open.
pub fn shut_out_others(path: &Path) -> io::Result<bool> {
    if path.is_dir() {
        return Ok(false);
    }
    let path = wide_path(path)?;
    if win32::access_list(&path)?.starts_with("D:P") {
        return Ok(false);
    }
    Security::parse(&private_access_list()?)?.set_access_list(&path).map(|()| true)
}

/// Each account has a temporary folder of its own.
pub(crate) fn is_made_by_owner(_: &fs::Metadata, _: &Path) -> bool {
    true
}

/// It writes through, since not every file system can sync a folder.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    match win32::move_with_write_through(&wide_path(from)?, &wide_path(to)?) {
        // Only the standard library's way replaces a file that is open, as NTFS allows.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => fs::rename(from, to),
        result => result,
    }
}

pub fn sync(file: &File) -> io::Result<()> {
    file.sync_all()
}

/// Opens a file or a folder. With no `access`, it can only be examined.
pub(crate) fn open(path: &Path, access: u32) -> io::Result<File> {
    File::options().access_mode(access).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)
}

pub fn sync_folder(path: &Path) -> io::Result<()> {
    /// The ways in which shares and other file systems say that they don't sync this folder.
    const UNSUPPORTED: [u32; 6] = [
        ERROR_ACCESS_DENIED,
        ERROR_INVALID_FUNCTION,
        ERROR_INVALID_HANDLE,
        ERROR_INVALID_PARAMETER,
        ERROR_NOT_SUPPORTED,
        ERROR_SHARING_VIOLATION,
    ];
    let is_unsupported = |code: i32| UNSUPPORTED.contains(&code.cast_unsigned());
    match open(path, FILE_APPEND_DATA).and_then(|folder| folder.sync_all()) {
        Err(error) if error.raw_os_error().is_some_and(is_unsupported) => Ok(()),
        result => result,
    }
}

pub fn id(path: &Path) -> Option<u64> {
    let file = open(path, 0).ok()?;
    let is_lasting = matches!(win32::file_system(&file).ok()?.as_str(), "NTFS" | "ReFS");
    is_lasting.then_some(winapi_util::file::information(&file).ok()?.file_index())
}

pub fn is_shared(path: &Path) -> bool {
    let information = open(path, 0).and_then(|file| winapi_util::file::information(&file));
    information.is_ok_and(|it| it.number_of_links() > 1)
}

pub fn machine_memory() -> u64 {
    win32::physical_memory().unwrap_or(0)
}

pub fn become_background_process(memory_bytes: u64) -> io::Result<()> {
    win32::take_idle_priority()?;
    win32::limit_memory(memory_bytes.try_into().unwrap_or(usize::MAX))
}

pub fn spawn_detached(command: &mut Command) -> io::Result<Child> {
    // A child would otherwise hold this process's pipes open, and their reader would wait for its end.
    win32::stop_inheritance_of_standard_handles();
    command.creation_flags(CREATE_NO_WINDOW).spawn()
}

pub fn is_pasting() -> bool {
    const LOOKS: u32 = 15;
    (0..LOOKS).any(|_| {
        std::thread::sleep(crate::PASTE_GAP / LOOKS);
        win32::console_has_text().unwrap_or(false)
    })
}

pub fn is_stderr_a_file() -> bool {
    winapi_util::file::typ(winapi_util::HandleRef::stderr()).is_ok_and(|kind| kind.is_disk())
}

/// Keeps an idle computer from going to sleep, for as long as it lives.
pub struct Awake {
    _request: OwnedHandle,
}

impl Awake {
    /// `powercfg /requests` shows the reason.
    pub fn request(reason: &str) -> io::Result<Self> {
        Ok(Self { _request: win32::request_power(Wide::new(reason))? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The accounts in a file's access list, but for this one, the system and administrators.
    fn others_with_access(path: &Path) -> Vec<String> {
        let list = win32::access_list(&wide_path(path).unwrap()).unwrap();
        let accounts = list.split_terminator(')').filter_map(|entry| entry.rsplit(';').next());
        let trusted = [&win32::user().unwrap(), "LA", "SY", "BA"];
        accounts.filter(|account| !trusted.contains(account)).map(String::from).collect()
    }

    #[test]
    fn a_private_file_inherits_nothing_from_a_folder_that_is_open_to_everyone() {
        let folder = tempfile::tempdir().unwrap();
        let open = Security::parse("D:(A;OICI;FA;;;WD)").unwrap();
        open.set_access_list(&wide_path(folder.path()).unwrap()).unwrap();
        let [private, public] = [Readers::Owner, Readers::Anyone].map(|readers| {
            let path = folder.path().join(format!("{readers:?}"));
            crate::file::write_whole(&path, b"words", readers, false).unwrap();
            path
        });
        assert_eq!(others_with_access(&public), ["WD"]);
        assert_eq!(others_with_access(&private), [""; 0]);
        make_public(&private).unwrap();
        assert_eq!(others_with_access(&private), ["WD"]);
        shut_out_others(&public).unwrap();
        assert_eq!(others_with_access(&public), [""; 0]);
    }
}
