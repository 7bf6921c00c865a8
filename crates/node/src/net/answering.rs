//! Runs a provider's or a monitor's [`Responder`] on threads of its own.
//!
//! Questions share their port with QUIC. So one thread reads the socket, and passes QUIC's datagrams on to the
//! machine's thread. A crowd of questions then costs the machine nothing. Others sign, since a flood can take a
//! whole core to read.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};
use std::thread::JoinHandle;
use std::time::Duration;

use kestrel_protocol::{Asker, Briefing, Datagram, Questioned, Reply, Responder};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::udp::Udp;
use crate::alarm::Deadline;
use crate::limits::{
    ALARM_STEP, BATCHES_PER_SIGNER, PULSE, QUESTIONS_PER_TURN, REPLIES_PER_BATCH, SIGNERS,
    UDP_RECEIVE_BYTES, WAITING_TALLIES,
};
use crate::{Batch, Datagrams, Handle, Transport};

struct Shared {
    socket: Mutex<Box<dyn Datagrams>>,
    for_quic: Mutex<ForQuic>,
    for_responder: Mutex<ForResponder>,
}

/// Stands for the kernel's buffer, and is as large.
struct ForQuic {
    batches: VecDeque<Received>,
    bytes: usize,
    waker: Waker,
}

struct Received {
    from: Asker,
    bytes: Vec<u8>,
    stride: usize,
}

impl Received {
    fn weight(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }
}

#[derive(Default)]
struct ForResponder {
    /// Only the newest matters.
    briefing: Option<Option<Briefing>>,
    is_stopping: bool,
    waker: Option<Waker>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub struct Answering {
    shared: Arc<Shared>,
    tallies: Mutex<mpsc::Receiver<Questioned>>,
    threads: Vec<JoinHandle<()>>,
}

impl Answering {
    /// Also returns the socket as QUIC sees it. `None` if the transport has no datagrams.
    pub fn start(
        socket: std::net::UdpSocket,
        transport: &dyn Transport,
        responder: Responder,
        handle: Handle,
    ) -> io::Result<Option<(Self, Box<dyn Datagrams>)>> {
        let (opened, opening) = std::sync::mpsc::channel();
        let (share, sharing) = std::sync::mpsc::channel();
        let (tally, tallies) = mpsc::channel(WAITING_TALLIES);
        let vital = |thread| Vital(handle.clone(), thread);
        let own = vital("responder");
        // The socket must belong to this thread's runtime, or the other thread would have to wake this one.
        let thread = std::thread::Builder::new().name("responder".into()).spawn(move || {
            let vital = own;
            let runtime = match tokio::runtime::Builder::new_current_thread().enable_all().build() {
                Ok(runtime) => runtime,
                Err(error) => return drop(opened.send(Err(error))),
            };
            let _ = opened.send(runtime.block_on(async { Udp::new(socket) }));
            if let Ok((shared, signers)) = sharing.recv() {
                let mut turns =
                    Turns { shared, responder, handle: vital.0.clone(), tally, signers };
                runtime.block_on(turns.run());
            }
        })?;
        let Some(socket) = transport.datagrams(opening.recv().map_err(io::Error::other)??) else {
            return Ok(None);
        };
        let for_quic = ForQuic { batches: VecDeque::new(), bytes: 0, waker: Waker::noop().clone() };
        let shared = Arc::new(Shared {
            socket: socket.into(),
            for_quic: for_quic.into(),
            for_responder: Mutex::default(),
        });
        let (mut threads, mut signers) = (vec![thread], Vec::new());
        for _ in 0..SIGNERS {
            let (shared, (signer, batches)) = (shared.clone(), mpsc::channel(BATCHES_PER_SIGNER));
            let builder = std::thread::Builder::new().name("signer".into());
            let vital = vital("signer");
            threads.push(builder.spawn(move || {
                let _vital = vital;
                sign_and_send(&shared, batches)
            })?);
            signers.push(signer);
        }
        share
            .send((shared.clone(), signers))
            .map_err(|_| io::Error::other("the responder has stopped"))?;
        let rest = Box::new(QuicSide { shared: shared.clone(), lent: None });
        Ok(Some((Self { shared, tallies: tallies.into(), threads }, rest)))
    }

    /// With `None` it answers nothing more.
    pub fn brief(&self, briefing: Option<Briefing>) {
        self.tell(|mail| mail.briefing = Some(briefing));
    }

    pub async fn next_tally(&self) -> Option<Questioned> {
        poll_fn(|cx| lock(&self.tallies).poll_recv(cx)).await
    }

