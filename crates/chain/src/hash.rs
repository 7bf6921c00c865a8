//! SHA-256d, one message at a time or in batches.

use sha2::{Digest, Sha256};

/// A txid or a Merkle node, in hash order.
pub(crate) type Hash = [u8; 32];

pub(crate) fn one(message: &[u8]) -> Hash {
    Sha256::digest(Sha256::digest(message)).into()
}

/// Hashes every message, and hands each result over with the number that came with its message.
pub(crate) fn many<'a>(
    messages: impl Iterator<Item = (usize, &'a [u8])>,
    mut done: impl FnMut(usize, Hash),
) {
    messages.for_each(|(number, message)| done(number, one(message)));
}

/// Appends the parent of each pair of Merkle nodes.
pub(crate) fn pairs(pairs: &[[Hash; 2]], parents: &mut Vec<Hash>) {
    parents.extend(pairs.iter().map(|pair| one(pair.as_flattened())));
}
