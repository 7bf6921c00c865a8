//! Encrypts a backup to one of the wallet's own public keys, so that a locked wallet can write one
//! and only the passphrase reads it.
//!
//! A one-time key and the token branch's key agree on a secret by ECDH. The writes are then one
//! STREAM of ChaCha20-Poly1305, in chunks of a fixed size, which hides how large each write is.

use bitcoin::secp256k1::ecdh::SharedSecret;
use bitcoin::secp256k1::{PublicKey, SecretKey};
use chacha20poly1305::aead::stream::{NewStream, StreamBE32, StreamPrimitive};
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::base::{Result, SECP};
use crate::keys::{Branch, Signer, Vault, damaged, length};
use crate::storage::Birth;

const CHUNK_BYTES: usize = 1 << 16;
/// A branch's own key is the parent of its addresses' keys, and is never on the chain.
const RECIPIENT: Branch = Branch::Token;

/// All that can be read without the passphrase.
#[derive(Serialize, Deserialize)]
pub(crate) struct Lid {
    pub network: [u8; 32],
    pub vault: Vault,
    sender: PublicKey,
}

impl Lid {
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        postcard::from_bytes(bytes).map_err(|_| damaged())
    }

    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a lid always encodes")
    }

    /// Each key is used for one backup, so the stream's nonce can be fixed.
    fn stream(&self, secret: SharedSecret) -> StreamBE32<ChaCha20Poly1305> {
        let material = Zeroizing::new([&secret.secret_bytes()[..], &self.encode()].concat());
        let key = Zeroizing::new(blake3::derive_key("Kestrel sealed backup", &material));
        StreamBE32::from_aead(ChaCha20Poly1305::new(key.as_slice().into()), &Default::default())
    }

    pub fn unseal(&self, signer: &Signer, chunks: &[&[u8]]) -> Result<Vec<Vec<u8>>> {
        let stream = self.stream(signer.agree(RECIPIENT, &self.sender));
        let (mut writes, mut unread) = (Vec::new(), Vec::new());
        for (position, chunk) in (0..).zip(chunks) {
            let is_last = position as usize + 1 == chunks.len();
            unread.extend(stream.decrypt(position, is_last, *chunk).map_err(|_| damaged())?);
            let mut rest = unread.as_slice();
            while let Ok((write, after)) = postcard::take_from_bytes::<&[u8]>(rest) {
                writes.push(write.to_vec());
                rest = after;
            }
            unread.drain(..unread.len() - rest.len());
        }
        if unread.is_empty() && !writes.is_empty() { Ok(writes) } else { Err(damaged()) }
    }
}

/// How many byte strings the backup has, and those: the lid and then the chunks.
pub(super) fn seal(
    birth: Birth,
    writes: Vec<impl AsRef<[u8]>>,
    entropy: [u8; 32],
) -> (usize, impl Iterator<Item = Vec<u8>>) {
    let one_time = blake3::derive_key("Kestrel backup's one-time key", &entropy);
    let one_time = SecretKey::from_slice(&one_time).expect("odds of 2^-127");
    let secret = SharedSecret::new(&birth.public[RECIPIENT as usize].public_key, &one_time);
    let lid =
        Lid { network: birth.network, vault: birth.vault, sender: one_time.public_key(&SECP) };
    let stream = lid.stream(secret);

    let sizes = writes.iter().map(|write| write.as_ref().len());
    let count = sizes.map(|size| length(size).len() + size).sum::<usize>().div_ceil(CHUNK_BYTES);
    let mut plain = writes.into_iter().flat_map(|write| {
        let size = write.as_ref().len();
        length(size).into_iter().chain((0..size).map(move |at| write.as_ref()[at]))
    });
    let chunks = (0..).take(count).map(move |position| {
        let chunk = Vec::from_iter(plain.by_ref().take(CHUNK_BYTES));
        let sealed = stream.encrypt(position, position as usize + 1 == count, chunk.as_slice());
        sealed.expect("a chunk is far below the cipher's limit")
    });
    (1 + count, std::iter::once(lid.encode()).chain(chunks))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::Seed;

    #[test]
    fn writes_of_any_size_come_back_unless_a_chunk_is_lost_moved_or_changed() {
        let seed = Seed::from_entropy([1; 16]);
        let (signer, vault) = (Signer::new(&seed, 1), Vault::seal(&seed, "", 0, [0; 24]).unwrap());
        let birth = Birth { network: [2; 32], vault, public: signer.public() };
        // The first write and its length fill a chunk exactly, and so do all of them together.
        let sizes = [CHUNK_BYTES - 3, 0, 5, 2 * CHUNK_BYTES - 10];
        let writes = Vec::from_iter(sizes.map(|size| vec![size as u8; size]));
        let (count, strings) = seal(birth, writes.clone(), [3; 32]);
        let strings = Vec::from_iter(strings);
        assert_eq!((count, strings.len()), (4, 4));
        let lid = Lid::decode(&strings[0]).unwrap();
        let [a, b, c] = [1, 2, 3].map(|at| strings[at].as_slice());
        assert_eq!(lid.unseal(&signer, &[a, b, c]), Ok(writes));

        let changed = [&[!b[0]], &b[1..]].concat();
        for chunks in [&[][..], &[a], &[a, c, b], &[a, &changed, c], &[a, b, c, c]] {
            assert_eq!(lid.unseal(&signer, chunks), Err(damaged()));
        }
        let stranger = Signer::new(&Seed::from_entropy([9; 16]), 1);
        assert_eq!(lid.unseal(&stranger, &[a, b, c]), Err(damaged()));
    }
}
