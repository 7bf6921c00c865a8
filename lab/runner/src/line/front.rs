//! The line in front of a provider or a monitor, which the whole fleet shares.
//!
//! A line that is offered R and carries C loses each packet with chance 1 - C/R, and adds no time to those that
//! pass. So it can stand for the line of a larger fleet: each of a node's bytes then weighs `scale`, and the bytes
//! between servers, which don't grow with the fleet, weigh one.
//!
//! The kernel answers a TCP dial, or ignores it, before any process hears of it. So a caller first sends the front
//! a datagram for its SYN and one for its TLS hello, again and again as its kernel would, until each has got through.

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use kestrel_node::{Batch, Datagrams};
use kestrel_protocol::limits::SWAMPED_FOR;
use kestrel_scenario::Passage;
use kestrel_scenario::flow::{SEGMENT_BYTES, SEGMENT_OVERHEAD_BYTES};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use tokio::net::UdpSocket;
use tokio::time::{Instant, Sleep, sleep, timeout};

use super::Speed;
use super::datagrams::Packets;
use super::wire::DATAGRAM_OVERHEAD_BYTES;

/// R is a mean in which each byte fades with this time constant.
const MEMORY_S: f64 = 2.0;
const SYN_BYTES: usize = 60;
pub const HELLO_BYTES: usize = 400;
/// The first time-outs of a SYN and of any other segment. Each next one is twice as long.
const SYN_TIMEOUT: Duration = Duration::from_secs(1);
const SEGMENT_TIMEOUT: Duration = Duration::from_millis(300);
const KERNEL_BUFFER_BYTES: usize = 2 << 20;
/// A knock is one of these, and then 1 if its sender is a server.
const SYN: u8 = b'S';
const HELLO: u8 = b'H';

/// The servers that have a front.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fronts {
    pub scale: u32,
    /// Where each is called, and where its front hears of TCP dials.
    pub servers: Vec<(SocketAddr, SocketAddr)>,
    /// Where this host's own front listens, if it has one.
    pub own: Option<SocketAddr>,
}

impl Fronts {
    pub fn of(&self, server: SocketAddr) -> Option<SocketAddr> {
        self.servers.iter().find(|it| it.0 == server).map(|it| it.1)
    }

    /// Completes when a dial's first two packets have got through the front at this address.
    pub async fn knock(&self, front: SocketAddr) -> io::Result<()> {
        let ip = if front.ip().is_loopback() { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
        let socket = UdpSocket::bind((ip, 0)).await?;
        socket.connect(front).await?;
        for (kind, mut patience) in [(SYN, SYN_TIMEOUT), (HELLO, SEGMENT_TIMEOUT)] {
            let answered = async || {
                let mut reply = [0];
                while socket.recv(&mut reply).await? == 0 || reply != [kind] {}
                io::Result::Ok(())
            };
            loop {
                socket.send(&[kind, self.own.is_some().into()]).await?;
                match timeout(patience, answered()).await {
                    Ok(answer) => break answer?,
                    Err(_) => patience *= 2,
                }
            }
        }
        Ok(())
    }
}

#[derive(Clone, Copy)]
pub enum Way {
    In,
    Out,
}

#[derive(Default)]
struct Lane {
    bytes_per_s: f64,
    offered_per_s: f64,
    /// What strangers offer beside that.
    flood_per_s: f64,
    passage: Passage,
}

struct State {
    lanes: [Lane; 2],
    as_of: Instant,
    ignores_syns_until: Instant,
    /// The addresses whose packets weigh one, beside the servers'.
    members: BTreeSet<SocketAddr>,
    rng: SmallRng,
}

#[derive(Clone)]
pub struct Front {
    state: Arc<Mutex<State>>,
    fronts: Arc<Fronts>,
}

impl Front {
    pub fn new(fronts: Arc<Fronts>, seed: u64) -> Self {
        let (now, rng) = (Instant::now(), SmallRng::seed_from_u64(seed));
        let (lanes, members) = Default::default();
        let state = State { lanes, as_of: now, ignores_syns_until: now, members, rng };
        let front = Self { state: Arc::new(Mutex::new(state)), fronts };
        front.set_speed(None);
        front
    }

    /// Answers knocks on a thread of their own, as a kernel does however busy the process is.
    pub fn listen(&self, address: SocketAddr) -> io::Result<SocketAddr> {
        let (front, socket) = (self.clone(), std::net::UdpSocket::bind(address)?);
        let _ = socket2::SockRef::from(&socket).set_recv_buffer_size(KERNEL_BUFFER_BYTES);
        let address = socket.local_addr()?;
        std::thread::Builder::new().name("front".into()).spawn(move || {
            loop {
                let mut knock = [0; 2];
                if let Ok((2, caller)) = socket.recv_from(&mut knock)
                    && front.answers(knock[0], knock[1] == 1)
                {
                    let _ = socket.send_to(&knock[..1], caller);
                }
            }
        })?;
        Ok(address)
    }

