mod common;

use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime};

use bitcoin::OutPoint;
use common::{FUNDS, Key, SMALL, history};
use kestrel_basechain::{Client, ClientError, Config, Credentials, Mining, Order, Peer, Process};
use kestrel_chain::BlockId;
use serde_json::{Value, json};

fn config() -> Config {
    Config::new(history(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32))
}

/// Nodes that all hear each other. The last is a liar's if `liar` is set.
fn network<const N: usize>(delay_ms: u64, liar: bool) -> [Process; N] {
    let config = config();
    let nodes: [Process; N] = std::array::from_fn(|index| {
        let accept_invalid = liar && index == N - 1;
        Process::start(Config { index: index as u32, accept_invalid, ..config.clone() }).unwrap()
    });
    for node in &nodes {
        for other in nodes.iter().filter(|other| other.address() != node.address()) {
            node.client().add_peer(&Peer { address: other.address(), delay_ms }).unwrap();
        }
    }
    nodes
}

fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !holds() {
        assert!(Instant::now() < deadline, "never saw that {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn statuses(client: &Client) -> Vec<String> {
    let tips: Vec<Value> = client.call("getchaintips", json!([])).unwrap();
    tips.iter().map(|tip| tip["status"].as_str().unwrap().into()).collect()
}

#[test]
fn competing_miners_fork_by_themselves_and_agree_in_the_end() {
    let nodes = network::<3>(40, false);
    let clients = nodes.each_ref().map(Process::client);
    let start = clients[0].tip().unwrap().height;
    for (client, share) in clients.iter().zip([0.5, 0.3, 0.2]) {
        client.set_mining(&Mining { share, interval_ms: 25, load: SMALL, invalid: false }).unwrap();
    }
    eventually("every node has forks", || {
        clients.iter().all(|c| statuses(c).len() > 3 && c.tip().unwrap().height > start + 30)
    });
    clients.iter().for_each(|client| client.set_mining(&Mining::STOPPED).unwrap());
    // Equal counts would not do, since each node may have as many blocks on their way.
    let known = |client: &Client| {
        BTreeSet::from_iter(client.blocks(0).unwrap().iter().map(|seen| seen.id.hash))
    };
    eventually("all blocks spread", || {
        let [first, others @ ..] = clients.each_ref().map(known);
        others.iter().all(|other| *other == first)
    });
    let winner = clients[0].mine(&Order::extend(1, SMALL)).unwrap()[0];
    eventually("the nodes agree", || clients.iter().all(|client| client.tip().unwrap() == winner));
    assert!(clients.iter().all(|client| client.blocks(0).unwrap().iter().all(|seen| seen.valid)));
}

#[test]
fn a_transaction_reaches_another_miner() {
    let nodes = network::<2>(0, false);
    let ([a, b], key) = (nodes.each_ref().map(Process::client), Key::new());
    let coin = OutPoint::new(a.faucet(&key.funding()).unwrap(), 0);
    let txid = a.send_transaction(&key.spend(coin, FUNDS, 500)).unwrap();
    eventually("it arrives", || b.call::<String>("getrawtransaction", json!([txid])).is_ok());
    let mined = b.mine(&Order::default()).unwrap()[0];
    assert_eq!(a.call::<BlockId>("waitforblockheight", json!([mined.height])).unwrap(), mined);
    assert_eq!(a.call::<Value>("gettxout", json!([txid, 0])).unwrap()["confirmations"], 1);
    assert_eq!(a.call::<Value>("getrawmempool", json!([])).unwrap(), json!([]));
}

#[test]
fn a_forged_block_is_a_tip_only_for_the_liar() {
    let nodes = network::<2>(0, true);
    let [honest, liar] = nodes.each_ref().map(Process::client);
    let forged = honest.mine(&Order { invalid: true, ..Order::default() }).unwrap()[0];
    eventually("the liar follows it", || liar.tip().unwrap() == forged);
    assert_eq!(statuses(&honest), ["invalid", "active"]);
}

#[test]
fn prepared_blocks_stay_hidden_until_their_release() {
    let process = Process::start(config()).unwrap();
    let client = process.client();
    let before = client.tip().unwrap();
    let prepared = client.prepare(&Order::reorganise(6, SMALL, 80)).unwrap();
    assert_eq!(client.call::<BlockId>("waitfornewblock", json!([20])).unwrap(), before);
    assert!(client.raw_block(&prepared[0].hash).is_err());

    let at_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 50;
    let released = client.release(Some(at_ms)).unwrap();
    assert_eq!(released.tip, prepared[6]);
    let change = client.tips(1).unwrap()[0];
    assert!(change.tip == prepared[6] && change.at_ms >= at_ms && released.at_ms >= at_ms);
    // No caller could have a block while the node was still checking its branch.
    let seen = client.blocks(0).unwrap();
    let stamps = seen.iter().filter(|seen| prepared.contains(&seen.id)).map(|seen| seen.seen_ms);
    assert_eq!(Vec::from_iter(stamps), [change.at_ms; 7]);
    assert_eq!(statuses(&client), ["active", "valid-fork"]);
    assert!(client.release(None).is_err());
}

#[test]
fn a_restarted_node_catches_up_and_is_heard_again() {
    let config = config();
    let steady = Process::start(config.clone()).unwrap();
    let peers = vec![Peer { address: steady.address(), delay_ms: 0 }];
    let mut config = Config { index: 1, peers, ..config };
    for round in 0..2 {
        let tip = steady.client().mine(&Order::extend(3, SMALL)).unwrap()[2];
        let mut started = None;
        eventually("the port is free", || {
            started = Process::start(config.clone()).ok();
            started.is_some()
        });
        let process = started.unwrap();
        config.listen = process.address();
        if round == 0 {
            steady.client().add_peer(&Peer { address: process.address(), delay_ms: 0 }).unwrap();
        }
        eventually("it catches up", || process.client().tip().unwrap() == tip);
        let tip = process.client().mine(&Order::extend(1, SMALL)).unwrap()[0];
        eventually("it is heard", || steady.client().tip().unwrap() == tip);
    }
}

#[test]
fn a_password_or_the_cookie_is_needed() {
    let folder = tempfile::tempdir().unwrap();
    let cookie_file = folder.path().join(".cookie");
    let process =
        Process::start(Config { cookie_file: Some(cookie_file.clone()), ..config() }).unwrap();
    let tip = |user: &str, password: &str| {
        Client::new(
            process.address(),
            &Credentials { user: user.into(), password: password.into() },
        )
        .tip()
    };
    let cookie = std::fs::read_to_string(cookie_file).unwrap();
    let (user, password) = cookie.split_once(':').unwrap();
    assert_eq!(tip(user, password).unwrap(), tip("lab", "lab").unwrap());
    assert!(matches!(tip(user, "lab"), Err(ClientError::Unauthorised)));
}
