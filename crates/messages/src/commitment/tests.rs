use bitcoin::BlockHash;

use super::*;
use crate::archive::filler;
use crate::limits::MAX_OPENED_NODES;
use crate::query::{decode, encode};

const TIP: u32 = 600;

fn block(height: u32) -> BlockId {
    BlockId { height, hash: BlockHash::hash(&height.to_le_bytes()) }
}

fn fingerprint(number: u32) -> Fingerprint {
    filter::fingerprint(&filter::script_item(false, block(number).hash.as_byte_array()))
}

/// Each block has 200 hits of its own, and one of a key that is paid in every block.
fn hits(heights: Heights) -> Vec<Hit> {
    let of = |height| {
        let numbers = (200 * height..200 * (height + 1)).chain([0]);
        numbers.map(move |it| Hit {
            height,
            fingerprint: fingerprint(it),
            count: 1 + it as u8 % MANY,
        })
    };
    let mut hits = Vec::from_iter(heights.flat_map(of));
    hits.sort_by_key(|hit| hit.fingerprint);
    hits
}

fn source(heights: Heights) -> Option<impl Source> {
    let hits = hits(heights);
    Some(move |range| Some(crate::archive::within(&hits, &range).to_vec()))
}

fn trie(heights: Heights) -> Option<Arc<Trie>> {
    Trie::build(*heights.start(), block(*heights.end()), source(heights)?).map(Arc::new)
}

fn lookup(first: u32, numbers: impl IntoIterator<Item = u32>) -> Lookup {
    lookup_over(first, 500, numbers)
}

fn lookup_over(first: u32, blocks: u32, numbers: impl IntoIterator<Item = u32>) -> Lookup {
    let mut asked = Vec::from_iter(numbers.into_iter().map(fingerprint));
    asked.sort_unstable();
    Lookup::new(first..=first + 60_000, blocks, &asked)
}

#[test]
fn parts_leave_no_gap_from_the_genesis_to_within_a_digest_of_the_tip() {
    for tip in (120..70_000).chain([1_000_000]) {
        let parts = parts_at(100..100, tip);
        assert!((4..12).contains(&(tip - parts[0].end())) && parts.len() < 46);
        assert!(parts.array_windows().all(|[new, old]| old.contains(&(new.start() - 1))));
        assert!(parts.iter().all(|it| it.end() <= parts[0].end() && it.clone().count() <= 32_768));
        // A helper finds a pruned provider's parts from its commitment alone.
        for (at, oldest) in parts.iter().enumerate() {
            assert_eq!(
                parts_below(*oldest.start()..*oldest.start(), parts[0].end() + 1),
                parts[..=at]
            );
        }
        assert_eq!(*parts.last().unwrap().start(), 100);
    }
    assert_eq!(parts_at(100..100, 105), []);
}

#[test]
fn the_parts_before_the_genesis_come_last_and_leave_no_gap() {
    let (since, all) = (parts_at(70_000..70_000, 70_100), parts_at(5..70_000, 70_100));
    assert_eq!(all, [since, vec![65_536..=69_999, 32_768..=65_535, 5..=32_767]].concat());
    assert_eq!(parts_at(5..100, 105), []);
}

#[test]
fn a_night_takes_one_opening_a_weekend_two_and_three_weeks_three() {
    for tip in 100_000..140_000 {
        let parts = parts_at(100..100, tip);
        let after = |first: &u32| Some(parts.iter().find(|it| it.contains(first))?.end() + 1);
        for (blocks, most) in [(1_000, 1), (4_000, 2), (28_800, 3)] {
            assert!(std::iter::successors(Some(tip - blocks), after).count() - 1 <= most);
        }
    }
}

