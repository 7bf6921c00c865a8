//! Real endpoints on simulated lines, in simulated time.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use kestrel_protocol::CloseReason;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, LocalSet, spawn_local};
use tokio::time::{Sleep, sleep, sleep_until, timeout};

use super::*;
use crate::hooks::Batch;
use crate::limits::{
    ACK_DELAY, HANDSHAKE_TIMEOUT, IDLE_TIMEOUT, KEEP_ALIVE, MEMBER_WINDOW, SMALL_FRAME_BYTES,
    SPARE_KEEP_ALIVE, UNPROVEN_CALLERS, UNSENT_BYTES, VISITOR_WINDOW,
};
use crate::net::close;
use crate::net::tls::tests::{check_keys, identity};

const DELAY: Duration = Duration::from_millis(40);
/// 20 Mbit/s.
const BYTE_TIME: Duration = Duration::from_nanos(400);
const BUFFER: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
struct Net(Arc<Mutex<Lines>>);

#[derive(Default)]
struct Lines {
    hosts: HashMap<SocketAddr, Line>,
    /// Of every thousand datagrams.
    lost: u64,
    /// A full buffer holds the sender back, as a network card does, and drops nothing.
    holds_back: bool,
    /// What a change of route has added to the delay.
    detour: Duration,
    count: u64,
}

#[derive(Default)]
struct Line {
    arriving: BTreeMap<(Instant, u64), (SocketAddr, Vec<u8>)>,
    waker: Option<Waker>,
    busy_until: Option<Instant>,
    /// The time that a thin downlink takes for a byte, and until when it is busy.
    downlink: Option<(Duration, Instant)>,
    is_deaf: bool,
    /// Where its router now shows it. Nothing for its old address arrives any more.
    moved_to: Option<SocketAddr>,
    bounces: Vec<SocketAddr>,
    sent: Vec<(Instant, usize)>,
    overflowed: usize,
}

impl Line {
    /// When a datagram that reaches the downlink at this time has crossed it, unless its buffer is full.
    fn cross_downlink(&mut self, at: Instant, bytes: usize) -> Option<Instant> {
        let Some((byte_time, busy_until)) = &mut self.downlink else { return Some(at) };
        (*busy_until <= at + 2 * BUFFER).then(|| {
            *busy_until = at.max(*busy_until) + *byte_time * bytes as u32;
            *busy_until
        })
    }
}

struct Plug {
    net: Net,
    address: SocketAddr,
    received: Vec<u8>,
    arrival: Pin<Box<Sleep>>,
    room: Pin<Box<Sleep>>,
}

impl Datagrams for Plug {
    fn poll_receive(&mut self, cx: &mut Context) -> Poll<io::Result<Batch<'_>>> {
        let mut lines = self.net.0.lock().unwrap();
        let line = lines.hosts.get_mut(&self.address).unwrap();
        line.waker = Some(cx.waker().clone());
        let Some(first) = line.arriving.first_entry() else { return Poll::Pending };
        if first.key().0 > Instant::now() {
            self.arrival.as_mut().reset(first.key().0);
            ready!(self.arrival.as_mut().poll(cx));
        }
        let remote;
        (remote, self.received) = first.remove();
        let bytes = &self.received;
        Poll::Ready(Ok(Batch { remote, local: None, bytes, stride: bytes.len() }))
    }

    fn poll_send(&mut self, cx: &mut Context, batch: Batch) -> Poll<io::Result<()>> {
        let (mut lines, now) = (self.net.0.lock().unwrap(), Instant::now());
        let Lines { hosts, lost, holds_back, detour, count } = &mut *lines;
        if *holds_back && hosts[&self.address].busy_until > Some(now + BUFFER / 10) {
            self.room.as_mut().reset(now + BUFFER / 20);
            ready!(self.room.as_mut().poll(cx));
        }
        for datagram in batch.datagrams() {
            let line = hosts.get_mut(&self.address).unwrap();
            line.sent.push((now, datagram.len()));
            let starts = line.busy_until.unwrap_or(now).max(now);
            if starts > now + BUFFER {
                line.overflowed += 1;
                continue;
            }
            let leaves = *line.busy_until.insert(starts + BYTE_TIME * datagram.len() as u32);
            *count += 1;
            let luck = *blake3::hash(&count.to_le_bytes()).as_bytes().first_chunk().unwrap();
            let from = line.moved_to.unwrap_or(self.address);
            let mut lines = hosts.iter_mut();
            let far = lines.find(|(address, it)| it.moved_to.unwrap_or(**address) == batch.remote);
            let Some((_, far)) = far else { continue };
            if u64::from_le_bytes(luck) % 1_000 >= *lost && !far.is_deaf {
                let Some(due) = far.cross_downlink(leaves + DELAY + *detour, datagram.len()) else {
                    continue;
                };
                far.arriving.insert((due, *count), (from, datagram.to_vec()));
                far.waker.iter().for_each(Waker::wake_by_ref);
            }
        }
        Poll::Ready(Ok(()))
    }

    fn most_in_batch(&self) -> usize {
        10
    }

    fn punch(&mut self, _: SocketAddr) -> io::Result<()> {
        Ok(())
    }

    fn take_bounce(&mut self) -> Option<SocketAddr> {
        self.net.0.lock().unwrap().hosts.get_mut(&self.address).unwrap().bounces.pop()
    }
}