    fn answers(&self, kind: u8, is_server: bool) -> bool {
        let passes = |way, bytes| self.offer(way, bytes, is_server);
        if kind == SYN {
            let is_heeded = Instant::now() >= self.state().ignores_syns_until;
            passes(Way::In, SYN_BYTES) && is_heeded && passes(Way::Out, SYN_BYTES)
        } else {
            passes(Way::In, HELLO_BYTES + SEGMENT_OVERHEAD_BYTES as usize)
        }
    }

    /// The host has told its kernel to ignore new callers.
    pub fn on_swamped(&self) {
        self.state().ignores_syns_until = Instant::now() + SWAMPED_FOR;
    }

    /// Without a speed it drops nothing.
    pub fn set_speed(&self, speed: Option<Speed>) {
        let rates = speed.map(|it| [it.down_bytes_per_s, it.up_bytes_per_s].map(|it| it as f64));
        for (lane, rate) in self.state().lanes.iter_mut().zip(rates.unwrap_or([f64::INFINITY; 2])) {
            lane.bytes_per_s = rate;
        }
    }

    pub fn set_flood(&self, mbit: u32) {
        self.state().lanes[Way::In as usize].flood_per_s = f64::from(mbit) * 1e6 / 8.0;
    }

    pub fn set_members(&self, members: BTreeSet<SocketAddr>) {
        self.state().members = members;
    }

    pub fn passage(&self, way: Way) -> Passage {
        self.state().lanes[way as usize].passage
    }

    pub fn is_server(&self, address: SocketAddr) -> bool {
        self.fronts.of(address).is_some()
    }

    fn is_member(&self, address: SocketAddr) -> bool {
        let address = SocketAddr::new(address.ip().to_canonical(), address.port());
        self.state().members.contains(&address)
    }

    /// Whether a packet passes. `is_server` says what is at its other end.
    fn offer(&self, way: Way, bytes: usize, is_server: bool) -> bool {
        let weight = bytes as u64 * if is_server { 1 } else { u64::from(self.fronts.scale) };
        let State { lanes, as_of, rng, .. } = &mut *self.state();
        let now = Instant::now();
        let kept = (-(now - std::mem::replace(as_of, now)).as_secs_f64() / MEMORY_S).exp();
        lanes.iter_mut().for_each(|lane| lane.offered_per_s *= kept);
        let lane = &mut lanes[way as usize];
        lane.offered_per_s += weight as f64 / MEMORY_S;
        let passes =
            rng.random::<f64>() * (lane.offered_per_s + lane.flood_per_s) < lane.bytes_per_s;
        *if passes { &mut lane.passage.served } else { &mut lane.passage.dropped } += weight;
        passes
    }

    fn sift(&self, way: Way, batch: Batch) -> Option<Packets> {
        let is_server = self.is_server(batch.remote) || self.is_member(batch.remote);
        Packets::sift(None, batch, |len| self.offer(way, len + DATAGRAM_OVERHEAD_BYTES, is_server))
    }

