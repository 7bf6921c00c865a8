use proptest::prelude::{ProptestConfig, prop_assert_eq, proptest};

use super::forger::{Corruption, Forger};
use super::*;

#[derive(Debug, PartialEq)]
enum End {
    Agreed,
    Convicted(Root),
    /// That side owes an object, and the other owes nothing.
    Unopened(Root),
}

/// Runs a dispute as a relay would. It fetches only what it can reach from a root, and asks each
/// side only for what that side owes. With `rng`, the objects come a few at a time.
fn run(sides: [(Root, &dyn Source); 2], mut rng: Option<&mut SmallRng>) -> End {
    let roots = sides.map(|side| side.0);
    let mut held = BTreeMap::new();
    let mut reached = std::collections::BTreeSet::from(roots.map(Name::Peaks));
    for round in 0.. {
        let needs = match compare(roots[0], roots[1], &|name: &Name| held.get(name).cloned()) {
            Comparison::Agreed => return End::Agreed,
            Comparison::False(root) => return End::Convicted(root),
            Comparison::Needs(needs) => needs,
        };
        assert!(round < 30 || rng.is_some());
        let (mut owing, mut is_stuck) = (Vec::new(), true);
        for ((root, host), names) in sides.into_iter().zip(needs) {
            for name in names {
                assert!(reached.contains(&name) && Name::Peaks(root).leads_to(&name), "{name:?}");
                let Some((links, bytes)) = host(&name).and_then(|it| Some((name.links(&it)?, it)))
                else {
                    owing.push(root);
                    continue;
                };
                is_stuck = false;
                if rng.as_mut().is_none_or(|rng| rng.random()) {
                    assert!(links.iter().all(|link| name.leads_to(link) && !link.leads_to(&name)));
                    reached.extend(links);
                    held.insert(name, bytes);
                }
            }
        }
        if is_stuck {
            owing.dedup();
            assert_eq!(owing.len(), 1, "both owe something");
            return End::Unopened(owing[0]);
        }
    }
    unreachable!()
}

fn host<'a>(index: &'a Index, chain: &'a Chain) -> impl Source {
    |name: &Name| chain.block(name).or_else(|| source(index)(name))
}

/// A range under `root`. Most are near the tip, or are peaks.
fn draw_range(root: Root, level: usize, rng: &mut SmallRng) -> Option<Range> {
    let back = [40, 300, OFFERED_BLOCKS + 300, BLOCKS][rng.random_range(0..4)];
    let height = root.block.height.saturating_sub(rng.random_range(0..back));
    let peak = root.ranges().into_iter().find(|peak| peak.heights().contains(&height))?;
    Range::around(height, level.min(peak.level()))
}

/// The honest root, the forged one, whether both offer what was corrupted, and how it ended.
fn forged_dispute(corruption: Corruption, rng: &mut SmallRng) -> (Root, bool, End) {
    let (first, tip) = draw_heights(rng);
    let (index, honest) = CHAIN.provider(first, tip);
    let (forged, range, objects) = loop {
        let (first, tip) = if rng.random() { (first, tip) } else { draw_heights(rng) };
        let (base, root) = CHAIN.provider(first, tip);
        let level = if corruption == Corruption::Block { 0 } else { rng.random_range(0..5) };
        let Some(range) = draw_range(root, level, rng) else { continue };
        let peaks = source(&base)(&Name::Peaks(root)).unwrap();
        let mut forger = Forger { objects: BTreeMap::new(), rng };
        if let Some(forged) = forger.forge(root, &peaks, range, corruption) {
            break (forged, range, forger.objects);
        }
    };
    let liar =
        |name: &Name| objects.get(name).cloned().or_else(|| host(&CHAIN.index, &CHAIN)(name));
    let honest_host = host(&index, &CHAIN);
    let mut sides: [(Root, &dyn Source); 2] = [(honest, &honest_host), (forged, &liar)];
    sides.rotate_left(rng.random_range(0..2));
    let end = run(sides, None);
    assert_eq!(run(sides, Some(rng)), end);
    assert!(
        end != End::Convicted(honest) && end != End::Unopened(honest),
        "{range:?} {honest:?} {forged:?}"
    );
    // A false block at the top of what they share is a fork, for all that the two roots show.
    let is_fork = corruption == Corruption::Block && range.last() >= tip.min(forged.block.height);
    (forged, honest.offers(range) && forged.offers(range) && !is_fork, end)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn a_false_entry_cell_or_block_convicts_its_author_and_never_the_honest_side(seed: u64) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        for corruption in [Corruption::Entries, Corruption::Cell, Corruption::Block] {
            let (forged, is_offered, end) = forged_dispute(corruption, rng);
            if is_offered {
                prop_assert_eq!(end, End::Convicted(forged), "{:?}", corruption);
            }
        }
    }

    #[test]
    fn a_malformed_index_leaves_its_author_convicted_or_owing_and_never_the_honest_side(seed: u64) {
        use Corruption::{Bytes, Digest, Shape, Stray, Tail};
        let rng = &mut SmallRng::seed_from_u64(seed);
        for corruption in [Shape, Stray, Tail, Digest, Bytes] {
            let (forged, is_offered, end) = forged_dispute(corruption, rng);
            let never_decodes = matches!(corruption, Stray | Tail);
            assert!(!(is_offered && never_decodes) || end == End::Unopened(forged), "{corruption:?}");
            assert!(!is_offered || end != End::Agreed, "{corruption:?}");
        }
    }

    #[test]
    fn honest_roots_agree_whatever_their_heights_and_forks(seed: u64) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let ((first, tip), (other_first, other_tip)) = (draw_heights(rng), draw_heights(rng));
        let (index, root) = CHAIN.provider(first, tip);
        let fork = CHAIN.fork(other_tip, [0, 1, 7, 70][rng.random_range(0..4)], rng);
        let (other_index, other) = fork.provider(other_first, fork.tip().height);
        let end = run([(root, &host(&index, &CHAIN)), (other, &host(&other_index, &fork))], None);
        prop_assert_eq!(end, End::Agreed);
    }
}

