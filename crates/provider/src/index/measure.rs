//! Measures the index at full size. `journal/wallet-lookups.md` has the results.
//!
//! `KESTREL_TEST_DATA=DIR cargo test --release -p kestrel-provider --lib measure -- --ignored --nocapture`

use std::path::PathBuf;
use std::time::Instant;

use bitcoin::BlockHash;
use bitcoin::hashes::Hash;
use kestrel_chain::{Params, RawBlock};
use kestrel_messages::filter::{Indexed, count_fingerprints};
use kestrel_messages::limits::LOOKUP_BLOCKS;
use kestrel_messages::lookup::FINGERPRINT_BITS;
use kestrel_messages::query;
use kestrel_store::Folder;
use kestrel_traffic::{History, Load, Phase, World};
use twox_hash::XxHash3_64;

use super::*;

const WATCHED: usize = 2_500;
const MARK: u8 = 0x4b;

/// Real blocks, and then a run of generated mean ones.
fn samples() -> Vec<(String, Vec<Vec<u8>>)> {
    let folder = PathBuf::from(std::env::var_os("KESTREL_TEST_DATA").expect("real test data"));
    let real = |name: &str| std::fs::read(folder.join(format!("blocks/{name}.bin"))).unwrap();
    let phases = vec![Phase { blocks: 20, load: Load::new(140, 2_000) }];
    let params = Params::simulated(63, 2016);
    let history = History {
        seed: 1,
        params,
        mark: MARK,
        live_outputs: 20_000,
        end_time: 1_800_000_000,
        phases,
    };
    let mut world = World::new(&history);
    let generated = std::iter::from_fn(|| world.next_in_history()).map(|it| it.raw().to_vec());
    let samples = ["702861", "481829"].map(|name| (name.into(), vec![real(name)]));
    samples.into_iter().chain([("generated".into(), generated.tail(20).collect())]).collect()
}

fn random(seed: u64, count: usize) -> Vec<Fingerprint> {
    let draw = |at: usize| XxHash3_64::oneshot_with_seed(seed, &at.to_le_bytes());
    (0..count).map(|at| draw(at) >> (64 - FINGERPRINT_BITS)).sorted_unstable().dedup().collect()
}

#[test]
#[ignore = "a measurement, which needs KESTREL_TEST_DATA"]
fn what_one_block_costs() {
    for (name, blocks) in samples() {
        let started = Instant::now();
        let count = |raw: &Vec<u8>| count_fingerprints(&RawBlock::read(raw).unwrap()).len();
        let entries = blocks.iter().map(count).sum::<usize>() / blocks.len();
        let time = started.elapsed() / blocks.len() as u32;
        let started = Instant::now();
        let indexed = Indexed::new(&blocks[0], MARK).unwrap();
        let hit = indexed.hits(0, &[0..=u64::MAX]).nth(1_000).unwrap();
        let proof = query::encode(&indexed.prove(&[hit.fingerprint], 0)).len();
        println!(
            "{name}: {} bytes, {entries} entries in {time:?}; filter {} bytes; one proof {proof} bytes in {:?}",
            blocks[0].len(),
            indexed.filter().len(),
            started.elapsed()
        );
    }
}

struct Straight(u32);

impl super::Followed for Straight {
    fn is_caught_up(&self) -> bool {
        true
    }
}

impl Chain for Straight {
    fn height(&self) -> u32 {
        self.0
    }

    fn block_at(&self, height: u32) -> Option<BlockId> {
        (height <= self.0).then(|| BlockId { height, hash: BlockHash::hash(&height.to_le_bytes()) })
    }
}

#[test]
#[ignore = "a measurement, which needs 4 GB of disk"]
fn what_a_lookup_costs() {
    const ENTRIES_PER_BLOCK: usize = 5_000;
    let (folder, chain) = (tempfile::tempdir().unwrap(), Straight(LOOKUP_BLOCKS + 9_999));
    let index = Index::new(Arc::new(Folder::open(folder.path()).unwrap()), 0);
    let started = Instant::now();
    while let Some(block) = index.wanted(&chain) {
        let counts = random(block.height.into(), ENTRIES_PER_BLOCK).into_iter().map(|it| (it, 1));
        index.add(block, &counts.collect_vec());
        index.tidy(&chain).unwrap();
    }
    let bytes: u64 = index.disk.list().unwrap().iter().map(|file| file.bytes).sum();
    println!("{bytes} bytes in {} segments, built in {:?}", index.all().len(), started.elapsed());
    let absences = [514, 3_600, 28_800].map(|blocks| (chain.0 + 1 - blocks, blocks));
    for (first, blocks) in absences.into_iter().chain([(0, LOOKUP_BLOCKS)]) {
        let runs = (0..9).map(|wallet| {
            let lookup = Lookup::new(first..=first + blocks - 1, blocks, &random(!wallet, WATCHED));
            let started = Instant::now();
            let listing = index.look_up(&lookup, &chain).unwrap();
            (
                started.elapsed(),
                query::encode(&lookup).len(),
                query::encode(&listing).len(),
                listing.hits.len(),
            )
        });
        let (time, up, down, hits) = runs.sorted().nth(4).unwrap();
        println!("{blocks} blocks: {up} bytes up, {down} down, {hits} hits, {time:?}");
    }

    let disk = index.disk.clone();
    drop(index);
    for wallet in 0..3 {
        for file in disk.list().unwrap() {
            let input = format!("if={}", folder.path().join(file.name).display());
            let evict = ["iflag=nocache", "count=0", "status=none", &input];
            assert!(std::process::Command::new("dd").args(evict).status().unwrap().success());
        }
        let index = Index::new(disk.clone(), 0);
        index.load().unwrap();
        let lookup = Lookup::new(0..=LOOKUP_BLOCKS - 1, LOOKUP_BLOCKS, &random(wallet, WATCHED));
        let started = Instant::now();
        index.look_up(&lookup, &chain).unwrap();
        println!("{LOOKUP_BLOCKS} blocks from a cold disk: {:?}", started.elapsed());
    }
}
