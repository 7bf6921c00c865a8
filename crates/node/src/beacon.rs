//! Tells a line to whoever asks in a folder's name, for as long as the beacon lives. It needs no disk.

pub use system::{Beacon, ask, light};

#[cfg(any(target_os = "linux", target_os = "android"))]
mod system {
    use std::io::{self, Read, Write};
    use std::os::unix::fs::MetadataExt;
    use std::os::unix::net::UnixListener;
    use std::path::Path;
    use std::time::Duration;

    use socket2::{Domain, SockAddr, SockRef, Socket, Type};

    const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
    const BACKLOG: i32 = 128;
    const MAX_LINE_BYTES: u64 = 256;

    pub struct Beacon(UnixListener);

    /// A name in the abstract namespace, which is the same by any path to the folder.
    fn address(folder: &Path) -> io::Result<SockAddr> {
        let folder = folder.metadata()?;
        SockAddr::unix(format!("\0kestrel-{}-{}", folder.dev(), folder.ino()))
    }

    pub fn light(folder: &Path, line: String) -> io::Result<Beacon> {
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
        socket.bind(&address(folder)?)?;
        socket.listen(BACKLOG)?;
        let listener = UnixListener::from(std::os::fd::OwnedFd::from(socket));
        let beacon = Beacon(listener.try_clone()?);
        std::thread::Builder::new().name("beacon".into()).spawn(move || {
            for mut caller in listener.incoming().map_while(Result::ok) {
                let _ = caller.write_all(line.as_bytes());
            }
        })?;
        Ok(beacon)
    }

    impl Drop for Beacon {
        /// This ends its thread's wait for a caller.
        fn drop(&mut self) {
            let _ = SockRef::from(&self.0).shutdown(std::net::Shutdown::Both);
        }
    }

    /// Any user can take the name, so only a process of this user or of the folder's owner is believed.
    pub fn ask(folder: &Path) -> Option<String> {
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None).ok()?;
        socket.set_write_timeout(Some(ANSWER_TIMEOUT)).ok()?;
        socket.set_read_timeout(Some(ANSWER_TIMEOUT)).ok()?;
        socket.connect(&address(folder).ok()?).ok()?;
        let user = rustix::net::sockopt::socket_peercred(&socket).ok()?.uid;
        let is_owner = folder.metadata().is_ok_and(|folder| folder.uid() == user.as_raw());
        (is_owner || user == rustix::process::geteuid()).then_some(())?;
        io::read_to_string(socket.take(MAX_LINE_BYTES)).ok()
    }
}

/// Other systems have no names for sockets outside the file system.
#[cfg(not(any(target_os = "linux", target_os = "android")))]
mod system {
    use std::io;
    use std::path::Path;

    pub enum Beacon {}

    pub fn light(_: &Path, _: String) -> io::Result<Beacon> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn ask(_: &Path) -> Option<String> {
        None
    }
}
