//! Bitcoin mainnet headers and blocks, from the folder that `KESTREL_TEST_DATA` names.
#![allow(clippy::disallowed_methods, reason = "the data is in files")]

use std::convert::Infallible;
use std::path::{Path, PathBuf};

use bitcoin::Block;
use bitcoin::consensus::deserialize;
use kestrel_chain::{Bundle, Chain, Checkpoint, Header, Outline, Params, Slice, Work};
use libtest_mimic::{Arguments, Trial};

const MARK: u8 = 0x4b;

fn main() {
    let folder =
        std::env::var_os("KESTREL_TEST_DATA").filter(|path| !path.is_empty()).map(PathBuf::from);
    let trial = |name: &str, test: fn(&Path)| {
        let folder = folder.clone();
        let absent = folder.is_none();
        let run = move || Ok(folder.as_deref().map(test).ok_or("KESTREL_TEST_DATA is not set")?);
        Trial::test(name, run).with_ignored_flag(absent)
    };
    let trials = vec![
        trial("mainnet_headers_pass_with_their_known_work", mainnet_headers),
        trial("every_mainnet_retarget_is_exact", mainnet_retargets),
        trial("mainnet_blocks_make_bundles_and_slices", mainnet_blocks),
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit()
}

fn read(folder: &Path, name: &str) -> Vec<u8> {
    std::fs::read(folder.join(name)).unwrap_or_else(|error| panic!("{name}: {error}"))
}

fn headers(folder: &Path, name: &str) -> Vec<Header> {
    read(folder, name).chunks(80).map(|bytes| deserialize(bytes).unwrap()).collect()
}

fn mainnet_headers(folder: &Path) {
    let params = Params::bitcoin();
    let headers = headers(folder, "headers/mainnet-822528-830592.bin");
    let works = read(folder, "headers/mainnet-period-edges-chainwork.bin");
    let work_at = |height: usize| Work::from_be_bytes(works.as_chunks().0[2 * height / 2016]);
    let Ok(start) =
        Checkpoint::at(&params, 822_528, headers[0], work_at(822_528), |_| Ok::<_, Infallible>(0));
    let tip = headers[1..]
        .iter()
        .try_fold(Chain::from_checkpoint(start), |chain, header| chain.extend(&params, header));
    let tip = tip.unwrap();
    assert_eq!(
        tip.id().to_string(),
        "830592 (00000000000000000000506183a8b30fa3224b85e82a70416e1d594bdb632fdb)"
    );
    assert_eq!(tip.work(), work_at(830_592));
}

fn mainnet_retargets(folder: &Path) {
    let params = Params::bitcoin();
    let edges = headers(folder, "headers/mainnet-period-edges.bin");
    assert_eq!(edges.len(), 2 * 413 + 1);
    for (period, edge) in edges.windows(3).step_by(2).enumerate() {
        let [first, last, next] = edge else { unreachable!() };
        let height = 2016 * period as u32 + 2015;
        let time_at = |at| Ok::<_, Infallible>(if at == height - 2015 { first.time } else { 0 });
        let Ok(point) = Checkpoint::at(&params, height, *last, last.work(), time_at);
        assert_eq!(point.next(&params, next).map(|next| next.id.height), Ok(height + 1));
    }
}

fn mainnet_blocks(folder: &Path) {
    for (name, transactions, marked) in
        [("702861", 2500, 11), ("481829", 2020, 7), ("169482", 14, 0)]
    {
        let raw = read(folder, &format!("blocks/{name}.bin"));
        let block: Block = deserialize(&raw).unwrap();
        let built = Bundle::from_block(&raw, MARK).unwrap();
        assert_eq!((built.transactions(), built.marked().len()), (transactions, marked));

        // Every mark in turn, so that each real transaction passes through the wire form in full.
        for mark in 0..=u8::MAX {
            let built = Bundle::from_block(&raw, mark).unwrap();
            let bundle = Bundle::verify(&block.header, mark, built.wire()).unwrap();
            assert!(bundle.leaves().eq(built.leaves()));
        }
        assert!(
            built
                .leaves()
                .map(|leaf| leaf.txid())
                .eq(block.txdata.iter().map(|tx| tx.compute_txid()))
        );

        let outline = Outline::verify(&block.header, &built.outline()).unwrap();
        let slice = |index| {
            Slice::verify(&block.header, &outline, MARK, index, built.slice(index).unwrap())
                .unwrap()
        };
        let joined =
            Bundle::from_slices(&outline, (0..outline.slices()).map(slice).collect()).unwrap();
        assert_eq!(joined.wire(), built.wire());
    }
}
