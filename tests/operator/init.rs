//! A second `provider init`.

use std::fs;
use std::sync::Arc;

use kestrel_store::{Folder, MemoryDisk, Pin, Release, Store};

use crate::Site;

#[test]
fn a_second_init_changes_only_what_it_is_given() {
    let site = Site::new();
    let before = format!(
        "# Ask Ana before a change.\nnetwork = \"../network.toml\"\nupload_mbit = 20.0 # the line has 50\n\n\
         [provider]\nrpc_url = \"{}\"\nrpc_cookie = \"../cookie\"\n",
        site.base.address()
    );
    fs::write(site.path("p/kestrel.toml"), &before).unwrap();
    site.json("provider init --data-dir p --upload-mbit 40");
    assert_eq!(
        fs::read_to_string(site.path("p/kestrel.toml")).unwrap(),
        before.replace("= 20.0", "= 40.0")
    );
    site.json("provider check --data-dir p");
}

#[test]
fn a_provider_takes_the_snapshot_beside_the_newest_network_file_and_then_needs_neither_folder() {
    let site = Site::new();
    let genesis =
        Store::open(Arc::new(MemoryDisk::new()), kestrel_node::store_options(&site.network));
    let folder = Folder::open(site.path("v2")).unwrap();
    let release = Release::build(genesis.unwrap().view(), &folder, "release.snapshot").unwrap();
    let (hash, bytes, block) = (release.pin().0, release.bytes(), release.block());
    let mut network = site.network.clone();
    network.release = Some(kestrel_network::Release { hash, bytes, block });
    network.sign_release(
        release.ledger_hash(),
        &kestrel_network::read_key(&site.path("p/provider.key")).unwrap(),
    );
    network.write(&site.path("v2/network.toml")).unwrap();
    fs::create_dir(site.path("v1")).unwrap();
    fs::write(site.path("v1/release.snapshot"), "the release before").unwrap();
    site.network.write(&site.path("v1/network.toml")).unwrap();

    for version in ["v1", "v2"] {
        site.json(&format!("provider init --data-dir p --network {version}/network.toml"));
    }
    let shipped = fs::read(site.path("v2/release.snapshot")).unwrap();
    for version in ["v1", "v2"] {
        fs::remove_dir_all(site.path(version)).unwrap();
        let _provider = site.start("provider run --data-dir p", "provider.log");
        crate::eventually(|| crate::kestrel(site.folder.path(), "status --data-dir p --wait"));
        assert!(fs::read(site.path("p").join(Pin(hash).file_name())).unwrap() == shipped);
    }

    fs::remove_file(site.path("p").join(Pin(hash).file_name())).unwrap();
    let _provider = site.start("provider run --data-dir p", "provider.log");
    crate::eventually(|| crate::kestrel(site.folder.path(), "status --data-dir p --wait"));
}

#[test]
fn a_network_file_with_no_snapshot_beside_it_unties_a_provider_from_the_last_one() {
    let site = Site::new();
    fs::create_dir(site.path("v1")).unwrap();
    fs::write(site.path("v1/release.snapshot"), "the release before").unwrap();
    site.network.write(&site.path("v1/network.toml")).unwrap();
    site.json("provider init --data-dir p --network v1/network.toml");
    site.json("provider init --data-dir p --network network.toml");
    assert!(!fs::read_to_string(site.path("p/kestrel.toml")).unwrap().contains("snapshot"));
}
