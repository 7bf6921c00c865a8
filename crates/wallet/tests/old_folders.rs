//! Wallet files that earlier releases wrote, as nodes on Litecoin's regtest chain.
//!
//! `shown.json` has the words, and the history that each folder had shown. `killed` was stopped by
//! SIGKILL in its second run. `put-back` had an older copy copied over it, `hard-linked` was cloned
//! from a node that went on paying, and `full-disk` has the remains of failed writes.
#![expect(clippy::disallowed_methods, reason = "the fixtures are files")]

use std::path::Path;
use std::sync::Arc;

use kestrel_store::{Disk, MemoryDisk};
use kestrel_wallet::Network;
use kestrel_worker::wallet::WalletFile;
use serde_json::{Value, from_value};

const GENESIS_HEIGHT: u32 = 434;

fn load(folder: &Path, empty_files: &Value) -> MemoryDisk {
    let disk = MemoryDisk::new();
    for entry in std::fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let mut file = disk.create(entry.file_name().to_str().unwrap()).unwrap();
        file.append(&std::fs::read(entry.path()).unwrap()).unwrap();
    }
    for name in empty_files.as_array().unwrap() {
        disk.create(name.as_str().unwrap()).unwrap();
    }
    disk
}

fn opens_whole_and_saves(name: &str, releases: &[&str]) {
    for &release in releases {
        let root =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/folders").join(release);
        let shown: Value =
            serde_json::from_slice(&std::fs::read(root.join("shown.json")).unwrap()).unwrap();
        let id = from_value(shown["network"].clone()).unwrap();
        let network = Network::new(id, "rltc", 0x4b, GENESIS_HEIGHT).unwrap();
        let facts = &shown["folders"][name];
        let disk = load(&root.join(name), &facts["empty_files"]);
        // This one must get by with the room that its own litter takes. An upgrade from 5b2e521
        // needs more, for its far keys.
        disk.set_capacity((name == "full-disk" && release == "7457b59").then(|| disk.used_bytes()));

        let mut addresses = Vec::new();
        for _ in 0..2 {
            let mut file = WalletFile::new(Arc::new(disk.clone()), network);
            let wallet = file.wallet().unwrap();
            assert_eq!(*wallet.vault().unwrap().open("secret").unwrap().words(), shown["words"]);
            for old in facts["items"].as_array().unwrap() {
                let new = wallet.activity(old["id"].as_u64().unwrap()).unwrap();
                let new = serde_json::to_value(new).unwrap();
                // What a deposit brought is known only once the node has synced and searched.
                let fields = match old["kind"].as_str().unwrap() {
                    "receive" => &["txid"][..],
                    "sell" => &["kind", "tokens", "coin"],
                    _ => &["kind", "txid", "tokens", "coin", "fee"],
                };
                fields
                    .iter()
                    .for_each(|it| assert_eq!(new[it], old[it], "{release}: {it} of {new}"));
            }
            addresses.push(wallet.receive(true).coin_address);
            file.save().unwrap();
        }
        assert_ne!(addresses[0], addresses[1], "{release}: the first one was saved");
    }
}

#[test]
fn the_folder_of_a_killed_node_opens_whole() {
    opens_whole_and_saves("killed", &["5b2e521", "7457b59", "a42652a4"]);
}

#[test]
fn a_folder_that_was_put_back_over_itself_opens_whole() {
    opens_whole_and_saves("put-back", &["5b2e521", "7457b59"]);
}

#[test]
fn a_hard_linked_clone_opens_whole() {
    opens_whole_and_saves("hard-linked", &["5b2e521", "7457b59"]);
}

#[test]
fn a_folder_that_has_filled_its_disk_with_failed_writes_opens_whole() {
    opens_whole_and_saves("full-disk", &["5b2e521", "7457b59"]);
}
