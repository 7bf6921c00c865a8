//! A node that starts on a disk which takes no new file.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use kestrel_node::folder::read_address;

use crate::{Site, eventually, kestrel};

#[test]
fn commands_find_a_node_that_could_not_note_its_address() {
    let site = Site::new();
    fs::create_dir_all(site.path("t/api.address.draft")).unwrap();
    let _node = site.start("node --data-dir t --network network.toml", "node.log");
    eventually(|| {
        let log = fs::read_to_string(site.path("node.log")).unwrap();
        if log.contains("started") { Ok(()) } else { Err(log) }
    });
    eventually(|| kestrel(site.folder.path(), "providers --data-dir t"));
    assert!(!site.path("t/api.address").exists());
}

#[test]
fn a_roster_that_the_node_spreads_but_cannot_save_goes_into_the_network_file() {
    let site = Site::new();
    fs::create_dir_all(site.path("t/roster.notices.draft")).unwrap();
    let _node = site.start("node --data-dir t --network network.toml", "node.log");
    eventually(|| kestrel(site.folder.path(), "providers --data-dir t"));
    let key = site.json("monitor init --data-dir m")["key"].take();
    let line = format!(
        "roster add-monitor m,{},127.0.0.1:1 --data-dir t --network network.toml",
        key.as_str().unwrap()
    );
    crate::refuses(&mut site.command(&line), "passed it to its peers");
    let file = kestrel_network::Network::read(&site.path("network.toml")).unwrap();
    assert_eq!(file.roster.number, 2);
}

#[test]
fn an_exposed_token_is_replaced_and_commands_work_although_no_new_one_can_be_saved() {
    let site = Site::new();
    let (file, obstacle) = (site.path("t/api.token"), site.path("t/api.token.draft"));
    fs::create_dir_all(&obstacle).unwrap();
    fs::create_dir(site.path("t/api.address.draft")).unwrap();
    let exposed = "ab".repeat(32);
    fs::write(&file, &exposed).unwrap();
    fs::set_permissions(&file, fs::Permissions::from_mode(0o644)).unwrap();
    let _node = site.start("node --data-dir t --network network.toml", "node.log");
    let address = eventually(|| read_address(&site.path("t")).ok_or("no address"));

    site.json("wallet create --no-passphrase --data-dir t");
    assert!(!file.exists());
    fs::create_dir(site.path("reader")).unwrap();
    fs::write(site.path("reader/api.token"), &exposed).unwrap();
    let mut reader = site.command(&format!("wallet info --data-dir reader --api {address}"));
    crate::refuses(&mut reader, "refused this data folder's api.token");

    // A page that was opened meanwhile must go on working once there is room.
    let unsaved = kestrel_node::folder::read_token(&site.path("t")).unwrap();
    fs::remove_dir(obstacle).unwrap();
    site.json("wallet info --data-dir t");
    assert_eq!(fs::read_to_string(&file).unwrap().trim(), unsaved);
    fs::remove_file(&file).unwrap();
    site.json("wallet info --data-dir t");
    assert_ne!(fs::read_to_string(&file).unwrap().trim(), unsaved);
}
