//! One QUIC connection with its one stream, and whoever waits on it.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{
    ConnectionError, Dir, Event, ReadError, Side, StreamEvent, StreamId, Transmit,
    TransportErrorCode, WriteError,
};

use super::congestion::Bypass;
use crate::limits::{
    ACK_DELAY, CALLEES_DELAY, DOUBT_TIMEOUT, EARLIEST_KEEP_ALIVE, IDLE_TIMEOUT, KEEP_ALIVE,
    LONGEST_BACK_OFF, MEMBER_WINDOW, QUIET_CONNECTION, SMALL_FRAME_BYTES, SPARE_KEEP_ALIVE,
    UNSENT_BYTES, YOUNG_CONNECTION,
};
use crate::net::Flow;

/// RFC 9000, section 14.1.
const LEAST_FIRST_DATAGRAM_BYTES: u64 = 1_200;

pub struct Connection {
    pub quic: quinn_proto::Connection,
    /// Where it stands in the endpoint's timers, and whether it is in the endpoint's queue.
    pub timer: Option<Instant>,
    pub is_queued: bool,
    is_established: bool,
    /// What a callee has sent before that.
    handshake_bytes: u64,
    /// The library counts a stream only once it is opened or accepted, and panics when it frees one
    /// that it has not counted. So a callee sends nothing until the caller has spoken.
    has_stream: bool,
    failure: Option<(io::ErrorKind, String)>,
    pub has_panicked: bool,
    /// One task or one socket of the driver owns both directions.
    owner: Option<Waker>,
    /// Bytes that were taken from the owner, and for which the library has no room yet.
    waiting: Bytes,
    held: Arc<AtomicUsize>,
    written: u64,
    /// Until then a ping follows each flight of data.
    young_until: Instant,
    /// How many frames of data the last such ping followed.
    followed_frames: u64,
    heard_at: Instant,
    sent_at: Instant,
    /// Only a lasting connection has one, since a crowd has to back off.
    bypass: Option<Bypass>,
    /// When a keep-alive was sent since then, and when anything first was that needs an answer.
    pinged_at: Option<Instant>,
    asked_at: Option<Instant>,
    /// When the last delayed acknowledgement was to leave.
    ack_due: Option<Instant>,
    /// The owner was last told that more than a small frame's worth is held.
    owner_saw_much: bool,
    /// How many packets have been lost, and until when the last of them may leave a gap.
    losses: (u64, Instant),
    /// When it ends, unless the peer is heard first.
    pub doubted_until: Option<Instant>,
}

fn the_stream() -> StreamId {
    StreamId::new(Side::Client, Dir::Bi, 0)
}

impl Connection {
    pub fn new(quic: quinn_proto::Connection, now: Instant) -> Self {
        Self {
            quic,
            timer: None,
            is_queued: false,
            is_established: false,
            handshake_bytes: 0,
            has_stream: false,
            failure: None,
            has_panicked: false,
            owner: None,
            waiting: Bytes::new(),
            held: Arc::default(),
            written: 0,
            young_until: now + YOUNG_CONNECTION,
            followed_frames: 0,
            heard_at: now,
            sent_at: now,
            bypass: None,
            pinged_at: None,
            asked_at: Some(now),
            ack_due: None,
            owner_saw_much: false,
            losses: (0, now),
            doubted_until: None,
        }
    }

    pub fn is_established(&self) -> bool {
        self.is_established
    }

