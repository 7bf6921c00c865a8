//! Resuming quotes after a restart, and holding their expiries to the elapsed time.

use std::time::Duration;

use bitcoin::OutPoint;
use kestrel_ledger::Tokens;

use crate::base::{Error, Result};
use crate::history::{Tally, clamped, seconds_left};
use crate::intents::{Negotiation, Part, Posted, QuoteSession};
use crate::storage::Record;
use crate::wallet::Wallet;

impl Wallet {
    /// Lists the open quote of item `id` again after a restart, and gives the item that stands for it.
    pub fn resume(&mut self, time: u64, id: u64) -> Result<u64> {
        let quote = self.listings().quote_of(id)?;
        let Posted { item, settings, .. } = *self.postings.posted(quote)?;
        if !self.activities.is_negotiating(item) || seconds_left(&settings, time) == 0 {
            return Err(Error::WrongState(format!(
                "the quote of item {id} has ended, or is filled"
            )));
        }
        if self.postings.session.active.insert(quote) {
            self.announce_again(item);
        }
        Ok(item)
    }

    /// Pauses the quote of item `id` as a restart does, so that it is compared with the book anew.
    pub(crate) fn suspend(&mut self, id: u64) {
        let quote = self.postings.of_item(id);
        if quote.is_some_and(|quote| self.postings.session.active.remove(&quote)) {
            self.announce_again(id);
        }
    }

    /// Resumes every open quote that a restart has paused, and gives their items.
    pub fn resume_all(&mut self, time: u64) -> Vec<u64> {
        let paused =
            self.running_quotes().into_iter().filter(|&quote| !self.postings.is_active(quote));
        let paused: Vec<_> = paused.collect();
        paused.into_iter().filter_map(|quote| self.resume(time, quote).ok()).collect()
    }

    pub fn quote_session(&self) -> &QuoteSession {
        &self.postings.session
    }

    /// Takes over from the wallet that this one replaces after a failed save, which is no restart.
    pub fn continue_quote_session(&mut self, session: QuoteSession) {
        self.postings.session = session;
    }

    /// Brings the quotes' expiries forward by as much as the wall clock has been set back. Call it
    /// after each change of a quote, and before any taker is answered.
    ///
    /// A step forward is not undone, since it may be a sleep that the elapsed time has missed.
    pub fn time_quotes(&mut self, elapsed: Duration, unix: Duration) {
        let mut has_stepped = false;
        for quote in self.running_quotes() {
            let Some(&Posted { mut settings, .. }) = self.postings.get(quote) else { continue };
            let end = elapsed + Duration::from_secs(settings.quoted.expires).saturating_sub(unix);
            let deadline = self.postings.session.deadlines.entry(quote).or_insert(end);
            *deadline = end.min(*deadline);
            let step = (end - *deadline).as_secs();
            if step > 0 && end > elapsed {
                settings.quoted.expires = settings.quoted.expires.saturating_sub(step);
                self.record(Record::Posted { quote, settings });
                has_stepped = true;
            }
        }
        if has_stepped {
            self.restate();
        }
    }

    /// A swap that was under way outlasts its quote, whose cancelled item shows what stayed unsold.
    pub(crate) fn shrink_if_withdrawn(&mut self, quote: u64, filled: Tokens) -> Option<()> {
        let posted = self.postings.get(quote)?;
        let (id, item) = (posted.item, self.activities.get(posted.item).ok()?);
        let shown =
            item.negotiation.as_deref().filter(|_| item.abandoned && item.txs.is_empty())?;
        let left = shown.terms.tokens.checked_sub(filled).unwrap_or_default();
        let negotiation = Negotiation { terms: posted.settings.quoted.rate.part(left), ..*shown };
        self.record(Record::Agreed { id, negotiation });
        self.announce_again(id);
        Some(())
    }

    /// Makes each running quote's item show what is left of it. A quote that has some left again,
    /// after its last fill took over its item, gets a new item. A refusal is enough for that only
    /// once a block has gone by without the fill, since a liar's may come before the honest answers.
    pub(crate) fn review_quotes(&mut self) {
        let elsewhere = self.listings().last_signed_by_other_copy();
        let outdated = self.postings.running().filter(|(_, posted)| {
            elsewhere >= Some(posted.known_txs) || self.listings().has_lost_line(posted.item)
        });
        for quote in outdated.map(|(quote, _)| quote).collect::<Vec<_>>() {
            self.close_quote(quote);
        }
        let rest = |posted: &Posted| {
            let Tally { left, refused, .. } = self.listings().tally(posted, posted.settings.quota);
            let is_open = self.activities.is_negotiating(posted.item)
                || posted.filled_at != self.search.tip();
            self.listings().rest(posted, clamped(left)).filter(|_| {
                is_open || self.listings().rest(posted, clamped(left - refused)).is_some()
            })
        };
        let quotes =
            self.postings.running().map(|(quote, it)| (quote, it.item, it.settings, rest(it)));
        for (quote, mut id, settings, rest) in quotes.collect::<Vec<_>>() {
            let Some(terms) = rest else {
                if self.activities.is_negotiating(id) {
                    self.record(Record::Abandoned { id });
                }
                continue;
            };
            if !self.activities.is_negotiating(id) {
                let listed_at = self.activities.get(id).map_or(0, |it| it.time);
                id = self.open_activity(Some(terms.kind()), listed_at, None);
                self.record(Record::Attached { id, quote, part: Part::Successor });
            }
            let negotiation = Negotiation { terms, quoted: Some(settings.quoted) };
            let shown = self.activities.get(id).ok().and_then(|it| it.negotiation.as_deref());
            if shown != Some(&negotiation) {
                // Its owner knows of a change of terms, and a bot's would push all else out of the events.
                let is_news = shown.is_none_or(|shown| shown.quoted == negotiation.quoted);
                self.record(Record::Agreed { id, negotiation });
                if is_news {
                    self.announce_again(id);
                }
            }
        }
    }

    /// Notes that new bids have been compared with all of the wallet's offers but those that are sold,
    /// cancelled or `taken`. Any of those may be open again, and a bid above it then waits.
    pub fn write_off_offers(&mut self, taken: &[OutPoint]) {
        let is_left_out = |id: &u64| {
            let item = self.activities.get(*id).ok().filter(|item| !item.offers.is_empty());
            item.is_some_and(|item| {
                self.postings.session.written_off.contains(id)
                    || self
                        .listings()
                        .takeable_offer(item)
                        .is_none_or(|it| taken.contains(&it.outpoint))
            })
        };
        let left_out = self.activities.unsettled.iter().copied().filter(is_left_out).collect();
        self.postings.session.written_off = left_out;
    }
}
