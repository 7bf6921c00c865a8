//! One row of the table: a block that the ledger lacks, its missing pieces, and who owes them.

use std::time::Duration;

use bytes::Bytes;
use kestrel_chain::Chain;

use super::Suppliers;
use super::pieces::Pieces;
use super::stripes::Stripes;
use super::supplier::Supplier;
use crate::limits::{MAX_PARTS, OPEN_PIECES, OUTLINE_COPIES, USUAL_SLICE_BYTES};
use crate::net::history_item::HistoryItem;
use crate::outbox::Outbox;
use crate::{Form, Message, PeerId, SliceSet};

pub(super) struct Wanted {
    pub block: Chain,
    pub requests: Vec<Request>,
    /// Copies of the whole bundle that are being checked.
    pub bundles_in_check: usize,
    /// `None` while the block is wanted whole.
    pub assembly: Option<Box<Assembly>>,
}

/// A block that is being put together from slices.
#[derive(Default)]
pub(super) struct Assembly {
    /// Every slice of the block, once its outline is checked.
    pub all: Option<SliceSet>,
    pub have: SliceSet,
    /// Received, and parked or being checked.
    pub unchecked: SliceSet,
    pub outlines_in_check: usize,
    /// Slices that came before the outline.
    pub parked: Vec<(PeerId, u8, Form, Bytes)>,
    /// Slices whose thin form could not be rebuilt.
    pub plain_only: SliceSet,
    /// The bytes of the slices in `have` and `unchecked`.
    pub bytes: usize,
    pub stripes: Option<Stripes>,
}

pub(super) struct Request {
    pub to: PeerId,
    /// What has yet to come.
    pub pieces: Pieces,
    pub form: Form,
    /// When it was sent, unless it is for a stripe, which is pushed when the peer has it.
    pub pulled_at: Option<Duration>,
    /// When a reply could first come. A stripe is not due until some peer has offered its block.
    pub due: Option<Duration>,
    /// The forecast of how long it will be until the peer starts on it, and then for each piece.
    pub starts_in: Duration,
    pub each: Duration,
}

impl Request {
    pub fn new(to: PeerId, pieces: Pieces, form: Form) -> Self {
        let (pulled_at, due, starts_in, each) = Default::default();
        Self { to, pieces, form, pulled_at, due, starts_in, each }
    }

    pub fn is_excused(&self, suppliers: &Suppliers) -> bool {
        let is_in_turn = |it: &Supplier| self.pulled_at.is_none_or(|at| at >= it.answered_to);
        suppliers.get(&self.to).is_some_and(|it| it.is_excused && is_in_turn(it))
    }
}

impl Wanted {
    pub fn new(block: Chain) -> Self {
        Self { block, requests: Vec::new(), bundles_in_check: 0, assembly: None }
    }

    pub fn all_slices(&self) -> Option<SliceSet> {
        self.assembly.as_ref()?.all
    }

    /// The pieces that are neither here nor being checked.
    pub fn missing(&self) -> Pieces {
        match &self.assembly {
            _ if self.bundles_in_check > 0 => Pieces::NONE,
            None => Pieces::BUNDLE,
            Some(it) => Pieces {
                bundle: false,
                outline: it.all.is_none() && it.outlines_in_check == 0,
                slices: it.all.unwrap_or(SliceSet::ALL) - it.have - it.unchecked,
            },
        }
    }

    /// The pieces that this peer can serve, in the form in which the block is wanted.
    pub fn offered_by(&self, supplier: &Supplier) -> Pieces {
        let Some(assembly) = &self.assembly else {
            return Pieces { bundle: supplier.covers(self.block.height()), ..Pieces::NONE };
        };
        let slices = supplier.slices(self.block.id(), assembly.all);
        Pieces { outline: !slices.is_empty(), ..slices.into() }
    }