    /// The next datagrams to send, in `bytes`. Until the handshake ends, a callee sends at most three
    /// times what it has received (RFC 9000, section 8). The library would go over that by a datagram.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        most: usize,
        bytes: &mut Vec<u8>,
    ) -> Option<Transmit> {
        if self.is_established || self.quic.side().is_client() {
            let transmit = self.quic.poll_transmit(now, most, bytes);
            let transmit = transmit.or_else(|| self.poll_probe(now, bytes));
            if transmit.is_some() {
                self.sent_at = now;
                if self.held.load(Relaxed) > 0 {
                    self.asked_at.get_or_insert(now);
                }
            }
            return transmit.or_else(|| self.poll_trailing_ping(now, bytes));
        }
        // The library's count leaves out the first datagram.
        let allowance = 3 * (LEAST_FIRST_DATAGRAM_BYTES + self.quic.stats().udp_rx.bytes);
        loop {
            bytes.clear();
            let transmit = self.quic.poll_transmit(now, 1, bytes)?;
            if self.handshake_bytes + transmit.size as u64 <= allowance {
                self.handshake_bytes += transmit.size as u64;
                return Some(transmit);
            }
        }
    }

    pub fn note_lasting(&mut self) {
        self.bypass = Bypass::of(self.quic.congestion_state());
        if self.quic.side().is_server() {
            self.quic.set_receive_window(MEMBER_WINDOW.into());
        }
    }

    /// When a lasting connection that is owed an answer will have been silent for too long. The library's probes
    /// come ever less often, so on a full line the flows that lose a few would starve and then time out.
    pub fn probe_due(&self) -> Option<Instant> {
        let is_owed = self.held.load(Relaxed) > 0 || self.pinged_at.is_some();
        (is_owed && self.bypass.is_some() && self.failure.is_none())
            .then(|| self.sent_at + LONGEST_BACK_OFF.max(2 * self.quic.rtt()))
    }

    fn poll_probe(&mut self, now: Instant, bytes: &mut Vec<u8>) -> Option<Transmit> {
        self.probe_due().filter(|due| *due <= now)?;
        self.sent_at = now;
        self.quic.ping();
        self.bypass.as_ref()?.during(|| self.quic.poll_transmit(now, 1, bytes))
    }

    /// Only a later packet shows that a flight's last one is lost. Without one the sender waits for a probe
    /// time-out, which is about three round trips until it has measured several.
    fn poll_trailing_ping(&mut self, now: Instant, bytes: &mut Vec<u8>) -> Option<Transmit> {
        let frames = (now < self.young_until).then(|| self.quic.stats().frame_tx.stream)?;
        (std::mem::replace(&mut self.followed_frames, frames) < frames)
            .then(|| self.quic.ping())?;
        self.quic.poll_transmit(now, 1, bytes)
    }

    pub fn fail(&mut self, kind: io::ErrorKind, cause: impl ToString) {
        self.failure.get_or_insert_with(|| (kind, cause.to_string()));
        self.wake_owner();
    }

    /// Takes a datagram from the peer.
    pub fn hear(&mut self, now: Instant, event: quinn_proto::ConnectionEvent) {
        let was_quiet = now >= self.heard_at + QUIET_CONNECTION;
        (self.doubted_until, self.pinged_at, self.asked_at) = (None, None, None);
        self.heard_at = now;
        self.guarded(|it| {
            it.quic.handle_event(event);
            if it.quic.poll_timeout() == Some(now + ACK_DELAY) {
                it.ack_due = Some(now + ACK_DELAY);
            }
            it.settle(now);
        });
        // The library drops the delay's timer when it acknowledges the handshake, and then sets no other.
        let is_opening = self.written == 0 && self.quic.side().is_client();
        if was_quiet || is_opening {
            self.hasten_ack();
        }
    }

    /// Ends the delay of an acknowledgement, if that is the next timer. Returns whether it is.
    pub fn hasten_ack(&mut self) -> bool {
        let hasten = |it: &mut Self| {
            let due = it.ack_due.filter(|&due| it.quic.poll_timeout() == Some(due))?;
            // The library has no other way to acknowledge at once than to run that timer early.
            it.quic.handle_timeout(due);
            it.ack_due.take()
        };
        self.guarded(hasten).flatten().is_some()
    }

    /// When to send a keep-alive, if the socket last heard any peer at `any_heard_at`.
    pub fn keep_alive_due(&self, any_heard_at: Instant) -> Option<Instant> {
        let delay = if self.quic.side().is_client() { Duration::ZERO } else { CALLEES_DELAY };
        // One keep-alive is enough to show that the line works, if it is answered.
        let turn = if self.heard_at == any_heard_at { Duration::ZERO } else { DOUBT_TIMEOUT };
        let due = (self.heard_at + SPARE_KEEP_ALIVE).min(any_heard_at + KEEP_ALIVE + turn) + delay;
        (self.is_established && self.pinged_at.is_none()).then_some(due)
    }

    pub fn may_keep_alive_early(&self, now: Instant) -> bool {
        self.keep_alive_due(now).is_some()
            && self.quic.side().is_client()
            && now >= self.heard_at + EARLIEST_KEEP_ALIVE
    }

    pub fn keep_alive(&mut self, now: Instant) {
        self.pinged_at = Some(now);
        self.asked_at.get_or_insert(now);
        self.guarded(|it| it.quic.ping());
    }

    /// Fails if the peer's answer is overdue. Otherwise it says when that will be, if one is owed.
    pub fn time_out(&mut self, now: Instant) -> Option<Instant> {
        let due = self.asked_at.filter(|_| self.failure.is_none())? + IDLE_TIMEOUT;
        if due <= now {
            self.fail(io::ErrorKind::TimedOut, "timed out");
        }
        Some(due).filter(|due| now < *due)
    }

    /// Something suggests that the peer is gone. Anyone can forge such a sign, so it only makes this
    /// end ask. Returns whether it does.
    pub fn doubt(&mut self, now: Instant) -> bool {
        let is_new = self.is_established && self.failure.is_none() && self.doubted_until.is_none();
        if is_new {
            self.guarded(|it| {
                it.doubted_until = Some(now + DOUBT_TIMEOUT + 3 * it.quic.rtt());
                it.quic.ping();
            });
        }
        is_new
    }

    /// Runs library code on state that the peer has shaped. A fault there must cost one connection,
    /// or one packet could stop every provider. After a panic the state is not used again.
    pub fn guarded<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> Option<T> {
        if self.has_panicked {
            return None;
        }
        let outcome = catch_unwind(AssertUnwindSafe(|| work(self))).ok();
        if outcome.is_none() {
            self.has_panicked = true;
            self.fail(io::ErrorKind::InvalidData, "the QUIC library failed on its packets");
        }
        outcome
    }

    fn wake_owner(&self) {
        self.owner.iter().for_each(Waker::wake_by_ref);
    }

    /// Acts on what datagrams and timers have changed, and wakes the owner if it can go on.
    pub fn settle(&mut self, now: Instant) {
        while let Some(event) = self.quic.poll() {
            match event {
                Event::Connected => {
                    self.is_established = true;
                    if self.quic.side().is_client() {
                        match self.quic.streams().open(Dir::Bi) {
                            Some(_) => self.has_stream = true,
                            None => self.fail(io::ErrorKind::InvalidData, "it allows no stream"),
                        }
                    }
                    self.wake_owner();
                }
                Event::ConnectionLost { reason } => self.fail(kind_of(&reason), reason),
                Event::Stream(StreamEvent::Opened { dir }) => {
                    self.has_stream |= self.quic.streams().accept(dir).is_some();
                    self.wake_owner();
                }
                Event::Stream(StreamEvent::Readable { .. }) => self.wake_owner(),
                _ => {}
            }
        }
        let has_room = !self.waiting.is_empty() && self.hand_over(now);
        let has_let_go = self.owner_saw_much && self.held.load(Relaxed) <= SMALL_FRAME_BYTES;
        if has_room || has_let_go {
            self.wake_owner();
        }
    }

    /// Gives the library what waits, and says whether it took all.
    ///
    /// The library gets little more than it may have in flight, so that a new block does not queue
    /// behind history. It also counts what the peer has acknowledged beyond a gap, so it gets
    /// twice as much while a loss is being repaired.
    fn hand_over(&mut self, now: Instant) -> bool {
        let path = self.quic.stats().path;
        if path.lost_packets > self.losses.0 {
            self.losses = (path.lost_packets, now + 2 * path.rtt);
        }
        let windows = if now < self.losses.1 { 2 } else { 1 };
        self.quic.set_send_window(windows * path.cwnd + 2 * u64::from(UNSENT_BYTES));
        let waiting = std::slice::from_mut(&mut self.waiting);
        match self.quic.send_stream(the_stream()).write_chunks(waiting) {
            Ok(_) | Err(WriteError::Blocked) => {}
            Err(error) => self.fail(io::ErrorKind::BrokenPipe, error),
        }
        self.waiting.is_empty()
    }

    /// The bytes that the peer has yet to acknowledge. With TCP the kernel would hold them.
    pub fn held(&mut self) -> usize {
        let held = self.held.load(Relaxed);
        self.owner_saw_much = held > SMALL_FRAME_BYTES;
        held
    }

    pub fn flow(&self, received_by_socket: u64) -> Flow {
        Flow {
            written: self.written,
            acknowledged: self.written - self.held.load(Relaxed) as u64,
            received_by_socket,
            heard_at: self.heard_at.into(),
            pinged_at: self.pinged_at.map(Into::into),
            round_trip: self.quic.rtt(),
        }
    }

    fn check(&self) -> io::Result<()> {
        self.failure.as_ref().map_or(Ok(()), |(kind, cause)| Err(io::Error::new(*kind, &**cause)))
    }

    fn wait<T>(&mut self, cx: &Context) -> Poll<io::Result<T>> {
        self.check()?;
        self.owner.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
        Poll::Pending
    }

    pub fn poll_established(&mut self, cx: &Context) -> Poll<io::Result<()>> {
        if self.is_established { Poll::Ready(self.check()) } else { self.wait(cx) }
    }

    /// The next bytes, which are none at the end. What came before a failure can still be read.
    pub fn poll_read(&mut self, cx: &Context) -> Poll<io::Result<Bytes>> {
        let next = self.guarded(|it| match it.quic.recv_stream(the_stream()).read(true) {
            Ok(mut chunks) => chunks.next(usize::MAX),
            // The library forgets a stream once it has reported its end.
            Err(_) => Ok(None),
        });
        match next.unwrap_or(Err(ReadError::Blocked)) {
            Ok(chunk) => Poll::Ready(Ok(chunk.map_or_else(Bytes::new, |chunk| chunk.bytes))),
            Err(ReadError::Blocked) => self.wait(cx),
            Err(error) => Poll::Ready(Err(io::Error::new(io::ErrorKind::ConnectionReset, error))),
        }
    }

    pub fn poll_write(&mut self, cx: &Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        std::task::ready!(self.poll_flush(cx))?;
        let taken = bytes.len().min(UNSENT_BYTES as usize);
        self.written += taken as u64;
        self.waiting = Bytes::from_owner(Counted::new(&bytes[..taken], &self.held));
        self.guarded(|connection| connection.hand_over(super::now()));
        Poll::Ready(Ok(taken))
    }

    pub fn poll_flush(&mut self, cx: &Context) -> Poll<io::Result<()>> {
        let is_done = self.has_stream && self.waiting.is_empty();
        if is_done { Poll::Ready(self.check()) } else { self.wait(cx) }
    }

    pub fn poll_finish(&mut self, cx: &Context) -> Poll<io::Result<()>> {
        std::task::ready!(self.poll_flush(cx))?;
        Poll::Ready(self.quic.send_stream(the_stream()).finish().map_err(io::Error::other))
    }
}

fn kind_of(error: &ConnectionError) -> io::ErrorKind {
    match error {
        ConnectionError::ConnectionClosed(close)
            if close.error_code == TransportErrorCode::CONNECTION_REFUSED =>
        {
            io::ErrorKind::ConnectionRefused
        }
        ConnectionError::TimedOut => io::ErrorKind::TimedOut,
        _ => io::ErrorKind::ConnectionReset,
    }
}

/// Bytes that count towards a total for as long as the library keeps them.
struct Counted {
    bytes: Box<[u8]>,
    total: Arc<AtomicUsize>,
}

impl Counted {
    fn new(bytes: &[u8], total: &Arc<AtomicUsize>) -> Self {
        total.fetch_add(bytes.len(), Relaxed);
        Self { bytes: bytes.into(), total: total.clone() }
    }
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes.len(), Relaxed);
    }
}
