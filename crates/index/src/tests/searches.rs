use proptest::prelude::{ProptestConfig, prop_assert_eq, proptest};

use super::*;

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_search_of_any_cover_finds_exactly_the_hits(seed: u64) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (first, tip) = draw_heights(rng);
        let (index, root) = CHAIN.provider(first, tip);
        let (from, largest) = (rng.random_range(first..=tip), SIZES[rng.random_range(0..SIZES.len())]);
        let from = if largest == 1 { from.max(tip.saturating_sub(300)) } else { from };
        let fingerprints = CHAIN.draw_fingerprints(300, rng);
        let cover = root.cover(from..=tip, |range| range.blocks() > largest);
        assert!(cover.is_sorted_by(|a, b| a.last() + 1 == b.first()));
        assert!(cover[0].heights().contains(&from) && cover[cover.len() - 1].last() == tip);
        let mut hits = Vec::new();
        for &range in &cover {
            assert!(root.offers(range));
            let table = root.table(range, &source(&index)).unwrap().unwrap();
            prop_assert_eq!(table.last_block(), CHAIN.id(range.last()));
            hits.extend(search(&index, table, &fingerprints).0);
        }
        prop_assert_eq!(hits, CHAIN.hits_of(cover[0].first()..=tip, &fingerprints));
        let own = index.hits(root, from, &fingerprints);
        prop_assert_eq!(own, Ok(Some(CHAIN.hits_of(from..=tip, &fingerprints))));
    }

    #[test]
    fn no_opening_passes_but_the_true_one(seed: u64) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let range = Range::around(rng.random_range(0..15_360), rng.random_range(1..5)).unwrap();
        let piece = CHAIN.index.pieces().find(|piece| piece.id().range == range).unwrap();
        let (table, mut fingerprints) = (piece.node().unwrap().table, CHAIN.draw_fingerprints(20, rng));
        fingerprints.push(Fingerprint(rng.random_range(0..2 << 40)));
        let bits = rng.random_range(8..=41);
        let open = |fingerprints: &[_]| {
            let request = Lookup::with_prefix_bits(table, fingerprints, bits).request()?;
            CHAIN.index.opening(&request).unwrap()
        };
        let (mut lookup, opening) = (Lookup::with_prefix_bits(table, &fingerprints, bits), open(&fingerprints).unwrap());
        let others = [open(&fingerprints[1..]), open(&[&fingerprints[..], &[Fingerprint(seed >> 23)]].concat())];
        let altered = (0..40).map(|_| Bytes::from(formats::alter(&opening, rng)));
        for false_one in altered.chain(others.into_iter().flatten()).filter(|it| *it != opening) {
            prop_assert_eq!(lookup.accept(&false_one), None);
        }
        fingerprints.sort_unstable();
        prop_assert_eq!(lookup.accept(&opening), Some(CHAIN.hits_of(range.heights(), &fingerprints)));
        assert!(lookup.is_done());
    }
}

#[test]
fn a_wallet_with_more_keys_than_fit_a_request_finds_them_all() {
    let (index, root) = CHAIN.provider(0, BLOCKS - 1);
    let table = root.table(root.ranges()[0], &source(&index)).unwrap().unwrap();
    let all = std::collections::BTreeSet::from_iter(CHAIN.hits.iter().map(|hit| hit.fingerprint));
    let fingerprints = Vec::from_iter(all.into_iter().step_by(3));
    let (hits, requests) = search(&index, table, &fingerprints);
    assert_eq!(hits, CHAIN.hits_of(table.range.heights(), &fingerprints));
    assert_eq!(requests, fingerprints.len().div_ceil(4_096));
}

#[test]
fn strangers_that_crowd_a_wallets_prefix_cost_it_one_more_request() {
    let own = Fingerprint(0x12_3456_0000 + 30_000);
    let crowd = |height: u32| {
        (0..2_000).map(move |it| (Fingerprint(0x12_3456_0000 + 20 * it + u64::from(height % 7)), 2))
    };
    let (index, table) = made_up(240, |height| crowd(height).collect());
    let (hits, requests) = search(&index, table, &[own]);
    let expected = (0..240).step_by(7).map(|height| Hit { height, fingerprint: own, count: 2 });
    assert_eq!((hits, requests), (expected.collect(), 2));
}

#[test]
fn the_hits_of_busy_keys_come_in_pages_with_exact_counts_and_each_once() {
    let keys = Vec::from_iter((0..300).map(|it| Fingerprint(it << 31)));
    let of_block = |height: u32| {
        let count = move |key: Fingerprint| if key.0 == 0 { 17_000 - height as u16 } else { 1 };
        let paid = keys.iter().filter(move |_| !(1..1_024).contains(&height));
        paid.map(move |&key| Hit { height, fingerprint: key, count: count(key) })
    };
    let (index, table) =
        made_up(1_920, |it| of_block(it).map(|hit| (hit.fingerprint, hit.count)).collect());
    let (hits, requests) = search(&index, table, &keys);
    assert!(hits.into_iter().eq((0..1_920).flat_map(of_block)));
    assert_eq!(requests, 4);
}

#[test]
fn the_largest_table_has_its_first_and_last_keys() {
    let (lowest, highest) = (Fingerprint(0), Fingerprint((2 << 40) - 1));
    let is_paid = |height: u32| !(20..122_860).contains(&height);
    let (index, table) =
        made_up(
            122_880,
            |it| if is_paid(it) { vec![(lowest, 1), (highest, 3)] } else { Vec::new() },
        );
    let of_block = |height| {
        [(lowest, 1), (highest, 3)].map(|(fingerprint, count)| Hit { height, fingerprint, count })
    };
    let expected = Vec::from_iter((0..122_880).filter(|&it| is_paid(it)).flat_map(of_block));
    assert_eq!(search(&index, table, &[lowest, highest]), (expected, 1));
}

#[test]
fn an_empty_table_proves_that_it_is_empty() {
    let (index, table) = made_up(30, |_| Vec::new());
    assert_eq!(search(&index, table, &[Fingerprint(5), Fingerprint(1 << 40)]), (Vec::new(), 1));
}
