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
