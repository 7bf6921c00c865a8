//! Decides after a start whether the quotes in the wallet's file may be listed again.
//!
//! The file may be an old one that was put back. A withdrawal, a new price or an unmined fill leaves
//! no trace on the chain, but it does leave a signed sheet with a later revision, and providers keep
//! the last sheet on each output. One honest provider is enough to bring it, and no liar can forge it.

use std::collections::BTreeSet;
use std::task::Poll;
use std::time::Duration;

use bitcoin::OutPoint;
use kestrel_protocol::{Callee, Service};
use kestrel_wallet::Wallet;

use super::Turn;
use crate::limits::{LAST_SHEET_TIMEOUT, SEARCH_POLL};
use crate::message::{Call, decode, encode};
use crate::{Listing, Sheet};

pub(super) struct Resumption {
    /// The quotes that the file had at the start, and their revision.
    quotes: Vec<u64>,
    revision: u64,
    /// The outputs that providers are asked about.
    stakes: BTreeSet<OutPoint>,
    calls: Vec<u64>,
    is_answered: bool,
    /// When this round of calls is over.
    deadline: Duration,
}

impl Resumption {
    pub fn new(wallet: &Wallet) -> Self {
        let (stakes, calls, is_answered, deadline) = Default::default();
        let (quotes, revision) = (wallet.running_quotes(), wallet.quotes_revision());
        Self { quotes, revision, stakes, calls, is_answered, deadline }
    }

    pub fn is_over(&self) -> bool {
        self.quotes.is_empty()
    }

    /// It is ready once the quotes have ended, or once providers have answered without a later sheet.
    pub fn poll(&mut self, turn: &mut Turn) -> Poll<()> {
        for body in turn.answers(&mut self.calls) {
            let Some(sheet) = decode::<Option<Box<Sheet>>>(&body) else { continue };
            self.is_answered = true;
            if let Some(sheet) = sheet.filter(|sheet| self.is_later(turn, sheet.clone())) {
                turn.wallet.adopt_revision(sheet.revision);
                turn.wallet.end_quotes(&self.quotes);
            }
        }
        self.quotes.retain(|&quote| !turn.wallet.has_ended(quote));
        if self.is_answered && (self.calls.is_empty() || turn.has_reached(self.deadline)) {
            self.quotes.clear();
        }
        if self.is_over() {
            self.calls.clear();
            return Poll::Ready(());
        }
        if turn.has_reached(self.deadline) {
            self.ask(turn);
        }
        Poll::Pending
    }

    /// Asks about the output that the file last listed on, and about the one that a later copy
    /// would have chosen in its place.
    fn ask(&mut self, turn: &mut Turn) {
        let stakes = [turn.wallet.stake(turn.wallet.last_stake()), turn.wallet.stake(None)];
        let is_ready = turn.wallet.ready_to_sign(turn.ledger).is_ok();
        self.stakes = stakes.into_iter().flatten().filter(|_| is_ready).collect();
        self.calls.clear();
        for &stake in &self.stakes {
            let body = encode(&Call::LastSheet(stake));
            let providers = turn.situation.providers();
            let ask = |it| turn.ask(Callee::Provider(it), Service::Market, body.clone());
            self.calls.extend(providers.map(ask));
        }
        // A wallet with no stake has nothing to list yet, and must be free to make one.
        self.is_answered = is_ready && self.stakes.is_empty();
        self.deadline =
            turn.now() + if self.calls.is_empty() { SEARCH_POLL } else { LAST_SHEET_TIMEOUT };
        turn.has_reached(self.deadline);
    }

    fn is_later(&self, turn: &Turn, sheet: Box<Sheet>) -> bool {
        let is_later = sheet.revision > self.revision;
        let (listing, network) = (Listing::Sheet(sheet), turn.wallet.network());
        is_later
            && self.stakes.contains(&listing.outpoint())
            && listing.entry(turn.ledger).is_some_and(|it| listing.verify(&it, network).is_ok())
    }
}