    /// Whether a peer's offer of these slices may change what is asked for, or when a stripe is due.
    pub fn may_gain_by(&self, slices: SliceSet) -> bool {
        self.all_slices().is_none()
            || !(self.missing().slices & slices).is_empty()
            || self.requests.iter().any(|request| request.due.is_none())
    }

    pub fn is_checking(&self) -> bool {
        let has_work = |it: &Assembly| {
            it.outlines_in_check > 0 || it.all.is_some() && !it.unchecked.is_empty()
        };
        self.bundles_in_check > 0 || self.assembly.as_deref().is_some_and(has_work)
    }

    pub fn slice_bytes(&self) -> usize {
        let mean = |it: &Assembly| it.bytes.checked_div((it.have | it.unchecked).len());
        self.assembly.as_deref().and_then(mean).unwrap_or(USUAL_SLICE_BYTES).max(1)
    }

    /// The pieces that some peer owes. The outline is left out, because it is asked of several.
    pub fn asked(&self) -> Pieces {
        let owed = |it: &Request| if it.pieces.bundle { Pieces::ALL } else { it.pieces };
        self.requests.iter().fold(Pieces::NONE, |asked, it| asked | owed(it)) - Pieces::OUTLINE
    }

    /// Withdraws every request for these pieces. If they `have_come`, those that owed them were slow.
    pub fn cancel(
        &mut self,
        pieces: Pieces,
        have_come: bool,
        suppliers: &mut Suppliers,
        out: &mut Outbox,
    ) {
        let block = self.block.id();
        self.requests.retain_mut(|request| {
            let (ended, to) = (request.pieces & pieces, request.to);
            let Some(supplier) = suppliers.get_mut(&to).filter(|_| !ended.is_empty()) else {
                return true;
            };
            if let Some(due) = request.due.filter(|_| have_come) {
                supplier.on_lost_race(out.now, due, ended);
            }
            if ended.bundle {
                supplier.partial.take_if(|(item, _)| *item == HistoryItem::Bundle(block));
                supplier.expect_strays(MAX_PARTS);
            }
            supplier.expect_strays(ended.len());
            // Only a stripe is that long, and one message withdraws all of it.
            if ended.bundle || ended.slices.len() > OPEN_PIECES {
                out.send(to, Message::Cancel { block, slice: None });
            } else {
                for index in ended.slices.iter() {
                    out.send(to, Message::Cancel { block, slice: Some(index) });
                }
            }
            request.pieces = request.pieces - ended;
            !request.pieces.is_empty()
        });
    }
}

/// The pieces of these requests that are forecast to come within `time`, or that `peer` owes itself. The second
/// value says how much longer that stays true if nothing comes.
pub(super) fn coming<'a>(
    requests: impl IntoIterator<Item = &'a Request>,
    is_excused: impl Fn(&Request) -> bool,
    peer: PeerId,
    time: Duration,
) -> (Pieces, Duration) {
    let (mut coming, mut outlines, mut slack) = (Pieces::NONE, 0, Duration::MAX);
    for request in requests {
        let mut timely = request.pieces;
        if request.to == peer {
            outlines += OUTLINE_COPIES * usize::from(timely.outline);
        } else if request.due.is_some() && !is_excused(request) {
            let Some(left) = time.checked_sub(request.starts_in + request.each) else {
                continue;
            };
            let further = left.as_micros() as u64 / (request.each.as_micros() as u64).max(1);
            let others = timely.slices.len().saturating_sub(1);
            let further = (further as usize).min(others);
            if further < others {
                timely.slices = timely.slices.iter().take(1 + further).collect();
            }
            slack = slack.min(left.saturating_sub(request.each * further as u32));
        }
        outlines += if timely.bundle { OUTLINE_COPIES } else { timely.outline.into() };
        coming = if timely.bundle { Pieces::ALL } else { coming | timely };
    }
    (Pieces { outline: outlines >= OUTLINE_COPIES, ..coming }, slack)
}
