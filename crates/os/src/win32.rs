//! Safe forms of the calls to Windows that the standard library lacks. They decide nothing.
//!
//! Every `unsafe` block rests on the same facts, unless it says more: a [`Wide`] ends in a zero,
//! handles are borrowed or owned, and each pointer is to a live value of the size that is passed with it.
#![allow(unsafe_code)]

use std::ffi::{OsStr, c_void};
use std::fs::File;
use std::io;
use std::os::windows::ffi::OsStrExt;
use std::os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle};
use std::ptr::{null, null_mut};

use windows_sys::Win32::Foundation::*;
use windows_sys::Win32::Security::Authorization::*;
use windows_sys::Win32::Security::*;
use windows_sys::Win32::Storage::FileSystem::*;
use windows_sys::Win32::System::{
    Console::*, JobObjects::*, Memory::*, Power::*, SystemInformation::*, Threading::*,
};

/// Text as Windows takes it.
pub struct Wide(Vec<u16>);

impl Wide {
    pub fn new(text: impl AsRef<OsStr>) -> Self {
        Self(text.as_ref().encode_wide().chain([0]).collect())
    }
}

/// Memory that Windows has allocated for a result.
struct Local(*mut c_void);

impl Drop for Local {
    fn drop(&mut self) {
        unsafe { LocalFree(self.0) };
    }
}

fn check(succeeded: i32) -> io::Result<()> {
    if succeeded == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// `handle` must be what a call that opens one has just returned.
unsafe fn own(handle: HANDLE) -> io::Result<OwnedHandle> {
    check((!handle.is_null() && handle != INVALID_HANDLE_VALUE).into())?;
    Ok(unsafe { OwnedHandle::from_raw_handle(handle) })
}

/// If it succeeds, `call` must have stored a string that ends in a zero and is to be freed.
unsafe fn string_from(call: impl FnOnce(*mut *mut u16) -> i32) -> io::Result<String> {
    let mut text = null_mut();
    check(call(&mut text))?;
    let _freed = Local(text.cast());
    let units = (0..).map(|index| unsafe { *text.add(index) }).take_while(|&unit| unit != 0);
    Ok(String::from_utf16_lossy(&Vec::from_iter(units)))
}

/// The SID of the account that this process runs as.
pub fn user() -> io::Result<String> {
    const BYTES: usize = size_of::<TOKEN_USER>() + SECURITY_MAX_SID_SIZE as usize;
    let (mut token, mut buffer) = (null_mut(), [0u64; BYTES.div_ceil(8)]);
    let user = buffer.as_mut_ptr().cast::<TOKEN_USER>();
    unsafe {
        check(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &mut token))?;
        let _closed = own(token)?;
        check(GetTokenInformation(token, TokenUser, user.cast(), BYTES as u32, &mut 0))?;
        string_from(|text| ConvertSidToStringSidW((*user).User.Sid, text))
    }
}

/// A security descriptor: an owner and an access list.
pub struct Security(Local);

impl Security {
    pub fn parse(sddl: &str) -> io::Result<Self> {
        let (sddl, mut parsed) = (Wide::new(sddl), null_mut());
        let parse = ConvertStringSecurityDescriptorToSecurityDescriptorW;
        check(unsafe { parse(sddl.0.as_ptr(), SDDL_REVISION_1, &mut parsed, null_mut()) })?;
        Ok(Self(Local(parsed)))
    }

    fn attributes(&self) -> SECURITY_ATTRIBUTES {
        let bytes = size_of::<SECURITY_ATTRIBUTES>() as u32;
        SECURITY_ATTRIBUTES { nLength: bytes, lpSecurityDescriptor: self.0.0, bInheritHandle: 0 }
    }

    pub fn create_file(&self, path: &Wide) -> io::Result<File> {
        let (path, attributes) = (path.0.as_ptr(), &self.attributes());
        let share = FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE;
        unsafe {
            own(CreateFileW(path, GENERIC_WRITE, share, attributes, CREATE_NEW, 0, null_mut()))
                .map(File::from)
        }
    }

    pub fn set_access_list(&self, path: &Wide) -> io::Result<()> {
        check(unsafe { SetFileSecurityW(path.0.as_ptr(), DACL_SECURITY_INFORMATION, self.0.0) })
    }

    /// Puts `bytes` in named memory, which lasts as long as the handle.
    pub fn share<const N: usize>(&self, name: &Wide, bytes: [u8; N]) -> io::Result<OwnedHandle> {
        let (name, attributes, no_file) =
            (name.0.as_ptr(), &self.attributes(), INVALID_HANDLE_VALUE);
        unsafe {
            let memory =
                own(CreateFileMappingW(no_file, attributes, PAGE_READWRITE, 0, N as u32, name))?;
            check((GetLastError() != ERROR_ALREADY_EXISTS).into())?;
            with_view(&memory, FILE_MAP_WRITE, |view| view.write_volatile(bytes))?;
            Ok(memory)
        }
    }
}

/// The SID of the owner of some named memory, and its first bytes.
pub fn read_shared<const N: usize>(name: &Wide) -> io::Result<(String, [u8; N])> {
    let (mut buffer, mut owner) = ([0u64; 32], null_mut());
    let (bytes, security) = (size_of_val(&buffer) as u32, buffer.as_mut_ptr().cast());
    unsafe {
        let memory = own(OpenFileMappingW(FILE_MAP_READ | READ_CONTROL, 0, name.0.as_ptr()))?;
        let handle = memory.as_raw_handle();
        check(GetKernelObjectSecurity(
            handle,
            OWNER_SECURITY_INFORMATION,
            security,
            bytes,
            &mut 0,
        ))?;
        check(GetSecurityDescriptorOwner(security, &mut owner, &mut 0))?;
        let owner = string_from(|text| ConvertSidToStringSidW(owner, text))?;
        Ok((owner, with_view(&memory, FILE_MAP_READ, |view| view.read_volatile())?))
    }
}

