//! The node's small calls that differ between operating systems.

use std::fs::File;
use std::net::SocketAddr;
use std::path::Path;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::net::{TcpStream, UdpSocket};
use tokio::process::{Child, Command};

/// `Instant` stops during sleep on Linux and macOS. These clocks do not.
#[cfg(unix)]
pub fn elapsed_with_sleep() -> Duration {
    use rustix::time::{ClockId, clock_gettime};
    #[cfg(any(target_os = "linux", target_os = "android"))]
    let time = clock_gettime(ClockId::Boottime);
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    let time = clock_gettime(ClockId::Monotonic);
    Duration::try_from(time).unwrap_or_default()
}

/// On Windows `Instant` reads the performance counter, which runs during sleep.
#[cfg(not(unix))]
pub fn elapsed_with_sleep() -> Duration {
    static START: std::sync::LazyLock<std::time::Instant> =
        std::sync::LazyLock::new(std::time::Instant::now);
    START.elapsed()
}

/// Keeps the kernel's queue of unsent bytes short, so that a new block does not wait behind history.
#[cfg(any(target_os = "linux", target_os = "android"))]
pub fn limit_unsent(stream: &TcpStream, bytes: u32) -> std::io::Result<()> {
    socket2::SockRef::from(stream).set_tcp_notsent_lowat(bytes)
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
pub fn limit_unsent(_: &TcpStream, _: u32) -> std::io::Result<()> {
    Ok(())
}

#[cfg(any(target_os = "linux", target_os = "android"))]
const TCP_RTO_MAX_MS: libc::c_int = 44;

/// Bounds TCP's back-off, which on a lossy line leaves a flow silent for tens of seconds. It needs Linux 6.15.
#[cfg(any(target_os = "linux", target_os = "android"))]
pub fn limit_back_off(socket: socket2::SockRef, longest: Duration) -> std::io::Result<()> {
    use std::os::fd::AsRawFd;
    let (socket, ms) = (socket.as_raw_fd(), longest.as_millis() as libc::c_int);
    let (value, size) = ((&raw const ms).cast(), size_of_val(&ms) as libc::socklen_t);
    // SAFETY: the socket is open, and the kernel only reads `size` bytes of `ms`, which is live.
    #[expect(unsafe_code)]
    let result =
        unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, size) };
    if result == 0 { Ok(()) } else { Err(std::io::Error::last_os_error()) }
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
pub fn limit_back_off(_: socket2::SockRef, _: Duration) -> std::io::Result<()> {
    Ok(())
}

/// Has the system drop a socket's packets whose byte at an offset, under a mask, has a value. The offset
/// counts from the TCP or UDP header. `None` ends that.
#[cfg(any(target_os = "linux", target_os = "android"))]
pub fn drop_packets(socket: socket2::SockRef, pattern: Option<[u8; 3]>) -> std::io::Result<()> {
    use socket2::SockFilter;
    let Some([offset, mask, value]) = pattern else { return socket.detach_filter() };
    // Classic BPF.
    socket.attach_filter(&[
        SockFilter::new(0x30, 0, 0, offset.into()), // ldb [offset]
        SockFilter::new(0x54, 0, 0, mask.into()),   // and #mask
        SockFilter::new(0x15, 0, 1, value.into()),  // jeq #value, drop, keep
        SockFilter::new(0x06, 0, 0, 0),             // drop: ret #0
        SockFilter::new(0x06, 0, 0, u32::MAX),      // keep: ret #-1
    ])
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
pub fn drop_packets(_: socket2::SockRef, _: Option<[u8; 3]>) -> std::io::Result<()> {
    Ok(())
}

/// A running program. If it is dropped before it has ended, it is killed, on Unix with all that it has started.
pub struct Family(pub Child);

impl Family {
    pub fn spawn(command: &mut Command) -> std::io::Result<Self> {
        #[cfg(unix)]
        command.process_group(0);
        command.kill_on_drop(true).spawn().map(Self)
    }
}

#[cfg(unix)]
impl Drop for Family {
    fn drop(&mut self) {
        use rustix::process::{Pid, Signal, kill_process_group};
        // A child has its id until it is reaped, and until then no other group can have that id.
        if let Some(group) = self.0.id().and_then(|id| Pid::from_raw(id.try_into().ok()?)) {
            let _ = kill_process_group(group, Signal::KILL);
        }
    }
}

/// Raises the limit on open files as far as allowed. The usual 1,024 is too few for a provider in a storm.
/// Gives the limit that then holds, if there is one.
pub fn allow_many_files() -> Option<u64> {
    #[cfg(unix)]
    {
        use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
        /// The most that macOS grants when it names no maximum.
        const FALLBACK: u64 = 10_240;
        let maximum = getrlimit(Resource::Nofile).maximum;
        // With the old limit the node still works, and accepts fewer callers at once.
        let _ =
            setrlimit(Resource::Nofile, Rlimit { current: maximum.or(Some(FALLBACK)), maximum });
        getrlimit(Resource::Nofile).current
    }
    #[cfg(not(unix))]
    None
}

/// Resolves at Ctrl-C, when the terminal closes, or when the system asks the process to end. It needs
/// a runtime, and hears the signals from this call on.
pub fn interrupted() -> impl Future<Output = ()> {
    let mut signals = stop_signals();
    std::future::poll_fn(move |cx| match signals.iter_mut().any(|poll| poll(cx).is_ready()) {
        true => Poll::Ready(()),
        false => Poll::Pending,
    })
}

type PollSignal = Box<dyn FnMut(&mut Context) -> Poll<Option<()>> + Send>;

#[cfg(unix)]
fn stop_signals() -> Vec<PollSignal> {
    use tokio::signal::unix::{Signal, signal};
    let signals = kestrel_os::stop_signals().into_iter();
    signals.filter_map(|number| listen(signal(number.into()), Signal::poll_recv)).collect()
}

/// After either of the last two, Windows ends the process in about 5 s.
#[cfg(windows)]
fn stop_signals() -> Vec<PollSignal> {
    use tokio::signal::windows::*;
    use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
    let (end, ended) = unbounded_channel();
    let session = kestrel_os::on_session_end(move || end.send(()).unwrap_or(()));
    let signals = [
        listen(ctrl_c(), CtrlC::poll_recv),
        listen(ctrl_break(), CtrlBreak::poll_recv),
        listen(ctrl_close(), CtrlClose::poll_recv),
        listen(session.map(|()| ended), UnboundedReceiver::poll_recv),
    ];
    signals.into_iter().flatten().collect()
}

/// A signal that can't be heard keeps its usual effect.
fn listen<S: Send + 'static>(
    signal: std::io::Result<S>,
    poll: fn(&mut S, &mut Context) -> Poll<Option<()>>,
) -> Option<PollSignal> {
    let mut signal = signal.ok()?;
    Some(Box::new(move |cx| poll(&mut signal, cx)))
}

