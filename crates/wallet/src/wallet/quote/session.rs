//! Resuming quotes after a restart, and holding their expiries to the elapsed time.

use std::time::Duration;

use super::seconds_left;
use crate::postings::{Posted, QuoteSession};
use crate::record::Record;
use crate::{Error, Wallet};

impl Wallet {
    /// Lists the open quote of item `id` again after a restart, and gives the item that stands for it.
    pub fn resume(&mut self, time: u64, id: u64) -> Result<u64, Error> {
        let quote = self.quote_of(id)?;
        let Posted { item, settings, .. } = *self.posted(quote)?;
        if !self.is_negotiating(item) || seconds_left(&settings, time) == 0 {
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
        let paused = self.running_quotes().into_iter().filter(|&quote| !self.is_active(quote));
        let paused: Vec<_> = paused.collect();
        paused.into_iter().filter_map(|quote| self.resume(time, quote).ok()).collect()
    }

    /// Whether the owner has posted, changed or resumed a quote since the node started.
    pub(crate) fn is_active(&self, quote: u64) -> bool {
        self.postings.session.active.contains(&quote)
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
}
