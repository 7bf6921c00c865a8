//! A reorganisation that reaches 10 blocks below a release at its default depth, with real processes.
#![cfg(all(unix, feature = "lab"))]

mod programs;

use std::fs;
use std::process::Stdio;
use std::time::SystemTime;

use bitcoin::hashes::Hash;
use kestrel_basechain::{Config, Order, Process};
use kestrel_ledger::Owner;
use kestrel_network::{Network, Provider, Roster, read_key};
use kestrel_reference::Validator;
use kestrel_traffic::{History, Load, World};
use serde_json::{Value, json};

use programs::{Running, TestFolder, command, eventually, free_address, kestrel};

const PROVIDERS: [&str; 3] = ["p0", "p1", "p2"];
const LOAD: Load = Load::new(5, 10);
const RELEASE: u32 = 500;

struct Market {
    folder: TestFolder,
    base: Process,
    reference: Validator,
    /// The busiest holder.
    owner: Owner,
}

impl Market {
    /// Three providers that are set up, and a release with exactly 100 blocks on top. Only `p0`
    /// and the trader `old` have run, both from the genesis.
    fn new() -> Self {
        let folder = TestFolder::new();
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32;
        let history = History::new(3, 500, now);
        let history = history.clone().then(RELEASE + 100 - history.height(), LOAD);
        let addresses = PROVIDERS.map(|_| free_address());
        let listed = PROVIDERS.iter().zip(addresses).map(|(name, address)| {
            let made = kestrel(folder.path(), &format!("provider init --data-dir {name}")).unwrap();
            let key = made["key"].as_str().unwrap().parse().unwrap();
            Provider { name: (*name).into(), key, addresses: vec![address.into()] }
        });
        let roster = Roster::new(1, listed.collect());
        let mut world = World::new(&history);
        let network = kestrel_basechain::network(&history, &mut world, roster);
        network.write(&folder.path().join("network.toml")).unwrap();
        let cookie_file = Some(folder.path().join("cookie"));
        let base = Process::start(Config { cookie_file, ..Config::new(history) }).unwrap();
        for (name, listen) in PROVIDERS.iter().zip(addresses) {
            let rpc = format!("--rpc-url {} --rpc-cookie cookie", base.address());
            let line = format!("--data-dir {name} --network network.toml --listen {listen} {rpc}");
            kestrel(folder.path(), &format!("provider init {line}")).unwrap();
        }
        let genesis = &network.genesis;
        let raw = base.client().raw_block(&genesis.block.hash).unwrap();
        let issue = genesis.txid.to_byte_array();
        let reference = Validator::new(network.mark, &raw, genesis.block.height, issue).unwrap();

        let mut market = Self { folder, base, reference, owner: world.watched()[0] };
        market.learn_blocks(genesis.block.height + 1);
        let _running = ["p0", "old"].map(|name| market.start(name));
        market.expect_current(&["p0", "old"]);
        let line = "snapshot build --data-dir p0 --pin-in network.toml";
        assert_eq!(kestrel(market.folder.path(), line).unwrap()["block"]["height"], RELEASE);
        let path = |name: &str| market.folder.path().join(name);
        let mut network = Network::read(&path("network.toml")).unwrap();
        let ledger_hash = network.release_ledger_hash().unwrap();
        for name in ["p1", "p2"] {
            network.sign_release(ledger_hash, &read_key(&path(name).join("provider.key")).unwrap());
        }
        network.write(&path("network.toml")).unwrap();
        market
    }

    fn learn_blocks(&mut self, from: u32) {
        let client = self.base.client();
        for height in from..=client.tip().unwrap().height {
            let hash = client.call("getblockhash", json!([height])).unwrap();
            self.reference.add_block(&client.raw_block(&hash).unwrap()).unwrap();
        }
    }

    fn reorganise(&mut self) {
        self.base.client().mine(&Order::reorganise(110, LOAD, 0)).unwrap();
        self.learn_blocks(RELEASE - 9);
    }

    fn start(&self, name: &str) -> Running {
        let role = if PROVIDERS.contains(&name) { "provider run" } else { "node" };
        let line = format!("{role} --data-dir {name} --network network.toml --api 127.0.0.1:0");
        let log = self.folder.path().join(format!("{name}.log"));
        let log = fs::File::options().create(true).append(true).open(log).unwrap();
        let mut command = command(self.folder.path(), &line);
        Running(command.stdout(Stdio::null()).stderr(log).spawn().unwrap())
    }

