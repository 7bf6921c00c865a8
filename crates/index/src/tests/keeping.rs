use proptest::prelude::{ProptestConfig, prop_assert_eq, proptest};
use rand::seq::IteratorRandom;

use super::*;

/// Reads blocks until nothing is lacking, and counts them.
fn fill(index: &mut Index, chain: &Chain, floor: u32, tip: u32) -> u32 {
    let mut read = 0;
    loop {
        match index.settle(floor, chain.id(tip)) {
            Ok(None) => return read,
            Ok(Some(block)) => {
                assert_eq!(block, chain.id(block.height));
                index.insert(chain.piece(block.height));
                read += 1;
            }
            Err(Damaged(id)) => _ = index.remove(id).unwrap(),
        }
    }
}

/// Whether it has the node and the whole object of every range that `root` offers, and opens each table.
fn serves(index: &Index, root: Root) -> bool {
    let has = |link: Link| {
        let table = link.table(&source(index)).ok()?;
        table.whole().map_or(Some(Bytes::new()), |name| source(index)(&name))?;
        let request = Lookup::new(table, &[Fingerprint(0)]).request()?;
        (link.range.is_block() || index.opening(&request).unwrap().is_some()).then_some(())
    };
    let Some(mut links) = source(index)(&Name::Peaks(root)).and_then(|it| root.decode(&it)) else {
        return false;
    };
    let peaks = root.ranges();
    while let Some(link) = links.pop() {
        if has(link).is_none() {
            return false;
        }
        let children = link.node(&source(index)).map_or(Vec::new(), |node| node.children);
        links.extend(children.into_iter().filter(|child| root.offers_among(&peaks, child.range)));
    }
    true
}

#[test]
fn an_index_that_follows_the_chain_reads_each_block_once_and_keeps_few_pieces() {
    let (mut index, mut roots) = (Index::default(), Vec::new());
    for tip in 13_000..BLOCKS {
        index.insert(CHAIN.piece(tip));
        // The root waits for no merge that this block makes due.
        let root = index.root(13_000, CHAIN.id(tip)).unwrap();
        assert_eq!((root.first, fill(&mut index, &CHAIN, 13_000, tip)), (13_000, 0));
        roots.push(root);
        let others = &roots[roots.len().saturating_sub(3)..];
        index.unneeded(root, others).into_iter().for_each(|id| _ = index.remove(id));
        assert!(index.pieces().count() < 230);
        if tip % 239 == 0 {
            assert_eq!(root, CHAIN.provider(13_000, tip).1);
            assert!(others.iter().all(|&root| serves(&index, root)));
        }
    }
}

#[test]
fn an_index_that_grows_downwards_has_a_root_for_all_that_it_has_read() {
    let (mut index, tip) = (Index::default(), CHAIN.id(8_000));
    assert_eq!(index.root(0, tip), None);
    while let Some(block) = index.settle(0, tip).unwrap() {
        index.insert(CHAIN.piece(block.height));
        let waiting = index.root(0, tip).unwrap();
        assert!(waiting.first <= block.height + 1_920);
        index.settle(0, tip).unwrap();
        let root = index.root(0, tip).unwrap();
        assert_eq!(root.first, block.height);
        index.unneeded(root, &[]).into_iter().for_each(|id| _ = index.remove(id));
        assert!(
            block.height % 499 != 0
                || root == CHAIN.provider(block.height, 8_000).1 && serves(&index, root)
        );
    }
}

#[test]
fn an_old_root_that_is_kept_stays_open() {
    let ((mut index, old), tip) = (CHAIN.provider(0, 10_011), CHAIN.tip());
    fill(&mut index, &CHAIN, 0, tip.height);
    let root = index.root(0, tip).unwrap();
    index.unneeded(root, &[old]).into_iter().for_each(|id| _ = index.remove(id));
    assert!(serves(&index, old) && serves(&index, root));
    index.unneeded(root, &[]).into_iter().for_each(|id| _ = index.remove(id));
    assert!(!serves(&index, old) && serves(&index, root));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn a_fork_costs_only_its_own_blocks_and_both_roots_stay_open(seed: u64) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (first, tip) = draw_heights(rng);
        let (mut index, old) = CHAIN.provider(first, tip);
        let depth = [0, 1, 5, 40, 500][rng.random_range(0..5)].min(tip - first);
        let fork = CHAIN.fork(tip - depth, depth + 1, rng);
        prop_assert_eq!(fill(&mut index, &fork, first, tip + 1), depth + 1);
        let root = index.root(first, fork.tip()).unwrap();
        prop_assert_eq!(root, fork.provider(first, tip + 1).1);
        index.unneeded(root, &[old]).into_iter().for_each(|id| _ = index.remove(id));
        assert!(serves(&index, root) && serves(&index, old));
    }

    #[test]
    fn lost_pieces_are_made_again_byte_for_byte(seed: u64) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (first, tip) = draw_heights(rng);
        let (mut index, root) = CHAIN.provider(first.max(tip.saturating_sub(7_000)), tip);
        let lost = index.pieces().cloned().choose_multiple(rng, 12);
        lost.iter().for_each(|piece| _ = index.remove(piece.id()));
        fill(&mut index, &CHAIN, root.first, tip);
        prop_assert_eq!(index.root(root.first, root.block), Some(root));
        assert!(serves(&index, root));
        assert!(index.pieces().all(|new| lost.iter().all(|old| old.id() != new.id() || old.bytes() == new.bytes())));
    }
}

proptest! {
    #[test]
    fn damage_is_never_merged_or_served(seed: u64) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let range = Range::around(rng.random_range(0..15_360), rng.random_range(1..4)).unwrap();
        let find = |range: Range| match CHAIN.index.pieces().find(|piece| piece.id().range == range) {
            Some(piece) => piece.clone(),
            None => CHAIN.piece(range.first()),
        };
        let mut children = Vec::from_iter(range.children().map(find));
        let at = rng.random_range(0..children.len());
        let (sound, id) = (children[at].clone(), children[at].id());
        let mut bytes = sound.bytes().to_vec();
        let bit = rng.random_range(0..8 * bytes.len());
        bytes[bit / 8] ^= 1 << (bit % 8);
        let Ok(damaged) = Piece::open(id, bytes.into()) else { return Ok(()) };
        prop_assert_eq!((sound.check(), damaged.check()), (Ok(()), Err(Damaged(id))));
        children[at] = damaged.clone();
        let mut merged = Vec::new();
        match Piece::merge(&children, &mut merged) {
            Ok(_) => prop_assert_eq!(merged, find(range).bytes().to_vec()),
            Err(error) => assert!(matches!(error, MergeError::Damaged(it) if it == Damaged(id))),
        }
        if let Some(node) = sound.node() {
            let request = Lookup::with_prefix_bits(node.table, &[Fingerprint(0)], 0).request().unwrap();
            let opening = damaged.opening(&request);
            assert!(opening == sound.opening(&request) || opening == Err(Damaged(id)));
        }
    }
}

#[test]
fn a_piece_opens_only_whole_and_under_its_own_id() {
    let [a, b] = [0, 1]
        .map(|at| CHAIN.index.pieces().filter(|it| it.id().range.level() == 2).nth(at).unwrap());
    let cut = a.bytes().slice(..a.bytes().len() - 1);
    for bytes in [b.bytes().clone(), cut, Bytes::new(), vec![0xff; 40].into()] {
        assert_eq!(Piece::open(a.id(), bytes).err(), Some(Damaged(a.id())));
    }
}
