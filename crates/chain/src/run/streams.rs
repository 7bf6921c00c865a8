//! A run's two streams: range-coded bytes for the fields that can be guessed, and raw bytes for the rest.

use bitcoin::OutPoint;
use bitcoin::hashes::Hash as _;

use super::choices::{Chooser, TxidChoice};
use super::names::{Noun, Term, Terms};
use super::range::{Decoder, Encoder, Odds};
use crate::compact::{Field, Sink, Source};
use crate::hash::Hash;
use crate::{Reader, write_varint};

/// The odds of each bit of a byte, given the bits above it. Node 1 is the top bit, and node `n` leads
/// to `2n` or `2n + 1`.
type Tree = [Odds; 256];

const CONTEXTS: usize = 256;
/// The most bytes that a run may code for each byte of its streams. Real traffic codes a sixth of one.
/// Without a limit, 150 KB from a liar could take over a second to decode.
const MAX_CODED_PER_BYTE: usize = 4;

/// Bytes with one context share a tree.
#[inline]
fn context(field: Field) -> u8 {
    (match field {
        Field::Head => 0,
        Field::TxidStart => 1,
        Field::DataLength => 2,
        Field::Input(index) => 4 + index.min(3),
        Field::Output { index, count } => 8 + 7 * (count.min(8) - 1) + index.min(6),
        Field::Number(number, index) => 64 + 8 * number as usize + index.min(7),
        Field::Data { numbers, left } => 128 + 16 * numbers.min(7) + left.min(15),
    }) as u8
}

struct Model(Vec<Tree>);

impl Model {
    fn new() -> Self {
        Self(vec![[Odds::EVEN; _]; CONTEXTS])
    }

    /// Runs `code` on the odds and the place of each bit of a byte, from the top.
    #[inline]
    fn byte(
        &mut self,
        context: u8,
        mut code: impl FnMut(&mut Odds, u32) -> Option<bool>,
    ) -> Option<u8> {
        let (tree, mut node) = (&mut self.0[usize::from(context)], 1u8);
        // The leading 1 falls off the top as the last bit comes in.
        for place in (0..8).rev() {
            node = node << 1 | u8::from(code(&mut tree[usize::from(node)], place)?);
        }
        Some(node)
    }
}

/// Tags are corrected late, so nothing is coded before the end.
pub(super) struct Writer<'a> {
    /// Each byte after its context.
    fields: Vec<[u8; 2]>,
    raw: Vec<u8>,
    chooser: Chooser<'a>,
    terms: Terms,
}

impl<'a> Writer<'a> {
    pub(super) fn new(chooser: Chooser<'a>) -> Self {
        Self { fields: Vec::new(), raw: Vec::new(), chooser, terms: Terms::default() }
    }

    /// What was left out of the streams. `None` if the choices were not made for these transactions.
    pub(super) fn terms(&self) -> Option<&Terms> {
        Some(&self.terms)
            .filter(|terms| self.chooser.is_finished() && terms.counts() == self.chooser.counts)
    }

    pub(super) fn finish(&self, out: &mut Vec<u8>) {
        let (mut model, mut encoder) = (Model::new(), Encoder::new());
        for &[context, byte] in &self.fields {
            model.byte(context, |odds, place| {
                let bit = byte >> place & 1 == 1;
                encoder.bit(odds, bit);
                Some(bit)
            });
        }
        let coded = encoder.finish();
        let least = out.len() + self.fields.len().div_ceil(MAX_CODED_PER_BYTE);
        write_varint(out, coded.len() as u64);
        out.reserve_exact(coded.len() + self.raw.len());
        out.extend_from_slice(&coded);
        out.extend_from_slice(&self.raw);
        out.resize(out.len().max(least), 0);
    }
}

impl Sink for Writer<'_> {
    fn raw(&mut self, bytes: &[u8]) {
        self.raw.extend_from_slice(bytes);
    }

    fn byte(&mut self, field: Field, byte: u8) -> usize {
        self.fields.push([context(field), byte]);
        self.fields.len() - 1
    }

    fn correct(&mut self, place: usize, byte: u8) {
        self.fields[place][1] = byte;
    }

    fn txid(&mut self, OutPoint { txid, vout }: OutPoint) {
        let txid = txid.to_byte_array();
        match self.chooser.txid().vout(vout) {
            Some(vout) => self.terms.0[Noun::Txid as usize].push(Term::of_txid(txid, vout)),
            None => self.written_txid(&txid),
        }
    }

    fn program(&mut self, prefix: &[u8], program: &[u8]) {
        match self.chooser.names_key() {
            true => self.terms.0[Noun::Key as usize].push(Term::of_program(prefix, program)),
            false => self.raw(program),
        }
    }
}

pub(super) struct Streams<'a> {
    model: Model,
    coded: Decoder<'a>,
    raw: Reader<'a>,
    /// How many more bytes may be decoded.
    allowance: usize,
    chooser: Chooser<'a>,
    /// Those that are still to be used, by [`Noun`].
    terms: [std::vec::IntoIter<Term>; 2],
}

impl<'a> Streams<'a> {
    /// Takes what [`Writer::finish`] wrote, and nothing after it.
    pub(super) fn open(mut raw: Reader<'a>, chooser: Chooser<'a>, terms: Terms) -> Option<Self> {
        let allowance = raw.rest().len() * MAX_CODED_PER_BYTE;
        let len = raw.varint32()?;
        Some(Self {
            coded: Decoder::new(raw.take(len as usize)?)?,
            model: Model::new(),
            raw,
            allowance,
            chooser,
            terms: terms.0.map(Vec::into_iter),
        })
    }

    pub(super) fn is_finished(&self) -> bool {
        let is_padding =
            self.allowance < MAX_CODED_PER_BYTE && self.raw.rest().iter().all(|&byte| byte == 0);
        let is_all_used =
            self.chooser.is_finished() && self.terms.iter().all(|left| left.len() == 0);
        is_all_used && self.coded.is_finished() && (self.raw.is_empty() || is_padding)
    }
}

impl<'a> Source<'a> for Streams<'a> {
    #[inline]
    fn raw(&mut self) -> &mut Reader<'a> {
        &mut self.raw
    }

    fn field(&mut self, field: Field) -> Option<u8> {
        self.allowance = self.allowance.checked_sub(1)?;
        self.model.byte(context(field), |odds, _| self.coded.bit(odds))
    }

    // Each name must be that of its meaning, or a relay could pass on a run that no ledger can read.
    #[inline]
    fn outpoint(&mut self, vout: impl FnOnce(&mut Self) -> Option<u32>) -> Option<(Hash, u32)> {
        let choice = self.chooser.txid();
        if choice == TxidChoice::Written {
            return Some((self.written_txid()?, vout(self)?));
        }
        let (term, vout) = (self.terms[Noun::Txid as usize].next()?, vout(self)?);
        (term == Term::of_txid(term.meaning, choice.vout(vout)?)).then_some((term.meaning, vout))
    }

    #[inline]
    fn program(&mut self, prefix: &[u8], len: usize, out: &mut Vec<u8>) -> Option<()> {
        if !self.chooser.names_key() {
            return self.raw.program(prefix, len, out);
        }
        let term = self.terms[Noun::Key as usize].next()?;
        let program = &term.meaning[..len];
        (term == Term::of_program(prefix, program)).then(|| out.extend_from_slice(program))
    }
}