struct Host {
    net: Net,
    address: SocketAddr,
    quic: Quic,
    callers: mpsc::UnboundedReceiver<Caller>,
    turns: JoinHandle<()>,
}

impl Net {
    fn host(&self, number: u8) -> Host {
        self.host_with(number, &identity(number))
    }

    fn host_with(&self, number: u8, identity: &Identity) -> Host {
        let address = SocketAddr::from(([192, 0, 2, number], 7413));
        self.0.lock().unwrap().hosts.insert(address, Line::default());
        let [arrival, room, mut alarm] = [(); 3].map(|()| Box::pin(sleep_until(Instant::now())));
        let plug = Plug { net: self.clone(), address, received: Vec::new(), arrival, room };
        let quic = Quic::new(Box::new(plug), identity, true);
        let ((called, callers), driven) = (mpsc::unbounded_channel(), quic.clone());
        let turns = spawn_local(poll_fn(move |cx| {
            driven.0.borrow_mut().waker = cx.waker().clone();
            driven.receive().into_iter().for_each(|caller| drop(called.send(caller)));
            driven.transmit();
            if let Some(due) = driven.deadline() {
                alarm.as_mut().reset(due.max(Instant::now() + Duration::from_micros(1)));
                assert!(alarm.as_mut().poll(cx).is_pending());
            }
            Poll::Pending
        }));
        Host { net: self.clone(), address, quic, callers, turns }
    }
}

impl Host {
    fn line<T>(&self, read: impl FnOnce(&mut Line) -> T) -> T {
        read(self.net.0.lock().unwrap().hosts.get_mut(&self.address).unwrap())
    }

    fn has_panicked(&self) -> bool {
        self.turns.is_finished()
            || self.quic.0.borrow_mut().connection(ConnectionHandle(0)).has_panicked
    }

    fn bytes_sent(&self) -> usize {
        self.line(|line| line.sent.iter().map(|(_, bytes)| bytes).sum())
    }

    async fn shake(&self, callee: &mut Host, keys: &Keys) -> io::Result<[Secured; 2]> {
        let address = callee.address;
        let answer = async { callee.callers.recv().await.unwrap().answer().await };
        let (near, far) = tokio::join!(self.quic.dial(address, keys), answer);
        Ok([near?, far?])
    }

    async fn call_silently(&self, callee: &mut Host) -> [Box<dyn Channel>; 2] {
        self.shake(callee, &Keys::default()).await.unwrap().map(|end| end.channel)
    }

    /// The caller speaks first, as it does in the protocol.
    async fn call(&self, callee: &mut Host) -> [Box<dyn Channel>; 2] {
        let [mut near, mut far] = self.call_silently(callee).await;
        near.write_u8(0).await.unwrap();
        far.read_u8().await.unwrap();
        [near, far]
    }
}