/// The chain's index, made with these tables in place of their blocks' own.
fn index_with(tables: &[BlockTable]) -> (Index, Root) {
    let mut index = CHAIN.index.clone();
    for table in tables {
        let next = table.block().height + 1;
        let ids =
            CHAIN.index.pieces().map(Piece::id).filter(|id| id.range.meets(&(next - 1..=next)));
        ids.for_each(|id| _ = index.remove(id));
    }
    let own = |height| tables.iter().find(|it| it.block().height == height);
    while let Some(BlockId { height, .. }) = index.settle(0, CHAIN.tip()).unwrap() {
        let (table, header) =
            BlockTable::of_block(height, &CHAIN.blocks[height as usize].1).unwrap();
        let parent =
            own(height.wrapping_sub(1)).map_or(header.prev_blockhash, |it| it.block().hash);
        index.insert(Piece::of_table(own(height).unwrap_or(&table), parent));
    }
    let root = index.root(0, CHAIN.tip()).unwrap();
    (index, root)
}

#[test]
fn payments_that_are_hidden_in_every_table_above_them_convict() {
    let (index, honest) = CHAIN.provider(0, BLOCKS - 1);
    let rng = &mut SmallRng::seed_from_u64(0);
    for heights in [500..501, 19_400..19_401, 15_000..19_000] {
        let empty = |height| BlockTable::new(CHAIN.id(height), Vec::new()).unwrap();
        let paid = |from| CHAIN.hits.iter().find(|hit| hit.height >= from).unwrap().height;
        let (liar, forged) = index_with(&Vec::from_iter(heights.step_by(200).map(paid).map(empty)));
        let end = run([(honest, &host(&index, &CHAIN)), (forged, &host(&liar, &CHAIN))], Some(rng));
        assert_eq!(end, End::Convicted(forged));
    }
}

#[test]
fn the_true_table_of_a_rival_block_in_an_old_peak_convicts() {
    let (index, honest) = CHAIN.provider(0, BLOCKS - 1);
    let fork = CHAIN.fork(4_999, 1, &mut SmallRng::seed_from_u64(1));
    let (rival, _) = BlockTable::of_block(5_000, &fork.blocks[5_000].1).unwrap();
    let (liar, forged) = index_with(&[rival]);
    let end = run([(honest, &host(&index, &CHAIN)), (forged, &host(&liar, &fork))], None);
    assert_eq!(end, End::Convicted(forged));
}

#[test]
fn only_the_very_block_without_witnesses_can_judge() {
    let spend =
        |tag| transaction(&[OutPoint::new(Txid::from_byte_array([tag; 32]), 0)], &[[tag; 32]], 0);
    let block = block_of(
        BlockHash::all_zeros(),
        vec![transaction(&[OutPoint::null()], &[], 0), spend(1), spend(2)],
    );
    let name = Name::Block(BlockId { height: 5, hash: block.block_hash() });
    assert_eq!(name.links(&serialize(&block)), Some(Vec::new()));
    let (mut repeated, mut witnessed, mut other) = (block.clone(), block.clone(), block.clone());
    repeated.txdata.push(spend(2));
    assert!(repeated.check_merkle_root());
    witnessed.txdata[1].input[0].witness.push([1]);
    other.txdata[1] = spend(3);
    let sibling = block_of(BlockHash::all_zeros(), other.txdata.clone());
    for altered in [&repeated, &witnessed, &other, &sibling] {
        assert_eq!(name.links(&serialize(altered)), None);
    }
    let table = |block| BlockTable::of_block(5, &serialize(block));
    assert_eq!([&repeated, &witnessed, &other].map(table), [None, table(&block), None]);
}
