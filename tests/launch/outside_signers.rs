//! A watch-only node on a real full node, with `kestrel signer` and with BDK as its signer.

use std::path::Path;
use std::process::{Command, Output};

use serde_json::{Value, json};

use crate::base::Base;
use crate::issue::script;
use crate::programs::{command, eventually, kestrel, text};
use crate::trading::{Node, launch};

const SIGNER: &str = "signer --network launch/network.toml";

#[test]
fn kestrel_signs_on_a_machine_with_no_network() {
    let shown = trade("signed.psbt", |files| {
        let mut signer = Command::new("unshare");
        signer.args(["--map-root-user", "--net", env!("CARGO_BIN_EXE_kestrel")]);
        signer.args(format!("{SIGNER} sign --keys cold.keys --yes {files}").split_whitespace());
        signer
    });
    for line in [
        "PAYS       40 KST and",
        "PAYS       0.02 coin to",
        "sells      100 KST",
        "for        0.01 coin",
        "not before",
        "has no ledger",
    ] {
        assert!(shown.contains(line), "{line}: {shown}");
    }
}

#[test]
#[ignore = "it needs BDK, so scripts/check-bdk.sh runs it"]
fn bdk_signs() {
    trade("bdk.psbt", |files| {
        let mut signer = Command::new(std::env::var_os("BDK_PYTHON").unwrap());
        signer.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/scripts/sign-with-bdk.py"));
        signer.args(["cold.words", "1"]).args(files.split_whitespace());
        signer
    });
}

/// Pays, bumps, buys, offers and cancels. `signer` writes files with this `ending`. Gives what it showed.
fn trade(ending: &str, signer: impl Fn(&str) -> Command) -> String {
    let (base, folder) = (&Base::litecoind(), tempfile::tempdir().unwrap());
    let folder: &Path = folder.path();
    let mine = |item: &Value| {
        let opening = item["offer"]["outpoint"].as_str().and_then(|lot| lot.split(':').next());
        base.confirm(&json!(item["txid"].as_str().or(opening)));
    };
    let _providers = launch(folder, base);
    let [hot, cold] = ["hot", "cold"].map(|name| Node::start(folder, base, name, "node"));
    let made = kestrel(folder, &format!("{SIGNER} create cold.keys --no-passphrase")).unwrap();
    std::fs::write(folder.join("cold.words"), made["words"].as_str().unwrap()).unwrap();
    let printed = |line: &str| text(command(folder, line).output().unwrap()).unwrap();
    std::fs::write(
        folder.join("cold.txt"),
        printed(&format!("{SIGNER} descriptors --keys cold.keys")),
    )
    .unwrap();
    hot.at_tip("status");
    hot.run("wallet restore launch/issuer.words --no-passphrase").unwrap();
    cold.at_tip("status");
    assert_eq!(cold.run("wallet watch cold.txt").unwrap()["watch_only"], true);
    let [to_hot, to_cold] = [&hot, &cold].map(|node| node.run("receive").unwrap());
    let check = |what: &str| kestrel(folder, &format!("{SIGNER} address {what} --keys cold.keys"));
    for name in ["token_address", "coin_address"] {
        assert_eq!(check(to_cold[name].as_str().unwrap()).unwrap()["index"], 0);
        assert_eq!(check("--index 0").unwrap()[name], to_cold[name]);
        assert!(check(to_hot[name].as_str().unwrap()).is_err());
    }
    base.confirm(&json!(base.pay(&script(&to_cold["coin_script"]), 5_000_000)));

    let mut shown = String::new();
    let mut place = |order: &str| {
        cold.tokens();
        let told = printed(&format!("--data-dir cold {order} --yes"));
        let files = |before| told.split(before).nth(1).unwrap().lines().next().unwrap();
        let unsigned = cold.run(&format!("psbt submit {}", files("--keys FILE"))).unwrap_err();
        assert!(unsigned.contains("is not signed"), "{unsigned}");
        let signed = signer(files("--keys FILE")).current_dir(folder).output().unwrap();
        shown += &String::from_utf8_lossy(&signed.stderr);
        text(signed).unwrap();
        if ending == "signed.psbt" {
            let first = files("--keys FILE").split_whitespace().next().unwrap();
            let name = format!("\x1b[2J{first}");
            std::fs::copy(folder.join(first), folder.join(&name)).unwrap();
            for name in [name, "\x1b[2Jmissing".into()] {
                let Output { stdout, stderr, .. } =
                    signer(&name).current_dir(folder).output().unwrap();
                let said = String::from_utf8([stdout, stderr].concat()).unwrap();
                assert!(said.contains("[2J") && !said.contains('\x1b'), "{said:?}");
            }
        }
        let submit = format!("psbt submit {}", files("psbt submit").replace("signed.psbt", ending));
        let item = cold.run(&submit).unwrap();
        assert_eq!(cold.run(&submit).unwrap()["id"], item["id"]);
        item
    };
    let offer_of = |item: &Value| item["offer"]["text"].as_str().unwrap().to_owned();
    hot.tokens();
    let offered = hot.run("sell 500 --for 0.02 --yes").unwrap();
    mine(&offered);
    mine(&place(&format!("offer take {}", offer_of(&offered))));
    let payment = place(&format!("send {} 40", to_hot["token_address"].as_str().unwrap()));
    let bumped = place(&format!("bump {}", payment["id"]));
    assert_ne!(bumped["txid"], payment["txid"]);
    mine(&bumped);

    let sold = place("sell 100 --for 0.01");
    mine(&sold);
    eventually(|| {
        let book = hot.at_tip("offer list");
        (book["asks"][0]["offer"] == offer_of(&sold)).then_some(()).ok_or(book)
    });
    hot.tokens();
    mine(&hot.run(&format!("offer take {} --yes --allow-far-price", offer_of(&sold))).unwrap());
    let kept = place("sell 60 --for 0.01 --minutes 60");
    mine(&kept);
    eventually(|| {
        let offer = cold.item(&kept)["offer"].take();
        (offer["end_held_by"] == 2).then_some(()).ok_or(offer)
    });
    mine(&place(&format!("cancel {}", kept["id"])));
    assert_eq!([&cold.item(&kept)["state"], &cold.tokens()["spendable"]], ["cancelled", "360"]);
    assert_eq!(cold.run("psbt list").unwrap()["orders"], json!([]));
    shown
}
