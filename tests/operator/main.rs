//! The operator's commands, run as an operator runs them, against a simulated full node.
#![cfg(all(unix, feature = "lab"))]

mod archives;
mod bad_pages;
mod downloads;
mod full_disk;
mod index;
mod init;
#[cfg(target_os = "linux")]
mod installed;
mod keys;
mod monitors;
mod open_files;
#[path = "../programs/mod.rs"]
mod programs;
mod releases;
mod terminal;

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::SystemTime;

use kestrel_basechain::{Config, Order, Process};
use kestrel_ledger::Owner;
use kestrel_network::{Network, Provider, Roster, generate_key, write_key};
use kestrel_traffic::{History, Load, World};
use serde_json::Value;
use tempfile::TempDir;

use programs::{Running, TestFolder, eventually, free_address, json, kestrel, refuses};

struct Site {
    folder: TestFolder,
    base: Process,
    history: History,
    network: Network,
    listen: String,
    /// Some who hold tokens.
    owners: Vec<Owner>,
}

impl Site {
    /// A provider makes its key, and the maintainer puts it in the network file.
    fn new() -> Self {
        let folder = TestFolder::new();
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32;
        // Tests run side by side, and their nodes meet at the default port. With one genesis they
        // would be one network, and each would hear of the others' blocks as a rival branch.
        static MARK: AtomicU8 = AtomicU8::new(0x4b);
        let mark = MARK.fetch_add(1, Ordering::Relaxed);
        let history = History { mark, ..History::new(2, 500, now) }.then(20, Load::new(5, 20));
        let made = kestrel(folder.path(), "provider init --data-dir p").unwrap();
        let listen = free_address().to_string();
        let key = made["key"].as_str().unwrap().parse().unwrap();
        let maintainer = generate_key().unwrap();
        write_key(&folder.path().join("maintainer.key"), &maintainer).unwrap();

        let mut world = World::new(&history);
        let providers =
            vec![Provider { name: "first".into(), key, addresses: vec![listen.parse().unwrap()] }];
        let network = Network {
            maintainer: Some((&maintainer).into()),
            keys: None,
            ..kestrel_basechain::network(&history, &mut world, Roster::new(1, providers))
        };
        network.write(&folder.path().join("network.toml")).unwrap();
        let config = Config {
            cookie_file: Some(folder.path().join("cookie")),
            ..Config::new(history.clone())
        };
        let owners = world.watched();
        let site = Self {
            base: Process::start(config).unwrap(),
            history,
            folder,
            network,
            listen,
            owners,
        };

        let options = format!(
            "--rpc-url {} --rpc-cookie cookie --listen {}",
            site.base.address(),
            site.listen
        );
        let again =
            site.json(&format!("provider init --data-dir p --network network.toml {options}"));
        assert_eq!((&again["key"], &again["new_key"]), (&made["key"], &Value::Bool(false)));
        site
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn command(&self, line: &str) -> Command {
        programs::command(self.folder.path(), line)
    }

    #[track_caller]
    fn json(&self, line: &str) -> Value {
        kestrel(self.folder.path(), line).unwrap()
    }

    fn start(&self, line: &str, log: &str) -> Running {
        let log = fs::File::create(self.path(log)).unwrap();
        Running(
            self.command(line)
                .args(["--api", "127.0.0.1:0"])
                .stdout(Stdio::null())
                .stderr(log)
                .spawn()
                .unwrap(),
        )
    }
}

#[test]
fn a_provider_serves_a_trader_takes_a_new_roster_and_stops_cleanly() {
    let site = Site::new();
    let mut provider = site.start("provider run --data-dir p --log-format json", "provider.log");
    let node = site.start("node --data-dir t --network network.toml", "node.log");
    let status = site.json("status --data-dir t --wait --timeout 90");
    assert_eq!(status["block"]["hash"], site.base.client().tip().unwrap().hash.to_string());
    assert_eq!(site.json("providers --data-dir t")["providers"][0]["standing"], "current");
    refuses(&mut site.command("node --data-dir t --api 127.0.0.1:0"), "another Kestrel process");

    let findings = site.json("provider check --data-dir p");
    for subject in ["address", "udp"] {
        let finding = findings.as_array().unwrap().iter().find(|it| it["subject"] == subject);
        assert_eq!(finding.unwrap()["grade"], "ok", "{findings}");
    }

    let mut edited = site.network.clone();
    edited.roster.number = 2;
    edited.write(&site.path("edited.toml")).unwrap();
    let sign = "roster sign --network edited.toml --key";
    refuses(
        &mut site.command(&format!("{sign} p/provider.key --out roster")),
        "not the key of the maintainer",
    );
    refuses(
        &mut site.command(&format!("{sign} maintainer.key --out maintainer.key")),
        "not a signed roster",
    );
    let mut mistyped = edited.clone();
    mistyped.roster.providers[0].addresses = vec![free_address().to_string().parse().unwrap()];
    mistyped.write(&site.path("mistyped.toml")).unwrap();
    site.json("roster sign --network mistyped.toml --key maintainer.key --out roster");
    refuses(&mut site.command("roster publish roster --data-dir t"), "no provider of that roster");
    site.json(&format!("{sign} maintainer.key --out roster"));
    assert_eq!(site.json("roster publish roster --data-dir t")["roster"], 2);

    // The folder remembers the network, and the roster that was acknowledged.
    drop(node);
    refuses(&mut site.command("status --data-dir t"), "no node is running");
    let _node = site.start("node --data-dir t", "node.log");
    site.json("status --data-dir t --wait --timeout 90");
    assert_eq!(site.json("providers --data-dir t")["roster"], 2);

    provider.signal("TERM");
    assert!(provider.0.wait().unwrap().success());
    let log = fs::read_to_string(site.path("provider.log")).unwrap();
    let lines: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(
        lines
            .iter()
            .any(|line| line["state"] == "synced" && line["height"] == status["block"]["height"]),
        "{log}"
    );
}

#[test]
fn nodes_relay_by_default_on_whatever_port_is_free_unless_told_not_to() {
    let site = Site::new();
    let _provider = site.start("provider run --data-dir p", "provider.log");
    // The first two want the same port.
    let _nodes = [("a", ""), ("b", ""), ("c", "--relay false")].map(|(name, option)| {
        let line = format!("node --data-dir {name} --network network.toml --json {option}");
        let node = site.start(&line, &format!("{name}.log"));
        site.json(&format!("status --data-dir {name} --wait --timeout 90"));
        node
    });
    let relays = |name| site.json(&format!("status --data-dir {name}"))["relaying"] == true;
    let listens = |name| {
        let log = fs::read_to_string(site.path(&format!("{name}.log"))).unwrap();
        let mut lines = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        let started = lines.find(|line| line["message"] == "started").unwrap();
        started["listen"].as_str().map(|address| address.parse::<SocketAddr>().unwrap().ip())
    };
    eventually(|| (relays("a") && relays("b")).then_some(()).ok_or("no call back came"));
    assert!(listens("a").unwrap().is_loopback() && listens("b").unwrap().is_loopback());
    assert_eq!((relays("c"), listens("c")), (false, None));
    let reach = |name| site.json(&format!("status --data-dir {name}"))["reach"].clone();
    assert!(reach("a") == "direct" && reach("c") != "direct", "{} and {}", reach("a"), reach("c"));
}

#[test]
fn the_first_reply_after_a_pause_is_unsynced() {
    let site = Site::new();
    let provider = site.start("provider run --data-dir p", "provider.log");
    let node = site.start("node --data-dir t --network network.toml", "node.log");
    site.json("status --data-dir t --wait --timeout 90");

    node.pause();
    // With the provider paused too, the node can't be synced again before it answers.
    provider.pause();
    let asking = site.command("status --data-dir t --json").stdout(Stdio::piped()).spawn().unwrap();
    std::thread::sleep(kestrel_node::LEASE);
    node.signal("CONT");
    assert_eq!(json(asking.wait_with_output().unwrap()).unwrap()["state"], "unsynced");

    provider.signal("CONT");
    site.json("status --data-dir t --wait --timeout 90");
}

#[test]
fn the_check_names_what_is_wrong() {
    let site = Site::new();
    let mut other = site.network.clone();
    other.checkpoint.header.nonce += 1;
    other.checkpoint.id.hash = other.checkpoint.header.block_hash();
    other.genesis.block = other.checkpoint.id;
    other.write(&site.path("other.toml")).unwrap();

    let nobody = format!("--rpc-url {}", site.listen);
    for (options, complaint) in [
        (&*nobody, "is it running"),
        ("--rpc-url ftp://127.0.0.1:1", "is not an RPC address"),
        ("--rpc-cookie absent", "cannot read the cookie file absent"),
        ("--rpc-user lab --rpc-password wrong", "refused the password of user lab"),
        ("--rpc-user lab", "both --rpc-user and --rpc-password"),
        ("--network other.toml", "does not have the token's genesis block"),
        ("--network absent.toml", "cannot read absent.toml"),
    ] {
        refuses(&mut site.command(&format!("provider check --data-dir p {options}")), complaint);
    }
    refuses(
        &mut site.command("provider check --data-dir q --network network.toml"),
        "kestrel provider init",
    );
}

#[test]
fn a_flag_beats_the_environment_which_beats_the_file() {
    let site = Site::new();
    fs::write(site.path("settings.toml"), "\u{feff}network = 'from-file'\r\n").unwrap();
    let node = "node --data-dir t --config settings.toml";
    refuses(&mut site.command(node), "from-file");
    refuses(site.command(node).env("KESTREL_NETWORK", "from-env"), "from-env");
    refuses(
        site.command(node).env("KESTREL_NETWORK", "from-env").args(["--network", "from-flag"]),
        "from-flag",
    );

    fs::write(site.path("settings.toml"), "\nupload = 5").unwrap();
    refuses(&mut site.command(node), "line 2: unknown field `upload`");
    refuses(&mut site.command("node --data-dir t"), "has not joined a network");
    refuses(
        &mut site.command("node --data-dir t --network network.toml --upload-mbit NaN"),
        "upload cap",
    );
    refuses(
        &mut site.command("node --data-dir t --network network.toml --on-event no-such-program"),
        "`on_event` names no program",
    );
}

#[test]
fn init_and_check_refuse_the_settings_that_run_would() {
    let folder = TempDir::new().unwrap();
    for (option, complaint) in [("--upload-mbit 0", "0.1 to 100000"), ("--log loud", "log level")] {
        for verb in ["init", "check", "run"] {
            let line = format!("provider {verb} --data-dir p {option}");
            refuses(&mut programs::command(folder.path(), &line), complaint);
        }
    }
    assert!(!folder.path().join("p/kestrel.toml").exists());
}

#[test]
fn a_tilde_is_the_home_folder_unless_there_is_a_folder_of_that_name() {
    let folder = TempDir::new().unwrap();
    let makes_a_key = |name: &str| {
        let mut init = programs::command(folder.path(), "provider init --json");
        init.arg(format!("--data-dir=~/{name}")).env("HOME", folder.path().join("home"));
        json(init.output().unwrap()).unwrap();
        ["home", "~"].map(|root| folder.path().join(root).join(name).join("provider.key").exists())
    };
    fs::create_dir_all(folder.path().join("~/old")).unwrap();
    assert_eq!([makes_a_key("new"), makes_a_key("old")], [[true, false], [false, true]]);
}

#[test]
fn a_maintainer_builds_a_release_that_anyone_can_reproduce_and_a_trader_without_it_syncs() {
    let site = Site::new();
    let order = Order { blocks: 130, load: Load::new(5, 20), ..Order::default() };
    site.base.client().mine(&order).unwrap();
    let provider = site.start("provider run --data-dir p --archive", "provider.log");
    site.json("status --data-dir p --wait --timeout 90");

    let built =
        site.json("snapshot build --data-dir p --height 40 --out built --pin-in network.toml");
    let verified =
        site.json("snapshot verify built --network network.toml --data-dir v --reproduce");
    assert_eq!((&verified["pin"], &verified["reproduced"]), (&built["pin"], &Value::Bool(true)));

    drop(provider);
    let upgraded = "provider run --data-dir p --archive --network network.toml --snapshot built";
    let _provider = site.start(upgraded, "provider.log");
    let _node = site.start("node --data-dir t --network network.toml", "node.log");
    let status = site.json("status --data-dir t --wait --timeout 90");
    assert_eq!(status["block"]["hash"], site.base.client().tip().unwrap().hash.to_string());
}

#[test]
fn a_provider_proves_in_a_process_of_its_own_within_the_memory_that_it_is_given() {
    let site = Site::new();
    refuses(&mut site.command("provider run --data-dir p --prover-mb 4000"), "a run proof needs");
    // Blocks this small need no proof, so the prover ends at once even at the lowest priority.
    site.base.client().mine(&Order::extend(60, Load::new(5, 20))).unwrap();
    let _provider =
        site.start("provider run --data-dir p --run-proofs --prover-mb 8000", "provider.log");
    let log = || fs::read_to_string(site.path("provider.log")).unwrap();
    eventually(|| log().contains("shorter without a proof").then_some(()).ok_or_else(log));
    assert!(!log().contains("cannot prove") && !log().contains("proved a run"), "{}", log());
}

#[test]
fn the_replay_of_a_release_dials_only_the_proxy_that_the_settings_name() {
    let site = Site::new();
    let order = Order { blocks: 130, load: Load::new(5, 20), ..Order::default() };
    site.base.client().mine(&order).unwrap();
    let _provider = site.start("provider run --data-dir p --archive", "provider.log");
    site.json("status --data-dir p --wait --timeout 300");
    site.json("snapshot build --data-dir p --height 40 --out built --pin-in network.toml");
    for folder in ["by-file", "by-variable"] {
        let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        proxy.set_nonblocking(true).unwrap();
        let address = proxy.local_addr().unwrap().to_string();
        let mut command = site.command("snapshot verify built --network network.toml --reproduce");
        fs::create_dir(site.path(folder)).unwrap();
        if folder == "by-file" {
            fs::write(site.path("by-file/kestrel.toml"), format!("proxy = '{address}'")).unwrap();
        } else {
            command.env("KESTREL_PROXY", address);
        }
        let mut replay = Running(command.args(["--data-dir", folder]).spawn().unwrap());
        eventually(|| {
            assert!(replay.0.try_wait().unwrap().is_none(), "it ended without the proxy");
            proxy.accept()
        });
    }
}