/// What to lock in order to claim a folder. A lock file would be shared by copies made with hard links.
#[cfg(unix)]
pub fn lockable(folder: &Path) -> std::io::Result<File> {
    File::open(folder)
}

#[cfg(not(unix))]
pub fn lockable(folder: &Path) -> std::io::Result<File> {
    let path = folder.join("lock");
    // A lock needs no right to write, which a read-only disk would refuse.
    File::open(&path)
        .or_else(|_| File::options().create(true).truncate(false).write(true).open(path))
}

/// The destination of the oldest datagram that an ICMP error is queued for, which it removes.
#[cfg(any(target_os = "linux", target_os = "android"))]
pub fn next_bounce(socket: &UdpSocket) -> Option<SocketAddr> {
    use rustix::net::{RecvFlags, recvfrom};
    let (.., to) = recvfrom(socket, &mut [0; 1], RecvFlags::ERRQUEUE | RecvFlags::DONTWAIT).ok()?;
    to?.try_into().ok()
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
pub fn next_bounce(_: &UdpSocket) -> Option<SocketAddr> {
    None
}

pub fn random<const N: usize>() -> Result<[u8; N], crate::Error> {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).map_err(|cause| crate::Error::System(cause.into()))?;
    Ok(bytes)
}

/// Makes the kernel notice a peer that vanished, because the protocol has no pings.
pub fn detect_dead_peer(stream: &TcpStream, after: Duration) -> std::io::Result<()> {
    let socket = socket2::SockRef::from(stream);
    #[cfg(any(target_os = "linux", target_os = "android"))]
    socket.set_tcp_user_timeout(Some(after))?;
    socket.set_tcp_keepalive(
        &socket2::TcpKeepalive::new().with_time(after / 2).with_interval(after / 6),
    )
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::fd::AsRawFd;

    use super::*;

    /// `None` on a kernel that has no such bound.
    fn longest_back_off(socket: &impl AsRawFd) -> Option<Duration> {
        let (mut ms, mut size): (libc::c_int, libc::socklen_t) = (0, 4);
        let (socket, value) = (socket.as_raw_fd(), (&raw mut ms).cast());
        // SAFETY: the socket is open, and the kernel writes at most `size` bytes to `ms`, which is live.
        #[expect(unsafe_code)]
        let result = unsafe {
            libc::getsockopt(socket, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, &mut size)
        };
        (result == 0).then(|| Duration::from_millis(ms as u64))
    }

    #[tokio::test]
    async fn a_dialled_connection_repeats_within_a_second_where_the_kernel_allows() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let dialled = crate::hooks::Tcp::connect(listener.local_addr().unwrap()).await.unwrap();
        let expected = longest_back_off(&listener).map(|_| Duration::from_secs(1));
        assert_eq!(longest_back_off(&dialled), expected);
    }
}