    pub fn datagrams(&self, socket: Box<dyn Datagrams>) -> Box<dyn Datagrams> {
        Box::new(Fronted { front: self.clone(), socket, lent: None })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One direction of a TCP connection through a front. Lost segments are offered again after a time-out.
pub struct Crossing {
    front: Front,
    way: Way,
    pub is_server: bool,
    pub remote: Option<SocketAddr>,
    /// The bytes that have got through, and that the stream has yet to take.
    cleared: usize,
    retry: Option<(Pin<Box<Sleep>>, Duration)>,
}

impl Crossing {
    pub fn new(front: Front, way: Way, is_server: bool, cleared: usize) -> Self {
        Self { front, way, is_server, remote: None, cleared, retry: None }
    }

    /// Ready once the stream's next `len` bytes have got through.
    pub fn poll_clear(&mut self, cx: &mut Context, len: usize) -> Poll<()> {
        while let Some(lacking @ 1..) = len.checked_sub(self.cleared) {
            let mut patience = SEGMENT_TIMEOUT;
            if let Some((timer, last)) = &mut self.retry {
                ready!(timer.as_mut().poll(cx));
                patience = 2 * *last;
            }
            let (most, overhead) = (SEGMENT_BYTES as usize, SEGMENT_OVERHEAD_BYTES as usize);
            let segments = (0..lacking).step_by(most).map(|at| most.min(lacking - at));
            let weighs_one =
                self.is_server || self.remote.is_some_and(|it| self.front.is_member(it));
            let passes = |bytes: &usize| self.front.offer(self.way, bytes + overhead, weighs_one);
            let passed: usize = segments.filter(passes).sum();
            self.cleared += passed;
            // As in TCP, the time-out stops growing once anything is acknowledged.
            let patience = if passed > 0 { SEGMENT_TIMEOUT } else { patience };
            self.retry = (passed < lacking).then(|| (Box::pin(sleep(patience)), patience));
        }
        Poll::Ready(())
    }

    pub fn take(&mut self, len: usize) {
        self.cleared -= len;
    }
}

struct Fronted {
    front: Front,
    socket: Box<dyn Datagrams>,
    /// What the line behind is reading.
    lent: Option<Packets>,
}

impl Datagrams for Fronted {
    fn poll_receive(&mut self, cx: &mut Context) -> Poll<io::Result<Batch<'_>>> {
        loop {
            if let Some(kept) = self.front.sift(Way::In, ready!(self.socket.poll_receive(cx))?) {
                return Poll::Ready(Ok(self.lent.insert(kept).batch()));
            }
        }
    }

    /// What finds the socket full is lost, since a second try would be offered to the line twice.
    fn poll_send(&mut self, cx: &mut Context, batch: Batch) -> Poll<io::Result<()>> {
        let kept = self.front.sift(Way::Out, batch);
        match kept.map(|kept| self.socket.poll_send(cx, kept.batch())) {
            Some(Poll::Ready(result)) => Poll::Ready(result),
            Some(Poll::Pending) | None => Poll::Ready(Ok(())),
        }
    }

    fn most_in_batch(&self) -> usize {
        self.socket.most_in_batch()
    }

    fn punch(&mut self, to: SocketAddr) -> io::Result<()> {
        self.socket.punch(to)
    }

    fn take_bounce(&mut self) -> Option<SocketAddr> {
        self.socket.take_bounce()
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    /// A line of a megabyte a second, for a fleet whose nodes each stand for 100.
    fn front() -> Front {
        let front = Front::new(Arc::new(Fronts { scale: 100, ..Fronts::default() }), 1);
        let (up_bytes_per_s, down_bytes_per_s) = (1_000_000, 1_000_000);
        front.set_speed(Some(Speed { up_bytes_per_s, down_bytes_per_s, delay: Duration::ZERO }));
        front
    }

    /// Offers 100 KB a second for a minute.
    async fn passage(is_server: bool) -> Passage {
        let front = front();
        for _ in 0..6_000 {
            front.offer(Way::In, 1_000, is_server);
            sleep(Duration::from_millis(10)).await;
        }
        front.passage(Way::In)
    }

    #[tokio::test(start_paused = true)]
    async fn a_line_carries_its_speed_of_the_scaled_fleets_bytes_and_a_servers_weigh_one() {
        let crowd = passage(false).await;
        assert_eq!(crowd.offered(), 600_000_000);
        assert!((55_000_000..75_000_000).contains(&crowd.served), "{crowd:?}");
        assert_eq!(passage(true).await, Passage { served: 6_000_000, dropped: 0 });
    }

    #[tokio::test(start_paused = true)]
    async fn a_streams_lost_segments_cost_time_and_are_offered_again() {
        let (front, began, len) = (front(), Instant::now(), 100 * SEGMENT_BYTES as usize);
        let mut crossing = Crossing::new(front.clone(), Way::Out, false, 0);
        poll_fn(|cx| crossing.poll_clear(cx, len)).await;
        let Passage { served, dropped } = front.passage(Way::Out);
        assert_eq!(served, 100 * 100 * (SEGMENT_BYTES + SEGMENT_OVERHEAD_BYTES));
        assert!(dropped > served && began.elapsed() > Duration::from_secs(1));
    }

    #[tokio::test]
    async fn a_syn_that_the_kernel_would_ignore_counts_against_the_line() {
        let front = front();
        let address = front.listen((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        front.state().ignores_syns_until = Instant::now() + Duration::from_secs(3_600);
        let caller = tokio::spawn(async move { Fronts::default().knock(address).await });
        while front.passage(Way::In).offered() < 2 * 100 * SYN_BYTES as u64 {
            sleep(Duration::from_millis(10)).await;
        }
        assert!(!caller.is_finished() && front.passage(Way::Out).offered() == 0);
        front.state().ignores_syns_until = Instant::now();
        caller.await.unwrap().unwrap();
        assert!(front.passage(Way::In).served > 100 * HELLO_BYTES as u64);
    }
}
