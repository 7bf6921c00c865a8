//! Measures the index at full size. `journal/provider-index.md` has the results.
//!
//! `BLOCKS=N cargo test --release -p kestrel-provider --lib measure -- --ignored --nocapture`

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use bitcoin::BlockHash;
use bitcoin::hashes::Hash;
use itertools::Itertools;
use kestrel_index::{BlockTable, Fingerprint, Lookup, Name, Piece, Root};
use kestrel_store::{Disk, Folder};
use twox_hash::XxHash3_64;

use super::*;

const ENTRIES_PER_BLOCK: u64 = 5_000;
const WATCHED: u64 = 2_500;

/// Of which `bits` 40 are scripts alone, and 41 have as many spends.
fn random(seed: u64, count: u64, bits: u32) -> Vec<Fingerprint> {
    let draw = |at: u64| XxHash3_64::oneshot_with_seed(seed, &at.to_le_bytes()) >> (64 - bits);
    (0..count).map(|at| draw(at).try_into().unwrap()).sorted_unstable().dedup().collect()
}

fn block(height: u32) -> BlockId {
    BlockId { height, hash: BlockHash::hash(&height.to_le_bytes()) }
}

struct Random;

impl Blocks for Random {
    fn piece(&self, id: BlockId) -> Result<Piece, Trouble> {
        let entries = random(id.height.into(), ENTRIES_PER_BLOCK, 41).into_iter().map(|it| (it, 1));
        let table = BlockTable::new(id, entries.collect()).unwrap();
        Ok(Piece::of_table(&table, block(id.height.wrapping_sub(1)).hash))
    }
}

fn open(folder: &Path) -> Arc<Pieces> {
    let pieces = Arc::new(Pieces::new(Arc::new(Folder::open(folder).unwrap())));
    pieces.load(true, Instant::now()).unwrap();
    pieces
}

fn build(pieces: &Arc<Pieces>, goal: Goal) -> Root {
    let (is_done, rest) = (AtomicBool::new(false), std::time::Duration::from_millis(1));
    let work = |worker: &mut dyn Worker| {
        while !is_done.load(Ordering::Relaxed) {
            if !worker.step(goal, Instant::now()).unwrap() {
                let work = pieces.index().work(goal.floor, goal.tip).unwrap();
                is_done.fetch_or(work.is_empty(), Ordering::Relaxed);
                std::thread::sleep(rest);
            }
        }
        worker.step(goal, Instant::now()).unwrap();
    };
    std::thread::scope(|scope| {
        scope.spawn(|| work(&mut Merger::new(pieces.clone(), Room::default(), || false)));
        work(&mut Builder::new(pieces.clone(), Random, Room::default()));
    });
    pieces.index().root(goal.floor, goal.tip).unwrap()
}

/// Searches every peak, and gives the bytes up and down.
fn restore(pieces: &Pieces, root: Root, wallet: u64) -> (usize, usize) {
    let (index, keys) = (pieces.index(), random(!wallet, WATCHED, 40));
    let object = |name: &Name| index.object(name).unwrap();
    let (mut up, mut down) = (0, 0);
    for range in root.ranges() {
        let table = root.table(range, &object).unwrap().unwrap();
        if range.is_block() {
            down += object(&table.whole().unwrap()).unwrap().len();
            continue;
        }
        let request = Lookup::new(table, &keys).request().unwrap();
        up += postcard::to_stdvec(&request).unwrap().len();
        down += index.opening(&request).unwrap().unwrap().len();
    }
    (up, down)
}

#[test]
#[ignore = "a measurement, which needs 5 GB of disk"]
fn what_a_build_and_a_restore_cost() {
    let blocks = std::env::var("BLOCKS").map_or(140_000, |it| it.parse().unwrap());
    let (folder, started) = (tempfile::tempdir().unwrap(), Instant::now());
    let root = build(&open(folder.path()), Goal { floor: 0, tip: block(blocks - 1), pinned: None });
    let files = Folder::open(folder.path()).unwrap().list().unwrap();
    let bytes: u64 = files.iter().map(|file| file.bytes).sum();
    println!(
        "{blocks} blocks: {bytes} bytes in {} files, after {:?}",
        files.len(),
        started.elapsed()
    );

    for wallet in 0..6 {
        let is_cold = wallet >= 3;
        for file in files.iter().filter(|_| is_cold) {
            let input = format!("if={}", folder.path().join(&file.name).display());
            let evict = ["iflag=nocache", "count=0", "status=none", &input];
            assert!(std::process::Command::new("dd").args(evict).status().unwrap().success());
        }
        let started = Instant::now();
        let (pieces, loaded) = (open(folder.path()), started.elapsed());
        let (up, down) = restore(&pieces, root, wallet);
        println!(
            "cold {is_cold}: a start takes {loaded:?}, and a restore of {} peaks {:?}, {up} bytes up and {down} down",
            root.ranges().len(),
            started.elapsed() - loaded
        );
    }
}
