//! The rival of the index: one coarse filter over a whole run of blocks, which relays could serve.
//! A wallet that matches it goes on to the filters of the run's blocks.

use std::collections::BTreeSet;
use std::time::Instant;

use bitcoin::bip158::{GcsFilterReader, GcsFilterWriter};
use bitcoin::consensus::serialize;
use kestrel_chain::RawBlock;

use super::measure::{WATCHED, samples};

/// Every output counts as if it were taproot, since these blocks are older than its use.
fn items(raw: &[u8], with_spends: bool) -> Vec<Vec<u8>> {
    let block = RawBlock::read(raw).unwrap();
    let items = block.transactions().flat_map(|tx| {
        let spends = tx.inputs().filter(|_| with_spends).map(|input| serialize(&input.outpoint));
        spends.chain(tx.outputs().map(|(_, script)| script.to_vec()))
    });
    items.collect()
}

struct RunFilter {
    bits: u8,
    bytes: Vec<u8>,
}

impl RunFilter {
    fn new(items: &BTreeSet<Vec<u8>>, bits: u8) -> Self {
        let mut bytes = Vec::new();
        let mut writer = GcsFilterWriter::new(&mut bytes, 1, 2, 3 << (bits - 1), bits);
        items.iter().for_each(|item| writer.add_element(item));
        writer.finish().unwrap();
        Self { bits, bytes }
    }

    fn matches(&self, watched: &[[u8; 8]]) -> bool {
        let reader = GcsFilterReader::new(1, 2, 3 << (self.bits - 1), self.bits);
        reader.match_any(&mut &self.bytes[..], watched.iter().map(|it| &it[..])).unwrap()
    }
}

#[test]
#[ignore = "a measurement, which needs KESTREL_TEST_DATA"]
fn what_a_filter_over_a_run_costs() {
    const WALLETS: u64 = 200;
    for (name, blocks) in samples() {
        for with_spends in [true, false] {
            let items: BTreeSet<_> =
                blocks.iter().flat_map(|raw| items(raw, with_spends)).collect();
            let fine = RunFilter::new(&items, 19).bytes.len() / blocks.len();
            for bits in [10, 12, 13, 14, 16] {
                let started = Instant::now();
                let filter = RunFilter::new(&items, bits);
                let (making, started) = (started.elapsed() / blocks.len() as u32, Instant::now());
                let watched = |wallet: u64| {
                    (0..WATCHED as u64)
                        .map(|key| (wallet << 32 | key).to_le_bytes())
                        .collect::<Vec<_>>()
                };
                let misled =
                    (0..WALLETS).filter(|&wallet| filter.matches(&watched(wallet))).count();
                let (coarse, share) =
                    (filter.bytes.len() / blocks.len(), misled as f64 / WALLETS as f64);
                println!(
                    "{name}, spends {with_spends}, {} items a block, {bits} bits: {coarse} bytes a block, {share} match falsely, {:.0} in all (fine {fine}); made in {making:?}, matched in {:?}",
                    items.len() / blocks.len(),
                    coarse as f64 + share * fine as f64,
                    started.elapsed() / WALLETS as u32 / blocks.len() as u32,
                );
            }
        }
    }
}
