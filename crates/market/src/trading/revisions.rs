//! Keeps the revision of the wallet's quotes with the providers, and so learns whether its file is old.
//!
//! An answer with a higher revision than the call had can only come from another copy of the file. It
//! ends the quotes which that copy may have had too. The first call to each provider has the revision from
//! the start of this run, or of the first run in which it went unheard, so that no later change hides such an
//! answer. A maker asks again at each block. One honest provider is enough to bring the answer, and no liar
//! can forge it.

use std::collections::BTreeMap;
use std::task::Poll;
use std::time::Duration;

use kestrel_chain::BlockId;
use kestrel_protocol::{Callee, Service};
use kestrel_wallet::{ProviderKey, Stamp, Wallet};

use super::Turn;
use crate::limits::{STAMP_PAUSES, STAMP_WAIT};
use crate::message::{Call, decode, encode};

pub(super) struct Revisions {
    /// How the quotes stood at the start.
    first: Mark,
    /// A revision that the wallet must pass, and the last quote that it ends. They are kept, since a failed save
    /// undoes what followed from them.
    later: Option<Mark>,
    is_resuming: bool,
    /// When a provider first answered.
    answered_at: Option<Duration>,
    /// Also those that have left the roster, since one that returns still has this run's stamp.
    providers: BTreeMap<ProviderKey, Custodian>,
}

/// A revision, and the newest quote that was running then.
#[derive(Clone, Copy)]
struct Mark {
    revision: u64,
    quote: Option<u64>,
}

impl Mark {
    fn of(wallet: &Wallet) -> Self {
        Self { revision: wallet.quotes_revision(), quote: wallet.running_quotes().pop() }
    }
}

#[derive(Default)]
struct Custodian {
    /// What the last call that the provider answered had, and the block at which that was made.
    has: Option<(Mark, BlockId)>,
    call: Option<(u64, Stamp, (Mark, BlockId))>,
    /// How many calls in a row have failed, and when the next may be made.
    failures: usize,
    due: Duration,
}

impl Revisions {
    pub fn new(wallet: &Wallet) -> Self {
        let (first, (later, answered_at, providers)) = (Mark::of(wallet), Default::default());
        Self { is_resuming: first.quote.is_some(), first, later, answered_at, providers }
    }

    /// Whether the quotes must still wait for the providers' first answers.
    pub fn is_resuming(&self) -> bool {
        self.is_resuming
    }

    /// Whether most providers have `revision`, or all that can be reached.
    pub fn is_kept(&self, turn: &Turn, revision: u64) -> bool {
        let has_it = |it: &&Custodian| it.has.is_some_and(|(it, _)| it.revision >= revision);
        let mut all = self.in_roster(turn);
        2 * all.clone().filter(has_it).count() > turn.situation.roster.len()
            || all.all(|it| has_it(&it) || it.failures > 0)
            || !turn.wallet.has_unexpired_quote(turn.time())
    }

    fn in_roster(&self, turn: &Turn) -> impl Iterator<Item = &Custodian> + Clone {
        turn.situation.roster.iter().filter_map(|key| self.providers.get(key))
    }

    /// Forgets the open calls, which a failed save may have kept from being made.
    pub fn reset(&mut self) {
        self.providers.values_mut().for_each(|it| it.call = None);
    }

    /// Call this before anything is listed or signed.
    pub fn read_answers(&mut self, turn: &mut Turn) {
        let roster = &turn.situation.roster;
        roster.iter().for_each(|key| _ = self.providers.entry(*key).or_default());
        // A liar may have kept stamps that honest providers have forgotten, and that this file is too
        // old to know. Counting on from the clock passes them all at once.
        let clock = turn.situation.now.unix.as_millis() as u64;
        if self.first.quote.is_none() && Mark::of(turn.wallet).quote.is_some() {
            self.later.get_or_insert(Mark { revision: clock, quote: None });
        }
        for provider in self.providers.values_mut() {
            // A quote that is newer than the provider's last answer is in no other copy that it knows.
            let quote = provider.has.map_or(self.first, |(mark, _)| mark).quote;
            if let Some(revision) = provider.read_answer(turn).map(|it| it.max(clock)) {
                let later = self.later.get_or_insert(Mark { revision, quote });
                (later.revision, later.quote) =
                    (later.revision.max(revision), later.quote.max(quote));
            }
            self.answered_at = self.answered_at.or(provider.has.map(|_| turn.now()));
        }
        if let Some(later) = self.later {
            let mut ended = turn.wallet.running_quotes();
            ended.retain(|&quote| Some(quote) <= later.quote);
            turn.wallet.overtake(later.revision);
            turn.wallet.end_quotes(&ended);
        }
        let has_old_quote =
            turn.wallet.running_quotes().iter().any(|&quote| Some(quote) <= self.first.quote);
        // A provider leaves the list in the save that precedes its first call with a higher revision.
        let mut unheard = turn.wallet.unheard().clone();
        for (key, provider) in &self.providers {
            match provider.has {
                Some(_) => _ = unheard.remove(key),
                None => _ = unheard.entry(*key).or_insert(self.first.revision),
            }
        }
        unheard.retain(|_, _| has_old_quote);
        turn.wallet.set_unheard(unheard);
        self.is_resuming = self.is_resuming
            && has_old_quote
            && !self.answered_at.is_some_and(|at| {
                self.in_roster(turn).all(|it| it.has.is_some()) || turn.has_reached(at + STAMP_WAIT)
            });
    }

    /// Call this after all that may change a quote.
    pub fn make_calls(&mut self, turn: &mut Turn) {
        if !self.is_resuming && !turn.wallet.has_unexpired_quote(turn.time()) {
            return;
        }
        let (situation, now) = (turn.situation, Mark::of(turn.wallet));
        let (block, is_listed) =
            (turn.ledger.block(), now.quote.is_some() && turn.ledger.is_synced());
        for (id, key) in situation.providers().zip(&situation.roster) {
            let provider = self.providers.entry(*key).or_default();
            let is_due = provider.has.is_none_or(|(its, asked_at)| {
                its.revision < now.revision || is_listed && asked_at != block
            });
            if is_due && provider.call.is_none() && turn.has_reached(provider.due) {
                let revision = *turn.wallet.unheard().get(key).unwrap_or(&self.first.revision);
                let mark = provider.has.map_or(Mark { revision, ..self.first }, |_| now);
                let stamp = turn.wallet.stamp(key, mark.revision);
                let call =
                    turn.ask(Callee::Provider(id), Service::Market, encode(&Call::Stamp(stamp)));
                provider.call = Some((call, stamp, (mark, block)));
            }
        }
    }
}

impl Custodian {
    /// Another copy's revision, if the provider has just answered with one.
    fn read_answer(&mut self, turn: &mut Turn) -> Option<u64> {
        let (call, sent, asked) = self.call?;
        let Poll::Ready(body) = turn.answer(call) else { return None };
        self.call = None;
        let is_good = |it: &Stamp| {
            *it == sent || it.key == sent.key && it.revision > sent.revision && it.is_sound()
        };
        let Some(held) = body.and_then(|body| decode::<Stamp>(&body)).filter(is_good) else {
            self.due = turn.now() + STAMP_PAUSES[self.failures.min(STAMP_PAUSES.len() - 1)];
            self.failures += 1;
            return None;
        };
        (self.has, self.failures) = (Some(asked), 0);
        (held != sent).then_some(held.revision)
    }
}
