//! The chained ledger hash against a lattice set hash (1,024 sums of 16 bits), on full blocks' changes.

use std::hint::black_box;
use std::time::Instant;

use bitcoin::hashes::Hash;
use kestrel_chain::{BlockHash, BlockId, OutPoint, Txid};
use kestrel_ledger::{Delta, Entry, LedgerHash, Owner, Tokens};

const BLOCKS: u32 = 200;
const ROWS: u32 = 4_200;

fn update(sums: &mut [u16; 1024], rows: &[(OutPoint, Entry)], sign: u16) {
    let mut expanded = [0; 2048];
    for (outpoint, entry) in rows {
        let mut hasher = blake3::Hasher::new();
        hasher.update(outpoint.txid.as_byte_array()).update(&outpoint.vout.to_le_bytes());
        hasher.update(&entry.to_bytes()).finalize_xof().fill(&mut expanded);
        for (sum, term) in sums.iter_mut().zip(expanded.as_chunks().0) {
            *sum = sum.wrapping_add(u16::from_le_bytes(*term).wrapping_mul(sign));
        }
    }
}

fn main() {
    let owner = Owner::from_script(&[&[0x51, 32][..], &[7; 32]].concat()).unwrap();
    let row =
        |n: u32| (OutPoint::new(Txid::hash(&n.to_le_bytes()), 1), Entry::new(Tokens(5), owner));
    let delta = Delta {
        spent: (0..ROWS).map(row).collect(),
        created: (ROWS..2 * ROWS).map(row).collect(),
        transient: vec![],
    };
    let per_change =
        |started: Instant| started.elapsed().as_nanos() / u128::from(BLOCKS * 2 * ROWS);
    for _ in 0..5 {
        let (started, block) =
            (Instant::now(), BlockId { height: 1, hash: BlockHash::all_zeros() });
        black_box(
            (0..BLOCKS).fold(LedgerHash::default(), |hash, _| hash.next(block, black_box(&delta))),
        );
        let (chained, started, mut sums) = (per_change(started), Instant::now(), [0; 1024]);
        for _ in 0..BLOCKS {
            update(&mut sums, black_box(&delta.spent), u16::MAX);
            update(&mut sums, black_box(&delta.created), 1);
            black_box(&sums);
        }
        println!("ns for each change: chained {chained}, set {}", per_change(started));
    }
}
