//! A provider, a relay, and traders whose nodes accept no connections.

use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use kestrel_basechain::Order;
use kestrel_market::api::Book;
use kestrel_market::message::{Note, decode};
use kestrel_market::prices;
use kestrel_node::{Clock, Config, Hooks, Node, SystemClock};
use kestrel_protocol::{Input, Machine, Message, Now, Service, Tap};
use kestrel_store::{Disk, DiskOverlay, MemoryDisk};
use kestrel_traffic::Payment;
use kestrel_wallet::api::{Activity, Addresses, Balance, History};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::bench::{Bench, LOAD, agent, call, eventually, url};
use crate::programs;

pub const TOKENS: i128 = 1_000;
/// With the coin that carries the tokens.
pub const COIN: i128 = 10_000_660;

pub struct Floor {
    pub bench: Bench,
    provider: Mutex<Option<Node>>,
    relay: Mutex<Option<Node>>,
}

pub struct Trader<'a> {
    bench: &'a Bench,
    name: &'static str,
    pub disk: MemoryDisk,
    pub brake: Arc<Brake>,
    node: Option<Node>,
    /// How many more of the market's calls its node hears.
    pub hearing: Arc<AtomicUsize>,
    /// How many calls it has not heard.
    pub missed: Arc<AtomicUsize>,
    /// The setting, from its node's next start on.
    pub on_event: Option<PathBuf>,
    pub tls_api: Option<kestrel_node::api::TlsApi>,
    laptop: Arc<Laptop>,
}

/// While its lock is held, a node hangs in reading its wallet's files.
#[derive(Default)]
pub struct Brake {
    pub lock: std::sync::RwLock<()>,
    pub waiting: AtomicUsize,
    /// The wallet panics when it starts a file.
    pub panics: AtomicBool,
}

struct Braked(MemoryDisk, Arc<Brake>);

impl DiskOverlay for Braked {
    fn under(&self) -> &dyn Disk {
        &self.0
    }

    fn create(&self, name: &str) -> std::io::Result<Box<dyn kestrel_store::Appender>> {
        assert!(
            !(name.starts_with("wallet") && self.1.panics.load(Ordering::SeqCst)),
            "on purpose"
        );
        Disk::create(&self.0, name)
    }

    fn map(&self, name: &str) -> std::io::Result<axum::body::Bytes> {
        if !name.starts_with("wallet") {
            return Disk::map(&self.0, name);
        }
        self.1.waiting.fetch_add(1, Ordering::SeqCst);
        drop(self.1.lock.read());
        self.1.waiting.fetch_sub(1, Ordering::SeqCst);
        Disk::map(&self.0, name)
    }
}

/// While it sleeps, its node misses the book's news. Each sleep counts as 5 s.
#[derive(Default)]
struct Laptop {
    is_asleep: AtomicBool,
    /// How many more times it misses the best rows that providers give.
    misses_book: AtomicU32,
    /// Providers' candles reach it as refusals.
    misses_candles: AtomicBool,
    sleeps: AtomicU32,
    /// The seconds by which its wall clock is fast.
    lead: AtomicU32,
}

impl Clock for Laptop {
    fn elapsed(&self) -> Duration {
        SystemClock.elapsed() + Duration::from_secs(5) * self.sleeps.load(Ordering::SeqCst)
    }

    fn wall(&self) -> Duration {
        SystemClock.wall() + Duration::from_secs(self.lead.load(Ordering::SeqCst).into())
    }
}

/// A node that is given this `hearing` also hears the calls that it has missed.
pub const CATCH_UP: usize = usize::MAX / 2;

/// The last field has the calls that it has heard. A request comes by each host, and counts once.
struct Deaf(Arc<AtomicUsize>, Vec<Input>, Arc<AtomicUsize>, Arc<Laptop>, Vec<Vec<u8>>);

