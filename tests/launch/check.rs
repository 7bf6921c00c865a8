//! `provider check` against full nodes whose settings would make wallets fail.

use std::path::Path;

use serde_json::{Value, json};

use crate::base::Base;
use crate::issue::script;
use crate::programs::{command, kestrel};

const CHECK: &str = "provider check --data-dir p --network launch/network.toml";

/// Launches a token in `folder`, sets up provider `p` there, and restarts the full node with `options`.
fn launch(folder: &Path, options: &[&str]) -> Base {
    let base = Base::litecoind();
    let run =
        |base: &Base, line: &str| kestrel(folder, &format!("{line} {}", base.login())).unwrap();
    let unfunded = run(&base, "token issue --chain litecoin-regtest --supply 1000");
    base.confirm(&json!(base.pay(&script(&unfunded["script"]), 1_000_000)));
    base.confirm(&run(&base, "token issue")["txid"]);
    base.mine(100);
    let key = run(&base, "provider init --data-dir p")["key"].take();
    let provider = format!("one,{},127.0.0.1:7411", key.as_str().unwrap());
    run(&base, &format!("network new --name Test --private-addresses --provider {provider}"));
    base.restarted_with(options)
}

/// What the check warns of while the mempool is empty, and once it holds a replaceable transaction.
fn warnings(options: &[&str]) -> [String; 2] {
    let folder = tempfile::tempdir().unwrap();
    let base = launch(folder.path(), options);
    let check = || {
        let findings = kestrel(folder.path(), &format!("{CHECK} {}", base.login())).unwrap();
        let is_warning = |it: &&Value| it["grade"] != "ok" && it["subject"] != "peers";
        let warnings = findings.as_array().unwrap().iter().filter(is_warning);
        warnings.map(|it| it["message"].as_str().unwrap()).collect::<Vec<_>>().join("\n")
    };
    let idle = check();
    let address: String = base.call("getnewaddress", json!([]));
    base.call::<Value>("sendtoaddress", json!([address, 1, "", "", false, true]));
    [idle, check()]
}

#[test]
fn the_settings_of_the_guide_pass() {
    let [idle, busy] = warnings(&[]);
    assert!(idle.starts_with("no replaceable transaction"), "{idle}");
    assert_eq!(busy, "");
}

#[test]
fn each_setting_that_fails_wallets_is_named() {
    for (options, complaints) in [
        (
            &["-datacarriersize=2000", "-mempoolreplacement=0", "-prune=1"][..],
            &["recoveries", "refuses fee bumps", "prune=0"][..],
        ),
        (
            &["-datacarrier=0", "-minrelaytxfee=0.002"],
            &["refuses token transfers", "minrelaytxfee"],
        ),
        (&["-dustrelayfee=0.001"], &["dustrelayfee"]),
        (&["-incrementalrelayfee=0.0001"], &["incrementalrelayfee"]),
    ] {
        let [_, said] = warnings(options);
        assert_eq!(said.lines().count(), complaints.len(), "{said}");
        assert!(complaints.iter().all(|complaint| said.contains(complaint)), "{said}");
    }
}

#[test]
fn each_needed_call_that_the_full_node_forbids_is_named() {
    let allowed = "-rpcwhitelist=lab:getblockchaininfo,getnetworkinfo,getblockhash,getblock,waitforblockheight,\
        getblockcount,createwallet,loadwallet,getnewaddress";
    let folder = tempfile::tempdir().unwrap();
    let base = launch(folder.path(), &[allowed]);
    let output = command(folder.path(), &format!("{CHECK} {}", base.login())).output().unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(!output.status.success(), "{said}");
    for call in [
        "getblockheader",
        "sendrawtransaction",
        "submitblock",
        "gettxout",
        "getchaintips",
        "getmempoolentry",
        "estimatesmartfee",
        "getrawmempool",
        "getrawtransaction",
    ] {
        assert!(said.contains(&format!("{call}: the full node forbids")), "{said}");
    }
}
