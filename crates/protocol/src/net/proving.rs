//! Decides which run a provider proves, so that the providers seldom prove the same one.
//!
//! They exchange no message about it. Whoever finished first last time starts on the next run as soon
//! as it settles. The others wait their turns, and stop when its proofs reach them through the relays.
//! A mere offer of proofs stops nobody, so no liar can keep a span from being proven.

use std::collections::BTreeSet;

use kestrel_chain::{Extent, Span};
use rand::seq::IteratorRandom;

use crate::limits::PROVING_WAIT_BLOCKS;
use crate::outbox::Outbox;
use crate::{Event, HeldRuns, ProviderId, settled_interims, settled_spans};

pub(crate) struct Turns {
    id: ProviderId,
    /// Its proofs of the newest run came before any other's.
    leads: bool,
    /// The run in hand, and whether that was the newest when it was taken up.
    proving: Option<(Extent, bool)>,
    /// Each run is proven once, so that one that cannot be does not hold up the rest.
    finished: BTreeSet<Extent>,
}

impl Turns {
    pub fn new(id: ProviderId) -> Self {
        Self { id, leads: false, proving: None, finished: BTreeSet::new() }
    }

    /// Returns whether this run is the one in hand.
    pub fn on_proven(&mut self, extent: Extent, has_succeeded: bool) -> bool {
        let Some((_, is_newest)) = self.proving.take_if(|it| it.0 == extent) else { return false };
        self.finished.insert(extent);
        if is_newest {
            self.leads = has_succeeded;
        }
        true
    }

    pub fn on_rewound(&mut self, out: &mut Outbox, tip: u32) {
        self.finished.retain(|extent| extent.last <= tip);
        if self.proving.take_if(|it| it.0.last > tip).is_some() {
            out.event(Event::Prove(None));
        }
    }

    /// `held_from` is the height from which the provider has every bundle.
    pub fn review(&mut self, out: &mut Outbox, held: &HeldRuns, held_from: u32, tip: u32) {
        let is_open = |extent: Extent| extent.span().first() >= held_from && !held.proves(extent);
        let growing = Span(settled_spans(0, tip).end);
        self.finished.retain(|extent| {
            extent.span().first() >= held_from && (!extent.is_interim() || extent.span() >= growing)
        });
        if let Some((_, was_newest)) = self.proving.take_if(|it| !is_open(it.0)) {
            self.leads &= !was_newest;
            out.event(Event::Prove(None));
        }
        if self.proving.is_some() {
            return;
        }
        let wait = if self.leads { 0 } else { PROVING_WAIT_BLOCKS + u32::from(self.id) };
        let is_due = |extent: &Extent| is_open(*extent) && !self.finished.contains(extent);
        let due = settled_spans(held_from, tip.saturating_sub(wait));
        let open = due.clone().map(|span| Extent::from(Span(span))).filter(is_due);
        let newest = open.clone().next_back().filter(|extent| extent.span().next().0 == due.end);
        // Older spans are taken at random, so that providers that fill a gap share the work.
        let whole = newest.or_else(|| open.choose(&mut out.rng));
        // Whole spans go first, so that a slow prover leaves no gap. Whoever has waited in vain for an
        // interim run proves the longest that there can be by now.
        let interim = || {
            let awaited = settled_interims(tip.saturating_sub(wait)).next().filter(is_due);
            awaited.and(settled_interims(tip).next().filter(is_due))
        };
        let Some(extent) = whole.or_else(interim) else { return };
        self.proving = Some((extent, whole == newest));
        out.event(Event::Prove(Some(extent)));
    }
}
