//! Callers that do to a provider what a node does when it wakes, each from an address of its own.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail, ensure};
use kestrel_chain::{BlockId, OutPoint};
use kestrel_index::{Fingerprint, Lookup, Missing, Name, Root, Table};
use kestrel_messages::Wanted;
use kestrel_messages::query::{self, Answer, Query};
use kestrel_network::{Endpoint, Network, SigningKey};
use kestrel_node::dialling::{Channel, Inbox, Outbox, QUIC_HEAD_START, Quic, of_dial, race, tls};
use kestrel_node::{Batch, Datagrams, Udp, allow_many_files};
use kestrel_protocol::limits::{DIAL_TIMEOUT, ROUND_DEADLINE, VISIT_LINGER};
use kestrel_protocol::{CloseReason, Hello, Message, Profile, Rules, Service, Transport, VERSION};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::net::TcpSocket;
use tokio::sync::Semaphore;
use tokio::task::{JoinSet, LocalSet, yield_now};
use tokio::time::{interval, sleep, timeout};

use super::Settings;
use super::handshake::lighten;

/// What a wallet asks about in each table: its coins, and the keys that the table's sketch matches.
const COINS: usize = 20;
const MATCHED_KEYS: usize = 15;
/// A signature takes longer to check than all the rest of a call.
const CALLS_PER_CHECKED_SIGNATURE: u32 = 31;
const CALLS_PER_TURN: u32 = 4;
/// The /24s of 127.0.0.0/8 that callers are spread over.
const NETWORKS: u32 = 65_000;
const INDEXING_TIME: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub called: u32,
    pub greeted: u32,
    pub greeted_over_quic: u32,
    pub served: u32,
    pub shed: u32,
    pub failed: u32,
}

pub struct Crowd {
    provider: SocketAddr,
    rules: Rules,
    tip: BlockId,
    callers: u32,
    tcp_percent: u32,
    lookup_percent: u32,
    /// How many of the newest blocks a wallet has missed, and the merged tables that cover those.
    missed_blocks: u32,
    tables: OnceLock<Vec<Table>>,
    over_tcp: Arc<rustls::ClientConfig>,
    over_quic: Arc<rustls::ClientConfig>,
    /// Where the provider is asked to call back. It is bound and does not listen, so those calls are refused.
    closed_port: TcpSocket,
    /// Each call may hold an open file. None begins without one, so `called` then falls short of the rate.
    files: Semaphore,
    counts: Mutex<Counts>,
}

impl Crowd {
    /// Returns once the provider has answered a lookup.
    pub async fn new(
        network: &Network,
        tip: BlockId,
        settings: &Settings,
        rng: &mut SmallRng,
    ) -> Result<Self> {
        let Endpoint::Ip(provider) = network.roster.providers[0].addresses[0] else {
            bail!("the provider has no IP address");
        };
        let closed_port = TcpSocket::new_v4()?;
        closed_port.bind((Ipv4Addr::UNSPECIFIED, 0).into())?;
        let crowd = Self {
            provider,
            rules: network.rules(&network.roster),
            tip,
            callers: settings.callers.get(),
            tcp_percent: settings.tcp_percent,
            lookup_percent: settings.lookup_percent,
            missed_blocks: settings.provider.extra_blocks.max(1),
            tables: OnceLock::new(),
            over_tcp: lighten(tls::tcp_caller(&tls::Keys::default()))?,
            over_quic: lighten(tls::quic_caller(&tls::Keys::default()))?,
            closed_port,
            files: Semaphore::new(
                allow_many_files()
                    .map_or(Semaphore::MAX_PERMITS, |most| (most - most / 20) as usize),
            ),
            counts: Mutex::default(),
        };
        let began = Instant::now();
        while crowd.counts().served == 0 {
            ensure!(began.elapsed() < INDEXING_TIME, "the provider answers no lookup");
            crowd.call(None, true, SmallRng::from_rng(rng)).await?;
            sleep(Duration::from_millis(100)).await;
        }
        Ok(crowd)
    }

