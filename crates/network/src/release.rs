//! The pin of a release snapshot, and the providers' signatures without which no node uses it.

use std::fmt;

use ed25519_dalek::{Signature, Signer, SigningKey};
use kestrel_chain::BlockId;
use kestrel_index::Root;
use kestrel_ledger::LedgerHash;
use kestrel_protocol::{NetworkId, NodeKey, SignedRelease};
use serde::{Deserialize, Serialize};

use crate::index_pin::{IndexSignature, Subject};
use crate::{IndexPin, Network, Provider, PublicKey};

/// Starts an attestation's text. A 2 follows if it signs the wallets' index too, and otherwise a 1.
const TAG: &str = "kestrelsig";

/// The pin of the snapshot that ships with a release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Release {
    #[serde(with = "hex")]
    pub hash: [u8; 32],
    pub bytes: u64,
    pub block: BlockId,
}

/// The pin of a release that no ledger may descend from, whoever has signed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revoked(#[serde(with = "hex")] pub [u8; 32]);

/// A provider's signature of the release that the same network file pins. It has yet to be checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReleaseSignature {
    key: PublicKey,
    /// The snapshot's. The pin covers it too, but shows it only to those who hold the snapshot.
    ledger_hash: LedgerHash,
    #[serde(with = "hex")]
    signature: [u8; 64],
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) index: Option<IndexSignature>,
}

impl ReleaseSignature {
    /// The root of the index that it signs too, if that signature is valid.
    fn index(&self, subject: Subject) -> Option<Root> {
        self.index.filter(|it| it.is_of(subject, self.key)).map(|it| it.root(subject.block))
    }

    fn is_of(&self, network: &NetworkId, block: BlockId, pin: &[u8; 32]) -> bool {
        let signature = Signature::from_bytes(&self.signature);
        self.key
            .0
            .verify_strict(
                &SignedRelease::signed_bytes(network, block, pin, self.ledger_hash),
                &signature,
            )
            .is_ok()
    }
}

/// A provider's word that its own ledger gives the snapshot with this pin. Its signature is valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attestation {
    block: BlockId,
    pin: [u8; 32],
    signed: ReleaseSignature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a signature is cut short, altered, or for another network")]
pub struct BadAttestation;

impl Attestation {
    pub fn new(
        network: &NetworkId,
        block: BlockId,
        pin: [u8; 32],
        ledger_hash: LedgerHash,
        key: &SigningKey,
    ) -> Self {
        let signature =
            key.sign(&SignedRelease::signed_bytes(network, block, &pin, ledger_hash)).to_bytes();
        let signed = ReleaseSignature { key: key.into(), ledger_hash, signature, index: None };
        Self { block, pin, signed }
    }

    /// Signs a root of the wallets' index at the same block too. The caller must have computed it itself.
    pub fn with_index(mut self, network: &NetworkId, index: Root, key: &SigningKey) -> Self {
        let subject = Subject { network, block: self.block, pin: &self.pin };
        self.signed.index = Some(IndexSignature::new(subject, index, key));
        self
    }

    pub fn key(&self) -> PublicKey {
        self.signed.key
    }

    pub fn block(&self) -> BlockId {
        self.block
    }

    pub fn pin(&self) -> [u8; 32] {
        self.pin
    }

    pub fn ledger_hash(&self) -> LedgerHash {
        self.signed.ledger_hash
    }

    /// Every attestation in a message. Only ASCII letters and digits count, so neither the message's
    /// encoding matters, nor how a mail program has wrapped and quoted its lines.
    pub fn find_all(message: &[u8], network: &NetworkId) -> Vec<Result<Self, BadAttestation>> {
        let plain = message.iter().filter(|byte| byte.is_ascii_alphanumeric());
        let plain: String = plain.map(|byte| char::from(byte.to_ascii_lowercase())).collect();
        let parse = |digits| Self::parse(digits, network).ok_or(BadAttestation);
        plain.split(TAG).skip(1).filter(|it| it.starts_with(['1', '2'])).map(parse).collect()
    }