fn simulate<T>(test: impl AsyncFnOnce(Net) -> T) -> T {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    let test = async { timeout(Duration::from_secs(3_600), test(Net::default())).await.unwrap() };
    LocalSet::new().block_on(&runtime.unwrap(), test)
}

#[test]
fn each_end_learns_only_a_key_that_the_other_holds() {
    simulate(async |net| {
        check_keys(async |keys, callee| {
            let (caller, mut callee) = (net.host(1), net.host_with(2, &callee));
            let ends = caller.shake(&mut callee, &keys).await;
            [caller, callee].iter().for_each(|host| host.turns.abort());
            ends.map(|ends| ends.map(|end| end.link.key))
        })
        .await
    });
}

/// Whether a lone packet that is lost so long after the handshake is repeated without a probe time-out.
fn is_repeated_soon(after: Duration) -> bool {
    simulate(async |net| {
        let (leaf, mut relay) = (net.host(1), net.host(2));
        let [mut near, mut far] = leaf.call(&mut relay).await;
        sleep(after).await;
        let began = Instant::now();
        far.write_u8(7).await.unwrap();
        sleep(DELAY / 2).await;
        leaf.line(|line| line.arriving.pop_first()).unwrap();
        assert_eq!(near.read_u8().await.unwrap(), 7);
        assert!(began.elapsed() > 3 * DELAY, "the packet was not lost");
        began.elapsed() < 3 * DELAY + 2 * ACK_DELAY
    })
}

#[test]
fn a_new_connection_repeats_a_lost_last_packet_after_about_one_round_trip() {
    assert!(is_repeated_soon(15 * DELAY));
}

#[test]
fn a_callees_first_reply_is_repeated_as_soon_as_later_ones() {
    assert!(is_repeated_soon(4 * DELAY));
}

/// One relay's share of a night's blocks, at 20 Mbit/s and 80 ms. Gives the seconds that it takes,
/// and the share of the datagrams that overflow the line's buffer.
fn download(lost: u64, holds_back: bool) -> (f64, f64) {
    simulate(async |net| {
        let (leaf, mut relay) = (net.host(1), net.host(2));
        let [mut near, mut far] = leaf.call(&mut relay).await;
        net.0.lock().map(|mut lines| (lines.lost, lines.holds_back) = (lost, holds_back)).unwrap();
        let sent = Vec::from_iter((0..6_000_000u32).map(|place| (place % 251) as u8));
        let (mut received, began) = (Vec::new(), Instant::now());
        let send = async { far.write_all(&sent).await.and(far.shutdown().await) };
        tokio::try_join!(send, near.read_to_end(&mut received)).unwrap();
        assert!(received == sent);
        let overflowed = relay.line(|line| line.overflowed as f64 / line.sent.len() as f64);
        (began.elapsed().as_secs_f64(), overflowed)
    })
}

#[test]
fn random_loss_costs_a_download_little_and_the_line_is_not_flooded() {
    let [none, some, much] = [0, 10, 30].map(|lost| download(lost, false));
    println!("seconds and overflow at 0, 1 and 3% loss: {none:?} {some:?} {much:?}");
    // The bytes alone take 2.4 s.
    assert!(none.0 < 2.9 && some.0 < 1.2 * none.0 && much.0 < 1.5 * none.0);
    assert!([none, some, much].iter().all(|&(_, overflowed)| overflowed < 0.03));
}

