//! Deriving a chain's output keys from its public key.
//!
//! Each key adds two multiples of the generator to a point. The library doubles a point 128 times for
//! each, so for thousands of keys a table of multiples pays. No private key takes part.

use std::iter::successors;

use bitcoin::TapTweakHash;
use bitcoin::bip32::{ChildNumber, Xpub};
use bitcoin::secp256k1::constants::ONE;
use bitcoin::secp256k1::{Parity, PublicKey, Scalar, SecretKey};

use crate::base::SECP;
use crate::keys::OutputKey;

/// The table takes 0.5 MB, and as long to make as it saves on about 700 keys.
const LEAST_KEYS_FOR_TABLE: usize = 2_000;
const RARE: &str = "odds of 2^-127";

pub(crate) struct Deriver {
    /// For each byte of a scalar, from the lowest, the generator times its values from 1 to 255. Or nothing.
    multiples: Vec<PublicKey>,
}

impl Deriver {
    pub fn for_keys(count: usize) -> Self {
        let mut multiples = Vec::new();
        if count >= LEAST_KEYS_FOR_TABLE {
            let mut unit = SecretKey::from_slice(&ONE).expect("it is in range").public_key(&SECP);
            for _ in 0..ONE.len() {
                multiples.extend(successors(Some(unit), |it| it.combine(&unit).ok()).take(256));
                unit = multiples.pop().expect("no small multiple is zero");
            }
        }
        Self { multiples }
    }

    /// BIP32's child, with BIP86's tweak.
    pub fn output_key(&self, chain: &Xpub, index: u32) -> OutputKey {
        let (step, _) = chain.ckd_pub_tweak(ChildNumber::Normal { index }).expect(RARE);
        let child = self.add(chain.public_key, step.into());
        let (internal, parity) = child.x_only_public_key();
        let even = if parity == Parity::Odd { child.negate(&SECP) } else { child };
        let tweak = TapTweakHash::from_key_and_tweak(internal, None).to_scalar();
        self.add(even, tweak).x_only_public_key().0.serialize()
    }

    /// Adds the generator times `scalar` to a point.
    fn add(&self, point: PublicKey, scalar: Scalar) -> PublicKey {
        if self.multiples.is_empty() {
            return point.add_exp_tweak(&SECP, &scalar).expect(RARE);
        }
        let rows = self.multiples.chunks(255).zip(scalar.to_le_bytes());
        let terms = rows.filter_map(|(row, byte)| Some(&row[usize::from(byte.checked_sub(1)?)]));
        PublicKey::combine_keys(&Vec::from_iter(terms.chain([&point]))).expect(RARE)
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::key::TapTweak;

    use super::*;
    use crate::keys::{Seed, Signer};

    #[test]
    fn the_keys_are_the_librarys_with_and_without_the_table() {
        let [plain, tabled] = [0, LEAST_KEYS_FOR_TABLE].map(Deriver::for_keys);
        let chains = Signer::new(&Seed::from_entropy([7; 16]), 0).public();
        for (chain, index) in chains.iter().cycle().zip(0..1_000) {
            let child = chain.ckd_pub(&SECP, ChildNumber::Normal { index }).unwrap();
            let key = child.to_x_only_pub().tap_tweak(&SECP, None).0.serialize();
            assert_eq!([&plain, &tabled].map(|it| it.output_key(chain, index)), [key; 2]);
        }
        for (place, value) in (0..32).flat_map(|place| (0..=255).map(move |it| (place, it))) {
            let mut bytes = [0; 32];
            bytes[place] = value;
            let (point, scalar) = (chains[0].public_key, Scalar::from_be_bytes(bytes).unwrap());
            assert_eq!(tabled.add(point, scalar), plain.add(point, scalar));
        }
    }
}
