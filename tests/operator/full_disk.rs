//! A node that starts on a disk which takes no new file.

use std::fs;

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