    fn parse(digits: &str, network: &NetworkId) -> Option<Self> {
        let (version, mut digits) = digits.split_at_checked(1)?;
        let mut take = |bytes: usize| {
            let field;
            (field, digits) = digits.split_at_checked(2 * bytes)?;
            Some(field)
        };
        let key = take(32)?.parse().ok()?;
        let height = u32::from_str_radix(take(4)?, 16).ok()?;
        let block = BlockId { height, hash: take(32)?.parse().ok()? };
        let pin = hex::FromHex::from_hex(take(32)?).ok()?;
        let ledger_hash = LedgerHash(hex::FromHex::from_hex(take(32)?).ok()?);
        let signature = hex::FromHex::from_hex(take(64)?).ok()?;
        let index = if version == "2" { Some(IndexSignature::parse(digits)?) } else { None };
        let signed = ReleaseSignature { key, ledger_hash, signature, index };
        let subject = Subject { network, block, pin: &pin };
        (signed.is_of(network, block, &pin) && index.is_none_or(|it| it.is_of(subject, key)))
            .then_some(Self { block, pin, signed })
    }
}

/// One word, for pasting into a message.
impl fmt::Display for Attestation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (key, BlockId { height, hash }) = (self.key(), self.block);
        let (pin, signature) = (hex::encode(self.pin), hex::encode(self.signed.signature));
        let version = if self.signed.index.is_some() { 2 } else { 1 };
        write!(f, "{TAG}{version}{key}{height:08x}{hash}{pin}{}{signature}", self.ledger_hash())?;
        self.signed.index.map_or(Ok(()), |index| index.fmt(f))
    }
}

impl Network {
    /// The pinned release, if a node may use it: the whole roster has signed it, and it is not revoked.
    pub fn signed_release(&self) -> Option<Release> {
        self.release
            .filter(|it| !self.revoked.contains(&Revoked(it.hash)) && self.yet_to_sign().is_empty())
    }

    /// The root of the wallets' index that comes with the signed release, if all its signers have signed one alike.
    pub fn index_pin(&self) -> Option<IndexPin> {
        let (release, signed) = (self.signed_release()?.hash, self.signed_indexes());
        let root = signed.first()?.1?;
        signed.iter().all(|(_, it)| *it == Some(root)).then_some(IndexPin { release, root })
    }

    /// Each signer of the pinned release, and the root of the wallets' index that it has signed with it.
    pub fn signed_indexes(&self) -> Vec<(PublicKey, Option<Root>)> {
        let Some(Release { hash, block, .. }) = self.release else { return Vec::new() };
        let subject = Subject { network: &self.id(), block, pin: &hash };
        self.valid_signatures().iter().map(|it| (it.key, it.index(subject))).collect()
    }

    /// The providers of this file's roster whose valid signature of the pinned release it lacks.
    pub fn yet_to_sign(&self) -> Vec<&Provider> {
        let signed = self.valid_signatures();
        let providers = self.roster.providers.iter().filter(|_| self.release.is_some());
        providers.filter(|provider| signed.iter().all(|it| it.key != provider.key)).collect()
    }

    /// The ledger hash that the providers have signed for the pinned release, if any have.
    pub fn release_ledger_hash(&self) -> Option<LedgerHash> {
        self.valid_signatures().first().map(|signed| signed.ledger_hash)
    }

    /// The signed release, as a provider shows it in a dispute.
    pub(crate) fn release_for_disputes(&self) -> Option<SignedRelease> {
        let Release { hash: pin, block, .. } = self.signed_release()?;
        let valid = self.valid_signatures();
        let signatures = valid.iter().map(|signed| {
            let signature = Signature::from_bytes(&signed.signature);
            (NodeKey(signed.key.0.to_bytes()), [*signature.r_bytes(), *signature.s_bytes()])
        });
        Some(SignedRelease {
            block,
            pin,
            ledger: valid.first()?.ledger_hash,
            signatures: signatures.collect(),
        })
    }

