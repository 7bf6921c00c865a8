use bitcoin::BlockHash;

use super::*;
use crate::archive::filler;
use crate::query::encode;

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
    let mut asked = Vec::from_iter(numbers.into_iter().map(fingerprint));
    asked.sort_unstable();
    Lookup::new(first..=first + 60_000, 500, &asked)
}

#[test]
fn parts_follow_one_another_from_the_genesis_to_within_a_digest_of_the_tip() {
    for tip in (120..1_100).chain(32_700..32_800).chain([1_000_000]) {
        let parts = parts_at(100, tip);
        assert!((4..12).contains(&(tip - parts[0].end())) && parts.len() < 46);
        assert!(parts.array_windows().all(|[new, old]| *new.start() == old.end() + 1));
        assert_eq!(*parts.last().unwrap().start(), 100);
    }
    assert_eq!(parts_at(100, 105), []);
}

#[test]
fn an_opening_gives_exactly_the_hits_that_were_asked_for() {
    let commitment = Commitment::at(1, TIP, trie).unwrap();
    for (first, last) in [(1, 511), (300, 511), (512, 591)] {
        let lookup = lookup(first, (0..2_000).map(|it| it * 97));
        let (asked, mut expected) = (lookup.ranges().unwrap(), hits(first..=last));
        expected.retain(|hit| asked.iter().any(|range| range.contains(&hit.fingerprint)));
        expected.sort_unstable();
        let listing = commitment.open(&lookup, trie, source).unwrap().verify(commitment, &lookup);
        assert_eq!(listing, Some(Listing { last: block(last), hits: expected }));
    }
}

#[test]
fn no_change_to_an_opening_hides_a_hit() {
    let (commitment, asked) =
        (Commitment::at(1, TIP, trie).unwrap(), lookup(1, [0, 777, 9_000_000]));
    let opening = commitment.open(&asked, trie, source).unwrap();
    assert!(opening.verify(commitment, &asked).is_some());
    // Its hashes are all true, and the subtree with one hit is closed.
    let mut forgeries = vec![commitment.open(&lookup(1, [0, 9_000_000]), trie, source).unwrap()];
    for (at, node) in opening.nodes.iter().enumerate() {
        let mut forged = opening.clone();
        forged.nodes[at] = match node {
            Node::Leaf(entries) if !entries.is_empty() => Node::Leaf(entries[1..].to_vec()),
            Node::Leaf(_) => Node::Fork,
            // An empty leaf would be the truth here.
            Node::Closed(hash) if *hash == opening.parts[1].leaf(&[]) => Node::Fork,
            _ => Node::Leaf(Vec::new()),
        };
        forgeries.push(forged);
    }
    let mut emptied = Opening { nodes: vec![Node::Leaf(Vec::new())], ..opening.clone() };
    emptied.parts[1].root = emptied.parts[1].leaf(&[]);
    forgeries.extend([emptied, Opening { nodes: vec![Node::Fork; 100_000], ..opening }]);
    assert!(forgeries.iter().all(|forged| forged.verify(commitment, &asked).is_none()));
}

#[test]
fn a_provider_opens_a_pruned_ones_commitment_and_no_false_one() {
    let pruned = Commitment::at(1, TIP, |it| trie(it).filter(|it| it.part.first > 1)).unwrap();
    assert!(pruned.first == 512 && pruned.open(&lookup(520, [0]), trie, source).is_some());
    assert_eq!(Commitment { hash: [0; 16], ..pruned }.open(&lookup(520, [0]), trie, source), None);
}

#[test]
fn a_provider_opens_neither_too_many_prefixes_nor_too_many_hits() {
    let commitment = Commitment::at(1, TIP, trie).unwrap();
    assert!(commitment.open(&lookup(1, 0..4_000), trie, source).is_some());
    assert!(commitment.open(&lookup(1, 0..4_200), trie, source).is_none());
    let hit = Hit { height: 1, fingerprint: fingerprint(0), count: 1 };
    let busy = |_| Some(|_| Some(vec![hit; MAX_OPENED_ENTRIES + 1]));
    assert!(commitment.open(&lookup(1, [0]), trie, busy).is_none());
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

#[test]
#[ignore = "a measurement, for journal/unhelpful-providers.md"]
fn bytes_of_an_opening_for_2_500_keys() {
    for blocks in [8, 64, 256, 512, 4_096, 32_768] {
        let source = |heights: Heights| {
            Some(move |range| Some(filler(&heights, 2_350 * u64::from(blocks), &range).collect()))
        };
        let trie =
            Arc::new(Trie::build(0, block(blocks - 1), source(0..=blocks - 1).unwrap()).unwrap());
        let (commitment, lookup) = (Commitment::to(&[trie.part]).unwrap(), lookup(0, 0..2_500));
        let opening = commitment.open(&lookup, |_| Some(trie.clone()), source).unwrap();
        assert!(opening.verify(commitment, &lookup).is_some());
        println!("{blocks} blocks: {} bytes", encode(&opening).len());
    }
}
