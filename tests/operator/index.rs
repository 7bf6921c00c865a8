//! The wallets' index: building it before an upgrade, and signing it with a release.

use std::fs;

use kestrel_network::{Attestation, Network, read_key};

use crate::{Load, Order, Site, eventually, kestrel, refuses};

fn index_line(site: &Site) -> (bool, String) {
    let output = site.command("provider check --data-dir p").output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    let line = text.lines().find(|line| line.split_whitespace().nth(1) == Some("index"));
    (output.status.success(), line.unwrap().to_owned())
}

#[test]
fn an_upgrade_fails_the_check_until_the_index_is_built_and_the_start_removes_the_old_one() {
    let site = Site::new();
    site.base.client().mine(&Order::extend(2_000, Load::EMPTY)).unwrap();
    let tip = site.base.client().tip().unwrap();
    assert!(index_line(&site).0, "a new provider needs no such step");
    let former = site.path(&format!("p/index-1-511-{}-0.segment", tip.hash));
    fs::write(&former, "").unwrap();
    let (passes, line) = index_line(&site);
    assert!(!passes && line.contains("kestrel provider index"), "{line}");

    let built = site.json("provider index --data-dir p");
    assert_eq!((&built["first"], &built["block"]["height"]), (&1.into(), &tip.height.into()));
    let (passes, line) = index_line(&site);
    assert!(passes && line.contains("every block") && former.exists(), "{line}");
    let _provider = site.start("provider run --data-dir p", "provider.log");
    eventually(|| (!former.exists()).then_some(()).ok_or("the old index is there"));
    assert_eq!(site.json("provider index --data-dir p"), built);
}

#[test]
fn a_release_pins_the_index_that_its_providers_sign_and_a_false_pin_is_found() {
    let site = Site::new();
    site.base.client().mine(&Order::extend(250, Load::new(5, 5))).unwrap();
    let provider = site.start("provider run --data-dir p --archive", "provider.log");
    eventually(|| kestrel(site.folder.path(), "status --data-dir p --wait"));
    site.json("snapshot build --data-dir p --height 100 --pin-in network.toml");
    let attested = site.json("provider attest network.toml --data-dir p");
    let gather = |signature: &str| {
        site.json(&format!("snapshot gather --network network.toml {signature}"))["pins_index"]
            .take()
    };
    assert_eq!(gather(attested["signature"].as_str().unwrap()), true);
    let network = Network::read(&site.path("network.toml")).unwrap();
    let pin = network.index_pin().unwrap();
    assert_eq!((pin.root.first, pin.root.block.height), (1, 100));
    let reproduce =
        "snapshot verify release.snapshot --network network.toml --reproduce --data-dir p";
    assert_eq!(site.json(reproduce)["reproduced"], true);

    // The same comes of the full node's blocks alone.
    for file in fs::read_dir(site.path("p")).unwrap().map(|it| it.unwrap().path()) {
        file.extension().filter(|it| *it == "piece").inspect(|_| fs::remove_file(&file).unwrap());
    }
    assert_eq!(site.json("provider attest network.toml --data-dir p"), attested);

    let (key, id) = (read_key(&site.path("p/provider.key")).unwrap(), network.id());
    let ledger_hash = network.release_ledger_hash().unwrap();
    let forged = Attestation::new(&id, pin.root.block, pin.release, ledger_hash, &key).with_index(
        &id,
        kestrel_index::Root { hash: [7; 32], ..pin.root },
        &key,
    );
    assert_eq!(gather(&forged.to_string()), true);
    let refusal = kestrel(site.folder.path(), reproduce).unwrap_err();
    assert!(refusal.contains("the release is false"), "{refusal}");
    let mut auditor = site.command(&reproduce.replace("--data-dir p", "--data-dir audit"));
    auditor.env("KESTREL_RPC_URL", site.base.address().to_string());
    refuses(auditor.env("KESTREL_RPC_COOKIE", "cookie"), "the release is false");
    drop(provider);
    let _provider = site.start("provider run --data-dir p --network network.toml", "provider.log");
    eventually(|| {
        let log = fs::read_to_string(site.path("provider.log")).unwrap();
        log.contains("the release pins another index").then_some(()).ok_or(log)
    });
}