#[test]
fn an_opening_gives_exactly_the_hits_that_were_asked_for() {
    let commitment = Commitment::at(1..1, TIP, trie).unwrap();
    for (first, last) in [(1, 591), (300, 591), (580, 591)] {
        let lookup = lookup(first, (0..2_000).map(|it| it * 97));
        let (asked, mut expected) = (lookup.ranges().unwrap(), hits(first..=last));
        expected.retain(|hit| asked.iter().any(|range| range.contains(&hit.fingerprint)));
        expected.sort_unstable();
        let listing = commitment
            .open(0, &lookup, trie, source)
            .unwrap()
            .verify(commitment, &lookup)
            .map(|it| it.listing);
        assert_eq!(listing, Some(Listing { last: block(last), hits: expected }));
    }
}

#[test]
fn no_change_to_an_opening_hides_a_hit() {
    let (commitment, asked) =
        (Commitment::at(1..1, TIP, trie).unwrap(), lookup(1, [0, 777, 9_000_000]));
    let opening = commitment.open(0, &asked, trie, source).unwrap();
    assert!(opening.verify(commitment, &asked).is_some());
    // Its hashes are all true, and the subtree with one hit is closed.
    let mut forgeries = vec![commitment.open(0, &lookup(1, [0, 9_000_000]), trie, source).unwrap()];
    for (at, node) in opening.nodes.iter().enumerate() {
        let mut forged = opening.clone();
        forged.nodes[at] = match node {
            Node::Leaf(entries) if !entries.is_empty() => Node::Leaf(entries[1..].to_vec()),
            Node::Leaf(_) => Node::Fork,
            Node::Sketch(_) => Node::Sketch(Sketch(Vec::new())),
            // An empty leaf would be the truth here.
            Node::Closed(hash) if *hash == opening.parts[5].leaf(&[]) => Node::Fork,
            _ => Node::Leaf(Vec::new()),
        };
        forgeries.push(forged);
    }
    let mut emptied = Opening { nodes: vec![Node::Leaf(Vec::new())], ..opening.clone() };
    emptied.parts[5].root = emptied.parts[5].leaf(&[]);
    forgeries.extend([emptied, Opening { nodes: vec![Node::Fork; 100_000], ..opening }]);
    assert!(forgeries.iter().all(|forged| forged.verify(commitment, &asked).is_none()));
}

#[test]
fn a_sketch_neither_hides_a_hit_nor_stands_for_one() {
    let commitment = Commitment::at(1..1, TIP, trie).unwrap();
    // The neighbour lies under the same sketch, and has no hit. A few buckets are too small for one.
    let sketched = |hidden| {
        let [asked, neighbour] =
            [hidden, hidden ^ 1 << 23].map(|it| Lookup::new(1..=TIP, 1, &[it]));
        let honest = commitment.open(0, &neighbour, trie, source)?;
        let at = honest.nodes.iter().position(|it| matches!(it, Node::Sketch(_)))?;
        Some((asked, neighbour, at, honest))
    };
    let (asked, neighbour, at, honest) = (777..800).map(fingerprint).find_map(sketched).unwrap();
    assert!(matches!(honest.nodes[at + 1], Node::Closed(_)));
    assert!(honest.verify(commitment, &neighbour).is_some());
    assert_eq!(honest.verify(commitment, &asked), None);
    for (steps, copies) in [(vec![], 1), (vec![1, u64::MAX], 1), (vec![512], 1), (vec![], 100_000)]
    {
        let mut forged = honest.clone();
        forged.nodes.splice(at..=at, vec![Node::Sketch(Sketch(steps)); copies]);
        assert_eq!(forged.verify(commitment, &asked), None);
    }
}

#[test]
fn an_opening_arrives_as_it_was_made_unless_it_has_too_many_nodes() {
    let commitment = Commitment::at(1..1, TIP, trie).unwrap();
    let mut opening = commitment.open(0, &lookup(1, 0..4_000), trie, source).unwrap();
    assert_eq!(decode(&encode(&opening)).as_ref(), Some(&opening));
    opening.nodes = vec![Node::Fork; MAX_OPENED_NODES + 1];
    assert!(decode::<Opening>(&encode(&opening)).is_none());
}

