//! The offers that swaps in the providers' mempools have taken, which the ledger shows only at the next block.
//!
//! Each provider signs a note of those, which spreads as a listing does. So a provider pays the same
//! however many traders look at the book. Orders don't go by the notes.

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use kestrel_wallet::Network;
use serde::{Deserialize, Serialize};

use crate::message::encode;
use crate::{Book, Draw, Listing, Row};

/// Keeps these signatures apart from every other use of a provider's key.
const DOMAIN: &[u8] = b"kestrel taken offers 1\0";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TakenNote {
    pub provider: [u8; 32],
    /// The last height at which it counts.
    pub until: u32,
    /// A higher one replaces it.
    pub serial: u64,
    /// Nobody else can foresee it, and so nobody can make an offer that is mistaken for another.
    pub salt: u64,
    /// The offers' fingerprints, in ascending order.
    pub offers: Vec<[u8; 4]>,
    /// Ed25519's R and S.
    pub signature: [[u8; 32]; 2],
}

impl TakenNote {
    pub fn sign(
        key: &SigningKey,
        network: &Network,
        (until, serial): (u32, u64),
        offers: &[OutPoint],
    ) -> Self {
        let salt =
            blake3::derive_key("kestrel taken salt 1", &encode(&(key.as_bytes(), until, serial)));
        let salt = u64::from_le_bytes(*salt.first_chunk().expect("32 bytes"));
        let mut offers = Vec::from_iter(offers.iter().map(|offer| fingerprint(salt, *offer)));
        offers.sort_unstable();
        let (provider, signature) = (key.verifying_key().to_bytes(), Default::default());
        let note = Self { provider, until, serial, salt, offers, signature };
        let signature = key.sign(&note.signed_bytes(network));
        Self { signature: [*signature.r_bytes(), *signature.s_bytes()], ..note }
    }

    fn signed_bytes(&self, network: &Network) -> Vec<u8> {
        [DOMAIN, &network.id, &encode(&(self.until, self.serial, self.salt, &self.offers))].concat()
    }

    pub(crate) fn is_signed(&self, network: &Network) -> bool {
        let signature = Signature::from_components(self.signature[0], self.signature[1]);
        VerifyingKey::from_bytes(&self.provider)
            .is_ok_and(|key| key.verify_strict(&self.signed_bytes(network), &signature).is_ok())
    }

    /// Where the book keeps a provider's note. No transaction has so many outputs.
    pub(crate) fn place_of(provider: &[u8; 32]) -> OutPoint {
        OutPoint::new(Txid::from_byte_array(*provider), u32::MAX)
    }

    fn names(&self, offer: OutPoint) -> bool {
        self.offers.binary_search(&fingerprint(self.salt, offer)).is_ok()
    }
}

fn fingerprint(salt: u64, offer: OutPoint) -> [u8; 4] {
    (Draw { seed: salt, losses: 0 }.place(offer) as u32).to_le_bytes()
}

/// The notes of the roster's providers.
pub(crate) struct TakenNotes<'a> {
    pub notes: Vec<&'a TakenNote>,
    providers: usize,
}

impl Book {
    pub(crate) fn taken_notes(&self) -> TakenNotes<'_> {
        let notes =
            self.roster().iter().filter_map(|key| match self.at(&TakenNote::place_of(key))? {
                Listing::Taken(note) => Some(&**note),
                _ => None,
            });
        TakenNotes { notes: notes.collect(), providers: self.roster().len() }
    }
}

impl TakenNotes<'_> {
    /// Whether most providers name an offer, and none leaves it out.
    pub fn hide(&self, row: &Row<'_>) -> bool {
        row.id.quote.is_none()
            && 2 * self.notes.len() > self.providers
            && self.notes.iter().all(|note| note.names(row.id.outpoint))
    }
}