    pub fn counts(&self) -> MutexGuard<'_, Counts> {
        self.counts.lock().expect("nothing panics under this lock")
    }

    /// Makes one call in each `gap` on this thread, or as many as it can. It fails on a wrong answer.
    pub fn call_until(
        self: Arc<Self>,
        until: Instant,
        gap: Duration,
        mut rng: SmallRng,
    ) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        LocalSet::new().block_on(&runtime, async {
            let udp = Udp::new(UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?)?;
            let identity = tls::Identity::new(SigningKey::from_bytes(&rng.random()));
            let quic =
                Quic::new(Box::new(Mirror { udp, provider: self.provider }), &identity, false);
            let (mut calls, mut ticks) = (JoinSet::new(), interval(gap));
            quic.drive(async {
                for number in (0u32..).take_while(|_| Instant::now() < until) {
                    ticks.tick().await;
                    let quic = (!rng.random_ratio(self.tcp_percent, 100)).then(|| quic.clone());
                    let (crowd, looks_up) =
                        (self.clone(), rng.random_ratio(self.lookup_percent, 100));
                    let rng = SmallRng::from_rng(&mut rng);
                    calls.spawn_local(async move { crowd.call(quic, looks_up, rng).await });
                    while let Some(ended) = calls.try_join_next() {
                        ended??;
                    }
                    // A generator that is behind must finish its calls before it begins more.
                    if number.is_multiple_of(CALLS_PER_TURN) {
                        yield_now().await;
                    }
                }
                Ok(())
            })
            .await
        })
    }

    async fn call(&self, quic: Option<Quic>, looks_up: bool, rng: SmallRng) -> Result<()> {
        let Ok(_file) = self.files.try_acquire() else { return Ok(()) };
        let number = {
            let mut counts = self.counts();
            counts.called += 1;
            counts.called % self.callers
        };
        let ip =
            Ipv4Addr::from_bits(127 << 24 | (1 + number % NETWORKS) << 8 | (1 + number / NETWORKS));
        let tcp = async {
            let socket = TcpSocket::new_v4()?;
            socket.bind((ip, 0).into())?;
            socket.set_nodelay(true)?;
            socket.set_zero_linger()?;
            let stream = Box::new(socket.connect(self.provider).await?);
            tls::connect_with(stream, self.provider, self.over_tcp.clone()).await
        };
        let dial = async {
            let Some(quic) = quic else { return tcp.await };
            let quic = quic.dial_with((ip, self.provider.port()).into(), self.over_quic.clone());
            race(quic, QUIC_HEAD_START, tcp).await
        };
        match timeout(DIAL_TIMEOUT, dial).await {
            Ok(Ok(secured)) => {
                let mut visit =
                    Visit { channel: secured.channel, inbox: Inbox::default(), calls: 0, rng };
                let errands = self.visit(&mut visit, secured.link.transport, looks_up);
                if timeout(ROUND_DEADLINE, errands).await.unwrap_or(Ok(false))? {
                    self.counts().served += 1;
                    sleep(VISIT_LINGER).await;
                } else {
                    self.counts().failed += 1;
                }
            }
            Ok(Err(error))
                if matches!(of_dial(&error), CloseReason::Refused | CloseReason::Reset) =>
            {
                self.counts().shed += 1
            }
            _ => self.counts().failed += 1,
        }
        Ok(())
    }

    /// Returns whether the provider gave all that was asked.
    async fn visit(&self, visit: &mut Visit, over: Transport, looks_up: bool) -> Result<bool> {
        let (nonce, network) = (Some(visit.rng.random()), self.rules.network);
        let profile =
            Profile { port: Some(self.closed_port.local_addr()?.port()), ..Profile::default() };
        let hello =
            Hello { version: VERSION, network, nonce, join: true, profile, ..Hello::default() };
        let Some(Message::Welcome(welcome)) = visit.ask(Message::Hello(hello.into())).await else {
            return Ok(false);
        };
        // A provider signs nothing while its full node is too slow to name its tip.
        let Some(fresh) = welcome.fresh else { return Ok(false) };
        ensure!(fresh.claim.nonce == nonce, "a statement has the wrong nonce");
        if fresh.claim.block != self.tip {
            ensure!(self.counts().served == 0, "a statement has the wrong block");
            return Ok(false);
        }
        let is_checked = visit.rng.random_ratio(1, CALLS_PER_CHECKED_SIGNATURE);
        ensure!(!is_checked || fresh.is_signed(&self.rules), "a bad signature");
        self.counts().greeted += 1;
        self.counts().greeted_over_quic += u32::from(over == Transport::Quic);
        if !looks_up {
            return Ok(true);
        }
        let Some(tables) = self.tables(visit, fresh.claim.root()).await else { return Ok(false) };
        for &table in tables {
            let coins = [(); COINS].map(|()| {
                Fingerprint::spend(&OutPoint { vout: visit.rng.random(), ..OutPoint::null() })
            });
            let keys = [(); MATCHED_KEYS].map(|()| Fingerprint::script(&visit.rng.random()));
            let mut lookup = Lookup::new(table, &[&coins[..], &keys].concat());
            let query = Query::Opening(lookup.request().context("a lookup asks for nothing")?);
            let Some(Answer::Opening(opening)) = visit.query(&query).await else {
                return Ok(false);
            };
            ensure!(!is_checked || lookup.accept(&opening).is_some(), "a false opening");
        }
        Ok(true)
    }

    /// Relays give wallets the peaks and the nodes, so only the first caller asks for them.
    async fn tables(&self, visit: &mut Visit, root: Option<Root>) -> Option<&[Table]> {
        if let Some(tables) = self.tables.get() {
            return Some(tables);
        }
        let from = self.tip.height + 1 - self.missed_blocks;
        let root = root.filter(|root| root.block == self.tip && root.first <= from)?;
        let mut ranges = root.cover(from..=self.tip.height, |range| !range.has_sketch());
        let (mut objects, mut tables) = (BTreeMap::new(), Vec::new());
        ranges.retain(|range| !range.is_block());
        while let Some(&range) = ranges.get(tables.len()) {
            match root.table(range, &|name: &Name| objects.get(name).cloned()) {
                Ok(table) => tables.push(table?),
                Err(Missing(name)) => {
                    match visit.query(&Query::Objects(Wanted::new(root, vec![name]))).await? {
                        Answer::Objects(given) => objects.extend(given),
                        _ => return None,
                    }
                }
            }
        }
        Some(self.tables.get_or_init(|| tables))
    }
}