/// Each of 32 relays sends 150 KB through one downlink of so many bytes a second, and so many datagrams in a
/// thousand are lost at random. Gives the seconds that it takes, and how many times the relays send those bytes.
fn crowded_download(rate: u32, lost: u64) -> (f64, f64) {
    const SHARE: usize = 150_000;
    simulate(async |net| {
        let (leaf, mut relays) = (net.host(0), Vec::from_iter((1..=32).map(|it| net.host(it))));
        let mut pairs = Vec::new();
        for relay in &mut relays {
            pairs.push(leaf.call(relay).await);
        }
        pairs.iter_mut().flatten().for_each(|end| end.note_lasting());
        let began = Instant::now();
        leaf.line(|line| line.downlink = Some((Duration::from_secs(1) / rate, began)));
        net.0.lock().unwrap().lost = lost;
        let fetch = async |[near, far]: &mut [Box<dyn Channel>; 2]| {
            let (sent, mut received) = (vec![0; SHARE], vec![0; SHARE]);
            tokio::try_join!(far.write_all(&sent), near.read_exact(&mut received)).unwrap();
        };
        futures_util::future::join_all(pairs.iter_mut().map(fetch)).await;
        let sent: usize = relays.iter().map(Host::bytes_sent).sum();
        (began.elapsed().as_secs_f64(), sent as f64 / (SHARE * relays.len()) as f64)
    })
}

#[test]
fn many_flows_on_one_thin_line_all_end_and_do_not_send_their_bytes_twice() {
    let (thin, lossy) = (crowded_download(160_000, 0), crowded_download(10_000_000, 200));
    println!("seconds and copies on a thin line, and on a wide and lossy one: {thin:?} {lossy:?}");
    // On the thin line the bytes alone take 30 s. A fifth lost makes 1.25 copies.
    assert!(thin.0 < 35.0 && thin.1 < 1.9 && lossy.0 < 4.0 && lossy.1 < 1.4);
}

#[test]
fn a_lasting_connection_goes_on_soon_after_a_long_run_of_losses() {
    simulate(async |net| {
        let (leaf, mut relay) = (net.host(1), net.host(2));
        let [mut near, mut far] = leaf.call(&mut relay).await;
        far.note_lasting();
        leaf.line(|line| line.is_deaf = true);
        let sent = fill(&mut far).await;
        sleep(IDLE_TIMEOUT - Duration::from_secs(4)).await;
        leaf.line(|line| line.is_deaf = false);
        let began = Instant::now();
        near.read_exact(&mut vec![0; sent]).await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(2), "{:?}", began.elapsed());
    });
}

#[test]
fn a_full_socket_holds_the_sender_back_and_loses_nothing() {
    let (seconds, overflowed) = download(0, true);
    assert!(seconds < 2.9 && overflowed == 0.0, "{seconds} {overflowed}");
}

#[test]
fn forged_callers_get_few_places_and_fewer_bytes_than_they_cost_and_a_true_one_still_connects() {
    simulate(async |net| {
        let mut callee = net.host(0);
        // To the callee, a caller that hears nothing is the same as a forged address.
        let forgers = Vec::from_iter((2..=200).map(|number| net.host(number)));
        for forger in &forgers {
            forger.line(|line| line.is_deaf = true);
            let (quic, to) = (forger.quic.clone(), callee.address);
            spawn_local(async move { timeout(DELAY, quic.dial(to, &Keys::default())).await });
        }
        sleep(3 * DELAY).await;
        let admitted = Vec::from_iter(std::iter::from_fn(|| callee.callers.try_recv().ok()));
        assert_eq!(admitted.len(), UNPROVEN_CALLERS);
        admitted
            .into_iter()
            .for_each(|it| drop(spawn_local(timeout(HANDSHAKE_TIMEOUT, it.answer()))));

        let (honest, began) = (net.host(1), Instant::now());
        honest.call_silently(&mut callee).await;
        assert!(began.elapsed() > 5 * DELAY, "it did not prove its address first");
        sleep(2 * HANDSHAKE_TIMEOUT).await;
        assert!(callee.bytes_sent() < forgers.iter().map(Host::bytes_sent).sum::<usize>() / 2);

        // True callers give their places back, so none of these needs a second round trip.
        for _ in 0..2 * UNPROVEN_CALLERS {
            let began = Instant::now();
            honest.call_silently(&mut callee).await;
            assert!(began.elapsed() < 4 * DELAY);
        }
        assert_eq!(callee.quic.deadline(), None);
    });
}

#[test]
fn a_caller_that_is_shed_learns_so_in_one_round_trip() {
    simulate(async |net| {
        let (caller, mut callee, began) = (net.host(1), net.host(2), Instant::now());
        callee.callers.close();
        let error = caller.quic.dial(callee.address, &Keys::default()).await.err().unwrap();
        assert_eq!(close::of_dial(&error), CloseReason::Refused);
        assert!(began.elapsed() < 3 * DELAY && callee.bytes_sent() < 100);
    });
}

