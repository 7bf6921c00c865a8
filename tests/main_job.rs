//! The main job, from the command line, with a trader on another platform than the providers.
//!
//! `scripts/cross.sh` names that platform's program and its emulator. With neither, it is this one.
#![cfg(all(unix, feature = "lab"))]

mod programs;

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant, UNIX_EPOCH};

use kestrel_basechain::{Config, Order, Process};
use kestrel_market::api::Traded;
use kestrel_network::{Provider, Roster};
use kestrel_traffic::{History, Load, Payment, World};
use kestrel_wallet::api::{Activity, Addresses, Balance};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use programs::{Running, TestFolder, eventually, free_address, kestrel};

const PROVIDERS: [&str; 3] = ["prover", "second", "third"];
const LIGHT: Load = Load::new(5, 20);
/// Just enough txids for a proof to be shorter than they are.
const PROVABLE: Load = Load::new(6, 250);
const SPAN_BLOCKS: u32 = 30;
/// The prover has the lowest priority, so a busy machine can starve it for long.
const PROVING_PATIENCE: Duration = Duration::from_secs(30 * 60);
const TOKENS: i128 = 1_000;

struct Site {
    folder: TestFolder,
    base: Process,
}

#[derive(Clone, Copy, PartialEq)]
enum Platform {
    Host,
    Guest,
}

struct Host<'a> {
    site: &'a Site,
    name: &'static str,
    platform: Platform,
}

impl Site {
    fn new() -> (Self, Vec<Running>) {
        let folder = TestFolder::new();
        let now = UNIX_EPOCH.elapsed().unwrap().as_secs() as u32;
        let history = History::new(2, 500, now).then(20, LIGHT);
        let providers = PROVIDERS.map(|name| {
            let made = kestrel(folder.path(), &format!("provider init --data-dir {name}")).unwrap();
            let key = made["key"].as_str().unwrap().parse().unwrap();
            Provider {
                name: name.into(),
                key,
                addresses: vec![free_address().to_string().parse().unwrap()],
            }
        });
        let roster = Roster::new(1, providers.to_vec());
        let network = kestrel_basechain::network(&history, &mut World::new(&history), roster);
        network.write(&folder.path().join("network.toml")).unwrap();
        let config =
            Config { cookie_file: Some(folder.path().join("cookie")), ..Config::new(history) };
        let site = Self { base: Process::start(config).unwrap(), folder };
        let running = providers.iter().zip(PROVIDERS).map(|(provider, name)| {
            site.host(name, Platform::Host).start(&format!(
                "provider run --rpc-url {} --rpc-cookie cookie --listen {} --prover-mb {}",
                site.base.address(),
                provider.addresses[0],
                if name == "prover" { 8_000 } else { 0 }
            ))
        });
        let running = running.collect();
        (site, running)
    }

    fn host(&self, name: &'static str, platform: Platform) -> Host<'_> {
        Host { site: self, name, platform }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn mine(&self, order: Order) {
        self.base.client().mine(&order).unwrap();
    }

    fn mine_next_transaction(&self) {
        eventually(|| {
            let pending: Vec<Value> = self.base.client().call("getrawmempool", json!([])).unwrap();
            pending.first().map(drop).ok_or("the mempool is empty")
        });
        self.mine(Order::extend(1, LIGHT));
    }

    /// Saves a text file again as `>` in PowerShell would.
    fn resave(&self, name: &str) {
        let text = format!(
            "\u{feff}{}",
            fs::read_to_string(self.path(name)).unwrap().replace('\n', "\r\n")
        );
        fs::write(self.path(name), Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes)))
            .unwrap();
    }
}

