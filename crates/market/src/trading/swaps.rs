//! The prices of the latest swaps, against which a preview is weighed.
//!
//! A node that has started from a release lacks their blocks, and gets the swaps with their Merkle proofs.
//! A liar can only leave some out, so the node asks every provider. A preview that goes without the
//! answer of a slow one is *provisional*, and its repeat waits for that answer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::task::{Poll, ready};
use std::time::Duration;

use kestrel_ledger::SpendProof;
use kestrel_poll::{ProviderId, ProviderSet};
use serde::{Deserialize, Serialize};

use super::gathering::{Gathering, Items};
use super::{Effect, Turn};
use crate::limits::{LATEST_SWAPS, MAX_NOTE_BYTES, SWAPS_GRACE, VETTING_TIMEOUT};
use crate::message::{Call, decode};
use crate::price::{Extent, Prices};
use crate::{Id, Trade};

/// What a node's own bundles show of the latest swaps. Encoded, it answers [`Effect::ReadSwaps`].
#[derive(Default, Serialize, Deserialize)]
pub struct OwnSwaps {
    /// Base units for one token, newest first.
    pub prices: Vec<f64>,
    /// The recent blocks that the node lacks, if those could have further swaps that count.
    pub lacks: Option<Range<u32>>,
    /// Whether it had no time to read all that it has.
    pub is_cut_short: bool,
}

#[derive(Default)]
pub(super) struct SwapsWait {
    call: Option<u64>,
    own: Option<OwnSwaps>,
    /// Whether it waits for the poll's end.
    is_patient: bool,
}

impl SwapsWait {
    /// Reads the node's own swaps, and asks providers for any that it lacks.
    pub fn begin(&mut self, turn: &mut Turn) -> Poll<()> {
        if self.own.is_none() {
            let call = *self.call.get_or_insert_with(|| turn.request(Effect::ReadSwaps));
            let own = ready!(turn.answer(call)).and_then(|body| decode(&body));
            let own = own.unwrap_or(OwnSwaps { is_cut_short: true, ..OwnSwaps::default() });
            let mut older = std::mem::take(&mut turn.agenda.older_swaps);
            own.lacks.iter().for_each(|lacks| older.ask(turn, lacks.end));
            self.is_patient = older.hurried_at == Some(turn.height());
            (self.own, turn.agenda.older_swaps) = (Some(own), older);
        }
        Poll::Ready(())
    }

    pub fn poll(&mut self, turn: &mut Turn) -> Poll<Prices> {
        ready!(self.begin(turn));
        let own = self.own.as_ref().expect("it has begun");
        let extent = if own.is_cut_short { Extent::Provisional } else { Extent::Whole };
        let mut prices = Prices { latest: own.prices.clone(), extent };
        if let Some(lacks) = &own.lacks {
            let mut older = std::mem::take(&mut turn.agenda.older_swaps);
            let proven = older.prices(turn, lacks, self.is_patient);
            turn.agenda.older_swaps = older;
            let Prices { latest, extent } = ready!(proven);
            prices.latest.extend(latest);
            prices.extent = prices.extent.max(extent);
            prices.latest.truncate(LATEST_SWAPS);
        }
        Poll::Ready(prices)
    }
}

/// What providers have proven of the blocks that the node lacks. All previews share it.
#[derive(Default)]
pub(super) struct OlderSwaps {
    /// The height below which the node lacks the blocks, and the roster that it has asked about those.
    subject: (u32, Vec<[u8; 32]>),
    /// The node's tip when it last asked.
    asked_at: u32,
    answered: ProviderSet,
    /// Those of them that have the blocks themselves.
    knowing: ProviderSet,
    proofs: Proofs,
    open: Option<Gathering<Proofs>>,
    /// Until when previews wait for the rest of that poll. It is set once most providers have replied,
    /// and the swaps that they name have come.
    grace: Option<Duration>,
    /// The node's tip when a preview last went without the rest of a poll.
    hurried_at: Option<u32>,
}