impl Tap for Deaf {
    fn handle(&mut self, machine: &mut Machine, now: Now, mut input: Input) {
        if let Input::Received { message: Message::Answer { body, .. }, .. } = &mut input
            && self.3.misses_candles.load(Ordering::SeqCst)
        {
            body.take_if(|body| decode::<prices::Answer>(body).is_some());
        }
        if let Input::Received { message: Message::Tell { service: Service::Market, .. }, .. } =
            input
            && self.3.is_asleep.load(Ordering::SeqCst)
        {
            return;
        }
        if let Input::Received { message: Message::Answer { body: Some(body), .. }, .. } = &input
            && let Some(Note::Best { .. }) = decode(body)
            && (self.3.misses_book)
                .try_update(Ordering::SeqCst, Ordering::SeqCst, |left| left.checked_sub(1))
                .is_ok()
        {
            return;
        }
        let call = match &input {
            Input::Received {
                message: Message::Ask { service: Service::Market, body, .. },
                ..
            } => Some(body.to_vec()).filter(|body| !self.4.contains(body)),
            _ => None,
        };
        if call.is_none()
            || self
                .0
                .try_update(Ordering::SeqCst, Ordering::SeqCst, |left| left.checked_sub(1))
                .is_ok()
        {
            self.4.extend(call);
            machine.handle(now, input);
        } else {
            self.1.push(input);
            self.2.fetch_add(1, Ordering::SeqCst);
        }
        if self.0.compare_exchange(CATCH_UP, usize::MAX, Ordering::SeqCst, Ordering::SeqCst).is_ok()
        {
            self.1.drain(..).for_each(|input| machine.handle(now, input));
        }
    }
}

impl Floor {
    pub fn new() -> Self {
        Self::on(Bench::new(1))
    }

    /// Only the first provider of the bench's roster is started.
    pub fn on(bench: Bench) -> Self {
        let (provider, relay) = (bench.provider(0), bench.relay("relay"));
        bench.expect_current(&relay);
        Self { bench, provider: Some(provider).into(), relay: Some(relay).into() }
    }

    pub fn stop_provider(&self) {
        self.bench.stop(self.provider.lock().unwrap().take().unwrap());
    }

    pub fn restart_provider(&self) {
        self.stop_provider();
        self.start_provider();
    }

    pub fn start_provider(&self) {
        *self.provider.lock().unwrap() = Some(self.bench.provider(0));
        self.await_provider();
    }

    pub fn await_provider(&self) {
        self.bench.expect_current(self.provider.lock().unwrap().as_ref().unwrap());
    }

    /// Leaves the provider as the only node that carries the book.
    pub fn stop_relay(&self) {
        self.bench.stop(self.relay.lock().unwrap().take().unwrap());
    }

    pub fn providers_files(&self, kind: &str) -> Vec<PathBuf> {
        let files = std::fs::read_dir(self.bench.config("p0").folder).unwrap().flatten();
        let files = files.filter(|file| file.file_name().to_string_lossy().starts_with(kind));
        files.map(|file| file.path()).collect()
    }

    /// Whether the provider's files of one `kind` name an offer's output.
    pub fn has_saved(&self, kind: &str, item: &Activity) -> bool {
        let txid = bitcoin::consensus::serialize(&item.offer.as_ref().unwrap().outpoint.txid);
        let mut contents = self.providers_files(kind).into_iter().flat_map(std::fs::read);
        contents.any(|bytes| bytes.windows(32).any(|it| it == txid))
    }

    pub fn await_saved(&self, kind: &str, item: &Activity) {
        eventually(|| {
            let is_saved = self.has_saved(kind, item);
            is_saved.then_some(()).ok_or(format!("the provider has not saved item {}", item.id))
        });
    }

    /// Puts a mined offer in the provider's book, as a peer's note does.
    pub fn list_at_provider(&self, item: &Activity) {
        let offer = item.offer.as_ref().unwrap().text.as_ref().unwrap().parse().unwrap();
        let listing = kestrel_market::Listing::offer(offer, self.bench.tip().height);
        let provider = self.provider.lock().unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        runtime.block_on(provider.as_ref().unwrap().market().publish(vec![listing]));
    }

    /// Its node has no wallet.
    pub fn newcomer(&self, name: &'static str) -> Trader<'_> {
        let hearing = Arc::new(AtomicUsize::new(usize::MAX));
        let mut trader = Trader {
            bench: &self.bench,
            name,
            disk: MemoryDisk::new(),
            brake: Arc::default(),
            node: None,
            hearing,
            missed: Arc::default(),
            on_event: None,
            tls_api: None,
            laptop: Arc::default(),
        };
        trader.start();
        trader
    }

    /// Each has its tokens and its coin in two outputs.
    pub fn traders<const N: usize>(&self, names: [&'static str; N]) -> [Trader<'_>; N] {
        self.funded(names.map(|name| {
            let trader = self.newcomer(name);
            trader.run::<Value>("wallet create --no-passphrase");
            trader
        }))
    }

    /// They take bare keys, which spare many tests a preview.
    pub fn funded<'a, const N: usize>(&self, traders: [Trader<'a>; N]) -> [Trader<'a>; N] {
        let traders = self.funded_undeclared(traders);
        traders.iter().for_each(|trader| _ = trader.run::<Value>("wallet only-copy"));
        traders
    }

