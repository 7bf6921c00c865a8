//! SHA-256d, one message at a time or in batches. Batches use the widest means that the CPU has.

#[cfg(target_arch = "x86_64")]
mod avx512;

use sha2::{Digest, Sha256};

/// A txid or a Merkle node, in hash order.
pub(crate) type Hash = [u8; 32];

pub(crate) fn one(message: &[u8]) -> Hash {
    Sha256::digest(Sha256::digest(message)).into()
}

/// Hashes every message, in any order. Each result is handed over with its message's number.
pub(crate) fn many<'a>(
    messages: impl Iterator<Item = (usize, &'a [u8])>,
    mut done: impl FnMut(usize, Hash),
) {
    #[cfg(target_arch = "x86_64")]
    if let Some(lanes) = avx512::Lanes::detect() {
        return lanes.many(messages, done);
    }
    messages.for_each(|(number, message)| done(number, one(message)));
}

/// Appends the parent of each pair of Merkle nodes.
pub(crate) fn pairs(pairs: &[[Hash; 2]], parents: &mut Vec<Hash>) {
    let pairs = pairs.as_flattened().as_flattened().as_chunks().0;
    #[cfg(target_arch = "x86_64")]
    let pairs = avx512::Lanes::detect().map_or(pairs, |lanes| lanes.pairs(pairs, parents));
    // The library hashes two at a time with the CPU's SHA instructions, but a last one without.
    let (pairs, last) = pairs.split_at(pairs.len() & !1);
    let done = parents.len();
    parents.resize(done + pairs.len(), [0; 32]);
    bitcoin_hashes::sha256d::Hash::hash_64_many(&mut parents[done..], pairs);
    parents.extend(last.iter().map(|pair| one(pair)));
}

/// The lowest `u32` that, as the four bytes at `at`, makes the message's hash start with
/// `first_byte`. Those bytes are left undefined.
pub(crate) fn search(message: &mut [u8], at: usize, first_byte: u8) -> Option<(u32, Hash)> {
    message[at..][..4].fill(0);
    #[cfg(target_arch = "x86_64")]
    if let Some(lanes) = avx512::Lanes::detect() {
        return lanes.search(message, at, first_byte);
    }
    search_one_by_one(message, at, first_byte)
}

fn search_one_by_one(message: &mut [u8], at: usize, first_byte: u8) -> Option<(u32, Hash)> {
    let (head, tail) = message.split_at_mut(at);
    let midstate = Sha256::new_with_prefix(head);
    (0..=u32::MAX).find_map(|nonce| {
        tail[..4].copy_from_slice(&nonce.to_le_bytes());
        let hash: Hash = Sha256::digest(midstate.clone().chain_update(&*tail).finalize()).into();
        (hash[0] == first_byte).then_some((nonce, hash))
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Well past the longest message that goes in a lane.
    const LENGTHS: std::ops::RangeInclusive<usize> = 0..=24 * 64;

    /// No two messages are alike, so a hash that comes out of the wrong lane shows.
    fn assert_batch_agrees(lengths: impl IntoIterator<Item = usize> + Clone + std::fmt::Debug) {
        let message = |(number, length): (usize, usize)| {
            Vec::from_iter((0..length).map(|at| (at * at / 7 + number * (at + 1)) as u8))
        };
        let messages = Vec::from_iter(lengths.clone().into_iter().enumerate().map(message));
        let mut hashes = vec![Vec::new(); messages.len()];
        many(messages.iter().map(Vec::as_slice).enumerate(), |at, hash| hashes[at].push(hash));
        let expected = messages.iter().map(|message| vec![one(message)]);
        assert!(hashes.into_iter().eq(expected), "lengths {lengths:?}");
    }

    #[test]
    fn every_length_agrees_with_sha2_in_every_lane() {
        assert_batch_agrees(LENGTHS);
        LENGTHS.for_each(|length| assert_batch_agrees([length; 16]));
    }

    /// Lanes that finish early must keep their state while the others go on.
    #[test]
    fn mixed_lengths_around_the_padding_agree_with_sha2_in_batches_of_every_size() {
        let edges =
            Vec::from_iter(LENGTHS.filter(|length| matches!(length % 64, 0 | 55 | 56 | 63)));
        for count in 0..=33 {
            for step in [1, 3, 7] {
                for first in 0..edges.len() {
                    let lengths = edges.iter().copied().cycle().skip(first).step_by(step);
                    assert_batch_agrees(Vec::from_iter(lengths.take(count)));
                }
            }
        }
    }

    #[test]
    fn every_count_of_pairs_agrees_with_sha2() {
        let nodes = Vec::from_iter((0..50u8).map(|at| [one(&[at]), one(&[at, at])]));
        for count in 0..=nodes.len() {
            let mut parents = vec![[7; 32]];
            pairs(&nodes[..count], &mut parents);
            let expected = nodes[..count].iter().map(|pair| one(pair.as_flattened()));
            assert!(parents.into_iter().eq([[7; 32]].into_iter().chain(expected)), "{count} pairs");
        }
    }

    #[test]
    fn a_search_finds_the_lowest_nonce_at_any_offset() {
        // The padding shares the last block, just fails to, or has one to itself.
        let places = [119, 120, 128].map(|length| (0..=length - 4).map(move |at| (length, at)));
        for (length, at) in places.into_iter().flatten() {
            let mut message = vec![0xa5; length];
            let (nonce, hash) = search(&mut message, at, 0x4b).unwrap();
            assert_eq!(search_one_by_one(&mut message, at, 0x4b), Some((nonce, hash)));
            assert_eq!((one(&message), hash[0]), (hash, 0x4b));
        }
    }

    proptest! {
        #[test]
        fn mixed_batches_agree_with_sha2(messages in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..400), 0..40)) {
            let mut hashes = vec![[0; 32]; messages.len()];
            many(messages.iter().map(Vec::as_slice).enumerate(), |at, hash| hashes[at] = hash);
            prop_assert!(hashes.into_iter().eq(messages.iter().map(|message| one(message))));
        }
    }
}