impl Host<'_> {
    fn command(&self, line: &str) -> Command {
        let guest =
            std::env::var_os("KESTREL_GUEST_RUNNER").filter(|_| self.platform == Platform::Guest);
        let mut command =
            Command::new(guest.clone().unwrap_or(env!("CARGO_BIN_EXE_kestrel").into()));
        command.args(guest.map(|_| std::env::var_os("KESTREL_GUEST_PROGRAM").unwrap()));
        command.args(line.split_whitespace()).args(["--data-dir", self.name]);
        programs::forget_settings(&mut command).env("KESTREL_PASSPHRASE", "a kestrel's señal");
        command.current_dir(self.site.folder.path()).stdin(Stdio::null());
        command
    }

    fn start(&self, line: &str) -> Running {
        let log = fs::File::create(self.site.path(&format!("{}.log", self.name))).unwrap();
        let mut command = self.command(&format!("{line} --network network.toml --api 127.0.0.1:0"));
        Running(command.stdout(Stdio::null()).stderr(log).spawn().unwrap())
    }

    /// The address is an IPv6 socket's, as on a real network. Wine has QUIC only on those.
    fn start_node(&self) -> Running {
        let node = self.start("node --listen [::ffff:127.0.0.1]:0");
        self.catch_up();
        node
    }

    fn try_run<T: DeserializeOwned>(&self, line: &str) -> Result<T, String> {
        let reply = programs::json(self.command(line).arg("--json").output().unwrap())?;
        serde_json::from_value(reply.clone()).map_err(|error| format!("{error}: {reply}"))
    }

    #[track_caller]
    fn run<T: DeserializeOwned>(&self, line: &str) -> T {
        self.try_run(line).unwrap()
    }

    /// Waits until the node is synced at the tip, which it is only with the providers' ledger hash.
    #[track_caller]
    fn catch_up(&self) {
        let tip = self.site.base.client().tip().unwrap().hash.to_string();
        eventually(|| {
            let status: Value = self.try_run("status")?;
            let is_current = status["state"] == "synced" && status["block"]["hash"] == *tip;
            is_current.then_some(()).ok_or(status.to_string())
        });
    }

    /// Its tokens and coin at the tip.
    #[track_caller]
    fn holdings(&self) -> (i128, i128) {
        let tip = self.site.base.client().tip().unwrap();
        eventually(|| {
            let Balance { block, tokens, coin, .. } = self.try_run("balance")?;
            let total = coin.total.filter(|_| (block, coin.block) == (tip, tip));
            total.map(|coin| (tokens.total.0, coin.0)).ok_or(format!("{} is at {block}", self.name))
        })
    }

    fn make_funded_wallet(&self) {
        self.run::<Value>("wallet create");
        let to: Addresses = self.run("receive");
        let coin = Payment { script: to.coin_script, sats: 5_000_000, tokens: 0 };
        let tokens = Payment { script: to.token_script, sats: 546, tokens: TOKENS as u64 / 2 };
        self.site.base.client().faucet(&[coin.clone(), coin, tokens.clone(), tokens]).unwrap();
        self.site.mine_next_transaction();
        assert_eq!(self.holdings().0, TOKENS);
    }

    /// Buys at 1,000 sats a token, once the book has such a listing.
    fn buy_from(&self, seller: &Host, tokens: i128) {
        let (before, sellers) = (self.holdings(), seller.holdings());
        let order = format!("buy {tokens} --for 0.{tokens:05}");
        eventually(|| self.try_run::<Traded>(&format!("{order} --dry-run")));
        let Traded { fee, .. } = self.run(&format!("{order} --yes"));
        self.site.mine_next_transaction();
        let price = tokens * 1_000;
        assert_eq!(self.holdings(), (before.0 + tokens, before.1 - price - fee.unwrap().0));
        assert_eq!(seller.holdings(), (sellers.0 - tokens, sellers.1 + price));
    }

    fn has_file(&self, part: &str) -> bool {
        let mut files = self.site.path(self.name).read_dir().unwrap().flatten();
        files.any(|file| file.file_name().to_string_lossy().contains(part))
    }

    fn await_file(&self, part: &str) {
        eventually(|| {
            self.has_file(part).then_some(()).ok_or(format!("{} has no {part} file", self.name))
        });
    }
}

