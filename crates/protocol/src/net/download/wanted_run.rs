//! One row of the table of runs: a span whose run is wanted, its parts so far, and who owes the rest.

use std::time::Duration;

use kestrel_chain::{BlockId, Extent, Span};

use super::Suppliers;
use super::editions::Editions;
use super::wanted::Request;
use crate::limits::MAX_STRAYS;
use crate::net::history_item::HistoryItem;
use crate::outbox::Outbox;
use crate::{Edition, Job, Message, PeerId, RunId, SliceSet};

pub(super) struct WantedRun {
    pub last: BlockId,
    /// The blocks of the span that the ledger lacks, lowest first. There are none if the run is wanted
    /// only for the log.
    pub lacking: Vec<BlockId>,
    /// The ledger is too far below the span to know a proven run's names, so that run's check waits.
    pub is_early: bool,
    /// Whether parts are now asked of the proven run or of the bare one. `None` leaves the span to bundles.
    pub favoured: Option<bool>,
    pub check: Option<Check>,
    /// The form in which the node's own log has the run. It is loaded when its turn is near.
    pub logged: Option<bool>,
    /// The bare form, and the proven one.
    attempts: [Attempt; 2],
}

/// The one job that is out for a row.
#[derive(Clone, Copy)]
pub(super) struct Check {
    pub since: Duration,
    /// `None` if the run is being loaded from the node's own log.
    pub edition: Option<Edition>,
}

/// The fetching of one form of a run.
pub(super) struct Attempt {
    /// The slices of each request stand for parts.
    pub requests: Vec<Request>,
    pub editions: Editions,
}

impl WantedRun {
    /// `hoped` gives the parts of each form from which the node hopes to make the rest itself.
    pub fn new(last: BlockId, lacking: Vec<BlockId>, hoped: impl Fn(RunId) -> SliceSet) -> Self {
        let editions = [false, true].map(|proven| Editions::new(hoped(RunId { last, proven })));
        let attempts = editions.map(|editions| Attempt { requests: Vec::new(), editions });
        let (is_early, favoured, check, logged) = Default::default();
        Self { last, lacking, is_early, favoured, check, logged, attempts }
    }

    pub fn span(&self) -> Span {
        Span::of(self.last.height)
    }

    pub fn extent(&self) -> Extent {
        Extent { last: self.last.height }
    }

    pub fn id(&self, proven: bool) -> RunId {
        RunId { last: self.last, proven }
    }

    pub fn attempt(&self, proven: bool) -> &Attempt {
        &self.attempts[usize::from(proven)]
    }

    pub fn attempt_mut(&mut self, proven: bool) -> &mut Attempt {
        &mut self.attempts[usize::from(proven)]
    }

    pub fn requests(&self) -> impl Iterator<Item = &Request> {
        self.attempts.iter().flat_map(|attempt| &attempt.requests)
    }

    /// Whether all of the run is here, and only its check is left.
    pub fn has_come(&self) -> bool {
        self.check.is_some() || self.attempt(true).editions.complete().is_some()
    }

    /// Whether no bundle of the span should be asked for.
    pub fn stands_for_bundles(&self) -> bool {
        self.favoured.is_some() || self.check.is_some() || self.logged.is_some()
    }

    pub fn on_closed(&mut self, id: PeerId) {
        for Attempt { requests, editions } in &mut self.attempts {
            requests.retain(|request| request.to != id);
            editions.on_closed(id);
        }
    }

    /// Has an edition checked, if one is complete and no other check is out.
    pub fn check_if_complete(&mut self, out: &mut Outbox) {
        let complete = |proven| Some((proven, self.attempt(proven).editions.complete()?));
        let mut forms = [true, false].into_iter().filter(|proven| !(*proven && self.is_early));
        let found = self.check.is_none().then(|| forms.find_map(complete));
        let Some((proven, edition)) = found.flatten() else { return };
        self.check = Some(Check { since: out.now, edition: Some(edition) });
        out.job(Job::CheckRun {
            run: self.id(proven),
            edition,
            parts: self.attempt(proven).editions.parts(edition),
            hold: self.lacking.clone(),
        });
    }

    /// Withdraws every request.
    pub fn cancel(&mut self, suppliers: &mut Suppliers, out: &mut Outbox) {
        for proven in [true, false] {
            let run = self.id(proven);
            self.attempt_mut(proven).cancel(run, RunId::ALL_PARTS, None, suppliers, out);
        }
    }
}

impl Attempt {
    /// Whether any peer could be asked for anything. Most rows of a catch-up are whole, or asked for in full.
    pub fn has_use_for_peers(&self, may_race: bool) -> bool {
        let Some(missing) = self.editions.missing_of_all() else { return true };
        let asked = self.requests.iter().fold(SliceSet::EMPTY, |all, it| all | it.pieces.slices);
        !(missing - asked).is_empty() || may_race && !asked.is_empty()
    }

    /// Withdraws the requests for these parts. If they have `come` in some edition, only the peers of
    /// that edition are let off, and they were slow.
    pub fn cancel(
        &mut self,
        run: RunId,
        parts: SliceSet,
        come: Option<Edition>,
        suppliers: &mut Suppliers,
        out: &mut Outbox,
    ) {
        self.requests.retain_mut(|request| {
            let (ended, to) = (request.pieces.slices & parts, request.to);
            let is_let_off = !ended.is_empty() && (come.is_none() || self.editions.of(to) == come);
            let Some(supplier) = suppliers.get_mut(&to).filter(|_| is_let_off) else { return true };
            if let Some(due) = request.due.filter(|_| come.is_some()) {
                supplier.estimate.on_lost_race(out.now, due);
            }
            let is_ended = |item| ended.iter().any(|index| item == HistoryItem::Part(run, index));
            supplier.partial.take_if(|(item, _)| is_ended(*item));
            supplier.expect_strays(MAX_STRAYS);
            out.send(to, Message::CancelRun { run, parts: ended });
            request.pieces.slices = request.pieces.slices - ended;
            !request.pieces.is_empty()
        });
    }
}
