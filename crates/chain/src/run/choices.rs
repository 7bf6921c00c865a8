//! Which of a run's txids and keys are replaced by names.
//!
//! Only the prover needs the ledger of the span's time. Its choices travel in the run's front, so any
//! host that has the bundles builds the same run. The proofs cover them, so no relay can change them.

use bitcoin::OutPoint;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::layout::{GUESS_BITS, write_string};
use super::names::{Lexicon, Noun, Term};
use crate::compact::{Field, Packer, Sink};
use crate::hash::{self, Hash};
use crate::{Bundle, Leaf, Reader};

/// A txid can also be named by one of its transaction's first 2^this outputs. A wallet's coin is in no
/// ledger, but the tokens that came with it often still are.
const SIBLING_BITS: u32 = 2;

/// The choices for one span, as its run has them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Choices(pub(super) Bytes);

/// How a run gives an input's txid.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum TxidChoice {
    Written,
    /// By the name of the outpoint that the input spends.
    Own,
    /// By the name of the same transaction's output with this number.
    Sibling(u32),
}

impl TxidChoice {
    /// The output that names the txid, for an input that spends output `own`.
    pub fn vout(self, own: u32) -> Option<u32> {
        match self {
            Self::Written => None,
            Self::Own => Some(own),
            Self::Sibling(vout) => Some(vout),
        }
    }
}

/// Collects what a run would write out if it had no names.
#[derive(Default)]
struct Candidates {
    inputs: Vec<OutPoint>,
    keys: Vec<Term>,
}

impl Sink for Candidates {
    fn raw(&mut self, _: &[u8]) {}

    fn byte(&mut self, _: Field, _: u8) -> usize {
        0
    }

    fn correct(&mut self, _: usize, _: u8) {}

    fn txid(&mut self, outpoint: OutPoint) {
        self.inputs.push(outpoint);
    }

    fn program(&mut self, prefix: &[u8], program: &[u8]) {
        self.keys.push(Term::of_program(prefix, program));
    }
}

impl Choices {
    /// Names everything in a span's bundles that the lexicon gives back rightly. `None` if that is nothing.
    pub fn make(bundles: &[Bundle], lexicon: &dyn Lexicon) -> Option<Self> {
        let (mut found, mut packer) = (Candidates::default(), Packer::new(GUESS_BITS));
        for leaf in bundles.iter().flat_map(Bundle::leaves) {
            let Leaf::Full(tx) = leaf else { continue };
            packer.pack(&mut found, tx);
            packer.note_leaf(tx.id);
        }
        let (txids, keys) =
            (choose_txids(&found.inputs, lexicon), are_known(lexicon, Noun::Key, &found.keys));
        let counts = [
            txids.iter().filter(|choice| **choice != TxidChoice::Written).count(),
            keys.iter().filter(|is_named| **is_named).count(),
        ];
        let mut out = counts.map(|count| (count as u32).to_le_bytes()).concat();
        write_bits(&mut out, &Vec::from_iter(txids.into_iter().flat_map(bits_of)));
        write_bits(&mut out, &keys);
        (counts != [0, 0]).then(|| Self(out.into()))
    }

    pub(super) fn hash(&self) -> Hash {
        hash::one(&self.0)
    }
}

fn are_known(lexicon: &dyn Lexicon, noun: Noun, terms: &[Term]) -> Vec<bool> {
    let meanings = lexicon.look_up(noun, &Vec::from_iter(terms.iter().map(|term| term.name)));
    terms.iter().zip(meanings).map(|(term, meaning)| meaning == Some(term.meaning)).collect()
}

fn choose_txids(inputs: &[OutPoint], lexicon: &dyn Lexicon) -> Vec<TxidChoice> {
    let siblings = (0..1 << SIBLING_BITS).map(TxidChoice::Sibling);
    let ways = Vec::from_iter([TxidChoice::Own].into_iter().chain(siblings));
    let terms = inputs.iter().flat_map(|&OutPoint { txid, vout }| {
        let vouts = ways.iter().filter_map(move |way| way.vout(vout));
        vouts.map(move |vout| Term::of_outpoint(OutPoint { txid, vout }))
    });
    let first = |known: &[bool]| known.iter().position(|is_known| *is_known).map(|at| ways[at]);
    let known = are_known(lexicon, Noun::Txid, &Vec::from_iter(terms));
    known.chunks(ways.len()).map(|known| first(known).unwrap_or(TxidChoice::Written)).collect()
}

fn bits_of(choice: TxidChoice) -> impl Iterator<Item = bool> {
    let (code, bits) = match choice {
        TxidChoice::Written => (0b0, 1),
        TxidChoice::Own => (0b01, 2),
        TxidChoice::Sibling(vout) => (vout << 2 | 0b11, 2 + SIBLING_BITS),
    };
    (0..bits).map(move |at| code >> at & 1 == 1)
}

fn write_bits(out: &mut Vec<u8>, bits: &[bool]) {
    let byte = |bits: &[bool]| bits.iter().rfold(0, |byte, &bit| byte << 1 | u8::from(bit));
    write_string(out, &Vec::from_iter(bits.chunks(8).map(byte)));
}

/// Bits, lowest first. All past the end are 0, so a run with no choices writes everything out.
#[derive(Clone, Copy, Default)]
struct Bits<'a> {
    bytes: &'a [u8],
    taken: usize,
}

impl Bits<'_> {
    #[inline]
    fn take(&mut self) -> bool {
        let bit = self.bytes.get(self.taken / 8).unwrap_or(&0) >> (self.taken % 8) & 1;
        self.taken += 1;
        bit == 1
    }
}

/// Gives out a front's choices in order.
#[derive(Clone, Copy, Default)]
pub(super) struct Chooser<'a> {
    /// How many names of each [`Noun`] the choices claim.
    pub counts: [usize; 2],
    /// What the run's proofs must cover. `None` if the run has no choices.
    pub hash: Option<Hash>,
    txids: Bits<'a>,
    keys: Bits<'a>,
}

pub(super) fn read_counts(reader: &mut Reader<'_>) -> Option<[usize; 2]> {
    Some([reader.u32()? as usize, reader.u32()? as usize]).filter(|counts| *counts != [0, 0])
}

impl<'a> Chooser<'a> {
    pub fn read(reader: &mut Reader<'a>) -> Option<Self> {
        let (start, counts) = (reader.rest(), read_counts(reader)?);
        let mut bits = || {
            let len = reader.varint32()?;
            Some(Bits { bytes: reader.take(len as usize)?, taken: 0 })
        };
        let (txids, keys) = (bits()?, bits()?);
        let hash = Some(hash::one(&start[..start.len() - reader.rest().len()]));
        Some(Self { counts, hash, txids, keys })
    }

    #[inline]
    pub fn txid(&mut self) -> TxidChoice {
        let bits = &mut self.txids;
        if !bits.take() {
            return TxidChoice::Written;
        }
        if !bits.take() {
            return TxidChoice::Own;
        }
        TxidChoice::Sibling((0..SIBLING_BITS).map(|at| u32::from(bits.take()) << at).sum())
    }

    #[inline]
    pub fn names_key(&mut self) -> bool {
        self.keys.take()
    }

    /// Whether no whole byte is left over, with which a prover could pad its run.
    pub fn is_finished(&self) -> bool {
        [self.txids, self.keys].iter().all(|bits| bits.bytes.len() <= bits.taken.div_ceil(8))
    }
}