struct Visit {
    channel: Box<dyn Channel>,
    inbox: Inbox,
    calls: u64,
    rng: SmallRng,
}

impl Visit {
    async fn query(&mut self, query: &Query) -> Option<Answer> {
        self.calls += 1;
        let (call, body) = (self.calls, query::encode(query).into());
        match self.ask(Message::Ask { call, service: Service::Wallet, body, window: None }).await? {
            Message::Answer { body, .. } => query::decode(&body?),
            _ => None,
        }
    }

    /// Skips what a provider sends unasked to the few callers that it makes members.
    async fn ask(&mut self, message: Message) -> Option<Message> {
        let mut outbox = Outbox::default();
        outbox.push(&message, false)?;
        poll_fn(|cx| outbox.poll_send(&mut self.channel, cx, || ())).await.ok()?;
        loop {
            let (reply, _) =
                poll_fn(|cx| self.inbox.poll_frame(&mut self.channel, cx)).await.ok()?;
            if matches!(reply, Message::Welcome(_) | Message::Answer { .. }) {
                return Some(reply);
            }
        }
    }
}

/// Lets one socket call from every address. QUIC dials the caller's own, and this turns that round.
struct Mirror {
    udp: Udp,
    provider: SocketAddr,
}

impl Datagrams for Mirror {
    fn poll_receive(&mut self, cx: &mut Context) -> Poll<io::Result<Batch<'_>>> {
        self.udp.poll_receive(cx).map_ok(|mut batch| {
            batch.local.take().into_iter().for_each(|caller| batch.remote.set_ip(caller));
            batch
        })
    }

    fn poll_send(&mut self, cx: &mut Context, batch: Batch) -> Poll<io::Result<()>> {
        self.udp
            .poll_send(cx, Batch { remote: self.provider, local: Some(batch.remote.ip()), ..batch })
    }

    fn most_in_batch(&self) -> usize {
        self.udp.most_in_batch()
    }

    fn punch(&mut self, _: SocketAddr) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