#[test]
fn an_idle_connection_keeps_its_routers_open_and_ends_when_the_peer_vanishes() {
    simulate(async |net| {
        let (caller, mut callee) = (net.host(1), net.host(2));
        let [mut near, _far] = caller.call(&mut callee).await;
        assert!(timeout(Duration::from_secs(300), near.read_u8()).await.is_err());
        for host in [&caller, &callee] {
            let gap = |line: &mut Line| line.sent.windows(2).map(|two| two[1].0 - two[0].0).max();
            assert!(host.line(gap).unwrap() < Duration::from_secs(15));
        }
        callee.turns.abort();
        let ended = timeout(KEEP_ALIVE + IDLE_TIMEOUT + DELAY, near.read_u8()).await.unwrap();
        assert_eq!(close::of_connection(&ended.unwrap_err()), CloseReason::TimedOut);
    });
}

#[test]
fn a_quiet_connection_beside_a_busy_one_sends_few_keep_alives_and_still_ends_with_its_peer() {
    simulate(async |net| {
        let (caller, mut busy, mut quiet) = (net.host(1), net.host(2), net.host(3));
        let [[_near, mut feed], [mut near, _far]] =
            [caller.call(&mut busy).await, caller.call(&mut quiet).await];
        let [_its_near, mut its_feed] = quiet.call(&mut busy).await;
        let heartbeats = async {
            loop {
                feed.write_u8(0).await.unwrap();
                let _ends_with_its_peer = its_feed.write_u8(0).await;
                sleep(KEEP_ALIVE - DELAY).await;
            }
        };
        let watch = async {
            sleep(KEEP_ALIVE).await;
            caller.line(|line| line.sent.clear());
            assert!(timeout(10 * SPARE_KEEP_ALIVE, near.read_u8()).await.is_err());
            // It also acknowledges 22 or 23 heartbeats.
            assert!((32..=33).contains(&caller.line(|line| line.sent.len())));
            quiet.turns.abort();
            let ended = timeout(SPARE_KEEP_ALIVE + IDLE_TIMEOUT + DELAY, near.read_u8()).await;
            assert_eq!(close::of_connection(&ended.unwrap().unwrap_err()), CloseReason::TimedOut);
        };
        tokio::select! { _ = heartbeats => {}, () = watch => {} }
    });
}

#[test]
fn bytes_that_a_vanished_peer_never_answers_end_the_connection_without_a_keep_alive() {
    simulate(async |net| {
        let (caller, mut callee) = (net.host(1), net.host(2));
        let [mut near, _far] = caller.call(&mut callee).await;
        sleep(10 * DELAY).await;
        callee.turns.abort();
        near.write_u8(0).await.unwrap();
        let ended = timeout(IDLE_TIMEOUT + DELAY, near.read_u8()).await.unwrap();
        assert_eq!(close::of_connection(&ended.unwrap_err()), CloseReason::TimedOut);
    });
}

#[test]
fn keep_alives_leave_together_and_are_acknowledged_at_once() {
    simulate(async |net| {
        let (caller, mut callee) = (net.host(1), net.host(2));
        let _older = caller.call(&mut callee).await;
        sleep(Duration::from_secs(3)).await;
        let _newer = caller.call(&mut callee).await;
        sleep(Duration::from_secs(2)).await;
        [&caller, &callee].into_iter().for_each(|host| host.line(|line| line.sent.clear()));
        sleep(KEEP_ALIVE).await;

        let [pings, answers] = [&caller, &callee].map(|host| host.line(|line| line.sent.clone()));
        assert!(matches!(pings[..], [(one, _), (other, _)] if one == other), "{pings:?}");
        let at_once = pings[0].0 + DELAY..pings[0].0 + DELAY + ACK_DELAY / 2;
        assert!(answers.len() == 2 && answers.iter().all(|(at, _)| at_once.contains(at)));
    });
}

