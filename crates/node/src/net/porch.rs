//! Takes TCP callers from the system, holds them until they speak, and hangs up on those that are shed.
//!
//! Those system calls are all that a shed caller costs, and a large crowd's would still take much of the
//! thread that greets. So a host that the whole fleet calls gives its porch a thread of its own.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::thread::JoinHandle;

use kestrel_protocol::limits::SWAMPED_FOR;
use kestrel_protocol::{Origin, Shares};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, mpsc};
use tokio::task::{AbortHandle, JoinSet, yield_now};
use tokio::time::{sleep, timeout};

use super::Bound;
use crate::Tcp;
use crate::limits::{CAUSES_PER_TURN, HANDSHAKE_TIMEOUT};
use crate::platform::drop_packets;

/// A TCP header with the flag SYN, and without ACK.
const SYN: [u8; 3] = [13, 0x12, 0x02];

pub struct Porch {
    callers: mpsc::Receiver<Caller>,
    shut: Arc<Notify>,
    thread: Option<JoinHandle<()>>,
}

/// A caller whose first bytes wait to be read. Dropping it hangs up.
pub struct Caller {
    pub from: SocketAddr,
    socket: Option<std::net::TcpStream>,
    hang_up: mpsc::Sender<std::net::TcpStream>,
}

impl Porch {
    /// How many files the porch may hold open for each of its places: a silent caller's, and one on
    /// its way in and out.
    pub const FILES_PER_PLACE: usize = 3;

    /// Joins the current runtime.
    pub fn new(listener: Bound, places: usize) -> io::Result<Self> {
        let (spoken, callers) = mpsc::channel(places);
        let shut = Arc::<Notify>::default();
        tokio::spawn(attend(listener.listen()?, places, spoken, shut.clone()));
        Ok(Self { callers, shut, thread: None })
    }

    pub fn on_own_thread(listener: Bound, places: usize) -> io::Result<Self> {
        let (spoken, callers) = mpsc::channel(places);
        let shut = Arc::<Notify>::default();
        let shuts = shut.clone();
        let (failed, failure) = std::sync::mpsc::channel();
        let open = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            Ok((runtime.block_on(async { listener.listen() })?, runtime))
        };
        let thread =
            std::thread::Builder::new().name("porch".into()).spawn(move || match open() {
                Ok((listener, runtime)) => {
                    drop(failed);
                    runtime.block_on(attend(listener, places, spoken, shuts));
                }
                Err(error) => _ = failed.send(error),
            })?;
        failure.recv().map_or(Ok(Self { callers, shut, thread: Some(thread) }), Err)
    }

    /// New callers get no packet for a while. Their systems try again by themselves, a second later.
    pub fn shut_briefly(&self) {
        self.shut.notify_one();
    }

    pub fn next_caller(&mut self, cx: &mut Context) -> Option<Caller> {
        let Poll::Ready(caller) = self.callers.poll_recv(cx) else { return None };
        caller
    }
}

impl Drop for Porch {
    /// The port must be free once the node has stopped.
    fn drop(&mut self) {
        self.callers.close();
        self.thread.take().into_iter().for_each(|thread| _ = thread.join());
    }
}

impl Caller {
    pub fn repeat_briskly(&self) {
        self.socket.iter().for_each(Tcp::repeat_briskly);
    }

    /// Joins the current runtime.
    pub fn into_socket(mut self) -> io::Result<TcpStream> {
        let socket = self.socket.take().expect("only this and the drop take it");
        let socket = TcpStream::from_std(socket)?;
        Tcp::tune(&socket)?;
        Ok(socket)
    }
}

impl Drop for Caller {
    /// If the porch is behind with its work, the socket is closed here.
    fn drop(&mut self) {
        self.socket.take().into_iter().for_each(|socket| _ = self.hang_up.try_send(socket));
    }
}

/// It never ends. Where the system has no filters, callers are still refused one by one.
async fn ignore_callers(listener: &TcpListener, shuts: &Notify) {
    loop {
        shuts.notified().await;
        let _ = drop_packets(listener.into(), Some(SYN));
        sleep(SWAMPED_FOR).await;
        let _ = drop_packets(listener.into(), None);
    }
}

/// It never waits for a place before it accepts, since the kernel's queue knows no shares.
async fn attend(
    listener: TcpListener,
    places: usize,
    spoken: mpsc::Sender<Caller>,
    shuts: Arc<Notify>,
) {
    let mut shutting = pin!(ignore_callers(&listener, &shuts));
    let (hang_up, mut shed) = mpsc::channel(places);
    let (mut waits, mut silent) = (JoinSet::new(), Shares::<AbortHandle>::default());
    for number in 0u64.. {
        let (socket, from) = loop {
            tokio::select! {
                biased;
                () = &mut shutting => return,
                socket = shed.recv() => drop(socket),
                Some(ended) = waits.join_next() => drop(ended.map(|number| silent.remove(number))),
                () = spoken.closed() => return,
                accepted = super::accept(&listener) => break accepted,
            }
        };
        let (origin, spoken, hang_up) = (Origin::of(from.ip()), spoken.clone(), hang_up.clone());
        if silent.len() >= places {
            silent.evict(origin).inspect(AbortHandle::abort);
        }
        let pass_on = async move {
            socket.peek(&mut [0]).await.ok().filter(|bytes| *bytes > 0)?;
            spoken.send(Caller { from, socket: Some(socket.into_std().ok()?), hang_up }).await.ok()
        };
        let wait = waits.spawn(async move {
            let _ = timeout(HANDSHAKE_TIMEOUT, pass_on).await;
            number
        });
        silent.insert(number, origin, 1, wait);
        // A caller that has spoken is noticed before a flood behind it can push it out.
        if number.is_multiple_of(CAUSES_PER_TURN.min(places.div_ceil(4)) as u64) {
            yield_now().await;
        }
    }
}
