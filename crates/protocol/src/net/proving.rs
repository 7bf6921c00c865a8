//! Decides which span a provider proves, so that the providers seldom prove the same one.
//!
//! They exchange no message about it. Whoever finished first last time starts on the next span as soon
//! as it settles. The others wait their turns, and stop when its proofs reach them through the relays.
//! A mere offer of proofs stops nobody, so no liar can keep a span from being proven.

use std::collections::BTreeSet;
use std::ops::Range;

use kestrel_chain::Span;
use rand::seq::IteratorRandom;

use crate::limits::PROVING_WAIT_BLOCKS;
use crate::outbox::Outbox;
use crate::{Event, HeldRuns, ProviderId, settled_spans};

pub(crate) struct Turns {
    id: ProviderId,
    /// Its proofs of the newest span came before any other's.
    leads: bool,
    /// The span in hand, and whether that was the newest when it was taken up.
    proving: Option<(Span, bool)>,
    /// Each span is proven once, so that one that cannot be does not hold up the rest.
    finished: BTreeSet<Span>,
}

impl Turns {
    pub fn new(id: ProviderId) -> Self {
        Self { id, leads: false, proving: None, finished: BTreeSet::new() }
    }

    /// Returns whether this span is the one in hand.
    pub fn on_proven(&mut self, span: Span, has_succeeded: bool) -> bool {
        let Some((_, is_newest)) = self.proving.take_if(|it| it.0 == span) else { return false };
        self.finished.insert(span);
        if is_newest {
            self.leads = has_succeeded;
        }
        true
    }

    pub fn on_rewound(&mut self, out: &mut Outbox, tip: u32) {
        let first_undone = Span::of(tip + 1);
        self.finished.retain(|span| *span < first_undone);
        if self.proving.take_if(|it| it.0 >= first_undone).is_some() {
            out.event(Event::Prove(None));
        }
    }

    pub fn review(&mut self, out: &mut Outbox, held: &HeldRuns, buildable: Range<u32>, tip: u32) {
        self.finished.retain(|span| buildable.contains(&span.0));
        let is_open = |span: Span| buildable.contains(&span.0) && !held.proven.contains(span);
        if let Some((_, was_newest)) = self.proving.take_if(|it| !is_open(it.0)) {
            self.leads &= !was_newest;
            out.event(Event::Prove(None));
        }
        if self.proving.is_some() {
            return;
        }
        let wait = if self.leads { 0 } else { PROVING_WAIT_BLOCKS + u32::from(self.id) };
        let due =
            buildable.start..settled_spans(0, tip.saturating_sub(wait)).end.min(buildable.end);
        let open =
            due.clone().map(Span).filter(|span| is_open(*span) && !self.finished.contains(span));
        let newest = open.clone().next_back().filter(|span| span.next().0 == due.end);
        // Older spans are taken at random, so that providers that fill a gap share the work.
        let Some(span) = newest.or_else(|| open.choose(&mut out.rng)) else { return };
        self.proving = Some((span, newest.is_some()));
        out.event(Event::Prove(Some(span)));
    }
}