#[test]
fn delayed_acknowledgements_leave_with_the_first_that_is_due() {
    simulate(async |net| {
        let (caller, mut first, mut second) = (net.host(1), net.host(2), net.host(3));
        let mut pairs = [caller.call(&mut first).await, caller.call(&mut second).await];
        sleep(10 * DELAY).await;
        caller.line(|line| line.sent.clear());
        for [_, far] in &mut pairs {
            far.write_u8(0).await.unwrap();
            sleep(ACK_DELAY / 2).await;
        }
        sleep(10 * DELAY).await;
        let sent = caller.line(|line| line.sent.clone());
        assert!(matches!(sent[..], [(one, _), (other, _)] if one == other), "{sent:?}");
    });
}

#[test]
fn a_provider_that_restarts_resets_the_connections_of_its_last_run() {
    simulate(async |net| {
        let (caller, mut provider) = (net.host(1), net.host(2));
        let [mut near, _far] = caller.call(&mut provider).await;
        sleep(10 * DELAY).await;
        provider.turns.abort();
        let _again = net.host(2);
        near.write_all(&[0; 20]).await.unwrap();
        let ended = timeout(3 * DELAY, near.read_u8()).await.unwrap();
        assert_eq!(ended.unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    });
}

/// Whether a connection on which this end has just spoken ends within three seconds.
async fn ends_soon(stream: &mut Box<dyn Channel>) -> bool {
    stream.write_all(&[0; 20]).await.unwrap();
    timeout(Duration::from_secs(3), stream.read_u8()).await.is_ok_and(|read| read.is_err())
}

#[test]
fn an_icmp_error_ends_a_connection_to_a_killed_peer_and_a_forged_one_ends_none() {
    simulate(async |net| {
        let (caller, mut callee) = (net.host(1), net.host(2));
        let [mut near, _far] = caller.call(&mut callee).await;
        for _ in 0..20 {
            caller.line(|line| line.bounces.push(callee.address));
            assert!(!ends_soon(&mut near).await);
        }
        callee.turns.abort();
        assert!(!ends_soon(&mut near).await, "a peer that is only paused is dropped");
        caller.line(|line| line.bounces.push(callee.address));
        assert!(ends_soon(&mut near).await);
    });
}

#[test]
fn a_lite_node_that_restarts_with_a_new_key_is_soon_noticed() {
    simulate(async |net| {
        let (caller, mut relay) = (net.host(1), net.host(2));
        let [mut near, _far] = caller.call(&mut relay).await;
        sleep(10 * DELAY).await;
        relay.turns.abort();
        let _again = net.host_with(2, &identity(3));
        assert!(ends_soon(&mut near).await);
    });
}

#[test]
fn a_node_whose_router_gets_a_new_address_learns_that_all_its_connections_are_dead() {
    simulate(async |net| {
        let (caller, mut relays) = (net.host(1), [net.host(2), net.host(3)]);
        let [mut busy, _far] = caller.call(&mut relays[0]).await;
        let [mut quiet, _far] = caller.call(&mut relays[1]).await;
        sleep(10 * DELAY).await;
        caller.line(|line| line.moved_to = Some(([192, 0, 2, 99], 7413).into()));
        assert!(ends_soon(&mut busy).await);
        assert!(timeout(Duration::from_secs(2), quiet.read_u8()).await.unwrap().is_err());
    });
}

#[test]
fn a_lossy_line_is_filled_again_after_its_route_grows_longer() {
    simulate(async |net| {
        let (leaf, mut relay) = (net.host(1), net.host(2));
        let [mut near, mut far] = leaf.call(&mut relay).await;
        net.0.lock().unwrap().lost = 10;
        spawn_local(async move { while far.write_all(&[0; 10_000]).await.is_ok() {} });
        let mut time_for = async |bytes| {
            let began = Instant::now();
            near.read_exact(&mut vec![0; bytes]).await.unwrap();
            began.elapsed().as_secs_f64()
        };
        time_for(2_000_000).await;
        let before = time_for(20_000_000).await;
        net.0.lock().unwrap().detour = DELAY;
        time_for(10_000_000).await;
        let after = time_for(20_000_000).await;
        // The bytes alone take 8 s.
        assert!(before < 9.0 && after < 10.0, "{before} {after}");
    });
}

#[test]
fn bytes_that_came_before_a_close_are_read_and_the_close_follows() {
    simulate(async |net| {
        let (caller, mut callee) = (net.host(1), net.host(2));
        let [mut near, mut far] = caller.call(&mut callee).await;
        far.write_u8(7).await.unwrap();
        sleep(DELAY / 2).await;
        drop(far);
        sleep(2 * DELAY).await;
        assert_eq!(near.read_u8().await.unwrap(), 7);
        assert!(timeout(DELAY, near.read_u8()).await.unwrap().is_err());
    });
}

/// How much a stream takes before it stays full.
async fn fill(stream: &mut Box<dyn Channel>) -> usize {
    let mut total = 0;
    while let Ok(taken) = timeout(20 * DELAY, stream.write(&[0; 1_000])).await {
        total += taken.unwrap();
    }
    total
}

#[test]
fn a_visitor_can_leave_little_unread_and_a_member_more() {
    simulate(async |net| {
        let (caller, mut callee) = (net.host(1), net.host(2));
        let [mut near, mut far] = caller.call(&mut callee).await;
        let as_visitor = fill(&mut near).await;
        assert_eq!(as_visitor.abs_diff(VISITOR_WINDOW as usize) / 1_000, 0);
        far.note_lasting();
        assert_eq!(
            (as_visitor + fill(&mut near).await).abs_diff(MEMBER_WINDOW as usize) / 1_000,
            0
        );
    });
}

#[test]
fn what_a_caller_does_not_acknowledge_is_bounded_and_counted_until_it_does() {
    simulate(async |net| {
        let (caller, mut callee) = (net.host(1), net.host(2));
        let [_near, mut far] = caller.call(&mut callee).await;
        caller.line(|line| line.is_deaf = true);
        let taken = fill(&mut far).await;
        assert!((SMALL_FRAME_BYTES..8 * UNSENT_BYTES as usize).contains(&taken));
        assert_eq!(far.held(), taken);

        // Only a wake-up makes the driver look again, and see that the caller's share is free.
        caller.line(|line| line.is_deaf = false);
        let let_go = spawn_local(poll_fn(move |cx| {
            assert!(Pin::new(&mut far).poll_fill_buf(cx).is_pending());
            if far.held() > SMALL_FRAME_BYTES { Poll::Pending } else { Poll::Ready(()) }
        }));
        timeout(KEEP_ALIVE, let_go).await.unwrap().unwrap();
    });
}

/// The library panics if the end of a stream is acknowledged that it has not been told to accept.
#[test]
fn a_callee_can_end_the_stream_whether_or_not_the_caller_has_spoken() {
    for speaks in [true, false] {
        simulate(async |net| {
            let (caller, mut callee) = (net.host(1), net.host(2));
            let [mut near, mut far] = caller.call_silently(&mut callee).await;
            if speaks {
                near.write_u8(0).await.unwrap();
            }
            let _ = timeout(10 * DELAY, far.shutdown()).await;
            near.shutdown().await.unwrap();
            far.read_to_end(&mut Vec::new()).await.unwrap();
            far.shutdown().await.or_else(|error| if speaks { Ok(()) } else { Err(error) }).unwrap();
            assert_eq!(near.read(&mut [0]).await.unwrap(), 0);
            sleep(10 * DELAY).await;
            assert!(!callee.has_panicked() && !caller.has_panicked());
        });
    }
}

/// A peer may do to its streams whatever QUIC allows, in any order, while this end does what a driver does.
#[test]
fn no_use_of_streams_by_a_peer_panics_this_end() {
    use quinn_proto::{Dir, Side, StreamId};
    for seed in 0..400u32 {
        simulate(async |net| {
            let (caller, mut callee) = (net.host(1), net.host(2));
            let [near, far] = caller.call_silently(&mut callee).await;
            net.0.lock().unwrap().lost = 100;
            let (peer, own, mut stream, _peers) = if seed % 2 == 0 {
                (&caller, &callee, far, near)
            } else {
                (&callee, &caller, near, far)
            };
            let (handle, mut id) = (ConnectionHandle(0), StreamId::new(Side::Client, Dir::Bi, 0));
            for choice in blake3::hash(&seed.to_le_bytes()).as_bytes() {
                let mut act = |mut endpoint: std::cell::RefMut<Endpoint>| {
                    let quic = &mut endpoint.connection(handle).quic;
                    match choice % 12 {
                        0 | 1 => drop(quic.send_stream(id).write(&[0; 3_000])),
                        2 => drop(quic.send_stream(id).finish()),
                        3 => drop(quic.send_stream(id).reset(1u8.into())),
                        4 => drop(quic.recv_stream(id).stop(1u8.into())),
                        5 => id = quic.streams().open(Dir::Bi).unwrap_or(id),
                        _ => {}
                    }
                    endpoint.note_changed(handle);
                };
                act(peer.quic.0.borrow_mut());
                let _ = match choice % 12 {
                    6 | 7 => timeout(DELAY, stream.read(&mut [0; 9_000])).await.map(drop),
                    8 => timeout(DELAY, stream.write(&[0; 9_000])).await.map(drop),
                    9 => timeout(DELAY, stream.shutdown()).await.map(drop),
                    _ => timeout(DELAY * u32::from(choice / 64), std::future::pending()).await,
                };
            }
            assert!(!own.has_panicked(), "seed {seed}");
        });
    }
}

#[test]
fn a_panic_in_the_library_costs_one_connection() {
    use quinn_proto::{Dir, Side, StreamId};
    simulate(async |net| {
        let (unlucky, other, mut callee) = (net.host(1), net.host(2), net.host(3));
        let [_near, mut far] = unlucky.call_silently(&mut callee).await;
        let [mut others_near, mut others_far] = other.call(&mut callee).await;
        // The library panics when this is acknowledged, since the stream was never accepted.
        let (handle, id) = (ConnectionHandle(0), StreamId::new(Side::Client, Dir::Bi, 0));
        callee.quic.0.borrow_mut().connection(handle).quic.send_stream(id).finish().unwrap();
        callee.quic.0.borrow_mut().note_changed(handle);
        assert_eq!(far.read_u8().await.unwrap_err().kind(), io::ErrorKind::InvalidData);

        drop(far);
        others_near.write_u8(7).await.unwrap();
        assert_eq!(others_far.read_u8().await.unwrap(), 7);
        unlucky.call(&mut callee).await;
    });
}

#[test]
fn a_host_that_has_paused_spends_nothing_on_new_callers_and_later_takes_them_again() {
    simulate(async |net| {
        let (caller, mut callee) = (net.host(1), net.host(2));
        let crowd = (0..crate::limits::CROWD_ORIGINS as u8).map(|host| [11, 0, 0, host].into());
        crowd.for_each(|ip| callee.quic.pause_accepting(kestrel_protocol::Origin::of(ip)));
        let (keys, pause) = (Keys::default(), crate::limits::QUIC_PAUSE);
        assert!(timeout(pause / 2, caller.quic.dial(callee.address, &keys)).await.is_err());
        sleep(pause).await;
        assert!(callee.callers.is_empty() && callee.bytes_sent() == 0);
        caller.call(&mut callee).await;
    });
}

#[test]
fn one_address_that_is_shed_keeps_only_itself_off_quic() {
    simulate(async |net| {
        let (greedy, other, mut callee) = (net.host(1), net.host(2), net.host(3));
        (0..100).for_each(|_| {
            callee.quic.pause_accepting(kestrel_protocol::Origin::of(greedy.address.ip()))
        });
        let (keys, soon) = (Keys::default(), crate::limits::QUIC_PAUSE / 4);
        assert!(timeout(soon, greedy.quic.dial(callee.address, &keys)).await.is_err());
        assert!(callee.callers.is_empty());
        assert!(timeout(soon, other.call(&mut callee)).await.is_ok());
    });
}
