//! Lite nodes that are given `--archive`.

use crate::{Load, Order, Site, eventually, kestrel};

#[test]
fn a_lite_node_that_becomes_an_archive_late_gets_the_older_blocks() {
    let site = Site::new();
    site.base.client().mine(&Order::extend(330, Load::new(40, 5))).unwrap();
    let _provider = site.start("provider run --data-dir p --archive", "provider.log");
    site.json("status --data-dir p --wait --timeout 300");
    let start = |name: &str, option: &str| {
        let line = format!("node --data-dir {name} --network network.toml --relay false {option}");
        let node = site.start(&line, &format!("{name}.log"));
        site.json(&format!("status --data-dir {name} --wait --timeout 300"));
        node
    };
    let build = |name: &str| {
        let line = format!("snapshot build --data-dir {name} --height 33 --out built");
        kestrel(site.folder.path(), &line)
    };

    let _early = start("early", "--archive");
    let truth = build("early").unwrap();

    let capped = start("late", "--history-mb 1 --run-proofs false");
    // With no snapshot, the next start would fetch every block again. A catch-up may skip them.
    let expect_snapshot = || {
        eventually(|| {
            let status = site.json("status --data-dir late");
            if status["block"]["hash"] == site.base.client().tip().unwrap().hash.to_string() {
                site.base.client().mine(&Order::extend(10, Load::EMPTY)).unwrap();
            }
            let height = status["snapshot"]["height"].as_u64();
            height.filter(|height| *height >= 200).ok_or(status.to_string())
        })
    };
    expect_snapshot();
    drop(capped);
    assert!(build("late").unwrap_err().contains("no longer holds the blocks"));
    let late = start("late", "--archive");
    assert_eq!(build("late").unwrap(), truth);

    expect_snapshot();
    drop(late);
    let _late = start("late", "--archive");
    let resumed = &site.json("status --data-dir late")["resumed"]["block"];
    assert!(resumed["height"].as_u64().unwrap() >= 200, "a whole archive went back to {resumed}");
}