#[test]
fn a_provider_opens_a_pruned_ones_commitment_and_no_false_one() {
    let pruned = Commitment::at(1..1, TIP, |it| trie(it).filter(|it| it.part.first > 1)).unwrap();
    assert!(pruned.first == 80 && pruned.open(0, &lookup(520, [0]), trie, source).is_some());
    assert_eq!(
        Commitment { hash: [0; 16], ..pruned }.open(0, &lookup(520, [0]), trie, source),
        None
    );
}

#[test]
fn a_provider_opens_neither_too_many_prefixes_nor_too_many_hits() {
    let commitment = Commitment::at(1..1, TIP, trie).unwrap();
    assert!(commitment.open(0, &lookup(1, 0..4_000), trie, source).is_some());
    assert!(commitment.open(0, &lookup(1, 0..4_200), trie, source).is_none());
    let hit = Hit { height: 1, fingerprint: fingerprint(0), count: 1 };
    let busy = |_| Some(|_| Some(vec![hit; MAX_OPENED_ENTRIES + 1]));
    assert!(commitment.open(0, &lookup(1, [0]), trie, busy).is_none());
}

#[test]
fn a_saved_trie_opens_only_whole() {
    let saved = trie(1..=7).unwrap();
    let read = |bytes: &[u8]| Trie::from_bytes(1, block(7), bytes).map(|trie| trie.part);
    let mut bytes = saved.to_bytes();
    assert_eq!((read(&bytes), read(&bytes[..bytes.len() - 1])), (Some(saved.part), None));
    bytes[99] ^= 1;
    assert_eq!(read(&bytes), None);
}

/// For 2,500 keys, in a part of this many mean blocks.
fn opening_bytes(blocks: u32) -> usize {
    let source = |_| {
        let (heights, hits) = (0..=blocks - 1, 2_350 * u64::from(blocks));
        Some(move |range| Some(filler(&heights, hits, &range).collect()))
    };
    // Only the part that holds the first block is opened, so the others may be empty.
    let trie = |heights: Heights| match heights.clone().into_inner() {
        (0, last) => Trie::build(0, block(last), source(heights)?),
        (first, last) => Trie::build(first, block(last), |_| Some(Vec::new())),
    };
    let tries =
        Vec::from_iter(parts_below(0..0, blocks).into_iter().filter_map(trie).map(Arc::new));
    let trie = |heights| tries.iter().find(|it| it.part.heights() == heights).cloned();
    let commitment = Commitment::at(0..0, blocks + LEAST_DEPTH, trie).unwrap();
    let lookup = lookup_over(0, blocks, 0..2_500);
    let opening = commitment.open(0, &lookup, trie, source).unwrap();
    assert!(opening.verify(commitment, &lookup).is_some());
    encode(&opening).len()
}

#[test]
fn ten_helpers_can_prove_140_nights_a_second() {
    assert!(140 * opening_bytes(512) as u64 <= 10 * crate::limits::STAND_IN_RATE);
}

#[test]
#[ignore = "a measurement, for journal/unhelpful-providers.md"]
fn bytes_of_an_opening_for_2_500_keys() {
    for blocks in [32, 64, 256, 512, 1_024, 4_096, 32_768] {
        println!("{blocks} blocks: {} bytes", opening_bytes(blocks));
    }
}

/// An opening as it is on the wire, with these lists and no nodes that use them.
fn spelled(leaves: usize, sketches: usize, steps: usize) -> Vec<u8> {
    let (none, sketch) = (Vec::<u8>::new(), (steps, 0u8, vec![0u8; steps.div_ceil(8)]));
    encode(&(&none, 0usize, &none, &none, vec![&none; leaves], vec![sketch; sketches]))
}

#[test]
fn an_opening_is_refused_whose_lists_are_longer_than_any_honest_ones() {
    let is_read =
        |(leaves, sketches, steps)| decode::<Opening>(&spelled(leaves, sketches, steps)).is_some();
    assert!(is_read((9, 9, 48)));
    let excesses = [(0, 1, 49), (0, 2_300, 16_384), (0, 530_000, 48), (4_700_000, 0, 0)];
    assert_eq!(excesses.map(is_read), [false; 4]);
}

