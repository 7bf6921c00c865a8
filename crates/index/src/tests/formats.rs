use proptest::prelude::{prop_assert_eq, proptest};

use super::forger::{entries_of, naive_trie};
use super::*;
use crate::bits::{read_set, write_set};
use crate::name::{Kind, hash};
use crate::trie::{LEAF_ENTRIES, Trie};

/// With a bit flipped, a byte added or the end cut off.
pub fn alter(bytes: &[u8], rng: &mut SmallRng) -> Vec<u8> {
    let (mut bytes, at) = (bytes.to_vec(), rng.random_range(0..bytes.len()));
    match rng.random_range(0..6) {
        0 => bytes.push(0),
        1 => bytes.truncate(at),
        2 => *bytes.last_mut().unwrap() ^= 0x80,
        _ => bytes[at] ^= 1 << rng.random_range(0..8),
    }
    bytes
}

#[test]
fn a_piece_has_the_trie_that_the_rule_gives() {
    for node in CHAIN
        .index
        .pieces()
        .filter_map(Piece::node)
        .filter(|it| it.table.range.first() % 1_920 == 0)
    {
        let trie = Trie::of(node.table);
        let naive = naive_trie(trie.top(), &entries_of(trie), &mut |count| count > LEAF_ENTRIES);
        assert_eq!(trie.digest(trie.top(), &naive), node.table.trie);
    }
}

/// Providers of different releases must agree on every byte.
#[test]
fn the_format_does_not_change() {
    let entry = |height: u32, it: u32| {
        let item = blake3::hash(&(height % 100 * 9 + it).to_le_bytes());
        let spent = OutPoint::new(Txid::from_byte_array(item.into()), height);
        (
            if it < 4 { Fingerprint::script(item.as_bytes()) } else { Fingerprint::spend(&spent) },
            1 + it as u16 / 3,
        )
    };
    let (index, table) = made_up(1_920, |height| {
        itertools::Itertools::sorted((0..9).map(|it| entry(height, it))).collect()
    });
    let root = index.root(7, table.last_block()).unwrap();
    assert_eq!(
        blake3::Hash::from(root.hash).to_hex().as_str(),
        "76bc3aeaf49d1663733fc3fb1d2ede6ebe3cd804ab2e739cca1040ab241c5ba3"
    );
}

#[test]
fn the_densest_sketches_and_the_most_peaks_are_within_the_limit() {
    let sizes = [1, 2, 3, 4, 5]
        .map(|step| write_set((0..1u32 << 24).step_by(step).skip(1).map(u64::from), 24).len());
    assert!(sizes.iter().all(|&size| size <= MAX_OBJECT_BYTES), "{sizes:?}");
    let root = |first, height| Root {
        first,
        block: BlockId { height, hash: BlockHash::all_zeros() },
        hash: [0; 32],
    };
    assert!(64 * root(1, crate::range::HEIGHTS - 1).ranges().len() < 600_000);
    for empty in [root(0, u32::MAX), root(5, 4), root(u32::MAX, u32::MAX)] {
        assert_eq!((empty.ranges(), empty.cover(0..=u32::MAX, |_| true)), (Vec::new(), Vec::new()));
        assert_eq!(Index::default().object(&Name::Peaks(empty)), Ok(None));
    }
}

#[test]
fn a_block_table_that_no_block_could_have_is_refused() {
    let (block, [a, b]) = (CHAIN.id(0), [Fingerprint(1), Fingerprint(2)]);
    assert!(BlockTable::new(block, vec![(a, 24_389), (b, 1)]).is_some());
    for entries in
        [vec![(b, 1), (a, 1)], vec![(a, 1), (a, 1)], vec![(a, 0)], vec![(a, 24_390), (b, 1)]]
    {
        assert_eq!(BlockTable::new(block, entries), None);
    }
}

#[test]
fn the_fullest_block_has_a_table() {
    let outpoint = |vout| OutPoint::new(Txid::from_byte_array([1; 32]), vout);
    let mut spend = transaction(&Vec::from_iter((0..24_380).map(outpoint)), &[], 0);
    spend.input.iter_mut().for_each(|input| input.script_sig = ScriptBuf::new());
    let raw = serialize(&block_of(
        BlockHash::all_zeros(),
        vec![transaction(&[OutPoint::null()], &[], 0), spend],
    ));
    let (table, _) = BlockTable::of_block(1, &raw).unwrap();
    assert!(raw.len() > 999_800 && table.bytes().len() < 90_000);
    assert_eq!(BlockTable::decode(table.link(), table.bytes()).unwrap().entries().len(), 24_380);
}

proptest! {
    #[test]
    fn a_set_has_one_spelling(seed: u64) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (width, shift) = (rng.random_range(0..=41), rng.random_range(0..12));
        let set = (0..rng.random_range(0..200)).map(|_| rng.random_range(0..1u64 << width) >> shift);
        let set = Vec::from_iter(std::collections::BTreeSet::from_iter(set));
        let bytes = write_set(set.iter().copied(), width);
        let read = |bytes: &[u8], most| read_set(bytes, width, most).collect::<Option<Vec<_>>>();
        prop_assert_eq!(read(&bytes, set.len() as u32), Some(set.clone()));
        assert!(set.is_empty() || read(&bytes, set.len() as u32 - 1).is_none());
        for altered in (0..20).map(|_| alter(&bytes, rng)) {
            assert!(read(&altered, 1_000).is_none_or(|other| write_set(other.into_iter(), width) == altered));
        }
    }

    #[test]
    fn a_block_table_has_one_spelling(seed: u64) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let entries = CHAIN.draw_fingerprints(40, rng).into_iter().map(|it| (it, rng.random_range(1..5)));
        let table = BlockTable::new(CHAIN.id(7), entries.collect()).unwrap();
        prop_assert_eq!(BlockTable::decode(table.link(), table.bytes()), Some(table.clone()));
        for altered in (0..20).map(|_| alter(table.bytes(), rng)) {
            prop_assert_eq!(BlockTable::decode(table.link(), &altered), None);
            let Link { range, last, .. } = table.link();
            let link = Link { range, last, hash: hash(Kind::BlockTable, range, last, &altered) };
            let decoded = BlockTable::decode(link, &altered);
            assert!(decoded.is_none_or(|it| BlockTable::new(it.block(), it.entries().to_vec()) == Some(it)));
        }
    }

    #[test]
    fn every_object_on_a_path_from_a_root_is_served_and_no_altered_one_passes(seed: u64) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (first, tip) = draw_heights(rng);
        let mut names = vec![Name::Peaks(CHAIN.index.root(first, CHAIN.id(tip)).unwrap())];
        while !names.is_empty() {
            let name = if rng.random() { names[names.len() - 1] } else { names[rng.random_range(0..names.len())] };
            let bytes = CHAIN.block(&name).or_else(|| source(&CHAIN.index)(&name)).unwrap();
            assert!((0..4).all(|_| name.links(&alter(&bytes, rng)).is_none()), "{name:?}");
            assert!(!matches!(name, Name::Step(_)) || bytes.len() < 4_000);
            names = name.links(&bytes).unwrap();
        }
    }
}
