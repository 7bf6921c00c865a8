//! Keeps all of history in the fleet: which old runs a node keeps, and which it goes looking for.
//!
//! History is cut into *eras* of consecutive spans. Each node ranks the eras by their age times a
//! number that it draws from its own key, and keeps the best that fit. So everyone has the newest
//! eras, and an older one is with a part of the fleet that is inversely proportional to its age. That
//! matches demand, since short absences are the common ones. A node that follows the chain
//! comes by its share merely by dropping the rest, and a new one fetches its share.

mod filling;
mod joining;
mod retention;

use std::ops::Range;
use std::time::Duration;

use kestrel_chain::Span;

pub(crate) use self::filling::Filling;
pub(crate) use self::retention::Retention;
use crate::limits::{ERA_SPANS, HISTORY_BYTES, RECENT_ERAS, RUN_SHARE_PERCENT, SHARE_DELAY};

/// How much history a node keeps, and which.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryPolicy {
    /// Picks the node's share of old eras. It must outlive restarts, or the share would be fetched anew.
    pub key: u64,
    /// The disk space for bundles and runs together. `None` keeps everything, as an archive.
    pub bytes: Option<u64>,
    /// No span that starts at or below this height has a run.
    pub genesis_height: u32,
    /// The length of an era. Simulations shrink it, and nodes need not agree on it.
    pub era_spans: u32,
    /// How long a node runs before it looks for the old runs of its share.
    pub share_delay: Duration,
}

impl Default for HistoryPolicy {
    fn default() -> Self {
        Self {
            key: 0,
            bytes: Some(HISTORY_BYTES),
            genesis_height: 0,
            era_spans: ERA_SPANS,
            share_delay: SHARE_DELAY,
        }
    }
}

impl HistoryPolicy {
    /// The most that runs may take. Bundles have whatever runs leave of the whole.
    fn run_bytes(&self) -> Option<u64> {
        self.bytes.map(|bytes| bytes / 100 * RUN_SHARE_PERCENT)
    }

    pub(crate) fn era_of(&self, span: Span) -> u32 {
        span.0 / self.era_spans
    }

    /// The last of the spans that have the same holders as this one. They are those of its era, except
    /// that the genesis's span has no run, so that only providers have it.
    pub(crate) fn last_of_stretch(&self, span: Span) -> Span {
        match span.first() <= self.genesis_height {
            true => span,
            false => Span(self.spans_of(self.era_of(span)).end - 1),
        }
    }

    fn spans_of(&self, era: u32) -> Range<u32> {
        era * self.era_spans..(era + 1) * self.era_spans
    }

    /// Whether a span is so far under a tip at this height that only some relays have it.
    pub(crate) fn is_old(&self, span: Span, tip: u32) -> bool {
        span.0.saturating_add(RECENT_ERAS * self.era_spans) < Span::of(tip).0
    }
}