/// The pointer is valid during `work`. Windows refuses a view that is longer than the memory.
fn with_view<const N: usize, T>(
    memory: &OwnedHandle,
    access: u32,
    work: impl FnOnce(*mut [u8; N]) -> T,
) -> io::Result<T> {
    let view = unsafe { MapViewOfFile(memory.as_raw_handle(), access, 0, 0, N) };
    check((!view.Value.is_null()).into())?;
    let result = work(view.Value.cast());
    check(unsafe { UnmapViewOfFile(view) }).map(|()| result)
}

pub fn move_with_write_through(from: &Wide, to: &Wide) -> io::Result<()> {
    let flags = MOVEFILE_REPLACE_EXISTING | MOVEFILE_WRITE_THROUGH;
    check(unsafe { MoveFileExW(from.0.as_ptr(), to.0.as_ptr(), flags) })
}

/// Such as `NTFS`.
pub fn file_system(file: &File) -> io::Result<String> {
    let (file, mut name, none) = (file.as_raw_handle(), [0; MAX_PATH as usize], null_mut());
    let ask = GetVolumeInformationByHandleW;
    check(unsafe { ask(file, null_mut(), 0, none, none, none, name.as_mut_ptr(), MAX_PATH) })?;
    Ok(String::from_utf16_lossy(&name).trim_end_matches('\0').to_owned())
}

pub fn physical_memory() -> io::Result<u64> {
    let mut status =
        MEMORYSTATUSEX { dwLength: size_of::<MEMORYSTATUSEX>() as u32, ..Default::default() };
    check(unsafe { GlobalMemoryStatusEx(&mut status) }).map(|()| status.ullTotalPhys)
}

pub fn take_idle_priority() -> io::Result<()> {
    check(unsafe { SetPriorityClass(GetCurrentProcess(), IDLE_PRIORITY_CLASS) })
}

/// Puts this process in a job of its own, which outlives the handle.
pub fn limit_memory(bytes: usize) -> io::Result<()> {
    let mut limits = JOBOBJECT_EXTENDED_LIMIT_INFORMATION::default();
    limits.BasicLimitInformation.LimitFlags = JOB_OBJECT_LIMIT_PROCESS_MEMORY;
    limits.ProcessMemoryLimit = bytes;
    let (kind, size) = (JobObjectExtendedLimitInformation, size_of_val(&limits) as u32);
    unsafe {
        let job = own(CreateJobObjectW(null(), null()))?;
        let job = job.as_raw_handle();
        check(SetInformationJobObject(job, kind, (&raw const limits).cast(), size))?;
        check(AssignProcessToJobObject(job, GetCurrentProcess()))
    }
}

/// It passes over any that this process lacks.
pub fn stop_inheritance_of_standard_handles() {
    for stream in [STD_INPUT_HANDLE, STD_OUTPUT_HANDLE, STD_ERROR_HANDLE] {
        unsafe { SetHandleInformation(GetStdHandle(stream), HANDLE_FLAG_INHERIT, 0) };
    }
}

/// Whether a character waits in the console's queue, which also holds released keys and the mouse's moves.
pub fn console_has_text() -> io::Result<bool> {
    const EVENTS: u32 = 64;
    let (mut events, mut count) = ([INPUT_RECORD::default(); EVENTS as usize], 0);
    let console = io::stdin().as_raw_handle();
    check(unsafe { PeekConsoleInputW(console, events.as_mut_ptr(), EVENTS, &mut count) })?;
    // SAFETY: every member of these unions is made of integers.
    Ok(events[..count as usize].iter().any(|event| unsafe {
        let key = event.Event.KeyEvent;
        u32::from(event.EventType) == KEY_EVENT && key.bKeyDown != 0 && key.uChar.UnicodeChar != 0
    }))
}

/// Asks that the system stay on, and that this process run in modern standby, while the handle lasts.
pub fn request_power(mut reason: Wide) -> io::Result<OwnedHandle> {
    let reason = REASON_CONTEXT_0 { SimpleReasonString: reason.0.as_mut_ptr() };
    let context =
        REASON_CONTEXT { Version: 0, Flags: POWER_REQUEST_CONTEXT_SIMPLE_STRING, Reason: reason };
    let request = unsafe { own(PowerCreateRequest(&context)) }?;
    for kind in [PowerRequestSystemRequired, PowerRequestExecutionRequired] {
        check(unsafe { PowerSetRequest(request.as_raw_handle(), kind) })?;
    }
    Ok(request)
}

/// A file's access list, in SDDL.
pub fn access_list(path: &Wide) -> io::Result<String> {
    let (mut buffer, part) = ([0u64; 512], DACL_SECURITY_INFORMATION);
    let (bytes, security) = (size_of_val(&buffer) as u32, buffer.as_mut_ptr().cast());
    let print = ConvertSecurityDescriptorToStringSecurityDescriptorW;
    unsafe {
        check(GetFileSecurityW(path.0.as_ptr(), part, security, bytes, &mut 0))?;
        string_from(|text| print(security, SDDL_REVISION_1, part, text, null_mut()))
    }
}