    fn tell(&self, change: impl FnOnce(&mut ForResponder)) {
        let mut mail = lock(&self.shared.for_responder);
        change(&mut mail);
        mail.waker.take().into_iter().for_each(Waker::wake);
    }
}

impl Drop for Answering {
    /// The port must be free once the node has stopped.
    fn drop(&mut self) {
        self.tell(|mail| mail.is_stopping = true);
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

struct Turns {
    shared: Arc<Shared>,
    responder: Responder,
    handle: Handle,
    tally: mpsc::Sender<Questioned>,
    signers: Vec<mpsc::Sender<Vec<Reply>>>,
}

/// Stops the node if its thread panics. Without the responder nothing reads the socket, and a dead signer would look
/// the idlest and be given every reply.
struct Vital(Handle, &'static str);

impl Drop for Vital {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.fail(crate::Error::Crashed(self.1));
        }
    }
}

impl Turns {
    async fn run(&mut self) {
        let mut deadline = Deadline::default();
        poll_fn(|cx| {
            {
                let mut mail = lock(&self.shared.for_responder);
                if mail.is_stopping {
                    return Poll::Ready(());
                }
                mail.briefing.take().into_iter().for_each(|it| self.responder.brief(it));
                mail.waker = Some(cx.waker().clone());
            }
            let has_read_all = self.read(cx);
            let now = self.handle.clock().elapsed();
            self.reply(now);
            // A question whose tally is lost is served with the next one's.
            self.responder.poll_tally(now).into_iter().for_each(|it| _ = self.tally.try_send(it));
            match self.responder.deadline().saturating_sub(now) {
                _ if !has_read_all => cx.waker().wake_by_ref(),
                wait if wait > PULSE => {}
                // The signers may have had no room.
                wait => deadline.wake_at(Instant::now() + wait.max(ALARM_STEP), cx),
            }
            Poll::Pending
        })
        .await
    }

    /// Returns whether the socket is empty.
    fn read(&mut self, cx: &mut Context) -> bool {
        for _ in 0..QUESTIONS_PER_TURN {
            let mut socket = lock(&self.shared.socket);
            let Poll::Ready(batch) = socket.poll_receive(cx) else { return true };
            let Ok(batch @ Batch { remote, local, stride, .. }) = batch else {
                // QUIC takes the addresses at which datagrams did not arrive.
                lock(&self.shared.for_quic).waker.wake_by_ref();
                continue;
            };
            // Read only now, so that no question passes for older than it is.
            let (now, from) = (self.handle.clock().elapsed(), Asker { remote, local });
            let mut bytes = Vec::new();
            for datagram in batch.datagrams() {
                match Datagram::is_one(datagram) {
                    true => self.responder.receive(now, from, datagram),
                    false => bytes.extend_from_slice(datagram),
                }
            }
            drop(socket);
            if !bytes.is_empty() {
                lock(&self.shared.for_quic).push(Received { from, bytes, stride });
            }
        }
        false
    }

    /// Gives the signers the replies that are due. The rest wait in the responder, which so learns of the overload.
    fn reply(&mut self, now: Duration) {
        loop {
            let idlest = self.signers.iter().max_by_key(|signer| signer.capacity());
            let Some(room) = idlest.and_then(|signer| signer.try_reserve().ok()) else { return };
            let replies = Vec::from_iter(
                std::iter::from_fn(|| self.responder.poll(now)).take(REPLIES_PER_BATCH),
            );
            if replies.is_empty() {
                return;
            }
            room.send(replies);
        }
    }
}

/// A signer's thread.
fn sign_and_send(shared: &Shared, mut batches: mpsc::Receiver<Vec<Reply>>) {
    while let Some(replies) = batches.blocking_recv() {
        // A reply that finds no room is dropped. QUIC does wait for room, and the socket keeps one waker.
        let waker = lock(&shared.for_quic).waker.clone();
        for reply in replies {
            let (Asker { remote, local }, bytes) = (reply.asker, reply.finish());
            let batch = Batch { remote, local, bytes: &bytes, stride: bytes.len() };
            let _ = lock(&shared.socket).poll_send(&mut Context::from_waker(&waker), batch);
        }
    }
}

impl ForQuic {
    fn push(&mut self, batch: Received) {
        if self.bytes < UDP_RECEIVE_BYTES {
            self.bytes += batch.weight();
            self.batches.push_back(batch);
            self.waker.wake_by_ref();
        }
    }
}

struct QuicSide {
    shared: Arc<Shared>,
    /// What QUIC is reading.
    lent: Option<Received>,
}

impl Datagrams for QuicSide {
    fn poll_receive(&mut self, cx: &mut Context) -> Poll<io::Result<Batch<'_>>> {
        let mut queue = lock(&self.shared.for_quic);
        queue.waker.clone_from(cx.waker());
        let Some(batch) = queue.batches.pop_front() else { return Poll::Pending };
        queue.bytes -= batch.weight();
        let Received { from, bytes, stride } = self.lent.insert(batch);
        Poll::Ready(Ok(Batch { remote: from.remote, local: from.local, bytes, stride: *stride }))
    }

    fn poll_send(&mut self, cx: &mut Context, batch: Batch) -> Poll<io::Result<()>> {
        lock(&self.shared.socket).poll_send(cx, batch)
    }

    fn most_in_batch(&self) -> usize {
        lock(&self.shared.socket).most_in_batch()
    }

    fn punch(&mut self, to: SocketAddr) -> io::Result<()> {
        lock(&self.shared.socket).punch(to)
    }

    fn drop_initials(&mut self, drop: bool) {
        lock(&self.shared.socket).drop_initials(drop);
    }

    fn take_bounce(&mut self) -> Option<SocketAddr> {
        lock(&self.shared.socket).take_bounce()
    }
}