    pub fn funded_undeclared<'a, const N: usize>(
        &self,
        traders: [Trader<'a>; N],
    ) -> [Trader<'a>; N] {
        let traders = traders.map(|trader| {
            let to: Addresses = trader.run("receive");
            let coin = Payment { script: to.coin_script, sats: 5_000_000 - 216, tokens: 0 };
            let tokens = Payment { script: to.token_script, sats: 546, tokens: 500 };
            self.bench.base.client().faucet(&[coin.clone(), coin, tokens.clone(), tokens]).unwrap();
            trader
        });
        self.mine(N);
        traders.iter().for_each(|trader| assert_eq!(trader.holdings(), (TOKENS, COIN)));
        traders
    }

    /// Waits for this many transactions to reach the miner, and mines them.
    pub fn mine(&self, count: usize) {
        self.await_mempool(count);
        self.bench.mine(Order::extend(1, LOAD));
    }

    /// Waits until the provider will list this offer once its opening is mined.
    pub fn await_handover(&self, item: &Activity) {
        self.await_expected(item, true);
    }

    pub fn await_expected(&self, item: &Activity, is_expected: bool) {
        let (provider, lot) =
            (self.provider.lock().unwrap(), item.offer.as_ref().unwrap().outpoint);
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        eventually(|| {
            let lots = runtime.block_on(provider.as_ref().unwrap().market().expected());
            (lots.contains(&lot) == is_expected)
                .then_some(())
                .ok_or(format!("the provider expects {lots:?}"))
        });
    }

    /// Waits until the provider's book has this many listings.
    pub fn await_listings(&self, count: usize) {
        eventually(|| {
            let held = self.provider.lock().unwrap().as_ref().unwrap().market().listings();
            (held == count).then_some(()).ok_or(format!("the provider has {held} listings"))
        });
    }

    pub fn await_mempool(&self, count: usize) {
        eventually(|| {
            let pending: Vec<Value> =
                self.bench.base.client().call("getrawmempool", json!([])).unwrap();
            (pending.len() == count).then_some(()).ok_or(format!("the mempool holds {pending:?}"))
        });
    }
}

