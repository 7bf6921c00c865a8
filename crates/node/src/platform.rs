//! The node's small calls that differ between operating systems.

use std::fs::File;
use std::net::SocketAddr;
use std::path::Path;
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

/// Resolves at Ctrl-C, or when a service manager asks the process to end. It needs a runtime, and
/// hears the signals from this call on.
#[cfg(unix)]
pub fn interrupted() -> impl Future<Output = ()> {
    use tokio::signal::unix::{Signal, SignalKind, signal};
    async fn next(signal: std::io::Result<Signal>) {
        match signal {
            Ok(mut signal) => _ = signal.recv().await,
            Err(_) => std::future::pending().await,
        }
    }
    let (ctrl_c, terminate) = (signal(SignalKind::interrupt()), signal(SignalKind::terminate()));
    async move {
        tokio::select! {
            () = next(ctrl_c) => {}
            () = next(terminate) => {}
        }
    }
}

/// Resolves at Ctrl-C.
#[cfg(not(unix))]
pub async fn interrupted() {
    if tokio::signal::ctrl_c().await.is_err() {
        std::future::pending::<()>().await;
    }
}

/// What to lock in order to claim a folder. A lock file would be shared by copies made with hard links.
#[cfg(unix)]
pub fn lockable(folder: &Path) -> std::io::Result<File> {
    File::open(folder)
}

#[cfg(not(unix))]
pub fn lockable(folder: &Path) -> std::io::Result<File> {
    File::options().create(true).truncate(false).write(true).open(folder.join("lock"))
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

/// The memory that this process can have: the machine's, or its control group's if that is less. It is 0
/// where the system does not say.
pub fn machine_memory() -> u64 {
    let read = |path: &Path| std::fs::read_to_string(path).unwrap_or_default();
    let total =
        read("/proc/meminfo".as_ref()).split_whitespace().nth(1).and_then(|kb| kb.parse().ok());
    let groups = read("/proc/self/cgroup".as_ref());
    let group = groups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
    let limit = |group: &Path| {
        read(&Path::new("/sys/fs/cgroup").join(group).join("memory.max")).trim().parse().ok()
    };
    Path::new(group).ancestors().filter_map(limit).fold(total.unwrap_or(0u64) * 1024, u64::min)
}

/// Gives this process the lowest priority and a hard limit on memory, and makes it the first that Linux
/// ends when memory runs out.
pub fn become_background_process(memory_bytes: u64) -> std::io::Result<()> {
    #[cfg(unix)]
    {
        use rustix::process::{Resource, Rlimit, getrlimit, setpriority_process, setrlimit};
        const LOWEST_PRIORITY: i32 = 19;
        setpriority_process(None, LOWEST_PRIORITY)?;
        let limit =
            getrlimit(Resource::Data).maximum.map_or(memory_bytes, |it| it.min(memory_bytes));
        setrlimit(Resource::Data, Rlimit { current: Some(limit), maximum: Some(limit) })?;
        setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
        // Other systems have no such file.
        let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    }
    #[cfg(not(unix))]
    let _ = memory_bytes;
    Ok(())
}