impl OlderSwaps {
    /// Asks those that have not answered, since the only honest provider may be among them. Once most have
    /// answered, that happens once for each block.
    fn ask(&mut self, turn: &mut Turn, below: u32) {
        if (self.subject.0, &self.subject.1) != (below, &turn.situation.roster) {
            *self = Self { subject: (below, turn.situation.roster.clone()), ..Self::default() };
        }
        let unheard = ProviderSet::from_iter(turn.situation.providers()).without(self.answered);
        let stands = unheard.is_empty() || self.is_of_most() && self.asked_at == turn.height();
        if self.open.is_none() && !stands {
            let (call, proofs) = ((&Call::Swaps(below), VETTING_TIMEOUT), self.proofs.clone());
            self.open = Some(Gathering::begin(turn, unheard, call, proofs));
            (self.asked_at, self.grace) = (turn.height(), None);
        }
    }

    fn is_of_most(&self) -> bool {
        2 * self.answered.len() > self.subject.1.len()
    }

    /// Call this in every turn. Once most have answered, it waits only for providers that are current.
    pub fn poll(&mut self, turn: &mut Turn) {
        let Some(open) = &mut self.open else { return };
        open.advance(turn);
        for &(provider, knows) in open.poll().answers() {
            self.answered.insert(provider);
            knows.then(|| self.knowing.insert(provider));
        }
        // Until the node is synced, any of them may yet prove current.
        let awaits_current = !turn.ledger.is_synced()
            || open
                .poll()
                .awaited()
                .iter()
                .any(|provider| turn.situation.current.contains(provider));
        let is_of_most = 2 * self.answered.len() > self.subject.1.len();
        if is_of_most && !awaits_current && !open.is_fetching() || open.is_over(turn) {
            self.proofs = self.open.take().map(|open| open.items).unwrap_or_default();
        } else {
            // Refusals count too.
            if 2 * open.poll().awaited().len() < self.subject.1.len() && !open.is_fetching() {
                self.grace.get_or_insert(turn.now() + SWAPS_GRACE);
            }
            open.fetch(turn);
        }
    }

    /// The prices in those blocks, newest first.
    fn prices(&mut self, turn: &mut Turn, heights: &Range<u32>, is_patient: bool) -> Poll<Prices> {
        self.poll(turn);
        let proofs = match &self.open {
            None => &self.proofs,
            Some(open) if !is_patient && self.grace.is_some_and(|end| turn.has_reached(end)) => {
                self.hurried_at = Some(turn.height());
                &open.items
            }
            Some(_) => return Poll::Pending,
        };
        let proofs = proofs.0.values().filter(|proof| heights.contains(&proof.height));
        let trades = proofs.filter_map(|proof| {
            let trade = Trade::proven(proof, turn.ledger, turn.wallet.network())?;
            Some(((proof.height, proof.position), trade.price as f64 / trade.tokens.0 as f64))
        });
        let latest = Vec::from_iter(BTreeMap::from_iter(trades).into_values().rev());
        let extent = match self.open {
            Some(_) => Extent::Provisional,
            None if 2 * self.knowing.len() <= self.subject.1.len() && latest.is_empty() => {
                Extent::Unheard
            }
            None => Extent::Whole,
        };
        Poll::Ready(Prices { latest, extent })
    }
}

/// They are checked at each use, since a fork may have taken their blocks.
#[derive(Clone, Default)]
struct Proofs(BTreeMap<Id, SpendProof>);

impl Items for Proofs {
    /// The provider, and whether it has the blocks.
    type Answer = (ProviderId, bool);

    fn read(&self, _: &Turn, from: ProviderId, body: &[u8]) -> Option<(Self::Answer, Vec<Id>)> {
        let ids: Option<Vec<Id>> = decode(body)?;
        let (knows, ids) = (ids.is_some(), ids.unwrap_or_default());
        (ids.len() <= LATEST_SWAPS).then_some(((from, knows), ids))
    }

    fn has(&mut self, _: &Turn, id: &Id) -> bool {
        self.0.contains_key(id)
    }

    fn ask_for(ids: Vec<Id>) -> Call {
        Call::Proofs(ids)
    }

    fn learn(&mut self, _: &mut Turn, asked: &[Id], body: &[u8]) -> bool {
        let proofs = (body.len() <= MAX_NOTE_BYTES).then(|| decode::<Vec<SpendProof>>(body));
        let Some(proofs) = proofs.flatten() else { return false };
        let named = proofs.into_iter().map(|proof| (Id::of(&proof), proof));
        self.0.extend(named.filter(|(id, _)| asked.contains(id)));
        true
    }
}