    /// The roster's signatures of the pinned release, one for each provider at most. If they name
    /// several ledger hashes, only the most common counts, and so the release lacks a signature.
    fn valid_signatures(&self) -> Vec<ReleaseSignature> {
        let Some(Release { hash, block, .. }) = self.release else { return Vec::new() };
        let id = self.id();
        let of =
            |key| self.signatures.iter().find(|it| it.key == key && it.is_of(&id, block, &hash));
        let all: Vec<_> =
            self.roster.providers.iter().filter_map(|it| of(it.key)).copied().collect();
        let alike = |one: &ReleaseSignature| {
            Vec::from_iter(all.iter().copied().filter(|it| it.ledger_hash == one.ledger_hash))
        };
        all.iter().map(alike).max_by_key(Vec::len).unwrap_or_default()
    }

    /// Pins a release, and drops the signatures of any other.
    pub fn pin(&mut self, release: Release) {
        if self.release.replace(release) != Some(release) {
            self.signatures.clear();
        }
    }

    /// Takes an attestation if it is of the pinned release and by a provider of the roster. Anyone can cut
    /// the index off an attestation, so such a copy replaces nothing.
    pub fn add_signature(&mut self, attestation: &Attestation) {
        let Attestation { signed, .. } = *attestation;
        let without_index = |it: &ReleaseSignature| ReleaseSignature { index: None, ..*it };
        if self.release.is_some_and(|it| signed.is_of(&self.id(), it.block, &it.hash))
            && self.roster.find(&signed.key).is_some()
            && !self.signatures.iter().any(|it| [*it, without_index(it)].contains(&signed))
        {
            self.signatures.retain(|it| it.key != signed.key);
            self.signatures.push(signed);
        }
    }

    /// Drops the signature of a provider that has also signed another snapshot at the pinned height,
    /// unless that one is revoked.
    pub fn heed_objection(&mut self, attestation: &Attestation) {
        let Attestation { block, pin, signed } = *attestation;
        if self.release.is_some_and(|it| it.block.height == block.height && it.hash != pin)
            && self.revoked.iter().all(|revoked| revoked.0 != pin)
        {
            self.signatures.retain(|it| it.key != signed.key);
        }
    }

    /// The roster's valid signatures of the pinned release, one on each line.
    pub fn signatures_as_text(&self) -> String {
        let Some(Release { hash: pin, block, .. }) = self.release else { return String::new() };
        let subject = Subject { network: &self.id(), block, pin: &pin };
        let line = |mut signed: ReleaseSignature| {
            signed.index.take_if(|it| !it.is_of(subject, signed.key));
            format!("{}\n", Attestation { block, pin, signed })
        };
        self.valid_signatures().into_iter().map(line).collect()
    }

    /// Takes the roster's signatures of the pinned release from anyone's text, and ignores the rest.
    pub fn add_signatures_from(&mut self, text: &[u8]) {
        for attestation in Attestation::find_all(text, &self.id()).iter().flatten() {
            self.add_signature(attestation);
        }
    }

    /// Signs the pinned release as it stands. The caller must have built that snapshot itself.
    pub fn sign_release(&mut self, ledger_hash: LedgerHash, key: &SigningKey) {
        if let Some(Release { hash, block, .. }) = self.release {
            self.add_signature(&Attestation::new(&self.id(), block, hash, ledger_hash, key));
        }
    }

    /// Lists a pin as revoked, and unpins its release.
    pub fn revoke(&mut self, pin: [u8; 32]) {
        if !self.revoked.contains(&Revoked(pin)) {
            self.revoked.push(Revoked(pin));
        }
        if self.release.take_if(|release| release.hash == pin).is_some() {
            self.signatures.clear();
        }
    }
}
