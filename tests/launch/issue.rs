//! `token issue` and `network new`.

use kestrel_network::Network;
use serde_json::{Value, json};

use crate::base::Base;
use crate::programs::kestrel;

pub fn script(value: &Value) -> bitcoin::ScriptBuf {
    serde_json::from_value(value.clone()).unwrap()
}

fn launches_step_by_step(base: &Base) {
    let folder = tempfile::tempdir().unwrap();
    let run = |line: &str| kestrel(folder.path(), &format!("{line} {}", base.login()));
    let refusal = |line: &str| run(line).unwrap_err();
    let key = kestrel(folder.path(), "provider init --data-dir provider").unwrap()["key"].clone();
    let new = format!(
        "network new --private-addresses --name Test --provider one,{},127.0.0.1:7411",
        key.as_str().unwrap()
    );
    assert!(refusal(&new).contains("run `kestrel token issue` first"));
    assert!(refusal("token issue").contains("needs --chain and --supply"));

    let first = format!("token issue --chain {} --supply 21,000,000", base.chain);
    let unfunded = run(&first).unwrap();
    assert_eq!(unfunded["state"], "unfunded");
    assert_eq!(run(&first).unwrap(), unfunded);
    assert!(refusal("token issue --supply 5").contains("holds an issue of 21000000 KST"));

    base.pay(&script(&unfunded["script"]), 4_000);
    base.mine(1);
    assert!(refusal("token issue --fee-rate 20").contains("and has 4000; send more to"));
    base.pay(&script(&unfunded["script"]), 100_000);
    base.mine(1);
    assert_eq!(run("token issue").unwrap()["state"], "sent");
    assert_eq!(run("token issue").unwrap()["state"], "pending");
    assert!(refusal(&new).contains("not mined yet"));
    let bumped = run("token issue --fee-rate 50").unwrap();
    base.mine(1);

    // The words are no longer needed, and a late payment starts no second issue.
    std::fs::remove_file(folder.path().join("launch/issuer.words")).unwrap();
    base.pay(&script(&unfunded["script"]), 100_000);
    base.mine(99);
    let mined = run("token issue").unwrap();
    assert_eq!((&mined["txid"], &mined["depth"]), (&bumped["txid"], &99.into()));
    assert!(refusal(&new).contains("has 99 blocks on top and needs 100"));
    base.mine(1);
    run(&new).unwrap();
    assert!(refusal(&new).contains("exists already"));

    let network = Network::read(&folder.path().join("launch/network.toml")).unwrap();
    assert_eq!((network.genesis.supply().0, &network.chain), (21_000_000, &base.params));
    assert_eq!(network.genesis.txid.to_string(), bumped["txid"]);
    run("provider check --data-dir provider --network launch/network.toml").unwrap();
}

#[test]
fn a_token_launches_on_litecoin() {
    launches_step_by_step(&Base::litecoind());
}

#[test]
fn a_token_launches_on_the_simulated_chain() {
    launches_step_by_step(&Base::simulated());
}

#[test]
#[cfg(target_os = "linux")]
fn an_issue_that_is_killed_while_it_saves_the_words_leaves_no_file() {
    let (base, folder) = (Base::simulated(), tempfile::tempdir().unwrap());
    let line = format!("token issue --chain simulated --supply 1000 {}", base.login());
    let issue = crate::programs::command(folder.path(), &line);
    let left = crate::programs::left_by_a_kill(&issue, &folder.path().join("launch"));
    assert!(left.is_empty(), "{left:?}");
}

#[test]
fn other_chains_are_refused_by_name() {
    let folder = tempfile::tempdir().unwrap();
    let (real, simulated) = (Base::litecoind(), Base::simulated());
    for (base, options, cause) in [
        (&real, "--chain signet", "but not of `signet`"),
        (&real, "--chain bitcoin", "follows litecoin-regtest, not bitcoin"),
        (&real, "--chain simulated", "follows litecoin-regtest, not simulated"),
        (&simulated, "--chain bitcoin-regtest", "which is not bitcoin-regtest"),
        (&simulated, "--chain simulated --period-blocks 16", "breaks the rules of simulated"),
    ] {
        let line = format!("token issue --supply 1 {options} {}", base.login());
        let refusal = kestrel(folder.path(), &line).unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
    }
    assert!(!folder.path().join("launch").exists());
}

#[test]
fn no_second_genesis_is_signed_while_the_deposit_of_the_first_is_out_of_the_chain() {
    let (base, folder) = (Base::litecoind(), tempfile::tempdir().unwrap());
    let run = |line: &str| kestrel(folder.path(), &format!("{line} {}", base.login())).unwrap();
    let funding = script(&run("token issue --chain litecoin-regtest --supply 1000")["script"]);
    base.pay(&funding, 100_000);
    base.mine(1);
    let first = run("token issue")["txid"].take();
    base.call::<Value>("invalidateblock", json!([base.tip()]));

    let miner: String = base.call("getnewaddress", json!([]));
    let change: Vec<Value> = base.call("listunspent", json!([0, 2]));
    let change = change.iter().map(|it| json!({ "txid": it["txid"], "vout": it["vout"] }));
    base.call::<Value>("lockunspent", json!([false, change.collect::<Vec<_>>()]));
    base.call::<Value>("generateblock", json!([miner, []]));
    base.call::<Value>("generateblock", json!([miner, [base.pay(&funding, 100_000)]]));
    assert_eq!(run("token issue")["state"], "pending");
    base.mine(1);
    assert_eq!(run("token issue")["txid"], first);
}
