//! Tells a line to whoever asks in a folder's name, for as long as the beacon lives. It needs no disk.
//!
//! A folder can have one beacon for each kind of [`Readers`](crate::file::Readers). That for its owner may hold a secret.
//! Both sides also name a file in the folder that only its owner can open, for the systems that use locks.
//! Each beacon needs its own.

pub use system::{Beacon, ask, light};

#[cfg(any(target_os = "linux", target_os = "android", windows))]
fn name(volume: u64, folder: u64, readers: crate::file::Readers) -> String {
    let end = if readers == crate::file::Readers::Owner { "-owner" } else { "" };
    format!("kestrel-{volume}-{folder}{end}")
}

#[cfg(any(target_os = "linux", target_os = "android"))]
mod system {
    use std::io::{self, Read, Write};
    use std::os::fd::AsFd;
    use std::os::unix::fs::MetadataExt;
    use std::os::unix::net::UnixListener;
    use std::path::Path;
    use std::time::Duration;

    use socket2::{Domain, SockAddr, SockRef, Socket, Type};

    use crate::file::Readers;

    const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
    const BACKLOG: i32 = 128;
    const MAX_LINE_BYTES: u64 = 256;

    pub struct Beacon(UnixListener);

    /// A name in the abstract namespace, which is the same by any path to the folder.
    fn address(folder: &Path, readers: Readers) -> io::Result<SockAddr> {
        let folder = folder.metadata()?;
        SockAddr::unix(format!("\0{}", super::name(folder.dev(), folder.ino(), readers)))
    }

    fn is_owner(peer: impl AsFd, folder: &Path) -> bool {
        rustix::net::sockopt::socket_peercred(peer)
            .is_ok_and(|peer| crate::system::acts_for(peer.uid.as_raw(), folder))
    }

    pub fn light(
        folder: &Path,
        _private: &str,
        readers: Readers,
        line: String,
    ) -> io::Result<Beacon> {
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
        socket.bind(&address(folder, readers)?)?;
        socket.listen(BACKLOG)?;
        let listener = UnixListener::from(std::os::fd::OwnedFd::from(socket));
        let beacon = Beacon(listener.try_clone()?);
        let folder = folder.to_owned();
        std::thread::Builder::new().name("beacon".into()).spawn(move || {
            for mut caller in listener.incoming().map_while(Result::ok) {
                if readers == Readers::Anyone || is_owner(&caller, &folder) {
                    let _ = caller.write_all(line.as_bytes());
                }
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

    /// Any user can take the name, so only a process of this user, the folder's owner or root is believed.
    pub fn ask(folder: &Path, _private: &str, readers: Readers) -> Option<String> {
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None).ok()?;
        socket.set_write_timeout(Some(ANSWER_TIMEOUT)).ok()?;
        socket.set_read_timeout(Some(ANSWER_TIMEOUT)).ok()?;
        socket.connect(&address(folder, readers).ok()?).ok()?;
        is_owner(&socket, folder).then_some(())?;
        io::read_to_string(socket.take(MAX_LINE_BYTES)).ok()
    }
}

/// The line lies in named memory, which the processes of one login session can find.
#[cfg(windows)]
mod system {
    use std::io::{self, Write};
    use std::os::windows::io::OwnedHandle;
    use std::path::Path;

    use crate::file::Readers;
    use crate::win32::{self, Security, Wide};

    const MAX_LINE_BYTES: usize = 256;

    pub struct Beacon {
        _memory: OwnedHandle,
    }

    /// It is the same by any path to the folder.
    fn name(folder: &Path, readers: Readers) -> io::Result<Wide> {
        let folder = winapi_util::file::information(crate::system::open(folder, 0)?)?;
        let (volume, index) = (folder.volume_serial_number(), folder.file_index());
        Ok(Wide::new(format!(r"Local\{}", super::name(volume, index, readers))))
    }

    pub fn light(
        folder: &Path,
        _private: &str,
        readers: Readers,
        line: String,
    ) -> io::Result<Beacon> {
        let (user, mut bytes) = (win32::user()?, [0; MAX_LINE_BYTES]);
        bytes.as_mut_slice().write_all(line.as_bytes())?;
        let private = Security::parse(&format!("O:{user}D:P(A;;GA;;;{user})"))?;
        Ok(Beacon { _memory: private.share(&name(folder, readers)?, bytes)? })
    }

    /// Any user can take the name, so only memory that this user owns is believed.
    pub fn ask(folder: &Path, _private: &str, readers: Readers) -> Option<String> {
        let (owner, bytes) =
            win32::read_shared::<MAX_LINE_BYTES>(&name(folder, readers).ok()?).ok()?;
        let line = str::from_utf8(&bytes).ok()?.trim_end_matches('\0');
        (owner == win32::user().ok()?).then(|| line.to_owned())
    }
}

#[cfg(not(any(target_os = "linux", target_os = "android", windows)))]
use locks as system;

#[cfg(all(unix, any(test, not(any(target_os = "linux", target_os = "android")))))]
mod locks;

#[cfg(all(test, any(target_os = "linux", windows)))]
mod tests {
    use super::*;
    use crate::file::Readers::{Anyone, Owner};

    #[test]
    fn a_folders_two_beacons_keep_their_lines_apart() {
        let folder = tempfile::tempdir().unwrap();
        let lines = [(Anyone, "address"), (Owner, "secret")];
        let _lit =
            lines.map(|(readers, line)| light(folder.path(), "", readers, line.into()).unwrap());
        for (readers, line) in lines {
            assert_eq!(ask(folder.path(), "", readers).unwrap(), line);
        }
    }

    #[test]
    fn a_beacon_answers_by_any_path_to_its_folder_until_it_is_dropped() {
        let [folder, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let beacon = light(folder.path(), "", Anyone, "127.0.0.1:7412".into()).unwrap();
        let roundabout = other.path().join("..").join(folder.path().file_name().unwrap());
        assert_eq!(
            (ask(&roundabout, "", Anyone), ask(other.path(), "", Anyone)),
            (Some("127.0.0.1:7412".into()), None)
        );
        drop(beacon);
        assert_eq!(ask(folder.path(), "", Anyone), None);
    }
}
