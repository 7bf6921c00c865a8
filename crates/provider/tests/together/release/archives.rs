//! Archives, which serve a release and build on none.

use kestrel_node::Config;
use kestrel_store::Folder;

use super::{
    RELEASE_HEIGHT, archive, confirmed_entries, everything, expect_own_whole_table, expect_whole,
    pin, pin_release, pin_release_at, provider_from, remove_files,
};
use crate::bench::{Bench, eventually, rpc};

#[test]
fn an_archive_keeps_the_blocks_under_the_snapshot_that_it_was_given() {
    for is_on_earlier_release in [false, true] {
        let mut bench = Bench::new(1);
        if is_on_earlier_release {
            let earlier = pin_release_at(&mut bench, RELEASE_HEIGHT - 10, false, &[]);
            pin(&bench)
                .install(&earlier, &Folder::open(bench.config("p0").folder).unwrap())
                .unwrap();
        }
        let shipped = pin_release(&mut bench, false);
        let config =
            Config { history: everything(), snapshot: Some(shipped.clone()), ..bench.config("p0") };
        let archive = bench.provider_with(0, config, rpc(&bench.base), bench.hooks());
        expect_whole(&bench, "p0", &std::fs::read(shipped).unwrap());
        bench.expect_current(&archive);

        let reader =
            eventually(|| archive.handle().reader().ok_or("the ledger is being reopened".into()));
        let mut after_genesis = bench.base.client().blocks(2).unwrap().into_iter();
        assert!(after_genesis.all(|block| reader.bundle(block.id).is_some()));
    }
}

#[test]
fn an_archive_that_loses_its_tables_starts_from_the_genesis_again() {
    let mut bench = Bench::new(1);
    let shipped = pin_release(&mut bench, true);
    let config =
        Config { history: everything(), snapshot: Some(shipped.clone()), ..bench.config("p0") };
    let first = bench.provider_with(0, config, rpc(&bench.base), bench.hooks());
    expect_whole(&bench, "p0", &std::fs::read(shipped).unwrap());
    let truth = confirmed_entries(&bench, &first);
    bench.stop(first);

    remove_files(&bench, "p0", |name| name.ends_with(".table"));
    assert_eq!(confirmed_entries(&bench, &archive(&bench)), truth);
}

#[test]
fn an_archive_whose_ledger_began_at_a_release_gets_the_blocks_below_that() {
    let mut bench = Bench::new(1);
    let shipped = pin_release(&mut bench, false);
    let provider = provider_from(&bench, shipped);
    expect_own_whole_table(&bench, "p0");
    bench.stop(provider);

    let archive = archive(&bench);
    let (reader, blocks) =
        (archive.handle().reader().unwrap(), bench.base.client().blocks(2).unwrap());
    assert!(reader.view().rests_on_release());
    eventually(|| match blocks.iter().find(|block| reader.bundle(block.id).is_none()) {
        Some(block) => Err(format!("it lacks {}", block.id)),
        None => Ok(()),
    });
}
