//! Names: four bytes that stand for a txid or a key which the reader's ledger holds.
//!
//! What the names mean is all in the *glossary*, at the run's end, so anyone can check a whole run.
//! A reader with a ledger may write the glossary itself, and need not fetch it.

use bitcoin::hashes::Hash as _;
use bitcoin::{OutPoint, Txid};

use crate::Reader;
use crate::hash::Hash;

/// The length of an owner's script once it is padded with zeros.
const OWNER_BYTES: usize = 34;

/// What a name can stand for. A run lists its names in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Noun {
    /// That of an entry's outpoint.
    Txid,
    /// The program of an owner's script, padded with zeros.
    Key,
}

/// The top half of the key by which a ledger sorts an entry or an owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name(pub u32);

/// A ledger, as far as names need it. Nothing that it says is trusted.
pub trait Lexicon {
    /// For each name, its meaning if it has exactly one.
    fn look_up(&self, noun: Noun, names: &[Name]) -> Vec<Option<[u8; 32]>>;
}

/// It knows no name.
impl Lexicon for () {
    fn look_up(&self, _: Noun, names: &[Name]) -> Vec<Option<Hash>> {
        vec![None; names.len()]
    }
}

/// The key by which ledgers sort the entry of an outpoint.
#[inline]
pub fn outpoint_key(txid: &[u8; 32], vout: u32) -> u64 {
    // The txid is a hash already, except for its first byte, the mark.
    let random = u64::from_le_bytes(txid.as_chunks().0[1]);
    random.wrapping_add(u64::from(vout).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// The key by which ledgers sort an owner, given its script padded with zeros.
#[inline]
pub fn owner_key(owner: &[u8; OWNER_BYTES]) -> u64 {
    twox_hash::XxHash3_64::oneshot(owner)
}

impl Name {
    #[inline]
    pub fn of_key(key: u64) -> Self {
        Self((key >> u32::BITS) as u32)
    }

    /// The lowest and the highest key that have this name.
    #[inline]
    pub fn keys(self) -> [u64; 2] {
        [0, u32::MAX].map(|low| u64::from(self.0) << u32::BITS | u64::from(low))
    }
}

/// A name, and what it stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Term {
    pub name: Name,
    pub meaning: [u8; 32],
}

impl Term {
    #[inline]
    pub fn of_outpoint(OutPoint { txid, vout }: OutPoint) -> Self {
        let meaning = txid.to_byte_array();
        Self { name: Name::of_key(outpoint_key(&meaning, vout)), meaning }
    }

    #[inline]
    pub fn of_owner(owner: &[u8; OWNER_BYTES]) -> Self {
        let [_, _, meaning @ ..] = *owner;
        Self { name: Name::of_key(owner_key(owner)), meaning }
    }

    pub(super) fn of_txid(txid: Hash, vout: u32) -> Self {
        Self::of_outpoint(OutPoint::new(Txid::from_byte_array(txid), vout))
    }

    /// `prefix` is the two bytes of a witness script that come before its program.
    pub(super) fn of_program(prefix: &[u8], program: &[u8]) -> Self {
        let mut owner = [0; OWNER_BYTES];
        owner[..2].copy_from_slice(prefix);
        owner[2..][..program.len()].copy_from_slice(program);
        Self::of_owner(&owner)
    }
}

/// A run's terms, by [`Noun`], in the order of their use.
#[derive(Default)]
pub(super) struct Terms(pub [Vec<Term>; 2]);

impl Terms {
    pub fn counts(&self) -> [usize; 2] {
        self.0.each_ref().map(Vec::len)
    }

    pub fn write_names(&self, out: &mut Vec<u8>) {
        out.extend(self.0.iter().flatten().flat_map(|term| term.name.0.to_le_bytes()));
    }

    pub fn write_glossary(&self, out: &mut Vec<u8>) {
        self.0.iter().flatten().for_each(|term| out.extend_from_slice(&term.meaning));
    }

    /// Takes so many names off the start of `reader`, and their glossary off its end.
    pub fn read(reader: &mut Reader<'_>, counts: [usize; 2]) -> Option<Self> {
        let names = read_names(reader, counts)?;
        let rest = reader.rest();
        let (body, glossary) = rest.split_at(rest.len().checked_sub(glossary_bytes(counts))?);
        *reader = Reader::new(body);
        let mut meanings = glossary.as_chunks().0.iter();
        let term = |(name, &meaning)| Term { name, meaning };
        Some(Self(names.map(|names| names.into_iter().zip(&mut meanings).map(term).collect())))
    }
}

pub(super) fn glossary_bytes([txids, keys]: [usize; 2]) -> usize {
    txids.saturating_add(keys).saturating_mul(size_of::<Hash>())
}

fn read_names(reader: &mut Reader<'_>, [txids, keys]: [usize; 2]) -> Option<[Vec<Name>; 2]> {
    let mut read = |count: usize| {
        let bytes = reader.take(count.checked_mul(size_of::<Name>())?)?;
        Some(bytes.as_chunks().0.iter().map(|name| Name(u32::from_le_bytes(*name))).collect())
    };
    Some([read(txids)?, read(keys)?])
}

/// The glossary of the names that `reader` starts with, if the lexicon has a meaning for each.
pub(super) fn guess_glossary(
    reader: &mut Reader<'_>,
    counts: [usize; 2],
    lexicon: &dyn Lexicon,
) -> Option<Vec<Hash>> {
    let names = [Noun::Txid, Noun::Key].into_iter().zip(read_names(reader, counts)?);
    names.flat_map(|(noun, names)| lexicon.look_up(noun, &names)).collect()
}
