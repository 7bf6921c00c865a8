//! The node's small calls that differ between operating systems.

use std::fs::File;
use std::net::SocketAddr;
use std::path::Path;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::net::{TcpStream, UdpSocket};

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

/// Sets or clears a socket filter for datagrams that begin with an Initial packet (RFC 9000, section 17.2.2).
#[cfg(any(target_os = "linux", target_os = "android"))]
pub fn drop_quic_initials(socket: &UdpSocket, drop: bool) -> std::io::Result<()> {
    use socket2::{SockFilter, SockRef};
    // Classic BPF, which sees the UDP header first.
    const PROGRAM: [SockFilter; 5] = [
        SockFilter::new(0x30, 0, 0, 8),        // ldb [8]
        SockFilter::new(0x54, 0, 0, 0xf0),     // and #0xf0
        SockFilter::new(0x15, 0, 1, 0xc0),     // jeq #0xc0, drop, keep
        SockFilter::new(0x06, 0, 0, 0),        // drop: ret #0
        SockFilter::new(0x06, 0, 0, u32::MAX), // keep: ret #-1
    ];
    let socket = SockRef::from(socket);
    if drop { socket.attach_filter(&PROGRAM) } else { socket.detach_filter() }
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
pub fn drop_quic_initials(_: &UdpSocket, _: bool) -> std::io::Result<()> {
    Ok(())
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

/// After any of the last three, Windows ends the process in about 5 s.
#[cfg(windows)]
fn stop_signals() -> Vec<PollSignal> {
    use tokio::signal::windows::*;
    let signals = [
        listen(ctrl_c(), CtrlC::poll_recv),
        listen(ctrl_break(), CtrlBreak::poll_recv),
        listen(ctrl_close(), CtrlClose::poll_recv),
        listen(ctrl_logoff(), CtrlLogoff::poll_recv),
        listen(ctrl_shutdown(), CtrlShutdown::poll_recv),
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