/// Crowds of every size around fingerprints, so that sketches lie at every depth and on cells' edges.
#[test]
fn no_opening_of_a_crowded_part_gives_any_lookup_a_wrong_listing() {
    let mut all = Vec::from_iter((0..400u32).flat_map(|crowd| {
        let centre = [0, (1 << FINGERPRINT_BITS) - 1].get(crowd as usize).copied();
        let centre = centre.unwrap_or(fingerprint(crowd));
        (0..[1, 4, 5, 47, 48, 49, 130][crowd as usize % 7]).map(move |n| Hit {
            height: 1 + (crowd + 7 * n) % 591,
            fingerprint: centre ^ (fingerprint(crowd << 8 | n) % (1 << (crowd % 31))),
            count: 1 + (n % 15) as u8,
        })
    }));
    all.sort_unstable_by_key(|it| it.fingerprint);
    let all = &all;
    let source = |heights: Heights| {
        Some(move |range: Fingerprints| {
            let from = all[all.partition_point(|it| it.fingerprint < *range.start())..].iter();
            let within = from.take_while(|it| range.contains(&it.fingerprint));
            Some(Vec::from_iter(within.filter(|it| heights.contains(&it.height)).copied()))
        })
    };
    let build = |it: Heights| Trie::build(*it.start(), block(*it.end()), source(it)?);
    let tries = Vec::from_iter(parts_at(1..1, TIP).into_iter().filter_map(build).map(Arc::new));
    let trie = |heights| tries.iter().find(|it| it.part.heights() == heights).cloned();
    let commitment = Commitment::at(1..1, TIP, trie).unwrap();
    for (n, hit) in (0..).zip(all.iter().step_by(5)) {
        let (first, near) = (1 + n % 591, hit.fingerprint ^ 1 << (n % 29));
        let lookups = [(first, hit.fingerprint), (first, near), (hit.height, hit.fingerprint)]
            .map(|(first, it)| Lookup::new(first..=TIP, 1 << (n % 32), &[it]));
        for own in &lookups {
            let opening = commitment.open(0, own, trie, source).unwrap();
            let opening: Opening = decode(&encode(&opening)).unwrap();
            assert!(opening.verify(commitment, own).is_some());
            for lookup in &lookups {
                let range = lookup.ranges().unwrap().remove(0);
                let mut truth = source(lookup.first..=591).unwrap()(range).unwrap();
                truth.sort_unstable();
                assert!(
                    opening.verify(commitment, lookup).is_none_or(|it| it.listing.hits == truth)
                );
            }
        }
    }
}

/// 320 keys were paid in each of 1,000 blocks that the wallet has already searched.
#[test]
fn hits_before_a_lookups_first_block_do_not_keep_it_from_being_opened() {
    let mut keys = Vec::from_iter((0..320).map(fingerprint));
    keys.sort_unstable();
    let keys = &keys;
    let source = |heights: Heights| {
        Some(move |range: Fingerprints| {
            let paid = |&fingerprint| {
                (*heights.start()..=1_000).map(move |height| Hit { height, fingerprint, count: 1 })
            };
            Some(keys.iter().filter(|it| range.contains(it)).flat_map(paid).collect())
        })
    };
    let trie = |it: Heights| Trie::build(*it.start(), block(*it.end()), source(it)?).map(Arc::new);
    let commitment = Commitment::at(1..1, 4_100, trie).unwrap();
    let about = |keys| Lookup::new(3_000..=4_100, 1_100, keys);
    let (mut left, mut openings) = (&keys[..], 0);
    while !left.is_empty() {
        let opening = commitment.open(0, &about(left), trie, source).unwrap();
        let end = opening.verify(commitment, &about(left)).unwrap().end;
        (left, openings) = (&left[left.partition_point(|&it| it < end)..], openings + 1);
    }
    assert_eq!(openings, 4);

    let short = commitment.open(0, &about(&keys[..90]), trie, source).unwrap();
    assert_eq!(short.verify(commitment, &about(keys)), None);
}
