//! When bytes reached a socket, as opposed to when the runner got round to reading them.
//!
//! Only Linux tells. Elsewhere, and wherever the kernel gives no time, they arrive as they are read.

use std::io;

use tokio::net::TcpStream;

use crate::clock::unix_ms;

/// Has the kernel note when bytes arrive.
pub fn note_arrivals(stream: &TcpStream) {
    #[cfg(target_os = "linux")]
    {
        use nix::sys::socket::{setsockopt, sockopt::ReceiveTimestamp};
        let _ = setsockopt(stream, ReceiveTimestamp, &true);
    }
    let _ = stream;
}

/// Appends what has come. Gives the Unix millisecond at which the last of it did, or `None` at the
/// end of the stream.
#[cfg(target_os = "linux")]
pub async fn read(stream: &mut TcpStream, bytes: &mut Vec<u8>) -> io::Result<Option<u64>> {
    use std::os::fd::AsRawFd;

    use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg};
    use nix::sys::time::{TimeVal, TimeValLike};

    let receive = || {
        let (mut room, mut control) = ([0; 16 * 1024], nix::cmsg_space!(TimeVal));
        let parts = &mut [io::IoSliceMut::new(&mut room)];
        let got = recvmsg::<()>(stream.as_raw_fd(), parts, Some(&mut control), MsgFlags::empty())?;
        let noted = got.cmsgs()?.find_map(|message| match message {
            ControlMessageOwned::ScmTimestamp(time) => time.num_milliseconds().try_into().ok(),
            _ => None,
        });
        let len = got.bytes;
        bytes.extend_from_slice(&room[..len]);
        Ok((len > 0).then(|| noted.unwrap_or_else(unix_ms)))
    };
    stream.async_io(tokio::io::Interest::READABLE, receive).await
}

#[cfg(not(target_os = "linux"))]
pub async fn read(stream: &mut TcpStream, bytes: &mut Vec<u8>) -> io::Result<Option<u64>> {
    Ok((tokio::io::AsyncReadExt::read_buf(stream, bytes).await? > 0).then(unix_ms))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::time::Duration;

    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn bytes_that_lie_unread_keep_the_time_at_which_they_came() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut far, _) = listener.accept().await.unwrap();
        note_arrivals(&near);
        // The kernel may take a moment to start noting.
        for _ in 0..100 {
            let before = unix_ms();
            far.write_all(b"x").await.unwrap();
            near.peek(&mut [0]).await.unwrap();
            let after = unix_ms();
            std::thread::sleep(Duration::from_millis(20));
            let arrived = read(&mut near, &mut Vec::new()).await.unwrap().unwrap();
            assert!(arrived >= before);
            if arrived <= after {
                return;
            }
        }
        panic!("bytes are dated by when they were read");
    }
}