impl Trader<'_> {
    pub fn start(&mut self) {
        let (disk, tap) = (
            Arc::new(Braked(self.disk.clone(), self.brake.clone())),
            Box::new(Deaf(
                self.hearing.clone(),
                Vec::new(),
                self.missed.clone(),
                self.laptop.clone(),
                Vec::new(),
            )),
        );
        let hooks =
            Hooks { disk: Some(disk), tap, clock: self.laptop.clone(), ..self.bench.hooks() };
        let (on_event, tls_api) = (self.on_event.clone(), self.tls_api.clone());
        let config = Config { on_event, tls_api, ..self.bench.config(self.name) };
        self.bench.expect_current(self.node.insert(Node::start(config, hooks).unwrap()));
    }

    pub fn lose_power(&mut self) {
        let disk = self.disk.fork();
        disk.lose_power(1);
        let node = self.node.take().unwrap();
        node.handle().stop();
        node.wait().unwrap();
        self.disk = disk;
    }

    pub fn miss_news_during(&self, events: impl FnOnce()) {
        self.laptop.is_asleep.store(true, Ordering::SeqCst);
        events();
        self.laptop.is_asleep.store(false, Ordering::SeqCst);
    }

    pub fn miss_book_during(&self, events: impl FnOnce()) {
        self.miss_best_rows(u32::MAX);
        self.miss_news_during(events);
        self.miss_best_rows(0);
    }

    pub fn miss_best_rows(&self, times: u32) {
        self.laptop.misses_book.store(times, Ordering::SeqCst);
    }

    pub fn miss_candles(&self) {
        self.laptop.misses_candles.store(true, Ordering::SeqCst);
    }

    pub fn sleep_during(&self, events: impl FnOnce()) {
        self.miss_news_during(|| {
            events();
            self.laptop.sleeps.fetch_add(1, Ordering::SeqCst);
        });
        self.bench.expect_current(self.node.as_ref().unwrap());
    }

    /// Starts its node again with a clock that is this many seconds fast.
    pub fn restart_with_lead(&mut self, seconds: u32) {
        self.stop();
        self.laptop.lead.store(seconds, Ordering::SeqCst);
        self.start();
    }

    pub fn stop(&mut self) {
        self.node.take().unwrap().stop().unwrap();
    }

    pub fn tls_address(&self) -> std::net::SocketAddr {
        self.node.as_ref().unwrap().tls_api_address().unwrap()
    }

    pub fn folder(&self) -> PathBuf {
        self.bench.config(self.name).folder
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = programs::command(&self.folder(), line);
        command.args(["--data-dir", "."]);
        command
    }

    /// What a command prints, or its complaint.
    pub fn text(&self, line: &str) -> Result<String, String> {
        programs::text(self.command(line).output().unwrap())
    }

    #[track_caller]
    pub fn run<T: DeserializeOwned>(&self, line: &str) -> T {
        serde_json::from_str(&self.text(&format!("{line} --json")).unwrap()).unwrap()
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, String> {
        let token = format!("Bearer {}", kestrel_node::folder::read_token(&self.folder()).unwrap());
        let (_, body) = call(self.node.as_ref().unwrap(), path, &[("authorization", &token)]);
        serde_json::from_value(body.clone()).map_err(|_| body.to_string())
    }

    /// It reads no body, and so serves for a stream.
    pub fn status_of(&self, path: &str) -> u16 {
        let token = format!("Bearer {}", kestrel_node::folder::read_token(&self.folder()).unwrap());
        let request = agent().get(url(self.node.as_ref().unwrap(), path));
        request.header("authorization", token).call().unwrap().status().as_u16()
    }

    pub fn post<T: DeserializeOwned>(&self, path: &str, body: Value) -> T {
        self.post_with_key(path, None, body)
    }

    pub fn post_with_key<T: DeserializeOwned>(
        &self,
        path: &str,
        key: Option<&str>,
        body: Value,
    ) -> T {
        let token = format!("Bearer {}", kestrel_node::folder::read_token(&self.folder()).unwrap());
        let address = kestrel_node::folder::read_address(&self.folder()).unwrap();
        let agent = ureq::Agent::from(
            ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build(),
        );
        let request = agent.post(format!("http://{address}{path}")).header("authorization", token);
        let request = key.into_iter().fold(request, |it, key| it.header("idempotency-key", key));
        request.send_json(body).unwrap().body_mut().read_json().unwrap()
    }

    /// Issues a scoped token.
    pub fn token(&self, line: &str) -> String {
        self.text(&format!("access {line}")).unwrap().trim().into()
    }

    /// Its tokens and coin, once it has reached the tip.
    pub fn holdings(&self) -> (i128, i128) {
        let tip = self.bench.tip();
        eventually(|| {
            let Balance { block, tokens, coin, .. } = self.get("/v1/wallet/balance")?;
            ((block, coin.block) == (tip, tip))
                .then_some((tokens.total.0, coin.total.ok_or("the coin is unknown")?.0))
                .ok_or(format!("at {block}"))
        })
    }

    pub fn item(&self, id: u64) -> Activity {
        self.holdings();
        self.get(&format!("/v1/wallet/history/{id}")).unwrap()
    }

    pub fn fees(&self) -> i128 {
        self.holdings();
        self.get::<History>("/v1/wallet/history")
            .unwrap()
            .items
            .iter()
            .map(|item| item.fee.unwrap().0)
            .sum()
    }

    /// Waits until its book, at the tip, has rows for these tokens and prices.
    pub fn expect_book(&self, asks: &[(i128, i128)], bids: &[(i128, i128)]) -> Book {
        eventually(|| {
            let book: Book = self.get("/v1/market/book")?;
            let [has_asks, has_bids] = [&book.asks, &book.bids]
                .map(|rows| rows.iter().map(|row| (row.tokens.0, row.price.0)).collect::<Vec<_>>());
            let is_as_expected =
                book.block == self.bench.tip() && has_asks == asks && has_bids == bids;
            if is_as_expected { Ok(book) } else { Err(format!("{book:#?}")) }
        })
    }
}