#[test]
#[ignore = "makes a real run proof; the checks of other platforms run it"]
fn a_trader_swaps_sleeps_is_killed_returns_over_a_run_proof_and_is_restored() {
    let (site, _providers) = Site::new();
    let (laptop, dealer) =
        (site.host("laptop", Platform::Guest), site.host("dealer", Platform::Host));
    PROVIDERS.iter().for_each(|name| site.host(name, Platform::Host).catch_up());
    site.resave("network.toml");
    let (node, _dealers) = (laptop.start_node(), dealer.start_node());
    [&laptop, &dealer].iter().for_each(|trader| trader.make_funded_wallet());

    println!("Each trader buys from the other's live quote.");
    for (maker, taker, tokens) in [(&laptop, &dealer, 30), (&dealer, &laptop, 70)] {
        maker.holdings();
        maker.run::<Value>("wallet unlock");
        maker.run::<Activity>(&format!(
            "sell {tokens} --for 0.{tokens:05} --live --fee-budget 0 --yes"
        ));
        taker.buy_from(maker, tokens);
    }

    println!("The laptop sleeps through a reorganisation of those swaps.");
    let before = laptop.holdings();
    node.pause();
    site.mine(Order::reorganise(2, LIGHT, 50));
    std::thread::sleep(kestrel_node::LEASE);
    node.signal("CONT");
    assert_eq!(laptop.holdings(), before);

    println!("It lists an offer and is killed. The offer sells, and a provider proves a run.");
    laptop.run::<Activity>("sell 100 --for 0.001 --yes");
    site.mine_next_transaction();
    let before = laptop.holdings();
    eventually(|| dealer.try_run::<Traded>("buy 100 --for 0.001 --dry-run"));
    drop(node);
    dealer.run::<Traded>("buy 100 --for 0.001 --yes");
    site.mine_next_transaction();
    let height = site.base.client().tip().unwrap().height;
    site.mine(Order::extend(SPAN_BLOCKS - (height + 1) % SPAN_BLOCKS, LIGHT));
    site.mine(Order::extend(SPAN_BLOCKS + 1, PROVABLE));
    site.mine(Order::extend(20, LIGHT));
    let (prover, mined) = (site.host("prover", Platform::Host), Instant::now());
    while !prover.has_file("-proven-") && mined.elapsed() < PROVING_PATIENCE {
        std::thread::sleep(Duration::from_secs(1));
    }
    PROVIDERS.iter().for_each(|name| site.host(name, Platform::Host).await_file("-proven-"));

    println!("It returns over the proof, on a disk that refuses the file with its address.");
    fs::create_dir(site.path("laptop/api.address.draft")).unwrap();
    // A node writes this once providers agree with a ledger that rests on run proofs.
    assert!(!laptop.has_file("confirmed-"));
    let mut node = laptop.start_node();
    laptop.await_file("confirmed-");
    let holdings = laptop.holdings();
    assert_eq!(holdings, (before.0 - 100, before.1 + 100_000));

    println!("It writes backups and stops at Ctrl-C. Both platforms restore them.");
    laptop.run::<Value>("wallet backup backup");
    let shown: Value = laptop.run("wallet backup --words");
    fs::write(site.path("words"), shown["words"].as_str().unwrap()).unwrap();
    ["backup", "words"].iter().for_each(|name| site.resave(name));
    node.signal("INT");
    assert!(eventually(|| node.0.try_wait().unwrap().ok_or("the node still runs")).success());
    let heirs = [
        ("linux", Platform::Host, "backup"),
        ("spare", Platform::Guest, "backup"),
        ("new", Platform::Guest, "words"),
    ];
    for (name, platform, file) in heirs {
        let heir = site.host(name, platform);
        let _node = heir.start_node();
        heir.run::<Value>(&format!("wallet restore {file}"));
        assert_eq!(heir.holdings(), holdings, "{name}");
        if file == "words" {
            dealer.holdings();
            dealer.run::<Activity>("sell 10 --for 0.0001 --yes");
            site.mine_next_transaction();
            heir.buy_from(&dealer, 10);
        }
    }
}
