//! What the names in a run stand for.
//!
//! These reads alone check no page. A reader compares its glossary with the hash that the run's sender
//! gave, so damage can cost it only the bytes of fetching that glossary.

use std::sync::Arc;

use kestrel_chain::{Lexicon, Name, Noun, Span, Term};

use crate::LedgerView;
use crate::layer::Layer;
use crate::table::{Balance, Indexed, Row};

/// The sieve for unsorted rows has at least so many bits for each name.
const SIEVE_BITS_PER_NAME: usize = 32;

/// A record that adds to a term's weight, modulo 2^64.
trait Weighed: Indexed {
    fn weighed(&self) -> (Term, i64);
}

impl Weighed for Row {
    #[inline]
    fn weighed(&self) -> (Term, i64) {
        (Term::of_outpoint(self.outpoint()), self.weight.into())
    }
}

impl Weighed for Balance {
    #[inline]
    fn weighed(&self) -> (Term, i64) {
        (Term::of_owner(&self.owner), self.change.get())
    }
}

/// The lower layers of a view, which are the ledger as it stood at some earlier block.
struct Layers<'a>(&'a [Arc<Layer>]);

impl LedgerView {
    /// The newest ledger below a span that the layers still give. A ledger inside the span has spent
    /// some of what its run names.
    pub fn lexicon_before(&self, span: Span) -> impl Lexicon {
        let is_below = |layer: &Arc<Layer>| layer.span().to.id.height < span.first();
        Layers(&self.layers()[..self.layers().partition_point(is_below)])
    }

    /// Those of the names that have exactly one meaning, sorted, each with its weight: the number of
    /// entries that give a txid that name, or an owner's balance.
    pub fn terms(&self, noun: Noun, names: &[Name]) -> Vec<(Term, u64)> {
        Layers(self.layers()).terms(noun, names)
    }
}

impl Layers<'_> {
    fn terms(&self, noun: Noun, names: &[Name]) -> Vec<(Term, u64)> {
        let mut names = names.to_vec();
        names.sort_unstable();
        names.dedup();
        let mut found = match noun {
            Noun::Txid => self.changes_to::<Row>(&names),
            Noun::Key => self.changes_to::<Balance>(&names),
        };
        // Each table's finds are in order already, which a stable sort makes use of.
        found.sort_by_key(|(term, _)| *term);
        found.dedup_by(|(term, weight), (kept, total)| {
            let is_same = term == kept;
            *total = total.wrapping_add(if is_same { *weight } else { 0 });
            is_same
        });
        found.retain(|(_, total)| *total != 0);
        let alone =
            found.chunk_by(|(a, _), (b, _)| a.name == b.name).filter(|alike| alike.len() == 1);
        alone.flatten().map(|&(term, total)| (term, total.cast_unsigned())).collect()
    }

    /// What each layer adds to the terms that have these sorted names.
    fn changes_to<R: Weighed>(&self, names: &[Name]) -> Vec<(Term, i64)> {
        let mut sieve = vec![0u64; (names.len() * SIEVE_BITS_PER_NAME / 64).next_power_of_two()];
        let last_word = sieve.len() - 1;
        let place = |Name(name): Name| ((name / 64) as usize & last_word, 1u64 << (name % 64));
        names.iter().copied().map(place).for_each(|(word, bit)| sieve[word] |= bit);
        let is_asked = |record: &R| {
            let name = Name::of_key(record.key());
            let (word, bit) = place(name);
            sieve[word] & bit != 0 && names.binary_search(&name).is_ok()
        };
        let mut found = Vec::with_capacity(names.len());
        for layer in self.0 {
            match &**layer {
                // One pass over a block costs far less than sorting it.
                Layer::Block { changes, .. } => {
                    let records = changes.unchecked().iter().map(|row| R::of(0, row));
                    found.extend(records.filter(is_asked).map(|record| record.weighed()));
                }
                Layer::Table(table) => {
                    table.find_unchecked(names, |record: &R| found.push(record.weighed()))
                }
            }
        }
        found
    }
}

impl Lexicon for LedgerView {
    fn look_up(&self, noun: Noun, names: &[Name]) -> Vec<Option<[u8; 32]>> {
        Layers(self.layers()).look_up(noun, names)
    }
}

impl Lexicon for Layers<'_> {
    fn look_up(&self, noun: Noun, names: &[Name]) -> Vec<Option<[u8; 32]>> {
        let terms = self.terms(noun, names);
        let place = |name| terms.binary_search_by_key(name, |(term, _)| term.name).ok();
        names.iter().map(|name| Some(terms[place(name)?].0.meaning)).collect()
    }
}
