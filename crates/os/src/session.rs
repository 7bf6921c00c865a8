//! Hearing of a log-off or a shutdown on Windows.
//!
//! A process that has loaded user32.dll gets no console event for those. Only its windows are told.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ptr::{null, null_mut};
use std::sync::mpsc;
use std::{io, thread};

use windows_sys::Win32::Foundation::{HWND, LPARAM, LRESULT, WPARAM};
use windows_sys::Win32::UI::WindowsAndMessaging::*;
use windows_sys::core::{PCWSTR, w};

const CLASS: PCWSTR = w!("KestrelSession");

type Listener = Cell<Option<Box<dyn FnOnce()>>>;

/// Calls `listener` when the session ends. Windows then waits about 5 s for the process to end.
pub fn on_session_end(listener: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let (report, opened) = mpsc::channel();
    thread::Builder::new().name("session".into()).spawn(move || {
        let listener = Box::leak(Box::new(Listener::new(Some(Box::new(listener)))));
        let window = open_hidden_window(listener);
        let is_open = window.is_ok();
        let _ = report.send(window);
        let mut message = MSG::default();
        // SAFETY: both calls get a live message.
        while is_open && unsafe { GetMessageW(&mut message, null_mut(), 0, 0) } > 0 {
            unsafe { DispatchMessageW(&message) };
        }
    })?;
    opened.recv().map_err(io::Error::other)?
}

fn open_hidden_window(listener: &'static Listener) -> io::Result<()> {
    let class = WNDCLASSW { lpfnWndProc: Some(hear), lpszClassName: CLASS, ..Default::default() };
    let none = null_mut();
    // SAFETY: the name and the listener live for ever, and every other pointer may be null.
    unsafe {
        // This fails if an earlier call has made the class, which then serves.
        RegisterClassW(&class);
        let window =
            CreateWindowExW(0, CLASS, w!("Kestrel"), 0, 0, 0, 0, 0, none, none, none, null());
        if window.is_null() {
            return Err(io::Error::last_os_error());
        }
        SetWindowLongPtrW(window, GWLP_USERDATA, std::ptr::from_ref(listener) as isize);
    }
    Ok(())
}

unsafe extern "system" fn hear(window: HWND, kind: u32, word: WPARAM, long: LPARAM) -> LRESULT {
    // A zero says that the end was called off.
    if kind != WM_ENDSESSION || word == 0 {
        // SAFETY: these are the system's own arguments.
        return unsafe { DefWindowProcW(window, kind, word, long) };
    }
    // SAFETY: the value is null or the leaked listener, which only this window's thread uses.
    let listener =
        unsafe { (GetWindowLongPtrW(window, GWLP_USERDATA) as *const Listener).as_ref() };
    if let Some(listener) = listener.and_then(Cell::take) {
        listener();
    }
    // Windows ends the process as soon as this returns.
    loop {
        thread::park();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_end_of_a_session_is_heard_unless_it_is_called_off() {
        let (tell, heard) = mpsc::channel();
        on_session_end(move || tell.send(()).unwrap()).unwrap();
        // SAFETY: the name lives for ever, and the messages carry no pointers.
        unsafe {
            let window = FindWindowW(CLASS, null());
            assert_eq!(SendMessageW(window, WM_QUERYENDSESSION, 0, 0), 1);
            SendMessageW(window, WM_ENDSESSION, 0, 0);
            assert!(heard.try_recv().is_err());
            SendNotifyMessageW(window, WM_ENDSESSION, 1, 0);
        }
        heard.recv().unwrap();
    }
}
