//! The ladder: live quotes that one call replaces together.
//!
//! Each is an ordinary quote. A new ladder's best ask changes the old one's best ask, and so on down
//! both sides, so a maker who re-prices all day adds no items to its history.

use kestrel_ledger::Tokens;

use crate::api::{Advice, Ladder, Preview, Rung, Rungs, Units};
use crate::base::{
    Error, Ledger, MAX_QUOTES, Posting, PreviewKey, Result, Terms, USUAL_QUOTE_S, amount,
};
use crate::history::Relisting;
use crate::intents::{Part, Settings};
use crate::storage::Record;
use crate::wallet::{Maker, SHARED_STOCK_WARNING, Wallet, budget};

/// A change of the ladder that nothing in the wallet speaks against.
pub struct LadderPlan {
    /// In the ladder's order, each with the quote that it changes.
    rungs: Vec<(Option<u64>, Settings)>,
    pub listed: Relisting,
}

impl LadderPlan {
    fn sides(&self) -> impl Iterator<Item = &[(Option<u64>, Settings)]> {
        self.rungs.chunk_by(|(_, a), (_, b)| a.quoted.rate.side == b.quoted.rate.side)
    }
}

impl Wallet {
    pub fn plan_ladder(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        ladder: &Ladder,
    ) -> Result<LadderPlan> {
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
            self.ready_to_sign(ledger)?;
            if ladder.fills.is_some_and(|fills| fills != self.postings.fills_of_rungs()) {
                return Err(Error::Changed("the ladder has traded since the preview".into()));
            }
        }
        let mut old = Vec::from_iter(
            self.listings()
                .rungs(time)
                .into_iter()
                .map(|(quote, posted)| (quote, posted.settings.quoted.rate.side)),
        );
        let listed = self.listings().listed_without(|quote| self.postings.is_rung(quote));
        let mut plan = LadderPlan { rungs: Vec::new(), listed };
        for mut settings in self.maker().rung_settings(time, ladder)? {
            let terms = settings.quoted.rate;
            let quote =
                old.iter().position(|(_, side)| *side == terms.side).map(|at| old.remove(at).0);
            let before = quote.and_then(|quote| self.postings.get(quote));
            settings.quota.first_fill = before.map_or(0, |posted| posted.fills.len());
            // A new price must never be refused for lack of funds, or the old one would stand.
            if before.is_none_or(|posted| posted.settings.quota.tokens < terms.tokens) {
                self.check_funds(ledger, terms)?;
            }
            match quote.is_some_and(|quote| self.listings().retreats(quote, terms)) {
                true => plan.listed.eased.push(terms),
                false => plan.listed.added.push(terms),
            }
            plan.rungs.push((quote, settings));
        }
        Ok(plan)
    }

    /// What the ladder would do if every quote were taken.
    pub fn preview_ladder(
        &self,
        ledger: &dyn Ledger,
        time: u64,
        plan: &LadderPlan,
    ) -> Result<Preview> {
        let maker = self.maker();
        let (mut tokens, mut coin, mut warnings, mut fee_budget) = (0, 0, Vec::new(), None);
        for (_, settings) in &plan.rungs {
            let net = settings.quoted.rate.net()?;
            (tokens, coin) = (tokens + net.tokens, coin + net.coin);
        }
        for side in plan.sides() {
            let best = &side[0].1;
            let mut alone =
                maker.describe_quote(ledger, best, best.quota.tokens, maker.spent_on_ladder())?;
            let others = maker.quotes(time).filter(|quote| !self.postings.is_rung(quote.id));
            let others = others.map(|quote| quote.rate.part(quote.most));
            let all = others.chain(side.iter().map(|(_, rung)| rung.quoted.rate));
            if maker.exceed_stock(best.quoted.rate.side, all) {
                alone.advice.warn(SHARED_STOCK_WARNING.into());
            }
            alone.advice.warnings.retain(|warning| !warnings.contains(warning));
            warnings.extend(alone.advice.warnings);
            fee_budget = alone.fee_budget;
        }
        Ok(Preview {
            advice: Advice::new(None, warnings),
            fee_budget,
            fills: Some(self.postings.fills_of_rungs()),
            ..Preview::new(ledger.block(), Units(tokens), Units(coin), Units(0))
        })
    }

    /// Replaces the ladder in one write, unless an earlier call with this `key` has done that. Gives the
    /// ladder as it then stands.
    pub fn set_ladder(
        &mut self,
        ledger: &dyn Ledger,
        time: u64,
        (ladder, key): (&Ladder, Option<&str>),
    ) -> Result<Rungs> {
        if PreviewKey::binding_of(key).is_some() {
            return Err(Error::KeyReused);
        }
        let request = ladder.identity_under(self, key);
        if self.recall(key, &request)?.is_none() {
            let plan = self.plan_ladder(ledger, time, ladder)?;
            if !plan.rungs.is_empty() {
                self.check_unlocked()?;
            }
            match self.replace_rungs(time, plan) {
                Some(item) => self.remember(key, &request, item),
                None => self.remember_without_item(key, &request),
            }
        }
        let items = self.listings().rungs(time).into_iter().map(|(_, posted)| posted.item);
        Ok(Rungs { items: self.items(items)? })
    }

    /// Gives one of the quotes that it has changed.
    fn replace_rungs(&mut self, time: u64, plan: LadderPlan) -> Option<u64> {
        let mut dropped = self.running_quotes();
        dropped.retain(|&quote| {
            self.postings.is_rung(quote) && plan.rungs.iter().all(|(kept, _)| *kept != Some(quote))
        });
        dropped.iter().for_each(|&quote| self.close_quote(quote));
        let mut changed = dropped.pop();
        for (quote, settings) in plan.rungs {
            let id = quote.unwrap_or_else(|| {
                self.open_activity(Some(settings.quoted.rate.kind()), time, None)
            });
            self.postings.session.deadlines.remove(&id);
            self.post(id, settings);
            if quote.is_none() {
                self.record(Record::Attached { id, quote: id, part: Part::Rung });
            }
            changed = Some(id);
        }
        self.restate();
        changed
    }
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
