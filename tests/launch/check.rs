//! `provider check` against full nodes whose settings would make wallets fail.

use serde_json::{Value, json};

use crate::base::Base;
use crate::issue::script;
use crate::programs::kestrel;

/// What the check warns of while the mempool is empty, and once it holds a replaceable transaction.
fn warnings(options: &[&str]) -> [String; 2] {
    let base = Base::litecoind();
    let folder = tempfile::tempdir().unwrap();
    let run = |base: &Base, line: &str| {
        kestrel(folder.path(), &format!("{line} {}", base.login())).unwrap()
    };
    let unfunded = run(&base, "token issue --chain litecoin-regtest --supply 1000");
    base.confirm(&json!(base.pay(&script(&unfunded["script"]), 1_000_000)));
    base.confirm(&run(&base, "token issue")["txid"]);
    base.mine(100);
    let key = run(&base, "provider init --data-dir p")["key"].take();
    let provider = format!("one,{},127.0.0.1:7411", key.as_str().unwrap());
    run(&base, &format!("network new --name Test --private-addresses --provider {provider}"));

    let base = base.restarted_with(options);
    let check = || {
        let findings = run(&base, "provider check --data-dir p --network launch/network.toml");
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
    ] {
        let [_, said] = warnings(options);
        assert_eq!(said.lines().count(), complaints.len(), "{said}");
        assert!(complaints.iter().all(|complaint| said.contains(complaint)), "{said}");
    }
}
