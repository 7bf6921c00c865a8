//! The ladder: live quotes that one call replaces together.
//!
//! Each is an ordinary quote. A new ladder's best ask changes the old one's best ask, and so on down
//! both sides, so a maker who re-prices all day adds no items to its history.

use kestrel_ledger::Tokens;

use crate::api::{Ladder, Rung};
use crate::base::{Error, Ledger, MAX_QUOTES, Posting, Result, Side, Terms, USUAL_QUOTE_S, amount};
use crate::intents::Settings;
use crate::wallet::{Maker, QuotePlan, Scope, Wallet, budget};

impl Wallet {
    pub(crate) fn plan_ladder(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        ladder: &Ladder,
    ) -> Result<QuotePlan> {
        let others =
            self.listings().quotes(time).filter(|quote| !self.postings.is_rung(quote.id)).count();
        if others + ladder.quotes.len() > MAX_QUOTES {
            return Err(Error::BadRequest(format!(
                "a wallet may have {MAX_QUOTES} quotes, and this ladder has {} beside {others} others",
                ladder.quotes.len()
            )));
        }
        if !ladder.quotes.is_empty() {
            self.check_has_keys()?;
            if ladder.fills.is_some_and(|fills| fills != self.postings.fills_of_rungs()) {
                return Err(Error::Changed("the ladder has traded since the preview".into()));
            }
        }
        let new = self.maker().rung_settings(time, ladder)?;
        let old = self.listings().rungs(time);
        let grown = Vec::from_iter([Side::Buy, Side::Sell].into_iter().filter(|&side| {
            tokens_on(side, new.iter()) > tokens_on(side, old.iter().map(|(_, it)| &it.settings))
        }));
        let mut old =
            Vec::from_iter(old.iter().map(|(quote, it)| (*quote, it.settings.quoted.rate.side)));
        let mut quotes = Vec::new();
        for mut settings in new {
            let terms = settings.quoted.rate;
            let quote =
                old.iter().position(|(_, side)| *side == terms.side).map(|at| old.remove(at).0);
            let before = quote.and_then(|quote| self.postings.get(quote));
            settings.quota.first_fill = before.map_or(0, |posted| posted.fills.len());
            // A new price must never be refused for lack of funds, or the old one would stand. It may
            // move a large rung to a small one's rank, which adds nothing to its side.
            let is_larger = before.is_none_or(|posted| posted.settings.quota.tokens < terms.tokens);
            if is_larger && grown.contains(&terms.side) {
                self.check_funds(ledger, terms)?;
            }
            quotes.push((quote, settings));
        }
        let plan = QuotePlan { scope: Scope::Ladder, quotes };
        if !plan.listed(&self.listings()).only_backs_off() {
            self.ready_to_sign(ledger)?;
        }
        Ok(plan)
    }
}

fn tokens_on<'a>(side: Side, rungs: impl Iterator<Item = &'a Settings>) -> u128 {
    let rungs = rungs.filter(|it| it.quoted.rate.side == side);
    rungs.map(|it| u128::from(it.quota.tokens.0)).sum()
}

impl Maker<'_> {
    /// In the ladder's order.
    fn rung_settings(&self, time: u64, ladder: &Ladder) -> Result<Vec<Settings>> {
        let of_rung = |rung: &Rung| {
            let terms = Terms::new(rung.side, rung.tokens, rung.price)?;
            let least = Tokens(rung.least.map_or(Ok(1), |least| amount(least, u64::MAX))?);
            let posting = Posting::new(terms, least, ladder.seconds.unwrap_or(USUAL_QUOTE_S));
            self.settings_of(time, &Posting { least_fee_rate: ladder.least_fee_rate, ..posting })
        };
        let numbered = (1..).zip(&ladder.quotes).map(|(number, rung)| {
            of_rung(rung).map_err(|error| match error {
                Error::BadAmount(why) => {
                    Error::BadAmount(format!("quote {number} of the ladder: {why}"))
                }
                other => other,
            })
        });
        let mut all = numbered.collect::<Result<Vec<_>, _>>()?;
        let price = all.iter().map(|settings| settings.quoted.rate.price).sum();
        let fee_budget = match (ladder.fee_budget, self.rungs(time).first()) {
            (Some(more), _) => self.spent_on_ladder() + budget(more)?,
            (None, Some((_, open))) => open.settings.fee_budget,
            (None, None) => self.spent_on_ladder() + self.usual_fee_budget(price),
        };
        all.iter_mut().for_each(|settings| settings.fee_budget = fee_budget);
        all.sort_by(|a, b| a.quoted.rate.cmp_in_book(b.quoted.rate));
        Ok(all)
    }
}
