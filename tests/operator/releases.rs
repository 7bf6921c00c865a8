//! Providers sign a release, and the maintainer gathers their signatures.

use std::fs;

use crate::{Load, Order, Site, eventually, kestrel};

#[test]
fn a_provider_that_has_dropped_old_blocks_signs_with_those_of_its_full_node() {
    let site = Site::new();
    site.base.client().mine(&Order::extend(530, Load::new(5, 5))).unwrap();
    let provider = site.start("provider run --data-dir p", "provider.log");
    site.json("status --data-dir p --wait --timeout 300");
    let built = site.json("snapshot build --data-dir p --height 300 --pin-in network.toml");
    assert_eq!(built["undo_blocks"], 299);
    drop(provider);
    // It starts afresh from the release, and so has no block below that.
    for file in fs::read_dir(site.path("p")).unwrap().map(Result::unwrap) {
        if kestrel_store::is_ledger_file(file.file_name().to_str().unwrap()) {
            fs::remove_file(file.path()).unwrap();
        }
    }
    let _provider = site.start("provider run --data-dir p --network network.toml", "provider.log");
    let status = eventually(|| kestrel(site.folder.path(), "status --data-dir p --wait"));
    assert_eq!(status["resumed"]["block"]["height"], 300);

    let attest = "provider attest network.toml --data-dir p";
    assert_eq!(site.json(attest)["pin"], built["pin"]);
    fs::remove_file(site.path("cookie")).unwrap();
    let refusal = kestrel(site.folder.path(), attest).unwrap_err();
    assert!(refusal.contains("with --undo-blocks 0") && refusal.contains("cookie"), "{refusal}");
    let shallow =
        site.json("snapshot build --data-dir p --height 300 --undo-blocks 0 --pin-in network.toml");
    assert_eq!(site.json(attest)["pin"], shallow["pin"]);
}

#[test]
fn a_provider_that_logs_no_blocks_signs_a_release_between_its_snapshots() {
    let site = Site::new();
    site.base.client().mine(&Order::extend(340, Load::new(5, 5))).unwrap();
    let provider = site.start("provider run --data-dir p", "provider.log");
    eventually(|| kestrel(site.folder.path(), "status --data-dir p --wait"));
    let built = site.json("snapshot build --data-dir p --height 250 --pin-in network.toml");
    drop(provider);
    for file in fs::read_dir(site.path("p")).unwrap().map(Result::unwrap) {
        if file.path().extension().is_some_and(|it| it == "log") {
            fs::remove_file(file.path()).unwrap();
        }
    }
    assert_eq!(site.json("provider attest network.toml --data-dir p")["pin"], built["pin"]);
}

#[test]
fn the_warning_names_only_the_providers_whose_signatures_no_node_has() {
    let site = Site::new();
    site.base.client().mine(&Order::extend(200, Load::new(5, 5))).unwrap();
    let provider = site.start("provider run --data-dir p", "provider.log");
    eventually(|| kestrel(site.folder.path(), "status --data-dir p --wait"));
    site.json("snapshot build --data-dir p --height 100 --pin-in network.toml");
    drop(provider);
    let _provider = site.start("provider run --data-dir p --network network.toml", "provider.log");

    let mut older = kestrel_network::Network::read(&site.path("network.toml")).unwrap();
    older.signatures.clear();
    let mut gone = older.roster.providers[0].clone();
    gone.name = "gone".into();
    gone.key = (&kestrel_network::SigningKey::from_bytes(&[7; 32])).into();
    gone.addresses = vec![crate::free_address().to_string().parse().unwrap()];
    older.roster.providers.push(gone);
    older.write(&site.path("older.toml")).unwrap();
    let _node = site.start("node --data-dir t --network older.toml", "node.log");
    eventually(|| {
        let status = site.command("status --data-dir t --json").output().unwrap().stdout;
        let status = String::from_utf8(status).unwrap();
        status.contains("has not been signed by gone,").then_some(()).ok_or(status)
    });
}

#[test]
fn a_release_whose_signatures_came_from_other_nodes_counts_as_installed() {
    let site = Site::new();
    site.base.client().mine(&Order::extend(200, Load::new(5, 5))).unwrap();
    let provider = site.start("provider run --data-dir p", "provider.log");
    eventually(|| kestrel(site.folder.path(), "status --data-dir p --wait"));
    site.json("snapshot build --data-dir p --height 100 --pin-in network.toml");
    drop(provider);
    let mut unsigned = kestrel_network::Network::read(&site.path("network.toml")).unwrap();
    unsigned.signatures.clear();
    unsigned.write(&site.path("unsigned.toml")).unwrap();
    let version = env!("CARGO_PKG_VERSION");
    fs::create_dir(site.path("dist")).unwrap();
    fs::write(site.path(&format!("dist/kestrel-{version}-setup.exe")), version).unwrap();
    site.json("release sign dist --network network.toml --key maintainer.key");

    let _node = site.start("node --data-dir t --network unsigned.toml", "node.log");
    eventually(|| kestrel(site.folder.path(), "release publish dist --data-dir t"));
    let status = || {
        let mut status = site.command("status --data-dir t --json");
        serde_json::from_slice::<serde_json::Value>(&status.output().unwrap().stdout).unwrap()
    };
    assert_eq!(status()["update"]["installed"], version);
    let _provider = site.start("provider run --data-dir p --network network.toml", "provider.log");
    eventually(|| Some(status()).filter(|it| it["update"].is_null()).ok_or("an update is shown"));
    assert_eq!(site.json("release version --data-dir t")["version"], format!("{version}+100"));
}
