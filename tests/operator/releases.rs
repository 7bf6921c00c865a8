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