    fn status(&self, name: &str) -> Result<Value, String> {
        kestrel(self.folder.path(), &format!("status --data-dir {name}"))
    }

    fn balances(&self, name: &str) -> Result<Value, String> {
        let api = kestrel_node::folder::read_address(&self.folder.path().join(name));
        let api = api.ok_or_else(|| format!("{name} has no API"))?;
        let url = format!("http://{api}/v1/balances?address={}", self.owner);
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let body = agent.get(url).call().and_then(|mut it| it.body_mut().read_to_string());
        let refusal = |_| format!("{name} says {:?}", self.status(name));
        Ok(serde_json::from_str(&body.map_err(refusal)?).unwrap())
    }

    /// Waits until each confirms the tip, with the reference's ledger.
    fn expect_current(&mut self, names: &[&str]) {
        let tip = self.base.client().tip().unwrap().hash;
        let ledger_hash = hex::encode(self.reference.ledger_hash(tip.to_byte_array()).unwrap());
        let ledger = self.reference.ledger_at(tip.to_byte_array()).unwrap();
        let balance = ledger.balance(self.owner.script()).to_string();
        for name in names {
            let reply = eventually(|| match self.balances(name)? {
                reply if reply["block"]["hash"] == tip.to_string() => Ok(reply),
                reply => Err(format!("{name} confirms {}", reply["block"])),
            });
            assert_eq!(reply["ledger_hash"], ledger_hash, "{name}");
            assert_eq!(reply["balances"][self.owner.to_string()], balance, "{name}");
        }
    }
}

#[test]
fn everyone_follows_though_one_provider_started_from_the_release_and_is_stuck() {
    let mut market = Market::new();
    // p0 goes on from its own state, and p1 and the new trader start from the release.
    let running = ["p0", "p1", "old", "new"].map(|name| market.start(name));
    market.expect_current(&["p0", "p1", "old", "new"]);
    running[1].pause();
    market.reorganise();
    market.expect_current(&["p0", "old", "new"]);
    running[1].signal("CONT");
    market.expect_current(&["p1"]);

    drop(running);
    let everyone = ["p0", "p1", "p2", "old", "new", "latecomer"];
    let _running = everyone.map(|name| market.start(name));
    market.expect_current(&everyone);
}

#[test]
fn everyone_follows_when_all_started_from_the_release_and_are_killed_on_the_way() {
    for has_undo_data in [true, false] {
        let mut market = Market::new();
        let root = market.folder.path().to_owned();
        for file in fs::read_dir(root.join("p0")).unwrap().map(Result::unwrap) {
            if kestrel_store::is_ledger_file(file.file_name().to_str().unwrap()) {
                fs::remove_file(file.path()).unwrap();
            }
        }
        if !has_undo_data {
            fs::remove_file(root.join("release.snapshot.undo")).unwrap();
        }
        let everyone = ["p0", "p1", "p2", "new"];
        let mut running = everyone.map(|name| market.start(name));
        market.expect_current(&everyone);
        let dead_release = market.status("new").unwrap()["resumed"].clone();
        assert_eq!(dead_release["block"]["height"], RELEASE);

        market.reorganise();
        for (name, process) in everyone.iter().zip(&mut running) {
            // It is killed as soon as its ledger has left the dead fork.
            let log = root.join(format!("{name}.log"));
            let has_left = || fs::read_to_string(&log).unwrap().contains("rolled back");
            eventually(|| has_left().then_some(()).ok_or(format!("{name} is on the dead fork")));
            process.signal("KILL");
            *process = market.start(name);
            let resumed = eventually(|| market.status(name))["resumed"].clone();
            assert_ne!(resumed, dead_release, "{name}");
        }
        market.expect_current(&everyone);
    }
}

#[test]
fn a_release_with_its_undo_data_is_reproduced_until_its_block_leaves_the_chain() {
    let mut market = Market::new();
    let _provider = market.start("p0");
    let line = "snapshot verify release.snapshot --network network.toml --data-dir a --reproduce";
    let facts = kestrel(market.folder.path(), line).unwrap();
    assert_eq!((&facts["reproduced"], &facts["undo_blocks"]), (&json!(true), &json!(RELEASE - 1)));
    market.reorganise();
    market.expect_current(&["p0"]);
    let refusal = kestrel(market.folder.path(), line).unwrap_err();
    assert!(refusal.contains("is not on the best chain"), "{refusal}");
}
